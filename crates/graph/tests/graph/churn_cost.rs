//! Bounds the work of a search at a fixed recall, so that a change that builds a worse graph fails.
//! The search is the textbook one on exact distances, so only the links decide the result.

use crate::harness::{Generator, Table, Vector, create_options};
use rand::RngExt;
use rayon::prelude::*;
use vecgraft_model::{Metric, SlotIndex};

const DIMENSION: usize = 64;
const TOPIC_COUNT: usize = 40;
const VECTOR_COUNT: usize = 8000;
const BATCH_SIZE: usize = 200;
const TURNOVER_COUNT: usize = 2;
const QUERY_COUNT: usize = 1000;
const TARGET_RECALL: f64 = 0.98;
/// About 7% above the measured counts.
const MAX_FRESH_DISTANCE_COUNT: f64 = 920.0;
const MAX_CHURNED_DISTANCE_COUNT: f64 = 935.0;

/// Overlapping topics of uneven size, each with a subspace of its own.
struct TopicGenerator {
    common: Generator,
    topics: Vec<(Vector, Generator)>,
}

impl TopicGenerator {
    fn new() -> Self {
        let mut common = Generator::new(DIMENSION as u32, 0);
        let create_topic = |seed| {
            let center = common.generate_noise(DIMENSION, 0.7);
            (center, Generator::new(DIMENSION as u32, seed))
        };
        let topics = (1..=TOPIC_COUNT as u64).map(create_topic).collect();
        Self { common, topics }
    }

    fn generate_vectors(&mut self, count: usize, noise_deviation: f32) -> Vec<Vector> {
        let generate_vector = |_| {
            let topic_index = self.common.rng.random::<f32>().powi(2) * TOPIC_COUNT as f32;
            let (center, topic) = &mut self.topics[topic_index as usize];
            let addends = [
                topic.generate_vectors(1).remove(0),
                self.common.generate_vectors(1).remove(0),
                self.common.generate_noise(DIMENSION, noise_deviation),
            ];
            let sum_elements =
                |index: usize| addends.iter().map(|addend| addend[index]).sum::<f32>();
            Vec::from_iter((0..DIMENSION).map(|index| center[index] + sum_elements(index)))
        };
        (0..count).map(generate_vector).collect()
    }
}

/// Returns the beam of a best-first search from `start`, and the number of nodes that it measured.
fn search_links(
    table: &Table,
    distances: &[f32],
    start: SlotIndex,
    width: usize,
) -> (Vec<(f32, SlotIndex, bool)>, usize) {
    let mut beam = vec![(distances[start.to_index()], start, false)];
    let (mut visited_flags, mut count) = (vec![false; distances.len()], 0);
    visited_flags[start.to_index()] = true;
    while let Some((_, node, is_expanded)) = beam.iter_mut().find(|entry| !entry.2) {
        *is_expanded = true;
        for target in table.graph.list_linked_nodes(*node) {
            if !std::mem::replace(&mut visited_flags[target.to_index()], true) {
                let distance = distances[target.to_index()];
                let rank = beam.partition_point(|entry| entry.0 < distance);
                beam.insert(rank, (distance, target, false));
                beam.truncate(width);
                count += 1;
            }
        }
    }
    (beam, count)
}

/// Returns the mean distances of a search at `TARGET_RECALL`, interpolated between two widths.
fn measure_distance_count(table: &Table, queries: &[Vector]) -> f64 {
    let live_nodes = table.list_live_nodes();
    let measure_slots = |query: &Vector| {
        let slots = Vec::from_iter((0..table.graph.get_counts().slot_count).map(SlotIndex));
        let (ranked, mut distances) = (table.rank_exactly(query, &slots), vec![0.0; slots.len()]);
        (ranked.iter()).for_each(|other| distances[other.node.to_index()] = other.distance);
        let mut live_ranked =
            (ranked.iter()).filter(|other| live_nodes.binary_search(&other.node).is_ok());
        let expected = [(); 10].map(|()| live_ranked.next().unwrap().node);
        (distances, expected)
    };
    let cases: Vec<_> = queries.par_iter().map(measure_slots).collect();
    let mut lower = None;
    for width in [12, 16, 20, 24, 32, 40, 48, 64, 80, 96, 128] {
        let (mut recall, mut count) = (0.0, 0.0);
        for ((distances, expected), &start) in cases.iter().zip(&live_nodes) {
            let (beam, distance_count) = search_links(table, distances, start, width);
            let hits = beam.iter().filter(|entry| expected.contains(&entry.1));
            recall += hits.count() as f64 / (expected.len() * cases.len()) as f64;
            count += distance_count as f64 / cases.len() as f64;
        }
        if recall >= TARGET_RECALL {
            return lower.map_or(count, |(lower_recall, lower_count)| {
                count - (count - lower_count) * (recall - TARGET_RECALL) / (recall - lower_recall)
            });
        }
        lower = Some((recall, count));
    }
    panic!("no width reaches recall {TARGET_RECALL}: the last recall and count are {lower:?}");
}

#[test]
fn bound_the_distances_of_a_search_before_and_after_churn() {
    let mut generator = TopicGenerator::new();
    let table = Table::new(create_options(DIMENSION as u32, Metric::L2));
    let mut nodes = table.insert_vectors(&generator.generate_vectors(VECTOR_COUNT, 0.5), 1000);
    table.finish_pending_work();
    let queries = generator.generate_vectors(QUERY_COUNT, 0.8);
    let fresh_count = measure_distance_count(&table, &queries);
    for _ in 0..TURNOVER_COUNT * VECTOR_COUNT / BATCH_SIZE {
        let deletes: Vec<SlotIndex> = (0..BATCH_SIZE)
            .map(|_| nodes.swap_remove(generator.common.rng.random_range(0..nodes.len())))
            .collect();
        let record = table.write_batch(&generator.generate_vectors(BATCH_SIZE, 0.5), &deletes);
        nodes.extend(record.inserts.iter().map(|(node, _)| *node));
    }
    table.check_invariants();
    let churned_count = measure_distance_count(&table, &queries);
    println!("fresh_count {fresh_count:.0}, churned_count {churned_count:.0}");
    assert!(
        fresh_count <= MAX_FRESH_DISTANCE_COUNT && churned_count <= MAX_CHURNED_DISTANCE_COUNT,
        "fresh_count is {fresh_count:.0} and churned_count is {churned_count:.0}"
    );
}
