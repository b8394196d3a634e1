//! Recall on awkward data and under churn.

use crate::harness::{Generator, Table, Vector, create_options, create_query};
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use vecgraft_graph::SearchScratch;
use vecgraft_model::{Metric, SlotIndex};

const VECTOR_COUNT: usize = 6000;
const QUERY_COUNT: usize = 50;
const EFFORT: u32 = 64;

fn check_recall(label: &str, table: &Table, queries: &[Vector]) {
    table.check_invariants();
    let recall = table.measure_recall(queries, EFFORT);
    println!(
        "{label}: recall {recall}, code bytes {}",
        table.graph.get_code_bytes()
    );
    assert!(recall >= 0.95, "{label}: recall {recall}");
}

/// Inserts generated vectors after `transform`, and uses every 120th one as a query instead.
fn check_transformed_data(
    label: &str,
    metric: Metric,
    transform: impl Fn(&mut Generator, &mut Vec<Vector>),
) {
    let mut generator = Generator::new(128, 2);
    let mut vectors = generator.generate_vectors(VECTOR_COUNT);
    transform(&mut generator, &mut vectors);
    let queries: Vec<Vector> = (0..QUERY_COUNT)
        .rev()
        .map(|index| vectors.remove(120 * index + 1))
        .collect();
    let table = Table::new(create_options(128, metric));
    table.insert_vectors(&vectors, 200);
    check_recall(label, &table, &queries);
}

fn add_vector(vector: &mut Vector, addend: &Vector) {
    vector
        .iter_mut()
        .zip(addend)
        .for_each(|(value, addend)| *value += addend);
}

#[test]
fn reach_the_recall_for_each_metric_and_dimension() {
    for metric in [Metric::L2, Metric::InnerProduct, Metric::Cosine] {
        for dimension in [1, 2, 33, 100, 768] {
            let mut generator = Generator::new(dimension, 3);
            let table = Table::new(create_options(dimension, metric));
            table.insert_vectors(&generator.generate_vectors(3000), 1000);
            table.finish_pending_work();
            assert_eq!(
                table.graph.get_code_bytes(),
                if dimension > 2 { 64 } else { 0 }
            );
            check_recall(
                &format!("{metric:?} {dimension}"),
                &table,
                &generator.generate_vectors(QUERY_COUNT),
            );
        }
    }
}

#[test]
fn reach_the_recall_with_offsets_outliers_and_uneven_norms() {
    for metric in [Metric::L2, Metric::InnerProduct, Metric::Cosine] {
        check_transformed_data(
            &format!("{metric:?} offset"),
            metric,
            |generator, vectors| {
                let offset =
                    generator.generate_noise(128, if metric == Metric::L2 { 1000.0 } else { 10.0 });
                vectors
                    .iter_mut()
                    .for_each(|vector| add_vector(vector, &offset));
            },
        );
        check_transformed_data(
            &format!("{metric:?} uneven norms"),
            metric,
            |generator, vectors| {
                for vector in vectors {
                    let scale = generator.generate_noise(1, 1.0)[0].exp();
                    vector.iter_mut().for_each(|value| *value *= scale);
                }
            },
        );
    }
    check_transformed_data("outliers", Metric::L2, |generator, vectors| {
        for (vector, deviation) in vectors
            .iter_mut()
            .step_by(50)
            .zip([1e3, 1e9, 1e30, 0.0].into_iter().cycle())
        {
            *vector = generator.generate_noise(128, deviation);
        }
    });
}

#[test]
fn reach_the_recall_with_near_duplicates() {
    for group_size in [5, 40, 600] {
        check_transformed_data(
            &format!("groups of {group_size}"),
            Metric::L2,
            |generator, vectors| {
                for index in 0..VECTOR_COUNT * 3 / 10 {
                    vectors[index] = vectors[VECTOR_COUNT - 1 - index / group_size].clone();
                    add_vector(&mut vectors[index], &generator.generate_noise(128, 0.001));
                }
                vectors.shuffle(&mut generator.rng);
            },
        );
    }
}

#[test]
fn reach_the_recall_with_an_import_sorted_by_distant_category() {
    for (category_size, deviation) in [(30, 3.0), (500, 3.0), (500, 300.0), (10, 300.0)] {
        check_transformed_data(
            &format!("categories of {category_size} at {deviation}"),
            Metric::L2,
            |generator, vectors| {
                for category in vectors.chunks_mut(category_size) {
                    let center = generator.generate_noise(128, deviation);
                    category
                        .iter_mut()
                        .for_each(|vector| add_vector(vector, &center));
                }
            },
        );
    }
}

#[test]
fn reach_the_recall_after_most_nodes_are_deleted_at_once() {
    for kept_count in [VECTOR_COUNT / 10, VECTOR_COUNT / 100] {
        let mut generator = Generator::new(64, 4);
        let table = Table::new(create_options(64, Metric::L2));
        let mut nodes = table.insert_vectors(&generator.generate_vectors(VECTOR_COUNT), 1000);
        let queries = generator.generate_vectors(QUERY_COUNT);
        nodes.shuffle(&mut generator.rng);
        table.write_batch(&[], &nodes[kept_count..]);
        check_recall("before the repair", &table, &queries);
        table.finish_pending_work();
        check_recall("after the repair", &table, &queries);
    }
}

#[test]
fn keep_the_recall_and_the_size_under_churn_with_drift() {
    let table = Table::new(create_options(200, Metric::L2));
    let mut generator = Generator::new(200, 5);
    table.insert_vectors(&generator.generate_vectors(VECTOR_COUNT), 1000);
    for round in 0..300 {
        if round % 100 == 50 {
            generator = Generator::new(200, round);
        }
        let count = generator.rng.random_range(1..VECTOR_COUNT / 50);
        let deletes: Vec<SlotIndex> = table
            .list_live_nodes()
            .sample(&mut generator.rng, count)
            .copied()
            .collect();
        table.write_batch(&generator.generate_vectors(count), &deletes);
        if round % 30 == 0 {
            check_recall(
                &format!("round {round}"),
                &table,
                &generator.generate_vectors(QUERY_COUNT),
            );
        }
    }
    assert!(table.graph.get_counts().slot_count as usize <= VECTOR_COUNT * 115 / 100);
}

/// The deleted nodes stay in the graph, because no later batch sweeps them.
#[test]
fn search_past_a_region_of_dead_nodes_without_a_scan() {
    let mut generator = Generator::new(32, 9);
    let table = Table::new(create_options(32, Metric::L2));
    table.insert_vectors(&generator.generate_vectors(40_000), 2000);
    let queries = generator.generate_vectors(20);
    let live_nodes = table.list_live_nodes();
    let nearest =
        (queries.iter()).flat_map(|query| table.rank_exactly(query, &live_nodes)[..150].to_vec());
    let mut dead_nodes: Vec<_> = nearest.map(|neighbor| neighbor.node).collect();
    dead_nodes.sort_unstable();
    dead_nodes.dedup();
    table.write_batch(&[], &dead_nodes);
    assert!(table.measure_recall(&queries, EFFORT) >= 0.95);
    let mut scratch = SearchScratch::default();
    for vector in &queries {
        (table.graph).search(
            create_query(vector, 10, EFFORT),
            &table.vectors,
            &mut scratch,
        );
        let costs = scratch.get_costs();
        assert!(
            costs.expansion_count >= 150 && costs.distance_count > 0,
            "{costs:?}"
        );
    }
}

/// Each insert's beam holds only two groups.
#[test]
fn reach_the_recall_for_far_queries_among_groups_of_near_duplicates() {
    const DIMENSION: usize = 48;
    let mut generator = Generator::new(DIMENSION as u32, 12);
    let mut vectors = Vec::new();
    for _ in 0..800 {
        let center = generator.generate_noise(DIMENSION, 1.0);
        vectors.extend((0..50).map(|_| {
            let mut vector = generator.generate_noise(DIMENSION, 0.1);
            add_vector(&mut vector, &center);
            vector
        }));
    }
    let table = Table::new(create_options(DIMENSION as u32, Metric::L2));
    table.insert_vectors(&vectors, 1000);
    let queries = Vec::from_iter((0..200).map(|_| generator.generate_noise(DIMENSION, 1.0)));
    let recall = table.measure_recall(&queries, 512);
    assert!(recall >= 0.98, "recall is {recall}");
}
