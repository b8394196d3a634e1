//! Decides for each batch whether the store is at its memory limit.
//!
//! Measuring the keyspace takes time in proportion to its size, so far from the limit a batch uses a
//! high estimate that follows from the last measurement. A write is refused only on a measurement.
//!
//! Free slots that are still resident do not count, up to a bound, so that writes can fill them.

use super::Planner;
use crate::Store;
use crate::store::State;
use crate::table::Table;
use std::sync::Arc;
use vecgraft_vectors::WriteFailure;

/// Bytes that a byte of a record may add to the keyspace, as with a text of distinct short words.
const MAX_GROWTH_FACTOR: u64 = 64;
/// The keyspace is measured again after this many bytes of records.
const MAX_UNMEASURED_RECORD_BYTES: u64 = 1 << 20;
/// Free slots may take the memory limit divided by this, and `MIN_UNCOUNTED_BYTES`, beyond the
/// limit. The bound is needed because a write that they admit may not use them.
const UNCOUNTED_DIVISOR: u64 = 16;
/// The size of a batch, by which the last admitted one can exceed the limit.
const MIN_UNCOUNTED_BYTES: u64 = 16 << 20;

#[derive(Clone, Copy)]
pub(super) struct MemoryUse {
    /// Exact if it is at the limit, and otherwise an estimate.
    pub used_bytes: u64,
    pub limit_bytes: u64,
}

impl Store {
    /// Returns the figure that is compared with the memory limit.
    pub fn get_used_bytes(&self) -> u64 {
        let state = self.state.read();
        state.keyspace.get_memory_bytes() as u64 + count_table_bytes(self, &state)
    }

    /// Returns the space in vector files that belongs to free slots and was not released.
    pub fn get_reusable_file_bytes(&self) -> u64 {
        let state = self.state.read();
        let count_bytes = |table: &Arc<Table>| {
            let slot_count = table
                .count_free_slots()
                .saturating_sub(table.vectors.get_released_slot_count());
            u64::from(slot_count) * table.vectors.get_vector_bytes() as u64
        };
        state.tables.iter().map(count_bytes).sum()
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

fn count_table_bytes(store: &Store, state: &State) -> u64 {
    let max_bytes = store.options.memory_limit_bytes / UNCOUNTED_DIVISOR + MIN_UNCOUNTED_BYTES;
    let reusable_bytes: u64 = state
        .tables
        .iter()
        .map(|table| table.get_reusable_bytes())
        .sum();
    (state.get_table_bytes()).saturating_sub(reusable_bytes.min(max_bytes))
}

impl Planner {
    /// While set, the planner acts as at the memory limit: it indexes no existing keys.
    pub fn set_growth_paused(&mut self, is_paused: bool) {
        self.memory.is_growth_paused = is_paused;
    }
}

impl MemoryUse {
    pub fn is_exhausted(self) -> bool {
        self.used_bytes >= self.limit_bytes
    }
}

#[derive(Default)]
pub(super) struct MemoryEstimator {
    keyspace_bytes: Option<u64>,
    unmeasured_record_bytes: u64,
    is_growth_paused: bool,
}

impl MemoryEstimator {
    pub fn measure_store(&self, store: &Store, state: &State) -> MemoryUse {
        self.add_tables(store, state, state.keyspace.get_memory_bytes() as u64)
    }

    fn add_tables(&self, store: &Store, state: &State, keyspace_bytes: u64) -> MemoryUse {
        MemoryUse {
            used_bytes: keyspace_bytes + count_table_bytes(store, state),
            limit_bytes: match self.is_growth_paused {
                true => 0,
                false => store.options.memory_limit_bytes,
            },
        }
    }

    pub fn estimate_memory(&mut self, store: &Store, state: &State) -> MemoryUse {
        (self.keyspace_bytes)
            .filter(|_| self.unmeasured_record_bytes < MAX_UNMEASURED_RECORD_BYTES)
            .map(|bytes| bytes + MAX_GROWTH_FACTOR * self.unmeasured_record_bytes)
            .map(|bytes| self.add_tables(store, state, bytes))
            .filter(|estimate| !estimate.is_exhausted())
            .unwrap_or_else(|| {
                let keyspace_bytes = state.keyspace.get_memory_bytes() as u64;
                (self.keyspace_bytes, self.unmeasured_record_bytes) = (Some(keyspace_bytes), 0);
                self.add_tables(store, state, keyspace_bytes)
            })
    }

    pub fn add_record(&mut self, record: &[u8]) {
        self.unmeasured_record_bytes += record.len() as u64;
    }
}
