//! `MULTI` and `EXEC`.

use super::session::create_stateless_reply;
use super::{CloseReason, Connection};
use crate::backend::Backend;
use crate::reply_shape::{ReplyShape, ReplySlot};
use crate::requester::{EncodedCommands, ReadRequest};
use bytes::Bytes;
use vecgraft_model::{CommandError, DataCommand, Position, ReadCommand, Reply, Transaction};
use vecgraft_protocol::{Command, Request, RequestLimits, Role, SessionCommand};

/// Bounds the time for which one transaction occupies the pipeline.
const MAX_COMMAND_COUNT: usize = 100_000;

#[derive(Default)]
pub struct QueuedTransaction {
    commands: Transaction,
    encoded: EncodedCommands,
    slots: Vec<ReplySlot>,
    min_position: Option<Position>,
    /// The highest role that a queued command needs, and the name of that command.
    requirement: (Role, &'static str),
    request_bytes: usize,
    argument_count: usize,
    /// What the parser has allocated for the commands.
    parsed_bytes: usize,
    /// Set once a command was refused. Nothing is kept from then on.
    is_aborted: bool,
}

impl QueuedTransaction {
    pub fn count_request(&mut self, arguments: &[Bytes], parsed_bytes: usize) {
        self.parsed_bytes += parsed_bytes;
        self.request_bytes += arguments.iter().map(Bytes::len).sum::<usize>();
        self.argument_count += arguments.len();
    }

    pub fn get_requirement(&self) -> (Role, &'static str) {
        self.requirement
    }

    fn abort(&mut self) {
        *self = Self {
            is_aborted: true,
            ..Self::default()
        };
    }

    pub fn get_byte_count(&self) -> usize {
        match self.is_aborted {
            true => 0,
            false => {
                self.request_bytes
                    + (self.argument_count * size_of::<DataCommand>()).max(self.parsed_bytes)
            }
        }
    }

    fn queue_request(
        &mut self,
        Request {
            command,
            min_position,
            name,
            required_role,
        }: Request,
        encoded: Bytes,
    ) -> Result<(), CommandError> {
        let RequestLimits {
            max_request_bytes,
            max_argument_count,
        } = RequestLimits::AUTHENTICATED;
        if self.is_aborted {
            return Ok(());
        }
        if self.slots.len() == MAX_COMMAND_COUNT
            || self.request_bytes > max_request_bytes
            || self.argument_count > max_argument_count
        {
            return Err(CommandError::Invalid(format!(
                "the transaction exceeds the limit of {MAX_COMMAND_COUNT} commands, \
                 {max_argument_count} arguments or {max_request_bytes} bytes"
            )));
        }
        let slot = match command {
            Command::Data(command) => {
                if let DataCommand::Read(read) = &command
                    && let Some(request) = read.get_search()
                {
                    if read.get_cursor_options().is_some() {
                        return Err(CommandError::Invalid(
                            "WITHCURSOR is not supported inside MULTI".into(),
                        ));
                    }
                    // A parsed query term takes as much memory as an argument.
                    self.argument_count += request.filter.count_terms();
                }
                self.commands.push(command);
                self.encoded.push(encoded);
                Some(ReplySlot::Data {
                    reports_position: min_position.is_some(),
                })
            }
            Command::Session(command) => create_stateless_reply(&command).map(ReplySlot::Constant),
            _ => None,
        };
        self.slots.push(slot.ok_or_else(|| {
            CommandError::Invalid(
                "MULTI supports only commands on data, PING, ECHO and SELECT".into(),
            )
        })?);
        self.min_position = self.min_position.max(min_position);
        self.requirement = self.requirement.max((required_role, name));
        Ok(())
    }
}

impl<B: Backend> Connection<B> {
    /// Writes the error line `refusal`. A transaction in progress can then no longer be executed.
    pub(super) fn refuse_request(
        &mut self,
        request: &Result<Request, CommandError>,
        mut refusal: String,
    ) {
        match (&mut self.transaction, request) {
            (None, _) => {}
            (Some(_), Ok(request)) if request.command == Command::Exec => {
                (self.transaction, self.watches) = Default::default();
                refusal.insert_str(0, "EXECABORT Transaction discarded because of: ");
            }
            (Some(transaction), _) => transaction.abort(),
        }
        self.channel.replies.get_writer().write_error(refusal);
    }

    pub(super) async fn execute_in_transaction(
        &mut self,
        request: Result<Request, CommandError>,
        encoded: Bytes,
    ) -> Result<(), CloseReason> {
        let mut transaction = self
            .transaction
            .take()
            .expect("MULTI started a transaction");
        match request {
            Ok(Request {
                command: Command::Exec,
                min_position,
                ..
            }) => {
                return self.execute_transaction(transaction, min_position).await;
            }
            Ok(Request {
                command: Command::Discard,
                ..
            }) => {
                self.watches = Default::default();
                self.write_reply(&Reply::OK);
                return Ok(());
            }
            Ok(Request {
                command: Command::Session(command @ (SessionCommand::Quit | SessionCommand::Reset)),
                ..
            }) => {
                return self.execute_session_command(command).await;
            }
            Ok(Request {
                command: Command::Multi,
                ..
            }) => self.write_invalid("MULTI calls can not be nested"),
            Ok(Request {
                command: Command::Data(DataCommand::Read(ReadCommand::Watch { .. })),
                ..
            }) => {
                self.write_invalid("WATCH inside MULTI is not allowed");
            }
            request => {
                match request.and_then(|request| transaction.queue_request(request, encoded)) {
                    Ok(()) => self.write_reply(&Reply::Status("QUEUED")),
                    Err(error) => {
                        transaction.abort();
                        self.write_reply(&Reply::Error(error));
                    }
                }
            }
        }
        self.transaction = Some(transaction);
        Ok(())
    }

    async fn execute_transaction(
        &mut self,
        transaction: QueuedTransaction,
        min_position: Option<Position>,
    ) -> Result<(), CloseReason> {
        let watches = std::mem::take(&mut self.watches);
        let byte_count = transaction.get_byte_count() + watches.get_memory_bytes();
        let QueuedTransaction {
            mut commands,
            mut encoded,
            mut slots,
            ..
        } = transaction;
        if transaction.is_aborted {
            let message = "EXECABORT Transaction discarded because of previous errors.";
            self.channel.replies.get_writer().write_error(message);
            return Ok(());
        }
        let began_on_primary = watches.began_on_primary;
        let Some(guards) = watches.into_guards() else {
            self.channel.replies.get_writer().write_nil_array();
            return Ok(());
        };
        let (guards, encoded_guards): (Vec<_>, Vec<_>) = guards.into_iter().unzip();
        slots.splice(
            ..0,
            guards.iter().map(|_| ReplySlot::Guard { began_on_primary }),
        );
        commands.splice(..0, guards);
        encoded.insert_many(0, encoded_guards);
        let shape = ReplyShape::Exec {
            reports_position: min_position.is_some(),
            slots,
        };
        let min_position = transaction.min_position.max(min_position);
        if commands
            .iter()
            .any(|command| matches!(command, DataCommand::Write(_)))
        {
            return self
                .submit_writes(commands, encoded, byte_count, min_position, shape)
                .await;
        }
        let reads = commands.into_iter().filter_map(|command| match command {
            DataCommand::Read(read) => Some(read),
            DataCommand::Write(_) => None,
        });
        Box::pin(self.execute_reads(ReadRequest {
            reads: reads.collect(),
            encoded,
            min_position,
            shape,
            ..ReadRequest::default()
        }))
        .await
    }
}
