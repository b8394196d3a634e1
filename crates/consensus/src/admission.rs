//! The leader's side of membership: responses to nodes that ask to join, and membership changes.
//!
//! Invariants: a session joins only if its committed entries are a prefix of the leader's log. A
//! voter is told to give up its log or its vote only after a quorum has committed a new entry.

use crate::addresses::Addresses;
use crate::context::Context;
use crate::entry::{LogId, Membership, Payload, SessionId};
use crate::error::OperatorError;
use crate::log_relation::{LogRelation, compare_log};
use crate::membership::{begin_change, finish_change, is_joint, list_addresses};
use crate::message::JoinResponse;
use crate::peer_state::PeerState;
use crate::session::Session;
use openraft::Precondition;
use tokio::time::Instant;

/// True if `address` is a voter once the current membership change, if any, has ended.
pub fn is_configured(session: &Session, address: &str) -> bool {
    list_addresses(&finish_change(session.get_membership().membership())).contains(address)
}

pub async fn admit_voter(
    context: &Context,
    peer: &PeerState,
) -> Result<JoinResponse, OperatorError> {
    let session = context.get_leading_session()?;
    let own = context.read_peer_state().await?;
    if peer.conflicts_with(own.history) || peer.supersedes(own.history) {
        return Err(OperatorError::Refused(format!(
            "{} follows another history",
            peer.address
        )));
    }
    if own.is_sibling(peer) {
        return Ok(JoinResponse::Diverged);
    }
    let names_peer = own.knows_voter(&peer.address) || own.has_removed(peer);
    let relation = compare_log(context, &own, peer).await?;
    // A running session that this log does not name belongs to a group that the peer has formed.
    let has_other_group = (peer.is_alone() && !peer.is_restored)
        || relation == LogRelation::Diverged
        || (peer.counts_as_voter(peer) && !own.counts_as_voter(peer) && names_peer);
    let has_forked = has_other_group
        && !peer.voters.contains(&own.address)
        && peer.history == own.history
        && relation != LogRelation::Continuable;
    let is_diverged = relation == LogRelation::Diverged || has_forked;
    // Unless this log names the peer, nothing shows which of the two has the old disk.
    if is_diverged && !(has_forked && peer.is_voter && names_peer) {
        return Ok(JoinResponse::Diverged);
    }
    let is_expected = || {
        is_configured(&session, &peer.address)
            || session.invited_addresses.lock().contains(&peer.address)
    };
    let report = peer.session.and_then(|peer| session.get_report(peer.id));
    let is_disconnected = match own.counts_as_voter(peer) {
        true => report.is_some_and(|report| report.needs_snapshot),
        false => relation == LogRelation::Disconnected,
    };
    let join_response = match peer.session {
        _ if is_diverged => JoinResponse::Forked,
        // This node's disk is from a time at which the peer was no voter.
        _ if !is_expected()
            && peer.history == own.history
            && peer.committed_revision > own.ancestry.revision =>
        {
            return Ok(JoinResponse::Diverged);
        }
        _ if !is_expected() => JoinResponse::NotVoter,
        _ if peer.is_following => return Ok(JoinResponse::Follow),
        _ if peer.needs_following || is_disconnected => JoinResponse::Follow,
        Some(peer_session) if peer_session.generation == session.generation => {
            assert!(
                relation != LogRelation::Diverged,
                "{} must not join with committed entries that the leader lacks",
                peer.address
            );
            let _guard = session.membership_lock.lock().await;
            // A removal may have held the lock.
            if !is_expected() {
                return Err(OperatorError::Refused(format!(
                    "{} was removed",
                    peer.address
                )));
            }
            let addresses = Addresses::from([peer.address.clone()]);
            change_membership(&session, &addresses, Some((peer_session.id, &peer.address))).await?;
            session.invited_addresses.lock().remove(&peer.address);
            return Ok(JoinResponse::Joined);
        }
        _ => return Ok(JoinResponse::StartSession),
    };
    // This proves that the response comes from the current leader.
    match session.commit_barrier().await {
        // A successor may have committed the barrier with the help of the peer.
        Ok((leader_id, _)) if leader_id == session.get_leader_id() => Ok(join_response),
        _ => Err(OperatorError::NotLeader),
    }
}

/// The caller holds `membership_lock`.
pub async fn change_membership(
    session: &Session,
    removed_addresses: &Addresses,
    added_voter: Option<(SessionId, &str)>,
) -> Result<(), OperatorError> {
    finish_membership_change(session).await?;
    *session.membership_changed_at.lock() = Some(Instant::now());
    let current = session.get_membership();
    if added_voter.is_none_or(|(id, _)| !current.voter_ids().any(|voter_id| voter_id == id)) {
        let joint = begin_change(current.membership(), removed_addresses, added_voter);
        let log_id = commit_membership(session, *current.log_id(), joint.clone()).await?;
        commit_membership(session, Some(log_id), finish_change(&joint)).await?;
    }
    Ok(())
}

/// Ends a change that an earlier leader or a cancelled call began. The caller holds
/// `membership_lock`.
pub async fn finish_membership_change(session: &Session) -> Result<(), OperatorError> {
    assert!(
        session.membership_lock.try_lock().is_err(),
        "the caller must hold membership_lock"
    );
    let current = session.get_membership();
    if is_joint(current.membership()) {
        commit_membership(
            session,
            *current.log_id(),
            finish_change(current.membership()),
        )
        .await?;
    }
    Ok(())
}

async fn commit_membership(
    session: &Session,
    last_membership_log_id: Option<LogId>,
    membership: Membership,
) -> Result<LogId, OperatorError> {
    let preconditions = [Precondition::LastMembershipLogId {
        last_membership_log_id,
    }];
    tokio::select! {
        biased;
        result = session.raft.append_membership(membership, Payload::Blank, preconditions) => match result {
            Ok(response) => Ok(response.log_id),
            Err(error) => Err(OperatorError::Interrupted(error.to_string())),
        },
        () = session.wait_for_quorum_loss() => Err(OperatorError::Interrupted("the quorum was lost".to_owned())),
    }
}
