//! `FAILOVER FORCE`: a formation of one node, without the consent of the other voters.
//!
//! Invariants: the new history is later than any that a reachable node knows of. It begins only on
//! a store that is verified, and that the node's own disk rebuilds.

use crate::context::{Command, Context, PROBE_TIMEOUT};
use crate::entry::{
    Header, History, SessionId, StoredMembership, create_log_id, get_next_generation_term,
};
use crate::error::OperatorError;
use crate::formation_rules::has_running_quorum;
use crate::membership::create_membership;
use crate::peer_state::PeerState;
use crate::runtime::generate_id;
use crate::status::ForcedHistory;
use crate::supervisor::Supervisor;
use futures_util::future::join_all;
use std::collections::BTreeSet;
use std::io;
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

/// The preparation goes on after this, so a repeated command succeeds.
const PREPARATION_TIMEOUT: Duration = Duration::from_secs(60);
const PREPARATION_POLL_INTERVAL: Duration = Duration::from_millis(10);
const READ_BYTES: usize = 4 << 20;

/// Waits for the host outside the supervisor, which stays free to take part in a formation. The
/// second attempt probes the other nodes again.
pub async fn force_when_prepared(context: &Context) -> Result<ForcedHistory, OperatorError> {
    let request_force = async || {
        let (reply, receiver) = oneshot::channel();
        drop(context.commands.send(Command::ForceNewHistory(reply)).await);
        let reason = "this node is shutting down";
        (receiver.await).unwrap_or_else(|_| Err(OperatorError::Refused(reason.to_owned())))
    };
    match request_force().await {
        Err(OperatorError::Unprepared) => {}
        result => return result,
    }
    let preparation = async {
        while has_complete_copy(context) && !is_prepared(context) {
            sleep(PREPARATION_POLL_INTERVAL).await;
        }
    };
    drop(timeout(PREPARATION_TIMEOUT, preparation).await);
    request_force().await
}

fn has_complete_copy(context: &Context) -> bool {
    let host = context.host.get_state();
    host.has_store && host.redo_until <= context.log.get_bounds().commit_index
}

fn is_prepared(context: &Context) -> bool {
    let host = context.host.get_state();
    host.may_vote && host.applied_index >= context.log.get_bounds().commit_index
}

fn describe_incomplete_copy() -> OperatorError {
    OperatorError::Refused("this node has not loaded a complete copy of the data".to_owned())
}

impl Supervisor {
    /// Forms a group of this node alone, in a history that supersedes the current one.
    pub async fn force_new_history(&mut self) -> Result<ForcedHistory, OperatorError> {
        let context = self.context.clone();
        let own = context.read_peer_state().await?;
        let durable = context.get_durable_state();
        let mut addresses = own.voters.clone();
        addresses.extend(
            durable
                .announced_voters
                .into_iter()
                .chain(durable.superseded_voters),
        );
        addresses.extend(
            durable
                .known_commit
                .into_iter()
                .flat_map(|commit| commit.voters),
        );
        // One of them may have been forced while this node was down.
        addresses.extend(durable.seed_addresses);
        addresses.remove(&own.address);
        let probes = addresses
            .iter()
            .map(|address| context.probe_peer_once(address, PROBE_TIMEOUT));
        let mut peers: Vec<_> = join_all(probes).await.into_iter().flatten().collect();
        let advertised_addresses: Vec<_> = (addresses.iter())
            .map(|address| context.resolve_seed(address))
            .filter(|address| !addresses.contains(address))
            .collect();
        let probes = (advertised_addresses.iter())
            .map(|address| context.probe_peer_once(address, PROBE_TIMEOUT));
        peers.extend(join_all(probes).await.into_iter().flatten());
        addresses.extend(advertised_addresses);
        peers.retain(|peer| !peer.conflicts_with(own.history));
        let nodes: Vec<_> = peers.iter().chain([&own]).collect();
        if let Some(leader) = nodes.iter().find(|node| node.is_leading()) {
            return Err(OperatorError::PrimaryIsReachable {
                address: leader.address.clone(),
            });
        }
        if has_running_quorum(&nodes) {
            return Err(OperatorError::Refused(
                "a majority of the voters is reachable and is electing a primary".to_owned(),
            ));
        }
        if !own.has_directory {
            let reason = "FAILOVER FORCE needs a node started with --data-dir";
            return Err(OperatorError::Refused(reason.to_owned()));
        }
        // An empty node would only supersede the data of the others with nothing.
        if !has_complete_copy(&context) || own.commit_log_id.is_none() {
            return Err(describe_incomplete_copy());
        }
        // The new history commits the entries after the commit index, so they must be readable. The
        // preparation can raise that index, and so comes after this check.
        let bounds = context.log.get_bounds();
        let mut next_index = bounds.commit_index + 1;
        while next_index <= bounds.last_index {
            let entries = (context.log).read_entries(next_index, bounds.last_index, READ_BYTES);
            next_index += entries.await?.len() as u64;
        }
        context.host.prepare_promotion()?;
        if !is_prepared(&context) {
            return Err(OperatorError::Unprepared);
        }
        // The new history would be another cluster to the old nodes, which would never follow it.
        if !context.host.get_state().has_lineage {
            return Err(describe_incomplete_copy());
        }
        self.release_log().await;
        if !context.host.get_state().may_vote {
            return Err(describe_incomplete_copy());
        }
        let session_id = own.session.map(|session| session.id);
        // Once its entry is in the log, the next formation completes the failover.
        let result = self.start_forced_group(session_id, &peers, addresses).await;
        result.map_err(|error| OperatorError::Interrupted(error.to_string()))
    }

    async fn start_forced_group(
        &mut self,
        ended_session_id: Option<SessionId>,
        peers: &[PeerState],
        superseded_voters: BTreeSet<String>,
    ) -> io::Result<ForcedHistory> {
        let own = self.context.read_peer_state().await?;
        let Some(History { cluster_id, .. }) = own.history else {
            return Err(io::Error::other("this node's log is being replaced"));
        };
        let new_cluster_id = own.is_backup.then(generate_id);
        // With two voters, nothing was committed without this node's session.
        let was_in_every_quorum = matches!((&own.voter_sets[..], ended_session_id), ([set], Some(id)) if set.len() <= 2 && set.contains(&id));
        let nodes = || peers.iter().chain([&own]);
        let known_unix_ms = nodes()
            .map(|node| node.get_forced_at_unix_ms().max(node.min_forced_at_unix_ms))
            .max();
        let history = History {
            cluster_id: new_cluster_id.unwrap_or(cluster_id),
            forced_at_unix_ms: (self.context.get_cluster_unix_ms())
                .max(known_unix_ms.unwrap_or(0) + 1),
        };
        let term = get_next_generation_term(nodes().map(|node| node.max_term).max().unwrap_or(0));
        let update = self.context.update_durable_state(|state| {
            // The flags of the latest start predate this node's demotion, so a later start with
            // those of a read replica asks for no other one.
            if !state.is_voter && !state.is_fenced {
                state.configured_voters.clear();
            }
            state.is_voter = true;
            state.pending_forced_at_unix_ms = Some(history.forced_at_unix_ms);
            state.superseded_voters = superseded_voters;
            state.pending_cluster_id = new_cluster_id.or(state.pending_cluster_id);
        });
        update.await?;
        self.context.volatile.lock().needs_following = false;
        let own_id = generate_id();
        let log_id = create_log_id(term, own_id, own.last_index + 1);
        let membership = create_membership([(own_id, own.address.clone())].into(), [own_id].into());
        let membership = StoredMembership::new(Some(log_id), membership);
        self.start_group(Header {
            log_id,
            history,
            membership,
        })
        .await?;
        tracing::warn!(history.forced_at_unix_ms, "forced a new history");
        Ok(ForcedHistory {
            may_miss_acknowledged_writes: !was_in_every_quorum,
        })
    }
}
