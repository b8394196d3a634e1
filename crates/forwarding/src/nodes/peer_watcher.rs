//! Selects and polls the few peers to which a busy node forwards searches, and publishes the routes.
//!
//! Invariant: the number of nodes that connect to a voter is bounded, whatever the number of replicas.

use super::reports::{NodeReport, PollResult, watch_node};
use super::view::Routes;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use std::collections::HashMap;
use std::sync::Arc;
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;
use vecgraft_model::{Lineage, NodeAddress, NodeStatus, ServingState};
use vecgraft_transport::Transport;

/// Forwarding costs a node about a fifth of a search, so it cannot feed more peers of its own size.
const MAX_TARGET_COUNT: usize = 8;
/// Further peers that are polled in search of idle ones. An event loop has no link to them.
const MAX_CANDIDATE_COUNT: usize = 4;
/// With more ready read replicas, the voters would add little capacity and get many connections.
const MAX_REPLICA_COUNT_FOR_VOTERS: usize = 4;
/// A candidate replaces a target only if its utilization is lower by this much.
const REPLACEMENT_MARGIN: f32 = 0.25;

struct Peer {
    /// `None` until the first poll has ended, and `Some(None)` after a failure.
    report: Arc<Mutex<Option<Option<NodeReport>>>>,
    _task: AbortOnDropHandle<()>,
}

pub struct PeerWatcher {
    transport: Arc<Transport>,
    peers: HashMap<NodeAddress, Peer>,
    routes: watch::Sender<Routes>,
}

impl PeerWatcher {
    pub fn new(transport: Arc<Transport>) -> Self {
        Self {
            transport,
            peers: HashMap::new(),
            routes: watch::Sender::default(),
        }
    }

    pub fn watch_routes(&self) -> watch::Receiver<Routes> {
        self.routes.subscribe()
    }

    /// Call it about once for each poll. `nodes` are the other nodes of the cluster, or none while this
    /// node needs no peers. `lineage` is this node's.
    pub fn update_peers(&mut self, nodes: &[NodeStatus], lineage: &Lineage) {
        let mut addresses = list_eligible_addresses(nodes);
        self.peers.retain(|address, _| addresses.contains(&address));
        let reports = (self.peers.values()).filter_map(|peer| peer.report.lock().clone()?);
        let is_usable = |report: &NodeReport| {
            report.accepts_reads
                && report.status.is_ready
                && report.status.holds_shared_graph
                && report.is_serving_history(lineage)
                && self.peers.contains_key(&report.status.address)
        };
        let routes = select_routes(reports.filter(is_usable).collect(), &self.routes.borrow());
        if addresses.len() > self.peers.len() {
            self.peers
                .retain(|address, peer| routes.has_target(address) || peer.report.lock().is_none());
        }
        addresses.retain(|address| !self.peers.contains_key(*address));
        addresses.shuffle(&mut rand::rng());
        addresses.truncate(MAX_TARGET_COUNT + MAX_CANDIDATE_COUNT - self.peers.len());
        for address in addresses {
            self.peers
                .insert(address.clone(), self.start_polling(address.clone()));
        }
        self.routes
            .send_if_modified(|old_routes| std::mem::replace(old_routes, routes) != *old_routes);
    }

    fn start_polling(&self, address: NodeAddress) -> Peer {
        let (transport, report) = (self.transport.clone(), Arc::new(Mutex::new(None)));
        let shared_report = report.clone();
        let task = tokio::spawn(async move {
            let handle_result = |result: PollResult| {
                *shared_report.lock() = Some(result.ok().map(|(report, _)| report));
            };
            watch_node(
                &transport,
                &address,
                &Default::default(),
                || false,
                handle_result,
            )
            .await;
        });
        Peer {
            report,
            _task: AbortOnDropHandle::new(task),
        }
    }
}

impl Routes {
    fn has_target(&self, address: &str) -> bool {
        self.read_targets
            .iter()
            .any(|target| target.address == address)
    }
}

fn list_eligible_addresses(nodes: &[NodeStatus]) -> Vec<&NodeAddress> {
    let replica_count = (nodes.iter())
        .filter(|node| !node.is_voter() && node.state == ServingState::Serving)
        .count();
    let is_eligible = |node: &&NodeStatus| {
        node.is_ready && (!node.is_voter() || replica_count <= MAX_REPLICA_COUNT_FOR_VOTERS)
    };
    nodes
        .iter()
        .filter(is_eligible)
        .map(|node| &node.address)
        .collect()
}

/// Selects the least utilized of `reports`.
fn select_routes(mut reports: Vec<NodeReport>, old_routes: &Routes) -> Routes {
    let get_rank = |report: &NodeReport| match old_routes.has_target(&report.status.address) {
        true => report.utilization,
        false => report.utilization + REPLACEMENT_MARGIN,
    };
    reports.sort_by(|left, right| get_rank(left).total_cmp(&get_rank(right)));
    let targets = reports.iter().filter_map(NodeReport::create_target);
    Routes {
        read_targets: targets.take(MAX_TARGET_COUNT).collect(),
        ..Routes::default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use vecgraft_model::{NodeRole, Position};

    fn create_status(index: usize, role: NodeRole) -> NodeStatus {
        NodeStatus {
            address: index.to_string(),
            role,
            state: ServingState::Serving,
            is_ready: true,
            ..NodeStatus::default()
        }
    }

    #[test]
    fn connect_to_voters_only_in_a_small_cluster() {
        for (replica_count, expects_voter) in [(0, true), (4, true), (5, false), (100, false)] {
            let replicas =
                (1..=replica_count).map(|index| create_status(index, NodeRole::ReadReplica));
            let nodes = Vec::from_iter(replicas.chain([create_status(0, NodeRole::Primary)]));
            let expected_count = replica_count + usize::from(expects_voter);
            assert_eq!(list_eligible_addresses(&nodes).len(), expected_count);
        }
    }

    #[test]
    fn replace_a_target_only_by_a_clearly_less_utilized_peer() {
        let create_report = |index, utilization| NodeReport {
            status: create_status(index, NodeRole::ReadReplica),
            lineage: Arc::new(Lineage::for_new_cluster(1, Position(0))),
            utilization,
            ..NodeReport::default()
        };
        let reports = Vec::from_iter((0..MAX_TARGET_COUNT).map(|index| create_report(index, 0.9)));
        let old_routes = select_routes(reports.clone(), &Routes::default());
        let candidates = vec![create_report(20, 0.8), create_report(21, 0.1)];
        let routes = select_routes([reports, candidates].concat(), &old_routes);
        assert_eq!(routes.read_targets.len(), MAX_TARGET_COUNT);
        assert!(!routes.has_target("20") && routes.has_target("21"));
    }
}
