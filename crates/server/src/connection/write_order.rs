//! Performs the I/O of the check for late writes.

use super::CloseReason;
use super::burst::Burst;
use super::channel::Channel;
use super::machine::WriteDecision;
use super::socket::read_socket_status;
use crate::backend::{BackendSession, PendingWrite};
use crate::requester::WriteRequest;
use crate::server::Server;
use crate::write_order::WriteScope;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;
use std::time::Instant;
use vecgraft_model::CommandError;

/// What a connection may read ahead although the budget is no longer ample. It exceeds a new socket's buffer.
const MAX_EXTRA_READ_AHEAD_BYTES: usize = 256 << 10;

impl Channel {
    /// Submits `transaction`, unless that could overwrite a later write of the same client.
    pub async fn submit_in_order(
        &mut self,
        server: &Arc<Server>,
        backend: &mut BackendSession,
        request: WriteRequest,
    ) -> Result<PendingWrite, CloseReason> {
        let scope = WriteScope::from_transaction(&request.transaction);
        if server.watches_client_input() {
            self.registration
                .share_socket(super::socket::get_tcp_stream(&mut self.socket))?;
        }
        let reason = loop {
            let deadline = {
                let may_read_ahead = self.may_read_ahead();
                let read_status = || read_socket_status(&mut self.socket, may_read_ahead);
                let mut writes = server.recent_writes.lock();
                let now = Instant::now();
                match (self.late_writes).decide_write(&mut writes, &scope, now, read_status)? {
                    WriteDecision::Submit => {
                        self.has_unmarked_write = true;
                        return Ok(backend.submit_write(
                            server,
                            &self.registration.client,
                            request,
                        ));
                    }
                    WriteDecision::RefuseConflict => break "has written the same key",
                    WriteDecision::RefuseUnknownConflict => break "may have written the same key",
                    WriteDecision::ReadAhead { deadline } => deadline,
                }
            };
            match deadline {
                Some(deadline) => tokio::time::sleep_until(deadline.into()).await,
                // The event loop then has the current readiness of the socket.
                None => tokio::task::yield_now().await,
            }
            poll_fn(|context| {
                while matches!(self.poll_read_ahead_chunk(context)?, Poll::Ready(1..))
                    && self.may_read_ahead()
                {}
                Poll::Ready(Ok::<_, CloseReason>(()))
            })
            .await?;
        };
        Ok(PendingWrite::from_error(CommandError::Invalid(format!(
            "not applied: the input of this connection has ended, and another connection {reason} \
             while this write waited"
        ))))
    }

    fn may_read_ahead(&self) -> bool {
        let clients = &self.server.clients;
        let is_small = self.read_ahead.get_memory_bytes() < MAX_EXTRA_READ_AHEAD_BYTES;
        // Unlike a FIN, the end of a TLS stream is visible only once it has been read.
        let lacks_budget = match self.server.settings.tls {
            Some(_) => clients.is_budget_nearly_full(),
            None => clients.is_budget_low(),
        };
        (clients.is_budget_ample() || (is_small && !lacks_budget))
            && !self.burst.as_ref().is_some_and(Burst::has_last_input)
    }
}
