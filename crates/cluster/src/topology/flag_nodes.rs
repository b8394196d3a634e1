//! Single polls of the addresses in a node's flags, for decisions that precede following a primary.

use super::messages::{Poll, PollReply, PrimaryReply};
use crate::NodeConfig;
use futures_util::future::join_all;
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::timeout;
use vecgraft_consensus::{ConsensusConfig, has_all_commits};
use vecgraft_model::{Cursor, HistoryRelation, Lineage, NodeAddress};
use vecgraft_transport::Service;

/// A silent address delays the first sync of a node without a name by this much.
const CLUSTER_POLL_TIMEOUT: Duration = Duration::from_millis(600);
const PRIMARY_POLL_TIMEOUT: Duration = Duration::from_secs(3);

fn list_flag_addresses(config: &NodeConfig) -> Vec<NodeAddress> {
    let addresses = config.seed_addresses.iter().chain(&config.voters);
    (addresses
        .filter(|address| **address != config.address)
        .cloned())
    .collect()
}

async fn poll_nodes(
    config: &NodeConfig,
    addresses: Vec<NodeAddress>,
    duration: Duration,
) -> Vec<(NodeAddress, PollReply)> {
    let poll_node = async |address: NodeAddress| {
        let exchange = async {
            let connection = (config.transport).connect_to_any_node(&address, Service::Topology);
            let mut connection = connection.await?;
            connection.send(&Poll::default()).await?;
            connection.receive().await
        };
        let reply = timeout(duration, exchange).await.ok()?.ok()?;
        Some((address, reply))
    };
    let replies = join_all(addresses.into_iter().map(poll_node)).await;
    replies.into_iter().flatten().collect()
}

/// Returns an address of each cluster, if the flags name nodes of several.
pub(super) async fn list_mixed_clusters(config: &NodeConfig) -> Option<Vec<NodeAddress>> {
    let addresses = Some(list_flag_addresses(config)).filter(|addresses| addresses.len() > 1)?;
    let replies = poll_nodes(config, addresses, CLUSTER_POLL_TIMEOUT).await;
    let addresses_by_id: BTreeMap<_, _> = (replies.into_iter())
        .filter_map(|(address, reply)| match reply {
            PollReply::Redirect(redirect) => Some((redirect.bound_cluster_id?, address)),
            PollReply::Primary(reply) => Some((reply.peer_state?.get_cluster_id()?, address)),
        })
        .collect();
    (addresses_by_id.len() > 1).then(|| addresses_by_id.into_values().collect())
}

/// Returns a primary that has all writes that this node can have committed. `own_lineage` and `cursor`
/// are those of its checkpoint. The node must not be running consensus, so that no quorum includes it.
pub(crate) async fn find_complete_primary(
    config: &NodeConfig,
    consensus_config: &ConsensusConfig,
    (own_lineage, cursor): (Lineage, Cursor),
) -> Option<NodeAddress> {
    let is_complete = |reply: &PrimaryReply| {
        let (lineage, primary) = (reply.lineage.as_ref()?, reply.peer_state.as_ref()?);
        reply.confirmed_index?;
        let has_same_leadership =
            own_lineage.get_latest_nonce() == Some(lineage.get_latest_nonce()?);
        let is_prefix =
            own_lineage.compare_history(cursor.position, lineage) == HistoryRelation::Prefix;
        Some(
            is_prefix
                && has_all_commits(
                    consensus_config,
                    primary,
                    cursor.log_index,
                    has_same_leadership,
                ),
        )
    };
    let mut addresses = list_flag_addresses(config);
    // The second round asks the primaries that the first has named.
    for _ in 0..2 {
        let current_addresses = std::mem::take(&mut addresses);
        for (_, reply) in poll_nodes(config, current_addresses, PRIMARY_POLL_TIMEOUT).await {
            match reply {
                PollReply::Primary(reply) if is_complete(&reply) == Some(true) => {
                    return Some(reply.address);
                }
                PollReply::Primary(_) => {}
                PollReply::Redirect(redirect) => addresses.extend(redirect.status.primary_address),
            }
        }
    }
    None
}
