//! A node's disk: the log, the state file and the host's checkpoint.
//!
//! A crash keeps any prefix of the log that includes the fsynced entries, and the commit index as
//! it was at the last fsync.

use super::checker::{Checker, decode_header};
use super::scheduler::{draw_bool, draw_duration, draw_number, get_current_process};
use super::store::Store;
use super::world::{Defect, Settings};
use crate::durable_state::DurableState;
use crate::storage::{EntryLog, StateFile};
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::sleep;
use vecgraft_log::{LogBounds, LogEntry};
use vecgraft_model::LogIndex;

#[derive(Clone, Default)]
pub struct DiskImage {
    entries: VecDeque<LogEntry>,
    purged_index: LogIndex,
    synced_index: LogIndex,
    commit_index: LogIndex,
    synced_commit_index: LogIndex,
    /// The last record that the host may have shown, or written to its vector files.
    applied_record_index: LogIndex,
    has_failed: bool,
    rewrite_count: u64,
    /// Reading this entry fails.
    damaged_index: Option<LogIndex>,
    /// The entries through this index are not in memory, and each read of them takes this long.
    pub uncached: (LogIndex, Duration),
    /// The history of the primary that the host last followed. The log reaches it only later.
    pub followed_history: u64,
    state_bytes: Option<Vec<u8>>,
    pub checkpoint: Option<Store>,
}

impl DiskImage {
    pub fn get_last_index(&self) -> LogIndex {
        self.purged_index + self.entries.len() as u64
    }

    pub fn get_commit_index(&self) -> LogIndex {
        self.commit_index
    }

    pub fn get_entry(&self, index: LogIndex) -> Option<&LogEntry> {
        self.entries
            .get(index.checked_sub(self.purged_index + 1)? as usize)
    }

    pub fn damage_state_file(&mut self) {
        self.state_bytes
            .iter_mut()
            .for_each(|bytes| bytes.truncate(3));
    }

    /// Damages the entry `offset` entries before the last one, or the first.
    pub fn damage_entry(&mut self, offset: u64) {
        self.damaged_index = Some(
            self.get_last_index()
                .saturating_sub(offset)
                .max(self.purged_index + 1),
        );
        self.damaged_index.take_if(|_| self.entries.is_empty());
    }

    pub fn get_damaged_index(&self) -> Option<LogIndex> {
        self.damaged_index
            .filter(|index| *index > self.purged_index)
    }

    pub fn update_state(&mut self, update: impl FnOnce(&mut DurableState)) {
        let bytes = self.state_bytes.as_mut().expect("the disk has no state");
        let mut state = DurableState::decode(bytes).unwrap().unwrap();
        update(&mut state);
        *bytes = state.encode();
    }

    /// The stored commit index is only a lower bound.
    pub fn forget_commit_index(&mut self) {
        (self.commit_index, self.synced_commit_index) = (self.purged_index, self.purged_index);
    }

    pub fn remove_state_file(&mut self) {
        self.state_bytes = None;
    }

    /// What remains after a damaged log was moved aside.
    pub fn remove_log(&mut self) {
        *self = Self {
            state_bytes: self.state_bytes.take(),
            ..Self::default()
        };
    }

    pub fn get_history(&self) -> u64 {
        self.entries
            .back()
            .map_or(0, |entry| decode_header(entry).history.id)
    }

    fn get_committing_history(&self, checker: &Checker) -> u64 {
        match checker.is_ancestor(self.get_history(), self.followed_history) {
            true => self.followed_history,
            false => self.get_history(),
        }
    }

    /// Returns what a restart would find after a power loss now.
    pub fn copy_after_crash(&self) -> Self {
        let unsynced_count = (self.get_last_index() - self.synced_index) as usize;
        let mut image = self.clone();
        image
            .entries
            .truncate(self.entries.len() - draw_number(0..unsynced_count + 1));
        image.synced_index = image.get_last_index();
        image.commit_index = self.synced_commit_index.min(image.synced_index);
        image.applied_record_index = self.applied_record_index.min(image.synced_index);
        image.has_failed = false;
        image
    }
}

/// A fault that loses no data and returns no error.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub enum DiskCondition {
    #[default]
    Healthy,
    /// Each operation takes up to a quarter more than this.
    Slow {
        duration_ms: usize,
    },
    Frozen,
    /// Only the reserve for deletes is left.
    Full,
}

pub struct Disk {
    pub node: usize,
    pub image: Mutex<DiskImage>,
    pub condition: Mutex<DiskCondition>,
    pub changes: watch::Sender<()>,
    pub checker: Arc<Mutex<Checker>>,
    pub settings: Settings,
}

impl Disk {
    fn update_image<T>(&self, update: impl FnOnce(&mut DiskImage) -> T) -> T {
        let result = update(&mut self.image.lock());
        self.changes.send_replace(());
        result
    }

    async fn wait_for_io(&self) {
        let is_slow = self.settings.has_slow_io && draw_bool(0.02);
        sleep(draw_duration(if is_slow { 20..800 } else { 1..4 })).await;
        let mut changes = self.changes.subscribe();
        while self.get_condition() == DiskCondition::Frozen {
            changes.changed().await.unwrap();
        }
        if let DiskCondition::Slow { duration_ms } = self.get_condition() {
            sleep(draw_duration(duration_ms..duration_ms * 5 / 4)).await;
        }
    }

    pub fn get_condition(&self) -> DiskCondition {
        *self.condition.lock()
    }

    pub fn set_condition(&self, condition: DiskCondition) {
        if std::mem::replace(&mut *self.condition.lock(), condition) != condition {
            tracing::info!(self.node, ?condition, "FAULT: disk");
            self.changes.send_replace(());
        }
    }

    pub fn set_log_failed(&self, has_failed: bool) {
        self.update_image(|image| image.has_failed = has_failed);
    }

    pub fn reset_log(&self, next_index: LogIndex) {
        self.update_image(|image| {
            image.entries.clear();
            image.rewrite_count += 1;
            (image.damaged_index, image.uncached.0) = (None, 0);
            image.purged_index = next_index - 1;
            image.synced_index = image.purged_index;
            image.commit_index = image.purged_index;
            image.synced_commit_index = image.purged_index;
            image.applied_record_index = 0;
        });
    }

    pub fn purge_before(&self, index: LogIndex) {
        let mut image = self.image.lock();
        while image.purged_index + 1 < index.min(image.synced_index) {
            image.entries.pop_front();
            image.purged_index += 1;
        }
        image.synced_commit_index = image.synced_commit_index.max(image.purged_index);
    }

    pub fn truncate_now(&self, index: LogIndex) {
        self.update_image(|image| {
            assert!(
                index >= image.commit_index,
                "safety: node {} truncates committed entry {}",
                self.node,
                index + 1
            );
            image
                .entries
                .truncate((index - image.purged_index) as usize);
            image.synced_index = image.synced_index.min(index);
            image.rewrite_count += 1;
            image.damaged_index.take_if(|damaged| *damaged > index);
        });
    }

    pub fn append_now(&self, entries: Vec<LogEntry>) -> io::Result<()> {
        self.check_failure()?;
        self.update_image(|image| {
            for entry in entries {
                assert_eq!(
                    entry.index,
                    image.get_last_index() + 1,
                    "the log of node {} has a gap",
                    self.node
                );
                let history = decode_header(&entry).history.id;
                let checker = &mut self.checker.lock();
                if history > image.get_history() {
                    let predecessor = image.get_committing_history(checker);
                    checker.record_fork(history, predecessor, image.commit_index);
                    // An undo cannot take back the commits that a crash had lost before the force.
                    image.applied_record_index = image.applied_record_index.min(image.commit_index);
                }
                checker.check_append(get_current_process(), history, !entry.record.is_empty());
                image.entries.push_back(entry);
            }
        });
        Ok(())
    }

    /// Only a force that inherits an uncommitted record may take effect before its own first one.
    fn record_irrevocable_force(&self, state_bytes: &[u8]) {
        let state = DurableState::decode(state_bytes).unwrap().unwrap();
        let image = self.image.lock();
        if let Some(force) = state.pending_force
            && let Some(entry) = image.get_entry(force.commit_index)
            && decode_header(entry).history.id == force.history_id
            && (image.entries.iter())
                .any(|entry| entry.index > image.commit_index && !entry.record.is_empty())
        {
            self.checker
                .lock()
                .record_irrevocable_force(force.history_id);
        }
    }

    fn check_failure(&self) -> io::Result<()> {
        self.get_failure()
            .map_or(Ok(()), |failure| Err(io::Error::other(failure)))
    }

    pub async fn run_syncs(self: Arc<Self>) {
        // A crash may have kept entries whose fsync had not returned.
        for entry in &self.image.lock().entries {
            self.checker.lock().record_sync(self.node, entry);
        }
        let mut changes = self.changes.subscribe();
        loop {
            let bounds = self.get_bounds();
            let last_entry = self.image.lock().get_entry(bounds.last_index).cloned();
            if bounds.synced_index == bounds.last_index || self.check_failure().is_err() {
                changes.changed().await.unwrap();
                continue;
            }
            self.wait_for_io().await;
            self.update_image(|image| {
                if !image.has_failed && image.get_entry(bounds.last_index) == last_entry.as_ref() {
                    for index in image.synced_index + 1..=bounds.last_index {
                        self.checker
                            .lock()
                            .record_sync(self.node, image.get_entry(index).unwrap());
                    }
                    image.synced_index = bounds.last_index;
                    image.synced_commit_index = image.synced_commit_index.max(bounds.commit_index);
                }
            });
        }
    }
}

impl EntryLog for Disk {
    fn get_bounds(&self) -> LogBounds {
        let image = self.image.lock();
        LogBounds {
            first_index: image.purged_index + 1,
            last_index: image.get_last_index(),
            synced_index: image.synced_index,
            commit_index: image.commit_index,
        }
    }

    fn get_failure(&self) -> Option<String> {
        self.image
            .lock()
            .has_failed
            .then(|| "simulated I/O error".to_owned())
    }

    fn get_rewrite_count(&self) -> u64 {
        self.image.lock().rewrite_count
    }

    fn has_space(&self) -> bool {
        self.get_condition() != DiskCondition::Full
    }

    fn is_space_low(&self) -> bool {
        !self.has_space()
    }

    fn set_commit_index(&self, index: LogIndex) {
        self.update_image(|image| {
            while image.commit_index < index.min(image.get_last_index()) {
                image.commit_index += 1;
                let entry = image.get_entry(image.commit_index).unwrap();
                let checker = &mut self.checker.lock();
                let history = image.get_committing_history(checker);
                if !checker.unchecked_nodes.contains(&self.node) {
                    checker.check_commit(self.node, entry, history);
                }
                if !entry.record.is_empty() {
                    image.applied_record_index = entry.index;
                }
            }
        });
    }

    fn lower_commit_index(&self, index: LogIndex) {
        self.update_image(|image| {
            assert!(
                index >= image.applied_record_index,
                "safety: node {} takes back the commit of record {}",
                self.node,
                image.applied_record_index
            );
            image.commit_index = index.clamp(image.purged_index, image.commit_index);
            image.synced_commit_index = image.synced_commit_index.min(image.commit_index);
        });
    }

    fn append_entries(&self, entries: Vec<LogEntry>) -> BoxFuture<'_, io::Result<()>> {
        async { self.append_now(entries) }.boxed()
    }

    fn read_entries(
        &self,
        first_index: LogIndex,
        last_index: LogIndex,
        _: usize,
    ) -> BoxFuture<'_, io::Result<Vec<LogEntry>>> {
        Box::pin(async move {
            if self.settings.has_slow_io && draw_bool(0.05) {
                sleep(draw_duration(1..10)).await;
            }
            let (uncached_index, read_duration) = self.image.lock().uncached;
            if first_index <= uncached_index {
                sleep(read_duration).await;
            }
            let image = self.image.lock();
            let entries =
                (first_index..=last_index).map_while(|index| image.get_entry(index).cloned());
            let entries: Vec<_> = entries.take(draw_number(1..40)).collect();
            if entries
                .iter()
                .any(|entry| Some(entry.index) == image.damaged_index)
            {
                return Err(io::Error::new(
                    io::ErrorKind::InvalidData,
                    "simulated damage",
                ));
            }
            match entries.is_empty() {
                true => Err(io::Error::other(format!(
                    "the log has no entry {first_index}"
                ))),
                false => Ok(entries),
            }
        })
    }

    fn truncate_after(&self, index: LogIndex) -> BoxFuture<'_, io::Result<()>> {
        Box::pin(async move {
            self.wait_for_io().await;
            self.check_failure()?;
            self.truncate_now(index);
            Ok(())
        })
    }

    fn wait_for_sync(&self, index: LogIndex) -> BoxFuture<'_, io::Result<()>> {
        Box::pin(async move {
            let mut changes = self.changes.subscribe();
            while self.get_bounds().synced_index < index
                && self.settings.defect != Some(Defect::SkipSyncWait)
            {
                self.check_failure()?;
                changes.changed().await.unwrap();
            }
            Ok(())
        })
    }
}

impl StateFile for Disk {
    fn read_state(&self) -> BoxFuture<'_, io::Result<Option<Vec<u8>>>> {
        let mut image = self.image.lock();
        if self.settings.defect == Some(Defect::CompletePendingForce) && image.state_bytes.is_some()
        {
            image.update_state(|state| state.pending_force = None);
        }
        if self.settings.defect == Some(Defect::SupersedeSiblings) && image.state_bytes.is_some() {
            let history = self.checker.lock().find_first_forced_history();
            if let Some(history) = history.filter(|_| image.get_history() == 0) {
                image.update_state(|state| state.abandoned_ids.insert_id(history));
            }
        }
        std::future::ready(Ok(image.state_bytes.clone())).boxed()
    }

    fn write_state(&self, bytes: Vec<u8>) -> BoxFuture<'_, io::Result<()>> {
        Box::pin(async move {
            self.wait_for_io().await;
            self.check_failure()?;
            self.record_irrevocable_force(&bytes);
            self.image.lock().state_bytes = Some(bytes);
            self.wait_for_io().await;
            Ok(())
        })
    }
}
