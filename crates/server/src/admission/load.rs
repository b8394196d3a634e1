//! Samples the load and the backlog, off the request path.

use super::overload::{BacklogSample, OverloadDetector, SAMPLE_INTERVAL};
use super::ticket::{Admission, ReadLoad};
use std::time::{Duration, Instant};
use tokio::time::sleep;

/// `ReadLoad::smoothed_utilization` follows about this many samples.
const SMOOTHED_SAMPLE_COUNT: f32 = 20.0;
const REPLY_LIMIT_SAMPLE_COUNT: f32 = 50.0;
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
            admission.count_overdue_searches(),
        )
    };
    let (mut detector, mut load) = (OverloadDetector::default(), ReadLoad::default());
    let (mut totals, mut reply_limit) = (read_totals(), ReplyLimit::default());
    loop {
        sleep(SAMPLE_INTERVAL).await;
        let (old_time, old_work, old_refused_count, old_overdue_count) =
            std::mem::replace(&mut totals, read_totals());
        let (time, work, refused_count, overdue_count) = totals;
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
        let is_overloaded = detector.add_sample(sample);
        admission.publish_load(load, is_overloaded);
        let is_useful = reply_limit.add_sample(answered_count, overdue_count - old_overdue_count);
        admission.set_reply_limit(is_overloaded && is_useful);
    }
}

/// Suspends the limit on the time to a reply while most searches need longer. It would leave none an answer.
#[derive(Default)]
struct ReplyLimit {
    /// The answers minus the overdue searches, which decay over `REPLY_LIMIT_SAMPLE_COUNT` samples.
    balance: f32,
}

impl ReplyLimit {
    /// Returns whether the limit may apply.
    fn add_sample(&mut self, answered_count: u64, overdue_count: u64) -> bool {
        self.balance -= self.balance / REPLY_LIMIT_SAMPLE_COUNT;
        self.balance += answered_count as f32 - overdue_count as f32;
        self.balance >= 0.0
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
    fn suspend_the_reply_limit_for_slow_searches_but_not_for_a_stall() {
        let mut limit = ReplyLimit::default();
        assert!((0..100).all(|_| limit.add_sample(500, 0)));
        assert!((0..30).all(|_| limit.add_sample(0, 200)));
        assert!(!(0..300).all(|_| limit.add_sample(0, 200)));
        assert!((0..300).any(|_| limit.add_sample(10, 0)));
    }

    #[test]
    fn count_refused_searches_as_offered_work() {
        assert_eq!(compute_utilization(0.0, 0.0), 0.0);
        assert_eq!(compute_utilization(0.5, 0.0), 0.5);
        assert_eq!(compute_utilization(1.7, 2.0), 3.0);
        assert_eq!(compute_utilization(1.0, 1e5), MAX_UTILIZATION);
    }
}
