//! Pins the encoding of a link for writes.

use super::messages::*;
use crate::{EncodedRequest, EncodedResult};
use std::time::Duration;
use vecgraft_model::{CommandError, Position};
use vecgraft_transport::{Packed, PinnedEncodings};

#[test]
fn keep_the_messages_of_version_4() {
    let mut encodings = PinnedEncodings::default();
    let conditional = Decision::SubmitUnlessOverwritten {
        request_age: Duration::from_nanos(1),
        close_age: Duration::from_nanos(2),
    };
    let round = Round {
        decisions: vec![Decision::Submit, conditional, Decision::Withdraw],
        validity: Duration::from_nanos(3),
        new_writes: vec![EncodedRequest {
            commands: vec!["command".into()],
            uses_resp3: true,
        }],
    };
    encodings.add_message("Round", Packed(round));
    encodings.add_message(
        "EndOfRound",
        Packed(WriteReply::EndOfRound { decided_count: 3 }),
    );
    let result = EncodedResult {
        position: Position(2),
        replies: vec![Ok("reply".into())],
    };
    let outcomes = vec![Ok(result), Err(CommandError::WatchedKeyChanged)];
    encodings.add_message(
        "Outcomes",
        Packed(WriteReply::Outcomes {
            outcomes,
            is_link_leadership: true,
        }),
    );
    encodings.assert_unchanged(include_str!("../../tests/wire-version-4/writes.txt"));
}
