//! `FAILOVER FORCE`: a formation of one node, without the consent of the other voters.
//!
//! Invariants: the new history supersedes only the history of this log and those that this node knows
//! to be abandoned, unless the operator discards others. It begins only on a store that is verified,
//! and that the node's own disk rebuilds.

use crate::ancestry::Ancestry;
use crate::context::{Command, Context};
use crate::durable_state::PendingForce;
use crate::entry::{Header, History, StoredMembership, create_log_id, get_next_generation_term};
use crate::error::OperatorError;
use crate::force_checks::survey_before_force;
use crate::forced_position::compute_skipped_positions;
use crate::formation_rules::check_backup_name;
use crate::log_comparison::find_other_writes;
use crate::membership::create_membership;
use crate::message::Inspection;
use crate::peer_state::PeerState;
use crate::pending_force::has_uncommitted_record;
use crate::runtime::generate_id;
use crate::session::Session;
use crate::status::{ForceMode, ForcedHistory};
use crate::supervisor::Supervisor;
use crate::survey::{DISCOVERY_TIME, has_complete_copy};
use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering;
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::time::{sleep, sleep_until, timeout};
use vecgraft_model::Position;

/// The preparation goes on after this, so a repeated command succeeds.
const PREPARATION_TIMEOUT: Duration = Duration::from_secs(60);
const PREPARATION_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Waits for the host outside the supervisor, which stays free to take part in a formation. The
/// second attempt probes the other nodes again.
pub async fn force_when_prepared(
    context: &Context,
    mode: ForceMode,
) -> Result<ForcedHistory, OperatorError> {
    let request_force = async || {
        let (reply, receiver) = oneshot::channel();
        drop(
            context
                .commands
                .send(Command::ForceNewHistory(mode, reply))
                .await,
        );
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

fn is_prepared(context: &Context) -> bool {
    let host = context.host.get_state();
    host.may_vote && host.applied_index >= context.log.get_bounds().commit_index
}

fn describe_incomplete_copy() -> OperatorError {
    OperatorError::Refused("this node has not loaded a complete copy of the data".to_owned())
}

/// True if no other leader can have committed other entries in place of the uncommitted ones of `own`.
/// `session` has ended.
fn is_tail_unambiguous(own: &PeerState, session: Option<&Session>) -> bool {
    let ([addresses], [ids]) = (&own.address_sets[..], &own.voter_sets[..]) else {
        return false;
    };
    // Of three voters, this follower and the leader of its last entry are a majority.
    let follows_last_leader = session.is_some_and(|session| {
        let leader_id = session.get_saved_vote().leader_id;
        ids.contains(&session.id)
            && leader_id.node_id != session.id
            && own.last_log_id.map(|log_id| log_id.leader_id) == Some(leader_id)
    });
    addresses.contains(&own.address) && addresses.len() <= 2 + usize::from(follows_last_leader)
}

fn create_ancestry(
    context: &Context,
    own: &PeerState,
    peers: &[Inspection],
    mode: ForceMode,
) -> Ancestry {
    let mut ancestry = own.ancestry.clone();
    ancestry.record_siblings(own.get_history_id(), &context.forks.lock());
    let mut addresses = own.list_related_voters();
    // One of them may have become a voter while this node was down.
    addresses.extend(
        context
            .config
            .seed_addresses
            .iter()
            .chain(&context.config.voters)
            .cloned(),
    );
    addresses.extend(ancestry.siblings.values().flatten().cloned());
    if mode == ForceMode::DiscardWrites {
        for id in std::mem::take(&mut ancestry.siblings).into_keys() {
            ancestry.ancestor_ids.insert_id(id);
        }
    }
    let peers = peers
        .iter()
        .map(|peer| &peer.state)
        .filter(|peer| peer.history.is_some() && !peer.is_backup);
    addresses.extend(peers.clone().flat_map(|peer| peer.voters.clone()));
    for node in peers
        .filter(|_| mode == ForceMode::DiscardWrites)
        .chain([own])
    {
        ancestry.ancestor_ids.insert_set(&node.abandoned_ids);
        ancestry.ancestor_ids.insert_id(node.get_history_id());
    }
    ancestry.record_voters(&addresses, &[own.address.clone()].into());
    match own.is_backup {
        true => ancestry.into_new_cluster(),
        false => ancestry,
    }
}

impl Supervisor {
    /// Forms a group of this node alone, in a history that supersedes the current one.
    pub async fn force_new_history(
        &mut self,
        mode: ForceMode,
    ) -> Result<ForcedHistory, OperatorError> {
        let context = self.context.clone();
        sleep_until(self.started_at + DISCOVERY_TIME).await;
        if context.is_force_running() {
            let address = context.config.address.clone();
            return Err(OperatorError::PrimaryIsReachable { address });
        }
        let (own, peers, completeness) = survey_before_force(&context, mode).await?;
        if !own.has_directory {
            let reason = "FAILOVER FORCE needs a node started with --data-dir";
            return Err(OperatorError::Refused(reason.to_owned()));
        }
        check_backup_name(&own).map_err(OperatorError::Refused)?;
        // An empty node would only supersede the data of the others with nothing.
        if !has_complete_copy(&context) || own.commit_log_id.is_none() {
            return Err(describe_incomplete_copy());
        }
        // The new history commits the entries after the commit index, so they must be readable. The
        // preparation can raise that index, and so comes after this check.
        has_uncommitted_record(&context.log).await?;
        let writes = find_other_writes(&context, &own, &peers).await;
        if mode == ForceMode::KeepWrites {
            // `DISCARD` overrides both, so the operator must learn of the certain loss first.
            let result = self.check_other_writes(&own, &peers, &writes);
            result.and(completeness).map_err(OperatorError::Refused)?;
        }
        context.host.prepare_promotion()?;
        if !is_prepared(&context) {
            return Err(OperatorError::Unprepared);
        }
        // The new history would be another cluster to the old nodes, which would never follow it.
        if !context.host.get_state().has_lineage {
            return Err(describe_incomplete_copy());
        }
        let session = context.get_session();
        self.release_log().await;
        if !context.host.get_state().may_vote {
            return Err(describe_incomplete_copy());
        }
        // Once its entry is in the log, the next formation of this process completes the failover.
        let result =
            (self.start_forced_group(session.as_deref(), &peers, &writes.positions, mode)).await;
        result.map_err(|error| OperatorError::Interrupted(error.to_string()))
    }

    async fn start_forced_group(
        &mut self,
        ended_session: Option<&Session>,
        peers: &[Inspection],
        abandoned_positions: &[Range<Position>],
        mode: ForceMode,
    ) -> io::Result<ForcedHistory> {
        let own = self.context.read_peer_state().await?;
        let Some(History { cluster_id, .. }) = own.history else {
            return Err(io::Error::other("this node's log is being replaced"));
        };
        let new_cluster_id = own.is_backup.then(generate_id);
        // With two voters, nothing was committed without this node's session.
        let was_in_every_quorum = matches!((&own.voter_sets[..], ended_session), ([set], Some(session)) if set.len() <= 2 && set.contains(&session.id));
        let mut ancestry = create_ancestry(&self.context, &own, peers, mode);
        let history = History {
            cluster_id: new_cluster_id.unwrap_or(cluster_id),
            id: ancestry.ancestor_ids.create_descendant_id(generate_id()),
        };
        let ancestor_ids = &ancestry.ancestor_ids;
        assert!(
            history.id > own.get_history_id() && ancestor_ids.contains_id(own.get_history_id()),
            "history {} must supersede history {}: ancestor_ids is {ancestor_ids:?}",
            history.id,
            own.get_history_id()
        );
        let terms = peers.iter().map(|peer| peer.state.max_term);
        let term = get_next_generation_term(terms.fold(own.max_term, u64::max));
        let host = &self.context.host;
        let committed_position = host.get_state().max_position;
        let end_position = (host.read_log_end().await.position).max(committed_position);
        let own_position = match is_tail_unambiguous(&own, ended_session) {
            true => end_position,
            false => committed_position,
        };
        ancestry.record_other_positions(abandoned_positions);
        // A node that is still loading has yet to reach the start of its own forced history.
        let ancestries = peers
            .iter()
            .map(|peer| &peer.state.ancestry)
            .chain([&ancestry]);
        let skipped_ends = ancestries
            .flat_map(|a| &a.skipped_positions)
            .map(|range| range.end);
        let positions = peers.iter().map(|peer| peer.position).chain(skipped_ends);
        let position = positions.fold(end_position, Ord::max);
        let unix_ms = self.context.get_cluster_unix_ms();
        let skipped_positions =
            compute_skipped_positions(own_position, position, unix_ms, generate_id());
        assert!(
            skipped_positions.end > position,
            "the new history must start after position {position}: it skips {skipped_positions:?}"
        );
        self.context.volatile.lock().forced_position = skipped_positions.end;
        ancestry.record_skipped_positions(skipped_positions);
        self.context.volatile.lock().has_forced = true;
        let log = &self.context.log;
        let suspends_commits = has_uncommitted_record(log).await?;
        let update = self.context.update_durable_state(|state| {
            self.context.set_force_pending(true);
            (log.is_commit_suspended).store(suspends_commits, Ordering::SeqCst);
            state.pending_force = Some(PendingForce {
                history_id: history.id,
                commit_index: log.get_bounds().commit_index,
                previous_state: Some(state.clone().into()),
            });
            // The flags of the latest start predate this node's demotion, so a later start with
            // those of a read replica asks for no other one.
            if !state.is_voter && !state.is_fenced {
                state.configured_voters.clear();
            }
            state.is_voter = true;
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
            ancestry,
            membership,
        })
        .await?;
        let reached_nodes: Vec<_> = peers.iter().map(|peer| &peer.state.address).collect();
        tracing::warn!(history.id, ?reached_nodes, "forced a new history");
        Ok(ForcedHistory {
            may_miss_acknowledged_writes: !was_in_every_quorum || mode == ForceMode::DiscardWrites,
        })
    }

    /// Restores the state from before a force whose entry a disk error has kept out of the log.
    pub async fn cancel_force_without_entry(&mut self) -> io::Result<()> {
        let context = &self.context;
        if !context.is_force_pending() {
            return Ok(());
        }
        let mut is_earlier_force_pending = false;
        if let Some(force) = context.get_durable_state().pending_force {
            let header = context.log.read_last_header().await?;
            let has_entry = header.is_some_and(|header| header.history.id == force.history_id);
            let Some(previous_state) = force.previous_state.filter(|_| !has_entry) else {
                return Ok(());
            };
            is_earlier_force_pending = previous_state.pending_force.is_some();
            (context.update_durable_state(|state| *state = *previous_state)).await?;
        }
        context.volatile.lock().has_forced = false;
        (context.log.is_commit_suspended).store(false, Ordering::SeqCst);
        context.set_force_pending(is_earlier_force_pending);
        Ok(())
    }
}
