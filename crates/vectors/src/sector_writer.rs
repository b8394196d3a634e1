//! Overwrites scattered slots of a vector file with concurrent direct writes.
//!
//! A vector that covers whole sectors costs one write. Any other costs a read as well, for the bytes
//! of its neighbors.
//!
//! Invariant: slots that share a sector are in one write, so concurrent writes never overlap.

use crate::vector_file::FileLayout;
use parking_lot::Mutex;
use std::ops::Range;
use std::sync::Arc;
use std::{io, thread};
use vecgraft_disk::{AlignedBuffer, BlockFile};

/// A run of slots is split after this many bytes. A log fsync can be queued behind one such write.
const MAX_WRITE_BYTES: u64 = 512 << 10;
/// The queue depth grows with the backlog, so that a flush takes this many disk latencies even
/// behind a deep queue of searches' reads.
const WRITES_PER_THREAD: usize = 64;
const MAX_THREAD_COUNT: usize = 128;

/// A slot index and the slot's new bytes.
pub(crate) type SlotWrite = (u32, Arc<[u8]>);

/// Writes `slot_writes`, which are sorted by slot index, and calls `finish_run` with each part of
/// them that the file holds. They are durable only after [`BlockFile::sync_data`].
pub(crate) fn write_slots(
    file: &BlockFile,
    layout: FileLayout,
    slot_writes: &[SlotWrite],
    finish_run: impl Fn(&[SlotWrite]) + Sync,
) -> io::Result<()> {
    let runs = Vec::from_iter(split_runs(layout, file.get_sector_bytes(), slot_writes));
    let thread_count = runs.len().div_ceil(WRITES_PER_THREAD);
    let runs = Mutex::new(runs.into_iter());
    let take_run = || runs.lock().next();
    let write_runs = || {
        let mut buffer = AlignedBuffer::default();
        while let Some((sectors, run)) = take_run() {
            let bytes = buffer.get_bytes_mut((sectors.end - sectors.start) as usize);
            if bytes.len() > run.len() * layout.vector_bytes {
                file.read_uncached(bytes, sectors.start)?;
            }
            for (slot_index, vector) in run {
                let offset = (layout.get_slot_offset(*slot_index) - sectors.start) as usize;
                bytes[offset..][..vector.len()].copy_from_slice(vector);
            }
            file.write_uncached(bytes, sectors.start)?;
            finish_run(run);
        }
        Ok(())
    };
    thread::scope(|scope| {
        // If a thread cannot be started, the others do its work.
        let spawn_thread = |_| thread::Builder::new().spawn_scoped(scope, write_runs).ok();
        let threads: Vec<_> = (1..thread_count.min(MAX_THREAD_COUNT))
            .map_while(spawn_thread)
            .collect();
        let result = write_runs();
        (threads.into_iter())
            .map(|thread| thread.join().expect("a writer thread must not panic"))
            .fold(result, Result::and)
    })
}

/// Splits `slot_writes` into runs, each with the disjoint range of whole sectors that holds it.
fn split_runs(
    layout: FileLayout,
    sector_bytes: usize,
    mut slot_writes: &[SlotWrite],
) -> impl Iterator<Item = (Range<u64>, &[SlotWrite])> {
    let get_sectors =
        move |(slot_index, _): &SlotWrite| layout.get_slot_sectors(*slot_index, sector_bytes);
    std::iter::from_fn(move || {
        let mut sectors = get_sectors(slot_writes.first()?);
        let mut run_length = 1;
        for next_sectors in slot_writes[1..].iter().map(get_sectors) {
            let is_full = sectors.end - sectors.start >= MAX_WRITE_BYTES;
            if next_sectors.start > sectors.end || (next_sectors.start == sectors.end && is_full) {
                break;
            }
            sectors.end = next_sectors.end;
            run_length += 1;
        }
        Some((sectors, slot_writes.split_off(..run_length)?))
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};
    use vecgraft_model::TableId;

    #[test]
    fn cover_every_slot_with_disjoint_ranges_of_whole_sectors() {
        let mut rng = SmallRng::seed_from_u64(1);
        for vector_bytes in [130, 512, 1200, 3072, 6146] {
            for (sector_bytes, density) in [(512, 0.1), (512, 1.0), (4096, 0.5), (4096, 1.0)] {
                let layout = FileLayout {
                    table_id: TableId(0),
                    vector_bytes,
                };
                let slot_writes: Vec<SlotWrite> = (0..5000)
                    .filter(|_| rng.random_bool(density))
                    .map(|slot_index| (slot_index, Arc::default()))
                    .collect();
                let (mut previous_end, mut covered_writes) = (0, Vec::new());
                for (sectors, run) in split_runs(layout, sector_bytes, &slot_writes) {
                    assert!(sectors.start >= previous_end);
                    assert_eq!((sectors.start | sectors.end) % sector_bytes as u64, 0);
                    assert!(sectors.start <= layout.get_slot_offset(run[0].0));
                    assert!(sectors.end >= layout.get_slot_offset(run[run.len() - 1].0 + 1));
                    if vector_bytes.is_multiple_of(sector_bytes) {
                        let byte_count = sectors.end - sectors.start;
                        assert_eq!(byte_count, (run.len() * vector_bytes) as u64);
                        assert!(byte_count < MAX_WRITE_BYTES + vector_bytes as u64);
                    }
                    previous_end = sectors.end;
                    covered_writes.extend_from_slice(run);
                }
                assert_eq!(covered_writes, slot_writes);
            }
        }
    }
}
