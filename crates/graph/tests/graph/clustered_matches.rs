//! The method of a filtered search whose query is about as near to many clusters.

use crate::cells::Source;
use crate::harness::{Generator, Table, Vector, create_options, create_query};
use vecgraft_graph::{FilterSize, SearchMethod, SearchQuery, SearchScratch, TraversalLimits};
use vecgraft_model::{Metric, SlotIndex};

const DIMENSION: usize = 32;
const NODE_COUNT: usize = 100_000;
const CLUSTER_COUNT: usize = 100;
const QUERY_COUNT: usize = 200;

struct Clusters {
    table: Table,
    /// The cluster of a node is its index modulo `CLUSTER_COUNT`.
    nodes: Vec<SlotIndex>,
    centers: Vec<Vector>,
    queries: Vec<Vector>,
}

impl Clusters {
    fn new() -> Self {
        let mut generator = Generator::new(DIMENSION as u32, 1);
        let centers =
            Vec::from_iter((0..CLUSTER_COUNT).map(|_| generator.generate_noise(DIMENSION, 1.0)));
        let vectors = Vec::from_iter(centers.iter().cycle().take(NODE_COUNT).map(|center| {
            let offsets = generator.generate_noise(DIMENSION, 1.2).into_iter();
            Vec::from_iter(offsets.zip(center).map(|(offset, value)| offset + value))
        }));
        let table = Table::new(create_options(DIMENSION as u32, Metric::L2));
        let nodes = table.insert_vectors(&vectors, 2000);
        table.finish_pending_work();
        let queries = (0..QUERY_COUNT).map(|_| generator.generate_noise(DIMENSION, 0.5));
        Self {
            table,
            nodes,
            centers,
            queries: queries.collect(),
        }
    }

    fn select_nodes(&self, is_match: impl Fn(usize) -> bool) -> Vec<SlotIndex> {
        let indexes = (0..NODE_COUNT).filter(|&index| is_match(index));
        let mut matches = Vec::from_iter(indexes.map(|index| self.nodes[index]));
        matches.sort_unstable();
        matches
    }

    /// Returns the traversals among the sorted `matches` that were not abandoned. Their wide margin makes them hard.
    fn count_traversals(&self, matches: &[SlotIndex], selectivity: Option<f64>) -> usize {
        let (table, scratch) = (&self.table, &mut SearchScratch::default());
        let is_completed = |vector: &&Vector| {
            let query = SearchQuery {
                distance_margin: 0.5,
                checks_hits: true,
                ..create_query(vector, 10, 64)
            };
            let limits = TraversalLimits {
                max_distance_count: usize::MAX,
                max_result_rank: 100,
                selectivity,
            };
            let filter = &mut |node| matches.binary_search(&node).is_ok();
            ((table.graph).search_filtered(query, filter, limits, &table.vectors, scratch))
                .is_some()
        };
        self.queries.iter().filter(is_completed).count()
    }
}

#[test]
fn abandon_a_hard_traversal_only_if_its_filter_depends_on_the_clusters() {
    let clusters = Clusters::new();
    let [dependent, independent] = [1, CLUSTER_COUNT].map(|run_length| {
        let matches = clusters.select_nodes(|index| (index / run_length).is_multiple_of(5));
        [None, Some(0.2)].map(|selectivity| clusters.count_traversals(&matches, selectivity))
    });
    assert!(
        5 * dependent[1] < 4 * dependent[0] && 10 * independent[1] > 9 * independent[0],
        "dependent is {dependent:?}, and independent is {independent:?}"
    );
}

/// At this effort, version 0.4.0 completes a traversal where this version reads the cells.
#[test]
fn choose_the_method_of_the_former_version_for_a_probe() {
    let clusters = Clusters::new();
    let (table, vector) = (&clusters.table, &clusters.centers[0]);
    let matches = &clusters.select_nodes(|index| index / CLUSTER_COUNT % 5 < 3);
    let match_count = matches.len() as f64;
    let size = &FilterSize {
        match_count,
        listed_count: match_count,
        selected_count: match_count,
        check_count: 1,
    };
    let methods = [false, true].map(|uses_former_costs| {
        let query = SearchQuery {
            distance_margin: 0.36,
            uses_former_costs,
            ..create_query(vector, 10, 208)
        };
        let source = &mut Source {
            matches,
            has_sketches: true,
        };
        let scratch = &mut SearchScratch::default();
        (table.graph).search_matches(query, source, size, &table.vectors, scratch);
        scratch.take_work().method
    });
    assert_ne!(methods[0], Some(SearchMethod::CodeTraversal));
    assert_eq!(methods[1], Some(SearchMethod::CodeTraversal));
}
