//! One client connection: reads requests, dispatches them and replies in order.
//!
//! Invariants: writes are submitted without waiting for their results. Any other command that looks
//! at the node first waits for the connection's earlier writes, and so sees them. The backend may defer
//! the replies to reads, so any request that does not reach it as a read first flushes those.

mod authorization;
mod channel;
mod data;
mod input_buffer;
mod machine;
mod opening;
mod output_buffer;
mod reply_queue;
mod session;
mod socket;
mod subscriptions;
mod transaction;
mod watch;

use crate::access::User;
use crate::backend::Backend;
use crate::clients::LARGE_BUFFER_BYTES;
use crate::node_commands::{NodeReply, may_hand_over};
use crate::reply_shape::ReplyShape;
use crate::requester::CloseReason;
use crate::server::Server;
use bytes::Bytes;
use channel::Channel;
use machine::{ConnectionMachine, Event, MachineConfig};
use opening::AcceptedConnection;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use subscriptions::Subscriptions;
use tokio::sync::OwnedSemaphorePermit;
use transaction::QueuedTransaction;
use vecgraft_model::{CommandError, DataCommand, Reply};
use vecgraft_protocol::{
    Command, CommandParser, NodeCommand, ProtocolError, Request, RequestLimits, RequestParser,
    SessionCommand,
};
use vecgraft_store::measure_held_bytes;

pub use machine::AUTHENTICATION_TIMEOUT;
pub use opening::{OpeningQueue, start_connection};
pub use socket::secure_socket;

/// Time after which a pipeline lets the other connections of its event loop run.
const TIME_SLICE: Duration = Duration::from_micros(500);
/// Capacity kept between requests, so that one huge request does not pin its memory.
const RETAINED_ARGUMENT_COUNT: usize = 256;

struct Connection<B: Backend> {
    server: Arc<Server<B>>,
    channel: Channel<B>,
    session: B::Session,
    user: Arc<User>,
    request_parser: RequestParser,
    command_parser: CommandParser,
    arguments: Vec<Bytes>,
    /// Follows the arrival of all input in the parser's buffer.
    input_time: Instant,
    /// A request was parsed and has no reply in the queue yet.
    is_request_unanswered: bool,
    /// Set between `MULTI` and `EXEC`.
    transaction: Option<QueuedTransaction>,
    subscriptions: Option<Subscriptions>,
    watches: watch::Watches,
    /// Counts toward `--max-clients`.
    _permit: OwnedSemaphorePermit,
}

impl<B: Backend> Connection<B> {
    async fn open(server: Arc<Server<B>>, connection: AcceptedConnection) -> io::Result<Self> {
        let AcceptedConnection {
            stream,
            registration,
            establishment_bound,
            permit,
        } = connection;
        let config = MachineConfig {
            client_id: registration.client.id,
            establishment_bound,
            knows_all_writes: !B::WATCHES_CLIENT_INPUT,
            requires_password: server.settings.access.requires_password(),
            output_timeout: server.settings.client_output_timeout,
        };
        let machine = ConnectionMachine::new(config, Instant::now());
        let handshake = secure_socket(stream.try_into()?, server.settings.access.tls.as_ref());
        let socket = tokio::time::timeout(AUTHENTICATION_TIMEOUT, handshake).await??;
        Ok(Self {
            channel: Channel::new(server.clone(), socket, registration, machine),
            user: server.settings.access.get_initial_user(),
            server,
            session: B::Session::default(),
            request_parser: RequestParser::default(),
            command_parser: CommandParser::default(),
            arguments: Vec::new(),
            input_time: Instant::now(),
            is_request_unanswered: false,
            transaction: None,
            subscriptions: None,
            watches: watch::Watches::default(),
            _permit: permit,
        })
    }

    async fn run(mut self) {
        match self.serve_requests().await {
            Ok(loop_index) => self.migrate_to_loop(loop_index),
            Err(reason) => self.close(reason).await,
        }
    }

    fn migrate_to_loop(mut self, loop_index: usize) {
        let runtime = self.server.event_loops[loop_index].runtime.clone();
        runtime.spawn(async move {
            if let Err(error) = self.channel.move_to_loop(loop_index) {
                // The socket still works, through the epoll instance of the previous loop.
                tracing::warn!(%error, loop_index, "cannot register a socket with its event loop");
            }
            // Until this loop has polled the socket, it would look empty and end the pipeline.
            tokio::task::yield_now().await;
            self.run().await;
        });
    }

    async fn close(self, reason: CloseReason) {
        let Self {
            mut channel,
            is_request_unanswered,
            _permit,
            ..
        } = { self };
        let address = channel.get_client().address;
        match reason {
            CloseReason::ClientMemoryLimit(_) | CloseReason::OutputTimeout(_) => {
                tracing::warn!(%address, %reason, "closing a client connection");
            }
            _ => tracing::debug!(%address, %reason, "closing a client connection"),
        }
        let is_error = match reason {
            CloseReason::ClientMemoryLimit(_) => {
                channel.unanswered_count += usize::from(is_request_unanswered);
                match channel.refuse_pipeline(&reason).await {
                    Ok(()) | Err(CloseReason::Protocol(_)) => true,
                    Err(error) => {
                        return tracing::debug!(%address, %error, "cannot refuse a pipeline");
                    }
                }
            }
            CloseReason::EndOfInput | CloseReason::CloseRequested => false,
            CloseReason::Protocol(_) | CloseReason::HttpRequest => {
                channel.replies.get_writer().write_error(&reason);
                true
            }
            CloseReason::AuthenticationTimeout(_)
            | CloseReason::OutputTimeout(_)
            | CloseReason::Io(_) => return,
        };
        if let Err(error) = channel.close(is_error).await {
            tracing::debug!(%address, %error, "cannot send the last replies");
        }
    }

    /// Returns the index of another event loop once the balancer has assigned one.
    async fn serve_requests(&mut self) -> Result<usize, CloseReason> {
        loop {
            self.wait_for_input().await?;
            self.input_time = Instant::now();
            while let Err(reason) = self.execute_buffered_requests().await {
                if matches!(reason, CloseReason::Protocol(_)) {
                    self.flush_reads().await?;
                }
                Box::pin(self.refuse_oversized_request(reason)).await?;
                self.input_time = Instant::now();
            }
            let loop_index = self.channel.get_client().get_loop_index();
            if loop_index != self.channel.loop_index {
                return Ok(loop_index);
            }
        }
    }

    async fn wait_for_input(&mut self) -> Result<(), CloseReason> {
        let Some(subscriptions) = &mut self.subscriptions else {
            return self.channel.read_input().await;
        };
        loop {
            tokio::select! {
                result = self.channel.read_input() => return result,
                event = subscriptions.receive_event() => {
                    subscriptions.write_event(&event, &mut self.channel.replies.get_writer());
                }
            }
        }
    }

    async fn execute_buffered_requests(&mut self) -> Result<(), CloseReason> {
        let mut slice_start = Instant::now();
        let byte_count = self.channel.input.bytes.len();
        let mut request_count = 0;
        while !self.channel.must_close() && self.parse_request()? {
            self.channel.input.release_request();
            request_count += 1;
            self.is_request_unanswered = true;
            self.execute_request().await?;
            self.is_request_unanswered = false;
            self.channel.machine.finish_request();
            self.channel.machine.set_watching(self.watches.is_active());
            self.charge_session_state(0);
            self.channel.wait_for_reply_capacity().await?;
            let turn_start = slice_start.max(self.channel.resume_time);
            if !self.channel.input.bytes.is_empty() && turn_start.elapsed() > TIME_SLICE {
                self.record_busy_time(slice_start.elapsed());
                self.channel.yield_to_other_connections().await?;
                slice_start = Instant::now();
            }
        }
        self.flush_reads().await?;
        if self.channel.must_close() {
            return Err(CloseReason::CloseRequested);
        }
        let event = Event::InputParsed {
            byte_count,
            request_count,
            ends_inside_request: !self.channel.input.bytes.is_empty(),
        };
        let now = Instant::now();
        self.channel.machine.handle_event(event, now);
        self.record_busy_time(now - slice_start);
        self.charge_session_state(0);
        let declared_bytes = self.request_parser.get_declared_bytes();
        let argument_count = self.request_parser.get_declared_argument_count();
        self.channel
            .reserve_request(declared_bytes, argument_count)
            .await
    }

    /// Answers and discards an array request above the limits, or returns any other `reason`. A close
    /// would make a stock client resend the earlier writes of its pipeline.
    async fn refuse_oversized_request(&mut self, reason: CloseReason) -> Result<(), CloseReason> {
        use ProtocolError::{RequestTooLarge, TooManyArguments};
        let is_skippable =
            self.channel.machine.is_authenticated() && self.channel.input.bytes.starts_with(b"*");
        let error =
            match reason {
                CloseReason::Protocol(
                    error @ (RequestTooLarge { .. } | TooManyArguments { .. }),
                ) if is_skippable => CommandError::Invalid(error.to_string()),
                _ => return Err(reason),
            };
        self.request_parser = RequestParser::default();
        match self.transaction {
            Some(_) => {
                self.execute_in_transaction(Err(error), Bytes::new())
                    .await?
            }
            None => self.write_reply(&Reply::Error(error)),
        }
        self.channel.discard_request().await
    }

    /// `request_bytes` is the memory of the request that is being executed.
    fn charge_session_state(&mut self, request_bytes: usize) {
        let transaction = self.transaction.as_ref();
        let subscriptions = self.subscriptions.as_ref();
        self.channel.external_bytes = request_bytes
            + transaction.map_or(0, QueuedTransaction::get_byte_count)
            + subscriptions.map_or(0, Subscriptions::get_memory_bytes)
            + self.watches.get_memory_bytes()
            + self.request_parser.get_scratch_bytes();
    }

    /// Caps the time at two slices, because a longer one was mostly spent waiting.
    fn record_busy_time(&self, duration: Duration) {
        let busy_ns = duration.min(2 * TIME_SLICE).as_nanos() as u64;
        self.channel
            .get_client()
            .busy_ns
            .fetch_add(busy_ns, Relaxed);
    }

    fn parse_request(&mut self) -> Result<bool, CloseReason> {
        let limits = match self.channel.machine.is_authenticated() {
            true => RequestLimits::AUTHENTICATED,
            false => RequestLimits::UNAUTHENTICATED,
        };
        Ok(self.request_parser.parse_request(
            &mut self.channel.input.bytes,
            limits,
            &mut self.arguments,
        )?)
    }

    async fn execute_request(&mut self) -> Result<(), CloseReason> {
        let (mut request, parsed_bytes) =
            measure_held_bytes(|| self.command_parser.parse_command(&self.arguments));
        let encoded = self.request_parser.take_encoded_request();
        if parsed_bytes >= LARGE_BUFFER_BYTES {
            request = Box::pin(self.reserve_parsed_search(request, parsed_bytes)).await?;
        }
        let refusal = (self.find_role_refusal(&request))
            .or_else(|| self.find_refusal(&request).map(String::from));
        let is_read = (request.as_ref())
            .is_ok_and(|request| matches!(request.command, Command::Data(DataCommand::Read(_))));
        if !is_read || refusal.is_some() {
            self.flush_reads().await?;
        }
        if request.is_err() && is_http_request(&self.arguments) {
            return Err(CloseReason::HttpRequest);
        }
        let byte_count = estimate_command_bytes(&self.arguments, parsed_bytes);
        self.charge_session_state(byte_count);
        if let Some(transaction) = &mut self.transaction {
            transaction.count_request(&self.arguments, parsed_bytes);
        }
        self.arguments.clear();
        self.arguments.shrink_to(RETAINED_ARGUMENT_COUNT);
        if let Some(refusal) = refusal {
            self.refuse_request(&request, refusal);
            return Ok(());
        }
        if self.transaction.is_some() {
            return self.execute_in_transaction(request, encoded).await;
        }
        match request {
            Ok(Request {
                command,
                min_position,
                ..
            }) => match command {
                Command::Data(command) => {
                    return self
                        .execute_data_command(command, encoded, byte_count, min_position)
                        .await;
                }
                Command::Session(command) => return self.execute_session_command(command).await,
                Command::Node(command) => {
                    return Box::pin(self.execute_node_command(command, encoded)).await;
                }
                Command::Multi => {
                    self.transaction = Some(QueuedTransaction::default());
                    self.write_reply(&Reply::OK);
                }
                Command::Exec => self.write_invalid("EXEC without MULTI"),
                Command::Discard => self.write_invalid("DISCARD without MULTI"),
            },
            Err(error) => self.write_reply(&Reply::Error(error)),
        }
        Ok(())
    }

    /// Returns the error line for a request that the connection's state does not allow.
    fn find_refusal(&self, request: &Result<Request, CommandError>) -> Option<&'static str> {
        use SessionCommand::{Ping, Quit, Reset, Subscribe, Unsubscribe};
        let session_command = match request {
            Ok(Request {
                command: Command::Session(command),
                ..
            }) => Some(command),
            _ => None,
        };
        if let Ok(Request {
            command: Command::Data(DataCommand::Write(write)),
            ..
        }) = request
            && matches!(write, vecgraft_model::WriteCommand::CheckUnchanged(_))
        {
            return Some("ERR unknown command '_UNCHANGED': use WATCH");
        }
        let is_allowed = !self.is_in_resp2_subscriber_mode()
            || matches!(
                session_command,
                Some(Subscribe { .. } | Unsubscribe { .. } | Ping(_) | Quit | Reset)
            );
        (!is_allowed).then_some(
            "ERR only (P)SUBSCRIBE, (P)UNSUBSCRIBE, PING, QUIT and RESET are allowed while subscribed",
        )
    }

    async fn execute_node_command(
        &mut self,
        command: NodeCommand,
        encoded: Bytes,
    ) -> Result<(), CloseReason> {
        self.channel.finish_writes().await?;
        if may_hand_over(&command) {
            self.channel.end_pipeline();
        }
        let client_id = self.channel.get_client().id;
        let is_shutdown = matches!(command, NodeCommand::Shutdown);
        let is_blocking = matches!(command, NodeCommand::Wait { .. });
        let (logged_command, start_time) =
            ((!is_blocking).then(|| encoded.clone()), Instant::now());
        let reply = B::execute_node_command(
            &self.server,
            &mut self.session,
            &mut self.channel,
            client_id,
            command,
            encoded,
        )
        .await?;
        let (commands, client) = (logged_command.as_slice(), Some(self.channel.get_client()));
        (self.server.slow_log).record_request(commands, start_time.elapsed(), client);
        match reply {
            // Redis clients take any reply to `SHUTDOWN` for a failure.
            Ok(_) if is_shutdown => return Err(CloseReason::CloseRequested),
            Ok(NodeReply::Value(reply)) => self.write_reply(&reply),
            Ok(NodeReply::Text(text)) => self.channel.replies.get_writer().write_verbatim(&text),
            Err(error) => self.channel.encode_result(&ReplyShape::PLAIN, Err(error)),
        }
        Ok(())
    }

    fn write_reply(&mut self, reply: &Reply) {
        let replies = &mut self.channel.replies;
        (replies.get_sized_writer(reply.count_bytes())).write_reply(reply);
    }

    fn write_invalid(&mut self, message: impl Into<String>) {
        self.write_reply(&Reply::Error(CommandError::Invalid(message.into())));
    }
}

/// Returns about how much memory the command that was parsed from `arguments` holds. The parser has
/// allocated `parsed_bytes` for it.
fn estimate_command_bytes(arguments: &[Bytes], parsed_bytes: usize) -> usize {
    let text_bytes: usize = arguments.iter().map(Bytes::len).sum();
    size_of::<DataCommand>() + size_of_val(arguments).max(parsed_bytes) + text_bytes
}

fn is_http_request(arguments: &[Bytes]) -> bool {
    matches!(arguments, [_, _, version] if version.starts_with(b"HTTP/1."))
        || arguments[0].eq_ignore_ascii_case(b"Host:")
}
