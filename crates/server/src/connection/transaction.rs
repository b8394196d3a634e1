//! `MULTI` and `EXEC`, and the mapping from a transaction's result to its reply.

use super::session::create_stateless_reply;
use super::{CloseReason, Connection};
use bytes::Bytes;
use vecgraft_model::{
    CommandError, DataCommand, Position, ReadCommand, Reply, Transaction, TransactionResult,
};
use vecgraft_protocol::{Command, ReplyWriter, Request, RequestLimits, SessionCommand};

/// Bounds the time for which one transaction occupies the pipeline.
const MAX_COMMAND_COUNT: usize = 100_000;

/// An element of the reply to `EXEC`.
pub enum ReplySlot {
    /// The next reply of the transaction's result.
    Data {
        reports_position: bool,
    },
    Constant(Reply),
}

pub enum ReplyShape {
    Single {
        reports_position: bool,
    },
    Exec {
        reports_position: bool,
        slots: Vec<ReplySlot>,
    },
}

impl ReplyShape {
    pub const PLAIN: Self = Self::Single {
        reports_position: false,
    };

    /// `may_resend` tells whether the client may get an error that makes it resend its pipeline.
    pub fn write_result(
        &self,
        writer: &mut ReplyWriter,
        result: Result<TransactionResult, CommandError>,
        may_resend: bool,
    ) {
        let TransactionResult { position, replies } = match result {
            Ok(result) => result,
            Err(error) if may_resend => return writer.write_error(error),
            Err(error) => return writer.write_error(error.prevent_resend()),
        };
        // Inside the reply to `EXEC`, redis-py would return such an error as a value.
        let may_resend = may_resend && matches!(self, Self::Single { .. });
        let mut replies = replies.into_iter();
        let mut write_next_reply = |writer: &mut ReplyWriter, reports_position: bool| {
            let reply = replies
                .next()
                .expect("a result has one reply for each command");
            match reply {
                Reply::Error(error) if may_resend => writer.write_error(error),
                Reply::Error(error) => writer.write_error(error.prevent_resend()),
                reply => {
                    if reports_position {
                        writer.write_position_prefix(position);
                    }
                    writer.write_reply(&reply);
                }
            }
        };
        match self {
            Self::Single { reports_position } => write_next_reply(writer, *reports_position),
            Self::Exec {
                reports_position,
                slots,
            } => {
                if *reports_position {
                    writer.write_position_prefix(position);
                }
                writer.write_array_header(slots.len());
                for slot in slots {
                    match slot {
                        ReplySlot::Data { reports_position } => {
                            write_next_reply(writer, *reports_position)
                        }
                        ReplySlot::Constant(reply) => writer.write_reply(reply),
                    }
                }
            }
        }
    }
}

#[derive(Default)]
pub struct QueuedTransaction {
    commands: Transaction,
    slots: Vec<ReplySlot>,
    min_position: Option<Position>,
    request_bytes: usize,
    argument_count: usize,
    /// Set once a command was refused. Nothing is kept from then on.
    is_aborted: bool,
}

impl QueuedTransaction {
    pub fn count_request(&mut self, arguments: &[Bytes]) {
        self.request_bytes += arguments.iter().map(Bytes::len).sum::<usize>();
        self.argument_count += arguments.len();
    }

    pub fn get_byte_count(&self) -> usize {
        match self.is_aborted {
            true => 0,
            false => self.request_bytes + self.argument_count * size_of::<DataCommand>(),
        }
    }

    fn queue_request(
        &mut self,
        Request {
            command,
            min_position,
        }: Request,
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
                if let DataCommand::Read(ReadCommand::Search(request)) = &command {
                    // A parsed query term takes as much memory as an argument.
                    self.argument_count += request.filter.count_terms();
                }
                self.commands.push(command);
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
        Ok(())
    }
}

impl Connection {
    pub(super) async fn execute_in_transaction(
        &mut self,
        request: Result<Request, CommandError>,
    ) -> Result<(), CloseReason> {
        let mut transaction = self
            .transaction
            .take()
            .expect("MULTI started a transaction");
        match request {
            Ok(Request {
                command: Command::Exec,
                min_position,
            }) => {
                return self.execute_transaction(transaction, min_position).await;
            }
            Ok(Request {
                command: Command::Discard,
                ..
            }) => {
                self.write_reply(&Reply::OK);
                return Ok(());
            }
            Ok(Request {
                command: Command::Session(command @ SessionCommand::Quit),
                ..
            }) => {
                return self.execute_session_command(command).await;
            }
            Ok(Request {
                command: Command::Multi,
                ..
            }) => self.write_invalid("MULTI calls can not be nested"),
            request => match request.and_then(|request| transaction.queue_request(request)) {
                Ok(()) => self.write_reply(&Reply::Status("QUEUED")),
                Err(error) => {
                    transaction = QueuedTransaction {
                        is_aborted: true,
                        ..Default::default()
                    };
                    self.write_reply(&Reply::Error(error));
                }
            },
        }
        self.transaction = Some(transaction);
        Ok(())
    }

    async fn execute_transaction(
        &mut self,
        transaction: QueuedTransaction,
        min_position: Option<Position>,
    ) -> Result<(), CloseReason> {
        let byte_count = transaction.get_byte_count();
        let QueuedTransaction {
            commands, slots, ..
        } = transaction;
        if transaction.is_aborted {
            let message = "EXECABORT Transaction discarded because of previous errors.";
            self.channel.replies.get_writer().write_error(message);
            return Ok(());
        }
        if !self
            .wait_for_position(transaction.min_position.max(min_position))
            .await?
        {
            return Ok(());
        }
        let shape = ReplyShape::Exec {
            reports_position: min_position.is_some(),
            slots,
        };
        if commands
            .iter()
            .any(|command| matches!(command, DataCommand::Write(_)))
        {
            return self.submit_writes(commands, byte_count, shape).await;
        }
        let reads = commands.into_iter().filter_map(|command| match command {
            DataCommand::Read(read) => Some(read),
            DataCommand::Write(_) => None,
        });
        Box::pin(self.execute_reads(reads.collect(), shape)).await
    }
}
