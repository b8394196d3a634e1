//! Whether a search finds vectors that differ from the majority, in any order of the writes.

use crate::harness::{Generator, Table, Vector, create_options};
use vecgraft_graph::{Graph, SlotState};
use vecgraft_model::{Metric, SlotIndex};

const DIMENSION: u32 = 64;
const CORPUS_COUNT: usize = 12_000;
const BATCH_SIZE: usize = 500;

/// Returns groups that are far from the corpus, and farther from each other.
fn generate_groups(generator: &mut Generator, group_count: usize, size: usize) -> Vec<Vector> {
    let mut vectors = Vec::new();
    for _ in 0..group_count {
        let center = generator.generate_noise(DIMENSION as usize, 3.0);
        vectors.extend((0..size).map(|_| {
            let offset = generator.generate_noise(DIMENSION as usize, 1.0);
            (center.iter().zip(offset))
                .map(|(element, offset)| element + offset)
                .collect::<Vector>()
        }));
    }
    vectors
}

/// Checks that a search with the least effort finds 99.9% of the live nodes by their own vectors.
fn check_own_searches(label: &str, table: &Table) {
    table.check_invariants();
    let nodes = table.list_live_nodes();
    let is_missed = |node: &&SlotIndex| {
        let bytes = table.vectors.0.read().unwrap()[node.to_index()].clone();
        let vector: Vector = bytemuck::pod_collect_to_vec(&bytes);
        table.search_nodes(&vector, 10)[0] != **node
    };
    let (missed_count, node_count) = (nodes.iter().filter(is_missed).count(), nodes.len());
    assert!(
        missed_count * 1000 <= node_count,
        "{label}: {missed_count} of {node_count} nodes are not found"
    );
}

#[test]
fn find_small_groups_and_outliers_in_any_order_and_after_a_build() {
    for (group_count, size, is_corpus_first) in [(100, 12, false), (600, 1, false), (600, 1, true)]
    {
        let mut generator = Generator::new(DIMENSION, 6);
        let mut parts = [
            generate_groups(&mut generator, group_count, size),
            generator.generate_vectors(CORPUS_COUNT),
        ];
        parts.rotate_left(usize::from(is_corpus_first));
        let mut table = Table::new(create_options(DIMENSION, Metric::L2));
        for part in parts {
            table.insert_vectors(&part, BATCH_SIZE);
            table.finish_pending_work();
        }
        let label = format!("groups of {size}, is_corpus_first {is_corpus_first}");
        check_own_searches(&label, &table);
        let nodes = table.list_live_nodes();
        table.graph = Graph::build(&table.options, &nodes, &table.vectors);
        check_own_searches(&format!("{label}, built"), &table);
    }
}

#[test]
fn find_small_groups_after_the_corpus_is_replaced_and_mostly_deleted() {
    let mut generator = Generator::new(DIMENSION, 7);
    let table = Table::new(create_options(DIMENSION, Metric::L2));
    table.insert_vectors(&generate_groups(&mut generator, 100, 12), BATCH_SIZE);
    let old_nodes = table.insert_vectors(&generator.generate_vectors(CORPUS_COUNT), BATCH_SIZE);
    table.finish_pending_work();
    let mut new_nodes = Vec::new();
    for deletes in old_nodes.chunks(BATCH_SIZE) {
        let record = table.write_batch(&generator.generate_vectors(deletes.len()), deletes);
        new_nodes.extend(record.inserts.iter().map(|insert| insert.0));
    }
    table.finish_pending_work();
    check_own_searches("after the replacement", &table);
    table.write_batch(&[], &new_nodes[CORPUS_COUNT / 3..]);
    table.finish_pending_work();
    check_own_searches("after the deletes", &table);
}

#[test]
fn plan_no_delta_for_an_audit_that_finds_nothing() {
    let mut generator = Generator::new(2, 8);
    let table = Table::new(create_options(2, Metric::L2));
    table.insert_vectors(&generator.generate_vectors(3000), BATCH_SIZE);
    table.finish_pending_work();
    table.insert_vectors(&generator.generate_vectors(1), 1);
    assert!(table.graph.has_pending_work());
    let digest = table.graph.get_digest();
    table.finish_pending_work();
    assert_eq!(table.graph.get_digest(), digest);
}

#[test]
fn audit_what_another_node_has_planned() {
    let mut generator = Generator::new(DIMENSION, 11);
    let [first, second] = [(); 2].map(|()| Table::new(create_options(DIMENSION, Metric::L2)));
    let write_batch = |planner: &Table, follower: &Table, vectors: &[Vector]| {
        let record = planner.write_batch(vectors, &[]);
        follower.write_vectors(&record);
        if !record.delta.is_empty() {
            (follower.graph.apply(&record.delta, &follower.vectors)).unwrap();
        }
    };
    write_batch(&first, &second, &generate_groups(&mut generator, 100, 12));
    while first.graph.has_pending_work() {
        write_batch(&first, &second, &[]);
    }
    for vectors in generator.generate_vectors(CORPUS_COUNT).chunks(BATCH_SIZE) {
        write_batch(&second, &first, vectors);
    }
    assert!(second.graph.has_background_work());
    while first.graph.has_pending_work() {
        write_batch(&first, &second, &[]);
    }
    assert!(!first.graph.has_background_work() && !second.graph.has_background_work());
    check_own_searches("after two failovers", &first);
}

#[test]
fn find_long_vectors_at_once_and_after_longer_ones_are_deleted() {
    let mut generator = Generator::new(DIMENSION, 9);
    let mut generate_vectors = |count: usize, norm: f32| -> Vec<Vector> {
        let generate_vector = |_| {
            let vector = generator.generate_noise(DIMENSION as usize / 4, 1.0);
            let scale = norm / vector.iter().map(|x| x * x).sum::<f32>().sqrt();
            vector.repeat(4).iter().map(|x| x * scale).collect()
        };
        (0..count).map(generate_vector).collect()
    };
    let table = Table::new(create_options(DIMENSION, Metric::InnerProduct));
    table.insert_vectors(&generate_vectors(CORPUS_COUNT, 1.0), BATCH_SIZE);
    table.finish_pending_work();
    let queries = generate_vectors(100, 1.0);
    let check_recall = |label: &str| {
        table.check_invariants();
        let recall = table.measure_recall(&queries, 64);
        assert!(recall >= 0.95, "{label}: recall {recall}");
    };
    table.insert_vectors(&generate_vectors(40, 3.0), BATCH_SIZE);
    check_recall("before any audit");
    let longest_nodes = table.insert_vectors(&generate_vectors(1000, 30.0), BATCH_SIZE);
    table.write_batch(&[], &longest_nodes);
    table.finish_pending_work();
    assert_eq!(table.graph.get_state(longest_nodes[0]), SlotState::Free);
    check_recall("after the deletes");
    // More than there are entry points, and in directions that no other vector has.
    let mut generator = Generator::new(DIMENSION, 10);
    let vectors: Vec<Vector> = (0..1000)
        .map(|_| generator.generate_noise(DIMENSION as usize, 0.55))
        .collect();
    table.insert_vectors(&vectors, BATCH_SIZE);
    check_recall("with many long vectors");
}
