//! Accepts the links of routers and busy nodes, and keeps this node's own links while it is busy.

use super::read_host::LinkReader;
use super::write_host::LinkWriter;
use crate::server::Server;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use vecgraft_forwarding::{
    LinkError, LinkKind, NodeIdentity, NodeReport, PeerWatcher, ReportHost, accept_link,
    serve_reads, serve_reports,
};
use vecgraft_model::NodeStatus;
use vecgraft_transport::IncomingPeer;

const PEER_UPDATE_INTERVAL: Duration = Duration::from_millis(50);
/// A node closes its links once it has not been busy for this long.
const PEER_RETENTION: Duration = Duration::from_secs(30);

/// Serves a connection of `Service::Forwarding` on an event loop. It cannot move to another thread
/// after its handshake, so the loops take turns.
pub fn accept_peer(server: Arc<Server>, peer: IncomingPeer) {
    let loop_index =
        server.forwarding.accepted_link_count.fetch_add(1, Relaxed) % server.event_loops.len();
    let runtime = server.event_loops[loop_index].runtime.clone();
    runtime.spawn(async move {
        let Err(error) = serve_link(server, loop_index, peer).await;
        tracing::debug!(%error, "a link from a router or a forwarding node ended");
    });
}

async fn serve_link(
    server: Arc<Server>,
    loop_index: usize,
    peer: IncomingPeer,
) -> Result<Infallible, LinkError> {
    let mut connection = server.node.get_transport().accept(peer).await?;
    let identity = server.node.get_cluster_id().map(|cluster_id| NodeIdentity {
        cluster_id,
        instance_id: server.forwarding.instance_id,
    });
    match accept_link(&mut connection, identity).await? {
        LinkKind::Reports => {
            serve_reports(&*server, &server.forwarding.polling_routers, connection)
                .await
                .map_err(LinkError::from)
        }
        LinkKind::Reads(_) => serve_reads(&LinkReader { server, loop_index }, connection)
            .await
            .map_err(LinkError::from),
        LinkKind::Writes(_, request) => {
            let writer = LinkWriter::new(&server, request);
            (server.forwarding.write_server)
                .serve_writes(&writer, request, connection)
                .await
        }
    }
}

impl ReportHost for Server {
    fn create_report(&self) -> NodeReport {
        // In this order, a node that reports itself as the primary has its leadership in `lineage`,
        // and one that reports the end of its load has its whole history there.
        let status = self.node.get_status();
        let is_loading_history = self.node.is_loading_history();
        let (lineage, position) = self.node.copy_history();
        let max_lag_ms = self.settings.ready_max_lag_ms.unwrap_or(u64::MAX);
        NodeReport {
            instance_id: self.forwarding.instance_id,
            lineage: Arc::new(lineage),
            position,
            accepts_reads: !self.shutdown.is_cancelled() && status.lag_ms <= max_lag_ms,
            thread_count: self.forwarding.spare_loop_count.load(Relaxed) as u32,
            utilization: self.admission.get_load().utilization,
            queue_delay: self.estimate_link_delay(0),
            voter_addresses: Some(self.node.list_voters()),
            is_loading_history: Some(is_loading_history),
            status,
        }
    }

    fn list_nodes(&self) -> Vec<NodeStatus> {
        self.node.list_nodes()
    }
}

/// Without it the node has no links, and forwards nothing.
pub async fn maintain_peers(server: Arc<Server>) {
    let (forwarding, transport) = (&server.forwarding, server.node.get_transport());
    let mut watcher = PeerWatcher::new(transport.clone());
    forwarding.follow_routes(
        &server.event_loops,
        transport,
        &server.read_pool,
        &watcher.watch_routes(),
    );
    let mut busy_time = None;
    loop {
        tokio::time::sleep(PEER_UPDATE_INTERVAL).await;
        for state in &forwarding.event_loops {
            if state.needs_peers.swap(false, Relaxed) {
                busy_time = Some(Instant::now());
            }
        }
        let status = server.node.get_status();
        forwarding.is_voter.store(status.is_voter(), Relaxed);
        // The pages of a rebuilt graph would not continue those of another node.
        if busy_time.is_some_and(|time| time.elapsed() < PEER_RETENTION)
            && status.holds_shared_graph
        {
            let mut nodes = server.node.list_nodes();
            nodes.retain(|node| node.address != status.address);
            watcher.update_peers(&nodes, &server.node.copy_history().0);
        } else {
            watcher.update_peers(&[], &Default::default());
        }
    }
}
