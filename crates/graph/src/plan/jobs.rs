//! Background work in jobs of about 100 µs: sweeping rows, auditing nodes and encoding slots.
//!
//! A plan issues jobs, any thread runs them on the applied graph, and a later plan takes their
//! outputs in order. A plan that does not defer its jobs runs them itself.
//!
//! Invariant: an output is only a proposal, and the plan that takes it checks what may have changed.

use super::audit_queue::{AuditState, Audits};
use super::batch::GraphBatch;
use super::recoding::Recoding;
use super::repair::RepairTask;
use super::{Deadline, PlanRequest};
use crate::{Graph, VectorSource};
use rayon::prelude::*;
use std::collections::VecDeque;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError, Weak};

/// A queue holds at most this many deferred jobs.
const MAX_JOB_COUNT: usize = 8192;
/// Exceeds the number of deltas that can be pending.
const MAX_PLANNED_DIGEST_COUNT: usize = 1024;

pub trait Task: Send + Sync + 'static {
    type Output: Send + Sync;

    /// Must not use rayon, because a worker may be waiting for its output.
    fn run_task(&self, batch: &GraphBatch<'_>) -> Self::Output;
}

pub struct Job<Kind: Task> {
    pub task: Kind,
    output: OnceLock<Kind::Output>,
}

impl<Kind: Task> Job<Kind> {
    pub fn get_output(&self) -> &Kind::Output {
        self.output.get().expect("a taken job must have run")
    }
}

trait Runnable: Send + Sync {
    /// Returns once the job has run, on this thread or another.
    fn run_once(&self, batch: &GraphBatch<'_>);
}

impl<Kind: Task> Runnable for Job<Kind> {
    fn run_once(&self, batch: &GraphBatch<'_>) {
        self.output.get_or_init(|| self.task.run_task(batch));
    }
}

/// Work that a later plan would otherwise do itself.
pub struct BackgroundJob(Weak<dyn Runnable>);

impl BackgroundJob {
    /// Like a search, it may run at any time. `graph` is the one that returned this job.
    pub fn run_job(&self, graph: &Graph, vectors: &dyn VectorSource) {
        if let Some(job) = self.0.upgrade() {
            let base = graph.read_applied();
            let batch = GraphBatch::new(&base, PlanRequest::default(), vectors);
            job.run_once(&batch.expect("an empty request must be valid"));
        }
    }
}

/// How far one plan advances a [`JobQueue`].
pub struct Pace {
    /// The jobs that the batch pays for.
    pub job_count: f32,
    /// The most outputs that the plan takes.
    pub max_taken_count: usize,
    /// If set, the plan runs one job, and further ones of `job_count` until this time.
    pub deadline: Option<Deadline>,
}

pub struct JobQueue<Kind: Task> {
    jobs: VecDeque<Arc<Job<Kind>>>,
    /// The number of oldest jobs that `dispatch_jobs` has returned.
    dispatched_count: usize,
    /// The jobs that were paid for and not issued. It is above -1.
    due_count: f32,
}

impl<Kind: Task> Default for JobQueue<Kind> {
    fn default() -> Self {
        Self {
            jobs: VecDeque::new(),
            dispatched_count: 0,
            due_count: 0.0,
        }
    }
}

impl<Kind: Task> JobQueue<Kind> {
    pub fn get_last_task(&self) -> Option<&Kind> {
        self.jobs.back().map(|job| &job.task)
    }

    /// Issues the due jobs of `create_task`, and removes and returns the oldest that have run.
    pub fn advance_jobs(
        &mut self,
        batch: &GraphBatch<'_>,
        pace: Pace,
        mut create_task: impl FnMut() -> Option<Kind>,
    ) -> Vec<Arc<Job<Kind>>> {
        self.due_count = match batch.is_idle() {
            true => (self.due_count).max(pace.job_count - self.jobs.len() as f32),
            false => self.due_count + pace.job_count,
        };
        while self.due_count > 0.0 && (self.jobs.len() < MAX_JOB_COUNT || !batch.defers_jobs) {
            let Some(task) = create_task() else {
                self.due_count = 0.0;
                break;
            };
            let output = OnceLock::new();
            self.jobs.push_back(Arc::new(Job { task, output }));
            self.due_count -= 1.0;
        }
        if let Some(deadline) = pace.deadline {
            let job_count = (pace.job_count.ceil() as usize).min(pace.max_taken_count);
            self.run_jobs(batch, job_count.min(self.jobs.len()), deadline);
        }
        let jobs = self.jobs.iter().take(pace.max_taken_count);
        let taken_count = jobs.take_while(|job| job.output.get().is_some()).count();
        self.dispatched_count = self.dispatched_count.saturating_sub(taken_count);
        self.jobs.drain(..taken_count).collect()
    }

    /// The threads take jobs in order, so those that have run at `deadline` are a prefix.
    fn run_jobs(&self, batch: &GraphBatch<'_>, job_count: usize, deadline: Deadline) {
        let next_index = AtomicUsize::new(0);
        let take_index = || {
            let index = next_index.fetch_add(1, Ordering::Relaxed);
            (index < job_count && (index == 0 || !deadline.is_expired())).then_some(index)
        };
        // Waking another thread takes as long as a few jobs.
        let thread_count = job_count.div_ceil(4).min(rayon::current_num_threads());
        (0..thread_count).into_par_iter().for_each(|_| {
            std::iter::from_fn(take_index).for_each(|index| self.jobs[index].run_once(batch));
        });
    }

    fn dispatch_jobs(&mut self, output: &mut Vec<BackgroundJob>) {
        let jobs = self.jobs.range(self.dispatched_count..);
        output.extend(jobs.map(|job| BackgroundJob(Arc::downgrade(job) as _)));
        self.dispatched_count = self.jobs.len();
    }
}

#[derive(Default)]
pub(super) struct Queues {
    /// The digests before and after the last plan, which may have been discarded.
    pub digests: [u64; 2],
    pub repairs: JobQueue<RepairTask>,
    /// Whether the applied graph has the expiring nodes of `repairs`.
    pub is_sweep_applied: bool,
    pub audits: Audits,
    pub recoding: Recoding,
}

#[derive(Default)]
pub(super) struct PlannerStatus {
    pub audit_state: AuditState,
    /// The digests after the deltas that this node has planned and not applied.
    planned_digests: VecDeque<u64>,
}

/// The background work of the node that plans. It is not replicated.
#[derive(Default)]
pub struct BackgroundWork {
    /// Held throughout a plan.
    queues: Mutex<Queues>,
    /// Held briefly, so that `apply` never waits for a plan.
    status: Mutex<PlannerStatus>,
}

impl BackgroundWork {
    pub(super) fn lock_status(&self) -> MutexGuard<'_, PlannerStatus> {
        self.status.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn lock_queues(&self) -> MutexGuard<'_, Queues> {
        self.queues.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns the queues for a plan on the graph with `digest`, without jobs for another graph.
    pub(super) fn begin_plan(&self, digest: u64) -> MutexGuard<'_, Queues> {
        let (mut queues, mut status) = (self.lock_queues(), self.lock_status());
        if status.audit_state == AuditState::Following || !queues.digests.contains(&digest) {
            (*queues, status.audit_state) = (Queues::default(), AuditState::Active);
        } else if queues.digests[1] != digest {
            (queues.repairs, queues.recoding) = Default::default();
        }
        // Until it ends, the plan counts as discarded.
        queues.digests = [digest, !digest];
        queues
    }

    pub(super) fn add_planned_digest(&self, queues: &mut Queues, digest: u64) {
        let mut status = self.lock_status();
        (queues.digests[1], status.audit_state) = (digest, AuditState::Active);
        if status.planned_digests.len() == MAX_PLANNED_DIGEST_COUNT {
            status.planned_digests.pop_front();
        }
        status.planned_digests.push_back(digest);
    }
}

impl Graph {
    /// Returns the jobs that the plans since the last call have issued and not run.
    pub fn take_background_jobs(&self) -> Vec<BackgroundJob> {
        let (mut queues, mut jobs) = (self.background_work.lock_queues(), Vec::new());
        if queues.is_sweep_applied {
            queues.repairs.dispatch_jobs(&mut jobs);
        }
        queues.recoding.jobs.dispatch_jobs(&mut jobs);
        queues.audits.jobs.dispatch_jobs(&mut jobs);
        jobs
    }

    /// Empties the queues if the applied delta, which results in `digest`, is another node's.
    pub(crate) fn discard_outdated_jobs(&self, digest: u64) {
        let mut status = self.background_work.lock_status();
        match (status.planned_digests.iter()).position(|&planned| planned == digest) {
            Some(index) => drop(status.planned_digests.drain(..=index)),
            None => {
                *status = PlannerStatus::default();
                if let Ok(mut queues) = self.background_work.queues.try_lock() {
                    *queues = Queues::default();
                }
            }
        }
    }
}
