//! Finds where a client's pipeline with writes begins and ends.
//!
//! RESP does not mark pipelines. A small one arrives at once, and a large one in pieces with pauses.
//! So a burst lasts from a write until the connection has neither input nor pending writes, and no
//! piece of a large pipeline has arrived lately.

use super::CloseReason;
use super::channel::Channel;
use crate::write_gate::WritePermit;
use futures_util::FutureExt;
use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;
use tokio::time::{Instant, Sleep, sleep_until, timeout};
use vecgraft_model::CommandError;

/// Several requests that arrive together are a piece of a pipeline if the last is incomplete, or if
/// they have this size. redis-py sends the smallest pieces.
pub(super) const MIN_PIECE_BYTES: usize = 6000;
/// The longest pause between two pieces, such as a garbage collection in the client.
pub(super) const MAX_PIECE_INTERVAL: Duration = Duration::from_millis(300);
/// Any other client that gets no replies and sends nothing for this long has sent all.
pub(super) const QUIET_TIME: Duration = Duration::from_millis(20);
/// Cuts the input of a client that sends without a pause, whatever replies it gets.
pub(super) const MAX_LAST_INPUT_TIME: Duration = Duration::from_millis(100);
/// The same if it sends pieces. It leaves time to execute them before a handover stops waiting.
const MAX_LAST_PIECE_TIME: Duration = Duration::from_millis(1500);
/// A connection that must close answers further pieces for this long.
pub(super) const MAX_DRAIN_TIME: Duration = Duration::from_secs(3);
/// A node that accepts writes refuses the rest of a refused pipeline for this long, and then closes.
const MAX_REFUSAL_TIME: Duration = Duration::from_secs(1);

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

/// What a connection knows of the requests since it was last idle, whether or not they write.
#[derive(Default)]
pub(super) struct PipelineState {
    /// Expires when no further piece is expected.
    piece_timer: Option<Pin<Box<Sleep>>>,
    /// An error that makes the client resend its pipeline, and until when later writes get it too.
    refusal: Option<(CommandError, Instant)>,
    drain_deadline: Option<Instant>,
    /// A request has waited for an index, a holder, a position or a reservation.
    pub has_waited_for_data: bool,
}

impl PipelineState {
    pub fn record_piece(&mut self) {
        let deadline = Instant::now() + MAX_PIECE_INTERVAL;
        match &mut self.piece_timer {
            Some(timer) => timer.as_mut().reset(deadline),
            None => self.piece_timer = Some(Box::pin(sleep_until(deadline))),
        }
    }

    /// The client may get `error` before the node starts to accept writes in the same pipeline.
    pub fn record_refusal(&mut self, error: &CommandError) {
        if error.provokes_resend() {
            self.refusal = Some((error.clone(), Instant::now() + MAX_REFUSAL_TIME));
        }
    }

    /// Like `record_refusal`, for the result of a queued write. It does not extend an earlier refusal.
    pub fn record_late_refusal(&mut self, error: &CommandError) {
        if self.refusal.is_none() {
            self.record_refusal(error);
        }
    }

    /// Returns the error for a write that the client is going to resend anyway. Fails if the client
    /// never pauses although the node `accepts_writes`: only a new connection starts a new pipeline.
    pub fn check_refusal(
        &mut self,
        accepts_writes: bool,
    ) -> Result<Option<CommandError>, CloseReason> {
        let Some((error, deadline)) = &mut self.refusal else {
            return Ok(None);
        };
        if !accepts_writes {
            *deadline = Instant::now() + MAX_REFUSAL_TIME;
        }
        match Instant::now() < *deadline {
            true => Ok(Some(error.clone())),
            false => Err(CloseReason::CloseRequested),
        }
    }

    fn poll_last_piece(&mut self, context: &mut Context) -> Poll<()> {
        (self.piece_timer.as_mut()).map_or(Poll::Ready(()), |timer| timer.poll_unpin(context))
    }
}

impl Channel {
    /// Call it directly before a write is submitted. Fails if the client has closed during a wait for data.
    pub async fn admit_write(&mut self) -> Result<(), CloseReason> {
        if self.burst.is_none() {
            let permit = self.server.write_gate.clone().acquire_permit();
            self.burst = Some(Burst {
                _permit: self.wait_for(permit).await?,
                last_input: None,
            });
        }
        if self.pipeline.has_waited_for_data {
            self.check_open()?;
        }
        Ok(())
    }

    /// The connection must have no pending writes.
    pub fn end_burst(&mut self) {
        (self.burst, self.pipeline) = Default::default();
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
        let is_draining = self.get_client().is_draining();
        match self.burst.as_ref().map(|burst| burst.last_input) {
            Some(None) if is_draining || self.server.write_gate.is_paused() => {
                match has_pending_writes || self.replies.has_applied_write {
                    true => return Poll::Ready(Ok(false)),
                    false => self.burst = None,
                }
            }
            Some(Some(_)) if self.read_ahead.is_empty() && has_pending_writes => {
                return Poll::Pending;
            }
            Some(Some(last_input)) if self.read_ahead.is_empty() => {
                let is_cut = last_input == LastInput::Cut || !self.input.is_empty();
                match is_cut && !(is_draining && self.has_drained_for_too_long()) {
                    // The handover goes ahead, but the rest still belongs to the applied writes.
                    true => self.burst = None,
                    false => self.end_burst(),
                }
            }
            _ => {}
        }
        let result = self.poll_receive(context)?;
        if result.is_pending()
            && !has_pending_writes
            && (self.input.is_empty() || self.server.shutdown.is_cancelled())
            && self.pipeline.poll_last_piece(context).is_ready()
        {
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

    fn has_drained_for_too_long(&mut self) -> bool {
        let now = Instant::now();
        now > *(self.pipeline.drain_deadline).get_or_insert(now + MAX_DRAIN_TIME)
    }

    /// Reads the rest of the pipeline. It sends no replies, which would make the client send more.
    async fn receive_last_input(&mut self) -> Result<(), CloseReason> {
        let start_time = Instant::now();
        let mut quiet_time = QUIET_TIME;
        let last_input = loop {
            let now = Instant::now();
            let mut max_time = MAX_LAST_INPUT_TIME;
            if (self.pipeline.piece_timer.as_ref()).is_some_and(|timer| timer.deadline() > now) {
                (quiet_time, max_time) = (MAX_PIECE_INTERVAL, MAX_LAST_PIECE_TIME);
            }
            let clients = &self.server.clients;
            if now > start_time + max_time
                || (clients.is_budget_low() && !clients.is_budget_ample())
            {
                break LastInput::Cut;
            }
            let chunk = poll_fn(|context| self.poll_read_ahead_chunk(context));
            match timeout(quiet_time, chunk).await.unwrap_or(Ok(0))? {
                0 => break LastInput::Complete,
                MIN_PIECE_BYTES.. => self.pipeline.record_piece(),
                _ => {}
            }
        };
        if let Some(burst) = &mut self.burst {
            burst.last_input = Some(last_input);
        }
        Ok(())
    }
}
