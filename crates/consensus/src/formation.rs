//! Starts a new Raft group on the latest log, when the running sessions cannot elect a leader.
//!
//! 1. The voter with the latest log makes **all** voters end their sessions, promise a new
//!    generation durably, and start sessions that belong to no group yet.
//! 2. It asks again. If nothing changed, there was an instant without any old session, so the old
//!    group can never commit again and the logs that it has seen are final.
//! 3. It appends a membership of the new ids, and stands for election.
//!
//! Invariant: a committed entry survives if one voter that stored it still has it. The generation
//! makes the new group's entries outrank all that an older group left on any disk.

use crate::context::{Context, PROBE_TIMEOUT};
use crate::entry::{
    Header, History, SessionId, StoredMembership, create_log_id, get_generation,
    get_next_generation_term,
};
use crate::log_relation::{LogRelation, compare_log};
use crate::membership::{create_membership, finish_change, is_raft_quorum, list_addresses};
use crate::message::Request;
use crate::peer_state::PeerState;
use crate::runtime::generate_id;
use crate::supervisor::Supervisor;
use bytes::Bytes;
use futures_util::future::try_join_all;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;
use tokio::time::Instant;
use vecgraft_log::LogEntry;

const PREPARE_TIMEOUT: Duration = Duration::from_secs(5);
/// Running sessions that look like a quorum get this long to elect a leader by themselves.
const ELECTION_GRACE_PERIOD: Duration = Duration::from_secs(4);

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
    let has_restarted_voter =
        has_ended_session || nodes.iter().any(|node| !own.counts_as_voter(node));
    if !has_restarted_voter
        || (has_running_quorum(&nodes) && leaderless_duration < ELECTION_GRACE_PERIOD)
    {
        return Err("waiting for an election".to_owned());
    }
    check_logs(own, peers)?;
    let get_rank = |node: &PeerState| {
        let is_member = node.is_voter && node.voters.contains(&node.address);
        // The followers of a leader without a quorum see no reason to act, so the leader must.
        let is_elected = node.session.is_some_and(|session| session.is_elected);
        (
            node.get_log_rank(),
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

/// Returns why the log of `own` must not be the log of the new group.
fn check_logs(own: &PeerState, peers: &[PeerState]) -> Result<(), String> {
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
        if peer.get_log_rank() > own.get_log_rank() && !peer.is_voter {
            return Err(format!(
                "{address} runs as a read replica, but its log is later than any voter's; empty its data directory, or send it FAILOVER FORCE"
            ));
        }
        if peer.get_log_rank() > own.get_log_rank() {
            return Err(format!(
                "waiting for {address}, which has the latest log, to start an election"
            ));
        }
        if peer.supersedes(own.history) {
            return Err(format!(
                "the voter {address} knows of a FAILOVER FORCE that abandoned this history"
            ));
        }
        if own.last_log_id.is_none() && peer.is_voter && peer.voters != own.voters {
            return Err(format!(
                "the voter {address} was started with the voters {:?}",
                peer.voters
            ));
        }
    }
    let has_lost_log = |node: &PeerState| node.last_index > 0;
    if own.last_log_id.is_none() && peers.iter().chain([own]).any(has_lost_log) {
        return Err("no voter has a log entry, but the cluster is not new".to_owned());
    }
    Ok(())
}

impl Supervisor {
    /// Step 1 at a participant.
    pub async fn prepare_formation(
        &mut self,
        term: u64,
        history: Option<History>,
    ) -> io::Result<PeerState> {
        let own = self.context.read_peer_state().await?;
        if own.conflicts_with(history) || own.supersedes(history) {
            return Err(io::Error::other(format!(
                "{} follows another history",
                own.address
            )));
        }
        if !own.is_voter {
            return Ok(own);
        }
        if term <= own.max_term {
            return Err(io::Error::other(format!(
                "term {term} is not above the promised term {}",
                own.max_term
            )));
        }
        // A node that follows stores only committed entries and starts no session here, so the old
        // group gains nothing from it, and its snapshot transfer can go on.
        if !own.is_following {
            self.release_log().await;
        }
        self.progressed_at = Instant::now();
        self.context
            .update_durable_state(|state| state.promised_term = term)
            .await?;
        if !self.context.volatile.lock().needs_following {
            self.start_session(generate_id(), get_generation(term))
                .await?;
        }
        self.context.read_peer_state().await
    }

    pub async fn form_group(&mut self, own: &PeerState, peers: &[PeerState]) -> io::Result<()> {
        let context = self.context.clone();
        let max_term = peers
            .iter()
            .map(|peer| peer.max_term)
            .fold(own.max_term, u64::max);
        let term = get_next_generation_term(max_term);
        self.release_log().await;
        if !peers.is_empty() {
            context
                .update_durable_state(|state| state.promised_term = term)
                .await?;
        }
        let history = own.history;
        let prepared = ask_peers(
            &context,
            peers,
            || Request::Prepare { term, history },
            PREPARE_TIMEOUT,
        )
        .await?;
        let confirmed = ask_peers(&context, peers, || Request::Probe, PROBE_TIMEOUT).await?;
        let get_identity = |node: &PeerState| {
            (
                node.is_voter,
                node.session,
                node.is_voter.then_some(node.last_log_id),
            )
        };
        let expected_voters = &own.voters;
        let own = context.read_peer_state().await?;
        if !prepared
            .iter()
            .map(get_identity)
            .eq(confirmed.iter().map(get_identity))
            || own.voters != *expected_voters
            || own.max_term > term
        {
            return Err(io::Error::other(
                "a voter changed while the election was prepared",
            ));
        }
        check_logs(&own, &confirmed).map_err(io::Error::other)?;

        let last_header = context
            .log
            .read_last_header()
            .await?
            .filter(|_| !own.is_restored);
        let addresses = last_header.map_or(own.voters.clone(), |header| {
            list_addresses(&finish_change(header.membership.membership()))
        });
        // An interrupted first formation leaves entries on this node alone. Without the empty
        // peers, it would be the only Raft voter, and commit entries that one disk holds.
        let is_first_formation =
            own.commit_log_id.is_none() && context.log.get_bounds().first_index == 1;
        let own_id = generate_id();
        let mut nodes = BTreeMap::from([(own_id, own.address.clone())]);
        let mut voter_ids = BTreeSet::from([own_id]);
        for peer in confirmed
            .iter()
            .filter(|peer| addresses.contains(&peer.address))
        {
            let is_continuable = (is_first_formation && peer.last_index == 0)
                || compare_log(&context, &own, peer).await? == LogRelation::Continuable;
            let session_id = peer
                .session
                .filter(|_| is_continuable)
                .map(|session| session.id);
            voter_ids.extend(session_id);
            nodes.insert(session_id.unwrap_or_else(generate_id), peer.address.clone());
        }
        let is_established = |node: &PeerState| node.history.is_some() && !node.is_restored;
        let history = match own.history {
            Some(history) if is_established(&own) || confirmed.iter().any(is_established) => {
                history
            }
            _ => History {
                cluster_id: generate_id(),
                forced_at_unix_ms: own.get_forced_at_unix_ms(),
            },
        };
        let log_id = create_log_id(term, own_id, own.last_index + 1);
        let membership = StoredMembership::new(Some(log_id), create_membership(nodes, voter_ids));
        self.start_group(Header {
            log_id,
            history,
            membership,
        })
        .await
    }

    /// Step 3.
    pub async fn start_group(&mut self, header: Header) -> io::Result<()> {
        let entry = LogEntry {
            index: header.log_id.index,
            header: header.encode(),
            record: Bytes::new(),
        };
        self.context.log.append_entries(vec![entry]).await?;
        let leader_id = header.log_id.leader_id;
        let session = self
            .start_session(leader_id.node_id, get_generation(leader_id.term))
            .await?;
        session
            .raft
            .trigger()
            .elect(false)
            .await
            .map_err(io::Error::other)
    }
}

async fn ask_peers(
    context: &Context,
    peers: &[PeerState],
    create_request: impl Fn() -> Request,
    timeout: Duration,
) -> io::Result<Vec<PeerState>> {
    let calls = peers.iter().map(|peer| {
        let call = context.fetch_peer_state(&peer.address, create_request(), timeout);
        async {
            call.await.map_err(|reason| {
                io::Error::other(format!(
                    "the voter {} did not take part: {reason}",
                    peer.address
                ))
            })
        }
    });
    try_join_all(calls).await
}
