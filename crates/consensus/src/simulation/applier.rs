//! Performs the actions of the production lifecycle on the models of the store and the disk.

use super::host::{Event, Process, SharedStore};
use super::scheduler::{draw_bool, draw_duration, draw_number};
use super::store::{Damage, Store};
use super::world::Defect;
use crate::Role;
use crate::storage::EntryLog;
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{sleep, timeout};
use vecgraft_lifecycle::{Action, Progress};
use vecgraft_model::{Cursor, SyncMode};

const IDLE_INTERVAL: Duration = Duration::from_millis(50);

impl Process {
    pub async fn run_applier(&self) {
        // As in the node, the bounds are read before anything can change the log.
        let bounds = self.disk.get_bounds();
        loop {
            let lifecycle = self.get_lifecycle();
            let event = match lifecycle.get_action() {
                Action::RestoreCheckpoint => {
                    self.restore_checkpoint(bounds.first_index, bounds.last_index)
                        .await
                }
                Action::ReceiveSnapshot => {
                    self.wait_for_change(|| self.memory.lock().snapshot.is_some())
                        .await;
                    let snapshot = self.memory.lock().snapshot.take();
                    snapshot.map_or(Event::Tick, |store| self.load_store(store, SyncMode::Graph))
                }
                Action::Redo(store) | Action::Apply(store) | Action::AwaitVectors(store) => {
                    self.apply_entries(store).await
                }
                Action::Verify(store) => self.verify_store(store).await,
                Action::FetchGraph(store) if draw_bool(0.5) => {
                    self.replace_graph(store, false).await
                }
                Action::FetchGraph(_) => Event::GraphDamaged("no donor".to_owned()),
                Action::RebuildGraph(store) => self.replace_graph(store, true).await,
                Action::DropStore { needs_resync } => {
                    if needs_resync {
                        self.get_consensus().request_resync();
                    }
                    if self.has_defect(Defect::ServeBelowShownPosition) {
                        self.handle_event(Event::Applied(Progress::default()));
                    }
                    sleep(draw_duration(0..20)).await;
                    Event::Dropped
                }
                Action::ReplayLog | Action::RemoveCheckpoint => {
                    unreachable!("may_replay_log is false")
                }
            };
            self.handle_event(event);
            if let Some(store) = &lifecycle.store {
                self.handle_event(Event::Applied(self.get_progress(store)));
            }
        }
    }

    /// Waits for at most `IDLE_INTERVAL`, until `condition` holds after a change of the disk.
    async fn wait_for_change(&self, condition: impl Fn() -> bool) {
        let mut changes = self.disk.changes.subscribe();
        drop(timeout(IDLE_INTERVAL, changes.wait_for(|()| condition())).await);
    }

    fn get_progress(&self, store: &SharedStore) -> Progress {
        let store = store.lock();
        Progress {
            cursor: Cursor {
                log_index: store.get_applied_index(),
                position: store.position,
                ..Cursor::default()
            },
            lineage: store.lineage.clone(),
            holds_shared_graph: !self.memory.lock().has_rebuilt_graph,
            local_vector_percent: if store.lacks_vectors { 50 } else { 100 },
            is_remote: false,
        }
    }

    fn load_store(&self, store: Store, origin: SyncMode) -> Event {
        self.memory.lock().has_rebuilt_graph = false;
        let (redo_until, store) = (store.exact_index, Arc::new(Mutex::new(store)));
        let progress = self.get_progress(&store);
        Event::Loaded(store, progress, origin, redo_until)
    }

    async fn restore_checkpoint(&self, first_index: u64, last_index: u64) -> Event {
        let checkpoint = self.disk.image.lock().checkpoint.clone();
        let Some(mut store) = checkpoint else {
            return match (first_index, last_index) {
                (2.., _) => Event::DataDamaged("no checkpoint".to_owned()),
                (_, 0) => self.load_store(Store::default(), SyncMode::None),
                _ => self.load_store(Store::default(), SyncMode::Resume),
            };
        };
        sleep(draw_duration(if draw_bool(0.2) {
            500..3000
        } else {
            1..50
        }))
        .await;
        self.disk.set_commit_index(store.get_applied_index());
        if self.world.settings.copy_damages.contains(&Damage::Graph) && draw_bool(0.05) {
            store.hidden_damage = Some(Damage::Graph);
        }
        self.load_store(store, SyncMode::Resume)
    }

    async fn apply_entries(&self, store: &SharedStore) -> Event {
        let get_end_index = || match self.memory.lock().is_applier_stopped {
            true => 0,
            false => self.disk.get_bounds().commit_index,
        };
        let applied_index = store.lock().get_applied_index();
        self.wait_for_change(|| get_end_index() > applied_index)
            .await;
        if get_end_index() > applied_index {
            let is_slow = self.world.settings.has_slow_io && draw_bool(0.005);
            sleep(draw_duration(if is_slow { 100..1500 } else { 0..2 })).await;
        }
        for index in (applied_index + 1..=get_end_index()).take(draw_number(1..200)) {
            if self.disk.image.lock().get_damaged_index() == Some(index) {
                return Event::DataDamaged("cannot read the log".to_owned());
            }
            let entry = self.disk.image.lock().get_entry(index).cloned();
            (store.lock()).apply_entry(entry.expect("the log lacks the entry after the store's"));
        }
        Event::Tick
    }

    async fn verify_store(&self, store: &SharedStore) -> Event {
        sleep(draw_duration(1..30)).await;
        let store = store.lock();
        assert!(
            store.get_applied_index() >= store.exact_index,
            "safety: node {} verifies a torn store",
            self.node
        );
        let damage = store
            .hidden_damage
            .filter(|_| !self.has_defect(Defect::ServeUnverified));
        damage.map_or(Event::Succeeded, report_damage)
    }

    async fn replace_graph(&self, store: &SharedStore, is_rebuild: bool) -> Event {
        self.check_vectors(&store.lock(), "replaces its graph");
        sleep(draw_duration(10..1000)).await;
        store.lock().hidden_damage = None;
        self.memory.lock().has_rebuilt_graph = is_rebuild;
        Event::Succeeded
    }

    pub async fn run_checkpoints(self: Arc<Self>) {
        loop {
            sleep(draw_duration(100..2000)).await;
            let lifecycle = self.get_lifecycle();
            if !lifecycle.needs_checkpoint(self.get_role() == Role::ReadReplica, || true) {
                continue;
            }
            let store = lifecycle.store.as_ref().unwrap().lock().clone();
            self.check_vectors(&store, "writes a checkpoint");
            let (version, has_links) = (
                lifecycle.get_version(),
                lifecycle.progress.holds_shared_graph,
            );
            if self.has_defect(Defect::VoteBeforeRecoverable) {
                self.handle_event(Event::CheckpointWritten { version, has_links });
            }
            sleep(draw_duration(1..100)).await;
            let (bounds, log_index) = (self.disk.get_bounds(), store.get_applied_index());
            if self.lifecycle.borrow().get_version() != version
                || log_index > bounds.synced_index
                || self.get_consensus().is_force_pending()
            {
                continue;
            }
            // Entries that came in a snapshot are on this disk only from now on.
            for entry in store.entries.iter().take(bounds.first_index as usize) {
                self.disk.checker.lock().record_sync(self.node, entry);
            }
            self.disk.image.lock().checkpoint = Some(store);
            let retained_count = self.world.settings.retained_entry_count;
            self.disk
                .purge_before(log_index.saturating_sub(retained_count));
            self.handle_event(Event::CheckpointWritten { version, has_links });
        }
    }
}

pub fn report_damage(damage: Damage) -> Event {
    match damage {
        Damage::Data => Event::DataDamaged("digest mismatch".to_owned()),
        Damage::Graph => Event::GraphDamaged("digest mismatch".to_owned()),
    }
}
