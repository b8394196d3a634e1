//! Executes reads on this node's store.
//!
//! A cheap read and a `KNN` search run on the event loop, and any other on the pool.

mod loop_search;
mod output;
mod pool_reads;
mod scratch;

use crate::admission::{Admission, Arrival, CostClass, Ticket};
use crate::metrics::CommandKind;
use crate::reply_shape::{ReplyShape, count_reply_bytes, describe_unfitting_reply};
use crate::requester::{CloseReason, ReadRequest, Requester, WaitReason};
use crate::server::Server;
use loop_search::try_search_on_loop;
use output::{PoolEntry, ReadFailure, is_loading, run_charged_read};
use pool_reads::read_until_loaded;
use std::sync::Arc;
use std::time::{Duration, Instant};
use vecgraft_model::{CommandError, Position, ReadCommand};
use vecgraft_store::{ExecuteReads, ReadMeter, Store};

/// Longest wait for `WITHPOSITION MIN`. It is below the 5 s socket timeout of redis-py.
const POSITION_TIMEOUT: Duration = Duration::from_secs(3);

/// Writes the reply to `request`.
pub async fn execute_reads(
    server: &Server,
    requester: &mut impl Requester,
    request: &mut ReadRequest,
) -> Result<(), CloseReason> {
    let start_time = Instant::now();
    let kind = (request.reads.first()).map_or(CommandKind::Read, classify_read);
    let result = match admit_request(&server.admission, requester, request) {
        Ok(ticket) => match execute_admitted_reads(server, requester, &ticket, request).await {
            Ok(()) => Ok(()),
            Err(ReadFailure::Command(error)) => Err(error),
            Err(ReadFailure::Connection(reason)) => return Err(reason),
        },
        Err(error) => Err(error),
    };
    let duration = start_time.elapsed();
    (server.slow_log).record_request(&request.encoded, duration, requester.find_client());
    if !matches!(result, Err(CommandError::Timeout(_))) {
        let event_loop = &server.event_loops[requester.get_loop_index()];
        event_loop.latencies[kind as usize].record_latency(duration);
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
    let arrival_time = requester.get_arrival_time();
    let arrival = Arrival {
        pipeline_wait: requester.get_newest_arrival_time() - arrival_time + request.forwarding_wait,
        time: requester.find_client().map(|_| arrival_time),
        is_sender_overloaded: requester.is_sender_overloaded(),
        queue_delay: Duration::ZERO,
    };
    admission.admit_search(loop_index, arrival, search.timeout)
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
        Box::pin(requester.wait_for(WaitReason::Data, wait))
            .await?
            .flatten()?;
    }
    let mut pool_entry = Some(CostClass::Cheap.into());
    if let Some(read) = find_single_read(request)
        && !server.node.get_serving_store()?.is_expensive(read)
    {
        pool_entry = match read {
            ReadCommand::Search(_) => {
                try_search_on_loop(server, requester, ticket, request).await?
            }
            _ => try_read_inline(
                &*server.node.get_serving_store()?,
                requester,
                read,
                &request.shape,
            ),
        };
    }
    match pool_entry {
        Some(entry) => Box::pin(execute_on_pool(server, requester, ticket, request, entry)).await,
        None => Ok(()),
    }
}

/// If the reply has to wait for capacity, it is built again afterwards.
async fn execute_on_pool(
    server: &Server,
    requester: &mut impl Requester,
    ticket: &Ticket<'_>,
    request: &mut ReadRequest,
    mut entry: PoolEntry,
) -> Result<(), ReadFailure> {
    let reads = Arc::new(std::mem::take(&mut request.reads).into_vec());
    let mut output = read_until_loaded(server, requester, ticket, &reads, &mut entry).await?;
    let reply_bytes = count_reply_bytes(&output.0);
    if !requester.try_reserve_charged_reply(reply_bytes, &mut output.1) {
        drop(output);
        if !requester.reserve_reply(reply_bytes).await? {
            return Err(CommandError::OutOfMemory(describe_unfitting_reply(reply_bytes)).into());
        }
        output = read_until_loaded(server, requester, ticket, &reads, &mut entry).await?;
    }
    requester.write_result(&request.shape, Ok(output.0));
    Ok(())
}

/// Writes the reply, or returns how `read` must begin again on the pool.
fn try_read_inline(
    store: &Store,
    requester: &mut impl Requester,
    read: &ReadCommand,
    shape: &ReplyShape,
) -> Option<PoolEntry> {
    let run_read = || store.read(std::slice::from_ref(read));
    let (result, _charge) = match run_charged_read(ReadMeter::default(), run_read) {
        Ok(output) => output,
        Err(shortage) => return Some(shortage.into()),
    };
    if is_loading(&result) || !requester.try_reserve_reply(count_reply_bytes(&result)) {
        return Some(CostClass::Cheap.into());
    }
    requester.write_result(shape, Ok(result));
    None
}

fn find_single_read(request: &ReadRequest) -> Option<&ReadCommand> {
    (request.reads.first()).filter(|_| request.shape.is_single())
}

fn classify_read(read: &ReadCommand) -> CommandKind {
    match read {
        ReadCommand::Search(_) => CommandKind::Search,
        _ => CommandKind::Read,
    }
}
