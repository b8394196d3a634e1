//! Lists backups, deletes the expired ones, and deletes the blocks that no backup names.
//!
//! Invariant: a backup expires only after its successors have been downloaded and found intact.

use crate::lock::{Lock, LockKind};
use crate::manifest::Manifest;
use crate::verify::Verifier;
use crate::{BackupSummary, Progress, Repository, describe_error};
use anyhow::{Context, Result, ensure};
use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::sync::atomic::Ordering::Relaxed;
use vecgraft_model::{HistoryRelation, Lineage, Position};

#[derive(serde::Serialize)]
pub struct ListedBackup {
    /// Holds only the name if the manifest cannot be read.
    #[serde(flatten)]
    pub summary: BackupSummary,
    pub damage: Option<String>,
    #[serde(skip)]
    lineage: Option<Lineage>,
}

impl ListedBackup {
    /// Returns whether this backup, which has the higher position, replaces `other`. Copies of one data
    /// directory share their cluster id, and only their names or lineages tell them apart.
    fn is_successor(&self, other: &Self) -> bool {
        let (own_summary, summary) = (&self.summary, &other.summary);
        own_summary.cluster_id == summary.cluster_id
            && own_summary.cluster_name == summary.cluster_name
            && match (&other.lineage, &self.lineage) {
                // A force also starts a rehearsal on a copy, beside which the original still runs.
                (Some(lineage), Some(own)) => {
                    lineage.compare_history(Position(summary.position), own)
                        == HistoryRelation::Prefix
                        && lineage.find_last_force() == own.find_last_force()
                }
                // A manifest of 0.4.0 has no lineage, so it may precede or follow any force.
                (Some(_), None) => false,
                (None, own) => {
                    own_summary.time >= summary.time
                        && own.as_ref().and_then(Lineage::find_last_force).is_none()
                }
            }
    }
}

/// Returns the backups, the oldest first. It checks the presence and size of each block.
pub async fn list_backups(repository: &Repository) -> Result<Vec<ListedBackup>> {
    // The blocks of a listed backup were written before it, so they are listed second.
    let names = repository.list_names().await?;
    let stored_blocks = repository.list_blocks().await?;
    let mut backups = Vec::new();
    for name in names {
        let (summary, lineage, damage) = match repository.find_manifest(&name).await? {
            None => continue,
            Some(Err(error)) => (BackupSummary::default(), None, Some(describe_error(&error))),
            Some(Ok(manifest)) => {
                let blocks = manifest.iterate_blocks();
                let count = blocks
                    .filter(|block| !stored_blocks.contains(block))
                    .count();
                let damage = format!("{count} of its blocks are missing or have another size");
                let damage = (count > 0).then_some(damage);
                (manifest.summary, manifest.lineage, damage)
            }
        };
        backups.push(ListedBackup {
            summary: BackupSummary { name, ..summary },
            damage,
            lineage,
        });
    }
    backups.sort_by_key(|backup| backup.summary.time);
    Ok(backups)
}

/// Returns the `backups` that have `keep_count` successors for which `is_intact` holds, with those.
/// Positions give the order, so neither a lagging node nor a wrong clock displaces newer data.
async fn select_expired_backups(
    backups: &[ListedBackup],
    keep_count: usize,
    mut is_intact: impl AsyncFnMut(&BackupSummary) -> Result<bool>,
) -> Result<Vec<(&BackupSummary, Vec<&BackupSummary>)>> {
    let mut backups = Vec::from_iter(backups);
    backups.sort_by_key(|ListedBackup { summary, .. }| {
        Reverse((summary.position, summary.time, &summary.name))
    });
    let (mut kept, mut expired) = (Vec::<&ListedBackup>::new(), Vec::new());
    for backup in backups {
        let candidates = Vec::from_iter(kept.iter().filter(|kept| kept.is_successor(backup)));
        let mut successors = Vec::new();
        for (index, candidate) in candidates.iter().enumerate() {
            let missing_count = keep_count - successors.len();
            if (1..=candidates.len() - index).contains(&missing_count)
                && is_intact(&candidate.summary).await?
            {
                successors.push(&candidate.summary);
            }
        }
        if successors.len() == keep_count {
            expired.push((&backup.summary, successors));
        } else if backup.damage.is_none() {
            kept.push(backup);
        }
    }
    Ok(expired)
}

/// Returns the manifest of a listed backup, unless that has been deleted or its name has been reused.
async fn reread_manifest(
    repository: &Repository,
    summary: &BackupSummary,
) -> Result<Option<Manifest>> {
    let manifest = repository.find_manifest(&summary.name).await?;
    Ok((manifest.and_then(Result::ok)).filter(|manifest| manifest.summary.time == summary.time))
}

/// Deletes the backups that have `keep_count` intact successors, and calls `report` with a line for each
/// deleted or damaged backup. Their blocks stay until the next garbage collection. Returns the names of
/// the remaining backups that are damaged.
pub async fn delete_expired_backups(
    repository: &Repository,
    keep_count: usize,
    progress: &Progress,
    report: impl Fn(String),
) -> Result<Vec<String>> {
    let backups = list_backups(repository).await?;
    let report_block = |byte_count| progress.add_block(byte_count, true);
    let (mut verifier, mut outcomes) = (Verifier::new(repository, &report_block), HashMap::new());
    let mut is_intact = async |summary: &BackupSummary| {
        let name = &summary.name;
        if !outcomes.contains_key(name)
            && let Some(manifest) = reread_manifest(repository, summary).await?
        {
            let total_bytes = progress.processed_bytes.load(Relaxed) + summary.total_bytes;
            progress.total_bytes.store(total_bytes, Relaxed);
            let damage = verifier.find_damage(&manifest).await?;
            if let Some(error) = damage.as_ref().map(|damage| describe_error(&damage.error)) {
                report(format!(
                    "backup {name} is damaged, and does not count: {error}"
                ));
            }
            outcomes.insert(name.clone(), damage.is_none());
        }
        Ok(outcomes.get(name) == Some(&true))
    };
    for (summary, successors) in
        select_expired_backups(&backups, keep_count, &mut is_intact).await?
    {
        // The downloads may have taken hours.
        let mut is_unchanged = true;
        for summary in successors.into_iter().chain([summary]) {
            is_unchanged = is_unchanged && reread_manifest(repository, summary).await?.is_some();
        }
        if is_unchanged {
            repository.delete_backup(&summary.name).await?;
            report(format!("deleted backup {}", summary.name));
        }
    }
    let mut damaged_names = Vec::new();
    for backup in &backups {
        let name = &backup.summary.name;
        // This command or another may have deleted it.
        if (backup.damage.is_some() || !is_intact(&backup.summary).await?)
            && reread_manifest(repository, &backup.summary)
                .await?
                .is_some()
        {
            damaged_names.push(name.clone());
        }
    }
    Ok(damaged_names)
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
    let describe_unknown =
        |name: &str| format!("no block is deleted while those of backup {name:?} are unknown");
    let mut read_names = HashSet::new();
    for name in repository.list_names().await? {
        let manifest = repository.find_manifest(&name).await?.transpose();
        if let Some(manifest) = manifest.with_context(|| describe_unknown(&name))? {
            for block in manifest.iterate_blocks() {
                unused_blocks.remove(&block.sha256);
            }
            read_names.insert(name);
        }
    }
    // A manifest that was not found counts as deleted only if it is no longer listed either.
    for name in repository.list_names().await? {
        ensure!(read_names.contains(&name), describe_unknown(&name));
    }
    let unused_blocks = Vec::from_iter(unused_blocks.into_values());
    repository.delete_blocks(&unused_blocks, lock).await?;
    Ok(Some(unused_blocks.iter().map(|block| block.bytes).sum()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use vecgraft_model::Leadership;

    /// A name is the cluster and the position, and ends with '!' for missing blocks or '?' for changed ones.
    fn create_backup(name: &str) -> ListedBackup {
        ListedBackup {
            summary: BackupSummary {
                name: name.into(),
                cluster_id: name[..1].to_lowercase(),
                cluster_name: Some(name[..1].into()),
                position: name[1..2].parse().unwrap(),
                ..BackupSummary::default()
            },
            damage: name.ends_with('!').then(String::new),
            lineage: None,
        }
    }

    async fn list_expired_names(backups: &[ListedBackup], keep_count: usize) -> Vec<&str> {
        let is_intact = async |summary: &BackupSummary| Ok(!summary.name.ends_with('?'));
        let expired = select_expired_backups(backups, keep_count, is_intact).await;
        Vec::from_iter(expired.unwrap().iter().map(|(summary, _)| &*summary.name))
    }

    #[tokio::test]
    async fn keep_the_latest_undamaged_backups_of_each_cluster() {
        let backups = ["a4", "b1", "A1", "a2", "a3!", "a1", "a5!", "a6?"].map(create_backup);
        assert_eq!(list_expired_names(&backups, 1).await, ["a3!", "a2", "a1"]);
        assert_eq!(list_expired_names(&backups, 2).await, ["a1"]);
        assert!(list_expired_names(&backups, 4).await.is_empty());
    }

    #[tokio::test]
    async fn keep_the_latest_backup_of_each_copy_of_a_data_directory() {
        // Each copy begins its own leadership at position 2. A backup's time is its index.
        let create_backups = |copies: [(&str, u64, bool); 4]| {
            let backups = (0..).zip(copies).map(|(time, (name, nonce, is_forced))| {
                let (mut backup, parent_position) = (create_backup(name), Position(2));
                let mut lineage = Lineage::for_new_cluster(1, Position(0));
                lineage.push_leadership(Leadership {
                    nonce,
                    parent_position,
                    is_forced,
                });
                backup.summary.time = jiff::Timestamp::from_second(time).unwrap();
                backup.lineage = Some(lineage);
                backup
            });
            Vec::from_iter(backups)
        };
        let (first, second) = (("a3", 7, false), ("a4", 7, false));
        let copied = create_backups([first, second, ("a8", 9, false), ("a9", 9, false)]);
        assert_eq!(list_expired_names(&copied, 1).await, ["a8", "a3"]);
        let abandoned = create_backups([first, second, ("a8", 9, true), ("a9", 9, true)]);
        assert_eq!(list_expired_names(&abandoned, 1).await, ["a8", "a3"]);
        let unchanged = create_backups([
            ("a1", 7, false),
            ("a2", 7, false),
            ("a8", 9, true),
            ("a9", 9, true),
        ]);
        assert_eq!(list_expired_names(&unchanged, 1).await, ["a8", "a1"]);
        let continued = create_backups([first, ("a8", 9, true), ("a9", 9, true), second]);
        assert_eq!(list_expired_names(&continued, 1).await, ["a8", "a3"]);
        for (is_forced, expected) in [(false, &["a8", "a4", "a3"][..]), (true, &["a8", "a3"])] {
            let mut upgraded =
                create_backups([first, second, ("a8", 9, is_forced), ("a9", 9, is_forced)]);
            (upgraded[..2].iter_mut()).for_each(|backup| backup.lineage = None);
            assert_eq!(list_expired_names(&upgraded, 1).await, expected);
        }
        let mut rolled_back = abandoned;
        (rolled_back[2..].iter_mut()).for_each(|backup| backup.lineage = None);
        assert_eq!(list_expired_names(&rolled_back, 1).await, ["a8", "a3"]);
        let mut without_lineages = continued;
        (without_lineages.iter_mut()).for_each(|backup| backup.lineage = None);
        assert_eq!(list_expired_names(&without_lineages, 1).await, ["a8", "a3"]);
    }
}
