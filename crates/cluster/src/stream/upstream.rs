//! Streams from the node that the primary assigns, and moves when the assignment changes.
//!
//! Invariant: a node has at most one stream, and opens it only to its assigned upstream node. So no
//! lag or failure can put more streams on a node than the primary has given it.

use super::diagnostics::report_problem;
use super::receiver::{Stream, StreamEnd};
use crate::context::Context;
use crate::local_state::Event;
use crate::topology::Assignment;
use std::pin::pin;
use tokio::time::sleep;
use vecgraft_lifecycle::{POLL_INTERVAL, PrimaryView};
use vecgraft_transport::Service;

/// Streams until `primary` is replaced or a connection fails. Returns true if not even the primary
/// can continue the local log.
pub(super) async fn stream_from_upstream(context: &Context, primary: &PrimaryView) -> bool {
    let assignment = &context.topology.upstream;
    let follow_assignments = async {
        loop {
            let current = assignment.wait_for_other_address(None).await;
            if let Err(end) = receive_entries(context, &current, primary).await {
                return report_end(context, &current.upstream, primary, &end);
            }
        }
    };
    tokio::select! {
        needs_snapshot = follow_assignments => needs_snapshot,
        () = context.topology.wait_for_next_leadership(primary) => false,
    }
}

/// Shows the upstream node and the state of its stream to the rest of this node until it is dropped.
struct UpstreamStatus<'a>(&'a Context);

impl<'a> UpstreamStatus<'a> {
    fn publish(context: &'a Context, upstream: &str, stream: &Stream) -> Self {
        *context.topology.upstream.transit_check.lock() = Some(Box::new(stream.watch_transit()));
        let mut diagnostics = context.local.diagnostics.lock();
        (diagnostics.upstream, diagnostics.stream_problem) = (Some(upstream.to_owned()), None);
        Self(context)
    }
}

impl Drop for UpstreamStatus<'_> {
    fn drop(&mut self) {
        self.0.local.diagnostics.lock().upstream = None;
        *self.0.topology.upstream.transit_check.lock() = None;
    }
}

/// Returns `Ok` once another node than that of `assignment` is assigned.
async fn receive_entries(
    context: &Context,
    assignment: &Assignment,
    primary: &PrimaryView,
) -> Result<(), StreamEnd> {
    let upstream = assignment.upstream.as_str();
    let nonce = primary.lineage.get_latest_nonce();
    let mut stream = tokio::select! {
        stream = Stream::open(context, assignment, nonce) => stream?,
        _ = context.topology.upstream.wait_for_other_address(Some(upstream)) => return Ok(()),
    };
    context.handle_event(Event::StreamAccepted(nonce));
    let _status = UpstreamStatus::publish(context, upstream, &stream);
    let mut reassignment = pin!(wait_for_reachable_successor(context, upstream));
    loop {
        let mut batch = pin!(stream.receive_batch(context));
        tokio::select! {
            result = &mut batch => result?,
            () = &mut reassignment => {
                // A batch can be one record that takes minutes, and would start over after each move.
                // After an error, the next upstream node sends whatever this one did not.
                if context.topology.upstream.is_in_transit() {
                    let _ = batch.await;
                }
                return Ok(());
            }
        }
    }
}

/// Keeps a working stream from being given up for a node that cannot be reached.
async fn wait_for_reachable_successor(context: &Context, upstream: &str) {
    let assignment = &context.topology.upstream;
    loop {
        let successor = (assignment.wait_for_other_address(Some(upstream)).await).upstream;
        let connection = context
            .config
            .transport
            .connect(&successor, Service::Stream);
        if connection.await.is_ok() {
            return;
        }
        assignment.report_failure(&successor);
        sleep(POLL_INTERVAL).await;
    }
}

fn report_end(context: &Context, upstream: &str, primary: &PrimaryView, end: &StreamEnd) -> bool {
    if !matches!(end, StreamEnd::NotReady) {
        report_problem(context, format!("cannot stream from {upstream}: {end}"));
    }
    if !matches!(end, StreamEnd::NotReady | StreamEnd::LocalLog(_)) {
        context.topology.upstream.report_failure(upstream);
    }
    upstream == primary.address
        && matches!(
            end,
            StreamEnd::Purged | StreamEnd::Conflict | StreamEnd::DamagedLog(_)
        )
}
