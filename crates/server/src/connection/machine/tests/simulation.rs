//! One pipeline of writes meets a change of the node's role, at a seeded time.
//!
//! The connection runs only after an event or at the machine's deadline, so a missing deadline hangs it.

use super::create_machine;
use crate::connection::machine::{Action, CloseRequest, ConnectionMachine, Event, Status, Wait};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use std::collections::VecDeque;
use std::time::{Duration, Instant};
use vecgraft_model::CommandError;

const REQUEST_BYTES: usize = 1000;
const CHUNK_BYTES: usize = 16 << 10;
/// The longest wait of `WriteGate::pause_writes`.
const HANDOVER_TIMEOUT_MS: u64 = 4000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Change {
    /// `FAILOVER`, or `SIGTERM` to a primary.
    Handover { drains: bool },
    /// The node loses an election. Its queued writes are refused.
    Demotion { drains: bool },
    /// The node, which has refused writes so far, becomes the primary.
    Promotion,
    /// A lone primary stops.
    Shutdown,
}

struct World {
    machine: ConnectionMachine,
    status: Status,
    start_time: Instant,
    now_ms: u64,
    commit_ms: u64,
    accepts_writes: bool,
    /// This many of the first writes are increments.
    increment_count: usize,
    socket_bytes: usize,
    /// The size of the parser's buffer at its last growth, and the requests executed since.
    parse_counts: Option<(usize, usize)>,
    /// When each write finishes, and how.
    pending_writes: VecDeque<(u64, Result<(), CommandError>)>,
    replies: Vec<Result<(), CommandError>>,
    is_closed: bool,
}

fn create_refusal() -> CommandError {
    CommandError::ReadOnly("this node is not the primary".into())
}

impl World {
    fn get_time(&self) -> Instant {
        self.start_time + Duration::from_millis(self.now_ms)
    }

    fn encode_finished_writes(&mut self) {
        let now = self.get_time();
        while let Some((_, result)) = self
            .pending_writes
            .pop_front_if(|write| write.0 <= self.now_ms)
        {
            self.machine
                .handle_event(Event::WriteFinished(result.as_ref().copied()), now);
            self.replies.push(match self.machine.may_provoke_resend() {
                true => result,
                false => result.map_err(CommandError::prevent_resend),
            });
        }
    }

    /// Returns false if the connection waits for a write permit, or has closed.
    fn execute_requests(&mut self) -> bool {
        let now = self.get_time();
        let Some((byte_count, request_count)) = &mut self.parse_counts else {
            return true;
        };
        let (machine, status) = (&mut self.machine, &mut self.status);
        while status.buffers.input_bytes >= REQUEST_BYTES {
            self.is_closed = machine.must_close(status.close_request);
            if self.is_closed || (!machine.holds_write_permit() && status.is_handover_pending) {
                return false;
            }
            if !machine.holds_write_permit() {
                machine.handle_event(Event::WritePermitAcquired, now);
            }
            let Ok(refusal) = machine.admit_write(self.accepts_writes, status.close_request, now)
            else {
                self.is_closed = true;
                return false;
            };
            self.pending_writes.push_back(
                match refusal.or((!self.accepts_writes).then(create_refusal)) {
                    Some(error) => {
                        machine.handle_event(Event::WriteRefused(&error), now);
                        (self.now_ms, Err(error))
                    }
                    None => {
                        if self.replies.len() + self.pending_writes.len() < self.increment_count {
                            machine.handle_event(Event::IncrementSubmitted, now);
                        }
                        (self.now_ms + self.commit_ms, Ok(()))
                    }
                },
            );
            status.buffers.input_bytes -= REQUEST_BYTES;
            *request_count += 1;
        }
        let event = Event::InputParsed {
            byte_count: *byte_count,
            request_count: *request_count,
            ends_inside_request: status.buffers.input_bytes > 0,
        };
        machine.handle_event(event, now);
        self.parse_counts = None;
        true
    }

    /// Runs the connection until it sleeps, and returns the machine's deadline.
    fn run_connection(&mut self) -> Option<u64> {
        let now = self.get_time();
        self.status.is_socket_empty = false;
        loop {
            let waits_for_input = !self.is_closed && self.execute_requests();
            let sends_replies = self.machine.sends_replies();
            if sends_replies {
                self.encode_finished_writes();
            }
            self.status.buffers.pending_write_count = self.pending_writes.len();
            if !waits_for_input {
                return None;
            }
            match self.machine.get_next_action(Wait::Input, &self.status, now) {
                Err(_) => self.is_closed = true,
                Ok(Action::Sleep { .. }) if self.machine.sends_replies() && !sends_replies => {}
                Ok(Action::Sleep { deadline }) => {
                    assert!(deadline.is_none_or(|deadline| deadline > now));
                    return deadline.map(|time| (time - self.start_time).as_millis() as u64);
                }
                Ok(action) => self.read_input(action == Action::ReadAhead),
            }
        }
    }

    fn read_input(&mut self, is_read_ahead: bool) {
        let (now, buffers) = (self.get_time(), &mut self.status.buffers);
        let reads_socket = is_read_ahead || buffers.read_ahead_bytes == 0;
        let source = if reads_socket {
            &mut self.socket_bytes
        } else {
            &mut buffers.read_ahead_bytes
        };
        let byte_count = CHUNK_BYTES.min(*source);
        *source -= byte_count;
        if byte_count == 0 {
            return self.status.is_socket_empty = true;
        }
        if is_read_ahead {
            buffers.read_ahead_bytes += byte_count;
        } else {
            buffers.input_bytes += byte_count;
            self.parse_counts = Some((buffers.input_bytes, 0));
        }
        if reads_socket {
            let buffered_bytes = buffers.input_bytes + buffers.read_ahead_bytes;
            self.machine.handle_event(
                Event::InputRead {
                    byte_count,
                    buffered_bytes,
                    is_read_ahead,
                },
                now,
            );
        }
    }

    /// Returns false while a handover waits for the connection.
    fn apply_change(&mut self, change: Change) -> bool {
        let drains = match change {
            Change::Handover { drains } => {
                self.status.is_handover_pending = true;
                self.run_connection();
                if self.machine.holds_write_permit() {
                    return false;
                }
                assert!(self.pending_writes.is_empty());
                (self.status.is_handover_pending, self.accepts_writes) = (false, false);
                drains
            }
            Change::Demotion { drains } => {
                self.pending_writes
                    .iter_mut()
                    .for_each(|write| write.1 = Err(create_refusal()));
                self.accepts_writes = false;
                drains
            }
            Change::Promotion => {
                self.accepts_writes = true;
                false
            }
            Change::Shutdown => {
                self.status.is_shutting_down = true;
                true
            }
        };
        if drains {
            self.status.close_request = CloseRequest::Drain;
        }
        true
    }
}

fn run_pipeline(
    pieces: VecDeque<(u64, usize)>,
    commit_ms: u64,
    change: Change,
    change_ms: u64,
) -> World {
    run_pipeline_with_increments(pieces, 0, commit_ms, change, change_ms)
}

/// `pieces` are pairs of a time and a size. Returns once nothing is left to happen.
fn run_pipeline_with_increments(
    mut pieces: VecDeque<(u64, usize)>,
    increment_count: usize,
    commit_ms: u64,
    change: Change,
    change_ms: u64,
) -> World {
    let start_time = Instant::now();
    let mut world = World {
        machine: create_machine(false, start_time),
        status: Status::default(),
        start_time,
        now_ms: 0,
        commit_ms,
        accepts_writes: change != Change::Promotion,
        increment_count,
        socket_bytes: 0,
        parse_counts: None,
        pending_writes: VecDeque::new(),
        replies: Vec::new(),
        is_closed: false,
    };
    world.status.budget.has_read_ahead_capacity = true;
    let mut has_changed = false;
    loop {
        let now_ms = world.now_ms;
        while let Some((_, byte_count)) = pieces.pop_front_if(|piece| piece.0 <= now_ms) {
            world.socket_bytes += byte_count;
        }
        if now_ms >= change_ms && !has_changed {
            assert!(
                now_ms < change_ms + HANDOVER_TIMEOUT_MS,
                "the handover has timed out"
            );
            has_changed = world.apply_change(change);
        }
        let deadline_ms = world.run_connection();
        let times = (world.pending_writes.iter().map(|write| write.0))
            .chain(pieces.front().map(|piece| piece.0))
            .chain(deadline_ms)
            .chain([change_ms]);
        match times.filter(|&time_ms| time_ms > now_ms).min() {
            Some(time_ms) => world.now_ms = time_ms,
            None => break,
        }
    }
    assert!(has_changed, "the handover never proceeds");
    assert!(world.is_closed || !world.machine.holds_write_permit());
    assert!(world.is_closed || world.status.close_request == CloseRequest::None);
    world
}

#[test]
fn provoke_no_resend_of_a_pipeline_with_an_applied_write() {
    let (mut resend_count, mut split_count) = (0, 0);
    for seed in 0..20_000 {
        let mut random = StdRng::seed_from_u64(seed);
        let (max_pause_ms, duration_ms) =
            (random.random_range(1..300), random.random_range(0..2500));
        let (mut pieces, mut time_ms, mut total_bytes) = (VecDeque::new(), 100, 0);
        let unit_bytes = if random.random() { REQUEST_BYTES } else { 1 };
        while time_ms <= 100 + duration_ms && pieces.len() < 30 {
            let byte_count = random.random_range(6000..20_000) / unit_bytes * unit_bytes;
            pieces.push_back((time_ms, byte_count));
            total_bytes += byte_count;
            time_ms += random.random_range(0..=max_pause_ms);
        }
        let request_count = total_bytes.div_ceil(REQUEST_BYTES);
        pieces.push_back((time_ms, request_count * REQUEST_BYTES - total_bytes));
        let drains = random.random();
        let changes = [
            Change::Handover { drains },
            Change::Demotion { drains },
            Change::Promotion,
            Change::Shutdown,
        ];
        let (change, change_ms) = (
            changes[seed as usize % 4],
            random.random_range(0..time_ms + 100),
        );
        let commit_ms = 1 << random.random_range(0..10);
        let World {
            replies, is_closed, ..
        } = run_pipeline(pieces, commit_ms, change, change_ms);
        let has_applied_write = replies.iter().any(Result::is_ok);
        let mut errors = replies.iter().filter_map(|reply| reply.as_ref().err());
        let is_resent = replies.len() < request_count || errors.any(CommandError::provokes_resend);
        assert!(
            !(has_applied_write && is_resent),
            "seed {seed}, {change:?}: {replies:?}"
        );
        assert!(
            replies.len() == request_count || is_closed,
            "seed {seed} lacks replies"
        );
        resend_count += usize::from(is_resent);
        split_count += usize::from(has_applied_write && replies.iter().any(Result::is_err));
    }
    assert!(resend_count > 1000 && split_count > 1000);
}

#[test]
fn apply_all_of_a_pipeline_whose_pieces_a_handover_can_await() {
    for piece_bytes in [6 * REQUEST_BYTES, 8 * REQUEST_BYTES + 200] {
        let pieces = (0..5).map(|index| (index * 299, piece_bytes)).collect();
        let world = run_pipeline(pieces, 2, Change::Handover { drains: true }, 10);
        assert_eq!(world.replies, vec![Ok(()); 5 * piece_bytes / REQUEST_BYTES]);
    }
}

#[test]
fn answer_small_pieces_that_end_inside_a_request_across_a_handover() {
    for change in [Change::Handover { drains: true }, Change::Shutdown] {
        let pieces = (0..20)
            .map(|index| (index * 40, 2 * REQUEST_BYTES + 50))
            .collect();
        let replies = run_pipeline(pieces, 2, change, 10).replies;
        assert_eq!(replies.len(), 41, "{change:?}");
        assert!(
            replies
                .iter()
                .all(|reply| matches!(reply, Ok(()) | Err(CommandError::NoReplicas(_))))
        );
    }
}

#[test]
fn close_a_draining_connection_whose_client_never_pauses() {
    for piece_bytes in [REQUEST_BYTES, 10 * REQUEST_BYTES] {
        let pieces = (0..2000).map(|index| (index * 10, piece_bytes)).collect();
        let world = run_pipeline(pieces, 30, Change::Shutdown, 100);
        let answered_ms = world.replies.len() * REQUEST_BYTES / piece_bytes * 10;
        assert!(
            world.is_closed && answered_ms < 7000,
            "answered for {answered_ms} ms"
        );
    }
}

#[test]
fn answer_a_pipeline_that_pauses_across_a_change_of_the_primary() {
    for drains in [false, true] {
        for change in [
            Change::Handover { drains },
            Change::Demotion { drains },
            Change::Shutdown,
        ] {
            let long_pause = [
                0,
                if change == Change::Shutdown {
                    2900
                } else {
                    4900
                },
            ];
            for piece_times in [
                &[0, 500][..],
                &long_pause,
                &[0, 700, 900, 1100],
                &[0, 700, 1400, 2100],
                &[0, 400, 1290, 2180, 2900],
            ] {
                for change_ms in [1, 100, 400] {
                    let pieces = piece_times
                        .iter()
                        .map(|&time_ms| (time_ms, 8 * REQUEST_BYTES));
                    let replies = run_pipeline(pieces.collect(), 0, change, change_ms).replies;
                    let is_resent = replies.len() < 8 * piece_times.len()
                        || (replies.iter())
                            .any(|reply| reply.as_ref().is_err_and(CommandError::provokes_resend));
                    assert!(!is_resent, "{change:?} at {change_ms}, {piece_times:?}");
                }
            }
        }
    }
}

/// Tries each length of the last pause, with and without an earlier pause.
fn assert_no_resend_after_any_pause(increment_count: usize) {
    let changes = [false, true].map(|drains| Change::Handover { drains });
    for change in changes.into_iter().chain([Change::Shutdown]) {
        for (start_ms, pause_ms) in (0..2500).flat_map(|pause_ms| [(0, pause_ms), (600, pause_ms)])
        {
            let times = [0, start_ms, start_ms + 50, start_ms + 50 + pause_ms];
            let pieces = times.map(|time_ms| (time_ms, 8 * REQUEST_BYTES)).into();
            let replies =
                run_pipeline_with_increments(pieces, increment_count, 2, change, start_ms + 1)
                    .replies;
            let mut errors = replies.iter().filter_map(|reply| reply.as_ref().err());
            assert!(
                replies.len() == 32 && !errors.any(CommandError::provokes_resend),
                "a pipeline is resent after {change:?}, with pieces at {times:?} ms"
            );
        }
    }
}

#[test]
fn provoke_no_resend_of_an_increment_after_any_pause() {
    assert_no_resend_after_any_pause(1);
}

/// A known issue: such a pipeline looks like two batches of a client that waits for its replies.
#[test]
#[should_panic(expected = "a pipeline is resent")]
fn provoke_no_resend_of_other_writes_after_any_pause() {
    assert_no_resend_after_any_pause(0);
}

#[test]
fn refuse_one_batch_of_a_client_that_sends_increments_in_a_loop() {
    // Each batch follows the withheld replies to the preceding one.
    let pieces = [0, 310, 1220].map(|time_ms| (time_ms, 8 * REQUEST_BYTES));
    let change = Change::Handover { drains: true };
    let world = run_pipeline_with_increments(pieces.into(), usize::MAX, 2, change, 1);
    assert!(world.is_closed);
    assert_eq!(
        world.replies[8..],
        vec![Err(create_refusal().prevent_resend()); 8]
    );
}

#[test]
fn send_a_client_that_has_waited_for_its_replies_to_the_next_primary() {
    // The handover withholds the replies to the first pipeline until 301 ms.
    for (change_ms, second_pipeline_ms) in [(1, 310), (100, 5100)] {
        let pieces = [0, second_pipeline_ms].map(|time_ms| (time_ms, 8 * REQUEST_BYTES));
        let world = run_pipeline(
            pieces.into(),
            2,
            Change::Handover { drains: false },
            change_ms,
        );
        assert_eq!(world.replies[8..], vec![Err(create_refusal()); 8]);
    }
}

#[test]
fn refuse_at_most_one_later_pipeline_of_a_client_that_writes_every_second() {
    let pieces = (0..10).map(|index| (index * 1000, 8 * REQUEST_BYTES));
    let world = run_pipeline(pieces.collect(), 2, Change::Handover { drains: true }, 500);
    assert!(world.is_closed && world.replies.len() == 16);
}
