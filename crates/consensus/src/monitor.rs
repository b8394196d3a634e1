//! The periodic tasks of a node and of its session.

use crate::context::Context;
use crate::control_channels::PING_INTERVAL;
use crate::fork::record_siblings;
use crate::known_commit::KnownCommit;
use crate::session::{Session, TICK_INTERVAL};
use std::io;
use std::sync::Arc;
use tokio::time::{Instant, sleep};

/// Keeps the durable state and the siblings current.
pub async fn monitor_commits(context: Arc<Context>) {
    while !context.volatile.lock().is_stopping {
        // A failure is repeated at the next tick.
        drop(context.store_known_commit().await);
        let known_nodes = context.volatile.lock().known_nodes.clone();
        drop((context.update_durable_state(|state| state.known_nodes = known_nodes)).await);
        if let Ok(own) = context.read_peer_state().await {
            record_siblings(&context, &own, None);
            // A fork adds positions, and moves no position by which a read would notice that.
            if !own.ancestry.siblings.is_empty() {
                context.skipped_positions.write().1 = own.ancestry.skipped_positions;
            }
            // A failure is repeated too.
            drop(store_leader_commit(&context, own.known_commit).await);
        }
        sleep(TICK_INTERVAL).await;
    }
}

/// This is no part of `Context::store_known_commit`, for which a new leadership waits.
async fn store_leader_commit(context: &Context, commit: Option<KnownCommit>) -> io::Result<()> {
    let state = context.get_durable_state();
    if let Some(commit) = commit.filter(|commit| state.needs_leader_commit(commit)) {
        let session_id = commit.get_session_id();
        (context.update_durable_state(|state| state.leader_commit = Some(commit))).await?;
        tracing::info!(session_id, "stored a commit of the leader");
    }
    Ok(())
}

/// Keeps the control channels to the other voters, and to the invited ones, connected.
pub async fn run_pings(context: Arc<Context>, session: Arc<Session>) {
    let list_peers = || {
        let mut addresses = session.list_peers();
        addresses.remove(&context.config.address);
        addresses
    };
    loop {
        let addresses = list_peers();
        session.control_channels.ping_nodes(&addresses);
        let next_ping_time = Instant::now() + PING_INTERVAL;
        while Instant::now() < next_ping_time && list_peers() == addresses {
            session.wait_for_change().await;
        }
    }
}

/// Keeps the published status, the lag samples and Raft's view of the log current.
pub async fn monitor_session(context: Arc<Context>, session: Arc<Session>) {
    loop {
        let leadership = *session.leadership.borrow();
        if let Some(leadership) = leadership
            && !(session.is_leading() && session.get_leader_id() == leadership.leader_id)
        {
            context.end_leadership(&session, leadership.id);
        }
        if !session.raft.is_leader() {
            session.invited_addresses.lock().clear();
        }
        context.publish_status();
        let bounds = context.log.get_bounds();
        session.sample_bounds(bounds, context.host.get_publishing_index());
        session.forward_purges(bounds).await;
        session.wait_for_change().await;
    }
}
