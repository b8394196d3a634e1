//! Pins the encoding of polls and their replies.

use super::messages::*;
use std::sync::Arc;
use std::time::Duration;
use vecgraft_model::*;
use vecgraft_store::QuerySample;
use vecgraft_transport::PinnedEncodings;

/// Each variant occurs, and two flags differ, for at least one `index` from 0 to 4.
fn create_status(index: usize) -> NodeStatus {
    use {NodeRole::*, ServingState::*};
    let get_flag = |flag_number: u8| flag_number >> index & 1 == 1;
    let sync_modes = [
        SyncMode::None,
        SyncMode::Graph,
        SyncMode::Rebuild,
        SyncMode::Resume,
    ];
    NodeStatus {
        address: "a:1".into(),
        role: [Primary, Voter, ReadReplica][index % 3],
        is_recovering: get_flag(1),
        state: [Serving, Syncing, CatchingUp, Rebuilding, Unreachable][index],
        is_ready: get_flag(2),
        age_ms: 1,
        detail: "detail".into(),
        position: Position(2),
        history_point: Some(HistoryPoint {
            nonce: 3,
            position: Position(4),
        }),
        applied_index: 5,
        shard_count: 6,
        key_count: 7,
        lag_ms: 8,
        last_sync_mode: sync_modes[index % 4],
        last_sync_bytes: 9,
        rebuild_count: 10,
        holds_shared_graph: get_flag(3),
        local_vector_percent: 11,
        awaits_first_checkpoint: get_flag(4),
        stores_vectors_on_disk: get_flag(5),
        memory_limit_bytes: 12,
        exceeds_memory_limit: get_flag(6),
        is_disk_low: get_flag(7),
        free_memory_bytes: 13,
        spare_disk_bytes: 14,
        is_memory_low: get_flag(8),
        is_durable: get_flag(9),
        primary_address: Some("b:1".into()),
        upstream_address: Some("c:1".into()),
        sync_progress: Some(SyncProgress {
            received_bytes: 15,
            total_bytes: 16,
            elapsed_ms: 17,
        }),
        searches_per_second: 18,
        release: "0.4.0".into(),
        cluster_version: ClusterVersion(19),
        max_cluster_version: ClusterVersion(20),
    }
}

#[test]
fn keep_the_messages_of_version_4() {
    let mut encodings = PinnedEncodings::default();
    (0..5).for_each(|index| encodings.add_message("NodeStatus", create_status(index)));
    let poll = Poll {
        report: Some(Report {
            status: create_status(0),
            log: Some(LogReport {
                first_index: 1,
                resume_index: 2,
                lag: Duration::from_millis(3),
            }),
            failed_upstream: Some("a:1".into()),
            round_trip: Duration::from_millis(4),
        }),
        needs_nodes: true,
        address: Some("b:1".into()),
        query_samples: vec![QuerySample {
            table_id: TableId(5),
            query: "query".into(),
            weight: 6,
        }],
        claim: Some(Claim {
            address: "c:1".into(),
            nonce: Some(7),
            voters: vec!["d:1".into()],
            state: None,
            early_end: None,
        }),
    };
    encodings.add_message("Poll", poll);
    let reply = PrimaryReply {
        address: "a:1".into(),
        lineage: Some(Lineage::for_new_cluster(1, Position(2))),
        position: Position(3),
        commit_index: 4,
        cluster_unix_ms: 5,
        is_history_complete: true,
        confirmed_index: Some(6),
        assignment: Some(Assignment {
            upstream: "b:1".into(),
            slot: Some(TreeSlot {
                address: "c:1".into(),
                sibling_addresses: vec!["d:1".into()],
            }),
            relay_delay: Duration::from_millis(7),
        }),
        voters: vec!["e:1".into()],
        node_count: 8,
        nodes: Some(Arc::new(NodeList {
            leadership_nonce: Some(9),
            cluster_unix_ms: 10,
            is_complete: true,
            nodes: vec![create_status(1)],
        })),
        peer_state: Some(Default::default()),
        backlog_index: None,
    };
    encodings.add_message("Primary", PollReply::Primary(reply.into()));
    let redirect = Redirect {
        status: create_status(2),
        voters: vec!["a:1".into()],
        cluster_id: Some(1),
        has_old_disk: true,
        bound_cluster_id: Some(2),
    };
    encodings.add_message("Redirect", PollReply::Redirect(redirect.into()));
    encodings.assert_unchanged(include_str!("../../tests/wire-version-4/topology.txt"));
}
