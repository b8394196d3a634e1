//! Pins the encoding of a link for reads.

use super::messages::*;
use crate::{EncodedRequest, EncodedResult};
use std::time::Duration;
use vecgraft_model::{CommandError, Position};
use vecgraft_transport::{Packed, PinnedEncodings};

#[test]
fn keep_the_messages_of_version_4() {
    use CommandError::*;
    let mut encodings = PinnedEncodings::default();
    let read = ForwardedRead {
        request: EncodedRequest {
            commands: vec!["command".into()],
            uses_resp3: true,
        },
        is_transaction: false,
        min_position: Position(2),
        client_min_position: Position(3),
        pipeline_wait: Duration::from_nanos(4),
        timeout: Some(Duration::from_nanos(5)),
    };
    let batch = ReadBatch {
        reads: [read].into(),
        routing_wait: Duration::from_nanos(6),
        position_timeout: Duration::from_nanos(7),
        max_reply_bytes: 8,
        is_sender_overloaded: true,
    };
    let messages = vec![ReadMessage::Execute(1, batch), ReadMessage::Cancel(9)];
    encodings.add_message("ReadMessage", Packed(messages));
    for end in [
        BatchEnd::Finished,
        BatchEnd::Behind,
        BatchEnd::ReplyTooLarge(6),
        BatchEnd::Refused(UnknownIndex),
    ] {
        let result = EncodedResult {
            position: Position(2),
            replies: vec![Ok("reply".into())],
        };
        let reply = BatchReply {
            lost_position_error: Some(DuplicateIndex),
            outcomes: vec![Ok(result)],
            end,
            position: Position(3),
            position_wait: Duration::from_nanos(4),
            queue_delay: Duration::from_nanos(5),
            has_waited_for_data: true,
        };
        encodings.add_message("BatchReply", Packed::<Vec<(BatchId, _)>>(vec![(1, reply)]));
    }
    let variants = [
        Invalid,
        LimitExceeded,
        Loading,
        LoadingData,
        ReadOnly,
        NoReplicas,
        OutOfMemory,
        Timeout,
    ];
    let errors = variants.map(|create_error| create_error("reason".into()));
    for error in errors.into_iter().chain([WatchedKeyChanged]) {
        encodings.add_message("CommandError", Packed(error));
    }
    encodings.assert_unchanged(include_str!("../../tests/wire-version-4/reads.txt"));
}
