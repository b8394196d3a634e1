//! Runs a cheap search that needs a holder or the disk on its event loop, which serves others while
//! it waits.

use crate::backend::Backend;
use std::cell::RefCell;
use std::sync::Arc;
use vecgraft_forwarding::limit_holder_requests;
use vecgraft_model::{
    CommandError, ReadCommand, Reply, SearchRequest, SearchResponse, TransactionResult,
};
use vecgraft_store::{ExecuteReads, SearchContext, Store};
use vecgraft_suspension::SuspendableJob;

thread_local! {
    static SPARE_CONTEXTS: RefCell<Vec<SearchContext>> = RefCell::default();
}

/// Returns whether `read` is a search that may ask a holder or read from disk.
#[inline]
pub(super) fn may_wait_for_vectors(store: &Store, read: &ReadCommand) -> bool {
    matches!(read, ReadCommand::Search(_)) && store.may_block_on_vectors()
}

/// Returns the arguments of [`try_suspended_search`], or `None` if `reads` must run on the pool.
pub(super) fn find_suspendable_search(
    node: &Backend,
    reads: &[ReadCommand],
) -> Option<(Arc<Store>, Box<SearchRequest>)> {
    let [read @ ReadCommand::Search(request)] = reads else {
        return None;
    };
    let store = node.get_serving_store().ok()?;
    (may_wait_for_vectors(&store, read) && !store.is_expensive(read))
        .then(|| (store.clone(), request.clone()))
}

pub(super) enum Attempt {
    Answered(TransactionResult),
    /// The search needs many round trips or many vectors.
    NeedsHolder,
    NeedsPool,
}

pub(super) async fn try_suspended_search(
    loop_index: usize,
    store: Arc<Store>,
    request: Box<SearchRequest>,
) -> Attempt {
    let job = SuspendableJob::new(loop_index, move || {
        let mut context = SPARE_CONTEXTS.with_borrow_mut(Vec::pop).unwrap_or_default();
        context.rejects_long_search = true;
        let mut response = Box::<SearchResponse>::default();
        let result = limit_holder_requests(|| store.search(&request, &mut context, &mut response));
        SPARE_CONTEXTS.with_borrow_mut(|contexts| contexts.push(context));
        let position = response.position;
        let replies = vec![match result {
            Some(Ok(())) => Reply::Search(response),
            Some(Err(CommandError::Loading(_))) => return Attempt::NeedsPool,
            Some(Err(error)) => Reply::Error(error),
            None => return Attempt::NeedsHolder,
        }];
        Attempt::Answered(TransactionResult { position, replies })
    });
    match job {
        Ok(job) => job.await,
        Err(_) => Attempt::NeedsPool,
    }
}
