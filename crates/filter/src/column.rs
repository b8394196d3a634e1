//! One small value for each offset of a segment, in memory proportional to the number of values.
//!
//! Invariant: an offset below `dense.len()` is not in `sparse`. The default value means "absent".

use hashbrown::HashMap;

/// The array grows only while at least one in this many of its elements has a value.
const MAX_ELEMENTS_PER_VALUE: usize = 8;

#[derive(Default)]
pub(crate) struct Column<Value> {
    dense: Vec<Value>,
    sparse: HashMap<u32, Value>,
    value_count: usize,
    /// One more than the highest offset that ever had a value.
    end_offset: usize,
}

impl<Value: Copy + Default + Eq> Column<Value> {
    #[inline]
    pub fn get_value(&self, offset: u32) -> Value {
        match self.dense.get(offset as usize) {
            Some(&value) => value,
            None => self.sparse.get(&offset).copied().unwrap_or_default(),
        }
    }

    /// Returns an address to prefetch before `get_value`. It need not be valid.
    #[inline]
    pub fn get_address(&self, offset: u32) -> *const u8 {
        self.dense.as_ptr().wrapping_add(offset as usize).cast()
    }

    /// Returns the values by offset, if they are all stored in the array.
    pub fn get_dense_values(&self) -> Option<&[Value]> {
        self.sparse.is_empty().then_some(&self.dense)
    }

    #[inline]
    pub fn set_value(&mut self, offset: u32, value: Value) {
        let is_present = |value: Value| value != Value::default();
        if is_present(value) && offset as usize >= self.dense.len() {
            self.grow_if_dense(offset);
        }
        let old_value = match self.dense.get_mut(offset as usize) {
            Some(element) => std::mem::replace(element, value),
            None if is_present(value) => self.sparse.insert(offset, value).unwrap_or_default(),
            None => self.sparse.remove(&offset).unwrap_or_default(),
        };
        self.value_count =
            self.value_count + usize::from(is_present(value)) - usize::from(is_present(old_value));
    }

    fn grow_if_dense(&mut self, new_offset: u32) {
        self.end_offset = self.end_offset.max(new_offset as usize + 1);
        if self.end_offset <= MAX_ELEMENTS_PER_VALUE * (self.value_count + 1) {
            self.dense.resize(self.end_offset, Value::default());
            if self.sparse.capacity() > 0 {
                for (offset, value) in std::mem::take(&mut self.sparse) {
                    self.dense[offset as usize] = value;
                }
            }
        }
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
        let (mut column, mut expected) = (Column::<u64>::default(), vec![0; 100_000]);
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
        assert!(column.get_dense_values().is_some());
    }
}
