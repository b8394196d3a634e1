//! A copy of the directory for a process that is not a node, such as a router.

use super::directory::Directory;
use super::link::{LinkError, unwrap_update};
use super::messages::{Feedback, LINK_TIMEOUT, Request};
use rand::seq::SliceRandom;
use std::time::{Duration, Instant};
use tokio::sync::watch;
use tokio::time::sleep;
use vecgraft_model::{NodeAddress, NodeRole, NodeStatus};
use vecgraft_transport::{Service, Transport};

/// The pause after a node has failed or knows of no primary.
const RECONNECT_DELAY: Duration = Duration::from_millis(50);
/// Well below `LINK_TIMEOUT`.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);

/// Keeps `nodes` equal to the running nodes of the cluster that `seeds` belong to, ordered by
/// address, and never returns. It holds one connection, on which only changes arrive. While no node
/// is reachable, `nodes` keeps its last value. At most one node has the role `Primary`.
pub async fn watch_nodes(
    transport: &Transport,
    seeds: &[NodeAddress],
    nodes: &watch::Sender<Vec<NodeStatus>>,
) {
    loop {
        // Read replicas come first, so that watchers spare the voters after a reconnect.
        let mut known_nodes = nodes.borrow().clone();
        known_nodes.shuffle(&mut rand::rng());
        known_nodes.sort_by_key(NodeStatus::is_voter);
        let voter_index = known_nodes.partition_point(|node| !node.is_voter());
        known_nodes.drain(voter_index.min(1)..voter_index);
        let addresses = known_nodes.into_iter().map(|node| node.address);
        for address in addresses.chain(seeds.iter().cloned()) {
            let Err(error) = copy_directory(transport, &address, nodes).await;
            tracing::debug!(address, %error, "lost the list of nodes");
            sleep(RECONNECT_DELAY).await;
        }
    }
}

async fn copy_directory(
    transport: &Transport,
    address: &str,
    nodes: &watch::Sender<Vec<NodeStatus>>,
) -> Result<std::convert::Infallible, LinkError> {
    let mut connection = (transport.connect_to_any_node(address, Service::Topology)).await?;
    connection.send(&Request::LinkToAnyNode).await?;
    let mut heartbeat_time = Instant::now();
    let mut directory = Directory::new(heartbeat_time);
    loop {
        let update = unwrap_update(connection.receive_unless_idle(LINK_TIMEOUT).await?)?;
        let now = Instant::now();
        directory.apply_changes(update.changes, false, now);
        directory.beacon_time = now;
        let primary_address = update.beacon.map(|beacon| beacon.address);
        let mut statuses = directory.list_recent_statuses(now);
        statuses.retain(|node| {
            node.role != NodeRole::Primary || primary_address.as_ref() == Some(&node.address)
        });
        if !statuses.is_empty() {
            nodes.send_replace(statuses);
        }
        // Another node may know the primary, if this one is cut off.
        primary_address.ok_or(LinkError::NoPrimary)?;
        if now >= heartbeat_time + HEARTBEAT_INTERVAL {
            connection.send(&Feedback::default()).await?;
            heartbeat_time = now;
        }
    }
}
