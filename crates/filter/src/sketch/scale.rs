//! Maps the keys of a NUMERIC field to sketches in the same order.
//!
//! The high byte is the key's *bin* among the quantiles of a sample. The low byte is 0 for the bin's
//! lower bound, so that a frequent value has a sketch of its own, and linear above it.

use crate::numeric_index::{ABSENT_KEY, LEAST_KEY};

pub(super) const BIN_COUNT: usize = 1 << u8::BITS;

pub(super) struct Scale {
    /// The lower bound of each bin, and then `u64::MAX`.
    bounds: [u64; BIN_COUNT + 1],
}

impl Scale {
    pub fn from_sample(mut keys: Vec<u64>) -> Self {
        keys.retain(|&key| key != ABSENT_KEY);
        keys.sort_unstable();
        let find_bound = |bin: usize| match bin {
            0 => ABSENT_KEY,
            1 => LEAST_KEY,
            _ if bin == BIN_COUNT || keys.is_empty() => u64::MAX,
            _ => keys[(bin - 2) * (keys.len() - 1) / (BIN_COUNT - 3)],
        };
        let bounds = std::array::from_fn(find_bound);
        Self { bounds }
    }

    #[inline]
    pub fn encode_key(&self, key: u64) -> u16 {
        let bin = self.bounds[1..BIN_COUNT].partition_point(|&bound| bound <= key);
        let (offset, width) = (
            key - self.bounds[bin],
            self.bounds[bin + 1] - self.bounds[bin],
        );
        let shift = (u64::BITS - u8::BITS).saturating_sub(width.leading_zeros());
        (bin as u16) << u8::BITS | ((offset >> shift) as u16).max((offset > 0).into())
    }
}
