//! Moves the reads of routers and peers off a node whose disk hangs. Its heartbeats would keep them here.

use crate::server::Server;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use vecgraft_disk::ReadStallDetector;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// Far above the time between two reads of a saturated disk. The node then reports this much more as its queue, so that it gets
/// reads only if no other node can answer.
pub(super) const MIN_STALL: Duration = Duration::from_secs(1);

/// Keeps `Forwarding::is_disk_stalled` current. It never returns.
pub async fn watch_disk_stalls(server: Arc<Server>) {
    let (mut detector, forwarding) = (ReadStallDetector::default(), &server.forwarding);
    loop {
        tokio::time::sleep(SAMPLE_INTERVAL).await;
        let is_stalled = detector.measure_stall(Instant::now()) >= MIN_STALL;
        // A log line could block this thread on the same disk.
        forwarding.is_disk_stalled.store(is_stalled, Relaxed);
        if is_stalled && server.has_ready_peer() {
            (forwarding.event_loops.iter()).for_each(|state| state.disk_stalled.notify_waiters());
        }
    }
}
