//! Decides whether a node without a log and without a cluster obeys a leader.
//!
//! A leader contacts its silent and its superseded voters by address, and such an address may now
//! belong to a node that is meant for another cluster. Only that node's flags can tell.

use crate::context::{Context, PROBE_TIMEOUT};
use crate::durable_state::DurableState;
use crate::membership::Addresses;
use crate::message::Request;
use crate::peer_state::PeerState;
use futures_util::future::join_all;
use std::io;

/// Fails if the flags of this empty node do not lead to the cluster of `leader`.
pub async fn check_empty_node(context: &Context, leader: &PeerState) -> io::Result<()> {
    let state = context.get_durable_state();
    let mut addresses = &state.configured_voters | &state.seed_addresses;
    // Only the simulation starts nodes without any address in their flags.
    let has_flags = !addresses.is_empty();
    addresses.remove(&state.address);
    if !has_flags {
        return Ok(());
    }
    let probes = (addresses.difference(&leader.voters))
        .map(|address| context.fetch_peer_state(address, Request::Probe(None), PROBE_TIMEOUT));
    let peers: Vec<_> = join_all(probes).await.into_iter().flatten().collect();
    check_named_nodes(&state, leader, &peers).map_err(io::Error::other)
}

/// `peers` are the nodes in the flags of `state` that have answered. None is a voter of `leader`.
fn check_named_nodes(
    state: &DurableState,
    leader: &PeerState,
    peers: &[PeerState],
) -> Result<(), String> {
    let cluster_id = leader.history.map(|history| history.cluster_id);
    let get_cluster_id = |peer: &PeerState| {
        let history = peer.known_commit.as_ref().map(|commit| commit.history);
        history.or(peer.history).map(|history| history.cluster_id)
    };
    let is_foreign = |peer: &&PeerState| {
        (peer.is_voter && peer.is_backup)
            || get_cluster_id(peer).is_some_and(|id| Some(id) != cluster_id)
    };
    let names_voter = (state.configured_voters.union(&state.seed_addresses))
        .any(|address| *address != state.address && leader.voters.contains(address));
    let expects_node = |peer: &&PeerState| {
        (!names_voter && state.seed_addresses.contains(&peer.address))
            || peer.voters.contains(&state.address)
    };
    if let Some(peer) = peers.iter().filter(is_foreign).find(expects_node) {
        return Err(format!(
            "the flags of this empty node name {}, which belongs to another cluster than the primary {}",
            peer.address, leader.address
        ));
    }
    let is_member = |peer: &PeerState| !is_foreign(&peer) && get_cluster_id(peer).is_some();
    let superseded_voters: Addresses = &state.configured_voters & &leader.superseded_voters;
    // A voter that has lost its disk must rejoin even if its flags are out of date.
    let is_related = names_voter
        || leader.voters.contains(&state.address)
        || peers.iter().any(is_member)
        || superseded_voters.len() > 1;
    match is_related {
        true => Ok(()),
        false => Err(format!(
            "the flags of this empty node name no node of the cluster of the primary {}",
            leader.address
        )),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::entry::History;

    /// Each character of `names` is one address.
    fn create_addresses(names: &str) -> Addresses {
        names.chars().map(String::from).collect()
    }

    fn create_node(address: &str, cluster_id: u64, voters: &str) -> PeerState {
        PeerState {
            address: address.into(),
            is_voter: true,
            history: Some(History {
                cluster_id,
                forced_at_unix_ms: 0,
            }),
            voters: create_addresses(voters),
            ..PeerState::default()
        }
    }

    #[test]
    fn obey_only_a_leader_that_the_flags_lead_to() {
        let state = DurableState {
            address: "a".into(),
            configured_voters: create_addresses("abc"),
            ..DurableState::default()
        };
        let backup = PeerState {
            is_backup: true,
            ..create_node("b", 1, "abc")
        };
        for (voters, superseded_voters, peer, expected) in [
            ("la", "", None, true),
            ("la", "", Some(backup.clone()), false),
            ("lac", "", Some(backup), false),
            ("lac", "", Some(create_node("b", 2, "b")), true),
            ("c", "", Some(create_node("b", 2, "ab")), false),
            ("c", "", None, true),
            // This node has begun a new cluster, and has committed nothing yet.
            ("la", "", Some(create_node("b", 2, "abc")), false),
            ("la", "", Some(create_node("b", 2, "b")), true),
            ("l", "a", None, false),
            ("l", "ab", None, true),
            ("l", "a", Some(create_node("b", 1, "l")), true),
        ] {
            let leader = PeerState {
                superseded_voters: create_addresses(superseded_voters),
                ..create_node("l", 1, voters)
            };
            let result = check_named_nodes(&state, &leader, peer.as_slice());
            assert_eq!(result.is_ok(), expected, "{leader:?} and {peer:?}");
        }
    }
}
