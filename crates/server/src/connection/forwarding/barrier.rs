//! Orders a routed write of unknown outcome before its connection's later requests, or cancels it.
//!
//! Invariant: after such a write, a router sends nothing else for the connection until a barrier has
//! passed through the primary's write queue. [`WriteFence`] refuses the write from then on.

use super::router::RETRY_INTERVAL;
use crate::connection::transaction::ReplyShape;
use crate::connection::{CloseReason, Connection};
use std::time::Instant;
use tokio::time::{sleep, timeout_at};
use vecgraft_cluster::{Node, PendingWrite};
use vecgraft_forwarding::{Commands, WriteFence, WriteOrigin};
use vecgraft_model::{CommandError, Transaction};

/// The reply to an empty transaction.
const BARRIER_REPLY: &[u8] = b"*0\r\n";

#[derive(Default)]
pub struct WriteOrder {
    /// On a router, set by the first batch for the primary. On a node, that of the batch.
    origin: Option<WriteOrigin>,
    /// On a router: a write has an unknown outcome, and no barrier has followed it.
    needs_barrier: bool,
    /// On a node: the rest of the batch is refused too, so that the router can send it again.
    has_refused_write: bool,
}

impl WriteOrder {
    pub(super) fn from_origin(origin: Option<WriteOrigin>) -> Self {
        Self {
            origin,
            ..Self::default()
        }
    }

    pub(super) fn get_origin(&mut self) -> &mut WriteOrigin {
        self.origin.get_or_insert_with(WriteOrigin::create_random)
    }

    pub(super) fn record_unknown_outcome(&mut self) {
        self.get_origin().epoch += 1;
        self.needs_barrier = true;
    }

    /// Submits `transaction` to `node`, unless it is a router's and `fence` refuses it.
    pub fn submit_write(
        &mut self,
        fence: &WriteFence,
        node: &Node,
        transaction: Transaction,
        byte_count: usize,
    ) -> Result<PendingWrite, CommandError> {
        let submit = || node.submit(transaction, byte_count);
        let write = match self.origin {
            None => Some(submit()),
            Some(_) if self.has_refused_write => None,
            Some(origin) => fence.submit_if_current(origin, node.get_leadership_nonce(), submit),
        };
        self.has_refused_write = write.is_none();
        write.ok_or_else(|| {
            CommandError::NoReplicas(
                "the primary changed after the router sent the write, which was not applied".into(),
            )
        })
    }
}

impl Connection {
    /// Sends a barrier if one is needed. Returns false if none has succeeded by `deadline`.
    pub(super) async fn send_barrier(&mut self, deadline: Instant) -> Result<bool, CloseReason> {
        while self.write_order.needs_barrier {
            let max_wait = deadline.saturating_duration_since(Instant::now());
            if max_wait.is_zero() {
                return Ok(false);
            }
            let commands = Commands {
                origin: self.write_order.origin,
                ..Commands::default()
            };
            let (forwarder, loop_index) = (&self.server.forwarder, self.channel.loop_index);
            let sending = forwarder.send_to_primary(loop_index, commands, max_wait);
            let sending = timeout_at(deadline.into(), sending);
            match self.channel.wait_for(sending).await? {
                Ok(Ok(answer)) if answer.bytes == BARRIER_REPLY => {
                    self.record_routed_position(answer.position);
                    self.write_order.needs_barrier = false;
                }
                _ => self.channel.wait_for(sleep(RETRY_INTERVAL)).await?,
            }
        }
        Ok(true)
    }

    pub(super) async fn submit_barrier(&mut self) -> Result<(), CloseReason> {
        if let Some(origin) = self.write_order.origin {
            self.server.forwarding.write_fence.raise_min_epoch(origin);
        }
        let shape = ReplyShape::Exec {
            reports_position: false,
            slots: Vec::new(),
        };
        self.submit_writes(Transaction::new(), 0, shape).await
    }
}
