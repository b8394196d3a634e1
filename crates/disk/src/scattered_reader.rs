//! Reads scattered ranges of a file. A suspendable job does not block its event loop meanwhile.
//!
//! A cached range is copied at once. The others are read directly and together, which costs far less CPU
//! time than reads that fill the page cache. A few batches fill it, so that frequently read ranges end
//! up there.

use crate::MAX_RANGE_COUNT;
use crate::device_queue::find_device_permits;
use crate::direct_reads::{DirectReads, read_blocking};
use crate::kernel_queue::DirectRead;
use crate::read_stall::UnfinishedRead;
use crate::{AlignedBuffer, BLOCK_BYTES, BlockFile, CachedPages};
use parking_lot::RwLock;
use std::cell::RefCell;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use tokio::sync::Semaphore;
use vecgraft_memory::measure_free_memory;
use vecgraft_suspension::{is_in_job, suspend_until};

/// If the first this many ranges of a batch are not cached, the others count as not cached either. The
/// vectors of a frequent query are cached together, and each check takes a system call.
const PROBED_RANGE_COUNT: usize = 4;
/// One in this many batches with a cache miss fills the page cache.
const FILL_INTERVAL: u64 = 64;
/// Reading this many unneeded bytes costs less than a second request.
const MAX_GAP_BYTES: u64 = 16 << 10;
/// The buffers that a thread keeps for its next batches: one, or this many on an event loop.
const MAX_SPARE_BUFFER_COUNT: usize = 32;
const MAX_SPARE_BUFFER_BYTES: usize = 260 << 10;

thread_local! {
    static SPARE_BUFFERS: RefCell<Vec<AlignedBuffer>> = RefCell::default();
}

/// The state of the reads of one file.
pub struct ScatteredReader {
    /// Mapped again when the file has outgrown it.
    cached_pages: RwLock<Option<CachedPages>>,
    device_permits: Arc<Semaphore>,
    missed_batch_count: AtomicU64,
    /// All misses fill the cache while `filled_bytes` is below this: the size of a file that fits the
    /// free memory, and otherwise 0.
    cacheable_bytes: AtomicU64,
    filled_bytes: AtomicU64,
}

/// The bytes of one batch.
pub struct ScatteredBytes {
    buffer: AlignedBuffer,
    /// One for each offset.
    ranges: Vec<Range<usize>>,
    /// Has the bit of each range that came from the page cache.
    cached_mask: u64,
}

impl ScatteredBytes {
    /// Yields the bytes at each offset, in order, and whether they came from the page cache. Their
    /// address is aligned like that offset, up to 512.
    pub fn iterate_ranges(&self) -> impl Iterator<Item = (&[u8], bool)> {
        (self.ranges.iter().enumerate()).map(|(index, range)| {
            let is_cached = self.cached_mask >> index & 1 == 1;
            (&self.buffer.as_ref()[range.clone()], is_cached)
        })
    }

    fn get_range_mut(&mut self, index: usize) -> &mut [u8] {
        let range = self.ranges[index].clone();
        &mut self.buffer.get_bytes_mut(range.end)[range]
    }
}

impl Drop for ScatteredBytes {
    fn drop(&mut self) {
        SPARE_BUFFERS.with_borrow_mut(|buffers| {
            if buffers.len() < MAX_SPARE_BUFFER_COUNT
                && self.buffer.as_ref().len() <= MAX_SPARE_BUFFER_BYTES
            {
                buffers.push(std::mem::take(&mut self.buffer));
            }
        });
    }
}

impl ScatteredReader {
    pub fn new(file: &BlockFile) -> Self {
        Self {
            cached_pages: RwLock::default(),
            device_permits: find_device_permits(file.get_path()),
            missed_batch_count: AtomicU64::new(0),
            cacheable_bytes: AtomicU64::new(0),
            filled_bytes: AtomicU64::new(0),
        }
    }

    /// Reads `byte_count` bytes at each of `offsets`. Bytes past the end of `file` read as 0. Returns `None`
    /// to a job that is cancelled, or that would have to block.
    pub fn read_ranges(
        &self,
        file: &BlockFile,
        offsets: &[u64],
        byte_count: usize,
    ) -> io::Result<Option<ScatteredBytes>> {
        assert!(
            offsets.len() <= MAX_RANGE_COUNT,
            "offsets.len() must be at most {MAX_RANGE_COUNT}"
        );
        let (sector_bytes, mut buffer_bytes) = (file.get_sector_bytes(), 0);
        let locate_range = |&offset: &u64| {
            let start = buffer_bytes + offset as usize % sector_bytes;
            // A read that stays within one page of the buffer is one segment of a disk request.
            buffer_bytes = (start + byte_count).next_multiple_of(BLOCK_BYTES);
            start..start + byte_count
        };
        let mut bytes = ScatteredBytes {
            ranges: offsets.iter().map(locate_range).collect(),
            buffer: SPARE_BUFFERS.with_borrow_mut(Vec::pop).unwrap_or_default(),
            cached_mask: 0,
        };
        bytes.buffer.get_bytes_mut(buffer_bytes);
        let mut missed_indexes = self.copy_cached_ranges(file, offsets, &mut bytes);
        let missed_offsets = Vec::from_iter(missed_indexes.iter().map(|&index| offsets[index]));
        if missed_offsets.is_empty() {
            return Ok(Some(bytes));
        }
        let (fills_cache, is_job) = (
            self.should_fill_cache(&missed_offsets, byte_count),
            is_in_job(),
        );
        // A lone blocking read has nothing to overlap with, and its page may be on its way.
        if is_job || !fills_cache && offsets.len() > 1 {
            self.read_directly(file, offsets, &mut missed_indexes, &mut bytes);
        }
        if is_job {
            if fills_cache {
                file.prefetch_ranges(missed_offsets.into_iter(), byte_count);
            }
            return Ok(missed_indexes.is_empty().then_some(bytes));
        }
        // The first range is read at once, so advice for it would only add a system call.
        let later_offsets = missed_indexes.iter().skip(1).map(|&index| offsets[index]);
        file.prefetch_ranges(later_offsets, byte_count);
        for index in missed_indexes {
            let _read = UnfinishedRead::begin_read();
            file.read_cached(bytes.get_range_mut(index), offsets[index])?;
            bytes.cached_mask |= 1 << index;
        }
        Ok(Some(bytes))
    }

    /// Returns the indexes of the ranges that it has not copied.
    fn copy_cached_ranges(
        &self,
        file: &BlockFile,
        offsets: &[u64],
        bytes: &mut ScatteredBytes,
    ) -> Vec<usize> {
        let mut missed_indexes = Vec::from_iter(0..offsets.len());
        let is_mapped = |pages: &CachedPages| {
            (offsets.iter().zip(&bytes.ranges))
                .all(|(offset, range)| offset + range.len() as u64 <= pages.get_byte_count())
        };
        if !self.cached_pages.read().as_ref().is_some_and(is_mapped) {
            let pages = file.map_cached_pages().ok();
            let file_bytes = pages.as_ref().map(CachedPages::get_byte_count);
            let cacheable_bytes = file_bytes.filter(|&count| count <= measure_free_memory());
            (self.cacheable_bytes).store(cacheable_bytes.unwrap_or(0), Relaxed);
            *self.cached_pages.write() = pages;
        }
        let Some(pages) = &*self.cached_pages.read() else {
            return missed_indexes;
        };
        missed_indexes.retain(|&index| {
            let (offset, is_probed) = (
                offsets[index],
                bytes.cached_mask != 0 || index < PROBED_RANGE_COUNT,
            );
            let range = bytes.get_range_mut(index);
            let is_hit = is_probed
                && pages.covers_range(offset..offset + range.len() as u64)
                && file.try_read_cached(range, offset);
            bytes.cached_mask |= u64::from(is_hit) << index;
            !is_hit
        });
        missed_indexes
    }

    fn should_fill_cache(&self, missed_offsets: &[u64], byte_count: usize) -> bool {
        let is_scan = missed_offsets.len() > 1
            && (missed_offsets.windows(2)).all(|pair| is_near(pair[0], byte_count, pair[1]));
        let fills_cache = is_scan
            || self.filled_bytes.load(Relaxed) < self.cacheable_bytes.load(Relaxed)
            || (self.missed_batch_count.fetch_add(1, Relaxed) + 1).is_multiple_of(FILL_INTERVAL);
        if fills_cache {
            (self.filled_bytes).fetch_add((missed_offsets.len() * byte_count) as u64, Relaxed);
        }
        fills_cache
    }

    /// Removes from `missed_indexes` those that it has read.
    fn read_directly(
        &self,
        file: &BlockFile,
        offsets: &[u64],
        missed_indexes: &mut Vec<usize>,
        bytes: &mut ScatteredBytes,
    ) {
        let (Some(descriptor), sector_bytes) = (file.get_direct_fd(), file.get_sector_bytes())
        else {
            return;
        };
        let align_read = |&index: &usize| {
            let range = &bytes.ranges[index];
            let skipped_bytes = range.start % sector_bytes;
            DirectRead {
                offset: offsets[index] - skipped_bytes as u64,
                destination: range.start - skipped_bytes..range.end.next_multiple_of(sector_bytes),
            }
        };
        let reads = Vec::from_iter(missed_indexes.iter().map(align_read));
        let buffer = &mut bytes.buffer;
        let byte_counts = match is_in_job() {
            true => DirectReads::get_or_start().and_then(|queue| {
                suspend_until(queue.read_batch(descriptor, &self.device_permits, &reads, buffer))?
            }),
            false => read_blocking(descriptor, &reads, buffer),
        };
        let mut ends = (reads.iter().zip(byte_counts.unwrap_or_default()))
            .map(|(read, byte_count)| read.destination.start + byte_count);
        missed_indexes.retain(|&index| ends.next().is_none_or(|end| end < bytes.ranges[index].end));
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
    use vecgraft_suspension::{JobStack, SuspendableJob};

    const FILE_BYTES: usize = 4 << 20;

    struct Fixture {
        file: BlockFile,
        reader: ScatteredReader,
        _directory: tempfile::TempDir,
    }

    /// No byte is 0, and a shifted range has other bytes.
    fn get_expected_byte(offset: usize) -> u8 {
        match offset < FILE_BYTES {
            true => 1 + (offset % 251) as u8,
            false => 0,
        }
    }

    /// Returns an uncached file, whose next batches are read directly.
    fn create_fixture() -> Arc<Fixture> {
        let directory = tempfile::tempdir().unwrap();
        let file = BlockFile::create(&directory.path().join("file")).unwrap();
        let mut buffer = AlignedBuffer::default();
        let bytes = buffer.get_bytes_mut(FILE_BYTES);
        (bytes.iter_mut().zip(0..)).for_each(|(byte, offset)| *byte = get_expected_byte(offset));
        file.write_uncached(bytes, 0).unwrap();
        file.sync_data().unwrap();
        let reader = ScatteredReader::new(&file);
        reader.filled_bytes.store(FILE_BYTES as u64, Relaxed);
        Arc::new(Fixture {
            file,
            reader,
            _directory: directory,
        })
    }

    /// Reads ranges that start below `end_offset` and checks them. Returns false if it got none.
    fn try_read_batch(fixture: &Fixture, seed: usize, end_offset: usize) -> bool {
        let byte_count = [130, 3072, 16_384][seed % 3];
        let get_offset = |index| ((seed * 60 + index) * 1_000_003 % end_offset) as u64;
        let offsets = Vec::from_iter((0..60).map(get_offset));
        let result = (fixture.reader).read_ranges(&fixture.file, &offsets, byte_count);
        let Some(bytes) = result.unwrap() else {
            return false;
        };
        assert_eq!(bytes.iterate_ranges().count(), offsets.len());
        for ((range, _), &offset) in bytes.iterate_ranges().zip(&offsets) {
            let expected = (offset as usize..).take(byte_count).map(get_expected_byte);
            assert!(expected.eq(range.iter().copied()));
        }
        true
    }

    fn create_job(fixture: &Arc<Fixture>, seed: usize) -> impl Future<Output = bool> + use<> {
        let fixture = fixture.clone();
        let read_batch = move || try_read_batch(&fixture, seed, FILE_BYTES - 16_384);
        let mut job = SuspendableJob::new(JobStack::take_spare().unwrap(), read_batch);
        std::future::poll_fn(move |context| job.poll_until_pause(context).map(Option::unwrap))
    }

    #[test]
    fn read_ranges_across_the_end_of_the_file_before_and_after_they_are_cached() {
        let fixture = create_fixture();
        assert!((0..200).all(|seed| try_read_batch(&fixture, seed, FILE_BYTES + 20_000)));
    }

    /// A busy disk can refuse any read that must not wait, so only cached ones are sure to succeed.
    #[tokio::test]
    async fn read_more_ranges_than_the_queue_holds_after_jobs_are_dropped_with_reads_in_flight() {
        let fixture = create_fixture();
        for seed in 0..20 {
            let job = std::pin::pin!(create_job(&fixture, seed));
            let _ = job.poll(&mut Context::from_waker(Waker::noop()));
        }
        let run_jobs = async {
            let jobs = Vec::from_iter((0..100).map(|seed| spawn_local(create_job(&fixture, seed))));
            for job in jobs {
                job.await.unwrap();
            }
        };
        LocalSet::new().run_until(run_jobs).await;
        (fixture.file.read_cached(&mut vec![0; FILE_BYTES], 0)).unwrap();
        assert!(create_job(&fixture, 1).await);
    }
}
