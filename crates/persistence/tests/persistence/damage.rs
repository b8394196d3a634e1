//! Damage to each kind of checkpoint file.

use crate::fixture::*;
use std::path::Path;
use tempfile::TempDir;
use vecgraft_persistence::{Checkpoints, PersistenceError};
use vecgraft_store::Damage;

fn change_file(path: &Path, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs_err::read(path).unwrap();
    change(&mut bytes);
    fs_err::write(path, bytes).unwrap();
}

/// Calls `check` with a copy of a checkpoint for each way to damage its file that ends in `suffix`.
fn check_damaged_copies(suffix: &str, check: impl Fn(&Path, Mode, &Workload)) {
    let directory = TempDir::new().unwrap();
    let (node, workload) = Node::create(directory.path(), Mode::Memory, 9);
    node.write_checkpoint();
    drop(node);
    // Purging is asynchronous, and a complete log would make up for a missing manifest.
    let _ = fs_err::remove_file(
        directory
            .path()
            .join("log/000001-00000000000000000001.segment"),
    );
    let damages: [fn(&Path); 4] = [
        |path| change_file(path, |bytes| bytes[9] ^= 1),
        |path| {
            change_file(path, |bytes| {
                let offset = bytes.len() / 3;
                bytes[offset] ^= 1;
            })
        },
        |path| change_file(path, |bytes| bytes.truncate(bytes.len() / 3)),
        |path| fs_err::remove_file(path).unwrap(),
    ];
    for (damage, mode) in damages
        .into_iter()
        .flat_map(|damage| MODES.map(|mode| (damage, mode)))
    {
        let copy = copy_data_directory(directory.path());
        damage(&find_checkpoint_file(copy.path(), suffix));
        check(copy.path(), mode, &workload);
    }
}

#[test]
fn rebuild_the_graph_after_damage_to_links() {
    check_damaged_copies("links", |directory, mode, workload| {
        let node = Node::load(directory, 6, mode).unwrap();
        assert!(matches!(node.store.verify(), Err(Damage::Graph(_))));
        node.store.rebuild_graphs();
        node.store.verify().unwrap();
        workload.check_store(&node.store);
    });
}

#[test]
fn refuse_to_start_after_damage_to_documents_or_vectors() {
    for suffix in ["documents", "vectors"] {
        check_damaged_copies(suffix, |directory, mode, _| {
            match Node::start(directory, 6, mode).err() {
                Some(StartError::Restore(error)) => {
                    assert!(error.to_string().contains(suffix), "{error}")
                }
                Some(StartError::Verify(Damage::Data(_))) => {}
                outcome => panic!("outcome is {outcome:?} after damage to {suffix}"),
            }
        });
    }
}

#[test]
fn keep_all_files_after_damage_to_the_manifest() {
    check_damaged_copies("manifest", |directory, mode, _| {
        let paths = list_checkpoint_files(directory);
        let error = Node::load(directory, 6, mode)
            .err()
            .expect("the log does not start at index 1");
        assert!(
            matches!(
                error,
                PersistenceError::Damaged { .. } | PersistenceError::Log(_)
            ),
            "{error}"
        );
        assert_eq!(list_checkpoint_files(directory), paths);
    });
}

#[test]
fn refuse_a_manifest_of_another_format_version() {
    let directory = TempDir::new().unwrap();
    Node::create(directory.path(), Mode::Memory, 10)
        .0
        .write_checkpoint();
    change_file(
        &find_checkpoint_file(directory.path(), "manifest"),
        |bytes| {
            bytes[8] = 200;
            bytes.truncate(bytes.len() - 4);
            bytes.extend(crc_fast::crc32_iscsi(bytes).to_le_bytes());
        },
    );
    assert!(matches!(
        Checkpoints::open(directory.path()),
        Err(PersistenceError::UnsupportedVersion { version: 200, .. })
    ));
}
