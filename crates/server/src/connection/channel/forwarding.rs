//! What forwarding needs of a channel: more input for a batch, and a batch as its only input.

use super::{Channel, CloseReason};
use crate::connection::socket;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

impl Channel {
    /// Appends input that has arrived, and returns whether there was any.
    pub async fn read_available_input(&mut self) -> Result<bool, CloseReason> {
        self.poll_until(|channel, context| {
            // An error of the socket comes again with the next read, after the batch.
            let has_input = !channel.server.clients.is_budget_low()
                && matches!(channel.poll_receive(context), Poll::Ready(Ok(1..)));
            Poll::Ready(Ok(has_input))
        })
        .await
    }

    /// Makes `requests` the input, as if they had waited for `age` behind earlier ones.
    pub fn set_peer_input(&mut self, requests: &[u8], age: Duration) {
        let now = Instant::now();
        self.input = requests.into();
        (self.arrivals).record_input(0, requests.len(), now.checked_sub(age).unwrap_or(now));
        self.arrivals.record_input(requests.len(), 0, now);
    }

    /// Returns the replies to a peer's batch so far, up to the first write without a result.
    pub fn get_peer_output(&mut self) -> &mut Vec<u8> {
        // A buffer accepts everything at once, and cannot fail.
        let _ = self.poll_send(&mut Context::from_waker(Waker::noop()));
        socket::get_memory_output(&mut self.socket).expect("a peer's channel has no socket")
    }
}
