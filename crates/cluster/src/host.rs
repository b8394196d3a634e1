//! The node as consensus and snapshot transfer see it.

use crate::context::Context;
use crate::local_data::has_record_after;
use crate::local_state::Event;
use crate::stored_history::{has_client_write_outside, read_log_end};
use crate::stream::{reset_stream, run_follower};
use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::time::Duration;
use tokio::task::JoinHandle;
use vecgraft_consensus::{Host, LogEnd, OperatorError};
use vecgraft_lifecycle::HostState;
use vecgraft_model::{LogIndex, NodeStatus};
use vecgraft_store::{LoadedStore, Store};
use vecgraft_transfer::TransferHost;

pub(crate) struct NodeHost {
    pub context: Arc<Context>,
    pub snapshots: Sender<LoadedStore>,
    pub follower_task: Mutex<Option<JoinHandle<()>>>,
}

impl NodeHost {
    /// Runs `read` outside the runtime of consensus.
    fn read_log<Output: Send + 'static>(
        &self,
        read: impl FnOnce(&Context) -> Output + Send + 'static,
    ) -> BoxFuture<'_, Output> {
        let context = self.context.clone();
        let task = self.context.runtime.spawn_blocking(move || read(&context));
        Box::pin(async { task.await.expect("the node's runtime never shuts down") })
    }
}

impl Host for NodeHost {
    fn start_following(&self) {
        let follower = run_follower(self.context.clone(), self.snapshots.clone());
        *self.follower_task.lock() = Some(self.context.runtime.spawn(follower));
    }

    fn stop_following(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {
            let task = self.follower_task.lock().take();
            if let Some(task) = task {
                task.abort();
                // The result is always the cancellation: the follower never returns.
                let _ = task.await;
            }
            reset_stream(&self.context);
        })
    }

    fn prepare_promotion(&self) -> Result<(), OperatorError> {
        self.context.check_primary_absence()?;
        // The first record names the cluster in the lineage. A history without it is another one.
        let progress = self.context.local.get_lifecycle().progress;
        if progress.lineage.get_latest_nonce().is_none()
            && !has_record_after(&self.context, progress.cursor.log_index)
        {
            let reason = "this node has not received the cluster's first record";
            return Err(OperatorError::Refused(reason.to_owned()));
        }
        // The vector files can then be as new as the last entry, which the new history commits.
        if self.context.log.is_commit_index_lost() {
            self.context.log.set_commit_index(LogIndex::MAX);
        }
        let commit_index = self.context.log.get_bounds().commit_index;
        (self.context).handle_event(Event::PromotionRequested(commit_index));
        Ok(())
    }

    fn read_log_end(&self) -> BoxFuture<'_, LogEnd> {
        self.read_log(read_log_end)
    }

    fn has_client_write_outside(
        &self,
        end: LogEnd,
        includes_uncommitted: bool,
    ) -> BoxFuture<'_, bool> {
        self.read_log(move |context| has_client_write_outside(context, &end, includes_uncommitted))
    }

    fn get_state(&self) -> HostState {
        self.context.local.get_lifecycle().get_host_state()
    }

    fn get_publishing_index(&self) -> LogIndex {
        let store = self.context.local.get_lifecycle().store;
        store.map_or(0, |store| store.get_publishing_index())
    }
}

impl TransferHost for NodeHost {
    fn get_complete_store(&self) -> Option<Arc<Store>> {
        self.context
            .local
            .get_lifecycle()
            .get_complete_store()
            .filter(|_| self.context.get_consensus().may_donate_snapshot())
            .cloned()
    }

    fn get_serving_store(&self) -> Option<Arc<Store>> {
        (self.context.local.get_serving_store()).map(|store| store.clone())
    }

    fn list_nodes(&self) -> Vec<NodeStatus> {
        self.context.list_nodes()
    }

    fn is_stream_in_transit(&self) -> bool {
        self.context.topology.upstream.is_in_transit()
    }

    fn get_search_utilization(&self) -> f32 {
        (self.context.read_utilization.get()).map_or(0.0, |read_utilization| read_utilization())
    }

    fn get_stream_lag(&self) -> Duration {
        let commit_index = self.context.log.get_bounds().commit_index;
        self.context.topology.get_stream_lag(commit_index)
    }
}
