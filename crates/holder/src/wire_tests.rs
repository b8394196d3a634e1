//! Pins the encoding of requests to holders and their replies.

use crate::messages::*;
use std::sync::Arc;
use vecgraft_model::{ElementType, Metric, SlotIndex, TableId, VectorFormat};
use vecgraft_state::holders::{VectorQuery, VectorRequest, VectorVersion};
use vecgraft_transport::{DecodeMessage, Packed, PinnedEncodings};

#[test]
fn keep_the_messages_of_version_4() {
    let mut encodings = PinnedEncodings::default();
    let Packed(fingerprint) = Packed::decode_message(&Vec::from_iter(6..22)).unwrap();
    for (metric, element_type) in [
        (Metric::L2, ElementType::Float32),
        (Metric::InnerProduct, ElementType::Float16),
        (Metric::Cosine, ElementType::BFloat16),
        (Metric::L2, ElementType::Float64),
    ] {
        let format = VectorFormat {
            element_type,
            dimension: 4,
        };
        let request = VectorRequest {
            log_index: 2,
            table_id: TableId(3),
            query: Some(VectorQuery {
                metric,
                format,
                vector: "vector".into(),
            }),
            versions: vec![VectorVersion {
                node_slot: SlotIndex(5),
                fingerprint,
            }],
        };
        encodings.add_message(
            "Vectors",
            Packed::<RequestBatch>(vec![(1, Request::Vectors(Arc::new(request)))]),
        );
    }
    let status = ReaderStatus {
        cluster_id: Some(2),
        oldest_index: 3,
    };
    encodings.add_message(
        "Status",
        Packed::<RequestBatch>(vec![(1, Request::Status(status))]),
    );
    for reply in [
        Ok("distances".into()),
        Err(Refusal::NotServing),
        Err(Refusal::OtherCluster),
        Err(Refusal::Busy { max_count: 2 }),
        Err(Refusal::Behind {
            log_index: 2,
            expected: 3,
        }),
        Err(Refusal::Overwritten { log_index: 2 }),
        Err(Refusal::Failed("reason".into())),
    ] {
        encodings.add_message("Reply", Packed::<ReplyBatch>(vec![(1, reply)]));
    }
    encodings.assert_unchanged(include_str!("../tests/wire-version-4/holder.txt"));
}
