//! Executes the reads that are costly or must wait: suspended on the event loop, or on the pool.

use super::suspended_search::{Attempt, find_suspendable_search, try_suspended_search};
use crate::admission::Deadline;
use crate::server::Server;
use parking_lot::Mutex;
use std::time::{Duration, Instant};
use vecgraft_forwarding::limit_holder_requests;
use vecgraft_model::{CommandError, ReadCommand, Reply, SearchResponse, TransactionResult};
use vecgraft_store::{ExecuteReads, SearchContext, Store};

/// Longest wait for an index that is being built, or for a holder, before the reply is `LOADING`.
const LOADING_TIMEOUT: Duration = Duration::from_secs(2);
/// The most that polling adds to that wait.
const LOADING_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Above the number of reads that run at once on most machines.
const MAX_SPARE_CONTEXT_COUNT: usize = 64;

/// For the pool, most of whose threads only ever wait. The last one is the likeliest to be cached.
static SPARE_CONTEXTS: Mutex<Vec<SearchContext>> = Mutex::new(Vec::new());

pub(super) struct SlowRead {
    /// Executed at one position.
    pub reads: Vec<ReadCommand>,
    pub deadline: Deadline,
    pub loop_index: usize,
    /// Whether a search that needs many round trips or many vectors is left to a holder.
    pub may_forward: bool,
    /// A peer tries another node after `LOADING`, so its reads fail together and without a wait.
    pub is_from_peer: bool,
}

impl SlowRead {
    /// Returns `None` if a holder should execute the search.
    pub async fn execute_reads(
        &mut self,
        server: &Server,
    ) -> Result<Option<TransactionResult>, CommandError> {
        let (start_time, may_forward) = (Instant::now(), self.may_forward);
        if let Some((store, request)) = find_suspendable_search(&server.node, &self.reads) {
            let _turn = (server
                .admission
                .wait_for_stack(self.loop_index, &self.deadline))
            .await?;
            match try_suspended_search(self.loop_index, store, request).await {
                Attempt::Answered(result) => return Ok(Some(result)),
                Attempt::NeedsHolder if may_forward => return Ok(None),
                _ => self.deadline = self.deadline.restart_queueing()?,
            }
        }
        loop {
            let reads = std::mem::take(&mut self.reads);
            let job = move |store: &Store| match may_forward {
                true => (
                    limit_holder_requests(|| read_with_scratch(store, &reads)),
                    reads,
                ),
                false => (Some(read_with_scratch(store, &reads)), reads),
            };
            let result;
            (result, self.reads) = server.read_on_pool(self.deadline, job).await?;
            match result.as_ref().and_then(find_loading_error) {
                Some(error) if self.is_from_peer => return Err(error.clone()),
                Some(_) if start_time.elapsed() <= LOADING_TIMEOUT => {}
                _ => return Ok(result),
            }
            tokio::time::sleep(LOADING_POLL_INTERVAL).await;
            self.deadline = self.deadline.restart_queueing()?;
        }
    }
}

/// Like `Store::read`, but a lone search reuses a context.
fn read_with_scratch(store: &Store, reads: &[ReadCommand]) -> TransactionResult {
    let [ReadCommand::Search(request)] = reads else {
        return store.read(reads);
    };
    let mut response = Box::<SearchResponse>::default();
    let mut context = SPARE_CONTEXTS.lock().pop().unwrap_or_default();
    let result = store.search(request, &mut context, &mut response);
    let mut spare_contexts = SPARE_CONTEXTS.lock();
    if spare_contexts.len() < MAX_SPARE_CONTEXT_COUNT {
        spare_contexts.push(context);
    }
    TransactionResult {
        position: response.position,
        replies: vec![result.map_or_else(Reply::Error, |()| Reply::Search(response))],
    }
}

fn find_loading_error(result: &TransactionResult) -> Option<&CommandError> {
    result.replies.iter().find_map(|reply| match reply {
        Reply::Error(error @ CommandError::Loading(_)) => Some(error),
        _ => None,
    })
}
