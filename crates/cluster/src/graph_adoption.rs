//! Gives the shared graph to a node whose links are unusable, or its own after a rebuild.

use crate::context::Context;
use crate::local_state::Lifecycle;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::time::sleep;
use vecgraft_store::{Store, get_spare_memory_bytes, measure_free_memory};

const FIRST_ADOPTION_DELAY: Duration = Duration::from_secs(1);
/// After a restart of all nodes, the first donor can be ready this much later than the primary.
const DONOR_TIMEOUT: Duration = Duration::from_secs(5);
const DONOR_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(600);

pub(crate) fn may_fetch_graph(context: &Context) -> bool {
    // A leader of several voters hands over to one that has the graph, so it keeps trying too.
    !context.is_only_voter() && !context.config.fails_renumbering
}

/// Gives `store`, which has no usable graph, the shared one, unless the attempts fail for
/// `DONOR_TIMEOUT`. The caller keeps applying entries meanwhile.
pub(crate) async fn fetch_shared_graph(context: Arc<Context>, store: Arc<Store>) {
    let mut failure_time = None;
    while may_fetch_graph(&context) {
        match context
            .get_transfer()
            .adopt_shared_graph(store.clone())
            .await
        {
            Ok(()) => return tracing::info!("fetched the shared graph"),
            Err(error)
                if failure_time.get_or_insert_with(Instant::now).elapsed() >= DONOR_TIMEOUT =>
            {
                return tracing::warn!(%error, "cannot fetch the shared graph");
            }
            Err(_) => sleep(DONOR_RETRY_DELAY).await,
        }
    }
}

pub(crate) async fn run_adoption(context: Arc<Context>) {
    // A node that plans its own links may never catch up, so this does not wait until it serves.
    // The failpoint simulates a persistent fault, so adoption must not end it.
    let is_due = |lifecycle: &Lifecycle| {
        lifecycle.is_complete()
            && !lifecycle.progress.holds_shared_graph
            && !context.config.fails_renumbering
    };
    let mut delay = FIRST_ADOPTION_DELAY;
    loop {
        context.local.wait_for_lifecycle(is_due).await;
        sleep(delay).await;
        let store = context.local.get_lifecycle().get_complete_store().cloned();
        let Some(store) = store.filter(|store| !store.holds_shared_graph() && !context.is_leader())
        else {
            delay = FIRST_ADOPTION_DELAY;
            continue;
        };
        // The node serves from its own graph meanwhile, and that keeps every promise.
        let graph_bytes = store.get_graph_bytes();
        if graph_bytes + get_spare_memory_bytes() / 2 > measure_free_memory() {
            delay = (2 * delay).min(MAX_RETRY_DELAY);
            tracing::warn!(
                graph_bytes,
                "the shared graph does not fit beside this node's own; a restart replaces that"
            );
            continue;
        }
        match context.get_transfer().adopt_shared_graph(store).await {
            Ok(()) => {
                tracing::info!("adopted the shared graph");
                delay = FIRST_ADOPTION_DELAY;
            }
            Err(error) => {
                delay = (2 * delay).min(MAX_RETRY_DELAY);
                tracing::warn!(%error, retry_delay_s = delay.as_secs(), "cannot adopt the shared graph");
            }
        }
    }
}
