//! What a node that cannot read its log finds out from its state and from the voters, before consensus
//! starts.

use crate::addresses::Addresses;
use crate::durable_state::DurableState;
use crate::known_commit::KnownCommit;
use crate::message::{Inspection, Response};
use crate::status::ConsensusConfig;
use crate::storage::read_state_file;
use crate::survey::inspect_address;
use crate::tcp::TcpNetwork;
use futures_util::future::join_all;
use std::sync::Arc;
use tokio::runtime::Handle;
use vecgraft_model::{LogIndex, NodeAddress};
use vecgraft_transport::Transport;

fn read_known_commit(config: &ConsensusConfig) -> Option<KnownCommit> {
    let bytes = read_state_file(config.directory.as_ref()?).ok()??;
    DurableState::decode(&bytes).ok()??.known_commit
}

/// Returns the `PeerState::get_cluster_id` that the state names, if it can be read. Blocks.
pub fn read_cluster_id(config: &ConsensusConfig) -> Option<u64> {
    read_known_commit(config).map(|commit| commit.history.cluster_id)
}

/// Returns another voter with usable data whose log reaches `commit_index` of this node's, or has
/// superseded it. Blocks.
pub async fn find_log_copy(
    config: &ConsensusConfig,
    transport: Arc<Transport>,
    commit_index: LogIndex,
) -> Option<NodeAddress> {
    let (commit, network) = (
        read_known_commit(config),
        TcpNetwork::new(transport, Handle::current()),
    );
    let mut addresses: Addresses = (config.voters.iter().chain(&config.seed_addresses))
        .cloned()
        .collect();
    addresses.extend(commit.iter().flat_map(|commit| commit.voters.clone()));
    addresses.remove(&config.address);
    let has_copy = |node: &Inspection| {
        let peer = &node.state;
        // A lone primary can have reached that index with other writes, on an old disk.
        let has_entries = peer.last_index >= commit_index && !peer.is_alone();
        let is_complete = match &commit {
            Some(commit) if peer.history == Some(commit.history) => {
                has_entries && peer.get_log_rank() >= commit.get_rank()
            }
            Some(commit) => {
                peer.holds_entry_of(commit.history.cluster_id)
                    && peer.supersedes(Some(commit.history))
            }
            None => has_entries && peer.voters.contains(&config.address),
        };
        is_complete && peer.is_voter && node.may_be_forced && !peer.needs_following
    };
    let calls = (addresses.iter()).map(|address| inspect_address(&network, address, None));
    (join_all(calls).await.into_iter()).find_map(|result| match result {
        Ok(Response::Inspection(node)) if has_copy(&node) => Some(node.state.address),
        _ => None,
    })
}
