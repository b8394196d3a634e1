//! Decides from the nodes' reports which cluster and history a router uses, and which nodes. No I/O.
//!
//! Invariants: the cluster never changes once it is selected. The history changes only to one that
//! continues or supersedes it, or that shows it to have begun on an old disk.

use super::reports::NodeReport;
use crate::{AbandonedPositions, LinkError, Target};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};
use vecgraft_model::{
    HistoryPoint, HistoryRelation, Lineage, NodeAddress, NodeRole, NodeStatus, Position,
    ServingState,
};

/// An unreachable node is forgotten once a cluster with a primary has not listed it for this long.
const ADDRESS_RETENTION: Duration = Duration::from_secs(10);
const LIST_INTERVAL: Duration = Duration::from_millis(200);
/// Voters are asked only if no read replica is, so that their work does not grow with the list.
const VOTER_LIST_INTERVAL: Duration = Duration::from_millis(400);
/// The list of a node without the current primary is incomplete, so such a node is asked last.
const ISOLATED_LIST_INTERVAL: Duration = Duration::from_millis(600);
/// A replica without a primary gets no reads beyond this lag, while the router has one. It exceeds an election.
const MAX_CUT_OFF_LAG_MS: u64 = 5000;
/// More than a history advances between two reports, and less than `FAILOVER FORCE` skips.
const UNREPORTED_POSITION_COUNT: u64 = 1 << 19;

/// Where requests may go.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Routes {
    pub read_targets: Vec<Target>,
    pub primary: Option<Target>,
    /// A node has sent nothing since it was a read target, and may resume.
    pub has_silent_node: bool,
    /// The latest of the history, whose primary may be unreachable.
    pub leadership_nonce: Option<u64>,
    pub abandoned_positions: Vec<Range<Position>>,
}

impl Routes {
    /// Returns whether any node has reported a successor of `primary`.
    pub(crate) fn supersedes_primary(&self, primary: &Target) -> bool {
        self.leadership_nonce != Some(primary.leadership_nonce)
            || (self.primary.as_ref()).is_some_and(|current| current.identity != primary.identity)
    }
}

/// How nodes have served a history, in the order of the evidence that it is not that of an old disk.
#[derive(Clone, Copy, Default, Eq, Ord, PartialEq, PartialOrd)]
enum HistoryEvidence {
    /// A voter stops serving once its old disk is detected.
    #[default]
    NotServed,
    /// A first voter with a disk from before `VOTER ADD` leads alone.
    OneVoter,
    SeveralVoters,
}

impl HistoryEvidence {
    fn from_report(report: &NodeReport) -> Self {
        match (report.status.state, report.status.is_durable) {
            (ServingState::Serving, true) => Self::SeveralVoters,
            (ServingState::Serving, false) => Self::OneVoter,
            _ => Self::NotServed,
        }
    }
}

/// Returns whether two histories differ without a force.
fn has_diverged(first: &NodeReport, second: &NodeReport) -> bool {
    [[first, second], [second, first]]
        .iter()
        .all(|[own, other]| {
            let relation = own.lineage.compare_history(own.position, &other.lineage);
            matches!(relation, HistoryRelation::Diverged { .. })
        })
}

/// Returns whether two nodes know no common voter. An old disk returns at the address of a voter of
/// its cluster, and a copy runs at other addresses.
fn has_disjoint_voters(first: &NodeReport, second: &NodeReport) -> bool {
    match (&first.voter_addresses, &second.voter_addresses) {
        (Some(first), Some(second)) if !first.is_empty() && !second.is_empty() => {
            !first.iter().any(|address| second.contains(address))
        }
        _ => false,
    }
}

/// Returns whether two nodes have diverged histories, and nothing shows either to be of an old disk.
fn is_tied(first: &NodeReport, second: &NodeReport) -> bool {
    let is_serving_voter = |report: &NodeReport| {
        report.status.is_voter() && report.status.state == ServingState::Serving
    };
    let get_rank = |own: &NodeReport, other: &NodeReport| {
        let end = (own.lineage).find_end_of_shared_leadership(own.position, &other.lineage);
        (end, own.status.is_durable)
    };
    ((is_serving_voter(first) && is_serving_voter(second)) || has_disjoint_voters(first, second))
        && has_diverged(first, second)
        && get_rank(first, second) == get_rank(second, first)
}

#[derive(Default)]
struct NodeEntry {
    /// The last report or failure. `None` until the first poll has ended.
    result: Option<Result<NodeReport, String>>,
    /// Of the last report with one. A node that fails does not show that it was the wrong one.
    cluster_id: Option<u64>,
    /// The last report, if each poll since then has timed out.
    silent_report: Option<NodeReport>,
    /// `None` for an address of `--cluster`, which is never forgotten.
    listed_time: Option<Instant>,
}

pub struct ClusterView {
    nodes: BTreeMap<NodeAddress, NodeEntry>,
    /// Empty until a cluster is selected.
    lineage: Arc<Lineage>,
    /// The highest position that a node has reported with `lineage`.
    position: Position,
    evidence: HistoryEvidence,
    /// The leaderships that the router has taken for those of old disks.
    old_disk_nonces: BTreeSet<u64>,
    abandoned_positions: Vec<Range<Position>>,
    /// Nodes of two diverged histories. While they are tied, no history is selected.
    tied_addresses: Option<[NodeAddress; 2]>,
    list_time: Option<Instant>,
}

impl ClusterView {
    pub fn new(seed_addresses: &[NodeAddress]) -> Self {
        Self {
            nodes: (seed_addresses.iter())
                .map(|address| (address.clone(), NodeEntry::default()))
                .collect(),
            lineage: Arc::default(),
            position: Position(0),
            evidence: HistoryEvidence::default(),
            old_disk_nonces: BTreeSet::new(),
            abandoned_positions: Vec::new(),
            tied_addresses: None,
            list_time: None,
        }
    }

    pub fn get_lineage(&self) -> &Lineage {
        &self.lineage
    }

    pub fn get_position(&self) -> Position {
        self.position
    }

    pub fn get_abandoned_positions(&self) -> &AbandonedPositions {
        &self.abandoned_positions
    }

    /// The leadership `nonce` has acknowledged a write at `position`, which no report may have shown.
    pub fn record_write(&mut self, nonce: u64, position: Position) {
        if self.lineage.get_latest_nonce() == Some(nonce) {
            self.position = self.position.max(position);
        }
    }

    pub(super) fn list_addresses(&self) -> impl Iterator<Item = &NodeAddress> {
        self.nodes.keys()
    }

    fn iterate_reports(&self) -> impl Iterator<Item = (&NodeAddress, &NodeReport)> {
        (self.nodes.iter())
            .filter_map(|(address, entry)| Some((address, entry.result.as_ref()?.as_ref().ok()?)))
    }

    fn is_in_cluster(&self, report: &NodeReport) -> bool {
        let cluster_id = self.lineage.get_cluster_id();
        cluster_id.is_some() && report.lineage.get_cluster_id() == cluster_id
    }

    /// Lists the reachable nodes that have the cluster's data or none, each at its own address.
    pub fn iterate_members(&self) -> impl Iterator<Item = &NodeReport> {
        let is_member = |(address, report): &(&NodeAddress, &NodeReport)| {
            report.status.address == **address
                && (self.is_in_cluster(report) || report.lineage.get_cluster_id().is_none())
        };
        self.iterate_reports()
            .filter(is_member)
            .map(|(_, report)| report)
    }

    /// Counts the nodes that serve the write at `position`, except the primary.
    pub fn count_replicas(&self, position: Position) -> usize {
        let replicas =
            (self.iterate_members()).filter(|report| report.status.role != NodeRole::Primary);
        (replicas.filter(|report| {
            report.is_serving_history(&self.lineage) && report.position >= position
        }))
        .count()
    }

    /// Returns whether the next poll of `address` should fetch the list of nodes.
    pub(super) fn claim_list(&mut self, address: &str, now: Instant) -> bool {
        let interval = match self
            .nodes
            .get(address)
            .and_then(|entry| entry.result.as_ref())
        {
            Some(Ok(report)) if !self.is_in_cluster(report) => return false,
            Some(Ok(report))
                if report.status.primary_address.is_none()
                    || report.lineage.get_latest_nonce() != self.lineage.get_latest_nonce() =>
            {
                ISOLATED_LIST_INTERVAL
            }
            Some(Ok(report)) if report.status.is_voter() => VOTER_LIST_INTERVAL,
            Some(Ok(_)) => LIST_INTERVAL,
            _ => return false,
        };
        let is_due = self.list_time.is_none_or(|time| now >= time + interval);
        self.list_time = is_due.then_some(now).or(self.list_time);
        is_due
    }

    pub(super) fn record_list(&mut self, nodes: Vec<NodeStatus>, now: Instant) {
        let has_primary = nodes.iter().any(|node| {
            node.role == NodeRole::Primary
                && node.history_point.map(|point| point.nonce) == self.lineage.get_latest_nonce()
        });
        for node in nodes {
            let entry = self.nodes.entry(node.address).or_insert(NodeEntry {
                listed_time: Some(now),
                ..NodeEntry::default()
            });
            entry.listed_time = entry.listed_time.and(Some(now));
        }
        if has_primary {
            let is_recent = |time| now < time + ADDRESS_RETENTION;
            (self.nodes).retain(|_, entry| {
                entry.listed_time.is_none_or(is_recent) || matches!(entry.result, Some(Ok(_)))
            });
        }
    }

    pub(crate) fn record_result(&mut self, address: &str, result: Result<NodeReport, LinkError>) {
        let report = result.as_ref().ok().cloned();
        if let Some(entry) = self.nodes.get_mut(address) {
            let last_report =
                (entry.result.take().and_then(Result::ok)).or(entry.silent_report.take());
            entry.silent_report =
                last_report.filter(|_| result.as_ref().is_err_and(LinkError::is_silence));
            let result = result.map_err(|error| error.to_string());
            let cluster_id = result
                .as_ref()
                .ok()
                .and_then(|report| report.lineage.get_cluster_id());
            (entry.cluster_id, entry.result) = (cluster_id.or(entry.cluster_id), Some(result));
        }
        if let Some(report) = &report {
            self.follow_history(report, false);
        }
        self.resolve_tie();
        let mut is_first_selection = self.lineage.get_cluster_id().is_none()
            && self.nodes.values().all(|entry| entry.result.is_some())
            && self.list_clusters().len() == 1;
        if is_first_selection {
            self.tied_addresses = self.tied_addresses.take().or_else(|| self.find_tie());
            is_first_selection = self.tied_addresses.is_none() && !self.has_loading_copy();
        }
        if is_first_selection {
            // The only node with data can have failed since its report.
            let first = (self.iterate_reports().map(|(_, report)| report))
                .find(|report| report.lineage.get_cluster_id().is_some());
            (self.lineage, self.position) = first.map_or_else(Default::default, |first| {
                (first.lineage.clone(), first.position)
            });
        }
        // A primary is used only after its history has been compared with all others.
        if is_first_selection
            || report.is_some_and(|report| report.status.role == NodeRole::Primary)
        {
            for report in Vec::from_iter(self.iterate_reports().map(|(_, report)| report.clone())) {
                self.follow_history(&report, is_first_selection);
            }
        }
    }

    /// Returns whether a voter that has yet to show its history can be of another cluster or copy than
    /// a node with data.
    fn has_loading_copy(&self) -> bool {
        self.iterate_reports().any(|(_, own)| {
            own.status.is_voter()
                && own.is_loading_history == Some(true)
                && self.iterate_reports().any(|(_, other)| {
                    other.lineage.get_cluster_id().is_some() && has_disjoint_voters(own, other)
                })
        })
    }

    /// Prefers voters, because a fence ends the tie and reaches only them.
    fn find_tie(&self) -> Option<[NodeAddress; 2]> {
        let mut reports = Vec::from_iter(self.iterate_reports());
        reports.sort_by_key(|(_, report)| !report.status.is_voter());
        reports.iter().find_map(|&(address, own)| {
            let (other_address, _) = reports.iter().find(|(_, other)| is_tied(own, other))?;
            Some([address.clone(), (*other_address).clone()])
        })
    }

    /// Selects the history of one tied node once the other is fenced, follows it or is superseded by its
    /// force. A failure or a restart does not show which copy was meant.
    fn resolve_tie(&mut self) {
        let find_report = |address| self.nodes.get(address)?.result.as_ref()?.as_ref().ok();
        let Some([Some(first), Some(second)]) =
            (self.tied_addresses.as_ref()).map(|addresses| addresses.each_ref().map(find_report))
        else {
            return;
        };
        let is_superseded = |own: &NodeReport, other: &NodeReport| {
            let relation = own.lineage.compare_history(own.position, &other.lineage);
            matches!(relation, HistoryRelation::Superseded { .. })
        };
        let has_prevailed = |[own, other]: &[&NodeReport; 2]| {
            // A read replica that has restarted differs from a fenced voter only in its voters.
            let is_fenced = !other.status.is_voter()
                && other.status.state != ServingState::Serving
                && !has_disjoint_voters(own, other);
            own.status.state == ServingState::Serving
                && ((is_fenced && own.status.is_voter())
                    || other.is_serving_history(&own.lineage)
                    || (is_superseded(other, own) && !is_superseded(own, other)))
        };
        if let Some([own, other]) = [[first, second], [second, first]]
            .into_iter()
            .find(has_prevailed)
        {
            let old_disk_nonce =
                (other.lineage.get_latest_nonce()).filter(|_| has_diverged(own, other));
            self.evidence = HistoryEvidence::from_report(own);
            (self.lineage, self.position) = (own.lineage.clone(), own.position);
            self.old_disk_nonces.extend(old_disk_nonce);
            self.tied_addresses = None;
        }
    }

    /// Returns one address for each cluster id.
    fn list_clusters(&self) -> BTreeMap<u64, &NodeAddress> {
        (self.nodes.iter())
            .filter_map(|(address, entry)| Some((entry.cluster_id?, address)))
            .collect()
    }

    /// `is_first_selection` if no request has used the selected history.
    fn follow_history(&mut self, report: &NodeReport, is_first_selection: bool) {
        if !self.is_in_cluster(report) {
            return;
        }
        let (own_nonce, evidence) = (
            self.lineage.get_latest_nonce(),
            HistoryEvidence::from_report(report),
        );
        if report.lineage.get_latest_nonce() == own_nonce {
            self.position = self.position.max(report.position);
            return self.evidence = self.evidence.max(evidence);
        }
        let relation = (self.lineage).compare_history(self.position, &report.lineage);
        let is_later = match (
            relation,
            (report.lineage).compare_history(report.position, &self.lineage),
        ) {
            (HistoryRelation::Prefix, _) => true,
            // Both were forced. The survivor has the higher position, and the other has no node left.
            (HistoryRelation::Superseded { .. }, HistoryRelation::Superseded { .. }) => {
                let mut reports = self.iterate_reports();
                report.position > self.position
                    && (is_first_selection
                        || reports.all(|(_, other)| other.lineage.get_latest_nonce() != own_nonce))
            }
            (HistoryRelation::Superseded { .. }, _) => true,
            (HistoryRelation::Diverged { .. }, HistoryRelation::Diverged { .. }) => {
                let is_later = self.has_selected_old_disk(report, is_first_selection);
                self.old_disk_nonces.extend(match is_later {
                    true => own_nonce,
                    false if report.status.role == NodeRole::Primary => {
                        report.lineage.get_latest_nonce()
                    }
                    false => None,
                });
                is_later
            }
            _ => false,
        };
        if !is_later {
            return;
        }
        // This router can have shown positions beyond the last reported one.
        let unreported_relation =
            (self.lineage).compare_history(Position(u64::MAX), &report.lineage);
        let fork_and_end = match (relation, unreported_relation) {
            (HistoryRelation::Diverged { fork_position }, _) => Some((fork_position, u64::MAX)),
            // A node can also have answered from the forced history before it reported that.
            (_, HistoryRelation::Superseded { fork_position }) => Some((
                fork_position,
                fork_position.max(self.position).0 + UNREPORTED_POSITION_COUNT,
            )),
            _ => None,
        };
        self.evidence = match fork_and_end {
            Some((fork_position, end)) => {
                (self.abandoned_positions).push(Position(fork_position.0 + 1)..Position(end));
                evidence
            }
            None if evidence == HistoryEvidence::NotServed => self.evidence,
            None => evidence,
        };
        (self.lineage, self.position) = (report.lineage.clone(), report.position);
    }

    /// Returns whether the selected history, and not that of `report`, began on an old disk. One has,
    /// because they have diverged without a force.
    fn has_selected_old_disk(&self, report: &NodeReport, is_first_selection: bool) -> bool {
        let evidence = HistoryEvidence::from_report(report);
        let is_known_old_disk = self.old_disk_nonces.iter().any(|&nonce| {
            let position = Position(0);
            (report.lineage).is_applied_at(position, HistoryPoint { nonce, position })
        });
        let get_rank = |lineage: &Lineage, position, evidence, other: &Lineage| {
            let holders = self.iterate_reports().map(|(_, node)| node).filter(|node| {
                lineage.compare_history(position, &node.lineage) == HistoryRelation::Prefix
            });
            let roles = Vec::from_iter(holders.map(|node| node.status.role));
            let is_durable = evidence == HistoryEvidence::SeveralVoters;
            (
                // An old disk ends early in the last shared leadership, unless it was copied at its end.
                lineage.find_end_of_shared_leadership(position, other),
                is_durable,
                evidence != HistoryEvidence::NotServed || !roles.is_empty(),
                // A replica keeps the history that its primary has lost. But a router does not leave
                // several voters for a replica, which may have followed an old disk itself, nor any
                // history for one that it has rejected.
                !roles.contains(&NodeRole::Primary)
                    && (is_first_selection || !(is_durable || is_known_old_disk)),
            )
        };
        get_rank(&report.lineage, report.position, evidence, &self.lineage)
            > get_rank(&self.lineage, self.position, self.evidence, &report.lineage)
    }

    /// A deposed primary does not know the latest leadership, whatever it takes itself for.
    fn find_primary(&self) -> Option<&NodeReport> {
        self.iterate_members().find(|report| {
            report.status.role == NodeRole::Primary
                && self.is_in_cluster(report)
                && report.lineage.get_latest_nonce() == self.lineage.get_latest_nonce()
        })
    }

    pub fn select_routes(&self) -> Routes {
        let primary = self.find_primary();
        let accepts_reads =
            |report: &NodeReport| report.accepts_reads && report.is_serving_history(&self.lineage);
        let serving = Vec::from_iter(
            self.iterate_members()
                .filter(|report| accepts_reads(report)),
        );
        let max_position = serving.iter().map(|report| report.position).max();
        let has_serving_primary =
            primary.is_some_and(|node| accepts_reads(node) && node.status.is_ready);
        let is_current = |&&NodeReport {
                              ref status,
                              position,
                              ..
                          }: &&NodeReport| match has_serving_primary {
            // Replicas that reach only one another take themselves for ready at any lag.
            true => {
                status.is_ready
                    && (status.primary_address.is_some() || status.lag_ms <= MAX_CUT_OFF_LAG_MS)
            }
            false => status.is_ready || Some(position) == max_position,
        };
        Routes {
            read_targets: (serving.into_iter().filter(is_current))
                .filter_map(NodeReport::create_target)
                .collect(),
            primary: primary.and_then(NodeReport::create_target),
            has_silent_node: (self.nodes.values())
                .any(|entry| entry.silent_report.as_ref().is_some_and(accepts_reads)),
            leadership_nonce: self.lineage.get_latest_nonce(),
            abandoned_positions: self.abandoned_positions.clone(),
        }
    }

    /// Says why the router lacks a serving node or a primary, if it does.
    pub fn describe_problem(&self) -> Option<String> {
        let (routes, clusters) = (self.select_routes(), self.list_clusters());
        if self.lineage.get_cluster_id().is_none() && clusters.len() > 1 {
            let clusters = clusters
                .iter()
                .map(|(id, address)| format!("{id:016x} at {address}"));
            return Some(format!(
                "--cluster names nodes of several clusters, so none is used: {}",
                Vec::from_iter(clusters).join(", ")
            ));
        }
        if let Some([first, second]) = &self.tied_addresses {
            return Some(format!(
                "{first} and {second} are in two diverged copies of one cluster, so neither is used: stop one copy, and restart the router"
            ));
        }
        let mut problem = match (routes.read_targets.is_empty(), routes.primary) {
            (true, _) => "no reachable node serves".to_owned(),
            (false, None) => "no reachable node is the primary".to_owned(),
            (false, Some(_)) => return None,
        };
        let causes = self.nodes.iter().filter_map(|(address, entry)| {
            Some(format!(
                "; {address}: {}",
                self.describe_unused_node(entry.result.as_ref()?)?
            ))
        });
        problem.extend(causes.take(3));
        Some(problem)
    }

    fn describe_unused_node<'a>(&self, result: &'a Result<NodeReport, String>) -> Option<&'a str> {
        let has_cluster = |lineage: &Lineage| lineage.get_cluster_id().is_some();
        match result {
            Err(failure) => Some(failure),
            Ok(report) if report.is_serving_history(&self.lineage) => None,
            Ok(report) if !report.status.is_ready => Some(&report.status.detail),
            Ok(_) if !has_cluster(&self.lineage) => None,
            Ok(report) if self.is_in_cluster(report) => Some("it has another history"),
            Ok(_) => Some("it belongs to another cluster"),
        }
    }
}

#[cfg(test)]
#[path = "view_tests.rs"]
mod tests;
