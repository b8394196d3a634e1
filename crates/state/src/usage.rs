//! The memory and disk space that count toward a node's limits.
//!
//! Free slots that are still resident do not count, up to a bound, so that writes can fill them.

use crate::store::{State, Store};
use crate::table::Table;
use std::sync::Arc;
use vecgraft_vectors::WriteFailure;

/// Free slots may take the memory limit divided by this, and `MIN_UNCOUNTED_BYTES`, beyond the
/// limit. The bound is needed because a write that they admit may not use them.
const UNCOUNTED_DIVISOR: u64 = 16;
/// The size of a batch, by which the last admitted one can exceed the limit.
const MIN_UNCOUNTED_BYTES: u64 = 16 << 20;
/// One write may exceed the memory limit by this much: the size of the largest request.
pub const MAX_OVERSHOOT_BYTES: u64 = 64 << 20;

impl Store {
    /// Returns the figure that is compared with the memory limit.
    pub fn get_used_bytes(&self) -> u64 {
        let state = self.state.read();
        state.keyspace.get_memory_bytes() as u64 + count_table_bytes(self, &state)
    }

    /// Returns the memory of free slots.
    pub fn get_reusable_bytes(&self) -> u64 {
        self.state.read().count_reusable_bytes()
    }

    /// Returns the memory of the graphs, without their vectors.
    pub fn get_graph_bytes(&self) -> u64 {
        let tables = &self.state.read().tables;
        let graphs = tables.iter().filter_map(|table| table.graph.load_full());
        graphs.map(|graph| graph.get_memory_bytes()).sum()
    }

    /// Returns the space in vector files that belongs to free slots and was not released.
    pub fn get_reusable_file_bytes(&self) -> u64 {
        let state = self.state.read();
        let count_bytes = |table: &Arc<Table>| {
            let slot_count = state
                .count_free_slots(table)
                .saturating_sub(table.vectors.get_released_slot_count());
            u64::from(slot_count) * table.vectors.get_vector_bytes() as u64
        };
        state.tables.iter().map(count_bytes).sum()
    }

    /// Repeats the failed flushes of vector files. It waits for the disk.
    pub fn retry_flushes(&self) {
        let tables = self.state.read().tables.clone();
        tables.iter().for_each(|table| table.vectors.retry_flush());
    }

    /// Returns why new vectors cannot reach their file. A full buffer is reported first.
    pub fn get_write_failure(&self) -> Option<WriteFailure> {
        if !self.options.vector_storage.is_disk() {
            return None;
        }
        (self.state.read().tables.iter())
            .filter_map(|table| table.vectors.get_write_failure())
            .max_by_key(|failure| failure.is_buffer_full)
    }
}

impl State {
    fn count_reusable_bytes(&self) -> u64 {
        (self.tables.iter())
            .map(|table| table.get_reusable_bytes(self.count_free_slots(table)))
            .sum()
    }

    /// Those of a table without a graph take payload, or are returned by the sweep.
    fn count_free_slots(&self, table: &Table) -> u32 {
        match table.graph.load().is_some() {
            true => table.count_free_slots(),
            false => {
                (table.get_slot_count()).saturating_sub(self.keyspace.count_references(table.id))
            }
        }
    }
}

pub fn count_table_bytes(store: &Store, state: &State) -> u64 {
    let max_bytes = store.options.memory_limit_bytes / UNCOUNTED_DIVISOR + MIN_UNCOUNTED_BYTES;
    (state.get_table_bytes()).saturating_sub(state.count_reusable_bytes().min(max_bytes))
}
