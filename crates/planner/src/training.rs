//! Trains quantizers on threads of their own, so that no batch waits for it.

use hashbrown::HashMap;
use std::sync::{Arc, OnceLock, Weak};
use vecgraft_graph::{Graph, Training, TrainingOutcome};
use vecgraft_model::TableId;
use vecgraft_state::table::Table;

struct Job {
    graph: Weak<Graph>,
    outcome: Arc<OnceLock<TrainingOutcome>>,
}

#[derive(Default)]
pub(crate) struct Trainer {
    /// If false, a plan runs the training itself, which makes records reproducible.
    pub is_enabled: bool,
    jobs: HashMap<TableId, Job>,
}

impl Trainer {
    /// Starts the trainings that are due, and forgets those that a record has used or outdated.
    pub fn update_jobs(&mut self, tables: &[Arc<Table>]) {
        let mut old_jobs = std::mem::take(&mut self.jobs);
        for table in tables.iter().filter(|_| self.is_enabled) {
            if let Some(graph) = table
                .graph
                .load_full()
                .filter(|graph| graph.is_training_due())
                && let Some(job) = (old_jobs.remove(&table.id))
                    .filter(|job| job.graph.as_ptr() == Arc::as_ptr(&graph))
                    .or_else(|| start_job(table.clone(), graph))
            {
                self.jobs.insert(table.id, job);
            }
        }
    }

    pub fn get_training(&self, table_id: TableId) -> Training<'_> {
        match self.jobs.get(&table_id) {
            Some(job) => job
                .outcome
                .get()
                .map_or(Training::Deferred, Training::Finished),
            None => Training::Inline,
        }
    }
}

/// Returns `None` if no thread can be started.
fn start_job(table: Arc<Table>, graph: Arc<Graph>) -> Option<Job> {
    let pool = vecgraft_threads::roles::TRAINING.create_pool().ok()?;
    let job = Job {
        graph: Arc::downgrade(&graph),
        outcome: Arc::default(),
    };
    let outcome = job.outcome.clone();
    // A dropped pool ends its threads after this task.
    pool.spawn(move || _ = outcome.set(graph.run_training(&*table)));
    Some(job)
}
