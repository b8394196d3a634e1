//! I/O errors, and the repair that follows once the disk works again.

use crate::fixture::*;
use std::io;
use std::path::PathBuf;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tempfile::TempDir;
use vecgraft_log::{Log, LogEntry, LogError, LogOptions, StepHook};

/// Expects `log` to resume with `expected_entries`, and to keep later entries across a restart.
fn assert_repaired(log: &Log, directory: &TempDir, mut expected_entries: Vec<LogEntry>) {
    wait_until("the log is repaired", || log.get_failure().is_none());
    let last_index = expected_entries.len() as u64;
    assert_eq!(log.get_bounds().synced_index, last_index);
    for new_count in [0, 40] {
        append_durably(log, last_index + 1..=last_index + new_count, 2);
        expected_entries.extend(create_entries(last_index + 1..=last_index + new_count, 2));
        assert_eq!(read_all(log), expected_entries);
    }
    log.close();
    let reopened_log = Log::open(directory, create_options()).unwrap();
    assert_eq!(read_all(&reopened_log), expected_entries);
}

#[test]
fn never_advance_synced_index_while_writes_or_fsyncs_fail() {
    for failing_step in ["log_write", "log_sync"] {
        let directory = TempDir::new().unwrap();
        let (log, is_failing) = open_with_failpoint(&directory, failing_step);
        append_durably(&log, 1..=5, 1);
        is_failing.store(true, SeqCst);
        log.append(create_entries(6..=7, 1)).unwrap();
        assert!(matches!(log.wait_for_sync(7), Err(LogError::Io(_))));
        assert!(log.append(create_entries(8..=8, 1)).is_err());
        assert!(log.truncate_after(5).is_err() && log.reset(1).is_err());
        assert_eq!(read_all(&log), create_entries(1..=7, 1));
        log.close();
        assert_eq!(log.get_bounds().synced_index, 5);

        let entries = read_all(&Log::open(&directory, create_options()).unwrap());
        assert!(entries.len() >= 5 && create_entries(1..=7, 1).starts_with(&entries));
    }
}

#[test]
fn write_the_entries_again_after_a_failed_append() {
    for failing_step in [
        "log_write",
        "log_sync",
        "log_write_header",
        "log_rename_segment",
    ] {
        let directory = TempDir::new().unwrap();
        let (log, is_failing) = open_with_failpoint(&directory, failing_step);
        append_durably(&log, 1..=5, 1);
        is_failing.store(true, SeqCst);
        log.append(create_entries(6..=200, 1)).unwrap();
        // While no segment can be created, each repair adds one entry to the last one.
        let can_advance = !matches!(failing_step, "log_write" | "log_sync");
        wait_until("the log has failed", || {
            log.get_failure().is_some() || (can_advance && log.get_bounds().synced_index == 200)
        });
        is_failing.store(false, SeqCst);
        assert_repaired(&log, &directory, create_entries(1..=200, 1));
    }
}

#[test]
fn write_again_what_a_failed_fsync_dropped() {
    let directory = TempDir::new().unwrap();
    let durable_file = Arc::new(Mutex::new(None::<(PathBuf, Vec<u8>)>));
    let hook_file = durable_file.clone();
    // As in Linux, one fsync fails and drops the data, and the next one succeeds.
    let step_hook = StepHook::new(move |step| {
        match hook_file.lock().unwrap().take_if(|_| step == "log_sync") {
            Some((path, bytes)) => fs_err::write(path, bytes).and(Err(io::Error::other(step))),
            None => Ok(()),
        }
    });
    let options = LogOptions {
        step_hook,
        repair_interval: Duration::from_millis(1),
        ..create_options()
    };
    let log = Log::open(&directory, options).unwrap();
    append_durably(&log, 1..=5, 1);
    let path = list_files(directory.path(), "segment").remove(0);
    *durable_file.lock().unwrap() = Some((path.clone(), fs_err::read(path).unwrap()));
    log.append(create_entries(6..=7, 1)).unwrap();
    wait_until("entry 7 is durable", || log.get_bounds().synced_index == 7);
    assert_repaired(&log, &directory, create_entries(1..=7, 1));
}

#[test]
fn complete_a_failed_truncation() {
    for failing_step in [
        "log_lower_status",
        "log_remove_tail_segment",
        "log_truncate_segment",
    ] {
        let directory = TempDir::new().unwrap();
        let (log, is_failing) = open_with_failpoint(&directory, failing_step);
        append_durably(&log, 1..=100, 1);
        is_failing.store(true, SeqCst);
        assert!(log.truncate_after(30).is_err());
        is_failing.store(false, SeqCst);
        assert_repaired(&log, &directory, create_entries(1..=30, 1));
    }
}
