//! Merges consecutive records into one with their net effect.
//!
//! A node that is behind has many small records, each with too little work for a second thread.

use crate::record::{Record, TableChange};
use crate::replay::Entry;
use crate::store::State;
use hashbrown::HashSet;
use std::collections::BTreeMap;
use vecgraft_graph::SlotState;

/// Returns how many of the first `entries` can be applied as one, which is at least 1.
///
/// All vectors are written before any document or link changes, so each needs a slot that is free
/// from the start and that no other takes.
pub(crate) fn count_mergeable_entries(entries: &[Entry], state: &State) -> usize {
    if entries.len() == 1 || !state.holds_shared_graph() {
        return 1;
    }
    let mut inserted_slots = HashSet::new();
    let mut has_free_slots = |change: &TableChange| {
        let Some(table) = state.find_table(change.table_id) else {
            return false;
        };
        let graph = table.graph.load();
        change.cleared_slots.is_empty()
            && change.inserts.iter().all(|&(node_id, vector)| {
                (graph.as_ref()).is_some_and(|graph| graph.get_state(node_id) == SlotState::Free)
                    && vector.len() == table.vectors.get_vector_bytes()
                    && inserted_slots.insert((table.id, node_id))
            })
    };
    let mut position = state.cursor.position;
    let is_mergeable = |Entry { record, .. }: &&Entry| {
        std::mem::replace(&mut position, record.position) < record.position
            && record.catalog.is_none()
            && !record.clears_keyspace
            && record.epoch_links_digest.is_none()
            && record.table_changes.iter().all(&mut has_free_slots)
    };
    entries.iter().take_while(is_mergeable).count().max(1)
}

/// Returns the last version of each key and all vectors of `entries`, without the graph deltas.
pub(crate) fn merge_entries<'a>(entries: &[Entry<'a>]) -> Entry<'a> {
    let records = entries.iter().map(|entry| &entry.record);
    let mut keys = HashSet::with_capacity(records.clone().map(|record| record.changes.len()).sum());
    let changes = (records.clone().rev().flat_map(|record| &record.changes))
        .filter(|change| keys.insert(change.get_key()));
    let mut table_changes = BTreeMap::new();
    for change in records.flat_map(|record| &record.table_changes) {
        let merged = (table_changes.entry(change.table_id)).or_insert_with(|| TableChange {
            table_id: change.table_id,
            slot_count: 0,
            inserts: Vec::new(),
            releases: Vec::new(),
            graph_delta: &[],
            cleared_slots: Vec::new(),
        });
        merged.slot_count = merged.slot_count.max(change.slot_count);
        merged.inserts.extend(&change.inserts);
        merged.releases.extend(&change.releases);
    }
    let Entry { cursor, record } = entries.last().expect("entries must not be empty");
    Entry {
        cursor: *cursor,
        record: Record {
            position: record.position,
            digests: record.digests,
            sweep_percent: record.sweep_percent,
            changes: changes.copied().collect(),
            table_changes: table_changes.into_values().collect(),
            ..Record::default()
        },
    }
}
