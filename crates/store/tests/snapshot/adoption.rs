//! A rebuilt store switches to the shared graph while writes go on.

use crate::source::Source;
use crate::{CHUNK_BYTES, create_rebuilt_store, read_chunk};
use rand::RngExt;
use vecgraft_store::{AdoptGraph, ExportSnapshot, LinkLoader, SnapshotError, Store};

fn load_links(source: &mut Source, mut visit: impl FnMut(&mut Source, &mut [u8])) -> LinkLoader {
    let manifest = source
        .store
        .begin_snapshot_with(CHUNK_BYTES)
        .into_links_only();
    let loader = LinkLoader::new(manifest.clone()).unwrap();
    for chunk_id in manifest.list_chunks() {
        let (upper_bound, mut bytes) = read_chunk(&source.store, &manifest, chunk_id);
        visit(source, &mut bytes);
        loader.load_chunk(chunk_id, upper_bound, &bytes).unwrap();
    }
    loader
}

fn adopt_graph(source: &Source, store: &Store, loader: LinkLoader) -> Result<(), SnapshotError> {
    store.adopt_shared_graph(loader, |first_index, last_index| {
        Ok(source
            .get_entries(first_index - 1, last_index.min(first_index + 4))
            .to_vec())
    })
}

#[test]
fn adopt_the_shared_graph_under_writes_and_index_changes() {
    for seed in 0..12 {
        println!("seed {seed}");
        let mut source = Source::new(seed, 4, 600);
        source.write_documents(200);
        let store = create_rebuilt_store(&source);
        assert!(!store.holds_shared_graph());
        let loader = load_links(&mut source, |source, _| {
            match source.random.random_range(0..40) {
                0 => source.change_catalog(),
                _ => source.write_documents(10),
            }
        });
        source.update_replica(&store);
        adopt_graph(&source, &store, loader).unwrap();
        assert!(store.holds_shared_graph());
        source.assert_equal_state(&store);
        source.write_documents(200);
        source.update_replica(&store);
        source.assert_equal_state(&store);
    }
}

#[test]
fn free_damaged_graphs_before_their_replacements_are_fetched() {
    let mut source = Source::new(1, 4, 600);
    source.write_documents(200);
    let store = create_rebuilt_store(&source);
    assert!(store.get_graph_bytes() > 0);
    store.discard_graphs();
    let loader = load_links(&mut source, |source, _| source.write_documents(10));
    source.update_replica(&store);
    assert_eq!(store.get_graph_bytes(), 0);
    adopt_graph(&source, &store, loader).unwrap();
    source.assert_equal_state(&store);
}

#[test]
fn keep_the_local_graph_when_the_fetched_links_are_damaged() {
    let mut source = Source::new(1, 4, 600);
    source.write_documents(200);
    let store = create_rebuilt_store(&source);
    let loader = load_links(&mut source, |_, bytes| bytes[8] ^= 1);
    let result = adopt_graph(&source, &store, loader);
    assert!(
        matches!(result, Err(SnapshotError::AdoptionFailed(_))),
        "{result:?}"
    );
    assert!(!store.holds_shared_graph());
    assert_eq!(store.verify(), Ok(()));
}
