//! Feeds a checkpoint's chunks to a snapshot loader, in parallel.
//!
//! Unreadable documents or vectors end the restore. Unreadable labels or links are left out, which
//! the loader reports as graph damage once the store is verified.

use crate::PersistenceError;
use crate::manifest_file::CheckpointManifest;
use crate::section_file::{ChunkLocation, Section};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::thread;
use std::time::Instant;
use vecgraft_disk::{AlignedBuffer, BlockFile};
use vecgraft_model::{SyncProgress, TableId};
use vecgraft_store::{ChunkId, LoadedStore, Loader, LoaderOptions, StoreOptions};
use vecgraft_threads::roles::RESTORE;

/// Chunks between progress reports, so that threads seldom contend for the status.
const PROGRESS_CHUNK_INTERVAL: usize = 64;
/// Twice the largest ordinary chunk. Those with large documents take turns with one buffer.
const MAX_BUFFERED_BYTES: u64 = 4 << 20;

enum StoredChunk<'a> {
    Section(&'a BlockFile, ChunkLocation),
    /// Opened for each chunk, because there can be more files than descriptors.
    Vectors(&'a Path),
    DroppedTable,
}

pub(crate) fn restore_checkpoint(
    directory: &Path,
    mut manifest: CheckpointManifest,
    store_options: StoreOptions,
    loader_options: LoaderOptions,
    report_progress: &(dyn Fn(SyncProgress) + Sync),
) -> Result<LoadedStore, PersistenceError> {
    let start_time = Instant::now();
    // The loader gets the only copy of the graph headers, and frees each one once its graph exists.
    let graph_headers = manifest.snapshot.take_graph_headers();
    let mut whole_snapshot = manifest.snapshot.clone();
    whole_snapshot.put_graph_headers(graph_headers);
    let loader = Loader::new(store_options, loader_options, whole_snapshot)?;
    let (manifest, snapshot) = (&manifest, &manifest.snapshot);
    let section_files = open_section_files(directory, manifest)?;
    let vector_files = adopt_vector_files(directory, manifest, &loader)?;
    let chunks = list_chunks(manifest, &section_files, &vector_files);

    let (next_index, loaded_bytes) = (AtomicUsize::new(0), AtomicU64::new(0));
    let (data_error, graph_error) = (OnceLock::new(), OnceLock::new());
    let total_bytes = snapshot.get_total_bytes();
    let large_buffer = Mutex::new(AlignedBuffer::default());
    let load_chunks = || {
        let mut buffer = AlignedBuffer::default();
        while data_error.get().is_none() {
            let index = next_index.fetch_add(1, Relaxed);
            let Some((chunk_id, source)) = chunks.get(index) else {
                break;
            };
            let result = match source {
                StoredChunk::Section(_, location) if location.byte_count > MAX_BUFFERED_BYTES => {
                    load_chunk(
                        &loader,
                        *chunk_id,
                        source,
                        manifest,
                        &mut large_buffer.lock(),
                    )
                }
                _ => load_chunk(&loader, *chunk_id, source, manifest, &mut buffer),
            };
            if let Err(error) = result {
                let first_error = match chunk_id {
                    ChunkId::Labels { .. } | ChunkId::Links { .. } => &graph_error,
                    _ => &data_error,
                };
                first_error.get_or_init(|| error);
            }
            let received_bytes =
                loaded_bytes.fetch_add(snapshot.estimate_chunk_bytes(*chunk_id), Relaxed);
            if index.is_multiple_of(PROGRESS_CHUNK_INTERVAL) {
                let elapsed_ms = start_time.elapsed().as_millis() as u64;
                report_progress(SyncProgress {
                    received_bytes,
                    total_bytes,
                    elapsed_ms,
                });
            }
        }
    };
    let thread_count = RESTORE.get_thread_count().min(chunks.len());
    thread::scope(|scope| {
        (0..thread_count).try_for_each(|_| RESTORE.spawn_scoped(scope, load_chunks).map(drop))
    })?;
    if let Some(error) = data_error.into_inner() {
        return Err(error);
    }
    if let Some(error) = graph_error.get() {
        tracing::warn!(%error, "the checkpoint's graph cannot be read");
    }
    let mut loaded = loader.finish()?;
    loaded.redo_until = manifest.redo_until;
    let (position, elapsed_ms) = (
        snapshot.get_cursor().position,
        start_time.elapsed().as_millis(),
    );
    tracing::info!(%position, total_bytes, elapsed_ms, "checkpoint loaded");
    Ok(loaded)
}

fn open_section_files(
    directory: &Path,
    manifest: &CheckpointManifest,
) -> Result<Vec<(Section, BlockFile)>, PersistenceError> {
    let mut files = Vec::new();
    for section in Section::iterate_sections(&manifest.snapshot) {
        match BlockFile::open(&directory.join(section.get_file_name(manifest.id))) {
            Ok(file) => files.push((section, file)),
            Err(error) if section == Section::Documents => return Err(error.into()),
            Err(error) => tracing::warn!(%error, "the checkpoint's graph cannot be read"),
        }
    }
    Ok(files)
}

fn adopt_vector_files(
    directory: &Path,
    manifest: &CheckpointManifest,
    loader: &Loader,
) -> Result<HashMap<TableId, PathBuf>, PersistenceError> {
    let mut files = HashMap::new();
    for file in &manifest.vector_files {
        let path = directory.join(file.get_name());
        let table =
            loader
                .get_vector_table(file.table_id)
                .ok_or_else(|| PersistenceError::Damaged {
                    path: path.clone(),
                    reason: format!("table_id {} is not in the catalog", file.table_id.0),
                })?;
        table.adopt_file(&path, file.file_id, file.slot_count)?;
        files.insert(file.table_id, path);
    }
    Ok(files)
}

/// Spreads each section evenly over the list. Documents are limited by the cores and vectors by
/// the disk, so together they keep both busy.
fn list_chunks<'a>(
    manifest: &CheckpointManifest,
    section_files: &'a [(Section, BlockFile)],
    vector_files: &'a HashMap<TableId, PathBuf>,
) -> Vec<(ChunkId, StoredChunk<'a>)> {
    let mut sections: Vec<Vec<_>> = Vec::new();
    for (section, file) in section_files {
        let chunks = manifest
            .chunks
            .iter()
            .filter(|(id, _)| Section::find(*id) == Some(*section));
        sections.push(
            chunks
                .map(|&(id, location)| (id, StoredChunk::Section(file, location)))
                .collect(),
        );
    }
    let vector_chunks = manifest
        .snapshot
        .list_chunks()
        .into_iter()
        .filter_map(|chunk_id| {
            let ChunkId::Vectors { table_id, .. } = chunk_id else {
                return None;
            };
            Some((
                chunk_id,
                vector_files
                    .get(&table_id)
                    .map_or(StoredChunk::DroppedTable, |path| StoredChunk::Vectors(path)),
            ))
        });
    sections.push(vector_chunks.collect());

    let mut chunks = Vec::new();
    for section in sections {
        let chunk_count = section.len() as u64;
        chunks.extend(
            (0u64..)
                .map(|index| (index << 32) / chunk_count.max(1))
                .zip(section),
        );
    }
    chunks.sort_by_key(|(fraction, _)| *fraction);
    chunks.into_iter().map(|(_, chunk)| chunk).collect()
}

fn load_chunk(
    loader: &Loader,
    chunk_id: ChunkId,
    source: &StoredChunk,
    manifest: &CheckpointManifest,
    buffer: &mut AlignedBuffer,
) -> Result<(), PersistenceError> {
    let upper_bound = manifest.redo_until;
    match source {
        StoredChunk::Section(file, location) => {
            loader.load_chunk(chunk_id, upper_bound, location.read_chunk(file, buffer)?)
        }
        StoredChunk::Vectors(path) => {
            let file = BlockFile::open(path)?;
            loader.load_vectors(chunk_id, upper_bound, |import| {
                import.read_saved_bytes(&file)
            })
        }
        StoredChunk::DroppedTable => loader.load_chunk(chunk_id, upper_bound, &[]),
    }?;
    Ok(())
}
