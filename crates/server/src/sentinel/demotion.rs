//! Disconnects the clients that take this node for the primary, once another node has replaced it.
//!
//! By the Sentinel client specification, a client verifies the role of the node that it was sent to
//! with `ROLE` or `INFO`, and asks for the primary again only when its connection closes. Such a
//! connection is closed at once. One that skipped the check is closed after its next refused write.
//! A connection that only reads stays open, because its answers remain right.

use crate::clients::Client;
use crate::server::Server;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use vecgraft_model::{NodeRole, NodeStatus};

#[derive(Default)]
pub struct Demotion {
    /// This node has been the primary since the last demotion.
    was_primary: AtomicBool,
    /// The clients up to this id connected before the last demotion.
    last_earlier_client_id: AtomicU64,
}

/// Records that `client` is about to be told the role in `status`.
pub fn record_role_reply(server: &Server, client: &Client, status: &NodeStatus) {
    let is_primary = status.role == NodeRole::Primary;
    client.expects_primary.store(is_primary, Relaxed);
    server.demotion.was_primary.fetch_or(is_primary, Relaxed);
}

/// Closes the connections that verified the role, if another node has become the primary.
pub fn check_demotion(server: &Server) {
    let (demotion, status) = (&server.demotion, server.node.get_status());
    if status.role == NodeRole::Primary {
        demotion.was_primary.store(true, Relaxed);
        demotion.last_earlier_client_id.store(0, Relaxed);
    } else if has_other_primary(&status) && demotion.was_primary.swap(false, Relaxed) {
        let last_client_id = server.clients.get_accepted_count();
        demotion
            .last_earlier_client_id
            .store(last_client_id, Relaxed);
        for client in server.clients.list_clients() {
            if client.expects_primary.load(Relaxed) {
                client.request_close();
            }
        }
    }
}

/// True if a write of `client` is refused because the primary changed after it had connected.
pub fn is_writing_to_former_primary(server: &Server, client: &Client) -> bool {
    client.id <= server.demotion.last_earlier_client_id.load(Relaxed)
        && has_other_primary(&server.node.get_status())
}

fn has_other_primary(status: &NodeStatus) -> bool {
    (status.primary_address.as_ref()).is_some_and(|address| *address != status.address)
}
