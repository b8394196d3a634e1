//! Ends a connection without the loss of a reply.
//!
//! Stock clients resend a whole pipeline whose connection is lost, which would repeat its writes and
//! hide the reason. So an evicted connection first answers every remaining request with an error. And a
//! socket that is closed with unread input, or gets input later, sends a reset, which can discard
//! replies at the client. So a closing connection discards input until its client closes.

use super::flow_control::FlowControl;
use super::messages::{Action, Buffers, Status};
use super::pipeline::{
    DISCARDED_REQUEST_TIMEOUT, DRAIN_TIMEOUT, INPUT_IDLE_TIMEOUT, PIECE_TIMEOUT,
};
use std::time::{Duration, Instant};

/// Time for a busy client to finish sending and to read. It counts from an eviction, and from the last
/// acknowledgement of a connection that closes.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(60);
/// Replaces it during a shutdown, and is the least linger time after an error.
const SHORT_DELIVERY_TIMEOUT: Duration = Duration::from_secs(2);
/// The least linger time of an orderly close. It is short because a shutdown waits for it.
const MIN_LINGER_TIME: Duration = Duration::from_millis(100);
/// An evicted connection that has not written is closed without its replies if they exceed this.
const MAX_EVICTED_REPLY_BYTES: usize = 128 << 10;

#[derive(Clone, Copy)]
pub enum Closing {
    /// Every request gets the reason of the eviction, until the client pauses.
    Refusing {
        start_time: Instant,
        last_reply_time: Instant,
    },
    /// The remaining replies are sent.
    Flushing { is_error: bool },
    /// The sending side is closed.
    Lingering { min_deadline: Instant },
}

impl Closing {
    pub fn start_eviction(now: Instant) -> Self {
        Self::Refusing {
            start_time: now,
            last_reply_time: now,
        }
    }

    pub fn start_linger(is_error: bool, now: Instant) -> Self {
        let linger_time = if is_error {
            SHORT_DELIVERY_TIMEOUT
        } else {
            MIN_LINGER_TIME
        };
        Self::Lingering {
            min_deadline: now + linger_time,
        }
    }

    pub fn get_next_action(
        &mut self,
        status: &Status,
        flow: &FlowControl,
        last_acknowledgement_time: Option<Instant>,
        now: Instant,
    ) -> Action {
        let buffers = &status.buffers;
        // The state ends at `deadline`. Until then, available input is read by `read_action`.
        let (deadline, read_action) = match self {
            Self::Refusing {
                start_time,
                last_reply_time,
            } => {
                if buffers.unanswered_count > 0 && !buffers.has_unsent_replies {
                    *last_reply_time = now;
                    return Action::RefuseRequests;
                }
                let end_time = *start_time + DELIVERY_TIMEOUT;
                let progress_time = flow.last_input_time.max(*last_reply_time);
                let pause_timeout = match (buffers.is_discarding_request, last_acknowledgement_time)
                {
                    _ if flow.has_read_all_input => Duration::ZERO,
                    _ if !status.is_socket_empty => DELIVERY_TIMEOUT,
                    (true, Some(_)) => DELIVERY_TIMEOUT,
                    (true, None) => DISCARDED_REQUEST_TIMEOUT,
                    (false, _) if progress_time < *start_time + DRAIN_TIMEOUT => PIECE_TIMEOUT,
                    // A client that has had its errors and goes on sending makes only shorter pauses.
                    (false, _) => INPUT_IDLE_TIMEOUT,
                };
                let deadline = end_time.min(progress_time + pause_timeout);
                let receives = now < end_time || buffers.is_discarding_request;
                (
                    (!buffers.has_unsent_replies).then_some(deadline),
                    receives.then_some(Action::Receive),
                )
            }
            Self::Flushing { .. } => {
                let is_flushed = !buffers.has_unsent_replies && !flow.is_output_blocked();
                (is_flushed.then_some(now), Some(Action::Discard))
            }
            Self::Lingering { .. } if flow.has_read_all_input => return Action::Proceed,
            Self::Lingering { min_deadline } => {
                let timeout = if status.is_shutting_down {
                    SHORT_DELIVERY_TIMEOUT
                } else {
                    DELIVERY_TIMEOUT
                };
                let deadline = last_acknowledgement_time.map(|time| time + timeout);
                (deadline.max(Some(*min_deadline)), Some(Action::Discard))
            }
        };
        match read_action {
            _ if deadline.is_some_and(|deadline| now >= deadline) => Action::Proceed,
            Some(action) if flow.can_read(status) => action,
            _ => Action::Sleep { deadline },
        }
    }
}

/// A close would not free the writes in flight, so only the encoded replies count.
pub fn may_keep_replies(buffers: &Buffers, has_written: bool, exceeds_budget: bool) -> bool {
    buffers.reply_bytes <= MAX_EVICTED_REPLY_BYTES || (has_written && !exceeds_budget)
}
