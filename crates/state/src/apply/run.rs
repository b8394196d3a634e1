//! Selects and checks a run: consecutive records that become visible together.
//!
//! A backlog in one run gives the parallel steps enough work, and writes each key once.

use super::ApplyError;
use crate::keyspace::NetChanges;
use crate::local_graph::GraphMode;
use crate::record::{Record, TableChange};
use crate::record_check::*;
use crate::replay::Entry;
use crate::store::State;
use crate::table::Table;
use hashbrown::{HashMap, HashSet};
use std::num::Wrapping;
use std::sync::Arc;
use vecgraft_graph::SlotState;
use vecgraft_model::{SlotIndex, TableId};
use vecgraft_vectors::StorageConfig;

/// A read examines every change that is applied while it runs.
const MAX_RUN_CHANGE_COUNT: usize = 4096;
/// A run holds the results of all its patches.
const MAX_RUN_PATCHED_BYTES: usize = 4 << 20;

impl Record<'_> {
    pub(crate) fn count_changes(&self) -> usize {
        self.changes.len() + self.patches.len()
    }
}

impl State {
    /// Returns whether the effects of `record` need those of all earlier records.
    pub(crate) fn must_begin_run(&self, record: &Record) -> bool {
        let prepares_slots = |change: &TableChange| {
            !change.cleared_slots.is_empty()
                || (!change.inserts.is_empty()
                    && (self.find_table(change.table_id))
                        .is_some_and(|own| own.is_awaiting_codes()))
        };
        record.changes_catalog()
            || record.clears_keyspace
            || record.epoch_links_digest.is_some()
            || record.table_changes.iter().any(prepares_slots)
    }

    /// Returns the number of `entries` in the next run, which is at least 1.
    pub(super) fn count_run_entries(&self, entries: &[Entry]) -> usize {
        if entries.len() == 1 || self.graph_mode != GraphMode::Shared {
            return 1;
        }
        let (mut change_count, mut patched_bytes) = (0, 0);
        let mut inserted_slots = HashSet::new();
        let can_merge = |Entry { record, .. }: &&Entry| {
            change_count += record.count_changes();
            patched_bytes += record.count_patched_bytes();
            change_count <= MAX_RUN_CHANGE_COUNT
                && patched_bytes <= MAX_RUN_PATCHED_BYTES
                && !self.must_begin_run(record)
                && (record.table_changes.iter())
                    .all(|change| self.can_merge_change(change, &mut inserted_slots))
        };
        entries.iter().take_while(can_merge).count().max(1)
    }

    /// A run writes its vectors and codes first, so their slots must be free and its quantizer stays.
    fn can_merge_change(
        &self,
        change: &TableChange,
        inserted_slots: &mut HashSet<(TableId, SlotIndex)>,
    ) -> bool {
        let Some(table) = self.find_table(change.table_id) else {
            return change.inserts.is_empty();
        };
        let graph = table.graph.load_full();
        let is_free = |node_slot| match &graph {
            Some(graph) => graph.get_state(node_slot) == SlotState::Free,
            None => table.get_label(node_slot).is_none(),
        };
        (change.graph_delta.is_empty()
            || (graph.as_ref()).is_none_or(|graph| graph.can_merge_delta(change.graph_delta)))
            && change.inserts.iter().all(|&(node_slot, _)| {
                is_free(node_slot) && inserted_slots.insert((change.table_id, node_slot))
            })
    }

    /// Checks the structure of the records, and returns the tables of the catalog after them.
    pub(super) fn check_run(
        &self,
        run: &[Entry],
        storage: &StorageConfig,
    ) -> Result<Vec<Arc<Table>>, ApplyError> {
        let catalog = run[0].record.catalog.as_ref().unwrap_or(&self.catalog);
        let (mut tables, mut slot_counts) = (None, HashMap::new());
        let mut old_cursor = &self.cursor;
        for Entry { cursor, record } in run {
            let log_index = cursor.log_index;
            let malformed = |reason| ApplyError::Malformed { log_index, reason };
            check_header(record, old_cursor, &self.catalog).map_err(malformed)?;
            let tables = tables.get_or_insert_with(|| self.list_tables(catalog, storage));
            let get_slot_count = |table: &Table| {
                (slot_counts.get(&table.id).copied()).unwrap_or_else(|| table.get_slot_count())
            };
            check_slot_counts(record, tables, get_slot_count).map_err(malformed)?;
            check_effects(record, catalog, tables, get_slot_count).map_err(malformed)?;
            for change in &record.table_changes {
                let table = self.find_table(change.table_id);
                let is_used =
                    |slot: &SlotIndex| table.is_none_or(|own| own.get_label(*slot).is_some());
                if let Some(SlotIndex(slot)) = change.iterate_cleared_slots().find(is_used) {
                    return Err(malformed(format!(
                        "it clears slot {slot}, to which a document refers"
                    )));
                }
                slot_counts.insert(change.table_id, change.slot_count);
            }
            old_cursor = cursor;
        }
        Ok(tables.unwrap_or_default())
    }

    /// Checks the net `changes` of `run` against the digest and the nodes that its records name.
    pub(super) fn check_changes(
        &self,
        run: &[Entry],
        changes: &NetChanges,
    ) -> Result<(), ApplyError> {
        let Entry { cursor, record } = &run[run.len() - 1];
        let log_index = cursor.log_index;
        let old_digest = match record.clears_keyspace {
            true => 0,
            false => self.keyspace.sum_digests(),
        };
        let digest = old_digest.wrapping_add(changes.digest_change.0);
        compare_digest(log_index, "document", cursor.digests.documents, digest)?;
        let node_changes = run.iter().map(|entry| hash_node_changes(&entry.record));
        let reason = if changes.has_unapplied_patch {
            "a patch does not yield the document that it describes"
        } else if changes.reference_change != node_changes.sum::<Wrapping<u64>>() {
            "its inserted and released nodes do not match its documents"
        } else {
            return Ok(());
        };
        let reason = reason.to_owned();
        Err(ApplyError::Malformed { log_index, reason })
    }
}
