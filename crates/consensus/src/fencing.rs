//! Ends a group that voters have formed by mistake.
//!
//! The first voters of a cluster that has grown can return with empty or old disks, on which they
//! are the only voters. They cannot tell that from an ordinary start. The others *claim* them: by a
//! leader's announcement, or by `Request::Claim` if they would form a group but for those voters.
//! A lone primary with an old disk is claimed by a read replica that holds its later writes. A clone
//! of a promoted primary stops once it finds the original.
//!
//! Invariant: a fenced node neither leads, votes nor answers reads, and keeps its files. The side
//! that names the other as a voter wins; a term would not tell, since either can be higher.

use crate::context::{Command, Context, PROBE_TIMEOUT};
use crate::durable_state::DurableState;
use crate::formation_rules::check_logs;
use crate::log_relation::{LogRelation, compare_log};
use crate::message::Request;
use crate::peer_state::PeerState;
use crate::status::Role;
use crate::supervisor::Supervisor;
use futures_util::future::join_all;
use std::io;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

const FORMER_ADDRESS_INTERVAL: Duration = Duration::from_secs(1);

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
            let request = Request::Claim(own.clone().into());
            // The next round of probes repeats it.
            drop(
                context
                    .call_peer(&peer.address, request, PROBE_TIMEOUT)
                    .await,
            );
        }
    }
}

/// True if the node is a promoted primary whose directory seems to have moved to its address.
pub fn may_be_clone(state: &DurableState) -> bool {
    state.configured_voters.is_empty() && state.restored_until.is_some() && !state.is_backup
}

/// True if `own` is the only voter of a history in which `peer` leads without it.
fn is_clone(own: &PeerState, peer: &PeerState) -> bool {
    own.is_alone()
        && peer.is_leading()
        && peer.history == own.history
        && !peer.voters.contains(&own.address)
}

/// A block-level clone passes for a moved directory, so the node keeps probing its former addresses.
pub async fn watch_former_addresses(context: Arc<Context>) {
    while may_be_clone(&context.get_durable_state()) {
        sleep(FORMER_ADDRESS_INTERVAL).await;
        let Some(own) = (context.read_peer_state().await.ok()).filter(PeerState::is_alone) else {
            continue;
        };
        let addresses = context.get_durable_state().announced_voters;
        let probes = (addresses.iter())
            .map(|address| context.fetch_peer_state(address, Request::Probe(None), PROBE_TIMEOUT));
        let mut peers = join_all(probes).await.into_iter().flatten();
        if let Some(original) = peers.find(|peer| is_clone(&own, peer)) {
            context.send_repeated_command(Command::FenceClone(original.into()));
        }
    }
}

impl Supervisor {
    pub async fn fence_clone(&mut self, original: &PeerState) -> io::Result<()> {
        let own = self.context.read_peer_state().await?;
        match is_clone(&own, original) {
            true => self.fence_node(&own, original).await,
            false => Ok(()),
        }
    }

    /// Fences this node if its log contradicts that of `claimant`.
    pub async fn handle_claim(&mut self, claimant: &PeerState) -> io::Result<()> {
        let context = self.context.clone();
        let (own, durable) = (
            context.read_peer_state().await?,
            context.get_durable_state(),
        );
        let is_mistake = match own.conflicts_with(claimant.history) {
            // Only the flags start a cluster by mistake; a restore, a move or `VOTER ADD` is deliberate.
            // A node that has fetched its data from a leader no longer knows how its cluster began.
            true => {
                durable.configured_voters.contains(&own.address)
                    && durable.restored_until.is_none()
                    && !durable.has_been_read_replica()
                    && (durable.announced_voters.is_empty()
                        || own.voters.is_subset(&claimant.voters))
            }
            false => compare_log(&context, &own, claimant).await? == LogRelation::Diverged,
        };
        match is_mistake && is_claimed(&own, claimant) {
            true => self.fence_node(&own, claimant).await,
            false => Ok(()),
        }
    }

    /// The history of `leadership_id` lacks committed writes of `replica`. That proves an old disk
    /// only if they were committed with this address as a voter, and not by a copy of the directory.
    pub async fn fence_lone_primary(
        &mut self,
        leadership_id: u64,
        replica: &PeerState,
    ) -> io::Result<()> {
        let own = self.context.read_peer_state().await?;
        let role = self.context.status.borrow().role;
        let is_current =
            matches!(role, Role::Leader { leadership_id: id, .. } if id == leadership_id);
        match is_current && own.is_alone() && replica.voters.contains(&own.address) {
            true => self.fence_node(&own, replica).await,
            false => Ok(()),
        }
    }

    pub async fn fence_node(&mut self, own: &PeerState, claimant: &PeerState) -> io::Result<()> {
        tracing::error!(
            claimant.address,
            "the claimant shows that this node has an old, empty or cloned disk; it stops serving"
        );
        self.stop_session().await;
        let update = self.context.update_durable_state(|state| {
            (state.is_voter, state.is_fenced) = (false, true);
            state.announced_voters = &claimant.voters - &own.voters;
            state.witnessed_cluster_id = None;
        });
        update.await?;
        self.context.volatile.lock().voters = &claimant.voters - &own.voters;
        Ok(())
    }
}
