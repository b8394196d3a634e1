//! Deltas, torn copies, damage, local links and concurrent searches.

use crate::harness::{Generator, Record, Table, Vectors, create_options};
use rand::RngExt;
use rand::seq::IndexedRandom;
use std::sync::RwLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use vecgraft_graph::{Graph, GraphError};
use vecgraft_model::{Metric, SlotIndex};

const DIMENSION: u32 = 48;

fn create_table() -> Table {
    Table::new(create_options(DIMENSION, Metric::L2))
}

fn write_random_batch(
    table: &Table,
    generator: &mut Generator,
    max_insert_count: usize,
    max_delete_count: usize,
) -> Record {
    let insert_count = generator.rng.random_range(1..=max_insert_count);
    let delete_count = generator.rng.random_range(0..=max_delete_count);
    let deletes: Vec<SlotIndex> = table
        .list_live_nodes()
        .sample(&mut generator.rng, delete_count)
        .copied()
        .collect();
    table.write_batch(&generator.generate_vectors(insert_count), &deletes)
}

fn export_all_rows(graph: &Graph) -> Vec<u8> {
    let mut bytes = Vec::new();
    graph.export_rows(0..graph.get_counts().slot_count, &mut bytes);
    bytes
}

fn check_equal_tables(actual: &Table, expected: &Table, generator: &mut Generator) {
    assert_eq!(actual.graph.get_digest(), expected.graph.get_digest());
    assert!(
        export_all_rows(&actual.graph) == export_all_rows(&expected.graph),
        "rows differ"
    );
    actual.check_invariants();
    // A low effort makes the results depend on the codes.
    for query in generator.generate_vectors(30) {
        assert_eq!(
            actual.search_neighbors(&query, 10, 1),
            expected.search_neighbors(&query, 10, 1)
        );
    }
}

#[test]
fn make_a_torn_copy_exact_by_redo() {
    const CHUNK_SLOT_COUNT: u32 = 100;
    let (primary, mut generator) = (create_table(), Generator::new(DIMENSION, 1));
    // The copies overlap the first training, a retraining and several sweeps.
    for round in 0..8 {
        if round == 4 {
            generator = Generator::new(DIMENSION, 2);
        }
        let mut replica = create_table();
        replica.graph =
            Graph::from_header(&primary.options, &primary.graph.export_header()).unwrap();
        let slot_count = replica.graph.get_counts().slot_count;
        let mut records = Vec::new();
        for start in (0..slot_count).step_by(CHUNK_SLOT_COUNT as usize) {
            records.push(write_random_batch(&primary, &mut generator, 120, 90));
            let slots = start..slot_count.min(start + CHUNK_SLOT_COUNT);
            let mut bytes = Vec::new();
            primary.graph.export_rows(slots.clone(), &mut bytes);
            replica.graph.import_rows(slots.clone(), &bytes).unwrap();
            let vectors = primary.vectors.0.read().unwrap();
            let inserts = slots
                .map(|node| (SlotIndex(node), vectors[node as usize].clone()))
                .collect();
            replica.load_vectors(&Record {
                inserts,
                ..Record::default()
            });
        }
        records.push(write_random_batch(&primary, &mut generator, 800, 0));
        for records in records.chunks(1 + 5 * (round % 3)) {
            let deltas: Vec<&[u8]> = records
                .iter()
                .map(|record| record.delta.as_slice())
                .collect();
            // The redo must read no vector.
            replica.graph.redo(&deltas, &Vectors::default()).unwrap();
            records
                .iter()
                .for_each(|record| replica.load_vectors(record));
        }
        check_equal_tables(&replica, &primary, &mut generator);
        let record = write_random_batch(&primary, &mut generator, 300, 50);
        replica.write_vectors(&record);
        replica
            .graph
            .apply(&record.delta, &replica.vectors)
            .unwrap();
    }
    assert!(primary.graph.get_code_bytes() > 0);
}

#[test]
fn scrub_in_steps_between_deltas_and_find_only_damage() {
    let (table, mut generator) = (create_table(), Generator::new(DIMENSION, 1));
    let scrub_graph = |generator: &mut Generator| {
        for step_count in 1.. {
            match table
                .graph
                .scrub_slots(table.graph.get_counts().slot_count / 8 + 200)
            {
                Some(is_intact) => return (is_intact, step_count),
                None => _ = write_random_batch(&table, generator, 200, 120),
            }
        }
        unreachable!()
    };
    // The scrubs overlap the first training and a retraining.
    for round in 0..20 {
        if round == 10 {
            generator = Generator::new(DIMENSION, 2);
        }
        table.insert_vectors(&generator.generate_vectors(250), 250);
        let (is_intact, step_count) = scrub_graph(&mut generator);
        assert!(is_intact && step_count > 1, "round {round}: {step_count}");
    }
    // An import adds the rows to the digest again.
    let mut bytes = Vec::new();
    table.graph.export_rows(5..6, &mut bytes);
    table.graph.import_rows(5..6, &bytes).unwrap();
    assert!(!scrub_graph(&mut generator).0);
}

#[test]
fn keep_the_invariants_with_own_links_over_slots_of_another_node() {
    for (initial_count, max_count) in [(3, 3), (40, 12), (3000, 60)] {
        let (primary, mut generator) = (create_table(), Generator::new(DIMENSION, 3));
        primary.insert_vectors(&generator.generate_vectors(initial_count), 1000);
        write_random_batch(&primary, &mut generator, max_count, max_count);
        let mut replica = create_table();
        replica.vectors = Vectors(RwLock::new(primary.vectors.0.read().unwrap().clone()));
        replica.graph = Graph::build(
            &primary.options,
            &primary.list_live_nodes(),
            &replica.vectors,
        );
        for round in 0..300 {
            let record = write_random_batch(&primary, &mut generator, max_count, max_count + 1);
            replica.plan_and_apply(&record);
            // The primary frees slots sooner, so it reuses slots that are still dead on the replica.
            if round % 3 == 0 {
                primary.finish_pending_work();
            }
            primary.check_invariants();
            replica.check_invariants();
            assert_eq!(replica.list_live_nodes(), primary.list_live_nodes());
        }
        if initial_count > 1000 {
            assert!(replica.measure_recall(&generator.generate_vectors(50), 64) >= 0.95);
        }
    }
}

#[test]
fn report_each_kind_of_damage_and_search_without_a_crash() {
    let (table, mut generator) = (create_table(), Generator::new(DIMENSION, 4));
    let nodes = table.insert_vectors(&generator.generate_vectors(2000), 500);
    table.write_batch(&[], &nodes[1000..1200]);
    table.finish_pending_work();
    let digest = table.graph.get_digest();
    let mut row = Vec::new();
    table.graph.export_rows(5..6, &mut row);
    let get_word = |column: usize| u32::from_le_bytes(row.as_chunks().0[column]);
    let used_column = (2..32).find(|&column| get_word(column) != 0).unwrap();
    let mut damaged_rows = Vec::new();
    for (column, word) in [
        (1, u32::MAX),
        (1, 2001),
        (1, 1101),
        (1, 6),
        (1, get_word(used_column)),
        (0, 0),
        (0, 6),
    ] {
        damaged_rows.push(row.clone());
        damaged_rows.last_mut().unwrap().as_chunks_mut().0[column] = word.to_le_bytes();
    }
    // The state precedes the 2 bytes of the cell.
    let (links, cell) = (&row[..row.len() - 3], &row[row.len() - 2..]);
    damaged_rows.extend([0, 2, 9].map(|state| [links, &[state], cell].concat()));
    for damaged_row in damaged_rows {
        table.graph.import_rows(5..6, &damaged_row).unwrap();
        table.graph.recompute_digest();
        assert!(
            matches!(table.graph.verify(), Err(GraphError::Damaged { .. })),
            "{damaged_row:?}"
        );
        assert_ne!(table.graph.get_digest(), digest);
        assert!(
            table
                .search_neighbors(&generator.generate_vectors(1)[0], 10, 4000)
                .len()
                == 10
        );
    }
    table.graph.import_rows(5..6, &row).unwrap();
    table.graph.recompute_digest();
    assert_eq!(table.graph.get_digest(), digest);
    table.check_invariants();
}

#[test]
fn reject_a_truncated_or_misplaced_delta() {
    let (primary, mut generator) = (create_table(), Generator::new(DIMENSION, 5));
    let first_delta = primary
        .write_batch(&generator.generate_vectors(4), &[])
        .delta;
    for byte_count in 0..first_delta.len() {
        assert!(
            create_table()
                .graph
                .apply(&first_delta[..byte_count], &primary.vectors)
                .is_err()
        );
    }
    let second_delta = primary.write_batch(&[], &[SlotIndex(0)]).delta;
    let result = create_table().graph.apply(&second_delta, &primary.vectors);
    assert!(matches!(result, Err(GraphError::Diverged { .. })));
}

#[test]
fn search_while_deltas_are_applied() {
    let (table, mut generator) = (create_table(), Generator::new(DIMENSION, 6));
    table.insert_vectors(&generator.generate_vectors(900), 300);
    let queries = generator.generate_vectors(20);
    let is_finished = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for query in queries
                .iter()
                .cycle()
                .take_while(|_| !is_finished.load(Relaxed))
            {
                let mut nodes = table.search_nodes(query, 10);
                nodes.sort_unstable();
                assert!(
                    !nodes.is_empty() && nodes.is_sorted_by(|left, right| left < right),
                    "{nodes:?}"
                );
            }
        });
        let writer = scope.spawn(|| {
            for _ in 0..200 {
                write_random_batch(&table, &mut generator, 60, 40);
            }
        });
        let result = writer.join();
        is_finished.store(true, Relaxed);
        result.unwrap();
    });
    table.check_invariants();
}
