//! Finds the rate just below which a queue forms on a donor's link, where chunks would delay commits
//! and search replies. It does no I/O and reads no clock. Rates are in bytes per second.
//!
//! The rate grows until a queue forms, falls by more than it can have overshot, and returns more
//! slowly each time, so queues become short and rare. Once it passes the rate of the last queue, its
//! growth accelerates again.
//!
//! Invariant: a delay that a lower rate does not remove raises the threshold, so jitter or other
//! traffic cannot starve a sync. See `journal/sync-yields-to-clients.md`.

use std::time::Duration;

pub const INITIAL_RATE: f64 = 32e6;
const MIN_DELAY_THRESHOLD: Duration = Duration::from_micros(300);
/// On a busy host, the threshold rises to this multiple of the jitter, up to the maximum.
const THRESHOLD_PER_JITTER: u32 = 4;
const MAX_DELAY_THRESHOLD: Duration = Duration::from_millis(6);
const INITIAL_JITTER: Duration = Duration::from_micros(100);
/// The weight of one period in the jitter.
const JITTER_WEIGHT: f64 = 0.01;
/// The kernel sends up to 64 KiB at once, so no rate avoids a queue of this size.
const UNAVOIDABLE_QUEUE_BYTES: f64 = 96e3;
/// Bursts and scheduling delays rarely last for this many consecutive periods.
const QUEUE_PERIOD_COUNT: u32 = 3;
/// Bounds of the relative increase per period.
const MIN_INCREASE: f64 = 0.0004;
const MAX_INCREASE: f64 = 0.1;
/// Applies while a queue may be forming.
const MAX_DELAYED_INCREASE: f64 = 0.01;
/// These apply while the hosts are the limit. Connections need spare rate to make up for scheduling
/// delays, but once the hosts recover, the link gets the whole rate.
const MIN_UNUSED_INCREASE: f64 = 0.002;
const UNUSED_INCREASE_DIVISOR: f64 = 4.0;
/// Each queue divides the increase by this.
const INCREASE_DIVISOR: f64 = 8.0;
/// Each period above the rate of the last queue multiplies the increase by this.
const INCREASE_MULTIPLIER: f64 = 1.1;
const MIN_DECREASE: f64 = 0.025;
const MAX_DECREASE: f64 = 0.25;
/// A link that permits bursts shows a queue only after about this many periods of excess.
const OVERSHOOT_PERIOD_COUNT: f64 = 8.0;
/// A link is busy at this fraction of the mean throughput.
const MIN_BUSY_FRACTION: f64 = 0.85;
const MAX_DRAIN_FRACTION: f64 = 0.75;
/// The weight of one period in the mean throughput.
const THROUGHPUT_WEIGHT: f64 = 0.04;
/// Multiples of the highest mean throughput: below the first, the delay is not the chunks' queue.
/// The rate does not grow beyond the second.
const MIN_RATE_FRACTION: f64 = 0.75;
const MAX_RATE_FRACTION: f64 = 4.0;
/// The same multiple after a queue. Connections leave a little of their rate unused.
const MAX_RATE_AFTER_QUEUE: f64 = 1.06;
const CAPACITY_DECAY: f64 = 0.92;
/// Each period multiplies the tolerated delay by this.
const TOLERATED_DELAY_DECAY: f64 = 0.9995;

/// What the donor measured in one period.
#[derive(Clone, Copy)]
pub struct LinkPeriod {
    pub duration: Duration,
    pub acknowledged_bytes: u64,
    /// The least of the period.
    pub round_trip_time: Duration,
    /// False if every connection has lately sent less than the rate allows.
    pub is_rate_limited: bool,
}

/// Consecutive periods with a delay.
#[derive(Default)]
struct DelayedPeriods {
    count: u32,
    first_delay: Duration,
    throughput_sum: f64,
}

pub struct RateController {
    rate: f64,
    increase: f64,
    /// The rate at which the last queue formed.
    saturation_rate: f64,
    delayed_periods: DelayedPeriods,
    /// The rate has been decreased since the last period without a delay.
    is_queue_known: bool,
    /// The time that the link still needs to drain the last queue.
    drain_duration: Duration,
    /// The part of the next period that is left to that queue.
    drain_fraction: f64,
    base_round_trip_time: Duration,
    last_delay: Duration,
    /// The mean change of the delay between periods. Unlike the mean delay, it ignores a queue.
    jitter: Duration,
    mean_throughput: f64,
    max_mean_throughput: f64,
    /// A delay that lower rates did not remove.
    tolerated_delay: Duration,
}

impl RateController {
    pub fn new() -> Self {
        Self {
            rate: INITIAL_RATE,
            increase: MAX_INCREASE,
            saturation_rate: 0.0,
            delayed_periods: DelayedPeriods::default(),
            is_queue_known: false,
            drain_duration: Duration::ZERO,
            drain_fraction: 0.0,
            base_round_trip_time: Duration::MAX,
            last_delay: Duration::ZERO,
            jitter: INITIAL_JITTER,
            mean_throughput: 0.0,
            max_mean_throughput: 0.0,
            tolerated_delay: Duration::ZERO,
        }
    }

    /// Returns the limit for all connections together during the next period.
    pub fn get_rate(&self) -> f64 {
        self.rate * (1.0 - self.drain_fraction)
    }

    /// Returns an estimate that is too low while the rate is growing.
    pub fn get_capacity(&self) -> f64 {
        self.max_mean_throughput.max(INITIAL_RATE)
    }

    /// Returns `Duration::MAX` before the first period.
    pub fn get_base_round_trip_time(&self) -> Duration {
        self.base_round_trip_time
    }

    pub fn record_period(&mut self, period: &LinkPeriod) {
        let throughput = period.acknowledged_bytes as f64 / period.duration.as_secs_f64();
        self.mean_throughput += THROUGHPUT_WEIGHT * (throughput - self.mean_throughput);
        self.max_mean_throughput = self.max_mean_throughput.max(self.mean_throughput);
        self.base_round_trip_time = self.base_round_trip_time.min(period.round_trip_time);
        let delay = period.round_trip_time - self.base_round_trip_time;
        let threshold = self.compute_delay_threshold();
        let change = delay.abs_diff(std::mem::replace(&mut self.last_delay, delay));
        self.jitter =
            self.jitter.mul_f64(1.0 - JITTER_WEIGHT) + change.min(threshold).mul_f64(JITTER_WEIGHT);
        self.tolerated_delay = self.tolerated_delay.mul_f64(TOLERATED_DELAY_DECAY);
        if delay <= threshold {
            (self.delayed_periods, self.drain_duration) = Default::default();
            self.is_queue_known = false;
            self.increase_rate(period.is_rate_limited, delay);
        } else if self.drain_duration.is_zero() {
            self.record_delay(delay, throughput);
        }
        let drain_duration = self
            .drain_duration
            .min(period.duration.mul_f64(MAX_DRAIN_FRACTION));
        self.drain_duration -= drain_duration;
        self.drain_fraction = drain_duration.div_duration_f64(period.duration);
    }

    /// A longer delay may be a queue.
    fn compute_delay_threshold(&self) -> Duration {
        let burst_duration = Duration::from_secs_f64(UNAVOIDABLE_QUEUE_BYTES / self.get_capacity());
        (THRESHOLD_PER_JITTER * self.jitter)
            .clamp(MIN_DELAY_THRESHOLD, MAX_DELAY_THRESHOLD)
            .max(burst_duration)
            .max(self.tolerated_delay)
            .max(self.base_round_trip_time / 8)
    }

    fn increase_rate(&mut self, is_rate_limited: bool, delay: Duration) {
        let mut increase = self.increase;
        if !is_rate_limited {
            increase = (increase / UNUSED_INCREASE_DIVISOR).max(MIN_UNUSED_INCREASE);
        } else if delay > MIN_DELAY_THRESHOLD.max(self.tolerated_delay) {
            increase = increase.min(MAX_DELAYED_INCREASE);
        } else if self.rate > self.saturation_rate {
            self.increase = (increase * INCREASE_MULTIPLIER).min(MAX_INCREASE);
        }
        let max_rate = MAX_RATE_FRACTION * self.get_capacity();
        self.rate = (self.rate * (1.0 + increase)).min(max_rate);
    }

    fn record_delay(&mut self, delay: Duration, throughput: f64) {
        let periods = &mut self.delayed_periods;
        if periods.count == 0 {
            periods.first_delay = delay;
        }
        periods.count += 1;
        periods.throughput_sum += throughput;
        // Too high a rate makes the queue grow, unless it is full.
        let is_growing = delay >= periods.first_delay;
        if periods.count < QUEUE_PERIOD_COUNT * if is_growing { 1 } else { 2 } {
            return;
        }
        let periods = std::mem::take(periods);
        let throughput = periods.throughput_sum / f64::from(periods.count);
        // A queue keeps the link busy, and a stalled host does not.
        if throughput >= MIN_BUSY_FRACTION * self.mean_throughput {
            self.decrease_rate(throughput);
            self.drain_duration = delay;
        }
    }

    fn decrease_rate(&mut self, throughput: f64) {
        let is_new_queue = !std::mem::replace(&mut self.is_queue_known, true);
        let overshoot = OVERSHOOT_PERIOD_COUNT * self.increase * f64::from(is_new_queue);
        let decrease = (MIN_DECREASE + overshoot).min(MAX_DECREASE);
        // The rate is far above the throughput if the hosts were the limit until now.
        let max_rate = self.max_mean_throughput.max(throughput) * (MAX_RATE_AFTER_QUEUE + decrease);
        self.rate = self.rate.min(max_rate);
        if is_new_queue {
            self.saturation_rate = self.rate;
            self.increase = (self.increase / INCREASE_DIVISOR).max(MIN_INCREASE);
        }
        self.rate *= 1.0 - decrease;
        if self.rate < MIN_RATE_FRACTION * self.max_mean_throughput {
            self.tolerated_delay = 2 * self.compute_delay_threshold();
            // The capacity may have fallen instead, so the estimate falls a little each time.
            self.max_mean_throughput *= CAPACITY_DECAY;
            (self.rate, self.saturation_rate) = (self.max_mean_throughput, 0.0);
            self.increase = MAX_INCREASE / INCREASE_DIVISOR;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    const PERIOD: Duration = Duration::from_millis(5);
    const BASE_SECONDS: f64 = 100e-6;
    const PERIOD_COUNT: usize = 4000;
    /// What TCP alone keeps in the queue.
    const MAX_QUEUE_SECONDS: f64 = 0.01;

    /// Sends through a queue that drains at `get_link_rate(period_index)`, and lets `burst_seconds`
    /// of unused capacity accumulate. Returns the fraction of the link that was used, and the 99th
    /// percentile of the queueing delay in seconds.
    fn simulate_link(
        get_link_rate: impl Fn(usize) -> f64,
        burst_seconds: f64,
        get_other_delay_seconds: impl Fn(usize) -> f64,
    ) -> (f64, f64) {
        let mut controller = RateController::new();
        // A negative backlog is accumulated capacity.
        let (mut backlog_bytes, mut sent_bytes, mut link_bytes) = (0.0_f64, 0.0, 0.0);
        let mut delays = vec![0.0_f64];
        for period_index in 0..PERIOD_COUNT {
            let link_rate = get_link_rate(period_index);
            let capacity_bytes = link_rate * PERIOD.as_secs_f64();
            let offered_bytes = controller.get_rate() * PERIOD.as_secs_f64();
            let drained_bytes = (backlog_bytes.max(0.0) + offered_bytes)
                .min(capacity_bytes - backlog_bytes.min(0.0));
            backlog_bytes = (backlog_bytes + offered_bytes - capacity_bytes)
                .clamp(-link_rate * burst_seconds, link_rate * MAX_QUEUE_SECONDS);
            sent_bytes += drained_bytes;
            link_bytes += capacity_bytes;
            delays.push(backlog_bytes.max(0.0) / link_rate);
            let min_delay = delays[period_index].min(delays[period_index + 1]);
            let seconds = BASE_SECONDS + min_delay + get_other_delay_seconds(period_index);
            controller.record_period(&LinkPeriod {
                duration: PERIOD,
                acknowledged_bytes: drained_bytes as u64,
                round_trip_time: Duration::from_secs_f64(seconds),
                is_rate_limited: true,
            });
        }
        delays.sort_by(f64::total_cmp);
        (sent_bytes / link_bytes, delays[delays.len() * 99 / 100])
    }

    #[test]
    fn fill_the_link_and_keep_its_queue_short() {
        for link_rate in [20e6, 60e6, 250e6, 1250e6, 12.5e9] {
            for burst_seconds in [0.0, 0.002] {
                let (utilization, delay) = simulate_link(|_| link_rate, burst_seconds, |_| 0.0);
                let case = format!("link_rate {link_rate}, burst_seconds {burst_seconds}");
                assert!(utilization > 0.96, "{case}: utilization {utilization}");
                let max_delay = (1.75 * UNAVOIDABLE_QUEUE_BYTES / link_rate).max(0.0007);
                assert!(delay < max_delay, "{case}: delay {delay}");
            }
        }
    }

    #[test]
    fn fill_the_link_despite_delays_that_no_rate_removes() {
        for (interval, min_utilization) in [(1, 0.95), (2, 0.9), (7, 0.85), (50, 0.85)] {
            let get_delay = |index| 0.002 * f64::from(index > 0 && index % interval == 0);
            let (utilization, _) = simulate_link(|_| 250e6, 0.0, get_delay);
            assert!(
                utilization > min_utilization,
                "interval {interval}: utilization {utilization}"
            );
        }
    }

    #[test]
    fn keep_sending_behind_a_long_queue_of_other_traffic() {
        let get_delay = |index| 0.05 * f64::from(index > 100);
        let (utilization, _) = simulate_link(|_| 250e6, 0.0, get_delay);
        assert!(utilization > 0.6, "utilization {utilization}");
    }

    #[test]
    fn fill_the_link_despite_scheduling_noise() {
        let mut random = SmallRng::seed_from_u64(1);
        let delays: Vec<f64> = (0..PERIOD_COUNT)
            .map(|_| random.random_range(0.0..0.0007))
            .collect();
        let (utilization, _) = simulate_link(|_| 1250e6, 0.002, |index| delays[index]);
        assert!(utilization > 0.96, "utilization {utilization}");
    }

    #[test]
    fn fill_a_slow_link_despite_milliseconds_of_jitter() {
        let mut random = SmallRng::seed_from_u64(1);
        let delays: Vec<f64> = (0..PERIOD_COUNT)
            .map(|_| 0.006 * random.random::<f64>().powi(2))
            .collect();
        let (utilization, _) = simulate_link(|_| 50e6, 0.002, |index| delays[index]);
        assert!(utilization > 0.9, "utilization {utilization}");
    }

    /// Starts at 250 MB/s, and returns the relative change of the rate over `periods`, each of which
    /// is a throughput, a delay in milliseconds and `is_rate_limited`.
    fn compute_rate_change(periods: &[(f64, u64, bool)]) -> f64 {
        let mut controller = RateController {
            rate: 250e6,
            base_round_trip_time: Duration::ZERO,
            mean_throughput: 250e6,
            max_mean_throughput: 250e6,
            ..RateController::new()
        };
        for &(throughput, delay_ms, is_rate_limited) in periods {
            controller.record_period(&LinkPeriod {
                duration: PERIOD,
                acknowledged_bytes: (throughput * PERIOD.as_secs_f64()) as u64,
                round_trip_time: Duration::from_millis(delay_ms),
                is_rate_limited,
            });
        }
        controller.rate / 250e6
    }

    #[test]
    fn decrease_only_for_a_lasting_delay_on_a_busy_link() {
        assert!(compute_rate_change(&[(250e6, 3, true); 3]) < 1.0);
        assert_eq!(compute_rate_change(&[(250e6, 3, true); 2]), 1.0);
        assert_eq!(compute_rate_change(&[(60e6, 3, true); 9]), 1.0);
    }

    #[test]
    fn grow_slowly_while_the_receivers_are_the_limit() {
        assert!(compute_rate_change(&[(250e6, 0, true); 20]) > 3.0);
        assert!(compute_rate_change(&[(100e6, 0, false); 20]) < 2.0);
    }

    #[test]
    fn follow_a_link_whose_rate_changes() {
        for rates in [[125e6, 500e6], [500e6, 125e6]] {
            let get_link_rate = |period_index| rates[usize::from(period_index > 400)];
            let (utilization, _) = simulate_link(get_link_rate, 0.0, |_| 0.0);
            assert!(utilization > 0.93, "utilization {utilization}");
        }
    }
}
