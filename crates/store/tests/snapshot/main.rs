//! Snapshots under writes, damaged snapshots, and adoption of the shared graph.

mod adoption;
mod colliding_keys;
mod damage;
mod first_stage;
mod interleaving;
mod source;

use source::{Source, create_options};
use vecgraft_store::{ChunkId, ExportSnapshot, Loader, LoaderOptions, Manifest, Store};

const CHUNK_BYTES: u32 = 1024;

fn create_loader(shard_count: u32, manifest: &Manifest) -> Loader {
    let decoded_manifest = Manifest::decode(&manifest.encode()).unwrap();
    Loader::new(
        create_options(shard_count),
        LoaderOptions::default(),
        decoded_manifest,
    )
    .unwrap()
}

fn read_chunk(store: &Store, manifest: &Manifest, chunk_id: ChunkId) -> (u64, Vec<u8>) {
    let mut bytes = Vec::new();
    (
        store.read_chunk(manifest, chunk_id, &mut bytes).unwrap(),
        bytes,
    )
}

/// Redoes exactly the entries that the loader asks for.
fn finish_and_redo(loader: Loader, source: &Source) -> Store {
    let loaded = loader.finish().unwrap();
    let entries = source.get_entries(loaded.store.get_cursor().log_index, loaded.redo_until);
    entries
        .chunks(7)
        .for_each(|entries| loaded.store.redo(entries).unwrap());
    loaded.store
}

/// Copies `source` with the renumbering failpoint, and rebuilds the graphs.
fn create_rebuilt_store(source: &Source) -> Store {
    let manifest = source.store.begin_snapshot_with(CHUNK_BYTES);
    let options = LoaderOptions {
        fail_renumbering: true,
        ..LoaderOptions::default()
    };
    let loader = Loader::new(create_options(5), options, manifest.clone()).unwrap();
    for chunk_id in manifest.list_chunks() {
        let (upper_bound, bytes) = read_chunk(&source.store, &manifest, chunk_id);
        loader.load_chunk(chunk_id, upper_bound, &bytes).unwrap();
    }
    let store = finish_and_redo(loader, source);
    assert!(matches!(
        store.verify(),
        Err(vecgraft_store::Damage::Graph(_))
    ));
    store.rebuild_graphs();
    store
}
