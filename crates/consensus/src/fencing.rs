//! Ends a group that voters have formed by mistake.
//!
//! The first voters of a cluster that has grown can return with old disks, on which they
//! are the only voters. They cannot tell that from an ordinary start. The others *claim* them: by a
//! leader's announcement, or by `Request::Claim` if they would form a group but for those voters.
//! Any node with later writes also claims the group's leader when it polls it.
//!
//! Invariant: a fenced node neither leads, votes nor answers reads, and keeps its files. The side
//! that names the other as a voter wins; a term would not tell, since either can be higher.

use crate::context::{Context, PROBE_TIMEOUT};
use crate::entry::SessionId;
use crate::formation_rules::check_logs;
use crate::leadership::confirm_commit_index;
use crate::log_relation::{LogRelation, compare_log};
use crate::message::Request;
use crate::peer_state::PeerState;
use crate::status::Role;
use crate::supervisor::Supervisor;
use crate::survey::call_any_node;
use futures_util::future::join_all;
use std::io;
use vecgraft_model::EarlyEnd;

/// True if `node` is a voter for `claimant`, but `claimant` is none for `node`.
pub fn is_claimed(node: &PeerState, claimant: &PeerState) -> bool {
    node.is_voter && claimant.knows_voter(&node.address) && !node.voters.contains(&claimant.address)
}

/// Claims those of `peers`, all the other voters, whose own group alone prevents a formation.
pub async fn send_claims<'a>(
    context: &Context,
    own: &PeerState,
    peers: impl Iterator<Item = &'a PeerState>,
) {
    let has_other_group = |peer: &&PeerState| {
        let is_obstacle = peer.conflicts_with(own.history)
            || peer.is_leading()
            || peer.get_log_rank() > own.get_log_rank();
        is_obstacle && is_claimed(peer, own)
    };
    let (claimed_peers, others): (Vec<_>, Vec<_>) = peers.partition(has_other_group);
    let hidden_peers = claimed_peers.iter().map(|peer| (*peer).clone().hide_log());
    let peers: Vec<_> = hidden_peers.chain(others.into_iter().cloned()).collect();
    if check_logs(own, &peers).is_ok() {
        for peer in claimed_peers {
            let request = Request::Claim(own.clone().into(), None);
            // The next round of probes repeats it.
            drop(
                context
                    .call_peer(&peer.address, request, PROBE_TIMEOUT)
                    .await,
            );
        }
    }
}

/// True if this node lacks a commit of `claimant` although it has a later entry or leads a quorum. A voter
/// that lags or has been deposed lacks commits too.
async fn has_lost_commit(
    context: &Context,
    own: &PeerState,
    claimant: &PeerState,
) -> io::Result<bool> {
    if compare_log(context, own, claimant).await? != LogRelation::Diverged {
        return Ok(false);
    }
    if own.get_log_rank() <= claimant.get_log_rank() && confirm_commit_index(context).await.is_err()
    {
        return Ok(false);
    }
    // It may have caught up and been elected meanwhile.
    let own = context.read_peer_state().await?;
    Ok(compare_log(context, &own, claimant).await? == LogRelation::Diverged)
}

impl Supervisor {
    /// Fences this node if its log contradicts that of `claimant`, or if the session `leader_id` of its
    /// group has found so.
    pub async fn handle_claim(
        &mut self,
        claimant: &PeerState,
        leader_id: Option<SessionId>,
    ) -> io::Result<()> {
        let context = self.context.clone();
        let (own, durable) = (
            context.read_peer_state().await?,
            context.get_durable_state(),
        );
        if leader_id.is_some_and(|id| own.voter_sets.iter().any(|set| set.contains(&id))) {
            return self.fence_node(&own, claimant).await;
        }
        let is_mistake = match own.conflicts_with(claimant.history) {
            // Only a cluster that no command has created can be the result of a lost disk.
            true => {
                context.config.initializes_itself
                    && own.is_alone()
                    && own.get_history_id() == 0
                    && durable.restored_until.is_none()
                    && !durable.has_been_read_replica()
            }
            false => has_lost_commit(&context, &own, claimant).await?,
        };
        match is_mistake && is_claimed(&own, claimant) {
            true => self.fence_node(&own, claimant).await,
            false => Ok(()),
        }
    }

    /// The history of `leadership_id` lacks committed writes of `claimant`. That proves old disks only
    /// if these voters or their successors have committed the writes, if a force has superseded them, or
    /// if `early_end` shows that it continues a lone primary from before that one's last commit.
    pub async fn fence_group(
        &mut self,
        leadership_id: u64,
        claimant: &PeerState,
        early_end: Option<EarlyEnd>,
    ) -> io::Result<()> {
        let context = self.context.clone();
        let own = context.read_peer_state().await?;
        let role = context.status.borrow().role;
        if !matches!(role, Role::Leader { leadership_id: id, .. } if id == leadership_id) {
            return Ok(());
        }
        if own.conflicts_with(claimant.history) {
            // The other voters of a larger group know better whether this address is still theirs.
            return match self.has_created_cluster && claimant.voters == own.voters {
                true => self.handle_claim(claimant, None).await,
                false => Ok(()),
            };
        }
        let was_followed =
            own.is_alone() && !claimant.is_voter && claimant.voters.contains(&own.address);
        // A voter of this group has taken part in its formation with all that it had.
        let is_successor = claimant.history == own.history
            && !own.voters.contains(&claimant.address)
            && (claimant.succeeds_voters_of(&own) || claimant.proves_old_disk_of(&own, early_end));
        if !was_followed && !is_successor && !claimant.knows_force_after(&own) {
            return Ok(());
        }
        // This log has all that the claimant has committed.
        if compare_log(&context, &own, claimant).await? == LogRelation::Continuable {
            return Ok(());
        }
        self.fence_node(&own, claimant).await?;
        context.publish_status();
        // Followers that miss this have no quorum, or elect a leader that is claimed in turn.
        let followers = (own.voters.iter()).filter(|address| **address != own.address);
        let leader_id = own.session.map(|session| session.id);
        let create_claim = || Request::Claim(claimant.clone().into(), leader_id);
        let calls =
            followers.map(|address| call_any_node(&*context.network, address, create_claim));
        join_all(calls).await;
        Ok(())
    }

    pub async fn fence_node(&mut self, own: &PeerState, claimant: &PeerState) -> io::Result<()> {
        tracing::error!(
            claimant.address,
            "the claimant shows that this node has an old or empty disk; it stops serving"
        );
        self.stop_session().await;
        let update = self.context.leave_history(|state| {
            (state.is_voter, state.is_fenced) = (false, true);
            state.announced_voters = &claimant.voters - &own.voters;
            state.witnessed_cluster_id = None;
        });
        update.await?;
        assert!(
            self.context.get_session().is_none(),
            "a fenced node must have no session"
        );
        self.context.volatile.lock().voters = &claimant.voters - &own.voters;
        Ok(())
    }
}
