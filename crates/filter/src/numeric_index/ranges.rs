//! Counts and lists the documents whose key is in a range.

use super::{BUILT_BUCKET_LENGTH, LEAST_KEY, MAX_BUCKET_LENGTH, NumericIndex, OFFSET_BITS};
use crate::key_ranges::KeyRanges;
use crate::prefetch::{LookupStage, append_lines};
use crate::segment_rows::SEGMENT_ROW_COUNT;
use std::ops::{Range, RangeInclusive};
use vecgraft_memory::prefetch_to_second_level;

/// A loop over buckets prefetches this many ahead, which covers the latency of memory.
const PREFETCH_DISTANCE: usize = 5;
const LINE_ENTRY_COUNT: usize = 16;

impl NumericIndex {
    /// Returns the exact number of documents in `range`.
    pub fn count_range(&self, range: &RangeInclusive<u64>) -> usize {
        let mut bucket_indexes = self.find_buckets(range);
        let outer_indexes = [bucket_indexes.next(), bucket_indexes.next_back()];
        (outer_indexes.into_iter().flatten()).for_each(|index| self.prefetch_bucket(index));
        let inner_lengths = self.bucket_lengths[bucket_indexes].iter();
        let mut count = inner_lengths.map(|&length| u32::from(length)).sum::<u32>();
        for bucket_index in outer_indexes.into_iter().flatten() {
            let (is_inside, edge_entries) = self.split_outer_bucket(bucket_index, range);
            let entries = self.buckets[bucket_index].iter();
            count += entries.fold(0, |count, &entry| count + u32::from(is_inside(entry)));
            count += edge_entries.count() as u32;
        }
        count as usize
    }

    /// Returns about the number of entries that `visit_entries` reads. It depends on the order of the
    /// updates, so it must not influence a result.
    pub fn estimate_entry_count(&self, keys: &KeyRanges) -> usize {
        let count_buckets = |range| self.find_buckets(range).len();
        keys.get_ranges().iter().map(count_buckets).sum::<usize>() * BUILT_BUCKET_LENGTH
    }

    /// Lists the keys in `range` at which a bucket begins, in ascending order.
    pub fn list_bucket_keys(
        &self,
        range: &RangeInclusive<u64>,
    ) -> impl DoubleEndedIterator<Item = u64> {
        (self.lower_bounds[self.find_buckets(range)].iter().skip(1))
            .map(|bound| (bound >> 64) as u64)
    }

    /// Appends what `stage` of a lookup of `range` reads. Segments have similar distributions, so the first call
    /// sets `fractions`, the relative indexes of the range's outer buckets, from which later ones guess theirs.
    pub(crate) fn append_addresses(
        &self,
        range: &RangeInclusive<u64>,
        stage: LookupStage,
        fractions: &mut Option<[f32; 2]>,
        addresses: &mut Vec<*const u8>,
    ) {
        match stage {
            LookupStage::Index => append_lines(self, addresses),
            LookupStage::Directory => {
                let bucket_count = self.buckets.len();
                let compute_fractions = || {
                    let Range { start, end } = self.find_buckets(range);
                    [start, end].map(|index| index as f32 / bucket_count as f32)
                };
                for fraction in *fractions.get_or_insert_with(compute_fractions) {
                    // These are the probes of a binary search.
                    let (guess, mut base, mut length) =
                        ((fraction * bucket_count as f32) as usize, 0, bucket_count);
                    while length > 1 {
                        let middle = base + length / 2;
                        addresses.push(self.lower_bounds.as_ptr().wrapping_add(middle).cast());
                        base = if middle <= guess { middle } else { base };
                        length -= length / 2;
                    }
                }
            }
            LookupStage::Entry => append_lines(self.find_first_buckets(range), addresses),
            LookupStage::Rows => {
                (self.find_first_buckets(range).iter())
                    .for_each(|bucket| append_lines(&bucket[..], addresses));
            }
        }
    }

    fn find_first_buckets(&self, range: &RangeInclusive<u64>) -> &[Vec<u32>] {
        let buckets = &self.buckets[self.find_buckets(range)];
        &buckets[..buckets.len().min(PREFETCH_DISTANCE)]
    }

    #[inline]
    fn prefetch_bucket(&self, bucket_index: usize) {
        let bucket = &self.buckets[bucket_index][..];
        for line in bucket.chunks(LINE_ENTRY_COUNT) {
            prefetch_to_second_level(line.as_ptr().cast());
        }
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
        // An end of `range` that excludes no key of the bucket gets a digit that no entry has.
        let compute_digit = |key: &u64| self.compute_digit(bucket_index, *key) as i32;
        let first = Some(range.start()).filter(|&&key| key > first_key);
        let last = Some(range.end()).filter(|&&key| key < last_key);
        let first = first.map_or(-1, compute_digit);
        let last = last.map_or(i32::MAX, compute_digit);
        let get_digit = |entry: u32| (entry >> OFFSET_BITS) as i32;
        let is_edge = move |entry| (get_digit(entry) == first) | (get_digit(entry) == last);
        // Edges are rare, and the test of a whole chunk is vectorized.
        let has_edge = move |chunk: &&[u32]| {
            (chunk.iter()).fold(false, |has_edge, &entry| has_edge | is_edge(entry))
        };
        let edge_entries = (self.buckets[bucket_index].chunks(32).filter(has_edge))
            .flatten()
            .copied()
            .filter(move |&entry| {
                is_edge(entry) && range.contains(&self.keys.get_value(entry % SEGMENT_ROW_COUNT))
            });
        let is_inside = move |entry| (first < get_digit(entry)) & (get_digit(entry) < last);
        (is_inside, edge_entries)
    }

    /// Calls `visit` with the entries that have one of `keys`, in no particular order. The remainder
    /// of an entry by `SEGMENT_ROW_COUNT` is the offset of its document.
    #[inline]
    pub fn visit_entries(&self, keys: &KeyRanges, mut visit: impl FnMut(&[u32])) {
        for range in keys.get_ranges() {
            let bucket_indexes = self.find_buckets(range);
            let mut later_indexes = bucket_indexes.clone();
            (later_indexes.by_ref().take(PREFETCH_DISTANCE))
                .for_each(|index| self.prefetch_bucket(index));
            for bucket_index in bucket_indexes.clone() {
                (later_indexes.next()).inspect(|&index| self.prefetch_bucket(index));
                let bucket = &self.buckets[bucket_index];
                if bucket_index > bucket_indexes.start && bucket_index + 1 < bucket_indexes.end {
                    visit(bucket);
                    continue;
                }
                let (is_inside, edge_entries) = self.split_outer_bucket(bucket_index, range);
                let (mut entries, mut length) = ([0; MAX_BUCKET_LENGTH], 0);
                for &entry in bucket {
                    entries[length % MAX_BUCKET_LENGTH] = entry;
                    length += usize::from(is_inside(entry));
                }
                edge_entries.for_each(|entry| {
                    entries[length] = entry;
                    length += 1;
                });
                visit(&entries[..length]);
            }
        }
    }
}
