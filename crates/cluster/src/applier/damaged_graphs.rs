//! Replaces damaged graphs, by another node's or by a rebuild. The node does not serve meanwhile.

use super::{APPLY_BATCH_BYTES, Applier, LOADING_POLL_INTERVAL, Stop, describe_apply_error};
use crate::graph_adoption::fetch_shared_graph;
use crate::local_state::Stage;
use std::sync::Arc;
use std::time::Duration;
use tokio_util::task::AbortOnDropHandle;
use vecgraft_model::SyncMode;
use vecgraft_store::{ApplyError, Store};

impl Applier {
    /// Replaces the graphs if `error` concerns only them. That applies further entries.
    pub(super) fn handle_apply_error(
        &mut self,
        store: &Arc<Store>,
        error: ApplyError,
    ) -> Result<(), Stop> {
        if !matches!(error, ApplyError::GraphDiverged { .. }) {
            return Err(describe_apply_error(error));
        }
        self.replace_graphs(store, error.to_string())?;
        self.context.local.publish_store(store);
        Ok(())
    }

    /// Does a step of background work on rebuilt graphs if no entry waits, and returns whether it
    /// did. A primary is about to make its graphs the shared ones, so it leaves them unchanged.
    pub(super) fn maintain_local_graphs(&self, store: &Store) -> Result<bool, ApplyError> {
        let context = &self.context;
        let is_due = !context.local.holds_shared_graph()
            && !context.is_leader()
            && context.log.get_bounds().commit_index <= store.get_cursor().log_index;
        Ok(is_due && store.maintain_local_graphs()?)
    }

    /// Replaces damaged graphs by another node's, which takes a fraction of the time of a rebuild.
    /// Rebuilds them if that fails.
    pub(super) fn replace_graphs(
        &mut self,
        store: &Arc<Store>,
        reason: String,
    ) -> Result<(), Stop> {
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
            self.rebuild_graphs(store, reason)?;
        }
        Ok(())
    }

    /// Follows the log meanwhile, so that the rebuild ends without a backlog.
    pub(super) fn rebuild_graphs(&mut self, store: &Store, reason: String) -> Result<(), Stop> {
        tracing::warn!(%reason, "the graph is damaged; rebuilding it from the vectors");
        let context = self.context.clone();
        let local = &context.local;
        local.update_lifecycle(|lifecycle| {
            lifecycle.stage = Stage::Rebuilding;
            lifecycle.sync_mode = SyncMode::Rebuild;
            lifecycle.rebuild_count += 1;
        });
        let mut rebuild = store.begin_rebuild();
        while !rebuild.run_step() {
            let commit_index = context.log.get_bounds().commit_index;
            self.check_store(store)?;
            while store.get_cursor().log_index < commit_index {
                let entries =
                    self.read_entries(store, self.get_redo_batch_bytes(), Duration::ZERO)?;
                let record_bytes = entries.iter().map(|entry| entry.record.len()).sum();
                let records: Vec<_> = entries.into_iter().map(|e| (e.index, e.record)).collect();
                rebuild.redo(&records).map_err(describe_apply_error)?;
                self.check_memory(store, record_bytes)?;
            }
            local.publish_store(store);
            let (linked_count, total_count) = rebuild.get_progress();
            let detail = format!("{reason}; {linked_count} of {total_count} vectors are linked");
            local.update_lifecycle(|lifecycle| lifecycle.damage = Some(detail));
        }
        (store.verify()).map_err(|damage| Stop::Damaged(damage.to_string()))?;
        local.publish_store(store);
        local.update_lifecycle(|lifecycle| {
            lifecycle.stage = Stage::CatchingUp;
            lifecycle.checkpoint_lacks_links = true;
            lifecycle.damage = None;
        });
        Ok(())
    }
}
