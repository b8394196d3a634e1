//! A simulated process: the production lifecycle and consensus, and the checks of what they allow.

use super::applier::report_damage;
use super::disk::Disk;
use super::scheduler::{ProcessId, draw_duration, get_elapsed};
use super::store::{Damage, Store, is_client_write};
use super::world::{Defect, World};
use crate::runtime::{Task, spawn_detached};
use crate::storage::EntryLog;
use crate::{Consensus, Host, LogEnd, OperatorError, Role};
use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use std::sync::{Arc, OnceLock, Weak};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use vecgraft_lifecycle::{ClusterView, HostState, LagTracker, PrimaryView, State};
use vecgraft_model::LogIndex;

pub type SharedStore = Arc<Mutex<Store>>;
pub type Lifecycle = vecgraft_lifecycle::Lifecycle<SharedStore>;
pub type Event = vecgraft_lifecycle::Event<SharedStore>;

pub struct Process {
    pub id: ProcessId,
    pub node: usize,
    pub world: Arc<World>,
    pub disk: Arc<Disk>,
    pub consensus: OnceLock<Consensus>,
    pub memory: Mutex<Memory>,
    /// Notifies when the state changes.
    pub lifecycle: watch::Sender<Lifecycle>,
    pub lag: Mutex<LagTracker>,
    /// The latest history and its commit index when the process started.
    initial_commit: (u64, LogIndex),
}

#[derive(Default)]
pub struct Memory {
    pub has_rebuilt_graph: bool,
    pub is_applier_stopped: bool,
    pub publishing_index: LogIndex,
    pub is_follower_stopped: bool,
    pub is_accepting_writes: bool,
    /// A graceful stop has begun, or will once the process resumes.
    pub is_terminating: bool,
    pub primary: Option<(Weak<Process>, Arc<PrimaryView>)>,
    pub snapshot: Option<Store>,
    follower: Option<Task>,
}

/// Consensus holds its host weakly here, because the process holds consensus.
impl Host for Weak<Process> {
    fn start_following(&self) {
        let process = self.upgrade().unwrap();
        let follower = Task::spawn(process.clone().run_follower());
        let previous = process.memory.lock().follower.replace(follower);
        assert!(previous.is_none(), "start_following was called twice");
    }

    fn stop_following(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {
            sleep(draw_duration(0..20)).await;
            let process = self.upgrade().unwrap();
            let follower = process.memory.lock().follower.take();
            assert!(follower.is_some(), "stop_following was called twice");
            process.memory.lock().snapshot = None;
            process.handle_event(Event::StreamAccepted(None));
        })
    }

    fn prepare_promotion(&self) -> Result<(), OperatorError> {
        let process = self.upgrade().unwrap();
        let commit_index = process.disk.get_bounds().commit_index;
        process.handle_event(Event::PromotionRequested(commit_index));
        Ok(())
    }

    fn read_log_end(&self) -> BoxFuture<'_, LogEnd> {
        let Store {
            lineage, position, ..
        } = self.upgrade().unwrap().replay_log(true);
        Box::pin(async move {
            let lineage = Arc::unwrap_or_clone(lineage);
            LogEnd { lineage, position }
        })
    }

    fn has_client_write_outside(
        &self,
        end: LogEnd,
        includes_uncommitted: bool,
    ) -> BoxFuture<'_, bool> {
        let own = self.upgrade().unwrap().replay_log(includes_uncommitted);
        let fork_position =
            own.lineage
                .find_fork_position(own.position, &end.lineage, end.position);
        let mut store = Store::default();
        let has_write = own.entries.iter().any(|entry| {
            store.apply_entry(entry.clone());
            is_client_write(entry)
                && fork_position.is_some_and(|position| position < store.position)
        });
        Box::pin(async move { has_write })
    }

    fn get_state(&self) -> HostState {
        self.upgrade().unwrap().get_state()
    }

    fn get_publishing_index(&self) -> LogIndex {
        self.upgrade().unwrap().memory.lock().publishing_index
    }
}

impl Process {
    pub fn new(id: ProcessId, node: usize, world: Arc<World>) -> Self {
        let history = world.checker.lock().get_latest_history();
        Self {
            id,
            node,
            disk: world.disks[node].clone(),
            consensus: OnceLock::new(),
            memory: Mutex::default(),
            lifecycle: watch::Sender::new(Lifecycle::new(true, false)),
            lag: Mutex::new(LagTracker::new(Instant::now().into_std())),
            initial_commit: (history, world.get_commit_index()),
            world,
        }
    }

    pub async fn run_host(self: Arc<Self>) {
        spawn_detached(self.clone().run_writes());
        spawn_detached(self.clone().run_checkpoints());
        spawn_detached(self.clone().run_second_stage());
        spawn_detached(self.clone().run_polls());
        spawn_detached(self.clone().run_confirmations());
        self.run_applier().await;
    }

    pub fn get_consensus(&self) -> &Consensus {
        self.consensus.get().expect("consensus has not started")
    }

    pub fn get_role(&self) -> Role {
        self.consensus.get().map_or(Role::Recovering, |consensus| {
            consensus.watch_status().borrow().role
        })
    }

    pub fn get_history(&self) -> u64 {
        self.disk.image.lock().get_history()
    }

    pub fn get_lifecycle(&self) -> Lifecycle {
        self.lifecycle.borrow().clone()
    }

    /// Returns the state to which the log leads from the store, or else from the checkpoint.
    pub fn replay_log(&self, includes_uncommitted: bool) -> Store {
        let (bounds, store) = (self.disk.get_bounds(), self.get_lifecycle().store);
        let image = self.disk.image.lock();
        let store = store.map(|store| store.lock().clone());
        let mut store = store
            .or_else(|| image.checkpoint.clone())
            .unwrap_or_default();
        while let Some(entry) = image.get_entry(store.get_applied_index() + 1)
            && (includes_uncommitted || entry.index <= bounds.commit_index)
        {
            store.apply_entry(entry.clone());
        }
        store
    }

    pub fn has_defect(&self, defect: Defect) -> bool {
        self.world.settings.defect == Some(defect)
    }

    pub fn is_forced_history_pending(&self) -> bool {
        matches!(self.get_role(), Role::Leader { is_forced, .. } if is_forced)
            && !self.memory.lock().is_accepting_writes
    }

    pub async fn wait_for_lifecycle(&self, condition: impl FnMut(&Lifecycle) -> bool) {
        drop(self.lifecycle.subscribe().wait_for(condition).await);
    }

    pub fn handle_event(&self, event: Event) {
        let primary = (self.memory.lock().primary.clone()).map(|(_, view)| view);
        let cluster = ClusterView {
            joined_index: self.get_consensus().watch_status().borrow().joined_index,
            primary,
            recent_index: self.lag.lock().find_recent_index(Instant::now().into_std()),
            is_fenced: self.get_consensus().watch_status().borrow().is_fenced,
            has_role: self.get_role() != Role::Recovering && !self.is_forced_history_pending(),
        };
        self.lifecycle.send_if_modified(|lifecycle| {
            let previous_state = lifecycle.state;
            lifecycle.handle_event(event, &cluster);
            if let Some(store) = lifecycle.get_serving_store() {
                self.check_read(&store.lock());
            }
            if lifecycle.state != previous_state {
                tracing::info!(self.node, state = ?lifecycle.state, "state changed");
            }
            lifecycle.state != previous_state
        });
    }

    /// Checks P2 and P4 for a read of `store` now.
    fn check_read(&self, store: &Store) {
        let node = self.node;
        if self.disk.checker.lock().unchecked_nodes.contains(&node) {
            return;
        }
        let history = store.get_history();
        assert!(
            store.is_exact(),
            "safety: node {node} serves an unverified store"
        );
        let (initial_history, initial_index) = self.initial_commit;
        assert!(
            history != initial_history || store.get_applied_index() >= initial_index,
            "safety: node {node} serves without entry {initial_index}, committed before its start"
        );
        (self.disk.checker.lock()).check_position(node, history, store.position);
    }

    pub fn check_vectors(&self, store: &Store, action: &str) {
        let node = self.node;
        assert!(
            !store.lacks_vectors,
            "safety: node {node} {action} without all vectors"
        );
    }

    pub fn get_state(&self) -> HostState {
        let lifecycle = self.lifecycle.borrow();
        let mut state = lifecycle.get_host_state();
        if state.may_vote {
            let node = self.node;
            let is_exact = (lifecycle.store.as_ref()).is_some_and(|store| store.lock().is_exact());
            assert!(
                is_exact,
                "safety: node {node} may vote with an unverified store"
            );
            self.check_vectors(&lifecycle.store.as_ref().unwrap().lock(), "may vote");
            let has_checkpoint = self.disk.image.lock().checkpoint.is_some();
            assert!(
                has_checkpoint || self.disk.get_bounds().first_index == 1,
                "safety: node {node} may vote, but is not recoverable"
            );
            self.disk
                .checker
                .lock()
                .usable_at
                .insert(node, get_elapsed());
        }
        state.may_vote |= state.has_store && self.has_defect(Defect::CountUnverifiedVoter);
        state
    }

    /// Reports `damage` of a verified store, as the applier does after a digest mismatch.
    pub fn damage_store(&self, damage: Damage) {
        if self.lifecycle.borrow().is_verified() {
            self.handle_event(report_damage(damage));
        }
    }

    pub fn is_serving(&self) -> bool {
        self.lifecycle.borrow().state == State::Serving
    }
}
