//! Keeps a write that its client has given up from overwriting that client's later one.
//!
//! A client that times out closes its connection, and writes again on another. The node cannot tell
//! that from a half-close. So a late write of a connection whose input has ended is refused if, and
//! only if, another connection has written one of its keys since its pipeline arrived.

use super::CloseReason;
use super::burst::{MAX_LAST_INPUT_TIME, QUIET_TIME};
use super::channel::Channel;
use super::socket::has_tls_ended;
use crate::recent_writes::WriteScope;
use futures_util::FutureExt;
use std::future::poll_fn;
use std::io;
use std::time::{Duration, Instant};
use tokio::time::timeout;
use vecgraft_cluster::PendingWrite;
use vecgraft_model::{CommandError, Transaction};
use vecgraft_transport::TcpStatistics;

/// A client is assumed to wait at least this long for a reply.
const MIN_CLIENT_TIMEOUT: Duration = Duration::from_millis(80);
/// The kernel counts the age of input in ticks of at most this length.
const KERNEL_TICK: Duration = Duration::from_millis(10);

/// When the requests since the connection was last idle have arrived.
pub(super) struct PipelineTimes {
    idle_time: Instant,
    /// A later write of a client that has given up is not earlier than this.
    arrival_time: Option<Instant>,
    /// The first input was read late, so a close may wait behind input that did not fit the socket.
    may_hide_close: bool,
    /// A write was refused, and so are all that follow it.
    is_overtaken: bool,
}

impl PipelineTimes {
    pub fn new() -> Self {
        Self {
            idle_time: Instant::now(),
            arrival_time: None,
            may_hide_close: false,
            is_overtaken: false,
        }
    }

    pub fn has_arrival_time(&self) -> bool {
        self.arrival_time.is_some()
    }

    fn get_start_time(&self) -> Instant {
        self.arrival_time.unwrap_or(self.idle_time)
    }

    /// The kernel knows only the age of the last input, so the first may be as old as `idle_time`.
    fn may_have_timed_out(&self) -> bool {
        self.get_start_time().min(self.idle_time).elapsed() >= MIN_CLIENT_TIMEOUT
    }
}

impl Channel {
    /// Call it before a pipeline's first read. The kernel's time also holds if this process was paused.
    pub(super) fn record_arrival_time(&mut self) -> io::Result<()> {
        if !self.server.node.is_accepting_writes() {
            // This spares replicas the system call. A write is unlikely, and counts as very late.
            self.pipeline_times.arrival_time = Some(self.server.start_time);
            return Ok(());
        }
        let input_age = TcpStatistics::read_from_socket(self.get_tcp_stream())?.last_data_age;
        let times = &mut self.pipeline_times;
        times.may_hide_close = input_age >= MIN_CLIENT_TIMEOUT;
        times.arrival_time = Instant::now().checked_sub(input_age + KERNEL_TICK);
        // Only input that has waited, such as for the accept, precedes `idle_time`.
        if !times.may_hide_close {
            times.arrival_time = times.arrival_time.max(Some(times.idle_time));
        }
        Ok(())
    }

    /// Submits `transaction`, unless that could overwrite a later write of the same client.
    pub async fn submit_in_order(
        &mut self,
        transaction: Transaction,
        byte_count: usize,
    ) -> Result<PendingWrite, CloseReason> {
        let (server, client_id) = (self.server.clone(), self.get_client().id);
        let scope = WriteScope::from_transaction(&transaction);
        let mut has_checked_input = false;
        while !self.pipeline_times.is_overtaken {
            {
                let (mut writes, times) = (server.recent_writes.lock(), &self.pipeline_times);
                if has_checked_input
                    || !times.may_have_timed_out()
                    || !writes.has_conflict(&scope, client_id, times.get_start_time())
                {
                    writes.record_write(&scope, client_id, Instant::now());
                    return Ok(server.node.submit(transaction, byte_count));
                }
            }
            self.pipeline_times.is_overtaken = self.find_end_of_input().await?;
            has_checked_input = true;
        }
        Ok(PendingWrite::from_error(CommandError::Invalid(
            "not applied: the input of this connection has ended, and another connection has since \
             written a key of this write or of an earlier one"
                .into(),
        )))
    }

    /// Returns whether the client has closed at least its sending side, reading ahead to find out.
    async fn find_end_of_input(&mut self) -> Result<bool, CloseReason> {
        // The event loop then has the current readiness of the socket.
        tokio::task::yield_now().await;
        let start_time = Instant::now();
        let may_hide_close = std::mem::take(&mut self.pipeline_times.may_hide_close);
        while start_time.elapsed() < MAX_LAST_INPUT_TIME && self.may_read_ahead_for_writes() {
            let chunk = poll_fn(|context| self.poll_read_ahead_chunk(context));
            let result = match may_hide_close {
                true => timeout(QUIET_TIME, chunk).await.ok(),
                false => chunk.now_or_never(),
            };
            if result.unwrap_or(Ok(0))? == 0 {
                break;
            }
        }
        Ok(has_tls_ended(&mut self.socket)
            || !TcpStatistics::read_from_socket(self.get_tcp_stream())?.is_established)
    }
}
