//! Samples the load and the backlog, off the request path.

use super::overload::{BacklogSample, OverloadDetector, SAMPLE_INTERVAL};
use super::ticket::{Admission, ReadLoad};
use std::time::{Duration, Instant};
use tokio::time::sleep;

/// `ReadLoad::smoothed_utilization` follows about this many samples.
const SMOOTHED_SAMPLE_COUNT: f32 = 20.0;
/// Clients that retry a refused search at once would raise the utilization without a bound.
const MAX_UTILIZATION: f32 = 10.0;

/// Totals since the start of the process.
#[derive(Clone, Copy)]
pub struct ClientWork {
    /// Of the event loops and the read pool, for each core. No sync runs on these threads.
    pub busy_time: Duration,
    pub answered_search_count: u64,
}

/// Keeps the load and the overload state of `admission` current. It never returns.
pub async fn sample_load(admission: &Admission, read_work: impl Fn() -> ClientWork) {
    let read_totals = || {
        (
            Instant::now(),
            read_work(),
            admission.count_refused_searches(),
        )
    };
    let (mut detector, mut load) = (OverloadDetector::default(), ReadLoad::default());
    let mut totals = read_totals();
    loop {
        sleep(SAMPLE_INTERVAL).await;
        let (old_time, old_work, old_refused_count) = std::mem::replace(&mut totals, read_totals());
        let (time, work, refused_count) = totals;
        let answered_count = work.answered_search_count - old_work.answered_search_count;
        let refused_count = refused_count - old_refused_count;
        load.utilization = compute_utilization(
            (work.busy_time - old_work.busy_time).div_duration_f32(time - old_time),
            refused_count as f32 / answered_count.max(1) as f32,
        );
        load.smoothed_utilization +=
            (load.utilization - load.smoothed_utilization) / SMOOTHED_SAMPLE_COUNT;
        let sample = BacklogSample {
            answered_count,
            refused_count,
            ..admission.take_backlog_sample()
        };
        admission.publish_load(load, detector.add_sample(sample));
    }
}

/// Takes a refused search to cost as much as an answered one.
fn compute_utilization(busy_share: f32, refusal_ratio: f32) -> f32 {
    (busy_share.min(1.0) * (1.0 + refusal_ratio)).min(MAX_UTILIZATION)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn count_refused_searches_as_offered_work() {
        assert_eq!(compute_utilization(0.0, 0.0), 0.0);
        assert_eq!(compute_utilization(0.5, 0.0), 0.5);
        assert_eq!(compute_utilization(1.7, 2.0), 3.0);
        assert_eq!(compute_utilization(1.0, 1e5), MAX_UTILIZATION);
    }
}
