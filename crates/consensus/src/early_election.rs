//! Elects a leader without waiting for Raft's timeout once the last one has evidently ended.
//!
//! The evidence is that an incoming connection closed, the heartbeats stopped, and the leader's
//! address refuses a connection or runs another session. Overload and packet loss cause only
//! silence. Each voter decides for itself, and a pre-vote needs a majority of such decisions.
//! Safety does not depend on any of this, because no read relies on the leader's lease.

use crate::context::{Context, PROBE_TIMEOUT};
use crate::entry::{SessionId, Vote};
use crate::session::Session;
use openraft::Instant as _;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::TransferLeaderRequest;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// More than one missed heartbeat.
const MIN_SILENCE: Duration = Duration::from_millis(100);
/// A leader that is not silent this long after a connection closed has only replaced it.
const SUSPICION_PERIOD: Duration = Duration::from_millis(300);
/// Voters stand for election in turns of at least this length, so that they do not compete.
const MIN_TURN_DURATION: Duration = Duration::from_millis(25);
/// A turn covers a pre-vote and a vote, and a refused connection takes one round trip.
const ROUND_TRIPS_PER_TURN: u32 = 3;
/// Raft's own timeout takes over afterwards.
const TURN_COUNT: usize = 12;

pub async fn run_early_elections(context: Arc<Context>, session: Arc<Session>) {
    loop {
        context.closed_connections.notified().await;
        let vote = session.get_vote();
        if vote.committed
            && vote.leader_id.node_id != session.id
            && wait_for_silence(&session).await
            && let Some(round_trip_time) = confirm_end(&context, &session, vote).await
        {
            let turn_duration = MIN_TURN_DURATION.max(ROUND_TRIPS_PER_TURN * round_trip_time);
            stand_for_election(&session, vote, turn_duration).await;
        }
    }
}

fn measure_silence(session: &Session) -> Duration {
    let contact_time = session.raft.metrics().borrow_watched().last_leader_contact;
    contact_time.map_or(Duration::MAX, |time| time.elapsed())
}

/// Returns false if the leader keeps sending for `SUSPICION_PERIOD`.
async fn wait_for_silence(session: &Session) -> bool {
    let deadline = Instant::now() + SUSPICION_PERIOD;
    loop {
        let remaining_time = MIN_SILENCE.saturating_sub(measure_silence(session));
        if remaining_time.is_zero() || Instant::now() >= deadline {
            return remaining_time.is_zero();
        }
        sleep(remaining_time).await;
    }
}

/// Returns the duration of a probe that shows that the session which `vote` elected has ended.
async fn confirm_end(context: &Context, session: &Session, vote: Vote) -> Option<Duration> {
    let leader_id = vote.leader_id.node_id;
    let address = session.get_membership().get_node(&leader_id)?.clone();
    let start_time = Instant::now();
    let has_ended = match context.probe_peer_once(&address).await {
        Ok(peer) => peer.session.is_none_or(|session| session.id != leader_id),
        // Anything but a timeout.
        Err(_) => start_time.elapsed() < PROBE_TIMEOUT,
    };
    let is_unchanged = session.get_vote() == vote && measure_silence(session) >= MIN_SILENCE;
    (has_ended && is_unchanged).then(|| start_time.elapsed())
}

async fn stand_for_election(session: &Session, vote: Vote, turn_duration: Duration) {
    tracing::info!("the primary has ended; electing another one at once");
    let leader_id = vote.leader_id.node_id;
    // A transfer to another node only ends the lease, for which this one would refuse to vote.
    let request = TransferLeaderRequest::new(vote, leader_id, None);
    drop(session.raft.handle_transfer_leader(request).await);
    let membership = session.get_membership();
    let candidates: Vec<SessionId> =
        (membership.voter_ids().filter(|id| *id != leader_id)).collect();
    for candidate in candidates.iter().cycle().take(TURN_COUNT) {
        if session.get_vote() != vote {
            return;
        }
        if *candidate == session.id {
            drop(session.raft.trigger().elect(true).await);
        }
        sleep(turn_duration).await;
    }
}
