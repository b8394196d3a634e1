//! Queries from another embedding model, most of whose norm lies outside the quantizer's basis, and
//! the budgets that bound hard queries.

use crate::harness::{Generator, Table, Vector, create_options, create_query};
use rand::seq::SliceRandom;
use rayon::prelude::*;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use vecgraft_graph::{SearchQuery, SearchScratch};
use vecgraft_model::Metric;

const DIMENSION: usize = 768;
const VECTOR_COUNT: usize = 20_000;
const QUERY_COUNT: usize = 60;
/// Expansions. No search with an effort of 64 has a lower budget.
const MIN_BUDGET: u32 = 512;

fn create_budgeted_query(vector: &[f32], budget: u32) -> SearchQuery<'_> {
    SearchQuery {
        distance_margin: 0.26,
        budget,
        escalation_budget: budget,
        ..create_query(vector, 10, 64)
    }
}

/// Returns unit vectors in overlapping topics. As in text embeddings, a third of the principal
/// components have nine tenths of the variance.
fn generate_embeddings(generator: &mut Generator, count: usize) -> Vec<Vector> {
    let centers = Vec::from_iter((0..400).map(|_| generator.generate_noise(DIMENSION, 1.0)));
    let generate_member = |center: &Vector| {
        let mut vector = generator.generate_noise(DIMENSION, 1.0);
        for (index, (value, offset)) in vector.iter_mut().zip(center).enumerate() {
            *value = (*value + offset) / (10.0 + index as f32).powf(0.75);
        }
        let norm = vector.iter().map(|value| value * value).sum::<f32>().sqrt();
        Vec::from_iter(vector.iter().map(|value| value / norm))
    };
    Vec::from_iter(centers.iter().cycle().take(count).map(generate_member))
}

#[test]
fn keep_the_recall_of_queries_with_permuted_elements() {
    let mut generator = Generator::new(1, 51);
    let mut vectors = generate_embeddings(&mut generator, VECTOR_COUNT + QUERY_COUNT);
    let mut queries = vectors.split_off(VECTOR_COUNT);
    (queries.iter_mut()).for_each(|query| query.shuffle(&mut generator.rng));
    for metric in [Metric::Cosine, Metric::InnerProduct] {
        let table = Table::new(create_options(DIMENSION as u32, metric));
        let nodes = table.insert_vectors(&vectors, 2000);
        let code_bytes = table.graph.get_code_bytes();
        assert!(
            (1..=192).contains(&code_bytes),
            "code_bytes is {code_bytes}"
        );
        let has_exhausted_budget = AtomicBool::new(false);
        let count_hits = |vector: &Vector| {
            let expected = &table.rank_exactly(vector, &nodes)[..10];
            let scratch = &mut SearchScratch::default();
            let query = create_budgeted_query(vector, MIN_BUDGET);
            table.graph.search(query, &table.vectors, scratch);
            let work = scratch.take_work();
            has_exhausted_budget.fetch_or(work.is_exhausted, Relaxed);
            assert!(
                work.expansion_count <= 3 * MIN_BUDGET as usize
                    && work.vector_count <= VECTOR_COUNT / 4,
                "work is {work:?} with budget {MIN_BUDGET}"
            );
            let query = create_budgeted_query(vector, 0);
            let hits = table.graph.search(query, &table.vectors, scratch).iter();
            hits.filter(|hit| expected.contains(hit)).count()
        };
        let hit_count: usize = queries.par_iter().map(count_hits).sum();
        assert!(has_exhausted_budget.into_inner(), "metric {metric:?}");
        let recall = hit_count as f64 / (10 * QUERY_COUNT) as f64;
        assert!(recall >= 0.95, "recall is {recall} with metric {metric:?}");
    }
}
