//! Runs reads on the pool, and repeats them while they lack an index or a holder.

use super::output::{ChargedResult, ReadFailure, charge_result, is_loading};
use crate::admission::{CostClass, Ticket};
use crate::requester::{Requester, WaitReason};
use crate::server::Server;
use parking_lot::Mutex;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::time::{sleep, timeout};
use vecgraft_cluster::Node;
use vecgraft_model::{ReadCommand, Reply, SearchResponse, TransactionResult};
use vecgraft_store::{ExecuteReads, SearchContext, Store};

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
const SPARE_CONTEXTS_PER_CORE: usize = 8;

/// The pool has far more threads than reads that run at once, so they share their scratch memory.
static SPARE_CONTEXTS: Mutex<Vec<SearchContext>> = Mutex::new(Vec::new());

pub(super) async fn read_until_loaded(
    server: &Server,
    requester: &mut impl Requester,
    ticket: &Ticket<'_>,
    reads: &Arc<Vec<ReadCommand>>,
    class: CostClass,
) -> Result<ChargedResult, ReadFailure> {
    let (start_time, mut attempt_count) = (Instant::now(), 0);
    loop {
        let log_index = server.node.get_applied_index();
        let (result, charge) = read_on_pool(server, requester, ticket, reads, class).await?;
        attempt_count += 1;
        let is_overtaken = || {
            (server.node.get_serving_store())
                .is_ok_and(|store| store.was_overtaken_by_holder(log_index))
        };
        let has_timed_out = attempt_count >= MIN_READ_ATTEMPT_COUNT
            && start_time.elapsed() > LOADING_TIMEOUT
            && (start_time.elapsed() > CATCH_UP_TIMEOUT || !is_overtaken());
        if !is_loading(&result) || has_timed_out {
            return Ok((result, charge));
        }
        let retry_delay = ticket.run_until_deadline(async {
            sleep(LOADING_POLL_INTERVAL).await;
            wait_for_partial_record(&server.node).await;
        });
        requester.wait_for(WaitReason::Data, retry_delay).await??;
    }
}

async fn read_on_pool(
    server: &Server,
    requester: &mut impl Requester,
    ticket: &Ticket<'_>,
    reads: &Arc<Vec<ReadCommand>>,
    mut class: CostClass,
) -> Result<ChargedResult, ReadFailure> {
    let (pool, max_spare_count) = (
        &server.read_pool,
        server.event_loops.len() * SPARE_CONTEXTS_PER_CORE,
    );
    let is_knn = matches!(&reads[..], [read] if read.get_search().is_some_and(|search| search.knn.is_some()));
    loop {
        let may_block = server.node.get_serving_store()?.may_block_on_vectors();
        let turn = pool.wait_for_turn(ticket, class, may_block);
        let turn = requester.wait_for(WaitReason::Queue, turn).await??;
        let (node, reads) = (server.node.clone(), reads.clone());
        let mut job = pin!(pool.run_read(ticket, turn, is_knn, move || {
            charge_result(read_with_scratch(
                &*node.get_serving_store()?,
                &reads,
                max_spare_count,
            ))
        }));
        class = loop {
            let reason = WaitReason::Execution {
                is_contended: pool.has_waiting_reads(),
            };
            let wait = timeout(CONTENTION_POLL_INTERVAL, &mut job);
            if let Ok(output) = requester.wait_for(reason, wait).await? {
                match output? {
                    Ok(result) => return Ok(result?),
                    Err(next_class) => break next_class,
                }
            }
        };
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
        sleep(LOADING_POLL_INTERVAL).await;
    }
}

/// Like `Store::read`, but a lone search reuses a context.
fn read_with_scratch(
    store: &Store,
    reads: &[ReadCommand],
    max_spare_count: usize,
) -> TransactionResult {
    let [ReadCommand::Search(request)] = reads else {
        return store.read(reads);
    };
    let spare_context = SPARE_CONTEXTS.lock().pop();
    let (mut context, mut response) = (
        spare_context.unwrap_or_default(),
        Box::<SearchResponse>::default(),
    );
    let result = store.search(request, &mut context, &mut response);
    let mut spare_contexts = SPARE_CONTEXTS.lock();
    if spare_contexts.len() < max_spare_count {
        spare_contexts.push(context);
    }
    TransactionResult {
        position: response.position,
        replies: vec![result.map_or_else(Reply::Error, |()| Reply::Search(response))],
    }
}
