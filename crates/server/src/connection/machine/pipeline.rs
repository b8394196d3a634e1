//! Finds where a client's pipeline ends, and keeps its outcome uniform.
//!
//! RESP does not mark pipelines. A small one arrives at once, and a large one in pieces with pauses.
//! So a pipeline lasts until the connection has neither input nor pending writes, and no piece has
//! arrived within `PIECE_TIMEOUT`. If it has applied a write, it is then only paused: a handover does not
//! wait for it, but input within `PAUSE_TIMEOUT` counts as its rest. That may be a new pipeline, so it
//! pauses again only after another applied write, and until then lasts for `RESUMED_PIECE_TIMEOUT` without a piece.
//!
//! Invariant: a pipeline with an applied write gets no error that provokes a resend, and one that has
//! got such an error submits no further write.

use super::flow_control::{FlowControl, ReadAheadMode, STALL_TIMEOUT};
use super::messages::{Action, Budget, CloseRequest, Status, Wait};
use crate::requester::{CloseReason, WaitReason};
use std::time::{Duration, Instant};
use vecgraft_model::CommandError;

/// Several requests that arrive together are a piece of a pipeline if the last is incomplete, or if
/// they have this size. redis-py sends the smallest pieces.
const MIN_PIECE_BYTES: usize = 6000;
/// The longest pause between two pieces that a handover waits for.
pub const PIECE_TIMEOUT: Duration = Duration::from_millis(300);
/// The longest pause between two pieces, such as a garbage collection in the client. After a longer stall
/// of the network, redis-py has timed out.
const PAUSE_TIMEOUT: Duration = Duration::from_secs(5);
/// The longest further pause of a pipeline that has resumed. It covers three retransmissions of a segment.
/// Refusals are withheld for this long, so a client that waits for them is not taken for one that pauses.
const RESUMED_PIECE_TIMEOUT: Duration = Duration::from_millis(900);
/// A client that was silent while it got no replies, and sends this soon after them, has probably waited for them.
/// It can also have paused, so this does not apply to a pipeline whose resend would add its increments again.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(50);
/// Any other client that gets no replies and sends nothing for this long has sent all.
pub const INPUT_IDLE_TIMEOUT: Duration = Duration::from_millis(20);
/// The longest pause inside a request that is being dropped.
pub const DISCARDED_REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// A connection that must close answers further pieces for this long.
pub const DRAIN_TIMEOUT: Duration = Duration::from_secs(3);
/// Cuts the last input of a client that sends without a pause, whatever replies it gets.
const LAST_INPUT_TIMEOUT: Duration = Duration::from_millis(100);
/// The same if it sends pieces. It leaves time to execute them before a handover stops waiting.
const LAST_PIECE_TIMEOUT: Duration = Duration::from_millis(1500);
/// A node that accepts writes refuses the rest of a refused pipeline for this long, and then closes.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
enum Outcome {
    #[default]
    Undecided,
    /// A write has, or may have, taken effect.
    Applied,
    /// The client resends the pipeline after `error`, so later writes get it too until `deadline`.
    Refused {
        error: CommandError,
        deadline: Instant,
    },
}

/// A handover waits while any connection holds a write permit.
#[derive(Clone, Copy, Default, PartialEq)]
enum PermitState {
    #[default]
    Released,
    Held,
    /// A handover or a close waits, or a resumed pipeline is refused. The connection reads the rest of the
    /// pipeline, and sends no replies, which would make the client send more.
    Collecting {
        start_time: Instant,
        idle_timeout: Duration,
    },
    /// The connection executes its last input. `is_cut` if the client was still sending.
    Finishing {
        is_cut: bool,
        has_withheld_replies: bool,
    },
}

impl PermitState {
    fn start_collection(now: Instant) -> Self {
        Self::Collecting {
            start_time: now,
            idle_timeout: INPUT_IDLE_TIMEOUT,
        }
    }
}

/// The client has either sent all, or pauses.
#[derive(Clone, Copy)]
struct Pause {
    /// Input by this time begins a new pipeline.
    response_deadline: Option<Instant>,
}

#[derive(Default)]
pub struct Pipeline {
    outcome: Outcome,
    permit: PermitState,
    /// When the last piece arrived.
    piece_time: Option<Instant>,
    /// No write has been applied since the end of a pause.
    is_resumed: bool,
    /// A write of the input that is being executed was refused since.
    has_late_refusal: bool,
    pause: Option<Pause>,
    /// The end of the current pause, or of the next.
    pause_deadline: Option<Instant>,
    drain_deadline: Option<Instant>,
    /// A request has waited for an index, a holder, a position or a reservation.
    pub has_waited_for_data: bool,
    /// It has submitted a write that a resend would add again.
    has_increment: bool,
    /// When it submitted the first of those since its last pause.
    increment_time: Option<Instant>,
    /// It has filled the budget since, so its client streams, or cannot be saved from a timeout.
    has_filled_budget: bool,
}

impl Pipeline {
    pub fn record_input(&mut self, byte_count: usize, now: Instant) {
        match self.pause.take() {
            Some(pause) if Some(now) <= pause.response_deadline => *self = Self::default(),
            Some(_) => (self.pause_deadline, self.is_resumed) = (None, true),
            None => self.pause_deadline = self.pause_deadline.map(|_| now + PAUSE_TIMEOUT),
        }
        if self.is_collecting_input() && byte_count >= MIN_PIECE_BYTES {
            self.piece_time = Some(now);
        }
    }

    pub fn record_requests(
        &mut self,
        byte_count: usize,
        request_count: usize,
        ends_inside_request: bool,
        now: Instant,
    ) {
        if (request_count > 1 && byte_count >= MIN_PIECE_BYTES)
            || (request_count > 0 && ends_inside_request)
        {
            self.piece_time = Some(now);
        }
        if std::mem::take(&mut self.has_late_refusal) && self.permit == PermitState::Held {
            self.permit = PermitState::start_collection(now);
        }
    }

    pub fn record_write_permit(&mut self) {
        assert!(
            !self.holds_write_permit(),
            "a connection holds one write permit"
        );
        self.permit = PermitState::Held;
    }

    pub fn release_write_permit(&mut self) {
        self.permit = PermitState::Released;
    }

    /// The errors of later writes that were refused meanwhile have not been encoded yet.
    pub fn record_applied_write(&mut self, may_pause: bool, now: Instant) {
        (self.outcome, self.is_resumed) = (Outcome::Applied, false);
        self.pause_deadline = may_pause.then(|| now + PAUSE_TIMEOUT);
    }

    pub fn record_increment(&mut self, now: Instant) {
        self.has_increment = true;
        self.increment_time.get_or_insert(now);
    }

    pub fn record_refusal(&mut self, error: &CommandError, now: Instant) {
        self.has_late_refusal |= error.provokes_resend() && self.is_resumed;
        if error.provokes_resend() && matches!(self.outcome, Outcome::Undecided) {
            let (error, deadline) = (error.clone(), now + REFUSAL_TIMEOUT);
            self.outcome = Outcome::Refused { error, deadline };
        }
    }

    /// Fails if the client never pauses although the node `accepts_writes`: only a new connection then
    /// starts a new pipeline.
    pub fn check_refusal(
        &mut self,
        accepts_writes: bool,
        now: Instant,
    ) -> Result<Option<CommandError>, CloseReason> {
        let Outcome::Refused { error, deadline } = &mut self.outcome else {
            return Ok(None);
        };
        if !accepts_writes {
            *deadline = now + REFUSAL_TIMEOUT;
        }
        match now < *deadline {
            true => Ok(Some(error.clone())),
            false => Err(CloseReason::CloseRequested),
        }
    }

    pub fn has_applied_write(&self) -> bool {
        matches!(self.outcome, Outcome::Applied)
    }

    pub fn holds_write_permit(&self) -> bool {
        !matches!(self.permit, PermitState::Released)
    }

    pub fn is_collecting_input(&self) -> bool {
        matches!(self.permit, PermitState::Collecting { .. })
    }

    pub fn has_last_input(&self) -> bool {
        matches!(self.permit, PermitState::Finishing { .. })
    }

    pub fn must_close(&self, close_request: CloseRequest) -> bool {
        match close_request {
            CloseRequest::None => false,
            CloseRequest::Drain => !self.holds_write_permit() && !self.has_applied_write(),
            CloseRequest::Immediate => true,
        }
    }

    pub fn choose_read_ahead(&mut self, wait: Wait, budget: Budget, now: Instant) -> ReadAheadMode {
        let is_overdue = (self.increment_time).is_some_and(|time| now >= time + STALL_TIMEOUT);
        self.has_filled_budget |= is_overdue && !budget.has_pipeline_capacity;
        match wait {
            _ if self.has_last_input() => ReadAheadMode::Suspended,
            _ if is_overdue && !self.has_filled_budget => ReadAheadMode::OverduePipeline,
            _ if self.holds_write_permit() => ReadAheadMode::Pipeline,
            _ if self.has_waited_for_data => ReadAheadMode::Unlimited,
            Wait::Yield | Wait::Request(WaitReason::Queue | WaitReason::Execution { .. }) => {
                ReadAheadMode::Queue
            }
            _ => ReadAheadMode::MinimumRate,
        }
    }

    pub fn get_input_action(
        &mut self,
        status: &Status,
        flow: &FlowControl,
        now: Instant,
    ) -> Result<Action, CloseReason> {
        if status.close_request == CloseRequest::Immediate {
            return Err(CloseReason::CloseRequested);
        }
        if status.buffers.is_discarding_request {
            self.piece_time = Some(flow.last_input_time);
        }
        if let Some(action) = self.advance_handover(status, flow, now) {
            return Ok(action);
        }
        if flow.has_read_all_input && status.buffers.read_ahead_bytes == 0 {
            return Err(CloseReason::EndOfInput);
        }
        Ok(
            match status.is_socket_empty && status.buffers.read_ahead_bytes == 0 {
                true => Action::Sleep {
                    deadline: self.check_end(status, flow, now)?,
                },
                false => Action::Receive,
            },
        )
    }

    /// Ends the pipeline of a connection without input, or returns when to check again.
    fn check_end(
        &mut self,
        status: &Status,
        flow: &FlowControl,
        now: Instant,
    ) -> Result<Option<Instant>, CloseReason> {
        let buffers = &status.buffers;
        if buffers.is_discarding_request && !status.is_shutting_down {
            let deadline = flow.last_input_time + DISCARDED_REQUEST_TIMEOUT;
            return (now < deadline)
                .then_some(Some(deadline))
                .ok_or(CloseReason::CloseRequested);
        }
        if buffers.pending_write_count > 0 || (buffers.input_bytes > 0 && !status.is_shutting_down)
        {
            return Ok(None);
        }
        if self.get_piece_deadline(status) <= Some(now) {
            self.pause_or_end(status, None, now);
        } else if self.has_drain_timed_out(status, now) {
            *self = Self::default();
        }
        let has_state = self.holds_write_permit()
            || self.has_waited_for_data
            || !matches!(self.outcome, Outcome::Undecided);
        let pause_deadline = self.pause.and(self.pause_deadline);
        Ok(pause_deadline.or(self.get_piece_deadline(status).filter(|_| has_state)))
    }

    fn get_piece_timeout(&self, status: &Status) -> Duration {
        match self.is_resumed && !status.is_handover_pending {
            true => RESUMED_PIECE_TIMEOUT,
            false => PIECE_TIMEOUT,
        }
    }

    /// Returns until when a further piece is expected.
    fn get_piece_deadline(&self, status: &Status) -> Option<Instant> {
        Some(self.piece_time? + self.get_piece_timeout(status))
    }

    /// Call it when all input has been answered.
    fn pause_or_end(&mut self, status: &Status, response_deadline: Option<Instant>, now: Instant) {
        let pause = (self.pause).or(self.piece_time.map(|_| Pause { response_deadline }));
        if status.is_shutting_down && status.close_request == CloseRequest::Drain {
            let drain_deadline = *self.drain_deadline.get_or_insert(now + DRAIN_TIMEOUT);
            self.pause_deadline = self.pause_deadline.min(Some(drain_deadline));
        }
        *self = match pause.is_some() && Some(now) < self.pause_deadline {
            true => Self {
                outcome: Outcome::Applied,
                pause,
                pause_deadline: self.pause_deadline,
                drain_deadline: self.drain_deadline,
                has_increment: self.has_increment,
                ..Self::default()
            },
            false => Self::default(),
        };
    }

    fn has_drain_timed_out(&mut self, status: &Status, now: Instant) -> bool {
        status.close_request == CloseRequest::Drain
            && now > *self.drain_deadline.get_or_insert(now + DRAIN_TIMEOUT)
    }

    /// Moves toward the release of the write permit while a handover or a close waits for it. Returns
    /// `None` if the connection may receive input.
    fn advance_handover(
        &mut self,
        status: &Status,
        flow: &FlowControl,
        now: Instant,
    ) -> Option<Action> {
        let (buffers, is_draining) = (&status.buffers, status.close_request == CloseRequest::Drain);
        let has_pending_writes = buffers.pending_write_count > 0;
        if self.permit == PermitState::Held && (is_draining || status.is_handover_pending) {
            self.permit = match has_pending_writes || self.has_applied_write() {
                true => PermitState::start_collection(now),
                false => PermitState::Released,
            };
        }
        if let Some(action) = self.collect_last_input(status, flow, now) {
            return Some(action);
        }
        let (
            PermitState::Finishing {
                is_cut,
                has_withheld_replies,
            },
            0,
        ) = (self.permit, buffers.read_ahead_bytes)
        else {
            return None;
        };
        if has_pending_writes {
            return Some(Action::Sleep { deadline: None });
        }
        let is_incomplete = is_cut || buffers.input_bytes > 0 || buffers.is_discarding_request;
        if self.has_drain_timed_out(status, now) {
            *self = Self::default();
        } else if is_incomplete {
            // The handover proceeds, but the rest still belongs to the applied writes.
            self.release_write_permit();
        } else {
            let response_deadline =
                (has_withheld_replies && !self.has_increment).then(|| now + RESPONSE_TIMEOUT);
            self.pause_or_end(status, response_deadline, now);
        }
        None
    }

    fn collect_last_input(
        &mut self,
        status: &Status,
        flow: &FlowControl,
        now: Instant,
    ) -> Option<Action> {
        let (piece_timeout, piece_deadline) = (
            self.get_piece_timeout(status),
            self.get_piece_deadline(status),
        );
        let PermitState::Collecting {
            start_time,
            idle_timeout,
        } = &mut self.permit
        else {
            return None;
        };
        let progress_time = flow.last_input_time.max(*start_time);
        let mut timeout = LAST_INPUT_TIMEOUT;
        if piece_deadline > Some(progress_time) {
            (*idle_timeout, timeout) = (piece_timeout, LAST_PIECE_TIMEOUT);
        }
        let deadline = progress_time + *idle_timeout;
        let is_complete = flow.has_read_all_input || (status.is_socket_empty && now >= deadline);
        let lacks_budget = status.budget.is_low && !status.budget.has_read_ahead_capacity;
        if is_complete || lacks_budget || progress_time > *start_time + timeout {
            self.permit = PermitState::Finishing {
                is_cut: !is_complete,
                has_withheld_replies: status.buffers.pending_write_count > 0
                    || status.buffers.read_ahead_bytes > 0,
            };
            return None;
        }
        Some(match status.is_socket_empty {
            true => Action::Sleep {
                deadline: Some(deadline),
            },
            false => Action::ReadAhead,
        })
    }
}
