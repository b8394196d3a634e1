//! A FIFO queue of reads for a fixed number of cores, which predicts its own delay.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tokio::sync::Semaphore;
use tokio::task::unconstrained;

/// Permits for one core. A read that mostly waits for the disk or a holder takes one, and any other
/// takes all.
pub const PERMITS_PER_CORE: u32 = 4;
/// The mean duration of a turn follows about this many turns.
const MEAN_TURN_COUNT: u64 = 16;
/// One turn counts as at most the larger of these multiples of the mean and of the shortest turn, so
/// that a paused process predicts no overload.
const MAX_MEAN_RATIO: u64 = 8;
const MAX_SHORTEST_RATIO: u64 = 200;

#[repr(align(128))]
pub struct ReadQueue {
    permits: Semaphore,
    permit_count: u32,
    /// Permits that waiting reads ask for.
    requested_count: AtomicU32,
    /// Updated without a lock: a lost sample is harmless.
    mean_turn_ns: AtomicU64,
    /// The mean never falls below it.
    shortest_turn_ns: u64,
}

/// The right to execute reads until it is dropped.
pub struct Turn {
    queue: Arc<ReadQueue>,
    permit_count: u32,
    pub start_time: Instant,
}

/// Counts a waiting read until it is dropped.
struct Waiter<'a>(&'a ReadQueue, u32);

impl ReadQueue {
    pub fn new(permit_count: u32, shortest_turn: Duration) -> Arc<Self> {
        let shortest_turn_ns = shortest_turn.as_nanos() as u64;
        Arc::new(Self {
            permits: Semaphore::new(permit_count as usize),
            permit_count,
            requested_count: AtomicU32::new(0),
            mean_turn_ns: AtomicU64::new(shortest_turn_ns),
            shortest_turn_ns,
        })
    }

    /// Returns how long a read that arrives now would wait for the reads that wait already.
    pub fn estimate_delay(&self) -> Duration {
        let requested_count = u64::from(self.get_requested_count());
        let total_ns = requested_count * self.mean_turn_ns.load(Relaxed);
        Duration::from_nanos(total_ns / u64::from(self.permit_count))
    }

    pub fn get_mean_turn_time(&self) -> Duration {
        Duration::from_nanos(self.mean_turn_ns.load(Relaxed))
    }

    pub fn get_requested_count(&self) -> u32 {
        self.requested_count.load(Relaxed)
    }

    pub fn count_busy_cores(&self) -> f64 {
        let held_count = self.permit_count - self.permits.available_permits() as u32;
        f64::from(held_count) / f64::from(PERMITS_PER_CORE)
    }

    pub async fn wait_for_turn(self: &Arc<Self>, permit_count: u32) -> Turn {
        self.requested_count.fetch_add(permit_count, Relaxed);
        let _waiter = Waiter(self, permit_count);
        let permits = unconstrained(self.permits.acquire_many(permit_count)).await;
        permits.expect("the semaphore is never closed").forget();
        Turn {
            queue: self.clone(),
            permit_count,
            start_time: Instant::now(),
        }
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.requested_count.fetch_sub(self.1, Relaxed);
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let mean_ns = self.queue.mean_turn_ns.load(Relaxed);
        let shortest_ns = self.queue.shortest_turn_ns;
        let max_ns = (MAX_MEAN_RATIO * mean_ns).max(MAX_SHORTEST_RATIO * shortest_ns);
        let turn_ns = (self.start_time.elapsed().as_nanos() as u64).min(max_ns);
        let mean_ns = (mean_ns * (MEAN_TURN_COUNT - 1) + turn_ns) / MEAN_TURN_COUNT;
        (self.queue.mean_turn_ns).store(mean_ns.max(shortest_ns), Relaxed);
        self.queue.permits.add_permits(self.permit_count as usize);
    }
}
