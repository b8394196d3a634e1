//! Tests of vector tables through their public API, in both storage modes.

use rand::rngs::SmallRng;
use rand::{Rng, RngExt, SeedableRng};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Barrier};
use std::{io, thread};
use tempfile::TempDir;
use vecgraft_model::{SlotIndex, TableId};
use vecgraft_vectors::{
    AlignedBuffer, SaveControl, StorageConfig, VectorError, VectorTable, WriteBarrier,
};

const TABLE_ID: TableId = TableId(3);
const HEADER_BYTES: usize = 4096;
const STALL_DURATION: std::time::Duration = std::time::Duration::from_millis(300);

fn create_disk_config(directory: &TempDir, write_barrier: WriteBarrier) -> StorageConfig {
    StorageConfig::Disk {
        directory: directory.path().to_owned(),
        write_barrier,
        min_vector_bytes: 0,
    }
}

fn list_configs(directory: &TempDir) -> [StorageConfig; 2] {
    [
        StorageConfig::Memory,
        create_disk_config(directory, WriteBarrier::default()),
    ]
}

fn create_vector(seed: u64, vector_bytes: usize) -> Vec<u8> {
    let mut vector = vec![0; vector_bytes];
    SmallRng::seed_from_u64(seed).fill_bytes(&mut vector);
    vector
}

fn create_filled_table(
    config: &StorageConfig,
    vector_bytes: usize,
    slot_count: u32,
) -> VectorTable {
    let table = VectorTable::new(config, TABLE_ID, vector_bytes);
    for slot in 0..slot_count {
        table
            .write_vector(SlotIndex(slot), &create_vector(slot.into(), vector_bytes))
            .unwrap();
    }
    table
}

fn export_all(table: &VectorTable) -> Vec<u8> {
    let (slot_count, mut buffer, mut bytes) =
        (table.get_slot_count(), AlignedBuffer::default(), Vec::new());
    for first_slot in (0..slot_count).step_by(1024) {
        bytes.extend(
            table
                .export_chunk(first_slot..slot_count.min(first_slot + 1024), &mut buffer)
                .unwrap(),
        );
    }
    bytes
}

fn restore_table(
    config: &StorageConfig,
    source: &VectorTable,
    path: &Path,
) -> Result<VectorTable, VectorError> {
    let table = VectorTable::new(config, TABLE_ID, source.get_vector_bytes());
    let (slot_count, mut buffer) = (source.get_slot_count(), AlignedBuffer::default());
    let file = table.adopt_file(path, source.get_file_id(), slot_count)?;
    for first_slot in (0..slot_count).step_by(1024) {
        let mut import =
            table.begin_import(first_slot..slot_count.min(first_slot + 1024), &mut buffer);
        import.read_saved_bytes(&file)?;
        import.finish(|_, _| {})?;
    }
    Ok(table)
}

#[derive(Default)]
struct RecordingControl {
    written_bytes: usize,
    is_log_failed: bool,
}

impl SaveControl for RecordingControl {
    fn wait_for_log(&mut self) -> io::Result<()> {
        if self.is_log_failed {
            Err(io::Error::other("the log has failed"))
        } else {
            Ok(())
        }
    }

    fn pace_write(&mut self, byte_count: usize) -> io::Result<()> {
        self.written_bytes += byte_count;
        Ok(())
    }
}

fn save_table(table: &VectorTable, path: &Path) -> usize {
    let mut control = RecordingControl::default();
    table
        .save_file(path, table.get_slot_count(), &mut control)
        .unwrap();
    control.written_bytes
}

#[test]
fn read_the_last_write_and_predict_the_digest() {
    let directory = TempDir::new().unwrap();
    for (config, vector_bytes) in list_configs(&directory)
        .iter()
        .flat_map(|config| [6, 512, 3072].map(|bytes| (config, bytes)))
    {
        let table = VectorTable::new(config, TABLE_ID, vector_bytes);
        let mut expected_vectors = vec![vec![0; vector_bytes]; 300];
        let mut rng = SmallRng::seed_from_u64(1);
        table.reserve_slots(300);
        for seed in 0..600 {
            let (slot, vector) = (
                SlotIndex(rng.random_range(0..300)),
                create_vector(seed, vector_bytes),
            );
            let expected_digest = table
                .get_digest()
                .wrapping_add(table.compute_digest_delta(slot, &vector));
            table.write_vector(slot, &vector).unwrap();
            assert_eq!(table.get_digest(), expected_digest);
            expected_vectors[slot.to_index()] = vector;
        }
        let slots: Vec<_> = (0..300).rev().map(SlotIndex).collect();
        let mut vectors = Vec::new();
        table
            .visit_vectors(&slots, &mut AlignedBuffer::default(), |_, vector| {
                vectors.insert(0, vector.to_vec())
            })
            .unwrap();
        assert_eq!(vectors, expected_vectors);
        assert_eq!(export_all(&table), expected_vectors.concat());
    }
}

#[test]
fn give_an_imported_copy_the_same_digest_and_a_permutation_another() {
    let directory = TempDir::new().unwrap();
    let source = create_filled_table(&StorageConfig::Memory, 100, 5000);
    let bytes = export_all(&source);
    for config in list_configs(&directory) {
        let table = VectorTable::new(&config, TABLE_ID, 100);
        let (mut buffer, mut visited_bytes) = (AlignedBuffer::default(), vec![0; bytes.len()]);
        for slots in [4096..5000, 0..3, 3..4096] {
            let mut import = table.begin_import(slots.clone(), &mut buffer);
            import
                .get_bytes_mut()
                .copy_from_slice(&bytes[slots.start as usize * 100..slots.end as usize * 100]);
            import
                .finish(|slot, run| {
                    visited_bytes[slot.to_index() * 100..][..run.len()].copy_from_slice(run)
                })
                .unwrap();
        }
        assert!(visited_bytes == bytes && export_all(&table) == bytes);
        assert_eq!(table.get_digest(), source.get_digest());
        table.write_vector(SlotIndex(0), &bytes[100..200]).unwrap();
        table.write_vector(SlotIndex(1), &bytes[..100]).unwrap();
        assert_ne!(table.get_digest(), source.get_digest());
    }
}

#[test]
fn restore_a_saved_file_or_a_copy_in_either_mode() {
    let directory = TempDir::new().unwrap();
    for source_config in list_configs(&directory) {
        let source = create_filled_table(&source_config, 22, 70_000);
        let saved_path = directory
            .path()
            .join(format!("{}.saved", source.get_file_id()));
        let copy_path = saved_path.with_extension("copy");
        save_table(&source, &saved_path);
        source.write_vector(SlotIndex(65_535), &[1; 22]).unwrap();
        source.write_vector(SlotIndex(70_000), &[2; 22]).unwrap();
        save_table(&source, &saved_path);
        source
            .write_copy(&copy_path, 70_001, &mut RecordingControl::default())
            .unwrap();
        for config in list_configs(&directory) {
            for path in [&saved_path, &copy_path] {
                let table = restore_table(&config, &source, path).unwrap();
                assert!(export_all(&table) == export_all(&source));
                assert_eq!(table.get_digest(), source.get_digest());
            }
        }
    }
}

#[test]
fn save_only_dirty_blocks_and_only_after_the_log_is_durable() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("saved");
    let table = create_filled_table(&StorageConfig::Memory, 512, 1000);
    assert_eq!(save_table(&table, &path), 512_000);
    assert_eq!(save_table(&table, &path), 0);
    let saved_bytes = fs_err::read(&path).unwrap();
    for slot in [8, 9, 500] {
        table.write_vector(SlotIndex(slot), &[1; 512]).unwrap();
    }
    let mut control = RecordingControl {
        is_log_failed: true,
        written_bytes: 0,
    };
    assert!(table.save_file(&path, 1000, &mut control).is_err());
    assert!(fs_err::read(&path).unwrap() == saved_bytes);
    assert_eq!(table.get_dirty_bytes(), 2 * 4096);
    assert_eq!(save_table(&table, &path), 2 * 4096);
    assert!(fs_err::read(&path).unwrap()[HEADER_BYTES..] == export_all(&table));
}

#[test]
fn reject_a_saved_file_that_is_short_or_has_another_header() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("saved");
    let table = create_filled_table(&StorageConfig::Memory, 512, 16);
    save_table(&table, &path);
    let saved_bytes = fs_err::read(&path).unwrap();
    let other_version = [&saved_bytes[..8], &[9], &saved_bytes[9..]].concat();
    for bytes in [&saved_bytes[..saved_bytes.len() - 1], &other_version] {
        fs_err::write(&path, bytes).unwrap();
        assert!(matches!(
            restore_table(&StorageConfig::Memory, &table, &path),
            Err(VectorError::DamagedFile { .. })
        ));
    }
}

#[test]
fn keep_short_vectors_in_memory_in_disk_mode() {
    let directory = TempDir::new().unwrap();
    let config = StorageConfig::Disk {
        directory: directory.path().to_owned(),
        write_barrier: WriteBarrier::default(),
        min_vector_bytes: 128,
    };
    assert!(create_filled_table(&config, 124, 4).is_resident());
    assert_eq!(fs_err::read_dir(directory.path()).unwrap().count(), 0);
    assert!(!create_filled_table(&config, 128, 4).is_resident());
}

#[test]
fn never_return_a_vector_that_was_damaged_on_disk() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("saved");
    let table = create_filled_table(
        &create_disk_config(&directory, WriteBarrier::default()),
        512,
        100,
    );
    save_table(&table, &path);
    let file = std::fs::OpenOptions::new().write(true).open(&path).unwrap();
    file.write_all_at(&[0; 4], (HEADER_BYTES + 7 * 512 + 100) as u64)
        .unwrap();
    let mut buffer = AlignedBuffer::default();
    assert_eq!(
        table.read_vector(SlotIndex(6), &mut buffer).unwrap(),
        create_vector(6, 512)
    );
    assert!(table.get_damage().is_none());
    assert!(matches!(
        table.read_vector(SlotIndex(7), &mut buffer),
        Err(VectorError::DamagedSlot { slot: 7, .. })
    ));
    assert!(table.export_chunk(0..100, &mut buffer).is_err());
    assert!(table.get_damage().is_some());
}

#[test]
fn buffer_a_bounded_amount_of_disk_writes_while_the_log_is_not_durable() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("saved");
    let is_log_failed = Arc::new(AtomicBool::new(false));
    let is_barrier_failed = is_log_failed.clone();
    let write_barrier = WriteBarrier::new(move || {
        RecordingControl {
            is_log_failed: is_barrier_failed.load(Ordering::SeqCst),
            written_bytes: 0,
        }
        .wait_for_log()
    });
    let table = create_filled_table(&create_disk_config(&directory, write_barrier), 16_384, 4);
    save_table(&table, &path);
    let saved_bytes = fs_err::read(&path).unwrap();
    is_log_failed.store(true, Ordering::SeqCst);
    let accepted_count = (0..10_000)
        .take_while(|slot| {
            table.write_vector(SlotIndex(*slot), &[1; 16_384]).unwrap();
            (table.get_write_failure()).is_none_or(|failure| !failure.is_buffer_full)
        })
        .count();
    assert!(
        (4000..=4096).contains(&accepted_count),
        "accepted_count is {accepted_count}"
    );
    assert_eq!(
        table
            .read_vector(SlotIndex(2), &mut AlignedBuffer::default())
            .unwrap(),
        [1; 16_384]
    );
    assert!(fs_err::read(&path).unwrap() == saved_bytes);
}

#[test]
fn adopt_a_file_only_after_the_stalled_flush_of_its_previous_table() {
    for is_dropped in [true, false] {
        let directory = TempDir::new().unwrap();
        let path = directory.path().join("saved");
        let (should_stall, is_stalled) =
            (Arc::new(AtomicBool::new(false)), Arc::new(Barrier::new(2)));
        let (flusher_should_stall, flusher_is_stalled) = (should_stall.clone(), is_stalled.clone());
        let write_barrier = WriteBarrier::new(move || {
            if flusher_should_stall.swap(false, Ordering::SeqCst) {
                flusher_is_stalled.wait();
                thread::sleep(STALL_DURATION);
            }
            Ok(())
        });
        let config = create_disk_config(&directory, write_barrier);
        let previous = create_filled_table(&config, 512, 1);
        save_table(&previous, &path);
        should_stall.store(true, Ordering::SeqCst);
        previous.write_vector(SlotIndex(0), &[1; 512]).unwrap();
        is_stalled.wait();
        let file_id = previous.get_file_id();
        let _previous = Some(previous).filter(|_| !is_dropped);

        let table = VectorTable::new(&config, TABLE_ID, 512);
        table.adopt_file(&path, file_id, 1).unwrap();
        table.write_vector(SlotIndex(0), &[2; 512]).unwrap();
        save_table(&table, &path);

        thread::sleep(2 * STALL_DURATION);
        assert!(fs_err::read(&path).unwrap()[HEADER_BYTES..][..512] == [2; 512]);
    }
}

#[test]
fn keep_writes_readable_until_the_file_can_be_created() {
    let (parent, write_barrier) = (TempDir::new().unwrap(), WriteBarrier::default());
    let directory = TempDir::new_in(&parent).unwrap();
    fs_err::remove_dir(&directory).unwrap();
    let table = create_filled_table(&create_disk_config(&directory, write_barrier), 512, 3);
    table.reserve_slots(4);
    let expected_bytes = export_all(&table);
    assert!(expected_bytes[1024..] == [create_vector(2, 512), vec![0; 512]].concat());
    while table.get_write_failure().is_none() {
        thread::sleep(std::time::Duration::from_millis(10));
    }
    assert!(table.get_damage().is_none());

    fs_err::create_dir(&directory).unwrap();
    let path = parent.path().join("saved");
    save_table(&table, &path);
    assert!(fs_err::read(&path).unwrap()[HEADER_BYTES..] == expected_bytes);
}

#[test]
fn return_the_space_of_released_slots_also_after_a_restore() {
    let directory = TempDir::new().unwrap();
    for (config, name) in list_configs(&directory).iter().zip(["memory", "disk"]) {
        for vector_bytes in [1200, 3072] {
            let path = directory.path().join(format!("{name}-{vector_bytes}"));
            let count_file_bytes = || fs_err::metadata(&path).unwrap().blocks() as usize * 512;
            let table = create_filled_table(config, vector_bytes, 2048);
            save_table(&table, &path);
            let mut expected_bytes = export_all(&table);
            table.release_slots(256..1792).unwrap();
            expected_bytes[256 * vector_bytes..1792 * vector_bytes].fill(0);
            table
                .write_vector(SlotIndex(300), &vec![7; vector_bytes])
                .unwrap();
            expected_bytes[300 * vector_bytes..301 * vector_bytes].fill(7);
            save_table(&table, &path);
            assert!(count_file_bytes() < 600 * vector_bytes, "{path:?}");

            let restored = restore_table(config, &table, &path).unwrap();
            assert_eq!(restored.get_digest(), table.get_digest());
            for table in [table, restored] {
                assert!(export_all(&table) == expected_bytes, "{path:?}");
                let expected_count = 1536 - table.get_group_slot_count();
                assert_eq!(table.get_released_slot_count(), expected_count);
            }
        }
    }
}

#[test]
fn never_report_a_concurrent_overwrite_as_damage() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("saved");
    let table = VectorTable::new(
        &create_disk_config(&directory, WriteBarrier::default()),
        TABLE_ID,
        3072,
    );
    table.reserve_slots(16);
    let is_writing = AtomicBool::new(true);
    let check_vector = |vector: &[u8]| {
        assert!(
            vector.iter().all(|byte| *byte == vector[0]),
            "the vector is torn"
        )
    };
    thread::scope(|scope| {
        scope.spawn(|| {
            let (slots, mut buffer) = (
                Vec::from_iter((0..16).map(SlotIndex)),
                AlignedBuffer::default(),
            );
            while is_writing.load(Ordering::SeqCst) {
                table
                    .visit_vectors(&slots, &mut buffer, |_, vector| check_vector(vector))
                    .unwrap();
                table
                    .export_chunk(0..16, &mut buffer)
                    .unwrap()
                    .chunks(3072)
                    .for_each(check_vector);
            }
        });
        for round in 0..=255 {
            (0..16).for_each(|slot| table.write_vector(SlotIndex(slot), &[round; 3072]).unwrap());
            save_table(&table, &path);
        }
        is_writing.store(false, Ordering::SeqCst);
    });
    drop(table);
    assert_eq!(
        fs_err::read_dir(directory.path()).unwrap().count(),
        1,
        "only the saved name must remain"
    );
}

/// The backlog is larger than the write buffer, so it is flushed by many threads while it grows.
#[test]
fn keep_the_neighbors_of_overwritten_slots_readable_and_intact() {
    const BACKLOG_BYTES: usize = 80 << 20;
    for vector_bytes in [3072, 3000] {
        let directory = TempDir::new().unwrap();
        let path = directory.path().join("saved");
        let slot_count = (3 * BACKLOG_BYTES / vector_bytes / 2) as u32;
        let disk_config = create_disk_config(&directory, WriteBarrier::default());
        let table = create_filled_table(&disk_config, vector_bytes, slot_count);
        save_table(&table, &path);
        let is_overwritten = |slot: &u32| !slot.is_multiple_of(3);
        let create_new_vector = |slot| create_vector(u64::from(slot) + (1 << 32), vector_bytes);
        let mut buffer = AlignedBuffer::default();
        thread::scope(|scope| {
            let writer = scope.spawn(|| {
                for slot in (0..slot_count).filter(is_overwritten) {
                    (table.write_vector(SlotIndex(slot), &create_new_vector(slot))).unwrap();
                }
                save_table(&table, &path);
            });
            // These reads cache pages that the direct writes must invalidate.
            for slot in (0..slot_count).step_by(3).cycle() {
                let vector = table.read_vector(SlotIndex(slot), &mut buffer).unwrap();
                assert!(vector == create_vector(slot.into(), vector_bytes));
                if writer.is_finished() {
                    break;
                }
            }
        });
        let saved_bytes = fs_err::read(&path).unwrap();
        let saved_vectors = saved_bytes[HEADER_BYTES..].chunks(vector_bytes);
        assert!(saved_vectors.len() >= slot_count as usize);
        for (slot, saved_vector) in (0..slot_count).zip(saved_vectors) {
            let expected_vector = if is_overwritten(&slot) {
                create_new_vector(slot)
            } else {
                create_vector(slot.into(), vector_bytes)
            };
            assert!(saved_vector == expected_vector, "slot {slot} differs");
        }
    }
}

#[test]
fn skip_the_disk_write_only_if_the_slot_holds_the_same_imported_bytes() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("saved");
    // All byte strings of one length that end in their own CRC-32C have the same CRC-32C.
    let [imported_vector, colliding_vector] = [1, 2].map(|seed| {
        let payload = create_vector(seed, 508);
        [&payload[..], &crc_fast::crc32_iscsi(&payload).to_le_bytes()].concat()
    });
    let flush_count = Arc::new(AtomicUsize::new(0));
    let barrier_count = flush_count.clone();
    let write_barrier = WriteBarrier::new(move || {
        barrier_count.fetch_add(1, Ordering::SeqCst);
        Ok(())
    });
    let config = create_disk_config(&directory, write_barrier);
    let table = VectorTable::new(&config, TABLE_ID, 512);
    let mut buffer = AlignedBuffer::default();
    let mut import = table.begin_import(0..1, &mut buffer);
    import.get_bytes_mut().copy_from_slice(&imported_vector);
    import.finish(|_, _| {}).unwrap();
    assert_eq!(
        table.compute_digest_delta(SlotIndex(0), &colliding_vector),
        0
    );
    for (vector, expected_flush_count) in [
        (&imported_vector, 0),
        (&colliding_vector, 1),
        (&imported_vector, 2),
    ] {
        table.write_vector(SlotIndex(0), vector).unwrap();
        save_table(&table, &path);
        assert_eq!(&fs_err::read(&path).unwrap()[HEADER_BYTES..][..512], vector);
        assert_eq!(flush_count.load(Ordering::SeqCst), expected_flush_count);
    }
}

#[test]
fn bound_the_buffers_of_all_tables_together() {
    let directory = TempDir::new().unwrap();
    let write_barrier = WriteBarrier::new(|| Err(io::Error::other("the log has failed")));
    let config = create_disk_config(&directory, write_barrier);
    let tables = Vec::from_iter((0..4).map(|id| VectorTable::new(&config, TableId(id), 16_384)));
    let accepted_count = (0..10_000)
        .take_while(|number| {
            let (table, slot) = (&tables[*number as usize % 4], number / 4);
            table.reserve_slots(slot + 1);
            table.write_vector(SlotIndex(slot), &[1; 16_384]).unwrap();
            (table.get_write_failure()).is_none_or(|failure| !failure.is_buffer_full)
        })
        .count();
    assert!(accepted_count <= 4096, "accepted_count is {accepted_count}");
}
