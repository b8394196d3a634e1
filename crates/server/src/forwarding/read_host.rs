//! Executes the batches of a link like the pipelines of clients, under the same admission and limits.

use super::disk_stall::MIN_STALL;
use super::encoding::{
    describe_malformed_request, encode_reply, encode_result, get_resp_version, parse_command,
    recycle_search,
};
use super::state::LoopForwarding;
use crate::reads::execute_reads;
use crate::reply_shape::ReplyShape;
use crate::requester::{CloseReason, ReadRequest, Requester, WaitReason};
use crate::server::Server;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tokio::task::JoinHandle;
use vecgraft_forwarding::{
    BatchEnd, BatchReply, EncodedResult, ForwardedRead, ReadBatch, ReadHost, ReplySender,
};
use vecgraft_model::{
    CommandError, DataCommand, Position, ReadCommand, Reply, SearchResponse, TransactionResult,
};
use vecgraft_protocol::RespVersion;
use vecgraft_store::{ReplyCharge, get_reply_budget, has_process_capacity, measure_held_bytes};

/// A batch has no further read that would begin after this time, so that slow reads do not hold back finished ones.
const MAX_BATCH_DURATION: Duration = Duration::from_millis(10);

/// A query of about 100 terms.
const MAX_EXEMPT_REQUEST_BYTES: usize = 16 << 10;

static PARSED_BYTES: AtomicUsize = AtomicUsize::new(0);

/// The share of a parsed request, which no connection of this node is charged for. Running reads can fill
/// their budget at any time, so these have one of their own.
struct RequestCharge(usize);

impl RequestCharge {
    fn charge_bytes(byte_count: usize) -> Result<Self, CommandError> {
        let max_bytes = get_reply_budget();
        if byte_count <= MAX_EXEMPT_REQUEST_BYTES {
            return Ok(Self(0));
        }
        let add_bytes = |old_bytes| Some(old_bytes + byte_count).filter(|&sum| sum <= max_bytes);
        match PARSED_BYTES.fetch_update(Relaxed, Relaxed, add_bytes) {
            Ok(_) => Ok(Self(byte_count)),
            Err(_) => Err(CommandError::OutOfMemory(format!(
                "a request that needs {byte_count} bytes and the other routed ones exceed --max-client-memory {max_bytes}"
            ))),
        }
    }
}

impl Drop for RequestCharge {
    fn drop(&mut self) {
        if self.0 > 0 {
            PARSED_BYTES.fetch_sub(self.0, Relaxed);
        }
    }
}

pub(super) struct LinkReader {
    pub server: Arc<Server>,
    /// The event loop that reads and writes the link.
    pub loop_index: usize,
}

/// Counts reads in `received_read_count` until it is dropped.
struct ReceivedReads(Arc<LoopForwarding>, usize);

impl Drop for ReceivedReads {
    fn drop(&mut self) {
        self.0.received_read_count.fetch_sub(self.1, Relaxed);
    }
}

impl ReadHost for LinkReader {
    type Charge = ReplyCharge;

    fn spawn_batch(&self, batch: ReadBatch, sender: ReplySender<ReplyCharge>) -> JoinHandle<()> {
        let (server, loop_index) = (self.server.clone(), self.select_event_loop());
        let state = server.forwarding.event_loops[loop_index].clone();
        state
            .received_read_count
            .fetch_add(batch.reads.len(), Relaxed);
        let received_reads = ReceivedReads(state, batch.reads.len());
        let mut requester = BatchRequester {
            loop_index,
            version: RespVersion::Resp2,
            receive_time: Instant::now(),
            pipeline_wait: Duration::ZERO,
            is_sender_overloaded: batch.is_sender_overloaded,
            reply: BatchReply::default(),
            reply_bytes: 0,
            max_reply_bytes: batch.max_reply_bytes,
            charge: ReplyCharge::default(),
        };
        self.server.event_loops[loop_index]
            .runtime
            .spawn(async move {
                sender.wait_for_capacity().await;
                tokio::select! {
                    biased;
                    // An error has set the end of the reply.
                    _ = requester.execute_batch(&server, &batch) => {}
                    () = received_reads.0.stall_signals.wait_for_stall(batch.routing_wait) => {
                        let error = CommandError::Loading("the disk of a node does not respond".into());
                        requester.reply.end = BatchEnd::Refused(error);
                    }
                }
                drop(received_reads);
                requester.reply.queue_delay = server.estimate_link_delay(loop_index);
                sender.send_reply(requester.reply, requester.charge);
            })
    }
}

impl Server {
    /// Lists the event loops that run the reads of links, from `loop_index` on if that is one of them.
    fn list_spare_loops(&self, loop_index: usize) -> impl Iterator<Item = usize> {
        let loop_count = self.forwarding.spare_loop_count.load(Relaxed).max(1);
        (loop_index..loop_index + loop_count).map(move |index| index % loop_count)
    }

    /// Returns how long a further search of a link would wait. `loop_index` is the likeliest to be idle.
    pub(super) fn estimate_link_delay(&self, loop_index: usize) -> Duration {
        let estimate_delay = |index| self.admission.estimate_queue_delay(index);
        find_least_delay(self.list_spare_loops(loop_index), estimate_delay).1
            + self.read_pool.estimate_queue_delay()
            + MIN_STALL * u32::from(self.forwarding.is_disk_stalled.load(Relaxed))
    }
}

impl LinkReader {
    /// Prefers the link's own loop among equals, which saves two hand-overs between threads.
    fn select_event_loop(&self) -> usize {
        /// Converts the reads that wait for a loop, but are not in its queue yet, to a delay.
        const READ_DURATION: Duration = Duration::from_micros(200);
        let states = &self.server.forwarding.event_loops;
        let estimate_delay = |index: usize| {
            let read_count = states[index].received_read_count.load(Relaxed) as u32;
            self.server.admission.estimate_queue_delay(index) + READ_DURATION * read_count
        };
        find_least_delay(
            self.server.list_spare_loops(self.loop_index),
            estimate_delay,
        )
        .0
    }
}

/// Returns the first of `loop_indexes` with the least delay, and that delay.
fn find_least_delay(
    loop_indexes: impl Iterator<Item = usize>,
    estimate_delay: impl Fn(usize) -> Duration,
) -> (usize, Duration) {
    let mut best = (0, Duration::MAX);
    for index in loop_indexes {
        best = std::cmp::min_by_key(best, (index, estimate_delay(index)), |entry| entry.1);
        if best.1.is_zero() {
            break;
        }
    }
    best
}

struct BatchRequester {
    loop_index: usize,
    version: RespVersion,
    receive_time: Instant,
    pipeline_wait: Duration,
    is_sender_overloaded: bool,
    reply: BatchReply,
    reply_bytes: usize,
    max_reply_bytes: usize,
    charge: ReplyCharge,
}

impl BatchRequester {
    async fn execute_batch(
        &mut self,
        server: &Server,
        batch: &ReadBatch,
    ) -> Result<(), CloseReason> {
        let (mut first_reply_time, mut min_timeout) = (None, Duration::MAX);
        for read in batch.reads.iter() {
            // The finished replies wait for this read, which must not outlast their `TIMEOUT`.
            let timeout = read.timeout.unwrap_or(Duration::MAX);
            if self.receive_time.elapsed().saturating_add(timeout)
                > min_timeout.saturating_add(MAX_BATCH_DURATION)
            {
                break;
            }
            min_timeout = min_timeout.min(timeout);
            if read.min_position > self.reply.position {
                self.wait_for_position(server, read.min_position, batch.position_timeout)
                    .await;
            }
            if self.reply.end != BatchEnd::Finished {
                break;
            }
            if self.reply.outcomes.is_empty() {
                let check = server.node.check_position(read.min_position);
                self.reply.lost_position_error = check.await.err();
            }
            self.version = get_resp_version(&read.request);
            self.pipeline_wait = read.pipeline_wait;
            if read.timeout.is_some() {
                self.pipeline_wait += batch.routing_wait + self.reply.position_wait;
            }
            match (server.node.check_position(read.client_min_position).await)
                .and_then(|()| parse_charged_read(read))
            {
                Ok((mut request, _charge)) => {
                    execute_reads(server, self, &mut request).await?;
                    if let Some(ReadCommand::Search(search)) = request.reads.pop() {
                        recycle_search(search);
                    }
                }
                Err(error) => self.reply.outcomes.push(Err(error)),
            }
            if self.reply.end != BatchEnd::Finished
                || self.reply.lost_position_error.is_some()
                || first_reply_time.get_or_insert_with(Instant::now).elapsed()
                    + server.admission.estimate_turn_delay(self.loop_index)
                    > MAX_BATCH_DURATION
            {
                break;
            }
        }
        Ok(())
    }

    async fn wait_for_position(&mut self, server: &Server, position: Position, timeout: Duration) {
        self.reply.position = server.node.get_applied_position();
        if self.reply.position < position {
            let start_time = Instant::now();
            if Box::pin(server.node.wait_for_position(position, timeout))
                .await
                .is_err()
            {
                self.reply.end = BatchEnd::Behind;
            }
            self.reply.position = server.node.get_applied_position();
            self.reply.position_wait += start_time.elapsed();
        }
    }

    fn push_result(&mut self, result: EncodedResult) {
        self.reply_bytes += result.count_bytes();
        self.reply.position = self.reply.position.max(result.position);
        self.reply.outcomes.push(Ok(result));
    }
}

fn parse_charged_read(read: &ForwardedRead) -> Result<(ReadRequest, RequestCharge), CommandError> {
    let (request, parsed_bytes) = measure_held_bytes(|| parse_read(read));
    Ok((request?, RequestCharge::charge_bytes(parsed_bytes)?))
}

fn parse_read(read: &ForwardedRead) -> Result<ReadRequest, CommandError> {
    let reads = read
        .request
        .commands
        .iter()
        .map(|encoded| match parse_command(encoded)? {
            DataCommand::Read(read) => Ok(read),
            DataCommand::Write(_) => Err(describe_malformed_request()),
        });
    let shape = match read.is_transaction {
        true => ReplyShape::Exec {
            reports_position: false,
            slots: Vec::new(),
        },
        false => ReplyShape::PLAIN,
    };
    Ok(ReadRequest {
        reads: reads.collect::<Result<_, _>>()?,
        encoded: read.request.commands.iter().cloned().collect(),
        shape,
        ..ReadRequest::default()
    })
}

/// The sender applies the shape of each reply.
impl Requester for BatchRequester {
    fn get_loop_index(&self) -> usize {
        self.loop_index
    }

    fn get_resp_version(&self) -> RespVersion {
        self.version
    }

    fn is_sender_overloaded(&self) -> bool {
        self.is_sender_overloaded
    }

    fn get_arrival_time(&self) -> Instant {
        self.receive_time - self.pipeline_wait
    }

    fn get_newest_arrival_time(&self) -> Instant {
        self.receive_time
    }

    fn get_written_position(&self) -> Position {
        Position(0)
    }

    async fn wait_for<T: Send>(
        &mut self,
        reason: WaitReason,
        future: impl Future<Output = T> + Send,
    ) -> Result<T, CloseReason> {
        self.reply.has_waited_for_data |= reason == WaitReason::Data;
        Ok(future.await)
    }

    fn try_reserve_reply(&mut self, byte_count: usize) -> bool {
        let total_bytes = self.reply_bytes + byte_count;
        total_bytes <= self.max_reply_bytes && self.charge.grow_to(total_bytes).is_ok()
    }

    /// With a second charge, the read would begin again, and wait for memory while it holds that charge.
    fn try_reserve_charged_reply(&mut self, byte_count: usize, charge: &mut ReplyCharge) -> bool {
        if charge.get_bytes() > self.charge.get_bytes()
            && self.reply_bytes + byte_count <= self.max_reply_bytes
            // The reply exists twice while it is encoded.
            && has_process_capacity(byte_count)
        {
            std::mem::swap(&mut self.charge, charge);
        }
        self.try_reserve_reply(byte_count)
    }

    async fn reserve_reply(&mut self, byte_count: usize) -> Result<bool, CloseReason> {
        if self.reply_bytes + byte_count > self.max_reply_bytes {
            self.reply.end = BatchEnd::ReplyTooLarge(byte_count);
            return Err(CloseReason::CloseRequested);
        }
        Ok(self.try_reserve_reply(byte_count))
    }

    fn write_result(&mut self, _: &ReplyShape, result: Result<TransactionResult, CommandError>) {
        // A read of a replica that reaches no holder.
        let result = result.and_then(|result| {
            result.replies.iter().try_for_each(|reply| match reply {
                Reply::Error(error @ CommandError::Loading(_)) => Err(error.clone()),
                _ => Ok(()),
            })?;
            Ok(result)
        });
        match result {
            Ok(result) => self.push_result(encode_result(result, self.version)),
            Err(error @ CommandError::Loading(_)) => self.reply.end = BatchEnd::Refused(error),
            // A later timeout has used up the client's time.
            Err(error @ CommandError::Timeout(_))
                if self.receive_time.elapsed() < MAX_BATCH_DURATION =>
            {
                self.reply.end = BatchEnd::Refused(error);
            }
            Err(error) => self.reply.outcomes.push(Err(error)),
        }
    }

    fn write_search_response(&mut self, _: &ReplyShape, response: &SearchResponse) {
        let reply = encode_reply(self.version, response.get_max_encoded_bytes(), |writer| {
            writer.write_search_response(response)
        });
        self.push_result(EncodedResult {
            position: response.position,
            replies: vec![Ok(reply)],
        });
    }
}
