//! Search execution.
//!
//! A search answers at the position that it pins when it begins, and never makes `apply` wait for
//! more than one bounded hold of the publish lock:
//! 1. `plan` validates the request against the pinned catalog.
//! 2. `range`, `nearest` and `selection` propose hits while writes go on. A proposal is right about
//!    every document that has not changed since the position, and may be wrong about the others.
//!    On the shared graph, vector clauses propose the same nodes as on an idle node at the position.
//! 3. `resolve` decides on those others from the undo log, and a `Collector` makes the answer.
//!    If too few proposed hits are left, the search proposes more.

mod aggregation;
mod changed_rows;
mod exact;
mod expansion;
mod filtered;
mod listed_keys;
mod match_source;
mod missed_nodes;
mod nearest;
mod order;
mod pinned_matches;
mod pinned_read;
mod plan;
mod projection;
mod range;
mod ranking;
mod resolve;
mod selection;
mod shortlist;
mod source;
mod unsorted;
mod view;
mod work_totals;

pub use aggregation::remove_idle_value_caches;
pub use pinned_read::{ExecuteReads, PinnedSource};
pub use work_totals::{WorkTotal, list_work_totals};

use plan::{SearchPlan, VectorClause};
use range::RangeMatches;
use resolve::Proposal;
use selection::Selection;
use std::ops::Range;
use std::sync::Arc;
use vecgraft_distance::ExactQuery;
use vecgraft_graph::{Graph, Neighbor, PinnedGraph, SearchScratch};
use vecgraft_model::{Position, SearchRequest, SlotIndex};
use vecgraft_state::Store;
use vecgraft_state::catalog::{Catalog, IndexEntry};
use vecgraft_state::effort::EffortLevels;
use vecgraft_state::keyspace::DocumentId;
use vecgraft_state::pin::{Pin, ReadError, UndoReader};
use vecgraft_state::pinned_index::PinnedIndex;
use vecgraft_vectors::AlignedBuffer;

/// Scratch vectors above this length are freed after a search.
const MAX_RETAINED_LENGTH: usize = 1 << 19;
/// Each restart multiplies the spare hits by this, so all attempts cost a third more than the last.
const SPARE_GROWTH_FACTOR: usize = 4;

/// Per-thread scratch memory.
#[derive(Default)]
pub struct SearchContext {
    /// Whether a filtered `KNN` search scans its matches instead of traversing, as a ground truth.
    pub scans_matches: bool,
    /// Replaces the calibration of `KNN` searches, which are then not sampled.
    pub fixed_levels: Option<EffortLevels>,
    /// The estimate by which the last filtered `KNN` search chose between a traversal and a scan.
    pub estimated_match_count: Option<f64>,
    /// Whether the searches are left out of `list_work_totals`, and use no fine codes.
    is_internal: bool,
    /// That of the last attempt.
    work: vecgraft_graph::SearchWork,
    graph_scratch: SearchScratch,
    exact_query: ExactQuery,
    vector_buffer: AlignedBuffer,
    node_slots: Vec<SlotIndex>,
    /// One for each of `node_slots`.
    distances: Vec<f32>,
    neighbors: Vec<Neighbor>,
    hits: Vec<Hit>,
    changed_ids: Vec<DocumentId>,
    /// For each clause in turn, the distance of each of `changed_ids`.
    changed_distances: Vec<Option<f32>>,
    /// Hits at one distance, each with the range of its key in `tied_keys`.
    tied_hits: Vec<(Range<usize>, Hit)>,
    tied_keys: Vec<u8>,
    score_name: Vec<u8>,
}

/// A document that may be returned.
#[derive(Clone, Copy)]
struct Hit {
    document_id: DocumentId,
    /// Distance to the KNN query; zero without one.
    distance: f32,
}

impl Hit {
    fn from_document_id(document_id: DocumentId) -> Self {
        Self {
            document_id,
            distance: 0.0,
        }
    }
}

/// Why an attempt ended without an answer.
enum Interruption {
    /// Concurrent writes left too few of the proposed hits.
    Restart,
    /// The fine codes cannot decide the hits of the clause with this index.
    NeedsVectors(usize),
    Read(ReadError),
}

impl<Error: Into<ReadError>> From<Error> for Interruption {
    fn from(error: Error) -> Self {
        Self::Read(error.into())
    }
}

impl Interruption {
    /// For the steps outside an attempt, which begin again at a new position.
    fn into_read_error(self) -> ReadError {
        match self {
            Self::Restart | Self::NeedsVectors(_) => ReadError::PinLost,
            Self::Read(error) => error,
        }
    }
}

#[derive(Clone, Copy)]
struct Attempt {
    /// Hits proposed beyond those needed, as a multiple of their number. It grows with each
    /// restart, so a late attempt proposes all matches and cannot restart.
    spare_factor: usize,
}

impl Attempt {
    fn add_spare_hits(self, hit_count: usize) -> usize {
        hit_count.saturating_add(hit_count.max(16).saturating_mul(self.spare_factor))
    }
}

/// Turns the matches of a search into its answer: their count and top hits, or their groups.
trait Collector {
    /// If false, a search without KNN lists and counts nothing, and proposes an empty selection.
    fn needs_matches(&self) -> bool {
        true
    }

    /// `proposal` is exact at the pinned position. After a restart the collector must be as it was.
    fn collect_matches(
        &mut self,
        search: &mut Search,
        proposal: Proposal,
    ) -> Result<(), Interruption>;
}

/// One attempt at one request.
struct Search<'a> {
    store: &'a Store,
    request: &'a SearchRequest,
    plan: &'a SearchPlan,
    position: Position,
    /// The catalog at the pinned position, and the request's index in it.
    catalog: &'a Catalog,
    index: &'a IndexEntry,
    undo: &'a mut UndoReader,
    /// `None` without a vector clause, and on a node that plans its own links.
    pinned_index: Option<&'a PinnedIndex>,
    attempt: Attempt,
    context: &'a mut SearchContext,
    /// One for each `VECTOR_RANGE` term.
    ranges: Vec<RangeMatches>,
}

fn search_at_pin(
    store: &Store,
    pin: &mut Pin,
    pinned_indexes: &[PinnedIndex],
    request: &SearchRequest,
    context: &mut SearchContext,
    collector: &mut impl Collector,
) -> Result<(), ReadError> {
    let (catalog, undo) = (&*pin.catalog, &mut pin.undo);
    let index = &catalog.indexes[catalog.find_index_number(&request.index_name)?];
    let pinned_index = (pinned_indexes.iter())
        .find(|pinned| pinned.id == index.id)
        .filter(|_| request.has_vector_clause());
    let mut plan = SearchPlan::create_plan(store, undo, catalog, index, pinned_index, request)?;
    if !context.is_internal && !request.is_exact() {
        plan.bind_fine_codes(pinned_index);
    }
    let mut attempt = Attempt { spare_factor: 0 };
    loop {
        let mut search = Search {
            store,
            request,
            plan: &plan,
            position: pin.position,
            catalog,
            index,
            undo,
            pinned_index,
            attempt,
            context,
            ranges: Vec::new(),
        };
        let result = search.run_attempt(collector);
        context.release_large_buffers();
        let work = context.graph_scratch.take_work();
        context.work = work;
        if !context.is_internal {
            work_totals::add_work(work, result.is_ok());
        }
        if pinned_index.is_some_and(PinnedIndex::is_lost) {
            return Err(ReadError::PinLost);
        }
        match result {
            Ok(()) => return Ok(()),
            Err(Interruption::Read(error)) => return Err(error),
            Err(Interruption::NeedsVectors(clause_index)) => {
                plan.clauses[clause_index].fine_distances = None;
                continue;
            }
            Err(Interruption::Restart) => {}
        }
        // A dropped index has no graph, so every further attempt would restart too.
        plan::locate_index(&*undo.lock_state(store)?, index.id)?;
        attempt.spare_factor = attempt
            .spare_factor
            .saturating_mul(SPARE_GROWTH_FACTOR)
            .max(1);
    }
}

impl<'a> Search<'a> {
    fn find_pinned_graph(&self, clause: &VectorClause) -> Option<&'a PinnedGraph> {
        Some(&self.pinned_index?.find_table(clause.table.id)?.graph)
    }

    /// Returns the graph of `clause`, or `None` if its index was dropped, and its live count.
    fn load_graph(&self, clause: &VectorClause) -> Option<(Arc<Graph>, u32)> {
        let Some(pinned) = self.find_pinned_graph(clause) else {
            let graph = clause.table.graph.load_full()?;
            return Some((graph.clone(), graph.get_counts().live_count));
        };
        let live_count = pinned.get_version().get_counts().live_count;
        Some((pinned.get_graph().clone(), live_count))
    }

    fn run_attempt(&mut self, collector: &mut impl Collector) -> Result<(), Interruption> {
        self.context.changed_ids.clear();
        if !self.plan.clauses.is_empty() && self.pinned_index.is_none() {
            (self.context.changed_ids).extend(self.undo.list_unlinked_ids());
        }
        let layout = self.plan.layout;
        self.compute_ranges(layout)?;
        let mut proposal = match &self.request.knn {
            Some(knn) => self.propose_nearest(knn)?,
            None if !collector.needs_matches() => {
                let selection = Selection::create_empty(self.plan);
                return collector.collect_matches(self, Proposal::Selection(Box::new(selection)));
            }
            None => self.propose_selection()?,
        };
        self.resolve_proposal(layout, &mut proposal)?;
        collector.collect_matches(self, proposal)
    }
}

impl SearchContext {
    /// Returns a context for searches that no client has sent.
    pub fn create_internal() -> Self {
        Self {
            is_internal: true,
            ..Self::default()
        }
    }

    fn release_large_buffers(&mut self) {
        let lengths = [
            self.node_slots.capacity(),
            self.neighbors.capacity(),
            self.hits.capacity(),
            self.changed_ids.capacity(),
            self.tied_keys.capacity(),
        ];
        if lengths.iter().any(|&length| length > MAX_RETAINED_LENGTH) {
            (self.node_slots, self.neighbors, self.hits) = Default::default();
            (self.changed_ids, self.changed_distances) = Default::default();
            (self.tied_hits, self.tied_keys, self.distances) = Default::default();
        }
    }
}
