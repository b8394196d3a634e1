//! Measures the recall of one vector at every effort level.
//!
//! The ground truth is computed for each measurement and then dropped, so later writes cannot
//! invalidate it.

use vecgraft_graph::{FineDistances, Graph, Neighbor, SearchQuery, SearchScratch};
use vecgraft_model::NodeId;
use vecgraft_state::effort::*;
use vecgraft_state::search_cost::{get_nominal_width, is_traversal_useful};
use vecgraft_state::table::Table;

/// The ground truth is a scan of all codes up to this size, which takes about 6 ms.
const MAX_SCAN_BYTES: usize = 128 << 20;
/// Slots that are scanned between two calls of `pause`: about 0.3 ms.
const SCAN_BATCH_SLOT_COUNT: u32 = 1 << 16;
/// On a larger table it is a fixed beam this many times as wide as the nodes that the current level
/// expands, within bounds: a narrower one stays in local minima, and a wider one is too slow.
const REFERENCE_WIDTH_FACTOR: usize = 16;
const REFERENCE_WIDTHS: [usize; 2] = [2048, 16_384];
/// Fine codes order this many true neighbors. They misplace a farther one only if they fail anyway.
const FINE_NEIGHBOR_COUNT: usize = 3 * MEASURED_NEIGHBOR_COUNT;

/// The result for one vector.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Measurement {
    /// The true neighbors that a search misses, for each level from `Prober::first_level`.
    pub miss_counts: [u8; EXACT_LEVEL + 1],
    /// The true neighbors that an exhaustive search on fine codes misses, if the table has them.
    pub code_miss_count: Option<u8>,
    /// To the last true neighbor. Hard queries tend to be far from the data.
    pub distance: f32,
}

impl Measurement {
    /// Returns the result with fine codes. The sum errs on the safe side: both can miss one neighbor.
    pub fn add_code_misses(&self) -> Option<Self> {
        let code_miss_count = self.code_miss_count?;
        let add_misses = |count: u8| (count + code_miss_count).min(MEASURED_NEIGHBOR_COUNT as u8);
        let miss_counts = self.miss_counts.map(add_misses);
        Some(Self {
            miss_counts,
            ..*self
        })
    }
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
        let mut current_query = create_query(self.current_level.min(EXACT_LEVEL - 1))?;
        let fine_distances = FineDistances::new(self.graph, vector);
        if fine_distances.is_some() {
            current_query.result_count = FINE_NEIGHBOR_COUNT;
        }
        let mut true_neighbors = self.find_true_neighbors(current_query);
        let distance = true_neighbors.get(MEASURED_NEIGHBOR_COUNT - 1)?.distance;
        let mut measurement = Measurement {
            code_miss_count: fine_distances
                .map(|fine_distances| count_code_misses(&fine_distances, &true_neighbors)),
            distance,
            ..Measurement::default()
        };
        true_neighbors.truncate(MEASURED_NEIGHBOR_COUNT);
        let live_count = self.graph.get_counts().live_count;
        let queries = (self.first_level..).map_while(create_query);
        let traversals = queries
            .take_while(|query| is_traversal_useful(table, live_count, get_nominal_width(query)));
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
        if graph.get_counts().live_count as usize * node_bytes > MAX_SCAN_BYTES
            && graph.get_max_link_count() > 0
        {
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
        neighbors.truncate(query.result_count);
        neighbors
    }
}

/// `true_neighbors` are sorted, and at least `MEASURED_NEIGHBOR_COUNT`.
fn count_code_misses(fine_distances: &FineDistances, true_neighbors: &[Neighbor]) -> u8 {
    let nodes = Vec::from_iter(true_neighbors.iter().map(|neighbor| neighbor.node));
    let mut distance_pairs: Vec<_> = (fine_distances.measure_nodes(&nodes).into_iter())
        .zip(true_neighbors)
        .map(|(distance, neighbor)| (distance.unwrap_or(neighbor.distance), neighbor.distance))
        .collect();
    // Among equal fine distances, the farthest comes first.
    distance_pairs.reverse();
    distance_pairs.sort_by(|left, right| left.0.total_cmp(&right.0));
    let max_distance = true_neighbors[MEASURED_NEIGHBOR_COUNT - 1].distance;
    let results = distance_pairs.iter().take(MEASURED_NEIGHBOR_COUNT);
    results.filter(|pair| pair.1 > max_distance).count() as u8
}
