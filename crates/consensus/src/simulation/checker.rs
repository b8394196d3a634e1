//! The safety properties. A violation panics with a message that starts with "safety".
//!
//! Each forced failover starts a history of its own.

use super::scheduler::ProcessId;
use crate::entry::{Header, History};
use crate::membership::{finish_change, list_addresses};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use vecgraft_log::LogEntry;
use vecgraft_model::{LogIndex, Position};

pub fn decode_header(entry: &LogEntry) -> Header {
    Header::decode(entry.index, &entry.header).unwrap()
}

#[derive(Default)]
pub struct Checker {
    pub cluster_id: Option<u64>,
    /// Every entry that any node has committed, by history and index.
    committed: BTreeMap<(u64, LogIndex), LogEntry>,
    latest_history: u64,
    committed_records: BTreeMap<Bytes, (u64, LogIndex)>,
    refused_records: BTreeSet<Bytes>,
    /// The nodes that have fsynced each record.
    synced_nodes: BTreeMap<Bytes, BTreeSet<usize>>,
    /// When each node was last verified and recoverable.
    pub usable_at: BTreeMap<usize, Duration>,
    /// The last position that each node has served in each history, in any process.
    shown_positions: BTreeMap<(usize, u64), Position>,
    pub acknowledged: Vec<LogEntry>,
    /// For each forced history, its predecessor and the forced node's commit index. Up to that
    /// index the two are one history.
    forks: BTreeMap<u64, (u64, LogIndex)>,
    /// The process that has begun each forced history, and whether the history has a record yet.
    forces: BTreeMap<u64, (ProcessId, bool)>,
    /// The processes that have received `FAILOVER FORCE DISCARD`.
    pub discarding_processes: BTreeSet<ProcessId>,
    /// The greatest `Ancestry::revision` that each node has fsynced in each history.
    stored_revisions: BTreeMap<(usize, u64), u64>,
    /// These run on old disks on which they are a quorum, which is outside the fault model.
    pub unchecked_nodes: BTreeSet<usize>,
}

impl Checker {
    pub fn record_sync(&mut self, node: usize, entry: &LogEntry) {
        if entry.record.is_empty() {
            let header = decode_header(entry);
            let revision = self
                .stored_revisions
                .entry((node, header.history.id))
                .or_default();
            *revision = header.ancestry.revision.max(*revision);
        }
        self.synced_nodes
            .entry(entry.record.clone())
            .or_default()
            .insert(node);
    }

    /// Only the first call for `history` counts, which comes from the forced node.
    pub fn record_fork(&mut self, history: u64, predecessor: u64, commit_index: LogIndex) {
        self.forks
            .entry(history)
            .or_insert((predecessor, commit_index));
    }

    /// Checks that the first record of a forced history comes from the process that was forced.
    pub fn check_append(&mut self, process_id: ProcessId, history: u64, has_record: bool) {
        let (forced_id, had_record) = self
            .forces
            .entry(history)
            .or_insert((process_id, history == 0));
        assert!(
            *had_record || *forced_id == process_id,
            "safety: another process continues the interrupted force of history {history}"
        );
        *had_record |= has_record;
    }

    pub fn record_irrevocable_force(&mut self, history: u64) {
        (self.forces.entry(history)).and_modify(|(_, has_record)| *has_record = true);
    }

    /// True if a force has taken effect on a log of `history`, or has discarded other histories.
    pub fn is_superseded(&self, history: u64) -> bool {
        (self.forces.range(history + 1..)).any(|(id, (process_id, has_record))| {
            *has_record
                && (self.is_ancestor(history, *id)
                    || self.discarding_processes.contains(process_id))
        })
    }

    pub fn find_first_forced_history(&self) -> Option<u64> {
        let mut histories = self
            .acknowledged
            .iter()
            .map(|entry| decode_header(entry).history.id);
        histories.find(|history| *history > 0)
    }

    pub fn is_ancestor(&self, ancestor: u64, history: u64) -> bool {
        (self.forks.get(&history)).is_some_and(|&(predecessor, _)| {
            predecessor == ancestor || self.is_ancestor(ancestor, predecessor)
        })
    }

    pub fn get_stored_revision(&self, node: usize, history: u64) -> u64 {
        (self.stored_revisions.get(&(node, history)).copied()).unwrap_or(0)
    }

    /// `history` is the one that the node is on, which can be later than that of `entry`: a forced
    /// history inherits the uncommitted tail of its first primary, at indexes where the abandoned
    /// history may have committed other entries.
    pub fn check_commit(&mut self, node: usize, entry: &LogEntry, mut history: u64) {
        let History { cluster_id, id } = decode_header(entry).history;
        while let Some(&(predecessor, commit_index)) = self.forks.get(&history)
            && entry.index <= commit_index
        {
            history = predecessor;
        }
        let key = (history, entry.index);
        if !entry.record.is_empty() {
            self.latest_history = self.latest_history.max(id);
        }
        if id == 0 {
            let first_id = *self.cluster_id.get_or_insert(cluster_id);
            assert!(
                first_id == cluster_id,
                "safety: node {node} is in a second cluster"
            );
        }
        let first = self.committed.entry(key).or_insert_with(|| entry.clone());
        assert!(
            first == entry,
            "safety: node {node} commits another entry at index {}",
            entry.index
        );
        assert!(
            !self.refused_records.contains(&entry.record),
            "safety: entry {} was refused",
            entry.index
        );
        self.committed_records
            .entry(entry.record.clone())
            .or_insert(key);
    }

    pub fn check_position(&mut self, node: usize, history: u64, position: Position) {
        let previous = self
            .shown_positions
            .insert((node, history), position)
            .unwrap_or_default();
        assert!(
            position >= previous,
            "safety: node {node} serves below a position shown before: {position} after {previous}"
        );
    }

    pub fn check_refusal(&mut self, record: Bytes) {
        assert!(
            !self.committed_records.contains_key(&record),
            "safety: a committed record was refused"
        );
        self.refused_records.insert(record);
    }

    pub fn check_acknowledgement(
        &mut self,
        node: usize,
        record: &Bytes,
        index: LogIndex,
        proposed_at: Duration,
    ) {
        let key = self
            .committed_records
            .get(record)
            .filter(|key| key.1 == index);
        let entry =
            self.committed[key.expect("safety: an acknowledged record is not committed")].clone();
        let synced_nodes = self.synced_nodes.get(record).cloned().unwrap_or_default();
        assert!(
            synced_nodes.contains(&node),
            "safety: entry {index} is not fsynced on the primary"
        );
        // A membership change may have committed between the entry and its acknowledgement.
        let later_entries = self.committed.range(*key.unwrap()..(key.unwrap().0 + 1, 0));
        let count_voters = |(_, entry)| {
            finish_change(decode_header(entry).membership.membership())
                .nodes()
                .count()
        };
        let voter_count = later_entries.map(count_voters).min().unwrap();
        let is_counted =
            |other: &&usize| **other == node || self.usable_at.get(other) >= Some(&proposed_at);
        let holder_count = synced_nodes.iter().filter(is_counted).count();
        assert!(
            holder_count > voter_count / 2,
            "safety: {holder_count} of {voter_count} voters are caught up and hold entry {index}"
        );
        self.acknowledged.push(entry);
    }

    /// Returns the greatest index that any node has committed in `history`.
    pub fn get_commit_index(&self, history: u64) -> LogIndex {
        let last = self
            .committed
            .range((history, 0)..(history + 1, 0))
            .next_back();
        last.map_or(0, |(key, _)| key.1)
    }

    pub fn find_last_record(&self, history: u64) -> LogIndex {
        let mut entries = self.committed.range((history, 0)..(history + 1, 0));
        entries
            .rfind(|(_, entry)| !entry.record.is_empty())
            .map_or(0, |(key, _)| key.1)
    }

    /// Returns the greatest history whose force has taken effect.
    pub fn get_latest_history(&self) -> u64 {
        self.latest_history
    }

    pub fn get_latest_header(&self) -> Option<Header> {
        let last = self
            .committed
            .range(..(self.latest_history + 1, 0))
            .next_back();
        last.map(|(_, entry)| decode_header(entry))
    }

    pub fn list_voters(&self) -> BTreeSet<String> {
        self.get_latest_header()
            .map_or_else(BTreeSet::new, |header| {
                list_addresses(header.membership.membership())
            })
    }

    /// Checks that `store` has every acknowledged entry, except those of the superseded histories below
    /// `min_history`.
    pub fn check_store(&self, store: &[LogEntry], min_history: u64) {
        for entry in &self.acknowledged {
            let history = decode_header(entry).history.id;
            let is_required = history >= min_history || !self.is_superseded(history);
            let is_present = store.get(entry.index as usize - 1) == Some(entry);
            assert!(
                is_present || !is_required,
                "safety: acknowledged entry {} is lost",
                entry.index
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::entry::{StoredMembership, create_log_id};
    use crate::membership::create_membership;

    const FORCED_HISTORY: u64 = 7;

    /// Checks commits of an index, a record and the committing node's history, after a fork at 2.
    fn check_commits(commits: &[(LogIndex, &'static str, u64)]) {
        let mut checker = Checker::default();
        checker.record_fork(FORCED_HISTORY, 0, 2);
        for (node, &(index, record, history)) in commits.iter().enumerate() {
            let membership = create_membership([(1, "node".into())].into(), [1].into());
            let header = Header {
                log_id: create_log_id(1, 1, index),
                history: History {
                    cluster_id: 1,
                    id: 0,
                },
                ancestry: Default::default(),
                membership: StoredMembership::new(None, membership),
            };
            let (header, record) = (header.encode(), record.into());
            checker.check_commit(
                node,
                &LogEntry {
                    index,
                    header,
                    record,
                },
                history,
            );
        }
    }

    #[test]
    fn accept_different_entries_after_a_fork() {
        check_commits(&[(3, "abandoned", 0), (3, "inherited", FORCED_HISTORY)]);
    }

    #[test]
    #[should_panic(expected = "safety: node 1 commits another entry at index 2")]
    fn reject_a_forced_history_that_replaces_the_shared_prefix() {
        check_commits(&[(2, "shared", 0), (2, "other", FORCED_HISTORY)]);
    }

    #[test]
    #[should_panic(expected = "safety: node 2 commits another entry at index 3")]
    fn reject_a_conflict_within_the_abandoned_history_that_matches_the_forced_one() {
        check_commits(&[
            (3, "abandoned", 0),
            (3, "inherited", FORCED_HISTORY),
            (3, "inherited", 0),
        ]);
    }
}
