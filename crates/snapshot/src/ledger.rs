//! Records which chunks of a manifest have been loaded.
//!
//! Invariants: a chunk takes effect once, however often it arrives, and a rejected chunk can be
//! loaded again.

use crate::{ChunkId, ChunkPart, KeyRank, Manifest, SnapshotError};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};
use vecgraft_model::LogIndex;

#[derive(Clone, Copy, Eq, PartialEq)]
pub(crate) enum ChunkState {
    /// The documents of a key range before `next_rank` have been loaded.
    Missing {
        next_rank: KeyRank,
    },
    Loaded,
    /// The table or its graph no longer existed at the source.
    Dropped,
    /// Labels or links that arrived intact but are invalid.
    Damaged,
}

impl ChunkState {
    const UNTOUCHED: Self = Self::Missing {
        next_rank: ChunkPart::WHOLE.first_rank,
    };

    pub fn is_missing(self) -> bool {
        matches!(self, Self::Missing { .. })
    }
}

/// The state of each chunk of a manifest, and the highest of their upper bounds.
pub(crate) struct ChunkLedger {
    states: HashMap<ChunkId, Mutex<ChunkState>>,
    upper_bound: AtomicU64,
}

impl ChunkLedger {
    pub fn new(manifest: &Manifest) -> Self {
        let chunk_ids = manifest.list_chunks().into_iter();
        Self {
            states: chunk_ids
                .map(|id| (id, Mutex::new(ChunkState::UNTOUCHED)))
                .collect(),
            upper_bound: AtomicU64::new(manifest.get_cursor().log_index),
        }
    }

    /// Runs `load` if exactly the documents before `first_rank` have been loaded. Returns true if
    /// that completed the chunk.
    pub fn load_once(
        &self,
        chunk_id: ChunkId,
        first_rank: KeyRank,
        upper_bound: LogIndex,
        load: impl FnOnce() -> Result<ChunkState, SnapshotError>,
    ) -> Result<bool, SnapshotError> {
        let mut state = self
            .states
            .get(&chunk_id)
            .ok_or(SnapshotError::UnknownChunk(chunk_id))?
            .lock();
        if *state
            != (ChunkState::Missing {
                next_rank: first_rank,
            })
        {
            return Ok(false);
        }
        // The bound is raised first, so that it covers whatever a concurrent relay can read.
        self.upper_bound.fetch_max(upper_bound, Ordering::SeqCst);
        *state = load()?;
        Ok(!state.is_missing())
    }

    pub fn get_state(&self, chunk_id: ChunkId) -> ChunkState {
        self.states
            .get(&chunk_id)
            .map_or(ChunkState::UNTOUCHED, |state| *state.lock())
    }

    pub fn get_upper_bound(&self) -> LogIndex {
        self.upper_bound.load(Ordering::SeqCst)
    }

    pub fn iterate_missing_chunks(&self) -> impl Iterator<Item = ChunkId> {
        let states = self.states.iter();
        states
            .filter(|(_, state)| state.lock().is_missing())
            .map(|(id, _)| *id)
    }
}
