//! Runs the tasks of all simulated processes on one thread, in an order drawn from the seed.
//!
//! Invariant: the next task is drawn from the sorted set of ready tasks, so the order in which
//! tokio's channels and timers call wakers, which is not seeded, has no effect.

use crate::raft_clock::Clock;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use futures_util::task::AtomicWaker;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::time::Instant;

const MAX_POLL_COUNT_PER_INSTANT: u32 = 1_000_000;

pub type ProcessId = u64;
type TaskId = u64;

/// The process of the test itself.
pub const ROOT_PROCESS: ProcessId = 0;

thread_local! {
    static SCHEDULER: RefCell<Option<Scheduler>> = const { RefCell::new(None) };
}

struct Scheduler {
    rng: SmallRng,
    started_at: Instant,
    next_id: u64,
    current_process: ProcessId,
    /// A task is absent while it is being polled.
    tasks: BTreeMap<TaskId, SimulatedTask>,
    /// The tasks that were woken while their process was paused.
    paused_processes: BTreeMap<ProcessId, Vec<TaskId>>,
    ready: Arc<ReadySet>,
    clocks: BTreeMap<ProcessId, Option<Clock>>,
}

struct SimulatedTask {
    process: ProcessId,
    future: BoxFuture<'static, ()>,
    waker: Waker,
}

#[derive(Default)]
struct ReadySet {
    task_ids: Mutex<BTreeSet<TaskId>>,
    scheduler_waker: AtomicWaker,
}

struct TaskWaker(TaskId, Arc<ReadySet>);

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        self.1.task_ids.lock().insert(self.0);
        self.1.scheduler_waker.wake();
    }
}

fn with_scheduler<T>(access: impl FnOnce(&mut Scheduler) -> T) -> T {
    SCHEDULER
        .with_borrow_mut(|scheduler| access(scheduler.as_mut().expect("no simulation is running")))
}

pub fn is_running() -> bool {
    SCHEDULER.with_borrow(Option::is_some)
}

pub fn with_rng<T>(draw: impl FnOnce(&mut SmallRng) -> T) -> T {
    with_scheduler(|scheduler| draw(&mut scheduler.rng))
}

pub fn with_clock<T>(access: impl FnOnce(&mut Option<Clock>) -> T) -> T {
    let process = get_current_process();
    let mut clock = with_scheduler(|scheduler| *scheduler.clocks.entry(process).or_default());
    let result = access(&mut clock);
    with_scheduler(|scheduler| scheduler.clocks.insert(process, clock));
    result
}

pub fn draw_bool(probability: f64) -> bool {
    with_rng(|rng| rng.random_bool(probability))
}

pub fn draw_number(range: Range<usize>) -> usize {
    with_rng(|rng| rng.random_range(range))
}

pub fn draw_duration(range_ms: Range<usize>) -> Duration {
    Duration::from_millis(draw_number(range_ms) as u64)
}

pub fn get_elapsed() -> Duration {
    with_scheduler(|scheduler| scheduler.started_at.elapsed())
}

pub fn get_current_process() -> ProcessId {
    with_scheduler(|scheduler| scheduler.current_process)
}

pub fn create_id() -> u64 {
    with_scheduler(|scheduler| {
        scheduler.next_id += 1;
        scheduler.next_id
    })
}

pub fn spawn_in(process: ProcessId, future: impl Future<Output = ()> + Send + 'static) {
    let task_id = create_id();
    with_scheduler(|scheduler| {
        let waker = Waker::from(Arc::new(TaskWaker(task_id, scheduler.ready.clone())));
        waker.wake_by_ref();
        scheduler.tasks.insert(
            task_id,
            SimulatedTask {
                process,
                future: future.boxed(),
                waker,
            },
        );
    });
}

/// Runs `future` in `process`. Resolves to `None` if the process is killed first.
pub async fn run_in<T: Send + 'static>(
    process: ProcessId,
    future: impl Future<Output = T> + Send + 'static,
) -> Option<T> {
    let (sender, receiver) = oneshot::channel();
    spawn_in(process, async { drop(sender.send(future.await)) });
    receiver.await.ok()
}

pub fn kill_process(process: ProcessId) {
    let tasks: Vec<_> = with_scheduler(|scheduler| {
        scheduler
            .tasks
            .extract_if(.., |_, task| task.process == process)
            .collect()
    });
    drop(tasks);
}

pub fn is_paused(process: ProcessId) -> bool {
    with_scheduler(|scheduler| scheduler.paused_processes.contains_key(&process))
}

pub fn set_paused(process: ProcessId, is_paused: bool) {
    with_scheduler(|scheduler| {
        if is_paused {
            scheduler.paused_processes.entry(process).or_default();
        } else if let Some(task_ids) = scheduler.paused_processes.remove(&process) {
            scheduler.ready.task_ids.lock().extend(task_ids);
        }
    });
}

impl Scheduler {
    fn take_ready_task(&mut self) -> Option<(TaskId, SimulatedTask)> {
        let mut task_ids = self.ready.task_ids.lock();
        while !task_ids.is_empty() {
            let task_id = *task_ids
                .iter()
                .nth(self.rng.random_range(0..task_ids.len()))?;
            task_ids.remove(&task_id);
            let Some(process) = self.tasks.get(&task_id).map(|task| task.process) else {
                continue;
            };
            if let Some(woken_ids) = self.paused_processes.get_mut(&process) {
                woken_ids.push(task_id);
                continue;
            }
            self.current_process = process;
            return self.tasks.remove_entry(&task_id);
        }
        None
    }
}

fn poll_ready_tasks() {
    for _ in 0..MAX_POLL_COUNT_PER_INSTANT {
        let Some((task_id, mut task)) = with_scheduler(Scheduler::take_ready_task) else {
            return;
        };
        if task
            .future
            .poll_unpin(&mut Context::from_waker(&task.waker))
            .is_pending()
        {
            with_scheduler(|scheduler| scheduler.tasks.insert(task_id, task));
        }
    }
    panic!("livelock: tasks keep running while no time passes");
}

/// Runs `test` in `ROOT_PROCESS`. A panic in any task becomes an error that names the seed.
pub fn run_simulation<T: Send + 'static>(
    seed: u64,
    test: impl Future<Output = T> + Send + 'static,
) -> Result<T, String> {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_time().start_paused(true).build().unwrap();
    let _guard = runtime.enter();
    let ready = Arc::new(ReadySet::default());
    SCHEDULER.set(Some(Scheduler {
        rng: SmallRng::seed_from_u64(seed),
        started_at: Instant::now(),
        next_id: ROOT_PROCESS,
        current_process: ROOT_PROCESS,
        tasks: BTreeMap::new(),
        paused_processes: BTreeMap::new(),
        clocks: BTreeMap::new(),
        ready: ready.clone(),
    }));
    let (sender, mut receiver) = oneshot::channel();
    spawn_in(ROOT_PROCESS, async { drop(sender.send(test.await)) });
    let run_tasks = std::future::poll_fn(|context| {
        poll_ready_tasks();
        ready.scheduler_waker.register(context.waker());
        receiver.try_recv().map_or(Poll::Pending, Poll::Ready)
    });
    let result = catch_unwind(AssertUnwindSafe(|| {
        runtime.block_on(tokio::task::unconstrained(run_tasks))
    }));
    let elapsed = get_elapsed();
    drop(with_scheduler(|scheduler| {
        std::mem::take(&mut scheduler.tasks)
    }));
    SCHEDULER.take();
    result.map_err(|panic| {
        let message = panic
            .downcast_ref::<String>()
            .map(String::as_str)
            .or(panic.downcast_ref::<&str>().copied());
        format!(
            "seed {seed} failed at {elapsed:?}: {}",
            message.unwrap_or("panic")
        )
    })
}
