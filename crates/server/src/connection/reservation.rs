//! Charges a large request or reply to the client budget before its buffer is allocated.
//!
//! A connection waits for room, but at most `RESERVATION_TIMEOUT`: the connections that hold the budget
//! may wait for each other, and a client resends its pipeline after a timeout of its own. It then evicts
//! stalled or larger connections, or fails.

use crate::clients::Registration;
use crate::reply_shape::describe_unfitting_reply;
use futures_util::FutureExt;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;
use tokio::time::{Instant, Sleep, sleep};
use vecgraft_model::{CommandError, Reply, TransactionResult};

/// With `EVICTION_TIMEOUT`, below the 5 s socket timeout of redis-py.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(2);
/// The further wait for evicted connections to free their buffers.
const EVICTION_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(5);
/// A shortage has ended once the connection has not met it for this long.
const SHORTAGE_END_TIME: Duration = Duration::from_secs(1);
/// Exceeds the reply to every write command.
pub const MAX_WRITE_REPLY_BYTES: usize = 1024;

/// All reservations of a connection during one shortage share one timeout.
#[derive(Default)]
pub struct ReservationWait(Option<Shortage>);

struct Shortage {
    start_time: Instant,
    /// When the current reservation first evicted a connection.
    eviction_time: Option<Instant>,
    retry_timer: Pin<Box<Sleep>>,
}

impl ReservationWait {
    /// Adds `byte_count` to the charge until its next update, and returns whether it did.
    /// Without `fits_process` it evicts only stalled connections.
    pub fn poll_reservation(
        &mut self,
        registration: &mut Registration,
        byte_count: usize,
        fits_process: bool,
        context: &mut Context,
    ) -> Poll<bool> {
        if fits_process && registration.try_reserve_with_headroom(byte_count) {
            self.0 = None;
            return Poll::Ready(true);
        }
        if byte_count > registration.get_budget_bytes() {
            return Poll::Ready(false);
        }
        let now = Instant::now();
        (self.0).take_if(|shortage| now > shortage.retry_timer.deadline() + SHORTAGE_END_TIME);
        let shortage = self.0.get_or_insert_with(|| Shortage {
            start_time: now,
            eviction_time: None,
            retry_timer: Box::pin(sleep(RETRY_INTERVAL)),
        });
        shortage.retry_timer.as_mut().reset(now + RETRY_INTERVAL);
        if now > shortage.start_time + RESERVATION_TIMEOUT {
            let eviction_time = shortage.eviction_time.take().unwrap_or(now);
            if fits_process && registration.try_reserve(byte_count) {
                return Poll::Ready(true);
            }
            let evict_clients = || match fits_process {
                true => registration.evict_larger_clients(byte_count),
                // The memory of a client that was evicted by an earlier poll may not be free yet.
                false => registration.evict_stalled_clients() || eviction_time < now,
            };
            if now > eviction_time + EVICTION_TIMEOUT || !evict_clients() {
                return Poll::Ready(false);
            }
            shortage.eviction_time = Some(eviction_time);
        }
        ready!(shortage.retry_timer.poll_unpin(context));
        context.waker().wake_by_ref();
        Poll::Pending
    }
}

/// Replaces the large replies of a committed transaction by errors, and keeps those of its writes.
pub fn discard_large_replies(result: &mut Result<TransactionResult, CommandError>) {
    for reply in result.iter_mut().flat_map(|result| &mut result.replies) {
        let reply_bytes = reply.count_bytes();
        if reply_bytes > MAX_WRITE_REPLY_BYTES {
            *reply = Reply::Error(CommandError::OutOfMemory(format!(
                "{}; the writes of its transaction were applied",
                describe_unfitting_reply(reply_bytes)
            )));
        }
    }
}
