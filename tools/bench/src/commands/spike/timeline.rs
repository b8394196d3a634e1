//! Rates and latencies over time. A request counts at the time for which it was scheduled, and a
//! failed one is slower than any answer.

use super::options::SpikeOptions;
use crate::workload::timed_searches::RequestOutcome;
use serde::Serialize;
use std::ops::Range;

pub const INTERVAL_US: u64 = 100_000;
/// Latency has recovered once it is normal for this long.
const RECOVERY_WINDOW_US: u64 = 1_000_000;

pub struct Outcomes {
    /// Sorted by scheduled time.
    requests: Vec<RequestOutcome>,
    /// A later answer is of no use to the client.
    deadline_ms: f64,
    /// The p99 up to which latency is normal.
    max_normal_p99_ms: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct Period {
    pub offered_per_second: f64,
    /// Within the deadline.
    pub answered_per_second: f64,
    pub failed_count: usize,
    /// `None` if the request at that rank failed.
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    /// Of the requests that were answered.
    pub max_ms: Option<f64>,
    /// Of all requests, until their answer or their error.
    pub max_reply_ms: Option<f64>,
}

#[derive(Debug, Serialize)]
pub struct Timeline {
    /// Relative to the event.
    pub start_seconds: f64,
    pub interval_seconds: f64,
    pub intervals: Vec<Period>,
}

impl Outcomes {
    pub fn new(mut requests: Vec<RequestOutcome>, options: &SpikeOptions) -> Self {
        requests.sort_unstable_by_key(|outcome| outcome.scheduled_us);
        Self {
            requests,
            deadline_ms: options.deadline_ms.into(),
            max_normal_p99_ms: options.relief_p99_ms.into(),
        }
    }

    fn is_normal(&self, period_us: Range<u64>) -> bool {
        let period = self.summarize_period(period_us);
        period.failed_count == 0 && period.p99_ms.is_some_and(|ms| ms <= self.max_normal_p99_ms)
    }

    pub fn summarize_period(&self, period_us: Range<u64>) -> Period {
        let find_index = |time_us| self.requests.partition_point(|o| o.scheduled_us < time_us);
        let outcomes = &self.requests[find_index(period_us.start)..find_index(period_us.end)];
        let mut latencies_us = Vec::from_iter(outcomes.iter().filter_map(|o| o.latency_us));
        latencies_us.sort_unstable();
        let to_ms = |latency_us: &u32| f64::from(*latency_us) / 1e3;
        let get_quantile_ms = |quantile: f64| {
            let rank = (outcomes.len() as f64 * quantile).ceil() as usize;
            latencies_us.get(rank.checked_sub(1)?).map(to_ms)
        };
        let seconds = (period_us.end - period_us.start) as f64 / 1e6;
        let timely_count =
            latencies_us.partition_point(|latency_us| to_ms(latency_us) <= self.deadline_ms);
        Period {
            offered_per_second: outcomes.len() as f64 / seconds,
            answered_per_second: timely_count as f64 / seconds,
            failed_count: outcomes.len() - latencies_us.len(),
            p50_ms: get_quantile_ms(0.5),
            p99_ms: get_quantile_ms(0.99),
            max_ms: latencies_us.last().map(to_ms),
            max_reply_ms: outcomes.iter().map(|o| &o.reply_us).max().map(to_ms),
        }
    }

    /// Returns the start of the first interval in `period_us` that is normal, as are the
    /// `RECOVERY_WINDOW_US` from there together.
    pub fn find_recovery_us(&self, period_us: Range<u64>) -> Option<u64> {
        let last_start_us = period_us.end.checked_sub(RECOVERY_WINDOW_US)?;
        let mut starts_us = (period_us.start..=last_start_us).step_by(INTERVAL_US as usize);
        starts_us.find(|&start_us| {
            [INTERVAL_US, RECOVERY_WINDOW_US]
                .iter()
                .all(|length_us| self.is_normal(start_us..start_us + length_us))
        })
    }

    /// Returns the start of the first interval in `period_us` that is not normal.
    pub fn find_disturbance_us(&self, period_us: Range<u64>) -> Option<u64> {
        let mut intervals = split_period(period_us);
        let interval = intervals.find(|interval| !self.is_normal(interval.clone()));
        interval.map(|interval| interval.start)
    }

    pub fn create_timeline(&self, period_us: Range<u64>, event_us: u64) -> Timeline {
        let interval_count = (event_us - period_us.start) / INTERVAL_US;
        let intervals = split_period(event_us - interval_count * INTERVAL_US..period_us.end);
        Timeline {
            start_seconds: (interval_count * INTERVAL_US) as f64 / -1e6,
            interval_seconds: INTERVAL_US as f64 / 1e6,
            intervals: intervals
                .map(|interval| self.summarize_period(interval))
                .collect(),
        }
    }
}

/// Leaves out an incomplete last interval.
fn split_period(period_us: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let starts_us = (period_us.start..).step_by(INTERVAL_US as usize);
    (starts_us.map(|start_us| start_us..start_us + INTERVAL_US))
        .take_while(move |interval| interval.end <= period_us.end)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn find_recovery_only_after_failures_and_slow_answers_have_ended() {
        let create_outcome = |time_ms: u64| RequestOutcome {
            scheduled_us: time_ms * 1000,
            latency_us: match time_ms {
                500..1000 if time_ms.is_multiple_of(10) => None,
                1500..1700 => Some(2_000_000),
                _ => Some(10_000),
            },
            reply_us: 0,
        };
        let outcomes = Outcomes::new(
            (0..3000).map(create_outcome).collect(),
            &clap::Parser::parse_from(["spike"]),
        );
        assert_eq!(outcomes.find_disturbance_us(0..3_000_000), Some(500_000));
        assert_eq!(outcomes.find_recovery_us(0..3_000_000), Some(1_700_000));
        assert_eq!(outcomes.find_recovery_us(0..2_500_000), None);
        let period = outcomes.summarize_period(0..2_000_000);
        assert_eq!(
            (period.failed_count, period.answered_per_second),
            (50, 875.0)
        );
        assert_eq!((period.p50_ms, period.p99_ms), (Some(10.0), None));
    }
}
