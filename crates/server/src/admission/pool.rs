//! Runs costly and blocking reads on the pool. A read is classified by the CPU time that it has
//! used, because its request says little about that.
//!
//! Invariant: a read keeps a turn of the short queue for at most `MAX_SHORT_CPU_TIME` and one step,
//! unless the long queue is full.

use super::queue::{PERMITS_PER_CORE, Turn};
use super::{Admission, Deadline};
use crate::server::Server;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};
use vecgraft_model::CommandError;
use vecgraft_store::{Store, run_monitored};
use vecgraft_threads::LongTimeSlice;

/// Half of the latency that a search should have at p99.
pub(super) const MAX_SHORT_CPU_TIME: Duration = Duration::from_millis(5);
/// Reads in the long queue for each core. Each keeps its thread and its pinned position.
const MAX_WAITING_PER_CORE: usize = 16;
/// The CPU time of reads that are refused only after they have turned out to be long.
const MAX_WASTED_SHARE: f64 = 0.1;
/// How long a read in the long queue can outlast its client.
const CANCELLATION_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Long reads pause at each check while short ones wait for longer than this.
const MAX_SHORT_DELAY: Duration = Duration::from_micros(200);
/// Leaves a long read about a tenth of a core.
const PAUSE_DURATION: Duration = Duration::from_millis(2);

/// A node with one event loop still runs two reads at once.
pub(super) fn count_pool_cores(loop_count: usize) -> usize {
    loop_count.max(2)
}

/// Returns how many threads the reads of both queues can occupy.
pub fn count_pool_threads(loop_count: usize) -> usize {
    count_pool_cores(loop_count) * (2 * PERMITS_PER_CORE as usize + MAX_WAITING_PER_CORE)
}

impl Server {
    /// Runs `read` on the pool. Dropping the future stops it at its next check.
    pub async fn read_on_pool<T: Send + 'static>(
        &self,
        deadline: Deadline,
        read: impl FnOnce(&Store) -> T + Send + 'static,
    ) -> Result<T, CommandError> {
        let (node, admission) = (self.node.get_local_node()?.clone(), self.admission.clone());
        let permit_count = match node.get_serving_store()?.may_block_on_vectors() {
            true => 1,
            false => PERMITS_PER_CORE,
        };
        let turn =
            (admission.wait_in_queue(&admission.short_queue, permit_count, &deadline)).await?;
        let cancellation = CancelOnDrop::default();
        let is_cancelled = cancellation.0.clone();
        let job = self.control_runtime.spawn_blocking(move || {
            let store = node.get_serving_store()?.clone();
            let mut monitor = PoolMonitor {
                admission,
                deadline,
                is_cancelled,
                permit_count,
                turn: Some(turn),
                long_time_slice: None,
            };
            let check_read = move |cpu_time| monitor.check_read(cpu_time);
            run_monitored(check_read, || read(&store))
        });
        job.await
            .unwrap_or_else(|_| Err(CommandError::Loading("the node is shutting down".into())))
    }
}

#[derive(Default)]
struct CancelOnDrop(Arc<AtomicBool>);

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

struct PoolMonitor {
    admission: Arc<Admission>,
    deadline: Deadline,
    is_cancelled: Arc<AtomicBool>,
    permit_count: u32,
    turn: Option<Turn>,
    /// Set once `turn` is one of the long queue.
    long_time_slice: Option<LongTimeSlice>,
}

impl PoolMonitor {
    fn check_read(&mut self, cpu_time: Duration) -> Result<(), CommandError> {
        self.check_cancellation()?;
        if self.long_time_slice.is_some() {
            if self.admission.get_load().queue_delay > MAX_SHORT_DELAY {
                thread::sleep(PAUSE_DURATION);
            }
        } else if cpu_time > MAX_SHORT_CPU_TIME
            && self.count_waiters_per_core() < MAX_WAITING_PER_CORE as f64
        {
            self.turn = None;
            self.turn = Some(self.wait_for_long_turn(cpu_time)?);
            self.long_time_slice = Some(LongTimeSlice::set_for_current_thread());
        }
        Ok(())
    }

    fn check_cancellation(&self) -> Result<(), CommandError> {
        match self.is_cancelled.load(Relaxed) {
            true => Err(CommandError::Timeout("the read was cancelled".into())),
            false => Ok(()),
        }
    }

    fn count_waiters_per_core(&self) -> f64 {
        let core_count = count_pool_cores(self.admission.loop_queues.len());
        let waiting_count = self.admission.long_queue.get_requested_count() / self.permit_count;
        f64::from(waiting_count) / core_count as f64
    }

    /// A read that is predicted to miss its deadline is refused early. It still waits long enough
    /// that clients which retry at once waste at most `MAX_WASTED_SHARE` of the cores.
    fn wait_for_long_turn(&self, cpu_time: Duration) -> Result<Turn, CommandError> {
        let queue = &self.admission.long_queue;
        let (now, mut end_time) = (Instant::now(), self.deadline.get_end_time());
        if now + queue.estimate_delay() > end_time {
            let min_wait = cpu_time.mul_f64(self.count_waiters_per_core() / MAX_WASTED_SHARE);
            end_time = end_time.min(now + min_wait);
        }
        let waker = Waker::from(Arc::new(ThreadWaker(thread::current())));
        let mut turn = pin!(queue.wait_for_turn(self.permit_count));
        loop {
            if let Poll::Ready(turn) = turn.as_mut().poll(&mut Context::from_waker(&waker)) {
                return Ok(turn);
            }
            self.check_cancellation()?;
            let Some(wait_time) = end_time.checked_duration_since(Instant::now()) else {
                self.admission.meter.count_refusal();
                return Err(self.deadline.create_refusal());
            };
            thread::park_timeout(wait_time.min(CANCELLATION_POLL_INTERVAL));
        }
    }
}

struct ThreadWaker(Thread);

impl Wake for ThreadWaker {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}
