//! What this node last heard of each other node, and when.
//!
//! The primary's list replaces all entries. While there is no primary, each node's answer to a
//! probe renews its own entry, so that running nodes can be told from lost ones.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use vecgraft_model::{NodeAddress, NodeRole, NodeStatus, ServingState};

/// An older status is not listed. It spans the time to notice that the primary is silent, and the
/// first probe after that.
const STATUS_LIFETIME: Duration = Duration::from_secs(3);
/// A primary forgets a read replica after this time, which bounds the number of entries.
const REPLICA_RETENTION: Duration = Duration::from_secs(60);

struct Entry {
    status: NodeStatus,
    receive_time: Instant,
    /// An attempt to reach the node has failed since `receive_time`.
    has_failed: bool,
    /// The node reported to this one as its primary, so the registry knows whether it is gone.
    is_registered: bool,
}

impl Entry {
    fn get_age(&self, now: Instant) -> Duration {
        now.duration_since(self.receive_time) + Duration::from_millis(self.status.age_ms)
    }

    fn is_recent(&self, now: Instant) -> bool {
        !self.has_failed && self.status.is_reachable() && self.get_age(now) < STATUS_LIFETIME
    }

    fn copy_status(&self, now: Instant) -> NodeStatus {
        NodeStatus {
            age_ms: self.get_age(now).as_millis() as u64,
            ..self.status.clone()
        }
    }
}

pub(super) struct Directory {
    entries: BTreeMap<NodeAddress, Entry>,
    /// As the primary named them last, or else as any node did.
    pub voters: Vec<NodeAddress>,
    /// When the last complete list was current.
    pub list_time: Option<Instant>,
    start_time: Instant,
}

impl Directory {
    pub fn new(start_time: Instant) -> Self {
        Self {
            entries: BTreeMap::new(),
            voters: Vec::new(),
            list_time: None,
            start_time,
        }
    }

    /// A node that `statuses` omits is not listed, but is still probed if the primary is lost soon.
    pub fn replace_statuses(&mut self, statuses: Vec<NodeStatus>, now: Instant) {
        self.entries.retain(|_, entry| {
            entry.has_failed = true;
            entry.get_age(now) < REPLICA_RETENTION
        });
        self.list_time = Some(now);
        self.merge_statuses(statuses, now);
    }

    pub fn merge_statuses(&mut self, statuses: Vec<NodeStatus>, now: Instant) {
        for status in statuses {
            self.insert_status(status, now, false);
        }
    }

    pub fn add_status(&mut self, status: NodeStatus, now: Instant) {
        if !self.entries.contains_key(&status.address) {
            self.entries.retain(|_, entry| {
                entry.status.is_voter() || entry.get_age(now) < REPLICA_RETENTION
            });
        }
        self.insert_status(status, now, true);
    }

    /// Records the answer of a node that is not the primary. An unknown node that does not belong
    /// to `voters` is left out, because a seed address can lead to another cluster.
    pub fn renew_status(&mut self, status: NodeStatus, voters: &[NodeAddress], now: Instant) {
        if self.entries.contains_key(&status.address) || voters.contains(&status.address) {
            self.insert_status(status, now, false);
        }
    }

    pub fn record_failure(&mut self, address: &str) {
        if let Some(entry) = self.entries.get_mut(address) {
            entry.has_failed = true;
        }
    }

    pub fn list_addresses(&self) -> Vec<NodeAddress> {
        self.entries.keys().cloned().collect()
    }

    pub fn list_recent_statuses(&self, now: Instant) -> Vec<NodeStatus> {
        let entries = self.entries.values().filter(|entry| entry.is_recent(now));
        entries.map(|entry| entry.copy_status(now)).collect()
    }

    /// Lists the nodes that a new primary knows from before, and that have yet to report to it.
    pub fn list_inherited_statuses(&self, now: Instant) -> Vec<NodeStatus> {
        let entries =
            (self.entries.values()).filter(|entry| !entry.is_registered && entry.is_recent(now));
        entries.map(|entry| entry.copy_status(now)).collect()
    }

    pub fn count_inherited_nodes(&self, now: Instant) -> usize {
        let is_inherited = |entry: &&Entry| !entry.is_registered && entry.is_recent(now);
        self.entries.values().filter(is_inherited).count()
    }

    /// Returns the row of a voter without a recent status. It keeps the last reported sizes and
    /// position. A voter that never reported has the age of this process.
    pub fn describe_lost_voter(&self, address: &str, now: Instant) -> NodeStatus {
        let entry = self.entries.get(address);
        let age = entry.map_or(now.duration_since(self.start_time), |e| e.get_age(now));
        let age_ms = age.as_millis() as u64;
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
            ..entry.map(|entry| entry.status.clone()).unwrap_or_default()
        }
    }

    fn insert_status(&mut self, status: NodeStatus, receive_time: Instant, is_registered: bool) {
        let entry = Entry {
            status,
            receive_time,
            has_failed: false,
            is_registered,
        };
        self.entries.insert(entry.status.address.clone(), entry);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn list_a_known_node_as_inherited_until_it_reports_or_expires() {
        let now = Instant::now();
        let mut directory = Directory::new(now);
        let [first, second] = ["a:1", "b:1"].map(|address| NodeStatus {
            address: address.into(),
            state: ServingState::Serving,
            ..NodeStatus::default()
        });
        directory.replace_statuses(vec![first.clone(), second.clone()], now);
        directory.add_status(first, now);
        assert_eq!(directory.list_inherited_statuses(now), [second]);
        assert_eq!(directory.list_inherited_statuses(now + STATUS_LIFETIME), []);
    }

    #[test]
    fn add_the_age_at_the_primary_and_expire_old_statuses() {
        let start_time = Instant::now();
        let mut directory = Directory::new(start_time);
        let status = NodeStatus {
            address: "a:1".into(),
            state: ServingState::Serving,
            age_ms: 500,
            key_count: 7,
            ..NodeStatus::default()
        };
        directory.replace_statuses(vec![status], start_time);
        let statuses = directory.list_recent_statuses(start_time + Duration::from_secs(1));
        assert_eq!(statuses[0].age_ms, 1500);

        let expiry_time = start_time + STATUS_LIFETIME;
        assert_eq!(directory.list_recent_statuses(expiry_time), []);
        let row = directory.describe_lost_voter("a:1", expiry_time);
        assert!(!row.is_reachable());
        assert_eq!((row.age_ms, row.key_count), (3500, 7));
    }
}
