//! Tells whether this process can have missed the force of a node that has since gone silent.
//!
//! A silent node that was not forced has acknowledged no write of its own, if it is a read replica or
//! the other of two voters. A force on this node then need not compare their logs.

use crate::context::{Context, PROBE_TIMEOUT};
use crate::membership::list_addresses;
use crate::message::Request;
use crate::network::Presence;
use crate::session::Session;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};
use vecgraft_model::NodeAddress;

/// Below the time in which a voter gives up its group and is forced.
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// Below the time for which a force waits for the handshake of a paused node.
const MAX_PAUSE: Duration = Duration::from_secs(2);

/// Returns the other voter, if `session` is one of two and they are not changing.
fn find_other_voter(context: &Context, session: &Session) -> Option<NodeAddress> {
    let membership = session.get_membership();
    let mut addresses = list_addresses(membership.membership());
    addresses.remove(&context.config.address);
    let is_voter = matches!(&membership.get_joint_config()[..], [ids] if ids.contains(&session.id));
    (addresses.pop_first()).filter(|_| is_voter && addresses.is_empty())
}

/// Returns the other of two voters, unless it can have been forced. It may be running normally.
pub fn find_unforced_voter(context: &Context) -> Option<NodeAddress> {
    let session = context.get_session()?;
    find_other_voter(context, &session).filter(|_| session.unobserved_time.lock().is_none())
}

/// True if this process has run without a pause since it last knew of a primary, so that the survey of
/// any force since has found it.
pub fn has_seen_all_surveys(context: &Context) -> bool {
    let volatile = context.volatile.lock();
    volatile.primary_time > volatile.resumption_time
}

pub async fn detect_pauses(context: Arc<Context>) {
    loop {
        let tick_time = Instant::now();
        sleep(PROBE_INTERVAL).await;
        let (now, session) = (Instant::now(), context.get_session());
        if now - tick_time >= MAX_PAUSE {
            context.volatile.lock().resumption_time = Some(now);
            session.inspect(|session| *session.unobserved_time.lock() = Some(now));
        } else if let Some(time) = session.and_then(|session| session.get_quorum_contact_time()) {
            context.record_primary_contact(time);
        }
    }
}

/// Keeps `Session::unobserved_time` current. The other voter can be forced only while it runs or is out
/// of reach, or during a pause of this process.
pub async fn watch_other_voter(context: Arc<Context>, session: Arc<Session>) {
    loop {
        sleep(PROBE_INTERVAL).await;
        let Some(address) = find_other_voter(&context, &session) else {
            continue;
        };
        let send_time = Instant::now();
        match (context.fetch_peer_state(&address, Request::Probe(None), PROBE_TIMEOUT)).await {
            Ok(peer) if (peer.voter_sets.iter()).any(|ids| ids.contains(&session.id)) => {
                (session.unobserved_time.lock()).take_if(|time| *time < send_time);
            }
            Err(_) if context.network.probe_presence(&address).await == Presence::Silent => {}
            _ => *session.unobserved_time.lock() = Some(Instant::now()),
        }
    }
}
