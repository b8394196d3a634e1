//! Decides how much a waiting connection reads, and how long its client may leave replies unread.
//!
//! A client that sends a whole pipeline before it reads blocks while the node does not read, times
//! out, and resends writes that were applied. A client that reads while it sends must be slowed down
//! instead, but the two look alike. So a waiting connection reads at a minimum rate; at any rate if it
//! has begun to write and the client budget has capacity; beyond that while it is stalled, or once if it
//! is slow and a resend would add its increments again; and up to that budget while its client takes no replies.

use super::messages::{Action, Budget, Buffers, CloseRequest, Status};
use crate::requester::CloseReason;
use std::time::{Duration, Instant};

/// The period of the minimum rate. A waiting connection also looks for a close this often.
const RATE_INTERVAL: Duration = Duration::from_millis(250);
/// Linux wakes a blocked sender once a third of its send buffer, up to 4 MiB, is free. At this rate
/// that takes under a second.
const MIN_BYTES_PER_INTERVAL: usize = 512 << 10;
/// Limit of `ReadAheadMode::Queue`.
const MAX_QUEUED_INPUT_BYTES: usize = 16 << 20;
/// After a request has waited for this long, `ReadAheadMode::Pipeline` may take most of the budget, before
/// the 5 s timeout of redis-py. A client that streams would keep the budget full, and be evicted.
pub const STALL_TIMEOUT: Duration = Duration::from_millis(1500);
/// What a connection may read in search of a close, without read-ahead capacity. It exceeds a new
/// socket's buffer.
const MAX_BACKLOG_BYTES: usize = 256 << 10;
/// A client that takes no replies for this long may be sending its whole pipeline first. It is also the
/// output timeout of a connection that must close.
const OUTPUT_STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// Replies held for one client before its requests wait for it to read.
const MAX_OUTPUT_BYTES: usize = 64 << 20;
/// Enough for a handshake's replies. A client without the password must not hold more.
const MAX_UNAUTHENTICATED_OUTPUT_BYTES: usize = 16 << 10;
/// Pending writes, and also replies, that hold back a client's requests while the budget is low.
const LOW_BUDGET_QUEUE_BYTES: usize = 256 << 10;
/// Lets one pipelining client fill large batches, and bounds its reply queue.
const MAX_PENDING_WRITE_COUNT: usize = 8192;

#[derive(Clone, Copy, Eq, PartialEq)]
pub enum ReadAheadMode {
    /// Only while the client takes no replies.
    Suspended,
    MinimumRate,
    /// Reads are queued, and an unread one would have no arrival time.
    Queue,
    /// As much as the budget allows.
    Unlimited,
    /// More than that after `STALL_TIMEOUT`. The client would resend writes after a timeout.
    Pipeline,
    /// The same, although its requests advance.
    OverduePipeline,
}

pub struct FlowControl {
    /// The socket has returned the end of the input.
    pub has_read_all_input: bool,
    pub last_input_time: Instant,
    /// The first wait since a request last finished.
    wait_start: Option<Instant>,
    interval_end: Option<Instant>,
    /// Bytes that the socket has delivered in this interval, other than ahead.
    received_bytes: usize,
    /// Bytes by which the last interval fell short of the minimum, less those read ahead since.
    missing_bytes: usize,
    /// `read_ahead_bytes` when the connection was last overdue while the budget is low, less the bytes read
    /// ahead since. Below it the minimum rate applies, because the client would time out while the excess is
    /// executed. That allows one byte for every two executed, so the excess of any number of connections shrinks.
    overdue_limit_bytes: usize,
    output_timeout: Duration,
    /// Since when the socket has accepted no output.
    output_stall_start: Option<Instant>,
}

impl FlowControl {
    pub fn new(output_timeout: Duration, now: Instant) -> Self {
        Self {
            has_read_all_input: false,
            last_input_time: now,
            wait_start: None,
            interval_end: None,
            received_bytes: 0,
            missing_bytes: 0,
            overdue_limit_bytes: 0,
            output_timeout,
            output_stall_start: None,
        }
    }

    pub fn record_input(&mut self, byte_count: usize, is_read_ahead: bool, now: Instant) {
        self.has_read_all_input |= byte_count == 0;
        self.last_input_time = now;
        match is_read_ahead {
            true => {
                self.missing_bytes = self.missing_bytes.saturating_sub(byte_count);
                self.overdue_limit_bytes = self.overdue_limit_bytes.saturating_sub(byte_count);
            }
            false => self.received_bytes = self.received_bytes.saturating_add(byte_count),
        }
    }

    pub fn finish_request(&mut self) {
        self.wait_start = None;
    }

    pub fn record_output(&mut self, byte_count: usize, is_blocked: bool, now: Instant) {
        let stall_start = self.output_stall_start.filter(|_| byte_count == 0);
        self.output_stall_start = is_blocked.then(|| stall_start.unwrap_or(now));
    }

    pub fn is_output_blocked(&self) -> bool {
        self.output_stall_start.is_some()
    }

    /// Returns whether a read of the socket may deliver input.
    pub fn can_read(&self, status: &Status) -> bool {
        !status.is_socket_empty && !self.has_read_all_input
    }

    /// Fails if the client has taken no reply for too long. Otherwise returns when that will be.
    pub fn check_output(
        &self,
        close_request: CloseRequest,
        has_written: bool,
        now: Instant,
    ) -> Result<Option<Instant>, CloseReason> {
        let Some(stall_start) = self.output_stall_start else {
            return Ok(None);
        };
        let timeout = match (close_request, has_written) {
            (CloseRequest::None, _) | (CloseRequest::Drain, true) => self.output_timeout,
            _ => self.output_timeout.min(OUTPUT_STALL_TIMEOUT),
        };
        match now - stall_start < timeout {
            true => Ok(stall_start.checked_add(timeout)),
            false => Err(CloseReason::OutputTimeout(timeout)),
        }
    }

    /// Returns `None` if a chunk must be read now, and otherwise when to ask again.
    pub fn plan_read_ahead(
        &mut self,
        mode: ReadAheadMode,
        status: &Status,
        now: Instant,
    ) -> Option<Instant> {
        if self.interval_end.take_if(|end| now >= *end).is_some() {
            let received_bytes = std::mem::take(&mut self.received_bytes);
            self.missing_bytes = MIN_BYTES_PER_INTERVAL.saturating_sub(received_bytes);
        }
        let interval_end = *self.interval_end.get_or_insert(now + RATE_INTERVAL);
        let Status {
            buffers, budget, ..
        } = status;
        let max_bytes = match mode {
            ReadAheadMode::Suspended | ReadAheadMode::MinimumRate => 0,
            ReadAheadMode::Queue => MAX_QUEUED_INPUT_BYTES,
            ReadAheadMode::Unlimited | ReadAheadMode::Pipeline | ReadAheadMode::OverduePipeline => {
                usize::MAX
            }
        };
        let wait_duration = now - *self.wait_start.get_or_insert(now);
        let is_overdue = mode == ReadAheadMode::OverduePipeline
            || (mode == ReadAheadMode::Pipeline && wait_duration >= STALL_TIMEOUT);
        if is_overdue {
            self.overdue_limit_bytes = buffers.read_ahead_bytes;
        } else if !budget.is_low {
            self.overdue_limit_bytes = 0;
        }
        let has_capacity = !budget.is_low
            || (buffers.read_ahead_bytes < self.overdue_limit_bytes
                && budget.has_pipeline_capacity);
        let is_due = (buffers.read_ahead_bytes < max_bytes && budget.has_read_ahead_capacity)
            || (is_overdue && budget.has_pipeline_capacity)
            || (self.missing_bytes > 0 && mode != ReadAheadMode::Suspended && has_capacity)
            || (self.output_stall_start).is_some_and(|start| now >= start + OUTPUT_STALL_TIMEOUT);
        (!is_due || !self.can_read(status)).then_some(interval_end)
    }

    pub fn get_backlog_action(
        &self,
        status: &Status,
        deadline: Option<Instant>,
        now: Instant,
    ) -> Action {
        let has_capacity = status
            .budget
            .may_read_backlog(status.buffers.read_ahead_bytes, false);
        match deadline.filter(|&deadline| now < deadline && !self.has_read_all_input) {
            _ if has_capacity && self.can_read(status) => Action::ReadAhead,
            None => Action::Proceed,
            deadline => Action::Sleep { deadline },
        }
    }
}

impl Budget {
    /// Returns whether a connection may read on in search of a close.
    pub fn may_read_backlog(&self, read_ahead_bytes: usize, uses_tls: bool) -> bool {
        // Unlike a FIN, the end of a TLS stream is visible only once it has been read.
        let is_exhausted = if uses_tls {
            self.is_nearly_full
        } else {
            self.is_low
        };
        self.has_read_ahead_capacity || (read_ahead_bytes < MAX_BACKLOG_BYTES && !is_exhausted)
    }
}

/// With a low budget, a connection accumulates whichever is smaller: requests or replies.
pub fn has_reply_capacity(
    buffers: &Buffers,
    is_authenticated: bool,
    is_budget_low: impl FnOnce() -> bool,
) -> bool {
    let max_bytes = match is_authenticated {
        true => MAX_OUTPUT_BYTES,
        false => MAX_UNAUTHENTICATED_OUTPUT_BYTES,
    };
    let input_bytes = buffers.input_bytes + buffers.read_ahead_bytes;
    let is_small = buffers.pending_write_bytes <= LOW_BUDGET_QUEUE_BYTES
        && buffers.reply_bytes <= input_bytes.max(LOW_BUDGET_QUEUE_BYTES);
    (!buffers.has_unsent_replies || buffers.reply_bytes < max_bytes)
        && buffers.pending_write_count < MAX_PENDING_WRITE_COUNT
        && (is_small || !is_budget_low())
}
