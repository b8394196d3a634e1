//! The least and the greatest text in each block of rows, by which a sort skips most documents.
//!
//! Invariant: no row's value sorts before the bound of its block. A write only lowers a bound. If it
//! removes a value that equals the bound, the bound is *loose* until a sort has read the whole block.
//!
//! Blocks with few values share a bound, so the memory follows the number of values.

use crate::column::Column;
use crate::index::FilterIndex;
use crate::lazy_index::LazyIndex;
use crate::segment::{DocumentFields, FieldIndex};
use crate::segment_rows::{SEGMENT_ROW_COUNT, get_segment_index};
use std::ops::Range;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};
use vecgraft_model::{FieldKind, IndexDefinition};

/// Rows that share `row / BLOCK_ROW_COUNT` are in one block.
pub const BLOCK_ROW_COUNT: u32 = 64;
const SEGMENT_BLOCK_COUNT: u32 = SEGMENT_ROW_COUNT / BLOCK_ROW_COUNT;
const MAX_TEXT_BYTES: usize = size_of::<SortPrefix>() - 1;
/// The first value of a block joins the newest bound if that has fewer values than this.
const MIN_VALUE_COUNT: u8 = 32;
/// With more values, a shared bound loses the next block that gets a value.
const MAX_SHARED_VALUE_COUNT: u8 = 64;
/// The values that such a block is assumed to have.
const SEPARATED_VALUE_COUNT: u8 = 16;
/// Sorts add at most one in this many bounds, because no limit refuses the memory of a read's changes.
const BOUNDS_PER_RAISED_BOUND: usize = 16;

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

#[derive(Clone, Copy, Default)]
struct BoundUsage {
    /// Positive.
    block_count: u16,
    /// An estimate.
    value_count: u8,
    is_loose: bool,
}

/// The bounds of the blocks of one segment in one order.
#[derive(Default)]
pub(crate) struct BlockBounds {
    /// By block: one more than the index of its bound.
    pub numbers: Column<AtomicU16>,
    bounds: Vec<SortPrefix>,
    /// Parallel to `bounds`.
    usages: Vec<BoundUsage>,
    /// Those of `bounds` that sorts have added.
    raised_count: usize,
}

impl BlockBounds {
    #[inline]
    fn find_index(&self, block_index: u32) -> Option<usize> {
        usize::from(self.numbers.get_value(block_index % SEGMENT_BLOCK_COUNT)).checked_sub(1)
    }

    #[inline]
    fn get_bound(&self, block_index: u32) -> SortPrefix {
        (self.find_index(block_index)).map_or(SortPrefix::MAX, |index| self.bounds[index])
    }

    fn push_bound(&mut self, bound: SortPrefix, usage: BoundUsage) {
        if self.bounds.len() == self.bounds.capacity() {
            self.bounds.reserve_exact(1 + self.bounds.len() / 8);
            self.usages.reserve_exact(1 + self.bounds.len() / 8);
        }
        self.bounds.push(bound);
        self.usages.push(usage);
    }

    /// Returns the index of the newest bound.
    fn join_newest_bound(&mut self, block_index: u32) -> usize {
        let index = self.bounds.len() - 1;
        self.usages[index].block_count += 1;
        (self.numbers).set_value(block_index % SEGMENT_BLOCK_COUNT, index as u16 + 1);
        index
    }

    /// Gives a block a copy of the bound at `index` if it shares that, and returns the index of its own.
    fn separate_block(&mut self, block_index: u32, index: usize) -> usize {
        let usage = &mut self.usages[index];
        if usage.block_count == 1 {
            return index;
        }
        usage.block_count -= 1;
        usage.value_count = usage.value_count.saturating_sub(SEPARATED_VALUE_COUNT);
        usage.is_loose = true;
        let own_usage = BoundUsage {
            block_count: 0,
            value_count: MIN_VALUE_COUNT,
            is_loose: true,
        };
        self.push_bound(self.bounds[index], own_usage);
        self.join_newest_bound(block_index)
    }

    /// No row of the block may sort before `least_prefix`.
    fn raise_bound(&mut self, block_index: u32, least_prefix: SortPrefix) {
        let can_separate = BOUNDS_PER_RAISED_BOUND * self.raised_count < self.bounds.len();
        if let Some(index) = self.find_index(block_index)
            && (can_separate || self.usages[index].block_count == 1)
        {
            self.raised_count += usize::from(self.usages[index].block_count > 1);
            let index = self.separate_block(block_index, index);
            self.bounds[index] = self.bounds[index].max(least_prefix);
            self.usages[index].is_loose = false;
        }
    }

    #[inline]
    pub fn edit_row(&mut self, row: u32, prefix: SortPrefix, is_insert: bool) {
        let block_index = row / BLOCK_ROW_COUNT;
        let index = match self.find_index(block_index) {
            Some(index)
                if is_insert && self.usages[index].value_count >= MAX_SHARED_VALUE_COUNT =>
            {
                self.separate_block(block_index, index)
            }
            Some(index) => index,
            None if is_insert => {
                if (self.usages.last()).is_none_or(|last| last.value_count >= MIN_VALUE_COUNT) {
                    self.push_bound(SortPrefix::MAX, BoundUsage::default());
                }
                self.join_newest_bound(block_index)
            }
            None => return,
        };
        let (bound, usage) = (&mut self.bounds[index], &mut self.usages[index]);
        usage.value_count = (usage.value_count).saturating_add_signed(2 * i8::from(is_insert) - 1);
        if prefix == *bound || prefix < *bound && is_insert {
            (*bound, usage.is_loose) = (prefix, !is_insert);
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.numbers.get_memory_bytes()
            + self.bounds.capacity() * (size_of::<SortPrefix>() + size_of::<BoundUsage>())
    }
}

/// The bounds of a TAG or TEXT field in ascending and in descending order.
#[derive(Default)]
pub(crate) struct ValueBounds(pub [BlockBounds; 2]);

impl ValueBounds {
    /// `prefix` is that of the ascending order.
    #[inline]
    pub fn edit_row(&mut self, row: u32, prefix: SortPrefix, is_insert: bool) {
        self.0[0].edit_row(row, prefix, is_insert);
        self.0[1].edit_row(row, prefix.reverse_order(), is_insert);
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.0.iter().map(BlockBounds::get_memory_bytes).sum()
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
            (bounds.find_index(block_index)).is_some_and(|index| bounds.usages[index].is_loose)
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
            Some(FieldIndex::Terms(LazyIndex(Some(terms)), _)) => &mut terms.bounds.0[bounds_index],
            Some(FieldIndex::Keys(bounds)) => bounds,
            _ => return,
        };
        let old_bytes = bounds.get_memory_bytes();
        bounds.raise_bound(block_index, least_prefix);
        let added_bytes = bounds.get_memory_bytes() as isize - old_bytes as isize;
        self.totals.memory_bytes.fetch_add(added_bytes, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn add_little_memory_when_sorts_raise_shared_bounds() {
        let get_prefix = |index: u32| SortPrefix::from_value(Some(&index.to_be_bytes()), false);
        let mut bounds = BlockBounds::default();
        for index in 0..SEGMENT_BLOCK_COUNT {
            bounds.edit_row(index * BLOCK_ROW_COUNT, get_prefix(index), true);
        }
        let old_bytes = bounds.get_memory_bytes();
        (0..SEGMENT_BLOCK_COUNT).for_each(|index| bounds.raise_bound(index, get_prefix(index)));
        assert!(bounds.get_memory_bytes() <= old_bytes * 9 / 8);
        assert!((0..SEGMENT_BLOCK_COUNT).all(|index| bounds.get_bound(index) <= get_prefix(index)));
        assert!(bounds.get_bound(1) == get_prefix(1));
    }
}
