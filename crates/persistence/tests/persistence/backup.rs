//! Backups of a store that is being written.

use crate::fixture::*;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use tempfile::TempDir;
use vecgraft_persistence::PersistenceError;

#[test]
fn start_from_a_backup_at_its_position_after_the_source_is_gone() {
    for (mode, restored_mode) in [(Mode::Memory, Mode::Disk), (Mode::Disk, Mode::Memory)] {
        let (directory, backup_parent) = (TempDir::new().unwrap(), TempDir::new().unwrap());
        let backup_directory = backup_parent.path().join("backups/first");
        let (node, mut workload) = Node::create(directory.path(), mode, 11);
        let start_position = node.store.get_cursor().position;
        let is_finished = AtomicBool::new(false);
        let position = thread::scope(|scope| {
            scope.spawn(|| {
                while !is_finished.load(Ordering::SeqCst) {
                    workload.write_batches(1);
                    node.write_checkpoint();
                }
            });
            let outcome = node.write_backup(&backup_directory);
            is_finished.store(true, Ordering::SeqCst);
            outcome.unwrap()
        });
        workload.write_batches(10);
        node.write_checkpoint();
        drop(node);
        directory.close().unwrap();

        let restored = Node::start(&backup_directory, 9, restored_mode).unwrap();
        let cursor = restored.store.get_cursor();
        assert!(position >= start_position);
        assert_eq!(
            (cursor.position, cursor.log_index),
            (position, restored.log.get_bounds().commit_index)
        );
        workload.check_store(&restored.store);
    }
}

#[test]
fn refuse_a_backup_whose_name_exists_or_that_does_not_fit() {
    let directory = TempDir::new().unwrap();
    let node = Node::start(directory.path(), 4, Mode::Memory).unwrap();
    let write_named_backup = |name| node.write_backup(&directory.path().join("backups").join(name));
    write_named_backup("first").unwrap();
    assert!(matches!(
        write_named_backup("first"),
        Err(PersistenceError::BackupExists { .. })
    ));
    node.log.set_reserved_bytes(u64::MAX);
    assert!(matches!(
        write_named_backup("second"),
        Err(PersistenceError::InsufficientSpace { .. })
    ));
    assert_eq!(
        fs_err::read_dir(directory.path().join("backups"))
            .unwrap()
            .count(),
        1
    );
}

#[test]
fn remove_an_unfinished_backup_at_the_start_and_keep_the_finished_ones() {
    let directory = TempDir::new().unwrap();
    let node = Node::start(directory.path(), 4, Mode::Memory).unwrap();
    let [finished_directory, staging_directory] =
        ["backups/first", "backups/.partial"].map(|name| directory.path().join(name));
    node.write_backup(&finished_directory).unwrap();
    node.write_backup(&directory.path().join("backups/second"))
        .unwrap();
    fs_err::rename(directory.path().join("backups/second"), &staging_directory).unwrap();
    drop(node);

    let _node = Node::start(directory.path(), 4, Mode::Memory).unwrap();
    assert!(finished_directory.join("checkpoint/manifest").exists());
    assert!(!staging_directory.exists());
}
