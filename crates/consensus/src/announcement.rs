//! A leader's contact with the nodes that Raft does not reach.

use crate::context::{Command, Context, PROBE_TIMEOUT};
use crate::handler::send_repeated_command;
use crate::message::Request;
use crate::peer_state::PeerState;
use crate::session::Session;
use futures_util::future::join_all;
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const ANNOUNCE_INTERVAL: Duration = Duration::from_millis(250);
const LOG_INTERVAL: Duration = Duration::from_secs(10);
const INHERIT_INTERVAL: Duration = Duration::from_secs(5);

pub async fn announce_leader(context: &Context, address: &str) -> Result<PeerState, String> {
    let own = context
        .read_peer_state()
        .await
        .map_err(|error| error.to_string())?;
    let create_request = || Request::Announce(own.clone().into());
    let result = (context.fetch_peer_state(address, create_request(), PROBE_TIMEOUT)).await;
    let advertised = context.resolve_seed(address);
    let is_superseded = own.superseded_voters.contains(address) && !own.voters.contains(address);
    if result.is_ok() || advertised == address || !is_superseded {
        return result;
    }
    // An alias stays in `superseded_voters`, because it may lead to another node later.
    let peer = (context.fetch_peer_state(&advertised, Request::Probe(None), PROBE_TIMEOUT)).await?;
    match is_peer_settled(&own, &peer) {
        true => Ok(peer),
        false => (context.fetch_peer_state(&advertised, create_request(), PROBE_TIMEOUT)).await,
    }
}

/// True if `peer` knows of the history of `own`, or belongs to another cluster.
fn is_peer_settled(own: &PeerState, peer: &PeerState) -> bool {
    let peer_unix_ms = peer.min_forced_at_unix_ms.max(peer.get_forced_at_unix_ms());
    peer_unix_ms == own.get_forced_at_unix_ms() || peer.conflicts_with(own.history)
}

/// On a read replica of a forced history, copies the primary's superseded voters until there are
/// none, so that the replica goes on contacting them if it is forced in turn.
pub async fn inherit_superseded_voters(context: Arc<Context>) {
    let mut settled_history = None;
    while !context.volatile.lock().is_stopping {
        sleep(ANNOUNCE_INTERVAL).await;
        let commit = context.get_durable_state().known_commit.filter(|commit| {
            commit.history.forced_at_unix_ms > 0 && Some(commit.history) != settled_history
        });
        let Some(commit) = commit.filter(|_| !context.is_voter()) else {
            continue;
        };
        let probes = (commit.voters.iter())
            .map(|address| context.fetch_peer_state(address, Request::Probe(None), PROBE_TIMEOUT));
        let mut voters = join_all(probes).await.into_iter().flatten();
        let Some(leader) = voters.find(|v| v.is_leading() && v.history == Some(commit.history))
        else {
            continue;
        };
        let update = context.update_durable_state(|state| {
            if !state.is_voter {
                state
                    .superseded_voters
                    .clone_from(&leader.superseded_voters);
            }
        });
        if update.await.is_ok() && leader.superseded_voters.is_empty() {
            settled_history = Some(commit.history);
        }
        sleep(INHERIT_INTERVAL).await;
    }
}

/// While this node leads, asks silent, invited and superseded voters to contact it. They may not
/// know its address, or may not know that they are, or no longer are, voters.
pub async fn run_announcements(context: Arc<Context>, session: Arc<Session>) {
    let (mut logged_errors, mut next_log_time) = (BTreeMap::new(), Instant::now());
    loop {
        sleep(ANNOUNCE_INTERVAL).await;
        if !session.is_leading() {
            continue;
        }
        let mut addresses = context.get_durable_state().superseded_voters;
        addresses.remove(&context.config.address);
        addresses.extend(session.invited_addresses.lock().iter().cloned());
        let membership = session.get_membership();
        session
            .reports
            .send_modify(|reports| reports.retain(|id, _| membership.get_node(id).is_some()));
        let silent_nodes = membership
            .nodes()
            .filter(|(id, _)| **id != session.id && session.get_report(**id).is_none());
        addresses.extend(silent_nodes.map(|(_, address)| address.clone()));
        let peers = join_all(
            addresses
                .iter()
                .map(|address| announce_leader(&context, address)),
        )
        .await;
        let errors: BTreeMap<_, _> = (addresses.into_iter().zip(&peers))
            .filter_map(|(address, result)| Some((address, result.as_ref().err()?.clone())))
            .collect();
        if errors != logged_errors && Instant::now() >= next_log_time {
            for (address, error) in &errors {
                tracing::warn!(address, error, "cannot reach a current or superseded voter");
            }
            (logged_errors, next_log_time) = (errors.clone(), Instant::now() + LOG_INTERVAL);
        }
        *session.announcement_errors.lock() = errors;
        for peer in peers.into_iter().flatten() {
            // If this fails, the peer only gets another announcement.
            drop(record_reply(&context, peer).await);
        }
    }
}

/// Stops contacting `peer` once it knows of this history. If it knows of another forced one, the
/// voters of that are contacted too, until the earlier of the two primaries has yielded.
async fn record_reply(context: &Context, peer: PeerState) -> io::Result<()> {
    let own = context.read_peer_state().await?;
    let peer_unix_ms = peer.min_forced_at_unix_ms.max(peer.get_forced_at_unix_ms());
    let is_settled = is_peer_settled(&own, &peer);
    let update = context.update_durable_state(|state| {
        if is_settled {
            state.superseded_voters.remove(&peer.address);
        } else if peer_unix_ms > 0 && !peer.is_restored {
            let voters = &peer.voters | &peer.announced_voters;
            state.superseded_voters.extend(&voters - &own.voters);
        }
    });
    let result = update.await;
    if !is_settled && peer.is_leading() && peer.supersedes(own.history) {
        send_repeated_command(context, Command::ContactLeader(peer.into()));
    }
    result
}
