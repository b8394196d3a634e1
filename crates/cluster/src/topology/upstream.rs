//! Connects this node's follower to its polls: the follower asks for an upstream node and reports
//! failures, and the primary's replies name the node.

use super::Assignment;
use parking_lot::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use tokio::sync::{Notify, watch};
use vecgraft_model::NodeAddress;

#[derive(Default)]
pub(crate) struct UpstreamAssignment {
    is_requested: AtomicBool,
    assignment: watch::Sender<Option<Assignment>>,
    failed_address: Mutex<Option<NodeAddress>>,
    /// The latest result of `Stream::watch_transit`, while that stream is open.
    pub transit_check: Mutex<Option<Box<dyn Fn() -> bool + Send>>>,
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
        self.set_assignment(None);
        self.is_requested.store(true, SeqCst);
        self.poll_request.notify_one();
        UpstreamRequest(self)
    }

    pub fn is_in_transit(&self) -> bool {
        (self.transit_check.lock().as_ref()).is_some_and(|is_in_transit| is_in_transit())
    }

    pub fn request_poll(&self) {
        self.poll_request.notify_one();
    }

    pub fn report_failure(&self, address: &str) {
        *self.failed_address.lock() = Some(address.to_owned());
        self.poll_request.notify_one();
    }

    /// Returns the assignment once it names a node that is not `current_address`.
    pub async fn wait_for_other_address(&self, current_address: Option<&str>) -> Assignment {
        let mut receiver = self.assignment.subscribe();
        let is_other = |assignment: &Option<Assignment>| {
            (assignment.as_ref()).is_some_and(|new| Some(new.upstream.as_str()) != current_address)
        };
        let assignment = receiver.wait_for(is_other).await;
        let assignment = assignment.ok().and_then(|assignment| assignment.clone());
        assignment.expect("self holds the sender")
    }

    pub(super) fn is_requested(&self) -> bool {
        self.is_requested.load(SeqCst)
    }

    pub(super) fn take_failed_address(&self) -> Option<NodeAddress> {
        self.failed_address.lock().take()
    }

    pub(super) fn set_assignment(&self, assignment: Option<Assignment>) {
        (self.assignment).send_if_modified(|old| std::mem::replace(old, assignment) != *old);
    }
}
