//! Lets a voter that stopped cleanly go on under its Raft id, which needs no quorum.
//!
//! A disk cannot prove that it is current, so the proof stays in another process: the stopping voter
//! deposits its id, its vote and the id of its last entry with the leader. A later process whose log
//! ends at that entry has the same log, by Raft's log matching, and takes the deposit back. To Raft
//! that is a restart of a node that forgot nothing.
//!
//! Invariant: an id is in at most one place: a running session, a message, or a deposit. A deposit
//! is therefore sent once, handed out once, and lost with the session that holds it.

use crate::context::{Context, PROBE_TIMEOUT};
use crate::entry::{LeaderId, LogId, SessionId, get_generation};
use crate::message::{Request, Response};
use crate::peer_state::PeerState;
use crate::supervisor::Supervisor;
use serde::{Deserialize, Serialize};
use std::io;
use vecgraft_model::NodeAddress;

/// All that Raft needs to know of a session that has stopped.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub struct StoppedSession {
    pub id: SessionId,
    pub generation: u32,
    pub vote: LeaderId,
    pub last_log_id: LogId,
}

/// Keeps the session of the voter at `address` until this node's own session ends.
pub fn accept_deposit(context: &Context, address: NodeAddress, stopped: StoppedSession) -> bool {
    let session = context.get_session().filter(|session| {
        session.generation == stopped.generation
            && session.get_membership().get_node(&stopped.id) == Some(&address)
    });
    let previous = session.map(|session| session.deposits.lock().insert(address, stopped));
    previous.is_some()
}

/// Hands out the deposit of `peer`, unless its disk differs from the one that it stopped with.
pub fn release_deposit(context: &Context, peer: &PeerState) -> Option<StoppedSession> {
    let session = context.get_session()?;
    let stopped = session.deposits.lock().remove(&peer.address)?;
    let is_resumable = peer.last_log_id == Some(stopped.last_log_id)
        // A promise to a later formation ends every id of this generation.
        && get_generation(peer.max_term) <= stopped.generation
        && session.get_membership().get_node(&stopped.id).is_some();
    is_resumable.then_some(stopped)
}

impl Supervisor {
    /// Ends the session for good, and deposits it with its leader.
    pub async fn deposit_session(&mut self) {
        let context = self.context.clone();
        let session = context.get_session().filter(|session| session.is_member());
        self.release_log().await;
        let Some(session) = session else { return };
        let (membership, vote) = (session.get_membership(), session.get_saved_vote().leader_id);
        if membership.nodes().count() == 1 {
            return;
        }
        let leader_address = membership.get_node(&vote.node_id);
        if let Some(leader_address) = leader_address.filter(|_| vote.node_id != session.id)
            && let Ok(Some(header)) = context.log.read_last_header().await
        {
            let stopped = StoppedSession {
                id: session.id,
                generation: session.generation,
                vote,
                last_log_id: header.log_id,
            };
            let request = Request::Deposit(context.config.address.clone(), stopped);
            let channel = session.control_channels.get_channel(leader_address);
            if let Ok(Response::Pong) = channel.call(request, PROBE_TIMEOUT).await {
                return;
            }
        }
        tracing::warn!(
            "no primary has recorded this stop; after a restart, this voter votes again only once \
             the other voters have a primary without it, or all voters run"
        );
    }

    /// Returns true if `peer` had this voter's last session, which is then running.
    pub async fn resume_session(&mut self, peer: &PeerState) -> io::Result<bool> {
        if !peer.depositors.contains(&self.context.config.address) {
            return Ok(false);
        }
        let own = self.context.read_peer_state().await?;
        let is_idle =
            own.is_voter && own.session.is_none() && !own.needs_following && !own.is_following;
        if !is_idle || own.supersedes(peer.history) {
            return Ok(false);
        }
        let request = Request::Resume(own.into());
        let response = (self
            .context
            .call_peer(&peer.address, request, PROBE_TIMEOUT))
        .await;
        let Ok(Response::Resumed(Some(stopped))) = response else {
            return Ok(false);
        };
        tracing::info!("resuming the session of before a clean stop");
        self.start_session_with_vote(stopped.id, stopped.generation, stopped.vote)
            .await?;
        Ok(true)
    }
}
