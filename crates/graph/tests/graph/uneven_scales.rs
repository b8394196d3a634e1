//! Queries that are zero in the elements that dominate the stored vectors.

use crate::harness::{Generator, Table, Vector, create_options, create_query};
use rand::seq::SliceRandom;
use rayon::prelude::*;
use vecgraft_graph::{Neighbor, SearchQuery, SearchScratch};
use vecgraft_model::{Metric, SlotIndex};

const VECTOR_COUNT: usize = 16_000;
const QUERY_COUNT: usize = 40;
const DIMENSION: usize = 256;

/// Returns unit vectors near a subspace of few dimensions.
fn generate_unit_vectors(dimension: usize, seed: u64, count: usize) -> Vec<Vector> {
    let mut vectors = Generator::new(dimension as u32, seed).generate_vectors(count);
    for vector in &mut vectors {
        let norm = vector.iter().map(|value| value * value).sum::<f32>().sqrt();
        vector.iter_mut().for_each(|value| *value /= norm);
    }
    vectors
}

/// Stores unit vectors, each followed by one of `parts`, and checks each method with queries that
/// are followed by zeros.
fn check_recall(metric: Metric, parts: Vec<Vector>) {
    let mut vectors =
        generate_unit_vectors(DIMENSION - parts[0].len(), 1, VECTOR_COUNT + QUERY_COUNT);
    let mut queries = vectors.split_off(VECTOR_COUNT);
    (queries.iter_mut()).for_each(|query| query.resize(DIMENSION, 0.0));
    (vectors.iter_mut().zip(parts)).for_each(|(vector, part)| vector.extend(part));
    check_methods(metric, &vectors, &queries);
}

fn check_methods(metric: Metric, vectors: &[Vector], queries: &[Vector]) {
    let table = Table::new(create_options(vectors[0].len() as u32, metric));
    table.insert_vectors(vectors, 1000);
    table.finish_pending_work();
    let (graph, source, nodes) = (&table.graph, &table.vectors, table.list_live_nodes());
    let is_even = |node: SlotIndex| node.0.is_multiple_of(2);
    let even_nodes = Vec::from_iter(nodes.iter().copied().filter(|&node| is_even(node)));

    let count_misses = |vector: &Vector| {
        let scratch = &mut SearchScratch::default();
        let query = SearchQuery {
            distance_margin: 0.26,
            ..create_query(vector, 10, 64)
        };
        let expected = &table.rank_exactly(vector, &nodes)[..10];
        let expected_even = &table.rank_exactly(vector, &even_nodes)[..10];
        let count_absent = |expected: &[Neighbor], actual: &[Neighbor]| {
            expected.iter().filter(|one| !actual.contains(one)).count()
        };
        let scanned = graph.scan(query, &even_nodes, source, scratch).to_vec();
        let mut candidates = nodes.clone();
        let radius = expected[9].distance;
        graph.retain_range_candidates(query.vector, radius, &mut candidates, None, scratch);
        [
            count_absent(expected, graph.search(query, source, scratch)),
            count_absent(
                expected_even,
                (graph.search_filtered(query, &mut { is_even }, usize::MAX, source, scratch))
                    .unwrap_or(&scanned),
            ),
            count_absent(expected_even, &scanned),
            count_absent(
                expected,
                graph.scan_all_nodes(query, source, scratch, || {}),
            ),
            count_absent(expected, &table.rank_exactly(vector, &candidates)),
        ]
    };
    let miss_counts = queries.par_iter().map(count_misses).reduce(
        || [0; 5],
        |left, right| std::array::from_fn(|index| left[index] + right[index]),
    );
    assert!(
        miss_counts.iter().all(|&count| count <= QUERY_COUNT / 10),
        "of {} neighbors, a search, a filtered search, a scan, the ground truth and a range miss {miss_counts:?}",
        10 * QUERY_COUNT
    );
}

/// Returns a log-normal value around `median` for one vector in `interval`, and 0 for the others.
fn generate_prices(median: f32, interval: usize) -> Vec<Vector> {
    let logarithms = Generator::new(1, 2).generate_noise(VECTOR_COUNT, 1.0);
    let create_part = |(index, logarithm): (usize, f32)| match index % interval {
        0 => vec![median * logarithm.exp()],
        _ => vec![0.0],
    };
    (logarithms.into_iter().enumerate().map(create_part)).collect()
}

/// Returns parts of norm `weight` whose variance decays slowly, so that they fill the basis.
fn generate_heavy_parts(dimension: usize, weight: f32) -> Vec<Vector> {
    let mut generator = Generator::new(1, 3);
    let generate_part = |_| {
        let mut part = generator.generate_noise(dimension, 1.0);
        for (index, value) in part.iter_mut().enumerate() {
            *value /= (1.0 + index as f32).powf(0.75);
        }
        let norm = part.iter().map(|value| value * value).sum::<f32>().sqrt();
        Vec::from_iter(part.iter().map(|value| weight * value / norm))
    };
    (0..VECTOR_COUNT).map(generate_part).collect()
}

#[test]
fn keep_the_recall_beside_an_unscaled_element() {
    check_recall(Metric::InnerProduct, generate_prices(300.0, 1));
}

#[test]
fn keep_the_recall_beside_an_element_that_dominates_a_minority() {
    check_recall(Metric::InnerProduct, generate_prices(300.0, 9));
}

#[test]
fn keep_the_recall_beside_a_part_with_a_large_weight() {
    check_recall(Metric::Cosine, generate_heavy_parts(DIMENSION - 32, 40.0));
}

/// Returns vectors of which a topic of `topic_count` has a price around `median`, and queries in that topic.
fn generate_priced_topic(
    dimension: usize,
    topic_count: usize,
    median: f32,
) -> (Vec<Vector>, Vec<Vector>) {
    let mut vectors = generate_unit_vectors(dimension - 1, 1, 80_000);
    vectors.sort_by(|left, right| right[0].total_cmp(&left[0]));
    let stride = topic_count / 70;
    let mut queries = Vec::from_iter((0..QUERY_COUNT).map(|index| vectors.remove(stride * index)));
    let prices = generate_prices(median, 1);
    for (index, vector) in vectors.iter_mut().enumerate() {
        vector.push(prices[..topic_count].get(index).map_or(0.0, |part| part[0]));
    }
    queries.iter_mut().for_each(|query| query.push(0.0));
    vectors.shuffle(&mut Generator::new(1, 4).rng);
    (vectors, queries)
}

fn scale_vectors(vectors: &mut [Vector], factor: f32) {
    (vectors.iter_mut().flatten()).for_each(|value| *value *= factor);
}

#[test]
fn keep_the_recall_within_a_small_topic_that_has_a_dominant_element() {
    let (vectors, queries) = generate_priced_topic(24, 700, 30.0);
    check_methods(Metric::InnerProduct, &vectors, &queries);
}

#[test]
fn keep_the_recall_within_a_long_topic_beside_unnormalized_outliers() {
    let (mut vectors, queries) = generate_priced_topic(24, 700, 30.0);
    // They point away from the queries, so they are no results.
    (vectors[..3].iter_mut()).for_each(|vector| vector[0] = -200.0);
    check_methods(Metric::InnerProduct, &vectors, &queries);
}

#[test]
fn keep_the_recall_within_a_topic_that_is_smaller_than_the_list_of_long_points() {
    let (mut vectors, queries) = generate_priced_topic(128, 200, 100.0);
    scale_vectors(&mut vectors[..300], 1.1);
    check_methods(Metric::InnerProduct, &vectors, &queries);
}

#[test]
fn keep_the_recall_within_a_long_topic_that_the_codes_rank_last() {
    let (vectors, queries) = generate_priced_topic(128, 700, 1000.0);
    check_methods(Metric::InnerProduct, &vectors, &queries);
}

#[test]
fn keep_the_recall_within_a_long_topic_whose_codes_share_one_error() {
    let mut generator = Generator::new(1, 8);
    let mut generate_rows =
        |count, length| Vec::from_iter((0..count).map(|_| generator.generate_noise(length, 1.0)));
    let (centers, basis) = (generate_rows(400, 32), generate_rows(128, 32));
    let offsets = generate_rows(30_000 + QUERY_COUNT, 32);
    let generate_member = |(index, offset): (usize, &Vector)| {
        let is_query = index >= 30_000;
        let topic = if is_query { 0 } else { index % centers.len() };
        let point = (centers[topic].iter().zip(offset)).map(|(left, right)| left + 0.7 * right);
        let project = |row: &Vector| {
            point
                .clone()
                .zip(row)
                .map(|(left, right)| left * right)
                .sum()
        };
        let mut vector: Vector = basis.iter().map(project).collect();
        let norm = vector.iter().map(|value| value * value).sum::<f32>().sqrt();
        vector.iter_mut().for_each(|value| *value /= norm);
        vector[127] = match topic == 0 && !is_query {
            true => [300.0, 600.0, 900.0][index % 3],
            false => 0.0,
        };
        vector
    };
    let mut vectors = Vec::from_iter(offsets.iter().enumerate().map(generate_member));
    let queries = vectors.split_off(30_000);
    check_methods(Metric::InnerProduct, &vectors, &queries);
}

/// Returns the number of `queries` whose search reads all `vectors`, which must have no codes.
fn count_scans(metric: Metric, vectors: &[Vector], queries: &[Vector]) -> usize {
    let table = Table::new(create_options(vectors[0].len() as u32, metric));
    table.insert_vectors(vectors, 1000);
    table.finish_pending_work();
    let scratch = &mut SearchScratch::default();
    let is_scanned = |vector: &&Vector| {
        let query = SearchQuery {
            distance_margin: 0.26,
            ..create_query(vector, 10, 32)
        };
        table.graph.search(query, &table.vectors, scratch);
        scratch.get_costs().vector_count >= vectors.len()
    };
    queries.iter().filter(is_scanned).count()
}

/// Adds `centers` to `vectors` in turn.
fn add_centers(vectors: &mut [Vector], centers: &[Vector]) {
    for (vector, center) in vectors.iter_mut().zip(centers.iter().cycle()) {
        (vector.iter_mut().zip(center)).for_each(|(value, offset)| *value += offset);
    }
}

/// Makes `member_count` of the unit `vectors` near-duplicates of norm 4 along the first axis.
fn add_long_cluster(vectors: &mut [Vector], member_count: usize) {
    scale_vectors(&mut vectors[..member_count], 0.2);
    (vectors[..member_count].iter_mut()).for_each(|vector| vector[0] += 4.0);
    vectors.shuffle(&mut Generator::new(1, 4).rng);
}

#[test]
fn rarely_scan_because_of_a_tight_cluster_of_long_vectors() {
    // Only the larger cluster has five sampled entry points.
    let scan_counts = [300, 1000].map(|member_count| {
        let mut vectors = generate_unit_vectors(24, 1, VECTOR_COUNT + QUERY_COUNT);
        let queries = vectors.split_off(VECTOR_COUNT);
        add_long_cluster(&mut vectors, member_count);
        count_scans(Metric::InnerProduct, &vectors, &queries)
    });
    assert!(
        scan_counts.iter().all(|&count| count <= 6),
        "{scan_counts:?}"
    );
}

#[test]
fn rarely_scan_beside_a_long_hub() {
    let mut vectors = generate_unit_vectors(24, 1, 2 * VECTOR_COUNT);
    let mut queries = vectors.split_off(VECTOR_COUNT);
    // The hub's products are then just below those of the results.
    queries.retain(|query| (0.17..0.19).contains(&query[0]));
    queries.truncate(QUERY_COUNT);
    add_long_cluster(&mut vectors, 200);
    let scan_count = count_scans(Metric::InnerProduct, &vectors, &queries);
    assert!(
        scan_count <= 8,
        "{scan_count} of {QUERY_COUNT} searches scan"
    );
}

#[test]
fn rarely_scan_for_queries_beside_clusters() {
    let mut generator = Generator::new(1, 5);
    let mut generate_noise = |count, deviation| {
        Vec::from_iter((0..count).map(|_| generator.generate_noise(24, deviation)))
    };
    let centers = generate_noise(100, 1.0);
    let (mut vectors, mut queries) = (generate_noise(60_000, 0.25), generate_noise(100, 0.6));
    add_centers(&mut vectors, &centers);
    add_centers(&mut queries, &centers);
    let scan_count = count_scans(Metric::L2, &vectors, &queries);
    assert!(scan_count <= 10, "{scan_count} of 100 searches scan");
}
