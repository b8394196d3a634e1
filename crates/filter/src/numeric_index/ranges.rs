//! Counts, lists and selects the documents whose key is in a range.

use super::{LEAST_KEY, MAX_BUCKET_LENGTH, NumericIndex, OFFSET_BITS};
use crate::segment::SEGMENT_ROW_COUNT;
use roaring::RoaringBitmap;
use std::ops::RangeInclusive;
use vecgraft_memory::prefetch_bytes;

/// Entries of an outer bucket that are tested together for a digit at an end of the range.
const EDGE_CHUNK_LENGTH: usize = 64;
/// Selections up to this size are sorted; larger ones go through a dense bit set.
const MAX_SORTED_SELECTION_LENGTH: usize = 256;
/// A range that covers more than this fraction of the buckets is read from the column.
const COLUMN_SCAN_DIVISOR: usize = 5;

impl NumericIndex {
    /// Returns the exact number of documents in `range`. An estimate from the buckets would depend
    /// on the order of the updates.
    pub fn count_range(&self, range: &RangeInclusive<u64>) -> usize {
        let mut bucket_indexes = self.find_buckets(range);
        let mut count = 0;
        for bucket_index in [bucket_indexes.next(), bucket_indexes.next_back()]
            .into_iter()
            .flatten()
        {
            let (is_inside, edge_entries) = self.split_outer_bucket(bucket_index, range);
            let inner_count =
                (self.buckets[bucket_index].iter()).map(|&entry| u32::from(is_inside(entry)));
            count += inner_count.sum::<u32>() as usize + edge_entries.count();
        }
        let inner_lengths = self.bucket_lengths[bucket_indexes].iter();
        count + inner_lengths.map(|&length| u32::from(length)).sum::<u32>() as usize
    }

    /// Returns a test that accepts the entries of a bucket whose digit puts them in `range`, and the
    /// other entries in `range`, whose keys it must read.
    #[inline]
    fn split_outer_bucket(
        &self,
        bucket_index: usize,
        range: &RangeInclusive<u64>,
    ) -> (impl Fn(u32) -> bool, impl Iterator<Item = u32>) {
        let get_key = |bound: &u128| (bound >> 64) as u64;
        let first_key = get_key(&self.lower_bounds[bucket_index]).max(LEAST_KEY);
        let last_key = (self.lower_bounds.get(bucket_index + 1)).map_or(u64::MAX, get_key);
        let [first, last] =
            [range.start(), range.end()].map(|&key| self.compute_digit(bucket_index, key));
        let inner_start = if *range.start() <= first_key {
            0
        } else {
            first + 1
        };
        let inner_end = if last_key <= *range.end() {
            u32::MAX
        } else {
            last
        };
        let is_inside =
            move |entry: u32| (inner_start..inner_end).contains(&(entry >> OFFSET_BITS));
        let is_edge = move |entry: u32| {
            ((entry >> OFFSET_BITS == first) | (entry >> OFFSET_BITS == last)) & !is_inside(entry)
        };
        // Edges are rare, and a test of a whole chunk is vectorized.
        let edge_entries = (self.buckets[bucket_index].chunks(EDGE_CHUNK_LENGTH))
            .filter(move |chunk| {
                chunk
                    .iter()
                    .fold(false, |has_edge, &entry| has_edge | is_edge(entry))
            })
            .flatten()
            .copied()
            .filter(move |&entry| {
                is_edge(entry) && self.is_in_range(entry % SEGMENT_ROW_COUNT, range)
            });
        (is_inside, edge_entries)
    }

    /// Appends the offsets of the documents in `range`, in no particular order.
    pub fn append_offsets(&self, range: &RangeInclusive<u64>, offsets: &mut Vec<u32>) {
        let bucket_indexes = self.find_buckets(range);
        let mut later_buckets = self.buckets[bucket_indexes.clone()].iter();
        offsets.reserve(later_buckets.len() * MAX_BUCKET_LENGTH);
        let mut prefetch_next_bucket = || {
            let bucket = later_buckets.next().map_or(&[][..], Vec::as_slice);
            prefetch_bytes(bucket.as_ptr().cast(), size_of_val(bucket));
        };
        (0..3).for_each(|_| prefetch_next_bucket());
        for bucket_index in bucket_indexes.clone() {
            prefetch_next_bucket();
            let entries = self.buckets[bucket_index].iter();
            if bucket_index > bucket_indexes.start && bucket_index + 1 < bucket_indexes.end {
                offsets.extend(entries.map(|entry| entry % SEGMENT_ROW_COUNT));
            } else {
                let (is_inside, edge_entries) = self.split_outer_bucket(bucket_index, range);
                let mut length = offsets.len();
                offsets.resize(length + entries.len(), 0);
                for &entry in entries {
                    offsets[length] = entry % SEGMENT_ROW_COUNT;
                    length += usize::from(is_inside(entry));
                }
                offsets.truncate(length);
                offsets.extend(edge_entries.map(|entry| entry % SEGMENT_ROW_COUNT));
            }
        }
    }

    /// Returns `first_row + offset` for every document in `range`.
    pub fn select_range(&self, range: &RangeInclusive<u64>, first_row: u32) -> RoaringBitmap {
        if self.find_buckets(range).len() * COLUMN_SCAN_DIVISOR > self.buckets.len()
            && let Some(keys) = self.keys.get_dense_values()
        {
            let (first_key, span) = (*range.start(), range.end() - range.start());
            let create_byte = |keys: &[u64]| {
                let is_inside = |key: &u64| u8::from(key.wrapping_sub(first_key) <= span);
                keys.iter().rfold(0, |byte, key| byte << 1 | is_inside(key))
            };
            let (groups, last_keys) = keys.as_chunks::<8>();
            let bytes = groups.iter().map(|keys| create_byte(keys));
            let bytes = bytes.chain((!last_keys.is_empty()).then(|| create_byte(last_keys)));
            return RoaringBitmap::from_lsb0_bytes(first_row, &Vec::from_iter(bytes));
        }
        let mut offsets = Vec::new();
        self.append_offsets(range, &mut offsets);
        if offsets.len() <= MAX_SORTED_SELECTION_LENGTH {
            offsets.sort_unstable();
            let rows = offsets.iter().map(|offset| first_row + offset);
            return RoaringBitmap::from_sorted_iter(rows).expect("offsets must be distinct");
        }
        let mut bits = vec![0_u8; SEGMENT_ROW_COUNT as usize / 8];
        for offset in offsets {
            bits[offset as usize / 8] |= 1 << (offset % 8);
        }
        RoaringBitmap::from_lsb0_bytes(first_row, &bits)
    }
}
