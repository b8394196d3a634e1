//! Decides for each batch whether the store is at its memory limit.
//!
//! Measuring the keyspace takes time in proportion to its size, so far from the limit a batch uses a
//! high estimate that follows from the last measurement. A write is refused only on a measurement.

use crate::Store;
use crate::store::State;

/// Bytes that a byte of a record may add to the keyspace, as with a text of distinct short words.
const MAX_GROWTH_FACTOR: u64 = 64;
/// The keyspace is measured again after this many bytes of records.
const MAX_UNMEASURED_RECORD_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy)]
pub(super) struct MemoryUse {
    /// Exact if it is at the limit, and otherwise an estimate.
    pub used_bytes: u64,
    pub limit_bytes: u64,
}

impl MemoryUse {
    pub fn measure_store(store: &Store, state: &State) -> Self {
        Self {
            used_bytes: state.get_memory_bytes(),
            limit_bytes: store.options.memory_limit_bytes,
        }
    }

    pub fn is_exhausted(self) -> bool {
        self.used_bytes >= self.limit_bytes
    }
}

#[derive(Default)]
pub(super) struct MemoryEstimator {
    keyspace_bytes: Option<u64>,
    unmeasured_record_bytes: u64,
}

impl MemoryEstimator {
    pub fn estimate_memory(&mut self, store: &Store, state: &State) -> MemoryUse {
        let add_tables = |keyspace_bytes| MemoryUse {
            used_bytes: keyspace_bytes + state.get_table_bytes(),
            limit_bytes: store.options.memory_limit_bytes,
        };
        (self.keyspace_bytes)
            .filter(|_| self.unmeasured_record_bytes < MAX_UNMEASURED_RECORD_BYTES)
            .map(|bytes| add_tables(bytes + MAX_GROWTH_FACTOR * self.unmeasured_record_bytes))
            .filter(|estimate| !estimate.is_exhausted())
            .unwrap_or_else(|| {
                self.unmeasured_record_bytes = 0;
                add_tables(
                    *self
                        .keyspace_bytes
                        .insert(state.keyspace.get_memory_bytes() as u64),
                )
            })
    }

    pub fn add_record(&mut self, record: &[u8]) {
        self.unmeasured_record_bytes += record.len() as u64;
    }
}
