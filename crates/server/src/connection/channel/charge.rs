//! Charges a connection's memory to the client budget: a large buffer before it is allocated, and any
//! other afterwards.

use super::Channel;
use crate::backend::Backend;
use crate::clients::LARGE_BUFFER_BYTES;
use crate::connection::machine::Buffers;
use crate::requester::{CloseReason, WaitReason};
use std::task::Poll;
use std::time::Instant;

/// A `Bytes` in the list of arguments and one in the command, less the parser's own scratch space.
const PARSED_ARGUMENT_BYTES: usize = 48;

impl<B: Backend> Channel<B> {
    /// Waits until the budget has capacity for the request that starts the input, and for parsing it.
    pub async fn reserve_request(
        &mut self,
        declared_bytes: usize,
        argument_count: usize,
    ) -> Result<(), CloseReason> {
        // Parsing is brief, so it makes a request wait for others, but never exceed the budget alone.
        let total_bytes = (declared_bytes + argument_count * PARSED_ARGUMENT_BYTES)
            .min(self.registration.get_budget_bytes() / 2)
            .max(declared_bytes);
        if total_bytes < LARGE_BUFFER_BYTES {
            return Ok(());
        }
        if total_bytes > self.input.reserved_bytes {
            let count_missing_bytes =
                |channel: &Self| total_bytes.saturating_sub(channel.input.get_charged_bytes());
            if !self.wait_for_reservation(count_missing_bytes).await? {
                return Err(self.describe_eviction());
            }
            self.input.reserved_bytes = total_bytes;
            self.update_charge()?;
        }
        self.input.allocate_request(declared_bytes);
        Ok(())
    }

    /// Adds `count_bytes` to the charge until its next update, and returns whether it did.
    pub async fn wait_for_reservation(
        &mut self,
        count_bytes: impl Fn(&Self) -> usize,
    ) -> Result<bool, CloseReason> {
        self.wait_until(WaitReason::Other, move |channel, _| {
            channel.update_charge()?;
            match count_bytes(channel) {
                0 => Poll::Ready(Ok(true)),
                byte_count => {
                    // The next update of the charge keeps as much of it as a request needs.
                    let total_bytes = channel.expected_input.get_bytes() + byte_count;
                    let fits_process = channel.expected_input.try_grow_to(total_bytes, 0);
                    let result = channel.poll_reservation(byte_count, fits_process);
                    if result != Poll::Ready(true) {
                        channel.charge_buffers();
                    }
                    result.map(Ok)
                }
            }
        })
        .await?
    }

    /// The machine schedules the next attempt.
    pub(super) fn poll_reservation(&mut self, byte_count: usize, fits_process: bool) -> Poll<bool> {
        let result = self.machine.advance_reservation(
            &mut self.registration,
            byte_count,
            fits_process,
            Instant::now(),
        );
        result.map_or(Poll::Pending, Poll::Ready)
    }

    /// Returns the buffers that were charged. Fails if the connection is evicted.
    pub(super) fn update_charge(&mut self) -> Result<Buffers, CloseReason> {
        let buffers = self.charge_buffers();
        let is_evicted = self.get_client().is_evicted()
            && !(self.machine).may_outlast_eviction(&buffers, self.server.clients.exceeds_budget());
        match is_evicted {
            true => Err(self.describe_eviction()),
            false => Ok(buffers),
        }
    }

    pub(super) fn charge_buffers(&mut self) -> Buffers {
        let (buffers, input, registration) =
            (self.get_buffers(), &self.input, &mut self.registration);
        let queue_bytes = buffers.reply_bytes + buffers.pending_write_bytes;
        (self.expected_input).set_bytes(input.reserved_bytes.saturating_sub(buffers.input_bytes));
        registration.set_read_ahead_bytes(input.get_chunk_memory_bytes());
        registration.set_owed_bytes(usize::from(self.machine.has_written(&buffers)) * queue_bytes);
        registration.set_buffer_bytes(
            input.get_charged_bytes()
                + queue_bytes
                + self.external_bytes
                + self.reserved_reply_bytes,
        );
        buffers
    }

    fn describe_eviction(&self) -> CloseReason {
        CloseReason::ClientMemoryLimit(self.server.settings.max_client_memory_bytes)
    }
}
