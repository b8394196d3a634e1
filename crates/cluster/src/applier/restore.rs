//! Loads a store from the local checkpoint and log.
//!
//! Invariant: a store is returned only if the log continues it without a gap.

use super::{Applier, Stop};
use vecgraft_log::LogBounds;
use vecgraft_model::SyncMode;
use vecgraft_store::{LoadedStore, Store};

impl Applier {
    /// A lone primary has no node to fetch from, but a log that was never purged can replace
    /// a checkpoint that failed to load or to verify. Returns `stop` in any other case.
    pub(super) fn replay_complete_log(&mut self, bounds: LogBounds, stop: Stop) -> Stop {
        let context = &self.context;
        let is_possible = context.config.is_lone_primary()
            && bounds.first_index == 1
            && bounds.last_index > 0
            && !context.local.get_lifecycle().is_verified();
        let (Stop::Damaged(reason), true) = (&stop, is_possible) else {
            return stop;
        };
        let Ok(store) = Store::create(context.get_store_options()) else {
            return stop;
        };
        tracing::error!(%reason, "the checkpoint is unusable; replaying the whole log");
        // The log must reach the checkpoint, or the replay would silently lose writes.
        let checkpoint = context
            .checkpoints
            .lock()
            .as_ref()
            .and_then(|c| c.get_latest());
        let redo_until = checkpoint.map_or(0, |info| info.redo_until);
        if redo_until > bounds.last_index {
            return stop;
        }
        self.has_damaged_checkpoint = true;
        self.run_store(LoadedStore { store, redo_until }, SyncMode::Resume)
    }

    pub(super) fn restore_store(&self, bounds: LogBounds) -> Result<(LoadedStore, SyncMode), Stop> {
        let context = &self.context;
        let report_progress = |progress| {
            let local = &context.local;
            local.update_lifecycle(|lifecycle| lifecycle.restore_progress = Some(progress));
        };
        let restored = match &*context.checkpoints.lock() {
            Some(checkpoints) => checkpoints
                .restore(
                    context.get_store_options(),
                    context.get_loader_options(),
                    &report_progress,
                )
                .map_err(|error| Stop::Damaged(format!("cannot load the checkpoint: {error}")))?,
            None => None,
        };
        if let Some(loaded) = restored {
            let log_index = loaded.store.get_cursor().log_index;
            if bounds.first_index > log_index + 1 || bounds.last_index < log_index {
                return Err(Stop::Damaged(format!(
                    "the checkpoint is at log index {log_index}, but the log holds {}..={}",
                    bounds.first_index, bounds.last_index
                )));
            }
            context.log.set_commit_index(log_index);
            context.log.purge_before(log_index);
            return Ok((loaded, SyncMode::Resume));
        }
        if bounds.first_index > 1 {
            return Err(Stop::Damaged(format!(
                "there is no checkpoint, and the log starts at index {}",
                bounds.first_index
            )));
        }
        let store = Store::create(context.get_store_options())
            .map_err(|error| Stop::Damaged(error.to_string()))?;
        let sync_mode = match bounds.last_index {
            0 => SyncMode::None,
            _ => SyncMode::Resume,
        };
        let redo_until = 0;
        Ok((LoadedStore { store, redo_until }, sync_mode))
    }
}
