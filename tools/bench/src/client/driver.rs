//! Sends a client's requests over non-blocking connections, in a closed loop or at a fixed rate.
//!
//! Invariants: every request that was encoded gets exactly one `handle_reply` call and is never
//! sent twice. At a fixed rate, latency counts from the scheduled time, and a request that is too
//! late to send is counted as an error rather than silently omitted.

use super::Cluster;
use super::load::read_thread_cpu_time;
use super::resp::{Reply, ReplyBuffer};
use super::schedule::{Schedule, ScheduleOptions};
use crate::history::{Event, EventKind, get_time_us};
use crate::task::{Task, TaskControl, TaskOutput};
use anyhow::Result;
use nix::poll::{PollFd, PollFlags, ppoll};
use std::collections::VecDeque;
use std::io::{ErrorKind, Write};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};
use vecgraft_client::Stream;

const MAX_WAIT_US: u64 = 5_000;
const RECONNECT_DELAY: Duration = Duration::from_millis(2);
const CONNECT_TIMEOUT: Duration = Duration::from_millis(500);

/// The last `Event::connection_id` that was assigned.
static CONNECTION_COUNT: AtomicU32 = AtomicU32::new(0);

/// Prefix of the error that replaces the reply when a connection is lost or times out.
pub const CONNECTION_ERROR: &str = "CONNECTION";

pub trait Client: Send + 'static {
    type Request;

    /// Appends the next request to `output` and returns it with its number of commands, or
    /// returns `None` if the client has finished.
    fn encode_request(
        &mut self,
        scheduled_us: u64,
        output: &mut Vec<u8>,
    ) -> Option<(Self::Request, usize)>;

    /// Takes the reply to the request's last command, or the first error among its replies, and
    /// returns the event to record. `Err` is recorded as a malformed reply.
    fn handle_reply(&mut self, request: Self::Request, reply: &Reply) -> Result<Option<EventKind>>;

    /// If false, `handle_reply` gets `Reply::Nil` in place of an array, which saves its parsing.
    fn needs_array_reply(_request: &Self::Request) -> bool {
        true
    }

    /// Returns the event to record for a failed attempt to connect.
    fn handle_connect_error(&mut self, _message: &str) -> Option<EventKind> {
        None
    }

    /// Is called instead of `encode_request` for a request that is too late to send.
    fn handle_skipped_request(&mut self, _scheduled_us: u64) {}
}

#[derive(Clone, Copy)]
pub enum Target {
    /// A node or a router.
    Node(usize),
    /// Follows `Cluster::get_primary`.
    Primary,
}

/// The values apply to each client, which has a thread of its own.
#[derive(Clone, Copy)]
pub struct DriverOptions {
    pub target: Target,
    pub connection_count: usize,
    /// Requests in flight on one connection, at most.
    pub pipeline_depth: usize,
    /// `None` sends a request whenever a connection has room for one.
    pub requests_per_second: Option<f64>,
    pub schedule: ScheduleOptions,
    pub timeout: Duration,
}

pub fn start_clients(
    cluster: &Arc<Cluster>,
    options: DriverOptions,
    clients: Vec<impl Client>,
) -> Task {
    // The allocator otherwise returns the set-up's freed memory to the kernel a few seconds later,
    // on a client's thread. That stalls the thread for about 55 ms at 20M keys.
    mimalloc::collect(true);
    let interval_us = options.requests_per_second.map_or(0.0, |rate| 1e6 / rate);
    let phase_us = interval_us / clients.len() as f64;
    let start_us = get_time_us() as f64;
    Task::spawn(clients.into_iter().enumerate().map(|(index, client)| {
        let cluster = Arc::clone(cluster);
        move |control: &TaskControl| {
            let driver = Driver {
                cluster: &cluster,
                control,
                options,
                client,
                node: 0,
                channels: Vec::new(),
                next_channel_index: 0,
                schedule: Schedule::new(options.schedule, start_us + index as f64 * phase_us),
                last_blocked_us: 0,
                is_finished: false,
                output: TaskOutput::default(),
            };
            driver.run_until_drained()
        }
    }))
}

struct PendingRequest<Request> {
    connection_id: u32,
    request: Request,
    remaining_reply_count: usize,
    first_error: Option<Reply>,
    scheduled_us: u64,
    sent_us: u64,
}

struct Channel<Request> {
    connection_id: u32,
    stream: Stream,
    unsent_bytes: Vec<u8>,
    input: ReplyBuffer,
    pending_requests: VecDeque<PendingRequest<Request>>,
}

impl<Request> Channel<Request> {
    fn has_unsent_bytes(&self) -> bool {
        !self.unsent_bytes.is_empty() || self.stream.has_buffered_output()
    }

    /// Reads from a readable socket, until TLS buffers no more input, which `ppoll` cannot see.
    fn fill_input(&mut self) -> std::io::Result<()> {
        loop {
            match self.input.fill_from(&mut self.stream) {
                // The socket held only a part of a TLS record.
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Ok(()) if self.stream.has_buffered_input() => {}
                result => return result,
            }
        }
    }
}

struct Driver<'a, C: Client> {
    cluster: &'a Cluster,
    control: &'a TaskControl,
    options: DriverOptions,
    client: C,
    node: usize,
    channels: Vec<Channel<C::Request>>,
    next_channel_index: usize,
    schedule: Schedule,
    /// The last time at which no connection could take a request.
    last_blocked_us: u64,
    is_finished: bool,
    output: TaskOutput,
}

impl<C: Client> Driver<'_, C> {
    fn run_until_drained(mut self) -> TaskOutput {
        // The default slack would add 50 µs to each latency measured from a scheduled time.
        let _ = nix::sys::prctl::set_timerslack(1);
        // The schedule begins once the connections are open.
        let (start, start_cpu_time) = (Instant::now(), read_thread_cpu_time());
        if self.connect_channels() {
            self.schedule.postpone_requests(start.elapsed());
        }
        loop {
            if !self.is_finished && self.control.is_stopping() {
                self.finish_schedule();
            }
            if self.is_finished
                && self
                    .channels
                    .iter()
                    .all(|channel| channel.pending_requests.is_empty())
            {
                let generator = &mut self.output.generator;
                generator.cpu_time = read_thread_cpu_time() - start_cpu_time;
                generator.max_thread_cpu_share =
                    generator.cpu_time.div_duration_f64(start.elapsed());
                return self.output;
            }
            let mut wait_us = MAX_WAIT_US;
            if !self.is_finished && self.connect_channels() {
                wait_us = wait_us.min(self.encode_due_requests());
            }
            let is_blocked = self.find_channel_with_room().is_none();
            if let Err(error) = self.exchange_bytes(wait_us) {
                self.close_channels(&format!("{error:#}"));
            }
            if is_blocked {
                self.last_blocked_us = get_time_us();
            }
        }
    }

    /// Sends the requests that are due if a connection has room, and skips the others, so that a
    /// client that is blocked until the end does not omit them.
    fn finish_schedule(&mut self) {
        if let Some(interval_us) = self.get_interval_us() {
            let end_us = get_time_us();
            self.encode_due_requests();
            while self.schedule.get_next_us() < end_us {
                (self.client).handle_skipped_request(self.schedule.get_next_us());
                self.schedule.advance_request(interval_us);
            }
        }
        self.is_finished = true;
    }

    /// Returns `None` in a closed loop.
    fn get_interval_us(&self) -> Option<f64> {
        (self.options.requests_per_second).map(|rate| 1e6 / (rate * self.control.get_rate_factor()))
    }

    fn connect_channels(&mut self) -> bool {
        let node = match self.options.target {
            Target::Node(node) => node,
            Target::Primary => self.cluster.get_primary(),
        };
        if node != self.node {
            self.close_channels("the primary changed");
            self.node = node;
        }
        while self.channels.len() < self.options.connection_count {
            let start_us = get_time_us();
            let connection = self.cluster.connect_with_timeout(node, CONNECT_TIMEOUT);
            let stream = connection.map(|connection| connection.into_stream());
            match stream.and_then(|stream| {
                Ok(stream.get_socket().set_nonblocking(true).map(|()| stream)?)
            }) {
                Ok(stream) => self.channels.push(Channel {
                    connection_id: CONNECTION_COUNT.fetch_add(1, Relaxed) + 1,
                    stream,
                    unsent_bytes: Vec::new(),
                    input: ReplyBuffer::default(),
                    pending_requests: VecDeque::new(),
                }),
                Err(error) => {
                    let message = format!("{CONNECTION_ERROR} {error:#}");
                    self.output.count_errors(&message, 1);
                    let kind = self.client.handle_connect_error(&message);
                    self.output
                        .events
                        .extend(kind.map(|kind| Event::create_since(node, start_us, kind)));
                    self.close_channels(&message);
                    std::thread::sleep(RECONNECT_DELAY);
                    return false;
                }
            }
        }
        true
    }

    /// Returns the next idle channel, or else the one with the fewest requests in flight.
    fn find_channel_with_room(&self) -> Option<usize> {
        let channel_count = self.channels.len();
        let indexes =
            (0..channel_count).map(|step| (self.next_channel_index + step) % channel_count);
        let get_depth = |index: &usize| self.channels[*index].pending_requests.len();
        let idle_index = indexes.clone().find(|index| get_depth(index) == 0);
        (idle_index.or_else(|| indexes.min_by_key(get_depth)))
            .filter(|index| get_depth(index) < self.options.pipeline_depth)
    }

    /// Returns the time until the next request can be sent, if no reply arrives first.
    fn encode_due_requests(&mut self) -> u64 {
        let now_us = get_time_us();
        let interval_us = self.get_interval_us();
        while let Some(interval_us) = interval_us
            && let Some(scheduled_us) = self.schedule.skip_late_request(now_us, interval_us)
        {
            self.output
                .count_errors("SKIPPED too far behind schedule", 1);
            self.client.handle_skipped_request(scheduled_us);
        }
        loop {
            let scheduled_us = interval_us.map_or(now_us, |_| self.schedule.get_next_us());
            if scheduled_us > now_us {
                return scheduled_us - now_us;
            }
            let Some(index) = self.find_channel_with_room() else {
                return MAX_WAIT_US;
            };
            let channel = &mut self.channels[index];
            let Some((request, command_count)) = self
                .client
                .encode_request(scheduled_us, &mut channel.unsent_bytes)
            else {
                self.is_finished = true;
                return 0;
            };
            channel.pending_requests.push_back(PendingRequest {
                connection_id: channel.connection_id,
                request,
                remaining_reply_count: command_count,
                first_error: None,
                scheduled_us,
                sent_us: now_us,
            });
            if interval_us.is_some() {
                let generator = &mut self.output.generator;
                let due_us = scheduled_us.max(self.last_blocked_us);
                generator.send_delay.record_us(get_time_us() - due_us);
                generator.blocked_request_count += u64::from(due_us > scheduled_us);
            }
            self.output.generator.request_count += 1;
            self.next_channel_index = index + 1;
            self.schedule.advance_request(interval_us.unwrap_or(0.0));
        }
    }

    fn exchange_bytes(&mut self, wait_us: u64) -> Result<()> {
        let mut descriptors = Vec::with_capacity(self.channels.len());
        let mut polled_indexes = Vec::with_capacity(self.channels.len());
        let next_index = self.find_channel_with_room();
        for (index, channel) in self.channels.iter_mut().enumerate() {
            // Each descriptor costs CPU time in every call. One idle channel suffices to notice
            // that the server has closed the connections.
            if channel.pending_requests.is_empty() && Some(index) != next_index {
                continue;
            }
            polled_indexes.push(index);
            let mut flags = PollFlags::POLLIN;
            if channel.has_unsent_bytes() {
                match channel.stream.write(&channel.unsent_bytes) {
                    Ok(byte_count) => drop(channel.unsent_bytes.drain(..byte_count)),
                    Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                    Err(error) => return Err(error.into()),
                }
                flags.set(PollFlags::POLLOUT, channel.has_unsent_bytes());
            }
            descriptors.push(PollFd::new(channel.stream.get_socket().as_fd(), flags));
        }
        match ppoll(
            &mut descriptors,
            Some(Duration::from_micros(wait_us).into()),
            None,
        ) {
            Ok(_) | Err(nix::errno::Errno::EINTR) => {}
            Err(error) => return Err(error.into()),
        }
        let is_readable = |descriptor: &PollFd| {
            descriptor
                .revents()
                .is_some_and(|flags| !(flags - PollFlags::POLLOUT).is_empty())
        };
        let readable_flags: Vec<bool> = descriptors.iter().map(is_readable).collect();
        let oldest_allowed_us =
            get_time_us().saturating_sub(self.options.timeout.as_micros() as u64);
        for (index, is_readable) in polled_indexes.into_iter().zip(readable_flags) {
            if is_readable {
                self.receive_replies(index)?;
            } else if let Some(pending) = self.channels[index].pending_requests.front() {
                let timeout = self.options.timeout;
                anyhow::ensure!(
                    pending.sent_us >= oldest_allowed_us,
                    "no reply within {timeout:?}"
                );
            }
        }
        Ok(())
    }

    fn receive_replies(&mut self, channel_index: usize) -> Result<()> {
        self.channels[channel_index].fill_input()?;
        let received_us = get_time_us();
        loop {
            let channel = &mut self.channels[channel_index];
            let next_request = channel.pending_requests.front();
            let reply = match next_request.is_none_or(|next| C::needs_array_reply(&next.request)) {
                true => channel.input.pop_reply()?,
                false => channel.input.pop_reply_without_array()?,
            };
            let Some(reply) = reply else {
                return Ok(());
            };
            let Some(mut pending) = channel.pending_requests.pop_front() else {
                anyhow::bail!("reply without a request: {reply:?}");
            };
            pending.remaining_reply_count -= 1;
            if pending.remaining_reply_count == 0 {
                let reply = pending.first_error.take().unwrap_or(reply);
                self.complete_request(pending, &reply, received_us);
            } else {
                if let Reply::Error(_) = reply {
                    pending.first_error.get_or_insert(reply);
                }
                channel.pending_requests.push_front(pending);
            }
        }
    }

    fn close_channels(&mut self, reason: &str) {
        let reply = Reply::Error(format!("{CONNECTION_ERROR} {reason}"));
        self.output.lost_connection_count += self.channels.len() as u64;
        for channel in std::mem::take(&mut self.channels) {
            for pending in channel.pending_requests {
                self.complete_request(pending, &reply, get_time_us());
            }
        }
    }

    fn complete_request(
        &mut self,
        pending: PendingRequest<C::Request>,
        reply: &Reply,
        received_us: u64,
    ) {
        match reply {
            Reply::Error(message) => self.output.count_errors(message, 1),
            _ => {
                if self.control.count_success() {
                    self.output
                        .latencies
                        .record_us(received_us - pending.scheduled_us);
                }
            }
        }
        let kind = (self.client.handle_reply(pending.request, reply))
            .unwrap_or_else(|error| Some(EventKind::Malformed(format!("{error:#}"))));
        self.output.events.extend(kind.map(|kind| Event {
            node: self.node,
            connection_id: pending.connection_id,
            scheduled_us: pending.scheduled_us,
            sent_us: pending.sent_us,
            received_us,
            kind,
        }));
    }
}
