//! Recall for queries that lie between clusters.

use crate::harness::{Generator, Table, Vector, create_options, create_query};
use vecgraft_graph::{Graph, Neighbor, SearchQuery, SearchScratch};
use vecgraft_model::{Metric, SlotIndex};

const DIMENSION: usize = 32;

fn generate_centers(generator: &mut Generator, count: usize) -> Vec<Vector> {
    Vec::from_iter((0..count).map(|_| generator.generate_noise(DIMENSION, 1.0)))
}

/// Returns `count` vectors near each of `centers` in turn.
fn generate_members(
    generator: &mut Generator,
    centers: &[Vector],
    count: usize,
    deviation: f32,
) -> Vec<Vector> {
    let generate_member = |center: &Vector| {
        let noise = generator.generate_noise(DIMENSION, deviation);
        Vec::from_iter(center.iter().zip(noise).map(|(value, noise)| value + noise))
    };
    Vec::from_iter(centers.iter().cycle().take(count).map(generate_member))
}

fn search_with_default_effort(table: &Table, vector: &[f32]) -> Vec<Neighbor> {
    let query = SearchQuery {
        distance_margin: 0.26,
        ..create_query(vector, 10, 64)
    };
    let scratch = &mut SearchScratch::default();
    table.graph.search(query, &table.vectors, scratch).to_vec()
}

#[test]
fn find_an_isolated_vector_from_any_of_more_clusters_than_entry_points() {
    let mut generator = Generator::new(DIMENSION as u32, 31);
    let centers = generate_centers(&mut generator, 400);
    let table = Table::new(create_options(DIMENSION as u32, Metric::L2));
    table.insert_vectors(
        &generate_members(&mut generator, &centers, 24_000, 0.1),
        1000,
    );
    let isolated_vectors = generate_centers(&mut generator, 200);
    let isolated_nodes = table.insert_vectors(&isolated_vectors, 200);
    table.finish_pending_work();
    let is_found = |&index: &usize| {
        let pairs = isolated_vectors[index].iter().zip(&centers[index]);
        let query = Vec::from_iter(pairs.map(|(isolated, center)| 0.55 * isolated + 0.45 * center));
        let hits = search_with_default_effort(&table, &query);
        hits.iter().any(|hit| hit.node == isolated_nodes[index])
    };
    let found_count = (0..200).filter(is_found).count();
    assert!(found_count >= 180, "found_count is {found_count}");
}

#[test]
fn keep_the_links_between_clusters_when_half_of_them_are_deleted() {
    const CLUSTER_COUNT: usize = 60;
    let mut generator = Generator::new(DIMENSION as u32, 32);
    let centers = generate_centers(&mut generator, CLUSTER_COUNT);
    let mut table = Table::new(create_options(DIMENSION as u32, Metric::L2));
    let mut nodes = table.insert_vectors(
        &generate_members(&mut generator, &centers, 24_000, 0.7),
        1000,
    );
    let get_cluster = |node: SlotIndex| node.to_index() % CLUSTER_COUNT;
    nodes.retain(|&node| get_cluster(node) < CLUSTER_COUNT / 2);
    for deletes in nodes.chunks(1000) {
        table.write_batch(&[], deletes);
    }
    table.finish_pending_work();
    let live_nodes = table.list_live_nodes();
    let count_long_links = |graph: &Graph| -> usize {
        let count_links = |&node: &SlotIndex| {
            let targets = graph.list_linked_nodes(node);
            (targets.filter(|&target| get_cluster(target) != get_cluster(node))).count()
        };
        live_nodes.iter().map(count_links).sum()
    };
    let repaired_count = count_long_links(&table.graph);
    table.graph = Graph::build(&table.options, &live_nodes, &table.vectors);
    let built_count = count_long_links(&table.graph);
    let ratio = repaired_count as f64 / built_count as f64;
    assert!(ratio >= 0.7, "ratio is {ratio}");
}

#[test]
fn find_an_isolated_vector_when_several_clusters_share_the_beam() {
    let mut generator = Generator::new(DIMENSION as u32, 33);
    let centers = generate_centers(&mut generator, 400);
    let table = Table::new(create_options(DIMENSION as u32, Metric::L2));
    let members = generate_members(&mut generator, &centers, 24_000, 0.1);
    table.insert_vectors(&members, 1000);
    let isolated_vectors = generate_centers(&mut generator, 400);
    let isolated_nodes = table.insert_vectors(&isolated_vectors, 200);
    table.finish_pending_work();
    let is_missed = |&query_index: &usize| {
        let (index, center_offset) = (query_index % 400, query_index / 400);
        let pairs = (isolated_vectors[index].iter()).zip(&centers[(index + center_offset) % 400]);
        let query = Vec::from_iter(pairs.map(|(isolated, center)| 0.55 * isolated + 0.45 * center));
        let distance = table.rank_exactly(&query, &[isolated_nodes[index]])[0].distance;
        distance < search_with_default_effort(&table, &query)[0].distance
    };
    let miss_count = (0..4000).filter(is_missed).count();
    assert!(miss_count <= 2, "miss_count is {miss_count}");
}
