//! Keeps on a holder the overwritten vectors that a node without vectors may still ask for.
//!
//! That node finds the oldest position of its reads with a [`ReadHorizon`] and reports it. The holder
//! keeps its undo log from there with [`RecentVersions`], within the undo log's own memory limit.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use vecgraft_model::{LogIndex, NodeId};
use vecgraft_state::Store;
use vecgraft_state::table::Table;
use vecgraft_state::undo_log::{OldVector, Version};

/// A node's first report arrives after its first requests.
const MIN_POSITION_COUNT: usize = 2;

fn get_newest_position(store: &Store) -> (LogIndex, Arc<Version>) {
    let state = store.state.read();
    (
        state.cursor.log_index,
        state.undo_log.get_newest_version().clone(),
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

/// Positions in one list of a store's undo log, oldest first. While they are held, the log keeps
/// the vectors that were live there and have been overwritten.
#[derive(Clone, Default)]
pub struct RecentVersions(Arc<VecDeque<(LogIndex, Arc<Version>)>>);

impl RecentVersions {
    /// Adds the current position of `store`, and drops those that no read at `oldest_index` or later needs.
    pub fn advance_positions(&mut self, store: Option<&Store>, oldest_index: Option<LogIndex>) {
        let positions = Arc::make_mut(&mut self.0);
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

    pub(crate) fn visit_vectors(&self, table: &Table, mut visit: impl FnMut(NodeId, &[u8])) {
        let versions = (self.0.front().into_iter()).flat_map(|(_, first)| iterate_versions(first));
        let old_vectors = versions.filter_map(|version| version.overwritten_vectors.get());
        for (reference, old_vector) in old_vectors.flatten() {
            if let (true, OldVector::Present(vector)) = (reference.table_id == table.id, old_vector)
            {
                visit(reference.node_id, vector);
            }
        }
    }
}
