//! The lifetime and the cost of tombstones. `random_history` covers the replies of `WITHVERSION`.

use super::fixture::*;
use crate::{Store, StoreOptions};
use vecgraft_model::*;
use vecgraft_planner::VersionRetention;
use vecgraft_state::record::Record;

fn get_retention_ms() -> u64 {
    VersionRetention::default().0.as_millis() as u64
}

fn delete_point(version: KeyVersion, number: usize) -> WriteCommand {
    add_version(version, delete_key(&format!("p:{number}")))
}

#[test]
fn keep_versions_of_absent_keys_for_exactly_the_retention() {
    let mut primary = Primary::new(3);
    primary.restart_planner(SMALL_LIMITS);
    primary.write_all((0..50).map(|number| delete_point(7, number)));
    assert_ne!(primary.store.get_cursor().digests.documents, 0);
    primary.now_unix_ms += get_retention_ms() - 1;
    primary.finish_background_work();
    assert_eq!(primary.write_one(add_version(7, set_point(49))), Reply::Nil);
    // One step deletes only a few of the tombstones, and hides the others.
    primary.now_unix_ms += 1;
    assert_eq!(
        primary.write_one(add_version(1, set_point(49))),
        Reply::Integer(1)
    );
    assert_eq!(
        read_one(&primary.store, ReadCommand::DatabaseSize),
        Reply::Integer(1)
    );
    primary.finish_background_work();
    assert_eq!(primary.store.state.read().keyspace.count_tombstones(), 0);
    assert_eq!(primary.write_one(add_version(1, set_point(49))), Reply::Nil);
    check_derived_state(&primary.store);
}

#[test]
fn forget_versions_when_only_tombstones_are_flushed() {
    let mut primary = Primary::new(1);
    primary.write_one(delete_point(7, 0));
    let replies = primary.write_all([
        WriteCommand::FlushAll,
        delete_point(6, 0),
        WriteCommand::FlushAll,
        add_version(5, set_point(0)),
    ]);
    assert_eq!(
        replies,
        [Reply::OK, Reply::Integer(0), Reply::OK, Reply::Integer(1)]
    );
}

#[test]
fn refuse_only_additional_tombstones_at_the_memory_limit() {
    let mut primary = Primary::new(1);
    let memory_limit_bytes = primary.store.get_memory_bytes() + (4 << 20);
    primary.store = Store::create(StoreOptions {
        memory_limit_bytes,
        ..create_options(1)
    })
    .unwrap();
    primary.write_one(add_version(1, set_field("stored", "f", "value")));
    let is_refused = |reply: &Reply| matches!(reply, Reply::Error(CommandError::OutOfMemory(_)));
    let reaches_limit = (0..200).any(|batch_index| {
        let numbers = 1000 * batch_index..1000 * (batch_index + 1);
        primary
            .write_all(numbers.map(|number| delete_point(1, number)))
            .iter()
            .all(is_refused)
    });
    assert!(reaches_limit);
    assert_eq!(primary.write_one(delete_point(2, 0)), Reply::Integer(0));
    assert_eq!(
        primary.write_one(add_version(2, delete_key("stored"))),
        Reply::Integer(1)
    );
    primary.now_unix_ms += get_retention_ms();
    primary.finish_background_work();
    assert_eq!(primary.store.get_cursor().digests.documents, 0);
    assert_eq!(primary.write_one(set_point(0)), Reply::Integer(1));
}

#[test]
fn mark_a_stored_version_but_not_its_expiry_as_a_client_write() {
    let mut primary = Primary::new(1);
    primary.write_one(delete_point(1, 0));
    primary.now_unix_ms += get_retention_ms();
    assert_eq!(primary.write_one(delete_key("absent")), Reply::Integer(0));
    let flags = (primary.log.iter())
        .map(|(_, bytes)| Record::decode_record(bytes).unwrap().has_client_write);
    assert_eq!(Vec::from_iter(flags), [true, false]);
}

#[test]
fn index_a_hash_that_replaces_a_tombstone_in_the_batch_that_creates_the_index() {
    let mut primary = Primary::new(1);
    primary.write_one(delete_point(1, 0));
    primary.write_all([set_point(0), create_index("i", "p:")]);
    primary.finish_background_work();
    assert_eq!(get_index_info(&primary.store, "i").document_count, 1);
    check_derived_state(&primary.store);
}
