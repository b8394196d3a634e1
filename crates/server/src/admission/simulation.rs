//! Runs the deadline and the overload rule against models of clients, on a virtual clock.

use super::deadline::Deadline;
use super::overload::{BacklogSample, OverloadDetector, SAMPLE_INTERVAL};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

/// Searches that the node answers in a millisecond.
const CAPACITY: usize = 10;

/// A node with one FIFO queue. Its times are in milliseconds.
#[derive(Default)]
struct Simulation {
    timeout_option: Option<Duration>,
    /// After this wait a client closes its connection.
    client_timeout_ms: Option<u64>,
    pause: Range<u64>,
    /// The time and the latency of each answer.
    answers: Vec<(u64, u64)>,
    refusal_times: Vec<u64>,
}

impl Simulation {
    /// `count_arrivals` gets the time and the number of unanswered searches.
    fn run_clients(mut self, mut count_arrivals: impl FnMut(u64, usize) -> usize) -> Self {
        let origin = Instant::now();
        let get_instant = |time_ms| origin + Duration::from_millis(time_ms);
        let (mut detector, mut is_overloaded) = (OverloadDetector::default(), false);
        let (mut queue, mut sample) = (VecDeque::new(), BacklogSample::default());
        let mut sampled_counts = (0, 0);
        for now in (0..20_000).filter(|time| !self.pause.contains(time)) {
            let mut may_wait = |arrival_time: u64, turn_time: u64| {
                sample.max_wait =
                    (sample.max_wait).max(Duration::from_millis(turn_time - arrival_time));
                let deadline = Deadline::new(get_instant(arrival_time), self.timeout_option);
                let result = deadline.check_wait(get_instant(turn_time), is_overloaded);
                result.inspect_err(|_| self.refusal_times.push(now)).is_ok()
            };
            for _ in 0..count_arrivals(now, queue.len()) {
                if may_wait(now, now + (queue.len() / CAPACITY) as u64) {
                    queue.push_back(now);
                }
            }
            sample.search_count = sample.search_count.max(queue.len() as u64);
            let max_answer_count = self.answers.len() + CAPACITY;
            while self.answers.len() < max_answer_count
                && let Some(arrival_time) = queue.pop_front()
            {
                if (self.client_timeout_ms).is_some_and(|timeout| now - arrival_time > timeout) {
                    sample.abandoned_count += 1;
                } else if may_wait(arrival_time, now) {
                    self.answers.push((now, now - arrival_time));
                }
            }
            if (now + 1) % SAMPLE_INTERVAL.as_millis() as u64 == 0 {
                let counts = (self.refusal_times.len(), self.answers.len());
                let old_counts = std::mem::replace(&mut sampled_counts, counts);
                sample.refused_count = (counts.0 - old_counts.0) as u64;
                sample.answered_count = (counts.1 - old_counts.1) as u64;
                is_overloaded = detector.add_sample(std::mem::take(&mut sample));
            }
        }
        self
    }

    /// Sends `spike_rate` searches in each millisecond of the seconds 1 to 11, and otherwise 70% of the capacity.
    fn run_spike(self, spike_rate: usize) -> Self {
        self.run_clients(|now, _| {
            if (1000..11_000).contains(&now) {
                spike_rate
            } else {
                7
            }
        })
    }

    fn assert_goodput_and_recovery(&self, max_latency_ms: u64) {
        let is_timely = |(time, latency): &&(u64, u64)| {
            (1000..11_000).contains(time) && *latency <= max_latency_ms
        };
        let timely_count = self.answers.iter().filter(is_timely).count();
        assert!(
            timely_count >= 9000 * CAPACITY,
            "timely_count is {timely_count}"
        );
        assert!((self.answers.iter()).all(|&(time, latency)| time < 12_000 || latency == 0));
        assert!(self.refusal_times.iter().all(|&time| time < 12_000));
    }
}

#[test]
fn answer_the_capacity_in_time_during_an_open_loop_overload() {
    for spike_rate in [11, 15, 30, 50, 100] {
        (Simulation::default().run_spike(spike_rate)).assert_goodput_and_recovery(250);
    }
}

#[test]
fn detect_an_overload_whose_clients_leave() {
    let simulation = Simulation {
        client_timeout_ms: Some(250),
        ..Simulation::default()
    };
    simulation.run_spike(30).assert_goodput_and_recovery(240);
}

#[test]
fn answer_only_within_the_timeout_option() {
    let simulation = Simulation {
        timeout_option: Some(Duration::from_millis(20)),
        ..Simulation::default()
    };
    let simulation = simulation.run_spike(30);
    simulation.assert_goodput_and_recovery(20);
    assert!(simulation.answers.iter().all(|&(_, latency)| latency < 20));
}

#[test]
fn refuse_no_search_with_an_unlimited_timeout() {
    for timeout in [Duration::ZERO, Duration::from_millis(u64::MAX)] {
        let simulation = Simulation {
            timeout_option: Some(timeout),
            ..Simulation::default()
        };
        assert!(simulation.run_spike(30).refusal_times.is_empty());
    }
}

#[test]
fn refuse_no_closed_loop_client_even_after_a_pause() {
    for concurrency in [1, 100, 5000, 50_000] {
        let simulation = Simulation {
            pause: 3000..9000,
            ..Simulation::default()
        };
        let simulation =
            simulation.run_clients(|_, unanswered_count| concurrency - unanswered_count);
        assert!(
            simulation.refusal_times.is_empty(),
            "concurrency is {concurrency}"
        );
    }
}

#[test]
fn refuse_no_batch_of_clients_that_start_in_turn() {
    let simulation = Simulation::default()
        .run_clients(|now, _| usize::from(now < 4000 && now % 500 == 0) * 20_000);
    assert!(simulation.refusal_times.is_empty());
}

#[test]
fn refuse_none_of_500_clients_that_start_gradually() {
    let simulation = Simulation {
        pause: 900..2000,
        ..Simulation::default()
    };
    let simulation = simulation
        .run_clients(|now, unanswered_count| now.min(1000) as usize / 2 - unanswered_count);
    assert!(simulation.refusal_times.is_empty());
}

#[test]
#[should_panic = "refused searches"]
// Expected to fail: until the last has started, they send what an open loop sends through idle connections.
fn refuse_none_of_5000_clients_that_start_gradually() {
    let simulation = Simulation::default()
        .run_clients(|now, unanswered_count| 5 * now.min(1000) as usize - unanswered_count);
    assert!(simulation.refusal_times.is_empty(), "refused searches");
}

#[test]
fn stop_refusing_closed_loop_clients_once_their_number_is_constant() {
    let simulation = Simulation::default()
        .run_clients(|now, unanswered_count| 5 * now.min(1000) as usize - unanswered_count);
    assert!((simulation.refusal_times.last()).is_some_and(|&time| time < 3000));
}

#[test]
fn stop_refusing_less_often_only_while_an_overload_is_severe_and_clients_leave() {
    let count_pauses = |(refused_count, leaving_client_count)| {
        let (mut detector, mut search_count) = (OverloadDetector::default(), 0);
        let states = Vec::from_iter((0..300).map(|_| {
            let is_overloaded = detector.add_sample(BacklogSample {
                search_count,
                max_wait: Duration::from_millis(250),
                answered_count: 100,
                refused_count,
                leaving_client_count: leaving_client_count * u64::from(search_count == 200),
                ..BacklogSample::default()
            });
            search_count = (search_count + 200) * u64::from(!is_overloaded);
            is_overloaded
        }));
        states.windows(2).filter(|pair| pair[0] && !pair[1]).count()
    };
    assert_eq!(
        [(10, 0), (200, 0), (200, 15), (10, 50), (200, 50)].map(count_pauses),
        [13, 13, 13, 14, 4]
    );
}

#[test]
fn refuse_for_2_to_8_seconds_while_clients_leave_and_then_for_2_again() {
    let mut detector = OverloadDetector::default();
    let count_refusing_samples = |leaving_client_count| {
        let mut add_sample = |search_count| {
            detector.add_sample(BacklogSample {
                search_count,
                max_wait: Duration::from_millis(250),
                answered_count: 100,
                refused_count: 200,
                leaving_client_count: leaving_client_count * u64::from(search_count == 200),
                ..BacklogSample::default()
            })
        };
        assert!((1..10).any(|step| add_sample(200 * step)));
        1 + (0..1000).take_while(|_| add_sample(0)).count()
    };
    assert_eq!(
        [50, 50, 50, 50, 0, 50, 50].map(count_refusing_samples),
        [20, 40, 80, 80, 20, 20, 40]
    );
}

#[test]
fn take_no_fluctuation_of_the_backlog_at_a_high_rate_for_an_overload() {
    let (mut detector, mut random) = (OverloadDetector::default(), SmallRng::seed_from_u64(1));
    let mut search_count = 1500;
    for _ in 0..3000 {
        search_count = search_count * 9 / 10 + random.random_range(0..300);
        assert!(!detector.add_sample(BacklogSample {
            search_count,
            max_wait: Duration::from_millis(300),
            answered_count: 1650,
            ..BacklogSample::default()
        }));
    }
}

#[test]
fn detect_clients_that_keep_leaving_a_constant_backlog_but_not_one_crash() {
    let detect_overload = |leaving_counts: &[u64]| {
        let mut detector = OverloadDetector::default();
        Vec::from_iter(leaving_counts.iter().map(|&leaving_client_count| {
            detector.add_sample(BacklogSample {
                search_count: 100,
                leaving_client_count,
                max_wait: Duration::from_millis(250),
                ..BacklogSample::default()
            })
        }))
    };
    let crash = [&[500, 500][..], &[1; 30]].concat();
    assert!(!detect_overload(&crash.repeat(3)).contains(&true));
    let timeouts = [&[40, 0, 40, 0, 40][..], &[0; 22], &[40]].concat();
    let expected = [&[false; 4][..], &[true; 20], &[false; 3], &[true]].concat();
    assert_eq!(detect_overload(&timeouts), expected);
}
