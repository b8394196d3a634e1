//! Writes the files of one snapshot of a store that keeps applying records.

use crate::PersistenceError;
use crate::chunk_readers::{choose_thread_count, copy_chunks};
use crate::manifest_file::{CheckpointManifest, VectorFile};
use crate::pacing::Pacer;
use crate::section_file::{Section, SectionWriter};
use std::io;
use std::path::Path;
use vecgraft_model::TableId;
use vecgraft_store::{ExportSnapshot, Store};
use vecgraft_vectors::SaveControl;

#[derive(Clone, Copy)]
pub(crate) enum VectorWrite {
    /// Updates each table's own file, which the previous checkpoint may share.
    InPlace,
    Copy,
}

/// Ends the write of a table that the store has dropped, because the writer keeps it in memory.
struct TableControl<'a, 'b> {
    pacer: &'a mut Pacer<'b>,
    store: &'a Store,
    table_id: TableId,
}

impl TableControl<'_, '_> {
    fn check_table(&self) -> io::Result<()> {
        let table = self.store.get_vector_table(self.table_id);
        (table.map(drop)).ok_or_else(|| io::Error::other("the table was dropped"))
    }

    fn pace_read(&mut self, byte_count: usize) -> io::Result<()> {
        self.pacer.pace_read(byte_count)?;
        self.check_table()
    }
}

impl SaveControl for TableControl<'_, '_> {
    fn wait_for_log(&mut self) -> io::Result<()> {
        self.pacer.wait_for_log()
    }

    fn pace_write(&mut self, byte_count: usize) -> io::Result<()> {
        self.pacer.pace_write(byte_count)?;
        self.check_table()
    }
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
        let checks_vectors = pacer.checks_vectors(table.is_resident());
        let table_id = file.table_id;
        let mut control = TableControl {
            pacer,
            store,
            table_id,
        };
        let mut write_table = || match vector_write {
            VectorWrite::InPlace => {
                if checks_vectors {
                    table.check_saved_file(&path, |byte_count| control.pace_read(byte_count))?;
                }
                table.save_file(&path, slot_count, &mut control)
            }
            VectorWrite::Copy => table.write_copy(&path, slot_count, &mut control),
        };
        match write_table() {
            Ok(()) => manifest.vector_files.push(file),
            Err(_) if control.check_table().is_err() => {}
            Err(error) => return Err(error.into()),
        }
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
