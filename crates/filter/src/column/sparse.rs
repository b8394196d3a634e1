//! Maps offsets of a segment to small values, in about 3 bytes more than each value.
//!
//! The low bits of an offset select a bucket, which is an array without spare capacity. Its entries
//! store only the other bits, as their *key*, and are sorted by it.

use crate::segment_rows::SEGMENT_ROW_COUNT;

/// With this many buckets, the key of any offset has 16 bits. A few low offsets have fewer buckets.
const MIN_BUCKET_COUNT: usize = SEGMENT_ROW_COUNT as usize >> u16::BITS;
/// The buckets are rebuilt when their mean length leaves this range.
const MIN_MEAN_LENGTH: usize = 4;
const MAX_MEAN_LENGTH: usize = 48;
/// The allocator adds about this much to a bucket, and its bytes divided by `ROUNDING_DIVISOR`.
const ROUNDING_BYTES: usize = 4;
const ROUNDING_DIVISOR: usize = 16;

#[derive(Clone, Copy)]
#[repr(C, packed)]
struct Entry<Value> {
    key: u16,
    value: Value,
}

#[derive(Default)]
pub(super) struct SparseValues<Value> {
    /// None without values, and otherwise a power of two.
    buckets: Box<[Box<[Entry<Value>]>]>,
    length: usize,
}

/// Converts between the low bits of an offset and its bucket, so that offsets at regular intervals
/// spread over all buckets.
#[inline]
fn mix_low_bits(bits: usize, key: u16, bucket_count: usize) -> usize {
    (bits ^ (u32::from(key).wrapping_mul(0x9e37_79b9) >> u16::BITS) as usize) & (bucket_count - 1)
}

/// Returns the bucket index and the key.
#[inline]
fn locate_offset(offset: u32, bucket_count: usize) -> (usize, u16) {
    let key = (offset >> bucket_count.ilog2()) as u16;
    (mix_low_bits(offset as usize, key, bucket_count), key)
}

impl<Value: Copy> SparseValues<Value> {
    /// Returns the bucket index and the key of `offset`, and the result of a search for its entry.
    #[inline]
    fn search_entry(&self, offset: u32) -> Option<(usize, u16, Result<usize, usize>)> {
        let has_key = (offset >> u16::BITS) < self.buckets.len() as u32;
        let (bucket_index, key) = has_key.then(|| locate_offset(offset, self.buckets.len()))?;
        let result = self.buckets[bucket_index].binary_search_by_key(&key, |entry| entry.key);
        Some((bucket_index, key, result))
    }

    #[inline]
    pub fn find_value(&self, offset: u32) -> Option<Value> {
        let (bucket_index, _, result) = self.search_entry(offset)?;
        Some(self.buckets[bucket_index][result.ok()?].value)
    }

    pub fn set_value(&mut self, offset: u32, value: Value) {
        let min_count = ((offset >> u16::BITS) as usize + 1).next_power_of_two();
        if self.length >= MAX_MEAN_LENGTH * self.buckets.len() || self.buckets.len() < min_count {
            self.rebuild_buckets(min_count.max(2 * self.buckets.len()));
        }
        let (bucket_index, key, result) = self.search_entry(offset).expect("a bucket must exist");
        let bucket = &mut self.buckets[bucket_index];
        match result {
            Ok(index) => bucket[index].value = value,
            Err(index) => {
                let mut entries = std::mem::take(bucket).into_vec();
                entries.reserve_exact(1);
                entries.insert(index, Entry { key, value });
                (*bucket, self.length) = (entries.into(), self.length + 1);
            }
        }
    }

    #[inline]
    pub fn remove_value(&mut self, offset: u32) -> Option<Value> {
        let (bucket_index, _, result) = self.search_entry(offset)?;
        let (bucket, index) = (&mut self.buckets[bucket_index], result.ok()?);
        let value = bucket[index].value;
        *bucket = [&bucket[..index], &bucket[index + 1..]].concat().into();
        self.length -= 1;
        self.shrink_buckets();
        Some(value)
    }

    /// Calls `visit` with each removed offset and its value.
    pub fn remove_values_below(&mut self, end_offset: u32, mut visit: impl FnMut(u32, Value)) {
        let bucket_count = self.buckets.len();
        for (bucket_index, bucket) in self.buckets.iter_mut().enumerate() {
            let get_offset = |key| compute_offset(bucket_index, key, bucket_count);
            let removed_count = bucket.partition_point(|entry| get_offset(entry.key) < end_offset);
            if removed_count > 0 {
                (bucket[..removed_count].iter())
                    .for_each(|own| visit(get_offset(own.key), own.value));
                *bucket = bucket[removed_count..].into();
                self.length -= removed_count;
            }
        }
        self.shrink_buckets();
    }

    fn shrink_buckets(&mut self) {
        if self.length == 0 {
            self.buckets = Box::default();
        } else if self.buckets.len() > MIN_BUCKET_COUNT
            && self.length < MIN_MEAN_LENGTH * self.buckets.len()
        {
            let bucket_count = (2 * self.length / MAX_MEAN_LENGTH + 1).next_power_of_two();
            self.rebuild_buckets(bucket_count.max(MIN_BUCKET_COUNT));
        }
    }

    #[cold]
    fn rebuild_buckets(&mut self, bucket_count: usize) {
        let (mut buckets, old_count) = (vec![Vec::new(); bucket_count], self.buckets.len());
        for (old_index, bucket) in std::mem::take(&mut self.buckets).into_iter().enumerate() {
            for Entry { key, value } in bucket {
                let offset = compute_offset(old_index, key, old_count);
                let (bucket_index, key) = locate_offset(offset, bucket_count);
                buckets[bucket_index].push(Entry { key, value });
            }
        }
        let finish_bucket = |entries: &mut Vec<Entry<Value>>| {
            entries.sort_unstable_by_key(|entry| entry.key);
            Box::from(&std::mem::take(entries)[..])
        };
        self.buckets = buckets.iter_mut().map(finish_bucket).collect();
    }

    pub fn get_memory_bytes(&self) -> usize {
        let entry_bytes = self.length * size_of::<Entry<Value>>();
        size_of_val(&self.buckets[..])
            + ROUNDING_BYTES * self.buckets.len()
            + entry_bytes
            + entry_bytes / ROUNDING_DIVISOR
    }
}

fn compute_offset(bucket_index: usize, key: u16, bucket_count: usize) -> u32 {
    u32::from(key) << bucket_count.ilog2() | mix_low_bits(bucket_index, key, bucket_count) as u32
}
