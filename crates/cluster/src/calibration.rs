//! The thread that measures recall on a node that plans links: the primary, or a rebuilt replica.

use crate::context::Context;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};
use vecgraft_store::{Calibrator, Maintenance};

/// The pause when there is nothing to measure, and the least one after a result, for it to be
/// committed. A longer pause checks for shutdown this often.
const IDLE_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) fn run_calibration(context: Arc<Context>) {
    // The calibrator's samples belong to one store, identified by its generation.
    let mut calibrator: Option<(u64, Calibrator)> = None;
    let mut next_step_time = Instant::now();
    while !context.shutdown.is_cancelled() {
        if let Some(pause) = next_step_time.checked_duration_since(Instant::now()) {
            sleep(pause.min(IDLE_INTERVAL));
            continue;
        }
        let lifecycle = context.local.get_lifecycle();
        let is_primary = context.writes.is_accepting();
        let store = lifecycle.get_complete_store();
        let Some(store) = store.filter(|store| is_primary || !store.holds_shared_graph()) else {
            calibrator = None;
            next_step_time = Instant::now() + IDLE_INTERVAL;
            continue;
        };
        calibrator.take_if(|(generation, _)| *generation != lifecycle.generation);
        let (_, calibrator) =
            calibrator.get_or_insert_with(|| (lifecycle.generation, Calibrator::default()));
        let step = calibrator.run_step(store);
        let mut pause = step.as_ref().map_or(IDLE_INTERVAL, |step| step.pause);
        let (calibration, list_change) =
            step.map_or((None, None), |step| (step.calibration, step.list_change));
        if let Some(change) = list_change.filter(|_| is_primary) {
            context
                .writes
                .push_maintenance(Maintenance::ChangeList(change));
            pause = pause.max(IDLE_INTERVAL);
        }
        if let Some(calibration) = calibration {
            if is_primary {
                let maintenance = Maintenance::Calibration(calibration);
                context.writes.push_maintenance(maintenance);
            } else {
                store.apply_local_calibration(calibration);
            }
            pause = pause.max(IDLE_INTERVAL);
        }
        next_step_time = Instant::now() + pause;
    }
}
