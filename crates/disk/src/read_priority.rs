//! Lets blocking reads that are late overtake those of suspendable jobs.
//!
//! A saturated disk divides its rate in proportion to the reads in flight. So the jobs yield by keeping
//! fewer batches in flight than the late reads do, which leaves them a fixed share.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use tokio::sync::{Semaphore, SemaphorePermit};

/// Divided among the batches that the jobs may have in flight.
const PERMIT_COUNT: u32 = 1 << 12;
/// The jobs may have one batch in flight for this many late reads, and at least one. That gave them half of a disk.
const LATE_READS_PER_BATCH: usize = 8;

static PRIORITY_COUNT: AtomicUsize = AtomicUsize::new(0);
static MAX_READ_COUNT: AtomicUsize = AtomicUsize::new(0);
static BATCH_PERMITS: Semaphore = Semaphore::const_new(PERMIT_COUNT as usize);

/// While one exists, the jobs of this process yield.
pub struct ReadPriority(());

impl ReadPriority {
    /// At most `max_read_count` of the late reads run at once.
    pub fn acquire_priority(max_read_count: usize) -> Self {
        MAX_READ_COUNT.store(max_read_count, Relaxed);
        PRIORITY_COUNT.fetch_add(1, Relaxed);
        Self(())
    }
}

impl Drop for ReadPriority {
    fn drop(&mut self) {
        PRIORITY_COUNT.fetch_sub(1, Relaxed);
    }
}

/// A job holds the result while its batch is in flight.
pub(crate) async fn yield_to_priority_reads() -> Option<SemaphorePermit<'static>> {
    let read_count = (PRIORITY_COUNT.load(Relaxed)).min(MAX_READ_COUNT.load(Relaxed));
    if read_count == 0 {
        return None;
    }
    let batch_count = (read_count / LATE_READS_PER_BATCH).max(1) as u32;
    let permit = BATCH_PERMITS.acquire_many(PERMIT_COUNT / batch_count).await;
    permit.ok().filter(|_| PRIORITY_COUNT.load(Relaxed) > 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn admit_batches_in_proportion_to_the_late_reads_that_run() {
        let cases = [
            (1, 32, 1),
            (15, 32, 1),
            (16, 32, 2),
            (24, 32, 3),
            (100, 32, 4),
            (100, 4, 1),
        ];
        for (late_count, max_read_count, batch_count) in cases {
            let acquire_priority = |_| ReadPriority::acquire_priority(max_read_count);
            let priorities = Vec::from_iter((0..late_count).map(acquire_priority));
            let mut turns = Vec::new();
            for _ in 0..batch_count {
                let turn =
                    tokio::time::timeout(std::time::Duration::ZERO, yield_to_priority_reads());
                turns.push(turn.await.unwrap().unwrap());
            }
            let later_turn = tokio::spawn(async { yield_to_priority_reads().await.is_some() });
            tokio::task::yield_now().await;
            assert!(!later_turn.is_finished());
            drop(priorities);
            assert!(yield_to_priority_reads().await.is_none());
            drop(turns);
            assert!(!later_turn.await.unwrap());
        }
    }
}
