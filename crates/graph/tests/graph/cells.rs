//! Cell searches while a graph grows, drifts and is copied.

use crate::harness::{Generator, Table, Vector, create_options, create_query};
use rand::RngExt;
use std::collections::BTreeSet;
use std::sync::Arc;
use vecgraft_graph::{
    CellMembers, FilterSize, Graph, HistoryBytes, MatchSource, Neighbor, NodeFilter, PinnedGraph,
    SearchQuery, SearchScratch,
};
use vecgraft_model::{Metric, SlotIndex};

const DIMENSION: usize = 64;
const NODE_COUNT: usize = 40_000;
const CLUSTER_COUNT: usize = 50;
const RESULT_COUNT: usize = 10;

pub struct Source<'a> {
    /// Sorted.
    pub matches: &'a [SlotIndex],
    /// Without them a search lists the matches once it has measured enough other nodes.
    pub has_sketches: bool,
}

impl NodeFilter for Source<'_> {
    fn retain_nodes(&mut self, nodes: &mut Vec<SlotIndex>) {
        nodes.retain(|node| self.matches.binary_search(node).is_ok());
    }
}

impl MatchSource for Source<'_> {
    fn select_entries(&mut self, members: &CellMembers, pages: &[u32], masks: &mut [u64]) {
        for (&page, mask) in pages.iter().zip(masks).filter(|_| self.has_sketches) {
            let is_match = |&index: &usize| {
                (members.find_node(page as usize * 64 + index))
                    .is_some_and(|node| self.matches.binary_search(&SlotIndex(node)).is_ok())
            };
            *mask = (0..64).filter(is_match).map(|index| 1 << index).sum();
        }
    }

    fn append_changed_matches(&mut self, _: usize, _: &mut Vec<u32>) {}

    fn visit_matches(&mut self, visit: &mut dyn FnMut(&[SlotIndex])) {
        visit(self.matches);
    }

    fn has_failed(&self) -> bool {
        false
    }
}

/// Returns the results, and the number of codes that the search has measured.
fn search_cells(
    table: &Table,
    pinned: Option<&PinnedGraph>,
    vector: &[f32],
    mut source: Source,
) -> (Vec<Neighbor>, usize) {
    let match_count = source.matches.len() as f64;
    let size = &FilterSize {
        match_count,
        listed_count: 0.0,
        selected_count: match_count,
        check_count: 1,
    };
    let query = SearchQuery {
        pinned,
        distance_margin: 0.26,
        ..create_query(vector, RESULT_COUNT, 64)
    };
    let (graph, scratch) = (
        pinned.map_or(&table.graph, |pinned| pinned.get_graph()),
        &mut SearchScratch::default(),
    );
    let found = graph
        .search_cells(query, &mut source, size, &table.vectors, scratch)
        .map(<[_]>::to_vec);
    let found = found.unwrap_or_else(|| {
        graph
            .scan(query, source.matches, &table.vectors, scratch)
            .to_vec()
    });
    (found, scratch.take_work().code_count)
}

/// Checks the recall among every third live node, that sketches change no result, and that a search
/// ends early. Returns the mean codes that a search measures among those nodes, and among all.
#[track_caller]
fn check_searches(table: &Table, queries: &[Vector]) -> [usize; 2] {
    let live_nodes = &table.list_live_nodes();
    let matches = &Vec::from_iter(live_nodes.iter().copied().step_by(3));
    let (mut found_count, mut code_counts) = (0, [0; 2]);
    for vector in queries {
        let expected = &table.rank_exactly(vector, matches)[..RESULT_COUNT];
        let [(found, code_count), (listed, _)] = [true, false].map(|has_sketches| {
            search_cells(
                table,
                None,
                vector,
                Source {
                    matches,
                    has_sketches,
                },
            )
        });
        assert_eq!(found, listed);
        found_count += expected.iter().filter(|hit| found.contains(hit)).count();
        let source = Source {
            matches: live_nodes,
            has_sketches: false,
        };
        code_counts[0] += code_count / queries.len();
        code_counts[1] += search_cells(table, None, vector, source).1 / queries.len();
    }
    let recall = found_count as f64 / (RESULT_COUNT * queries.len()) as f64;
    assert!(
        recall >= 0.98
            && code_counts[0] < live_nodes.len() / 2
            && code_counts[1] < live_nodes.len(),
        "recall is {recall}, and code_counts are {code_counts:?} for {} matches and {} nodes",
        matches.len(),
        live_nodes.len()
    );
    code_counts
}

/// Returns the nearest 10 nodes by a scan of all cells, the candidates within the distance of the last, and
/// the number of codes that the former has read.
fn scan_cells(
    table: &Table,
    graph: &Graph,
    pinned: Option<&PinnedGraph>,
    vector: &[f32],
) -> (Vec<Neighbor>, Vec<SlotIndex>, usize) {
    let query = SearchQuery {
        pinned,
        ..create_query(vector, RESULT_COUNT, 64)
    };
    let scratch = &mut SearchScratch::default();
    let found = (graph
        .scan_cells(query, None, &table.vectors, scratch)
        .unwrap())
    .to_vec();
    let (radius, code_count) = (
        found[RESULT_COUNT - 1].distance,
        scratch.take_work().code_count,
    );
    let candidates = graph.list_cell_range_candidates(query, radius, scratch);
    (found, candidates.unwrap(), code_count)
}

/// Checks that scans of all cells miss almost nothing and read few codes, and that a copy of the graph gives
/// the same results before and after it has encoded its short codes.
#[track_caller]
fn check_scans(table: &Table, queries: &[Vector]) {
    let (live_nodes, copy) = (&table.list_live_nodes(), &copy_graph(table, true));
    copy.load_cell_members().unwrap();
    let scan_graph = |graph| {
        let mut results = (Vec::new(), 0);
        for vector in queries {
            let (found, candidates, code_count) = scan_cells(table, graph, None, vector);
            results.0.push((found, candidates));
            results.1 += code_count / queries.len();
        }
        results
    };
    let ((results, code_count), unencoded) = (scan_graph(&table.graph), scan_graph(copy));
    copy.load_short_codes();
    let encoded = scan_graph(copy);
    assert!(results == unencoded.0 && results == encoded.0);
    let code_counts = [code_count, encoded.1, unencoded.1];
    assert!(
        code_count.max(encoded.1) < live_nodes.len() * 2 / 3 && unencoded.1 > live_nodes.len(),
        "code_counts are {code_counts:?} for {} nodes",
        live_nodes.len()
    );
    let mut missed_counts = [0; 2];
    for (vector, (found, candidates)) in queries.iter().zip(results) {
        for hit in &table.rank_exactly(vector, live_nodes)[..RESULT_COUNT] {
            missed_counts[0] += usize::from(!found.contains(hit));
            missed_counts[1] += usize::from(!candidates.contains(&hit.node));
        }
    }
    assert!(
        missed_counts.iter().all(|&count| count <= 2),
        "missed_counts are {missed_counts:?}"
    );
}

struct Clusters {
    generator: Generator,
    centers: Vec<Vector>,
}

impl Clusters {
    fn new(seed: u64, offset: f32) -> Self {
        let mut generator = Generator::new(DIMENSION as u32, seed);
        let mut centers =
            Vec::from_iter((0..CLUSTER_COUNT).map(|_| generator.generate_noise(DIMENSION, 1.0)));
        centers
            .iter_mut()
            .flatten()
            .for_each(|value| *value += offset);
        Self { generator, centers }
    }

    fn generate_vectors(&mut self, count: usize) -> Vec<Vector> {
        let mut vectors = self.generator.generate_vectors(count);
        for vector in &mut vectors {
            let center = &self.centers[self.generator.rng.random_range(0..self.centers.len())];
            (vector.iter_mut().zip(center)).for_each(|(value, center)| *value += center);
        }
        vectors
    }

    fn build_table(&mut self, metric: Metric) -> Table {
        let table = Table::new(create_options(DIMENSION as u32, metric));
        table.insert_vectors(&self.generate_vectors(NODE_COUNT), 2000);
        table.finish_pending_work();
        table
    }
}

/// Without `has_cells` it copies what format version 2 stores.
fn copy_graph(table: &Table, has_cells: bool) -> Graph {
    let (mut header, mut rows) = (table.graph.export_header(), Vec::new());
    let slots = 0..table.graph.get_counts().slot_count;
    table.graph.export_rows(slots.clone(), &mut rows);
    if !has_cells {
        header[0] = 2;
        rows.truncate(rows.len() - slots.len() * size_of::<u16>());
    }
    let graph = Graph::from_header(&table.options, &header).unwrap();
    graph.import_rows(slots, &rows).unwrap();
    graph.compute_codes(&table.vectors);
    graph.verify().unwrap();
    assert_eq!(graph.get_digest() == table.graph.get_digest(), has_cells);
    graph
}

#[test]
fn keep_recall_through_an_upgrade_and_a_change_of_the_quantizer() {
    let mut clusters = Clusters::new(1, 0.0);
    let mut table = clusters.build_table(Metric::L2);
    let queries = clusters.generate_vectors(30);
    check_searches(&table, &queries);

    table.graph = copy_graph(&table, false);
    assert!(table.graph.has_pending_work());
    table.finish_pending_work();
    check_searches(&table, &queries);

    let get_quantizer_hash = || table.graph.list_code_sections()[0].unwrap().quantizer_hash;
    let (old_hash, mut new_clusters) = (get_quantizer_hash(), Clusters::new(2, 3.0));
    for deletes in table.list_live_nodes().chunks(2000) {
        table.write_batch(&new_clusters.generate_vectors(deletes.len()), deletes);
    }
    table.finish_pending_work();
    assert_ne!(get_quantizer_hash(), old_hash);
    let queries = new_clusters.generate_vectors(30);
    check_searches(&table, &queries);
    check_scans(&table, &queries);
}

#[test]
fn find_isolated_matches_and_keep_the_results_of_a_pinned_version() {
    let mut clusters = Clusters::new(3, 0.0);
    let table = clusters.build_table(Metric::InnerProduct);
    let isolated_vectors = Clusters::new(4, 0.5).generate_vectors(20);
    let isolated_nodes = table.insert_vectors(&isolated_vectors, 1);
    let matches = &table.list_live_nodes();
    let search_vector = |pinned, vector: &Vector| {
        search_cells(
            &table,
            pinned,
            vector,
            Source {
                matches,
                has_sketches: true,
            },
        )
        .0
    };
    for (vector, node) in isolated_vectors.iter().zip(isolated_nodes) {
        assert!(
            search_vector(None, vector)
                .iter()
                .any(|hit| hit.node == node)
        );
    }

    let queries = clusters.generate_vectors(30);
    check_searches(&table, &queries);
    let expected = Vec::from_iter(queries.iter().map(|vector| search_vector(None, vector)));
    let replica = Arc::new(copy_graph(&table, true));
    replica.load_short_codes();
    let scan_replica = |pinned| {
        let results = (queries.iter()).map(|vector| scan_cells(&table, &replica, pinned, vector));
        Vec::from_iter(results.map(|(found, candidates, _)| (found, candidates)))
    };
    let expected_scans = scan_replica(None);
    let pinned = &PinnedGraph::new(replica.clone());
    // These deletes start no sweep, so no slot is reused.
    for deletes in matches[..400].chunks(50) {
        let record = table.write_batch(&clusters.generate_vectors(2000), deletes);
        (record.inserts.iter()).for_each(|(node, vector)| replica.set_code(*node, vector));
        (replica.apply_unpublished(&[&record.delta], &table.vectors, &HistoryBytes::default()))
            .unwrap();
        replica.publish_version();
    }
    let actual = queries
        .iter()
        .map(|vector| search_vector(Some(pinned), vector));
    assert_eq!(Vec::from_iter(actual), expected);
    assert_eq!(scan_replica(Some(pinned)), expected_scans);
    check_scans(&table, &queries);
}

/// The nearest 280 matches, which must become stable, lie in the query's cluster.
#[test]
fn measure_fewer_codes_than_a_scan_among_separate_clusters() {
    let mut clusters = Clusters::new(5, 0.0);
    (clusters.centers.iter_mut().flatten()).for_each(|value| *value *= 2.0);
    clusters.centers.truncate(CLUSTER_COUNT / 2);
    // The first refresh of the cells takes more nodes on more threads.
    let pool = rayon::ThreadPoolBuilder::new().num_threads(32).build();
    let table = pool.unwrap().install(|| clusters.build_table(Metric::L2));
    let queries = clusters.generate_vectors(30);
    check_scans(&table, &queries);
    let code_counts = check_searches(&table, &queries);
    assert!(
        code_counts[0] < NODE_COUNT / 3 && code_counts[1] < NODE_COUNT / 2,
        "code_counts are {code_counts:?}"
    );
}

/// An estimate takes the parts outside the basis to be parallel, so it says little about such a query.
#[test]
fn refute_a_scan_of_all_cells_whose_codes_cannot_rank_the_query() {
    const WIDE_DIMENSION: usize = 256;
    let mut clusters = Clusters::new(6, 0.0);
    let mut vectors = clusters.generate_vectors(NODE_COUNT);
    let mut widen_vector = |vector: &mut Vector, scale| {
        vector.extend((clusters.generator).generate_noise(WIDE_DIMENSION - DIMENSION, scale));
    };
    vectors
        .iter_mut()
        .for_each(|vector| widen_vector(vector, 0.1));
    let mut queries = vectors[..20].to_vec();
    for vector in &mut queries {
        vector.truncate(DIMENSION);
        vector.iter_mut().for_each(|value| *value *= 0.02);
        widen_vector(vector, 1.0);
    }
    let table = Table::new(create_options(WIDE_DIMENSION as u32, Metric::InnerProduct));
    table.insert_vectors(&vectors, 2000);
    table.finish_pending_work();
    let (live_nodes, scratch) = (&table.list_live_nodes(), &mut SearchScratch::default());
    let mut refuted_count = 0;
    for vector in &queries {
        let query = create_query(vector, 100, 64);
        match table.graph.scan_cells(query, None, &table.vectors, scratch) {
            Some(found) => assert_eq!(found, &table.rank_exactly(vector, live_nodes)[..100]),
            None => refuted_count += 1,
        }
    }
    assert!(refuted_count > 0);
}

#[test]
fn compact_the_pages_of_cells_and_keep_the_results_of_a_pinned_version() {
    let mut clusters = Clusters::new(7, 0.0);
    let table = clusters.build_table(Metric::L2);
    let (replica, queries) = (
        Arc::new(copy_graph(&table, true)),
        clusters.generate_vectors(30),
    );
    replica.load_short_codes();
    let write_batch = |deletes: &[SlotIndex]| {
        let record = table.write_batch(&[], deletes);
        (replica.apply_unpublished(&[&record.delta], &table.vectors, &HistoryBytes::default()))
            .unwrap();
        replica.publish_version();
    };
    let members = replica.get_cell_members().unwrap();
    let list_entries = |nodes: &[SlotIndex]| {
        Vec::from_iter(nodes.iter().map(|node| members.find_entry(node.0).unwrap()))
    };
    let count_pages = |entries: Vec<usize>| {
        BTreeSet::from_iter(entries.into_iter().map(|entry| entry / 64)).len()
    };
    let (kept_nodes, deleted_nodes): (Vec<_>, Vec<_>) =
        (table.list_live_nodes().into_iter()).partition(|node| node.0 % 5 < 3);
    let (kept_nodes, later_deletes) = kept_nodes.split_at(kept_nodes.len() - 8);
    let old_page_count = count_pages(list_entries(kept_nodes));
    write_batch(&deleted_nodes);
    let scan_replica = |pinned| {
        let results = (queries.iter()).map(|vector| scan_cells(&table, &replica, pinned, vector));
        Vec::from_iter(results.map(|(found, candidates, _)| (found, candidates)))
    };
    let (pinned, expected) = (&PinnedGraph::new(replica.clone()), scan_replica(None));
    later_deletes.chunks(1).for_each(write_batch);
    let page_count = count_pages(list_entries(kept_nodes));
    assert!(
        page_count < old_page_count * 5 / 6,
        "page_count is {page_count}, and old_page_count {old_page_count}"
    );
    assert_eq!(scan_replica(Some(pinned)), expected);
    check_scans(&table, &queries);
}
