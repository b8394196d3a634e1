//! Filters that reject most or all nodes near the query.

use crate::harness::{Generator, Table, create_options, create_query};
use vecgraft_graph::{SearchQuery, SearchScratch};
use vecgraft_model::{Metric, NodeId};

const DIMENSION: u32 = 64;
const CLUSTER_NODE_COUNT: usize = 5000;
const QUERY_COUNT: usize = 40;
const RESULT_COUNT: usize = 10;

/// Three clusters on a line. The queries lie in the first.
struct Clusters {
    table: Table,
    nodes: Vec<NodeId>,
    queries: Vec<Vec<f32>>,
}

impl Clusters {
    fn new() -> Self {
        let mut generator = Generator::new(DIMENSION, 6);
        let mut vectors = generator.generate_vectors(3 * CLUSTER_NODE_COUNT);
        let offset = generator.generate_noise(DIMENSION as usize, 3.0);
        for (index, vector) in vectors.iter_mut().enumerate() {
            let factor = (index / CLUSTER_NODE_COUNT) as f32;
            (vector.iter_mut().zip(&offset)).for_each(|(value, offset)| *value += factor * offset);
        }
        let table = Table::new(create_options(DIMENSION, Metric::L2));
        Self {
            nodes: table.insert_vectors(&vectors, 1000),
            queries: generator.generate_vectors(QUERY_COUNT),
            table,
        }
    }

    fn get_cluster(&self, cluster_index: usize) -> &[NodeId] {
        &self.nodes[cluster_index * CLUSTER_NODE_COUNT..][..CLUSTER_NODE_COUNT]
    }

    /// Returns the recall and the distance count of each search. The recall is `None` if the search
    /// stopped without a result. `matches` are sorted.
    fn search_matches(&self, matches: &[NodeId], budget: usize) -> Vec<(Option<f64>, usize)> {
        let (table, scratch) = (&self.table, &mut SearchScratch::default());
        let search_vector = |vector: &Vec<f32>| {
            let expected = &table.rank_exactly(vector, matches)[..RESULT_COUNT];
            let query = SearchQuery {
                slack: 0.25,
                ..create_query(vector, RESULT_COUNT, 32)
            };
            let filter = &mut |node| matches.binary_search(&node).is_ok();
            let found =
                (table.graph).search_filtered(query, filter, budget, &table.vectors, scratch);
            let recall = found.map(|found| {
                let found_count = expected.iter().filter(|hit| found.contains(hit)).count();
                found_count as f64 / RESULT_COUNT as f64
            });
            (recall, scratch.get_costs().distance_count)
        };
        self.queries.iter().map(search_vector).collect()
    }
}

#[test]
fn find_isolated_matches_beside_a_distant_cluster_or_stop_within_the_budget() {
    const SMALL_BUDGET: usize = 5000;
    let clusters = Clusters::new();
    for (cluster_index, isolated_count) in [(0, 0), (0, 4), (0, 20), (1, 4), (1, 20)] {
        let isolated_nodes = &clusters.get_cluster(cluster_index)[..isolated_count];
        let matches = [isolated_nodes, clusters.get_cluster(2)].concat();
        let case = format!("cluster_index {cluster_index} and isolated_count {isolated_count}");

        let outcomes = clusters.search_matches(&matches, usize::MAX);
        let recalls = outcomes.iter().map(|(recall, _)| recall.unwrap());
        let recall = recalls.sum::<f64>() / QUERY_COUNT as f64;
        assert!(recall >= 0.96, "recall is {recall} with {case}");

        for (recall, distance_count) in clusters.search_matches(&matches, SMALL_BUDGET) {
            assert!(
                recall.is_none_or(|recall| recall >= 0.8) && distance_count <= 3 * SMALL_BUDGET,
                "recall is {recall:?} and distance_count is {distance_count} with {case}"
            );
        }
    }
}
