//! Whole swarms in the simulation, and the rules of the schedule and of admission that they rest on.

use super::SourceRole::{self, Donor, Relay};
use super::admission::{Admission, DONOR_RECEIVER_COUNT};
use super::schedule::Schedule;
use super::simulation::{CHUNK_COUNT, Simulation, VOTER_COUNT};
use std::time::{Duration, Instant};

/// Returns the time that the simulation needs, as a multiple of the time of a node that syncs alone.
fn measure_time_ratio(simulation: &mut Simulation) -> f64 {
    simulation.run_to_completion() as f64 / Simulation::new(0, 0, 1).run_to_completion() as f64
}

fn count_sent_copies(simulation: &Simulation) -> [f64; VOTER_COUNT] {
    std::array::from_fn(|index| {
        simulation.nodes[index].sent_chunk_count as f64 / CHUNK_COUNT as f64
    })
}

fn assert_few_duplicates(simulation: &Simulation) {
    let counts = simulation
        .nodes
        .iter()
        .map(|node| node.received_chunk_count);
    let max_count = counts.max().unwrap();
    assert!(max_count < CHUNK_COUNT * 102 / 100, "max_count {max_count}");
}

#[test]
fn supply_any_number_of_joiners_with_about_one_copy_from_one_voter() {
    for joiner_count in [2, 10, 100, 1000] {
        let mut simulation = Simulation::new(1, 0, joiner_count);
        let ratio = measure_time_ratio(&mut simulation);
        let (copies, origin) = (count_sent_copies(&simulation), &simulation.nodes[0]);
        let counts = (origin.max_connection_count, origin.accepted_dial_count);
        println!("joiner_count {joiner_count}: ratio {ratio:.2}, copies {copies:.2?}, {counts:?}");
        assert!(ratio < 1.45 && copies[0] < 1.35 && copies[1] + copies[2] < 0.05);
        assert!(counts.0 <= 2 * DONOR_RECEIVER_COUNT && counts.1 < 150);
        assert_few_duplicates(&simulation);
    }
}

#[test]
fn continue_when_the_origin_its_receivers_and_a_tenth_of_the_joiners_die() {
    for (seed, joiner_count, death_tick) in
        [(1, 1000, 200), (2, 100, 10), (3, 100, 100), (4, 100, 380)]
    {
        let mut simulation = Simulation::new(seed, 0, joiner_count);
        (0..death_tick).for_each(|_| simulation.run_tick());
        let first_members = VOTER_COUNT..VOTER_COUNT + DONOR_RECEIVER_COUNT;
        for (index, node) in simulation.nodes.iter_mut().enumerate() {
            node.is_dead = index % 10 == 0 || first_members.contains(&index);
        }
        let ratio = measure_time_ratio(&mut simulation);
        let copies = count_sent_copies(&simulation);
        println!("seed {seed}: ratio {ratio:.2}, copies {copies:.2?}");
        assert!(ratio < 1.4 && copies[0] + copies[1] < 1.4 && copies[2] < 0.02);
        assert_few_duplicates(&simulation);
    }
}

#[test]
fn supply_joiners_that_arrive_one_by_one() {
    let mut simulation = Simulation::new(1, 0, 2);
    for _ in 0..200 {
        simulation.add_joiner();
        simulation.run_tick();
    }
    // The last one starts after half of a lone node's time.
    let ratio = measure_time_ratio(&mut simulation);
    println!("ratio {ratio:.2}");
    assert!(ratio < 1.8);
}

#[test]
fn replace_slow_receivers_of_the_origin() {
    let mut simulation = Simulation::new(1, 0, 100);
    let fast_start = VOTER_COUNT + DONOR_RECEIVER_COUNT;
    (simulation.nodes[VOTER_COUNT..fast_start].iter_mut())
        .for_each(|node| node.chunks_per_tick /= 20.0);
    let slow_tick = simulation.run_to_completion();
    let fast_ticks = simulation.nodes[fast_start..]
        .iter()
        .map(|node| node.completion_tick);
    let fast_tick = fast_ticks.max().flatten().unwrap();
    println!("fast_tick {fast_tick}, slow_tick {slow_tick}");
    assert!(fast_tick < slow_tick / 8);
}

#[test]
fn use_a_voter_beside_read_replicas_only_if_they_are_slow() {
    for (slowdown, expected_copies) in [(1.0, 0.0..0.1), (50.0, 0.9..1.4)] {
        let mut simulation = Simulation::new(1, 5, 50);
        (simulation.nodes[VOTER_COUNT..][..5].iter_mut())
            .for_each(|node| node.chunks_per_tick /= slowdown);
        let ratio = measure_time_ratio(&mut simulation);
        let copies: f64 = count_sent_copies(&simulation).iter().sum();
        println!("slowdown {slowdown}: ratio {ratio:.2}, copies {copies:.2}");
        assert!(ratio < 1.5 && expected_copies.contains(&copies));
    }
}

#[test]
fn add_the_rates_of_slow_donors() {
    for (replica_count, joiner_count, max_ratio) in [(2, 10, 2.5), (3, 10, 1.8), (3, 100, 1.9)] {
        let mut simulation = Simulation::new(1, replica_count, joiner_count);
        let donor_indexes = ..VOTER_COUNT + replica_count;
        (simulation.nodes[donor_indexes].iter_mut()).for_each(|node| node.chunks_per_tick /= 4.0);
        let ratio = measure_time_ratio(&mut simulation);
        let sent_counts = (simulation.nodes[donor_indexes].iter()).map(|own| own.sent_chunk_count);
        let copies = sent_counts.sum::<usize>() as f64 / CHUNK_COUNT as f64;
        println!("replica_count {replica_count}: ratio {ratio:.2}, copies {copies:.2}");
        assert!(ratio < max_ratio && copies < 1.35);
    }
}

#[test]
fn relay_after_a_long_fetch_only_for_the_time_of_its_last_chunks() {
    for (fetch_ms, chunk_count, expected_ms) in [
        (500, 2048, 50),
        (32_000, 4096, 1000),
        (100_000, 128_000, 200),
    ] {
        let duration = super::compute_relay_duration(Duration::from_millis(fetch_ms), chunk_count);
        assert_eq!(duration.as_millis(), expected_ms);
    }
}

fn request_all(schedule: &mut Schedule, source_index: usize, role: SourceRole) -> Vec<u32> {
    std::iter::from_fn(|| schedule.begin_request(source_index, role, Instant::now(), None))
        .collect()
}

#[test]
fn request_offered_chunks_first_and_relayed_chunks_last() {
    let mut schedule = Schedule::new([false; 6].into_iter(), 1);
    schedule.add_announcement(1, Relay, &[0, 2, 99]);
    schedule.add_announcement(0, Donor, &[2, 4]);
    assert_eq!(request_all(&mut schedule, 0, Donor), [4, 1, 3, 5, 0, 2]);
}

#[test]
fn request_a_failed_chunk_from_donors_and_relays_again() {
    let mut schedule = Schedule::new([false; 3].into_iter(), 1);
    schedule.add_announcement(1, Relay, &[0]);
    request_all(&mut schedule, 0, Donor);
    assert_eq!(request_all(&mut schedule, 1, Relay), []);
    (0..3).for_each(|index| schedule.end_request(0, index, index == 1));
    assert_eq!(request_all(&mut schedule, 1, Relay), [0]);
    assert_eq!(request_all(&mut schedule, 2, Donor), [2]);
}

#[test]
fn repeat_an_overdue_request_once_at_another_source_when_all_chunks_are_requested() {
    let (mut schedule, now) = (Schedule::new([false; 2].into_iter(), 1), Instant::now());
    let later = now + Duration::from_secs(1);
    schedule.add_announcement(1, Relay, &[0]);
    schedule.add_announcement(2, Relay, &[0]);
    assert_eq!(schedule.begin_request(1, Relay, now, None), Some(0));
    let mut request = |source, role| schedule.begin_request(source, role, later, Some(later));
    assert_eq!(request(2, Relay), None);
    assert_eq!(request(0, Donor), Some(1));
    assert_eq!(request(1, Relay), None);
    assert_eq!(request(2, Relay), Some(0));
    assert_eq!(request(0, Donor), None);
}

#[test]
fn leave_connections_to_other_receivers_and_slots_to_another_swarm() {
    let (mut admission, now) = (Admission::for_donor(), Instant::now());
    let mut admit_all = |swarm_id, get_address: fn(u32) -> u32| {
        let admit =
            |index| admission.admit_connection(&get_address(index).to_string(), swarm_id, now);
        Vec::from_iter((0..100).flat_map(admit))
    };
    let receivers = [
        admit_all(1, |_| 0),
        admit_all(1, |index| index),
        admit_all(2, |index| index),
        admit_all(3, |index| index),
    ];
    assert_eq!(receivers.each_ref().map(Vec::len), [32, 3, 4, 0]);
}
