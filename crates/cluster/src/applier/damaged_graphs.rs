//! Replaces damaged graphs, by another node's or by a rebuild. The node does not serve meanwhile.

use super::{APPLY_BATCH_BYTES, Applier, LOADING_POLL_INTERVAL, Stop, describe_apply_error};
use crate::graph_adoption::fetch_shared_graph;
use crate::local_state::Stage;
use std::sync::Arc;
use tokio_util::task::AbortOnDropHandle;
use vecgraft_model::SyncMode;
use vecgraft_store::{ApplyError, Store};

impl Applier {
    /// Replaces damaged graphs by another node's, which takes a fraction of the time of a rebuild.
    /// Rebuilds them if that fails.
    pub(super) fn replace_graphs(&self, store: &Arc<Store>, reason: String) -> Result<(), Stop> {
        let context = &self.context;
        tracing::warn!(%reason, "the local graph is unusable");
        self.set_stage(Stage::Redoing);
        store.repair_labels();
        let adoption = context
            .runtime
            .spawn(fetch_shared_graph(context.clone(), store.clone()));
        let adoption = AbortOnDropHandle::new(adoption);
        // The adoption waits for the store to pass the upper bound of the fetched links.
        while !adoption.is_finished() {
            for entry in self.read_entries(store, APPLY_BATCH_BYTES, LOADING_POLL_INTERVAL)? {
                match store.apply(entry.index, &entry.record) {
                    // The graph mode below reflects a divergence.
                    Ok(_) | Err(ApplyError::GraphDiverged { .. }) => {}
                    Err(error) => return Err(describe_apply_error(error)),
                }
                context.local.publish_store(store);
            }
        }
        if store.holds_shared_graph() {
            context.local.update_lifecycle(|lifecycle| {
                lifecycle.stage = Stage::CatchingUp;
                lifecycle.checkpoint_lacks_links = true;
            });
        } else {
            self.rebuild_graphs(store, reason);
        }
        Ok(())
    }

    pub(super) fn rebuild_graphs(&self, store: &Store, reason: String) {
        tracing::warn!(%reason, "the graph is damaged; rebuilding it from the vectors");
        let local = &self.context.local;
        local.update_lifecycle(|lifecycle| {
            lifecycle.stage = Stage::Rebuilding;
            lifecycle.sync_mode = SyncMode::Rebuild;
            lifecycle.rebuild_count += 1;
        });
        let report_progress = |done_count: u64, total_count: u64| {
            let detail = format!("{reason}; {done_count} of {total_count} vectors are linked");
            local.update_lifecycle(|lifecycle| lifecycle.damage = Some(detail));
        };
        store.rebuild_graphs(&report_progress);
        local.publish_store(store);
        local.update_lifecycle(|lifecycle| {
            lifecycle.stage = Stage::CatchingUp;
            lifecycle.checkpoint_lacks_links = true;
            lifecycle.damage = None;
        });
    }
}
