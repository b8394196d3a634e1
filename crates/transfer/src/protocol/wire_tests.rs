//! Pins the encoding of the transfer service.

use crate::large_document::Trailer;
use crate::planning::SourceRole;
use crate::planning::member_list::Introduction;
use crate::protocol::*;
use std::time::Duration;
use vecgraft_model::TableId;
use vecgraft_store::{ChunkId, KeyRank, LargeDocument, Manifest, PartBounds};
use vecgraft_transport::{DecodeMessage, PinnedEncodings};

/// Of an empty store with one shard.
const MANIFEST_BYTES: &[u8] = include_bytes!("../../tests/wire-version-4/manifest.bin");

#[test]
fn keep_the_messages_of_version_4() {
    let mut encodings = PinnedEncodings::default();
    for request in [
        JoinRequest::Snapshot,
        JoinRequest::Links,
        JoinRequest::Vectors { is_shared: true },
    ] {
        encodings.add_message(
            "Join",
            Hello::Join {
                address: "a:1".into(),
                request,
            },
        );
    }
    encodings.add_message(
        "Read",
        Hello::Read {
            address: "a:1".into(),
            swarm_id: 1,
        },
    );
    encodings.add_message("Scrub", Hello::Scrub);
    encodings.add_message("GraphHeaders", Hello::GraphHeaders { swarm_id: 1 });
    let grant = JoinGrant {
        swarm_id: 1,
        manifest: Manifest::decode(MANIFEST_BYTES).unwrap(),
        graph_header_count: 2,
        introduction: Introduction {
            members: vec!["a:1".into()],
            header_sources: vec!["b:1".into()],
            is_tracked: true,
            origin_delay: Duration::from_millis(3),
        },
    };
    encodings.add_message("JoinReply", Some(JoinReply::Ok(grant)));
    encodings.add_message("heartbeat", None::<()>);
    encodings.add_message("membership", ());
    let payload = Payload {
        byte_count: 1,
        checksum: 2,
    };
    encodings.add_message("HeaderReply", Some(HeaderReply::Ok(payload)));
    encodings.add_message("Peers", ReadReply::Peers(vec!["a:1".into()]));
    for role in [SourceRole::Donor, SourceRole::Relay] {
        let grant = ReadGrant {
            role,
            base_round_trip: Duration::from_millis(1),
            announced_indexes: vec![2],
        };
        encodings.add_message("Accepted", ReadReply::Accepted(grant));
    }
    encodings.add_message("NeedsManifest", ReadReply::NeedsManifest);
    let retry_delay = Duration::from_millis(1);
    for refusal in [
        Refusal::NotServing,
        Refusal::Busy { retry_delay },
        Refusal::Unavailable("reason".into()),
    ] {
        encodings.add_message("Refused", ReadReply::Refused(refusal));
    }
    let (table_id, stripe_index, chunk_index) = (TableId(1), 2, 3);
    let rank = KeyRank::decode_message(&[0x82, 5, 6]).unwrap();
    for chunk_id in [
        ChunkId::Documents {
            stripe_index,
            chunk_index,
        },
        ChunkId::Labels {
            table_id,
            chunk_index,
        },
        ChunkId::Links {
            table_id,
            chunk_index,
        },
        ChunkId::Vectors {
            table_id,
            chunk_index,
        },
        ChunkId::Codes {
            table_id,
            is_replacement: true,
            chunk_index,
        },
        ChunkId::Checksums {
            table_id,
            chunk_index,
        },
        ChunkId::KeyRange {
            stripe_index,
            chunk_index,
        },
    ] {
        let request = PartRequest {
            chunk_id,
            chunk_index: 4,
            first_rank: rank,
            needs_offer: true,
            prefers_compression: false,
        };
        encodings.add_message("Part", ChunkRequest::Part(request));
    }
    encodings.add_message("Poll", ChunkRequest::Poll);
    let part = ChunkHeader::Part {
        bounds: PartBounds {
            upper_bound: 3,
            next_rank: Some(rank),
        },
        payload,
        uncompressed_bytes: Some(4),
    };
    let document = ChunkHeader::LargeDocument(LargeDocument {
        rank,
        byte_count: 1,
        checksum: 2,
    });
    for chunk in [
        Ok(None),
        Ok(Some(part)),
        Ok(Some(document)),
        Err(Refusal::NotServing),
    ] {
        encodings.add_message(
            "ChunkReply",
            ChunkReply {
                announced_indexes: vec![7],
                chunk,
            },
        );
    }
    encodings.add_message(
        "Trailer",
        Trailer {
            upper_bound: 1,
            has_changed: true,
        },
    );
    encodings.assert_unchanged(include_str!("../../tests/wire-version-4/transfer.txt"));
}
