//! Keeps reading a client's socket while one of its reads waits. That reveals how long the later
//! requests have waited, and whether the client is still there.

use super::{Channel, CloseReason};
use futures_util::FutureExt;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};
use tokio::time::{Sleep, sleep_until};
use vecgraft_model::CommandError;

/// A pipeline with a backlog is read at intervals of the backlog's age divided by this, so that one
/// system call takes many requests.
const READ_INTERVAL_DIVISOR: u32 = 6;
const MIN_READ_INTERVAL: Duration = Duration::from_millis(2);
const MAX_READ_INTERVAL: Duration = Duration::from_millis(20);
/// Input that one poll copies, in about 0.2 ms.
const MAX_READ_AHEAD_BYTES: usize = 512 << 10;
/// A read of a client that has ended its input is dropped at this age. Such a client is gone, or
/// has closed only its own direction and waits for the reply, and TCP does not tell which.
const HALF_CLOSE_TIMEOUT: Duration = Duration::from_millis(100);
/// A client that has read no reply for this long is sending a batch, not waiting for a deadline.
const BATCH_OUTPUT_DELAY: Duration = Duration::from_millis(100);
/// A peer's batch of this age comes from a client that keeps sending.
const MIN_BACKLOG_AGE: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct ReadAhead {
    has_input_ended: bool,
    /// Set once a read was dropped. The later ones are dropped unstarted.
    is_abandoned: bool,
    next_read_time: Option<Instant>,
    timer: Option<Pin<Box<Sleep>>>,
}

impl ReadAhead {
    /// A timer belongs to the event loop that created it.
    pub fn drop_timer(&mut self) {
        self.timer = None;
    }

    fn poll_time(&mut self, time: Instant, context: &mut Context) -> Poll<()> {
        if Instant::now() >= time {
            return Poll::Ready(());
        }
        let time = time.into();
        let timer = (self.timer).get_or_insert_with(|| Box::pin(sleep_until(time)));
        if timer.deadline() != time {
            timer.as_mut().reset(time);
        }
        timer.poll_unpin(context)
    }
}

impl Channel {
    /// Returns how long the current request has waited behind earlier ones of this connection.
    pub fn get_pipeline_wait(&mut self) -> Duration {
        let wait = self.arrivals.get_pipeline_wait(self.input.len());
        // A peer's batch is a part of a pipeline, whose later arrivals are not seen here.
        if self.is_from_peer && (wait > MIN_BACKLOG_AGE || self.server.admission.is_overloaded()) {
            self.arrivals.count_whole_waits();
            return self.arrivals.get_pipeline_wait(self.input.len());
        }
        wait
    }

    /// Records that the current request got `error`.
    pub fn record_read_error(&mut self, error: &CommandError) {
        if let CommandError::Timeout(_) = error {
            self.record_timeout();
        }
    }

    pub fn record_timeout(&mut self) {
        if self.arrivals.has_backlog() {
            self.arrivals.count_whole_waits();
        }
    }

    /// Like `wait_for`, but it appends to `input` meanwhile, and drops `read` if the client is gone.
    pub async fn wait_for_read<T>(
        &mut self,
        read: impl Future<Output = Result<T, CommandError>>,
    ) -> Result<Result<T, CommandError>, CloseReason> {
        if self.read_ahead.is_abandoned {
            return Ok(Err(create_abandonment_error()));
        }
        let mut read = pin!(read);
        // A `yield_now` defers the waker that it is polled with, so this poll needs the real one.
        let first_poll = std::future::poll_fn(|context| Poll::Ready(read.as_mut().poll(context)));
        if let Poll::Ready(result) = first_poll.await {
            return Ok(result);
        }
        let (drop_time, mut is_polled) = (Instant::now() + HALF_CLOSE_TIMEOUT, true);
        self.poll_until(|channel, context| {
            if !std::mem::take(&mut is_polled)
                && let Poll::Ready(result) = read.as_mut().poll(context)
            {
                return Poll::Ready(Ok(result));
            }
            ready!(channel.poll_end_of_input(context));
            ready!(channel.read_ahead.poll_time(drop_time, context));
            channel.read_ahead.is_abandoned = true;
            Poll::Ready(Ok(Err(create_abandonment_error())))
        })
        .await
    }

    /// Records `new_bytes` that were appended to `old_bytes` of input.
    pub(super) fn record_input(&mut self, old_bytes: usize, new_bytes: usize) {
        let now = Instant::now();
        if (self.output_block_time).is_some_and(|time| now - time > BATCH_OUTPUT_DELAY) {
            self.arrivals.clear_marks();
        }
        self.arrivals.record_input(old_bytes, new_bytes, now);
    }

    /// Appends to `input`, unless the budget is low. An error of the socket ends the input, and
    /// the requests before it are still executed.
    fn poll_end_of_input(&mut self, context: &mut Context) -> Poll<()> {
        if self.is_from_peer {
            return Poll::Pending;
        }
        let max_bytes = self.input.len() + MAX_READ_AHEAD_BYTES;
        while !self.read_ahead.has_input_ended {
            if let Some(time) = self.read_ahead.next_read_time {
                ready!(self.read_ahead.poll_time(time, context));
                self.read_ahead.next_read_time = None;
            }
            if self.input.len() >= max_bytes {
                ready!(pin!(tokio::task::yield_now()).poll(context));
            }
            let is_budget_low = self.server.clients.is_budget_low();
            let has_input_ended = match is_budget_low {
                true => Poll::Ready(self.is_input_closed().unwrap_or(true)),
                false => (self.poll_receive(context)).map(|result| !matches!(result, Ok(1..))),
            };
            self.read_ahead.has_input_ended = has_input_ended == Poll::Ready(true);
            if has_input_ended.is_pending() && self.input.is_empty() {
                return Poll::Pending;
            }
            if has_input_ended.is_pending() || is_budget_low {
                let interval = self.get_pipeline_wait() / READ_INTERVAL_DIVISOR;
                let interval = interval.clamp(MIN_READ_INTERVAL, MAX_READ_INTERVAL);
                self.read_ahead.next_read_time = Some(Instant::now() + interval);
            }
        }
        Poll::Ready(())
    }
}

fn create_abandonment_error() -> CommandError {
    CommandError::Timeout(format!(
        "the read was dropped after {HALF_CLOSE_TIMEOUT:?}, because the client has ended its input"
    ))
}
