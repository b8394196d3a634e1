//! Pins the encoding of the stream.

use super::messages::*;
use crate::topology::NodeList;
use std::sync::Arc;
use vecgraft_log::LogEntry;
use vecgraft_transport::PinnedEncodings;

#[test]
fn keep_the_messages_of_version_4() {
    let mut encodings = PinnedEncodings::default();
    let request = StreamRequest {
        first_index: 1,
        has_first_entry: true,
        leadership_nonce: Some(2),
        slot: Some(crate::topology::TreeSlot {
            address: "a:1".into(),
            sibling_addresses: Vec::new(),
        }),
    };
    encodings.add_message("StreamRequest", request);
    let entry = LogEntry {
        index: 1,
        header: "header".into(),
        record: "record".into(),
    };
    let list = NodeList {
        leadership_nonce: None,
        cluster_unix_ms: 1,
        is_complete: false,
        nodes: Vec::new(),
    };
    for (name, reply) in [
        (
            "FirstEntryHash",
            StreamReply::FirstEntryHash(hash_entry(&entry)),
        ),
        ("Entries", StreamReply::Entries(vec![entry])),
        ("Purged", StreamReply::Purged),
        ("NotReady", StreamReply::NotReady),
        ("Reading", StreamReply::Reading),
        ("Nodes", StreamReply::Nodes(Arc::new(list))),
    ] {
        encodings.add_message(name, reply);
    }
    encodings.assert_unchanged(include_str!("../../tests/wire-version-4/stream.txt"));
}
