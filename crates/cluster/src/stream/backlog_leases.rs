//! Keeps the entries that lagging nodes have yet to receive on every voter.
//!
//! The lease of a stream ends with its connection, and its sender can fail. A node would then need
//! another snapshot after each failover, if its backlog exceeds the retention.

use crate::context::Context;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;
use vecgraft_consensus::Role;
use vecgraft_log::Lease;

const RENEWAL_INTERVAL: Duration = Duration::from_millis(250);
/// A lease lasts for this many renewals, or 30 s with a primary: a node that has lost its stream is
/// not reported until it has a new one.
const LEASE_RENEWAL_COUNT: usize = 120;
/// The lease on the log of a restarted node lasts for 3 s, in which the lagging nodes reconnect.
const STARTUP_RENEWAL_COUNT: usize = 12;

/// Call it before the log can be purged.
pub(crate) fn retain_backlogs(context: Arc<Context>) -> impl Future<Output = ()> {
    let bounds = context.log.get_bounds();
    let startup_lease =
        (context.log.acquire_lease(bounds.first_index)).filter(|_| bounds.last_index > 0);
    let mut leases = VecDeque::<Option<Lease>>::new();
    leases.resize_with(LEASE_RENEWAL_COUNT, || None);
    leases[STARTUP_RENEWAL_COUNT] = startup_lease;
    async move {
        let (log, topology) = (&context.log, &context.topology);
        loop {
            sleep(RENEWAL_INTERVAL).await;
            let index = match context.get_role() {
                Role::Leader { .. } if context.local.get_lifecycle().is_verified() => {
                    topology.find_backlog_index()
                }
                Role::ReadReplica => None,
                _ if topology.get_primary().is_some() => *topology.reported_backlog_index.lock(),
                _ => continue,
            };
            let acquire_lease = |index| log.acquire_lease(log.get_bounds().first_index.max(index));
            leases.push_back(index.and_then(acquire_lease));
            leases.pop_front();
        }
    }
}
