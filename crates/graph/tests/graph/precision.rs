//! Vectors whose differences are small beside their elements.

use crate::harness::{Generator, Table, Vector, create_options, create_query};
use vecgraft_graph::SearchScratch;
use vecgraft_model::Metric;

const DIMENSION: usize = 128;

fn create_table(metric: Metric, vectors: &[Vector]) -> Table {
    let table = Table::new(create_options(DIMENSION as u32, metric));
    table.insert_vectors(vectors, 1000);
    table.finish_pending_work();
    table
}

#[test]
fn keep_the_matches_of_a_range_when_one_element_dominates() {
    let mut generator = Generator::new(DIMENSION as u32, 41);
    let mut vectors = Vec::from_iter((0..3050).map(|_| {
        let mut vector = generator.generate_noise(DIMENSION, 0.02 / (DIMENSION as f32).sqrt());
        vector[0] = (1.0 - vector[1..].iter().map(|value| value * value).sum::<f32>()).sqrt();
        vector
    }));
    let queries = vectors.split_off(3000);
    let table = create_table(Metric::InnerProduct, &vectors);
    assert!(table.graph.get_code_bytes() > 0);
    let mut missed_count = 0;
    for query in &queries {
        let mut nodes = table.list_live_nodes();
        let matches = &table.rank_exactly(query, &nodes)[..20];
        let (bytes, scratch) = (bytemuck::cast_slice(query), &mut SearchScratch::default());
        (table.graph).retain_range_candidates(
            bytes,
            matches[19].distance,
            &mut nodes,
            None,
            scratch,
        );
        missed_count += (matches.iter().filter(|one| !nodes.contains(&one.node))).count();
    }
    assert!(
        missed_count <= 2,
        "{missed_count} of 1,000 matches are lost"
    );
}

#[test]
fn find_the_largest_inner_products_among_unit_vectors_with_a_common_direction() {
    let mut generator = Generator::new(DIMENSION as u32, 43);
    let axis = generator.generate_noise(DIMENSION, 1.5);
    let mut vectors = Vec::from_iter((0..8050).map(|_| {
        let noise = generator.generate_noise(DIMENSION, 1.0);
        let vector = Vec::from_iter(axis.iter().zip(noise).map(|(value, noise)| value + noise));
        let norm = vector.iter().map(|value| value * value).sum::<f32>().sqrt();
        Vec::from_iter(vector.iter().map(|value| value / norm))
    }));
    let queries = vectors.split_off(8000);
    let table = create_table(Metric::InnerProduct, &vectors);
    let (nodes, mut scratch) = (table.list_live_nodes(), SearchScratch::default());
    let (mut hit_count, mut vector_count) = (0, 0);
    for vector in &queries {
        let expected = &table.rank_exactly(vector, &nodes)[..10];
        let query = create_query(vector, 10, 64);
        let hits = (table.graph).scan(query, &nodes, &table.vectors, &mut scratch);
        hit_count += hits.iter().filter(|hit| expected.contains(hit)).count();
        vector_count += scratch.get_costs().vector_count;
    }
    assert!(hit_count >= 497, "hit_count is {hit_count}");
    assert!(vector_count <= 50 * 1000, "vector_count is {vector_count}");
}

#[test]
fn compute_small_cosine_distances_precisely_at_any_magnitude() {
    let mut generator = Generator::new(DIMENSION as u32, 42);
    for scale in [1.0, 1e-25, 1e30] {
        let vectors = Vec::from_iter((0..20).map(|_| {
            let noise = generator.generate_noise(DIMENSION, 1.0).into_iter();
            Vec::from_iter(noise.map(|value| (1000.0 + value) * scale))
        }));
        let table = create_table(Metric::Cosine, &vectors);
        let compute_dot = |left: &Vector, right: &Vector| -> f64 {
            (left
                .iter()
                .zip(right)
                .map(|(&x, &y)| f64::from(x) * f64::from(y)))
            .sum()
        };
        for query in &vectors {
            for neighbor in table.rank_exactly(query, &table.list_live_nodes()) {
                let vector = &vectors[neighbor.node.to_index()];
                let norm_product = (compute_dot(query, query) * compute_dot(vector, vector)).sqrt();
                let expected = 1.0 - compute_dot(query, vector) / norm_product;
                let error = (f64::from(neighbor.distance) - expected).abs();
                assert!(
                    error <= 1e-3 * expected,
                    "{neighbor:?} at scale {scale}: expected {expected}"
                );
            }
        }
    }
}
