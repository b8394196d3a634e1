//! Executes reads on this node's store.
//!
//! A cheap read runs on the event loop. A search there allocates nothing and makes no system call.

mod suspended_search;

use crate::metrics::CommandKind;
use crate::reply_shape::{ReplyShape, count_reply_bytes, describe_unfitting_reply};
use crate::requester::{CloseReason, ReadRequest, Requester, WaitReason};
use crate::server::Server;
use std::cell::RefCell;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};
use suspended_search::{may_need_holder, try_suspended_search};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;
use vecgraft_cluster::Node;
use vecgraft_model::{
    CommandError, Position, ReadCommand, Reply, SearchResponse, TransactionResult,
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
/// How often a read on the pool checks whether others wait for it.
const CONTENTION_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// An event loop keeps no larger buffer for its next search.
const RETAINED_RESPONSE_BYTES: usize = 1 << 20;

/// The replies stay charged while they wait for their event loop, and until they are encoded.
type ReadOutput = Result<(TransactionResult, ReplyCharge), CommandError>;

thread_local! {
    static SEARCH_SCRATCH: RefCell<(SearchContext, SearchResponse)> = RefCell::default();
}

/// Writes the reply to `request`.
pub async fn execute_reads(
    server: &Server,
    requester: &mut impl Requester,
    request: &mut ReadRequest,
) -> Result<(), CloseReason> {
    if let Err(error) = wait_for_position(server, requester, request.min_position).await? {
        requester.write_result(&request.shape, Err(error));
        return Ok(());
    }
    let start_time = Instant::now();
    let kind = (request.reads.first()).map_or(CommandKind::Read, classify_read);
    let is_answered = match (&request.reads[..], &request.shape) {
        ([read], shape @ ReplyShape::Single { .. }) => {
            try_read_inline(server, requester, read, shape)
        }
        _ => false,
    };
    if !is_answered {
        Box::pin(execute_slow_reads(server, requester, request)).await?;
    }
    let event_loop = &server.event_loops[requester.get_loop_index()];
    event_loop.latencies[kind as usize].record_latency(start_time.elapsed());
    Ok(())
}

/// The inner error means that the node has not reached `min_position` in time.
pub async fn wait_for_position(
    server: &Server,
    requester: &mut impl Requester,
    min_position: Option<Position>,
) -> Result<Result<(), CommandError>, CloseReason> {
    let Some(position @ Position(1..)) = min_position else {
        return Ok(Ok(()));
    };
    let wait = server.node.wait_for_position(position, POSITION_TIMEOUT);
    requester.wait_for(WaitReason::Data, wait).await
}

/// If the reply has to wait for capacity, it is built again afterwards.
async fn execute_slow_reads(
    server: &Server,
    requester: &mut impl Requester,
    request: &mut ReadRequest,
) -> Result<(), CloseReason> {
    let reads = Arc::new(std::mem::take(&mut request.reads).into_vec());
    let mut output = build_replies(server, requester, &reads).await?;
    let reply_bytes = output
        .as_ref()
        .map_or(0, |(result, _)| count_reply_bytes(result));
    if !requester.try_reserve_reply(reply_bytes) {
        drop(output);
        output = match requester.reserve_reply(reply_bytes).await? {
            true => build_replies(server, requester, &reads).await?,
            false => Err(CommandError::OutOfMemory(describe_unfitting_reply(
                reply_bytes,
            ))),
        };
    }
    write_read_result(requester, &request.shape, output);
    Ok(())
}

fn write_read_result(requester: &mut impl Requester, shape: &ReplyShape, output: ReadOutput) {
    match output {
        Ok((result, _charge)) => requester.write_result(shape, Ok(result)),
        Err(error) => requester.write_result(shape, Err(error)),
    }
}

/// Runs `reads` on the pool unless they only wait for a holder.
async fn build_replies(
    server: &Server,
    requester: &mut impl Requester,
    reads: &Arc<Vec<ReadCommand>>,
) -> Result<ReadOutput, CloseReason> {
    let start_time = Instant::now();
    let search = try_suspended_search(&server.node, reads);
    if let Some(result) = requester.wait_for(WaitReason::Other, search).await? {
        return Ok(charge_result(result));
    }
    let mut attempt_count = 0;
    loop {
        let permits = server.acquire_pool_permits();
        let permits = requester.wait_for(WaitReason::Queue, permits).await?;
        let log_index = server.node.get_applied_index();
        let (cancellation, reads) = (CancellationGuard::default(), reads.clone());
        let read = cancellation
            .wrap_read(move |store: &Store| charge_result(read_with_scratch(store, &reads)));
        let output = wait_for_pool_read(server, requester, permits, read)
            .await?
            .flatten();
        attempt_count += 1;
        let is_overtaken = || {
            (server.node.get_serving_store())
                .is_ok_and(|store| store.was_overtaken_by_holder(log_index))
        };
        let has_timed_out = attempt_count >= MIN_READ_ATTEMPT_COUNT
            && start_time.elapsed() > LOADING_TIMEOUT
            && (start_time.elapsed() > CATCH_UP_TIMEOUT || !is_overtaken());
        if !output.as_ref().is_ok_and(|(result, _)| is_loading(result)) || has_timed_out {
            return Ok(output);
        }
        let retry_delay = async {
            tokio::time::sleep(LOADING_POLL_INTERVAL).await;
            wait_for_partial_record(&server.node).await;
        };
        requester.wait_for(WaitReason::Data, retry_delay).await?;
    }
}

async fn wait_for_pool_read<Output: Send + 'static>(
    server: &Server,
    requester: &mut impl Requester,
    permits: OwnedSemaphorePermit,
    read: impl FnOnce(&Store) -> Output + Send + 'static,
) -> Result<Result<Output, CommandError>, CloseReason> {
    let mut job = pin!(server.read_on_pool(permits, read));
    loop {
        let is_contended = server.pool_permits.available_permits() == 0;
        let wait = timeout(CONTENTION_POLL_INTERVAL, &mut job);
        if let Ok(output) = requester
            .wait_for(WaitReason::Execution { is_contended }, wait)
            .await?
        {
            return Ok(output);
        }
    }
}

/// Writes the reply and returns true, unless `read` is expensive or must wait.
fn try_read_inline(
    server: &Server,
    requester: &mut impl Requester,
    read: &ReadCommand,
    shape: &ReplyShape,
) -> bool {
    let store = match server.node.get_serving_store() {
        Ok(store) if store.is_expensive(read) || may_need_holder(&store, read) => return false,
        Ok(store) => store,
        Err(error) => {
            requester.write_result(shape, Err(error));
            return true;
        }
    };
    let ReadCommand::Search(request) = read else {
        let output = charge_result(store.read(std::slice::from_ref(read)));
        if let Ok((result, _)) = &output
            && (is_loading(result) || !requester.try_reserve_reply(count_reply_bytes(result)))
        {
            return false;
        }
        write_read_result(requester, shape, output);
        return true;
    };
    SEARCH_SCRATCH.with_borrow_mut(|(context, response)| {
        context.rejects_long_search = true;
        let result = store.search(request, context, response);
        context.rejects_long_search = false;
        let large_response = (response.get_memory_bytes() > RETAINED_RESPONSE_BYTES)
            .then(|| std::mem::take(response));
        let response = large_response.as_ref().unwrap_or(response);
        match result {
            Ok(()) if !requester.try_reserve_reply(response.get_max_encoded_bytes()) => {
                return false;
            }
            Ok(()) => requester.write_search_response(shape, response),
            Err(error) if error.is_loading() => return false,
            Err(error) => requester.write_result(shape, Err(error)),
        }
        true
    })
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
