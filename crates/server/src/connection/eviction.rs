//! Answers the rest of a pipeline or transaction that does not fit the client budget.
//!
//! Stock clients resend a whole pipeline whose connection is lost, which would repeat its writes and
//! hide the reason. So every remaining request gets an error before the connection closes. Only their
//! number is held.

use super::CloseReason;
use super::burst::{MAX_DRAIN_TIME, MAX_PIECE_INTERVAL, QUIET_TIME};
use super::channel::Channel;
use bytes::BytesMut;
use std::task::Poll;
use std::time::{Duration, Instant};
use tokio::time::timeout;

/// Errors that are encoded at a time.
const ERROR_BATCH_SIZE: usize = 256;
/// Ends the errors of a client that never pauses, so that it connects again.
const MAX_REFUSAL_TIME: Duration = Duration::from_secs(60);
/// How long a client that has not written may pause inside a request.
const PARTIAL_REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

impl Channel {
    /// Discards the array request that starts `input`, however large it is.
    pub async fn discard_request(&mut self) -> Result<(), CloseReason> {
        self.request_counter.skip_requests(&mut self.input, 1)?;
        self.release_request_buffer();
        while self.request_counter.is_inside_request() {
            // The pauses of this request do not end its pipeline.
            self.pipeline.record_piece();
            let input = timeout(PARTIAL_REQUEST_TIMEOUT, self.read_input()).await;
            input.unwrap_or(Err(CloseReason::CloseRequested))?;
            self.request_counter.skip_requests(&mut self.input, 0)?;
        }
        Ok(())
    }

    /// Replies with `reason` to `unanswered_count` requests that were parsed, and to all that follow
    /// until the client pauses. Fails if the replies that the connection holds get it evicted again.
    pub async fn refuse_pipeline(
        &mut self,
        reason: &CloseReason,
        mut unanswered_count: usize,
    ) -> Result<(), CloseReason> {
        unanswered_count += self
            .request_counter
            .skip_requests(&mut self.input, usize::MAX)?;
        while self.read_ahead.move_chunk(&mut self.input).is_some() {
            unanswered_count += self
                .request_counter
                .skip_requests(&mut self.input, usize::MAX)?;
        }
        self.input = BytesMut::from(&self.input[..]);
        self.set_external_bytes(0);
        self.readmit()?;
        let mut has_input_ended = false;
        // An idle client, such as a subscriber, gets `reason` without a request.
        let mut needs_reason = !self.replies.has_written();
        let start_time = Instant::now();
        let mut progress_time = start_time;
        loop {
            // A client that has had its errors and goes on sending makes only shorter pauses.
            let pause_time = match start_time.elapsed() < MAX_DRAIN_TIME {
                true => MAX_PIECE_INTERVAL,
                false => QUIET_TIME,
            };
            let step = self.poll_until(|channel, context| {
                if channel.replies.get_pending_write_count() == 0 {
                    channel.burst = None;
                }
                if unanswered_count > 0 && channel.replies.is_empty() {
                    let error_count = unanswered_count.min(ERROR_BATCH_SIZE);
                    (0..error_count).for_each(|_| channel.replies.get_writer().write_error(reason));
                    (unanswered_count, needs_reason) = (unanswered_count - error_count, false);
                    return Poll::Ready(Ok(()));
                }
                let has_timed_out = start_time.elapsed() > MAX_REFUSAL_TIME;
                if has_input_ended
                    || (has_timed_out && !channel.request_counter.is_inside_request())
                {
                    return Poll::Pending;
                }
                (channel.poll_receive(context))
                    .map_ok(|byte_count| has_input_ended = byte_count == 0)
            });
            let result = timeout(pause_time, step).await.ok().transpose()?;
            unanswered_count += self
                .request_counter
                .skip_requests(&mut self.input, usize::MAX)?;
            if result.is_some() {
                progress_time = Instant::now();
            }
            let awaits_request = self.request_counter.is_inside_request()
                && (self.replies.has_written()
                    || progress_time.elapsed() < PARTIAL_REQUEST_TIMEOUT);
            let has_paused = result.is_none() && !awaits_request;
            if unanswered_count == 0
                && self.replies.is_empty()
                && (has_paused || has_input_ended || start_time.elapsed() > MAX_REFUSAL_TIME)
            {
                if needs_reason {
                    self.replies.get_writer().write_error(reason);
                }
                return Ok(());
            }
        }
    }
}
