//! `FAILOVER FORCE`: a formation of one node, without the consent of the other voters.
//!
//! Invariant: the new history is later than any that a reachable node knows of.

use crate::entry::{
    Header, History, SessionId, StoredMembership, create_log_id, get_next_generation_term,
};
use crate::error::OperatorError;
use crate::formation_rules::has_running_quorum;
use crate::membership::create_membership;
use crate::peer_state::PeerState;
use crate::runtime::{generate_id, get_unix_ms};
use crate::status::ForcedHistory;
use crate::supervisor::Supervisor;
use futures_util::future::join_all;
use std::collections::BTreeSet;
use std::io;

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
        addresses.remove(&own.address);
        let probes = addresses
            .iter()
            .map(|address| context.probe_peer_once(address));
        let mut peers: Vec<_> = join_all(probes).await.into_iter().flatten().collect();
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
        // An empty node would only supersede the data of the others with nothing.
        let check_state = || {
            let (host, last_index) = (
                context.host.get_state(),
                context.log.get_bounds().last_index,
            );
            let is_complete =
                host.has_store && host.redo_until <= last_index && own.commit_log_id.is_some();
            let reason = "this node has not loaded a complete copy of the data";
            is_complete
                .then_some(())
                .ok_or_else(|| OperatorError::Refused(reason.to_owned()))
        };
        check_state()?;
        self.release_log().await;
        check_state()?;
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
            forced_at_unix_ms: get_unix_ms().max(known_unix_ms.unwrap_or(0) + 1),
        };
        let term = get_next_generation_term(nodes().map(|node| node.max_term).max().unwrap_or(0));
        let update = self.context.update_durable_state(|state| {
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
