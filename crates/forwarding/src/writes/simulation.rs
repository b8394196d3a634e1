//! Runs a router's queue against a primary under delays, refusals, lost links and closing clients.

use super::messages::{Round, WriteReply};
use super::prepared::PreparedWrites;
use super::queue::{RelayedWrite, WriteClient, WriteQueue};
use super::{KeyReservations, WriteScope};
use crate::{AbandonedPositions, EncodedRequest, EncodedResult, RequestOutcome};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};
use vecgraft_model::{CommandError, Position};

#[derive(Default)]
struct ClientModel {
    has_closed: bool,
    outcome: Option<RequestOutcome>,
}

type SharedClient = Rc<RefCell<ClientModel>>;

impl WriteClient for SharedClient {
    fn find_end_of_input(&self, now: Instant) -> Option<Instant> {
        self.borrow().has_closed.then_some(now)
    }

    fn record_write(&self, _: Position, _: &AbandonedPositions) {}

    fn send_outcome(self, outcome: RequestOutcome) {
        assert_eq!(self.borrow_mut().outcome.replace(outcome), None);
    }
}

/// Each client sends one write, which has the client's index.
struct World {
    now: Instant,
    clients: Vec<SharedClient>,
    queue: WriteQueue<SharedClient>,
    round: Option<Round>,
    replies: VecDeque<WriteReply>,
    prepared: PreparedWrites<usize>,
    reservations: Arc<KeyReservations>,
    accepts_writes: bool,
    /// When a write of another connection arrived, if it has yet to be submitted.
    foreign_arrival_time: Option<Instant>,
    /// When another connection has last written the key that all writes share.
    foreign_write_time: Option<Instant>,
    applied_writes: Vec<usize>,
}

impl World {
    fn new() -> Self {
        let (now, reservations) = (Instant::now(), Arc::<KeyReservations>::default());
        Self {
            now,
            clients: Vec::new(),
            queue: WriteQueue::new(),
            round: None,
            replies: VecDeque::new(),
            prepared: PreparedWrites::new(reservations.clone(), now),
            reservations,
            foreign_arrival_time: None,
            accepts_writes: true,
            foreign_write_time: None,
            applied_writes: Vec::new(),
        }
    }

    fn advance_time(&mut self, duration_ms: u64) {
        self.now += Duration::from_millis(duration_ms);
        self.queue.expire_writes(self.now);
        self.resume_foreign_write();
    }

    fn send_foreign_write(&mut self) {
        self.foreign_arrival_time.get_or_insert(self.now);
        self.resume_foreign_write();
    }

    fn resume_foreign_write(&mut self) {
        let may_submit = |arrival_time: &mut Instant| {
            let result =
                (self.reservations).check_write(&WriteScope::AllKeys, *arrival_time, self.now);
            result.is_ok()
        };
        if self.foreign_arrival_time.take_if(may_submit).is_some() {
            self.foreign_write_time = Some(self.now);
        }
    }

    fn submit_write(&mut self) -> SharedClient {
        let client = SharedClient::default();
        self.queue.push_write(RelayedWrite {
            request: EncodedRequest {
                commands: vec![vec![0; self.clients.len()].into()],
                uses_resp3: false,
            },
            arrival_time: self.now,
            conflict_start: self.now,
            client: Some(client.clone()),
        });
        self.clients.push(client.clone());
        client
    }

    fn run_router(&mut self) {
        while let Some(reply) = self.replies.pop_front() {
            self.queue.handle_reply(reply, &[]).unwrap();
        }
        if self.queue.has_refused_writes() && self.queue.is_settled() {
            self.end_link();
        } else if let Some(round) = self.queue.start_round(Duration::ZERO, self.now) {
            assert!(self.round.replace(round).is_none());
        }
    }

    fn run_primary(&mut self) {
        let Some(round) = self.round.take() else {
            return;
        };
        let (now, mut outcomes) = (self.now, Vec::new());
        let mut decided_count = 0;
        if self.prepared.accept_decisions(&round, now).unwrap() {
            decided_count = round.decisions.len();
            (self.prepared).follow_decisions(&round.decisions, |index, _, check| {
                outcomes.push(match check {
                    _ if !self.accepts_writes => Err(CommandError::ReadOnly(String::new())),
                    Some(check) if self.foreign_write_time >= Some(check.conflict_start) => {
                        Err(CommandError::Invalid(String::new()))
                    }
                    _ => {
                        self.applied_writes.push(index);
                        Ok(EncodedResult::default())
                    }
                });
            });
        }
        let writes =
            (round.new_writes.iter()).map(|write| (write.commands[0].len(), WriteScope::AllKeys));
        self.prepared.end_round(writes, round.validity, || now);
        (self.replies).extend([
            WriteReply::EndOfRound { decided_count },
            WriteReply::Outcomes {
                outcomes,
                is_link_leadership: true,
            },
        ]);
    }

    fn run_rounds(&mut self, round_count: usize) {
        for _ in 0..round_count {
            self.advance_time(1);
            self.run_router();
            self.run_primary();
        }
    }

    fn end_link(&mut self) {
        self.queue.handle_link_end();
        self.queue.record_outage(self.now);
        (self.round, self.replies) = Default::default();
        self.prepared = PreparedWrites::new(self.reservations.clone(), self.now);
    }
}

#[test]
fn apply_each_write_in_order_at_most_once_and_as_its_client_was_told() {
    let mut outcome_counts = [0; 3];
    for seed in 0..300 {
        let (mut world, mut random) = (World::new(), SmallRng::seed_from_u64(seed));
        world.submit_write();
        for _ in 0..400 {
            match random.random_range(0..100) {
                0..20 => drop(world.submit_write()),
                20..35 => world.run_router(),
                35..50 => {
                    if let Some(reply) = world.replies.pop_front() {
                        world.queue.handle_reply(reply, &[]).unwrap();
                    }
                    world.round = world
                        .round
                        .or(world.queue.start_round(Duration::ZERO, world.now));
                }
                50..75 => world.run_primary(),
                75..85 => world.advance_time(random.random_range(0..15)),
                85 => world.advance_time(random.random_range(0..5000)),
                86..88 => world.end_link(),
                88..94 => world.accepts_writes = random.random_bool(0.7),
                94..97 => world.send_foreign_write(),
                _ => world.clients.last().unwrap().borrow_mut().has_closed = true,
            }
        }
        world.accepts_writes = true;
        world.run_rounds(10);
        assert!(
            world
                .applied_writes
                .is_sorted_by(|left, right| left < right),
            "seed {seed}"
        );
        for (index, client) in world.clients.iter().enumerate() {
            let is_applied = world.applied_writes.contains(&index);
            let (count_index, is_consistent) =
                match client.take().outcome.expect("every write ends") {
                    Ok(_) => (0, is_applied),
                    Err(CommandError::Timeout(_)) => (1, true),
                    Err(error) => (2, !is_applied && !error.provokes_resend()),
                };
            assert!(is_consistent, "seed {seed}, write {index}");
            outcome_counts[count_index] += 1;
        }
    }
    assert!(
        outcome_counts.iter().all(|count| *count > 100),
        "{outcome_counts:?}"
    );
}

#[test]
fn order_or_refuse_a_confirmed_write_that_its_client_has_overtaken() {
    for (delay_ms, is_applied) in [(1, true), (2000, false)] {
        let mut world = World::new();
        let client = world.submit_write();
        world.run_rounds(1);
        world.run_router();
        world.advance_time(delay_ms);
        client.borrow_mut().has_closed = true;
        world.send_foreign_write();
        assert_eq!(world.foreign_write_time.is_none(), is_applied);
        world.run_rounds(4);
        assert!(world.foreign_write_time.is_some());
        assert_eq!(world.applied_writes.len(), usize::from(is_applied));
        match client.take().outcome.unwrap() {
            Ok(_) => assert!(is_applied),
            Err(error) => assert!(!is_applied && matches!(error, CommandError::Invalid(_))),
        }
    }
}

#[test]
fn write_a_key_that_others_write_in_every_round_trip() {
    // A round trip that exceeds the measured one takes further rounds.
    for (round_trip_ms, round_count) in [(1, 2), (100, 7)] {
        let mut world = World::new();
        world.submit_write();
        for _ in 0..round_count {
            world.run_rounds(1);
            world.send_foreign_write();
            world.advance_time(round_trip_ms);
        }
        assert_eq!(world.applied_writes, [0]);
    }
}

#[test]
fn ignore_a_confirmation_that_arrives_after_its_router_has_given_up() {
    let mut world = World::new();
    world.submit_write();
    world.run_rounds(1);
    world.run_router();
    world.advance_time(3100);
    world.run_primary();
    assert!(world.applied_writes.is_empty());
}

#[test]
fn apply_a_half_closed_write_unless_it_has_waited_for_a_primary() {
    let mut world = World::new();
    world.submit_write().borrow_mut().has_closed = true;
    world.end_link();
    world.advance_time(1);
    world.submit_write().borrow_mut().has_closed = true;
    world.run_rounds(4);
    assert_eq!(world.applied_writes, [1]);
}

#[test]
fn fail_only_confirmed_writes_when_the_link_is_lost() {
    let mut world = World::new();
    let confirmed_client = world.submit_write();
    world.run_rounds(1);
    world.submit_write();
    world.run_router();
    world.end_link();
    world.run_rounds(4);
    assert!(matches!(
        confirmed_client.take().outcome,
        Some(Err(CommandError::Timeout(_)))
    ));
    assert_eq!(world.applied_writes, [1]);
}

#[test]
fn answer_a_write_before_its_client_would_send_it_again() {
    let mut world = World::new();
    world.accepts_writes = false;
    let client = world.submit_write();
    world.run_rounds(4600);
    assert!(matches!(
        client.take().outcome,
        Some(Err(CommandError::NoReplicas(_)))
    ));
    world.accepts_writes = true;
    world.run_rounds(4);
    assert!(world.applied_writes.is_empty());
}

#[test]
fn withdraw_a_write_of_a_closed_client_that_was_sent_before_a_failover_and_read_after_it() {
    let mut world = World::new();
    let (client, conflict_start) = (SharedClient::default(), world.now);
    client.borrow_mut().has_closed = true;
    world.advance_time(500);
    world.end_link();
    world.advance_time(500);
    world.queue.push_write(RelayedWrite {
        request: EncodedRequest {
            commands: vec![Default::default()],
            uses_resp3: false,
        },
        arrival_time: world.now,
        conflict_start,
        client: Some(client),
    });
    world.run_rounds(4);
    assert!(world.applied_writes.is_empty());
}

#[test]
fn keep_a_write_that_has_queued_behind_applied_ones_through_a_failover() {
    let mut world = World::new();
    world.submit_write();
    world.run_rounds(1);
    world.run_router();
    let client = world.submit_write();
    world.advance_time(2500);
    world.run_primary();
    world.run_router();
    world.advance_time(1);
    world.advance_time(2500);
    world.end_link();
    world.run_rounds(4);
    assert!(matches!(client.take().outcome, Some(Ok(_))));
}
