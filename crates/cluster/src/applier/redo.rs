//! Makes a store that came from a snapshot or a checkpoint exact, and verifies it.

use super::limits::fit_redo_to_tmpfs;
use super::{APPLY_BATCH_BYTES, Applier, Outcome, report_data_damage};
use crate::local_state::Event;
use bytes::Bytes;
use std::future::pending;
use vecgraft_log::LogEntry;
use vecgraft_model::LogIndex;
use vecgraft_store::{Damage, Store, get_tmpfs_bytes};

/// A redo holds several times its batch, so a batch is the memory limit divided by this.
const MEMORY_LIMIT_DIVISOR: u64 = 64;
const MAX_REDO_BATCH_BYTES: u64 = 32 << 20;

impl Applier {
    pub(super) fn get_redo_batch_bytes(&self) -> usize {
        let byte_count = self.context.config.memory_limit_bytes / MEMORY_LIMIT_DIVISOR;
        (byte_count.min(MAX_REDO_BATCH_BYTES) as usize).max(APPLY_BATCH_BYTES)
    }

    /// Redoes one batch after another, and reads the next one from the disk meanwhile.
    pub(super) fn redo_log(&mut self, store: &Store) -> Outcome {
        let (context, batch_bytes) = (&self.context, self.get_redo_batch_bytes());
        // A log that has filled the disk cannot catch up until it is purged, which needs a verified
        // store. So the store is verified without a primary, as for a promotion.
        if context.log.get_failure().is_some()
            && !context.log.is_commit_index_lost()
            && context.local.get_lifecycle().is_recoverable
        {
            let commit_index = context.log.get_bounds().commit_index;
            context.handle_event(Event::PromotionRequested(commit_index));
        }
        self.wait_for_entries(store, pending::<()>());
        let mut entries = self.read_entries(store, batch_bytes)?;
        while !entries.is_empty() {
            fit_redo_to_tmpfs(store, &mut entries)?;
            self.check_redo_memory(store, &entries)?;
            // On a tmpfs, no memory has been checked for the next entries.
            let read_entries = &entries[..entries.len() * usize::from(get_tmpfs_bytes() == 0)];
            let next_entries = self.read_ahead(read_entries, batch_bytes, || {
                (store.redo(&list_records(&entries))).map_err(report_data_damage)?;
                self.report_progress(store);
                Ok(())
            })?;
            self.check_memory(store, &entries)?;
            self.check_store(store)?;
            self.check_growth(store, &next_entries)?;
            entries = next_entries;
        }
        Ok(Event::Tick)
    }
}

pub(super) fn list_records(entries: &[LogEntry]) -> Vec<(LogIndex, Bytes)> {
    let records = entries
        .iter()
        .map(|entry| (entry.index, entry.record.clone()));
    records.collect()
}

pub(super) fn verify_store(store: &Store) -> Event {
    match store.verify() {
        Ok(()) => Event::Succeeded,
        Err(Damage::Graph(reason)) => Event::GraphDamaged(reason),
        Err(damage @ Damage::Data(_)) => report_data_damage(damage),
    }
}
