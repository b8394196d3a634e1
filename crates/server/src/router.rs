//! The state of `vecgraft router`: the cluster's nodes, and the last position that it has seen.

use crate::server::Server;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use tokio::sync::watch;
use vecgraft_cluster::watch_nodes;
use vecgraft_forwarding::{Commands, Peer, Purpose};
use vecgraft_model::{NodeAddress, NodeRole, NodeStatus, Position, ServingState};
use vecgraft_transport::Transport;

pub struct Router {
    address: NodeAddress,
    nodes: watch::Receiver<Vec<NodeStatus>>,
    /// The highest position in a reply.
    position: AtomicU64,
    searches_per_second: AtomicU64,
}

impl Router {
    /// Follows the cluster that any of `seeds` belongs to.
    pub fn start(address: NodeAddress, transport: Transport, seeds: Vec<NodeAddress>) -> Arc<Self> {
        let (sender, nodes) = watch::channel(Vec::new());
        tokio::spawn(async move { watch_nodes(&transport, &seeds, &sender).await });
        Arc::new(Self {
            address,
            nodes,
            position: AtomicU64::new(0),
            searches_per_second: AtomicU64::new(0),
        })
    }

    /// Returns the position at which a new connection starts.
    pub fn get_position(&self) -> Position {
        Position(self.position.load(Relaxed))
    }

    pub fn record_position(&self, position: Position) {
        if position > self.get_position() {
            self.position.fetch_max(position.0, Relaxed);
        }
    }

    /// Lets new connections start below `position`, which no node could answer at. The nodes that
    /// had it may be lost for good.
    pub fn forget_position(&self, position: Position) {
        let _ = self
            .position
            .compare_exchange(position.0, 0, Relaxed, Relaxed);
    }

    pub fn list_nodes(&self) -> Vec<NodeStatus> {
        self.nodes.borrow().clone()
    }

    pub fn set_searches_per_second(&self, rate: u64) {
        self.searches_per_second.store(rate, Relaxed);
    }

    /// Describes the cluster as one primary, which is what a client of the router sees.
    pub fn get_status(&self) -> NodeStatus {
        let nodes = self.nodes.borrow();
        let primary = nodes.iter().find(|node| node.role == NodeRole::Primary);
        let serving_nodes = nodes
            .iter()
            .filter(|node| node.state == ServingState::Serving);
        let newest_node = serving_nodes.max_by_key(|node| node.position);
        NodeStatus {
            address: self.address.clone(),
            role: NodeRole::Primary,
            state: newest_node.map_or(ServingState::Syncing, |node| node.state),
            is_ready: newest_node.is_some(),
            detail: match (newest_node, primary) {
                (None, _) => "no serving node is known; check --cluster, the password and TLS",
                (_, None) => "no primary is known",
                _ => "",
            }
            .into(),
            position: (newest_node.map(|node| node.position).unwrap_or_default())
                .max(self.get_position()),
            key_count: newest_node.map_or(0, |node| node.key_count),
            is_durable: nodes.iter().any(|node| node.is_durable),
            primary_address: primary.map(|node| node.address.clone()),
            searches_per_second: self.searches_per_second.load(Relaxed),
            ..NodeStatus::default()
        }
    }
}

/// Asks a node that has reached `min_position`, since the counts in the list of nodes are older.
pub async fn fetch_key_count(
    server: &Server,
    loop_index: usize,
    min_position: Position,
) -> Option<u64> {
    let commands = Commands {
        requests: "DBSIZE\r\n".into(),
        min_position,
        ..Commands::default()
    };
    let answer = (server
        .forwarder
        .send_reads(loop_index, Purpose::Reads, commands, None))
    .await;
    let reply = answer.ok()?.bytes;
    str::from_utf8(reply.strip_prefix(b":")?)
        .ok()?
        .trim_end()
        .parse()
        .ok()
}

/// Passes each change of the nodes to the links.
pub async fn track_nodes(server: Arc<Server>, router: Arc<Router>) {
    let mut nodes = router.nodes.clone();
    while nodes.changed().await.is_ok() {
        let peers = Vec::from_iter(nodes.borrow_and_update().iter().map(Peer::from_status));
        server.forwarder.set_peers(peers);
    }
}
