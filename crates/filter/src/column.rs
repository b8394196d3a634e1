//! One small value for each offset of a segment, in memory proportional to the number of values.
//!
//! The first offsets are in an array, and the others in `sparse`. The array covers more of them as the
//! values become dense, by a few elements for each new value, so no write adds much memory.
//!
//! Invariant: an offset below `dense.len()` is not in `sparse`. The default value means "absent".
//! An array that covers the whole segment is never replaced, so readers can share it without a lock.

mod sparse;

use crate::segment_rows::SEGMENT_ROW_COUNT;
use sparse::SparseValues;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, Release};
use std::sync::atomic::{AtomicU8, AtomicU16, AtomicU32, AtomicU64, AtomicUsize};
use vecgraft_memory::get_process_memory_limit;

/// A new value lets the array cover at most this many more offsets.
const MAX_ELEMENTS_PER_VALUE: u32 = 4;
/// A growing array has spare elements for its length divided by this. They are counted in advance,
/// because all columns of a segment grow at the same write.
const SPARE_DIVISOR: u32 = 8;
const FULL_LENGTH: usize = SEGMENT_ROW_COUNT as usize;
/// With this many values, an array may be extended to the whole segment in order to share it.
const MIN_SHARED_VALUE_COUNT: u32 = SEGMENT_ROW_COUNT / 4;
/// All such extensions together take at most this much, or the memory of the process divided by
/// `EXTENSION_DIVISOR`. So a few columns are fast, and a thousand take no more than their size.
const MAX_EXTENSION_BYTES: u64 = 16 << 20;
const EXTENSION_DIVISOR: u64 = 64;

static EXTENSION_BYTES: AtomicUsize = AtomicUsize::new(0);

pub(crate) trait Element: Default {
    type Value: Copy + Default + Eq;

    fn get_value(&self) -> Self::Value;

    /// A reader that acquires `value` without the lock also sees all that preceded the update.
    fn set_value(&self, value: Self::Value);
}

macro_rules! implement_element {
    ($atomic:ty, $value:ty) => {
        impl Element for $atomic {
            type Value = $value;

            #[inline]
            fn get_value(&self) -> $value {
                self.load(Relaxed)
            }

            #[inline]
            fn set_value(&self, value: $value) {
                self.store(value, Release);
            }
        }
    };
}

implement_element!(AtomicU8, u8);
implement_element!(AtomicU16, u16);
implement_element!(AtomicU32, u32);
implement_element!(AtomicU64, u64);

/// One column's part of `EXTENSION_BYTES`.
#[derive(Default)]
struct ExtensionCharge(u32);

impl ExtensionCharge {
    fn acquire_bytes(byte_count: usize) -> Option<Self> {
        let max_bytes = MAX_EXTENSION_BYTES.min(get_process_memory_limit() / EXTENSION_DIVISOR);
        let add_bytes = |total| Some(total + byte_count).filter(|&sum| sum as u64 <= max_bytes);
        (EXTENSION_BYTES.fetch_update(Relaxed, Relaxed, add_bytes)).ok()?;
        Some(Self(byte_count as u32))
    }
}

impl Drop for ExtensionCharge {
    fn drop(&mut self) {
        if self.0 > 0 {
            EXTENSION_BYTES.fetch_sub(self.0 as usize, Relaxed);
        }
    }
}

/// The array covers all offsets once one in `DENSE_SPACING` of them has a value, and none below half
/// of that density.
#[derive(Default)]
pub(crate) struct Column<Atomic: Element, const DENSE_SPACING: u32 = 3> {
    dense: Arc<[Atomic]>,
    sparse: SparseValues<Atomic::Value>,
    pub value_count: u32,
    /// One more than the highest offset that ever had a value.
    end_offset: u32,
    /// The offsets that the array must cover. It never decreases.
    covered_length: u32,
    extension_charge: ExtensionCharge,
}

impl<Atomic: Element, const DENSE_SPACING: u32> Column<Atomic, DENSE_SPACING> {
    #[inline]
    pub fn get_value(&self, offset: u32) -> Atomic::Value {
        match self.dense.get(offset as usize) {
            Some(element) => element.get_value(),
            None => self.sparse.find_value(offset).unwrap_or_default(),
        }
    }

    #[inline]
    pub fn prefetch_value(&self, offset: u32) {
        let address = self.dense.as_ptr().wrapping_add(offset as usize);
        vecgraft_memory::prefetch_cache_line(address.cast());
    }

    /// Returns the array, if it covers the whole segment or can be extended to do so.
    pub fn share_values(&mut self) -> Option<Arc<[Atomic]>> {
        if self.dense.len() < FULL_LENGTH && self.value_count >= MIN_SHARED_VALUE_COUNT {
            let added_bytes = (FULL_LENGTH - self.dense.len()) * size_of::<Atomic>();
            self.extension_charge = ExtensionCharge::acquire_bytes(added_bytes)?;
            self.grow_array(FULL_LENGTH);
        }
        (self.dense.len() == FULL_LENGTH).then(|| self.dense.clone())
    }

    #[inline]
    pub fn set_value(&mut self, offset: u32, value: Atomic::Value) {
        let is_present = |value| value != Atomic::Value::default();
        let is_new = is_present(value) && !is_present(self.get_value(offset));
        if is_new {
            self.count_new_value(offset);
        }
        let old_value = match self.dense.get(offset as usize) {
            Some(element) => {
                let old_value = element.get_value();
                element.set_value(value);
                old_value
            }
            None if is_present(value) => return self.sparse.set_value(offset, value),
            None => self.sparse.remove_value(offset).unwrap_or_default(),
        };
        self.value_count -= u32::from(is_present(old_value) && !is_present(value));
    }

    #[inline]
    fn count_new_value(&mut self, offset: u32) {
        self.value_count += 1;
        self.end_offset = self.end_offset.max(offset + 1);
        let length = (2 * DENSE_SPACING * self.value_count)
            .saturating_sub(self.end_offset)
            .min(self.end_offset);
        self.covered_length = length.clamp(
            self.covered_length,
            self.covered_length + MAX_ELEMENTS_PER_VALUE,
        );
        if self.covered_length as usize > self.dense.len() {
            self.grow_array(self.get_counted_length());
        } else if self.extension_charge.0 > 0 && self.get_counted_length() == FULL_LENGTH {
            self.extension_charge = ExtensionCharge::default();
        }
    }

    #[inline]
    fn get_counted_length(&self) -> usize {
        FULL_LENGTH.min((self.covered_length + self.covered_length / SPARE_DIVISOR) as usize)
    }

    #[cold]
    fn grow_array(&mut self, length: usize) {
        let dense = Arc::<[Atomic]>::from_iter((0..length).map(|_| Atomic::default()));
        (dense.iter().zip(&*self.dense)).for_each(|(new, old)| new.set_value(old.get_value()));
        (self.sparse).remove_values_below(length as u32, |offset, value| {
            dense[offset as usize].set_value(value)
        });
        self.dense = dense;
    }

    pub fn get_memory_bytes(&self) -> usize {
        /// The counts of an `Arc`, and the allocator's rounding.
        const ARRAY_HEADER_BYTES: usize = 24;
        self.dense.len().max(self.get_counted_length()) * size_of::<Atomic>()
            + ARRAY_HEADER_BYTES * usize::from(!self.dense.is_empty())
            + self.sparse.get_memory_bytes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sets the offsets in order and then clears them, and returns the most bytes for each value.
    fn fill_and_clear_column(offsets: &[u32]) -> usize {
        let mut column = Column::<AtomicU64, 4>::default();
        let mut expected = vec![0; FULL_LENGTH];
        let mut full_bytes = 0;
        for (step, &offset) in (1_usize..).zip(offsets.iter().chain(offsets)) {
            let old_bytes = column.get_memory_bytes();
            expected[offset as usize] = step as u64 * u64::from(step <= offsets.len());
            column.set_value(offset, expected[offset as usize]);
            // Doubling the buckets of the sparse values adds the most.
            assert!(
                column.get_memory_bytes() <= old_bytes + 128 + step,
                "step {step}"
            );
            assert!(column.get_memory_bytes() <= 128 + 48 * step, "step {step}");
            if step.is_power_of_two() || step.is_multiple_of(offsets.len()) {
                let values = (0..SEGMENT_ROW_COUNT).map(|offset| column.get_value(offset));
                assert!(values.eq(expected.iter().copied()), "step {step}");
            }
            full_bytes = full_bytes.max(column.get_memory_bytes());
        }
        assert_eq!(
            (column.value_count, column.sparse.get_memory_bytes()),
            (0, 0)
        );
        full_bytes / offsets.len()
    }

    #[test]
    fn keep_values_and_grow_in_small_steps_in_any_order() {
        let scattered = Vec::from_iter((1..=100_000).map(|step| step * 7919 % 100_000));
        assert!(fill_and_clear_column(&scattered) <= 9);
        fill_and_clear_column(&[9, 65_535, 65_545, 131_081, 262_143, 196_617]);
        assert!(fill_and_clear_column(&Vec::from_iter(0..70_000)) <= 9);
        assert!(fill_and_clear_column(&Vec::from_iter((0..4096).map(|step| step * 64))) <= 13);
        assert!(fill_and_clear_column(&Vec::from_iter((0..60_000).chain(240_000..241_000))) <= 10);
    }

    #[test]
    fn extend_arrays_for_sharing_only_within_the_budget() {
        let create_column = |_| {
            let mut column = Column::<AtomicU64, 4>::default();
            (0..MIN_SHARED_VALUE_COUNT).for_each(|offset| column.set_value(offset, 1));
            let is_shared = column.share_values().is_some();
            (column, is_shared)
        };
        let mut columns = Vec::from_iter((0..20).map(create_column));
        assert!(columns[0].1 && !columns[19].1);
        (0..SEGMENT_ROW_COUNT).for_each(|offset| columns[0].0.set_value(offset, 1));
        assert!(columns[19].0.share_values().is_some());
        assert!(columns[18].0.share_values().is_none());
        (0..SEGMENT_ROW_COUNT).for_each(|offset| columns[18].0.set_value(offset, 1));
        assert!(columns[18].0.share_values().is_some());
    }
}
