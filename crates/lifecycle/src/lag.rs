//! Replication lag from samples of the primary's commit index. It uses the local clock only, and
//! counts time spent in any queue on the way.

use crate::MAX_LAG;
use std::collections::VecDeque;
use std::time::{Duration, Instant};
use vecgraft_model::LogIndex;

/// How often a node asks the primary for its commit index. A read replica of a large cluster asks less often.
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
    pub poll_interval: Duration,
}

impl LagTracker {
    pub fn new(start_time: Instant) -> Self {
        Self {
            samples: VecDeque::from([Sample {
                time: start_time,
                commit_index: 0,
            }]),
            poll_interval: POLL_INTERVAL,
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
        let is_old =
            |sample: &Sample| now.duration_since(sample.time) > MAX_LAG + self.poll_interval;
        let sample = self.samples.get(self.samples.partition_point(is_old))?;
        Some(sample.commit_index)
    }

    /// Returns the age of the oldest write that a state at `log_index` may lack. The result is low
    /// by at most `poll_interval`.
    pub fn get_lag(&self, now: Instant, log_index: LogIndex) -> Duration {
        let is_reached = |sample: &&Sample| sample.commit_index <= log_index;
        let reached_count = self.samples.iter().take_while(is_reached).count();
        let last_reached = &self.samples[reached_count.saturating_sub(1)];
        now.duration_since(last_reached.time)
            .saturating_sub(self.poll_interval)
    }

    /// Returns the part of `get_lag` that the distance to the primary cannot explain. A sample is
    /// `round_trip` old when it arrives, and so is its predecessor by then, which counts for as long
    /// as the stream is a moment behind the reply.
    pub fn get_excess_lag(
        &self,
        now: Instant,
        log_index: LogIndex,
        round_trip: Duration,
    ) -> Duration {
        self.get_lag(now, log_index).saturating_sub(2 * round_trip)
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
    fn find_no_excess_in_the_lag_of_a_distant_node_that_lacks_only_the_last_sample() {
        let (start, round_trip) = (Instant::now(), Duration::from_secs(2));
        let mut tracker = LagTracker::new(start);
        for poll_index in 0..4 {
            tracker.add_sample(start + round_trip * poll_index, (10 * poll_index).into(), 0);
        }
        let get_excess = |index| tracker.get_excess_lag(start + 4 * round_trip, index, round_trip);
        assert_eq!(get_excess(29), Duration::ZERO);
        assert_eq!(get_excess(19), round_trip - POLL_INTERVAL);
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
