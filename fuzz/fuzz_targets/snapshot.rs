//! A damaged manifest or chunk causes no panic, and a store that verifies holds the origin's data.
//!
//! The input selects the manifest or a chunk of a valid snapshot, and lists edits to it.

#![no_main]

use std::sync::LazyLock;
use vecgraft_fuzz::{RECORDS, apply_edits, create_options, create_store, read_everything};
use vecgraft_store::{
    Damage, ExportSnapshot, Loader, LoaderOptions, Manifest, SnapshotError, Store,
};

static ORIGIN: LazyLock<Store> = LazyLock::new(|| create_store(RECORDS.len()));

/// Damages the chunk `chunk_selector`, or the manifest if it is `None`.
fn load_snapshot(chunk_selector: Option<usize>, edits: &[u8]) -> Result<Store, SnapshotError> {
    let manifest = ORIGIN.begin_snapshot();
    let mut bytes = manifest.encode();
    apply_edits(
        &mut bytes,
        if chunk_selector.is_none() { edits } else { &[] },
    );
    let received_manifest = Manifest::decode(&bytes)?;
    received_manifest.check_memory_limit(&create_options(3))?;
    let loader = Loader::new(
        create_options(3),
        LoaderOptions::default(),
        received_manifest,
    )?;
    let chunk_ids = manifest.list_chunks();
    for (chunk_index, &chunk_id) in chunk_ids.iter().enumerate() {
        let upper_bound = ORIGIN.read_chunk(&manifest, chunk_id, &mut bytes)?;
        if chunk_selector.is_some_and(|selector| selector % chunk_ids.len() == chunk_index) {
            apply_edits(&mut bytes, edits);
        }
        loader.load_chunk(chunk_id, upper_bound, &bytes)?;
    }
    Ok(loader.finish()?.store)
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&selector, edits)) = input.split_first() else {
        return;
    };
    let chunk_selector = usize::from(selector).checked_sub(64);
    let Ok(store) = load_snapshot(chunk_selector, edits) else {
        return;
    };
    if let Err(Damage::Graph(_)) = store.verify() {
        store.rebuild_graphs();
    }
    if store.verify().is_ok() {
        let replies = read_everything(&store);
        // The catalog in a manifest is protected by the transport's checksum, not by the digests.
        if chunk_selector.is_some() {
            assert_eq!(replies[..2], read_everything(&ORIGIN)[..2]);
        }
    }
});
