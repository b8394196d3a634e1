//! Filters that reject most or all nodes near the query, and scans for a radius.

use crate::harness::{Generator, Table, create_options, create_query};
use vecgraft_graph::{SearchQuery, SearchScratch};
use vecgraft_model::{Metric, SlotIndex};

const DIMENSION: u32 = 64;
const QUERY_COUNT: usize = 40;
const RESULT_COUNT: usize = 10;

/// Clusters on a line. The queries lie in a cluster at position 0.
struct Clusters {
    table: Table,
    nodes: Vec<Vec<SlotIndex>>,
    queries: Vec<Vec<f32>>,
}

impl Clusters {
    /// Takes the position and the node count of each cluster, in the order of their inserts.
    fn new(clusters: &[(f32, usize)]) -> Self {
        let mut generator = Generator::new(DIMENSION, 6);
        let offset = generator.generate_noise(DIMENSION as usize, 3.0);
        let table = Table::new(create_options(DIMENSION, Metric::L2));
        let insert_cluster = |&(position, node_count): &(f32, usize)| {
            let mut vectors = generator.generate_vectors(node_count);
            for (value, offset) in vectors
                .iter_mut()
                .flat_map(|row| row.iter_mut().zip(&offset))
            {
                *value += position * offset;
            }
            table.insert_vectors(&vectors, 500)
        };
        Self {
            nodes: clusters.iter().map(insert_cluster).collect(),
            queries: generator.generate_vectors(QUERY_COUNT),
            table,
        }
    }

    /// Returns the recall and the distance count of each search. The recall is `None` if the search
    /// stopped without a result. `matches` are sorted.
    fn search_matches(&self, matches: &[SlotIndex], budget: usize) -> Vec<(Option<f64>, usize)> {
        let (table, scratch) = (&self.table, &mut SearchScratch::default());
        let search_vector = |vector: &Vec<f32>| {
            let expected = &table.rank_exactly(vector, matches)[..RESULT_COUNT];
            let query = SearchQuery {
                distance_margin: 0.25,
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
    let clusters = Clusters::new(&[(0.0, 4000), (1.0, 2000), (2.0, 4000)]);
    for (cluster_index, isolated_count) in [(0, 0), (0, 4), (0, 20), (1, 4), (1, 20)] {
        let isolated_nodes = &clusters.nodes[cluster_index][..isolated_count];
        let matches = [isolated_nodes, &clusters.nodes[2]].concat();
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

#[test]
fn search_a_lone_distant_cluster_without_a_scan() {
    const NEAR_NODE_COUNT: usize = 10_000;
    let clusters = Clusters::new(&[(0.0, NEAR_NODE_COUNT), (1.0, 5000)]);
    let outcomes = clusters.search_matches(&clusters.nodes[1], 1 << 20);
    let recalls = outcomes.iter().map(|(recall, _)| recall.expect("a scan"));
    let recall = recalls.sum::<f64>() / QUERY_COUNT as f64;
    assert!(recall >= 0.95, "recall is {recall}");
    // A traversal passes every nearer node, where an isolated match may lie, but measures each about once.
    let distance_count = outcomes.iter().map(|outcome| outcome.1).sum::<usize>() / QUERY_COUNT;
    assert!(
        distance_count < (NEAR_NODE_COUNT + 5000) * 11 / 10,
        "distance_count is {distance_count}"
    );
}

/// The isolated matches are nearer than the matching cluster, but have links only from the cluster
/// that lies behind them.
#[test]
fn stop_without_a_result_if_matches_may_lie_in_a_gap_and_a_scan_is_affordable() {
    let clusters = Clusters::new(&[(0.0, 1000), (1.0, 4000), (-1.4, 2000), (-0.8, 6)]);
    let matches = [&clusters.nodes[1][..], &clusters.nodes[3]].concat();
    // A traversal of the first two clusters computes about 5,000 distances.
    for (recall, _) in clusters.search_matches(&matches, 20_000) {
        assert!(
            recall.is_none_or(|recall| recall >= 0.9),
            "recall is {recall:?}"
        );
    }
}

#[test]
fn retain_every_node_within_a_radius_and_few_others_for_each_metric() {
    const MATCH_COUNT: usize = 50;
    for metric in [Metric::L2, Metric::InnerProduct, Metric::Cosine] {
        let mut generator = Generator::new(DIMENSION, 7);
        let table = Table::new(create_options(DIMENSION, metric));
        let nodes = table.insert_vectors(&generator.generate_vectors(5000), 1000);
        let scratch = &mut SearchScratch::default();
        for vector in generator.generate_vectors(QUERY_COUNT) {
            let expected = &table.rank_exactly(&vector, &nodes)[..MATCH_COUNT];
            let (radius, mut candidates) = (expected[MATCH_COUNT - 1].distance, nodes.clone());
            let bytes = bytemuck::cast_slice(&vector);
            (table.graph).retain_range_candidates(bytes, radius, &mut candidates, None, scratch);
            assert!(
                expected.iter().all(|hit| candidates.contains(&hit.node)),
                "metric is {metric:?}"
            );
            let candidate_count = candidates.len();
            assert!(
                candidate_count < nodes.len() / 5,
                "candidate_count is {candidate_count} with metric {metric:?}"
            );
        }
    }
}

#[test]
fn find_matches_in_a_gap_if_a_scan_is_too_expensive() {
    for clusters in [
        [(0.0, 1000), (1.0, 4000), (-1.4, 2000), (-0.8, 6)],
        [(1.0, 4000), (-1.4, 2000), (-0.8, 6), (0.0, 1000)],
        [(-0.8, 6), (0.0, 1000), (1.0, 4000), (-1.4, 2000)],
    ] {
        let is_matching = |&(position, _): &(f32, usize)| position == 1.0 || position == -0.8;
        let built = Clusters::new(&clusters);
        built.table.finish_pending_work();
        let matching_nodes =
            (built.nodes.iter().zip(&clusters)).filter(|(_, cluster)| is_matching(cluster));
        let matches = Vec::from_iter(matching_nodes.flat_map(|(nodes, _)| nodes).copied());
        let outcomes = built.search_matches(&matches, usize::MAX);
        let recalls = outcomes.iter().map(|(recall, _)| recall.unwrap());
        let recall = recalls.sum::<f64>() / QUERY_COUNT as f64;
        assert!(
            recall >= 0.97,
            "recall is {recall} with clusters {clusters:?}"
        );
    }
}
