//! A node removes only its own files, and shares its directory with no other process.

use crate::fixture::*;
use std::path::Path;
use std::thread;
use tempfile::TempDir;
use vecgraft_disk::TemporaryDirectory;
use vecgraft_log::StepHook;
use vecgraft_persistence::{Checkpoints, PersistenceError, WriteOptions};

const FOREIGN_NAMES: [&str; 6] = [
    "vectors/embeddings.vectors",
    "vectors/log/status",
    "checkpoint/model.documents",
    "checkpoint/run/optimizer",
    "log/1-2.segment",
    "log/disk.spare",
];

fn write_foreign_file(directory: &Path, name: &str) {
    let path = directory.join(name);
    fs_err::create_dir_all(path.parent().unwrap()).unwrap();
    fs_err::write(path, name).unwrap();
}

#[test]
fn refuse_a_directory_whose_subdirectories_belong_to_another_program() {
    for name in FOREIGN_NAMES
        .into_iter()
        .chain(["log/status", "checkpoint/manifest"])
    {
        let directory = TempDir::new().unwrap();
        write_foreign_file(directory.path(), name);
        let result = Checkpoints::open(directory.path());
        assert!(
            matches!(result, Err(PersistenceError::ForeignDirectory { .. })),
            "{name}"
        );
        assert_eq!(fs_err::read_dir(directory.path()).unwrap().count(), 1);
    }
}

#[test]
fn keep_foreign_files_in_a_data_directory() {
    for mode in MODES {
        let directory = TempDir::new().unwrap();
        write_foreign_file(directory.path(), "notes.txt");
        let (node, mut workload) = Node::create(directory.path(), mode, 1);
        for name in FOREIGN_NAMES {
            write_foreign_file(directory.path(), name);
        }
        node.write_checkpoint();
        drop(node);
        let node = Node::start(directory.path(), 2, mode).unwrap();
        workload.move_to(&node);
        workload.write_batches(20);
        node.write_checkpoint();
        node.checkpoints.discard().unwrap();
        for name in FOREIGN_NAMES.into_iter().chain(["notes.txt"]) {
            assert_eq!(
                fs_err::read_to_string(directory.path().join(name)).unwrap(),
                name
            );
        }
    }
}

#[test]
fn refuse_a_second_process_after_the_lock_file_was_removed() {
    let directory = TempDir::new().unwrap();
    let _checkpoints = Checkpoints::open(directory.path()).unwrap();
    fs_err::remove_file(directory.path().join("lock")).unwrap();
    let result = Checkpoints::open(directory.path());
    assert!(matches!(
        result,
        Err(PersistenceError::DirectoryInUse { .. })
    ));
}

#[test]
fn remove_the_files_of_a_failed_first_checkpoint() {
    let directory = TempDir::new().unwrap();
    let (node, workload) = Node::create(directory.path(), Mode::Memory, 2);
    let options = WriteOptions {
        step_hook: StepHook::new(|name| match name {
            "checkpoint_stage_manifest" => Err(std::io::Error::other("the disk is full")),
            _ => Ok(()),
        }),
        ..WriteOptions::default()
    };
    assert!(
        node.checkpoints
            .write(&node.store, &node.log, &options)
            .is_err()
    );
    assert_eq!(list_checkpoint_files(directory.path()), Vec::<&Path>::new());
    node.write_checkpoint();
    drop(node);
    workload.check_store(
        &Node::start(directory.path(), 2, Mode::Memory)
            .unwrap()
            .store,
    );
}

#[test]
fn share_a_backup_directory_with_other_nodes() {
    let [first_directory, second_directory, shared_directory] =
        [(); 3].map(|()| TempDir::new().unwrap());
    let other_backup = TemporaryDirectory::create(shared_directory.path(), ".partial").unwrap();
    let backup_link = first_directory.path().join("backups");
    fs_err::os::unix::fs::symlink(shared_directory.path(), backup_link).unwrap();
    thread::scope(|scope| {
        for (seed, directory) in [(1, &first_directory), (2, &second_directory)] {
            let backup_directory = shared_directory.path().join(seed.to_string());
            scope.spawn(move || {
                let (node, workload) = Node::create(directory.path(), Mode::Memory, seed);
                node.write_backup(&backup_directory).unwrap();
                let restored = Node::start(&backup_directory, 3, Mode::Memory).unwrap();
                workload.check_store(&restored.store);
            });
        }
    });
    assert!(other_backup.get_path().exists());
}
