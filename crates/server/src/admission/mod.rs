//! Decides which reads run, in which order, and which are refused. `journal/overload.md` has the
//! reasons and the measurements.
//!
//! ```text
//! search ─► queue of its event loop ─► inline ── too long ─┐
//! costly or blocking read ─────────────────────────────────┴► short queue ─► pool ── too long ─► long queue
//! ```
//!
//! Invariants: a read is refused only with `TIMEOUT`, and only while some read with at least its
//! timeout cannot begin in time. Writes, key reads and session commands wait in none of these queues.

mod deadline;
mod load;
mod pool;
mod queue;

pub use deadline::Deadline;
pub use load::measure_load;
pub use pool::count_pool_threads;

use load::LoadMeter;
use queue::{PERMITS_PER_CORE, ReadQueue, Turn};
use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tokio::time::timeout_at;
use vecgraft_model::CommandError;

/// What a queue assumes of a search until it has seen some.
const SHORTEST_SEARCH: Duration = Duration::from_micros(20);
/// Search time after which an event loop serves its sockets, unless that last took longer. It bounds
/// the error of an arrival time, and the delay of a request that needs no turn.
const SOCKET_POLL_INTERVAL: Duration = Duration::from_micros(250);
/// Up to this, searches get half of a loop that other requests would saturate.
const MAX_SOCKET_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// While reads are being refused, one waits for at most its timeout divided by this. The answers
/// then arrive in time, and at 70% load the queue drains within half of a timeout.
const OVERLOAD_WAIT_DIVISOR: u32 = 8;
/// The time without a refusal that ends an overload, to within `OVERLOAD_RESOLUTION`.
const OVERLOAD_END_DELAY: Duration = Duration::from_millis(500);
/// Limits how often the event loops write the same cache line.
const OVERLOAD_RESOLUTION: Duration = Duration::from_millis(10);
/// Searches that one event loop has begun. Each keeps a stack and a context. This many hide a round
/// trip of 3 ms.
const MAX_SUSPENDED_COUNT: u32 = 32;

thread_local! {
    /// The time that searches may still take before this event loop serves its sockets.
    static SEARCH_BUDGET: Cell<Duration> = const { Cell::new(SOCKET_POLL_INTERVAL) };
}

pub struct Admission {
    loop_queues: Vec<Arc<ReadQueue>>,
    /// One for each event loop, for its searches that wait on a stack of their own.
    suspension_queues: Vec<Arc<ReadQueue>>,
    short_queue: Arc<ReadQueue>,
    long_queue: Arc<ReadQueue>,
    overload: Overload,
    meter: LoadMeter,
}

/// A turn of the current thread's event loop. Its holder must drop it before any wait.
pub struct LoopTurn {
    pub start_time: Instant,
    _turn: Turn,
}

impl Drop for LoopTurn {
    fn drop(&mut self) {
        SEARCH_BUDGET.set(
            SEARCH_BUDGET
                .get()
                .saturating_sub(self.start_time.elapsed()),
        );
    }
}

impl Admission {
    pub fn new(loop_count: usize) -> Arc<Self> {
        let create_loop_queues = |count| {
            (0..loop_count)
                .map(|_| ReadQueue::new(count, SHORTEST_SEARCH))
                .collect()
        };
        let pool_permit_count = pool::count_pool_cores(loop_count) as u32 * PERMITS_PER_CORE;
        Arc::new(Self {
            loop_queues: create_loop_queues(PERMITS_PER_CORE),
            suspension_queues: create_loop_queues(MAX_SUSPENDED_COUNT),
            short_queue: ReadQueue::new(pool_permit_count, SHORTEST_SEARCH),
            long_queue: ReadQueue::new(pool_permit_count, pool::MAX_SHORT_CPU_TIME),
            overload: Overload::new(Instant::now()),
            meter: LoadMeter::default(),
        })
    }

    /// Returns how long a search would wait for a turn of an event loop.
    pub fn estimate_loop_delay(&self, loop_index: usize) -> Duration {
        self.loop_queues[loop_index].estimate_delay()
            + self.suspension_queues[loop_index].estimate_delay()
    }

    pub fn get_mean_turn_time(&self, loop_index: usize) -> Duration {
        self.loop_queues[loop_index].get_mean_turn_time()
    }

    /// Returns how long a read would wait for the pool.
    pub fn estimate_pool_delay(&self) -> Duration {
        self.short_queue.estimate_delay()
    }

    /// Returns whether reads were refused lately.
    pub fn is_overloaded(&self) -> bool {
        !self.overload.get_timeout(Instant::now()).is_zero()
    }

    /// Returns whether another node would refuse a search too, because of the time that it has
    /// waited already. That node's queue is taken to be as long as this one's, or as that time.
    pub fn is_too_old(&self, loop_index: usize, deadline: &Deadline) -> bool {
        let now = Instant::now();
        let age = now - deadline.start_time;
        let wait_time = age + age.min(self.loop_queues[loop_index].estimate_delay());
        (self.overload).is_wait_too_long(now, wait_time, deadline.timeout)
    }

    /// Refuses a read that would begin too late after a further wait of `delay`.
    pub fn admit_read(&self, deadline: &Deadline, delay: Duration) -> Result<(), CommandError> {
        let now = Instant::now();
        let wait_time = now + delay - deadline.start_time;
        match self
            .overload
            .is_wait_too_long(now, wait_time, deadline.timeout)
        {
            true => Err(self.refuse_read(deadline)),
            false => Ok(()),
        }
    }

    /// Waits for a turn of the event loop `loop_index`, which must be the current thread.
    pub async fn wait_for_turn(
        &self,
        loop_index: usize,
        deadline: &Deadline,
    ) -> Result<LoopTurn, CommandError> {
        let queue = &self.loop_queues[loop_index];
        self.admit_read(deadline, queue.estimate_delay())?;
        let turn = queue.wait_for_turn(PERMITS_PER_CORE).await;
        if turn.start_time > deadline.get_end_time() {
            return Err(self.refuse_read(deadline));
        }
        let mut start_time = turn.start_time;
        if SEARCH_BUDGET.get().is_zero() {
            // The other connections read their requests, and answer them or join the queue.
            tokio::task::yield_now().await;
            start_time = Instant::now();
            let poll_time = start_time - turn.start_time;
            SEARCH_BUDGET.set(poll_time.clamp(SOCKET_POLL_INTERVAL, MAX_SOCKET_POLL_INTERVAL));
        }
        Ok(LoopTurn {
            start_time,
            _turn: turn,
        })
    }

    /// Waits until the event loop `loop_index` may begin one more search that can be suspended.
    pub async fn wait_for_stack(
        &self,
        loop_index: usize,
        deadline: &Deadline,
    ) -> Result<Turn, CommandError> {
        (self.wait_in_queue(&self.suspension_queues[loop_index], 1, deadline)).await
    }

    async fn wait_in_queue(
        &self,
        queue: &Arc<ReadQueue>,
        permit_count: u32,
        deadline: &Deadline,
    ) -> Result<Turn, CommandError> {
        self.admit_read(deadline, queue.estimate_delay())?;
        let turn = queue.wait_for_turn(permit_count);
        (timeout_at(deadline.get_end_time().into(), turn).await)
            .map_err(|_| self.refuse_read(deadline))
    }

    fn refuse_read(&self, deadline: &Deadline) -> CommandError {
        (self.overload).record_refusal(Instant::now(), deadline.timeout);
        self.meter.count_refusal();
        deadline.create_refusal()
    }
}

/// The longest timeout of the reads that were refused lately.
#[repr(align(128))]
struct Overload {
    origin: Instant,
    timeout_ns: AtomicU64,
    /// Since `origin`.
    end_ns: AtomicU64,
}

impl Overload {
    fn new(origin: Instant) -> Self {
        Self {
            origin,
            timeout_ns: AtomicU64::new(0),
            end_ns: AtomicU64::new(0),
        }
    }

    fn get_timeout(&self, now: Instant) -> Duration {
        match now < self.get_end_time() {
            true => Duration::from_nanos(self.timeout_ns.load(Relaxed)),
            false => Duration::ZERO,
        }
    }

    fn get_end_time(&self) -> Instant {
        self.origin + Duration::from_nanos(self.end_ns.load(Relaxed))
    }

    fn is_wait_too_long(&self, now: Instant, wait_time: Duration, timeout: Duration) -> bool {
        wait_time > timeout / OVERLOAD_WAIT_DIVISOR
            && (wait_time > timeout || timeout <= self.get_timeout(now))
    }

    fn record_refusal(&self, now: Instant, timeout: Duration) {
        let (old_timeout, end_time) = (self.get_timeout(now), now + OVERLOAD_END_DELAY);
        if timeout > old_timeout
            || (timeout == old_timeout && end_time > self.get_end_time() + OVERLOAD_RESOLUTION)
        {
            self.timeout_ns.store(timeout.as_nanos() as u64, Relaxed);
            (self.end_ns).store((end_time - self.origin).as_nanos() as u64, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shorten_waits_only_for_timeouts_up_to_a_recently_refused_one() {
        let (now, timeout) = (Instant::now(), Duration::from_secs(1));
        let overload = Overload::new(now);
        let is_refused = |now, wait_time| overload.is_wait_too_long(now, wait_time, timeout);
        assert!(is_refused(now, timeout * 2) && !is_refused(now, timeout / 2));
        overload.record_refusal(now, timeout / 100);
        assert!(!is_refused(now, timeout / 2));
        overload.record_refusal(now, timeout);
        overload.record_refusal(now, timeout / 100);
        assert!(is_refused(now, timeout / 2) && !is_refused(now, timeout / 10));
        assert!(!is_refused(now + OVERLOAD_END_DELAY, timeout / 2));
    }
}
