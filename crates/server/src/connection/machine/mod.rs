//! The state of one client connection, without I/O and without a clock.
//!
//! The driver reports each [`Event`]. While it waits, it asks for the next [`Action`] and performs it.
//! Nodes and routers share this machine, and it alone holds the rules that keep a stock client from
//! resending an applied write:
//!
//! | A client resends after | Rule | Module |
//! |---|---|---|
//! | `READONLY` or `LOADING` | No pipeline has both such an error and an applied write | `pipeline` |
//! | A close | A handover or a drain falls between pipelines | `pipeline` |
//! | A close, without its `WATCH` | A drain waits for the `EXEC` | this one |
//! | A close or a reset | An evicted or closing connection delivers its replies first | `closing` |
//! | A timeout for sending | A waiting connection reads ahead | `flow_control` |
//! | A timeout for a reply | The first copy is not started late | `late_writes` |

mod arrival_times;
mod closing;
mod flow_control;
mod late_writes;
mod messages;
mod pipeline;
mod shortage;
#[cfg(test)]
mod tests;

pub use late_writes::{SocketStatus, WriteDecision};
pub use messages::{Action, Budget, Buffers, CloseRequest, Event, Status, Wait};

use crate::clients::Registration;
use crate::requester::{CloseReason, WaitReason};
use crate::write_order::{RecentWrites, WriteScope};
use arrival_times::ArrivalTimes;
use closing::Closing;
use flow_control::FlowControl;
use late_writes::LateWriteCheck;
use pipeline::{DRAIN_TIMEOUT, Pipeline};
use shortage::Shortage;
use std::time::{Duration, Instant};
use vecgraft_model::CommandError;

/// Time that a client has for the TLS handshake, and for authenticating.
pub const AUTHENTICATION_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a read that is queued, or delays others, outlasts the input of its connection.
const CONTENDED_READ_TIMEOUT: Duration = Duration::from_millis(250);
/// The same for a blocked command.
const BLOCKED_COMMAND_TIMEOUT: Duration = Duration::from_millis(500);
/// The same for a running read that delays no other.
const RUNNING_READ_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a drain waits for the end of a `WATCH`, unless the process shuts down.
const WATCH_TIMEOUT: Duration = Duration::from_secs(10);

pub struct MachineConfig {
    pub client_id: u64,
    /// Precedes the establishment of the connection.
    pub establishment_bound: Instant,
    /// `RecentWrites` has the writes of all clients of the cluster.
    pub knows_all_writes: bool,
    pub requires_password: bool,
    pub output_timeout: Duration,
}

pub struct ConnectionMachine {
    /// Set until the client has authenticated.
    authentication_deadline: Option<Instant>,
    /// Set once the connection executes no further request.
    closing: Option<Closing>,
    pipeline: Pipeline,
    flow: FlowControl,
    late_writes: LateWriteCheck,
    arrival_times: ArrivalTimes,
    shortage: Shortage,
    last_acknowledgement_time: Option<Instant>,
    /// When the current request first waited in a way that the end of the input cancels.
    request_wait_start: Option<Instant>,
    /// False for a client that resends only the commands without a reply.
    resends_pipelines: bool,
    /// The connection has watched keys. ioredis would send its transaction without them after a close.
    is_watching: bool,
    /// When a drain stops waiting for the end of a `WATCH`, and whether that time has passed.
    watch_deadline: Option<(Instant, bool)>,
}

impl ConnectionMachine {
    /// `now` precedes the first read of the socket.
    pub fn new(config: MachineConfig, now: Instant) -> Self {
        Self {
            authentication_deadline: (config.requires_password)
                .then(|| now + AUTHENTICATION_TIMEOUT),
            closing: None,
            pipeline: Pipeline::default(),
            flow: FlowControl::new(config.output_timeout, now),
            late_writes: LateWriteCheck::new(
                config.client_id,
                config.knows_all_writes,
                config.establishment_bound,
                now,
            ),
            arrival_times: ArrivalTimes::new(now),
            shortage: Shortage::default(),
            last_acknowledgement_time: None,
            request_wait_start: None,
            resends_pipelines: true,
            is_watching: false,
            watch_deadline: None,
        }
    }

    #[inline]
    pub fn handle_event(&mut self, event: Event, now: Instant) {
        match event {
            Event::InputRead {
                byte_count,
                buffered_bytes,
                is_read_ahead,
            } => {
                self.flow.record_input(byte_count, is_read_ahead, now);
                self.late_writes.record_input(byte_count, now);
                self.pipeline.record_input(byte_count, now);
                if byte_count > 0 {
                    self.arrival_times
                        .record_input(byte_count, buffered_bytes, now);
                }
            }
            Event::SocketEmpty {
                has_unexecuted_input,
            } => {
                self.late_writes
                    .record_empty_socket(has_unexecuted_input, now);
            }
            Event::PeerClosed => self.late_writes.record_end_of_input(),
            Event::InputParsed {
                byte_count,
                request_count,
                ends_inside_request,
            } => {
                self.pipeline
                    .record_requests(byte_count, request_count, ends_inside_request, now);
            }
            Event::OutputSent {
                byte_count,
                is_blocked,
            } => self.flow.record_output(byte_count, is_blocked, now),
            Event::Authenticated => self.authentication_deadline = None,
            Event::Deauthenticated => {
                (self.authentication_deadline).get_or_insert(now + AUTHENTICATION_TIMEOUT);
            }
            Event::WritePermitAcquired => self.pipeline.record_write_permit(),
            Event::IncrementSubmitted => self.pipeline.record_increment(now),
            Event::WriteFinished(Ok(())) => {
                self.last_acknowledgement_time = Some(now);
                self.pipeline
                    .record_applied_write(self.resends_pipelines, now);
            }
            Event::WriteFinished(Err(CommandError::Timeout(_))) => self
                .pipeline
                .record_applied_write(self.resends_pipelines, now),
            Event::WriteFinished(Err(error)) | Event::WriteRefused(error) => {
                self.pipeline.record_refusal(error, now);
            }
            Event::HandoverRequested => self.pipeline = Pipeline::default(),
            Event::Evicted => self.closing = Some(Closing::start_eviction(now)),
            Event::CloseStarted { is_error } => self.closing = Some(Closing::Flushing { is_error }),
            Event::OutputClosed => {
                let Some(Closing::Flushing { is_error }) = self.closing else {
                    panic!("OutputClosed must follow CloseStarted");
                };
                self.closing = Some(Closing::start_linger(is_error, now));
            }
        }
    }

    /// An error ends the wait, and the connection then closes.
    pub fn get_next_action(
        &mut self,
        wait: Wait,
        status: &Status,
        now: Instant,
    ) -> Result<Action, CloseReason> {
        if self
            .authentication_deadline
            .is_some_and(|deadline| now >= deadline)
        {
            return Err(CloseReason::AuthenticationTimeout(AUTHENTICATION_TIMEOUT));
        }
        let watch_deadline = self.check_watch(status, now);
        let has_written = self.has_written(&status.buffers);
        let output_deadline = self
            .flow
            .check_output(status.close_request, has_written, now)?;
        let action = match &mut self.closing {
            Some(closing) => {
                if status.buffers.pending_write_count == 0 {
                    self.pipeline.release_write_permit();
                }
                closing.get_next_action(status, &self.flow, self.last_acknowledgement_time, now)
            }
            None => self.get_serving_action(wait, status, now)?,
        };
        let Action::Sleep { deadline } = action else {
            return Ok(action);
        };
        let deadlines = [
            deadline,
            output_deadline,
            watch_deadline,
            self.authentication_deadline,
            self.shortage.take_retry_time(),
        ];
        Ok(Action::Sleep {
            deadline: deadlines.into_iter().flatten().min(),
        })
    }

    /// Returns until when a drain waits for the end of a `WATCH`, if it does.
    fn check_watch(&mut self, status: &Status, now: Instant) -> Option<Instant> {
        if !self.is_watching || status.close_request != CloseRequest::Drain {
            return None;
        }
        let latest_deadline = now
            + if status.is_shutting_down {
                DRAIN_TIMEOUT
            } else {
                WATCH_TIMEOUT
            };
        let deadline =
            (self.watch_deadline).map_or(latest_deadline, |(time, _)| time.min(latest_deadline));
        self.watch_deadline = Some((deadline, now >= deadline));
        (now < deadline).then_some(deadline)
    }

    fn get_serving_action(
        &mut self,
        wait: Wait,
        status: &Status,
        now: Instant,
    ) -> Result<Action, CloseReason> {
        let mut deadline = None;
        match wait {
            Wait::Input => {
                let action = self.pipeline.get_input_action(status, &self.flow, now)?;
                return match self.must_close(status.close_request) {
                    true => Err(CloseReason::CloseRequested),
                    false => Ok(action),
                };
            }
            Wait::Backlog { deadline } => {
                return Ok(self.flow.get_backlog_action(status, deadline, now));
            }
            Wait::Request(reason) => deadline = self.check_request_wait(reason, status, now)?,
            Wait::ReplyCapacity => {
                if self.has_reply_capacity(&status.buffers, || status.budget.is_low) {
                    self.arrival_times.record_output_wait_end(now);
                    return Ok(Action::Proceed);
                }
            }
            Wait::Yield => {}
            Wait::Close => panic!("Wait::Close must follow CloseStarted"),
        }
        if self.is_authenticated() {
            let mode = self.pipeline.choose_read_ahead(wait, status.budget, now);
            match self.flow.plan_read_ahead(mode, status, now) {
                None => return Ok(Action::ReadAhead),
                Some(time) => deadline = Some(deadline.map_or(time, |deadline| time.min(deadline))),
            }
        }
        Ok(match wait {
            Wait::Yield => Action::Proceed,
            _ => Action::Sleep { deadline },
        })
    }

    /// Fails if the request is cancelled. Otherwise returns when it will be, if that is known.
    fn check_request_wait(
        &mut self,
        reason: WaitReason,
        status: &Status,
        now: Instant,
    ) -> Result<Option<Instant>, CloseReason> {
        self.pipeline.has_waited_for_data |= reason == WaitReason::Data;
        let (timeout, is_running) = match reason {
            WaitReason::Data | WaitReason::Other => return Ok(None),
            WaitReason::Queue => (CONTENDED_READ_TIMEOUT, false),
            WaitReason::Blocked => (BLOCKED_COMMAND_TIMEOUT, false),
            WaitReason::Execution { is_contended: true } => (CONTENDED_READ_TIMEOUT, true),
            WaitReason::Execution {
                is_contended: false,
            } => (RUNNING_READ_TIMEOUT, true),
        };
        let deadline = *self.request_wait_start.get_or_insert(now) + timeout;
        let close_reason = if self.late_writes.has_input_ended() {
            CloseReason::EndOfInput
        } else if !is_running && self.must_close(status.close_request) {
            CloseReason::CloseRequested
        } else {
            return Ok(None);
        };
        match now < deadline {
            true => Ok(Some(deadline)),
            false => Err(close_reason),
        }
    }

    /// Returns the error for a write that the client is going to resend anyway. The connection must hold
    /// a write permit, and have reported `Event::PeerClosed` if `is_write_late`.
    pub fn admit_write(
        &mut self,
        accepts_writes: bool,
        close_request: CloseRequest,
        now: Instant,
    ) -> Result<Option<CommandError>, CloseReason> {
        assert!(self.holds_write_permit(), "a write needs a write permit");
        if self.is_write_late() && self.late_writes.has_input_ended() {
            return Err(CloseReason::EndOfInput);
        }
        if self.is_write_late() && self.must_close(close_request) {
            return Err(CloseReason::CloseRequested);
        }
        self.pipeline.check_refusal(accepts_writes, now)
    }

    /// Returns whether a request that is no write may get `error` although that provokes a resend.
    pub fn admit_read_error(
        &mut self,
        error: &CommandError,
        accepts_writes: bool,
        now: Instant,
    ) -> bool {
        if !accepts_writes {
            self.pipeline.record_refusal(error, now);
        }
        !accepts_writes && self.may_provoke_resend()
    }

    /// Call it when a request that may have waited has its reply.
    pub fn finish_request(&mut self) {
        self.request_wait_start = None;
        self.flow.finish_request();
    }

    pub fn set_resends_pipelines(&mut self, resends_pipelines: bool) {
        self.resends_pipelines = resends_pipelines;
    }

    /// Call it after each request.
    pub fn set_watching(&mut self, is_watching: bool) {
        self.is_watching = is_watching;
    }

    /// Decides on an admitted write. See [`LateWriteCheck::decide_write`].
    pub fn decide_write<Error>(
        &mut self,
        writes: &mut RecentWrites,
        scope: &WriteScope,
        now: Instant,
        read_status: impl FnOnce() -> Result<SocketStatus, Error>,
    ) -> Result<WriteDecision, Error> {
        self.late_writes.decide_write(writes, scope, now, || {
            let mut status = read_status()?;
            status.may_read_ahead &= !self.pipeline.has_last_input();
            Ok(status)
        })
    }

    /// Returns whether a reservation has succeeded, or `None` while it waits. See [`Shortage::advance_reservation`].
    pub fn advance_reservation(
        &mut self,
        registration: &mut Registration,
        byte_count: usize,
        fits_process: bool,
        now: Instant,
    ) -> Option<bool> {
        let result = self
            .shortage
            .advance_reservation(registration, byte_count, fits_process, now);
        self.pipeline.has_waited_for_data |= result.is_none();
        result
    }

    /// Returns whether a request of this pipeline has waited for so long that its client may have timed out.
    pub fn is_write_late(&self) -> bool {
        self.pipeline.has_waited_for_data
    }

    /// Returns whether the client may get an error after which it resends its whole pipeline.
    pub fn may_provoke_resend(&self) -> bool {
        !self.pipeline.has_applied_write()
    }

    /// Returns whether the connection must close before it starts another request.
    pub fn must_close(&self, close_request: CloseRequest) -> bool {
        let awaits_exec = self.is_watching
            && close_request == CloseRequest::Drain
            && !matches!(self.watch_deadline, Some((_, true)));
        !awaits_exec && self.pipeline.must_close(close_request)
    }

    /// The driver drops its permit once this is false.
    pub fn holds_write_permit(&self) -> bool {
        self.pipeline.holds_write_permit()
    }

    /// While this is false, the driver neither encodes nor sends replies.
    pub fn sends_replies(&self) -> bool {
        match self.closing {
            Some(closing) => !matches!(closing, Closing::Lingering { .. }),
            None => !self.pipeline.is_collecting_input(),
        }
    }

    pub fn has_input_ended(&self) -> bool {
        self.late_writes.has_input_ended()
    }

    pub fn is_authenticated(&self) -> bool {
        self.authentication_deadline.is_none()
    }

    /// Returns whether the client may resend writes that were applied, if its connection is lost.
    pub fn has_written(&self, buffers: &Buffers) -> bool {
        self.last_acknowledgement_time.is_some() || buffers.pending_write_count > 0
    }

    pub fn has_reply_capacity(
        &self,
        buffers: &Buffers,
        is_budget_low: impl FnOnce() -> bool,
    ) -> bool {
        flow_control::has_reply_capacity(buffers, self.is_authenticated(), is_budget_low)
    }

    /// Returns whether an evicted connection may go on to send the replies that it holds.
    pub fn may_outlast_eviction(&self, buffers: &Buffers, exceeds_budget: bool) -> bool {
        self.closing.is_some()
            && closing::may_keep_replies(buffers, self.has_written(buffers), exceeds_budget)
    }

    pub fn get_conflict_start(&self) -> Instant {
        self.late_writes.get_conflict_start()
    }

    pub fn get_arrival_times(&self) -> &ArrivalTimes {
        &self.arrival_times
    }
}
