//! Decides at a start whether the cluster can do without this node's unreadable log or state.
//!
//! Invariant: a read error may be transient and common to all nodes, so it alone never makes a node
//! give up a file. Other nodes must first show that they hold every acknowledged write.

use crate::context::PROBE_TIMEOUT;
use crate::entry::History;
use crate::identity::{read_last_header, resolve_start};
use crate::membership::Addresses;
use crate::message::{Request, Response};
use crate::network::Network;
use crate::peer_state::PeerState;
use crate::status::ConsensusConfig;
use crate::storage::{STATE_FILE_NAME, read_state_file};
use crate::tcp::TcpNetwork;
use futures_util::future::join_all;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use tokio::runtime::Handle;
use vecgraft_log::Log;
use vecgraft_transport::Transport;

/// Returns the state file in `directory` and its error, if it can be opened but not read. Blocks.
pub fn find_unreadable_state(directory: &Path) -> Option<(PathBuf, io::Error)> {
    let path = directory.join(STATE_FILE_NAME);
    let mut file = fs_err::File::open(&path).ok()?;
    let error = file.read_to_end(&mut Vec::new()).err()?;
    Some((path, error))
}

/// What the flags and the readable files of a node show of its cluster.
pub struct KnownCluster {
    /// Without this node.
    addresses: Addresses,
    /// Empty on a read replica.
    other_voters: Addresses,
    history: Option<History>,
}

impl KnownCluster {
    /// Returns `None` if the node has no other node to fetch its data from. `log` is `None` if it
    /// cannot be opened. Blocks, and changes no file.
    pub fn read_files(config: &ConsensusConfig, log: Option<&Log>) -> Option<Self> {
        // No bytes stand for a damaged state.
        let stored_bytes = read_state_file(config.directory.as_ref()?).unwrap_or(Some(Vec::new()));
        let last_header = log.and_then(|log| read_last_header(log).ok()?);
        let last_header = last_header.as_ref();
        let state = resolve_start(stored_bytes.as_deref(), config, last_header).ok()?;
        if state.is_lone_primary(last_header) {
            return None;
        }
        let mut voters = state.list_voters(last_header);
        voters.remove(&config.address);
        let mut addresses = &(&voters | &state.announced_voters) | &state.configured_voters;
        addresses.extend(state.seed_addresses);
        addresses.remove(&config.address);
        let history = (last_header.map(|header| header.history))
            .or(state.known_commit.map(|commit| commit.history));
        (!addresses.is_empty()).then(|| Self {
            addresses,
            other_voters: voters.into_iter().filter(|_| state.is_voter).collect(),
            history,
        })
    }

    /// Probes the known nodes, and the voters that they name.
    pub async fn find_other_copy(&self, transport: Arc<Transport>) -> bool {
        let network = TcpNetwork(transport, Handle::current());
        let mut peers = probe_nodes(&network, &self.addresses).await;
        let named_voters: Addresses = peers.iter().flat_map(|peer| peer.voters.clone()).collect();
        peers.extend(probe_nodes(&network, &(&named_voters - &self.addresses)).await);
        self.has_other_copy(&peers)
    }

    /// True if one of `peers` leads a quorum without this node, or if all other voters are among
    /// them with their logs. Each majority that has stored a write includes one of those voters.
    fn has_other_copy(&self, peers: &[PeerState]) -> bool {
        let continues_history = |peer: &&PeerState| {
            peer.history.is_some_and(|history| {
                let is_current = |own: History| {
                    own.cluster_id == history.cluster_id
                        && own.forced_at_unix_ms <= history.forced_at_unix_ms
                };
                !peer.is_restored && self.history.is_none_or(is_current)
            })
        };
        let mut holders = peers.iter().filter(continues_history);
        let has_log = |address: &String| holders.clone().any(|peer| peer.address == *address);
        (!self.other_voters.is_empty() && self.other_voters.iter().all(has_log))
            || holders.any(PeerState::is_leading)
    }
}

async fn probe_nodes(network: &TcpNetwork, addresses: &Addresses) -> Vec<PeerState> {
    // A distant node needs a multiple of the timeout, and no round trip has been measured yet.
    let probe_node = |address: &String| {
        let channel = network.open_channel(address);
        async move { channel.call(Request::Probe(None), 5 * PROBE_TIMEOUT).await }
    };
    let responses = join_all(addresses.iter().map(probe_node)).await;
    let extract_state = |response| match response {
        Ok(Response::State(state)) => Some(*state),
        _ => None,
    };
    responses.into_iter().filter_map(extract_state).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::peer_state::SessionState;

    fn create_peer(address: &str, history: Option<(u64, u64)>, is_leading: bool) -> PeerState {
        PeerState {
            address: address.to_owned(),
            history: history.map(|(cluster_id, forced_at_unix_ms)| History {
                cluster_id,
                forced_at_unix_ms,
            }),
            session: is_leading.then_some(SessionState {
                id: 1,
                generation: 1,
                is_elected: true,
                is_leading,
                needs_snapshot: false,
            }),
            ..PeerState::default()
        }
    }

    #[test]
    fn require_a_leader_or_all_other_voters_of_the_own_history() {
        let own_history = Some((7, 100));
        let voters = Addresses::from(["a".to_owned(), "b".to_owned()]);
        let mut cluster = KnownCluster {
            addresses: voters.clone(),
            other_voters: voters,
            history: create_peer("own", own_history, false).history,
        };
        let create_follower = |address| create_peer(address, own_history, false);
        assert!(!cluster.has_other_copy(&[]));
        assert!(!cluster.has_other_copy(&[create_follower("a")]));
        assert!(cluster.has_other_copy(&[create_follower("a"), create_follower("b")]));
        assert!(cluster.has_other_copy(&[create_peer("a", own_history, true)]));
        for other_history in [None, Some((8, 100)), Some((7, 99))] {
            let peers = [create_follower("a"), create_peer("b", other_history, true)];
            assert!(!cluster.has_other_copy(&peers));
        }
        cluster.other_voters.clear();
        assert!(!cluster.has_other_copy(&[create_follower("a"), create_follower("b")]));
    }
}
