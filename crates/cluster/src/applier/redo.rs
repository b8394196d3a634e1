//! Makes a store that came from a snapshot or a checkpoint exact, and verifies it.

use super::{APPLY_BATCH_BYTES, Applier, LOADING_POLL_INTERVAL, Stop, describe_apply_error};
use crate::local_state::Stage;
use std::sync::Arc;
use std::time::Instant;
use vecgraft_log::LogEntry;
use vecgraft_model::{LogIndex, SyncMode};
use vecgraft_store::{Damage, Store};

/// A redo holds several times its batch, so a batch is the memory limit divided by this.
const MEMORY_LIMIT_DIVISOR: u64 = 64;
const MAX_REDO_BATCH_BYTES: u64 = 32 << 20;

impl Applier {
    pub(super) fn get_redo_batch_bytes(&self) -> usize {
        let byte_count = self.context.config.memory_limit_bytes / MEMORY_LIMIT_DIVISOR;
        (byte_count.min(MAX_REDO_BATCH_BYTES) as usize).max(APPLY_BATCH_BYTES)
    }

    /// Redoes the log on a torn copy, verifies the result, and rebuilds a damaged graph.
    ///
    /// A checkpoint's vectors can be newer than `redo_until`, but never newer than the cluster's
    /// commit index, so verification waits for both.
    pub(super) fn make_store_exact(
        &mut self,
        store: &Arc<Store>,
        redo_until: LogIndex,
        sync_mode: SyncMode,
    ) -> Result<(), Stop> {
        let start_time = Instant::now();
        let start_position = store.get_cursor().position;
        let mut entries = Vec::new();
        while store.get_cursor().log_index < redo_until || !self.is_caught_up(store) {
            let record_bytes = entries
                .iter()
                .map(|entry: &LogEntry| entry.record.len())
                .sum();
            entries = self.redo_entries(store, entries)?;
            self.check_memory(store, record_bytes)?;
        }
        let redo_ms = start_time.elapsed().as_millis();
        let verification = store.verify();
        tracing::info!(
            %start_position,
            position = %store.get_cursor().position,
            redo_ms,
            verify_ms = start_time.elapsed().as_millis() - redo_ms,
            "redo finished"
        );
        match verification {
            Ok(()) => {}
            // A graph that just came from another node would probably be damaged again.
            Err(Damage::Graph(reason)) if sync_mode == SyncMode::Graph => {
                self.rebuild_graphs(store, reason)?;
            }
            Err(Damage::Graph(reason)) => self.replace_graphs(store, reason)?,
            Err(damage @ Damage::Data(_)) => return Err(Stop::Damaged(damage.to_string())),
        }
        if std::mem::take(&mut self.has_damaged_checkpoint)
            && let Some(checkpoints) = &*self.context.checkpoints.lock()
            && let Err(error) = checkpoints.discard()
        {
            tracing::warn!(%error, "cannot remove the unusable checkpoint");
        }
        self.set_stage(Stage::CatchingUp);
        Ok(())
    }

    /// Redoes `entries` and returns the next ones, which it reads from the disk meanwhile.
    fn redo_entries(&self, store: &Store, entries: Vec<LogEntry>) -> Result<Vec<LogEntry>, Stop> {
        let Some(last_index) = entries.last().map(|entry| entry.index) else {
            return self.read_entries(store, self.get_redo_batch_bytes(), LOADING_POLL_INTERVAL);
        };
        self.check_store(store)?;
        self.wait_for_disk(store)?;
        let records: Vec<_> = entries.into_iter().map(|e| (e.index, e.record)).collect();
        let commit_index = self.context.log.get_bounds().commit_index;
        std::thread::scope(|scope| {
            let reader = scope
                .spawn(|| self.read_log(last_index, commit_index, self.get_redo_batch_bytes()));
            store.redo(&records).map_err(describe_apply_error)?;
            self.context.local.publish_store(store);
            reader.join().expect("a panic ends the process")
        })
    }
}
