//! Batches of direct reads. An event loop has a queue of its own, whose completions a task collects. Any
//! other thread borrows one, and waits once for its whole batch.

use crate::kernel_queue::{DirectRead, KernelQueue, ReadBatch, create_signal};
use crate::read_priority::yield_to_priority_reads;
use crate::read_stall::UnfinishedRead;
use crate::{AlignedBuffer, MAX_RANGE_COUNT};
use parking_lot::Mutex;
use std::cell::RefCell;
use std::io;
use std::mem::take;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::{Arc, Once, Weak};
use tokio::io::unix::AsyncFd;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

/// Reads in flight for each event loop: at 100 µs each, several times what its core can use. They count
/// toward `fs.aio-max-nr`, which is 65,536 for the whole machine by default.
const QUEUE_DEPTH: usize = 256;

/// The buffer, and the bytes that each read has returned.
type Outcome = (AlignedBuffer, Vec<usize>);

struct Owner {
    sender: oneshot::Sender<Outcome>,
    /// One of each for every unfinished read: of this queue, and of the device's.
    permits: [OwnedSemaphorePermit; 2],
    _read: UnfinishedRead,
}

static SPARE_QUEUES: Mutex<Vec<KernelQueue<()>>> = Mutex::new(Vec::new());

thread_local! {
    /// The collecting task owns the value, so it ends with its runtime.
    static CURRENT_READS: RefCell<Weak<DirectReads>> = RefCell::default();
}

fn report_setup_failure(error: &io::Error) {
    static WARNING: Once = Once::new();
    WARNING.call_once(|| {
        tracing::warn!(%error, "io_setup failed, so reads go through the page cache, at a higher CPU cost: raise fs.aio-max-nr");
    });
}

/// Takes at most `MAX_RANGE_COUNT` reads. Returns the bytes that each has read into `buffer`, or `None`
/// if the kernel refuses a queue.
pub(crate) fn read_blocking(
    file: BorrowedFd<'_>,
    reads: &[DirectRead],
    buffer: &mut AlignedBuffer,
) -> Option<Vec<usize>> {
    let spare_queue = SPARE_QUEUES.lock().pop();
    let create_queue = || KernelQueue::new(MAX_RANGE_COUNT).inspect_err(report_setup_failure);
    let mut queue = spare_queue.or_else(|| create_queue().ok())?;
    let _read = UnfinishedRead::begin_read();
    let mut finished_batch = queue.submit_reads(file, None, reads, take(buffer), ());
    while finished_batch.is_none() {
        queue.collect_batches(true, |(), _| {}, |batch| finished_batch = Some(batch));
    }
    SPARE_QUEUES.lock().push(queue);
    let batch = finished_batch?;
    *buffer = batch.buffer;
    Some(batch.byte_counts)
}

pub(crate) struct DirectReads {
    queue: Mutex<KernelQueue<Owner>>,
    signal: AsyncFd<OwnedFd>,
    permits: Arc<Semaphore>,
}

impl DirectReads {
    /// Returns those of the calling thread's runtime, or `None` if the kernel refuses a queue.
    pub fn get_or_start() -> Option<Arc<Self>> {
        let start = || {
            let reads = Self::start_reads().inspect_err(report_setup_failure).ok()?;
            CURRENT_READS.set(Arc::downgrade(&reads));
            Some(reads)
        };
        CURRENT_READS.with_borrow(Weak::upgrade).or_else(start)
    }

    fn start_reads() -> io::Result<Arc<Self>> {
        let queue = Mutex::new(KernelQueue::new(QUEUE_DEPTH)?);
        let reads = Arc::new(Self {
            queue,
            signal: create_signal()?,
            permits: Arc::new(Semaphore::new(QUEUE_DEPTH)),
        });
        tokio::spawn(reads.clone().collect_completions());
        Ok(reads)
    }

    /// The eventfd is never read: epoll reports each increment as an edge, and 2^64 are out of reach.
    async fn collect_completions(self: Arc<Self>) {
        while let Ok(mut readiness) = self.signal.readable().await {
            readiness.clear_ready();
            self.queue
                .lock()
                .collect_batches(false, release_permits, finish_batch);
        }
    }

    /// Takes at most `QUEUE_DEPTH` reads. Returns the bytes that each has read into `buffer`, which stays
    /// empty if this future is dropped early or if the runtime is shutting down.
    pub async fn read_batch(
        &self,
        file: BorrowedFd<'_>,
        device_permits: &Arc<Semaphore>,
        reads: &[DirectRead],
        buffer: &mut AlignedBuffer,
    ) -> Option<Vec<usize>> {
        let _turn = yield_to_priority_reads().await;
        // A busy loop polls the eventfd seldom, and the device would idle while ended reads hold permits.
        if device_permits.available_permits() < reads.len() {
            (self.queue.lock()).collect_batches(false, release_permits, finish_batch);
        }
        let acquire =
            |permits: &Arc<Semaphore>| permits.clone().acquire_many_owned(reads.len() as u32);
        let permits = [
            acquire(&self.permits).await.ok()?,
            acquire(device_permits).await.ok()?,
        ];
        let ((sender, receiver), signal) = (oneshot::channel(), self.signal.get_ref().as_fd());
        let owner = Owner {
            sender,
            permits,
            _read: UnfinishedRead::begin_read(),
        };
        if let Some(batch) =
            (self.queue.lock()).submit_reads(file, Some(signal), reads, take(buffer), owner)
        {
            finish_batch(batch);
        }
        let byte_counts;
        (*buffer, byte_counts) = receiver.await.ok()?;
        Some(byte_counts)
    }
}

fn release_permits(owner: &mut Owner, read_count: usize) {
    (owner.permits.iter_mut()).for_each(|permits| drop(permits.split(read_count)));
}

fn finish_batch(batch: ReadBatch<Owner>) {
    let _ = batch.owner.sender.send((batch.buffer, batch.byte_counts));
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BLOCK_BYTES, BlockFile};

    /// `ScatteredReader` repeats a failed read through the page cache, so its tests pass without these.
    #[tokio::test]
    async fn read_blocks_through_both_kernel_queues_and_return_all_permits() {
        let directory = tempfile::tempdir().unwrap();
        let file = BlockFile::create(&directory.path().join("file")).unwrap();
        let mut buffer = AlignedBuffer::default();
        let bytes = buffer.get_bytes_mut(8 * BLOCK_BYTES);
        (bytes.chunks_mut(BLOCK_BYTES).zip(1..)).for_each(|(block, value)| block.fill(value));
        file.write_uncached(bytes, 0).unwrap();
        // The kernel refuses a read that would wait for the file system's metadata.
        file.sync_data().unwrap();
        let Some(direct_fd) = file.get_direct_fd() else {
            return eprintln!("skipped: the temporary directory has no direct I/O");
        };
        let reads = [(6, 0), (2, 1)].map(|(file_index, buffer_index)| DirectRead {
            offset: (file_index * BLOCK_BYTES) as u64,
            destination: buffer_index * BLOCK_BYTES..(buffer_index + 1) * BLOCK_BYTES,
        });
        let (queue, permits) = (
            DirectReads::get_or_start().unwrap(),
            Arc::new(Semaphore::new(2)),
        );
        let byte_counts = read_blocking(direct_fd, &reads, &mut buffer).unwrap();
        assert_eq!(byte_counts, [BLOCK_BYTES; 2]);
        assert_eq!(buffer.as_ref()[BLOCK_BYTES - 1..=BLOCK_BYTES], [7, 3]);
        buffer.get_bytes_mut(2 * BLOCK_BYTES).fill(0);
        let batch = queue.read_batch(direct_fd, &permits, &reads, &mut buffer);
        // A full device queue, and an in-memory file system, refuse a read that must not wait.
        if batch.await.unwrap() == [BLOCK_BYTES; 2] {
            assert_eq!(buffer.as_ref()[BLOCK_BYTES - 1..=BLOCK_BYTES], [7, 3]);
        }
        assert_eq!(permits.available_permits(), 2);
    }
}
