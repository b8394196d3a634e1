//! Hands reads and writes to the backend.

use super::Connection;
use super::reply_queue::WriteSize;
use crate::backend::PendingWrite;
use crate::reply_shape::ReplyShape;
use crate::requester::{CloseReason, EncodedCommands, ReadRequest, WriteRequest};
use bytes::Bytes;
use vecgraft_model::{DataCommand, Position, ReadCommand, Transaction};

impl Connection {
    pub(super) async fn execute_data_command(
        &mut self,
        command: DataCommand,
        encoded: Bytes,
        byte_count: usize,
        min_position: Option<Position>,
    ) -> Result<(), CloseReason> {
        let (encoded, reports_position) = ([encoded].into(), min_position.is_some());
        let shape = ReplyShape::Single { reports_position };
        let DataCommand::Read(read) = command else {
            return (self.submit_writes(vec![command], encoded, byte_count, min_position, shape))
                .await;
        };
        self.execute_reads(ReadRequest {
            reads: [read].into(),
            encoded,
            min_position,
            shape,
        })
        .await
    }

    pub(super) async fn execute_reads(
        &mut self,
        mut request: ReadRequest,
    ) -> Result<(), CloseReason> {
        self.channel.finish_writes().await?;
        self.is_request_unanswered = false;
        self.channel.unanswered_read_count += 1;
        (self
            .backend
            .execute_reads(&self.server, &mut self.channel, &mut request))
        .await?;
        if let Some(ReadCommand::Search(search)) = request.reads.pop() {
            self.command_parser.recycle_search(search);
        }
        Ok(())
    }

    pub(super) async fn flush_reads(&mut self) -> Result<(), CloseReason> {
        if self.channel.unanswered_read_count > 0 {
            Box::pin(self.backend.flush_reads(&self.server, &mut self.channel)).await?;
        }
        Ok(())
    }

    pub(super) async fn submit_writes(
        &mut self,
        transaction: Transaction,
        encoded: EncodedCommands,
        byte_count: usize,
        min_position: Option<Position>,
        shape: ReplyShape,
    ) -> Result<(), CloseReason> {
        let Self {
            server,
            channel,
            backend,
            ..
        } = self;
        let size = WriteSize {
            request_bytes: byte_count,
            has_reads: (transaction.iter()).any(|command| matches!(command, DataCommand::Read(_))),
        };
        let request = WriteRequest {
            transaction,
            encoded,
            byte_count,
            min_position,
            version: channel.replies.version,
            conflict_start: channel.late_writes.get_conflict_start(),
        };
        if size.has_reads {
            channel.wait_for_reply_window().await?;
        }
        let preparation = backend.prepare_write(server, channel, &request).await?;
        channel.admit_write().await?;
        if server.must_disconnect_writer(channel.get_client()) {
            channel.get_client().request_drain();
        }
        let refusal = channel
            .pipeline
            .check_refusal(server.is_accepting_writes())?;
        let write = match refusal.or(preparation.err()) {
            Some(error) => PendingWrite::from_error(error),
            None => {
                let write = channel.submit_in_order(server, backend, request).await?;
                (write.get_refusal()).inspect(|error| channel.pipeline.record_refusal(error));
                write
            }
        };
        channel.replies.push_write(write, shape, size);
        Ok(())
    }
}
