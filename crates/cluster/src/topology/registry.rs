//! The primary's list of running nodes, and the stream tree that it builds from their reports.

use super::messages::{Assignment, Report};
use super::traffic_limits::get_replica_poll_interval;
use super::tree::{MAX_RELAY_LAG, StreamTree};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use vecgraft_model::{LogIndex, NodeAddress, NodeStatus};

/// A node whose next poll is this late is dropped.
const REPORT_LIFETIME: Duration = Duration::from_millis(950);

struct Member {
    status: NodeStatus,
    /// The entry at which its log continues, if that lags.
    backlog_index: Option<LogIndex>,
    report_time: Instant,
    expiry_time: Instant,
}

#[derive(Default)]
pub(super) struct Registry {
    members: BTreeMap<NodeAddress, Member>,
    /// Created with the first report.
    tree: Option<StreamTree>,
}

impl Registry {
    /// Returns the node that the sender is to stream from. `first_index` is that of the local log.
    pub fn add_report(
        &mut self,
        report: Report,
        own_address: &str,
        first_index: LogIndex,
        now: Instant,
    ) -> Option<Assignment> {
        self.remove_expired(now);
        let tree = (self.tree).get_or_insert_with(|| StreamTree::new(own_address.to_owned(), now));
        tree.set_primary_first_index(first_index);
        let upstream = tree.assign_upstream(&report, now);
        let slot = tree.describe_slot(&report.status.address);
        let relay_delay = tree.sum_relay_delays(&report.status.address);
        let member = Member {
            status: report.status,
            backlog_index: (report.log.filter(|log| log.lag > MAX_RELAY_LAG))
                .map(|log| log.resume_index),
            report_time: now,
            expiry_time: now
                + get_replica_poll_interval(self.count_nodes())
                + REPORT_LIFETIME
                + report.round_trip,
        };
        self.members.insert(member.status.address.clone(), member);
        upstream.map(|upstream| Assignment {
            upstream,
            slot,
            relay_delay,
        })
    }

    pub fn find_backlog_index(&mut self, now: Instant) -> Option<LogIndex> {
        self.remove_expired(now);
        let streaming_members =
            (self.members.values()).filter(|member| member.status.upstream_address.is_some());
        (streaming_members.filter_map(|member| member.backlog_index)).min()
    }

    /// Includes the primary.
    pub fn count_nodes(&self) -> usize {
        self.members.len() + 1
    }

    pub fn has_member(&self, address: &str, now: Instant) -> bool {
        (self.members.get(address)).is_some_and(|member| now < member.expiry_time)
    }

    pub fn remove_node(&mut self, address: &str) {
        self.members.remove(address);
        if let Some(tree) = &mut self.tree {
            tree.remove_node(address);
        }
    }

    pub fn list_statuses(&mut self, now: Instant) -> Vec<NodeStatus> {
        self.remove_expired(now);
        let get_status = |member: &Member| NodeStatus {
            age_ms: now.duration_since(member.report_time).as_millis() as u64,
            ..member.status.clone()
        };
        self.members.values().map(get_status).collect()
    }

    fn remove_expired(&mut self, now: Instant) {
        let is_expired = |_: &NodeAddress, member: &mut Member| now >= member.expiry_time;
        for (address, _) in Vec::from_iter(self.members.extract_if(.., is_expired)) {
            self.remove_node(&address);
        }
    }
}
