//! Decides when a second stage requests no chunk, so that searches get the node's cores.
//!
//! The niceness of the transfer threads does not cover the kernel's work for their packets.

use std::time::Duration;

/// Searches queue from about this utilization of the event loops on.
const MAX_UTILIZATION: f32 = 0.8;
/// What a saturated node still fetches. With the relaying, it costs about 6% of a core through a tunnel in user space.
const MIN_BYTES_PER_CORE_SECOND: f64 = 5e6;
/// Bounds the pause after a burst, and the burst after a pause.
const MAX_CREDIT_DURATION: Duration = Duration::from_secs(1);

/// A token bucket.
pub struct SearchPriority {
    bytes_per_second: f64,
    credit_bytes: f64,
}

impl SearchPriority {
    pub fn new(core_count: usize) -> Self {
        Self {
            bytes_per_second: MIN_BYTES_PER_CORE_SECOND * core_count as f64,
            credit_bytes: 0.0,
        }
    }

    /// `received_bytes` have arrived in the `period` since the last call.
    pub fn must_yield(&mut self, utilization: f32, received_bytes: u64, period: Duration) -> bool {
        let max_bytes = self.bytes_per_second * MAX_CREDIT_DURATION.as_secs_f64();
        let added_bytes = self.bytes_per_second * period.as_secs_f64() - received_bytes as f64;
        self.credit_bytes = match utilization > MAX_UTILIZATION {
            true => (self.credit_bytes + added_bytes).clamp(-max_bytes, max_bytes),
            false => 0.0,
        };
        self.credit_bytes < 0.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the megabytes that a node with 4 cores fetches in 10 s.
    fn count_megabytes(utilization: f32, link_megabytes_per_second: u64) -> u64 {
        let (mut priority, mut period_bytes) = (SearchPriority::new(4), 0);
        let run_period = |_| {
            let must_yield =
                priority.must_yield(utilization, period_bytes, Duration::from_millis(10));
            period_bytes = u64::from(!must_yield) * link_megabytes_per_second * 10_000;
            period_bytes
        };
        (0..1000).map(run_period).sum::<u64>() / 1_000_000
    }

    #[test]
    fn limit_only_a_fast_fetch_of_a_saturated_node() {
        assert_eq!(count_megabytes(0.7, 1000), 10_000);
        assert!((200..=220).contains(&count_megabytes(1.0, 1000)));
        assert_eq!(count_megabytes(1.0, 15), 150);
    }
}
