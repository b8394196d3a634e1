//! Submits a connection's writes, and encodes their results.

use super::{Channel, read_budget};
use crate::backend::{Backend, PendingWrite};
use crate::connection::machine::{Event, Wait, WriteDecision};
use crate::connection::reply_queue::{MIN_WAITING_RESULT_BYTES, ReplyQueue, WriteSize};
use crate::connection::socket::{get_tcp_stream, read_socket_status};
use crate::metrics::CommandKind;
use crate::reply_shape::ReplyShape;
use crate::requester::{CloseReason, Requester, WaitReason, WriteRequest, has_reads};
use crate::server::Server;
use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Instant;
use vecgraft_model::{CommandError, DataCommand};

impl<B: Backend> Channel<B> {
    /// Makes the result of `request` the reply to the current request, without waiting for it.
    pub async fn submit_write(
        &mut self,
        server: &Arc<Server<B>>,
        session: &mut B::Session,
        request: WriteRequest,
        shape: ReplyShape,
    ) -> Result<(), CloseReason> {
        let size = WriteSize {
            request_bytes: request.byte_count,
            has_reads: has_reads(&request.transaction),
        };
        if size.has_reads {
            // Unread replies take up to half of the budget.
            let max_bytes = self.registration.get_budget_bytes() / 8 * 3;
            self.wait_for_replies(move |replies| replies.has_open_window(max_bytes))
                .await?;
        }
        let preparation = B::prepare_write(server, session, self, &request).await?;
        let is_first = self.replies.get_pending_write_count() == 0;
        let first_write = is_first.then(|| request.encoded.clone());
        let write = match self.admit_write().await?.or(preparation.err()) {
            Some(error) => B::PendingWrite::from_error(error),
            None => {
                if request.transaction.iter().any(is_increment) {
                    (self.machine).handle_event(Event::IncrementSubmitted, request.arrival_bound);
                }
                self.submit_in_order(session, request).await?
            }
        };
        if let Some(error) = write.get_refusal() {
            self.machine
                .handle_event(Event::WriteRefused(error), Instant::now());
        }
        if let Some(first_write) = first_write {
            self.replies.first_write = first_write;
        }
        self.replies.push_write(write, shape, size);
        Ok(())
    }

    /// Waits until every write of this connection has its result.
    pub async fn finish_writes(&mut self) -> Result<(), CloseReason> {
        self.wait_for_replies(|replies| replies.get_pending_write_count() == 0)
            .await
    }

    /// Lets a handover that this connection requests proceed. No write may be pending.
    pub fn end_pipeline(&mut self) {
        self.machine
            .handle_event(Event::HandoverRequested, Instant::now());
        self.write_permit = None;
    }

    async fn wait_for_replies(
        &mut self,
        condition: impl Fn(&ReplyQueue<B::PendingWrite>) -> bool,
    ) -> Result<(), CloseReason> {
        if condition(&self.replies) {
            return Ok(());
        }
        self.wait_until(WaitReason::Other, move |channel, _| {
            match condition(&channel.replies) {
                true => Poll::Ready(()),
                false => Poll::Pending,
            }
        })
        .await
    }

    /// Returns the error with which the machine refuses the next write, if it does.
    async fn admit_write(&mut self) -> Result<Option<CommandError>, CloseReason> {
        if self.write_permit.is_none() {
            let permit = self.server.write_gate.clone().acquire_permit();
            self.write_permit = Some(self.wait_for(WaitReason::Other, permit).await?);
            self.machine
                .handle_event(Event::WritePermitAcquired, Instant::now());
        }
        if self.machine.is_write_late() {
            self.report_peer_close(Instant::now())?;
        }
        if B::must_disconnect_writer(&self.server, self.get_client()) {
            self.get_client().request_drain();
        }
        let (accepts_writes, close_request) = (
            B::is_accepting_writes(&self.server),
            self.get_close_request(),
        );
        self.machine
            .admit_write(accepts_writes, close_request, Instant::now())
    }

    /// Submits `request`, unless that could overwrite a later write of the same client.
    async fn submit_in_order(
        &mut self,
        session: &mut B::Session,
        request: WriteRequest,
    ) -> Result<B::PendingWrite, CloseReason> {
        if B::WATCHES_CLIENT_INPUT {
            self.registration
                .share_socket(get_tcp_stream(&mut self.socket))?;
        }
        let reason = loop {
            let deadline = {
                let server = &self.server;
                let read_status = || {
                    let (read_ahead_bytes, uses_tls) = (
                        self.input.get_read_ahead_bytes(),
                        server.settings.access.tls.is_some(),
                    );
                    let may_read_ahead =
                        read_budget(&server.clients).may_read_backlog(read_ahead_bytes, uses_tls);
                    read_socket_status(&mut self.socket, may_read_ahead)
                };
                let mut writes = server.recent_writes.lock();
                if let Err(error) = B::record_unknown_writes(server, &mut writes) {
                    return Ok(B::PendingWrite::from_error(error));
                }
                match self.machine.decide_write(
                    &mut writes,
                    &request.scope,
                    Instant::now(),
                    read_status,
                )? {
                    WriteDecision::Submit => {
                        if B::WATCHES_CLIENT_INPUT && self.machine.has_input_ended() {
                            self.registration.record_end_of_input();
                        }
                        self.has_unmarked_write = true;
                        return Ok(B::submit_write(
                            server,
                            session,
                            &self.registration.client,
                            request,
                        ));
                    }
                    WriteDecision::RefuseConflict => break "has written the same key",
                    WriteDecision::RefuseUnknownConflict => break "may have written the same key",
                    WriteDecision::ReadAhead { deadline } => deadline,
                }
            };
            if deadline.is_none() {
                let read =
                    poll_fn(|context| Poll::Ready(self.poll_read_ahead(context, Instant::now())));
                if read.await?.is_pending() {
                    // The event loop then has the current readiness of the socket.
                    tokio::task::yield_now().await;
                }
            }
            self.run_wait(Wait::Backlog { deadline }).await?;
        };
        Ok(B::PendingWrite::from_error(CommandError::Invalid(format!(
            "not applied: the input of this connection has ended, and another connection {reason} \
             while this write waited"
        ))))
    }

    /// Encodes the replies of the oldest writes that have finished.
    pub(super) fn encode_finished_writes(
        &mut self,
        context: &mut Context,
        now: Instant,
    ) -> io::Result<()> {
        if std::mem::take(&mut self.has_unmarked_write) {
            self.server.accept_order.mark_queue()?;
        }
        while let Some(reservation_bytes) = self.replies.poll_oldest_write(context) {
            let is_reserved = match reservation_bytes {
                0 => true,
                1..MIN_WAITING_RESULT_BYTES => self.registration.try_reserve(reservation_bytes),
                // The planner has charged the encoded copy to the process.
                _ => match self.poll_reservation(reservation_bytes, true) {
                    Poll::Ready(is_reserved) => is_reserved,
                    Poll::Pending => break,
                },
            };
            let submit_time = self
                .replies
                .encode_oldest_write(is_reserved, |result, shape| {
                    if result.is_err_and(CommandError::provokes_resend)
                        && shape.get_guard().is_some()
                    {
                        // The reply is no `READONLY`, so only a close makes the client look for the primary.
                        self.registration.client.request_drain();
                    }
                    self.machine.handle_event(Event::WriteFinished(result), now);
                    self.machine.may_provoke_resend()
                });
            let event_loop = &self.server.event_loops[self.loop_index];
            event_loop.latencies[CommandKind::Write as usize].record_latency(now - submit_time);
            let commands = std::mem::take(&mut self.replies.first_write);
            (self.server.slow_log).record_request(&commands, now - submit_time, self.find_client());
        }
        Ok(())
    }
}

fn is_increment(command: &DataCommand) -> bool {
    use vecgraft_model::WriteCommand::{HashIncrement, HashIncrementFloat};
    matches!(
        command,
        DataCommand::Write(HashIncrement { .. } | HashIncrementFloat { .. })
    )
}
