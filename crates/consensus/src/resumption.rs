//! Lets a voter that stopped cleanly go on under its Raft id, which needs no quorum.
//!
//! A disk cannot prove that it is current, so the proof stays in the memory of another process: the
//! stopping voter sends its id, its vote and the id of its last entry to the leader. A later process
//! whose log ends at that entry has the same log, by Raft's log matching, and takes them back. To Raft
//! that is a restart of a node that has lost nothing.
//!
//! Invariant: an id is in at most one of a running session, a message and `Session::stopped_sessions`.
//! It is therefore sent once, returned once, and lost with the session that holds it.

use crate::context::Context;
use crate::entry::get_generation;
use crate::message::{Request, Response, StoppedSession};
use crate::peer_state::PeerState;
use crate::raft_clock::scale_call_timeout;
use crate::session::TICK_INTERVAL;
use crate::supervisor::Supervisor;
use std::io;
use std::time::Duration;
use tokio::time::{sleep, timeout};
use vecgraft_model::NodeAddress;

/// The request cannot be repeated, so it outlasts a pause of the other node.
const RESUMPTION_TIMEOUT: Duration = Duration::from_secs(3);
/// For a leader that is paused or cut off. It is below the 10 s that a shutdown allows this step.
const SUSPENSION_TIMEOUT: Duration = Duration::from_secs(6);

/// Keeps the session of the voter at `address` until this node's own session ends.
pub fn store_session(context: &Context, address: NodeAddress, stopped: StoppedSession) {
    if let Some(session) = context.get_session()
        && session.generation == stopped.generation
        && session.get_membership().get_node(&stopped.id) == Some(&address)
    {
        session.stopped_sessions.lock().insert(address, stopped);
    }
}

/// Removes the stopped session of `peer`, and returns it if `peer` has the log that it stopped with.
pub fn take_session(context: &Context, peer: &PeerState) -> Option<StoppedSession> {
    let session = context.get_session()?;
    let stopped = session.stopped_sessions.lock().remove(&peer.address)?;
    debug_assert_ne!(
        stopped.id, session.id,
        "a running session's id must not be stored"
    );
    let is_resumable = peer.last_log_id == Some(stopped.last_log_id)
        // A promise to a later formation ends every id of this generation.
        && get_generation(peer.max_term)
            <= (stopped.generation).max(get_generation(stopped.max_term.unwrap_or(0)))
        && session.get_membership().get_node(&stopped.id).is_some();
    is_resumable.then_some(stopped)
}

impl Supervisor {
    /// Ends this process's last session, and sends it to its leader.
    pub async fn suspend_session(&mut self) {
        let context = self.context.clone();
        let session = context
            .get_session()
            .filter(|session| session.is_member() && session.get_failure().is_none());
        self.release_log().await;
        let Some(session) = session else { return };
        let (membership, vote) = (session.get_membership(), session.get_saved_vote().leader_id);
        // A failed log may have lost entries that the session has acknowledged.
        if let Some(leader_address) = membership.get_node(&vote.node_id)
            && vote.node_id != session.id
            && let Ok(PeerState {
                last_log_id: Some(last_log_id),
                address,
                max_term,
                ..
            }) = context.read_peer_state().await
        {
            let stopped = StoppedSession {
                id: session.id,
                generation: session.generation,
                vote,
                last_log_id,
                max_term: Some(max_term),
            };
            // A standing connection can be stalled or broken after a partition.
            let channel = context.network.open_channel(leader_address);
            let duration = scale_call_timeout(RESUMPTION_TIMEOUT);
            let send_session = async {
                while channel.call(Request::Ping, duration).await.is_err() {
                    if context.network.is_connection_refused(leader_address).await {
                        return;
                    }
                    sleep(TICK_INTERVAL).await;
                }
                let request = Request::StoreSession(address, stopped);
                drop(channel.call(request, duration).await);
            };
            // After a failure, the next process rejoins as after a crash.
            drop(timeout(SUSPENSION_TIMEOUT, send_session).await);
        }
    }

    /// Returns true if `peer` had this voter's last session, which is then running.
    pub async fn resume_session(&mut self, peer: &PeerState) -> io::Result<bool> {
        if !peer.stopped_voters.contains(&self.context.config.address) {
            return Ok(false);
        }
        let own = self.context.read_peer_state().await?;
        let is_idle = own.session.is_none() && !own.needs_following && !own.is_following;
        let has_current_history = own.history == peer.history
            && !own.is_restored
            && !own.conflicts_with(peer.history)
            && !own.supersedes(peer.history);
        if !(own.is_voter && is_idle && has_current_history) {
            return Ok(false);
        }
        let channel = self.context.network.open_channel(&peer.address);
        let call = channel.call(
            Request::TakeSession(own.into()),
            scale_call_timeout(RESUMPTION_TIMEOUT),
        );
        let Ok(Response::Session(Some(stopped))) = call.await else {
            return Ok(false);
        };
        tracing::info!(
            peer.address,
            "resuming the session from before a clean stop"
        );
        self.open_session(stopped.id, stopped.generation, Some(stopped))
            .await?;
        Ok(true)
    }
}
