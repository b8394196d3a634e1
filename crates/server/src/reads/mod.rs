//! Executes reads on this node's store.
//!
//! A cheap read runs on the event loop. A search there allocates nothing.

mod output;
mod pool_reads;
mod suspended_search;

use crate::admission::{Admission, Arrival, CostClass, Ticket};
use crate::metrics::CommandKind;
use crate::reply_shape::{ReplyShape, count_reply_bytes, describe_unfitting_reply};
use crate::requester::{CloseReason, ReadRequest, Requester, WaitReason};
use crate::server::Server;
use output::{ChargedResult, ReadFailure, charge_result, is_loading};
use pool_reads::read_until_loaded;
use std::cell::RefCell;
use std::sync::Arc;
use std::time::{Duration, Instant};
use suspended_search::{may_need_holder, try_suspended_search};
use vecgraft_model::{CommandError, Position, ReadCommand, SearchRequest, SearchResponse};
use vecgraft_store::{ExecuteReads, SearchContext, Store};

/// Longest wait for `WITHPOSITION MIN`. It is below the 5 s socket timeout of redis-py.
const POSITION_TIMEOUT: Duration = Duration::from_secs(3);
/// An event loop keeps no larger buffer for its next search.
const RETAINED_RESPONSE_BYTES: usize = 1 << 20;

thread_local! {
    static SEARCH_SCRATCH: RefCell<(SearchContext, SearchResponse)> = RefCell::default();
}

#[derive(Clone, Copy)]
enum Executor {
    EventLoop,
    /// The event loop, on a stack that is suspended while a holder answers.
    Coroutine,
    Pool(CostClass),
}

/// Writes the reply to `request`.
pub async fn execute_reads(
    server: &Server,
    requester: &mut impl Requester,
    request: &mut ReadRequest,
) -> Result<(), CloseReason> {
    let start_time = Instant::now();
    let kind = (request.reads.first()).map_or(CommandKind::Read, classify_read);
    let result = match admit_request(&server.admission, requester, request) {
        Ok(ticket) => {
            let result = match execute_admitted_reads(server, requester, &ticket, request).await {
                Ok(()) => Ok(()),
                Err(ReadFailure::Command(error)) => Err(error),
                Err(ReadFailure::Connection(reason)) => return Err(reason),
            };
            ticket.finish();
            result
        }
        Err(error) => Err(error),
    };
    if !matches!(result, Err(CommandError::Timeout(_))) {
        let event_loop = &server.event_loops[requester.get_loop_index()];
        event_loop.latencies[kind as usize].record_latency(start_time.elapsed());
    }
    if let Err(error) = result {
        requester.write_result(&request.shape, Err(error));
    }
    Ok(())
}

/// `request` must be the current one of `requester`. Only a search outside `MULTI` can be refused.
pub fn admit_request<'a>(
    admission: &'a Admission,
    requester: &impl Requester,
    request: &ReadRequest,
) -> Result<Ticket<'a>, CommandError> {
    let loop_index = requester.get_loop_index();
    let Some(search) = request.get_single_search() else {
        return Ok(admission.admit_read(loop_index));
    };
    admission.admit_search(
        loop_index,
        measure_arrival(requester, request),
        search.timeout,
    )
}

/// `request` must be the current one of `requester`.
pub fn measure_arrival(requester: &impl Requester, request: &ReadRequest) -> Arrival {
    let request_bytes = request.encoded.first().map_or(0, |encoded| encoded.len());
    Arrival {
        pipeline_wait: requester.get_newest_arrival_time() - requester.get_arrival_time(),
        backlog_count: (requester.get_backlog_bytes().checked_div(request_bytes)).unwrap_or(0),
    }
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

async fn execute_admitted_reads(
    server: &Server,
    requester: &mut impl Requester,
    ticket: &Ticket<'_>,
    request: &mut ReadRequest,
) -> Result<(), ReadFailure> {
    if let Some(position @ Position(1..)) = request.min_position {
        let wait =
            ticket.run_until_deadline(server.node.wait_for_position(position, POSITION_TIMEOUT));
        requester
            .wait_for(WaitReason::Data, wait)
            .await?
            .flatten()?;
    }
    let mut executor = Executor::Pool(CostClass::Cheap);
    if let Some(read) = find_single_read(request) {
        executor = choose_executor(&*server.node.get_serving_store()?, read);
        if let Executor::EventLoop = executor {
            let result = match read {
                ReadCommand::Search(search) => {
                    let turn = ticket.wait_for_loop_turn();
                    let _turn = requester.wait_for(WaitReason::Queue, turn).await??;
                    try_search_inline(
                        &*server.node.get_serving_store()?,
                        requester,
                        search,
                        &request.shape,
                    )
                }
                _ => try_read_inline(
                    &*server.node.get_serving_store()?,
                    requester,
                    read,
                    &request.shape,
                ),
            };
            let Some(class) = result? else {
                return Ok(());
            };
            executor = Executor::Pool(class);
        }
    }
    Box::pin(execute_slow_reads(
        server, requester, ticket, request, executor,
    ))
    .await
}

/// If the reply has to wait for capacity, it is built again afterwards.
async fn execute_slow_reads(
    server: &Server,
    requester: &mut impl Requester,
    ticket: &Ticket<'_>,
    request: &mut ReadRequest,
    executor: Executor,
) -> Result<(), ReadFailure> {
    let reads = Arc::new(std::mem::take(&mut request.reads).into_vec());
    let mut output = build_replies(server, requester, ticket, &reads, executor).await?;
    let reply_bytes = count_reply_bytes(&output.0);
    if !requester.try_reserve_reply(reply_bytes) {
        drop(output);
        if !requester.reserve_reply(reply_bytes).await? {
            return Err(CommandError::OutOfMemory(describe_unfitting_reply(reply_bytes)).into());
        }
        output = build_replies(server, requester, ticket, &reads, executor).await?;
    }
    requester.write_result(&request.shape, Ok(output.0));
    Ok(())
}

async fn build_replies(
    server: &Server,
    requester: &mut impl Requester,
    ticket: &Ticket<'_>,
    reads: &Arc<Vec<ReadCommand>>,
    executor: Executor,
) -> Result<ChargedResult, ReadFailure> {
    let class = match (executor, &reads[..]) {
        (Executor::Coroutine, [ReadCommand::Search(search)]) => {
            match try_suspended_search(&server.node, requester, ticket, search).await? {
                Some(result) => return Ok(charge_result(result)?),
                None => CostClass::MediumKnn,
            }
        }
        (Executor::Pool(class), _) => class,
        _ => CostClass::Cheap,
    };
    read_until_loaded(server, requester, ticket, reads, class).await
}

/// Writes the reply, or returns the class in which `read` must run on the pool.
fn try_read_inline(
    store: &Store,
    requester: &mut impl Requester,
    read: &ReadCommand,
    shape: &ReplyShape,
) -> Result<Option<CostClass>, CommandError> {
    let (result, _charge) = charge_result(store.read(std::slice::from_ref(read)))?;
    if is_loading(&result) || !requester.try_reserve_reply(count_reply_bytes(&result)) {
        return Ok(Some(CostClass::Cheap));
    }
    requester.write_result(shape, Ok(result));
    Ok(None)
}

/// Like `try_read_inline`.
fn try_search_inline(
    store: &Store,
    requester: &mut impl Requester,
    request: &SearchRequest,
    shape: &ReplyShape,
) -> Result<Option<CostClass>, CommandError> {
    SEARCH_SCRATCH.with_borrow_mut(|(context, response)| {
        context.rejects_long_search = true;
        let result = store.search(request, context, response);
        context.rejects_long_search = false;
        let large_response = (response.get_memory_bytes() > RETAINED_RESPONSE_BYTES)
            .then(|| std::mem::take(response));
        let response = large_response.as_ref().unwrap_or(response);
        match result {
            Ok(()) if requester.try_reserve_reply(response.get_max_encoded_bytes()) => {
                requester.write_search_response(shape, response);
                Ok(None)
            }
            Ok(()) => Ok(Some(CostClass::Cheap)),
            Err(error) if error.is_loading() => Ok(Some(CostClass::MediumKnn)),
            Err(error) => Err(error),
        }
    })
}

fn find_single_read(request: &ReadRequest) -> Option<&ReadCommand> {
    (request.reads.first()).filter(|_| request.shape.is_single())
}

fn choose_executor(store: &Store, read: &ReadCommand) -> Executor {
    if store.is_expensive(read) {
        Executor::Pool(CostClass::Cheap)
    } else if may_need_holder(store, read) {
        Executor::Coroutine
    } else {
        Executor::EventLoop
    }
}

fn classify_read(read: &ReadCommand) -> CommandKind {
    match read {
        ReadCommand::Search(_) => CommandKind::Search,
        _ => CommandKind::Read,
    }
}
