//! Measures chunk import in both modes, and scans and batched disk reads with a cold page cache.
//!
//! Usage: `measure_vectors DIRECTORY [VECTOR_BYTES [THREAD_COUNT]]`. It writes 4 GiB under `DIRECTORY`.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use std::error::Error;
use std::thread;
use std::time::Instant;
use vecgraft_model::{SlotIndex, TableId};
use vecgraft_vectors::{AlignedBuffer, StorageConfig, VectorTable};

const TABLE_BYTES: usize = 4 << 30;
const CHUNK_SLOT_COUNT: u32 = 512;
const SCAN_SLOT_COUNT: u32 = 100_000;
const BATCH_SLOT_COUNT: usize = 16;
/// Few enough that the reads rarely meet a page that an earlier one cached.
const BATCH_COUNT: usize = 3200;

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let directory = tempfile::tempdir_in(arguments.next().ok_or("DIRECTORY is missing")?)?;
    let vector_bytes: usize = arguments.next().map_or(Ok(3072), |text| text.parse())?;
    let thread_count: u32 = arguments.next().map_or(Ok(8), |text| text.parse())?;
    let chunk_count = (TABLE_BYTES / vector_bytes) as u32 / CHUNK_SLOT_COUNT;
    let slot_count = chunk_count * CHUNK_SLOT_COUNT;
    let disk_config = StorageConfig::Disk {
        directory: directory.path().to_owned(),
        write_barrier: Default::default(),
        min_vector_bytes: 0,
    };

    for (label, config) in [("memory", StorageConfig::Memory), ("disk", disk_config)] {
        let table = VectorTable::new(&config, TableId(0), vector_bytes);
        table.reserve_slots(slot_count);
        let seconds = time_threads(thread_count, |thread_index, buffer| {
            for chunk_index in (thread_index..chunk_count).step_by(thread_count as usize) {
                let first_slot = chunk_index * CHUNK_SLOT_COUNT;
                let mut import =
                    table.begin_import(first_slot..first_slot + CHUNK_SLOT_COUNT, buffer);
                import.get_bytes_mut().fill(chunk_index as u8);
                import.finish(|_, _| {}).expect("the import must succeed");
            }
        });
        println!(
            "import, {label}: {:.2} GB/s",
            TABLE_BYTES as f64 / seconds / 1e9
        );
        // Every twentieth slot is free, as under churn. The random reads use the other slots.
        let scanned_slots = Vec::from_iter(
            (0..SCAN_SLOT_COUNT)
                .filter(|slot| slot % 20 != 0)
                .map(SlotIndex),
        );
        let seconds = time_threads(1, |_, buffer| {
            (table.visit_vectors(&scanned_slots, buffer, |_, _| {}))
                .expect("the scan must succeed");
        });
        println!(
            "scan on one thread, {label}: {:.0} vectors/s",
            scanned_slots.len() as f64 / seconds
        );
        for cache_label in ["first pass", "second pass"] {
            let seconds = time_threads(thread_count, |thread_index, buffer| {
                let mut rng = SmallRng::seed_from_u64(thread_index.into());
                for _ in 0..BATCH_COUNT / thread_count as usize {
                    let slots = [(); BATCH_SLOT_COUNT]
                        .map(|()| SlotIndex(rng.random_range(SCAN_SLOT_COUNT..slot_count)));
                    let check_vector = |index: usize, vector: &[u8]| {
                        assert_eq!(vector[0], (slots[index].0 / CHUNK_SLOT_COUNT) as u8)
                    };
                    table
                        .visit_vectors(&slots, buffer, check_vector)
                        .expect("the read must succeed");
                }
            });
            println!(
                "read, {label}, {cache_label}: {:.0} vectors/s",
                (BATCH_COUNT * BATCH_SLOT_COUNT) as f64 / seconds
            );
        }
    }
    Ok(())
}

fn time_threads(thread_count: u32, run: impl Fn(u32, &mut AlignedBuffer) + Sync) -> f64 {
    let (start_time, run) = (Instant::now(), &run);
    thread::scope(|scope| {
        for thread_index in 0..thread_count {
            scope.spawn(move || run(thread_index, &mut AlignedBuffer::default()));
        }
    });
    start_time.elapsed().as_secs_f64()
}
