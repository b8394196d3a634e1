//! Overwrites scattered slots of a vector file, with as few disk reads as possible.
//!
//! A direct write evicts its pages, and a cached write first reads the pages that are absent. So slots
//! whose pages are cached are written through the page cache, and the others with concurrent direct
//! writes. Such a write reads first only if its vectors do not cover whole sectors.
//!
//! Invariants:
//! - Slots that share a sector are in one run, so concurrent writes never overlap.
//! - No cached write overlaps a direct write in time. During a direct write, a reader can cache the
//!   page's old bytes. The kernel drops that page when the write ends, but only if it is clean: a
//!   dirty one would put the old bytes back on the disk. See `journal/disk-mode-writes.md`.

use crate::concurrent_writes::run_writes;
use crate::range_lock::RangeLock;
use crate::released_groups::is_zero;
use crate::vector_file::FileLayout;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use vecgraft_disk::{BLOCK_BYTES, BlockFile};

/// A run of slots is split after this many bytes. A log fsync can be queued behind one such write.
const MAX_WRITE_BYTES: u64 = 512 << 10;
/// Bounds the writes that are queued ahead of a log fsync.
const MAX_THREAD_COUNT: usize = 128;

/// A slot index and the slot's new bytes.
pub(crate) type SlotWrite = (u32, Arc<[u8]>);

/// Nearby slot writes, and the range of whole sectors that holds them.
type Run<'a> = (Range<u64>, &'a [SlotWrite]);

/// Writes `slot_writes`, which are sorted by slot index, and calls `finish_run` with each part of
/// them that the file holds. They are durable only after [`BlockFile::sync_data`]. Any other writer of
/// `file` must hold its pages in `range_lock`, under which each run is written and finished.
pub(crate) fn write_slots(
    file: &BlockFile,
    range_lock: &RangeLock,
    layout: FileLayout,
    slot_writes: &[SlotWrite],
    finish_run: impl Fn(&[SlotWrite]) + Sync,
) -> io::Result<()> {
    let slot_writes = &punch_zero_runs(file, range_lock, layout, slot_writes, &finish_run)?;
    let cached_pages = file.map_cached_pages().ok();
    let (cached_runs, uncached_runs): (Vec<Run>, Vec<Run>) =
        split_runs(layout, file.get_sector_bytes(), slot_writes).partition(|(sectors, _)| {
            (cached_pages.as_ref()).is_some_and(|pages| pages.covers_range(sectors.clone()))
        });
    for (sectors, run) in &cached_runs {
        let _guard = range_lock.lock_range(sectors.clone());
        // A longer write would allocate a large folio, which is charged and evicted as a whole.
        for (slot_index, vector) in *run {
            file.write_cached(vector, layout.get_slot_offset(*slot_index))?;
        }
        finish_run(run);
    }
    if !cached_runs.is_empty() {
        // Otherwise a checkpoint's `fdatasync` would meet half a minute of scattered writes.
        file.start_writeback();
    }
    write_runs_directly(file, range_lock, layout, uncached_runs, finish_run)
}

/// Frees the blocks of adjacent zero vectors instead of writing them. Returns the other writes.
fn punch_zero_runs(
    file: &BlockFile,
    range_lock: &RangeLock,
    layout: FileLayout,
    slot_writes: &[SlotWrite],
    finish_run: impl Fn(&[SlotWrite]),
) -> io::Result<Vec<SlotWrite>> {
    let mut other_writes = Vec::with_capacity(slot_writes.len());
    let are_adjacent_zeros = |left: &SlotWrite, right: &SlotWrite| {
        left.0 + 1 == right.0 && is_zero(&left.1) && is_zero(&right.1)
    };
    for run in slot_writes.chunk_by(are_adjacent_zeros) {
        let (offset, byte_count) = (
            layout.get_slot_offset(run[0].0),
            run.len() * layout.vector_bytes,
        );
        let guard = (byte_count >= BLOCK_BYTES && is_zero(&run[0].1))
            .then(|| range_lock.lock_range(offset..offset + byte_count as u64));
        if guard.is_some() && file.punch_hole(offset, byte_count)? {
            finish_run(run);
        } else {
            other_writes.extend_from_slice(run);
        }
    }
    Ok(other_writes)
}

fn write_runs_directly(
    file: &BlockFile,
    range_lock: &RangeLock,
    layout: FileLayout,
    runs: Vec<Run>,
    finish_run: impl Fn(&[SlotWrite]) + Sync,
) -> io::Result<()> {
    run_writes(runs, MAX_THREAD_COUNT, |(sectors, run), buffer| {
        let _guard = range_lock.lock_range(sectors.clone());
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
        Ok(())
    })
}

/// Splits `slot_writes` into runs whose sectors are disjoint.
fn split_runs(
    layout: FileLayout,
    sector_bytes: usize,
    mut slot_writes: &[SlotWrite],
) -> impl Iterator<Item = Run<'_>> {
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
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
    use std::thread;
    use tempfile::TempDir;
    use vecgraft_disk::AlignedBuffer;
    use vecgraft_model::TableId;

    /// Creates a file of `slot_count` zero vectors, none of them cached if direct I/O is supported.
    fn create_file(vector_bytes: usize, slot_count: u32) -> (TempDir, FileLayout, BlockFile) {
        let directory = TempDir::new().unwrap();
        let layout = FileLayout {
            table_id: TableId(0),
            vector_bytes,
        };
        let file = layout.create_file(&directory.path().join("file")).unwrap();
        let mut buffer = AlignedBuffer::default();
        let bytes = buffer.get_bytes_mut(slot_count as usize * vector_bytes);
        (file.write_uncached(bytes, layout.get_slot_offset(0))).unwrap();
        (directory, layout, file)
    }

    #[test]
    fn neither_evict_cached_pages_nor_read_absent_ones() {
        let (_directory, layout, file) = create_file(4096, 1024);
        let slot_indexes = Vec::from_iter((32..1024).step_by(64));
        for slot_index in slot_indexes.iter().step_by(2) {
            (file.read_cached(&mut [0; 4096], layout.get_slot_offset(*slot_index))).unwrap();
        }
        let list_cached_slots = || {
            let pages = file.map_cached_pages().unwrap();
            let is_cached = |index: &&u32| pages.covers_range(layout.get_slot_sectors(**index, 1));
            Vec::from_iter(slot_indexes.iter().filter(is_cached))
        };
        let expected_slots = list_cached_slots();
        assert!(expected_slots.len() >= slot_indexes.len() / 2);
        let slot_writes =
            Vec::from_iter(slot_indexes.iter().map(|index| (*index, [1; 4096].into())));
        write_slots(&file, &RangeLock::default(), layout, &slot_writes, |_| {}).unwrap();
        assert_eq!(list_cached_slots(), expected_slots);
    }

    /// A reader and an evicting write change the cached pages, so a page gets both kinds of write
    /// in turn, and a vector's neighbor may get the other kind in the same call.
    #[test]
    fn keep_the_cache_and_the_disk_equal_when_cached_and_direct_writes_share_pages() {
        const ROUND_COUNT: u32 = 8;
        for vector_bytes in [512, 1200, 3072] {
            let mut slot_count = 640;
            let (_directory, layout, file) = create_file(vector_bytes, slot_count);
            let first_offset = layout.get_slot_offset(0);
            let (mut rng, mut buffer) = (SmallRng::seed_from_u64(2), AlignedBuffer::default());
            let mut expected_bytes = Vec::new();
            for round in 1..=ROUND_COUNT {
                slot_count += 8;
                expected_bytes.resize(slot_count as usize * vector_bytes, 0);
                let slot_writes: Vec<SlotWrite> = (0..slot_count)
                    .filter(|_| rng.random_bool(0.3))
                    .map(|slot_index| (slot_index, vec![round as u8; vector_bytes].into()))
                    .collect();
                let is_writing = AtomicBool::new(true);
                thread::scope(|scope| {
                    scope.spawn(|| {
                        let mut rng = SmallRng::seed_from_u64(round.into());
                        while is_writing.load(Relaxed) {
                            let offset = layout.get_slot_offset(rng.random_range(0..slot_count));
                            file.prefetch_range(offset, vector_bytes);
                        }
                    });
                    let result =
                        write_slots(&file, &RangeLock::default(), layout, &slot_writes, |_| {});
                    is_writing.store(false, Relaxed);
                    result.unwrap();
                });
                for (slot_index, vector) in &slot_writes {
                    expected_bytes[*slot_index as usize * vector_bytes..][..vector_bytes]
                        .copy_from_slice(vector);
                }
                let bytes = buffer.get_bytes_mut(expected_bytes.len());
                file.read_cached(bytes, first_offset).unwrap();
                assert!(
                    *bytes == expected_bytes,
                    "the cache differs in round {round}"
                );
                file.read_uncached(bytes, first_offset).unwrap();
                assert!(
                    *bytes == expected_bytes,
                    "the disk differs in round {round}"
                );
                for (index, part) in bytes.chunks_exact(16 << 10).enumerate() {
                    if rng.random_bool(0.5) {
                        let offset = first_offset + (index * part.len()) as u64;
                        file.write_uncached(part, offset).unwrap();
                    }
                }
            }
            // The kernel reports a page that it could not invalidate here.
            file.sync_data().unwrap();
        }
    }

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
