//! Recall and work under an inner product, if some vectors are much longer than the others.

use crate::harness::{Generator, Table, Vector, create_options, create_query};
use rand::seq::SliceRandom;
use rayon::prelude::*;
use vecgraft_graph::{Graph, SearchMethod, SearchQuery, SearchScratch};
use vecgraft_model::{Metric, SlotIndex};

const DIMENSION: usize = 64;
const QUERY_COUNT: usize = 50;

fn set_norm(vector: &[f32], norm: f32) -> Vector {
    let factor = norm / vector.iter().map(|value| value * value).sum::<f32>().sqrt();
    vector.iter().map(|value| factor * value).collect()
}

fn add_vectors(left: &[f32], right: &[f32]) -> Vector {
    (left.iter().zip(right).map(|(left, right)| left + right)).collect()
}

fn create_table(vectors: &[Vector]) -> Table {
    let table = Table::new(create_options(DIMENSION as u32, Metric::InnerProduct));
    table.insert_vectors(vectors, 500);
    table
}

/// Checks the recall without and with a filter, and that few searches scan.
fn check_searches(label: &str, table: &Table, queries: &[Vector]) {
    let (graph, vectors) = (&table.graph, &table.vectors);
    for is_filtered in [false, true] {
        let is_match = |node: SlotIndex| !is_filtered || !node.0.is_multiple_of(10);
        let mut matches = table.list_live_nodes();
        matches.retain(|&node| is_match(node));
        let run_query = |vector: &Vector| {
            let query = SearchQuery {
                distance_margin: 0.26,
                ..create_query(vector, 10, 64)
            };
            let scratch = &mut SearchScratch::default();
            let max_distance = table.rank_exactly(vector, &matches)[9].distance;
            let hits = match is_filtered {
                true => {
                    graph.search_filtered(query, &mut { is_match }, usize::MAX, vectors, scratch)
                }
                false => Some(graph.search(query, vectors, scratch)),
            };
            let hit_count = hits?
                .iter()
                .filter(|hit| hit.distance <= max_distance)
                .count();
            (scratch.take_work().method < Some(SearchMethod::CodeScan)).then_some(hit_count)
        };
        let hit_counts: Vec<usize> = queries.par_iter().filter_map(run_query).collect();
        let scan_count = queries.len() - hit_counts.len();
        let recall = hit_counts.iter().sum::<usize>() as f64 / (10 * hit_counts.len()) as f64;
        assert!(
            recall >= 0.97 && scan_count <= queries.len() / 5,
            "{label}, is_filtered {is_filtered}: recall is {recall}, scan_count is {scan_count}"
        );
    }
}

/// Replaces the graph by one with the same links, whose only entry points are the uniform sample.
fn remove_norm_points(table: &mut Table) {
    // The version, the counts, the allocation cursor, an idle sweep, its parity, the training state
    // and the link check.
    type Prefix = (u8, [u32; 5], bool, (u32, u32, f32, u32), u8);
    let (header, mut rows) = (table.graph.export_header(), Vec::new());
    let ((prefix, entry_points), rest) =
        postcard::take_from_bytes::<(Prefix, Vec<u32>)>(&header).unwrap();
    assert!(entry_points.len() > 256);
    let mut header = postcard::to_extend(&(prefix, &entry_points[..256]), Vec::new()).unwrap();
    header.extend(rest);
    let slots = 0..table.graph.get_counts().slot_count;
    table.graph.export_rows(slots.clone(), &mut rows);
    table.graph = Graph::from_header(&table.options, &header).unwrap();
    table.graph.import_rows(slots, &rows).unwrap();
    table.graph.compute_codes(&table.vectors);
}

#[test]
fn find_small_groups_beside_many_groups_of_long_near_duplicates() {
    const LONG_GROUP_COUNT: usize = 30;
    let mut generator = Generator::new(DIMENSION as u32, 41);
    let centers = Vec::from_iter((0..330).map(|_| generator.generate_noise(DIMENSION, 1.0)));
    let mut generate_member = |group: usize, norm| {
        set_norm(
            &add_vectors(&centers[group], &generator.generate_noise(DIMENSION, 0.15)),
            norm,
        )
    };
    let mut vectors = Vec::from_iter((0..18_000).map(|index| match index < 12_000 {
        true => generate_member(index % LONG_GROUP_COUNT, 2.0),
        false => generate_member(LONG_GROUP_COUNT + index % 300, 1.0),
    }));
    let queries = Vec::from_iter((0..QUERY_COUNT).map(|index| {
        add_vectors(
            &generate_member(LONG_GROUP_COUNT + index, 4.0),
            &generate_member(index % LONG_GROUP_COUNT, 1.0),
        )
    }));
    vectors.shuffle(&mut generator.rng);
    check_searches("after the load", &create_table(&vectors), &queries);
}

#[test]
fn find_a_topic_with_a_dominant_element_after_deletes_and_an_upgrade() {
    let mut generator = Generator::new(DIMENSION as u32 - 1, 42);
    let centers = generator.generate_vectors(100);
    let mut generate_member = |topic: usize, element: f32| {
        let offset = set_norm(&generator.generate_vectors(1)[0], 0.5);
        let mut vector = set_norm(&add_vectors(&set_norm(&centers[topic], 1.0), &offset), 1.0);
        vector.push(element);
        vector
    };
    let mut vectors = Vec::from_iter((0..40_000).map(|index| match index % 40 {
        0 => generate_member(0, [300.0, 600.0, 10_000.0][index % 3]),
        _ => generate_member(1 + index % 99, 0.0),
    }));
    let queries = Vec::from_iter((0..QUERY_COUNT).map(|_| generate_member(0, 0.0)));
    let other_queries = Vec::from_iter((1..=QUERY_COUNT).map(|topic| generate_member(topic, 0.0)));
    vectors.shuffle(&mut generator.rng);
    let mut table = create_table(&vectors);
    assert!(table.graph.get_code_bytes() > 0);
    check_searches("after the load", &table, &queries);
    check_searches("other topics", &table, &other_queries);

    table.write_batch(&[], &table.list_live_nodes()[..2000]);
    check_searches("after deletes", &table, &queries);

    table.finish_pending_work();
    remove_norm_points(&mut table);
    table.finish_pending_work();
    check_searches("after an upgrade", &table, &queries);
}

#[test]
fn return_all_results_with_extreme_norms() {
    let mut generator = Generator::new(DIMENSION as u32, 43);
    let norms = [0.0, 1e-30, 1e-3, 1.0, 1.0, 1.0, 1e3, 1e25];
    let vectors = (generator
        .generate_vectors(3000)
        .into_iter()
        .zip(norms.iter().cycle()))
    .map(|(vector, &norm)| set_norm(&vector, norm));
    let vectors = Vec::from_iter(vectors);
    let table = create_table(&vectors);
    table.finish_pending_work();
    table.check_invariants();
    assert!(table.measure_recall(&vectors[..32], 64) >= 0.95);
}
