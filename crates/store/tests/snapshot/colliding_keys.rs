//! Keys whose XXH3-64 is equal for the seeds 0 and 1.

use crate::source::Source;
use crate::{create_loader, finish_and_redo, read_chunk};
use bytes::Bytes;
use vecgraft_model::WriteCommand;
use vecgraft_state::varint::{push_string, take_string};
use vecgraft_store::*;

const MAX_PART_BYTES: usize = 400;

/// XXH3 multiplies two words of the bytes 48 to 64, and these differ so that its factors are swapped.
fn create_key(pair_index: u8, is_swapped: bool) -> Bytes {
    let word = ["AA\u{80}Ap\u{80}", "\x10g\x0fxe\u{7e62}"][usize::from(is_swapped)].as_bytes();
    [&[b'a' + pair_index; 48], word, word, &[b'b'; 64]]
        .concat()
        .into()
}

/// The documents of a pair are in one part, in two, or too large for any.
fn create_source() -> Source {
    let mut source = Source::new(1, 4, 100);
    let value_lengths = [[1, 1], [150, 150], [1000, 1], [1, 1000], [1000, 1000]];
    for (lengths, pair_index) in value_lengths.into_iter().zip(0..) {
        let create_command = |is_swapped| WriteCommand::HashSet {
            key: create_key(pair_index, is_swapped),
            // A name of this length keeps the document out of the payload tables.
            fields: vec![(
                vec![b'f'; lengths[usize::from(is_swapped)]].into(),
                Bytes::new(),
            )],
            replies_ok: false,
        };
        source.commit_batch([false, true].map(create_command).into(), &[]);
    }
    source
}

fn load_in_parts(
    manifest: &Manifest,
    read_part: impl Fn(ChunkId, ChunkPart, &mut Vec<u8>) -> Result<PartBounds, SnapshotError>,
) -> Loader {
    let loader = create_loader(7, manifest);
    for chunk_id in manifest.list_chunks() {
        while let Some(first_rank) = loader.find_next_rank(chunk_id) {
            let mut part = ChunkPart {
                first_rank,
                max_bytes: MAX_PART_BYTES,
                slice_offset: None,
            };
            let mut bytes = Vec::new();
            let bounds = match read_part(chunk_id, part, &mut bytes) {
                Err(SnapshotError::LargeDocument(document)) => {
                    (part.first_rank, part.max_bytes) = (document.rank, document.byte_count);
                    part.slice_offset = Some(0);
                    document.get_bounds(read_part(chunk_id, part, &mut bytes).unwrap().upper_bound)
                }
                result => result.unwrap(),
            };
            (loader.load_chunk_part(chunk_id, first_rank, bounds, &bytes)).unwrap();
        }
    }
    loader
}

fn check_copy(loader: Loader, source: &mut Source) {
    let store = finish_and_redo(loader, source);
    assert_eq!(store.verify(), Ok(()));
    source.assert_equal_state(&store);
}

#[test]
fn load_and_relay_colliding_keys_in_parts() {
    let mut source = create_source();
    let manifest = source.store.begin_snapshot();
    let relay = load_in_parts(&manifest, |chunk_id, part, bytes| {
        (source.store).read_chunk_part(&manifest, chunk_id, part, bytes)
    });
    let loader = load_in_parts(&manifest, |chunk_id, part, bytes| {
        relay.read_chunk_part(chunk_id, part, bytes)
    });
    check_copy(relay, &mut source);
    check_copy(loader, &mut source);
}

#[test]
fn load_and_relay_colliding_keys_in_either_order() {
    let mut source = create_source();
    let (manifest, mut swap_count) = (source.store.begin_snapshot(), 0);
    let relay = create_loader(3, &manifest);
    for chunk_id in manifest.list_chunks() {
        let (upper_bound, mut bytes) = read_chunk(&source.store, &manifest, chunk_id);
        if matches!(chunk_id, ChunkId::KeyRange { .. }) {
            let mut input = &std::mem::take(&mut bytes)[..];
            let documents = Vec::from_iter(std::iter::from_fn(|| take_string(&mut input)));
            let is_pair = |left: &&[u8], right: &&[u8]| {
                left.len().min(right.len()) > 128 && left[..40] == right[..40]
            };
            for documents in documents.chunk_by(is_pair) {
                swap_count += documents.len() - 1;
                (documents.iter().rev()).for_each(|document| push_string(&mut bytes, document));
            }
        }
        relay.load_chunk(chunk_id, upper_bound, &bytes).unwrap();
    }
    assert_eq!(swap_count, 5);
    let loader = load_in_parts(&manifest, |chunk_id, part, bytes| {
        relay.read_chunk_part(chunk_id, part, bytes)
    });
    check_copy(relay, &mut source);
    check_copy(loader, &mut source);
}
