//! Runs the windows of one sync against a fluid model of a link.

use super::*;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

const BASE_SECONDS: f64 = 100e-6;
const PERIOD_COUNT: usize = 4000;
/// Those of a replica with 8 cores.
const CONNECTION_COUNT: f64 = 8.0;

/// The link drains at `get_link_rate(period_index)`, and each round trip takes `get_other_delay_seconds(period_index)`
/// longer. Returns the fraction of the link that was used, and the 99th percentile of the queueing delay in seconds.
fn simulate_link(
    base_seconds: f64,
    get_link_rate: impl Fn(usize) -> f64,
    mut get_other_delay_seconds: impl FnMut(usize) -> f64,
) -> (f64, f64) {
    let round_trip = Duration::from_secs_f64(base_seconds);
    let statistics = TcpStatistics {
        round_trip_time: round_trip,
        min_round_trip_time: round_trip,
        segment_bytes: 1448,
        is_established: true,
        accept_queue_length: 0,
    };
    let (mut window, period) = (
        ReceiveWindow::new(round_trip, statistics),
        MIN_PERIOD.max(round_trip),
    );
    let (mut rate_sum, mut link_rate_sum, mut delays) = (0.0, 0.0, Vec::new());
    for period_index in 0..PERIOD_COUNT {
        let (link_rate, path_seconds) = (
            get_link_rate(period_index),
            base_seconds + get_other_delay_seconds(period_index),
        );
        let in_flight_bytes = CONNECTION_COUNT * f64::from(window.window_bytes);
        let rate = link_rate.min(in_flight_bytes / path_seconds);
        (rate_sum, link_rate_sum) = (rate_sum + rate, link_rate_sum + link_rate);
        delays.push((in_flight_bytes / link_rate - path_seconds).max(0.0));
        let byte_count = rate / CONNECTION_COUNT * period.as_secs_f64();
        window.record_period(byte_count as u64, period, statistics);
    }
    delays.sort_by(f64::total_cmp);
    (rate_sum / link_rate_sum, delays[delays.len() * 99 / 100])
}

#[test]
fn fill_the_link_and_keep_its_queue_short() {
    for link_rate in [20e6, 60e6, 250e6, 1250e6, 12.5e9] {
        for base_seconds in [BASE_SECONDS, 0.05] {
            let (utilization, delay) = simulate_link(base_seconds, |_| link_rate, |_| 0.0);
            let case = format!("link_rate {link_rate}, base_seconds {base_seconds}");
            assert!(utilization > 0.96, "{case}: utilization {utilization}");
            let max_delay = 0.00101 + base_seconds + 262_144.0 / link_rate;
            assert!(delay < max_delay, "{case}: delay {delay}");
        }
    }
}

#[test]
fn fill_the_link_despite_delays_that_no_window_removes() {
    for (interval, min_utilization) in [(1, 0.95), (2, 0.9), (7, 0.85), (50, 0.85)] {
        let get_delay = |index| 0.002 * f64::from(index > 0 && index % interval == 0);
        let (utilization, _) = simulate_link(BASE_SECONDS, |_| 250e6, get_delay);
        assert!(
            utilization > min_utilization,
            "interval {interval}: utilization {utilization}"
        );
    }
}

#[test]
#[should_panic = "utilization"]
// Expected to fail: a window takes the queue for its own. The connections keep about 5 MB/s.
fn keep_sending_behind_a_long_queue_of_other_traffic() {
    let (utilization, _) = simulate_link(
        BASE_SECONDS,
        |_| 250e6,
        |index| 0.05 * f64::from(index > 100),
    );
    assert!(utilization > 0.6, "utilization {utilization}");
}

#[test]
fn fill_the_link_despite_scheduling_noise() {
    let mut random = SmallRng::seed_from_u64(1);
    let (utilization, _) = simulate_link(
        BASE_SECONDS,
        |_| 1250e6,
        |_| random.random_range(0.0..0.0007),
    );
    assert!(utilization > 0.96, "utilization {utilization}");
}

#[test]
fn fill_a_slow_link_despite_milliseconds_of_jitter() {
    let mut random = SmallRng::seed_from_u64(1);
    let (utilization, _) = simulate_link(
        BASE_SECONDS,
        |_| 50e6,
        |_| 0.006 * random.random::<f64>().powi(2),
    );
    assert!(utilization > 0.9, "utilization {utilization}");
}

#[test]
fn follow_a_link_whose_rate_changes() {
    for rates in [[125e6, 500e6], [500e6, 125e6]] {
        let get_link_rate = |period_index| rates[usize::from(period_index > 400)];
        let (utilization, delay) = simulate_link(BASE_SECONDS, get_link_rate, |_| 0.0);
        assert!(
            utilization > 0.93 && delay < 0.004,
            "utilization {utilization}, delay {delay}"
        );
    }
}
