//! Decides for each batch whether the store is at its memory limit.
//!
//! Measuring the keyspace takes time in proportion to its size, so far from the limit a batch uses a
//! high estimate that follows from the last measurement. A write is refused only on a measurement.

use crate::Planner;
use vecgraft_state::Store;
use vecgraft_state::store::State;
use vecgraft_state::usage::count_table_bytes;

/// Bytes that a byte of a record may add to the keyspace, as with a text of distinct short words.
const MAX_GROWTH_FACTOR: u64 = 64;
/// The keyspace is measured again after this many bytes of records.
const MAX_UNMEASURED_RECORD_BYTES: u64 = 1 << 20;
#[derive(Clone, Copy)]
pub(crate) struct MemoryUse {
    /// Exact if it is at the limit, and otherwise an estimate.
    pub used_bytes: u64,
    pub limit_bytes: u64,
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
pub(crate) struct MemoryEstimator {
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
