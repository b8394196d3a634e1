//! Runs a cheap search that needs a holder on its event loop, which serves others while it waits.

use std::cell::RefCell;
use std::sync::Arc;
use tokio::sync::Semaphore;
use vecgraft_cluster::Node;
use vecgraft_holder::SuspendableJob;
use vecgraft_model::{ReadCommand, Reply, SearchResponse, TransactionResult};
use vecgraft_store::{ExecuteReads, SearchContext, Store};

/// Searches that one event loop has begun. Each keeps a stack and a context. This many hide a round
/// trip of 3 ms.
const MAX_SUSPENDED_COUNT: usize = 32;

thread_local! {
    static PERMITS: Arc<Semaphore> = Arc::new(Semaphore::new(MAX_SUSPENDED_COUNT));
    static SPARE_CONTEXTS: RefCell<Vec<SearchContext>> = RefCell::default();
}

/// Returns whether `read` is a search that may ask a holder.
#[inline]
pub(super) fn may_need_holder(store: &Store, read: &ReadCommand) -> bool {
    matches!(read, ReadCommand::Search(_))
        && store.holders.get().is_some()
        && store.has_absent_vectors()
}

/// Returns `None` if `reads` must run on the pool instead.
pub(super) async fn try_suspended_search(
    node: &Node,
    reads: &[ReadCommand],
) -> Option<TransactionResult> {
    let [read @ ReadCommand::Search(request)] = reads else {
        return None;
    };
    let store = node.get_serving_store().ok()?.clone();
    if !may_need_holder(&store, read) || store.is_expensive(read) {
        return None;
    }
    let _permit = PERMITS.with(Arc::clone).acquire_owned().await;
    let request = request.clone();
    let job = SuspendableJob::new(move || {
        let mut context = SPARE_CONTEXTS.with_borrow_mut(Vec::pop).unwrap_or_default();
        context.rejects_long_search = true;
        let mut response = Box::<SearchResponse>::default();
        let result = store.search(&request, &mut context, &mut response);
        SPARE_CONTEXTS.with_borrow_mut(|contexts| contexts.push(context));
        let position = response.position;
        let replies = vec![match result {
            Ok(()) => Reply::Search(response),
            Err(error) if error.is_loading() => return None,
            Err(error) => Reply::Error(error),
        }];
        Some(TransactionResult { position, replies })
    });
    job.ok()?.await
}
