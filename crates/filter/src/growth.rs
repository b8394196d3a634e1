//! Predicts the memory that indexing a value adds, so that a write can be refused before it commits.

use crate::frequencies::LEVEL_COUNT;
use crate::index::FilterIndex;
use crate::numeric_index::NumericIndex;
use crate::postings::MAX_LIST_GROWTH;
use crate::segment::{FIELD_BYTES, visit_terms};
use crate::segment_rows::{SEGMENT_ROW_COUNT, get_segment_index};
use crate::term::{count_heap_bytes, hash_term};
use crate::term_index::TermIndex;
use crate::term_table::TERM_BYTES;
use crate::vocabulary::VOCABULARY_TERM_BYTES;
use hashbrown::HashMap;
use parking_lot::{Mutex, MutexGuard};
use std::sync::atomic::Ordering::Relaxed;
use vecgraft_memory::MemoryReservation;
use vecgraft_model::{FieldDefinition, FieldKind};

/// A row's entries in a column, in buckets and in bitmaps.
pub const VALUE_BYTES: usize = 48;
/// A new term, or one step of growth of a known term's list.
const DISTINCT_TERM_BYTES: usize = 90;
const POSTING_BYTES: usize = size_of::<u32>();
const _: () = assert!(TERM_BYTES + VOCABULARY_TERM_BYTES <= DISTINCT_TERM_BYTES);
const _: () = assert!(MAX_LIST_GROWTH * POSTING_BYTES <= DISTINCT_TERM_BYTES);
/// The first allocations of one field's index.
const FIELD_HEAP_BYTES: usize = 1024;
/// A segment with its members, keys and expiry times, without the fields of the schema.
const SEGMENT_BYTES: usize = 3 * (FIELD_BYTES + FIELD_HEAP_BYTES);
/// This many rows before a segment, writes begin to pay for it. A batch that has more rows pays more
/// than that for those.
const SEGMENT_MARGIN_ROW_COUNT: u32 = SEGMENT_ROW_COUNT / 16;
/// The copies of one term that exist while it is indexed, with the growth of its case folding.
const TERM_COPY_COUNT: usize = 4;
const MIN_LARGE_VALUE_BYTES: usize = 256 << 10;
/// With 2^26 bits, the count of up to 500 million distinct terms is within 1%.
const BIT_COUNT: usize = 1 << 26;
/// Beyond this many distinct words of one value, an occurrence in any value counts as a repetition.
const MAX_COUNTED_WORD_COUNT: usize = 1 << 16;

pub fn has_terms(definition: &FieldDefinition) -> bool {
    matches!(definition.kind, FieldKind::Tag { .. } | FieldKind::Text)
}

/// Reserves memory in case `value` is one huge term, until the result is dropped. If that does not fit,
/// the threads index such values one at a time.
#[inline]
pub(crate) fn wait_for_large_value(
    value: &[u8],
) -> Option<Result<MemoryReservation, MutexGuard<'static, ()>>> {
    static LARGE_VALUE_LOCK: Mutex<()> = Mutex::new(());
    (value.len() >= MIN_LARGE_VALUE_BYTES).then(|| {
        let mut reservation = MemoryReservation::default();
        match reservation.try_grow_to(TERM_COPY_COUNT * value.len(), 0) {
            true => Ok(reservation),
            false => Err(LARGE_VALUE_LOCK.lock()),
        }
    })
}

/// Returns the memory of a segment with one row that has none of the `field_count` fields.
pub fn estimate_segment_bytes(field_count: usize) -> usize {
    SEGMENT_BYTES + field_count * (FIELD_BYTES + size_of::<u32>())
}

/// Returns the memory that the first value of a field adds to a segment, without its terms.
pub fn estimate_first_value_bytes(definition: &FieldDefinition) -> usize {
    match definition.kind {
        FieldKind::Tag { .. } | FieldKind::Text => size_of::<TermIndex>() + FIELD_HEAP_BYTES,
        FieldKind::Numeric | FieldKind::Geo => size_of::<NumericIndex>() + FIELD_HEAP_BYTES / 2,
        FieldKind::Vector(_) => 0,
    }
}

/// The parts of a filter index that a further row may have to allocate.
#[derive(Clone, Copy)]
pub struct MissingParts<'a> {
    filter: Option<&'a FilterIndex>,
    segment_count: usize,
}

impl<'a> MissingParts<'a> {
    /// The row is at most `next_row`, which the other rows of its batch may raise.
    pub fn new(filter: Option<&'a FilterIndex>, next_row: u32) -> Self {
        Self {
            filter,
            segment_count: get_segment_index(next_row.saturating_add(SEGMENT_MARGIN_ROW_COUNT)) + 1,
        }
    }

    pub fn count_segments(self) -> usize {
        (self.segment_count).saturating_sub(self.filter.map_or(0, |own| own.segments.len()))
    }

    /// Returns the number of segments in which a value of the field would be the first.
    pub fn count_empty_fields(self, field_index: usize) -> usize {
        let count = (self.filter).and_then(|own| own.allocated_counts.get(field_index));
        (self.segment_count).saturating_sub(count.map_or(0, |own| own.load(Relaxed) as usize))
    }
}

impl FilterIndex {
    /// Returns the memory that the index needs for the empty fields that it lacks of `field_count`.
    pub fn estimate_added_field_bytes(&self, field_count: usize) -> usize {
        field_count.saturating_sub(self.definition.fields.len())
            * (self.segments.len() * FIELD_BYTES + size_of::<u32>())
    }
}

/// Returns an upper bound of the memory of the terms of a TAG or TEXT value, in constant time. A
/// term takes 2 bytes of the value at least.
pub fn bound_term_bytes(value_bytes: usize) -> usize {
    value_bytes.div_ceil(2) * (DISTINCT_TERM_BYTES + POSTING_BYTES)
}

/// Estimates the memory of the terms of many values, which is far below the sum of their
/// [`bound_term_bytes`] if terms repeat. It counts distinct terms by the bits that their hashes set.
pub struct TermCounter {
    words: Vec<u64>,
    set_bit_count: usize,
    posting_count: usize,
    heap_bytes: usize,
    /// The occurrences so far of the words of one value, by their hash.
    occurrence_counts: HashMap<u64, usize>,
}

impl Default for TermCounter {
    fn default() -> Self {
        Self {
            words: vec![0; BIT_COUNT / 64],
            set_bit_count: 0,
            posting_count: 0,
            heap_bytes: 0,
            occurrence_counts: HashMap::new(),
        }
    }
}

fn locate_bit(hash: u64, level: usize) -> usize {
    hash.rotate_right(4 * level as u32) as usize % BIT_COUNT
}

impl TermCounter {
    /// Values with equal `table_hash` share their terms.
    pub fn add_value(&mut self, table_hash: u64, kind: &FieldKind, value: &[u8]) {
        self.occurrence_counts.clear();
        self.occurrence_counts.shrink_to(value.len());
        visit_terms(kind, value, |term| {
            let (hash, counts) = (hash_term(term), &mut self.occurrence_counts);
            // Each repetition of a word is a term of another level.
            let level = match kind {
                FieldKind::Text if counts.len() < MAX_COUNTED_WORD_COUNT => {
                    *counts.entry(hash).and_modify(|own| *own += 1).or_default()
                }
                FieldKind::Text => {
                    let is_set = |&level: &usize| {
                        let bit_index = locate_bit(hash ^ table_hash, level);
                        self.words[bit_index / 64] >> (bit_index % 64) & 1 != 0
                    };
                    (0..LEVEL_COUNT).take_while(is_set).count()
                }
                _ => 0,
            };
            let bit_index = locate_bit(hash ^ table_hash, level.min(LEVEL_COUNT));
            let (word, bit) = (&mut self.words[bit_index / 64], 1 << (bit_index % 64));
            if std::mem::replace(word, *word | bit) & bit == 0 {
                self.set_bit_count += 1;
                self.heap_bytes += count_heap_bytes(term);
            }
            self.posting_count += 1;
        });
    }

    pub fn estimate_bytes(&self) -> usize {
        let set_fraction = self.set_bit_count as f64 / BIT_COUNT as f64;
        let term_count = (-(-set_fraction).ln_1p() * BIT_COUNT as f64) as usize;
        let term_bytes = DISTINCT_TERM_BYTES + self.heap_bytes.div_ceil(self.set_bit_count.max(1));
        term_count.min(self.posting_count) * term_bytes + self.posting_count * POSTING_BYTES
    }
}
