//! Maps the result of a request to its reply.

use crate::cursors::open_cursor;
use std::sync::{Arc, OnceLock};
use vecgraft_model::{
    CommandError, CursorOptions, Position, Reply, SearchResponse, TransactionResult,
};
use vecgraft_protocol::ReplyWriter;

/// Exceeds the reply to every write command.
pub const MAX_WRITE_REPLY_BYTES: usize = 1024;

/// The position of a `WATCH`, and the number of its keys that existed there.
pub type WatchResult = OnceLock<(Position, usize)>;

/// An element of the reply to `EXEC`.
pub enum ReplySlot {
    /// The next reply of the transaction's result.
    Data {
        reports_position: bool,
    },
    Constant(Reply),
    /// Takes the reply to the check of a `WATCH`, and is no element. These slots come first.
    Guard {
        /// The node accepted writes at the `WATCH`.
        began_on_primary: bool,
    },
}

pub enum ReplyShape {
    Single {
        reports_position: bool,
    },
    /// The reply has all rows of an aggregation, of which the client gets the first page.
    Cursor {
        reports_position: bool,
        options: CursorOptions,
        user_name: Arc<str>,
    },
    /// The reply counts the keys that exist, and the client gets `OK`.
    Watch {
        reports_position: bool,
        result: Arc<WatchResult>,
    },
    Exec {
        reports_position: bool,
        slots: Vec<ReplySlot>,
    },
}

impl Default for ReplyShape {
    fn default() -> Self {
        Self::PLAIN
    }
}

impl ReplyShape {
    pub const PLAIN: Self = Self::Single {
        reports_position: false,
    };

    pub fn is_single(&self) -> bool {
        !matches!(self, Self::Exec { .. })
    }

    /// Returns the first slot of a transaction that follows a `WATCH`.
    pub fn get_guard(&self) -> Option<&ReplySlot> {
        let Self::Exec { slots, .. } = self else {
            return None;
        };
        (slots.first()).filter(|slot| matches!(slot, ReplySlot::Guard { .. }))
    }

    pub fn is_plain(&self) -> bool {
        matches!(
            self,
            Self::Single {
                reports_position: false
            }
        )
    }

    /// Returns the error that would be the whole reply.
    pub fn find_bare_error<'a>(
        &self,
        result: &'a Result<TransactionResult, CommandError>,
    ) -> Option<&'a CommandError> {
        match (self, result.as_ref().map(|result| &result.replies[..])) {
            (_, Err(error)) => Some(error),
            (_, Ok([Reply::Error(error)])) if self.is_single() => Some(error),
            _ => None,
        }
    }

    /// The shape must be `Single`.
    pub fn write_search_response(&self, writer: &mut ReplyWriter, response: &SearchResponse) {
        let Self::Single { reports_position } = self else {
            panic!("the reply to EXEC needs write_result");
        };
        if *reports_position {
            writer.write_position_prefix(response.position);
        }
        writer.write_search_response(response);
    }

    /// `may_resend` tells whether the client may get an error that makes it resend its pipeline.
    pub fn write_result(
        &self,
        writer: &mut ReplyWriter,
        result: Result<TransactionResult, CommandError>,
        may_resend: bool,
    ) {
        let TransactionResult { position, replies } = match (result, self.get_guard()) {
            (Ok(result), _) => result,
            (
                Err(CommandError::ReadOnly(_)),
                Some(ReplySlot::Guard {
                    began_on_primary: true,
                }),
            ) => {
                return writer.write_nil_array();
            }
            // node-redis would resend a transaction without its `WATCH`.
            (Err(error), None) if may_resend => {
                return writer.write_error(error);
            }
            (Err(error), _) => return writer.write_error(error.prevent_resend()),
        };
        // Inside the reply to `EXEC`, redis-py would return such an error as a value.
        let may_resend = may_resend && self.is_single();
        let guard_count = match self {
            Self::Exec { slots, .. } => {
                slots.partition_point(|slot| matches!(slot, ReplySlot::Guard { .. }))
            }
            _ => 0,
        };
        let is_aborted = replies.first() == Some(&Reply::Error(CommandError::WatchedKeyChanged));
        let mut replies = replies.into_iter().skip(guard_count);
        let mut write_next_reply = |writer: &mut ReplyWriter, reports_position: bool| {
            let reply = replies
                .next()
                .expect("a result has one reply for each command");
            let reply = match (self, reply) {
                (
                    Self::Cursor {
                        options, user_name, ..
                    },
                    Reply::Encoded(rows),
                ) => open_cursor(&rows, *options, user_name.clone()).unwrap_or_else(Reply::Error),
                (Self::Watch { result, .. }, reply) => match parse_count(&reply) {
                    Some(existing_count) => {
                        result.get_or_init(|| (position, existing_count));
                        Reply::OK
                    }
                    None => reply,
                },
                (_, reply) => reply,
            };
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
            Self::Single { reports_position }
            | Self::Cursor {
                reports_position, ..
            }
            | Self::Watch {
                reports_position, ..
            } => write_next_reply(writer, *reports_position),
            Self::Exec {
                reports_position,
                slots,
            } => {
                if *reports_position {
                    writer.write_position_prefix(position);
                }
                if is_aborted {
                    return writer.write_nil_array();
                }
                writer.write_array_header(slots.len() - guard_count);
                for slot in slots {
                    match slot {
                        ReplySlot::Data { reports_position } => {
                            write_next_reply(writer, *reports_position)
                        }
                        ReplySlot::Constant(reply) => writer.write_reply(reply),
                        ReplySlot::Guard { .. } => {}
                    }
                }
            }
        }
    }
}

fn parse_count(reply: &Reply) -> Option<usize> {
    match reply {
        Reply::Integer(count) => Some(*count as usize),
        Reply::Encoded(line) => str::from_utf8(line.strip_prefix(b":")?)
            .ok()?
            .trim_end()
            .parse()
            .ok(),
        _ => None,
    }
}

pub fn count_reply_bytes(result: &TransactionResult) -> usize {
    result.replies.iter().map(Reply::count_bytes).sum()
}

pub fn describe_unfitting_reply(reply_bytes: usize) -> String {
    format!(
        "a reply of {reply_bytes} bytes and the buffers of all clients exceed --max-client-memory"
    )
}

/// Replaces the large replies of a committed transaction by errors, and keeps those of its writes.
/// `OOM` would tell the client that nothing was applied.
pub fn discard_large_replies(result: &mut Result<TransactionResult, CommandError>) {
    for reply in result.iter_mut().flat_map(|result| &mut result.replies) {
        let reply_bytes = reply.count_bytes();
        if reply_bytes > MAX_WRITE_REPLY_BYTES {
            *reply = Reply::Error(CommandError::Timeout(format!(
                "{}; the writes of its transaction were applied",
                describe_unfitting_reply(reply_bytes)
            )));
        }
    }
}
