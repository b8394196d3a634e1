//! Search execution.
//!
//! A search has three steps, and holds the publish lock only briefly in each:
//! 1. `plan` validates the request and notes the sequence number of `RecentChanges`.
//! 2. `range`, `nearest` and `selection` propose hits while writes go on. A proposal is right about
//!    every document that has not changed since step 1, and may be wrong about the others.
//! 3. `resolve` decides anew on every document that has changed, and writes the response, at one
//!    position. If too few proposed hits are left, the search starts again.

mod cost;
mod exact;
mod filtered;
mod nearest;
mod order;
mod plan;
mod projection;
mod range;
mod resolve;
mod selection;
mod view;

pub(crate) use exact::list_labeled_nodes;

use crate::Store;
use crate::keyspace::DocumentId;
use parking_lot::RwLockReadGuard;
use plan::SearchPlan;
use range::RangeMatches;
use vecgraft_distance::ExactQuery;
use vecgraft_graph::{Neighbor, SearchScratch};
use vecgraft_model::{CommandError, NodeId, SearchRequest, SearchResponse};
use vecgraft_vectors::{AlignedBuffer, VectorError};

/// Scratch vectors above this length are freed after a search.
const MAX_RETAINED_LENGTH: usize = 1 << 19;

/// Per-thread scratch memory.
#[derive(Default)]
pub struct SearchContext {
    graph_scratch: SearchScratch,
    exact_query: ExactQuery,
    vector_buffer: AlignedBuffer,
    node_ids: Vec<NodeId>,
    neighbors: Vec<Neighbor>,
    hits: Vec<Hit>,
    changed_ids: Vec<DocumentId>,
    /// See `Search::list_changes`.
    changed_nodes: Vec<Option<NodeId>>,
    changed_distances: Vec<Option<f32>>,
    score_name: Vec<u8>,
}

/// A document that may be returned.
#[derive(Clone, Copy)]
struct Hit {
    document_id: DocumentId,
    /// Distance to the KNN query; zero without one.
    distance: f32,
}

/// Why an attempt ended without an answer.
enum Interruption {
    /// Concurrent writes invalidated the attempt.
    Restart,
    Failure(CommandError),
}

impl From<CommandError> for Interruption {
    fn from(error: CommandError) -> Self {
        Self::Failure(error)
    }
}

impl From<VectorError> for Interruption {
    fn from(error: VectorError) -> Self {
        Self::Failure(CommandError::Loading(format!(
            "vector storage is damaged: {error}"
        )))
    }
}

/// How one attempt guards against concurrent writes. Later attempts cost more.
#[derive(Clone, Copy)]
struct Attempt {
    /// Hits proposed beyond those needed, as a multiple of their number.
    spare_factor: usize,
    blocks_writes: bool,
    is_exact: bool,
}

const ATTEMPTS: [Attempt; 5] = [
    Attempt {
        spare_factor: 0,
        blocks_writes: false,
        is_exact: false,
    },
    Attempt {
        spare_factor: 1,
        blocks_writes: false,
        is_exact: false,
    },
    Attempt {
        spare_factor: 4,
        blocks_writes: false,
        is_exact: false,
    },
    Attempt {
        spare_factor: 0,
        blocks_writes: true,
        is_exact: false,
    },
    Attempt {
        spare_factor: 0,
        blocks_writes: true,
        is_exact: true,
    },
];

impl Attempt {
    fn add_spare_hits(self, hit_count: usize) -> usize {
        hit_count.saturating_add(hit_count.max(16).saturating_mul(self.spare_factor))
    }
}

/// The apply gate, as one search holds it. While it is held, the store does not change.
enum WriteBlock<'a> {
    Released,
    Acquired { _guard: RwLockReadGuard<'a, ()> },
    HeldByCaller,
}

impl<'a> WriteBlock<'a> {
    /// Must not be called under the publish lock.
    fn block_writes(&mut self, store: &'a Store) {
        if matches!(self, Self::Released) {
            *self = Self::Acquired {
                _guard: store.apply_gate.read(),
            };
        }
    }
}

/// One attempt at one request.
struct Search<'a> {
    store: &'a Store,
    request: &'a SearchRequest,
    plan: &'a SearchPlan,
    attempt: Attempt,
    context: &'a mut SearchContext,
    /// One for each `VECTOR_RANGE` term.
    ranges: Vec<RangeMatches>,
    /// Changes before this sequence number are accounted for.
    sequence: u64,
}

impl Store {
    /// Replaces the content of `response` by the answer to `request`. The caller must not hold the
    /// apply gate.
    pub fn search(
        &self,
        request: &SearchRequest,
        context: &mut SearchContext,
        response: &mut SearchResponse,
    ) -> Result<(), CommandError> {
        self.run_attempts(request, context, response, WriteBlock::Released)
    }

    /// Like `search`, for a caller that holds the apply gate.
    pub(crate) fn search_under_gate(
        &self,
        request: &SearchRequest,
        context: &mut SearchContext,
        response: &mut SearchResponse,
    ) -> Result<(), CommandError> {
        self.run_attempts(request, context, response, WriteBlock::HeldByCaller)
    }

    fn run_attempts<'a>(
        &'a self,
        request: &SearchRequest,
        context: &mut SearchContext,
        response: &mut SearchResponse,
        mut write_block: WriteBlock<'a>,
    ) -> Result<(), CommandError> {
        for attempt in ATTEMPTS {
            if attempt.blocks_writes {
                write_block.block_writes(self);
            }
            let result = self.run_attempt(request, context, response, attempt, &mut write_block);
            context.release_large_buffers();
            match result {
                Ok(()) => return Ok(()),
                Err(Interruption::Failure(error)) => return Err(error),
                Err(Interruption::Restart) => {}
            }
        }
        unreachable!("an exact search of a store that does not change must not restart")
    }

    fn run_attempt<'a>(
        &'a self,
        request: &SearchRequest,
        context: &mut SearchContext,
        response: &mut SearchResponse,
        attempt: Attempt,
        write_block: &mut WriteBlock<'a>,
    ) -> Result<(), Interruption> {
        let state = self.state.read();
        let plan = SearchPlan::create_plan(&state, request)?;
        let sequence = match write_block {
            WriteBlock::Released => state.recent_changes.get_indexed_sequence(),
            _ => state.recent_changes.get_sequence(),
        };
        drop(state);
        let mut search = Search {
            store: self,
            request,
            plan: &plan,
            attempt,
            context,
            ranges: Vec::new(),
            sequence,
        };
        search.compute_ranges()?;
        let proposal = match &request.knn {
            Some(knn) => search.propose_nearest(knn)?,
            None => search.propose_selection()?,
        };
        search.resolve_proposal(proposal, &mut || write_block.block_writes(self), response)
    }
}

impl SearchContext {
    fn release_large_buffers(&mut self) {
        let lengths = [
            self.node_ids.capacity(),
            self.neighbors.capacity(),
            self.hits.capacity(),
        ];
        if lengths.iter().any(|&length| length > MAX_RETAINED_LENGTH) {
            (self.node_ids, self.neighbors, self.hits) = Default::default();
        }
    }
}
