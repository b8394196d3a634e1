//! Cases with one right answer: deletes, equal vectors, filters, scans and invalid requests.

use crate::harness::{Generator, Table, Vector, create_options, create_query};
use vecgraft_graph::{GraphError, PlanRequest, SearchQuery, SearchScratch};
use vecgraft_model::{Metric, SlotIndex, VectorAlgorithm, VectorOptions};

const BATCH_SIZES: [usize; 3] = [1, 37, 4096];

fn generate_line() -> Vec<Vector> {
    (1..=1000)
        .map(|position| vec![position as f32, 0.0])
        .collect()
}

fn create_plane_table() -> Table {
    Table::new(create_options(2, Metric::L2))
}

#[test]
fn return_live_nodes_when_dead_ones_surround_the_query() {
    for batch_size in BATCH_SIZES {
        let table = create_plane_table();
        let nodes = table.insert_vectors(&generate_line(), batch_size);
        table.write_batch(&[], &nodes[..500]);
        assert_eq!(table.search_nodes(&[0.0, 0.0], 10), nodes[500..510]);
        table.finish_pending_work();
        assert_eq!(table.graph.get_counts().dead_count, 0);
        assert_eq!(table.search_nodes(&[0.0, 0.0], 10), nodes[500..510]);
        table.check_invariants();
    }
}

#[test]
fn find_all_nodes_after_each_is_replaced() {
    let table = create_plane_table();
    let mut nodes = table.insert_vectors(&generate_line()[..3], 1);
    for step in 0..30 {
        let index = step % 3;
        table.write_batch(&[], &[nodes[index]]);
        nodes[index] = table.insert_vectors(&[vec![index as f32 + 1.5, 0.0]], 1)[0];
        assert_eq!(table.search_nodes(&[0.0, 0.0], 5), nodes);
        table.check_invariants();
    }
    assert!(table.graph.get_counts().slot_count < 10);
}

#[test]
fn start_again_after_everything_is_deleted() {
    for is_one_batch in [false, true] {
        let table = create_plane_table();
        let nodes = table.insert_vectors(&generate_line(), 100);
        table.write_batch(&[], &nodes[..300]);
        if !is_one_batch {
            table.write_batch(&[], &nodes[300..]);
            assert_eq!(table.search_nodes(&[0.0, 0.0], 10), []);
            table.check_invariants();
        }
        let record = table.write_batch(&generate_line()[..5], &table.list_live_nodes());
        let expected: Vec<SlotIndex> = record.inserts.iter().map(|insert| insert.0).collect();
        assert_eq!(table.search_nodes(&[0.0, 0.0], 10), expected);
        table.check_invariants();
    }
}

#[test]
fn escape_and_enumerate_thousands_of_equal_vectors() {
    for batch_size in BATCH_SIZES {
        let table = create_plane_table();
        let nodes = table.insert_vectors(
            &[vec![vec![0.0, 0.0]; 2000], generate_line()].concat(),
            batch_size,
        );
        let (copies, line) = nodes.split_at(2000);
        assert_eq!(
            table.search_nodes(&[700.1, 0.0], 3),
            [line[699], line[700], line[698]]
        );
        for result_count in [100, 2000] {
            let results = table.search_nodes(&[0.0, 0.0], result_count);
            assert_eq!(results.len(), result_count);
            assert!(results.is_sorted_by(|left, right| left < right));
            assert!(
                results.iter().all(|node| copies.contains(node)),
                "batch_size {batch_size}"
            );
        }
        let (kept, deleted): (Vec<SlotIndex>, Vec<SlotIndex>) =
            copies.iter().partition(|node| node.0 % 400 == 7);
        for nodes in deleted.chunks(8 * batch_size) {
            table.write_batch(&[], nodes);
        }
        assert_eq!(
            table.search_nodes(&[0.0, 0.0], 5),
            kept,
            "batch_size {batch_size}"
        );
        table.finish_pending_work();
        assert_eq!(
            table.search_nodes(&[0.0, 0.0], 5),
            kept,
            "batch_size {batch_size}"
        );
        table.check_invariants();
    }
}

#[test]
fn skip_the_excluded_node() {
    let table = create_plane_table();
    let nodes = table.insert_vectors(&generate_line(), 100);
    let query = SearchQuery {
        excluded: Some(nodes[0]),
        ..create_query(&[1.0, 0.0], 1, 10)
    };
    assert_eq!(
        table
            .graph
            .search(query, &table.vectors, &mut SearchScratch::default())[0]
            .node,
        nodes[1]
    );
}

#[test]
fn match_exact_search_with_filters_and_scans() {
    for algorithm in [VectorAlgorithm::Graph, VectorAlgorithm::Flat] {
        let table = Table::new(VectorOptions {
            algorithm,
            ..create_options(100, Metric::Cosine)
        });
        let mut generator = Generator::new(100, 1);
        let nodes = table.insert_vectors(&generator.generate_vectors(4000), 500);
        table.write_batch(&[], &nodes[..100]);
        table.graph.verify().unwrap();
        assert_eq!(
            table.graph.get_code_bytes() > 0,
            algorithm == VectorAlgorithm::Graph
        );
        let scratch = &mut SearchScratch::default();
        for (vector, modulus) in generator
            .generate_vectors(8)
            .iter()
            .zip([1, 3, 50, 1000].repeat(2))
        {
            let filter = &mut |node: SlotIndex| node.0.is_multiple_of(modulus);
            let matches: Vec<SlotIndex> =
                nodes.iter().copied().filter(|&node| filter(node)).collect();
            let mut expected = table.rank_exactly(
                vector,
                &matches[matches.partition_point(|node| node.0 < 100)..],
            );
            expected.truncate(10);
            let query = create_query(vector, 10, 300);
            assert_eq!(
                table.graph.scan(query, &matches, &table.vectors, scratch),
                expected
            );
            assert_eq!(
                table
                    .graph
                    .search_filtered(query, filter, usize::MAX, &table.vectors, scratch)
                    .unwrap(),
                expected
            );
        }
    }
}

#[test]
fn reject_requests_for_slots_in_the_wrong_state() {
    let table = create_plane_table();
    let nodes = table.insert_vectors(&generate_line()[..3], 3);
    let vector: &[u8] = &[0; 8];
    for request in [
        PlanRequest {
            inserts: &[(nodes[0], vector)],
            ..PlanRequest::default()
        },
        PlanRequest {
            inserts: &[(SlotIndex(3), vector), (SlotIndex(3), vector)],
            ..PlanRequest::default()
        },
        PlanRequest {
            deletes: &[SlotIndex(3)],
            ..PlanRequest::default()
        },
        PlanRequest {
            deletes: &[nodes[0], nodes[0]],
            ..PlanRequest::default()
        },
    ] {
        assert!(matches!(
            table.graph.plan(request, &table.vectors),
            Err(GraphError::InvalidSlot { .. })
        ));
    }
    assert!(
        table
            .graph
            .plan(PlanRequest::default(), &table.vectors)
            .unwrap()
            .is_none()
    );
}
