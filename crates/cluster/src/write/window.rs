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
/// A record costs the primary about 0.5 ms of CPU time, and each replica a part of that. So a busy planner, whose
/// plans take over this fraction of the interval, lengthens it up to `MAX_BUSY_PLAN_INTERVAL`.
const BUSY_PLAN_DIVISOR: u32 = 4;
const MAX_BUSY_PLAN_INTERVAL: Duration = Duration::from_millis(3);

pub(super) struct Window {
    sender: Sender<Option<Duration>>,
    completions: Receiver<Option<Duration>>,
    batch_count: u32,
    plan_time: Instant,
    /// The least times between two plans that the last commit and the last plan call for.
    commit_interval: Duration,
    busy_interval: Duration,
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
            commit_interval: MIN_PLAN_INTERVAL,
            busy_interval: Duration::ZERO,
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
        self.busy_interval = (plan_time.elapsed() * BUSY_PLAN_DIVISOR).min(MAX_BUSY_PLAN_INTERVAL);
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
        self.commit_interval = (completion.unwrap_or_default() / MAX_BATCH_COUNT)
            .clamp(MIN_PLAN_INTERVAL, MAX_PLAN_INTERVAL);
        true
    }

    /// Returns once the next batch may be planned.
    pub fn wait_for_capacity(&mut self) {
        while self.wait_for_batch(match self.batch_count {
            MAX_BATCH_COUNT.. => Duration::MAX,
            _ => (self.commit_interval.max(self.busy_interval))
                .saturating_sub(self.plan_time.elapsed()),
        }) {}
    }

    /// Takes note of the batches that end with gaps of at most `timeout`.
    pub fn collect_batches(&mut self, timeout: Duration) {
        while self.wait_for_batch(timeout) {}
    }
}
