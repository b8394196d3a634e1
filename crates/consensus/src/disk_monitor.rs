//! Decides whether the leader's disk holds writes back that the other voters could commit.
//!
//! A write needs the leader's fsync and any majority. So another leader helps only if the other
//! voters make a write quorum by themselves, and that quorum is what the leader compares itself to.

use crate::context::Context;
use crate::disk_health::DiskFault;
use crate::membership::is_write_quorum;
use crate::message::Readiness;
use crate::raft_network::Report;
use crate::session::{Session, TICK_INTERVAL};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};
use vecgraft_model::LogIndex;

/// The disk is at fault once it has held writes back for this much longer than it has not. Single
/// fsyncs of a second occur on healthy disks.
const FAULT_THRESHOLD: Duration = Duration::from_millis(1500);
/// An fsync that ends less than this after those of the other voters holds nothing back.
const MIN_SYNC_DELAY: Duration = Duration::from_millis(10);

/// Samples the disk at each tick, and keeps `VolatileState::disk` current.
pub async fn watch_disk(context: Arc<Context>, session: Arc<Session>) {
    let mut score = Duration::ZERO;
    let mut previous = context.log.get_bounds();
    let mut sync_time = Instant::now();
    loop {
        let is_space_low = context.log.is_space_low();
        let bounds = context.log.get_bounds();
        let is_idle = previous.synced_index == bounds.last_index;
        if is_idle || previous.synced_index != bounds.synced_index {
            sync_time = Instant::now();
        }
        previous = bounds;
        let has_capacity = |report: Report| !report.health.is_space_low;
        let is_full =
            is_space_low && !context.log.has_space() && has_other_quorum(&session, has_capacity);
        let next_tick = sleep(TICK_INTERVAL);
        // A pause of this process is one sample like any other.
        if !session.raft.is_leader() {
            score = Duration::ZERO;
        } else if is_full || is_sync_late(&context, &session, bounds.synced_index).await {
            score = (score + TICK_INTERVAL).min(FAULT_THRESHOLD);
        } else if !is_idle {
            score = score.saturating_sub(TICK_INTERVAL);
        }
        let fault = match (is_full, sync_time.elapsed() >= FAULT_THRESHOLD) {
            _ if score < FAULT_THRESHOLD => None,
            (true, _) => Some(DiskFault::Full),
            (false, true) => Some(DiskFault::Frozen),
            (false, false) => (!is_idle).then_some(DiskFault::Slow),
        };
        {
            let disk = &mut context.volatile.lock().disk;
            (disk.fault, disk.is_space_low) = (fault, is_space_low);
        }
        next_tick.await;
    }
}

fn has_other_quorum(session: &Session, is_counted: impl Fn(Report) -> bool) -> bool {
    is_write_quorum(session.get_membership().membership(), |id| {
        let report = session.get_report(id).filter(|_| id != session.id);
        report.is_some_and(|r| r.health.readiness == Readiness::CaughtUp && is_counted(r))
    })
}

/// True if the other voters have fsynced the entry after `synced_index`, and this one does not soon.
async fn is_sync_late(context: &Context, session: &Session, synced_index: LogIndex) -> bool {
    if !has_other_quorum(session, |report| report.synced_index > synced_index) {
        return false;
    }
    sleep(MIN_SYNC_DELAY).await;
    context.log.get_bounds().synced_index == synced_index
}
