//! Decides when a second stage requests no chunk, so that the stream gets the node's link.

use std::time::{Duration, Instant};

/// A tenth of the lag at which a node is not ready, because the pending requests still add to it.
const MAX_LAG: Duration = Duration::from_millis(500);
const REVIEW_INTERVAL: Duration = Duration::from_secs(3);
/// If yielding has not lowered the lag, that has another cause, and the fetch runs for this long.
const FETCH_DURATION: Duration = Duration::from_secs(12);

#[derive(Default)]
pub enum StreamPriority {
    #[default]
    Current,
    Yielding {
        review_time: Instant,
        /// The lag at the last review.
        reviewed_lag: Duration,
    },
    Suspended {
        end_time: Instant,
    },
}

impl StreamPriority {
    /// `lag` is that of the local log.
    pub fn must_yield(&mut self, lag: Duration, now: Instant) -> bool {
        let yield_from = |reviewed_lag| Self::Yielding {
            review_time: now + REVIEW_INTERVAL,
            reviewed_lag,
        };
        match *self {
            _ if lag <= MAX_LAG => *self = Self::Current,
            // The pending requests raise the lag until the first review.
            Self::Current => *self = yield_from(Duration::MAX),
            Self::Suspended { end_time } if now >= end_time => *self = yield_from(Duration::MAX),
            Self::Yielding {
                review_time,
                reviewed_lag,
            } if now >= review_time => {
                let end_time = now + FETCH_DURATION;
                *self = match lag < reviewed_lag {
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

    fn count_yielding_seconds(get_lag_seconds: fn(u64) -> u64) -> usize {
        let (mut priority, start_time) = (StreamPriority::default(), Instant::now());
        let must_yield = |&second: &u64| {
            let lag = Duration::from_secs(get_lag_seconds(second));
            priority.must_yield(lag, start_time + Duration::from_secs(second))
        };
        (0..90).filter(must_yield).count()
    }

    #[test]
    fn yield_only_while_that_lowers_the_lag() {
        assert_eq!(count_yielding_seconds(|_| 0), 0);
        assert_eq!(count_yielding_seconds(|t| 40_u64.saturating_sub(t)), 40);
        assert_eq!(count_yielding_seconds(|_| 2), 30);
        assert_eq!(count_yielding_seconds(|t| 1 + t), 30);
    }
}
