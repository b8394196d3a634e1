//! Keeps a write that its client has given up from overwriting that client's later one.
//!
//! A client that times out closes its connection, and writes again on another. The node cannot tell
//! that from a half-close. So a late write of a connection whose input has ended is refused if, and
//! only if, another connection has written one of its keys since its client could have given up.

use super::CloseReason;
use super::burst::{Burst, MAX_LAST_INPUT_TIME, QUIET_TIME};
use super::channel::Channel;
use super::socket::{Socket, has_tls_ended, secure_socket};
use crate::recent_writes::WriteScope;
use crate::server::Server;
use futures_util::FutureExt;
use std::future::poll_fn;
use std::io;
use std::time::{Duration, Instant};
use tokio::net::TcpStream;
use tokio::time::timeout;
use vecgraft_cluster::PendingWrite;
use vecgraft_model::{CommandError, Transaction};
use vecgraft_transport::TcpStatistics;

/// A client is assumed to wait at least this long for a reply.
const MIN_CLIENT_TIMEOUT: Duration = Duration::from_millis(80);
/// The kernel counts the age of input in ticks of at most this length.
const KERNEL_TICK: Duration = Duration::from_millis(10);

/// An older check for the end of the input may span a pause of this process, and is repeated.
const MAX_CHECK_AGE: Duration = QUIET_TIME.saturating_mul(2);
/// Lets a write proceed on an event loop whose every turn exceeds `MAX_CHECK_AGE`.
const MAX_CHECK_COUNT: usize = 3;
/// A connection looks for an end behind unread input at most this often, which costs it a turn.
const READ_AHEAD_INTERVAL: Duration = Duration::from_millis(5);
/// What it may then hold although the budget is no longer ample. It exceeds a new socket's buffer.
const MAX_EXTRA_READ_AHEAD_BYTES: usize = 256 << 10;

pub(super) struct ConnectionTimes {
    establish_time: Instant,
    /// A proxy may have held the first input for this long. It is zero once that has been read.
    handshake_duration: Duration,
}

impl ConnectionTimes {
    /// Performs the TLS handshake, if any, on `stream`, which has received input but sent nothing.
    pub async fn measure_handshake(
        server: &Server,
        stream: TcpStream,
    ) -> io::Result<(Socket, Self)> {
        let (start_time, statistics) = (Instant::now(), TcpStatistics::read_from_socket(&stream)?);
        let (tls, input_age) = (server.settings.tls.as_ref(), statistics.last_data_age);
        let socket = secure_socket(stream, tls).await?;
        // Counting a mere round trip would refuse the writes of distant clients that close at once.
        let is_delayed = input_age >= MIN_CLIENT_TIMEOUT || server.has_resumed_recently();
        let times = Self {
            establish_time: (start_time.checked_sub(statistics.last_send_age))
                .unwrap_or(start_time),
            handshake_duration: match tls.is_some() && is_delayed {
                true => input_age + start_time.elapsed(),
                false => Duration::ZERO,
            },
        };
        Ok((socket, times))
    }
}

/// Describes the requests since the connection was last idle.
#[derive(Default)]
pub(super) struct PipelineTimes {
    /// The earliest time at which their client could have given up, once the first have been read.
    timeout_time: Option<Instant>,
    /// The input has ended before `timeout_time`.
    is_half_closed: bool,
    /// The first input was read late, so a close may wait behind input that did not fit the socket.
    may_hide_close: bool,
    read_ahead_time: Option<Instant>,
}

impl PipelineTimes {
    pub fn has_started(&self) -> bool {
        self.timeout_time.is_some()
    }

    pub fn record_end_of_input(&mut self) {
        self.is_half_closed |= self.timeout_time > Some(Instant::now());
    }
}

impl Channel {
    /// Call it before a pipeline's first socket read. The kernel's time holds across a pause of this process.
    pub(super) fn record_pipeline_start(&mut self) -> io::Result<()> {
        if !self.server.node.is_accepting_writes() {
            // This spares replicas the system call. A write is unlikely, and counts as very late.
            self.pipeline_times.timeout_time = Some(self.server.start_time);
            return Ok(());
        }
        let now = Instant::now();
        let statistics = TcpStatistics::read_from_socket(self.get_tcp_stream())?;
        let (times, connection_times) = (&mut self.pipeline_times, &self.connection_times);
        let connection_age = connection_times.establish_time.elapsed();
        let input_age =
            connection_age.min(statistics.last_data_age + connection_times.handshake_duration);
        // The kernel knows only the age of the last input. After a pause the first can be far older.
        times.may_hide_close = input_age >= MIN_CLIENT_TIMEOUT
            || (connection_age >= MIN_CLIENT_TIMEOUT && self.server.has_resumed_recently());
        times.timeout_time = match times.may_hide_close {
            true => now.checked_sub(input_age + KERNEL_TICK),
            false => Some(now + (MIN_CLIENT_TIMEOUT - input_age)),
        };
        if !statistics.is_established {
            times.record_end_of_input();
        }
        Ok(())
    }

    /// Call it after each read of requests.
    pub(super) fn record_input(&mut self) -> io::Result<()> {
        // TLS can hold input that arrived with the handshake.
        if !self.pipeline_times.has_started() {
            self.record_pipeline_start()?;
        }
        self.connection_times.handshake_duration = Duration::ZERO;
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
        let timeout_time = self
            .pipeline_times
            .timeout_time
            .unwrap_or(server.start_time);
        let (mut check_count, mut check_time) = (0, None::<Instant>);
        loop {
            {
                let mut writes = server.recent_writes.lock();
                let is_safe = self.pipeline_times.is_half_closed
                    || check_count == MAX_CHECK_COUNT
                    || check_time.is_some_and(|time| time.elapsed() < MAX_CHECK_AGE);
                if is_safe || !writes.has_conflict(&scope, client_id, timeout_time) {
                    writes.record_write(&scope, client_id, Instant::now());
                    return Ok(server.node.submit(transaction, byte_count));
                }
            }
            if check_count > 0 {
                self.pipeline_times.read_ahead_time = None;
            }
            (check_count, check_time) = (check_count + 1, Some(Instant::now()));
            if self.find_end_of_input().await? {
                return Ok(PendingWrite::from_error(CommandError::Invalid(
                    "not applied: the input of this connection has ended, and another connection \
                     has written the same key while this write waited"
                        .into(),
                )));
            }
        }
    }

    /// Returns whether the client has closed at least its sending side.
    async fn find_end_of_input(&mut self) -> Result<bool, CloseReason> {
        let read_ahead_time = self.pipeline_times.read_ahead_time;
        if read_ahead_time.is_none_or(|time| time.elapsed() >= READ_AHEAD_INTERVAL) {
            self.read_ahead_to_end().await?;
            self.pipeline_times.read_ahead_time = Some(Instant::now());
        }
        Ok(has_tls_ended(&mut self.socket)
            || !TcpStatistics::read_from_socket(self.get_tcp_stream())?.is_established)
    }

    async fn read_ahead_to_end(&mut self) -> Result<(), CloseReason> {
        // The event loop then has the current readiness of the socket.
        tokio::task::yield_now().await;
        let start_time = Instant::now();
        let may_hide_close = std::mem::take(&mut self.pipeline_times.may_hide_close);
        while start_time.elapsed() < MAX_LAST_INPUT_TIME && self.may_read_ahead() {
            let chunk = poll_fn(|context| self.poll_read_ahead_chunk(context));
            let result = match may_hide_close {
                true => timeout(QUIET_TIME, chunk).await.ok(),
                false => chunk.now_or_never(),
            };
            if result.unwrap_or(Ok(0))? == 0 {
                break;
            }
        }
        Ok(())
    }

    fn may_read_ahead(&self) -> bool {
        let clients = &self.server.clients;
        let is_small = self.read_ahead.get_memory_bytes() < MAX_EXTRA_READ_AHEAD_BYTES;
        // Unlike a FIN, the end of a TLS stream is visible only once it has been read.
        let lacks_budget = match self.server.settings.tls {
            Some(_) => clients.is_budget_nearly_full(),
            None => clients.is_budget_low(),
        };
        (clients.is_budget_ample() || (is_small && !lacks_budget))
            && !self.burst.as_ref().is_some_and(Burst::has_last_input)
    }
}
