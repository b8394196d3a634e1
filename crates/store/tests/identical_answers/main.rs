//! Nodes at equal positions give equal replies, whatever their shard count, storage mode and history.
//!
//! `ANSWER_SEED_COUNT` raises the number of seeds.

mod absent_vectors;
mod nodes;
mod workload;

use nodes::{Primary, create_options, search_store};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use std::collections::BTreeSet;
use std::path::Path;
use vecgraft_filter::SEGMENT_ROW_COUNT;
use vecgraft_model::*;
use vecgraft_store::Store;
use vecgraft_vectors::StorageConfig;
use workload::*;

/// Enough for graph traversals, and for more matches than are ordered by key.
const KEY_COUNT: u32 = 9000;

fn list_seeds(default_count: u64) -> std::ops::Range<u64> {
    0..std::env::var("ANSWER_SEED_COUNT").map_or(default_count, |count| count.parse().unwrap())
}

fn create_disk_config(directory: &Path) -> StorageConfig {
    StorageConfig::Disk {
        directory: directory.to_owned(),
        write_barrier: Default::default(),
        min_vector_bytes: 0,
    }
}

fn list_keys(response: &SearchResponse) -> Vec<String> {
    (0..response.get_hit_count())
        .map(|index| String::from_utf8_lossy(response.get_key(index)).into())
        .collect()
}

#[track_caller]
fn assert_equal_responses(actual: &SearchResponse, expected: &SearchResponse, context: &str) {
    let summarize =
        |response: &SearchResponse| (response.position, response.total_count, list_keys(response));
    assert_eq!(summarize(actual), summarize(expected), "{context}");
    assert!(
        actual == expected,
        "the fields or distances differ: {context}"
    );
}

fn compare_searches(
    primary: &mut Primary,
    nodes: &[(&str, &Store)],
    vector_fields: &[&'static str],
    search_count: usize,
) {
    for _ in 0..search_count {
        let request = generate_request(&mut primary.random, vector_fields);
        let expected = search_store(&primary.store, &request);
        for (history, store) in nodes {
            let context = format!("the node that {history}: {request:?}");
            assert_equal_responses(&search_store(store, &request), &expected, &context);
        }
    }
}

/// Both indexes have the same members, so their unsorted pages must list the same keys, each once.
fn check_pages(random: &mut SmallRng, stores: &[&Store]) {
    let filter = generate_filter(random, &[], 1);
    let [mixed_keys, plain_keys] = ["mixed", "plain"].map(|index_name| {
        let mut request = create_request(index_name, filter.clone());
        let total_count = search_store(stores[0], &request).total_count as usize;
        (request.projection, request.limit) = (Projection::KeysOnly, total_count / 20 + 1);
        let mut keys = Vec::new();
        for (offset, store) in (0..total_count)
            .step_by(request.limit)
            .zip(stores.iter().cycle())
        {
            request.offset = offset;
            keys.extend(list_keys(&search_store(store, &request)));
        }
        assert_eq!(keys.len(), total_count, "{filter:?}");
        let distinct_keys = BTreeSet::from_iter(keys);
        assert_eq!(distinct_keys.len(), total_count, "{filter:?}");
        distinct_keys
    });
    assert!(mixed_keys == plain_keys, "{filter:?}");
}

#[test]
fn give_equal_replies_after_any_history() {
    for seed in list_seeds(2) {
        println!("seed {seed}");
        let mut vector_fields = [GRAPH_FIELD, FLAT_FIELD];
        vector_fields.rotate_left(seed as usize % 2);
        let mut primary = Primary::new(seed, &vector_fields, KEY_COUNT);
        let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [follower_disk, restart_disk] = directories
            .each_ref()
            .map(|directory| create_disk_config(directory.path()));
        let [sync_shard_count, restart_shard_count] =
            [(); 2].map(|()| primary.random.random_range(2..=96));
        let follower = Store::create(create_options(1, follower_disk)).unwrap();
        let redone = Store::create(create_options(300, StorageConfig::Memory)).unwrap();
        let origin = primary.store.clone();
        let synced = primary.copy_store(
            &origin,
            create_options(sync_shard_count, StorageConfig::Memory),
            40,
        );
        let restarted = primary.copy_store(
            &synced,
            create_options(restart_shard_count, restart_disk),
            2,
        );
        let nodes = [
            ("followed", &follower),
            ("redid the log", &redone),
            ("synced", &synced),
            ("restarted", &restarted),
        ];
        for _ in 0..3 {
            primary.redo_stream(&redone);
            nodes
                .iter()
                .for_each(|(_, store)| primary.apply_stream(store));
            compare_searches(&mut primary, &nodes, &vector_fields, 100);
            (0..3).for_each(|_| check_pages(&mut primary.random, &nodes.map(|(_, store)| store)));
            (0..20).for_each(|_| primary.write_documents(100));
        }
    }
}

#[test]
fn give_equal_replies_from_several_segments() {
    let mut primary = Primary::new(0, &[FLAT_FIELD], SEGMENT_ROW_COUNT * 3 / 2);
    let origin = primary.store.clone();
    let synced = primary.copy_store(&origin, create_options(7, StorageConfig::Memory), 20);
    compare_searches(&mut primary, &[("synced", &synced)], &[FLAT_FIELD], 30);
}

/// A `FLAT` field reuses a slot in the next record, so rows change their documents during a search.
#[test]
fn give_the_reply_of_an_idle_node_during_writes() {
    for seed in list_seeds(1) {
        let mut primary = Primary::new(seed, &[FLAT_FIELD], KEY_COUNT);
        let store = primary.store.clone();
        let answers = std::thread::scope(|scope| {
            let searcher = scope.spawn(|| {
                let mut random = SmallRng::seed_from_u64(seed);
                let requests = (0..1500).map(|_| generate_request(&mut random, &[FLAT_FIELD]));
                Vec::from_iter(requests.map(|request| (search_store(&store, &request), request)))
            });
            while !searcher.is_finished() {
                let write_count = 1 << primary.random.random_range(0..7);
                primary.write_documents(write_count);
            }
            searcher.join().unwrap()
        });
        let follower = Store::create(create_options(11, StorageConfig::Memory)).unwrap();
        let mut entries = primary.entries.iter();
        for (response, request) in &answers {
            while follower.get_cursor().position < response.position {
                let (log_index, record) = entries.next().unwrap();
                follower.apply(*log_index, record).unwrap();
            }
            let context = format!("seed {seed}: {request:?}");
            assert_equal_responses(response, &search_store(&follower, request), &context);
        }
    }
}
