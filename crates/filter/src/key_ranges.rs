//! The keys that a condition on one NUMERIC field accepts.

use smallvec::SmallVec;
use std::ops::RangeInclusive;

/// Invariant: the ranges ascend, are disjoint, and are not empty.
#[derive(Clone, Debug, Default)]
pub(crate) struct KeyRanges(SmallVec<[RangeInclusive<u64>; 1]>);

impl FromIterator<RangeInclusive<u64>> for KeyRanges {
    /// Returns the union of `ranges`.
    fn from_iter<Ranges: IntoIterator<Item = RangeInclusive<u64>>>(ranges: Ranges) -> Self {
        let mut ranges = SmallVec::<[_; 1]>::from_iter(ranges);
        ranges.retain(|range| !RangeInclusive::is_empty(range));
        ranges.sort_unstable_by_key(|range| *range.start());
        ranges.dedup_by(|later, earlier| {
            let overlaps = later.start() <= earlier.end();
            if overlaps {
                *earlier = *earlier.start()..=*earlier.end().max(later.end());
            }
            overlaps
        });
        Self(ranges)
    }
}

impl KeyRanges {
    pub fn get_ranges(&self) -> &[RangeInclusive<u64>] {
        &self.0
    }

    /// Returns the least range that has all keys.
    pub fn find_span(&self) -> Option<RangeInclusive<u64>> {
        Some(*self.0.first()?.start()..=*self.0.last()?.end())
    }

    /// It has no branch on `key`, which a processor cannot predict.
    #[inline(always)]
    pub fn contains_key(&self, key: u64) -> bool {
        let range = match &self.0[..] {
            [] => return false,
            [only_range] => only_range,
            ranges => &ranges[ranges[1..].partition_point(|range| *range.start() <= key)],
        };
        key.wrapping_sub(*range.start()) <= range.end() - range.start()
    }

    /// Returns all other keys.
    pub fn invert_keys(&self) -> Self {
        let starts = self.0.iter().map(|range| range.end().checked_add(1));
        let ends = self.0.iter().map(|range| range.start().checked_sub(1));
        ([Some(0)].into_iter().chain(starts))
            .zip(ends.chain([Some(u64::MAX)]))
            .filter_map(|(start, end)| Some(start?..=end?))
            .collect()
    }
}
