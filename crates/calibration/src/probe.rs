//! Measures the recall of one vector at every effort level.
//!
//! The ground truth is computed for each measurement and then dropped, so later writes cannot
//! invalidate it.

use vecgraft_graph::{Graph, Neighbor, SearchQuery, SearchScratch};
use vecgraft_model::NodeId;
use vecgraft_state::effort::*;
use vecgraft_state::table::Table;

/// The ground truth is a scan of all codes up to this size, which takes about 6 ms.
const MAX_SCAN_BYTES: usize = 128 << 20;
/// Slots that are scanned between two calls of `pause`: about 0.3 ms.
const SCAN_BATCH_SLOT_COUNT: u32 = 1 << 16;
/// On a larger table it is a fixed beam this many times as wide as the nodes that the current level
/// expands, within bounds: a narrower one stays in local minima, and a wider one is too slow.
const REFERENCE_WIDTH_FACTOR: usize = 16;
const REFERENCE_WIDTHS: [usize; 2] = [2048, 16_384];

/// The result for one vector.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Measurement {
    /// The true neighbors that a search misses, for each level from `Prober::first_level`.
    pub miss_counts: [u8; EXACT_LEVEL + 1],
    /// To the last true neighbor. Hard queries tend to be far from the data.
    pub distance: f32,
}

/// Measures vectors on one graph.
pub(crate) struct Prober<'a> {
    pub table: &'a Table,
    pub graph: &'a Graph,
    pub first_level: usize,
    pub current_level: usize,
    pub scratch: &'a mut SearchScratch,
    /// Called every few hundred microseconds.
    pub pause: fn(),
}

impl Prober<'_> {
    /// `vector` must be valid for the table. If it was taken from `source_node`, searches do not see
    /// that node: its links lead straight to the answer, which is true of no real query.
    ///
    /// Returns `None` if the table has too few nodes.
    pub fn measure_vector(
        &mut self,
        vector: &[u8],
        source_node: Option<NodeId>,
    ) -> Option<Measurement> {
        let table = self.table;
        let create_query = |level| {
            Some(SearchQuery {
                excluded: source_node,
                ..create_level_query(table, level, vector)?
            })
        };
        let current_query = create_query(self.current_level.min(EXACT_LEVEL - 1))?;
        let true_neighbors = self.find_true_neighbors(current_query);
        let mut measurement = Measurement {
            distance: true_neighbors.get(MEASURED_NEIGHBOR_COUNT - 1)?.distance,
            ..Measurement::default()
        };
        // This includes the levels that a scan replaces, which are traversals once the table grows.
        let traversals = (self.first_level..).map_while(create_query);
        for (level, query) in (self.first_level..).zip(traversals) {
            (self.pause)();
            let found = self.graph.search(query, table, self.scratch);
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

    /// Returns the nearest nodes, nearest first.
    fn find_true_neighbors(&mut self, mut query: SearchQuery) -> Vec<Neighbor> {
        let (table, graph) = (self.table, self.graph);
        let node_bytes = match graph.get_code_bytes() {
            0 => table.vectors.get_vector_bytes(),
            code_bytes => code_bytes,
        };
        if graph.get_counts().live_count as usize * node_bytes > MAX_SCAN_BYTES {
            graph.search(query, table, self.scratch);
            let width = REFERENCE_WIDTH_FACTOR * self.scratch.get_costs().expansion_count;
            query.effort = width.clamp(REFERENCE_WIDTHS[0], REFERENCE_WIDTHS[1]) as u32;
            query.slack = 0.0;
            (self.pause)();
            return graph.search(query, table, self.scratch).to_vec();
        }
        let (mut neighbors, mut nodes) = (Vec::new(), Vec::new());
        for slots in table.split_slots(SCAN_BATCH_SLOT_COUNT) {
            (self.pause)();
            table.list_labeled_nodes(slots, &mut nodes);
            nodes.retain(|&node| Some(node) != query.excluded);
            neighbors.extend_from_slice(graph.scan(query, &nodes, table, self.scratch));
        }
        neighbors.sort_by(|left, right| left.distance.total_cmp(&right.distance));
        neighbors.truncate(MEASURED_NEIGHBOR_COUNT);
        neighbors
    }
}
