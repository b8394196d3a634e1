//! Writes the files of one snapshot of a store that keeps applying records.

use crate::PersistenceError;
use crate::chunk_readers::{choose_thread_count, copy_chunks};
use crate::manifest_file::{CheckpointManifest, VectorFile};
use crate::pacing::Pacer;
use crate::section_file::{Section, SectionWriter};
use std::path::Path;
use vecgraft_store::{ExportSnapshot, Store};
use vecgraft_vectors::SaveControl;

#[derive(Clone, Copy)]
pub(crate) enum VectorWrite {
    /// Updates each table's own file, which the previous checkpoint may share.
    InPlace,
    Copy,
}

/// On success all files are durable, the log is durable through `redo_until`, and the manifest is
/// staged.
pub(crate) fn write_snapshot(
    store: &Store,
    directory: &Path,
    vector_write: VectorWrite,
    pacer: &mut Pacer,
) -> Result<CheckpointManifest, PersistenceError> {
    let is_in_place = matches!(vector_write, VectorWrite::InPlace);
    let mut manifest = CheckpointManifest::begin(store, is_in_place);
    write_sections(store, directory, &mut manifest, pacer)?;
    for result in VectorFile::iterate_tables(store, &manifest.snapshot) {
        let (file, table) = result?;
        let slot_count = file.slot_count;
        pacer.begin_step("checkpoint_write_vectors")?;
        let path = directory.join(file.get_name());
        match vector_write {
            VectorWrite::InPlace => {
                if pacer.checks_vectors(table.is_resident()) {
                    table.check_saved_file(&path, |byte_count| pacer.pace_read(byte_count))?;
                }
                table.save_file(&path, slot_count, pacer)?
            }
            VectorWrite::Copy => table.write_copy(&path, slot_count, pacer)?,
        }
        manifest.vector_files.push(file);
    }
    manifest.end_copy(store);
    pacer.wait_for_log()?;
    pacer.begin_step("checkpoint_stage_manifest")?;
    manifest.stage(directory)?;
    Ok(manifest)
}

/// Allocates all section files before it writes the first, so the log cannot take their space.
fn write_sections(
    store: &Store,
    directory: &Path,
    manifest: &mut CheckpointManifest,
    pacer: &mut Pacer,
) -> Result<(), PersistenceError> {
    let snapshot = &manifest.snapshot;
    let mut writers = Vec::new();
    for section in Section::iterate_sections(snapshot) {
        let (chunk_ids, estimated_bytes) = section.list_chunks(snapshot);
        pacer.begin_step("checkpoint_write_section")?;
        let path = directory.join(section.get_file_name(manifest.id));
        let writer = SectionWriter::create(&path, estimated_bytes)?;
        writers.push((writer, chunk_ids, choose_thread_count(estimated_bytes)));
    }
    for (mut writer, chunk_ids, thread_count) in writers {
        copy_chunks::<_, PersistenceError>(
            &chunk_ids,
            thread_count,
            |chunk_id, bytes| Ok(store.read_chunk(snapshot, chunk_id, bytes).map(drop)?),
            |chunk_id, bytes| {
                let location = writer.append_chunk(bytes, pacer)?;
                manifest.chunks.push((chunk_id, location));
                Ok(())
            },
        )?;
        writer.finish(pacer)?;
    }
    Ok(())
}
