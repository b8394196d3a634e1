//! Replication lag from samples of the primary's commit index. It uses the local clock only, and
//! counts time spent in any queue on the way.

use crate::MAX_LAG;
use std::collections::VecDeque;
use std::time::{Duration, Instant};
use vecgraft_model::LogIndex;

/// How often a node asks the primary for its commit index.
pub const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Beyond this count, a new sample replaces the newest one.
const MAX_SAMPLE_COUNT: usize = 16_384;

/// Every entry that was committed before `time` has at most `commit_index`.
struct Sample {
    time: Instant,
    commit_index: LogIndex,
}

pub struct LagTracker {
    /// Ordered by time, and never empty.
    samples: VecDeque<Sample>,
}

impl LagTracker {
    pub fn new(start_time: Instant) -> Self {
        Self {
            samples: VecDeque::from([Sample {
                time: start_time,
                commit_index: 0,
            }]),
        }
    }

    /// `time` must precede the moment at which the primary read `commit_index`.
    pub fn add_sample(&mut self, time: Instant, commit_index: LogIndex, applied_index: LogIndex) {
        // A sample above the new index belongs to a history that `FAILOVER FORCE` replaced.
        let is_replaced = |sample: &Sample| sample.commit_index > commit_index;
        while self.samples.len() >= MAX_SAMPLE_COUNT
            || (self.samples.len() > 1 && self.samples.back().is_some_and(is_replaced))
        {
            self.samples.pop_back();
        }
        self.samples.push_back(Sample { time, commit_index });
        let is_applied = |sample: &Sample| sample.commit_index <= applied_index;
        while self.samples.get(1).is_some_and(is_applied) {
            self.samples.pop_front();
        }
    }

    /// Returns the least log index for which `get_lag` is at most `MAX_LAG`.
    pub fn find_recent_index(&self, now: Instant) -> Option<LogIndex> {
        let is_old = |sample: &Sample| now.duration_since(sample.time) > MAX_LAG + POLL_INTERVAL;
        let sample = self.samples.get(self.samples.partition_point(is_old))?;
        Some(sample.commit_index)
    }

    /// Returns the age of the oldest write that a state at `log_index` may lack. The result is low
    /// by at most `POLL_INTERVAL`.
    pub fn get_lag(&self, now: Instant, log_index: LogIndex) -> Duration {
        let is_reached = |sample: &&Sample| sample.commit_index <= log_index;
        let reached_count = self.samples.iter().take_while(is_reached).count();
        let last_reached = &self.samples[reached_count.saturating_sub(1)];
        now.duration_since(last_reached.time)
            .saturating_sub(POLL_INTERVAL)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn measure_lag_from_the_last_sample_that_was_reached() {
        let start = Instant::now();
        let get_time = |seconds| start + Duration::from_secs(seconds);
        let mut tracker = LagTracker::new(start);
        for (seconds, commit_index) in [(1, 10), (2, 20), (3, 30)] {
            tracker.add_sample(get_time(seconds), commit_index, 0);
        }
        let get_lag = |log_index| tracker.get_lag(get_time(3), log_index) + POLL_INTERVAL;
        assert_eq!(get_lag(5), Duration::from_secs(3));
        assert_eq!(get_lag(25), Duration::from_secs(1));
        assert_eq!(tracker.get_lag(get_time(3), 30), Duration::ZERO);
        let times = [2, 3, 4].map(|seconds| get_time(seconds) + MAX_LAG);
        assert_eq!(
            times.map(|time| tracker.find_recent_index(time)),
            [Some(20), Some(30), None]
        );
    }

    #[test]
    fn count_silence_of_the_primary_as_lag() {
        let start = Instant::now();
        let mut tracker = LagTracker::new(start);
        tracker.add_sample(start, 10, 10);
        let silence = Duration::from_secs(5);
        assert_eq!(
            tracker.get_lag(start + silence, 10),
            silence - POLL_INTERVAL
        );
    }
}
