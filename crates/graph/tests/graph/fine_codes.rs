//! Fine codes across torn copies, replacements of the quantizer, and damage.

use crate::harness::{Generator, Record, Table, Vectors, create_options};
use rand::seq::IndexedRandom;
use std::sync::Arc;
use vecgraft_graph::{FineDistances, Graph, HistoryBytes, PinnedGraph};
use vecgraft_model::{Compression, Metric, SlotIndex, VectorOptions};

const DIMENSION: u32 = 192;
const QUERY: [f32; DIMENSION as usize] = [0.1; _];
const CHUNK_SLOT_COUNT: u32 = 400;

fn create_table() -> Table {
    Table::new(VectorOptions {
        compression: Some(Compression::Sq4),
        ..create_options(DIMENSION, Metric::L2)
    })
}

fn write_batch(table: &Table, generator: &mut Generator, insert_count: usize) -> Record {
    let live_nodes = table.list_live_nodes();
    let deletes = Vec::from_iter(
        live_nodes
            .sample(&mut generator.rng, insert_count / 2)
            .copied(),
    );
    table.write_batch(&generator.generate_vectors(insert_count), &deletes)
}

fn create_distances(graph: &Graph) -> FineDistances {
    FineDistances::new(graph, None, bytemuck::cast_slice(&QUERY)).unwrap()
}

/// Copies rows and codes, but no vector, while `primary` is written. Returns the copy after its redo.
fn copy_under_writes(primary: &Table, generator: &mut Generator, run_length: usize) -> Graph {
    let graph = Graph::from_header(&primary.options, &primary.graph.export_header()).unwrap();
    let (sections, mut records) = (graph.list_code_sections(), Vec::new());
    let slot_count = graph.get_counts().slot_count;
    for start in (0..slot_count).step_by(CHUNK_SLOT_COUNT as usize) {
        let (end, mut bytes) = (slot_count.min(start + CHUNK_SLOT_COUNT), Vec::new());
        primary.graph.export_rows(start..end, &mut bytes);
        graph.import_rows(start..end, &bytes).unwrap();
        for (is_replacement, section) in [false, true].into_iter().zip(sections) {
            records.push(write_batch(primary, generator, 40));
            let Some(section) = section.filter(|section| section.slot_count > start) else {
                continue;
            };
            let (slots, mut bytes) = (start..end.min(section.slot_count), Vec::new());
            (primary.graph).export_codes(section.quantizer_hash, slots.clone(), &mut bytes);
            if !bytes.is_empty() {
                graph.import_codes(is_replacement, slots, &bytes).unwrap();
            }
        }
    }
    for records in records.chunks(run_length) {
        let deltas = Vec::from_iter(records.iter().map(|record| record.delta.as_slice()));
        graph.redo(&deltas, &Vectors::default()).unwrap();
        for (node, vector) in records.iter().flat_map(|record| &record.inserts) {
            graph.set_codes(*node, vector);
        }
    }
    graph
}

/// Writes vectors of a new distribution until a replacement of the quantizer has recoded some slots.
fn begin_replacement(table: &Table, seed: u64) -> Generator {
    let mut generator = Generator::new(DIMENSION, seed);
    while table.graph.list_code_sections()[1].is_none_or(|section| section.slot_count == 0) {
        write_batch(table, &mut generator, 40);
    }
    generator
}

#[test]
fn give_equal_distances_on_a_torn_copy_and_after_a_restore_across_replacements() {
    let primary = create_table();
    primary.insert_vectors(&Generator::new(DIMENSION, 1).generate_vectors(3000), 500);
    primary.finish_pending_work();
    for (seed, run_length) in [(2, 1), (3, 5), (4, 1000)] {
        let mut generator = begin_replacement(&primary, seed);
        let restored = Graph::from_header(&primary.options, &primary.graph.export_header());
        let (restored, nodes) = (restored.unwrap(), primary.list_live_nodes());
        for &node in &nodes {
            restored.set_codes(node, &primary.vectors.0.read().unwrap()[node.to_index()]);
        }
        let expected = create_distances(&primary.graph).measure_nodes(&nodes);
        assert!(expected.iter().all(Option::is_some));
        assert_eq!(create_distances(&restored).measure_nodes(&nodes), expected);

        let copy = copy_under_writes(&primary, &mut generator, run_length);
        copy.verify_codes().unwrap();
        let nodes = primary.list_live_nodes();
        let expected = create_distances(&primary.graph).measure_nodes(&nodes);
        assert_eq!(create_distances(&copy).measure_nodes(&nodes), expected);
    }
}

#[test]
fn keep_the_distances_of_a_pinned_version_while_slots_are_recoded_and_reused() {
    let table = create_table();
    table.insert_vectors(&Generator::new(DIMENSION, 1).generate_vectors(3000), 500);
    table.finish_pending_work();
    let mut generator = begin_replacement(&table, 2);
    let follower = Arc::new(copy_under_writes(&table, &mut generator, 1));
    let (history_bytes, mut pins) = (HistoryBytes::default(), Vec::new());
    let (first_nodes, mut reused_count) = (table.list_live_nodes(), 0);
    for index in 0..240 {
        if index % 20 == 0 {
            let (pinned, nodes) = (PinnedGraph::new(follower.clone()), table.list_live_nodes());
            let query = bytemuck::cast_slice(&QUERY);
            let distances = FineDistances::new(&follower, Some(&pinned), query).unwrap();
            let expected = create_distances(&table.graph).measure_nodes(&nodes);
            pins.push((distances, nodes, expected));
        }
        // The second distribution starts another replacement.
        if index == 50 {
            generator = Generator::new(DIMENSION, 3);
        }
        let record = write_batch(&table, &mut generator, 40);
        for (node, vector) in &record.inserts {
            reused_count += usize::from(first_nodes.contains(node));
            follower.set_code(*node, vector);
        }
        (follower.apply_unpublished(&[&record.delta], &Vectors::default(), &history_bytes))
            .unwrap();
        follower.publish_version();
    }
    assert!(reused_count > 100, "reused_count is {reused_count}");
    let is_recoded = |(_, nodes, expected): &(_, Vec<SlotIndex>, Vec<_>)| {
        let later_distances = create_distances(&follower).measure_nodes(nodes);
        (later_distances.iter().zip(expected))
            .filter(|(later, old)| later == old)
            .count()
            < nodes.len() / 10
    };
    assert!(is_recoded(&pins[0]));
    for (distances, nodes, expected) in pins {
        assert!(expected.iter().all(Option::is_some));
        assert!(distances.measure_nodes(&nodes) == expected);
    }
}

#[test]
fn give_no_distance_for_a_recoded_slot_without_a_pinned_version() {
    let table = create_table();
    table.insert_vectors(&Generator::new(DIMENSION, 1).generate_vectors(3000), 500);
    table.finish_pending_work();
    begin_replacement(&table, 2);
    let (distances, nodes) = (create_distances(&table.graph), table.list_live_nodes());
    let expected = distances.measure_nodes(&nodes);
    table.finish_pending_work();
    let later_distances = distances.measure_nodes(&nodes);
    assert!(later_distances.contains(&None));
    let vectors = table.vectors.0.read().unwrap();
    for ((node, later), expected) in nodes.into_iter().zip(later_distances).zip(expected) {
        let distance = distances.measure_vector(node, &vectors[node.to_index()]);
        assert_eq!((Some(distance), later.or(expected)), (expected, expected));
    }
}

#[test]
fn report_a_damaged_or_misplaced_fine_code() {
    let table = create_table();
    table.insert_vectors(&Generator::new(DIMENSION, 1).generate_vectors(1500), 500);
    table.finish_pending_work();
    let (graph, mut bytes) = (&table.graph, Vec::new());
    let section = graph.list_code_sections()[0].unwrap();
    graph.export_codes(section.quantizer_hash, 7..9, &mut bytes);
    let (own, other) = bytes.split_at(section.code_bytes as usize);
    let code_bytes = graph.get_code_bytes();
    let mut flipped = own.to_vec();
    flipped[code_bytes + 5] ^= 1;
    for damaged in [flipped, [&own[..code_bytes], &other[code_bytes..]].concat()] {
        graph.import_codes(false, 7..8, &damaged).unwrap();
        let error = graph.verify_codes().unwrap_err().to_string();
        assert!(error.contains("fine code of slot 7"), "{error}");
        assert_eq!(
            create_distances(graph).measure_nodes(&[SlotIndex(7)]),
            [None]
        );
    }
    graph.import_codes(false, 7..8, own).unwrap();
    graph.verify_codes().unwrap();
}
