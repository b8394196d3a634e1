//! Connects a node to the forwarding service: whom it may dial, and what it does for others.

use crate::connection::execute_forwarded_commands;
use crate::server::Server;
use std::sync::Arc;
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::time::timeout;
use vecgraft_cluster::Node;
use vecgraft_forwarding::{
    Answer, Commands, LoopLoad, Peer, PeerHost, PeerServer, Profile, Refusal,
};
use vecgraft_model::{LogIndex, NodeRole, Position};
use vecgraft_store::Store;

/// About the time in which a change of a node's state reaches the list.
const REFRESH_INTERVAL: Duration = Duration::from_millis(100);
/// A node above this has no capacity to spare for other nodes' searches.
const BUSY_UTILIZATION: f32 = 0.9;

pub struct LocalHost {
    server: Arc<Server>,
    node: Arc<Node>,
}

pub fn start_peer_service(server: Arc<Server>, node: Arc<Node>, event_loops: Vec<Handle>) {
    let host = Arc::new(LocalHost { server, node });
    let peer_server = PeerServer::new(host.clone(), event_loops);
    (host.server.peer_server).get_or_init(|| peer_server.clone());
    (host.node)
        .set_link_acceptor(move |link| drop(tokio::spawn(peer_server.clone().accept_link(link))));
    tokio::spawn(track_peers(host));
}

impl Server {
    /// Takes over a connection from another node or a router. A router closes it.
    pub fn accept_peer(&self, socket: std::net::TcpStream) {
        if let Ok(node) = self.node.get_local_node() {
            node.accept_peer(socket);
        }
    }

    pub fn has_unfinished_peer_requests(&self) -> bool {
        (self.peer_server.get()).is_some_and(|server| server.count_unfinished_requests() > 0)
    }

    /// Returns the load that a search escapes by being forwarded. A wait for holders is none of
    /// it, because a whole search would load them more.
    pub fn get_avoidable_load(&self, loop_index: usize) -> LoopLoad {
        let mut load = self.get_own_load(loop_index);
        if !load.queue_delay.is_zero() && self.needs_holders() {
            load.queue_delay = self.admission.estimate_turn_delay(loop_index);
        }
        load
    }

    fn get_own_load(&self, loop_index: usize) -> LoopLoad {
        let admission = &self.admission;
        LoopLoad {
            queue_delay: (admission.estimate_loop_delay(loop_index))
                .max(admission.estimate_pool_delay()),
            turn_time: admission.get_mean_turn_time(loop_index),
        }
    }

    fn is_busy(&self) -> bool {
        self.admission.get_load().utilization > BUSY_UTILIZATION
    }

    fn needs_holders(&self) -> bool {
        (self.node.get_serving_store())
            .is_ok_and(|store| store.holders.get().is_some() && store.has_absent_vectors())
    }
}

impl PeerHost for LocalHost {
    fn get_profile(&self) -> Profile {
        let mut profile = Profile::from_status(&self.node.get_status());
        profile.is_busy = self.server.is_busy();
        profile.is_ready &= !self.server.shutdown.is_cancelled();
        if let (NodeRole::Primary, Ok(store)) = (profile.role, self.node.get_serving_store()) {
            profile.leadership_count = store.get_lineage().get_leadership_count() as u64;
            profile.leadership_nonce = self.node.get_leadership_nonce().unwrap_or_default();
            profile.fence_generation = self.server.forwarding.write_fence.get_generation();
        }
        profile
    }

    /// A node without its vectors is as slow as its best holder, so it attracts only the load that
    /// the holders can support.
    fn get_load(&self, loop_index: usize) -> LoopLoad {
        let mut load = self.server.get_own_load(loop_index);
        if self.server.needs_holders() {
            load.queue_delay += self.server.forwarder.estimate_holder_delay(loop_index);
        }
        load
    }

    fn get_serving_store(&self) -> Option<Arc<Store>> {
        self.node
            .get_serving_store()
            .ok()
            .map(|store| store.clone())
    }

    async fn wait_for_index(&self, log_index: LogIndex) {
        (self.node)
            .wait_for_cursor(|cursor| cursor.log_index >= log_index)
            .await;
    }

    async fn wait_for_position(&self, position: Position) {
        (self.node)
            .wait_for_cursor(|cursor| cursor.position >= position)
            .await;
    }

    async fn execute_commands(
        &self,
        loop_index: usize,
        commands: &Commands,
    ) -> Result<Answer, Refusal> {
        execute_forwarded_commands(self.server.clone(), loop_index, commands).await
    }
}

/// Tells the forwarder of the other nodes, and a store that lacks vectors of the forwarder.
async fn track_peers(host: Arc<LocalHost>) {
    let LocalHost { server, node } = &*host;
    loop {
        let status = node.get_status();
        let others = node
            .list_nodes()
            .into_iter()
            .filter(|other| other.address != status.address);
        (server.forwarder).set_peers(others.map(|other| Peer::from_status(&other)).collect());
        node.set_busy(server.is_busy());
        server.forwarding.set_voter(status.is_voter());
        let is_serving = (host.get_serving_store())
            .inspect(|store| {
                if store.has_absent_vectors() {
                    store.holders.get_or_init(|| server.forwarder.clone());
                }
            })
            .is_some();
        let _ = timeout(REFRESH_INTERVAL, node.wait_for_serving(!is_serving)).await;
    }
}
