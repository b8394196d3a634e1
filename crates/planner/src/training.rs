//! Trains quantizers on threads of their own, so that no batch waits for it.
//!
//! A training starts only if its memory is free, and its outcome enters a record only if the new
//! codes fit. Until then the graph keeps its old codes, or none.

use crate::memory::MemoryUse;
use hashbrown::HashMap;
use parking_lot::Mutex;
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};
use vecgraft_graph::{Graph, Training, TrainingOutcome};
use vecgraft_model::TableId;
use vecgraft_state::table::{Table, find_table};

/// Each training has a quarter of the cores.
const MAX_RUNNING_COUNT: usize = 4;
/// Bounds the outcomes that wait for memory.
const MAX_JOB_COUNT: usize = 16;
/// A second training starts only if it leaves this many times its memory free.
const CONCURRENT_MARGIN_FACTOR: u64 = 8;
/// A second code table may exceed the memory limit by this share of it, until the first is freed.
const CODE_OVERSHOOT_PERCENT: u64 = 35;
/// After a thread could not be started, the next attempt waits this long.
const START_BACKOFF: Duration = Duration::from_secs(1);

/// The peak bytes of each running training, also of those that an earlier planner has started.
static RUNNING_TRAININGS: Mutex<Vec<u64>> = Mutex::new(Vec::new());

pub(crate) fn get_training_bytes() -> u64 {
    RUNNING_TRAININGS.lock().iter().sum()
}

/// An element of `RUNNING_TRAININGS`.
struct Reservation(u64);

impl Reservation {
    fn new(byte_count: u64) -> Self {
        RUNNING_TRAININGS.lock().push(byte_count);
        Self(byte_count)
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let mut running = RUNNING_TRAININGS.lock();
        let index = running.iter().position(|&bytes| bytes == self.0);
        running.swap_remove(index.expect("the reservation must be listed"));
    }
}

struct Job {
    graph: Weak<Graph>,
    outcome: Arc<OnceLock<TrainingOutcome>>,
    /// Whether the next record may hold the outcome.
    is_admitted: bool,
}

#[derive(Default)]
pub(crate) struct Trainer {
    /// If false, a plan runs the training itself, which makes records reproducible.
    pub is_enabled: bool,
    jobs: HashMap<TableId, Job>,
    /// Tables take turns, from this index on.
    next_table_index: usize,
    last_failure_time: Option<Instant>,
}

impl Trainer {
    /// Starts the trainings that are due and fit, and forgets those that a record has used or
    /// outdated.
    pub fn update_jobs(&mut self, tables: &[Arc<Table>], measure_memory: impl Fn() -> MemoryUse) {
        self.jobs
            .retain(|table_id, job| job.is_current(tables, *table_id));
        let mut admitted_bytes = 0;
        for job in self.jobs.values_mut() {
            let code_bytes = (job.count_code_bytes())
                .filter(|&bytes| has_code_capacity(bytes, admitted_bytes, &measure_memory));
            admitted_bytes += code_bytes.unwrap_or(0);
            job.is_admitted = code_bytes.is_some();
        }
        while let Some((table_index, graph)) = self.find_next_training(tables, &measure_memory) {
            self.next_table_index = table_index + 1;
            let table = &tables[table_index];
            match start_job(table.clone(), graph) {
                Some(job) => _ = self.jobs.insert(table.id, job),
                None => self.last_failure_time = Some(Instant::now()),
            }
        }
    }

    pub fn is_idle(&self) -> bool {
        self.jobs.is_empty()
    }

    /// Returns whether `update_jobs` would start, admit or forget a training.
    pub fn has_pending_work(
        &self,
        tables: &[Arc<Table>],
        measure_memory: impl Fn() -> MemoryUse,
    ) -> bool {
        self.jobs.iter().any(|(table_id, job)| {
            !job.is_current(tables, *table_id)
                || (job.count_code_bytes())
                    .is_some_and(|bytes| has_code_capacity(bytes, 0, &measure_memory))
        }) || self.find_next_training(tables, &measure_memory).is_some()
    }

    fn find_next_training(
        &self,
        tables: &[Arc<Table>],
        measure_memory: impl Fn() -> MemoryUse,
    ) -> Option<(usize, Arc<Graph>)> {
        let running_count = RUNNING_TRAININGS.lock().len();
        if !self.is_enabled
            || running_count >= MAX_RUNNING_COUNT
            || self.jobs.len() >= MAX_JOB_COUNT
            || (self.last_failure_time).is_some_and(|time| time.elapsed() < START_BACKOFF)
        {
            return None;
        }
        let margin_factor = 1 + CONCURRENT_MARGIN_FACTOR * u64::from(running_count > 0);
        let mut free_bytes = None;
        (0..tables.len()).find_map(|offset| {
            let table_index = (self.next_table_index + offset) % tables.len();
            let graph = load_due_graph(&tables[table_index])?;
            (!self.jobs.contains_key(&tables[table_index].id)
                && margin_factor * graph.estimate_training_bytes()
                    <= *free_bytes.get_or_insert_with(|| measure_memory().free_bytes))
            .then_some((table_index, graph))
        })
    }

    pub fn get_training(&self, table_id: TableId) -> Training<'_> {
        let job = self.jobs.get(&table_id).filter(|job| job.is_admitted);
        match job.and_then(|job| job.outcome.get()) {
            Some(outcome) => Training::Finished(outcome),
            None if self.is_enabled => Training::Deferred,
            None => Training::Inline,
        }
    }
}

impl Job {
    fn is_current(&self, tables: &[Arc<Table>], table_id: TableId) -> bool {
        (find_table(tables, table_id).and_then(|table| load_due_graph(table)))
            .is_some_and(|graph| self.graph.as_ptr() == Arc::as_ptr(&graph))
    }

    /// Returns the size of the code table that the outcome adds, or `None` while the training runs.
    fn count_code_bytes(&self) -> Option<u64> {
        let graph = self.graph.upgrade()?;
        let slot_bytes = self.outcome.get()?.get_slot_bytes(&graph);
        Some(u64::from(graph.get_counts().slot_count) * slot_bytes as u64)
    }
}

fn load_due_graph(table: &Table) -> Option<Arc<Graph>> {
    let graph = table.graph.load();
    graph.as_ref().filter(|due| due.is_training_due()).cloned()
}

fn has_code_capacity(
    code_bytes: u64,
    admitted_bytes: u64,
    measure_memory: impl Fn() -> MemoryUse,
) -> bool {
    code_bytes == 0 || {
        let (memory, added_bytes) = (measure_memory(), code_bytes + admitted_bytes);
        // A table that is being filled counts in `used_bytes` before it is resident.
        let excess_bytes = (memory.used_bytes + added_bytes).saturating_sub(memory.limit_bytes);
        excess_bytes <= memory.limit_bytes / 100 * CODE_OVERSHOOT_PERCENT
            && excess_bytes.max(added_bytes) <= memory.free_bytes
    }
}

/// Returns `None` if no thread can be started.
fn start_job(table: Arc<Table>, graph: Arc<Graph>) -> Option<Job> {
    let pool = vecgraft_threads::roles::TRAINING.create_pool().ok()?;
    let job = Job {
        graph: Arc::downgrade(&graph),
        outcome: Arc::default(),
        is_admitted: false,
    };
    let (outcome, reservation) = (
        job.outcome.clone(),
        Reservation::new(graph.estimate_training_bytes()),
    );
    // A dropped pool ends its threads after this task.
    pool.spawn(move || {
        _ = outcome.set(graph.run_training(&*table));
        drop(reservation);
    });
    Some(job)
}
