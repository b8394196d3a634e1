//! Measures the recall of one query at every effort level.
//!
//! The ground truth is a scan of codes, which follows no link. It is computed for each measurement and
//! then dropped, so later writes cannot invalidate it.

use vecgraft_graph::{Graph, Neighbor, SearchQuery, SearchScratch};
use vecgraft_model::{Filter, KnnClause, NodeId, Projection, SearchRequest, SearchResponse};
use vecgraft_search::{ExecuteReads, SearchContext};
use vecgraft_state::Store;
use vecgraft_state::effort::*;
use vecgraft_state::table::Table;

/// The result for one query.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Measurement {
    /// The true neighbors that a search misses, for each level from `Prober::first_level`.
    pub miss_counts: [u8; EXACT_LEVEL + 1],
    /// To the last true neighbor. Hard queries tend to be far from the data.
    pub distance: f32,
    pub is_filtered: bool,
}

/// Measures queries on one graph.
pub(crate) struct Prober<'a> {
    pub store: &'a Store,
    pub table: &'a Table,
    pub graph: &'a Graph,
    pub first_level: usize,
    pub scratch: &'a mut SearchScratch,
    pub context: &'a mut SearchContext,
    /// Called every few hundred microseconds, except within a filtered search.
    pub pause: fn(),
}

impl Prober<'_> {
    /// `vector` must be valid for the table. If it was taken from `source_node`, searches do not see
    /// that node: its links lead straight to the answer, which is true of no real query.
    ///
    /// Returns `None` if too few nodes match, or if `filter` does not fit the index.
    pub fn measure_query(
        &mut self,
        vector: &[u8],
        filter: Filter,
        source_node: Option<NodeId>,
    ) -> Option<Measurement> {
        let table = self.table;
        let create_query = |level| {
            Some(SearchQuery {
                excluded: source_node,
                ..create_level_query(table, level, vector)?
            })
        };
        let mut request = match filter {
            Filter::All => None,
            filter => Some(self.create_request(vector, filter)?),
        };
        let first_query = create_query(self.first_level.min(EXACT_LEVEL - 1))?;
        let true_neighbors = self.find_neighbors(first_query, request.as_mut(), true)?;
        let mut measurement = Measurement {
            distance: true_neighbors.get(MEASURED_NEIGHBOR_COUNT - 1)?.distance,
            is_filtered: request.is_some(),
            ..Measurement::default()
        };
        // This includes the levels that a scan replaces, which are traversals once the table grows.
        let traversals = (self.first_level..).map_while(create_query);
        for (level, query) in (self.first_level..).zip(traversals) {
            let found = self.find_neighbors(query, request.as_mut(), false)?;
            // A tie with the last true neighbor counts as found.
            let is_found = |neighbor: &&Neighbor| neighbor.distance <= measurement.distance;
            // A neighbor that was deleted since the ground truth was computed is not missed.
            let is_live = |neighbor: &&Neighbor| table.get_label(neighbor.node).is_some();
            let miss_count = (true_neighbors.iter().filter(is_live).count())
                .saturating_sub(found.iter().filter(is_found).count());
            if miss_count == 0 {
                break;
            }
            measurement.miss_counts[level] = miss_count as u8;
        }
        Some(measurement)
    }

    /// Returns the search that a client sends, or `None` if the table's index is dropped.
    fn create_request(&self, vector: &[u8], filter: Filter) -> Option<SearchRequest> {
        let state = self.store.state.read();
        let (definition, field_index) = state.catalog.indexes.iter().find_map(|index| {
            let field_index = (index.table_ids.iter()).position(|&id| id == Some(self.table.id))?;
            Some((&index.definition, field_index))
        })?;
        Some(SearchRequest {
            index_name: definition.name.clone(),
            filter,
            knn: Some(KnnClause {
                attribute: definition.fields[field_index].attribute.clone(),
                neighbor_count: MEASURED_NEIGHBOR_COUNT,
                vector: vector.to_vec().into(),
                score_field: None,
                ef_runtime: None,
                epsilon: 0.0,
            }),
            projection: Projection::KeysOnly,
            timeout: None,
            sort_order: None,
            offset: 0,
            limit: 0,
        })
    }

    /// Returns the results of `query`, nearest first, among the matches of `request` if there is one.
    fn find_neighbors(
        &mut self,
        query: SearchQuery<'_>,
        request: Option<&mut SearchRequest>,
        is_scan: bool,
    ) -> Option<Vec<Neighbor>> {
        let (table, graph) = (self.table, self.graph);
        (self.pause)();
        let Some(request) = request else {
            return Some(Vec::from(match is_scan {
                true => graph.scan_all_nodes(query, table, self.scratch, self.pause),
                false => graph.search(query, table, self.scratch),
            }));
        };
        let knn = request.knn.as_mut()?;
        (knn.ef_runtime, knn.epsilon) = (Some(query.effort), query.slack);
        self.context.scans_matches = is_scan;
        let response = &mut SearchResponse::default();
        self.store.search(request, self.context, response).ok()?;
        let mut neighbors = self.context.get_neighbors().to_vec();
        neighbors.sort_by(|left, right| left.distance.total_cmp(&right.distance));
        neighbors.truncate(MEASURED_NEIGHBOR_COUNT);
        Some(neighbors)
    }
}
