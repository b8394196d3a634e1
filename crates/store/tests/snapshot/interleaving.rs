//! A snapshot that is copied under writes equals its source after the redo, without a rebuild.
//!
//! `SNAPSHOT_SEED_COUNT` raises the number of seeds.

use crate::source::{Source, create_options};
use crate::{CHUNK_BYTES, create_loader, finish_and_redo, read_chunk};
use rand::RngExt;
use rand::seq::SliceRandom;
use std::sync::atomic::{AtomicBool, Ordering};
use vecgraft_store::{ChunkId, ExportSnapshot, Loader, Manifest, Store};

const MAX_SHARD_COUNT: u32 = 96;
/// Each of these keys changes many times before and after its chunk is copied.
const HOT_KEY_COUNT: u32 = 12;

fn commit_random_changes(source: &mut Source) {
    match source.random.random_range(0..100) {
        0..2 => source.change_catalog(),
        2..30 => {
            let command_count = source.random.random_range(0..24);
            source.write_documents(command_count);
        }
        30..50 => source.edit_fields(HOT_KEY_COUNT, 16),
        _ => {}
    }
}

/// Offers a truncated copy first and a second copy afterwards. Neither may have an effect.
pub fn load_with_faults(loader: &Loader, chunk_id: ChunkId, upper_bound: u64, bytes: &[u8]) {
    if matches!(
        chunk_id,
        ChunkId::KeyRange { .. } | ChunkId::Vectors { .. } | ChunkId::Checksums { .. }
    ) && bytes.len() > 1
    {
        loader
            .load_chunk(chunk_id, upper_bound, &bytes[..bytes.len() - 1])
            .unwrap_err();
    }
    assert!(loader.load_chunk(chunk_id, upper_bound, bytes).unwrap());
    assert!(!loader.load_chunk(chunk_id, upper_bound, bytes).unwrap());
}

/// Loads `chunk_ids` into `relay` from the two stores, and through it into `replica`.
fn copy_chunks(
    source: &mut Source,
    [origin, donor]: [&Store; 2],
    manifest: &Manifest,
    chunk_ids: &[ChunkId],
    [relay, replica]: [&Loader; 2],
) {
    let relay_chunk = |chunk_id| {
        let mut bytes = Vec::new();
        let upper_bound = relay.read_chunk(chunk_id, &mut bytes).unwrap();
        load_with_faults(replica, chunk_id, upper_bound, &bytes);
    };
    let mut delayed_ids = Vec::new();
    let route_count = source.random.random_range(2..=3);
    for &chunk_id in chunk_ids {
        commit_random_changes(source);
        let uses_origin = source.random.random();
        let store = if uses_origin { origin } else { donor };
        if source.random.random_bool(0.3) {
            source.update_replica(store);
        }
        let (upper_bound, bytes) = read_chunk(store, manifest, chunk_id);
        load_with_faults(relay, chunk_id, upper_bound, &bytes);
        match source.random.random_range(0..route_count) {
            0 => relay_chunk(chunk_id),
            1 => delayed_ids.push(chunk_id),
            _ => load_with_faults(replica, chunk_id, upper_bound, &bytes),
        }
    }
    delayed_ids.into_iter().for_each(relay_chunk);
}

fn run_seed(seed: u64) {
    let mut source = Source::new(seed, seed as u32 % MAX_SHARD_COUNT + 1, 150);
    (0..100).for_each(|_| commit_random_changes(&mut source));
    let [donor_shard_count, relay_shard_count] =
        [(); 2].map(|()| source.random.random_range(1..=MAX_SHARD_COUNT));
    let origin = source.store.clone();
    let donor = Store::create(create_options(donor_shard_count)).unwrap();
    source.update_replica(&donor);
    let manifest = origin.begin_snapshot_with(CHUNK_BYTES / 4);
    donor.check_manifest(&manifest).unwrap();
    let relay = create_loader(relay_shard_count, &manifest);
    let replica = create_loader((seed as u32 * 37) % MAX_SHARD_COUNT + 1, &manifest);

    let mut chunk_ids = manifest.list_chunks();
    chunk_ids.shuffle(&mut source.random);
    copy_chunks(
        &mut source,
        [&origin, &donor],
        &manifest,
        &chunk_ids,
        [&relay, &replica],
    );

    for loader in [relay, replica] {
        let store = finish_and_redo(loader, &source);
        assert_eq!(store.verify(), Ok(()));
        assert!(store.holds_shared_graph());
        source.update_replica(&store);
        source.assert_equal_state(&store);
        (0..20).for_each(|_| commit_random_changes(&mut source));
        source.finish_background_work();
        source.update_replica(&store);
        source.assert_equal_state(&store);
    }
}

#[test]
fn equal_the_source_for_every_shard_count() {
    let seed_count = std::env::var("SNAPSHOT_SEED_COUNT")
        .map_or(MAX_SHARD_COUNT.into(), |count| count.parse().unwrap());
    for seed in 0..seed_count {
        println!("seed {seed}");
        run_seed(seed);
    }
}

/// Unlike the seeded interleaving, this copies rows while `apply` is writing them.
#[test]
fn equal_the_source_when_copied_during_apply() {
    let mut source = Source::new(1, 3, 2000);
    let origin = source.store.clone();
    for shard_count in [1, 7, 24, 96] {
        let is_copied = AtomicBool::new(false);
        let loader = std::thread::scope(|scope| {
            scope.spawn(|| {
                while !is_copied.load(Ordering::Relaxed) {
                    source.write_documents(64);
                    source.edit_fields(HOT_KEY_COUNT, 16);
                }
            });
            let copy = scope.spawn(|| {
                let manifest = origin.begin_snapshot_with(CHUNK_BYTES * 8);
                let loader = create_loader(shard_count, &manifest);
                for chunk_id in manifest.list_chunks() {
                    let started_index = origin.get_started_index();
                    while origin.get_started_index() == started_index {
                        std::hint::spin_loop();
                    }
                    let (upper_bound, bytes) = read_chunk(&origin, &manifest, chunk_id);
                    loader.load_chunk(chunk_id, upper_bound, &bytes).unwrap();
                }
                loader
            });
            let loader = copy.join();
            is_copied.store(true, Ordering::Relaxed);
            loader.unwrap()
        });
        let store = finish_and_redo(loader, &source);
        assert_eq!(store.verify(), Ok(()));
        source.update_replica(&store);
        source.assert_equal_state(&store);
    }
}
