//! The seam between consensus and the network.

use crate::message::{Request, Response};
use futures_util::future::BoxFuture;
use std::sync::Arc;
use std::time::Duration;
use vecgraft_model::NodeAddress;

/// The error says why no response arrived. The request may have taken effect.
pub type CallResult = Result<Response, String>;

/// What answers at an address, as far as a handshake shows.
#[derive(PartialEq)]
pub enum Presence {
    /// No host, no process, or one that certainly belongs to another cluster.
    Absent,
    /// The host accepts the connection, but no process answers on it.
    Silent,
    /// A node refuses the handshake, for this reason.
    Refusing(String),
    Responsive,
}

pub trait Network: Send + Sync + 'static {
    /// Does no I/O: the channel connects on its first call, and again after each failure.
    fn open_channel(&self, address: &str) -> Arc<dyn Channel>;

    /// Connects once. Returns true only if the host answers that no process listens at `address`.
    fn is_connection_refused<'a>(&'a self, address: &'a str) -> BoxFuture<'a, bool>;

    /// Connects once. `address` may be an alias.
    fn probe_presence<'a>(&'a self, address: &'a str) -> BoxFuture<'a, Presence>;

    /// Returns the address that the node at `address` advertises, if the latest attempt to connect
    /// has failed because the two differ.
    fn find_advertised_address(&self, _address: &str) -> Option<NodeAddress> {
        None
    }
}

pub trait Channel: Send + Sync + 'static {
    /// Queues `request` at once. Requests are delivered and answered in order, and a failure
    /// fails all that are queued. `timeout` starts when the previous request was answered, and
    /// again while the receiver reports that bytes are arriving.
    fn call(&self, request: Request, timeout: Duration) -> BoxFuture<'static, CallResult>;
}

/// Describes the result of a call that did not return the expected kind of response.
pub fn describe_failure(result: CallResult) -> String {
    match result {
        Err(reason) | Ok(Response::Refused(reason)) => reason,
        Ok(_) => "the response does not match the request".to_owned(),
    }
}
