//! Connects this node's follower to its polls: the follower asks for an upstream node and reports
//! failures, and the primary's replies name the node.

use parking_lot::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use tokio::sync::{Notify, watch};
use vecgraft_model::NodeAddress;

#[derive(Default)]
pub(crate) struct UpstreamAssignment {
    is_requested: AtomicBool,
    address: watch::Sender<Option<NodeAddress>>,
    failed_address: Mutex<Option<NodeAddress>>,
    /// Notified when the next poll should not wait for its interval.
    pub(super) poll_request: Notify,
}

/// Holds a slot in the stream tree until it is dropped.
pub(crate) struct UpstreamRequest<'a>(&'a UpstreamAssignment);

impl Drop for UpstreamRequest<'_> {
    fn drop(&mut self) {
        self.0.is_requested.store(false, SeqCst);
    }
}

impl UpstreamAssignment {
    pub fn request_slot(&self) -> UpstreamRequest<'_> {
        self.set_address(None);
        self.is_requested.store(true, SeqCst);
        self.poll_request.notify_one();
        UpstreamRequest(self)
    }

    pub fn request_poll(&self) {
        self.poll_request.notify_one();
    }

    pub fn report_failure(&self, address: &str) {
        *self.failed_address.lock() = Some(address.to_owned());
        self.poll_request.notify_one();
    }

    /// Returns the assigned node once there is one that is not `current_address`.
    pub async fn wait_for_other_address(&self, current_address: Option<&str>) -> NodeAddress {
        let mut receiver = self.address.subscribe();
        let is_other = |address: &Option<NodeAddress>| {
            address.is_some() && address.as_deref() != current_address
        };
        let address = receiver.wait_for(is_other).await;
        let address = address.ok().and_then(|address| address.clone());
        address.expect("self holds the sender")
    }

    pub(super) fn is_requested(&self) -> bool {
        self.is_requested.load(SeqCst)
    }

    pub(super) fn take_failed_address(&self) -> Option<NodeAddress> {
        self.failed_address.lock().take()
    }

    pub(super) fn set_address(&self, address: Option<NodeAddress>) {
        (self.address).send_if_modified(|old| std::mem::replace(old, address) != *old);
    }
}
