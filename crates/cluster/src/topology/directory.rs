//! What this node knows of each node of the cluster.
//!
//! The primary's registry writes its directory, and every other node copies its parent's. While
//! there is no primary, each node's answer to a probe renews its own entry, so that running nodes
//! can be told from lost ones.

use super::messages::{DirectoryChanges, Member};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use vecgraft_model::{NodeAddress, NodeRole, NodeStatus, ServingState};

/// Without a primary, an entry is listed for this long beyond the interval of its probes. It spans
/// the time to notice that the primary is silent.
const STATUS_LIFETIME: Duration = Duration::from_secs(3);
/// A node without a primary probes one read replica in this time, so each node also answers one.
const SWEEP_INTERVAL_PER_NODE: Duration = Duration::from_millis(100);

struct Entry {
    member: Member,
    receive_time: Instant,
    /// The directory's `version` at the last change of this entry.
    version: u64,
}

impl Entry {
    fn get_age(&self, now: Instant) -> Duration {
        let age_at_receipt = Duration::from_millis(self.member.report.status.age_ms);
        now.duration_since(self.receive_time) + age_at_receipt
    }

    fn copy_member(&self, now: Instant) -> Member {
        let mut member = self.member.clone();
        member.report.status.age_ms = self.get_age(now).as_millis() as u64;
        member
    }
}

/// The version of each entry that the other end of a link has.
pub(super) type SentVersions = BTreeMap<NodeAddress, u64>;

pub(super) struct Directory {
    entries: BTreeMap<NodeAddress, Entry>,
    version: u64,
    /// As the primary named them last, or else as any node did.
    pub voters: Vec<NodeAddress>,
    /// When a primary last vouched for all entries.
    pub beacon_time: Instant,
    start_time: Instant,
}

impl Directory {
    pub fn new(start_time: Instant) -> Self {
        Self {
            entries: BTreeMap::new(),
            version: 0,
            voters: Vec::new(),
            beacon_time: start_time,
            start_time,
        }
    }

    pub fn count_members(&self) -> u32 {
        self.entries.len() as u32
    }

    pub fn get_member(&self, address: &str) -> Option<&Member> {
        self.entries.get(address).map(|entry| &entry.member)
    }

    pub fn list_members(&self) -> impl Iterator<Item = &Member> {
        self.entries.values().map(|entry| &entry.member)
    }

    pub fn insert_member(&mut self, member: Member, receive_time: Instant) {
        self.version += 1;
        let address = member.report.status.address.clone();
        let entry = Entry {
            member,
            receive_time,
            version: self.version,
        };
        self.entries.insert(address, entry);
    }

    pub fn modify_member(&mut self, address: &str, modify: impl FnOnce(&mut Member)) {
        if let Some(entry) = self.entries.get_mut(address) {
            self.version += 1;
            entry.version = self.version;
            modify(&mut entry.member);
        }
    }

    pub fn retain_members(&mut self, is_kept: impl Fn(&Member) -> bool) {
        self.entries.retain(|_, entry| is_kept(&entry.member));
    }

    pub fn mark_lost(&mut self, address: &str) {
        if self.get_member(address).is_some_and(|m| !m.is_lost) {
            self.modify_member(address, |member| member.is_lost = true);
        }
    }

    /// Returns what has changed since the last call with `sent_versions`.
    pub fn take_changes(&self, sent_versions: &mut SentVersions, now: Instant) -> DirectoryChanges {
        let removed =
            sent_versions.extract_if(.., |address, _| !self.entries.contains_key(address));
        let mut changes = DirectoryChanges {
            removed_addresses: removed.map(|(address, _)| address).collect(),
            members: Vec::new(),
        };
        for (address, entry) in &self.entries {
            if sent_versions.get(address) != Some(&entry.version) {
                sent_versions.insert(address.clone(), entry.version);
                changes.members.push(entry.copy_member(now));
            }
        }
        changes
    }

    /// `is_complete` is true for the first changes on a link.
    pub fn apply_changes(&mut self, changes: DirectoryChanges, is_complete: bool, now: Instant) {
        if is_complete {
            self.entries.clear();
        }
        for address in &changes.removed_addresses {
            self.entries.remove(address);
        }
        for member in changes.members {
            self.insert_member(member, now);
        }
    }

    /// Records the answer of a node that is not the primary. An unknown node that does not belong
    /// to `voters` is left out, because a seed address can lead to another cluster.
    pub fn renew_status(&mut self, status: NodeStatus, voters: &[NodeAddress], now: Instant) {
        let known_member = self.get_member(&status.address).cloned();
        let new_voter = voters.contains(&status.address).then(Member::default);
        if let Some(mut member) = known_member.or(new_voter) {
            (member.report.status, member.is_lost) = (status, false);
            self.insert_member(member, now);
        }
    }

    /// Returns the interval at which a node without a primary probes each read replica.
    pub fn get_sweep_interval(&self) -> Duration {
        SWEEP_INTERVAL_PER_NODE * self.count_members()
    }

    pub fn list_recent_statuses(&self, now: Instant) -> Vec<NodeStatus> {
        let is_recent = |entry: &&Entry| {
            let lifetime = match entry.member.report.status.is_voter() {
                true => STATUS_LIFETIME,
                false => STATUS_LIFETIME + self.get_sweep_interval(),
            };
            !entry.member.is_lost && now < entry.receive_time.max(self.beacon_time) + lifetime
        };
        let get_status = |entry: &Entry| NodeStatus {
            age_ms: entry.get_age(now).as_millis() as u64,
            ..entry.member.report.status.clone()
        };
        let entries = self.entries.values();
        entries.filter(is_recent).map(get_status).collect()
    }

    /// Returns the row of a voter without a recent status. It keeps the last reported sizes and
    /// position. A voter that never reported has the age of this process.
    pub fn describe_lost_voter(&self, address: &str, now: Instant) -> NodeStatus {
        let entry = self.entries.get(address);
        let age = entry.map_or(now.duration_since(self.start_time), |e| e.get_age(now));
        let age_ms = age.as_millis() as u64;
        let last_status = entry.map(|entry| entry.member.report.status.clone());
        NodeStatus {
            address: address.to_owned(),
            role: NodeRole::Voter,
            state: ServingState::Unreachable,
            is_ready: false,
            age_ms,
            lag_ms: age_ms,
            detail: format!("no report for {:.1} s", age.as_secs_f64()),
            primary_address: None,
            upstream_address: None,
            sync_progress: None,
            searches_per_second: 0,
            ..last_status.unwrap_or_default()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_voter(address: &str) -> Member {
        let mut member = Member::default();
        member.report.status = NodeStatus {
            address: address.into(),
            role: NodeRole::Voter,
            state: ServingState::Serving,
            age_ms: 500,
            key_count: 7,
            ..NodeStatus::default()
        };
        member
    }

    #[test]
    fn add_the_age_at_the_primary_and_expire_old_statuses() {
        let start_time = Instant::now();
        let mut directory = Directory::new(start_time);
        directory.insert_member(create_voter("a:1"), start_time);
        let statuses = directory.list_recent_statuses(start_time + Duration::from_secs(1));
        assert_eq!(statuses[0].age_ms, 1500);

        let expiry_time = start_time + STATUS_LIFETIME;
        assert_eq!(directory.list_recent_statuses(expiry_time), []);
        let row = directory.describe_lost_voter("a:1", expiry_time);
        assert!(!row.is_reachable());
        assert_eq!((row.age_ms, row.key_count), (3500, 7));
    }

    #[test]
    fn send_each_change_once() {
        let now = Instant::now();
        let (mut parent, mut child) = (Directory::new(now), Directory::new(now));
        let mut sent_versions = SentVersions::new();
        child.insert_member(create_voter("stale:1"), now);
        for address in ["a:1", "b:1", "c:1"] {
            parent.insert_member(create_voter(address), now);
        }
        child.apply_changes(parent.take_changes(&mut sent_versions, now), true, now);
        assert_eq!(child.list_recent_statuses(now).len(), 3);

        parent.mark_lost("a:1");
        parent.retain_members(|member| member.report.status.address != "b:1");
        let changes = parent.take_changes(&mut sent_versions, now);
        assert_eq!(changes.members.len(), 1);
        assert_eq!(changes.removed_addresses, ["b:1"]);
        child.apply_changes(changes, false, now);
        let expected = [create_voter("c:1").report.status];
        assert_eq!(child.list_recent_statuses(now), expected);

        let changes = parent.take_changes(&mut sent_versions, now);
        assert!(changes.members.is_empty() && changes.removed_addresses.is_empty());
    }
}
