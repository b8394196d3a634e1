//! Runs a cheap search that needs a holder on its event loop, which serves others while it waits.

use super::output::ReadFailure;
use crate::admission::Ticket;
use crate::requester::{Requester, WaitReason};
use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::Pin;
use vecgraft_cluster::Node;
use vecgraft_holder::SuspendableJob;
use vecgraft_model::{ReadCommand, Reply, SearchRequest, SearchResponse, TransactionResult};
use vecgraft_store::{ExecuteReads, SearchContext, Store};

thread_local! {
    static SPARE_CONTEXTS: RefCell<Vec<SearchContext>> = RefCell::default();
}

/// Returns whether `read` is a search that may ask a holder.
#[inline]
pub(super) fn may_need_holder(store: &Store, read: &ReadCommand) -> bool {
    matches!(read, ReadCommand::Search(_))
        && store.holders.get().is_some()
        && store.has_absent_vectors()
}

/// Returns `None` if `request` must run on the pool instead.
pub(super) async fn try_suspended_search(
    node: &Node,
    requester: &mut impl Requester,
    ticket: &Ticket<'_>,
    request: &SearchRequest,
) -> Result<Option<TransactionResult>, ReadFailure> {
    let _stack = requester
        .wait_for(WaitReason::Queue, ticket.wait_for_stack())
        .await??;
    let turn = requester
        .wait_for(WaitReason::Queue, ticket.wait_for_loop_turn())
        .await??;
    let (store, request) = (node.get_serving_store()?.clone(), request.clone());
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
    let (Ok(mut job), mut turn) = (job, Some(turn)) else {
        return Ok(None);
    };
    let search = poll_fn(|context| {
        // The turn ends with the first suspension.
        let _turn = turn.take();
        Pin::new(&mut job).poll(context)
    });
    Ok(requester.wait_for(WaitReason::Other, search).await?)
}
