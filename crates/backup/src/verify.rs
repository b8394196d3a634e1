//! Downloads a backup to find out whether it restores.

use crate::lock::{Lock, LockKind};
use crate::manifest::{Block, Manifest};
use crate::repository::BlockDamage;
use crate::{BackupSummary, Progress, Repository};
use anyhow::{Result, anyhow, bail};
use futures_util::{StreamExt, stream};
use std::collections::HashSet;
use std::sync::atomic::Ordering::Relaxed;
use vecgraft_persistence::PositionCheck;

pub(crate) const MAX_DOWNLOAD_COUNT: usize = 16;

pub(crate) struct Damage {
    pub error: anyhow::Error,
    /// The blocks that were read, and have another hash.
    pub changed_blocks: Vec<Block>,
}

pub(crate) struct Verifier<'a> {
    pub repository: &'a Repository,
    /// Receives the size of each downloaded block.
    pub report_block: &'a dyn Fn(u64),
    pub download_count: usize,
    /// Otherwise the first damaged block ends a verification.
    pub finds_all_damage: bool,
    /// Those that this verifier has read. Backups share most of their blocks.
    pub intact_blocks: HashSet<Block>,
    /// The graph epoch of the last intact backup's checkpoint, and whether that has the shared graph.
    pub graph_version: (u64, bool),
}

impl<'a> Verifier<'a> {
    pub fn new(repository: &'a Repository, report_block: &'a dyn Fn(u64)) -> Self {
        Self {
            repository,
            report_block,
            download_count: MAX_DOWNLOAD_COUNT,
            finds_all_damage: false,
            intact_blocks: HashSet::new(),
            graph_version: Default::default(),
        }
    }

    /// Returns `None` if each block has its hash, and the log leads from the checkpoint to the
    /// manifest's position. Fails if the whole repository is unreachable.
    pub async fn find_damage(&mut self, manifest: &Manifest) -> Result<Option<Damage>> {
        let (repository, mut unique_blocks) = (self.repository, HashSet::new());
        let mut blocks = Vec::new();
        for file in &manifest.files {
            let is_parsed = PositionCheck::needs_file(&file.name);
            let is_needed = |block: &&Block| {
                is_parsed || (!self.intact_blocks.contains(block) && unique_blocks.insert(**block))
            };
            let needed_blocks = file.blocks.iter().filter(is_needed);
            blocks.extend(needed_blocks.map(|block| (&file.name, *block)));
        }
        let mut results = stream::iter(blocks)
            .map(|(name, block)| async move { (name, block, repository.read_block(block).await) })
            .buffered(self.download_count);
        let mut check = Ok(PositionCheck::default());
        let (mut errors, mut changed_blocks) = (Vec::new(), Vec::new());
        while let Some((name, block, result)) = results.next().await {
            (self.report_block)(block.bytes);
            match result {
                Ok(bytes) => {
                    self.intact_blocks.insert(block);
                    if errors.is_empty() {
                        check = check.and_then(|check| check.append_bytes(name, &bytes));
                    }
                    continue;
                }
                Err(BlockDamage::Changed(_)) => changed_blocks.push(block),
                Err(BlockDamage::Missing(_)) => {}
                Err(BlockDamage::Unreadable(..)) => repository.check_availability().await?,
            }
            errors.extend(result.err());
            if !self.finds_all_damage {
                break;
            }
        }
        let error = match errors.first() {
            Some(error) if self.finds_all_damage => {
                Some(anyhow!("{} of its blocks fail: {error}", errors.len()))
            }
            Some(error) => Some(anyhow!("{error}")),
            None => (check.and_then(|check| check.finish(manifest.summary.position)))
                .map(|graph_version| self.graph_version = graph_version)
                .err()
                .map(Into::into),
        };
        Ok(error.map(|error| Damage {
            error,
            changed_blocks,
        }))
    }
}

/// Fails unless the backup restores. With `deletes_damage`, it deletes the blocks with another hash.
pub async fn verify_backup(
    repository: &Repository,
    name: &str,
    deletes_damage: bool,
    progress: &Progress,
) -> Result<BackupSummary> {
    let manifest = repository.read_manifest(name).await?;
    (progress.total_bytes).store(manifest.summary.total_bytes, Relaxed);
    let report_block = |byte_count| progress.add_block(byte_count, true);
    let mut verifier = Verifier::new(repository, &report_block);
    verifier.finds_all_damage = true;
    let Some(damage) = verifier.find_damage(&manifest).await? else {
        return Ok(manifest.summary);
    };
    // A backup that was deleted meanwhile lacks blocks too.
    repository.read_manifest(name).await?;
    let mut note = "";
    if deletes_damage && !damage.changed_blocks.is_empty() {
        let lock = Lock::acquire(repository, LockKind::Collection).await?;
        let result = delete_changed_blocks(repository, &lock, &damage.changed_blocks).await;
        lock.release().await;
        if !result? {
            note = "; no block was deleted, because a backup is running";
        }
    }
    bail!("backup {name:?} is damaged: {:#}{note}", damage.error)
}

/// Reads each block again, because a backup may have replaced it. Returns false while one is running.
async fn delete_changed_blocks(
    repository: &Repository,
    lock: &Lock,
    blocks: &[Block],
) -> Result<bool> {
    if lock.is_blocked_by(LockKind::Backup).await? {
        return Ok(false);
    }
    for &block in blocks {
        if let Err(BlockDamage::Changed(_)) = repository.read_block(block).await {
            repository.delete_blocks(&[block], lock).await?;
        }
    }
    Ok(true)
}
