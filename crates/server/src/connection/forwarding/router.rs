//! Sends a router's reads to any node, and its writes to the primary.
//!
//! Invariant: a write is sent again only if it was refused or never sent, and so was every later
//! write of its connection.

use super::{Batch, SealedBatch, is_loading, list_final_replies, split_replies};
use crate::connection::{CloseReason, Connection};
use std::time::{Duration, Instant};
use tokio::time::sleep;
use vecgraft_forwarding::{PrimaryError, Purpose};
use vecgraft_model::{CommandError, DataCommand, Position, Reply};
use vecgraft_protocol::{Command, NodeCommand, write_request};

/// How long a read waits for a node at its connection's position. It covers an election, and is
/// below the 5 s socket timeout of redis-py.
const READ_TIMEOUT: Duration = Duration::from_secs(4);
/// How long a write waits for a primary that accepts it: several elections.
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(10);
/// The most that retrying adds to those waits.
pub(super) const RETRY_INTERVAL: Duration = Duration::from_millis(10);

/// Returns `None` for a command that the router answers itself.
pub(super) fn choose_purpose(command: &Command) -> Option<Purpose> {
    use NodeCommand::{AddVoter, Backup, Failover, RemoveVoter, Save, Wait};
    match command {
        // The primary is the one node that a later request is certain to reach again.
        Command::Data(DataCommand::Read(read)) if read.opens_cursor() => Some(Purpose::Primary),
        Command::Node(NodeCommand::ReadCursor { .. } | NodeCommand::DeleteCursor { .. }) => {
            Some(Purpose::Primary)
        }
        Command::Data(DataCommand::Read(_)) => Some(Purpose::Reads),
        Command::Data(DataCommand::Write(_))
        | Command::Node(
            Wait { .. } | Failover { .. } | AddVoter(_) | RemoveVoter(_) | Backup { .. } | Save,
        ) => Some(Purpose::Primary),
        _ => None,
    }
}

impl Connection {
    /// `queued_requests` are those between `MULTI` and the current request, its `EXEC`.
    pub(in crate::connection) async fn route_transaction(
        &mut self,
        queued_requests: &[u8],
        has_writes: bool,
    ) -> Result<(), CloseReason> {
        let purpose = match has_writes {
            true => Purpose::Primary,
            false => Purpose::Reads,
        };
        self.start_batch(purpose, None);
        let Batch { bytes, lengths, .. } = &mut self.batch;
        write_request(bytes, &["MULTI".into()]);
        bytes.extend_from_slice(queued_requests);
        write_request(bytes, &self.arguments);
        lengths.push_back(bytes.len());
        self.send_batch().await
    }

    pub(super) async fn route_reads(&mut self, mut sealed: SealedBatch) -> Result<(), CloseReason> {
        if !self.send_barrier(sealed.start_time + READ_TIMEOUT).await? {
            let text =
                "no primary can tell the outcome of this connection's write that got TIMEOUT";
            self.fail_requests(&mut sealed, usize::MAX, CommandError::Loading(text.into()));
        }
        let mut progress_time = sealed.start_time;
        while sealed.get_request_count() > 0 {
            let position = self.get_routed_position();
            let commands = self.create_commands(&sealed, position);
            let (forwarder, loop_index) = (&self.server.forwarder, self.channel.loop_index);
            let sending = async {
                let result = forwarder
                    .send_reads(loop_index, Purpose::Reads, commands, None)
                    .await;
                if result.is_err() {
                    sleep(RETRY_INTERVAL).await;
                }
                Ok(result)
            };
            match self.channel.wait_for_read(sending).await? {
                Ok(Ok(answer)) => {
                    self.record_routed_position(answer.position);
                    self.deliver_replies(&mut sealed, list_final_replies(&answer.bytes));
                    progress_time = Instant::now();
                }
                Ok(Err(_)) if progress_time.elapsed() < READ_TIMEOUT => {}
                Ok(Err(reason)) => {
                    (self.server.node.get_router())
                        .inspect(|router| router.forget_position(position));
                    let text =
                        format!("no node can answer this read at position {position}: {reason}");
                    self.fail_requests(&mut sealed, 1, CommandError::Loading(text));
                }
                Err(error) => self.fail_requests(&mut sealed, usize::MAX, error),
            }
            self.channel.wait_for_reply_capacity().await?;
        }
        Ok(())
    }

    pub(super) async fn route_to_primary(
        &mut self,
        mut sealed: SealedBatch,
    ) -> Result<(), CloseReason> {
        let mut progress_time = sealed.start_time;
        while sealed.get_request_count() > 0 {
            if !self.send_barrier(progress_time + FAILOVER_TIMEOUT).await? {
                self.refuse_requests(&mut sealed, "an earlier write has an unknown outcome");
                break;
            }
            let max_wait = FAILOVER_TIMEOUT.saturating_sub(progress_time.elapsed());
            let position = self.get_routed_position();
            let mut commands = self.create_commands(&sealed, position);
            commands.origin = Some(*self.write_order.get_origin());
            let (forwarder, loop_index) = (&self.server.forwarder, self.channel.loop_index);
            let sending = forwarder.send_to_primary(loop_index, commands, max_wait);
            let result = match sealed.batch.is_abandonable {
                true => self.channel.wait_while_open(sending).await?,
                false => self.channel.wait_for(sending).await?,
            };
            let may_retry = progress_time.elapsed() < FAILOVER_TIMEOUT;
            match result {
                Ok(answer) => {
                    self.record_routed_position(answer.position);
                    let mut replies = Vec::from_iter(split_replies(&answer.bytes));
                    if replies.iter().any(|reply| reply.starts_with(b"-TIMEOUT ")) {
                        self.write_order.record_unknown_outcome();
                    }
                    while may_retry && replies.pop_if(|reply| awaits_primary(reply)).is_some() {}
                    if self.deliver_replies(&mut sealed, replies.into_iter()) > 0 {
                        progress_time = Instant::now();
                        self.channel.wait_for_reply_capacity().await?;
                        continue;
                    }
                }
                Err(PrimaryError::NotExecuted(_)) if may_retry => {}
                Err(PrimaryError::NotExecuted(reason)) => {
                    self.refuse_requests(&mut sealed, &reason);
                    break;
                }
                Err(error @ PrimaryError::OutcomeUnknown(_)) => {
                    self.write_order.record_unknown_outcome();
                    let text = format!("{error}; the command may or may not take effect");
                    self.fail_requests(&mut sealed, usize::MAX, CommandError::Timeout(text));
                    break;
                }
            }
            self.channel.wait_for(sleep(RETRY_INTERVAL)).await?;
        }
        Ok(())
    }

    /// Returns the position below which no reply to this connection may be.
    fn get_routed_position(&mut self) -> Position {
        let router = self.server.node.get_router();
        (self.routed_position)
            .or(router.map(|router| router.get_position()))
            .unwrap_or_default()
    }

    pub(super) fn record_routed_position(&mut self, position: Position) {
        self.routed_position = self.routed_position.max(Some(position));
        (self.server.node.get_router()).inspect(|router| router.record_position(position));
    }

    fn refuse_requests(&mut self, sealed: &mut SealedBatch, reason: &str) {
        let text = format!(
            "no primary accepted the command within {} s, and it was not applied: {reason}",
            FAILOVER_TIMEOUT.as_secs()
        );
        self.fail_requests(sealed, usize::MAX, CommandError::NoReplicas(text));
    }

    fn fail_requests(&mut self, sealed: &mut SealedBatch, max_count: usize, error: CommandError) {
        let reply = Reply::Error(error);
        for _ in 0..sealed.get_request_count().min(max_count) {
            sealed.remove_first_request();
            self.write_reply(&reply);
        }
    }
}

/// Returns whether `reply` refuses a write for a reason that a failover ends.
fn awaits_primary(reply: &[u8]) -> bool {
    is_loading(reply) || reply.starts_with(b"-READONLY ") || reply.starts_with(b"-NOREPLICAS ")
}
