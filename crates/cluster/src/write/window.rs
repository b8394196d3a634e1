//! Counts the batches between their proposal and their replies, and paces the next one.
//!
//! Every record has a fixed cost on every node. So while batches are in flight, writes collect for an
//! interval, which also spreads the window evenly over a long commit.

use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

const MAX_BATCH_COUNT: u32 = 8;
const MIN_PLAN_INTERVAL: Duration = Duration::from_millis(1);
/// One slow commit must not delay the following batches.
const MAX_PLAN_INTERVAL: Duration = Duration::from_millis(10);

pub(super) struct Window {
    sender: Sender<Option<Duration>>,
    completions: Receiver<Option<Duration>>,
    batch_count: u32,
    plan_time: Instant,
    plan_interval: Duration,
    /// Set once a batch has failed.
    pub has_failed: bool,
}

impl Window {
    pub fn new() -> Self {
        let (sender, completions) = channel();
        Self {
            sender,
            completions,
            batch_count: 0,
            plan_time: Instant::now(),
            plan_interval: MIN_PLAN_INTERVAL,
            has_failed: false,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.batch_count == 0
    }

    /// Counts a batch whose plan began at `plan_time`. The result must receive its commit duration, or
    /// `None` if it fails.
    pub fn add_batch(&mut self, plan_time: Instant) -> Sender<Option<Duration>> {
        (self.batch_count, self.plan_time) = (self.batch_count + 1, plan_time);
        self.sender.clone()
    }

    /// Returns whether a batch has ended within `timeout`.
    pub fn wait_for_batch(&mut self, timeout: Duration) -> bool {
        let Some(Ok(completion)) =
            (!self.is_empty()).then(|| self.completions.recv_timeout(timeout))
        else {
            return false;
        };
        self.batch_count -= 1;
        self.has_failed |= completion.is_none();
        self.plan_interval = (completion.unwrap_or_default() / MAX_BATCH_COUNT)
            .clamp(MIN_PLAN_INTERVAL, MAX_PLAN_INTERVAL);
        true
    }

    /// Returns once the next batch may be planned.
    pub fn wait_for_capacity(&mut self) {
        while self.wait_for_batch(match self.batch_count {
            MAX_BATCH_COUNT.. => Duration::MAX,
            _ => self.plan_interval.saturating_sub(self.plan_time.elapsed()),
        }) {}
    }

    /// Takes note of the batches that end with gaps of at most `timeout`.
    pub fn collect_batches(&mut self, timeout: Duration) {
        while self.wait_for_batch(timeout) {}
    }
}
