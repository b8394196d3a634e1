//! Lists backups, chooses the expired ones, and deletes the blocks that no backup names.

use crate::lock::{Lock, LockKind};
use crate::{BackupSummary, Repository};
use anyhow::{Context, Result};
use std::collections::HashMap;

/// One request to S3. The lock is checked before each.
const DELETION_BATCH_COUNT: usize = 1000;

#[derive(serde::Serialize)]
pub struct ListedBackup {
    /// Holds only the name if the manifest cannot be decoded.
    #[serde(flatten)]
    pub summary: BackupSummary,
    pub damage: Option<String>,
}

/// Returns the backups, the oldest first. It checks the presence and size of each block.
pub async fn list_backups(repository: &Repository) -> Result<Vec<ListedBackup>> {
    // The blocks of a listed backup were written before it, so they are listed second.
    let names = repository.list_names().await?;
    let stored_blocks = repository.list_blocks().await?;
    let mut backups = Vec::new();
    for name in names {
        let (summary, damage) = match repository.find_manifest(&name).await? {
            None => continue,
            Some(Err(error)) => (BackupSummary::default(), Some(format!("{error:#}"))),
            Some(Ok(manifest)) => {
                let blocks = manifest.iterate_blocks();
                let count = blocks
                    .filter(|block| !stored_blocks.contains(block))
                    .count();
                let damage = format!("{count} of its blocks are missing or have another size");
                (manifest.summary, (count > 0).then_some(damage))
            }
        };
        let summary = BackupSummary { name, ..summary };
        backups.push(ListedBackup { summary, damage });
    }
    backups.sort_by_key(|backup| backup.summary.time);
    Ok(backups)
}

/// Returns the names of those `backups` after which their cluster has `keep_count` undamaged ones.
/// Positions give the order, so neither a lagging node nor a wrong clock displaces newer data.
pub fn select_expired_backups(backups: &[ListedBackup], keep_count: usize) -> Vec<String> {
    let mut backups = Vec::from_iter(backups);
    backups.sort_by_key(|backup| (backup.summary.position, backup.summary.time));
    let (mut later_counts, mut names) = (HashMap::new(), Vec::new());
    for ListedBackup { summary, damage } in backups.into_iter().rev() {
        let later_count = later_counts.entry(&summary.cluster_id).or_insert(0);
        if *later_count >= keep_count {
            names.push(summary.name.clone());
        }
        *later_count += usize::from(damage.is_none());
    }
    names
}

/// Returns the bytes that it has freed, or `None` if it has to leave them to a running backup.
pub async fn collect_garbage(repository: &Repository) -> Result<Option<u64>> {
    let lock = Lock::acquire(repository, LockKind::Collection).await?;
    let result = delete_unused_blocks(repository, &lock).await;
    lock.release().await;
    result
}

async fn delete_unused_blocks(repository: &Repository, lock: &Lock) -> Result<Option<u64>> {
    if lock.is_blocked_by(LockKind::Backup).await? {
        return Ok(None);
    }
    let stored_blocks = repository.list_blocks().await?.into_iter();
    let mut unused_blocks: HashMap<_, _> =
        stored_blocks.map(|block| (block.sha256, block)).collect();
    for name in repository.list_names().await? {
        let manifest = (repository.find_manifest(&name).await?.transpose()).with_context(|| {
            format!("no block is deleted while those of backup {name:?} are unknown")
        })?;
        for block in manifest
            .iter()
            .flat_map(|manifest| manifest.iterate_blocks())
        {
            unused_blocks.remove(&block.sha256);
        }
    }
    let unused_blocks = Vec::from_iter(unused_blocks.into_values());
    for blocks in unused_blocks.chunks(DELETION_BATCH_COUNT) {
        lock.check_validity()?;
        repository.delete_blocks(blocks).await?;
    }
    Ok(Some(unused_blocks.iter().map(|block| block.bytes).sum()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_the_latest_undamaged_backups_of_each_cluster() {
        let backups = ["a4", "b1", "a2", "a3!", "a1", "a5!"].map(|name| ListedBackup {
            summary: BackupSummary {
                name: name.into(),
                cluster_id: name[..1].into(),
                position: name[1..2].parse().unwrap(),
                ..BackupSummary::default()
            },
            damage: name.ends_with('!').then(String::new),
        });
        assert_eq!(select_expired_backups(&backups, 1), ["a3!", "a2", "a1"]);
        assert_eq!(select_expired_backups(&backups, 2), ["a1"]);
        assert!(select_expired_backups(&backups, 4).is_empty());
    }
}
