//! Estimates the cost of a search before it is planned, to keep long ones off the event loops.

use crate::Store;
use crate::calibration::get_nominal_width;
use crate::store::State;
use crate::table::Table;
use vecgraft_filter::find_field_index;
use vecgraft_model::{Filter, KnnClause, SearchRequest};

/// A search that reads more than about this many bytes should not run on an event loop.
const EXPENSIVE_BYTE_COUNT: u64 = 8 << 20;
/// Approximate bytes read per unit of beam width, beyond the re-ranked vectors.
const BEAM_ENTRY_BYTES: u64 = 4 << 10;
/// Approximate bytes read and written per returned hit.
const HIT_BYTES: u64 = 8 << 10;
/// Approximate bytes read by any search but an unfiltered KNN: per document of the index, and per
/// term and filter index.
const DOCUMENT_BYTES: u64 = 512;

impl Store {
    /// Returns whether `request` may block or take long enough to delay an event loop.
    pub(crate) fn is_expensive_search(&self, request: &SearchRequest) -> bool {
        let state = self.state.read();
        let Ok(index_number) = state.catalog.find_index_number(&request.index_name) else {
            return false;
        };
        let index = &state.catalog.indexes[index_number];
        let mut tables = (index.table_ids.iter().flatten()).filter_map(|&id| state.find_table(id));
        if tables.any(|table| !table.vectors.is_resident()) {
            return true;
        }
        let byte_count = if let (Some(knn), Filter::All) = (&request.knn, &request.filter)
            && let Ok(field_index) = find_field_index(&index.definition, &knn.attribute)
            && let Some(table) = index.table_ids[field_index].and_then(|id| state.find_table(id))
        {
            estimate_knn_bytes(&state, table, knn)
        } else {
            let keyspace = &state.keyspace;
            let node_filters = (index.table_ids.iter().flatten())
                .filter_map(|&table_id| keyspace.node_filters.find_filter(table_id));
            let slot_filters =
                (keyspace.stripes.iter()).filter_map(|stripe| stripe.find_slot_filter(index.id));
            let term_count = request.filter.count_terms() as u64;
            (node_filters.chain(slot_filters))
                .map(|filter| (filter.get_document_count() + term_count) * DOCUMENT_BYTES)
                .sum()
        };
        byte_count > EXPENSIVE_BYTE_COUNT
    }
}

fn estimate_knn_bytes(state: &State, table: &Table, knn: &KnnClause) -> u64 {
    let (live_count, model) = (table.count_live_nodes(), state.get_effort_model(table));
    let traversal = model.plan_traversal(
        table,
        live_count,
        &knn.vector,
        knn.neighbor_count,
        Some(knn),
    );
    let search_bytes = match traversal {
        Some(query) => get_nominal_width(&query) as u64 * BEAM_ENTRY_BYTES,
        None => u64::from(live_count) * table.vectors.get_vector_bytes() as u64,
    };
    search_bytes + knn.neighbor_count.min(live_count as usize) as u64 * HIT_BYTES
}
