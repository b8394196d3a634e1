//! Runs the graphs' background jobs beside the plans: delete repair, audits and replacement codes.
//!
//! No write waits for a job, but it would wait for a core if the jobs of a large batch took all at once. So
//! the jobs get one thread, and further ones in proportion to the time that the oldest has waited.

use parking_lot::{Condvar, Mutex, MutexGuard};
use std::collections::VecDeque;
use std::sync::{Arc, LazyLock, Weak};
use std::time::{Duration, Instant};
use vecgraft_graph::{BackgroundJob, Graph};
use vecgraft_state::table::Table;
use vecgraft_threads::BusyCore;
use vecgraft_threads::roles::GRAPH_JOB;

/// After no thread could be started, plans run the jobs themselves for this long.
const START_BACKOFF: Duration = Duration::from_secs(10);
/// One thread takes this many jobs at once, which is about 1 ms of work.
const GROUP_JOB_COUNT: usize = 8;
/// All threads run once the oldest group has waited this long.
const MAX_GROUP_DELAY: Duration = Duration::from_millis(200);

/// A queued group keeps nothing alive.
struct JobGroup {
    table: Weak<Table>,
    graph: Weak<Graph>,
    jobs: Vec<BackgroundJob>,
    creation_time: Instant,
}

#[derive(Default)]
struct JobQueue {
    groups: VecDeque<JobGroup>,
    running_count: u32,
    /// The threads that wait for the start time of the oldest group.
    timer_count: u32,
}

#[derive(Default)]
pub(crate) struct JobPool {
    queue: Mutex<JobQueue>,
    group_added: Condvar,
}

/// Returns the pool, which lasts as long as the process, unless no thread can be started.
pub(crate) fn find_job_pool() -> Option<&'static JobPool> {
    static POOL: LazyLock<JobPool> = LazyLock::new(JobPool::default);
    static START_RESULT: Mutex<Result<(), Option<Instant>>> = Mutex::new(Err(None));
    let mut result = START_RESULT.lock();
    if result.is_err_and(|time| time.is_none_or(|time| time.elapsed() >= START_BACKOFF)) {
        let thread_count = GRAPH_JOB.get_thread_count() as u32;
        let run_thread = move || POOL.run_groups(MAX_GROUP_DELAY / thread_count);
        let threads = (0..thread_count).map_while(|_| GRAPH_JOB.spawn(run_thread).ok());
        *result = match threads.count() {
            0 => Err(Some(Instant::now())),
            _ => Ok(()),
        };
    }
    result.ok().map(|()| &*POOL)
}

impl JobPool {
    /// A group starts once it has waited `delay_per_thread` for each group that is running.
    fn run_groups(&self, delay_per_thread: Duration) {
        let mut queue = self.queue.lock();
        loop {
            let start_time = (queue.groups.front())
                .map(|group| group.creation_time + delay_per_thread * queue.running_count);
            let is_due = start_time.is_some_and(|time| time <= Instant::now());
            if let Some(group) = queue.groups.pop_front_if(|_| is_due) {
                queue.running_count += 1;
                self.notify_thread(&queue);
                MutexGuard::unlocked(&mut queue, || group.run_jobs());
                queue.running_count -= 1;
            } else if let Some(start_time) = start_time.filter(|_| queue.timer_count == 0) {
                queue.timer_count += 1;
                self.group_added.wait_until(&mut queue, start_time);
                queue.timer_count -= 1;
            } else {
                self.group_added.wait(&mut queue);
            }
        }
    }

    /// Makes one thread start the oldest group, or wait for its start time.
    fn notify_thread(&self, queue: &JobQueue) {
        if !queue.groups.is_empty() && (queue.running_count == 0 || queue.timer_count == 0) {
            self.group_added.notify_one();
        }
    }

    /// Queues the jobs that the last plan of `graph` has issued.
    pub fn spawn_jobs(&self, table: &Arc<Table>, graph: &Arc<Graph>) {
        let mut jobs = graph.take_background_jobs().into_iter();
        let (mut queue, creation_time) = (self.queue.lock(), Instant::now());
        while jobs.len() > 0 {
            queue.groups.push_back(JobGroup {
                table: Arc::downgrade(table),
                graph: Arc::downgrade(graph),
                jobs: jobs.by_ref().take(GROUP_JOB_COUNT).collect(),
                creation_time,
            });
        }
        self.notify_thread(&queue);
    }
}

impl JobGroup {
    fn run_jobs(self) {
        if let Some((table, graph)) = self.table.upgrade().zip(self.graph.upgrade()) {
            let _core = BusyCore::count_for_writes();
            (self.jobs.iter()).for_each(|job| job.run_job(&graph, &*table));
        }
    }
}
