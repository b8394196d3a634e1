//! Decides whether a node may form a group on its log. No I/O.
//!
//! Invariant: absence is no evidence. A later membership than the coordinator's was stored by a
//! majority of the coordinator's voters, and half of them are witnesses, so one of those reports it.

use crate::entry::SessionId;
use crate::membership::is_raft_quorum;
use crate::peer_state::PeerState;
use crate::raft_clock::scale_timeout;
use std::cmp::Reverse;
use std::time::Duration;

/// Running sessions that look like a quorum get this long to elect a leader by themselves.
const ELECTION_GRACE_PERIOD: Duration = Duration::from_secs(4);

/// Exceeds an election and an announcement of its winner.
const ANNOUNCEMENT_PERIOD: Duration = Duration::from_secs(3);

fn is_running(nodes: &[&PeerState], id: SessionId) -> bool {
    nodes
        .iter()
        .any(|node| node.session.is_some_and(|session| session.id == id))
}

/// True if one of `nodes` can win an election with the votes of the running sessions among them.
pub fn has_running_quorum(nodes: &[&PeerState]) -> bool {
    nodes.iter().any(|candidate| {
        // A voter with a later log refuses its vote.
        let mut voters = nodes.to_vec();
        voters.retain(|node| node.get_log_rank() <= candidate.get_log_rank());
        voters.retain(|node| !node.needs_snapshot());
        candidate.counts_as_voter(candidate)
            && is_raft_quorum(&candidate.voter_sets, |id| is_running(&voters, id))
    })
}

/// Returns why the node `own` must not form a group now. `peers` are all the other voters.
pub fn check_formation(
    own: &PeerState,
    peers: &[PeerState],
    leaderless_duration: Duration,
) -> Result<(), String> {
    let nodes: Vec<_> = peers.iter().chain([own]).collect();
    let has_ended_session = own
        .voter_sets
        .iter()
        .flatten()
        .any(|id| !is_running(&nodes, *id));
    let has_restarted_voter = has_ended_session
        || (nodes.iter()).any(|node| !own.counts_as_voter(node) || node.needs_snapshot());
    if !has_restarted_voter
        || (has_running_quorum(&nodes)
            && leaderless_duration < scale_timeout(ELECTION_GRACE_PERIOD))
    {
        return Err("waiting for an election".to_owned());
    }
    check_logs(own, peers)?;
    let get_rank = |node: &PeerState| {
        let is_member = node.is_voter && node.voters.contains(&node.address);
        // The followers of a leader without a quorum see no reason to act, so the leader must.
        let is_elected = node.session.is_some_and(|session| session.is_elected);
        (
            node.get_voter_rank(),
            is_member,
            is_elected,
            !node.needs_following,
            Reverse(node.address.clone()),
        )
    };
    match peers.iter().find(|peer| get_rank(peer) > get_rank(own)) {
        Some(peer) => Err(format!("waiting for {} to start an election", peer.address)),
        None => Ok(()),
    }
}

/// Returns why `own` and `peers` may not be all the voters of their cluster. `other_nodes` are the
/// other nodes that have answered, and `uptime` is that of this process.
pub fn check_other_voters(
    own: &PeerState,
    peers: &[PeerState],
    other_nodes: &[PeerState],
    uptime: Duration,
) -> Result<(), String> {
    if own.is_restored {
        return Ok(());
    }
    check_commits(own, other_nodes)?;
    let names_own_address = |node: &&PeerState| node.is_voter && node.knows_voter(&own.address);
    if let Some(node) = other_nodes
        .iter()
        .find(names_own_address)
        .filter(|_| own.history.is_none())
    {
        return Err(format!(
            "waiting for the cluster of {}, in which this node is a voter",
            node.address
        ));
    }
    // Two of five voters may return with old disks, on which they are the only voters.
    match peers {
        [peer] if !own.counts_as_voter(peer) && uptime < scale_timeout(ANNOUNCEMENT_PERIOD) => {
            Err("waiting briefly for a primary that has added other voters".to_owned())
        }
        _ => Ok(()),
    }
}

/// Returns why the log of `own` must not be the log of the new group.
pub fn check_logs(own: &PeerState, peers: &[PeerState]) -> Result<(), String> {
    if own.supersedes(own.history) {
        return Err(
            "FAILOVER FORCE abandoned this node's history, and its primary is unreachable"
                .to_owned(),
        );
    }
    for peer in peers {
        let address = &peer.address;
        if peer.conflicts_with(own.history) {
            return Err(format!(
                "the voter {address} holds the data of another cluster"
            ));
        }
        if own.is_sibling(peer) {
            return Err(format!(
                "the histories of this node and of {address} were forced independently; send FAILOVER FORCE DISCARD to the node whose data must survive"
            ));
        }
        if peer.get_voter_rank() > own.get_log_rank() && !peer.is_voter {
            return Err(format!(
                "{address} runs as a read replica, but its log is later than any voter's; empty its data directory, or send it FAILOVER FORCE"
            ));
        }
        if peer.get_voter_rank() > own.get_log_rank() {
            return Err(format!(
                "waiting for {address}, which has the latest log, to start an election"
            ));
        }
        if peer.supersedes(own.history) {
            return Err(format!(
                "the voter {address} knows of a FAILOVER FORCE that abandoned this history"
            ));
        }
    }
    match find_continued_cluster(own, peers) {
        Some(cluster_id) => {
            check_commits(own, peers.iter().chain([own]))?;
            check_witnesses(own, peers, cluster_id)
        }
        None => check_new_cluster(own, peers),
    }
}

/// Returns the cluster that a formation by `own` continues, or `None` if it starts a new one.
pub fn find_continued_cluster(own: &PeerState, peers: &[PeerState]) -> Option<u64> {
    let cluster_id = own.history?.cluster_id;
    let is_member = |node: &PeerState| node.find_commit(cluster_id).is_some();
    (!own.is_restored || peers.iter().chain([own]).any(is_member)).then_some(cluster_id)
}

/// True if `node` is no voter for `own`, and knows only of voters from before a removal in the log of
/// `own`. A later term there is that of a group on old disks.
fn has_missed_removal(node: &PeerState, own: &PeerState) -> bool {
    node.history == own.history
        && !own.voters.contains(&node.address)
        && node.ancestry.revision < own.ancestry.revision
        && (node.known_commit.as_ref()).is_some_and(|commit| commit.voters == node.voters)
}

/// Fails if one of `nodes` knows of a commit in the cluster of `own` that the log of `own` lacks.
pub fn check_commits<'a>(
    own: &PeerState,
    nodes: impl IntoIterator<Item = &'a PeerState>,
) -> Result<(), String> {
    // A sibling supersedes nothing. This node's group must form, so that both primaries stop.
    let is_evidence = |node: &&PeerState| !own.is_sibling(node) && !has_missed_removal(node, own);
    for node in nodes.into_iter().filter(is_evidence) {
        let commit = (own.history).and_then(|history| node.find_commit(history.cluster_id));
        if let Some(commit) = commit.filter(|commit| commit.get_rank() > own.get_log_rank()) {
            return Err(format!(
                "{} knows of later writes than this node's log holds, which may be on an old disk; waiting for the voters {:?}, or for FAILOVER FORCE on the node with those writes",
                node.address, commit.voters
            ));
        }
    }
    Ok(())
}

fn check_witnesses(own: &PeerState, peers: &[PeerState], cluster_id: u64) -> Result<(), String> {
    // A lone primary has adopted its address, and its log names the former one.
    if own.is_restored && !own.is_backup && own.is_alone() {
        return Ok(());
    }
    // A node that has taken part in a repeated `INIT` has acknowledged no entry of the first either.
    let is_uncommitted = own.known_commit.is_none() && !own.is_restored;
    let is_witness = |address: &&String| {
        (peers
            .iter()
            .chain([own])
            .filter(|node| node.address == **address))
        .any(|node| {
            node.is_witness(cluster_id) || (is_uncommitted && node.witnessed_cluster_id.is_some())
        })
    };
    for addresses in &own.address_sets {
        let (witnesses, others): (Vec<_>, Vec<_>) = addresses.iter().partition(is_witness);
        if 2 * witnesses.len() < addresses.len() {
            return Err(format!(
                "the voters {others:?} have lost their logs, so this node's log may be stale; waiting for a primary, or for FAILOVER FORCE"
            ));
        }
    }
    Ok(())
}

/// Says why no new cluster can include `node`, for which `PeerState::knows_cluster` holds.
pub fn describe_member(node: &PeerState) -> String {
    format!(
        "{} already belongs to a cluster; if that has no primary, start the voters that have its log, send FAILOVER FORCE to a node that has its data, or restore a backup into empty directories",
        node.address
    )
}

/// Fails if a new cluster on the backup of `node` would have the name of the original.
pub fn check_backup_name(node: &PeerState) -> Result<(), String> {
    match node.is_backup && node.has_backup_name {
        true => Err(format!(
            "{} holds a backup of the cluster with this name, but a restore is a new cluster: start its nodes with another --cluster-name",
            node.address
        )),
        false => Ok(()),
    }
}

/// Returns why `own` and `peers` must not be the voters of a new cluster.
pub fn check_new_cluster(own: &PeerState, peers: &[PeerState]) -> Result<(), String> {
    for node in peers.iter().chain([own]) {
        let address = &node.address;
        if node.knows_cluster() {
            return Err(describe_member(node));
        }
        check_backup_name(node)?;
        let cluster_ids = node.history.zip(own.history);
        if own.is_backup
            && node.is_backup
            && cluster_ids.is_some_and(|(left, right)| left.cluster_id != right.cluster_id)
        {
            return Err(format!(
                "the voter {address} holds a backup of another cluster"
            ));
        }
        if !node.is_voter {
            return Err(format!(
                "{address} runs as a read replica, but a new cluster needs it started with --voters"
            ));
        }
        if node.voters != own.voters {
            return Err(format!(
                "the voter {address} was started with the voters {:?}",
                node.voters
            ));
        }
    }
    Ok(())
}
