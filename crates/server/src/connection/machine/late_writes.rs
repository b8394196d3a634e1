//! Keeps a write whose client has timed out from overwriting that client's later one.
//!
//! A client that times out closes its connection and writes again on another, which looks like a
//! half-close beside an unrelated writer. So a write is refused if the connection's input has ended,
//! and another connection has written one of its keys since the write can have arrived.
//!
//! Invariant: the decision, the socket's status and the submission share one hold of the lock on
//! `RecentWrites`. The later write follows the close, so it either follows this one or is seen with it.

use crate::write_order::{RecentWrites, WriteScope};
use std::time::{Duration, Instant};

/// Input of this size may have closed the receive window, which keeps the FIN at the client.
const MIN_BACKLOG_BYTES: usize = 32 << 10;
/// The rest of a backlog is awaited if the socket has not been empty for this long.
const MIN_BACKLOG_AGE: Duration = Duration::from_millis(50);
/// The longest wait for the rest of a backlog.
const BACKLOG_TIMEOUT: Duration = Duration::from_millis(100);
/// A backlog has ended after two round trips and this time without input.
const BACKLOG_IDLE_TIMEOUT: Duration = Duration::from_millis(5);
/// This much unread input is read whatever the client budget, because it may be only a TLS alert.
const MAX_ALERT_BYTES: usize = 256;

/// What the kernel and TLS know of the input now.
#[derive(Clone, Copy, Debug, Default)]
pub struct SocketStatus {
    /// A FIN or a reset has arrived, or the alert that ends TLS has been read.
    pub has_ended: bool,
    pub unread_bytes: usize,
    pub uses_tls: bool,
    pub round_trip_time: Duration,
    /// The client budget has capacity for more input.
    pub may_read_ahead: bool,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum WriteDecision {
    /// The write is recorded. The caller submits it before it releases the lock.
    Submit,
    /// Another connection has written one of its keys.
    RefuseConflict,
    /// Other connections have written more keys than `RecentWrites` holds.
    RefuseUnknownConflict,
    /// Unread input may precede a close. The caller reads it, waits until `deadline` if there is one, and
    /// asks again.
    ReadAhead { deadline: Option<Instant> },
}

pub struct LateWriteCheck {
    writer_id: u64,
    /// False on a router. The primary then repeats the check, and needs to know of every close.
    knows_all_writes: bool,
    /// Precedes the arrival of every request that has not been executed.
    conflict_start: Instant,
    /// The close had not arrived by this time, so no earlier write has followed it.
    open_time: Instant,
    has_input_ended: bool,
    /// The start of the first read since all input was last executed.
    first_read_time: Option<Instant>,
    /// Set until the first input, which TLS may have taken from the socket during its handshake.
    handshake_start: Option<Instant>,
    /// When the socket was last found empty, and the bytes read since.
    empty_time: Instant,
    backlog_bytes: usize,
    last_input_time: Instant,
    backlog_deadline: Instant,
}

impl LateWriteCheck {
    /// `establishment_bound` precedes the establishment of the connection, and `now` its first read.
    pub fn new(
        writer_id: u64,
        knows_all_writes: bool,
        establishment_bound: Instant,
        now: Instant,
    ) -> Self {
        Self {
            writer_id,
            knows_all_writes,
            conflict_start: establishment_bound,
            open_time: establishment_bound,
            has_input_ended: false,
            first_read_time: None,
            handshake_start: Some(now),
            empty_time: establishment_bound,
            backlog_bytes: 0,
            last_input_time: now,
            backlog_deadline: now,
        }
    }

    pub fn get_conflict_start(&self) -> Instant {
        self.conflict_start
    }

    pub fn has_input_ended(&self) -> bool {
        self.has_input_ended
    }

    pub fn record_end_of_input(&mut self) {
        self.has_input_ended = true;
    }

    /// `read_time` precedes the read, and a `byte_count` of 0 is the end of the input.
    pub fn record_input(&mut self, byte_count: usize, read_time: Instant) {
        let earliest_read_time = self.handshake_start.take().unwrap_or(read_time);
        self.first_read_time.get_or_insert(earliest_read_time);
        self.has_input_ended |= byte_count == 0;
        self.last_input_time = read_time;
        self.backlog_bytes += byte_count;
        self.detect_backlog(0, read_time);
    }

    pub fn record_empty_socket(&mut self, has_buffered_input: bool, now: Instant) {
        // Without a read since the last call, the event loop may only repeat a stale readiness.
        if self.backlog_bytes > 0 {
            self.detect_backlog(0, now);
            (self.empty_time, self.backlog_bytes) = (self.last_input_time, 0);
        }
        if let Some(read_time) = self.first_read_time.take_if(|_| !has_buffered_input) {
            self.conflict_start = read_time;
            self.open_time = self.open_time.max(read_time);
        }
    }

    /// Decides on a write of `scope`. The caller reads `now` after it has locked `writes`.
    /// `read_status` is called only if a write may have followed the close.
    pub fn decide_write<Error>(
        &mut self,
        writes: &mut RecentWrites,
        scope: &WriteScope,
        now: Instant,
        read_status: impl FnOnce() -> Result<SocketStatus, Error>,
    ) -> Result<WriteDecision, Error> {
        let writer_id = self.writer_id;
        if !self.has_input_ended
            && (!self.knows_all_writes
                || writes.has_conflict(scope, writer_id, self.open_time)
                || writes.may_purge_write(writer_id, self.open_time))
        {
            let status = read_status()?;
            if status.has_ended {
                self.has_input_ended = true;
            } else if let Some(decision) = self.find_hidden_close(status, now) {
                return Ok(decision);
            } else {
                self.open_time = now;
            }
        }
        if self.has_input_ended {
            if writes.has_purged_write(writer_id, self.open_time) {
                return Ok(WriteDecision::RefuseUnknownConflict);
            }
            writes.retain_writes(writer_id, self.open_time);
            if writes.has_conflict(scope, writer_id, self.conflict_start) {
                return Ok(WriteDecision::RefuseConflict);
            }
        }
        writes.record_write(scope, writer_id, now);
        Ok(WriteDecision::Submit)
    }

    /// Returns `ReadAhead` if a close may be behind input that the connection can still read.
    fn find_hidden_close(&mut self, status: SocketStatus, now: Instant) -> Option<WriteDecision> {
        let unread_bytes = status.unread_bytes;
        let is_large = self.detect_backlog(unread_bytes, now);
        let awaits_backlog = status.may_read_ahead && now < self.backlog_deadline;
        let must_read = match status.may_read_ahead {
            true => status.uses_tls || is_large || awaits_backlog,
            false => status.uses_tls && unread_bytes <= MAX_ALERT_BYTES,
        };
        if must_read && unread_bytes > 0 {
            return Some(WriteDecision::ReadAhead { deadline: None });
        }
        let idle_time = self.last_input_time + BACKLOG_IDLE_TIMEOUT + 2 * status.round_trip_time;
        (awaits_backlog && now < idle_time).then_some(WriteDecision::ReadAhead {
            deadline: Some(idle_time.min(self.backlog_deadline)),
        })
    }

    /// Returns whether the input since `empty_time` has the size of a backlog.
    fn detect_backlog(&mut self, unread_bytes: usize, now: Instant) -> bool {
        let is_large = self.backlog_bytes + unread_bytes >= MIN_BACKLOG_BYTES;
        if is_large && now >= self.empty_time + MIN_BACKLOG_AGE {
            self.backlog_deadline = now + BACKLOG_TIMEOUT;
        }
        is_large
    }
}
