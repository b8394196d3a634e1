//! Tests of tables whose vectors arrive after their checksums, in both storage modes.

use rand::rngs::SmallRng;
use rand::{Rng, RngExt, SeedableRng};
use std::sync::{Arc, Mutex, mpsc};
use std::thread;
use std::time::Duration;
use tempfile::TempDir;
use vecgraft_model::{SlotIndex, TableId};
use vecgraft_vectors::{AlignedBuffer, StorageConfig, VectorError, VectorTable, WriteBarrier};

const SLOT_COUNT: u32 = 4096;
const LARGE_VECTOR_BYTES: usize = 12 << 10;

fn create_vector(seed: u32, vector_bytes: usize) -> Vec<u8> {
    let mut vector = vec![0; vector_bytes];
    SmallRng::seed_from_u64(seed.into()).fill_bytes(&mut vector);
    vector
}

fn export_vectors(table: &VectorTable) -> Vec<u8> {
    let buffer = &mut AlignedBuffer::default();
    table.export_chunk(0..SLOT_COUNT, buffer).unwrap().to_vec()
}

/// Calls `test` with a full table, whose slots 1024..2048 are released, and one with its checksums.
fn run_in_both_modes(test: impl Fn(&VectorTable, &VectorTable)) {
    let directory = TempDir::new().unwrap();
    let disk_config = StorageConfig::Disk {
        directory: directory.path().to_owned(),
        write_barrier: WriteBarrier::default(),
        min_vector_bytes: 0,
    };
    for config in [StorageConfig::Memory, disk_config] {
        for vector_bytes in [300, 3072] {
            let source = VectorTable::new(&StorageConfig::Memory, TableId(1), vector_bytes);
            for slot in 0..SLOT_COUNT {
                (source.write_vector(SlotIndex(slot), &create_vector(slot, vector_bytes))).unwrap();
            }
            source.release_slots(1024..2048).unwrap();
            let table = VectorTable::new(&config, TableId(1), vector_bytes);
            let checksums = (0..SLOT_COUNT).map(|slot| source.get_fingerprint(SlotIndex(slot)));
            table.import_fingerprints(SlotIndex(0), &Vec::from_iter(checksums));
            test(&source, &table);
            assert!(table.get_damage().is_none());
        }
    }
}

#[test]
fn fail_every_read_of_an_absent_slot() {
    run_in_both_modes(|source, table| {
        assert_eq!(table.get_digest(), source.get_digest());
        let (buffer, vector) = (
            &mut AlignedBuffer::default(),
            create_vector(0, table.get_vector_bytes()),
        );
        table.install_vector(SlotIndex(0), &vector).unwrap();
        table.install_vector(SlotIndex(1), &vector).unwrap();
        assert_eq!(table.count_absent_slots(), SLOT_COUNT - 1);
        assert_eq!(table.read_vector(SlotIndex(0), buffer).unwrap(), vector);
        for result in [
            table.read_vector(SlotIndex(1), buffer).map(drop),
            table.visit_vectors(&[SlotIndex(0), SlotIndex(1)], buffer, |_, _| panic!()),
            table.export_chunk(0..100, buffer).map(drop),
            table.append_chunk(0..100, buffer, &mut Vec::new()),
        ] {
            assert!(matches!(result, Err(VectorError::Absent { slot: 1 })));
        }
    });
}

#[test]
fn install_only_the_vectors_that_match_an_absent_slot() {
    run_in_both_modes(|source, table| {
        let (buffer, vector_bytes) = (&mut AlignedBuffer::default(), table.get_vector_bytes());
        let old_vectors = export_vectors(source);
        let new_vector = create_vector(u32::MAX, vector_bytes);
        for table in [source, table] {
            table.write_vector(SlotIndex(7), &new_vector).unwrap();
            table.release_slots(2048..3072).unwrap();
        }
        let mut vectors = old_vectors.clone();
        vectors[9 * vector_bytes] ^= 1;
        table
            .install_vectors(SlotIndex(0), &vectors, buffer)
            .unwrap();
        assert_eq!(table.count_absent_slots(), 1);
        assert_eq!(table.find_absent_slot(0..SLOT_COUNT), Some(SlotIndex(9)));
        vectors = old_vectors;
        vectors[10 * vector_bytes] ^= 1;
        table
            .install_vectors(SlotIndex(0), &vectors, buffer)
            .unwrap();
        assert!(export_vectors(table) == export_vectors(source));
        assert_eq!(table.get_digest(), source.get_digest());
        assert_eq!(table.get_released_slot_count(), 2048);
    });
}

#[test]
fn keep_the_newer_vector_when_writes_race_with_installs() {
    run_in_both_modes(|source, table| {
        let vector_bytes = table.get_vector_bytes();
        let old_vectors = export_vectors(source);
        thread::scope(|scope| {
            for chunk_slot_count in [100, 1024] {
                let chunks = old_vectors.chunks(chunk_slot_count * vector_bytes);
                scope.spawn(move || {
                    let buffer = &mut AlignedBuffer::default();
                    for (chunk, slot) in chunks.zip((0..).step_by(chunk_slot_count)) {
                        table
                            .install_vectors(SlotIndex(slot), chunk, buffer)
                            .unwrap();
                    }
                });
            }
            let (mut rng, buffer) = (SmallRng::seed_from_u64(1), &mut AlignedBuffer::default());
            for write_index in 0..3000 {
                let slot = SlotIndex(rng.random_range(0..SLOT_COUNT));
                if let Ok(vector) = table.read_vector(slot, buffer) {
                    assert_eq!(
                        table.compute_fingerprint(vector),
                        source.get_fingerprint(slot)
                    );
                }
                let vector = create_vector(SLOT_COUNT + write_index, vector_bytes);
                table.write_vector(slot, &vector).unwrap();
                source.write_vector(slot, &vector).unwrap();
            }
        });
        assert!(export_vectors(table) == export_vectors(source));
        assert_eq!(table.get_digest(), source.get_digest());
    });
}

#[test]
fn keep_only_checksums_once_a_remote_table_stops_storing() {
    let tables = [StorageConfig::Memory, StorageConfig::Remote]
        .map(|config| VectorTable::new(&config, TableId(1), 512));
    for table in &tables {
        let write_vector =
            |slot, seed| table.write_vector(SlotIndex(slot), &create_vector(seed, 512));
        (0..32).for_each(|slot| write_vector(slot, slot).unwrap());
        table.stop_storing();
        write_vector(1, 100).unwrap();
        write_vector(100_000, 101).unwrap();
        table.release_slots(8..16).unwrap();
        table
            .install_vector(SlotIndex(1), &create_vector(100, 512))
            .unwrap();
    }
    let ([memory, remote], buffer) = (tables, &mut AlignedBuffer::default());
    assert_eq!(remote.get_digest(), memory.get_digest());
    assert_eq!(memory.count_absent_slots(), 0);
    assert_eq!(
        remote.read_vector(SlotIndex(0), buffer).unwrap(),
        create_vector(0, 512)
    );
    for slot in [1, 8, 99_999, 100_000].map(SlotIndex) {
        remote.prefetch_vector(slot);
        assert!(matches!(
            remote.read_vector(slot, buffer),
            Err(VectorError::Absent { .. })
        ));
    }
    assert_eq!(remote.get_memory_bytes(), 100_001 * 16 + 32 * 512);
}

#[test]
fn install_a_chunk_during_a_flush_of_other_slots() {
    const VECTOR_BYTES: usize = 512;
    let directory = TempDir::new().unwrap();
    let (flush_sender, flush_starts) = mpsc::channel();
    let log_gate = Arc::new(Mutex::new(()));
    let log_guard = log_gate.lock().unwrap();
    let barrier_gate = log_gate.clone();
    let config = StorageConfig::Disk {
        directory: directory.path().to_owned(),
        write_barrier: WriteBarrier::new(move || {
            let _ = flush_sender.send(());
            drop(barrier_gate.lock());
            Ok(())
        }),
        min_vector_bytes: 0,
    };
    let table = VectorTable::new(&config, TableId(1), VECTOR_BYTES);
    let vector = create_vector(1, VECTOR_BYTES);
    let fingerprints = vec![table.compute_fingerprint(&vector); SLOT_COUNT as usize];
    table.import_fingerprints(SlotIndex(0), &fingerprints);
    (table.write_vector(SlotIndex(SLOT_COUNT - 1), &create_vector(2, VECTOR_BYTES))).unwrap();
    flush_starts.recv().unwrap();
    let (result_sender, results) = mpsc::channel();
    thread::scope(|scope| {
        scope.spawn(|| {
            let buffer = &mut AlignedBuffer::default();
            result_sender.send(table.install_vectors(SlotIndex(0), &vector.repeat(8), buffer))
        });
        let result = results.recv_timeout(Duration::from_secs(30));
        drop(log_guard);
        result.expect("the chunk waited for the flush").unwrap();
    });
}

/// Returns a table in memory of 48 MiB, one with its fingerprints, and its vectors.
fn create_large_tables() -> (VectorTable, VectorTable, Vec<u8>) {
    let [source, table] =
        [(); 2].map(|()| VectorTable::new(&StorageConfig::Memory, TableId(1), LARGE_VECTOR_BYTES));
    for slot in 0..SLOT_COUNT {
        (source.write_vector(SlotIndex(slot), &create_vector(slot, LARGE_VECTOR_BYTES))).unwrap();
    }
    let fingerprints = (0..SLOT_COUNT).map(|slot| source.get_fingerprint(SlotIndex(slot)));
    table.import_fingerprints(SlotIndex(0), &Vec::from_iter(fingerprints));
    let vectors = export_vectors(&source);
    (source, table, vectors)
}

#[test]
fn defer_a_bounded_number_of_writes_among_absent_slots() {
    let (source, table, old_vectors) = create_large_tables();
    let write_vector = |slot, seed| {
        let vector = create_vector(SLOT_COUNT + seed, LARGE_VECTOR_BYTES);
        source.write_vector(SlotIndex(slot), &vector).unwrap();
        table.write_vector(SlotIndex(slot), &vector).unwrap();
        table.is_absent(SlotIndex(slot))
    };
    (table.install_vector(SlotIndex(0), &old_vectors[..LARGE_VECTOR_BYTES])).unwrap();
    assert!(!write_vector(1, 0), "its page is resident");
    assert!(write_vector(100, 1) && write_vector(100, 2));
    let deferred_count = (1024..2048)
        .filter(|&slot| write_vector(slot, slot))
        .count();
    assert_eq!(deferred_count as u32, SLOT_COUNT / 8 - 2);
    assert_eq!(table.get_digest(), source.get_digest());

    (table.install_vectors(SlotIndex(0), &old_vectors, &mut AlignedBuffer::default())).unwrap();
    table.install_deferred_vectors(0..1024).unwrap();
    assert_eq!(table.count_absent_slots(), deferred_count as u32);
    table.install_deferred_vectors(0..u32::MAX).unwrap();
    assert!(export_vectors(&table) == export_vectors(&source));
}

#[test]
fn keep_the_newer_vector_when_deferred_writes_race_with_installs() {
    let (source, table, old_vectors) = create_large_tables();
    thread::scope(|scope| {
        let installer = scope.spawn(|| {
            let buffer = &mut AlignedBuffer::default();
            let chunks = old_vectors.chunks(64 * LARGE_VECTOR_BYTES);
            for (chunk, slot) in chunks.zip((0..).step_by(64)) {
                (table.install_vectors(SlotIndex(slot), chunk, buffer)).unwrap();
                table.install_deferred_vectors(slot..slot + 64).unwrap();
            }
        });
        let (mut rng, mut seeds) = (SmallRng::seed_from_u64(1), SLOT_COUNT..);
        while !installer.is_finished() {
            let slot = SlotIndex(rng.random_range(0..SLOT_COUNT));
            let vector = create_vector(seeds.next().unwrap(), LARGE_VECTOR_BYTES);
            table.write_vector(slot, &vector).unwrap();
            source.write_vector(slot, &vector).unwrap();
        }
    });
    table.install_deferred_vectors(0..u32::MAX).unwrap();
    assert!(export_vectors(&table) == export_vectors(&source));
    assert_eq!(table.get_digest(), source.get_digest());
}
