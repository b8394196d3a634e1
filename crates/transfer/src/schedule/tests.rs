use super::*;
use SourceRole::{Donor, Origin, Relay};
use std::time::Duration;

/// Chunks 0 and 1 are origin-specific.
fn create_schedule(chunk_count: usize) -> Schedule {
    Schedule::new((0..chunk_count).map(|index| index < 2), 1)
}

fn request_offers(
    schedule: &mut Schedule,
    source: SourceIndex,
    role: SourceRole,
    offers: &[u32],
) -> Vec<u32> {
    let (mut offers, now) = (VecDeque::from(offers.to_vec()), Instant::now());
    std::iter::from_fn(|| schedule.begin_request(source, role, &mut offers, now, None)).collect()
}

fn request_all(schedule: &mut Schedule, source: SourceIndex, role: SourceRole) -> Vec<u32> {
    request_offers(schedule, source, role, &[])
}

fn repeat_request(
    schedule: &mut Schedule,
    source: SourceIndex,
    role: SourceRole,
    time: Instant,
) -> Option<u32> {
    schedule.begin_request(source, role, &mut VecDeque::new(), time, Some(time))
}

#[test]
fn request_origin_specific_chunks_from_the_origin_only() {
    let mut schedule = create_schedule(5);
    assert_eq!(request_all(&mut schedule, 1, Donor), [2, 3, 4]);
    assert_eq!(request_all(&mut schedule, 0, Origin), [0, 1]);
}

#[test]
fn request_offered_chunks_first_and_relayed_chunks_last() {
    let mut schedule = create_schedule(6);
    schedule.add_relay_chunks(1, &[0, 2, 99]);
    let indexes = request_offers(&mut schedule, 0, Origin, &[5, 2, 99, 3]);
    assert_eq!(indexes, [5, 3, 1, 4, 0, 2]);
}

#[test]
fn request_origin_specific_chunks_from_a_relay_first() {
    let mut schedule = create_schedule(100);
    schedule.add_relay_chunks(1, &Vec::from_iter(0..100));
    let indexes = request_all(&mut schedule, 1, Relay);
    assert_eq!((indexes.len(), indexes[0] + indexes[1]), (100, 1));
}

#[test]
fn offer_a_failed_chunk_to_donors_and_relays_again() {
    let mut schedule = create_schedule(3);
    schedule.add_relay_chunks(1, &[0]);
    request_all(&mut schedule, 0, Origin);
    assert_eq!(request_all(&mut schedule, 1, Relay), []);
    for index in 0..3 {
        schedule.end_request(0, index, index == 1);
    }
    assert!(!schedule.needs_origin());
    assert_eq!(request_all(&mut schedule, 1, Relay), [0]);
    assert_eq!(request_all(&mut schedule, 2, Donor), [2]);
    schedule.end_request(1, 0, false);
    schedule.remove_relay(1);
    assert!(schedule.needs_origin());
}

#[test]
fn repeat_no_request_while_a_chunk_is_unrequested() {
    let mut schedule = create_schedule(3);
    assert_eq!(request_all(&mut schedule, 1, Donor), [2]);
    let later = Instant::now() + Duration::from_secs(1);
    assert_eq!(repeat_request(&mut schedule, 2, Donor, later), None);
}

#[test]
fn repeat_an_overdue_request_at_most_twice_at_other_sources() {
    let mut schedule = create_schedule(3);
    request_all(&mut schedule, 0, Origin);
    let times = [1, 2, 3].map(|seconds| Instant::now() + Duration::from_secs(seconds));
    assert_eq!(repeat_request(&mut schedule, 0, Origin, times[0]), None);
    assert_eq!(repeat_request(&mut schedule, 1, Donor, times[0]), Some(2));
    assert_eq!(repeat_request(&mut schedule, 2, Donor, times[0]), None);
    assert_eq!(repeat_request(&mut schedule, 2, Donor, times[1]), Some(2));
    assert_eq!(repeat_request(&mut schedule, 3, Donor, times[2]), None);
    schedule.end_request(1, 2, true);
    for index in 0..3 {
        schedule.end_request(0, index, true);
    }
    assert!(schedule.is_complete());
    assert_eq!(schedule.get_loaded_indexes(), [2, 0, 1]);
}
