//! Runs a router's queue against a primary under delays, refusals, lost links and closing clients.

use super::messages::{Round, WriteReply};
use super::prepared::{PreparedWrites, SubmitAction};
use super::queue::{RelayedWrite, WriteClient, WriteQueue};
use crate::{EncodedRequest, EncodedResult, RequestOutcome};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::{Duration, Instant};
use vecgraft_model::CommandError;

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
    accepts_writes: bool,
    /// When another connection has last written the key that all writes share.
    foreign_write_time: Option<Instant>,
    applied_writes: Vec<usize>,
}

impl World {
    fn new() -> Self {
        let now = Instant::now();
        Self {
            now,
            clients: Vec::new(),
            queue: WriteQueue::new(),
            round: None,
            replies: VecDeque::new(),
            prepared: PreparedWrites::new(now),
            accepts_writes: true,
            foreign_write_time: None,
            applied_writes: Vec::new(),
        }
    }

    fn advance_time(&mut self, duration_ms: u64) {
        self.now += Duration::from_millis(duration_ms);
        self.queue.expire_writes(self.now);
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
            self.queue.handle_reply(reply).unwrap();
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
        let decided_count = (self.prepared).follow_decisions(
            &round.decisions,
            round.validity,
            || now,
            |index, condition| {
                let has_conflict = self.foreign_write_time >= Some(condition.conflict_start);
                outcomes.push(match condition.select_action(has_conflict, now) {
                    _ if !self.accepts_writes => Err(CommandError::ReadOnly(String::new())),
                    SubmitAction::AskAgain => return Err(index),
                    SubmitAction::Refuse(error) => Err(error),
                    SubmitAction::Submit => {
                        self.applied_writes.push(index);
                        Ok(EncodedResult::default())
                    }
                });
                Ok(())
            },
        );
        let indexes = round.new_writes.iter().map(|write| write.commands[0].len());
        self.prepared.end_round(indexes, || now);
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
        self.prepared = PreparedWrites::new(self.now);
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
                        world.queue.handle_reply(reply).unwrap();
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
                94..97 => world.foreign_write_time = Some(world.now),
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
fn refuse_a_confirmed_write_that_its_client_has_overtaken() {
    for delay_ms in [1, 2000] {
        let mut world = World::new();
        let client = world.submit_write();
        world.run_rounds(1);
        world.run_router();
        world.advance_time(delay_ms);
        (client.borrow_mut().has_closed, world.foreign_write_time) = (true, Some(world.now));
        world.run_rounds(4);
        assert!(matches!(
            client.take().outcome,
            Some(Err(CommandError::Invalid(_)))
        ));
        assert!(world.applied_writes.is_empty());
    }
}

#[test]
fn write_a_key_that_others_write_in_every_round_trip() {
    let mut world = World::new();
    world.submit_write();
    world.foreign_write_time = Some(world.now + Duration::from_secs(1));
    world.run_rounds(3);
    assert_eq!(world.applied_writes, [0]);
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
