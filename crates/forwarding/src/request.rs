//! A client's request and its result, as they cross a link.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vecgraft_model::{CommandError, Position};

/// One command, or the commands of one transaction, as the client sent them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct EncodedRequest {
    pub commands: Vec<Bytes>,
    pub uses_resp3: bool,
}

impl EncodedRequest {
    pub fn count_bytes(&self) -> usize {
        size_of::<Self>() + self.commands.iter().map(Bytes::len).sum::<usize>()
    }
}

/// One reply for each command. Errors keep their type, because the client's connection decides
/// whether its client may get one that provokes a resend.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct EncodedResult {
    pub position: Position,
    pub replies: Vec<Result<Bytes, CommandError>>,
}

impl EncodedResult {
    pub fn count_bytes(&self) -> usize {
        self.replies.iter().flatten().map(Bytes::len).sum()
    }
}

pub type RequestOutcome = Result<EncodedResult, CommandError>;
