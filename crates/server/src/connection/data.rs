//! Hands reads and writes to the backend.

use super::{Connection, estimate_command_bytes};
use crate::backend::Backend;
use crate::reply_shape::ReplyShape;
use crate::requester::{CloseReason, EncodedCommands, ReadRequest, Requester, WriteRequest};
use crate::write_order::WriteScope;
use bytes::Bytes;
use vecgraft_model::{CommandError, DataCommand, Position, ReadCommand, Transaction};
use vecgraft_protocol::{Command, Request};

impl<B: Backend> Connection<B> {
    /// A parsed query can be many times as large as its text. If `parsed_bytes` do not fit the client budget,
    /// the search waits as text, and is then parsed again.
    pub(super) async fn reserve_parsed_search(
        &mut self,
        request: Result<Request, CommandError>,
        parsed_bytes: usize,
    ) -> Result<Result<Request, CommandError>, CloseReason> {
        let is_search = request.as_ref().is_ok_and(|request| {
            matches!(&request.command, Command::Data(DataCommand::Read(read)) if read.get_search().is_some())
        });
        if !is_search || self.channel.try_reserve_reply(parsed_bytes) {
            return Ok(request);
        }
        drop(request);
        self.charge_session_state(estimate_command_bytes(&self.arguments, 0));
        self.flush_reads().await?;
        Ok(
            match self.channel.wait_for_reservation(|_| parsed_bytes).await? {
                true => self.command_parser.parse_command(&self.arguments),
                false => Err(CommandError::OutOfMemory(format!(
                    "a query that needs {parsed_bytes} bytes does not fit --max-client-memory beside the buffers of all clients"
                ))),
            },
        )
    }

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
        let shape = (read.get_cursor_options()).map_or(shape, |options| ReplyShape::Cursor {
            reports_position,
            options,
            user_name: self.user.name.clone(),
        });
        let shape = match &read {
            ReadCommand::Watch { keys } => match self.watches.add_keys(keys) {
                Ok(result) => {
                    self.watches.began_on_primary |= B::is_accepting_writes(&self.server);
                    ReplyShape::Watch {
                        reports_position,
                        result,
                    }
                }
                Err(error) => {
                    self.flush_reads().await?;
                    self.write_reply(&vecgraft_model::Reply::Error(error));
                    return Ok(());
                }
            },
            _ => shape,
        };
        self.execute_reads(ReadRequest {
            reads: [read].into(),
            encoded,
            min_position,
            shape,
            ..ReadRequest::default()
        })
        .await
    }

    pub(super) async fn execute_reads(
        &mut self,
        mut request: ReadRequest,
    ) -> Result<(), CloseReason> {
        self.channel.finish_writes().await?;
        self.is_request_unanswered = false;
        self.channel.unanswered_count += 1;
        if request.get_single_search().is_some() {
            self.channel.record_search(request.encoded[0].len());
        }
        B::execute_reads(
            &self.server,
            &mut self.session,
            &mut self.channel,
            &mut request,
        )
        .await?;
        if let Some(ReadCommand::Search(search)) = request.reads.pop() {
            self.command_parser.recycle_search(search);
        }
        Ok(())
    }

    pub(super) async fn flush_reads(&mut self) -> Result<(), CloseReason> {
        if self.channel.unanswered_count > 0 {
            Box::pin(B::flush_reads(
                &self.server,
                &mut self.session,
                &mut self.channel,
            ))
            .await?;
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
        let request = WriteRequest {
            scope: WriteScope::from_transaction(&transaction),
            transaction,
            encoded,
            byte_count,
            min_position,
            arrival_bound: self.input_time,
            version: self.channel.replies.version,
            conflict_start: self.channel.machine.get_conflict_start(),
        };
        self.channel
            .submit_write(&self.server, &mut self.session, request, shape)
            .await
    }
}
