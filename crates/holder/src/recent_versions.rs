//! Keeps on a holder the overwritten vectors that a node without vectors may still ask for.
//!
//! That node finds the oldest position of its reads with a [`ReadHorizon`] and reports it. The holder
//! keeps its undo log from there with [`RecentVersions`], within the undo log's own memory limit. It also
//! keeps the tables that were dropped since, as long as they fit the store's memory limit.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use vecgraft_model::{LogIndex, SlotIndex, TableId};
use vecgraft_state::Store;
use vecgraft_state::table::Table;
use vecgraft_state::undo_log::{OldVector, Version};
use vecgraft_threads::drop_in_background;

/// A node's first report arrives after its first requests.
const MIN_POSITION_COUNT: usize = 2;

fn get_newest_position(store: &Store) -> (LogIndex, Arc<Version>) {
    let state = store.state.read();
    (
        state.cursor.log_index,
        state.get_published_version().clone(),
    )
}

fn iterate_versions(first_version: &Arc<Version>) -> impl Iterator<Item = &Arc<Version>> {
    std::iter::successors(Some(first_version), |version| {
        Some(&version.next_step.get()?.as_ref()?.next_version)
    })
}

/// Finds a log index at or before the position of every running read of a store.
#[derive(Default)]
pub struct ReadHorizon {
    /// Oldest first. A read keeps the version at which it began alive, and all later ones.
    positions: VecDeque<(LogIndex, Weak<Version>)>,
}

impl ReadHorizon {
    /// The result is too low by at most the entries of one interval between calls.
    pub fn find_oldest_index(&mut self, store: &Store) -> LogIndex {
        let (log_index, version) = get_newest_position(store);
        // Only the undo log and this call refer to the version, so no read is running.
        if Arc::strong_count(&version) == 2 {
            self.positions.clear();
        }
        if (self.positions.back()).is_none_or(|(_, last)| last.as_ptr() != Arc::as_ptr(&version)) {
            self.positions
                .push_back((log_index, Arc::downgrade(&version)));
        }
        while (self.positions.get(1)).is_some_and(|(_, version)| version.strong_count() == 0) {
            self.positions.pop_front();
        }
        self.positions[0].0
    }
}

#[derive(Clone)]
struct RecentTable {
    table: Arc<Table>,
    /// The first log index at which the store was seen without it.
    drop_index: Option<LogIndex>,
}

#[derive(Clone, Default)]
pub struct RecentVersions {
    /// In one list of a store's undo log, oldest first. While they are held, the log keeps the
    /// vectors that were live there and have been overwritten.
    positions: Arc<VecDeque<(LogIndex, Arc<Version>)>>,
    tables: Arc<Vec<RecentTable>>,
}

impl RecentVersions {
    /// Adds the current position of `store`, and drops those that no read at `oldest_index` or later needs.
    pub fn advance_positions(&mut self, store: Option<&Store>, oldest_index: Option<LogIndex>) {
        self.advance_tables(store, oldest_index.unwrap_or(LogIndex::MAX));
        let positions = Arc::make_mut(&mut self.positions);
        let Some((log_index, version)) = store.map(get_newest_position) else {
            return positions.clear();
        };
        let leads_to_newest = |(_, last): &(LogIndex, Arc<Version>)| {
            iterate_versions(last).any(|later| Arc::ptr_eq(later, &version))
        };
        // The undo log has ended its list at its limit, and no longer counts that memory.
        if !positions.back().is_some_and(leads_to_newest) {
            positions.clear();
        }
        let is_newest = |(_, held): &&(LogIndex, Arc<Version>)| Arc::ptr_eq(held, &version);
        if positions.iter().rev().take_while(is_newest).count() < MIN_POSITION_COUNT {
            positions.push_back((log_index, version));
        }
        while positions.len() > MIN_POSITION_COUNT
            && positions[1].0 <= oldest_index.unwrap_or(LogIndex::MAX)
        {
            positions.pop_front();
        }
    }

    fn advance_tables(&mut self, store: Option<&Store>, oldest_index: LogIndex) {
        let old_tables = std::mem::take(&mut self.tables);
        let Some(store) = store else {
            if !old_tables.is_empty() {
                drop_in_background(old_tables);
            }
            return;
        };
        let state = store.state.read();
        let mut tables = Vec::from_iter(state.tables.iter().map(|table| RecentTable {
            table: table.clone(),
            drop_index: None,
        }));
        let mut dropped_tables = (old_tables.iter())
            .filter(|old| state.find_table(old.table.id).is_none())
            .peekable();
        let has_dropped_tables = dropped_tables.peek().is_some();
        let mut memory_bytes = None;
        for RecentTable { table, drop_index } in dropped_tables {
            let drop_index = drop_index.unwrap_or(state.cursor.log_index);
            let used_bytes = memory_bytes.get_or_insert_with(|| state.get_memory_bytes());
            let required_bytes = *used_bytes + table.get_memory_bytes();
            if drop_index > oldest_index && required_bytes <= store.options.memory_limit_bytes {
                *used_bytes = required_bytes;
                tables.push(RecentTable {
                    table: table.clone(),
                    drop_index: Some(drop_index),
                });
            }
        }
        drop(state);
        self.tables = Arc::new(tables);
        if has_dropped_tables {
            drop_in_background(old_tables);
        }
    }

    /// Returns the table with `table_id`, which `store` may have dropped.
    pub(crate) fn find_table(&self, store: &Store, table_id: TableId) -> Option<Arc<Table>> {
        let mut recent_tables = self.tables.iter().map(|recent| &recent.table);
        (store.state.read().find_table(table_id))
            .or_else(|| recent_tables.find(|table| table.id == table_id))
            .cloned()
    }

    pub(crate) fn visit_vectors(&self, table: &Table, mut visit: impl FnMut(SlotIndex, &[u8])) {
        let versions =
            (self.positions.front().into_iter()).flat_map(|(_, first)| iterate_versions(first));
        let old_vectors = versions.filter_map(|version| version.overwritten_vectors.get());
        for (reference, old_vector) in old_vectors.flatten() {
            if let (true, OldVector::Present(vector)) = (reference.table_id == table.id, old_vector)
            {
                visit(reference.node_slot, vector);
            }
        }
    }
}
