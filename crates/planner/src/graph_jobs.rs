//! Runs the graphs' background jobs beside the plans: delete repair, audits and replacement codes.

use parking_lot::Mutex;
use rayon::ThreadPool;
use std::sync::Arc;
use std::time::{Duration, Instant};
use vecgraft_graph::Graph;
use vecgraft_state::table::Table;
use vecgraft_threads::roles::GRAPH_JOB;

/// After the threads could not be started, plans run the jobs themselves for this long.
const START_BACKOFF: Duration = Duration::from_secs(10);

/// Returns the pool, which lasts as long as the process, unless its threads cannot be started.
pub(crate) fn find_job_pool() -> Option<&'static ThreadPool> {
    static POOL: Mutex<Result<&ThreadPool, Option<Instant>>> = Mutex::new(Err(None));
    let mut pool = POOL.lock();
    if pool.is_err_and(|time| time.is_none_or(|time| time.elapsed() >= START_BACKOFF)) {
        let result = GRAPH_JOB.create_pool().map_err(|_| Some(Instant::now()));
        *pool = result.map(|pool| &*Box::leak(Box::new(pool)));
    }
    pool.ok()
}

/// Starts the jobs that the last plan of `graph` has issued. A queued job keeps nothing alive.
pub(crate) fn spawn_jobs(pool: &ThreadPool, table: &Arc<Table>, graph: &Arc<Graph>) {
    let jobs = graph.take_background_jobs();
    if jobs.is_empty() {
        return;
    }
    let (table, graph) = (Arc::downgrade(table), Arc::downgrade(graph));
    // The caller wakes one thread, and that one wakes the others.
    pool.spawn_fifo(move || {
        for job in jobs {
            let (table, graph) = (table.clone(), graph.clone());
            rayon::spawn_fifo(move || {
                if let Some((table, graph)) = table.upgrade().zip(graph.upgrade()) {
                    job.run_job(&graph, &*table);
                }
            });
        }
    });
}
