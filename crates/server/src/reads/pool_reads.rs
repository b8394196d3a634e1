//! Runs reads on the pool, and repeats them while they lack an index or a holder.

use super::output::{ChargedResult, PoolEntry, ReadFailure, is_loading, run_charged_read};
use super::scratch::ScratchList;
use crate::admission::Ticket;
use crate::requester::{Requester, WaitReason};
use crate::server::Server;
use parking_lot::Mutex;
use std::pin::pin;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};
use tokio::time::{sleep, timeout};
use vecgraft_cluster::Node;
use vecgraft_model::{ReadCommand, Reply, TransactionResult};
use vecgraft_store::{ExecuteReads, ReadMeter, Store};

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
/// How often a read on another thread checks whether others wait for it.
pub(super) const CONTENTION_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The pool has far more threads than reads that run at once, so they share their scratch memory.
static SPARE_SCRATCH: LazyLock<Mutex<ScratchList>> = LazyLock::new(Mutex::default);

pub(super) async fn read_until_loaded(
    server: &Server,
    requester: &mut impl Requester,
    ticket: &Ticket<'_>,
    reads: &Arc<Vec<ReadCommand>>,
    entry: &mut PoolEntry,
) -> Result<ChargedResult, ReadFailure> {
    let (start_time, mut attempt_count) = (Instant::now(), 0);
    loop {
        let log_index = server.node.get_applied_index();
        let (result, charge) = read_on_pool(server, requester, ticket, reads, entry).await?;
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
    entry: &mut PoolEntry,
) -> Result<ChargedResult, ReadFailure> {
    let pool = &server.read_pool;
    let is_knn = matches!(&reads[..], [read] if read.get_search().is_some_and(|search| search.knn.is_some()));
    loop {
        let meter = match entry.shortage {
            Some(shortage) => {
                let wait = ticket.wait_for_memory(shortage);
                requester.wait_for(WaitReason::Queue, wait).await??
            }
            None => ReadMeter::default(),
        };
        let may_block = server.node.get_serving_store()?.may_block_on_vectors();
        let turn = pool.wait_for_turn(ticket, entry.class, is_knn, may_block);
        let turn = requester.wait_for(WaitReason::Queue, turn).await??;
        let (node, reads) = (server.node.clone(), reads.clone());
        let mut job = pin!(pool.run_read(ticket, turn, is_knn, move || {
            (node.get_serving_store())
                .map(|store| run_charged_read(meter, || read_with_scratch(&store, &reads)))
        }));
        loop {
            let reason = WaitReason::Execution {
                is_contended: pool.has_waiting_reads(),
            };
            let wait = timeout(CONTENTION_POLL_INTERVAL, &mut job);
            if let Ok(output) = requester.wait_for(reason, wait).await? {
                match output? {
                    Ok(result) => match result? {
                        Ok(result) => return Ok(result),
                        Err(shortage) => entry.shortage = Some(shortage),
                    },
                    Err(next_class) => entry.class = next_class,
                }
                break;
            }
        }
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
fn read_with_scratch(store: &Store, reads: &[ReadCommand]) -> TransactionResult {
    let [ReadCommand::Search(request)] = reads else {
        return store.read(reads);
    };
    let mut scratch = SPARE_SCRATCH.lock().take_scratch();
    let result = scratch.run_search(store, request);
    let response = Box::new(scratch.take_response());
    SPARE_SCRATCH.lock().return_scratch(scratch, 1);
    TransactionResult {
        position: response.position,
        replies: vec![result.map_or_else(Reply::Error, |()| Reply::Search(response))],
    }
}
