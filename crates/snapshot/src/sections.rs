//! Copies the chunks of one table out and in. A serving store and a loader export the same way.

use crate::{ChunkId, Manifest, SnapshotError};
use std::cell::RefCell;
use std::ops::Range;
use vecgraft_graph::Graph;
use vecgraft_model::SlotIndex;
use vecgraft_state::table::Table;
use vecgraft_vectors::{AlignedBuffer, ChunkImport, Fingerprint, VectorError};

pub(crate) const LABEL_BYTES: usize = size_of::<u64>();

thread_local! {
    static IMPORT_BUFFER: RefCell<AlignedBuffer> = RefCell::default();
}

/// Appends a chunk of `table`. Appends nothing for links or codes without a `graph`.
pub(crate) fn export_table_chunk(
    manifest: &Manifest,
    table: &Table,
    graph: Option<&Graph>,
    chunk_id: ChunkId,
    slots: Range<u32>,
    output: &mut Vec<u8>,
) -> Result<(), SnapshotError> {
    let is_within = |slot_count| (slots.end <= slot_count).then_some(());
    is_within(table.get_slot_count()).ok_or(SnapshotError::UnknownChunk(chunk_id))?;
    match (chunk_id, graph) {
        (ChunkId::Links { .. }, Some(graph)) => {
            is_within(graph.get_counts().slot_count)
                .ok_or(SnapshotError::UnknownChunk(chunk_id))?;
            graph.export_rows(slots, output);
        }
        (ChunkId::Vectors { .. }, _) => IMPORT_BUFFER
            .with_borrow_mut(|buffer| table.vectors.append_chunk(slots, buffer, output))?,
        (ChunkId::Codes { is_replacement, .. }, Some(graph)) => {
            let section = is_within(graph.get_counts().slot_count)
                .and(manifest.find_code_section(table.id, is_replacement))
                .ok_or(SnapshotError::UnknownChunk(chunk_id))?;
            graph.export_codes(section.quantizer_hash, slots, output);
        }
        (ChunkId::Checksums { .. }, _) => {
            let fingerprints = slots.map(|slot| table.vectors.peek_fingerprint(SlotIndex(slot)));
            output.extend(fingerprints.flat_map(<[u8; Fingerprint::BYTE_COUNT]>::from));
        }
        (ChunkId::Links { .. } | ChunkId::Codes { .. }, None)
        | (ChunkId::Documents { .. } | ChunkId::Labels { .. } | ChunkId::KeyRange { .. }, _) => {}
    }
    Ok(())
}

/// Stores labels as the origin numbered them.
pub(crate) fn import_labels(table: &Table, slots: Range<u32>, bytes: &[u8]) -> Result<(), String> {
    check_byte_count(bytes, slots.len() * LABEL_BYTES)?;
    (table.labels).import_bytes(slots.start as usize..slots.end as usize, bytes);
    Ok(())
}

/// Stores the fingerprints of `slots`, whose vectors are then absent.
pub(crate) fn import_checksums(
    table: &Table,
    slots: Range<u32>,
    bytes: &[u8],
) -> Result<(), String> {
    check_byte_count(bytes, slots.len() * Fingerprint::BYTE_COUNT)?;
    let fingerprints = Vec::from_iter(bytes.as_chunks().0.iter().copied().map(Fingerprint::from));
    table
        .vectors
        .import_fingerprints(SlotIndex(slots.start), &fingerprints);
    Ok(())
}

/// Stores the vectors that `fill` provides, with their digest and, if `graph` is given, their codes.
pub(crate) fn import_vectors(
    table: &Table,
    graph: Option<&Graph>,
    slots: Range<u32>,
    fill: impl FnOnce(&mut ChunkImport) -> Result<(), VectorError>,
) -> Result<(), VectorError> {
    IMPORT_BUFFER.with_borrow_mut(|buffer| {
        let mut import = table.vectors.begin_import(slots, buffer);
        fill(&mut import)?;
        import.finish(|first_node, vectors| {
            graph.inspect(|graph| graph.set_codes(first_node, vectors));
        })
    })
}

/// Like [`import_vectors`], from the `bytes` of all `slots`.
pub(crate) fn import_vector_bytes(
    table: &Table,
    graph: Option<&Graph>,
    slots: Range<u32>,
    bytes: &[u8],
) -> Result<(), VectorError> {
    IMPORT_BUFFER.with_borrow_mut(|buffer| {
        (table.vectors).import_vectors(
            SlotIndex(slots.start),
            bytes,
            buffer,
            |first_node, vectors| {
                graph.inspect(|graph| graph.set_codes(first_node, vectors));
            },
        )
    })
}

pub(crate) fn check_byte_count(bytes: &[u8], expected_count: usize) -> Result<(), String> {
    if bytes.len() != expected_count {
        return Err(format!(
            "byte_count is {}: expected {expected_count}",
            bytes.len()
        ));
    }
    Ok(())
}
