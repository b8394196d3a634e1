//! Submits the writes of a router through the same gate and conflict check as those of clients.

use super::encoding::{encode_result, get_resp_version, parse_command};
use crate::requester::has_reads;
use crate::server::Server;
use crate::write_gate::WritePermit;
use crate::write_order::WriteScope;
use futures_util::FutureExt;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Instant;
use vecgraft_cluster::PendingWrite;
use vecgraft_forwarding::{
    ConflictCheck, EncodedRequest, RequestOutcome, WriteHost, WriteLinkRequest,
};
use vecgraft_model::{CommandError, DataCommand, Transaction, WriteCommand};
use vecgraft_protocol::RespVersion;

/// No client's id has this bit.
const ROUTER_ID_BIT: u64 = 1 << 63;

pub(super) struct LinkWriter<'a> {
    server: &'a Server,
    request: WriteLinkRequest,
    /// The router has checked its connections against one another.
    writer_id: u64,
}

pub(super) struct ParsedWrite {
    transaction: Transaction,
    byte_count: usize,
    version: RespVersion,
}

pub(super) struct PendingLinkWrite {
    write: PendingWrite,
    version: RespVersion,
    /// Those of the router's request.
    command_count: usize,
}

impl<'a> LinkWriter<'a> {
    pub fn new(server: &'a Server, request: WriteLinkRequest) -> Self {
        Self {
            server,
            request,
            writer_id: request.router_id | ROUTER_ID_BIT,
        }
    }

    fn refuse_write(&self, error: CommandError) -> PendingLinkWrite {
        PendingLinkWrite {
            write: PendingWrite::from_error(error),
            version: RespVersion::Resp2,
            command_count: 0,
        }
    }
}

impl WriteHost for LinkWriter<'_> {
    type Write = Result<ParsedWrite, CommandError>;
    type PendingWrite = PendingLinkWrite;
    type Permit = WritePermit;

    fn parse_write(
        &self,
        request: Result<EncodedRequest, CommandError>,
    ) -> (Self::Write, WriteScope) {
        let request = match request {
            Ok(request) => request,
            Err(error) => return (Err(error), WriteScope::from_transaction(&[])),
        };
        let transaction: Result<Transaction, _> =
            request.commands.iter().map(parse_command).collect();
        let scope = WriteScope::from_transaction(transaction.as_deref().unwrap_or_default());
        let write = transaction.map(|transaction| ParsedWrite {
            byte_count: request.count_bytes() + transaction.len() * size_of::<DataCommand>(),
            version: get_resp_version(&request),
            transaction,
        });
        (write, scope)
    }

    async fn acquire_permit(&self) -> WritePermit {
        self.server.node.wait_for_write_capacity().await;
        self.server.write_gate.acquire_link_permit().await
    }

    fn submit_write(
        &self,
        write: Self::Write,
        scope: &WriteScope,
        check: Option<ConflictCheck>,
    ) -> PendingLinkWrite {
        let accepts_writes = self.server.node.is_leading(self.request.leadership_nonce)
            && !self.server.forwarding.write_server.is_closing();
        let mut write = match write {
            Ok(write) if accepts_writes => write,
            Ok(_) => {
                return self
                    .refuse_write(CommandError::ReadOnly("the leadership has ended".into()));
            }
            Err(error) => return self.refuse_write(error),
        };
        let command_count = write.transaction.len();
        if has_reads(&write.transaction) {
            let max_bytes = self.request.max_reply_bytes;
            (write.transaction).push(DataCommand::Write(WriteCommand::LimitReplies { max_bytes }));
        }
        let mut recent_writes = self.server.recent_writes.lock();
        if let Some(check) = check
            && (recent_writes.has_conflict(scope, self.writer_id, check.conflict_start)
                || recent_writes.has_purged_write(self.writer_id, check.open_time))
        {
            return self.refuse_write(CommandError::Invalid(
                "not applied: the input of this connection has ended, and another connection has \
                 written the same key while this write waited"
                    .into(),
            ));
        }
        recent_writes.record_write(scope, self.writer_id, Instant::now());
        PendingLinkWrite {
            write: self.server.node.submit(write.transaction, write.byte_count),
            version: write.version,
            command_count,
        }
    }

    fn finish_submissions(&self) {
        self.server.mark_accept_queue();
    }

    fn is_latest_leadership(&self) -> bool {
        (self.server.node).is_latest_leadership(self.request.leadership_nonce)
    }
}

impl Future for PendingLinkWrite {
    type Output = RequestOutcome;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<RequestOutcome> {
        let result = ready!(self.write.poll_unpin(context));
        Poll::Ready(result.map(|mut result| {
            result.replies.truncate(self.command_count);
            encode_result(result, self.version)
        }))
    }
}
