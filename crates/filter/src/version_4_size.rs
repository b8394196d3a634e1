//! Estimates what a filter index takes in release 0.4.0, to which a cluster of version 4 can roll back.
//!
//! That release has one filter index for each stripe, allocates every field of it, keeps sparse values
//! in hash tables, and gives each block its own sort bounds. The constants are its sizes, and never change.

use crate::index::FilterIndex;
use crate::posting_table::PostingTable;
use crate::postings::Postings;
use crate::repeat_counts::{GROUP_TERM_COUNT, count_levels, list_level_offsets};
use crate::segment::FieldIndex;
use crate::segment_rows::SEGMENT_ROW_COUNT;
use crate::sort_bounds::{BLOCK_ROW_COUNT, BlockBounds};
use crate::term::{Term, count_heap_bytes};
use crate::term_index::TermIndex;
use crate::term_table::TERM_BYTES;

/// Any field of a segment, and the further parts of an empty TAG or TEXT field.
const FIELD_BYTES: f64 = 230.0;
const TERM_INDEX_BYTES: f64 = 700.0;
/// The first allocations of a table of terms.
const TABLE_BYTES: f64 = 150.0;
const BOUND_BYTES: f64 = 32.0;
const NUMERIC_ENTRY_BYTES: f64 = 5.6;
/// The first allocations of a NUMERIC field, and the share that the allocator adds to its short columns.
const NUMERIC_INDEX_BYTES: f64 = 150.0;
const NUMERIC_ROUNDING_SHARE: f64 = 0.25;
/// A column is an array if one in this many offsets has a value.
const MAX_ELEMENTS_PER_VALUE: f64 = 8.0;
/// The mean capacity of an array for each of its elements.
const SPARE_FACTOR: f64 = 1.06;
const MAX_LIST_LENGTH: f64 = 256.0;
/// A row of a short list, with its spare capacity.
const LIST_ROW_BYTES: f64 = 5.0;
const BITMAP_BYTES: f64 = 200.0;
const CONTAINER_ROW_COUNT: f64 = 65536.0;
/// The terms of a table that stand for all of them.
const SAMPLE_COUNT: usize = 32;
/// The same for the groups of `RepeatCounts`.
const SAMPLE_GROUP_COUNT: usize = 8;

/// The filter indexes over which release 0.4.0 spreads the rows of one segment.
#[derive(Clone, Copy)]
struct Stripes {
    count: f64,
    /// One more than the highest offset of a member.
    end_offset: f64,
}

/// Returns what a segment of one stripe takes for `field_count` empty fields, at most.
pub fn bound_version_4_field_bytes(field_count: usize) -> usize {
    field_count * (FIELD_BYTES + TERM_INDEX_BYTES) as usize
}

impl FilterIndex {
    /// The rows of this index alternate between `stripe_count` stripes. The time is proportional to the
    /// fields of all segments. Returns what that release counts, and what it needs beyond that.
    pub fn estimate_version_4_bytes(&self, stripe_count: u32) -> (usize, usize) {
        // A stripe fills a segment only after `stripe_count` segments of this index.
        let count = (f64::from(stripe_count) / self.segments.len() as f64).max(1.0);
        let (mut counted_bytes, mut uncounted_bytes) = (0.0, 0.0);
        for segment in &self.segments {
            let (member_count, last_row) = {
                let members = segment.read_members();
                (members.len(), members.max())
            };
            let end_offset = f64::from(last_row.map_or(0, |row| row % SEGMENT_ROW_COUNT) + 1);
            let stripes = Stripes { count, end_offset };
            let copy_count = stripes.count_copies(member_count.max(1) as f64);
            for field in segment.fields.iter().map(|field| field.read()) {
                counted_bytes += stripes.estimate_field_bytes(&field, copy_count);
                uncounted_bytes += stripes.estimate_uncounted_bytes(&field);
            }
        }
        (counted_bytes as usize, uncounted_bytes as usize)
    }
}

impl Stripes {
    /// Returns the expected number of stripes that have one of `row_count` rows.
    fn count_copies(self, row_count: f64) -> f64 {
        self.count * (1.0 - (1.0 - 1.0 / self.count).powf(row_count))
    }

    fn estimate_field_bytes(self, field: &FieldIndex, copy_count: f64) -> f64 {
        let rows = field.get_present_rows();
        let value_count = rows.map_or(0.0, |rows| rows.len() as f64);
        let index_bytes = match field {
            FieldIndex::Terms(terms, _) => {
                copy_count * TERM_INDEX_BYTES + self.estimate_term_index_bytes(terms, value_count)
            }
            FieldIndex::Numeric(..) => {
                self.estimate_column_bytes(value_count, self.end_offset, size_of::<u64>())
                    + value_count * NUMERIC_ENTRY_BYTES
            }
            FieldIndex::Keys(bounds) => self.estimate_bound_bytes(bounds),
            FieldIndex::Rows(_) | FieldIndex::RequiredVector => 0.0,
        };
        copy_count * FIELD_BYTES + self.estimate_bitmap_bytes(value_count) + index_bytes
    }

    /// Covers the allocations of the bitmap of the rows that have the field, and those of its numbers.
    fn estimate_uncounted_bytes(self, field: &FieldIndex) -> f64 {
        let value_count = (field.get_present_rows()).map_or(0.0, |rows| rows.len() as f64);
        let copy_count = self.count_copies(value_count);
        let numeric_bytes = match field {
            FieldIndex::Numeric(..) => {
                self.estimate_column_bytes(value_count, self.end_offset, size_of::<u64>())
                    * NUMERIC_ROUNDING_SHARE
                    + copy_count * NUMERIC_INDEX_BYTES
            }
            _ => 0.0,
        };
        copy_count * BITMAP_BYTES + numeric_bytes
    }

    fn estimate_bitmap_bytes(self, row_count: f64) -> f64 {
        let container_count = (self.end_offset / self.count / CONTAINER_ROW_COUNT).ceil();
        (2.0 * row_count).min(self.count * container_count * CONTAINER_ROW_COUNT / 8.0)
    }

    fn estimate_term_index_bytes(self, terms: &TermIndex, value_count: f64) -> f64 {
        let estimate_column_bytes = |count: f64, value_bytes| {
            self.estimate_column_bytes(count, self.end_offset, value_bytes)
        };
        let lists = terms.lengths.get_rows_by_length();
        // Only values of up to 32 words have hashes.
        let short_count: u64 = lists.iter().map(Postings::get_document_count).sum();
        let later_counts = (terms.word_orders.chunks.iter().skip(1)).map(|own| own.value_count);
        let hash_bytes = (later_counts.map(f64::from).chain([short_count as f64]))
            .map(|count| estimate_column_bytes(count, size_of::<u64>()));
        let list_bytes = lists.iter().map(|rows| {
            self.count_copies(value_count) * size_of::<Postings>() as f64
                + self.estimate_list_bytes(rows)
        });
        let term_count = terms.vocabulary.get_term_count().max(1);
        let vocabulary_bytes = terms.vocabulary.get_memory_bytes() as f64 / term_count as f64;
        let levels = terms.repeats.levels.iter();
        // The fingerprints, and the lengths of a TEXT field.
        let column_count = f64::from(1 + u8::from(terms.is_text));
        column_count * estimate_column_bytes(value_count, size_of::<u16>())
            + hash_bytes.chain(list_bytes).sum::<f64>()
            + (terms
                .bounds
                .0
                .iter()
                .map(|own| self.estimate_bound_bytes(own)))
            .sum::<f64>()
            + self.estimate_table_bytes(&terms.table, vocabulary_bytes)
            + (levels.map(|level| self.estimate_table_bytes(level, 0.0))).sum::<f64>()
            + self.estimate_repeat_bytes(terms)
    }

    /// That release has a term in each level for the rows of `RepeatCounts`.
    fn estimate_repeat_bytes(self, terms: &TermIndex) -> f64 {
        let (repeats, counts) = (&terms.repeats, &terms.repeats.counts);
        let group_count = counts.get_group_count();
        let sample_count = group_count.min(SAMPLE_GROUP_COUNT);
        let numbers = (0..sample_count).flat_map(|index| {
            let group_index = ((2 * index + 1) * group_count / (2 * sample_count)) as u32;
            group_index * GROUP_TERM_COUNT..(group_index + 1) * GROUP_TERM_COUNT
        });
        let (mut byte_count, mut level_count, mut max_level) = (0.0, 0, 0);
        for number in numbers {
            let rows = counts.get_rows(number);
            for level in 1..=count_levels(rows) {
                let term = &terms.table.entries.get_entry(number).term;
                let row_count = list_level_offsets(rows, level).count() as f64;
                let postings = repeats.find_level(&Term::new(term), level);
                let other_count = postings.map_or(0, Postings::get_document_count) as f64;
                let copy_count =
                    self.count_copies(row_count + other_count) - self.count_copies(other_count);
                byte_count += copy_count * (TERM_BYTES + count_heap_bytes(term)) as f64
                    + f64::from(row_count > 1.0) * row_count * LIST_ROW_BYTES;
                (level_count, max_level) = (level_count + 1, max_level.max(level));
            }
        }
        let mean_bytes = match level_count {
            0 => TERM_BYTES as f64,
            _ => byte_count / f64::from(level_count),
        };
        let added_table_count = max_level.saturating_sub(repeats.levels.len()) as f64;
        let copy_count = self.count_copies(counts.level_count as f64 / max_level.max(1) as f64);
        counts.level_count as f64 * mean_bytes + added_table_count * copy_count * TABLE_BYTES
    }

    fn estimate_column_bytes(self, value_count: f64, length: f64, value_bytes: usize) -> f64 {
        let full_length = f64::from(SEGMENT_ROW_COUNT) * self.count;
        if value_count == 0.0 {
            0.0
        } else if 4.0 * value_count >= full_length {
            full_length * value_bytes as f64
        } else if length <= MAX_ELEMENTS_PER_VALUE * (value_count + self.count) {
            length * SPARE_FACTOR * value_bytes as f64
        } else {
            // A hash table has a control byte for each bucket and 16 more, and fills 7/8 of its buckets.
            let copy_count = self.count_copies(value_count);
            let bucket_count = ((value_count / copy_count * 8.0 / 7.0) as usize).max(4);
            let bucket_bytes = 2 * value_bytes.max(size_of::<u32>()) + 1;
            copy_count * (bucket_count.next_power_of_two() * bucket_bytes + 16) as f64
        }
    }

    fn estimate_bound_bytes(self, bounds: &BlockBounds) -> f64 {
        let block_count = f64::from(bounds.numbers.value_count);
        let length = self.end_offset / f64::from(BLOCK_ROW_COUNT);
        block_count * BOUND_BYTES * SPARE_FACTOR
            + self.estimate_column_bytes(block_count, length, size_of::<u16>())
    }

    /// Each term has `vocabulary_bytes` outside `table`.
    fn estimate_table_bytes(self, table: &PostingTable, vocabulary_bytes: f64) -> f64 {
        let term_count = table.entries.term_count;
        let sample_count = term_count.min(SAMPLE_COUNT);
        let entries = (0..sample_count).map(|index| {
            let number = (2 * index + 1) * term_count / (2 * sample_count);
            table.entries.get_entry(number as u32)
        });
        let added_bytes = entries.map(|entry| {
            let term_bytes = (TERM_BYTES + count_heap_bytes(&entry.term)) as f64 + vocabulary_bytes;
            (self.count_copies(entry.postings.get_document_count() as f64) - 1.0) * term_bytes
                + self.estimate_list_bytes(&entry.postings)
                - entry.postings.get_memory_bytes() as f64
        });
        let mean_bytes = added_bytes.sum::<f64>() / sample_count.max(1) as f64;
        table.get_memory_bytes() as f64
            + term_count as f64 * (mean_bytes + vocabulary_bytes)
            + (self.count_copies(term_count as f64) - 1.0).max(0.0) * TABLE_BYTES
    }

    fn estimate_list_bytes(self, postings: &Postings) -> f64 {
        let row_count = postings.get_document_count() as f64;
        match postings {
            Postings::Bitmap(_) if row_count <= MAX_LIST_LENGTH * self.count => {
                row_count * SPARE_FACTOR * size_of::<u32>() as f64
            }
            Postings::Bitmap(_) => {
                self.count * BITMAP_BYTES + self.estimate_bitmap_bytes(row_count)
            }
            _ => postings.get_memory_bytes() as f64,
        }
    }
}
