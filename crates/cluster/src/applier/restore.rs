//! Loads a store from the local checkpoint and log.
//!
//! Invariant: a store is loaded only if the log continues it without a gap.

use super::{Applier, IDLE_INTERVAL, Outcome, report_data_damage};
use crate::checkpointer::protect_checkpoint_space;
use crate::local_state::Event;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};
use vecgraft_consensus::Role;
use vecgraft_lifecycle::State;
use vecgraft_log::LogBounds;
use vecgraft_model::{LogIndex, SyncMode};
use vecgraft_persistence::PersistenceError;
use vecgraft_store::{LoadedStore, SnapshotError, Store};

pub(super) const INTERRUPTED_SYNC_REASON: &str =
    "the last sync ended before its checkpoint, so it starts again";

/// After this time a reload begins although a read or a backup still holds the previous store.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(60);

const RELOAD_INTERVAL: Duration = Duration::from_secs(2);

impl Applier {
    pub(super) fn delay_repeated_reload(&mut self) {
        if let Some(time) = self.reload_time {
            std::thread::sleep(RELOAD_INTERVAL.saturating_sub(time.elapsed()));
        }
        self.reload_time = Some(Instant::now());
    }

    /// Records a failed read. Returns false once the failure has outlasted a reload and a primary can
    /// supply the data. All nodes may share the fault, so without a primary the files stay in use.
    pub(super) fn should_repeat_read(&mut self) -> bool {
        let failure_time = self.read_failure_time.get_or_insert_with(Instant::now);
        self.has_given_up_read = failure_time.elapsed() >= RELOAD_INTERVAL && self.has_primary();
        !self.has_given_up_read
    }

    fn has_primary(&self) -> bool {
        (self.context.topology.get_primary()).is_some_and(|view| view.confirmed_index.is_some())
    }

    /// Returns to the files that `should_repeat_read` has given up, if the primary is lost first.
    pub(super) fn receive_snapshot(&mut self, snapshots: &Receiver<LoadedStore>) -> Event {
        if let Ok(loaded) = snapshots.recv_timeout(RELOAD_INTERVAL) {
            self.has_given_up_read = false;
            return self.install_store(loaded, SyncMode::Graph);
        }
        if !self.has_primary() && std::mem::take(&mut self.has_given_up_read) {
            self.keep_log();
            self.reload_time = Some(Instant::now());
            self.context.handle_event(Event::SnapshotUnavailable);
            if self.context.local.get_lifecycle().state == State::Restoring {
                self.context.get_consensus().withdraw_resync();
            }
        }
        Event::Tick
    }

    /// Stops the purge of the log, because the checkpoint that allowed it is about to be reloaded.
    pub(super) fn keep_log(&mut self) {
        // The lock waits for a checkpoint that would allow the purge again.
        let _checkpoints = self.context.checkpoints.lock();
        self.context.log.cancel_purge();
        self.stored_bounds = self.context.log.get_bounds();
    }

    /// `prepare_promotion` commits a voter's whole log if its commit index is lost. The store has
    /// proved unusable without serving, and the cluster may have replaced those entries.
    pub(super) fn revoke_assumed_commits(&self) {
        let context = &self.context;
        if context.log.is_commit_index_lost()
            && context.get_role() == Role::Recovering
            && !context.is_only_voter()
        {
            (context.log).lower_commit_index(self.stored_bounds.commit_index);
            context.handle_event(Event::StoredHistoryChanged(None));
        }
    }

    /// The memory may not hold two stores.
    fn wait_for_dropped_store(&self) {
        let deadline = Instant::now() + RELEASE_TIMEOUT;
        while self.dropped_store.strong_count() > 0 && Instant::now() < deadline {
            std::thread::sleep(IDLE_INTERVAL);
        }
    }

    pub(super) fn restore_checkpoint(&mut self) -> Outcome {
        self.wait_for_dropped_store();
        let context = self.context.clone();
        // The stream fills the log during the load.
        protect_checkpoint_space(&context, true);
        let set_progress = |progress| context.local.diagnostics.lock().restore_progress = progress;
        let start_time = Instant::now();
        let restored = context.checkpoints.lock().as_ref().map(|checkpoints| {
            let options = (context.get_store_options(), context.get_loader_options());
            checkpoints.restore(options.0, options.1, &|progress| {
                set_progress(Some(progress))
            })
        });
        set_progress(None);
        let restored = restored.transpose().map_err(|error| {
            let reason = format!("cannot load the checkpoint: {error}");
            if matches!(
                error,
                PersistenceError::Snapshot(SnapshotError::ProcessMemoryExceeded { .. })
            ) {
                return self.wait_for_memory(reason, start_time.elapsed());
            }
            let may_replay_log = context.is_only_voter() && self.stored_bounds.first_index == 1;
            if may_replay_log || !error.is_read_failure() || !self.should_repeat_read() {
                return Event::DataDamaged(reason);
            }
            tracing::error!(%reason, "the load will be repeated");
            context.handle_event(Event::DamageDescribed(reason));
            std::thread::sleep(RELOAD_INTERVAL);
            Event::Tick
        })?;
        let LogBounds {
            first_index,
            last_index,
            commit_index,
            ..
        } = self.stored_bounds;
        let Some(mut loaded) = restored.flatten() else {
            return match (first_index, last_index) {
                (2.., _) if !context.is_only_voter() => {
                    Err(report_data_damage(INTERRUPTED_SYNC_REASON))
                }
                (2.., _) => Err(Event::DataDamaged(format!(
                    "there is no checkpoint, and the log starts at index {first_index}"
                ))),
                (_, 0) => self.create_store(0, SyncMode::None),
                _ => self.create_store(0, SyncMode::Resume),
            };
        };
        let (log_index, redo_until) = (loaded.store.get_cursor().log_index, loaded.redo_until);
        if first_index > log_index + 1 || last_index < redo_until {
            return Err(Event::DataDamaged(format!(
                "the checkpoint needs the log entries {log_index}..={redo_until}, but the log \
                 holds {first_index}..={last_index}"
            )));
        }
        context.log.set_commit_index(redo_until);
        // The vector files can be as new as the dropped store, and so newer than the commit index
        // that a primary confirmed at the start of this process.
        if self.reload_time.is_some() {
            loaded.redo_until = redo_until.max(commit_index);
        }
        Ok(self.install_store(loaded, SyncMode::Resume))
    }

    /// The files are intact, so their load is repeated unless a primary can supply data that fit.
    fn wait_for_memory(&mut self, reason: String, load_duration: Duration) -> Event {
        tracing::error!(%reason, "the files are kept");
        if !self.should_repeat_read() {
            return Event::MemoryExceeded(reason);
        }
        self.context.handle_event(Event::DamageDescribed(reason));
        std::thread::sleep(RELOAD_INTERVAL.max(load_duration));
        Event::Tick
    }

    pub(super) fn replay_log(&mut self, reason: &str) -> Outcome {
        let checkpoint = (self.context.checkpoints.lock().as_ref()).and_then(|c| c.get_latest());
        let redo_until = checkpoint.map_or(0, |checkpoint| checkpoint.redo_until);
        // The log must reach the checkpoint, or the replay would silently lose writes.
        if self.stored_bounds.first_index > 1 || redo_until > self.stored_bounds.last_index {
            return Err(report_data_damage(reason));
        }
        tracing::error!(%reason, "the checkpoint is unusable; replaying the whole log");
        self.create_store(redo_until, SyncMode::Resume)
    }

    pub(super) fn remove_checkpoint(&self) -> Event {
        if let Some(Err(error)) = self
            .context
            .checkpoints
            .lock()
            .as_ref()
            .map(|c| c.discard())
        {
            tracing::warn!(%error, "cannot remove the unusable checkpoint");
        }
        Event::Succeeded
    }

    fn create_store(&mut self, redo_until: LogIndex, origin: SyncMode) -> Outcome {
        let store = Store::create(self.context.get_store_options()).map_err(report_data_damage)?;
        Ok(self.install_store(LoadedStore { store, redo_until }, origin))
    }
}
