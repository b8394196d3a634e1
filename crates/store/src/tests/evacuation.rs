//! The vectors of a sparse dropped table move to a new table, on nodes of every vector storage.

use super::fixture::*;
use crate::*;
use bytes::Bytes;
use rand::prelude::*;
use std::collections::BTreeMap;
use vecgraft_filter::HoldPolicy;
use vecgraft_model::*;
use vecgraft_vectors::StorageConfig;

const DIMENSION: usize = 1024;
const KEY_COUNT: usize = 400;

/// Writes every record in slices, if the record allows that.
struct ForcedSlices;

impl HoldPolicy for ForcedSlices {
    fn get_max_edit_count(&self) -> usize {
        1
    }
}

/// Each byte is a letter, so a TAG field accepts it too.
fn create_vector(number: usize) -> Bytes {
    let element = [number % 26, number / 26, 0, 0].map(|digit| b'A' + digit as u8);
    element.repeat(DIMENSION).into()
}

fn format_key(number: usize) -> String {
    format!("w:{number}")
}

fn create_flat_index() -> WriteCommand {
    let mut kind = create_vector_kind(ElementType::Float32, DIMENSION as u32, Metric::L2);
    if let FieldKind::Vector(options) = &mut kind {
        options.algorithm = VectorAlgorithm::Flat;
    }
    WriteCommand::CreateIndex(create_definition("i", "w:", vec![("v", kind)]).into())
}

fn create_primary_with_dropped_table() -> Primary {
    let mut primary = Primary::new(2);
    primary.write_one(create_flat_index());
    let set_vector = |number| set_field(&format_key(number), "v", create_vector(number));
    primary.write_all((0..KEY_COUNT).map(set_vector));
    primary.write_one(drop_index("i", false));
    primary.finish_background_work();
    primary
}

fn delete_most_keys(primary: &mut Primary) {
    let numbers = (0..KEY_COUNT).filter(|number| number % 5 < 3);
    primary.write_all(numbers.map(|number| delete_key(&format_key(number))));
}

fn list_slot_counts(store: &Store) -> Vec<u32> {
    let tables = &store.state.read().tables;
    tables.iter().map(|table| table.get_slot_count()).collect()
}

#[test]
fn keep_evacuated_vectors_out_of_the_memory_of_disk_and_remote_stores() {
    let mut primary = create_primary_with_dropped_table();
    delete_most_keys(&mut primary);
    primary.finish_background_work();
    assert_eq!(list_slot_counts(&primary.store), [2 * KEY_COUNT as u32 / 5]);
    let directory = tempfile::tempdir().unwrap();
    let disk_storage = StorageConfig::Disk {
        directory: directory.path().into(),
        write_barrier: Default::default(),
        min_vector_bytes: 0,
    };
    for vector_storage in [disk_storage, StorageConfig::Remote] {
        for is_redo in [false, true] {
            let options = StoreOptions {
                vector_storage: vector_storage.clone(),
                ..create_options(1)
            };
            let store = Store::create(options).unwrap();
            match is_redo {
                true => store.redo(&primary.log).unwrap(),
                false => primary.feed_follower(&store),
            }
            check_derived_state(&store);
            let evacuated_bytes = (2 * KEY_COUNT / 5 * 4 * DIMENSION) as u64;
            assert!(
                store.get_used_bytes() + evacuated_bytes * 9 / 10 < primary.store.get_used_bytes()
            );
        }
    }
}

#[test]
fn keep_a_value_inline_if_the_batch_that_evacuates_it_indexes_it_as_text() {
    for extra_batch_count in 0..2 {
        let mut primary = create_primary_with_dropped_table();
        // The backfill and the evacuation come first in alternate batches.
        (0..extra_batch_count).for_each(|_| _ = primary.run_batch(&[], &[]));
        delete_most_keys(&mut primary);
        let definition = create_definition("text", "w:", vec![("v", FieldKind::Text)]);
        primary.write_one(WriteCommand::CreateIndex(definition.into()));
        primary.finish_background_work();
        assert_eq!(list_slot_counts(&primary.store), []);
        assert_eq!(
            get_field(&primary.store, "w:4", "v"),
            Reply::Bulk(create_vector(4))
        );
        check_derived_state(&primary.store);
    }
}

#[test]
fn keep_every_vector_across_deletes_backfills_and_new_planners() {
    for seed in 0..8 {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut primary = create_primary_with_dropped_table();
        let mut vectors = BTreeMap::from_iter((0..KEY_COUNT).map(|key| (key, create_vector(key))));
        let sliced_store = create_store(3);
        primary.restart_planner(SMALL_LIMITS);
        for _ in 0..600 {
            let number = random.random_range(0..KEY_COUNT);
            let key = format_key(number);
            match random.random_range(0..200) {
                0 => _ = primary.write_one(create_flat_index()),
                1..20 => _ = primary.write_one(drop_index("i", false)),
                20..24 => primary.restart_planner(SMALL_LIMITS),
                24..40 => {
                    let vector = create_vector(random.random_range(0..KEY_COUNT));
                    primary
                        .write_all([set_field(&key, "note", "x"), set_field(&key, "v", &vector)]);
                    vectors.insert(number, vector);
                }
                _ => {
                    let numbers = [number, random.random_range(0..KEY_COUNT)];
                    primary.write_all(numbers.map(|number| delete_key(&format_key(number))));
                    vectors.retain(|key, _| !numbers.contains(key));
                }
            }
            for (log_index, record) in &primary.log[sliced_store.get_cursor().log_index as usize..]
            {
                (sliced_store.apply_with(&[(*log_index, record)], &ForcedSlices)).unwrap();
            }
            check_derived_state(&sliced_store);
        }
        let redone_store = create_store(5);
        redone_store.redo(&primary.log).unwrap();
        for store in [&primary.store, &sliced_store, &redone_store] {
            check_derived_state(store);
            assert_eq!(store.get_key_count(), vectors.len() as u64);
            for (&number, vector) in &vectors {
                let actual = get_field(store, &format_key(number), "v");
                assert!(
                    actual == Reply::Bulk(vector.clone()),
                    "seed {seed}, key {number}"
                );
            }
        }
    }
}
