//! Reads scattered ranges of a file for a suspendable job, without blocking its event loop.
//!
//! A cached range is copied at once. The others are read directly, which costs far less CPU
//! time than a read that fills the page cache. A few batches fill it on a blocking thread instead, so
//! that frequently read ranges end up there. That thread also repeats a direct read that fails.

use crate::device_queue::find_request_limit;
use crate::direct_reads::DirectReads;
use crate::kernel_queue::DirectRead;
use crate::{AlignedBuffer, BLOCK_BYTES, BlockFile, CachedPages};
use parking_lot::RwLock;
use std::cell::RefCell;
use std::io;
use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};
use tokio::sync::Semaphore;
use vecgraft_suspension::suspend_until;

/// Ranges in one batch.
pub const MAX_RANGE_COUNT: usize = 64;
/// If the first this many ranges of a batch are not cached, the others count as not cached either. The
/// vectors of a frequent query are cached together, and each check takes a system call.
const PROBED_RANGE_COUNT: usize = 4;
/// One request in this many of the device's queue is left to the log and to other writes.
const RESERVED_QUEUE_DIVISOR: usize = 4;
/// One in this many batches with a cache miss fills the page cache.
const FILL_INTERVAL: u64 = 64;
/// Blocking threads for each event loop, each with up to a whole batch of reads in flight.
const BLOCKING_THREAD_COUNT: usize = 4;
/// Reading this many unneeded bytes costs less than a second request.
const MAX_GAP_BYTES: u64 = 16 << 10;
/// Buffers that an event loop keeps for its next batches.
const MAX_SPARE_BUFFER_COUNT: usize = 32;

/// A file that is no larger fits the page cache. All its misses fill it, until they add up to the file.
static MAX_CACHEABLE_BYTES: LazyLock<u64> = LazyLock::new(|| {
    let system = rustix::system::sysinfo();
    system.totalram * u64::from(system.mem_unit) / 2
});

thread_local! {
    static BLOCKING_PERMITS: Arc<Semaphore> = Arc::new(Semaphore::new(BLOCKING_THREAD_COUNT));
    static SPARE_BUFFERS: RefCell<Vec<AlignedBuffer>> = RefCell::default();
}

pub struct ScatteredReader {
    file: Arc<BlockFile>,
    /// Mapped again when the file has outgrown it.
    cached_pages: RwLock<Option<CachedPages>>,
    /// Bounds the direct reads of all event loops, because a full device queue refuses them.
    device_permits: Arc<Semaphore>,
    missed_batch_count: AtomicU64,
    filled_bytes: AtomicU64,
}

/// The bytes of one batch.
pub struct ScatteredBytes {
    buffer: AlignedBuffer,
    /// One for each offset.
    ranges: Vec<Range<usize>>,
}

impl ScatteredBytes {
    /// Yields the bytes at each offset, in order. Their address is aligned like that offset, up to 512.
    pub fn iterate_ranges(&self) -> impl Iterator<Item = &[u8]> {
        (self.ranges.iter()).map(|range| &self.buffer.as_ref()[range.clone()])
    }
}

impl Drop for ScatteredBytes {
    fn drop(&mut self) {
        SPARE_BUFFERS.with_borrow_mut(|buffers| {
            if buffers.len() < MAX_SPARE_BUFFER_COUNT {
                buffers.push(std::mem::take(&mut self.buffer));
            }
        });
    }
}

impl ScatteredReader {
    pub fn new(file: Arc<BlockFile>) -> Self {
        let permit_count = find_request_limit(file.get_path())
            .map_or(Semaphore::MAX_PERMITS, |limit| {
                (limit - limit / RESERVED_QUEUE_DIVISOR).max(MAX_RANGE_COUNT)
            });
        Self {
            file,
            device_permits: Arc::new(Semaphore::new(permit_count)),
            cached_pages: RwLock::default(),
            missed_batch_count: AtomicU64::new(0),
            filled_bytes: AtomicU64::new(0),
        }
    }

    /// Reads `byte_count` bytes at each of `offsets`, while the calling job is suspended.
    /// Bytes past the end of the file read as 0. Returns `None` if the job is cancelled.
    pub fn read_ranges(
        &self,
        offsets: &[u64],
        byte_count: usize,
    ) -> Option<io::Result<ScatteredBytes>> {
        assert!(
            offsets.len() <= MAX_RANGE_COUNT,
            "offsets.len() must be at most {MAX_RANGE_COUNT}"
        );
        let (sector_bytes, mut buffer_bytes) = (self.file.get_sector_bytes(), 0);
        let locate_range = |&offset: &u64| {
            let start = buffer_bytes + offset as usize % sector_bytes;
            // A read that stays within one page of the buffer is one segment of a disk request.
            buffer_bytes = (start + byte_count).next_multiple_of(BLOCK_BYTES);
            start..start + byte_count
        };
        let ranges: Vec<_> = offsets.iter().map(locate_range).collect();
        let mut buffer = SPARE_BUFFERS.with_borrow_mut(Vec::pop).unwrap_or_default();
        let mut misses = Vec::from_iter(offsets.iter().copied().zip(ranges.iter().cloned()));
        self.copy_cached_ranges(&mut misses, buffer.get_bytes_mut(buffer_bytes));
        if !misses.is_empty() && !self.should_fill_cache(&misses) {
            buffer = self.read_directly(&mut misses, buffer)?;
        }
        let result = match misses.is_empty() {
            true => Ok(buffer),
            false => self.read_on_thread(misses, buffer)?,
        };
        Some(result.map(|buffer| ScatteredBytes { buffer, ranges }))
    }

    /// Removes from `misses` those that it has copied to `bytes`.
    fn copy_cached_ranges(&self, misses: &mut Vec<(u64, Range<usize>)>, bytes: &mut [u8]) {
        let ends = misses
            .iter()
            .map(|(offset, range)| offset + range.len() as u64);
        let end = ends.max().unwrap_or(0);
        if (self.cached_pages.read().as_ref()).is_none_or(|pages| pages.get_byte_count() < end) {
            *self.cached_pages.write() = self.file.map_cached_pages().ok();
        }
        let Some(pages) = &*self.cached_pages.read() else {
            return;
        };
        let (mut has_hit, mut miss_count) = (false, 0);
        misses.retain(|(offset, range)| {
            let is_hit = (has_hit || miss_count < PROBED_RANGE_COUNT)
                && pages.covers_range(*offset..offset + range.len() as u64)
                && (self.file).try_read_cached(&mut bytes[range.clone()], *offset);
            (has_hit, miss_count) = (has_hit || is_hit, miss_count + usize::from(!is_hit));
            !is_hit
        });
    }

    fn should_fill_cache(&self, misses: &[(u64, Range<usize>)]) -> bool {
        let file_bytes = (self.cached_pages.read().as_ref()).map_or(0, CachedPages::get_byte_count);
        let is_scan = misses.len() > 1
            && (misses.windows(2)).all(|pair| is_near(pair[0].0, pair[0].1.len(), pair[1].0));
        let is_filling = is_scan
            || file_bytes <= *MAX_CACHEABLE_BYTES && self.filled_bytes.load(Relaxed) < file_bytes
            || (self.missed_batch_count.fetch_add(1, Relaxed) + 1).is_multiple_of(FILL_INTERVAL);
        if is_filling {
            let byte_count = misses.len() * misses[0].1.len();
            self.filled_bytes.fetch_add(byte_count as u64, Relaxed);
        }
        is_filling
    }

    /// Removes from `misses` those that it has read.
    fn read_directly(
        &self,
        misses: &mut Vec<(u64, Range<usize>)>,
        buffer: AlignedBuffer,
    ) -> Option<AlignedBuffer> {
        let Some((file, queue)) = self.file.get_direct_fd().zip(DirectReads::get_or_start()) else {
            return Some(buffer);
        };
        let sector_bytes = self.file.get_sector_bytes();
        let align_read = |(offset, range): &(u64, Range<usize>)| {
            let skipped_bytes = range.start % sector_bytes;
            DirectRead {
                offset: offset - skipped_bytes as u64,
                destination: range.start - skipped_bytes..range.end.next_multiple_of(sector_bytes),
            }
        };
        let reads: Vec<_> = misses.iter().map(align_read).collect();
        let batch = queue.read_batch(file, &self.device_permits, &reads, buffer);
        let (buffer, byte_counts) = suspend_until(batch)??;
        let mut ends = (reads.iter().zip(byte_counts))
            .map(|(read, byte_count)| read.destination.start + byte_count);
        misses.retain(|(_, range)| ends.next().is_none_or(|end| end < range.end));
        Some(buffer)
    }

    fn read_on_thread(
        &self,
        misses: Vec<(u64, Range<usize>)>,
        mut buffer: AlignedBuffer,
    ) -> Option<io::Result<AlignedBuffer>> {
        let file = self.file.clone();
        let permit = suspend_until(BLOCKING_PERMITS.with(Arc::clone).acquire_owned())?;
        let read_misses = move || {
            let (_permit, buffer_bytes) = (permit, buffer.as_ref().len());
            file.prefetch_ranges(misses.iter().map(|miss| miss.0), misses[0].1.len());
            for (offset, range) in misses {
                file.read_cached(&mut buffer.get_bytes_mut(buffer_bytes)[range], offset)?;
            }
            Ok(buffer)
        };
        suspend_until(tokio::task::spawn_blocking(read_misses))?.ok()
    }
}

/// Returns whether one request should read both the range at `offset` and that at `next_offset`.
fn is_near(offset: u64, byte_count: usize, next_offset: u64) -> bool {
    let end = offset + byte_count as u64;
    (end..=end + MAX_GAP_BYTES).contains(&next_offset)
}

impl BlockFile {
    /// Starts reading `byte_count` bytes at each of `offsets` into the page cache. An ascending run of
    /// nearby ranges takes one request, so that a scan reads sequentially.
    pub fn prefetch_ranges(&self, offsets: impl Iterator<Item = u64>, byte_count: usize) {
        let mut offsets = offsets.peekable();
        while let Some(start) = offsets.next() {
            let mut last = start;
            while let Some(offset) = offsets.next_if(|&next| is_near(last, byte_count, next)) {
                last = offset;
            }
            self.prefetch_range(start, (last - start) as usize + byte_count);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::task::{Context, Waker};
    use tokio::task::{LocalSet, spawn_local};
    use vecgraft_suspension::SuspendableJob;

    const FILE_BYTES: usize = 4 << 20;

    /// No byte is 0, and a shifted range has other bytes.
    fn get_expected_byte(offset: usize) -> u8 {
        match offset < FILE_BYTES {
            true => 1 + (offset % 251) as u8,
            false => 0,
        }
    }

    /// Returns a reader of an uncached file, whose next batches are read directly.
    fn create_reader(directory: &tempfile::TempDir) -> Arc<ScatteredReader> {
        let file = BlockFile::create(&directory.path().join("file")).unwrap();
        let mut buffer = AlignedBuffer::default();
        let bytes = buffer.get_bytes_mut(FILE_BYTES);
        (bytes.iter_mut().zip(0..)).for_each(|(byte, offset)| *byte = get_expected_byte(offset));
        file.write_uncached(bytes, 0).unwrap();
        let reader = ScatteredReader::new(Arc::new(file));
        reader.filled_bytes.store(FILE_BYTES as u64, Relaxed);
        Arc::new(reader)
    }

    /// The job returns false if it was cancelled. Some of its ranges cross or follow the file's end.
    fn create_job(reader: &Arc<ScatteredReader>, seed: usize) -> SuspendableJob<bool> {
        let (reader, byte_count) = (reader.clone(), [130, 3072, 16_384][seed % 3]);
        let offsets: Vec<_> = (0..60)
            .map(|index| ((seed * 60 + index) * 1_000_003 % (FILE_BYTES + 20_000)) as u64)
            .collect();
        let read_batch = move || {
            let Some(bytes) = reader.read_ranges(&offsets, byte_count).map(Result::unwrap) else {
                return false;
            };
            assert_eq!(bytes.iterate_ranges().count(), offsets.len());
            for (range, &offset) in bytes.iterate_ranges().zip(&offsets) {
                let expected = (offset as usize..).take(byte_count).map(get_expected_byte);
                assert!(expected.eq(range.iter().copied()));
            }
            true
        };
        SuspendableJob::new(0, read_batch).unwrap()
    }

    #[tokio::test]
    async fn read_more_ranges_than_the_queue_holds_before_and_after_they_are_cached() {
        let directory = tempfile::tempdir().unwrap();
        let reader = create_reader(&directory);
        let run_jobs = async {
            for seeds in [0..100, 100..200] {
                let jobs = Vec::from_iter(seeds.map(|seed| spawn_local(create_job(&reader, seed))));
                for job in jobs {
                    assert!(job.await.unwrap());
                }
            }
        };
        LocalSet::new().run_until(run_jobs).await;
    }

    #[tokio::test]
    async fn keep_the_queue_usable_after_jobs_are_dropped_with_reads_in_flight() {
        let directory = tempfile::tempdir().unwrap();
        let reader = create_reader(&directory);
        for seed in 0..20 {
            let job = std::pin::pin!(create_job(&reader, 2 * seed));
            let _ = job.poll(&mut Context::from_waker(Waker::noop()));
        }
        for seed in 0..20 {
            assert!(create_job(&reader, 2 * seed + 1).await);
        }
    }
}
