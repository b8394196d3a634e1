//! Performs the I/O of a connection that executes no further request.

use super::Channel;
use crate::backend::Backend;
use crate::connection::machine::{Action, Event, Wait};
use crate::requester::CloseReason;
use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Poll, ready};
use std::time::Instant;
use tokio::io::AsyncWrite;

/// Errors that are encoded at a time.
const ERROR_BATCH_SIZE: usize = 256;

impl<B: Backend> Channel<B> {
    /// Replies with `reason` to every unanswered request, and to all that follow until the client pauses.
    /// Only their number is held. Fails if the connection's replies get it evicted again.
    pub async fn refuse_pipeline(&mut self, reason: &CloseReason) -> Result<(), CloseReason> {
        self.unanswered_count += self.input.discard_all_requests()?;
        (self.external_bytes, self.reserved_reply_bytes) = (0, 0);
        self.machine.handle_event(Event::Evicted, Instant::now());
        let buffers = self.charge_buffers();
        self.registration.readmit();
        // An idle client, such as a subscriber, gets `reason` without a request.
        let mut needs_reason = !self.machine.has_written(&buffers);
        loop {
            match self.run_wait(Wait::Input).await? {
                Action::Receive => {
                    self.unanswered_count += self.input.discard_requests(usize::MAX)?
                }
                Action::RefuseRequests => {
                    let error_count = self.unanswered_count.min(ERROR_BATCH_SIZE);
                    (0..error_count).for_each(|_| self.replies.get_writer().write_error(reason));
                    self.unanswered_count -= error_count;
                    needs_reason = false;
                }
                _ => break,
            }
        }
        if needs_reason {
            self.replies.get_writer().write_error(reason);
        }
        Ok(())
    }

    /// Sends the remaining replies, closes the sending side, and discards input while the machine lingers.
    pub async fn close(mut self, is_error: bool) -> Result<(), CloseReason> {
        (self.input, self.external_bytes, self.reserved_reply_bytes) = Default::default();
        self.machine
            .handle_event(Event::CloseStarted { is_error }, Instant::now());
        self.run_wait(Wait::Close).await?;
        self.machine
            .handle_event(Event::OutputClosed, Instant::now());
        let mut is_shut_down = false;
        // Only an error ends the wait. The alert that ends TLS can block like any output.
        let mut poll_error = |channel: &mut Self, context: &mut std::task::Context| {
            if !is_shut_down
                && ready!(Pin::new(&mut channel.socket).poll_shutdown(context)).is_err()
            {
                return Poll::Ready(());
            }
            is_shut_down = true;
            Poll::Pending
        };
        poll_fn(|context| self.poll_wait(Wait::Close, context, &mut poll_error))
            .await
            .map(drop)
    }
}
