//! A leader's contact with the nodes that Raft does not reach.
//!
//! Invariant: a leader never stops probing the former voters, because an old disk can return to
//! such an address at any time.

use crate::addresses::Addresses;
use crate::context::{Command, Context, PROBE_TIMEOUT};
use crate::fork::record_siblings;
use crate::message::{Request, Response};
use crate::peer_state::PeerState;
use crate::session::Session;
use crate::survey::call_any_node;
use futures_util::future::{join_all, join3};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const ANNOUNCE_INTERVAL: Duration = Duration::from_millis(250);
/// Between probes of two read replicas, so that their cost does not grow with the cluster.
const REPLICA_PROBE_INTERVAL: Duration = Duration::from_millis(500);
const LOG_INTERVAL: Duration = Duration::from_secs(10);

pub async fn announce_leader(context: &Context, address: &str) -> Result<PeerState, String> {
    let own = (context.read_peer_state().await).map_err(|error| error.to_string())?;
    (context.fetch_peer_state(address, Request::Announce(own.into()), PROBE_TIMEOUT)).await
}

pub async fn run_announcements(context: Arc<Context>, session: Arc<Session>) {
    let announcer = Announcer {
        context,
        session,
        other_voters: Mutex::default(),
    };
    join3(
        announcer.call_voters(),
        announcer.watch_former_voters(),
        announcer.watch_replicas(),
    )
    .await;
}

struct Announcer {
    context: Arc<Context>,
    session: Arc<Session>,
    /// The voters of the other histories that probes have shown.
    other_voters: Mutex<Addresses>,
}

impl Announcer {
    /// Waits for at least `interval`, and returns the state of this node once it leads.
    async fn wait_for_round(&self, interval: Duration) -> PeerState {
        loop {
            sleep(interval).await;
            if self.session.is_leading()
                && !self.context.is_force_pending()
                && let Ok(own) = self.context.read_peer_state().await
            {
                return own;
            }
        }
    }

    /// Asks silent and invited voters to contact this node. They may not know its address, or that
    /// they are voters.
    async fn call_voters(&self) {
        let (context, session) = (&self.context, &self.session);
        let (mut logged_errors, mut next_log_time) = (BTreeMap::new(), Instant::now());
        loop {
            let own = self.wait_for_round(ANNOUNCE_INTERVAL).await;
            let mut addresses = session.invited_addresses.lock().clone();
            let membership = session.get_membership();
            session
                .reports
                .send_modify(|reports| reports.retain(|id, _| membership.get_node(id).is_some()));
            let silent_nodes = membership
                .nodes()
                .filter(|(id, _)| **id != session.id && session.get_report(**id).is_none());
            addresses.extend(silent_nodes.map(|(_, address)| address.clone()));
            let calls = (addresses.iter()).map(|address| announce_leader(context, address));
            let peers = join_all(calls).await;
            let errors: BTreeMap<_, _> = (addresses.into_iter().zip(&peers))
                .filter_map(|(address, result)| Some((address, result.as_ref().err()?.clone())))
                .collect();
            if errors != logged_errors && Instant::now() >= next_log_time {
                for (address, error) in &errors {
                    tracing::warn!(address, error, "cannot reach a voter");
                }
                (logged_errors, next_log_time) = (errors.clone(), Instant::now() + LOG_INTERVAL);
            }
            *session.announcement_errors.lock() = errors;
            for peer in peers.into_iter().flatten() {
                self.record_history(&own, &peer);
            }
        }
    }

    async fn watch_former_voters(&self) {
        let context = &self.context;
        loop {
            let own = self.wait_for_round(ANNOUNCE_INTERVAL).await;
            if context.forks.lock().siblings != own.ancestry.siblings {
                // The entry's header tells every later leader. The next round repeats a failure.
                drop(self.session.commit_barrier().await);
            }
            let mut addresses = self.other_voters.lock().clone();
            addresses.extend(own.ancestry.former_voters.iter().cloned());
            if own.get_history_id() > 0 {
                addresses.extend(context.config.seed_addresses.iter().cloned());
            }
            let probe_address = async |address: String| {
                // An alias stays a former voter, because it may lead to another node later.
                if let Ok(peer) = context.probe_any_node(&address).await {
                    self.handle_other_node(&own, &peer).await;
                }
            };
            join_all((&addresses - &own.voters).into_iter().map(probe_address)).await;
        }
    }

    /// In a forced history, looks for read replicas that were forced too: first at all addresses, and
    /// then at one in each round.
    async fn watch_replicas(&self) {
        for round in 0.. {
            let own = self.wait_for_round(REPLICA_PROBE_INTERVAL).await;
            if own.get_history_id() == 0 {
                return;
            }
            let mut addresses = self.context.volatile.lock().known_nodes.clone();
            if round > 0 && !addresses.is_empty() {
                addresses = vec![addresses.swap_remove(round % addresses.len())];
            }
            let probe_address = async |address: String| {
                let result =
                    call_any_node(&*self.context.network, &address, || Request::Probe(None)).await;
                if let Ok(Response::State(peer)) = result {
                    self.handle_other_node(&own, &peer).await;
                }
            };
            join_all(addresses.into_iter().map(probe_address)).await;
        }
    }

    async fn handle_other_node(&self, own: &PeerState, peer: &PeerState) {
        self.record_history(own, peer);
        if needs_announcement(own, peer) {
            // The next round repeats a failure.
            drop(announce_leader(&self.context, &peer.address).await);
        }
    }

    /// Yields to a descendant of this history, and stops the writes for a sibling.
    fn record_history(&self, own: &PeerState, peer: &PeerState) {
        if !own.has_other_history(peer) {
            return;
        }
        self.other_voters.lock().extend(peer.voters.iter().cloned());
        record_siblings(&self.context, own, Some(peer));
        if peer.is_leading() && peer.descends_from(own) {
            (self.context).send_repeated_command(Command::ContactLeader(peer.clone().into()));
        }
    }
}

/// True if `peer` is no voter for the leader `own` but acts as one, or has yet to learn that its
/// history is abandoned.
fn needs_announcement(own: &PeerState, peer: &PeerState) -> bool {
    if own.voters.contains(&peer.address) || peer.conflicts_with(own.history) || peer.is_backup {
        return false;
    }
    let is_uninformed = (peer.history.is_some() || peer.is_fenced)
        && own.descends_from(peer)
        && !peer.supersedes(peer.history);
    peer.is_voter || (is_uninformed && peer.has_directory)
}
