//! A FIFO queue for a fixed number of permits, which predicts its own delay.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::unconstrained;

/// The mean interval between two grants follows about this many of them.
const MEAN_GRANT_COUNT: u64 = 32;
/// One interval counts as at most this multiple of the mean, so that a pause of the process predicts no delay.
const MAX_INTERVAL_RATIO: u64 = 8;
const MIN_MEAN_INTERVAL_NS: u64 = 1000;

/// The right to execute a read, until it is dropped.
pub type Turn = OwnedSemaphorePermit;

#[repr(align(128))]
pub struct ReadQueue {
    permits: Arc<Semaphore>,
    permit_count: u32,
    waiter_count: AtomicU32,
    creation_time: Instant,
    /// Since `creation_time`.
    last_grant_ns: AtomicU64,
    /// Between grants while reads wait. It is updated without a lock, because a lost sample is harmless.
    mean_interval_ns: AtomicU64,
}

/// Counts a waiting read until it is dropped.
struct Waiter<'a>(&'a ReadQueue);

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.waiter_count.fetch_sub(1, Relaxed);
    }
}

impl ReadQueue {
    pub fn new(permit_count: u32) -> Self {
        Self {
            permits: Arc::new(Semaphore::new(permit_count as usize)),
            permit_count,
            waiter_count: AtomicU32::new(0),
            creation_time: Instant::now(),
            last_grant_ns: AtomicU64::new(0),
            mean_interval_ns: AtomicU64::new(MIN_MEAN_INTERVAL_NS),
        }
    }

    /// Returns how long a read that arrives now would wait for those that wait already.
    pub fn estimate_delay(&self) -> Duration {
        self.get_mean_interval() * self.get_waiter_count()
    }

    pub fn get_mean_interval(&self) -> Duration {
        Duration::from_nanos(self.mean_interval_ns.load(Relaxed))
    }

    pub fn get_waiter_count(&self) -> u32 {
        self.waiter_count.load(Relaxed)
    }

    pub fn count_held_permits(&self) -> u32 {
        self.permit_count - self.permits.available_permits() as u32
    }

    pub fn try_take_turn(&self, permit_count: u32) -> Option<Turn> {
        let permits = self.permits.clone();
        permits.try_acquire_many_owned(permit_count).ok()
    }

    pub async fn wait_for_turn(&self, permit_count: u32) -> Turn {
        self.waiter_count.fetch_add(1, Relaxed);
        let (_waiter, start_ns) = (Waiter(self), self.read_clock_ns());
        let turn = unconstrained(self.permits.clone().acquire_many_owned(permit_count)).await;
        self.record_grant(start_ns, self.read_clock_ns());
        turn.expect("the semaphore is never closed")
    }

    pub(super) fn record_grant(&self, start_ns: u64, grant_ns: u64) {
        let previous_ns = self.last_grant_ns.swap(grant_ns, Relaxed).max(start_ns);
        let mean_ns = self.mean_interval_ns.load(Relaxed);
        let interval_ns = (grant_ns.saturating_sub(previous_ns)).min(MAX_INTERVAL_RATIO * mean_ns);
        let mean_ns = (mean_ns * (MEAN_GRANT_COUNT - 1) + interval_ns) / MEAN_GRANT_COUNT;
        (self.mean_interval_ns).store(mean_ns.max(MIN_MEAN_INTERVAL_NS), Relaxed);
    }

    fn read_clock_ns(&self) -> u64 {
        self.creation_time.elapsed().as_nanos() as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::FutureExt;

    #[test]
    fn predict_the_delay_from_the_grant_rate_despite_a_pause() {
        let queue = ReadQueue::new(1);
        (1..=500).for_each(|index| queue.record_grant(0, index * 1_000_000));
        queue.record_grant(0, 60_000_000_000);
        let _turn = queue.try_take_turn(1);
        let mut waits = Vec::from_iter((0..10).map(|_| Box::pin(queue.wait_for_turn(1))));
        assert!((waits.iter_mut()).all(|wait| wait.now_or_never().is_none()));
        assert!((10..13).contains(&queue.estimate_delay().as_millis()));
        drop(waits);
        assert_eq!(queue.estimate_delay(), Duration::ZERO);
    }
}
