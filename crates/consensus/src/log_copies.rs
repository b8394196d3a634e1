//! What a node that cannot read its log finds out from its state and from the voters, before consensus
//! starts.
//!
//! Invariant: a group that has formed since the last commit in the state is no copy of the log, because
//! all its disks can be old.

use crate::addresses::Addresses;
use crate::durable_state::DurableState;
use crate::message::{Inspection, Response};
use crate::peer_state::PeerState;
use crate::status::ConsensusConfig;
use crate::storage::read_state_file;
use crate::survey::inspect_address;
use crate::tcp::TcpNetwork;
use futures_util::future::join_all;
use std::sync::Arc;
use tokio::runtime::Handle;
use vecgraft_model::{LogIndex, NodeAddress};
use vecgraft_transport::Transport;

/// Returns `None` during a force, whose history only the log may have.
fn read_state(config: &ConsensusConfig) -> Option<DurableState> {
    let bytes = read_state_file(config.directory.as_ref()?).ok()??;
    (DurableState::decode(&bytes).ok()?).filter(|state| state.pending_force.is_none())
}

/// True if `primary`, which a quorum has confirmed, has all that this node can have committed. Its
/// history includes this node's checkpoint, which ends at `checkpoint_index`, and with
/// `has_same_leadership` in the leadership of `primary`. Blocks.
pub fn has_all_commits(
    config: &ConsensusConfig,
    primary: &PeerState,
    checkpoint_index: LogIndex,
    has_same_leadership: bool,
) -> bool {
    read_state(config).is_some_and(|state| match state.into_last_commit() {
        Some(commit) => commit.is_continued_by(primary, checkpoint_index),
        // The node has received no entry since its first snapshot.
        None => has_same_leadership,
    })
}

/// Returns a voter with usable data that has superseded this node's log, or is of this voter's group
/// and reaches its `synced_index`. Blocks.
pub async fn find_log_copy(
    config: &ConsensusConfig,
    transport: Arc<Transport>,
    synced_index: LogIndex,
) -> Option<NodeAddress> {
    let state = read_state(config)?;
    // Otherwise the uncommitted entries of a deposed leader could pass for this node's.
    let knows_leader = state.leader_commit.is_some();
    let commit = state.into_last_commit()?;
    let network = TcpNetwork::new(transport, Handle::current());
    let addresses = (config.voters.iter().chain(&config.seed_addresses)).chain(&commit.voters);
    let mut addresses: Addresses = addresses.cloned().collect();
    addresses.remove(&config.address);
    let has_copy = |node: &Inspection| {
        let peer = &node.state;
        let has_entries = knows_leader
            && peer.voters.contains(&config.address)
            && commit.is_continued_by(peer, 0)
            && peer.last_index >= synced_index
            && peer.get_log_rank() >= commit.get_rank();
        let is_superseded =
            peer.holds_entry_of(commit.history.cluster_id) && peer.supersedes(Some(commit.history));
        (has_entries || is_superseded)
            && peer.is_voter
            && node.may_be_forced
            && !peer.needs_following
    };
    let calls = (addresses.iter()).map(|address| inspect_address(&network, address, None));
    (join_all(calls).await.into_iter()).find_map(|result| match result {
        Ok(Response::Inspection(node)) if has_copy(&node) => Some(node.state.address),
        _ => None,
    })
}
