//! Excludes writers of overlapping parts of one file.

use parking_lot::{Condvar, Mutex};
use std::ops::Range;

#[derive(Default)]
pub(crate) struct RangeLock {
    /// Disjoint, and at most one for each writing thread.
    locked_ranges: Mutex<Vec<Range<u64>>>,
    range_unlocked: Condvar,
}

pub(crate) struct RangeGuard<'a> {
    lock: &'a RangeLock,
    range: Range<u64>,
}

impl RangeLock {
    /// A thread must hold at most one range.
    pub fn lock_range(&self, range: Range<u64>) -> RangeGuard<'_> {
        let overlaps = |other: &Range<u64>| other.start < range.end && range.start < other.end;
        let mut locked_ranges = self.locked_ranges.lock();
        (self.range_unlocked).wait_while(&mut locked_ranges, |own| own.iter().any(overlaps));
        locked_ranges.push(range.clone());
        RangeGuard { lock: self, range }
    }
}

impl Drop for RangeGuard<'_> {
    fn drop(&mut self) {
        (self.lock.locked_ranges.lock()).retain(|range| *range != self.range);
        self.lock.range_unlocked.notify_all();
    }
}
