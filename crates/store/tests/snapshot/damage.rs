//! Damage that passed the checksums: graphs are rebuilt, and data are refused.

use crate::source::{Source, create_options};
use crate::{CHUNK_BYTES, create_loader, create_rebuilt_store, finish_and_redo, read_chunk};
use rand::RngExt;
use std::sync::atomic::Ordering::Relaxed;
use vecgraft_store::{
    ChunkId, Damage, ExportSnapshot, Loader, LoaderOptions, Manifest, SnapshotError, Store,
};

/// Copies `source`, lets `damage` change the first chunk that it accepts, then writes more and
/// redoes that. The writes avoid the damaged chunk's content only by chance, so they are few.
fn copy_with_damage(
    source: &mut Source,
    mut damage: impl FnMut(ChunkId, &mut Vec<u8>) -> bool,
) -> Store {
    let manifest = source.store.begin_snapshot_with(CHUNK_BYTES);
    let loader = create_loader(7, &manifest);
    let mut is_damaged = false;
    source.write_documents(3);
    for chunk_id in manifest.list_chunks() {
        let (upper_bound, mut bytes) = read_chunk(&source.store, &manifest, chunk_id);
        is_damaged = is_damaged || damage(chunk_id, &mut bytes);
        loader.load_chunk(chunk_id, upper_bound, &bytes).unwrap();
    }
    assert!(is_damaged);
    finish_and_redo(loader, source)
}

fn assert_rebuild_recovers(damage: impl FnMut(ChunkId, &mut Vec<u8>) -> bool) {
    let mut source = Source::new(1, 4, 600);
    let store = copy_with_damage(&mut source, damage);
    assert_rebuild_repairs(&mut source, store);
}

fn assert_rebuild_repairs(source: &mut Source, store: Store) {
    let verification = store.verify();
    assert!(
        matches!(verification, Err(Damage::Graph(_))),
        "{verification:?}"
    );
    assert!(!store.holds_shared_graph());
    store.rebuild_graphs();
    for _ in 0..30 {
        source.write_documents(40);
        source.update_replica(&store);
    }
    assert_eq!(store.verify(), Ok(()));
    source.assert_equal_state(&store);
}

fn assert_data_damage(damage: impl FnMut(ChunkId, &mut Vec<u8>) -> bool) {
    let verification = copy_with_damage(&mut Source::new(1, 4, 600), damage).verify();
    assert!(
        matches!(verification, Err(Damage::Data(_))),
        "{verification:?}"
    );
}

/// Returns a damage function that applies `change` to the first chunk for which `is_target` holds.
fn damage_chunk(
    is_target: fn(ChunkId) -> bool,
    change: impl Fn(&mut Vec<u8>),
) -> impl FnMut(ChunkId, &mut Vec<u8>) -> bool {
    move |chunk_id, bytes| is_target(chunk_id).then(|| change(bytes)).is_some()
}

fn is_documents(chunk_id: ChunkId) -> bool {
    matches!(chunk_id, ChunkId::KeyRange { .. })
}

fn is_links(chunk_id: ChunkId) -> bool {
    matches!(chunk_id, ChunkId::Links { .. })
}

#[test]
fn refuse_documents_that_are_out_of_order_or_in_another_key_range() {
    let source = Source::new(1, 4, 600);
    let manifest = source.store.begin_snapshot_with(CHUNK_BYTES);
    let (loader, chunk_ids) = (create_loader(7, &manifest), manifest.list_chunks());
    let (upper_bound, bytes) = read_chunk(&source.store, &manifest, chunk_ids[0]);
    let (first, others) = bytes.split_at(1 + bytes[0] as usize);
    for (chunk_id, bytes) in [
        (chunk_ids[0], [others, first].concat()),
        (chunk_ids[0], [first, first, others].concat()),
        (chunk_ids[1], bytes.clone()),
    ] {
        let result = loader.load_chunk(chunk_id, upper_bound, &bytes);
        assert!(matches!(result, Err(SnapshotError::MalformedChunk { .. })));
    }
}

#[test]
fn rebuild_when_a_label_is_damaged() {
    let replacements: [fn(u64) -> u64; 3] = [|_| 0, |_| u64::MAX, |other_label| other_label];
    for get_replacement in replacements {
        let mut source = Source::new(1, 4, 600);
        let store = copy_with_damage(&mut source, |_, _| true);
        let table = store.state.read().tables[0].clone();
        let label = get_replacement(table.labels.get_cell(1).load(Relaxed));
        table.labels.get_cell(0).store(label, Relaxed);
        assert_rebuild_repairs(&mut source, store);
    }
}

#[test]
fn rebuild_when_a_link_is_damaged() {
    assert_rebuild_recovers(damage_chunk(is_links, |bytes| bytes[8] ^= 1));
    assert_rebuild_recovers(damage_chunk(is_links, |bytes| bytes[8..12].fill(0x7f)));
    assert_rebuild_recovers(damage_chunk(is_links, |bytes| bytes.truncate(9)));
    assert_rebuild_recovers(damage_chunk(is_links, Vec::clear));
}

#[test]
fn refuse_a_damaged_vector() {
    let is_vectors = |chunk_id| matches!(chunk_id, ChunkId::Vectors { .. });
    assert_data_damage(damage_chunk(is_vectors, |bytes| bytes[0] ^= 1));
    assert_data_damage(damage_chunk(is_vectors, |bytes| bytes.rotate_left(32)));
    assert_data_damage(damage_chunk(is_vectors, Vec::clear));
}

#[test]
fn refuse_a_damaged_or_lost_document() {
    assert_data_damage(damage_chunk(is_documents, |bytes| {
        let last_offset = bytes[0] as usize;
        bytes[last_offset] ^= 1;
    }));
    assert_data_damage(damage_chunk(is_documents, |bytes| {
        bytes.drain(..1 + bytes[0] as usize);
    }));
}

#[test]
fn withhold_the_links_of_a_rebuilt_store() {
    let mut source = Source::new(1, 4, 600);
    source.write_documents(200);
    let rebuilt_store = create_rebuilt_store(&source);
    let manifest = source.store.begin_snapshot();
    let links_id = manifest
        .list_chunks()
        .into_iter()
        .find(|&id| is_links(id))
        .unwrap();
    let result = rebuilt_store.read_chunk(&manifest, links_id, &mut Vec::new());
    assert!(matches!(result, Err(SnapshotError::OtherGraph { .. })));
    assert!(rebuilt_store.check_manifest(&manifest).is_err());
    assert!(
        !rebuilt_store
            .begin_snapshot()
            .list_chunks()
            .into_iter()
            .any(is_links)
    );
}

#[test]
fn refuse_a_donor_that_is_behind_or_on_another_history() {
    let source = Source::new(1, 4, 100);
    let manifest = source.store.begin_snapshot();
    let empty_store = Store::create(create_options(1)).unwrap();
    assert!(matches!(
        empty_store.check_manifest(&manifest),
        Err(SnapshotError::Behind { .. })
    ));
    let result = Source::new(2, 4, 1000).store.check_manifest(&manifest);
    assert!(matches!(result, Err(SnapshotError::OtherHistory)));
}

#[test]
fn name_the_flag_that_fits_when_memory_is_insufficient() {
    // Disk mode keeps vectors of fewer than 32 dimensions in memory.
    check_suggested_flag(31, "use --max-memory");
    check_suggested_flag(32, "use --vector-storage disk");
}

fn check_suggested_flag(dimension: u32, expected_suggestion: &str) {
    let manifest = Source::with_dimension(1, 4, 600, dimension)
        .store
        .begin_snapshot();
    let check_limit = |memory_limit_bytes| {
        manifest.check_memory_limit(&vecgraft_store::StoreOptions {
            memory_limit_bytes,
            ..create_options(1)
        })
    };
    let error = check_limit(1).unwrap_err();
    assert!(error.to_string().contains("use --max-memory"), "{error}");
    let SnapshotError::InsufficientMemory { required_bytes, .. } = error else {
        panic!("{error}")
    };
    let error = check_limit(required_bytes - 1).unwrap_err();
    assert!(error.to_string().contains(expected_suggestion), "{error}");
    check_limit(required_bytes).unwrap();
}

#[test]
fn survive_random_changes_to_manifests_and_chunks() {
    let mut source = Source::new(1, 2, 100);
    let manifest = source.store.begin_snapshot_with(CHUNK_BYTES);
    let options = vecgraft_store::StoreOptions {
        memory_limit_bytes: 1 << 26,
        ..create_options(3)
    };
    let mut verified_count = 0;
    for iteration in 0..600 {
        let mut change_byte = |bytes: &mut [u8], probability| {
            if !bytes.is_empty() && source.random.random_bool(probability) {
                bytes[source.random.random_range(0..bytes.len())] = source.random.random();
            }
        };
        let mut manifest_bytes = manifest.encode();
        change_byte(&mut manifest_bytes, f64::from(iteration % 2));
        let Ok(changed_manifest) = Manifest::decode(&manifest_bytes) else {
            continue;
        };
        if changed_manifest.check_memory_limit(&options).is_err() {
            continue;
        }
        let Ok(loader) = Loader::new(options.clone(), LoaderOptions::default(), changed_manifest)
        else {
            continue;
        };
        for chunk_id in manifest.list_chunks() {
            let (upper_bound, mut bytes) = read_chunk(&source.store, &manifest, chunk_id);
            change_byte(&mut bytes, 0.02);
            let _ = loader.load_chunk(chunk_id, upper_bound, &bytes);
        }
        let Ok(loaded) = loader.finish() else {
            continue;
        };
        if loaded.store.verify().is_ok() && iteration % 2 == 0 {
            source.assert_equal_state(&loaded.store);
            verified_count += 1;
        }
    }
    assert!(
        (1..300).contains(&verified_count),
        "verified_count {verified_count}"
    );
}
