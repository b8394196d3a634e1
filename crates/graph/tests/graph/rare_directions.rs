//! Neighbors that share only a rare direction with the query, like the products of a small brand.

use crate::cells::Source;
use crate::harness::{Generator, Table, Vector, create_options, create_query};
use rand::RngExt;
use rayon::prelude::*;
use vecgraft_graph::{
    Escalation, FilterSize, SearchGoal, SearchMethod, SearchQuery, SearchScratch,
};
use vecgraft_model::{Metric, SlotIndex};

const DIMENSION: usize = 96;
const NODE_COUNT: usize = 60_000;
const CATEGORY_COUNT: usize = 60;
/// A tenth of the products have a brand, so each has about 12.
const BRAND_COUNT: usize = 500;
const QUERY_COUNT: usize = 60;

fn add_scaled(left: &[f32], weight: f32, right: &[f32]) -> Vector {
    let sum = Vec::from_iter((left.iter().zip(right)).map(|(left, right)| left + weight * right));
    let norm = sum.iter().map(|value| value * value).sum::<f32>().sqrt();
    Vec::from_iter(sum.iter().map(|value| value / norm))
}

struct Catalog {
    generator: Generator,
    centers: Vec<Vector>,
    brands: Vec<Vector>,
}

impl Catalog {
    fn new(brand_count: usize) -> Self {
        let mut generator = Generator::new(DIMENSION as u32, 1);
        let mut generate_directions = |count| {
            let deviation = (DIMENSION as f32).sqrt().recip();
            Vec::from_iter((0..count).map(|_| generator.generate_noise(DIMENSION, deviation)))
        };
        let (centers, brands) = (
            generate_directions(CATEGORY_COUNT),
            generate_directions(brand_count),
        );
        Self {
            generator,
            centers,
            brands,
        }
    }

    /// The product with `number` is in the category `number % CATEGORY_COUNT`.
    fn generate_product(&mut self, number: usize, brand_probability: f64) -> Vector {
        let attributes = &self.generator.generate_vectors(1)[0];
        let product = add_scaled(&self.centers[number % CATEGORY_COUNT], 0.06, attributes);
        let brand = &self.brands[self.generator.rng.random_range(0..self.brands.len())];
        match self.generator.rng.random_bool(brand_probability) {
            true => add_scaled(&product, 0.9, brand),
            false => product,
        }
    }

    fn generate_products(&mut self, count: usize, brand_probability: f64) -> Vec<Vector> {
        Vec::from_iter((0..count).map(|number| self.generate_product(number, brand_probability)))
    }
}

/// Returns the recall, and the fraction of the searches that scan, or without `checks_hits` of those whose
/// hits demand a scan at any size of the index. With `excludes_category`, the query
/// with each number rejects the category of the product with that number.
fn measure_searches(
    table: &Table,
    queries: &[Vector],
    excludes_category: bool,
    checks_hits: bool,
) -> (f64, f64) {
    let search_vector = |(number, vector): (usize, &Vector)| {
        let mut matches = table.list_live_nodes();
        matches.retain(|node: &SlotIndex| {
            !excludes_category || node.to_index() % CATEGORY_COUNT != number % CATEGORY_COUNT
        });
        // These budgets are as small beside a scan as the default ones in an index of 400,000 vectors.
        let query = SearchQuery {
            distance_margin: 0.26,
            budget: 512,
            escalation_budget: 512,
            checks_hits,
            ..create_query(vector, 10, 32)
        };
        let (graph, scratch) = (&table.graph, &mut SearchScratch::default());
        let found = if excludes_category {
            let match_count = matches.len() as f64;
            let size = &FilterSize {
                match_count,
                listed_count: match_count,
                selected_count: match_count,
                check_count: 1,
            };
            let source = &mut Source {
                matches: &matches,
                has_sketches: false,
            };
            (graph.search_matches(query, source, size, &table.vectors, scratch))
                .map(Vec::from)
                .unwrap_or_else(|| {
                    graph
                        .scan(query, &matches, &table.vectors, scratch)
                        .to_vec()
                })
        } else {
            graph.search(query, &table.vectors, scratch).to_vec()
        };
        let expected = &table.rank_exactly(vector, &matches)[..10];
        let found_count = expected.iter().filter(|hit| found.contains(hit)).count();
        let has_scanned = match (checks_hits, excludes_category) {
            (false, true) => {
                let goal = SearchGoal::OtherClusters;
                graph.judge_hits(query, &found, goal, &table.vectors, scratch) == Escalation::Scan
            }
            _ => scratch.take_work().method >= Some(SearchMethod::CodeScan),
        };
        (found_count as f64 / 10.0, f64::from(has_scanned))
    };
    let results: Vec<_> = queries.par_iter().enumerate().map(search_vector).collect();
    let (recalls, scans): (Vec<f64>, Vec<f64>) = results.into_iter().unzip();
    let compute_mean = |values: Vec<f64>| values.iter().sum::<f64>() / values.len() as f64;
    (compute_mean(recalls), compute_mean(scans))
}

fn check_catalog(metric: Metric, query_norm: f32) {
    let (mut catalog, table) = (
        Catalog::new(BRAND_COUNT),
        Table::new(create_options(DIMENSION as u32, metric)),
    );
    table.insert_vectors(&catalog.generate_products(NODE_COUNT, 0.1), 2000);
    table.finish_pending_work();
    let cases = [
        ("brands", catalog.brands[..QUERY_COUNT].to_vec(), false),
        (
            "brand products",
            catalog.generate_products(QUERY_COUNT, 1.0),
            true,
        ),
        (
            "products",
            catalog.generate_products(QUERY_COUNT, 0.0),
            false,
        ),
        (
            "products",
            catalog.generate_products(QUERY_COUNT, 0.0),
            true,
        ),
    ];
    for (name, mut queries, excludes_category) in cases {
        (queries.iter_mut().flatten()).for_each(|value| *value *= query_norm);
        let [
            (unchecked_recall, demanded_fraction),
            (recall, scan_fraction),
        ] = [false, true]
            .map(|checks_hits| measure_searches(&table, &queries, excludes_category, checks_hits));
        let is_expected = match name {
            // In an index this small, a scan is cheaper than a wider cell search.
            "products" if excludes_category => demanded_fraction <= 0.2 && scan_fraction <= 0.6,
            "products" => scan_fraction <= 0.05,
            "brands" => unchecked_recall < 0.8,
            // In an index this small, a cell search reads enough to find most of them.
            _ => scan_fraction >= 0.9,
        };
        assert!(
            recall >= 0.97 && is_expected,
            "{name} with excludes_category {excludes_category}: recall is {recall}, unchecked_recall \
             {unchecked_recall}, demanded_fraction {demanded_fraction} and scan_fraction {scan_fraction}"
        );
    }
}

#[test]
fn scan_for_the_products_of_a_brand_but_not_for_ordinary_queries() {
    check_catalog(Metric::Cosine, 1.0);
}

#[test]
fn judge_hits_under_an_inner_product_whatever_the_norm_of_the_query() {
    check_catalog(Metric::InnerProduct, 7.0);
}

/// No such query is an outlier, and a search that meets no product of its brand sees no isolated hit.
#[test]
fn scan_other_categories_if_every_product_has_a_brand() {
    let mut catalog = Catalog::new(10 * BRAND_COUNT);
    let table = Table::new(create_options(DIMENSION as u32, Metric::Cosine));
    table.insert_vectors(&catalog.generate_products(NODE_COUNT, 1.0), 2000);
    table.finish_pending_work();
    let queries = catalog.generate_products(QUERY_COUNT, 1.0);
    let (recall, scan_fraction) = measure_searches(&table, &queries, true, true);
    assert!(
        recall >= 0.97 && scan_fraction >= 0.8,
        "recall is {recall}, and scan_fraction {scan_fraction}"
    );
}
