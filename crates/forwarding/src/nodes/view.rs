//! Decides from the nodes' reports which cluster and history a router uses, and which nodes. No I/O.
//!
//! Invariants: the cluster never changes once it is selected. The history changes only to one that
//! continues or supersedes it.

use super::reports::NodeReport;
use crate::{LinkError, Target};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};
use vecgraft_model::{HistoryRelation, Lineage, NodeAddress, NodeRole, NodeStatus, Position};

/// An unreachable node is forgotten once a cluster with a primary has not listed it for this long.
const ADDRESS_RETENTION: Duration = Duration::from_secs(10);
const LIST_INTERVAL: Duration = Duration::from_millis(200);
/// Voters are asked only if no read replica is, so that their work does not grow with the list.
const VOTER_LIST_INTERVAL: Duration = Duration::from_millis(400);
/// The list of a node without a primary is incomplete, so such a node is asked last.
const ISOLATED_LIST_INTERVAL: Duration = Duration::from_millis(600);

/// Where requests may go.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Routes {
    pub read_targets: Vec<Target>,
    pub primary: Option<Target>,
    /// A node has sent nothing since it was a read target, and may resume.
    pub has_silent_node: bool,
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
    /// From each fork by `FAILOVER FORCE` to the forced history's first position that a node reported.
    abandoned_positions: Vec<Range<Position>>,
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
            abandoned_positions: Vec::new(),
            list_time: None,
        }
    }

    pub fn get_lineage(&self) -> &Lineage {
        &self.lineage
    }

    pub fn get_position(&self) -> Position {
        self.position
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
        if self
            .abandoned_positions
            .iter()
            .any(|range| range.contains(&position))
        {
            return 0;
        }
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
            Some(Ok(report)) if report.status.primary_address.is_none() => ISOLATED_LIST_INTERVAL,
            Some(Ok(report)) if report.status.is_voter() => VOTER_LIST_INTERVAL,
            Some(Ok(_)) => LIST_INTERVAL,
            _ => return false,
        };
        let is_due = self.list_time.is_none_or(|time| now >= time + interval);
        self.list_time = is_due.then_some(now).or(self.list_time);
        is_due
    }

    pub(super) fn record_list(&mut self, nodes: Vec<NodeStatus>, now: Instant) {
        let has_primary = nodes.iter().any(|node| node.role == NodeRole::Primary);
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

    pub(super) fn record_result(&mut self, address: &str, result: Result<NodeReport, LinkError>) {
        if let Ok(report) = &result {
            self.follow_history(report);
        }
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
        if self.lineage.get_cluster_id().is_none()
            && self.nodes.values().all(|entry| entry.result.is_some())
            && self.list_clusters().len() == 1
        {
            let reports = self.iterate_reports().map(|(_, report)| report.clone());
            let reports =
                Vec::from_iter(reports.filter(|report| report.lineage.get_cluster_id().is_some()));
            // The only node with data can have failed since its report.
            let Some(first) = reports.first() else { return };
            (self.lineage, self.position) = (first.lineage.clone(), first.position);
            reports
                .iter()
                .for_each(|report| self.follow_history(report));
        }
    }

    /// Returns one address for each cluster id.
    fn list_clusters(&self) -> BTreeMap<u64, &NodeAddress> {
        (self.nodes.iter())
            .filter_map(|(address, entry)| Some((entry.cluster_id?, address)))
            .collect()
    }

    fn follow_history(&mut self, report: &NodeReport) {
        if !self.is_in_cluster(report) {
            return;
        }
        let own_nonce = self.lineage.get_latest_nonce();
        if report.lineage.get_latest_nonce() == own_nonce {
            return self.position = self.position.max(report.position);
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
                    && reports.all(|(_, other)| other.lineage.get_latest_nonce() != own_nonce)
            }
            (HistoryRelation::Superseded { .. }, _) => true,
            _ => false,
        };
        if is_later {
            // This router can have relayed writes beyond the last reported position.
            let relation = self
                .lineage
                .compare_history(Position(u64::MAX), &report.lineage);
            if let HistoryRelation::Superseded { fork_position } = relation {
                self.abandoned_positions
                    .push(Position(fork_position.0 + 1)..report.position);
            }
            (self.lineage, self.position) = (report.lineage.clone(), report.position);
        }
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
        let is_current =
            |report: &&NodeReport| report.status.is_ready || Some(report.position) == max_position;
        Routes {
            read_targets: (serving.into_iter().filter(is_current))
                .filter_map(NodeReport::create_target)
                .collect(),
            primary: primary.and_then(NodeReport::create_target),
            has_silent_node: (self.nodes.values())
                .any(|entry| entry.silent_report.as_ref().is_some_and(accepts_reads)),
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
