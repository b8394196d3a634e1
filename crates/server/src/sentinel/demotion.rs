//! Disconnects the clients that take this node for the primary, once it is no longer.
//!
//! By the Sentinel client specification, a client verifies the role of the node that it was sent to
//! with `ROLE` or `INFO`, and asks for the primary again only when its connection closes. Such a
//! connection is closed at once. One that skipped the check is closed after its next refused write.
//! A connection that only reads stays open, because its answers remain right.

use crate::clients::Client;
use crate::server::Server;
use parking_lot::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use vecgraft_model::{NodeRole, NodeStatus};

/// A node that is cut off never learns of its successor. It counts as demoted once it has not been
/// the primary for this long, which is about one election.
const SUCCESSOR_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Demotion {
    /// When this node was last seen to be the primary, if that was after the last demotion.
    primary_time: Mutex<Option<Instant>>,
    demotion_time: Mutex<Option<Instant>>,
    /// This node has not been the primary since `demotion_time`.
    is_demoted: AtomicBool,
}

/// Records that `client` is about to be told the role in `status`.
pub fn record_role_reply(server: &Server, client: &Client, status: &NodeStatus) {
    let is_primary = status.role == NodeRole::Primary;
    client.expects_primary.store(is_primary, Relaxed);
    if is_primary {
        *server.demotion.primary_time.lock() = Some(Instant::now());
    }
}

/// Closes the connections that verified the role, if this node has stopped being the primary.
pub fn check_demotion(server: &Server) {
    let (demotion, status) = (&server.demotion, server.node.get_status());
    let mut primary_time = demotion.primary_time.lock();
    let is_over =
        |time: &mut Instant| has_other_primary(&status) || time.elapsed() > SUCCESSOR_TIMEOUT;
    if status.role == NodeRole::Primary {
        *primary_time = Some(Instant::now());
        demotion.is_demoted.store(false, Relaxed);
    } else if primary_time.take_if(is_over).is_some() {
        *demotion.demotion_time.lock() = Some(Instant::now());
        demotion.is_demoted.store(true, Relaxed);
        for client in server.clients.list_clients() {
            if client.expects_primary.load(Relaxed) {
                client.request_drain();
            }
        }
    }
}

/// True if a write of `client` is refused because this node was demoted after it had connected.
pub fn is_writing_to_former_primary(server: &Server, client: &Client) -> bool {
    let demotion = &server.demotion;
    demotion.is_demoted.load(Relaxed)
        && Some(client.connect_time) <= *demotion.demotion_time.lock()
        && server.node.get_status().role != NodeRole::Primary
}

pub fn has_other_primary(status: &NodeStatus) -> bool {
    (status.primary_address.as_ref()).is_some_and(|address| *address != status.address)
}
