//! Runs the lifecycle state machine of this node, and publishes its results to readers and waiters.

use crate::context::Context;
use arc_swap::{ArcSwapOption, Guard};
use parking_lot::Mutex;
use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};
use tokio::sync::{SetOnce, watch};
use vecgraft_consensus::Role;
use vecgraft_lifecycle::ClusterView;
use vecgraft_model::{Cursor, NodeAddress, SyncProgress};
use vecgraft_store::{NodeLimits, Store};

pub(crate) type Lifecycle = vecgraft_lifecycle::Lifecycle<Arc<Store>>;
pub(crate) type Event = vecgraft_lifecycle::Event<Arc<Store>>;

/// A store that may serve reads. Hold it for one command only.
pub struct StoreGuard(Guard<Option<Arc<Store>>>);

impl Deref for StoreGuard {
    type Target = Arc<Store>;

    fn deref(&self) -> &Arc<Store> {
        self.0.as_ref().expect("a StoreGuard always holds a store")
    }
}

/// Since the start of the process. A cancelled checkpoint is not counted.
#[derive(Clone, Copy, Default)]
pub struct CheckpointTotals {
    pub written_count: u64,
    pub failed_count: u64,
    /// Of the written ones.
    pub duration: std::time::Duration,
}

/// Parts of the node's status on which no decision depends.
#[derive(Clone, Default)]
pub(crate) struct Diagnostics {
    pub restore_progress: Option<SyncProgress>,
    /// Why the store's new vectors cannot be written to their files.
    pub disk_problem: Option<String>,
    /// Why the first checkpoint after a sync has failed.
    pub checkpoint_problem: Option<String>,
    pub checkpoint_totals: CheckpointTotals,
    /// Which limit keeps the primary from adding data.
    pub write_limit: Option<String>,
    pub upstream: Option<NodeAddress>,
    pub stream_problem: Option<String>,
    /// Why the second stage of a sync is not advancing.
    pub vector_problem: Option<String>,
}

pub(crate) struct LocalState {
    serving_store: ArcSwapOption<Store>,
    /// Notifies when `state`, `is_recoverable`, `holds_shared_graph` or `local_vector_percent`
    /// changes.
    lifecycle: watch::Sender<Lifecycle>,
    cursor: watch::Sender<Cursor>,
    pub diagnostics: Mutex<Diagnostics>,
    /// Set while the whole process is close to the machine's memory limit.
    pub memory_shortage: Mutex<Option<String>>,
    /// Set while this node follows and keeps data beyond its memory limit.
    pub memory_excess: Mutex<Option<String>>,
    /// Set on the primary while a follower does.
    pub follower_memory_excess: Mutex<Option<String>>,
    /// On the primary, what the other nodes can take.
    pub peer_limits: Mutex<NodeLimits>,
    pub spare_disk_bytes: AtomicU64,
    /// Only the space that is reserved for deletes and the next checkpoint is left.
    pub is_disk_low: AtomicBool,
    /// Set on the primary while that holds on so many followers that no quorum has space.
    pub follower_disk_shortage: Mutex<Option<String>>,
    /// Set once the node shuts down, so that a first checkpoint runs at full speed.
    pub is_stopping: AtomicBool,
    /// Why the process must end although its data is intact.
    pub fatal_error: SetOnce<String>,
}

impl Context {
    pub fn handle_event(&self, event: Event) {
        let local = &self.local;
        local.lifecycle.send_if_modified(|lifecycle| {
let consensus = self.get_consensus_status();
            let cluster = ClusterView {joined_index: consensus.joined_index,
                primary: self.topology.get_primary(),
                recent_index: self.topology.get_recent_index(),
                is_fenced: consensus.is_fenced,
                has_role: consensus.role != Role::Recovering && !self.is_forced_history_pending(),
            };
            let get_summary = |Lifecycle { state, progress, is_recoverable, .. }: &Lifecycle| {
                (*state, *is_recoverable, progress.holds_shared_graph, progress.local_vector_percent)
            };
            let previous = get_summary(lifecycle);
            lifecycle.handle_event(event, &cluster);
            let cursor = lifecycle.progress.cursor;
            if lifecycle.state != previous.0 {
                local
                    .serving_store
                    .store(lifecycle.get_serving_store().cloned());
tracing::info!(state = ?lifecycle.state, position = %cursor.position, "state changed");
            }
            (local.cursor).send_if_modified(|old| std::mem::replace(old, cursor) != cursor);
            previous != get_summary(lifecycle)
        });
    }
}

impl LocalState {
    pub fn new(lifecycle: Lifecycle) -> Self {
        Self {
            serving_store: ArcSwapOption::empty(),
            lifecycle: watch::Sender::new(lifecycle),
            cursor: watch::Sender::default(),
            diagnostics: Mutex::default(),
            memory_shortage: Mutex::default(),
            memory_excess: Mutex::default(),
            follower_memory_excess: Mutex::default(),
            peer_limits: Mutex::default(),
            spare_disk_bytes: AtomicU64::new(u64::MAX),
            is_disk_low: AtomicBool::default(),
            follower_disk_shortage: Mutex::default(),
            fatal_error: SetOnce::new(),
            is_stopping: AtomicBool::default(),
        }
    }

    pub fn get_serving_store(&self) -> Option<StoreGuard> {
        let guard = self.serving_store.load();
        guard.is_some().then(|| StoreGuard(guard))
    }

    pub fn get_lifecycle(&self) -> Lifecycle {
        self.lifecycle.borrow().clone()
    }

    /// Returns the cursor of the store, or the default while there is none.
    pub fn get_cursor(&self) -> Cursor {
        *self.cursor.borrow()
    }

    pub async fn wait_for_lifecycle(&self, condition: impl FnMut(&Lifecycle) -> bool) -> Lifecycle {
        let mut receiver = self.lifecycle.subscribe();
        let lifecycle = receiver.wait_for(condition).await;
        lifecycle.expect("self holds the sender").clone()
    }

    pub async fn wait_for_cursor(&self, condition: impl FnMut(&Cursor) -> bool) {
        let mut receiver = self.cursor.subscribe();
        drop(receiver.wait_for(condition).await);
    }
}
