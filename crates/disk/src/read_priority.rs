//! Lets blocking reads that are late overtake those of suspendable jobs.
//!
//! A saturated disk divides its rate in proportion to the reads in flight. So the jobs yield by keeping
//! only one batch in flight, which starves none of them.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use tokio::sync::{Mutex, MutexGuard};

static PRIORITY_COUNT: AtomicUsize = AtomicUsize::new(0);
static BATCH_LOCK: Mutex<()> = Mutex::const_new(());

/// While one exists, the jobs of this process yield.
pub struct ReadPriority(());

impl ReadPriority {
    pub fn acquire_priority() -> Self {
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
pub(crate) async fn yield_to_priority_reads() -> Option<MutexGuard<'static, ()>> {
    if PRIORITY_COUNT.load(Relaxed) == 0 {
        return None;
    }
    let guard = BATCH_LOCK.lock().await;
    (PRIORITY_COUNT.load(Relaxed) > 0).then_some(guard)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn admit_one_batch_at_a_time_only_while_a_priority_exists() {
        let priority = ReadPriority::acquire_priority();
        let first_turn = yield_to_priority_reads().await;
        let second_turn = tokio::spawn(async { yield_to_priority_reads().await.is_some() });
        tokio::task::yield_now().await;
        assert!(first_turn.is_some() && !second_turn.is_finished());
        drop(priority);
        assert!(yield_to_priority_reads().await.is_none());
        drop(first_turn);
        assert!(!second_turn.await.unwrap());
    }
}
