//! Estimates how long a holder takes to answer, which includes its load and its distance.

use std::time::{Duration, Instant};

/// The weight of the old mean against a reply that follows the last one at once.
const MAX_MEAN_WEIGHT: f32 = 0.875;
/// The mean of an unused holder halves in this time, so that it is asked again.
const MEAN_HALF_LIFE: Duration = Duration::from_millis(500);

pub(crate) struct LatencyEstimate {
    mean_latency: Duration,
    reply_time: Instant,
    unanswered_count: usize,
    /// Since then requests are unanswered, and none got a reply.
    silence_start_time: Instant,
}

impl LatencyEstimate {
    pub fn new(now: Instant) -> Self {
        Self {
            mean_latency: Duration::ZERO,
            reply_time: now,
            unanswered_count: 0,
            silence_start_time: now,
        }
    }

    pub fn record_request(&mut self, now: Instant) {
        if !self.has_unanswered_requests() {
            self.silence_start_time = now;
        }
        self.unanswered_count += 1;
    }

    pub fn record_reply(&mut self, request_time: Instant, now: Instant) {
        let weight = MAX_MEAN_WEIGHT * self.compute_decay(now);
        self.mean_latency =
            self.mean_latency.mul_f32(weight) + (now - request_time).mul_f32(1.0 - weight);
        (self.reply_time, self.silence_start_time) = (now, now);
        self.unanswered_count -= 1;
    }

    pub fn has_unanswered_requests(&self) -> bool {
        self.unanswered_count > 0
    }

    pub fn estimate_latency(&self, now: Instant) -> Duration {
        let silence = (now - self.silence_start_time) * u32::from(self.has_unanswered_requests());
        silence.max(self.mean_latency.mul_f32(self.compute_decay(now)))
    }

    fn compute_decay(&self, now: Instant) -> f32 {
        (-(now - self.reply_time).div_duration_f32(MEAN_HALF_LIFE)).exp2()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rise_during_silence_and_decay_without_requests() {
        let start_time = Instant::now();
        let mut estimate = LatencyEstimate::new(start_time);
        estimate.record_request(start_time);
        let reply_time = start_time + MEAN_HALF_LIFE;
        assert_eq!(estimate.estimate_latency(reply_time), MEAN_HALF_LIFE);
        estimate.record_reply(start_time, reply_time);
        let estimates_ms = [0, 1, 1000].map(|count| {
            (estimate.estimate_latency(reply_time + count * MEAN_HALF_LIFE)).as_millis()
        });
        assert_eq!(estimates_ms, [281, 140, 0]);
    }
}
