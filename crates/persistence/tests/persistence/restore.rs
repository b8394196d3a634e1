//! Restarts from an undamaged directory.

use crate::fixture::*;
use tempfile::TempDir;
use vecgraft_persistence::{Checkpoints, PersistenceError};
use vecgraft_store::Damage;

#[test]
fn restart_repeatedly_with_other_shard_counts_and_storage_modes() {
    let directory = TempDir::new().unwrap();
    let (mut node, mut workload) = Node::create(directory.path(), Mode::Memory, 1);
    let starts = [
        (7, Mode::Memory),
        (1, Mode::Disk),
        (48, Mode::Disk),
        (3, Mode::Memory),
        (2, Mode::Disk),
    ];
    for (shard_count, mode) in starts {
        workload.write_batches(6);
        let info = node.write_checkpoint();
        assert_eq!(info.cursor, node.store.get_cursor());
        assert!((2..=info.cursor.log_index).contains(&node.log.get_bounds().first_index));
        assert_eq!(list_checkpoint_files(directory.path()).len(), 4);
        workload.write_batches(6);
        let expected_cursor = node.store.get_cursor();
        drop(node);

        node = Node::start(directory.path(), shard_count, mode).unwrap();
        assert_eq!(node.checkpoints.get_latest(), Some(info));
        assert_eq!(node.store.get_cursor(), expected_cursor);
        workload.check_store(&node.store);
        workload.move_to(&node);
    }
}

#[test]
fn restore_an_empty_store() {
    let directory = TempDir::new().unwrap();
    Node::start(directory.path(), 4, Mode::Disk)
        .unwrap()
        .write_checkpoint();
    let node = Node::start(directory.path(), 2, Mode::Memory).unwrap();
    assert!(node.checkpoints.get_latest().is_some());
    assert_eq!(node.store.get_key_count(), 0);
}

#[test]
fn never_restore_local_links_as_the_shared_graph() {
    let directory = TempDir::new().unwrap();
    let (node, workload) = Node::create(directory.path(), Mode::Memory, 2);
    node.store.rebuild_graphs();
    node.write_checkpoint();
    drop(node);
    let node = Node::load(directory.path(), 4, Mode::Memory).unwrap();
    assert!(matches!(node.store.verify(), Err(Damage::Graph(_))));
    node.store.rebuild_graphs();
    assert!(!node.store.holds_shared_graph());
    workload.check_store(&node.store);
}

#[test]
fn require_a_checkpoint_after_a_discard_of_one_that_purged_the_log() {
    for mode in MODES {
        let directory = TempDir::new().unwrap();
        let (node, mut workload) = Node::create(directory.path(), mode, 3);
        node.write_checkpoint();
        assert!(!node.checkpoints.is_checkpoint_due(&node.store, &node.log));
        node.checkpoints.discard().unwrap();
        assert!(
            node.checkpoints.get_latest().is_none()
                && list_checkpoint_files(directory.path()).is_empty()
        );
        assert!(node.checkpoints.is_checkpoint_due(&node.store, &node.log));

        workload.write_batches(2);
        node.write_checkpoint();
        let copy = copy_data_directory(directory.path());
        workload.check_store(&Node::start(copy.path(), 4, mode).unwrap().store);
    }
}

#[test]
fn refuse_a_directory_that_is_in_use() {
    let directory = TempDir::new().unwrap();
    let checkpoints = Checkpoints::open(directory.path()).unwrap();
    assert!(matches!(
        Checkpoints::open(directory.path()),
        Err(PersistenceError::DirectoryInUse { .. })
    ));
    drop(checkpoints);
    Checkpoints::open(directory.path()).unwrap();
}

#[test]
fn count_only_applied_entries_toward_the_next_checkpoint() {
    let directory = TempDir::new().unwrap();
    let (node, _) = Node::create(directory.path(), Mode::Memory, 5);
    let index = node.write_checkpoint().cursor.log_index + 1;
    let entry = vecgraft_log::LogEntry {
        index,
        header: vec![0; 1 << 20].into(),
        record: Default::default(),
    };
    let indexes = index..index + 80;
    let create_entry = |index| vecgraft_log::LogEntry {
        index,
        ..entry.clone()
    };
    node.log
        .append(indexes.clone().map(create_entry).collect())
        .unwrap();
    node.log.sync_entries().unwrap();
    assert!(!node.checkpoints.is_checkpoint_due(&node.store, &node.log));
    for index in indexes {
        node.store.apply(index, &entry.record).unwrap();
    }
    assert!(node.checkpoints.is_checkpoint_due(&node.store, &node.log));
}
