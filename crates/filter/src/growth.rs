//! Predicts the memory that indexing a value adds, so that a write can be refused before it commits.

use crate::frequencies::LEVEL_COUNT;
use crate::postings::MAX_LIST_GROWTH;
use crate::segment::{FIELD_BYTES, visit_terms};
use crate::term::{count_heap_bytes, hash_term};
use crate::term_index::TermIndex;
use crate::term_table::TERM_BYTES;
use crate::vocabulary::VOCABULARY_TERM_BYTES;
use hashbrown::HashMap;
use vecgraft_model::{FieldDefinition, FieldKind};

/// A row's entries in a column, in buckets and in bitmaps.
pub const VALUE_BYTES: usize = 32;
/// A new term, or one step of growth of a known term's list.
const DISTINCT_TERM_BYTES: usize = 90;
const POSTING_BYTES: usize = size_of::<u32>();
const _: () = assert!(TERM_BYTES + VOCABULARY_TERM_BYTES <= DISTINCT_TERM_BYTES);
const _: () = assert!(MAX_LIST_GROWTH * POSTING_BYTES <= DISTINCT_TERM_BYTES);
/// The first allocations of one field's index.
const FIELD_HEAP_BYTES: usize = 256;
/// With 2^26 bits, the count of up to 500 million distinct terms is within 1%.
const BIT_COUNT: usize = 1 << 26;
/// Beyond this many distinct words of one value, an occurrence in any value counts as a repetition.
const MAX_COUNTED_WORD_COUNT: usize = 1 << 16;

pub fn has_terms(definition: &FieldDefinition) -> bool {
    matches!(definition.kind, FieldKind::Tag { .. } | FieldKind::Text)
}

/// Returns the memory of a segment with one row, without the terms of that row.
pub fn estimate_segment_bytes(definitions: &[FieldDefinition]) -> usize {
    let term_field_count = definitions.iter().filter(|own| has_terms(own)).count();
    (definitions.len() + 2) * (FIELD_BYTES + FIELD_HEAP_BYTES)
        + term_field_count * size_of::<TermIndex>()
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
