//! Drives a [`ConnectionMachine`]: performs its actions on the socket, and reports the events.
//!
//! Invariant: every wait goes through `poll_wait`, so replies are sent and timeouts apply whatever the
//! connection waits for. The connection's charge to the client budget is updated after each request and
//! before each sleep.

mod charge;
mod close;
mod requester;
mod writes;

use super::input_buffer::InputBuffer;
use super::machine::{
    Action, Budget, Buffers, CloseRequest, ConnectionMachine, Event, Status, Wait,
};
use super::reply_queue::ReplyQueue;
use super::socket::{self, Socket};
use crate::admission::{SearchBacklog, UploadDetector};
use crate::backend::Backend;
use crate::clients::{Client, ClientRegistry, LARGE_BUFFER_BYTES, Registration};
use crate::requester::{CloseReason, WaitReason};
use crate::server::Server;
use crate::write_gate::WritePermit;
use std::future::poll_fn;
use std::io;
use std::num::NonZeroUsize;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Instant;
use tokio::io::AsyncWrite;
use tokio::time::{Sleep, sleep_until};
use vecgraft_store::MemoryReservation;

pub struct Channel<B: Backend> {
    pub machine: ConnectionMachine,
    pub input: InputBuffer,
    pub replies: ReplyQueue<B::PendingWrite>,
    pub loop_index: usize,
    /// When a request last resumed after a wait, in which the other connections have run.
    pub resume_time: Instant,
    /// Requests that were parsed or dropped, and have no slot in `replies`.
    pub unanswered_count: usize,
    /// The memory of the request in progress and of the connection's state.
    pub external_bytes: usize,
    /// The reservation for the next reply.
    reserved_reply_bytes: usize,
    /// The size of the newest unanswered search.
    search_request_bytes: Option<NonZeroUsize>,
    search_backlog: SearchBacklog,
    upload: UploadDetector,
    server: Arc<Server<B>>,
    socket: Socket,
    registration: Registration,
    /// The part of an admitted request that has not arrived.
    expected_input: MemoryReservation,
    write_permit: Option<WritePermit>,
    /// A write was submitted after this connection last marked the accept queue.
    has_unmarked_write: bool,
    /// Expires at the deadline of the last `Action::Sleep`.
    timer: Option<Pin<Box<Sleep>>>,
}

/// How a wait has ended.
enum WaitOutcome<T> {
    Goal(T),
    /// `Receive`, which has been performed, `RefuseRequests` or `Proceed`.
    Action(Action),
}

impl<B: Backend> Channel<B> {
    pub fn new(
        server: Arc<Server<B>>,
        socket: Socket,
        registration: Registration,
        machine: ConnectionMachine,
    ) -> Self {
        Self {
            machine,
            input: InputBuffer::default(),
            replies: ReplyQueue::default(),
            loop_index: registration.client.get_loop_index(),
            resume_time: Instant::now(),
            unanswered_count: 0,
            external_bytes: 0,
            reserved_reply_bytes: 0,
            search_request_bytes: None,
            search_backlog: SearchBacklog::new(server.admission.clone()),
            upload: UploadDetector::default(),
            server,
            socket,
            registration,
            expected_input: MemoryReservation::default(),
            write_permit: None,
            has_unmarked_write: false,
            timer: None,
        }
    }

    pub fn get_client(&self) -> &Client {
        &self.registration.client
    }

    /// Must be called on the event loop `loop_index`.
    pub fn move_to_loop(&mut self, loop_index: usize) -> io::Result<()> {
        (self.loop_index, self.timer) = (loop_index, None);
        socket::register_with_current_loop(&mut self.socket)
    }

    /// Returns whether the connection must close before it starts another request.
    pub fn must_close(&self) -> bool {
        self.machine.must_close(self.get_close_request())
    }

    /// Sends replies until more input is in the parser's buffer. It is cancel safe.
    pub async fn read_input(&mut self) -> Result<(), CloseReason> {
        self.input.shrink_buffer();
        self.run_wait(Wait::Input).await.map(drop)
    }

    /// Discards the array request that starts the input, however large it is.
    pub async fn discard_request(&mut self) -> Result<(), CloseReason> {
        self.input.discard_requests(1)?;
        self.input.release_request();
        while self.input.is_discarding_request() {
            self.read_input().await?;
            self.input.discard_requests(0)?;
        }
        Ok(())
    }

    /// Sends replies, and resumes once the event loop has run its other ready connections.
    pub async fn yield_to_other_connections(&mut self) -> Result<(), CloseReason> {
        self.run_wait(Wait::Yield).await?;
        tokio::task::yield_now().await;
        Ok(())
    }

    /// Waits until the queues have capacity for the reply to one more request.
    pub async fn wait_for_reply_capacity(&mut self) -> Result<(), CloseReason> {
        let buffers = self.update_charge()?;
        if !(self.machine).has_reply_capacity(&buffers, || self.server.clients.is_budget_low()) {
            self.run_wait(Wait::ReplyCapacity).await?;
        }
        Ok(())
    }

    /// Returns the action with which the machine ends `wait`.
    fn run_wait(&mut self, wait: Wait) -> impl Future<Output = Result<Action, CloseReason>> {
        poll_fn(move |context| {
            let outcome = self.poll_wait(wait, context, |_, _| {
                Poll::<std::convert::Infallible>::Pending
            });
            outcome.map_ok(|WaitOutcome::Action(action)| action)
        })
    }

    fn wait_until<T>(
        &mut self,
        reason: WaitReason,
        mut poll_goal: impl FnMut(&mut Self, &mut Context) -> Poll<T>,
    ) -> impl Future<Output = Result<T, CloseReason>> {
        poll_fn(move |context| {
            let outcome = self.poll_wait(Wait::Request(reason), context, &mut poll_goal);
            outcome.map_ok(|outcome| match outcome {
                WaitOutcome::Goal(output) => output,
                WaitOutcome::Action(action) => panic!("{action:?} has ended a wait for {reason:?}"),
            })
        })
    }

    fn poll_wait<T>(
        &mut self,
        wait: Wait,
        context: &mut Context,
        mut poll_goal: impl FnMut(&mut Self, &mut Context) -> Poll<T>,
    ) -> Poll<Result<WaitOutcome<T>, CloseReason>> {
        self.get_client().waker.register(context.waker());
        loop {
            let now = Instant::now();
            if self.machine.sends_replies() {
                self.encode_finished_writes(context, now)?;
                self.send_replies(context, now)?;
            }
            if let Poll::Ready(output) = poll_goal(self, context) {
                return Poll::Ready(Ok(WaitOutcome::Goal(output)));
            }
            if let Some(action) = ready!(self.poll_actions(wait, context, now))? {
                return Poll::Ready(Ok(WaitOutcome::Action(action)));
            }
        }
    }

    /// Performs actions until one ends the wait. Returns `None` if replies and the goal must be polled first.
    fn poll_actions(
        &mut self,
        wait: Wait,
        context: &mut Context,
        mut now: Instant,
    ) -> Poll<Result<Option<Action>, CloseReason>> {
        if matches!(wait, Wait::Request(_)) {
            self.report_peer_close(now)?;
        }
        let (has_sent_replies, mut is_socket_empty) = (self.machine.sends_replies(), false);
        loop {
            let status = self.read_status(is_socket_empty)?;
            let action = self.machine.get_next_action(wait, &status, now);
            if !self.machine.holds_write_permit() {
                self.write_permit = None;
            }
            match action? {
                Action::Receive => match self.poll_receive(context, now)? {
                    Poll::Ready(()) => return Poll::Ready(Ok(Some(Action::Receive))),
                    Poll::Pending => is_socket_empty = true,
                },
                action @ (Action::ReadAhead | Action::Discard) => {
                    now = Instant::now();
                    is_socket_empty = self.poll_read_ahead(context, now)?.is_pending();
                    if action == Action::Discard {
                        self.input.discard_chunks();
                    }
                }
                Action::Sleep { .. } if self.machine.sends_replies() && !has_sent_replies => {
                    return Poll::Ready(Ok(None));
                }
                Action::Sleep { deadline } => {
                    return self.poll_timer(deadline, context).map(|()| Ok(None));
                }
                action @ (Action::RefuseRequests | Action::Proceed) => {
                    return Poll::Ready(Ok(Some(action)));
                }
            }
            if is_socket_empty && !tokio::task::coop::has_budget_remaining() {
                // tokio has refused the read, and wakes the task after the others.
                return Poll::Pending;
            }
        }
    }

    fn poll_timer(&mut self, deadline: Option<Instant>, context: &mut Context) -> Poll<()> {
        let Some(deadline) = deadline.map(tokio::time::Instant::from) else {
            return Poll::Pending;
        };
        let timer = self
            .timer
            .get_or_insert_with(|| Box::pin(sleep_until(deadline)));
        if timer.deadline() != deadline {
            timer.as_mut().reset(deadline);
        }
        timer.as_mut().poll(context)
    }

    /// Updates the charge, so that the budget includes this connection's buffers.
    fn read_status(&mut self, is_socket_empty: bool) -> Result<Status, CloseReason> {
        let (buffers, close_request) = (self.update_charge()?, self.get_close_request());
        Ok(Status {
            buffers,
            budget: read_budget(&self.server.clients),
            close_request,
            // A shutdown drains every connection, which spares the others the token's lock.
            is_shutting_down: close_request != CloseRequest::None
                && self.server.shutdown.is_cancelled(),
            is_handover_pending: self.write_permit.is_some() && self.server.write_gate.is_paused(),
            is_socket_empty,
        })
    }

    fn get_buffers(&self) -> Buffers {
        Buffers {
            input_bytes: self.input.bytes.len(),
            read_ahead_bytes: self.input.get_read_ahead_bytes(),
            is_discarding_request: self.input.is_discarding_request(),
            unanswered_count: self.unanswered_count,
            pending_write_count: self.replies.get_pending_write_count(),
            pending_write_bytes: self.replies.get_pending_write_bytes(),
            reply_bytes: self.replies.get_reply_bytes(),
            has_unsent_replies: !self.replies.is_empty(),
        }
    }

    fn get_close_request(&self) -> CloseRequest {
        match (
            self.get_client().is_closing(),
            self.get_client().is_draining(),
        ) {
            (true, _) => CloseRequest::Immediate,
            (false, true) => CloseRequest::Drain,
            (false, false) => CloseRequest::None,
        }
    }

    fn send_replies(&mut self, context: &mut Context, now: Instant) -> io::Result<()> {
        let (mut socket, output) = (Pin::new(&mut self.socket), &mut self.replies.output);
        let mut byte_count = 0;
        let is_blocked = loop {
            let bytes @ [_, ..] = output.get_unsent_bytes() else {
                break socket.poll_flush(context)?.is_pending();
            };
            match socket.as_mut().poll_write(context, bytes)? {
                Poll::Ready(0) => return Err(io::ErrorKind::WriteZero.into()),
                Poll::Ready(sent_bytes) => {
                    output.mark_sent(sent_bytes);
                    byte_count += sent_bytes;
                }
                Poll::Pending => break true,
            }
        };
        self.machine.handle_event(
            Event::OutputSent {
                byte_count,
                is_blocked,
            },
            now,
        );
        Ok(())
    }

    /// Is ready once the parser's buffer has grown or the input has ended. While the budget is low, a
    /// connection that waits for input keeps no empty buffer.
    fn poll_receive(&mut self, context: &mut Context, now: Instant) -> Poll<io::Result<()>> {
        let mut result = Poll::Ready(());
        if !self.input.move_chunk() {
            let byte_count = self.input.poll_read(Pin::new(&mut self.socket), context)?;
            result = self.report_read(byte_count, false, now);
        }
        let is_unfinished = self.input.reserved_bytes + self.external_bytes >= LARGE_BUFFER_BYTES;
        (self.registration).set_waiting_for_input(is_unfinished && result.is_pending(), now);
        if result.is_pending() && self.server.clients.is_budget_low() {
            self.replies.output.release_spare_capacity();
            self.input.free_empty_buffer();
        }
        result.map(Ok)
    }

    fn poll_read_ahead(&mut self, context: &mut Context, now: Instant) -> Poll<io::Result<()>> {
        // The check spares an empty socket the allocation of a chunk.
        let byte_count = match socket::poll_readable(&mut self.socket, context)? {
            Poll::Ready(()) => self
                .input
                .poll_read_ahead(Pin::new(&mut self.socket), context)?,
            Poll::Pending => Poll::Pending,
        };
        self.report_read(byte_count, true, now).map(Ok)
    }

    fn report_read(
        &mut self,
        byte_count: Poll<usize>,
        is_read_ahead: bool,
        now: Instant,
    ) -> Poll<()> {
        let buffered_bytes = self.get_backlog_bytes();
        let event = match byte_count {
            Poll::Ready(byte_count) => Event::InputRead {
                byte_count,
                buffered_bytes,
                is_read_ahead,
            },
            // A task without cooperative budget gets `Pending` although input is left.
            Poll::Pending if !tokio::task::coop::has_budget_remaining() => return Poll::Pending,
            Poll::Pending => Event::SocketEmpty {
                has_unexecuted_input: is_read_ahead || buffered_bytes > 0,
            },
        };
        match byte_count {
            Poll::Ready(0) => self.registration.record_end_of_input(),
            Poll::Ready(byte_count) => {
                self.upload
                    .record_input(self.input.get_newest_bytes(byte_count));
                self.update_search_backlog();
            }
            Poll::Pending => self.upload.record_empty_socket(),
        }
        self.machine.handle_event(event, now);
        byte_count.map(drop)
    }

    fn report_peer_close(&mut self, now: Instant) -> io::Result<()> {
        if socket::is_read_closed(&mut self.socket)? {
            self.machine.handle_event(Event::PeerClosed, now);
        }
        Ok(())
    }
}

fn read_budget(clients: &ClientRegistry) -> Budget {
    Budget {
        has_read_ahead_capacity: clients.has_read_ahead_capacity(),
        has_pipeline_capacity: clients.has_pipeline_capacity(),
        is_low: clients.is_budget_low(),
        is_nearly_full: clients.is_budget_nearly_full(),
    }
}
