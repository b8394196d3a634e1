//! One small value for each offset of a segment, in memory proportional to the number of values.
//!
//! Invariant: an offset below `dense.len()` is not in `sparse`. The default value means "absent".
//! An array that covers the whole segment is never replaced, so readers can share it without a lock.

use crate::segment_rows::SEGMENT_ROW_COUNT;
use hashbrown::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, Release};
use std::sync::atomic::{AtomicU16, AtomicU64};

/// The array grows only while at least one in this many of its elements has a value.
const MAX_ELEMENTS_PER_VALUE: usize = 8;
/// A growing array has spare elements for its length divided by this.
const SPARE_DIVISOR: usize = 8;
const FULL_LENGTH: usize = SEGMENT_ROW_COUNT as usize;
/// With this many values, the array covers the whole segment.
const MIN_SHARED_VALUE_COUNT: usize = FULL_LENGTH / 4;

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

implement_element!(AtomicU16, u16);
implement_element!(AtomicU64, u64);

#[derive(Default)]
pub(crate) struct Column<Atomic: Element> {
    dense: Arc<[Atomic]>,
    sparse: HashMap<u32, Atomic::Value>,
    value_count: usize,
    /// One more than the highest offset that ever had a value.
    end_offset: usize,
}

impl<Atomic: Element> Column<Atomic> {
    #[inline]
    pub fn get_value(&self, offset: u32) -> Atomic::Value {
        match self.dense.get(offset as usize) {
            Some(element) => element.get_value(),
            None => self.sparse.get(&offset).copied().unwrap_or_default(),
        }
    }

    #[inline]
    pub fn prefetch_value(&self, offset: u32) {
        let address = self.dense.as_ptr().wrapping_add(offset as usize);
        vecgraft_memory::prefetch_cache_line(address.cast());
    }

    /// Returns the array, if it covers the whole segment.
    pub fn share_values(&self) -> Option<Arc<[Atomic]>> {
        (self.dense.len() == FULL_LENGTH).then(|| self.dense.clone())
    }

    #[inline]
    pub fn set_value(&mut self, offset: u32, value: Atomic::Value) {
        let is_present = |value| value != Atomic::Value::default();
        if is_present(value) {
            self.end_offset = self.end_offset.max(offset as usize + 1);
            if offset as usize >= self.dense.len() {
                self.grow_if_dense();
            }
        }
        let old_value = match self.dense.get(offset as usize) {
            Some(element) => {
                let old_value = element.get_value();
                element.set_value(value);
                old_value
            }
            None if is_present(value) => self.sparse.insert(offset, value).unwrap_or_default(),
            None => self.sparse.remove(&offset).unwrap_or_default(),
        };
        self.value_count =
            self.value_count + usize::from(is_present(value)) - usize::from(is_present(old_value));
    }

    fn grow_if_dense(&mut self) {
        if self.end_offset > MAX_ELEMENTS_PER_VALUE * (self.value_count + 1) {
            return;
        }
        let length = match self.value_count < MIN_SHARED_VALUE_COUNT {
            true => FULL_LENGTH.min(self.end_offset + self.end_offset / SPARE_DIVISOR),
            false => FULL_LENGTH,
        };
        let dense = Arc::<[Atomic]>::from_iter((0..length).map(|_| Atomic::default()));
        (dense.iter().zip(&*self.dense)).for_each(|(new, old)| new.set_value(old.get_value()));
        for (offset, value) in std::mem::take(&mut self.sparse) {
            dense[offset as usize].set_value(value);
        }
        self.dense = dense;
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&self.dense[..]) + self.sparse.allocation_size()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_values_and_proportional_memory_from_sparse_to_dense() {
        let (mut column, mut expected) = (Column::<AtomicU64>::default(), vec![0; 100_000]);
        for step in 1..=100_000_u32 {
            let offset = step * 7919 % 100_000;
            expected[offset as usize] = u64::from(step % 5);
            column.set_value(offset, expected[offset as usize]);
            assert!(column.get_memory_bytes() <= 128 + 64 * step as usize);
            if step.is_power_of_two() {
                let values = (0..100_000).map(|offset| column.get_value(offset));
                assert!(values.eq(expected.iter().copied()), "step {step}");
            }
        }
        assert!(column.sparse.is_empty());
    }
}
