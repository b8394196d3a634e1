//! Moves bytes between a client's socket and its buffers.
//!
//! Invariant: every wait goes through `poll_until`, so replies are sent and timeouts apply whatever
//! the connection waits for. A wait for anything but input also reads ahead, because many clients
//! send a whole pipeline before they read. The connection's charge to the client budget is updated
//! after each request and before each wait.

use super::arrival_times::ArrivalTimes;
use super::burst::{Burst, PipelineState};
use super::machine::LateWriteCheck;
use super::read_ahead::ReadAhead;
use super::reply_queue::{MIN_WAITING_RESULT_BYTES, ReplyQueue};
use super::reservation::ReservationWait;
use super::socket::{self, Socket};
use super::{AUTHENTICATION_TIMEOUT, CloseReason};
use crate::clients::{Client, LARGE_BUFFER_BYTES, Registration};
use crate::metrics::CommandKind;
use crate::reply_shape::ReplyShape;
use crate::requester::{Requester, WaitReason};
use crate::server::Server;
use bytes::BytesMut;
use futures_util::FutureExt;
use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;
use tokio::io::{AsyncWrite, AsyncWriteExt, Interest};
use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep, sleep, sleep_until, timeout};
use vecgraft_model::{CommandError, Position, SearchResponse, TransactionResult};
use vecgraft_protocol::{RequestCounter, RequestLimits, RespVersion};
use vecgraft_store::{ExpectedInput, has_process_capacity};

/// Holds several requests with a vector each, and is small enough for every idle client.
const INPUT_BUFFER_BYTES: usize = 32 << 10;
/// Free space for a socket read, so that one call takes a whole typical request.
const MIN_READ_BYTES: usize = 16 << 10;
/// A larger request gets the capacity for any request, because growth would copy it.
const MAX_COPIED_INPUT_BYTES: usize = 4 << 20;
/// A `Bytes` in the list of arguments and one in the command, less the parser's own scratch space.
const PARSED_ARGUMENT_BYTES: usize = 48;
/// Replies held for one client before its requests wait for it to read.
const MAX_OUTPUT_BYTES: usize = 64 << 20;
/// Pending writes, and also replies, that hold back a client's requests while the budget is low.
const LOW_BUDGET_QUEUE_BYTES: usize = 256 << 10;
/// Enough for a handshake's replies. A client without the password must not hold more.
const MAX_UNAUTHENTICATED_OUTPUT_BYTES: usize = 16 << 10;
/// An evicted connection that holds more replies than this is closed without its error reply.
const MAX_EVICTED_QUEUE_BYTES: usize = 128 << 10;
/// Lets one pipelining client fill large batches, and bounds its reply queue.
const MAX_PENDING_WRITE_COUNT: usize = 8192;
/// Replaces `--client-output-timeout-ms` once the connection was asked to close.
const CLOSING_OUTPUT_TIMEOUT: Duration = Duration::from_secs(1);
/// A client that takes no replies for this long may be sending its whole pipeline first.
const OUTPUT_STALL_TIME: Duration = Duration::from_secs(1);
/// A closing connection discards input until this long after its last acknowledgement. A busy client
/// that sends before it reads would otherwise get a reset, lose that reply and resend the write.
const ACKNOWLEDGEMENT_LINGER_TIME: Duration = Duration::from_secs(60);
/// The same during a shutdown, which waits for it.
const SHUTDOWN_LINGER_TIME: Duration = Duration::from_secs(2);
/// How long a blocked command can outlast its client.
const DISCONNECT_POLL_INTERVAL: Duration = Duration::from_millis(500);

pub struct Channel {
    pub input: BytesMut,
    pub replies: ReplyQueue,
    pub loop_index: usize,
    pub(super) server: Arc<Server>,
    pub(super) read_ahead: ReadAhead,
    pub(super) burst: Option<Burst>,
    pub(super) pipeline: PipelineState,
    pub(super) late_writes: LateWriteCheck,
    /// A write was submitted after this connection last marked the accept queue.
    pub(super) has_unmarked_write: bool,
    /// Follows the input that is discarded. An eviction can begin inside a discarded request.
    pub(super) request_counter: RequestCounter,
    pub(super) socket: Socket,
    pub(super) registration: Registration,
    /// Reads that the backend has been given and has not answered.
    pub unanswered_read_count: usize,
    arrival_times: ArrivalTimes,
    /// When the current read began to run.
    execution_start: Option<Instant>,
    is_queued: bool,
    /// Memory that the connection holds outside the channel's buffers.
    external_bytes: usize,
    /// The reservation of a large request that has not arrived completely.
    reserved_input_bytes: usize,
    expected_input: ExpectedInput,
    reservation_wait: ReservationWait,
    has_input_buffer: bool,
    has_grown_input: bool,
    /// Set once the connection executes no further request. An eviction then leaves time to send the error.
    is_draining: bool,
    /// Set until the client has authenticated.
    authentication_timer: Option<Pin<Box<Sleep>>>,
    /// Set while the socket accepts no output, with the time since which it has not.
    output_timer: Option<(Instant, Pin<Box<Sleep>>)>,
}

impl Channel {
    pub fn new(
        server: Arc<Server>,
        socket: Socket,
        registration: Registration,
        late_writes: LateWriteCheck,
    ) -> Self {
        let password = server.settings.password.as_ref();
        Self {
            input: BytesMut::new(),
            replies: ReplyQueue::default(),
            loop_index: registration.client.get_loop_index(),
            authentication_timer: password.map(|_| Box::pin(sleep(AUTHENTICATION_TIMEOUT))),
            output_timer: None,
            unanswered_read_count: 0,
            arrival_times: ArrivalTimes::new(std::time::Instant::now()),
            execution_start: None,
            is_queued: false,
            read_ahead: ReadAhead::default(),
            burst: None,
            pipeline: PipelineState::default(),
            late_writes,
            has_unmarked_write: false,
            request_counter: RequestCounter::default(),
            external_bytes: 0,
            reserved_input_bytes: 0,
            expected_input: ExpectedInput::default(),
            reservation_wait: ReservationWait::default(),
            has_input_buffer: false,
            has_grown_input: false,
            is_draining: false,
            server,
            socket,
            registration,
        }
    }

    pub fn get_client(&self) -> &Client {
        &self.registration.client
    }

    pub fn is_authenticated(&self) -> bool {
        self.authentication_timer.is_none()
    }

    pub fn mark_authenticated(&mut self) {
        self.authentication_timer = None;
    }

    /// Must be called on the event loop `loop_index`.
    pub fn move_to_loop(&mut self, loop_index: usize) -> io::Result<()> {
        self.loop_index = loop_index;
        socket::register_with_current_loop(&mut self.socket)
    }

    /// Sets the memory of the request in progress and of the connection's state.
    pub fn set_external_bytes(&mut self, external_bytes: usize) {
        self.external_bytes = external_bytes;
    }

    pub(super) fn get_tcp_stream(&mut self) -> &mut TcpStream {
        socket::get_tcp_stream(&mut self.socket)
    }

    /// Frees the buffer of a large request that has been parsed.
    pub(super) fn shrink_input(&mut self) {
        if self.has_grown_input && self.input.len() < MIN_READ_BYTES {
            self.replace_input_buffer();
        }
    }

    fn replace_input_buffer(&mut self) {
        let rest = std::mem::replace(&mut self.input, BytesMut::with_capacity(INPUT_BUFFER_BYTES));
        self.input.extend_from_slice(&rest);
        self.has_grown_input = rest.len() > INPUT_BUFFER_BYTES;
    }

    /// Waits until the budget has room for the request that starts `input`, and for parsing it.
    pub async fn reserve_request(
        &mut self,
        declared_bytes: usize,
        argument_count: usize,
    ) -> Result<(), CloseReason> {
        // Parsing is brief, so it makes a request wait for others, but never exceed the budget alone.
        let total_bytes = (declared_bytes + argument_count * PARSED_ARGUMENT_BYTES)
            .min(self.registration.get_budget_bytes() / 2)
            .max(declared_bytes);
        if total_bytes < LARGE_BUFFER_BYTES {
            return Ok(());
        }
        if total_bytes > self.reserved_input_bytes {
            let reservation = self.read_ahead_until(|channel, context| {
                match total_bytes.saturating_sub(channel.count_input_bytes()) {
                    0 => Poll::Ready(true),
                    missing_bytes => channel.poll_reservation(missing_bytes, context),
                }
            });
            if !reservation.await? {
                return Err(self.describe_eviction());
            }
            self.reserved_input_bytes = total_bytes;
            self.update_charge()?;
        }
        let max_bytes = match declared_bytes <= MAX_COPIED_INPUT_BYTES {
            true => declared_bytes,
            false => RequestLimits::AUTHENTICATED.max_request_bytes,
        };
        (self.input).reserve(max_bytes.saturating_sub(self.input.len()) + 2 * INPUT_BUFFER_BYTES);
        Ok(())
    }

    /// Leaves the buffer of a large request, which was just parsed, to that request and its charge.
    pub fn release_request_buffer(&mut self) {
        if std::mem::take(&mut self.reserved_input_bytes) > 0 {
            self.replace_input_buffer();
        }
    }

    /// Returns whether a reply of `byte_count` may be encoded now. No wait may precede that.
    pub fn try_reserve_reply(&mut self, byte_count: usize) -> bool {
        byte_count < LARGE_BUFFER_BYTES || self.registration.try_reserve_with_headroom(byte_count)
    }

    /// Like `try_reserve_reply`, but waits for room, which then stays charged until the request ends.
    pub async fn reserve_reply(&mut self, byte_count: usize) -> Result<bool, CloseReason> {
        let is_reserved = self
            .read_ahead_until(|channel, context| channel.poll_reservation(byte_count, context))
            .await?;
        self.external_bytes += usize::from(is_reserved) * byte_count;
        Ok(is_reserved)
    }

    fn poll_reservation(&mut self, byte_count: usize, context: &mut Context) -> Poll<bool> {
        let (registration, fits_process) =
            (&mut self.registration, has_process_capacity(byte_count));
        let result = (self.reservation_wait).poll_reservation(
            registration,
            byte_count,
            fits_process,
            context,
        );
        self.pipeline.has_waited_for_data |= result.is_pending();
        result
    }

    /// Sends replies until `future` finishes.
    pub async fn wait_for<T>(&mut self, future: impl Future<Output = T>) -> Result<T, CloseReason> {
        let mut future = pin!(future);
        match future.as_mut().now_or_never() {
            Some(output) => Ok(output),
            None => {
                self.read_ahead_until(|_, context| future.as_mut().poll(context))
                    .await
            }
        }
    }

    /// Like `wait_for`, but drops `future` if the client disconnects or must be closed.
    pub async fn wait_while_open<T>(
        &mut self,
        future: impl Future<Output = T>,
    ) -> Result<T, CloseReason> {
        let mut future = pin!(future);
        if let Some(output) = future.as_mut().now_or_never() {
            return Ok(output);
        }
        loop {
            match self
                .wait_for(timeout(DISCONNECT_POLL_INTERVAL, &mut future))
                .await?
            {
                Ok(output) => return Ok(output),
                Err(_) => self.check_open()?,
            }
        }
    }

    /// Sends replies, and resumes once the event loop has run its other ready connections.
    pub async fn yield_to_other_connections(&mut self) -> Result<(), CloseReason> {
        self.poll_until(|channel, context| Poll::Ready(channel.poll_read_ahead(context)))
            .await?;
        tokio::task::yield_now().await;
        Ok(())
    }

    /// Waits until every write of this connection has its result.
    pub async fn finish_writes(&mut self) -> Result<(), CloseReason> {
        self.wait_until(|channel| channel.replies.get_pending_write_count() == 0)
            .await
    }

    /// Waits until one more transaction with both reads and writes may be submitted.
    pub async fn wait_for_reply_window(&mut self) -> Result<(), CloseReason> {
        // Unread replies take up to half of the budget.
        let max_bytes = self.registration.get_budget_bytes() / 8 * 3;
        self.wait_until(|channel| channel.replies.has_open_window(max_bytes))
            .await
    }

    /// Waits until the queues have room for the reply to one more request.
    pub async fn wait_for_reply_capacity(&mut self) -> Result<(), CloseReason> {
        self.update_charge()?;
        if !self.has_reply_capacity() {
            self.wait_until(Self::has_reply_capacity).await?;
            self.arrival_times
                .record_output_wait_end(std::time::Instant::now());
        }
        Ok(())
    }

    fn is_within_bounds(&self) -> bool {
        let max_bytes = match self.is_authenticated() {
            true => MAX_OUTPUT_BYTES,
            false => MAX_UNAUTHENTICATED_OUTPUT_BYTES,
        };
        let replies = &self.replies;
        (replies.is_empty() || replies.get_reply_bytes() < max_bytes)
            && replies.get_pending_write_count() < MAX_PENDING_WRITE_COUNT
            && (replies.get_pending_write_bytes() <= LOW_BUDGET_QUEUE_BYTES
                || !self.server.clients.is_budget_low())
    }

    /// With a low budget, the connection accumulates whichever is smaller: requests or replies.
    fn has_reply_capacity(&self) -> bool {
        let input_bytes = self.input.len() + self.read_ahead.get_memory_bytes();
        self.is_within_bounds()
            && (self.replies.get_reply_bytes() <= input_bytes.max(LOW_BUDGET_QUEUE_BYTES)
                || !self.server.clients.is_budget_low())
    }

    /// Returns whether the client has closed at least its sending side, even if input is left.
    fn is_input_closed(&mut self) -> io::Result<bool> {
        let readiness = self
            .get_tcp_stream()
            .ready(Interest::READABLE)
            .now_or_never();
        Ok(
            (readiness.transpose()?).is_some_and(|readiness| readiness.is_read_closed())
                || self.read_ahead.has_ended(),
        )
    }

    /// Fails if the client has disconnected or the connection was asked to close.
    pub(super) fn check_open(&mut self) -> Result<(), CloseReason> {
        if self.is_input_closed()? {
            return Err(CloseReason::EndOfInput);
        }
        match self.must_close() {
            true => Err(CloseReason::CloseRequested),
            false => Ok(()),
        }
    }

    /// Sends the remaining replies, and discards input until the client closes or for at least
    /// `min_linger_time`: a socket that is closed with unread input, or gets input later, sends a
    /// reset, which can discard those replies at the client.
    pub async fn close(mut self, min_linger_time: Duration) -> Result<(), CloseReason> {
        (self.input, self.external_bytes) = (BytesMut::new(), 0);
        self.reserved_input_bytes = 0;
        (self.has_input_buffer, self.is_draining) = (false, true);
        self.read_ahead.discard_chunks();
        self.update_charge()?;
        self.finish_writes().await?;
        self.end_burst();
        self.read_ahead_until(Self::poll_send).await??;
        self.socket.shutdown().await?;
        let min_deadline = Instant::now() + min_linger_time;
        let acknowledgement_time = self.replies.get_last_acknowledgement_time();
        let linger_for = |linger_time| {
            let deadline = acknowledgement_time.map(|time| Instant::from(time) + linger_time);
            sleep_until(deadline.map_or(min_deadline, |deadline| deadline.max(min_deadline)))
        };
        let shutdown = async {
            self.server.shutdown.cancelled().await;
            linger_for(SHUTDOWN_LINGER_TIME).await;
        };
        let mut sink = tokio::io::sink();
        tokio::select! {
            result = tokio::io::copy(&mut self.socket, &mut sink) => drop(result?),
            () = linger_for(ACKNOWLEDGEMENT_LINGER_TIME) => {}
            () = shutdown => {}
        }
        Ok(())
    }

    async fn wait_until(&mut self, condition: impl Fn(&Self) -> bool) -> Result<(), CloseReason> {
        if condition(self) {
            return Ok(());
        }
        self.read_ahead_until(|channel, _| match condition(channel) {
            true => Poll::Ready(()),
            false => Poll::Pending,
        })
        .await
    }

    fn read_ahead_until<T>(
        &mut self,
        mut poll_goal: impl FnMut(&mut Self, &mut Context) -> Poll<T>,
    ) -> impl Future<Output = Result<T, CloseReason>> {
        self.poll_until(move |channel, context| {
            channel.poll_read_ahead(context)?;
            poll_goal(channel, context).map(Ok)
        })
    }

    /// Reads what a client that sends before it reads must be able to send. See [`ReadAhead`].
    fn poll_read_ahead(&mut self, context: &mut Context) -> Result<(), CloseReason> {
        let is_output_stalled = (self.output_timer.as_ref())
            .is_some_and(|(start_time, _)| start_time.elapsed() >= OUTPUT_STALL_TIME);
        let has_last_input = self.burst.as_ref().is_some_and(Burst::has_last_input);
        let may_write = self.burst.is_some() || self.pipeline.has_waited_for_data;
        while self.is_authenticated() {
            let clients = &self.server.clients;
            let is_due = (self.read_ahead.poll_minimum_rate(context) && !clients.is_budget_low())
                || ((may_write || (self.is_queued && self.get_backlog_bytes() < 16 << 20))
                    && clients.is_budget_ample());
            if !((is_due && !has_last_input) || is_output_stalled || self.is_draining)
                || !matches!(self.poll_read_ahead_chunk(context)?, Poll::Ready(1..))
            {
                break;
            }
        }
        Ok(())
    }

    /// Returns 0 at the end of the input.
    pub(super) fn poll_read_ahead_chunk(
        &mut self,
        context: &mut Context,
    ) -> Poll<Result<usize, CloseReason>> {
        let read_time = std::time::Instant::now();
        let result = self.read_ahead.poll_chunk(&mut self.socket, context)?;
        let byte_count = ready!(self.record_read(result, true, read_time));
        if self.is_draining {
            self.read_ahead.discard_chunks();
        }
        Poll::Ready(self.update_charge().map(|()| byte_count))
    }

    fn record_read(
        &mut self,
        result: Poll<usize>,
        has_buffered_input: bool,
        read_time: std::time::Instant,
    ) -> Poll<usize> {
        match result {
            Poll::Ready(byte_count) => {
                self.late_writes.record_input(byte_count, read_time);
                match byte_count {
                    0 => self.registration.record_end_of_input(),
                    _ => self.arrival_times.record_input(
                        byte_count,
                        self.get_backlog_bytes(),
                        read_time,
                    ),
                }
            }
            // A task without cooperative budget gets `Pending` although input is left.
            Poll::Pending if !tokio::task::coop::has_budget_remaining() => {}
            Poll::Pending => self
                .late_writes
                .record_empty_socket(has_buffered_input, read_time),
        }
        result
    }

    pub(super) fn poll_until<T>(
        &mut self,
        mut poll_goal: impl FnMut(&mut Self, &mut Context) -> Poll<Result<T, CloseReason>>,
    ) -> impl Future<Output = Result<T, CloseReason>> {
        poll_fn(move |context| {
            self.get_client().waker.register(context.waker());
            if self
                .authentication_timer
                .as_mut()
                .is_some_and(|timer| timer.poll_unpin(context).is_ready())
            {
                return Poll::Ready(Err(CloseReason::AuthenticationTimeout(
                    AUTHENTICATION_TIMEOUT,
                )));
            }
            self.poll_output(context)?;
            poll_goal(self, context)
        })
    }

    fn poll_output(&mut self, context: &mut Context) -> Result<(), CloseReason> {
        if std::mem::take(&mut self.has_unmarked_write) {
            self.server.accept_order.mark_queue()?;
        }
        let event_loop = &self.server.event_loops[self.loop_index];
        let latencies = &event_loop.latencies[CommandKind::Write as usize];
        let mut has_waited = false;
        self.replies.poll_writes(
            context,
            |latency| latencies.record_latency(latency),
            |error| self.pipeline.record_late_refusal(error),
            |byte_count, context| {
                if byte_count < MIN_WAITING_RESULT_BYTES {
                    return Poll::Ready(self.registration.try_reserve(byte_count));
                }
                // The planner has charged the encoded copy to the process.
                let registration = &mut self.registration;
                let result = (self.reservation_wait).poll_reservation(
                    registration,
                    byte_count,
                    true,
                    context,
                );
                has_waited |= result.is_pending();
                result
            },
        );
        self.pipeline.has_waited_for_data |= has_waited;
        let is_blocked = self.poll_send(context)?.is_pending();
        self.update_charge()?;
        if !is_blocked {
            self.output_timer = None;
            return Ok(());
        }
        let client = self.get_client();
        let owes_no_acknowledgement = self.replies.get_last_acknowledgement_time().is_none();
        let output_timeout =
            match client.is_closing() || (client.is_draining() && owes_no_acknowledgement) {
                true => CLOSING_OUTPUT_TIMEOUT,
                false => self.server.settings.client_output_timeout,
            };
        let now = Instant::now();
        let (_, timer) =
            (self.output_timer).get_or_insert_with(|| (now, Box::pin(sleep(output_timeout))));
        if now + output_timeout < timer.deadline() {
            timer.as_mut().reset(now + output_timeout);
        }
        match timer.poll_unpin(context) {
            Poll::Ready(()) => Err(CloseReason::OutputTimeout(output_timeout)),
            Poll::Pending => Ok(()),
        }
    }

    /// Is ready once all sendable output has reached the kernel.
    fn poll_send(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        while let output @ [_, ..] = self.replies.output.get_unsent_bytes() {
            match ready!(Pin::new(&mut self.socket).poll_write(context, output))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                byte_count => self.replies.output.mark_sent(byte_count),
            }
            self.output_timer = None;
        }
        Pin::new(&mut self.socket).poll_flush(context)
    }

    /// Appends to `input`, and returns 0 at its end. While the budget is low, a connection that
    /// waits for input keeps no empty buffer.
    pub(super) fn poll_receive(
        &mut self,
        context: &mut Context,
    ) -> Poll<Result<usize, CloseReason>> {
        self.has_grown_input |= self.input.len() >= MIN_READ_BYTES;
        if !std::mem::replace(&mut self.has_input_buffer, true) {
            self.input.reserve(INPUT_BUFFER_BYTES);
        }
        self.input.reserve(MIN_READ_BYTES);
        let result = match self.read_ahead.move_chunk(&mut self.input) {
            Some(byte_count) => Poll::Ready(byte_count),
            None => {
                let read_time = std::time::Instant::now();
                let socket = Pin::new(&mut self.socket);
                let result = tokio_util::io::poll_read_buf(socket, context, &mut self.input)?;
                if let Poll::Ready(byte_count) = result {
                    self.read_ahead.count_received_bytes(byte_count);
                }
                self.record_read(result, !self.input.is_empty(), read_time)
            }
        };
        let is_unfinished = self.reserved_input_bytes + self.external_bytes >= LARGE_BUFFER_BYTES;
        (self.registration).set_waiting_for_input(is_unfinished && result.is_pending());
        if result.is_pending() && self.server.clients.is_budget_low() {
            self.replies.output.release_spare_capacity();
            // Reclaiming fails while a queued command refers to the buffer, and so keeps it alive.
            if self.input.is_empty() && self.input.try_reclaim(INPUT_BUFFER_BYTES) {
                (self.input, self.has_input_buffer) = (BytesMut::new(), false);
            }
        }
        self.update_charge()?;
        result.map(Ok)
    }

    /// Ends an eviction after the connection has freed memory. Fails if that was not enough.
    pub(super) fn readmit(&mut self) -> Result<(), CloseReason> {
        (self.is_draining, self.reserved_input_bytes) = (true, 0);
        let _ = self.update_charge();
        self.registration.readmit();
        self.update_charge()
    }

    /// The capacity of a grown buffer is not resident beyond its length.
    fn count_input_bytes(&self) -> usize {
        let buffer_bytes = usize::from(self.has_input_buffer) * INPUT_BUFFER_BYTES;
        (self.input.len().max(buffer_bytes) + self.read_ahead.get_memory_bytes())
            .max(self.reserved_input_bytes)
    }

    fn describe_eviction(&self) -> CloseReason {
        CloseReason::ClientMemoryLimit(self.server.settings.max_client_memory_bytes)
    }

    /// Charges the connection's memory to the client budget. Fails if the connection is evicted.
    fn update_charge(&mut self) -> Result<(), CloseReason> {
        let input_bytes = self.count_input_bytes();
        (self.expected_input).set_bytes(self.reserved_input_bytes.saturating_sub(self.input.len()));
        (self.registration).set_read_ahead_bytes(self.read_ahead.get_memory_bytes());
        let reply_bytes = self.replies.get_reply_bytes();
        let queue_bytes = reply_bytes + self.replies.get_pending_write_bytes();
        (self.registration).set_owed_bytes(usize::from(self.replies.has_written()) * queue_bytes);
        (self.registration).set_buffer_bytes(input_bytes + queue_bytes + self.external_bytes);
        // A close would not free the writes in flight.
        let may_drain = self.is_draining
            && (reply_bytes <= MAX_EVICTED_QUEUE_BYTES
                || (self.replies.has_written() && !self.server.clients.exceeds_budget()));
        match self.get_client().is_evicted() && !may_drain {
            true => Err(self.describe_eviction()),
            false => Ok(()),
        }
    }
}

impl Channel {
    pub fn encode_result(
        &mut self,
        shape: &ReplyShape,
        result: Result<TransactionResult, CommandError>,
    ) {
        let accepts_writes = self.server.is_accepting_writes();
        if let (Err(error), false) = (&result, accepts_writes) {
            self.pipeline.record_refusal(error);
        }
        self.replies.write_result(shape, result, accepts_writes);
    }
}

/// How often a running read looks for the end of its client's input.
const CANCELLATION_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// How long a read can outlast its client's input while it delays no other read.
const HALF_CLOSED_READ_TIMEOUT: Duration = Duration::from_secs(5);

impl Requester for Channel {
    fn get_loop_index(&self) -> usize {
        self.loop_index
    }

    fn get_resp_version(&self) -> RespVersion {
        self.replies.version
    }

    fn get_arrival_time(&self) -> std::time::Instant {
        self.arrival_times
            .get_arrival_time(self.get_backlog_bytes())
    }

    fn get_newest_arrival_time(&self) -> std::time::Instant {
        self.arrival_times.get_newest_time()
    }

    fn get_backlog_bytes(&self) -> usize {
        self.input.len() + self.read_ahead.get_input_bytes()
    }

    fn get_written_position(&self) -> Position {
        self.replies.get_last_write_position()
    }

    async fn wait_for<T: Send>(
        &mut self,
        reason: WaitReason,
        future: impl Future<Output = T> + Send,
    ) -> Result<T, CloseReason> {
        let mut future = pin!(future);
        if let Poll::Ready(output) = futures_util::poll!(&mut future) {
            return Ok(output);
        }
        self.pipeline.has_waited_for_data |= reason == WaitReason::Data;
        let max_time = match reason {
            WaitReason::Data | WaitReason::Other => return Channel::wait_for(self, future).await,
            WaitReason::Queue | WaitReason::Blocked => {
                self.is_queued = reason == WaitReason::Queue;
                let result = self.wait_while_open(future).await;
                self.is_queued = false;
                return result;
            }
            WaitReason::Execution { is_contended: true } => CANCELLATION_POLL_INTERVAL,
            WaitReason::Execution {
                is_contended: false,
            } => HALF_CLOSED_READ_TIMEOUT,
        };
        let start_time = *self.execution_start.get_or_insert_with(Instant::now);
        loop {
            if start_time.elapsed() >= max_time && self.is_input_closed()? {
                return Err(CloseReason::EndOfInput);
            }
            if let Ok(output) =
                Channel::wait_for(self, timeout(CANCELLATION_POLL_INTERVAL, &mut future)).await?
            {
                return Ok(output);
            }
        }
    }

    fn try_reserve_reply(&mut self, byte_count: usize) -> bool {
        Channel::try_reserve_reply(self, byte_count)
    }

    async fn reserve_reply(&mut self, byte_count: usize) -> Result<bool, CloseReason> {
        Channel::reserve_reply(self, byte_count).await
    }

    fn write_result(
        &mut self,
        shape: &ReplyShape,
        result: Result<TransactionResult, CommandError>,
    ) {
        self.unanswered_read_count -= 1;
        self.execution_start = None;
        self.encode_result(shape, result);
    }

    fn write_search_response(&mut self, shape: &ReplyShape, response: &SearchResponse) {
        self.unanswered_read_count -= 1;
        self.execution_start = None;
        shape.write_search_response(&mut self.replies.get_writer(), response);
    }
}
