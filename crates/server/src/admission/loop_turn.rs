//! Shares an event loop between its searches and its sockets.
//!
//! Only the connection that has the loop's turn executes searches. The others read their sockets, so
//! every search has an arrival time, and a write or a key read waits behind few searches.

use super::queue::Turn;
use super::ticket::Ticket;
use std::cell::Cell;
use std::time::{Duration, Instant};
use tokio::task;
use vecgraft_model::CommandError;

/// A pipeline keeps the turn for this long, so that its replies share a system call.
const TIME_SLICE: Duration = Duration::from_micros(400);
/// Between two polls of the sockets, searches get this multiple of the time that the last one took, within
/// the two bounds. Refusals thus cannot crowd out the searches, and more requests share a system call.
const SEARCH_TIME_RATIO: u32 = 4;
const MIN_SEARCH_BUDGET: Duration = Duration::from_micros(200);
const MAX_SEARCH_BUDGET: Duration = Duration::from_millis(10);

thread_local! {
    /// The time that searches may take before the loop polls its sockets.
    static SEARCH_BUDGET: Cell<Duration> = const { Cell::new(MIN_SEARCH_BUDGET) };
    /// The task that took the last turn from the queue, and when.
    static LAST_GRANT: Cell<Option<(task::Id, Instant)>> = const { Cell::new(None) };
}

/// A turn of the current thread's event loop. Its holder must drop it before any wait.
pub struct LoopTurn {
    start_time: Instant,
    _turn: Option<Turn>,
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

impl Ticket<'_> {
    /// Must be called in a task of the ticket's event loop.
    pub async fn wait_for_loop_turn(&self) -> Result<LoopTurn, CommandError> {
        let (task_id, start_time) = (task::id(), Instant::now());
        if (LAST_GRANT.get())
            .is_some_and(|(id, time)| id == task_id && start_time < time + TIME_SLICE)
        {
            return Ok(LoopTurn {
                start_time,
                _turn: None,
            });
        }
        let turn = self
            .wait_in_queue(&self.event_loop.turn_queue, 1, self.deadline)
            .await?;
        if SEARCH_BUDGET.get().is_zero() {
            let poll_start_time = Instant::now();
            task::yield_now().await;
            let budget = poll_start_time.elapsed() * SEARCH_TIME_RATIO;
            SEARCH_BUDGET.set(budget.clamp(MIN_SEARCH_BUDGET, MAX_SEARCH_BUDGET));
        }
        let start_time = Instant::now();
        LAST_GRANT.set(Some((task_id, start_time)));
        Ok(LoopTurn {
            start_time,
            _turn: Some(turn),
        })
    }

    /// Waits until the event loop may begin one more search that can be suspended.
    pub async fn wait_for_stack(&self) -> Result<Turn, CommandError> {
        self.wait_in_queue(&self.event_loop.stack_queue, 1, self.deadline)
            .await
    }
}
