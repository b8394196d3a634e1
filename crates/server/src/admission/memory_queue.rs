//! Reads that found the budget in use wait here, without their memory, and begin again with a share of it.

use super::queue::ReadQueue;
use super::ticket::Ticket;
use parking_lot::Mutex;
use std::time::{Duration, Instant};
use tokio::time::sleep;
use vecgraft_model::CommandError;
use vecgraft_store::{BudgetWaiter, ReadMeter, Shortage};

/// A read gets `OOM` once the queue has not moved for this long. It is below the 5 s socket timeout of redis-py.
const STALL_TIMEOUT: Duration = Duration::from_secs(4);
const POLL_INTERVAL: Duration = Duration::from_millis(1);

pub(super) struct MemoryQueue {
    queue: ReadQueue,
    last_grant_time: Mutex<Instant>,
}

impl MemoryQueue {
    pub fn new() -> Self {
        Self {
            queue: ReadQueue::new(1),
            last_grant_time: Mutex::new(Instant::now()),
        }
    }
}

impl Ticket<'_> {
    /// Returns the meter for the next attempt at a read that has had `shortage`.
    pub async fn wait_for_memory(&self, shortage: Shortage) -> Result<ReadMeter, CommandError> {
        if !shortage.is_transient() {
            return Err(shortage.into());
        }
        let (state, start_time) = (&self.admission.memory_queue, Instant::now());
        let _turn = self.wait_after_start(&state.queue, 1).await?;
        let end_time = start_time.max(*state.last_grant_time.lock()) + STALL_TIMEOUT;
        let waiter = BudgetWaiter::new(shortage);
        loop {
            if let Some(meter) = ReadMeter::try_reserve(&waiter) {
                *state.last_grant_time.lock() = Instant::now();
                return Ok(meter);
            }
            if Instant::now() >= end_time {
                return Err(shortage.into());
            }
            self.run_until_deadline(sleep(POLL_INTERVAL)).await?;
        }
    }
}
