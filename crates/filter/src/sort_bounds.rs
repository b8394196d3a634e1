//! The least and the greatest text in each block of rows, by which a sort skips most documents.
//!
//! Invariant: no row's value sorts before the bound of its block. A write only lowers a bound. If it
//! removes a value that equals the bound, the bound is *loose* until a sort has read the whole block.

use crate::column::Column;
use crate::index::FilterIndex;
use crate::segment::{DocumentFields, FieldIndex};
use crate::segment_rows::{SEGMENT_ROW_COUNT, get_segment_index};
use std::ops::Range;
use std::sync::atomic::AtomicU16;
use vecgraft_model::{FieldKind, IndexDefinition};

/// Rows that share `row / BLOCK_ROW_COUNT` are in one block.
pub const BLOCK_ROW_COUNT: u32 = 64;
const SEGMENT_BLOCK_COUNT: u32 = SEGMENT_ROW_COUNT / BLOCK_ROW_COUNT;
const MAX_TEXT_BYTES: usize = size_of::<SortPrefix>() - 1;
const LOOSE_FLAG: u16 = 1 << 15;

pub fn get_block_rows(block_index: u32) -> Range<u32> {
    block_index * BLOCK_ROW_COUNT..(block_index + 1).saturating_mul(BLOCK_ROW_COUNT)
}

/// The first bytes of a text and its length. A later text never has a smaller prefix.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub struct SortPrefix(u128, u128);

impl SortPrefix {
    /// Below the prefix of every text.
    pub const MIN: Self = Self(0, 0);
    /// Above the prefix of every text. It stands for a missing value.
    pub const MAX: Self = Self(u128::MAX, u128::MAX);

    #[inline]
    fn encode_text(text: &[u8], folds_case: bool) -> Self {
        let (mut bytes, length) = ([0; MAX_TEXT_BYTES + 1], text.len().min(MAX_TEXT_BYTES));
        bytes[..length].copy_from_slice(&text[..length]);
        if folds_case {
            bytes.make_ascii_lowercase();
        }
        let (words, _) = bytes.as_chunks();
        let length_code = 1 + text.len().min(MAX_TEXT_BYTES + 1) as u128;
        Self(
            u128::from_be_bytes(words[0]),
            u128::from_be_bytes(words[1]) | length_code,
        )
    }

    /// Encodes a TAG or TEXT value, with ASCII letters in lower case.
    #[inline]
    pub fn from_value(value: Option<&[u8]>, is_descending: bool) -> Self {
        match value.map(|value| Self::encode_text(value, true)) {
            Some(prefix) if is_descending => prefix.reverse_order(),
            prefix => prefix.unwrap_or(Self::MAX),
        }
    }

    /// Returns whether texts that differ in more than their case can have the prefix of `value`.
    pub fn is_truncated(value: &[u8]) -> bool {
        value.len() > MAX_TEXT_BYTES
    }

    #[inline]
    fn reverse_order(self) -> Self {
        Self(!self.0, !self.1)
    }
}

/// An order for which each block has a bound.
#[derive(Clone, Copy)]
pub enum BoundOrder {
    Key,
    Value {
        field_index: usize,
        is_descending: bool,
    },
}

/// The bounds of the blocks of one segment in one order.
#[derive(Default)]
pub(crate) struct BlockBounds {
    /// By block: one more than the index of its bound, and `LOOSE_FLAG`.
    numbers: Column<AtomicU16>,
    bounds: Vec<SortPrefix>,
}

impl BlockBounds {
    #[inline]
    fn find_index(&self, block_index: u32) -> Option<usize> {
        let number = self.numbers.get_value(block_index % SEGMENT_BLOCK_COUNT);
        usize::from(number & !LOOSE_FLAG).checked_sub(1)
    }

    #[inline]
    fn get_bound(&self, block_index: u32) -> SortPrefix {
        (self.find_index(block_index)).map_or(SortPrefix::MAX, |index| self.bounds[index])
    }

    fn set_bound(&mut self, block_index: u32, bound: SortPrefix, is_loose: bool) {
        let index = self.find_index(block_index).unwrap_or_else(|| {
            if self.bounds.len() == self.bounds.capacity() {
                self.bounds.reserve_exact(1 + self.bounds.len() / 8);
            }
            self.bounds.push(bound);
            self.bounds.len() - 1
        });
        self.bounds[index] = bound;
        let number = (index as u16 + 1) | (u16::from(is_loose) * LOOSE_FLAG);
        (self.numbers).set_value(block_index % SEGMENT_BLOCK_COUNT, number);
    }

    #[inline]
    pub fn edit_row(&mut self, row: u32, prefix: SortPrefix, is_insert: bool) {
        let bound = self.get_bound(row / BLOCK_ROW_COUNT);
        if prefix == bound || prefix < bound && is_insert {
            self.set_bound(row / BLOCK_ROW_COUNT, prefix, !is_insert);
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.numbers.get_memory_bytes() + self.bounds.capacity() * size_of::<SortPrefix>()
    }
}

/// The bounds of a TAG or TEXT field in ascending and in descending order.
#[derive(Default)]
pub(crate) struct ValueBounds(Box<[BlockBounds; 2]>);

impl ValueBounds {
    /// `prefix` is that of the ascending order.
    #[inline]
    pub fn edit_row(&mut self, row: u32, prefix: SortPrefix, is_insert: bool) {
        self.0[0].edit_row(row, prefix, is_insert);
        self.0[1].edit_row(row, prefix.reverse_order(), is_insert);
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&*self.0)
            + self
                .0
                .iter()
                .map(BlockBounds::get_memory_bytes)
                .sum::<usize>()
    }
}

/// Encodes the keys of one index without the bytes that its prefixes have in common.
#[derive(Clone, Copy)]
pub struct KeyEncoder<'a>(&'a [u8]);

impl<'a> KeyEncoder<'a> {
    /// Returns `None` if the index has no bounds, because it was created without a field to sort by.
    pub fn new(definition: &'a IndexDefinition) -> Option<Self> {
        let prefixes = definition.prefixes.iter().map(|prefix| &prefix[..]);
        let common_prefix = prefixes.reduce(|left, right| {
            let pairs = left.iter().zip(right);
            &left[..pairs.take_while(|(left, right)| left == right).count()]
        });
        (definition.fields.iter())
            .any(|field| {
                !matches!(field.kind, FieldKind::Vector(_)) && field.options.schema_version == 0
            })
            .then(|| Self(common_prefix.unwrap_or_default()))
    }

    /// Returns `None` for a key that cannot belong to a member.
    #[inline]
    pub fn encode_key(self, key: &[u8]) -> Option<SortPrefix> {
        Some(SortPrefix::encode_text(key.strip_prefix(self.0)?, false))
    }
}

impl FilterIndex {
    /// Returns the index of the field that has the bounds of `order`, and their index in it.
    fn locate_bounds(&self, order: BoundOrder) -> (usize, usize) {
        match order {
            BoundOrder::Key => (self.get_key_field_index(), 0),
            BoundOrder::Value {
                field_index,
                is_descending,
            } => (field_index, is_descending.into()),
        }
    }

    fn read_bounds<Output>(
        &self,
        order: BoundOrder,
        segment_index: usize,
        read: impl FnOnce(&BlockBounds) -> Output,
    ) -> Option<Output> {
        let (field_index, bounds_index) = self.locate_bounds(order);
        Some(
            match &*self.segments.get(segment_index)?.fields[field_index].read() {
                FieldIndex::Terms(terms, _) => read(&terms.bounds.0[bounds_index]),
                FieldIndex::Keys(bounds) => read(bounds),
                _ => unreachable!("field_index {field_index} must name a TAG or TEXT field"),
            },
        )
    }

    /// Calls `visit` with each of `block_indexes`, which lie in one segment, and its bound. It holds a
    /// lock meanwhile.
    pub fn visit_bounds(
        &self,
        order: BoundOrder,
        segment_index: usize,
        block_indexes: impl Iterator<Item = u32>,
        mut visit: impl FnMut(u32, SortPrefix),
    ) {
        self.read_bounds(order, segment_index, |bounds| {
            block_indexes.for_each(|index| visit(index, bounds.get_bound(index)));
        });
    }

    pub fn has_loose_bound(&self, order: BoundOrder, block_index: u32) -> bool {
        let is_loose = |bounds: &BlockBounds| {
            bounds.numbers.get_value(block_index % SEGMENT_BLOCK_COUNT) & LOOSE_FLAG != 0
        };
        let segment_index = get_segment_index(block_index * BLOCK_ROW_COUNT);
        self.read_bounds(order, segment_index, is_loose) == Some(true)
    }

    /// Raises the bound of a block, unless its field is locked. `documents` must include each current
    /// member of the block, and no document may change during the call. A document's update of this
    /// index must not begin before it is current.
    pub fn tighten_bound<Document: DocumentFields>(
        &self,
        order: BoundOrder,
        block_index: u32,
        documents: &[Document],
    ) {
        let Some(encoder) = KeyEncoder::new(&self.definition) else {
            return;
        };
        let (field_index, bounds_index) = self.locate_bounds(order);
        let prefixes = documents.iter().filter_map(|document| {
            let key_prefix = encoder.encode_key(document.get_key())?;
            Some(match order {
                BoundOrder::Key => key_prefix,
                BoundOrder::Value { is_descending, .. } => {
                    let identifier = &self.definition.fields[field_index].identifier;
                    SortPrefix::from_value(document.get_value(identifier), is_descending)
                }
            })
        });
        let least_prefix = prefixes.min().unwrap_or(SortPrefix::MAX);
        let segment = (self.segments).get(get_segment_index(block_index * BLOCK_ROW_COUNT));
        let mut field = segment.and_then(|segment| segment.fields[field_index].try_write());
        let bounds = match field.as_deref_mut() {
            Some(FieldIndex::Terms(terms, _)) => &mut terms.bounds.0[bounds_index],
            Some(FieldIndex::Keys(bounds)) => bounds,
            _ => return,
        };
        if let Some(index) = bounds.find_index(block_index) {
            bounds.set_bound(block_index, bounds.bounds[index].max(least_prefix), false);
        }
    }
}
