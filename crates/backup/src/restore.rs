//! Downloads the blocks of a backup, and writes a data directory.
//!
//! Invariant: a directory holds `RESTORE_MARKER_NAME`, on which no node starts, from before its
//! first block until all of its files are durable.

use crate::manifest::{Block, Digest, Manifest};
use crate::verify::MAX_DOWNLOAD_COUNT;
use crate::{BackupSummary, Progress, Repository};
use anyhow::{Context, Result, ensure};
use fs_err::os::unix::fs::FileExt;
use fs_err::{File, OpenOptions};
use futures_util::{TryStreamExt, stream};
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use tokio::task::spawn_blocking;
use vecgraft_consensus::mark_backup;
use vecgraft_disk::{BlockFile, list_file_names, sync_directory};
use vecgraft_persistence::{
    LOG_ENTRIES_NAME, PositionCheck, RESTORE_MARKER_NAME, STATE_FILE_NAME, import_log,
};

/// `directory` must be empty or absent, or hold an interrupted restore of the same backup, whose
/// intact blocks are kept. Blocks its thread on the disk.
pub async fn restore_backup(
    repository: &Repository,
    name: &str,
    directory: &Path,
    progress: &Progress,
) -> Result<BackupSummary> {
    let manifest = repository.read_manifest(name).await?;
    (progress.total_bytes).store(manifest.summary.total_bytes, Relaxed);
    let _directory_lock = claim_directory(directory, &manifest)?;
    for file in &manifest.files {
        let path = directory.join(&file.name);
        let parent = path.parent().expect("a file has a directory");
        fs_err::create_dir_all(parent)?;
        (restore_file(repository, &path, &file.blocks, progress).await)
            .with_context(|| format!("cannot restore backup {name:?}"))?;
        sync_directory(parent)?;
    }
    PositionCheck::check_directory(directory, manifest.summary.position)
        .with_context(|| format!("cannot restore backup {name:?}"))?;
    let log = import_log(directory)?;
    // A refused start of release 0.4.0 leaves a state without the cluster's name.
    if fs_err::exists(directory.join(STATE_FILE_NAME))? {
        fs_err::remove_file(directory.join(STATE_FILE_NAME))?;
    }
    mark_backup(directory, Some(&log), manifest.summary.cluster_name.clone())?;
    drop(log);
    fs_err::remove_file(directory.join(LOG_ENTRIES_NAME))?;
    sync_directory(directory)?;
    fs_err::remove_file(directory.join(RESTORE_MARKER_NAME))?;
    sync_directory(directory)?;
    Ok(manifest.summary)
}

/// Locks `directory` as a node does, and marks it as an unfinished restore of `manifest`.
fn claim_directory(directory: &Path, manifest: &Manifest) -> Result<File> {
    fs_err::create_dir_all(directory)?;
    let lock = File::open(directory)?;
    (lock.file().try_lock())
        .with_context(|| format!("data directory {directory:?} is in use by another process"))?;
    let marker_path = directory.join(RESTORE_MARKER_NAME);
    let digest = Digest::compute(&manifest.encode()).format_hex();
    let marker = format!("{} {digest}\n", manifest.summary.name);
    let mut names = list_file_names(directory)?;
    names.retain(|name| name != "lost+found" && name != RESTORE_MARKER_NAME);
    if let Some(name) = names.first() {
        ensure!(
            fs_err::read_to_string(&marker_path).is_ok_and(|text| text == marker),
            "data directory {directory:?} holds {name:?}: expected an empty directory, or an \
             interrupted restore of the same backup"
        );
    } else {
        fs_err::write(&marker_path, marker)?;
        File::open(&marker_path)?.sync_all()?;
        sync_directory(directory)?;
    }
    Ok(lock)
}

async fn restore_file(
    repository: &Repository,
    path: &Path,
    blocks: &[Block],
    progress: &Progress,
) -> Result<()> {
    let mut options = OpenOptions::new();
    let file = options.read(true).write(true).create(true).open(path)?;
    let existing_bytes = file.metadata()?.len();
    if existing_bytes > 0 {
        // After a failed fsync, the page cache has bytes that the disk lacks, and the next one succeeds.
        let cached_file = BlockFile::open(path)?;
        let _ = cached_file.sync_data();
        cached_file.evict_cached_pages()?;
    }
    let file = std::sync::Arc::new(file);
    let restore_block = async |(block, offset): (Block, u64)| {
        let (reader, writer) = (file.clone(), file.clone());
        let has_block = move || {
            let mut bytes = vec![0; block.bytes as usize];
            reader.read_exact_at(&mut bytes, offset).is_ok() && Block::describe(&bytes) == block
        };
        let is_present =
            offset + block.bytes <= existing_bytes && spawn_blocking(has_block).await?;
        if !is_present {
            let bytes = repository.read_block(block).await?;
            spawn_blocking(move || writer.write_all_at(&bytes, offset)).await??;
        }
        progress.add_block(block.bytes, !is_present);
        anyhow::Ok(())
    };
    let located_blocks = blocks.iter().scan(0, |end_offset, &block| {
        *end_offset += block.bytes;
        Some(Ok((block, *end_offset - block.bytes)))
    });
    (stream::iter(located_blocks).try_for_each_concurrent(MAX_DOWNLOAD_COUNT, restore_block))
        .await?;
    Ok(file.sync_all()?)
}
