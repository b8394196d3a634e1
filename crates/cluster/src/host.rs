//! The node as consensus and snapshot transfer see it.

use crate::context::Context;
use crate::stream::run_follower;
use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::mpsc::Sender;
use tokio::task::JoinHandle;
use vecgraft_consensus::{Host, HostState};
use vecgraft_model::NodeStatus;
use vecgraft_store::{LoadedStore, Store};
use vecgraft_transfer::TransferHost;

pub(crate) struct NodeHost {
    context: Arc<Context>,
    snapshots: Sender<LoadedStore>,
    follower_task: Mutex<Option<JoinHandle<()>>>,
}

impl NodeHost {
    pub fn new(context: Arc<Context>, snapshots: Sender<LoadedStore>) -> Self {
        Self {
            context,
            snapshots,
            follower_task: Mutex::default(),
        }
    }
}

impl Host for NodeHost {
    fn start_following(&self) {
        self.context.follower.reset_state();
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
            self.context.follower.reset_state();
        })
    }

    fn get_state(&self) -> HostState {
        let lifecycle = self.context.local.get_lifecycle();
        let store = lifecycle.store.as_ref();
        HostState {
            applied_index: self.context.local.get_cursor().log_index,
            has_state: store.is_some() && !lifecycle.is_discard_requested,
            is_verified: lifecycle.is_verified(),
            is_recoverable: lifecycle.is_recoverable
                && self.context.config.data_directory.is_some(),
            is_following_caught_up: self.context.follower.is_caught_up(),
            holds_shared_graph: self.context.local.holds_shared_graph(),
        }
    }
}

impl TransferHost for NodeHost {
    fn get_donor_store(&self) -> Option<Arc<Store>> {
        self.context.local.get_lifecycle().get_verified_store()
    }

    fn list_nodes(&self) -> Vec<NodeStatus> {
        self.context.list_nodes()
    }
}
