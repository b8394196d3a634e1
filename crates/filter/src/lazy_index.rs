//! The index of a field, which takes no memory in a segment until a row has the field.

use crate::numeric_index::NumericIndex;
use crate::term_index::TermIndex;
use std::ops::Deref;
use std::sync::LazyLock;

pub(crate) trait EmptyIndex: 'static {
    fn get_empty_index() -> &'static Self;

    /// Returns the heap bytes, without `Self`.
    fn get_memory_bytes(&self) -> usize;
}

impl EmptyIndex for TermIndex {
    fn get_empty_index() -> &'static Self {
        static EMPTY_INDEX: LazyLock<TermIndex> = LazyLock::new(TermIndex::default);
        &EMPTY_INDEX
    }

    fn get_memory_bytes(&self) -> usize {
        TermIndex::get_memory_bytes(self)
    }
}

impl EmptyIndex for NumericIndex {
    fn get_empty_index() -> &'static Self {
        static EMPTY_INDEX: LazyLock<NumericIndex> = LazyLock::new(NumericIndex::new);
        &EMPTY_INDEX
    }

    fn get_memory_bytes(&self) -> usize {
        NumericIndex::get_memory_bytes(self)
    }
}

/// `None` reads as an empty index.
#[derive(Default)]
pub(crate) struct LazyIndex<Index>(pub Option<Box<Index>>);

impl<Index: EmptyIndex> LazyIndex<Index> {
    pub fn get_memory_bytes(&self) -> usize {
        (self.0.as_ref()).map_or(0, |index| size_of::<Index>() + index.get_memory_bytes())
    }
}

impl<Index: EmptyIndex> Deref for LazyIndex<Index> {
    type Target = Index;

    #[inline]
    fn deref(&self) -> &Index {
        (self.0.as_deref()).unwrap_or_else(|| Index::get_empty_index())
    }
}
