//! Moves bytes between a client's socket and its buffers.
//!
//! Invariant: every wait goes through `poll_until`, so replies are sent and timeouts apply whatever
//! the connection waits for. Requests are read while output is blocked, because many clients send
//! a whole pipeline before they read. The connection's charge to the client budget is updated after
//! each request and before each wait.

use super::reply_queue::ReplyQueue;
use super::socket::{self, Socket};
use super::{AUTHENTICATION_TIMEOUT, CloseReason};
use crate::clients::{Client, Registration};
use crate::metrics::CommandKind;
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
use tokio::time::{Sleep, sleep, timeout};

/// Holds several requests with a vector each, and is small enough for every idle client.
const INPUT_BUFFER_BYTES: usize = 32 << 10;
/// Free space for a socket read, so that one call takes a whole typical request.
const MIN_READ_BYTES: usize = 16 << 10;
/// Replies held for one client before its requests wait for it to read.
const MAX_OUTPUT_BYTES: usize = 64 << 20;
/// Pending writes, and also replies, that hold back a client's requests while the budget is low.
const LOW_BUDGET_QUEUE_BYTES: usize = 256 << 10;
/// Enough for a handshake's replies. A client without the password must not hold more.
const MAX_UNAUTHENTICATED_OUTPUT_BYTES: usize = 16 << 10;
/// An evicted connection that holds more than this is closed without its error reply.
const MAX_EVICTED_QUEUE_BYTES: usize = 128 << 10;
/// Lets one pipelining client fill large batches, and bounds its reply queue.
const MAX_PENDING_WRITE_COUNT: usize = 8192;
/// Replaces `--client-output-timeout-ms` once the connection was asked to close.
const CLOSING_OUTPUT_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a blocked command can outlast its client.
const DISCONNECT_POLL_INTERVAL: Duration = Duration::from_millis(500);

pub struct Channel {
    pub input: BytesMut,
    pub replies: ReplyQueue,
    pub loop_index: usize,
    server: Arc<Server>,
    socket: Socket,
    registration: Registration,
    /// Memory that the connection holds outside the channel's buffers.
    external_bytes: usize,
    has_input_buffer: bool,
    has_grown_input: bool,
    /// Set once `close` has begun. An eviction then leaves time to send the error.
    is_draining: bool,
    /// Set until the client has authenticated.
    authentication_timer: Option<Pin<Box<Sleep>>>,
    /// Set while the socket accepts no output.
    output_timer: Option<Pin<Box<Sleep>>>,
}

impl Channel {
    pub fn new(server: Arc<Server>, socket: Socket, registration: Registration) -> Self {
        let password = server.settings.password.as_ref();
        Self {
            input: BytesMut::new(),
            replies: ReplyQueue::default(),
            loop_index: registration.client.get_loop_index(),
            authentication_timer: password.map(|_| Box::pin(sleep(AUTHENTICATION_TIMEOUT))),
            output_timer: None,
            external_bytes: 0,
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

    /// Sends replies until more input arrives.
    pub async fn read_input(&mut self) -> Result<(), CloseReason> {
        if self.has_grown_input && self.input.len() < MIN_READ_BYTES {
            let rest =
                std::mem::replace(&mut self.input, BytesMut::with_capacity(INPUT_BUFFER_BYTES));
            self.input.extend_from_slice(&rest);
            self.has_grown_input = false;
        }
        self.poll_until(|channel, context| {
            if channel.get_client().is_closing() {
                return Poll::Ready(Err(CloseReason::CloseRequested));
            }
            match ready!(channel.poll_receive(context))? {
                0 => Poll::Ready(Err(CloseReason::EndOfInput)),
                _ => Poll::Ready(Ok(())),
            }
        })
        .await
    }

    /// Sends replies until `future` finishes.
    pub async fn wait_for<T>(&mut self, future: impl Future<Output = T>) -> Result<T, CloseReason> {
        let mut future = pin!(future);
        match future.as_mut().now_or_never() {
            Some(output) => Ok(output),
            None => {
                self.poll_until(|_, context| future.as_mut().poll(context).map(Ok))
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
        self.poll_until(|_, _| Poll::Ready(Ok(()))).await?;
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
        self.wait_until(|channel| channel.replies.has_open_window())
            .await
    }

    /// Waits until the queues have room for the reply to one more request.
    pub async fn wait_for_reply_capacity(&mut self) -> Result<(), CloseReason> {
        self.update_charge()?;
        if self.has_reply_capacity() {
            return Ok(());
        }
        self.poll_until(|channel, context| {
            while !channel.has_reply_capacity() {
                // A client whose replies wait on a low budget may still be sending its pipeline,
                // and would never start to read if that blocked.
                if !channel.is_within_bounds() || ready!(channel.poll_receive(context))? == 0 {
                    return Poll::Pending;
                }
            }
            Poll::Ready(Ok(()))
        })
        .await
    }

    fn is_within_bounds(&self) -> bool {
        let max_bytes = match self.is_authenticated() {
            true => MAX_OUTPUT_BYTES,
            false => MAX_UNAUTHENTICATED_OUTPUT_BYTES,
        };
        let replies = &self.replies;
        let is_empty =
            replies.output.get_unsent_bytes().is_empty() && replies.get_pending_write_count() == 0;
        (is_empty || replies.get_reply_bytes() < max_bytes)
            && replies.get_pending_write_count() < MAX_PENDING_WRITE_COUNT
            && (replies.get_pending_write_bytes() <= LOW_BUDGET_QUEUE_BYTES
                || !self.server.clients.is_budget_low())
    }

    /// With a low budget, the connection accumulates whichever is smaller: requests or replies.
    fn has_reply_capacity(&self) -> bool {
        self.is_within_bounds()
            && (self.replies.get_reply_bytes() <= self.input.len().max(LOW_BUDGET_QUEUE_BYTES)
                || !self.server.clients.is_budget_low())
    }

    /// Fails if the client has disconnected or the connection was asked to close.
    fn check_open(&mut self) -> Result<(), CloseReason> {
        let readiness = socket::get_tcp_stream(&mut self.socket)
            .ready(Interest::READABLE)
            .now_or_never();
        if readiness
            .transpose()?
            .is_some_and(|readiness| readiness.is_read_closed())
        {
            return Err(CloseReason::EndOfInput);
        }
        match self.get_client().is_closing() {
            true => Err(CloseReason::CloseRequested),
            false => Ok(()),
        }
    }

    /// Sends the remaining replies, then discards input for at most `linger_time`: closing a socket
    /// with unread input sends a reset, which can discard those replies at the client.
    pub async fn close(mut self, linger_time: Duration) -> Result<(), CloseReason> {
        (self.input, self.external_bytes) = (BytesMut::new(), 0);
        (self.has_input_buffer, self.is_draining) = (false, true);
        self.update_charge()?;
        self.finish_writes().await?;
        self.poll_until(|channel, context| channel.poll_send(context).map_err(CloseReason::from))
            .await?;
        let discard_input = async {
            self.socket.shutdown().await?;
            tokio::io::copy(&mut self.socket, &mut tokio::io::sink()).await
        };
        timeout(linger_time, discard_input).await.unwrap_or(Ok(0))?;
        Ok(())
    }

    async fn wait_until(&mut self, condition: impl Fn(&Self) -> bool) -> Result<(), CloseReason> {
        if condition(self) {
            return Ok(());
        }
        self.poll_until(|channel, _| {
            if condition(channel) {
                Poll::Ready(Ok(()))
            } else {
                Poll::Pending
            }
        })
        .await
    }

    fn poll_until<T>(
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
                return Poll::Ready(Err(CloseReason::AuthenticationTimeout));
            }
            self.poll_output(context)?;
            poll_goal(self, context)
        })
    }

    fn poll_output(&mut self, context: &mut Context) -> Result<(), CloseReason> {
        let event_loop = &self.server.event_loops[self.loop_index];
        let latencies = &event_loop.latencies[CommandKind::Write as usize];
        self.replies
            .poll_writes(context, |latency| latencies.record_latency(latency));
        let is_blocked = self.poll_send(context)?.is_pending();
        self.update_charge()?;
        if !is_blocked {
            self.output_timer = None;
            return Ok(());
        }
        let output_timeout = match self.get_client().is_closing() {
            true => CLOSING_OUTPUT_TIMEOUT,
            false => self.server.settings.client_output_timeout,
        };
        let deadline = tokio::time::Instant::now() + output_timeout;
        let timer = self
            .output_timer
            .get_or_insert_with(|| Box::pin(sleep(output_timeout)));
        if deadline < timer.deadline() {
            timer.as_mut().reset(deadline);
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
    fn poll_receive(&mut self, context: &mut Context) -> Poll<Result<usize, CloseReason>> {
        self.has_grown_input |= self.input.len() >= MIN_READ_BYTES;
        if !std::mem::replace(&mut self.has_input_buffer, true) {
            self.input.reserve(INPUT_BUFFER_BYTES);
        }
        self.input.reserve(MIN_READ_BYTES);
        let socket = Pin::new(&mut self.socket);
        let result = tokio_util::io::poll_read_buf(socket, context, &mut self.input)?;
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

    /// Charges the connection's memory to the client budget. Fails if the connection is evicted.
    fn update_charge(&mut self) -> Result<(), CloseReason> {
        // The capacity of a grown buffer is not resident beyond its length.
        let input_bytes =
            (self.input.len()).max(usize::from(self.has_input_buffer) * INPUT_BUFFER_BYTES);
        let queue_bytes = self.replies.get_reply_bytes() + self.replies.get_pending_write_bytes();
        (self.registration).set_buffer_bytes(input_bytes + queue_bytes + self.external_bytes);
        let may_drain = self.is_draining && queue_bytes <= MAX_EVICTED_QUEUE_BYTES;
        match self.get_client().is_evicted() && !may_drain {
            true => Err(CloseReason::ClientMemoryLimit(
                self.server.settings.max_client_memory_bytes,
            )),
            false => Ok(()),
        }
    }
}
