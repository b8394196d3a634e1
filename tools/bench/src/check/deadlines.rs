//! When an expiring key may be absent, and when it must be.
//!
//! A node that lags may show a key for any time, so the limit is a position: that of the first
//! write that was sent `MAX_EXPIRY_DELAY_US` after the deadline.

use crate::history::Event;
use rayon::prelude::*;

/// Allows for the clocks of the client and of successive primaries on separate machines.
pub const CLOCK_SKEW_US: u64 = 100_000;
pub const MAX_EXPIRY_DELAY_US: u64 = 1_000_000;

pub struct Deadlines {
    /// (`sent_us`, lowest position of the writes sent then or later), in descending order.
    steps: Vec<(u64, u64)>,
}

impl Deadlines {
    pub fn new(events: &[Event]) -> Self {
        let get_step = |event: &Event| Some((event.sent_us, event.get_write_position()?));
        let mut steps: Vec<(u64, u64)> = events.par_iter().filter_map(get_step).collect();
        steps.par_sort_unstable_by(|a, b| b.cmp(a));
        steps.dedup_by(|step, kept_step| step.1 >= kept_step.1);
        Self { steps }
    }

    /// Returns the first position at which a key with this deadline must be absent, or `u64::MAX`.
    pub fn find_overdue_position(&self, deadline_us: u64) -> u64 {
        let overdue_us = deadline_us + MAX_EXPIRY_DELAY_US;
        let step_count = self.steps.partition_point(|step| step.0 >= overdue_us);
        self.steps[..step_count]
            .last()
            .map_or(u64::MAX, |step| step.1)
    }
}
