//! The store of this node, how far it has been applied, and whether it may serve reads.
//!
//! Invariant (P2, P4): `serving_store` is set only in `Stage::Serving`, which the applier enters
//! with a verified store that has reached a commit index confirmed after this process started.

use arc_swap::{ArcSwapOption, Guard};
use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use tokio::sync::watch;
use vecgraft_model::{Cursor, Lineage, Position, SyncMode, SyncProgress};
use vecgraft_store::Store;

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub(crate) enum Stage {
    /// The local checkpoint is being read.
    #[default]
    Restoring,
    /// There is no store: the node needs a snapshot.
    Empty,
    /// The store is a torn copy that the log is making exact.
    Redoing,
    Rebuilding,
    /// The store is verified but may be behind what this node has shown before.
    CatchingUp,
    Serving,
}

#[derive(Clone, Default)]
pub(crate) struct Lifecycle {
    pub stage: Stage,
    pub store: Option<Arc<Store>>,
    /// Increases whenever the store is dropped.
    pub generation: u64,
    /// Asks the applier to drop the store.
    pub is_discard_requested: bool,
    /// The checkpoint and log on disk rebuild the store.
    pub is_recoverable: bool,
    /// A restart from the checkpoint would end in a rebuild.
    pub checkpoint_lacks_links: bool,
    /// The last store came from other nodes and failed its verification.
    pub is_snapshot_rejected: bool,
    pub sync_mode: SyncMode,
    pub rebuild_count: u64,
    pub restore_progress: Option<SyncProgress>,
    /// Why the last store was dropped or is being rebuilt.
    pub damage: Option<String>,
    /// Why the store's new vectors cannot be written to their files.
    pub disk_problem: Option<String>,
}

impl Lifecycle {
    pub fn is_verified(&self) -> bool {
        matches!(self.stage, Stage::CatchingUp | Stage::Serving)
    }

    pub fn get_verified_store(&self) -> Option<Arc<Store>> {
        self.store.clone().filter(|_| self.is_verified())
    }
}

/// A store that may serve reads. Hold it for one command only.
pub struct StoreGuard(Guard<Option<Arc<Store>>>);

impl Deref for StoreGuard {
    type Target = Arc<Store>;

    fn deref(&self) -> &Arc<Store> {
        self.0.as_ref().expect("a StoreGuard always holds a store")
    }
}

#[derive(Default)]
pub(crate) struct LocalState {
    serving_store: ArcSwapOption<Store>,
    lifecycle: watch::Sender<Lifecycle>,
    /// The cursor of the store, or the default while there is none.
    pub cursor: watch::Sender<Cursor>,
    holds_shared_graph: AtomicBool,
    /// Set while the whole process is close to the machine's memory limit.
    pub memory_shortage: parking_lot::Mutex<Option<String>>,
}

impl LocalState {
    pub fn get_serving_store(&self) -> Option<StoreGuard> {
        let guard = self.serving_store.load();
        guard.is_some().then(|| StoreGuard(guard))
    }

    pub fn get_lifecycle(&self) -> Lifecycle {
        self.lifecycle.borrow().clone()
    }

    pub fn publish_store(&self, store: &Store) {
        self.publish_graph_mode(store);
        self.cursor.send_replace(store.get_cursor());
    }

    pub fn publish_graph_mode(&self, store: &Store) {
        self.holds_shared_graph
            .store(store.holds_shared_graph(), Ordering::Relaxed);
    }

    /// Unlike the store's method, this never waits for a redo, a verification or a long read.
    pub fn holds_shared_graph(&self) -> bool {
        self.holds_shared_graph.load(Ordering::Relaxed)
    }

    pub fn get_cursor(&self) -> Cursor {
        *self.cursor.borrow()
    }

    /// Returns the lineage and position of the store, which are exact even while it is torn.
    pub fn get_history(&self) -> Option<(Lineage, Position)> {
        let store = self.lifecycle.borrow().store.clone()?;
        // The position is read first: a position of a later term would look like a divergence.
        let position = store.get_cursor().position;
        Some((store.get_lineage(), position))
    }

    pub fn update_lifecycle(&self, update: impl FnOnce(&mut Lifecycle)) {
        self.lifecycle.send_modify(|lifecycle| {
            update(lifecycle);
            let is_serving = lifecycle.stage == Stage::Serving;
            self.serving_store
                .store(lifecycle.store.clone().filter(|_| is_serving));
        });
    }

    pub async fn wait_for_lifecycle(&self, condition: impl FnMut(&Lifecycle) -> bool) -> Lifecycle {
        let mut receiver = self.lifecycle.subscribe();
        let lifecycle = receiver.wait_for(condition).await;
        lifecycle.expect("self holds the sender").clone()
    }

    pub async fn wait_for_cursor(&self, condition: impl FnMut(&Cursor) -> bool) -> Cursor {
        let mut receiver = self.cursor.subscribe();
        let cursor = receiver.wait_for(condition).await;
        *cursor.expect("self holds the sender")
    }
}
