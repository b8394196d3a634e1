//! Damaged records, divergence and graph epochs.

use super::fixture::*;
use crate::*;
use rand::prelude::*;
use vecgraft_model::*;
use vecgraft_state::proposal::check_proposal;
use vecgraft_state::record::Record;

/// Its last record has a catalog, stored, patched and deleted keys, and inserted and released nodes.
fn create_primary_with_history() -> Primary {
    let mut primary = Primary::new(2);
    primary.write_all(
        [create_index("i", "p:")]
            .into_iter()
            .chain((0..12).map(set_point))
            .chain([set_field("p:3", "payload", [7; 1500])]),
    );
    let expire = WriteCommand::Expire {
        key: "p:2".into(),
        time: ExpiryTime::RelativeMs(5),
        conditions: Default::default(),
    };
    primary.write_all([
        set_field("p:3", "n", "1"),
        create_index("j", "p:1"),
        delete_key("p:0"),
        set_point(20),
        set_field("p:4", "n", "1"),
        expire,
    ]);
    let record = Record::decode_record(&primary.log[1].1).unwrap();
    assert_eq!(record.patches.len(), 1);
    primary
}

fn create_follower_before_last_record(primary: &Primary) -> Store {
    let follower = create_store(1);
    for (log_index, record) in &primary.log[..primary.log.len() - 1] {
        follower.apply(*log_index, record).unwrap();
    }
    follower
}

#[test]
fn log_only_the_fields_that_change() {
    let mut primary = create_primary_with_history();
    primary.finish_background_work();
    let delete_field = WriteCommand::HashDelete {
        key: "p:3".into(),
        fields: vec!["n".into()],
    };
    // This write brings the document to the current catalog version.
    primary.write_one(set_field("p:3", "n", "2"));
    for command in [add_version(9, set_field("p:3", "n", "3")), delete_field] {
        primary.write_one(command);
        assert!(primary.log.last().unwrap().1.len() < 100);
    }
    let (follower, redone_follower) = (create_store(3), create_store(5));
    primary.feed_follower(&follower);
    redone_follower.redo(&primary.log).unwrap();
    for store in [&follower, &redone_follower] {
        assert_eq!(get_field(store, "p:3", "n"), Reply::Nil);
        assert_eq!(
            get_field(store, "p:3", "payload"),
            Reply::Bulk(to_bytes([7; 1500]))
        );
        check_derived_state(store);
    }
}

#[test]
fn never_panic_on_a_damaged_record() {
    let primary = create_primary_with_history();
    let (log_index, record) = primary.log.last().unwrap();
    let mut random = StdRng::seed_from_u64(1);
    for round in 0..3 * record.len() {
        let mut damaged = record.to_vec();
        match round % 3 {
            0 => damaged[round / 3] = random.random(),
            1 => damaged[round / 3] ^= 1 << random.random_range(0..8),
            _ => damaged.truncate(1 + round / 3),
        }
        let follower = create_follower_before_last_record(&primary);
        let (old_cursor, old_digest) = (
            follower.get_cursor(),
            read_one(&follower, ReadCommand::Digest),
        );
        match follower.apply(*log_index, &damaged) {
            Ok(_) => follower.verify().unwrap(),
            Err(ApplyError::Malformed { .. }) => {
                assert_eq!(follower.get_cursor(), old_cursor);
                assert_eq!(read_one(&follower, ReadCommand::Digest), old_digest);
            }
            Err(ApplyError::DataDiverged { .. }) => assert_eq!(follower.get_cursor(), old_cursor),
            Err(_) => {}
        }
        let _ = create_follower_before_last_record(&primary).redo(&[(*log_index, damaged.into())]);
    }
}

#[test]
fn accept_as_a_proposal_exactly_the_records_that_apply() {
    let primary = create_primary_with_history();
    let (log_index, record) = primary.log.last().unwrap();
    let mut random = StdRng::seed_from_u64(2);
    for offset in 0..record.len() {
        let mut damaged = record.to_vec();
        damaged[offset] ^= 1 << random.random_range(0..8);
        let follower = create_follower_before_last_record(&primary);
        let check_result =
            check_proposal(&damaged.clone().into(), &follower, &Default::default()).map(drop);
        let outcome = follower.apply(*log_index, &damaged);
        if !matches!(outcome, Ok(ApplyOutcome::Skipped)) {
            assert_eq!(
                check_result.is_ok(),
                outcome.is_ok(),
                "{check_result:?} {outcome:?}"
            );
        }
    }
}

#[test]
fn refuse_the_writes_of_a_record_that_would_not_apply() {
    let mut primary = create_primary_with_history();
    let cursor = primary.store.get_cursor();
    // The planner derives the record's digest from this one.
    primary.store.state.write().cursor.digests.documents ^= 1;
    assert_error_contains(primary.write_one(set_point(30)), "was not applied");
    assert_eq!(primary.store.get_cursor().log_index, cursor.log_index);
    primary.store.state.write().cursor = cursor;
    assert_eq!(primary.write_one(set_point(30)), Reply::Integer(1));
}

#[test]
fn report_diverged_data() {
    let primary = create_primary_with_history();
    let (log_index, bytes) = primary.log.last().unwrap();
    for section in ["document", "vector"] {
        let mut record = Record::decode_record(bytes).unwrap();
        match section {
            "document" => _ = record.changes.pop(),
            _ => record.table_changes[0].inserts[0].1 = &[1; 8],
        }
        let result =
            create_follower_before_last_record(&primary).apply(*log_index, &record.encode_record());
        assert!(
            matches!(result, Err(ApplyError::DataDiverged { section: actual, .. }) if actual == section),
            "{result:?}"
        );
    }
}

#[test]
fn apply_documents_despite_a_diverged_graph_and_recover_by_rebuilding() {
    let primary = create_primary_with_history();
    let (log_index, bytes) = primary.log.last().unwrap();
    let mut record = Record::decode_record(bytes).unwrap();
    record.table_changes[0].graph_delta = &[];
    let follower = create_follower_before_last_record(&primary);
    let result = follower.apply(*log_index, &record.encode_record());
    assert!(
        matches!(result, Err(ApplyError::GraphDiverged { .. })),
        "{result:?}"
    );
    assert!(!follower.holds_shared_graph());
    follower.rebuild_graphs();
    assert_eq!(
        get_field(&follower, "p:20", "v"),
        Reply::Bulk(encode_vector(&[20.0, 1.0]))
    );
    check_derived_state(&follower);
}

#[test]
fn make_a_rebuilt_graph_the_shared_one_when_its_node_accepts_writes() {
    let mut primary = create_primary_with_history();
    let mut other_node = create_store(5);
    primary.feed_follower(&other_node);
    other_node.rebuild_graphs();
    primary.write_all((30..60).map(set_point));
    primary.feed_follower(&other_node);
    assert!(!other_node.holds_shared_graph());

    std::mem::swap(&mut primary.store, &mut other_node);
    primary.planner = Planner::new();
    primary.run_batch(
        &[],
        &[Maintenance::BeginLeadership {
            nonce: 1,
            is_forced: false,
        }],
    );
    primary.feed_follower(&other_node);
    assert!(other_node.holds_shared_graph() && !primary.store.holds_shared_graph());

    primary.write_all((60..70).map(set_point));
    primary.feed_follower(&other_node);
    assert!(!other_node.holds_shared_graph() && primary.store.holds_shared_graph());
    assert_eq!(other_node.state.read().catalog.graph_epoch, 1);
    [&primary.store, &other_node]
        .into_iter()
        .for_each(check_derived_state);
}

#[test]
fn refuse_a_record_that_releases_the_wrong_node() {
    let primary = create_primary_with_history();
    let (log_index, bytes) = primary.log.last().unwrap();
    let mut record = Record::decode_record(bytes).unwrap();
    record.table_changes[0].releases[0].0 ^= 1;
    let follower = create_follower_before_last_record(&primary);
    let result = follower.apply(*log_index, &record.encode_record());
    assert!(
        matches!(result, Err(ApplyError::Malformed { .. })),
        "{result:?}"
    );
    check_derived_state(&follower);
}
