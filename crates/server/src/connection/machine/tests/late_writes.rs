use crate::connection::machine::late_writes::{LateWriteCheck, SocketStatus, WriteDecision};
use crate::write_order::{RecentWrites, WriteScope};
use WriteDecision::*;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use std::convert::Infallible;
use std::time::{Duration, Instant};

const KEY_HASH: u64 = 1;

/// One connection beside another writer, on a virtual clock.
struct World {
    now: Instant,
    writes: RecentWrites,
    check: LateWriteCheck,
    status: SocketStatus,
    status_read_count: usize,
    next_key_hash: u64,
}

impl World {
    fn new() -> Self {
        let now = Instant::now();
        Self {
            now,
            writes: RecentWrites::new(now, usize::MAX),
            check: LateWriteCheck::new(1, true, now, now),
            status: SocketStatus {
                may_read_ahead: true,
                ..Default::default()
            },
            status_read_count: 0,
            next_key_hash: 100,
        }
    }

    fn advance_clock(&mut self, duration_us: u64) -> Instant {
        self.now += Duration::from_micros(duration_us);
        self.now
    }

    fn read_socket(&mut self, byte_count: usize, has_buffered_input: bool) {
        let now = self.advance_clock(1);
        self.check.record_input(byte_count, now);
        self.check.record_empty_socket(has_buffered_input, now);
        self.status.unread_bytes = 0;
    }

    fn write_on_other_connection(&mut self, hashes: Vec<u64>) {
        let now = self.advance_clock(1);
        (self.writes).record_write(&WriteScope::KeyHashes(hashes), 2, now);
    }

    fn write_unrelated_keys(&mut self, key_count: u64) {
        self.next_key_hash += key_count;
        self.write_on_other_connection(Vec::from_iter(
            self.next_key_hash - key_count..self.next_key_hash,
        ));
    }

    fn decide_write(&mut self) -> WriteDecision {
        let (now, scope) = (self.advance_clock(1), WriteScope::KeyHashes(vec![KEY_HASH]));
        let read_status = || {
            self.status_read_count += 1;
            Ok::<_, Infallible>(self.status)
        };
        let Ok(decision) = (self.check).decide_write(&mut self.writes, &scope, now, read_status);
        decision
    }
}

/// Steps take from 1 µs to 10 s, so no time limit could pass this.
#[test]
fn submit_no_write_after_the_later_one_of_its_client() {
    let (mut refusal_count, mut submission_count) = (0, 0);
    for seed in 0..5000 {
        let (mut random, mut world) = (StdRng::seed_from_u64(seed), World::new());
        // With TLS the client sends only the alert, which is visible once it has been read.
        world.status.uses_tls = random.random();
        let (mut unread_count, mut buffered_count) = (0, 0);
        let (mut is_closed, mut has_written_again) = (false, false);
        let mut must_read = false;
        // Until this step, only the client and the other writer run.
        let accept_step = random.random_range(0..10);
        for step in 0..60 {
            world.advance_clock(10u64.pow(random.random_range(0..8)));
            if step == accept_step {
                world.check =
                    LateWriteCheck::new(1, true, world.check.get_conflict_start(), world.now);
            }
            match random.random_range(0..if step < accept_step { 7 } else { 16 }) {
                0..=2 if !is_closed => {
                    unread_count += 1;
                    world.status.unread_bytes += 40;
                }
                3 if !is_closed => {
                    (is_closed, world.status.has_ended) = (true, !world.status.uses_tls);
                    world.status.unread_bytes += 24 * usize::from(world.status.uses_tls);
                }
                4..=6 => {
                    world.write_on_other_connection(vec![KEY_HASH]);
                    has_written_again |= is_closed;
                }
                7..=9 if unread_count > 0 || must_read => {
                    world.read_socket(40 * unread_count, true);
                    buffered_count += std::mem::take(&mut unread_count);
                    (world.status.has_ended, must_read) = (is_closed, false);
                }
                // A stale readiness reports an empty socket although input has arrived.
                10 => (world.check).record_empty_socket(buffered_count > 0, world.now),
                11.. if buffered_count > 0 => match world.decide_write() {
                    Submit => {
                        assert!(!has_written_again, "seed {seed} overwrote the later write");
                        (buffered_count, submission_count) =
                            (buffered_count - 1, submission_count + 1);
                    }
                    RefuseConflict | RefuseUnknownConflict => {
                        assert!(is_closed, "seed {seed} refused an open connection");
                        (buffered_count, refusal_count) = (buffered_count - 1, refusal_count + 1);
                    }
                    ReadAhead { .. } => must_read = true,
                },
                _ => {}
            }
        }
    }
    assert!(refusal_count > 1000 && submission_count > 1000);
}

#[test]
fn read_the_socket_status_once_for_each_conflict() {
    let mut world = World::new();
    world.read_socket(200, true);
    assert_eq!((world.decide_write(), world.status_read_count), (Submit, 0));
    world.write_on_other_connection(vec![KEY_HASH]);
    assert_eq!((world.decide_write(), world.status_read_count), (Submit, 1));
    assert_eq!((world.decide_write(), world.status_read_count), (Submit, 1));
    world.status.has_ended = true;
    world.write_on_other_connection(vec![KEY_HASH]);
    assert_eq!(world.decide_write(), RefuseConflict);
}

#[test]
fn ignore_a_write_that_preceded_the_previous_request() {
    let mut world = World::new();
    world.read_socket(6, false);
    world.write_on_other_connection(vec![KEY_HASH]);
    world.read_socket(6, false);
    world.read_socket(40, true);
    world.read_socket(0, true);
    assert_eq!(world.decide_write(), Submit);
}

#[test]
fn refuse_an_ended_input_whose_conflict_was_purged() {
    for (has_ended, expected) in [(true, RefuseUnknownConflict), (false, Submit)] {
        let mut world = World::new();
        world.read_socket(40, true);
        world.status.has_ended = has_ended;
        world.write_on_other_connection(vec![KEY_HASH]);
        (0..3).for_each(|_| world.write_unrelated_keys(28_000));
        assert_eq!(world.decide_write(), expected);
    }
}

#[test]
fn submit_a_half_closed_import_beside_another() {
    let mut world = World::new();
    world.read_socket(1000, true);
    for write_index in 0..300 {
        world.status.has_ended = write_index >= 100;
        world.write_unrelated_keys(1000);
        assert_eq!(world.decide_write(), Submit, "write {write_index}");
    }
}

#[test]
fn wait_for_a_close_behind_a_backlog_but_not_for_a_steady_stream() {
    let mut world = World::new();
    for _ in 0..100 {
        world.advance_clock(2000);
        world.read_socket(100_000, true);
        world.write_on_other_connection(vec![KEY_HASH]);
        assert_eq!(world.decide_write(), Submit);
    }
    let resume_time = world.advance_clock(60_000);
    world.write_on_other_connection(vec![KEY_HASH]);
    world.status.unread_bytes = 100_000;
    assert_eq!(world.decide_write(), ReadAhead { deadline: None });
    world.read_socket(100_000, true);
    while let ReadAhead { deadline } = world.decide_write() {
        world.now = deadline.unwrap();
        world.read_socket(100_000, true);
    }
    assert_eq!((world.now - resume_time).as_millis(), 100);
}

#[test]
fn look_for_a_close_without_a_known_conflict_on_a_router() {
    let mut world = World::new();
    world.check = LateWriteCheck::new(1, false, world.now, world.now);
    world.read_socket(40, true);
    world.status.unread_bytes = 100_000;
    assert_eq!(world.decide_write(), ReadAhead { deadline: None });
    world.status.has_ended = true;
    assert_eq!(world.decide_write(), Submit);
    assert!(world.check.has_input_ended());
}

#[test]
fn read_a_tls_alert_without_budget() {
    let mut world = World::new();
    world.read_socket(40, true);
    world.write_on_other_connection(vec![KEY_HASH]);
    (world.status.uses_tls, world.status.may_read_ahead) = (true, false);
    world.status.unread_bytes = 24;
    assert_eq!(world.decide_write(), ReadAhead { deadline: None });
}
