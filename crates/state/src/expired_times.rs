//! The expiry times whose documents no longer exist for clients, although they may still be stored.
//!
//! One bound hides all documents that expire at or before it. After the clock has stepped back, a
//! new deadline can lie below that bound. It is then stored in a later *generation*, which has a
//! bound of its own.
//!
//! Tombstones have generations of their own, whose times are on the cluster's clock: a wrong wall
//! clock must not shorten the time for which a version is kept.
//!
//! A stored time is `unix_ms - generation * 2^48`, modulo 2^64. So generation 0 has plain times, and
//! every time of a key that a clock can reach is exact as an `i64` and as an `f64`.

use serde::{Deserialize, Serialize};
use std::ops::{Range, RangeInclusive};

const GENERATION_SHIFT: u32 = 48;
/// In the year 10889. A later clock counts as this time.
const MAX_BOUND_UNIX_MS: u64 = (1 << GENERATION_SHIFT) - 1;
/// An `f64` has 53 bits.
pub const KEY_GENERATIONS: Range<usize> = 0..32;
pub const TOMBSTONE_GENERATIONS: Range<usize> = 32..34;
/// The stored times of all generations but 0.
pub const LATER_GENERATION_TIMES: RangeInclusive<u64> = 1 << 63..=u64::MAX;

/// The bound of each generation, or 0 if it hides nothing. Invariant: the last one is not 0.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ExpiredTimes(Vec<u64>);

/// Returns the generation and the `unix_ms` of a stored time.
pub fn decode_expiry(stored_time: u64) -> (usize, u64) {
    match stored_time as i64 >> GENERATION_SHIFT {
        0.. => (0, stored_time),
        negated => (-negated as usize, stored_time & MAX_BOUND_UNIX_MS),
    }
}

fn encode_expiry(generation: usize, unix_ms: u64) -> u64 {
    unix_ms.wrapping_sub((generation as u64) << GENERATION_SHIFT)
}

/// Returns the stored times of `generation` after `first_bound` and up to `last_bound`.
fn select_times(generation: usize, first_bound: u64, last_bound: u64) -> RangeInclusive<u64> {
    encode_expiry(generation, first_bound).saturating_add(1)..=encode_expiry(generation, last_bound)
}

impl ExpiredTimes {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub fn contains_time(&self, stored_time: u64) -> bool {
        self.list_ranges().any(|times| times.contains(&stored_time))
    }

    /// Lists the hidden stored times of each generation, in order. A range can be empty.
    pub fn list_ranges(&self) -> impl Iterator<Item = RangeInclusive<u64>> + Clone {
        (self.0.iter().enumerate()).map(|(generation, &bound)| select_times(generation, 0, bound))
    }

    /// Returns the stored times of `generation` that have passed but are not hidden.
    pub fn get_due_range(&self, generation: usize, now_unix_ms: u64) -> RangeInclusive<u64> {
        let last_bound = now_unix_ms.min(MAX_BOUND_UNIX_MS);
        select_times(generation, self.get_bound(generation), last_bound)
    }

    /// Lists the stored times that only `new` hides with 1, and those that only `self` hides with -1.
    pub fn list_changes(&self, new: &Self) -> impl Iterator<Item = (RangeInclusive<u64>, i32)> {
        (0..self.0.len().max(new.0.len())).map(move |generation| {
            match [self, new].map(|times| times.get_bound(generation)) {
                [old, new] if old <= new => (select_times(generation, old, new), 1),
                [old, new] => (select_times(generation, new, old), -1),
            }
        })
    }

    /// Returns the stored time of a deadline that has not passed, which no bound hides. Only if the
    /// clock has stepped back below the bounds of all generations is it later than `unix_ms`.
    pub fn encode_deadline(&self, generations: Range<usize>, unix_ms: u64) -> u64 {
        let encode = |generation| (unix_ms.max(self.get_bound(generation) + 1), generation);
        let (unix_ms, generation) = generations
            .take(self.0.len() + 1)
            .map(encode)
            .min()
            .expect("generations is not empty");
        encode_expiry(generation, unix_ms)
    }

    fn get_bound(&self, generation: usize) -> u64 {
        self.0.get(generation).copied().unwrap_or(0)
    }

    pub fn set_bound(&mut self, generation: usize, unix_ms: u64) {
        self.0.resize(self.0.len().max(generation + 1), 0);
        self.0[generation] = unix_ms.min(MAX_BOUND_UNIX_MS);
        while self.0.pop_if(|bound| *bound == 0).is_some() {}
    }

    pub(crate) fn is_valid(&self) -> bool {
        self.0.len() <= TOMBSTONE_GENERATIONS.end
            && self.0.last() != Some(&0)
            && self.0.iter().all(|&bound| bound <= MAX_BOUND_UNIX_MS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_each_deadline_exact_until_all_generations_hide_it() {
        let mut times = ExpiredTimes::default();
        for generation in KEY_GENERATIONS {
            let unix_ms = 1_800_000_000_000 - generation as u64;
            let stored_time = times.encode_deadline(KEY_GENERATIONS, unix_ms);
            assert_eq!(decode_expiry(stored_time), (generation, unix_ms));
            assert_eq!(stored_time as i64 as f64 as i64, stored_time as i64);
            assert!(!times.contains_time(stored_time));
            assert!((times.get_due_range(generation, unix_ms)).contains(&stored_time));
            times.set_bound(generation, unix_ms);
            assert!(times.contains_time(stored_time) && times.is_valid());
        }
        assert!(!times.contains_time(times.encode_deadline(KEY_GENERATIONS, 1)));
        let last_unix_ms = i64::MAX as u64;
        assert_eq!(
            times.encode_deadline(KEY_GENERATIONS, last_unix_ms),
            last_unix_ms
        );
    }
}
