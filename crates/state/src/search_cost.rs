//! The cost model of searches: it chooses between a traversal, a scan of codes and an exact search,
//! and keeps long searches off the event loops.
//!
//! Invariant: a choice of method depends only on the request and on replicated state, never on time
//! or on the node, so all nodes give the same answer.

use crate::Store;
use crate::effort::{SearchKind, plan_traversal};
use crate::store::State;
use crate::table::Table;
use vecgraft_filter::{FilterIndex, find_field_index};
use vecgraft_graph::{EXPANSION_BYTE_COUNT, SearchQuery};
use vecgraft_model::{KnnClause, SearchRequest, VectorAlgorithm};

/// A scan of at most this many nodes skips the codes: re-ranking would read a tenth of the vectors.
pub const MAX_EXACT_NODE_COUNT: usize = 256;

/// Nodes. Insertion into a wider beam is so slow that an exact search replaces it.
const MAX_BEAM_WIDTH: f64 = 16_384.0;
/// Tables with at most this many nodes, or this many bytes, are always searched exactly.
const EXACT_NODE_COUNT: u32 = 1024;
const EXACT_BYTE_COUNT: f64 = 512.0 * 1024.0;
/// A scan of codes replaces an exact search of more bytes than this, and of this many nodes for each result.
const MAX_EXACT_FALLBACK_BYTE_COUNT: usize = 32 << 20;
const MIN_SCANNED_NODES_PER_RESULT: usize = 64;
/// Costs are in bytes that an exact search reads in the same time. A shorter vector costs this much.
const MIN_VECTOR_COST: usize = 128;
/// The cost of a traversal per unit of beam width: a fixed part for its cache misses, and a part per
/// dimension for the query's rotation and the re-ranking.
const BEAM_ENTRY_COST: f64 = EXPANSION_BYTE_COUNT as f64;
const BEAM_ENTRY_COST_PER_DIMENSION: f64 = 37.5;

/// A search that reads more than about this many bytes should not run on an event loop.
const EXPENSIVE_BYTE_COUNT: u64 = 8 << 20;
/// Approximate bytes read and written per returned hit.
const HIT_BYTES: u64 = 8 << 10;
/// Approximate bytes read by any search but a KNN, per document of the index.
const DOCUMENT_BYTES: u64 = 512;
/// The same per term of the filter: the bitmap of one segment.
const TERM_BYTES: u64 = 32 << 10;

/// Returns the width of the fixed beam that costs about as much as `query`.
pub fn get_nominal_width(query: &SearchQuery) -> f64 {
    let width_factor = if query.distance_margin > 0.0 {
        2.0
    } else {
        1.0
    };
    (f64::from(query.effort) * width_factor).max(2.0 * query.result_count as f64)
}

/// Returns whether a traversal with `beam_width` is preferable to an exact search.
pub fn is_traversal_useful(table: &Table, live_count: u32, beam_width: f64) -> bool {
    let vector_bytes = table.vectors.get_vector_bytes();
    let vector_cost = vector_bytes.max(MIN_VECTOR_COST);
    let scan_cost = f64::from(live_count) * vector_cost as f64;
    let dimension = f64::from(table.options.format.dimension);
    let traversal_cost = beam_width * (BEAM_ENTRY_COST + BEAM_ENTRY_COST_PER_DIMENSION * dimension);
    table.options.algorithm == VectorAlgorithm::Graph
        && live_count > EXACT_NODE_COUNT
        && beam_width <= MAX_BEAM_WIDTH
        && f64::from(live_count) * vector_bytes as f64 > EXACT_BYTE_COUNT
        && scan_cost > traversal_cost
}

/// Returns whether a scan of the codes is preferable to an exact search where no traversal suffices.
pub fn is_code_scan_useful(table: &Table, live_count: u32, result_count: usize) -> bool {
    live_count as usize * table.vectors.get_vector_bytes() > MAX_EXACT_FALLBACK_BYTE_COUNT
        && live_count as usize / MIN_SCANNED_NODES_PER_RESULT >= result_count
}

impl Store {
    /// Returns whether `request` is likely to be long. A `KNN` or a ranked search is not
    /// long just because it has a filter.
    pub fn is_expensive_search(&self, request: &SearchRequest) -> bool {
        // The text of a phrase's candidate can have any length, and a vocabulary any size.
        if request.filter.may_scan_text() {
            return true;
        }
        let state = self.state.read();
        let Ok(index_number) = state.catalog.find_index_number(&request.index_name) else {
            return false;
        };
        let index = &state.catalog.indexes[index_number];
        let term_count = request.filter.count_terms() as u64;
        let byte_count = if let Some(knn) = &request.knn
            && !request.filter.has_vector_range()
            && let Ok(field_index) = find_field_index(&index.definition, &knn.attribute)
            && let Some(table) = index.table_ids[field_index].and_then(|id| state.find_table(id))
        {
            estimate_knn_bytes(&state, table, knn)
        } else if request.is_ranked(&index.definition) {
            (request.offset.saturating_add(request.limit) as u64).saturating_mul(HIT_BYTES)
        } else {
            let document_count: u64 = (state.keyspace.list_filters(index))
                .map(FilterIndex::get_document_count)
                .sum();
            document_count * DOCUMENT_BYTES
        };
        byte_count.saturating_add(term_count * TERM_BYTES) > EXPENSIVE_BYTE_COUNT
    }
}

fn estimate_knn_bytes(state: &State, table: &Table, knn: &KnnClause) -> u64 {
    let (live_count, model) = (table.count_live_nodes(), state.get_effort_model(table));
    let kind = SearchKind::new(false, knn.neighbor_count);
    let traversal = plan_traversal(
        table,
        live_count,
        model.find_levels(table, &[], kind),
        &knn.vector,
        knn.neighbor_count,
        Some(knn),
    );
    let search_bytes = match traversal.filter(|query| query.required_scan.is_none()) {
        Some(query) => (get_nominal_width(&query) * BEAM_ENTRY_COST) as u64,
        None => u64::from(live_count) * table.vectors.get_vector_bytes() as u64,
    };
    search_bytes + knn.neighbor_count.min(live_count as usize) as u64 * HIT_BYTES
}
