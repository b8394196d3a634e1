//! Purging, leases and free space.

use crate::fixture::*;
use std::sync::Arc;
use tempfile::TempDir;
use vecgraft_log::{Log, LogEntry, LogError, LogOptions};

fn create_filled_log(options: LogOptions) -> (TempDir, Arc<Log>) {
    let directory = TempDir::new().unwrap();
    let log = Log::open(&directory, options).unwrap();
    append_durably(&log, 1..=300, 1);
    log.set_commit_index(300);
    (directory, log)
}

#[test]
fn purge_only_after_the_lease_is_released() {
    let (directory, log) = create_filled_log(LogOptions {
        max_spare_bytes: 0,
        ..create_options()
    });
    let lease = log.acquire_lease(100).unwrap();
    log.purge_before(290);
    assert!((70..=100).contains(&log.get_bounds().first_index));
    assert!(matches!(
        log.read(1, 300, 1),
        Err(LogError::Purged { index: 1, .. })
    ));
    assert!(log.acquire_lease(1).is_none());
    assert_eq!(
        log.read(100, 300, usize::MAX).unwrap(),
        create_entries(100..=300, 1)
    );
    drop(lease);
    wait_until("the files are removed", || {
        list_files(directory.path(), "segment").len() <= 2
    });
    assert!((260..=290).contains(&log.get_bounds().first_index));
}

#[test]
fn break_only_the_lease_that_pins_too_much() {
    let (_directory, log) = create_filled_log(LogOptions {
        max_lease_bytes: 100 << 10,
        ..create_options()
    });
    let (old_lease, recent_lease) = (
        log.acquire_lease(10).unwrap(),
        log.acquire_lease(250).unwrap(),
    );
    log.purge_before(300);
    assert!(old_lease.is_broken() && !recent_lease.is_broken());
    assert!((220..=250).contains(&log.get_bounds().first_index));
    log.reset(250).unwrap();
    assert!(recent_lease.is_broken());
}

#[test]
fn keep_min_retained_bytes_until_space_is_low() {
    let (directory, log) = create_filled_log(LogOptions {
        min_retained_bytes: 100 << 10,
        ..create_options()
    });
    log.purge_before(300);
    let retained_bytes: usize = read_all(&log).iter().map(LogEntry::get_byte_count).sum();
    assert!((100 << 10..120 << 10).contains(&retained_bytes));
    assert_eq!(log.estimate_bytes_from(0), retained_bytes as u64);
    assert!(log.has_space());

    log.set_reserved_bytes(u64::MAX);
    assert!(!log.has_space());
    let count_files = |extension| list_files(directory.path(), extension).len();
    wait_until("optional files are removed", || {
        count_files("segment") <= 2 && count_files("spare") == 0
    });
    assert_eq!(log.read(300, 300, 1).unwrap(), create_entries(300..=300, 1));
}

#[test]
fn give_writes_none_of_the_space_that_a_checkpoint_is_about_to_use() {
    let directory = TempDir::new().unwrap();
    let log = Log::open(&directory, create_options()).unwrap();
    log.set_reserved_bytes(u64::MAX);
    log.spend_reserved_bytes(0);
    assert!(!log.has_space());
    log.set_reserved_bytes(0);
    log.spend_reserved_bytes(0);
    assert!(log.has_space());
}
