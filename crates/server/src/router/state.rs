//! What the connections of a router share, and the tasks that maintain it.

use super::writes::WaitingClient;
use crate::sentinel::SentinelEvent;
use crate::server::Server;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::broadcast;
use vecgraft_forwarding::{ClusterWatcher, WriteRelay};
use vecgraft_model::{NodeAddress, Position};
use vecgraft_threads::roles::WRITE_RELAY;
use vecgraft_transport::Transport;

/// Other routers write too, so a router cannot date its new connections by its own writes alone.
const ACCEPT_MARK_INTERVAL: Duration = Duration::from_millis(10);

pub struct Router {
    pub(super) transport: Arc<Transport>,
    pub(super) cluster: Arc<ClusterWatcher>,
    pub(super) writes: WriteRelay<WaitingClient>,
    /// The highest position that a read has shown, or that a connection wrote before `INFO`.
    shown_position: AtomicU64,
    /// No event is ever sent: the address of a router does not change.
    pub(super) events: broadcast::Sender<SentinelEvent>,
}

impl Router {
    pub fn new(transport: Transport, seed_addresses: &[NodeAddress]) -> Self {
        let cluster = ClusterWatcher::new(seed_addresses);
        Self {
            transport: Arc::new(transport),
            writes: WriteRelay::new(cluster.clone()),
            cluster,
            shown_position: AtomicU64::new(0),
            events: broadcast::Sender::new(1),
        }
    }

    pub(super) fn record_position(&self, position: Position) {
        // Most calls change nothing, and must not take the cache line from the other event loops.
        if position.0 > self.shown_position.load(Relaxed) {
            self.shown_position.fetch_max(position.0, Relaxed);
        }
    }

    pub(super) fn get_position(&self) -> Position {
        Position(self.shown_position.load(Relaxed)).max(self.cluster.lock_view().get_position())
    }
}

pub fn start_router_tasks(server: Arc<Server<Router>>) -> io::Result<()> {
    let Router {
        transport, cluster, ..
    } = &server.node;
    (server.forwarding).follow_routes(
        &server.event_loops,
        transport,
        &server.read_pool,
        &cluster.watch_routes(),
    );
    tokio::spawn(cluster.clone().watch_cluster(transport.clone()));
    tokio::spawn(mark_accept_queue(server.clone()));
    WRITE_RELAY.spawn_task(async move {
        // The connection's other buffers need the rest.
        let (router, max_reply_bytes) = (
            &server.node,
            server.settings.max_client_memory_bytes / 16 * 15,
        );
        router
            .writes
            .relay_writes(&router.transport, max_reply_bytes)
            .await;
    })?;
    Ok(())
}

async fn mark_accept_queue(server: Arc<Server<Router>>) {
    while server.accept_order.mark_queue().is_ok() {
        tokio::time::sleep(ACCEPT_MARK_INTERVAL).await;
    }
}
