//! Decides when a second stage requests no chunk, so that the stream gets the node's link.

use std::time::{Duration, Instant};

/// A tenth of the lag at which a node is not ready, because the pending requests still add to it.
const MAX_LAG: Duration = Duration::from_millis(500);
const REVIEW_INTERVAL: Duration = Duration::from_secs(3);
/// If yielding has not lowered the lag, and the stream leaves the link idle, the lag has another cause.
/// The fetch then runs for this long.
const FETCH_DURATION: Duration = Duration::from_secs(12);
/// The stream fills the link if it is in transit at this many calls for each other one. The lag cannot
/// show that: it is the age of the oldest missing write, which rises while a burst arrives.
const MIN_TRANSIT_RATIO: i32 = 3;

#[derive(Default)]
pub enum StreamPriority {
    #[default]
    Current,
    Yielding {
        review_time: Instant,
        /// The lag at the last review.
        reviewed_lag: Duration,
        /// Positive if the stream has filled the link since then.
        transit_balance: i32,
    },
    Suspended {
        end_time: Instant,
    },
}

impl StreamPriority {
    /// `lag` is that of the local log. `is_in_transit` tells that a message of the stream is arriving.
    pub fn must_yield(&mut self, lag: Duration, is_in_transit: bool, now: Instant) -> bool {
        if let Self::Yielding {
            transit_balance, ..
        } = self
        {
            *transit_balance += if is_in_transit { 1 } else { -MIN_TRANSIT_RATIO };
        }
        let yield_from = |reviewed_lag| Self::Yielding {
            review_time: now + REVIEW_INTERVAL,
            reviewed_lag,
            transit_balance: 0,
        };
        match *self {
            _ if lag <= MAX_LAG => *self = Self::Current,
            // The pending requests raise the lag until the first review.
            Self::Current => *self = yield_from(Duration::MAX),
            Self::Suspended { end_time } if now >= end_time => *self = yield_from(Duration::MAX),
            Self::Yielding {
                review_time,
                reviewed_lag,
                transit_balance,
            } if now >= review_time => {
                let end_time = now + FETCH_DURATION;
                *self = match lag < reviewed_lag || transit_balance > 0 {
                    true => yield_from(lag),
                    false => Self::Suspended { end_time },
                };
            }
            _ => {}
        }
        matches!(self, Self::Yielding { .. })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_yielding_seconds(
        get_lag_seconds: fn(u64) -> u64,
        is_in_transit: fn(u64) -> bool,
    ) -> usize {
        let (mut priority, start_time) = (StreamPriority::default(), Instant::now());
        let must_yield = |&second: &u64| {
            let lag = Duration::from_secs(get_lag_seconds(second));
            priority.must_yield(
                lag,
                is_in_transit(second),
                start_time + Duration::from_secs(second),
            )
        };
        (0..90).filter(must_yield).count()
    }

    #[test]
    fn yield_only_while_that_lowers_the_lag() {
        assert_eq!(count_yielding_seconds(|_| 0, |_| true), 0);
        assert_eq!(
            count_yielding_seconds(|t| 40_u64.saturating_sub(t), |_| false),
            40
        );
        assert_eq!(count_yielding_seconds(|_| 2, |t| t % 2 == 0), 30);
        assert_eq!(count_yielding_seconds(|t| 1 + t, |_| false), 30);
    }

    #[test]
    fn yield_while_a_burst_fills_the_link_although_the_lag_rises() {
        let get_lag_seconds = |second| if second < 20 { 1 + second } else { 0 };
        assert_eq!(count_yielding_seconds(get_lag_seconds, |t| t < 20), 20);
    }
}
