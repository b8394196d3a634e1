//! Moves the reads of routers and peers off a node whose disk hangs or is slow. Its heartbeats would keep them here.

use crate::server::Server;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use tokio::sync::{Notify, futures::Notified};
use vecgraft_disk::ReadStallDetector;
use vecgraft_model::NodeStatus;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// Far above the time between two reads of a saturated disk. The node then reports this much more as its queue, so that it gets
/// reads only if no other node can answer.
pub(super) const MIN_STALL: Duration = Duration::from_secs(1);

/// A batch that another node has had returns only after this stall. Each restart adds prefetches to a disk's queue,
/// so two saturated disks would keep each other stalled.
const MIN_REROUTED_STALL: Duration = Duration::from_secs(10);
/// Exceeds the `routing_wait` of a first attempt.
const MIN_REROUTING_WAIT: Duration = Duration::from_millis(10);

/// Returns the batches of one event loop to their senders.
#[derive(Default)]
pub(super) struct StallSignals {
    first_attempts: Notify,
    rerouted_attempts: Notify,
}

impl StallSignals {
    pub fn wait_for_stall(&self, routing_wait: Duration) -> Notified<'_> {
        match routing_wait < MIN_REROUTING_WAIT {
            true => self.first_attempts.notified(),
            false => self.rerouted_attempts.notified(),
        }
    }

    fn report_stall(&self, stall: Duration) {
        self.first_attempts.notify_waiters();
        if stall >= MIN_REROUTED_STALL {
            self.rerouted_attempts.notify_waiters();
        }
    }
}

/// Returns whether a disk that still advances gives up its reads, of which the oldest has `oldest_age`.
/// Another disk can be as slow, and the restarts would then take 40% of the capacity of both.
fn should_leave_slow_disk(
    oldest_age: Duration,
    list_nodes: impl FnOnce() -> Vec<NodeStatus>,
) -> bool {
    oldest_age >= MIN_STALL
        && (list_nodes().iter())
            .any(|node| node.is_ready && node.has_all_vectors() && !node.stores_vectors_on_disk)
}

/// Keeps `Forwarding::is_disk_stalled` current. It never returns.
pub async fn watch_disk_stalls(server: Arc<Server>) {
    let (mut detector, forwarding) = (ReadStallDetector::default(), &server.forwarding);
    loop {
        tokio::time::sleep(SAMPLE_INTERVAL).await;
        let now = Instant::now();
        let stall = detector.measure_stall(now);
        let is_stalled = stall >= MIN_STALL;
        // A log line could block this thread on the same disk.
        forwarding.is_disk_stalled.store(is_stalled, Relaxed);
        if (is_stalled && server.has_ready_peer())
            || should_leave_slow_disk(detector.get_oldest_age(now), || server.node.list_nodes())
        {
            (forwarding.event_loops.iter())
                .for_each(|state| state.stall_signals.report_stall(stall));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::FutureExt;

    #[test]
    fn return_a_rerouted_batch_only_after_a_long_stall() {
        let signals = StallSignals::default();
        for (stall, expected) in [
            (MIN_STALL, [true, false]),
            (MIN_REROUTED_STALL, [true, true]),
        ] {
            let waits = [Duration::ZERO, MIN_STALL].map(|wait| signals.wait_for_stall(wait));
            signals.report_stall(stall);
            assert_eq!(waits.map(|wait| wait.now_or_never().is_some()), expected);
        }
    }

    #[test]
    fn leave_a_slow_disk_only_for_a_ready_node_with_all_vectors_in_memory() {
        let create_node = |is_ready, local_vector_percent, stores_vectors_on_disk| NodeStatus {
            is_ready,
            local_vector_percent,
            stores_vectors_on_disk,
            ..NodeStatus::default()
        };
        for (oldest_age, peer, expected) in [
            (MIN_STALL, create_node(true, 100, false), true),
            (MIN_STALL / 2, create_node(true, 100, false), false),
            (MIN_STALL, create_node(false, 100, false), false),
            (MIN_STALL, create_node(true, 99, false), false),
            (MIN_STALL, create_node(true, 100, true), false),
        ] {
            let list_nodes = || vec![create_node(true, 100, true), peer.clone()];
            let actual = should_leave_slow_disk(oldest_age, list_nodes);
            assert_eq!(actual, expected, "{oldest_age:?} beside {peer:?}");
        }
    }
}
