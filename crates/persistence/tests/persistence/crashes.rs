//! A power loss or an I/O error before each step of a checkpoint that runs under writes.

use crate::fixture::*;
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use tempfile::TempDir;
use vecgraft_log::StepHook;
use vecgraft_model::WriteCommand;
use vecgraft_persistence::WriteOptions;

fn create_options(
    callback: impl Fn(&'static str) -> io::Result<()> + Send + Sync + 'static,
) -> WriteOptions<'static> {
    WriteOptions {
        is_paced: &|| false,
        step_hook: StepHook::new(callback),
        ..WriteOptions::default()
    }
}

#[test]
fn recover_after_a_power_loss_before_each_step() {
    for mode in MODES {
        let directory = TempDir::new().unwrap();
        let (node, workload) = Node::create(directory.path(), mode, 4);
        let workload = Arc::new(Mutex::new(workload));
        let crashed_steps = Arc::new(Mutex::new(BTreeSet::new()));
        let (path, log) = (directory.path().to_owned(), node.log.clone());
        let (hook_workload, hook_steps) = (workload.clone(), crashed_steps.clone());
        let options = create_options(move |step| {
            let synced_index = log.get_bounds().synced_index;
            let copy = copy_data_directory(&path);
            let recovered = Node::start(copy.path(), 3, mode)
                .unwrap_or_else(|error| panic!("{mode:?}, {step}: {error:?}"));
            assert!(recovered.store.get_cursor().log_index >= synced_index);
            hook_workload.lock().check_store(&recovered.store);
            hook_workload.lock().write_batches(2);
            hook_steps.lock().insert(step);
            Ok(())
        });
        for _ in 0..2 {
            let info = node
                .checkpoints
                .write(&node.store, &node.log, &options)
                .unwrap();
            assert!(info.redo_until > info.cursor.log_index);
        }
        let expected_steps = [
            "checkpoint_continue_writing",
            "checkpoint_publish_manifest",
            "checkpoint_remove_file",
            "checkpoint_stage_manifest",
            "checkpoint_wait_for_log",
            "checkpoint_write_section",
            "checkpoint_write_vectors",
        ];
        assert!(crashed_steps.lock().iter().eq(&expected_steps));
    }
}

#[test]
fn keep_the_last_checkpoint_and_write_a_complete_one_after_an_error_at_each_step() {
    // Each step with its least number of occurrences. Changed vectors add writes.
    let steps = [
        ("checkpoint_write_section", 2),
        ("checkpoint_continue_writing", 2),
        ("checkpoint_write_vectors", 1),
        ("checkpoint_wait_for_log", 1),
        ("checkpoint_stage_manifest", 1),
        ("checkpoint_publish_manifest", 1),
    ];
    for mode in MODES {
        let directory = TempDir::new().unwrap();
        let (node, mut workload) = Node::create(directory.path(), mode, 5);
        node.write_checkpoint();
        for (failing_step, min_count) in steps {
            for failing_index in 0.. {
                workload.write_batches(2);
                let (step_count, previous_info) =
                    (AtomicUsize::new(0), node.checkpoints.get_latest());
                let options = create_options(move |step| {
                    let is_listed = steps.iter().any(|(name, _)| *name == step);
                    assert!(is_listed || step == "checkpoint_remove_file", "{step}");
                    match step == failing_step
                        && step_count.fetch_add(1, Ordering::Relaxed) == failing_index
                    {
                        true => Err(io::ErrorKind::StorageFull.into()),
                        false => Ok(()),
                    }
                });
                if (node.checkpoints.write(&node.store, &node.log, &options)).is_ok() {
                    assert!(failing_index >= min_count, "{mode:?}, {failing_step}");
                    break;
                }
                assert_eq!(node.checkpoints.get_latest(), previous_info);
                let failed_copy = copy_data_directory(directory.path());
                node.write_checkpoint();
                assert_eq!(list_checkpoint_files(directory.path()).len(), 4);
                for copy in [failed_copy, copy_data_directory(directory.path())] {
                    workload.check_store(&Node::start(copy.path(), 5, mode).unwrap().store);
                }
            }
        }
    }
}

#[test]
fn restore_a_checkpoint_during_which_the_table_was_dropped() {
    for mode in MODES {
        for dropping_step in [
            "checkpoint_write_section",
            "checkpoint_write_vectors",
            "checkpoint_stage_manifest",
        ] {
            let directory = TempDir::new().unwrap();
            let (node, workload) = Node::create(directory.path(), mode, 6);
            node.write_checkpoint();
            let workload = Arc::new(Mutex::new(workload));
            let hook_workload = Mutex::new(Some(workload.clone()));
            let options = create_options(move |step| {
                if let Some(workload) = hook_workload.lock().take_if(|_| step == dropping_step) {
                    let mut workload = workload.lock();
                    workload.write_batches(1);
                    workload.execute_command(WriteCommand::FlushAll);
                    workload.execute_command(create_index_command());
                    workload.write_batches(3);
                }
                Ok(())
            });
            node.checkpoints
                .write(&node.store, &node.log, &options)
                .unwrap();
            node.log.sync_entries().unwrap();
            let copy = copy_data_directory(directory.path());
            let recovered = Node::start(copy.path(), 3, mode).unwrap();
            assert_eq!(recovered.store.get_cursor(), node.store.get_cursor());
            workload.lock().check_store(&recovered.store);
        }
    }
}

#[test]
fn leave_the_checkpoint_intact_while_a_store_of_another_history_is_written() {
    for mode in MODES {
        let (directory, other_directory) = (TempDir::new().unwrap(), TempDir::new().unwrap());
        let (node, workload) = Node::create(directory.path(), mode, 7);
        let (other_node, _) = Node::create(other_directory.path(), mode, 8);
        node.write_checkpoint();
        let options = create_options(|step| match step {
            "checkpoint_publish_manifest" => Err(io::Error::other(step)),
            _ => Ok(()),
        });
        assert!(
            node.checkpoints
                .write(&other_node.store, &other_node.log, &options)
                .is_err()
        );
        let copy = copy_data_directory(directory.path());
        workload.check_store(&Node::start(copy.path(), 4, mode).unwrap().store);
        assert_eq!(list_checkpoint_files(copy.path()).len(), 4);
    }
}
