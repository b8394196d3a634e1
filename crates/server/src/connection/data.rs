//! Executes reads and submits writes.
//!
//! A cheap read runs on the event loop. A search there allocates nothing and makes no system call.

use super::reply_queue::WriteSize;
use super::reservation::{count_reply_bytes, describe_unfitting_reply};
use super::suspended_search::{may_need_holder, try_suspended_search};
use super::transaction::ReplyShape;
use super::{CloseReason, Connection};
use crate::metrics::CommandKind;
use crate::sentinel::is_writing_to_former_primary;
use futures_util::FutureExt;
use std::cell::RefCell;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;
use vecgraft_cluster::{Node, PendingWrite};
use vecgraft_model::{
    CommandError, DataCommand, Position, ReadCommand, Reply, SearchResponse, Transaction,
    TransactionResult,
};
use vecgraft_store::{CancellationGuard, ExecuteReads, ReplyCharge, SearchContext, Store};

/// Longest wait for `WITHPOSITION MIN`. It is below the 5 s socket timeout of redis-py.
const POSITION_TIMEOUT: Duration = Duration::from_secs(3);
/// Longest wait for an index that is being built, or for a holder, before the reply is an error.
const LOADING_TIMEOUT: Duration = Duration::from_secs(2);
/// Longest wait for this node to catch up with a holder that has overwritten the vectors of a read.
/// It is twice the default lag at which the node stops being ready.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(10);
/// A read that outlasts `LOADING_TIMEOUT` still runs this often, each time at a newer position. Its
/// holder may have dropped the vectors of the former one.
const MIN_READ_ATTEMPT_COUNT: u32 = 4;
/// The most that polling adds to `LOADING_TIMEOUT`.
const LOADING_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// How often a read on the pool looks for the end of its client's input.
const CANCELLATION_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// How long a read can outlast its client's input while it delays no other read.
const HALF_CLOSED_READ_TIMEOUT: Duration = Duration::from_secs(5);
/// An event loop keeps no larger buffer for its next search.
const RETAINED_RESPONSE_BYTES: usize = 1 << 20;

/// The replies stay charged while they wait for their event loop, and until they are encoded.
type ReadOutput = Result<(TransactionResult, ReplyCharge), CommandError>;

thread_local! {
    static SEARCH_SCRATCH: RefCell<(SearchContext, SearchResponse)> = RefCell::default();
}

impl Connection {
    pub(super) async fn execute_data_command(
        &mut self,
        command: DataCommand,
        byte_count: usize,
        min_position: Option<Position>,
    ) -> Result<(), CloseReason> {
        if !self.wait_for_position(min_position).await? {
            return Ok(());
        }
        let reports_position = min_position.is_some();
        let shape = ReplyShape::Single { reports_position };
        let DataCommand::Read(read) = command else {
            return self.submit_writes(vec![command], byte_count, shape).await;
        };
        self.channel.finish_writes().await?;
        let start_time = Instant::now();
        if !self.try_read_inline(&read, reports_position) {
            return Box::pin(self.execute_reads(vec![read], shape)).await;
        }
        self.record_latency(classify_read(&read), start_time);
        if let ReadCommand::Search(request) = read {
            self.command_parser.recycle_search(request);
        }
        Ok(())
    }

    /// Returns false, after writing the error reply, if the node does not reach `min_position`.
    pub(super) async fn wait_for_position(
        &mut self,
        min_position: Option<Position>,
    ) -> Result<bool, CloseReason> {
        let Some(position @ Position(1..)) = min_position else {
            return Ok(true);
        };
        let node = self.server.node.clone();
        let mut wait = pin!(node.wait_for_position(position, POSITION_TIMEOUT));
        let result = match wait.as_mut().now_or_never() {
            Some(result) => result,
            None => {
                self.channel.pipeline.has_waited_for_data = true;
                self.channel.wait_for(wait).await?
            }
        };
        Ok(result
            .map_err(|error| self.write_reply(&Reply::Error(error)))
            .is_ok())
    }

    pub(super) async fn submit_writes(
        &mut self,
        transaction: Transaction,
        byte_count: usize,
        shape: ReplyShape,
    ) -> Result<(), CloseReason> {
        let size = WriteSize {
            request_bytes: byte_count,
            has_reads: (transaction.iter()).any(|command| matches!(command, DataCommand::Read(_))),
        };
        if size.has_reads {
            self.channel.wait_for_reply_window().await?;
        }
        self.channel
            .wait_for(self.server.node.wait_for_write_capacity())
            .await?;
        self.channel.admit_write().await?;
        let client = self.channel.get_client();
        if is_writing_to_former_primary(&self.server, client) {
            client.request_drain();
        }
        let accepts_writes = self.server.node.is_accepting_writes();
        let write = match self.channel.pipeline.check_refusal(accepts_writes)? {
            Some(error) => PendingWrite::from_error(error),
            None => {
                let write = self
                    .channel
                    .submit_in_order(transaction, byte_count)
                    .await?;
                (write.get_refusal()).inspect(|error| self.channel.pipeline.record_refusal(error));
                write
            }
        };
        self.channel.replies.push_write(write, shape, size);
        Ok(())
    }

    /// Executes `reads` at one position. If the reply has to wait for room, it is built again afterwards.
    pub(super) async fn execute_reads(
        &mut self,
        reads: Vec<ReadCommand>,
        shape: ReplyShape,
    ) -> Result<(), CloseReason> {
        self.channel.finish_writes().await?;
        let start_time = Instant::now();
        let kind = reads.first().map_or(CommandKind::Read, classify_read);
        let reads = Arc::new(reads);
        let mut output = self.build_replies(&reads).await?;
        let reply_bytes = output
            .as_ref()
            .map_or(0, |(result, _)| count_reply_bytes(result));
        if !self.channel.try_reserve_reply(reply_bytes) {
            drop(output);
            output = match self.channel.reserve_reply(reply_bytes).await? {
                true => self.build_replies(&reads).await?,
                false => Err(CommandError::OutOfMemory(describe_unfitting_reply(
                    reply_bytes,
                ))),
            };
        }
        self.write_read_result(&shape, output);
        self.record_latency(kind, start_time);
        Ok(())
    }

    fn write_read_result(&mut self, shape: &ReplyShape, output: ReadOutput) {
        match output {
            Ok((result, _charge)) => self.write_result(shape, Ok(result)),
            Err(error) => self.write_result(shape, Err(error)),
        }
    }

    /// Runs `reads` on the pool unless they only wait for a holder.
    async fn build_replies(
        &mut self,
        reads: &Arc<Vec<ReadCommand>>,
    ) -> Result<ReadOutput, CloseReason> {
        let start_time = Instant::now();
        let search = try_suspended_search(&self.server.node, reads);
        if let Some(result) = self.channel.wait_for(search).await? {
            return Ok(charge_result(result));
        }
        let mut attempt_count = 0;
        loop {
            let permits = self.server.acquire_pool_permits();
            // Reads that their clients have abandoned must not keep the pool from the others.
            let permits = self.channel.wait_while_open(permits).await?;
            let log_index = self.server.node.get_applied_index();
            let (cancellation, reads) = (CancellationGuard::default(), reads.clone());
            let read = cancellation
                .wrap_read(move |store: &Store| charge_result(read_with_scratch(store, &reads)));
            let output = self.wait_for_pool_read(permits, read).await?.flatten();
            attempt_count += 1;
            let is_overtaken = || {
                (self.server.node.get_serving_store())
                    .is_ok_and(|store| store.was_overtaken_by_holder(log_index))
            };
            let has_timed_out = attempt_count >= MIN_READ_ATTEMPT_COUNT
                && start_time.elapsed() > LOADING_TIMEOUT
                && (start_time.elapsed() > CATCH_UP_TIMEOUT || !is_overtaken());
            if !output.as_ref().is_ok_and(|(result, _)| is_loading(result)) || has_timed_out {
                return Ok(output);
            }
            self.channel.pipeline.has_waited_for_data = true;
            self.channel
                .wait_for(tokio::time::sleep(LOADING_POLL_INTERVAL))
                .await?;
            let record_end = wait_for_partial_record(&self.server.node);
            self.channel.wait_for(record_end).await?;
        }
    }

    /// Runs `read`, and fails if its client disconnects. One that has only closed its sending side
    /// looks the same, so the read goes on for `HALF_CLOSED_READ_TIMEOUT` while the pool has room.
    async fn wait_for_pool_read<Output: Send + 'static>(
        &mut self,
        permits: OwnedSemaphorePermit,
        read: impl FnOnce(&Store) -> Output + Send + 'static,
    ) -> Result<Result<Output, CommandError>, CloseReason> {
        let start_time = Instant::now();
        let mut job = pin!(self.server.read_on_pool(permits, read));
        loop {
            let wait = timeout(CANCELLATION_POLL_INTERVAL, &mut job);
            if let Ok(output) = self.channel.wait_for(wait).await? {
                return Ok(output);
            }
            if (self.server.pool_permits.available_permits() == 0
                || start_time.elapsed() > HALF_CLOSED_READ_TIMEOUT)
                && let Err(reason @ CloseReason::EndOfInput) = self.channel.check_open()
            {
                return Err(reason);
            }
        }
    }

    /// Writes the reply and returns true, unless `read` is expensive or must wait.
    fn try_read_inline(&mut self, read: &ReadCommand, reports_position: bool) -> bool {
        let shape = ReplyShape::Single { reports_position };
        let store = match self.server.node.get_serving_store() {
            Ok(store) if store.is_expensive(read) || may_need_holder(&store, read) => return false,
            Ok(store) => store,
            Err(error) => {
                self.write_result(&shape, Err(error));
                return true;
            }
        };
        let ReadCommand::Search(request) = read else {
            let output = charge_result(store.read(std::slice::from_ref(read)));
            if let Ok((result, _)) = &output
                && (is_loading(result)
                    || !self.channel.try_reserve_reply(count_reply_bytes(result)))
            {
                return false;
            }
            self.write_read_result(&shape, output);
            return true;
        };
        SEARCH_SCRATCH.with_borrow_mut(|(context, response)| {
            context.rejects_long_search = true;
            let result = store.search(request, context, response);
            context.rejects_long_search = false;
            let large_response = (response.get_memory_bytes() > RETAINED_RESPONSE_BYTES)
                .then(|| std::mem::take(response));
            let response = large_response.as_ref().unwrap_or(response);
            if result.is_ok()
                && !self
                    .channel
                    .try_reserve_reply(response.get_max_encoded_bytes())
            {
                return false;
            }
            let writer = &mut self.channel.replies.get_writer();
            match result {
                Ok(()) => {
                    if reports_position {
                        writer.write_position_prefix(response.position);
                    }
                    writer.write_search_response(response);
                }
                Err(error) if error.is_loading() => return false,
                Err(error) => writer.write_error(error),
            }
            true
        })
    }

    fn record_latency(&self, kind: CommandKind, start_time: Instant) {
        let event_loop = &self.server.event_loops[self.channel.loop_index];
        event_loop.latencies[kind as usize].record_latency(start_time.elapsed());
    }
}

/// Waits until the record that is being written in slices, if any, is published.
async fn wait_for_partial_record(node: &Node) {
    let find_position = || {
        let store = node.get_serving_store().ok()?;
        let state = store.state.read();
        state.has_partial_record().then_some(state.cursor.position)
    };
    let position = find_position();
    while position.is_some() && find_position() == position {
        tokio::time::sleep(LOADING_POLL_INTERVAL).await;
    }
}

fn charge_result(result: TransactionResult) -> ReadOutput {
    ReplyCharge::for_encoding(count_reply_bytes(&result)).map(|charge| (result, charge))
}

/// Like `Store::read`, but a lone search reuses this thread's context.
fn read_with_scratch(store: &Store, reads: &[ReadCommand]) -> TransactionResult {
    let [ReadCommand::Search(request)] = reads else {
        return store.read(reads);
    };
    let mut response = Box::<SearchResponse>::default();
    let result = SEARCH_SCRATCH
        .with_borrow_mut(|(context, _)| store.search(request, context, &mut response));
    TransactionResult {
        position: response.position,
        replies: vec![result.map_or_else(Reply::Error, |()| Reply::Search(response))],
    }
}

fn classify_read(read: &ReadCommand) -> CommandKind {
    match read {
        ReadCommand::Search(_) => CommandKind::Search,
        _ => CommandKind::Read,
    }
}

fn is_loading(result: &TransactionResult) -> bool {
    result
        .replies
        .iter()
        .any(|reply| matches!(reply, Reply::Error(error) if error.is_loading()))
}
