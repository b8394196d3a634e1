//! Decides how many chunk connections a fetch uses.
//!
//! Each connection that is receiving adds its congestion window to the queue of the slowest link,
//! where it delays commits and search replies. Connections that are loading a chunk, or waiting for
//! the source to copy one, add nothing. So the budget is a few more than are busy in those ways:
//! few on a slow link, and two per core on a fast one. See `journal/sync-yields-to-clients.md`.

use std::time::Duration;

/// With fewer, a scheduling delay on either side leaves the link idle.
const MIN_CONNECTION_COUNT: usize = 4;
/// Each connection costs a thread and a chunk buffer on both sides.
const MAX_CONNECTION_COUNT: usize = 32;
/// A connection loads a key range for about half of its time, and otherwise waits for the next one.
const MAX_CONNECTIONS_PER_CORE: usize = 2;
/// These keep the link busy while the others load their chunks.
const SPARE_CONNECTION_COUNT: f64 = 2.0;
/// Above 1, so that the budget grows until the link or the cores are the limit.
const CONNECTIONS_PER_BUSY_CONNECTION: f64 = 2.0;
/// The rest of the connections then keep the link busy.
const MAX_LINK_LIMITED_BUSY_FRACTION: f64 = 2.0 / 3.0;
/// Time constant of the average.
const SMOOTHING_PERIOD: Duration = Duration::from_millis(30);

pub struct ConnectionBudget {
    max_count: usize,
    count: usize,
    mean_busy_count: f64,
}

impl ConnectionBudget {
    pub fn new(core_count: usize) -> Self {
        Self {
            max_count: (MAX_CONNECTIONS_PER_CORE * core_count)
                .clamp(MIN_CONNECTION_COUNT, MAX_CONNECTION_COUNT),
            count: MIN_CONNECTION_COUNT,
            mean_busy_count: 0.0,
        }
    }

    pub fn get_count(&self) -> usize {
        self.count
    }

    /// Returns whether more CPU time for each chunk, on either end, would not slow the fetch.
    pub fn is_link_limited(&self) -> bool {
        self.mean_busy_count < MAX_LINK_LIMITED_BUSY_FRACTION * self.max_count as f64
    }

    /// `busy_duration` is the sum over all connections during the last `period`.
    pub fn record_period(&mut self, period: Duration, busy_duration: Duration) {
        let weight = period.div_duration_f64(period + SMOOTHING_PERIOD);
        self.mean_busy_count = (1.0 - weight) * self.mean_busy_count
            + busy_duration.div_duration_f64(period + SMOOTHING_PERIOD);
        let count = SPARE_CONNECTION_COUNT + CONNECTIONS_PER_BUSY_CONNECTION * self.mean_busy_count;
        let count = (count as usize).clamp(MIN_CONNECTION_COUNT, self.max_count);
        // A new connection starts with a burst, so a small drop in demand closes none.
        if count > self.count || 3 * count <= 2 * self.count {
            self.count = count;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PERIOD: Duration = Duration::from_millis(20);

    #[test]
    fn grow_to_twice_the_core_count_on_a_fast_link_and_shrink_on_a_slow_one() {
        let mut budget = ConnectionBudget::new(8);
        for _ in 0..20 {
            budget.record_period(PERIOD, PERIOD.mul_f64(0.6 * budget.get_count() as f64));
        }
        assert_eq!(budget.get_count(), 16);
        (0..20).for_each(|_| budget.record_period(PERIOD, 14 * PERIOD));
        assert!(!budget.is_link_limited());
        for _ in 0..20 {
            budget.record_period(PERIOD, PERIOD / 2);
        }
        assert!(budget.get_count() < 2 * MIN_CONNECTION_COUNT);
        assert!(budget.is_link_limited());
    }
}
