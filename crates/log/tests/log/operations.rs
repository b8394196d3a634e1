//! Appending, reading, truncating and waiting.

use crate::fixture::*;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use std::thread;
use std::time::Duration;
use tempfile::TempDir;
use vecgraft_log::{FsyncMode, Log, LogEntry, LogError, LogOptions};

#[test]
fn match_a_reference_model_under_random_operations() {
    for seed in 0..6 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let directory = TempDir::new().unwrap();
        let options = LogOptions {
            cache_bytes: [0, 8 << 10, 1 << 20][seed as usize % 3],
            fsync_mode: [FsyncMode::Eager, FsyncMode::Lazy][seed as usize % 2],
            ..create_options()
        };
        let mut log = Log::open(&directory, options.clone()).unwrap();
        let mut expected_entries: Vec<LogEntry> = Vec::new();
        for step in 0..300 {
            let bounds = log.get_bounds();
            let uncommitted_index = rng.random_range(bounds.commit_index..=bounds.last_index);
            match rng.random_range(0..40) {
                0 => {
                    log.reset(rng.random_range(1..=bounds.last_index + 50))
                        .unwrap();
                    expected_entries.clear();
                }
                1..=2 => {
                    // A purge can advance until the log is closed.
                    log.close();
                    let bounds = log.get_bounds();
                    drop(log);
                    log = Log::open(&directory, options.clone()).unwrap();
                    assert_eq!(
                        log.get_bounds().commit_index,
                        bounds.commit_index,
                        "seed {seed}"
                    );
                    log.purge_before(bounds.first_index);
                    assert_eq!(
                        log.get_bounds().first_index,
                        bounds.first_index,
                        "seed {seed}"
                    );
                }
                3..=7 => {
                    log.truncate_after(uncommitted_index).unwrap();
                    expected_entries.retain(|entry| entry.index <= uncommitted_index);
                }
                8..=10 => log.set_commit_index(uncommitted_index),
                11..=13 => log.purge_before(bounds.commit_index),
                14..=19 => log.sync_entries().unwrap(),
                _ => {
                    let last_index = bounds.last_index + rng.random_range(1..20);
                    let entries = create_entries(bounds.last_index + 1..=last_index, step as u8);
                    log.append(entries.clone()).unwrap();
                    expected_entries.extend(entries);
                }
            }
            let bounds = log.get_bounds();
            let first_index = rng.random_range(bounds.first_index..=bounds.last_index + 1);
            let indexes = first_index..=rng.random_range(first_index..first_index + 200);
            match log.read(first_index, *indexes.end(), usize::MAX) {
                Ok(entries) => {
                    let expected = expected_entries
                        .iter()
                        .filter(|entry| indexes.contains(&entry.index));
                    assert!(entries.iter().eq(expected), "seed {seed}, step {step}");
                }
                // An earlier `purge_before` can take effect when its segment fills up.
                Err(LogError::Purged { .. }) => assert!(first_index < bounds.commit_index),
                Err(error) => panic!("seed {seed}, step {step}: {error}"),
            }
        }
    }
}

#[test]
fn stop_reading_after_the_entry_that_reaches_max_bytes() {
    for cache_bytes in [0, 1 << 20] {
        let directory = TempDir::new().unwrap();
        let log = Log::open(
            &directory,
            LogOptions {
                cache_bytes,
                ..create_options()
            },
        )
        .unwrap();
        append_durably(&log, 1..=100, 1);
        let max_bytes = create_entries(5..=44, 1)
            .iter()
            .map(LogEntry::get_byte_count)
            .sum();
        assert_eq!(
            log.read(5, 100, max_bytes).unwrap(),
            create_entries(5..=44, 1)
        );
        assert_eq!(
            log.read(5, 100, max_bytes + 1).unwrap(),
            create_entries(5..=45, 1)
        );
        assert_eq!(log.read(5, 100, 0).unwrap(), create_entries(5..=5, 1));
        assert_eq!(log.read_cached(5, 100, 0).is_some(), cache_bytes > 0);
    }
}

#[test]
fn store_an_entry_that_is_larger_than_a_segment() {
    let directory = TempDir::new().unwrap();
    let mut entries = create_entries(1..=3, 1);
    entries[1].record = vec![7; 9 << 20].into();
    Log::open(&directory, create_options())
        .unwrap()
        .append(entries.clone())
        .unwrap();
    assert_eq!(
        read_all(&Log::open(&directory, create_options()).unwrap()),
        entries
    );
}

#[test]
fn reject_a_gap_and_a_truncation_of_committed_entries() {
    let directory = TempDir::new().unwrap();
    let log = Log::open(&directory, create_options()).unwrap();
    append_durably(&log, 1..=10, 1);
    log.set_commit_index(6);
    let entries = [create_entries(11..=11, 1), create_entries(13..=13, 1)].concat();
    assert!(matches!(
        log.append(entries),
        Err(LogError::NotContiguous {
            index: 13,
            expected_index: 12
        })
    ));
    assert!(matches!(
        log.truncate_after(5),
        Err(LogError::BelowCommit {
            index: 5,
            commit_index: 6
        })
    ));
    assert!(matches!(
        log.wait_for_sync(11),
        Err(LogError::BeyondEnd {
            index: 11,
            last_index: 10
        })
    ));
    assert_eq!(read_all(&log), create_entries(1..=10, 1));
    assert!(log.get_failure().is_none());
}

#[test]
fn defer_the_fsync_in_lazy_mode_until_it_is_needed() {
    let directory = TempDir::new().unwrap();
    let options = LogOptions {
        fsync_mode: FsyncMode::Lazy,
        lazy_sync_interval: Duration::from_secs(3600),
        ..create_options()
    };
    let log = Log::open(&directory, options).unwrap();
    log.append(create_entries(1..=3, 1)).unwrap();
    assert_eq!(read_all(&log), create_entries(1..=3, 1));
    assert_eq!(log.get_bounds().synced_index, 0);
    log.wait_for_sync(3).unwrap();
    log.append(create_entries(4..=4, 1)).unwrap();
    log.set_fsync_mode(FsyncMode::Eager);
    wait_until("entry 4 is synced", || log.get_bounds().synced_index == 4);
}

#[test]
fn sync_in_lazy_mode_after_the_interval() {
    let directory = TempDir::new().unwrap();
    let log = Log::open(
        &directory,
        LogOptions {
            fsync_mode: FsyncMode::Lazy,
            ..create_options()
        },
    )
    .unwrap();
    log.append(create_entries(1..=3, 1)).unwrap();
    wait_until("entry 3 is synced", || log.get_bounds().synced_index == 3);
}

#[test]
fn give_concurrent_readers_only_committed_entries_while_the_tail_is_rewritten_and_purged() {
    const LAST_INDEX: u64 = 1500;
    let directory = TempDir::new().unwrap();
    let log = Log::open(
        &directory,
        LogOptions {
            cache_bytes: 4 << 10,
            max_unsynced_bytes: 8 << 10,
            ..create_options()
        },
    )
    .unwrap();
    thread::scope(|scope| {
        for max_bytes in [1, 5000, 1 << 20, 1 << 30] {
            let (log, lease) = (&log, log.acquire_lease(1).unwrap());
            scope.spawn(move || {
                let mut read_index = 0;
                while read_index < LAST_INDEX {
                    let commit_index = log.wait_for_commit(read_index, Duration::from_secs(30));
                    assert!(
                        commit_index > read_index,
                        "timeout after index {read_index}"
                    );
                    let entries = log.read(read_index + 1, commit_index, max_bytes).unwrap();
                    assert_eq!(
                        entries,
                        create_entries(read_index + 1..=read_index + entries.len() as u64, 1)
                    );
                    read_index += entries.len() as u64;
                    lease.advance(read_index + 1);
                }
            });
        }
        for index in (0..LAST_INDEX).step_by(15) {
            append_durably(&log, index + 1..=index + 25, 2);
            log.truncate_after(index).unwrap();
            log.append(create_entries(index + 1..=index + 15, 1))
                .unwrap();
            log.set_commit_index(index + 15);
            log.purge_before(index);
        }
    });
}
