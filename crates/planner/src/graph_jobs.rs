//! Runs the graphs' background jobs beside the plans: delete repair, audits and replacement codes.
//!
//! Every plan issues a few jobs. A rayon pool would spin after each of them, so the threads block on
//! a channel instead.

use crossbeam_channel::{Receiver, Sender, unbounded};
use parking_lot::Mutex;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use vecgraft_graph::{BackgroundJob, Graph};
use vecgraft_state::table::Table;
use vecgraft_threads::roles::GRAPH_JOB;

/// After no thread could be started, plans run the jobs themselves for this long.
const START_BACKOFF: Duration = Duration::from_secs(10);
/// One thread takes this many jobs at once, which is about 1 ms of work.
const GROUP_JOB_COUNT: usize = 8;

/// A queued group keeps nothing alive.
struct JobGroup {
    table: Weak<Table>,
    graph: Weak<Graph>,
    jobs: Vec<BackgroundJob>,
}

pub(crate) struct JobPool(Sender<JobGroup>);

/// Returns the pool, which lasts as long as the process, unless no thread can be started.
pub(crate) fn find_job_pool() -> Option<&'static JobPool> {
    static POOL: Mutex<Result<&JobPool, Option<Instant>>> = Mutex::new(Err(None));
    let mut pool = POOL.lock();
    if pool.is_err_and(|time| time.is_none_or(|time| time.elapsed() >= START_BACKOFF)) {
        let (sender, receiver) = unbounded();
        let threads = (0..GRAPH_JOB.get_thread_count()).map_while(|_| {
            let receiver = receiver.clone();
            GRAPH_JOB.spawn(move || run_job_groups(&receiver)).ok()
        });
        *pool = match threads.count() {
            0 => Err(Some(Instant::now())),
            _ => Ok(Box::leak(Box::new(JobPool(sender)))),
        };
    }
    pool.ok()
}

fn run_job_groups(groups: &Receiver<JobGroup>) {
    for group in groups {
        if let Some((table, graph)) = group.table.upgrade().zip(group.graph.upgrade()) {
            (group.jobs.iter()).for_each(|job| job.run_job(&graph, &*table));
        }
    }
}

/// Starts the jobs that the last plan of `graph` has issued.
pub(crate) fn spawn_jobs(pool: &JobPool, table: &Arc<Table>, graph: &Arc<Graph>) {
    let mut jobs = graph.take_background_jobs().into_iter();
    while jobs.len() > 0 {
        let group = JobGroup {
            table: Arc::downgrade(table),
            graph: Arc::downgrade(graph),
            jobs: jobs.by_ref().take(GROUP_JOB_COUNT).collect(),
        };
        let result = pool.0.send(group);
        assert!(result.is_ok(), "the threads of the pool must not end");
    }
}
