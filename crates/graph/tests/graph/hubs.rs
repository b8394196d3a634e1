//! Links and recall beside placeholders: vectors that are nearer to most others than those are to
//! each other.

use crate::harness::{Generator, Table, Vector, create_options, create_query};
use rand::RngExt;
use vecgraft_graph::{Graph, SearchQuery, SearchScratch};
use vecgraft_model::{Metric, SlotIndex};

const PRODUCT_COUNT: usize = 800;
const VECTOR_COUNT: usize = 12_000;
const QUERY_COUNT: usize = 100;

/// Returns whether the vector with an index is a placeholder.
type Pattern = fn(usize) -> bool;

/// Unit vectors near the centers of unrelated products, which lie in a cone around `axis`.
struct Catalog {
    generator: Generator,
    axis: Vector,
    centers: Vec<Vector>,
}

fn normalize_vector(vector: &[f32]) -> Vector {
    let norm = vector.iter().map(|value| value * value).sum::<f32>().sqrt();
    (vector.iter().map(|value| value / norm.max(1e-9))).collect()
}

fn add_noise(generator: &mut Generator, vector: &[f32], norm: f32) -> Vector {
    let noise = generator.generate_noise(vector.len(), norm / (vector.len() as f32).sqrt());
    (vector.iter().zip(noise).map(|(value, noise)| value + noise)).collect()
}

impl Catalog {
    fn new(dimension: usize, axis_norm: f32) -> Self {
        let mut generator = Generator::new(dimension as u32, 21);
        let axis = add_noise(&mut generator, &vec![0.0; dimension], axis_norm);
        let centers = (0..PRODUCT_COUNT).map(|_| add_noise(&mut generator, &axis, 1.0));
        Self {
            centers: centers.collect(),
            generator,
            axis,
        }
    }

    fn generate_listing(&mut self) -> Vector {
        let center = &self.centers[self.generator.rng.random_range(0..PRODUCT_COUNT)];
        normalize_vector(&add_noise(&mut self.generator, center, 0.4))
    }

    /// A placeholder is the axis, which may be zero, plus noise of `noise_norm`.
    fn create_table(&mut self, metric: Metric, noise_norm: f32, is_placeholder: Pattern) -> Table {
        let placeholder = normalize_vector(&self.axis);
        let vectors = Vec::from_iter((0..VECTOR_COUNT).map(|index| match is_placeholder(index) {
            true => add_noise(&mut self.generator, &placeholder, noise_norm),
            false => self.generate_listing(),
        }));
        let table = Table::new(create_options(self.axis.len() as u32, metric));
        table.insert_vectors(&vectors, 500);
        table.finish_pending_work();
        table
    }

    /// Checks the links among the listings, and the recall with and without the placeholders.
    fn check_table(&mut self, label: &str, table: &Table, is_placeholder: Pattern) {
        table.check_invariants();
        let is_listing = |node: &SlotIndex| !is_placeholder(node.to_index());
        let all_nodes = table.list_live_nodes();
        let listings = Vec::from_iter(all_nodes.iter().copied().filter(is_listing));
        let links = (listings.iter()).flat_map(|&node| table.graph.list_linked_nodes(node));
        let mean_degree = links.filter(is_listing).count() / listings.len();
        assert!(mean_degree >= 22, "{label}: mean_degree is {mean_degree}");

        let (mut hit_counts, mut scratch) = ([0; 2], SearchScratch::default());
        for _ in 0..QUERY_COUNT {
            let vector = self.generate_listing();
            let query = SearchQuery {
                distance_margin: 0.26,
                ..create_query(&vector, 10, 64)
            };
            let (graph, vectors) = (&table.graph, &table.vectors);
            let filter = &mut |node| is_listing(&node);
            let results = [
                graph.search(query, vectors, &mut scratch).to_vec(),
                (graph.search_filtered(query, filter, usize::MAX, vectors, &mut scratch))
                    .unwrap()
                    .to_vec(),
            ];
            for (index, nodes) in [&all_nodes, &listings].into_iter().enumerate() {
                let max_distance = table.rank_exactly(&vector, nodes)[9].distance;
                let hits = (results[index].iter()).filter(|hit| hit.distance <= max_distance);
                hit_counts[index] += hits.count();
            }
        }
        assert!(
            hit_counts
                .iter()
                .all(|&count| count >= QUERY_COUNT * 97 / 10),
            "{label}: hit_counts are {hit_counts:?}"
        );
    }
}

#[test]
fn keep_links_and_recall_beside_zero_vectors_in_any_order() {
    let patterns: [(_, Pattern); 4] = [
        ("few", |index| index % 600 == 0),
        ("throughout", |index| index % 8 == 0),
        ("first", |index| index < 2000),
        ("last", |index| index >= VECTOR_COUNT - 2000),
    ];
    for (label, is_placeholder) in patterns {
        let mut catalog = Catalog::new(128, 0.0);
        let table = catalog.create_table(Metric::L2, 0.0, is_placeholder);
        catalog.check_table(label, &table, is_placeholder);
    }
}

#[test]
fn keep_links_and_recall_beside_noisy_placeholders_under_each_metric_and_after_a_build() {
    // A vector of 24 dimensions has no code.
    for (metric, dimension, axis_norm, noise_norm) in [
        (Metric::L2, 128, 0.0, 0.4),
        (Metric::L2, 24, 0.0, 0.01),
        (Metric::Cosine, 128, 1.5, 0.02),
        (Metric::InnerProduct, 128, 1.5, 0.02),
    ] {
        let is_placeholder = |index| index % 8 == 0;
        let mut catalog = Catalog::new(dimension, axis_norm);
        let mut table = catalog.create_table(metric, noise_norm, is_placeholder);
        let label = format!("{metric:?} {dimension}");
        catalog.check_table(&label, &table, is_placeholder);
        if metric == Metric::Cosine {
            table.graph = Graph::build(&table.options, &table.list_live_nodes(), &table.vectors);
            catalog.check_table("built", &table, is_placeholder);
        }
    }
}

#[test]
fn return_each_of_a_few_late_placeholders_where_they_are_nearest() {
    let is_placeholder = |index| index >= VECTOR_COUNT - 2000 && index % 100 == 0;
    let mut catalog = Catalog::new(128, 0.0);
    let table = catalog.create_table(Metric::L2, 0.0, is_placeholder);
    for _ in 0..QUERY_COUNT {
        let vector = Vec::from_iter(catalog.generate_listing().iter().map(|value| 0.5 * value));
        let hits = table.search_neighbors(&vector, 20, 64);
        let count = (hits
            .iter()
            .filter(|hit| is_placeholder(hit.node.to_index())))
        .count();
        assert_eq!(count, 20);
    }
}

#[test]
fn find_a_product_beside_a_large_loose_cluster() {
    let mut catalog = Catalog::new(64, 0.0);
    let popular_center = normalize_vector(&catalog.centers[0]);
    let generate_vector = |index| match index % 4 {
        0 => normalize_vector(&add_noise(&mut catalog.generator, &popular_center, 0.5)),
        _ => catalog.generate_listing(),
    };
    let table = Table::new(create_options(64, Metric::Cosine));
    table.insert_vectors(&Vec::from_iter((0..VECTOR_COUNT).map(generate_vector)), 500);
    table.finish_pending_work();
    let (nodes, mut hit_count) = (table.list_live_nodes(), 0);
    for _ in 0..QUERY_COUNT {
        let pairs = catalog.generate_listing().into_iter().zip(&popular_center);
        let vector = Vec::from_iter(pairs.map(|(rare, popular)| 0.56 * rare + 0.44 * popular));
        let query = SearchQuery {
            distance_margin: 0.26,
            ..create_query(&vector, 10, 64)
        };
        let scratch = &mut SearchScratch::default();
        let max_distance = table.rank_exactly(&vector, &nodes)[9].distance;
        let hits = table.graph.search(query, &table.vectors, scratch).iter();
        hit_count += hits.filter(|hit| hit.distance <= max_distance).count();
    }
    assert!(
        hit_count >= QUERY_COUNT * 97 / 10,
        "hit_count is {hit_count}"
    );
}

#[test]
fn keep_links_and_recall_after_the_placeholders_are_deleted() {
    let is_placeholder = |index| index % 8 == 0;
    let mut catalog = Catalog::new(128, 0.0);
    let table = catalog.create_table(Metric::L2, 0.0, is_placeholder);
    let placeholders = (0..VECTOR_COUNT as u32).step_by(8).map(SlotIndex);
    table.write_batch(&[], &Vec::from_iter(placeholders));
    catalog.check_table("before the repair", &table, is_placeholder);
    table.finish_pending_work();
    catalog.check_table("after the repair", &table, is_placeholder);
}

#[test]
fn link_the_rows_again_that_an_earlier_release_emptied() {
    let is_placeholder = |index| index % 8 == 0;
    let mut catalog = Catalog::new(128, 0.0);
    let mut table = catalog.create_table(Metric::L2, 0.0, is_placeholder);
    let (mut header, mut rows) = (table.graph.export_header(), Vec::new());
    // The version, the counts, the allocation cursor, an idle sweep, its parity and the training state.
    type Prefix = (u8, [u32; 5], bool, (u32, u32, f32, u32));
    let rest_length = postcard::take_from_bytes::<Prefix>(&header)
        .unwrap()
        .1
        .len();
    let link_check_offset = header.len() - rest_length;
    header[link_check_offset] = 0;
    let slots = 0..VECTOR_COUNT as u32;
    table.graph.export_rows(slots.clone(), &mut rows);
    let row_bytes = table.graph.get_max_link_count() * size_of::<u32>();
    for row in rows.chunks_mut(row_bytes).take(VECTOR_COUNT).skip(1) {
        // The ring link stays, and one link to node 0, which is a placeholder.
        row[4..].fill(0);
        row[4] = 1;
    }
    table.graph = Graph::from_header(&table.options, &header).unwrap();
    table.graph.import_rows(slots, &rows).unwrap();
    table.graph.compute_codes(&table.vectors);
    // The ground truth of a calibration must not depend on these links, even among ties.
    for vector in [catalog.generate_listing(), catalog.axis.clone()] {
        let (query, scratch) = (create_query(&vector, 10, 64), &mut SearchScratch::default());
        let expected = table.rank_exactly(&vector, &table.list_live_nodes());
        let actual = (table.graph).scan_all_nodes(query, &table.vectors, scratch, || {});
        assert_eq!(actual, &expected[..10]);
    }
    table.finish_pending_work();
    catalog.check_table("repaired", &table, is_placeholder);
}

#[test]
fn keep_the_recall_of_inner_products_when_most_entry_points_are_placeholders() {
    const PLACEHOLDER_COUNT: usize = 36_000;
    let mut generator = Generator::new(64, 23);
    let axis = normalize_vector(&generator.generate_noise(64, 1.0));
    let mut generate_vector =
        |noise_norm| normalize_vector(&add_noise(&mut generator, &axis, noise_norm));
    let table = Table::new(create_options(64, Metric::InnerProduct));
    for (count, noise_norm) in [(PLACEHOLDER_COUNT, 0.02), (4000, 5.0)] {
        let vectors = Vec::from_iter((0..count).map(|_| generate_vector(noise_norm)));
        table.insert_vectors(&vectors, 1000);
    }
    table.finish_pending_work();
    let (nodes, scratch) = (table.list_live_nodes(), &mut SearchScratch::default());
    let mut hit_count = 0;
    for _ in 0..QUERY_COUNT {
        let vector = generate_vector(5.0);
        let query = SearchQuery {
            distance_margin: 0.26,
            ..create_query(&vector, 10, 32)
        };
        let max_distance = table.rank_exactly(&vector, &nodes)[9].distance;
        let hits = table.graph.search(query, &table.vectors, scratch).iter();
        hit_count += hits.filter(|hit| hit.distance <= max_distance).count();
    }
    assert!(
        hit_count >= QUERY_COUNT * 98 / 10,
        "hit_count is {hit_count}"
    );
}

#[test]
fn read_few_vectors_when_the_results_are_among_thousands_of_equal_ones() {
    let mut catalog = Catalog::new(128, 0.0);
    let table = catalog.create_table(Metric::L2, 0.0, |index| index % 3 == 0);
    let vector = Vec::from_iter(catalog.generate_listing().iter().map(|value| 0.3 * value));
    let query = SearchQuery {
        distance_margin: 0.26,
        ..create_query(&vector, 10, 64)
    };
    let scratch = &mut SearchScratch::default();
    let hits = table.graph.search(query, &table.vectors, scratch);
    assert!(hits.len() == 10 && hits.iter().all(|hit| hit.node.0 % 3 == 0));
    let vector_count = scratch.get_costs().vector_count;
    assert!(vector_count <= 500, "vector_count is {vector_count}");
}
