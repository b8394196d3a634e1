//! Writes one backup of a serving store to a repository.
//!
//! A backup is a checkpoint and the log that makes it exact. It reuses the checkpoint of the
//! cluster's latest backup if this node still has the log since then, and that backup verifies.

use crate::describe_error;
use crate::lock::{Lock, LockKind};
use crate::manifest::{BackupSummary, Block, File, Manifest};
use crate::upload::{BUFFER_BYTES, BackupJob, MAX_READ_BACK_COUNT, Uploader};
use crate::verify::Verifier;
use anyhow::{Result, ensure};
use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use vecgraft_log::Log;
use vecgraft_memory::has_process_capacity;
use vecgraft_persistence::{BackupExport, LOG_ENTRIES_NAME, WriteOptions, estimate_log_bytes};
use vecgraft_store::{ExportSnapshot, Store};

/// A backup that reuses a checkpoint may have this much log, and be this much larger, relative to a
/// new checkpoint. That bounds the time of a restore, and the deleted data in a new backup.
const MAX_EXCESS_FRACTION: f64 = 0.25;
const COLLECTION_POLL_INTERVAL: Duration = Duration::from_millis(500);

pub struct BackupSource {
    pub store: Arc<Store>,
    pub log: Arc<Log>,
    pub cluster_name: Option<String>,
    pub cluster_id: String,
    /// Returns true once the node has dropped `store`, after which `log` can hold another history.
    pub is_store_replaced: Box<dyn Fn() -> bool + Send>,
    /// Returns the age of the oldest committed write that `store` may lack.
    pub measure_lag: Box<dyn Fn() -> Duration + Send>,
}

/// Blocks, and paces itself.
pub(crate) fn create_backup(
    job: &BackupJob,
    source: &BackupSource,
    name: &str,
) -> Result<BackupSummary> {
    ensure!(
        has_process_capacity(BUFFER_BYTES),
        "a backup needs {BUFFER_BYTES} bytes of free memory"
    );
    let lock = job.run_until_cancelled(Lock::acquire(&job.repository, LockKind::Backup))?;
    let summary = write_backup(job, source, name, &lock)?;
    job.runtime.block_on(lock.release());
    Ok(summary)
}

fn write_backup(
    job: &BackupJob,
    source: &BackupSource,
    name: &str,
    lock: &Lock,
) -> Result<BackupSummary> {
    let repository = &job.repository;
    let (stored_blocks, latest) = job.run_until_cancelled(async {
        let is_name_free = !repository.list_names().await?.contains(&name.to_owned());
        ensure!(is_name_free, "backup {name:?} already exists");
        while lock.is_blocked_by(LockKind::Collection).await? {
            tokio::time::sleep(COLLECTION_POLL_INTERVAL).await;
        }
        let latest = repository
            .find_latest(source.cluster_name.as_deref())
            .await?;
        Ok((repository.list_blocks().await?, latest))
    })?;
    let (export, files) = plan_export(job, source, latest, &stored_blocks)?;
    let mut uploader = Uploader::new(job, lock, stored_blocks, files);
    let options = WriteOptions {
        is_cancelled: &|| job.check_cancellation().is_err(),
        ..WriteOptions::default()
    };
    let result = export.write_files(&options, &source.measure_lag, &mut |name, bytes| {
        (uploader.append_bytes(name, bytes)).map_err(std::io::Error::other)
    });
    job.check_cancellation()?;
    let end = result?;
    let files = uploader.finish()?;
    let blocks = files.iter().flat_map(|file| &file.blocks);
    let summary = BackupSummary {
        name: name.to_owned(),
        cluster_name: source.cluster_name.clone(),
        cluster_id: source.cluster_id.clone(),
        time: end.time.try_into().unwrap_or_default(),
        position: end.position.0,
        total_bytes: blocks.map(|block| block.bytes).sum(),
        sent_bytes: job.progress.transferred_bytes.load(Relaxed),
        version: env!("CARGO_PKG_VERSION").to_owned(),
    };
    job.progress.total_bytes.store(summary.total_bytes, Relaxed);
    let manifest = Manifest {
        summary,
        log_end: end.log_end,
        files,
        lineage: Some(end.lineage),
    };
    job.run_until_cancelled(async {
        let stored_blocks = repository.list_blocks().await?;
        let is_complete = (manifest.iterate_blocks()).all(|block| stored_blocks.contains(&block));
        ensure!(is_complete, "blocks were deleted during the backup");
        lock.check_validity()
    })?;
    // A cancellation here would leave the outcome unknown.
    job.runtime.block_on(async {
        repository.create_manifest(&manifest).await?;
        if let Err(error) = lock.check_validity() {
            repository.delete_backup(name).await?;
            return Err(error);
        }
        Ok(manifest.summary)
    })
}

/// Downloads the backup that one of `total_bytes` would continue. Returns whether it is intact, and has
/// the graph of `store`, which a restore would otherwise rebuild.
fn may_continue(
    job: &BackupJob,
    store: &Store,
    manifest: &Manifest,
    total_bytes: u64,
) -> Result<bool> {
    job.progress.total_bytes.store(total_bytes, Relaxed);
    let report_block = |byte_count| job.progress.add_block(byte_count, false);
    let mut verifier = Verifier::new(&job.repository, &report_block);
    verifier.download_count = MAX_READ_BACK_COUNT;
    if let Some(damage) = job.run_until_cancelled(verifier.find_damage(manifest))? {
        let (name, error) = (&manifest.summary.name, describe_error(&damage.error));
        tracing::warn!(
            name,
            error,
            "the latest backup is damaged, and is not continued"
        );
        return Ok(false);
    }
    (job.progress.processed_bytes).store(manifest.summary.total_bytes, Relaxed);
    let (epoch, has_shared_graph) = store.begin_snapshot().get_graph_version();
    Ok([(epoch, true), (epoch, has_shared_graph)].contains(&verifier.graph_version))
}

/// Returns the export, and the files that it continues.
fn plan_export<'a>(
    job: &BackupJob,
    source: &'a BackupSource,
    latest: Option<Manifest>,
    stored_blocks: &HashSet<Block>,
) -> Result<(BackupExport<'a>, Vec<File>)> {
    let checkpoint_bytes = source.store.begin_snapshot().get_total_bytes();
    if let Some(latest) = latest
        && latest.summary.cluster_id == source.cluster_id
        && (latest.iterate_blocks()).all(|block| stored_blocks.contains(&block))
        && let Some(export) =
            BackupExport::continue_after(&source.store, &source.log, latest.log_end)
    {
        let added_bytes = estimate_log_bytes(&source.log, latest.log_end.index + 1)?;
        let total_bytes = latest.summary.total_bytes + added_bytes;
        let log_file = latest
            .files
            .iter()
            .filter(|file| file.name == LOG_ENTRIES_NAME);
        let log_sizes = log_file
            .flat_map(|file| &file.blocks)
            .map(|block| block.bytes);
        let log_bytes = log_sizes.sum::<u64>() + added_bytes;
        let excess_bytes = log_bytes.max(total_bytes.saturating_sub(checkpoint_bytes));
        if excess_bytes as f64 <= MAX_EXCESS_FRACTION * checkpoint_bytes as f64
            && may_continue(job, &source.store, &latest, total_bytes)?
        {
            return Ok((export, latest.files));
        }
    }
    job.progress.total_bytes.store(checkpoint_bytes, Relaxed);
    job.progress.processed_bytes.store(0, Relaxed);
    Ok((BackupExport::begin(&source.store, &source.log)?, Vec::new()))
}
