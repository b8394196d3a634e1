//! Prepares delete repair and audits on a pool of their own, beside the batches that follow.
//!
//! They are a quarter of a write's work. A short batch does not wait for them: it is planned without
//! a step of repair, and a later step is longer.

use std::sync::mpsc::{Receiver, TryRecvError, channel};
use vecgraft_store::{Planner, RepairSteps, TableRepairs};
use vecgraft_threads::roles::WORKER;

/// Batches that may overtake one job. Later ones wait, so that repair keeps pace on busy cores.
const MAX_OVERTAKING_BATCH_COUNT: usize = 4;

pub(super) struct RepairJob {
    pool: rayon::ThreadPool,
    /// Set while a job runs.
    result: Option<Receiver<TableRepairs>>,
    overtaking_batch_count: usize,
}

impl RepairJob {
    pub fn new() -> Self {
        Self {
            pool: (WORKER.create_pool()).expect("cannot start the workers of delete repair"),
            result: None,
            overtaking_batch_count: 0,
        }
    }

    pub fn start_steps(&mut self, steps: RepairSteps) {
        if !steps.is_empty() {
            let (sender, receiver) = channel();
            (self.result, self.overtaking_batch_count) = (Some(receiver), 0);
            // The leadership may have ended.
            (self.pool).spawn(move || _ = sender.send(steps.prepare_repairs()));
        }
    }

    /// Gives `planner` the job's result, or tells it that the job is still running.
    pub fn deliver_repairs(&mut self, planner: &mut Planner, may_overtake: bool) {
        if let Some(receiver) = &self.result {
            let result =
                match may_overtake && self.overtaking_batch_count < MAX_OVERTAKING_BATCH_COUNT {
                    true => receiver.try_recv(),
                    false => receiver.recv().map_err(TryRecvError::from),
                };
            match result {
                Ok(repairs) => (planner.repairs, self.result) = (repairs, None),
                Err(_) => self.overtaking_batch_count += 1,
            }
        }
        planner.is_repair_running = self.result.is_some();
    }
}
