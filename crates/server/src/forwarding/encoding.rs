//! Converts requests and results to and from the bytes that cross a link.

use bytes::{Bytes, BytesMut};
use std::cell::RefCell;
use vecgraft_forwarding::{EncodedRequest, EncodedResult};
use vecgraft_model::{CommandError, DataCommand, Reply, SearchRequest, TransactionResult};
use vecgraft_protocol::{
    Command, CommandParser, ReplyWriter, RequestLimits, RequestParser, RespVersion,
};

/// Most requests have fewer arguments.
const EXPECTED_ARGUMENT_COUNT: usize = 32;

thread_local! {
    static COMMAND_PARSER: RefCell<CommandParser> = RefCell::default();
}

pub fn encode_request(commands: &[Bytes], version: RespVersion) -> EncodedRequest {
    EncodedRequest {
        commands: commands.to_vec(),
        uses_resp3: version == RespVersion::Resp3,
    }
}

pub(super) fn get_resp_version(request: &EncodedRequest) -> RespVersion {
    match request.uses_resp3 {
        true => RespVersion::Resp3,
        false => RespVersion::Resp2,
    }
}

/// Ignores `WITHPOSITION`, which the sender obeys.
pub(super) fn parse_command(encoded: &Bytes) -> Result<DataCommand, CommandError> {
    let (mut input, mut arguments) = (
        BytesMut::from(&encoded[..]),
        Vec::with_capacity(EXPECTED_ARGUMENT_COUNT),
    );
    let result = RequestParser::default().parse_request(
        &mut input,
        RequestLimits::AUTHENTICATED,
        &mut arguments,
    );
    if !matches!(result, Ok(true)) {
        return Err(describe_malformed_request());
    }
    match COMMAND_PARSER
        .with_borrow_mut(|parser| parser.parse_command(&arguments))?
        .command
    {
        Command::Data(command) => Ok(command),
        _ => Err(describe_malformed_request()),
    }
}

pub(super) fn recycle_search(search: Box<SearchRequest>) {
    COMMAND_PARSER.with_borrow_mut(|parser| parser.recycle_search(search));
}

pub(super) fn describe_malformed_request() -> CommandError {
    CommandError::Invalid(
        "a forwarded request is not the kind of command that its link carries".into(),
    )
}

/// `byte_count` is about the size of what `write` writes.
pub(super) fn encode_reply(
    version: RespVersion,
    byte_count: usize,
    write: impl FnOnce(&mut ReplyWriter),
) -> Bytes {
    let mut output = Vec::with_capacity(byte_count);
    write(&mut ReplyWriter::new(&mut output, version));
    output.into()
}

pub(super) fn encode_result(result: TransactionResult, version: RespVersion) -> EncodedResult {
    let replies = result.replies.into_iter().map(|reply| match reply {
        Reply::Error(error) => Err(error),
        reply => Ok(encode_reply(version, reply.count_bytes(), |writer| {
            writer.write_reply(&reply)
        })),
    });
    EncodedResult {
        position: result.position,
        replies: replies.collect(),
    }
}

pub fn decode_result(result: EncodedResult) -> TransactionResult {
    let replies = result.replies.into_iter();
    TransactionResult {
        position: result.position,
        replies: replies
            .map(|reply| reply.map_or_else(Reply::Error, Reply::Encoded))
            .collect(),
    }
}
