//! The primary's list of running nodes, and the stream tree that it derives from the list.
//!
//! Invariant: a read replica's upstream is the primary, a voter, or a read replica that registered
//! earlier, so the tree has no cycle.

use super::messages::Report;
use std::collections::VecDeque;
use std::iter::repeat_n;
use std::time::{Duration, Instant};
use vecgraft_model::{NodeAddress, NodeRole, NodeStatus};

/// Read replicas that one node feeds. A larger value lowers the depth of the tree, but takes more
/// of a link that may be carrying a snapshot.
const FAN_OUT: usize = 2;
/// A node that has not polled for this long is dropped.
const REPORT_LIFETIME: Duration = Duration::from_millis(1000);

/// Returns the number of read replicas above the one that registers after `earlier_replica_count`
/// others, in the deepest tree: that of a lone primary.
pub(crate) fn compute_tree_level(earlier_replica_count: usize) -> u32 {
    (earlier_replica_count * (FAN_OUT - 1) / FAN_OUT + 1).ilog(FAN_OUT)
}

struct Member {
    report: Report,
    report_time: Instant,
}

impl Member {
    fn has_address(&self, address: &str) -> bool {
        self.report.status.address == address
    }
}

#[derive(Default)]
pub(super) struct Registry {
    /// In order of registration.
    members: Vec<Member>,
}

impl Registry {
    pub fn add_report(&mut self, report: Report, now: Instant) {
        self.remove_expired(now);
        let address = &report.status.address;
        let index = self
            .members
            .iter()
            .position(|member| member.has_address(address));
        let member = Member {
            report,
            report_time: now,
        };
        match index {
            Some(index) => self.members[index] = member,
            None => self.members.push(member),
        }
    }

    pub fn remove_node(&mut self, address: &str) {
        self.members.retain(|member| !member.has_address(address));
    }

    pub fn list_statuses(&mut self, now: Instant) -> Vec<NodeStatus> {
        self.remove_expired(now);
        let members = self.members.iter();
        let get_status = |member: &Member| NodeStatus {
            age_ms: now.duration_since(member.report_time).as_millis() as u64,
            ..member.report.status.clone()
        };
        members.map(get_status).collect()
    }

    /// Returns the upstream of `address`, or of a node that is about to register. `None` stands for
    /// the primary, which feeds read replicas only while no other voter can.
    pub fn assign_upstream(&self, address: Option<&str>) -> Option<NodeAddress> {
        let reports = self.members.iter().map(|member| &member.report);
        let (replicas, voters): (Vec<_>, Vec<_>) =
            reports.partition(|report| report.status.role == NodeRole::ReadReplica);
        if voters
            .iter()
            .any(|voter| Some(&*voter.status.address) == address)
        {
            return None;
        }
        let relaying_voters = voters.iter().filter(|voter| voter.can_relay);
        let mut free_slots: VecDeque<Option<&NodeAddress>> = repeat_n(relaying_voters, FAN_OUT)
            .flatten()
            .map(|voter| Some(&voter.status.address))
            .collect();
        if free_slots.is_empty() {
            free_slots.extend(repeat_n(None, FAN_OUT));
        }
        let earlier_replicas = replicas
            .iter()
            .take_while(|replica| Some(&*replica.status.address) != address);
        for replica in earlier_replicas {
            // A replica that cannot relay must not use up the last slot.
            if replica.can_relay {
                free_slots.pop_front();
                free_slots.extend(repeat_n(Some(&replica.status.address), FAN_OUT));
            } else {
                free_slots.rotate_left(1);
            }
        }
        free_slots[0].cloned()
    }

    fn remove_expired(&mut self, now: Instant) {
        self.members
            .retain(|member| now.duration_since(member.report_time) < REPORT_LIFETIME);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn add_node(registry: &mut Registry, address: &str, role: NodeRole, can_relay: bool) {
        let status = NodeStatus {
            address: address.to_owned(),
            role,
            ..NodeStatus::default()
        };
        // All reports have one time, so that none expires.
        let time = (registry.members.first()).map_or_else(Instant::now, |first| first.report_time);
        registry.add_report(Report { status, can_relay }, time);
    }

    #[test]
    fn bound_the_fan_out_of_every_node() {
        let mut registry = Registry::default();
        let addresses: Vec<_> = (10..42).map(|index| index.to_string()).collect();
        for address in &addresses {
            add_node(&mut registry, address, NodeRole::ReadReplica, true);
        }
        let assign = |address: &String| registry.assign_upstream(Some(address));
        let upstreams: Vec<_> = addresses.iter().map(assign).collect();
        for (address, upstream) in addresses.iter().zip(&upstreams) {
            assert!(upstream.as_ref() < Some(address));
            assert!(upstreams.iter().filter(|u| *u == upstream).count() <= FAN_OUT);
        }
    }

    #[test]
    fn compute_the_level_at_which_the_next_replica_is_assigned() {
        let mut registry = Registry::default();
        for index in 0..40 {
            let upstreams = std::iter::successors(registry.assign_upstream(None), |upstream| {
                registry.assign_upstream(Some(upstream))
            });
            assert_eq!(compute_tree_level(index), upstreams.count() as u32);
            add_node(
                &mut registry,
                &index.to_string(),
                NodeRole::ReadReplica,
                true,
            );
        }
    }

    #[test]
    fn prefer_voters_and_skip_nodes_that_cannot_relay() {
        let mut registry = Registry::default();
        add_node(&mut registry, "slow voter", NodeRole::Voter, false);
        add_node(&mut registry, "voter", NodeRole::Voter, true);
        for address in ["a", "b", "c"] {
            add_node(&mut registry, address, NodeRole::ReadReplica, false);
        }
        assert_eq!(registry.assign_upstream(Some("c")).unwrap(), "voter");
        assert_eq!(registry.assign_upstream(Some("slow voter")), None);
    }
}
