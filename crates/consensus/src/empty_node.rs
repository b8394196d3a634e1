//! Decides which cluster a node obeys, follows and advertises while no data binds it to one.
//!
//! Nodes contact one another by address, and an address may now belong to a node that is meant for
//! another cluster. Only a known commit, or else the node's flags, can tell.

use crate::context::{Context, PROBE_TIMEOUT};
use crate::durable_state::DurableState;
use crate::known_commit::KnownCommit;
use crate::membership::Addresses;
use crate::message::Request;
use crate::peer_state::PeerState;
use crate::raft_clock::scale_call_timeout;
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use std::time::Duration;
use tokio::time::Instant;

/// A silent node's last answer counts for this long, so that its restart or a stall reverses no
/// refusal.
const MAX_ANSWER_AGE: Duration = Duration::from_secs(5);

/// Fails if `own` knows of no commit, and its flags do not lead to the cluster of `leader`, which is
/// a primary or the coordinator of a formation.
pub async fn check_empty_node(
    context: &Context,
    own: &PeerState,
    leader: &PeerState,
) -> Result<(), String> {
    if own.known_commit.is_some() {
        return Ok(());
    }
    let mut state = context.get_durable_state();
    // A backup that is to start a new cluster may be at an address that the original contacts.
    let shared_voters = &state.configured_voters & &leader.voters;
    if state.is_backup
        && state.configured_voters.contains(&own.address)
        && !(shared_voters.contains(&own.address) && shared_voters.len() > 1)
    {
        return Err(format!(
            "this node runs on a backup, and its --voters are not those of {}",
            leader.address
        ));
    }
    // Only the simulation starts nodes without any address in their flags.
    let has_flags = !(state.configured_voters.is_empty() && state.seed_addresses.is_empty());
    if own.history.is_some() || !has_flags {
        return Ok(());
    }
    let peers = probe_named_nodes(context, &mut state, leader, false).await;
    check_named_nodes(&state, leader, &peers)
}

/// Fails if this node, whose host has no lineage, has evidence that `node` is of another cluster,
/// or leads an abandoned history.
pub async fn check_peer_cluster(
    context: &Context,
    node: &PeerState,
    is_loading: bool,
) -> Result<(), String> {
    let mut state = context.get_durable_state();
    // The commit that a fenced node knows of is that of a group that was formed by mistake.
    if state.is_fenced || get_cluster_id(node).is_none() {
        return Ok(());
    }
    let history = state.known_commit.as_ref().map(|commit| commit.history);
    if history.is_some_and(|own| Some(own.cluster_id) == get_cluster_id(node)) {
        return Ok(());
    }
    let stops_at_majority = !state.is_voter;
    let mut peers = probe_named_nodes(context, &mut state, node, stops_at_majority).await;
    if let Some(commit) = &state.known_commit {
        let leads_to_voter = |seed: &String| {
            let advertised = context.network.find_advertised_address(seed);
            node.voters.contains(seed) || advertised.is_some_and(|a| node.voters.contains(&a))
        };
        // The cluster id changes when all voters restart empty or on backups, or all have moved.
        let is_successor = commit.voters.is_subset(&node.voters)
            || state.seed_addresses.iter().any(leads_to_voter)
            || peers.iter().any(|peer| is_member(peer, node));
        if state.is_voter
            || is_loading
            || !is_successor
            || has_running_voter(context, commit, node).await
        {
            return Err("it belongs to another cluster than this node's data directory".to_owned());
        }
    }
    // An address that two clusters list as a voter counts for the one that runs there.
    let shared_voters: Addresses = (peers.iter().filter(|peer| is_foreign(peer, node)))
        .flat_map(|peer| &peer.voters & &node.voters)
        .collect();
    let (mut node, named_addresses) = (node.clone(), list_named_addresses(&state));
    for voter in probe_nodes(context, shared_voters).await {
        if get_cluster_id(&voter).is_some_and(|id| Some(id) != get_cluster_id(&node)) {
            node.voters.remove(&voter.address);
            peers.extend(named_addresses.contains(&voter.address).then_some(voter));
        }
    }
    check_other_clusters(&state, &node, &peers)
}

/// True if a voter of `commit` that is no voter of `successor` answers as a voter of its history or
/// a later one. It need not lead, because an election may be under way.
async fn has_running_voter(context: &Context, commit: &KnownCommit, successor: &PeerState) -> bool {
    let voters = probe_nodes(context, &commit.voters - &successor.voters).await;
    voters.iter().any(|voter| {
        voter.is_voter
            && get_cluster_id(voter) == Some(commit.history.cluster_id)
            && voter.get_history_id() >= commit.history.id
    })
}

/// Returns the addresses of the other nodes in `--voters` and `--replica-of`.
fn list_named_addresses(state: &DurableState) -> Addresses {
    let mut addresses = &state.configured_voters | &state.seed_addresses;
    addresses.remove(&state.address);
    addresses
}

/// Returns the nodes in the flags of `state` that answer, except for the voters of `leader`.
/// Replaces each alias among the seeds of `state` with the advertised address.
/// With `stops_at_majority`, returns once most of those nodes are of the cluster of `leader`.
async fn probe_named_nodes(
    context: &Context,
    state: &mut DurableState,
    leader: &PeerState,
    stops_at_majority: bool,
) -> Vec<PeerState> {
    let seeds = state.seed_addresses.clone();
    let probed_addresses = &list_named_addresses(state) - &leader.voters;
    let mut probes: FuturesUnordered<_> = (probed_addresses.iter())
        .map(|address| probe_node(context, address))
        .collect();
    loop {
        state.seed_addresses = (seeds.iter().map(|seed| context.resolve_seed(seed))).collect();
        let addresses = list_named_addresses(state);
        let peers = list_recent_answers(context, &(&addresses - &leader.voters));
        let member_count = (&addresses & &leader.voters).len()
            + peers.iter().filter(|peer| is_member(peer, leader)).count();
        let has_majority = 2 * member_count > addresses.len();
        if (stops_at_majority && has_majority) || probes.next().await.is_none() {
            return peers;
        }
    }
}

async fn probe_nodes(context: &Context, addresses: Addresses) -> Vec<PeerState> {
    join_all(addresses.iter().map(|address| probe_node(context, address))).await;
    list_recent_answers(context, &addresses)
}

/// Stores the answer for `list_recent_answers`, under the advertised address.
async fn probe_node(context: &Context, address: &str) {
    if let Ok(peer) = (context.fetch_seed_state(address, || Request::Probe(None))).await {
        let named_nodes = &mut context.volatile.lock().named_nodes;
        named_nodes.insert(peer.address.clone(), (peer, Instant::now()));
    }
}

fn list_recent_answers(context: &Context, addresses: &Addresses) -> Vec<PeerState> {
    // An answer must outlast the slowest probe of its round, whose timeout is scaled too.
    let max_age = MAX_ANSWER_AGE.max(3 * scale_call_timeout(PROBE_TIMEOUT));
    let named_nodes = &context.volatile.lock().named_nodes;
    (addresses.iter())
        .filter_map(|address| named_nodes.get(address))
        .filter(|(_, answer_time)| answer_time.elapsed() < max_age)
        .map(|(peer, _)| peer.clone())
        .collect()
}

fn get_cluster_id(node: &PeerState) -> Option<u64> {
    let history = node.known_commit.as_ref().map(|commit| commit.history);
    history.or(node.history).map(|history| history.cluster_id)
}

fn is_foreign(peer: &PeerState, leader: &PeerState) -> bool {
    (peer.is_voter && peer.is_backup)
        || get_cluster_id(peer).is_some_and(|id| Some(id) != get_cluster_id(leader))
}

fn is_member(peer: &PeerState, leader: &PeerState) -> bool {
    !is_foreign(peer, leader) && get_cluster_id(peer).is_some()
}

/// Fails if `peers`, the result of `probe_named_nodes`, show that the flags of `state` may mean
/// another cluster than that of `leader`.
fn check_other_clusters(
    state: &DurableState,
    leader: &PeerState,
    peers: &[PeerState],
) -> Result<(), String> {
    let named_voter_count = (&list_named_addresses(state) & &leader.voters).len();
    let (foreign_peers, members): (Vec<_>, Vec<_>) = (peers.iter())
        .filter(|peer| get_cluster_id(peer).is_some())
        .partition(|peer| is_foreign(peer, leader));
    let expects_node = |peer: &PeerState| {
        (named_voter_count == 0
            && members.is_empty()
            && state.seed_addresses.contains(&peer.address))
            || peer.voters.contains(&state.address)
    };
    let has_equal_support = |peer: &PeerState| {
        let is_same_cluster = |other: &&&PeerState| get_cluster_id(other) == get_cluster_id(peer);
        let node_count = foreign_peers.iter().filter(is_same_cluster).count();
        node_count >= named_voter_count + members.len()
            && !leader.voters.contains(&state.address)
            // Read replicas outlast a cluster whose voters have all restarted empty or on backups.
            && !peer.voters.is_subset(&leader.voters)
    };
    match (foreign_peers.iter()).find(|peer| expects_node(peer) || has_equal_support(peer)) {
        Some(peer) => Err(format!(
            "the flags of this empty node name {}, which belongs to another cluster than {}",
            peer.address, leader.address
        )),
        None => Ok(()),
    }
}

/// `peers` is the result of `probe_named_nodes`.
fn check_named_nodes(
    state: &DurableState,
    leader: &PeerState,
    peers: &[PeerState],
) -> Result<(), String> {
    check_other_clusters(state, leader, peers)?;
    let former_voters = (state.configured_voters.iter()).filter(|a| leader.has_former_voter(a));
    // A voter that has lost its disk must rejoin even if its flags are out of date.
    let is_related = !list_named_addresses(state).is_disjoint(&leader.voters)
        || leader.voters.contains(&state.address)
        || peers.iter().any(|peer| is_member(peer, leader))
        || former_voters.count() > 1;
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
            history: Some(History { cluster_id, id: 0 }),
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
                ancestry: crate::ancestry::Ancestry {
                    former_voters: create_addresses(superseded_voters).into_iter().collect(),
                    ..Default::default()
                },
                ..create_node("l", 1, voters)
            };
            let result = check_named_nodes(&state, &leader, peer.as_slice());
            assert_eq!(result.is_ok(), expected, "{leader:?} and {peer:?}");
        }
    }

    #[test]
    fn follow_only_the_cluster_with_the_most_seeds() {
        let state = DurableState {
            address: "r".into(),
            seed_addresses: create_addresses("abc"),
            ..DurableState::default()
        };
        for (voters, peers, expected) in [
            ("a", vec![], true),
            ("a", vec![("b", 2, "bc"), ("c", 2, "bc")], false),
            ("a", vec![("b", 2, "b")], false),
            ("ac", vec![("b", 2, "b")], true),
            ("a", vec![("b", 2, "b"), ("c", 1, "a")], true),
            ("l", vec![("a", 1, "l"), ("b", 2, "b"), ("c", 1, "l")], true),
            // The lone primary has restarted empty, and its replicas keep their data.
            ("a", vec![("b", 2, "a"), ("c", 2, "a")], true),
        ] {
            let peers: Vec<_> = (peers.into_iter())
                .map(|(address, cluster_id, voters)| create_node(address, cluster_id, voters))
                .collect();
            let leader = create_node(&voters[..1], 1, voters);
            let result = check_other_clusters(&state, &leader, &peers);
            assert_eq!(result.is_ok(), expected, "{leader:?} and {peers:?}");
        }
    }
}
