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
use crate::durable_state::DurableState;
use crate::entry::{
    Header, History, StoredMembership, create_log_id, get_generation, get_next_generation_term,
};
use crate::formation_rules::{check_logs, find_continued_cluster};
use crate::log_relation::{LogRelation, compare_log};
use crate::membership::{create_membership, list_addresses};
use crate::message::{Formation, Request};
use crate::peer_state::PeerState;
use crate::runtime::generate_id;
use crate::supervisor::Supervisor;
use bytes::Bytes;
use futures_util::future::try_join_all;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;
use tokio::time::Instant;
use vecgraft_log::LogEntry;

/// A voter fsyncs its promise and its log first. The timeout doubles each time that it expires, so
/// that a slow disk delays a formation but does not prevent it.
pub const MIN_PREPARE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_PREPARE_TIMEOUT: Duration = Duration::from_secs(80);

impl Supervisor {
    /// Step 1 at a participant.
    pub async fn prepare_formation(&mut self, formation: &Formation) -> io::Result<PeerState> {
        let (term, history) = (formation.term, Some(formation.history));
        let own = self.context.read_peer_state().await?;
        if self.context.get_durable_state().is_fenced {
            return Ok(own.hide_log());
        }
        if own.conflicts_with(history) || own.supersedes(history) {
            return Err(io::Error::other(format!(
                "{} follows another history",
                own.address
            )));
        }
        if !own.is_voter {
            return Ok(own);
        }
        if own.max_term > formation.probed_term {
            return Err(io::Error::other(format!(
                "its term has risen from {} to {} since the probe",
                formation.probed_term, own.max_term
            )));
        }
        // A node that follows stores only committed entries and starts no session here, so the old
        // group gains nothing from it, and its snapshot transfer can go on.
        if !own.is_following {
            self.release_log().await;
        }
        self.progressed_at = Instant::now();
        let update = self.context.update_durable_state(|state| {
            store_promise(state, formation);
            // The entries that this node has yet to receive name the former cluster too.
            if own.is_restored {
                state.restored_until = state.restored_until.max(formation.restored_until);
            }
            let cluster_id = formation.history.cluster_id;
            if !own.holds_entry_of(cluster_id) {
                state.witnessed_cluster_id = Some(cluster_id);
                state.record_commit(formation.known_commit.as_ref());
            }
        });
        update.await?;
        if !own.needs_following && !self.context.volatile.lock().needs_following {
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
        let continued_id = find_continued_cluster(own, peers);
        let history = History {
            cluster_id: continued_id.unwrap_or_else(generate_id),
            id: own.get_history_id(),
        };
        let formation = Formation {
            term,
            probed_term: 0,
            history,
            known_commit: own.find_commit(history.cluster_id).cloned(),
            is_from_backup: own.is_backup && continued_id.is_none(),
            restored_until: (own.last_log_id.filter(|_| continued_id.is_none()))
                .map(|log_id| (log_id.leader_id.term, log_id.index)),
        };
        self.release_log().await;
        if !peers.is_empty() || formation.is_from_backup {
            (context.update_durable_state(|state| store_promise(state, &formation))).await?;
        }
        let started_at = Instant::now();
        let prepared = ask_peers(
            &context,
            peers,
            |peer| {
                Request::Prepare(Box::new(Formation {
                    probed_term: peer.max_term,
                    ..formation.clone()
                }))
            },
            self.prepare_timeout,
        )
        .await;
        if started_at.elapsed() >= self.prepare_timeout {
            self.prepare_timeout = MAX_PREPARE_TIMEOUT.min(2 * self.prepare_timeout);
        }
        let prepared = prepared?;
        let confirmed = ask_peers(&context, peers, |_| Request::Probe(None), PROBE_TIMEOUT).await?;
        let get_identity = |node: &PeerState| {
            (
                node.is_voter,
                node.session,
                node.is_voter.then_some(node.last_log_id),
            )
        };
        let (expected_voters, expected_history) = (&own.voters, own.history);
        let own = context.read_peer_state().await?;
        if !prepared
            .iter()
            .map(get_identity)
            .eq(confirmed.iter().map(get_identity))
            || own.voters != *expected_voters
            || own.history != expected_history
            || find_continued_cluster(&own, &confirmed) != continued_id
            || own.max_term > term
        {
            return Err(io::Error::other(
                "a voter changed while the election was prepared",
            ));
        }
        check_logs(&own, &confirmed).map_err(io::Error::other)?;

        // An interrupted first formation leaves entries on this node alone. Without the empty
        // peers, it would be the only Raft voter, and commit entries that one disk holds.
        let is_first_formation =
            own.commit_log_id.is_none() && context.log.get_bounds().first_index == 1;
        let own_id = generate_id();
        let mut nodes = BTreeMap::from([(own_id, own.address.clone())]);
        let mut voter_ids = BTreeSet::from([own_id]);
        // A voter whose removal was interrupted stays: it may hold the only other current log.
        for peer in &confirmed {
            let is_continuable = (is_first_formation && peer.last_index == 0)
                || compare_log(&context, &own, peer).await? == LogRelation::Continuable;
            let session_id = peer
                .session
                .filter(|_| is_continuable)
                .map(|session| session.id);
            voter_ids.extend(session_id);
            nodes.insert(session_id.unwrap_or_else(generate_id), peer.address.clone());
        }
        let log_id = create_log_id(term, own_id, own.last_index + 1);
        debug_assert!(
            Some(log_id) > own.last_log_id,
            "the new group's {log_id} must outrank last_log_id {:?}",
            own.last_log_id
        );
        let membership = StoredMembership::new(Some(log_id), create_membership(nodes, voter_ids));
        let mut ancestry = own.ancestry;
        if continued_id.is_none() {
            ancestry = ancestry.into_new_cluster();
            self.has_created_cluster = true;
        } else if ancestry.revision == 0 {
            let voters = list_addresses(membership.membership());
            ancestry.record_voters(&context.get_durable_state().released_voters, &voters);
        }
        self.start_group(Header {
            log_id,
            history,
            ancestry,
            membership,
        })
        .await
    }

    /// Step 3.
    pub async fn start_group(&mut self, header: Header) -> io::Result<()> {
        self.context.assert_log_released();
        assert_eq!(
            *header.membership.log_id(),
            Some(header.log_id),
            "the first entry of a group must be its membership"
        );
        // A failed attempt must not raise the rank of this log.
        self.context.log.load_headers().await?;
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

fn store_promise(state: &mut DurableState, formation: &Formation) {
    state.promised_term = formation.term;
    if formation.is_from_backup {
        state.pending_cluster_id = Some(formation.history.cluster_id);
    }
}

async fn ask_peers(
    context: &Context,
    peers: &[PeerState],
    create_request: impl Fn(&PeerState) -> Request,
    timeout: Duration,
) -> io::Result<Vec<PeerState>> {
    let calls = peers.iter().map(|peer| {
        let call = context.fetch_peer_state(&peer.address, create_request(peer), timeout);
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
