//! Runs the reads that may be long, or may block, on threads of their own.
//!
//! Each class has a queue and permits for all cores, and pauses while cheaper reads need those cores.

use super::cost_class::{CostClass, compute_slice};
use super::deadline::Deadline;
use super::queue::{ReadQueue, Turn};
use super::ticket::{Admission, CLASS_POLL_INTERVAL, PERMITS_PER_CORE, Ticket};
use parking_lot::Mutex;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::timeout;
use vecgraft_model::CommandError;
use vecgraft_store::{
    CancellationGuard, CatchUpClock, ReadScheduler, is_cancelled, is_reply_budget_contended,
    run_scheduled,
};
use vecgraft_threads::{BusyCore, WRITE_PAUSE, must_yield_to_writes, read_thread_cpu_time};

/// Reads that keep their thread, their position and their progress while they wait for the next class.
const MAX_PARKED_PER_CORE: u32 = 16;
/// A running read is scheduled again after this time or more, at the end of its current step.
const SCHEDULING_INTERVAL: Duration = Duration::from_micros(100);
/// A pause doubles from this while the cores stay occupied, because each costs two thread switches.
const MIN_PAUSE: Duration = Duration::from_micros(250);
/// A read yields its core at each step for this long after an event loop has begun a search.
const YIELD_PERIOD: Duration = Duration::from_millis(20);
/// A parked read then gives up its thread, which a read with a turn needs if the process can start no other.
const MAX_PARKING_TIME: Duration = Duration::from_secs(3);

struct ClassState {
    queue: ReadQueue,
    /// The permits of the reads that are paused.
    paused_permit_count: AtomicU32,
}

pub struct ReadPool {
    admission: Arc<Admission>,
    /// Its blocking threads run the reads.
    runtime: Handle,
    core_count: u32,
    classes: [ClassState; CostClass::COUNT],
    parking_permits: Semaphore,
    /// Weighted by each read's permits.
    busy_ns: AtomicU64,
    /// The last result of `Admission::count_loop_turns`, and when it changed.
    last_loop_turn: Mutex<(u64, Option<Instant>)>,
}

/// The right to run one read in `class`.
pub struct PoolTurn {
    class: CostClass,
    permit_count: u32,
    turn: Turn,
}

impl ReadPool {
    /// `runtime` must allow [`Self::count_threads`] blocking threads.
    pub fn new(admission: Arc<Admission>, runtime: Handle, core_count: usize) -> Self {
        Self {
            admission,
            runtime,
            core_count: core_count as u32,
            classes: std::array::from_fn(|_| ClassState {
                queue: ReadQueue::new(count_parallel_reads(core_count) * PERMITS_PER_CORE),
                paused_permit_count: AtomicU32::new(0),
            }),
            parking_permits: Semaphore::new(
                (count_parallel_reads(core_count) * MAX_PARKED_PER_CORE) as usize,
            ),
            busy_ns: AtomicU64::new(0),
            last_loop_turn: Mutex::default(),
        }
    }

    /// Returns how many threads the running and the parked reads can occupy.
    pub fn count_threads(core_count: usize) -> usize {
        let threads_per_core = CostClass::COUNT as u32 * PERMITS_PER_CORE + MAX_PARKED_PER_CORE;
        (count_parallel_reads(core_count) * threads_per_core) as usize
    }

    /// Returns how long a read that arrives now would wait to begin.
    pub fn estimate_queue_delay(&self) -> Duration {
        self.classes[CostClass::Cheap as usize]
            .queue
            .estimate_delay()
    }

    pub fn has_waiting_reads(&self) -> bool {
        (self.classes.iter()).any(|class| class.queue.get_waiter_count() > 0)
    }

    /// Returns the time for which reads have occupied a core, summed over the cores.
    pub fn get_busy_time(&self) -> Duration {
        Duration::from_nanos(self.busy_ns.load(Relaxed))
    }

    pub async fn wait_for_turn(
        &self,
        ticket: &Ticket<'_>,
        class: CostClass,
        is_knn: bool,
        may_block: bool,
    ) -> Result<PoolTurn, CommandError> {
        let permit_count = if may_block { 1 } else { PERMITS_PER_CORE };
        let queue = &self.classes[class as usize].queue;
        if class == CostClass::Cheap && ticket.is_overloaded() && ticket.deadline.is_limited() {
            // Otherwise the costliest searches would be the only ones that the event loops' queues never refuse.
            let turn_queue = &ticket.event_loop.turn_queue;
            drop(ticket.wait_in_queue(turn_queue, 1, ticket.deadline).await?);
            // A `KNN` search is on the pool because it is costly, so it should not begin only to be refused.
            if is_knn {
                let delay = (self.classes[CostClass::MediumKnn as usize].queue).estimate_delay();
                ticket.check_wait(ticket.deadline, Instant::now() + delay)?;
            }
        }
        let turn = match class {
            CostClass::Cheap => {
                ticket
                    .wait_in_queue(queue, permit_count, ticket.deadline)
                    .await?
            }
            _ => ticket.wait_after_start(queue, permit_count).await?,
        };
        Ok(PoolTurn {
            class,
            permit_count,
            turn,
        })
    }

    /// Runs `read`, or returns the class in whose queue it must wait before it begins again. Dropping
    /// the future stops the read after its current step.
    pub async fn run_read<Output: Send + 'static>(
        self: &Arc<Self>,
        ticket: &Ticket<'_>,
        turn: PoolTurn,
        is_knn: bool,
        read: impl FnOnce() -> Output + Send + 'static,
    ) -> Result<Result<Output, CostClass>, CommandError> {
        let (pool, deadline) = (self.clone(), ticket.deadline.extend_for_started_read());
        let (cancellation, event_loop) = (CancellationGuard::default(), Handle::current());
        let job = cancellation.wrap_read(move |(): &()| {
            let (mut scheduler, output) = run_scheduled(
                PoolScheduler::new(pool, event_loop, deadline, turn, is_knn),
                read,
            );
            scheduler.record_busy_time();
            scheduler.turn.map(|_| output).ok_or(scheduler.class)
        });
        let result = ticket.run_until_deadline(self.runtime.spawn_blocking(|| job(&())));
        (result.await?).map_err(|_| CommandError::Loading("the node is shutting down".into()))
    }

    pub fn get_runtime(&self) -> &Handle {
        &self.runtime
    }

    fn has_recent_loop_turn(&self, now: Instant) -> bool {
        let (turn_count, mut last_turn) = (
            self.admission.count_loop_turns(),
            self.last_loop_turn.lock(),
        );
        if turn_count > last_turn.0 {
            *last_turn = (turn_count, Some(now));
        }
        last_turn.1.is_some_and(|time| now < time + YIELD_PERIOD)
    }

    /// Returns the permits of the running reads up to `max_class`, and of the event loops' searches.
    fn count_running_permits(&self, max_class: CostClass) -> u32 {
        let counts = self.classes[..=max_class as usize].iter().map(|class| {
            (class.queue.count_held_permits())
                .saturating_sub(class.paused_permit_count.load(Relaxed))
        });
        counts.sum::<u32>() + self.admission.count_searching_loops() * PERMITS_PER_CORE
    }
}

/// A node with one core still runs two reads of a class at once.
fn count_parallel_reads(core_count: usize) -> u32 {
    core_count.max(2) as u32
}

/// Schedules one read, on the thread that runs it.
struct PoolScheduler {
    pool: Arc<ReadPool>,
    /// Runs the timers of a parked read. Those of the pool's runtime panic once the process stops.
    event_loop: Handle,
    deadline: Deadline,
    class: CostClass,
    is_knn: bool,
    permit_count: u32,
    /// `None` once the read must begin again.
    turn: Option<Turn>,
    start_cpu_time: Duration,
    /// When the read last began or continued to run.
    resume_time: Instant,
    /// From `resume_time` to the next pause.
    slice: Duration,
    /// Without the pauses.
    run_time: Duration,
    pause_duration: Duration,
    busy_core: Option<BusyCore>,
    /// The read cannot reach the limit of its class earlier. Reading the CPU time is a system call.
    next_cpu_check_time: Instant,
}

impl PoolScheduler {
    fn new(
        pool: Arc<ReadPool>,
        event_loop: Handle,
        deadline: Deadline,
        turn: PoolTurn,
        is_knn: bool,
    ) -> Self {
        let now = Instant::now();
        Self {
            pool,
            event_loop,
            deadline,
            class: turn.class,
            is_knn,
            permit_count: turn.permit_count,
            turn: Some(turn.turn),
            start_cpu_time: read_thread_cpu_time(),
            resume_time: now,
            slice: SCHEDULING_INTERVAL,
            run_time: Duration::ZERO,
            pause_duration: Duration::ZERO,
            busy_core: None,
            next_cpu_check_time: now,
        }
    }

    fn record_busy_time(&mut self) {
        let run_time = self.resume_time.elapsed();
        let busy_time = run_time * self.permit_count / PERMITS_PER_CORE;
        (self.pool.busy_ns).fetch_add(busy_time.as_nanos() as u64, Relaxed);
        self.resume_time += run_time;
        self.run_time += run_time;
    }

    fn update_class(&mut self) {
        let is_check_due = self.resume_time >= self.next_cpu_check_time;
        let Some((max_cpu_time, next_class)) =
            self.class.get_limit(self.is_knn).filter(|_| is_check_due)
        else {
            return;
        };
        match max_cpu_time.checked_sub(read_thread_cpu_time() - self.start_cpu_time) {
            Some(remaining_time) => self.next_cpu_check_time = self.resume_time + remaining_time,
            None => {
                (self.class, self.turn) = (next_class, None);
                self.turn = self.wait_for_turn();
            }
        }
    }

    /// Returns `None` if the read must not wait with its thread, its memory and its position.
    fn wait_for_turn(&self) -> Option<Turn> {
        let (pool, queue) = (&self.pool, &self.pool.classes[self.class as usize].queue);
        if let Some(turn) = queue.try_take_turn(self.permit_count) {
            return Some(turn);
        }
        let _parking_permit = pool.parking_permits.try_acquire().ok()?;
        let (start_time, catch_up_clock) = (Instant::now(), CatchUpClock::start_clock(self.is_knn));
        let turn_time = start_time + queue.estimate_delay();
        let mut wait = pin!(queue.wait_for_turn(self.permit_count));
        while !is_cancelled()
            && !is_reply_budget_contended()
            && start_time.elapsed() < MAX_PARKING_TIME
            && catch_up_clock.estimate_time() <= self.run_time
        {
            (self.deadline.check_wait(
                turn_time.max(Instant::now()),
                pool.admission.is_overloaded(),
            ))
            .ok()?;
            let wait = async { timeout(CLASS_POLL_INTERVAL, &mut wait).await };
            if let Ok(turn) = self.event_loop.block_on(wait) {
                return Some(turn);
            }
        }
        None
    }

    fn pause_for_cheaper_reads(&mut self, pause_ratio: u32) {
        let pool = &self.pool;
        if pool.count_running_permits(self.class) <= pool.core_count * PERMITS_PER_CORE {
            self.pause_duration /= 2;
            return;
        }
        self.pause_duration = (2 * self.pause_duration)
            .min(SCHEDULING_INTERVAL * pause_ratio)
            .max(MIN_PAUSE);
        let paused_count = &pool.classes[self.class as usize].paused_permit_count;
        paused_count.fetch_add(self.permit_count, Relaxed);
        std::thread::sleep(self.pause_duration);
        paused_count.fetch_sub(self.permit_count, Relaxed);
    }
}

impl ReadScheduler for PoolScheduler {
    fn is_due(&self) -> bool {
        self.turn.is_some() && self.resume_time.elapsed() >= self.slice
    }

    fn schedule_read(&mut self) -> bool {
        self.record_busy_time();
        self.busy_core = None;
        self.update_class();
        let (start_time, catch_up_clock) = (Instant::now(), CatchUpClock::start_clock(self.is_knn));
        let pause_ratio = self.class.get_pause_ratio(self.run_time);
        if self.class != CostClass::Cheap && self.turn.is_some() {
            self.pause_for_cheaper_reads(pause_ratio);
        }
        if must_yield_to_writes() {
            std::thread::sleep(WRITE_PAUSE);
        }
        // A read with fewer permits mostly waits for its vectors.
        if self.permit_count == PERMITS_PER_CORE {
            self.busy_core = BusyCore::count_for_search();
        }
        // An event loop that has used its share of a core preempts no thread when a request wakes it.
        if self.pool.has_recent_loop_turn(self.resume_time) {
            std::thread::yield_now();
        }
        self.resume_time = Instant::now();
        // A yield can give away a whole time slice of the kernel.
        let (pause, catch_up_time) = (
            self.resume_time - start_time,
            catch_up_clock.estimate_time(),
        );
        self.slice = compute_slice(pause, pause_ratio, catch_up_time).max(SCHEDULING_INTERVAL);
        self.turn.is_some()
    }
}
