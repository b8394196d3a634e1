//! Queries that are equally near to two clusters, which no link joins.

use crate::harness::{Generator, Table, Vector, create_options, create_query};
use rand::seq::IndexedRandom;
use std::sync::Arc;
use vecgraft_graph::{Graph, HistoryBytes, PinnedGraph, SearchQuery, SearchScratch};
use vecgraft_model::Metric;

const DIMENSION: usize = 96;
const NODE_COUNT: usize = 50_000;
const CLUSTER_COUNT: usize = 150;
const QUERY_COUNT: usize = 100;

struct Clusters {
    generator: Generator,
    centers: Vec<Vector>,
}

impl Clusters {
    fn new() -> Self {
        let mut generator = Generator::new(DIMENSION as u32, 1);
        let centers = (0..CLUSTER_COUNT).map(|_| generator.generate_noise(DIMENSION, 1.5));
        let centers = centers.collect();
        Self { generator, centers }
    }

    /// Returns unit vectors, each near the sum of `center_count` centers.
    fn generate_vectors(&mut self, count: usize, center_count: usize) -> Vec<Vector> {
        let mut vectors = self.generator.generate_vectors(count);
        for vector in &mut vectors {
            for center in self.centers.sample(&mut self.generator.rng, center_count) {
                (vector.iter_mut().zip(center)).for_each(|(value, center)| *value += center);
            }
            let norm = vector.iter().map(|value| value * value).sum::<f32>().sqrt();
            vector.iter_mut().for_each(|value| *value /= norm);
        }
        vectors
    }
}

fn create_default_query(vector: &[f32]) -> SearchQuery<'_> {
    SearchQuery {
        distance_margin: 0.26,
        checks_hits: true,
        ..create_query(vector, 10, 64)
    }
}

#[test]
fn find_both_clusters_and_keep_the_results_of_a_pinned_version() {
    let mut clusters = Clusters::new();
    let table = Table::new(create_options(DIMENSION as u32, Metric::Cosine));
    let nodes = table.insert_vectors(&clusters.generate_vectors(NODE_COUNT, 1), 2000);
    table.finish_pending_work();
    let vectors = clusters.generate_vectors(QUERY_COUNT, 2);
    let queries = Vec::from_iter(vectors.iter().map(|vector| create_default_query(vector)));
    let mut found_counts = [0; 2];
    for (vector, &query) in vectors.iter().zip(&queries) {
        let expected = &table.rank_exactly(vector, &nodes)[..10];
        for (count, checks_hits) in found_counts.iter_mut().zip([false, true]) {
            let query = SearchQuery {
                checks_hits,
                ..query
            };
            let scratch = &mut SearchScratch::default();
            let found = table.graph.search(query, &table.vectors, scratch);
            *count += expected.iter().filter(|hit| found.contains(hit)).count();
        }
    }
    let [unchecked_recall, recall] =
        found_counts.map(|count| count as f64 / (10 * QUERY_COUNT) as f64);
    assert!(
        recall >= 0.98 && unchecked_recall < 0.95,
        "recall is {recall}, and unchecked_recall {unchecked_recall}"
    );

    // A pinned search measures the same seeds after their cells have changed.
    let (slots, mut rows) = (0..table.graph.get_counts().slot_count, Vec::new());
    table.graph.export_rows(slots.clone(), &mut rows);
    let replica = Graph::from_header(&table.options, &table.graph.export_header()).unwrap();
    replica.import_rows(slots, &rows).unwrap();
    replica.compute_codes(&table.vectors);
    replica.verify().unwrap();
    replica.load_cell_members().unwrap();
    let replica = Arc::new(replica);
    let pinned = &PinnedGraph::new(replica.clone());
    let list_answers = || {
        let search_query = |&query: &SearchQuery| {
            let (pinned, scratch) = (Some(pinned), &mut SearchScratch::default());
            let query = SearchQuery { pinned, ..query };
            let found = replica.search(query, &table.vectors, scratch).to_vec();
            (found, scratch.get_costs().distance_count)
        };
        Vec::from_iter(queries.iter().map(search_query))
    };
    let expected = list_answers();
    // These deletes start no sweep, so no slot is reused.
    for deletes in nodes[..800].chunks(100) {
        let record = table.write_batch(&clusters.generate_vectors(2000, 1), deletes);
        (record.inserts.iter()).for_each(|(node, vector)| replica.set_code(*node, vector));
        (replica.apply_unpublished(&[&record.delta], &table.vectors, &HistoryBytes::default()))
            .unwrap();
        replica.publish_version();
    }
    assert_eq!(list_answers(), expected);
}
