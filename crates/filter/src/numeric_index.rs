//! Indexes one NUMERIC field in one segment: a column for point checks, and unsorted buckets that
//! partition the value order for range selection.
//!
//! Invariant: a document with a value is in exactly one bucket, the last whose lower bound is not
//! above its (key, offset) pair. Including the offset lets buckets of equal values split.

mod ranges;

use crate::column::Column;
use crate::segment_rows::SEGMENT_ROW_COUNT;
use std::ops::{Bound, Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

const MAX_BUCKET_LENGTH: usize = 256;
/// Leaves capacity for inserts before the first split.
pub(crate) const BUILT_BUCKET_LENGTH: usize = MAX_BUCKET_LENGTH / 4 * 3;
const OFFSET_BITS: u32 = SEGMENT_ROW_COUNT.ilog2();
/// The key of a NaN, which is never stored.
pub(crate) const ABSENT_KEY: u64 = 0;
pub(crate) const LEAST_KEY: u64 = ABSENT_KEY + 1;
pub(crate) const ALL_KEYS: RangeInclusive<u64> = LEAST_KEY..=u64::MAX;

/// Filters read it for each candidate, so it becomes an array sooner than other columns.
type KeyColumn = Column<AtomicU64, 4>;

/// Parses the value of a NUMERIC field or a bound of a query. Infinities are valid; NaN is not.
pub fn parse_numeric(value: &[u8]) -> Option<f64> {
    let number: f64 = str::from_utf8(value).ok()?.parse().ok()?;
    (!number.is_nan()).then_some(number)
}

/// Returns an integer that is ordered like the value of a NUMERIC field.
pub fn parse_numeric_key(value: &[u8]) -> Option<u64> {
    parse_numeric(value).map(encode_key)
}

/// Maps a number to an integer with the same order. Both zeros have the same key.
pub(crate) fn encode_key(number: f64) -> u64 {
    let bits = (number + 0.0).to_bits();
    if bits >> 63 == 0 {
        bits | 1 << 63
    } else {
        !bits
    }
}

/// Inverts [`parse_numeric_key`].
#[inline]
pub fn decode_numeric_key(key: u64) -> f64 {
    f64::from_bits(if key >> 63 == 1 { key ^ 1 << 63 } else { !key })
}

/// Returns the keys of the numbers between two bounds. The range never contains `ABSENT_KEY`.
pub(crate) fn encode_key_range(lower: Bound<f64>, upper: Bound<f64>) -> RangeInclusive<u64> {
    let first_key = match lower {
        Bound::Included(number) => encode_key(number),
        Bound::Excluded(number) => encode_key(number).saturating_add(1),
        Bound::Unbounded => ABSENT_KEY,
    };
    let last_key = match upper {
        Bound::Included(number) => encode_key(number),
        Bound::Excluded(number) => encode_key(number).saturating_sub(1),
        Bound::Unbounded => u64::MAX,
    };
    first_key.max(LEAST_KEY)..=last_key
}

fn combine_key(key: u64, offset: u32) -> u128 {
    u128::from(key) << 64 | u128::from(offset)
}

/// Orders `pairs` so that each `BUILT_BUCKET_LENGTH` of them are below all later ones.
fn partition_into_buckets(pairs: &mut [u128]) {
    if pairs.len() > BUILT_BUCKET_LENGTH {
        let middle = pairs.len().div_ceil(BUILT_BUCKET_LENGTH) / 2 * BUILT_BUCKET_LENGTH;
        pairs.select_nth_unstable(middle);
        let (lower_pairs, upper_pairs) = pairs.split_at_mut(middle);
        partition_into_buckets(lower_pairs);
        partition_into_buckets(upper_pairs);
    }
}

/// Collects the values of a [`NumericIndex`].
#[derive(Default)]
pub(crate) struct NumericIndexBuilder {
    keys: KeyColumn,
    offsets: Vec<u32>,
}

impl NumericIndexBuilder {
    /// Offsets must increase.
    #[inline]
    pub fn push_value(&mut self, offset: u32, number: f64) {
        self.keys.set_value(offset, encode_key(number));
        self.offsets.push(offset);
    }

    /// Returns `None` without a value.
    pub fn finish_index(self) -> Option<Box<NumericIndex>> {
        (!self.offsets.is_empty()).then(|| Box::new(self.build_index()))
    }

    fn build_index(self) -> NumericIndex {
        let mut index = NumericIndex::new();
        index.keys = self.keys;
        let mut entries = Vec::from_iter(
            self.offsets
                .into_iter()
                .map(|offset| index.read_entry(offset)),
        );
        let bucket_count = entries.len().div_ceil(BUILT_BUCKET_LENGTH).max(1);
        partition_into_buckets(&mut entries);
        let buckets = entries.chunks(BUILT_BUCKET_LENGTH);
        (index.lower_bounds).extend(buckets.clone().skip(1).flat_map(|pairs| pairs.iter().min()));
        index.buckets.resize(bucket_count, Vec::new());
        index.bucket_lengths.resize(bucket_count, 0);
        for (bucket_index, pairs) in buckets.enumerate() {
            index.fill_bucket(bucket_index, pairs);
        }
        index
    }
}

/// Documents are named by their offset in the segment.
pub(crate) struct NumericIndex {
    keys: KeyColumn,
    lower_bounds: Vec<u128>,
    /// An entry is an offset below a digit of its key, which spares a range from reading most keys
    /// of its outer buckets.
    buckets: Vec<Vec<u32>>,
    /// The length of each bucket, where a count reads them in few cache lines.
    bucket_lengths: Vec<u16>,
}

impl NumericIndex {
    pub fn new() -> Self {
        Self {
            keys: Column::default(),
            lower_bounds: vec![0],
            buckets: vec![Vec::new()],
            bucket_lengths: vec![0],
        }
    }

    /// Returns a key that is ordered like the document's value, or `None` if it has no value.
    pub fn get_key(&self, offset: u32) -> Option<u64> {
        Some(self.keys.get_value(offset)).filter(|&key| key != ABSENT_KEY)
    }

    pub fn share_keys(&mut self) -> Option<Arc<[AtomicU64]>> {
        self.keys.share_values()
    }

    pub fn set_value(&mut self, offset: u32, number: Option<f64>) {
        let (old_key, new_key) = (self.get_key(offset), number.map(encode_key));
        if old_key != new_key {
            old_key.inspect(|&key| self.remove_key(offset, key));
            new_key.inspect(|&key| self.insert_key(offset, key));
        }
    }

    fn find_bucket(&self, key: u64, offset: u32) -> usize {
        let combined_key = combine_key(key, offset);
        self.lower_bounds
            .partition_point(|&bound| bound <= combined_key)
            - 1
    }

    /// Returns the indexes of the buckets that can hold a key in `range`.
    fn find_buckets(&self, range: &RangeInclusive<u64>) -> Range<usize> {
        if range.is_empty() {
            return 0..0;
        }
        let first_index = self.find_bucket(*range.start(), 0);
        let last_pair = combine_key(*range.end(), u32::MAX);
        match self.lower_bounds.get(first_index + 1) {
            Some(&bound) if bound <= last_pair => {
                first_index..self.find_bucket(*range.end(), u32::MAX) + 1
            }
            _ => first_index..first_index + 1,
        }
    }

    /// Returns the leading bits of the position of `key` between a bucket's bounds. The digit never
    /// decreases as the key increases.
    fn compute_digit(&self, bucket_index: usize, key: u64) -> u32 {
        let get_key = |bound: &u128| (bound >> 64) as u64;
        let first_key = get_key(&self.lower_bounds[bucket_index]);
        let last_key = (self.lower_bounds.get(bucket_index + 1)).map_or(u64::MAX, get_key);
        let scaled_key = (key.clamp(first_key, last_key) - first_key)
            << ((last_key - first_key) | 1).leading_zeros();
        (scaled_key >> (32 + OFFSET_BITS)) as u32
    }

    fn create_entry(&self, bucket_index: usize, key: u64, offset: u32) -> u32 {
        self.compute_digit(bucket_index, key) << OFFSET_BITS | offset
    }

    /// Returns the (key, offset) pair of an entry.
    fn read_entry(&self, entry: u32) -> u128 {
        let offset = entry % SEGMENT_ROW_COUNT;
        combine_key(self.keys.get_value(offset), offset)
    }

    /// Replaces the entries of a bucket, after its bounds have changed.
    fn fill_bucket(&mut self, bucket_index: usize, pairs: &[u128]) {
        let mut bucket = std::mem::take(&mut self.buckets[bucket_index]);
        bucket.clear();
        bucket.reserve_exact(pairs.len().next_power_of_two());
        let create_entry =
            |&pair: &u128| self.create_entry(bucket_index, (pair >> 64) as u64, pair as u32);
        bucket.extend(pairs.iter().map(create_entry));
        self.buckets[bucket_index] = bucket;
        self.bucket_lengths[bucket_index] = pairs.len() as u16;
    }

    fn insert_key(&mut self, offset: u32, key: u64) {
        self.keys.set_value(offset, key);
        let bucket_index = self.find_bucket(key, offset);
        let entry = self.create_entry(bucket_index, key, offset);
        self.buckets[bucket_index].push(entry);
        self.bucket_lengths[bucket_index] += 1;
        if self.buckets[bucket_index].len() == MAX_BUCKET_LENGTH {
            self.split_bucket(bucket_index);
        }
    }

    fn split_bucket(&mut self, bucket_index: usize) {
        let bucket = &self.buckets[bucket_index];
        let mut pairs: [u128; MAX_BUCKET_LENGTH] =
            std::array::from_fn(|index| self.read_entry(bucket[index]));
        let middle = MAX_BUCKET_LENGTH / 2;
        pairs.select_nth_unstable(middle);
        self.buckets.insert(bucket_index + 1, Vec::new());
        self.bucket_lengths.insert(bucket_index + 1, 0);
        self.lower_bounds.insert(bucket_index + 1, pairs[middle]);
        self.fill_bucket(bucket_index, &pairs[..middle]);
        self.fill_bucket(bucket_index + 1, &pairs[middle..]);
    }

    fn remove_key(&mut self, offset: u32, key: u64) {
        let bucket_index = self.find_bucket(key, offset);
        let expected_entry = self.create_entry(bucket_index, key, offset);
        let bucket = &mut self.buckets[bucket_index];
        let entry_index = bucket.iter().position(|&entry| entry == expected_entry);
        bucket
            .swap_remove(entry_index.expect("a document with a key must be in that key's bucket"));
        self.keys.set_value(offset, ABSENT_KEY);
        self.bucket_lengths[bucket_index] -= 1;
        self.merge_with_predecessor(bucket_index + 1);
        self.merge_with_predecessor(bucket_index);
    }

    /// Merges two adjacent buckets if both fit in half a bucket, so that drift leaves no trail of
    /// empty buckets.
    fn merge_with_predecessor(&mut self, bucket_index: usize) {
        if (1..self.buckets.len()).contains(&bucket_index)
            && self.buckets[bucket_index - 1].len() + self.buckets[bucket_index].len()
                <= MAX_BUCKET_LENGTH / 2
        {
            self.lower_bounds.remove(bucket_index);
            self.bucket_lengths.remove(bucket_index);
            let bucket = self.buckets.remove(bucket_index);
            let entries = self.buckets[bucket_index - 1].iter().chain(&bucket);
            let pairs = Vec::from_iter(entries.map(|&entry| self.read_entry(entry)));
            self.fill_bucket(bucket_index - 1, &pairs);
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        let header_bytes = size_of::<(u128, Vec<u32>)>() + size_of::<u16>();
        let entry_count = match &self.buckets[..] {
            [only_bucket] => only_bucket.capacity(),
            buckets => buckets.len() * MAX_BUCKET_LENGTH,
        };
        self.keys.get_memory_bytes()
            + self.buckets.capacity() * header_bytes
            + entry_count * size_of::<u32>()
    }
}

#[cfg(test)]
mod tests;
