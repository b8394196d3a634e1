//! Finds where a client's pipeline with writes begins and ends, and whether its client is still there.
//!
//! RESP does not mark pipelines. A burst lasts from a write until the connection has neither input
//! nor pending writes, so it contains the rest of that write's pipeline.

use super::CloseReason;
use super::channel::Channel;
use crate::write_gate::WritePermit;
use std::future::poll_fn;
use std::task::{Context, Poll};
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

/// A client that gets no replies and sends nothing for this long has sent its whole pipeline.
const QUIET_TIME: Duration = Duration::from_millis(20);
/// Cuts the burst of a client that sends without a pause, whatever replies it gets.
const MAX_LAST_INPUT_TIME: Duration = Duration::from_millis(100);
/// Time for the reset with which a closed socket, unlike a half-closed one, answers a reply.
const RESET_TIMEOUT: Duration = Duration::from_millis(100);

pub(super) struct Burst {
    _permit: WritePermit,
    /// Set once a handover or a close waits for this burst. It then takes no further input.
    last_input: Option<LastInput>,
}

#[derive(Clone, Copy, PartialEq)]
enum LastInput {
    Complete,
    /// The client was still sending.
    Cut,
}

impl Burst {
    pub fn has_last_input(&self) -> bool {
        self.last_input.is_some()
    }
}

impl Channel {
    /// Call it directly before a write is submitted. Fails if the client has given up meanwhile: it
    /// may have sent a later write on another connection, which this one would overwrite.
    pub async fn admit_write(&mut self) -> Result<(), CloseReason> {
        if self.burst.is_none() {
            let permit = self.server.write_gate.clone().acquire_permit();
            self.burst = Some(Burst {
                _permit: self.wait_for(permit).await?,
                last_input: None,
            });
        }
        if self.has_waited_for_data {
            self.check_open()?;
        }
        if self.read_ahead.has_ended() && !std::mem::replace(&mut self.has_probed_client, true) {
            self.wait_for(sleep(RESET_TIMEOUT)).await?;
            if let Some(error) = self.get_tcp_stream().take_error()? {
                return Err(error.into());
            }
        }
        Ok(())
    }

    /// The connection must have no pending writes.
    pub fn end_burst(&mut self) {
        (self.burst, self.has_waited_for_data) = (None, false);
        self.replies.has_applied_write = false;
    }

    /// Returns whether the connection must close before it starts another request.
    pub fn must_close(&self) -> bool {
        let client = self.get_client();
        let is_in_pipeline = self.burst.is_some() || self.replies.has_applied_write;
        client.is_closing() || (client.is_draining() && !is_in_pipeline)
    }

    /// Sends replies until more input arrives.
    pub async fn read_input(&mut self) -> Result<(), CloseReason> {
        self.shrink_input();
        while !self.poll_until(Self::poll_input).await? {
            self.receive_last_input().await?;
        }
        Ok(())
    }

    /// Returns false, without input, once a handover or a close waits for the burst.
    fn poll_input(&mut self, context: &mut Context) -> Poll<Result<bool, CloseReason>> {
        let has_pending_writes = self.replies.get_pending_write_count() > 0;
        if self.get_client().is_closing() {
            return Poll::Ready(Err(CloseReason::CloseRequested));
        }
        let is_awaited = self.server.write_gate.is_paused() || self.get_client().is_draining();
        match self.burst.as_ref().map(|burst| burst.last_input) {
            Some(None) if is_awaited => {
                match has_pending_writes || self.replies.has_applied_write {
                    true => return Poll::Ready(Ok(false)),
                    false => self.end_burst(),
                }
            }
            Some(Some(last_input)) if self.read_ahead.is_empty() => match last_input {
                _ if has_pending_writes => return Poll::Pending,
                _ if self.server.shutdown.is_cancelled() => self.end_burst(),
                LastInput::Complete if self.input.is_empty() => self.end_burst(),
                // The handover goes ahead, but the rest still belongs to the applied writes.
                _ => self.burst = None,
            },
            _ => {}
        }
        let result = self.poll_receive(context)?;
        if result.is_pending() && !has_pending_writes && self.input.is_empty() {
            self.end_burst();
        }
        if self.must_close() {
            return Poll::Ready(Err(CloseReason::CloseRequested));
        }
        result.map(|byte_count| match byte_count {
            0 => Err(CloseReason::EndOfInput),
            _ => Ok(true),
        })
    }

    /// Reads the rest of the pipeline. It sends no replies, which would make the client send more.
    async fn receive_last_input(&mut self) -> Result<(), CloseReason> {
        let deadline = Instant::now() + MAX_LAST_INPUT_TIME;
        let mut last_input = LastInput::Cut;
        while Instant::now() < deadline && !self.server.clients.is_budget_low() {
            let chunk = poll_fn(|context| self.poll_read_ahead_chunk(context));
            if !timeout(QUIET_TIME, chunk).await.unwrap_or(Ok(false))? {
                last_input = LastInput::Complete;
                break;
            }
        }
        if let Some(burst) = &mut self.burst {
            burst.last_input = Some(last_input);
        }
        Ok(())
    }
}
