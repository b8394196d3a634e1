//! Holds disk-mode writes in memory until their records are durable, then writes them in place.
//!
//! Invariant: a slot leaves the buffer only after the file holds the same bytes. So a locked slot
//! that is not in the buffer is current in the file.

use crate::buffered_vectors::BufferedVectors;
use crate::lazy_file::LazyFile;
use crate::range_lock::{RangeGuard, RangeLock};
use crate::sector_writer::{SlotWrite, write_slots};
use crate::vector_file::FileLayout;
use crate::{VectorError, WriteBarrier};
use parking_lot::{Condvar, Mutex, MutexGuard};
use std::ops::Range;
use std::time::Duration;
use vecgraft_disk::BLOCK_BYTES;
use vecgraft_model::SlotIndex;

/// A writer waits while all tables together have buffered this many bytes, and its own table has any.
const MAX_BUFFERED_BYTES: usize = 64 << 20;
/// This many buffered bytes are flushed at once, whatever their age.
const URGENT_BYTES: usize = MAX_BUFFERED_BYTES / 2;
/// Lets neighboring slots collect, so that they share one write.
const FLUSH_INTERVAL: Duration = Duration::from_millis(200);
/// A search reads every vector that is written while it runs, so newer vectors stay in memory.
const MIN_FLUSHED_AGE: Duration = Duration::from_millis(200);
/// Waiting writers are woken when this many bytes are free.
const WAKE_BYTES: usize = 1 << 20;

/// Why a table's new vectors stay in memory for now. Nothing is lost, and the flush is retried.
#[derive(Clone, Debug)]
pub struct WriteFailure {
    pub error: VectorError,
    /// No further record may be applied.
    pub is_buffer_full: bool,
}

#[derive(Default)]
struct FlusherState {
    /// Outcome of the last flush.
    flush_error: Option<VectorError>,
    is_closed: bool,
}

pub(crate) struct WriteBuffer {
    layout: FileLayout,
    pub file: LazyFile,
    write_barrier: WriteBarrier,
    pub vectors: BufferedVectors,
    state: Mutex<FlusherState>,
    flush_requested: Condvar,
    flush_progressed: Condvar,
    /// Serializes flushes. It holds the error of the first failed `fdatasync`, after which the disk
    /// may have dropped earlier writes.
    flush_lock: Mutex<Option<VectorError>>,
    range_lock: RangeLock,
}

impl WriteBuffer {
    pub fn new(layout: FileLayout, file: LazyFile, write_barrier: WriteBarrier) -> Self {
        Self {
            layout,
            file,
            vectors: BufferedVectors::new(
                layout.vector_bytes,
                write_barrier.get_buffered_bytes().clone(),
            ),
            write_barrier,
            state: Mutex::default(),
            flush_requested: Condvar::new(),
            flush_progressed: Condvar::new(),
            flush_lock: Mutex::default(),
            range_lock: RangeLock::default(),
        }
    }

    /// Returns whether a write that can be left out would delay no other.
    pub fn has_spare_capacity(&self) -> bool {
        self.count_bytes() < URGENT_BYTES
    }

    /// Waits until one more vector fits. While flushes fail it does not wait, so that a record
    /// is never half applied; the applier checks [`Self::get_write_failure`] between records.
    pub fn wait_for_capacity(&self) {
        if self.has_spare_capacity() {
            return;
        }
        let mut state = self.state.lock();
        if self.is_urgent(&state) {
            self.flush_requested.notify_one();
        }
        while self.count_bytes() >= MAX_BUFFERED_BYTES && state.flush_error.is_none() {
            self.flush_progressed.wait(&mut state);
        }
    }

    pub fn get_write_failure(&self) -> Option<WriteFailure> {
        Some(WriteFailure {
            error: self.state.lock().flush_error.clone()?,
            is_buffer_full: self.count_bytes() >= MAX_BUFFERED_BYTES,
        })
    }

    /// Repeats a failed flush now, instead of after `FLUSH_INTERVAL`.
    pub fn retry_flush(&self) {
        if self.state.lock().flush_error.is_none() {
            return;
        }
        let _flush_guard = self.flush_lock.lock();
        let flush_error = self.flush_vectors(Duration::ZERO).err();
        self.state.lock().flush_error = flush_error;
    }

    /// Flushes periodically until [`Self::close`] is called.
    pub fn run_flusher(&self) {
        let mut state = self.state.lock();
        loop {
            if !self.is_urgent(&state) && !state.is_closed {
                self.flush_requested.wait_for(&mut state, FLUSH_INTERVAL);
            }
            if state.is_closed {
                return;
            }
            let min_age = if self.is_urgent(&state) {
                Duration::ZERO
            } else {
                MIN_FLUSHED_AGE
            };
            let flush_error = MutexGuard::unlocked(&mut state, || {
                let _flush_guard = self.flush_lock.lock();
                self.flush_vectors(min_age).err()
            });
            if let (Some(error), None, false) = (&flush_error, &state.flush_error, state.is_closed)
            {
                tracing::warn!(%error, "cannot write vectors to disk; retrying");
            }
            state.flush_error = flush_error;
            self.flush_progressed.notify_all();
        }
    }

    /// While the guard exists, no slot leaves the buffer.
    pub fn pause_flushes(&self) -> MutexGuard<'_, Option<VectorError>> {
        self.flush_lock.lock()
    }

    /// While the guard exists, only its holder writes to the pages of `slots`, and none of them leaves
    /// the buffer. Other slots are flushed meanwhile.
    pub fn lock_slots(&self, slots: Range<u32>) -> RangeGuard<'_> {
        let [start, end] = [slots.start, slots.end].map(|slot| self.layout.get_slot_offset(slot));
        let block_bytes = BLOCK_BYTES as u64;
        (self.range_lock).lock_range(start - start % block_bytes..end.next_multiple_of(block_bytes))
    }

    pub fn close(&self) {
        self.state.lock().is_closed = true;
        self.flush_requested.notify_one();
    }

    /// Closes the buffers of this table in earlier stores, and waits for their writes in progress.
    /// A late write would replace a vector that this buffer has flushed to the same file.
    pub fn close_predecessors(&self) {
        for other in self.write_barrier.list_buffers() {
            if other.layout.table_id == self.layout.table_id && !std::ptr::eq(&*other, self) {
                other.close();
                drop(other.pause_flushes());
            }
        }
    }

    /// Makes every vector written before the call durable in the file, and extends it to `slot_count`.
    pub fn save_vectors(&self, slot_count: u32) -> Result<(), VectorError> {
        let mut sync_error = self.flush_lock.lock();
        let file = self.file.allocate_slots(slot_count)?;
        self.flush_vectors(Duration::ZERO)?;
        if let Err(error) = file.sync_data() {
            sync_error.get_or_insert(error.into());
        }
        sync_error.clone().map_or(Ok(()), Err)
    }

    /// Writes the vectors that are at least `min_age` old. The caller holds `flush_lock`.
    fn flush_vectors(&self, min_age: Duration) -> Result<(), VectorError> {
        let slot_writes = self.vectors.list_vectors(.., min_age);
        if slot_writes.is_empty() {
            return Ok(());
        }
        if self.state.lock().is_closed {
            return Err(std::io::Error::other("the table was dropped or reloaded").into());
        }
        let file = self.file.get_or_create_file()?;
        self.write_barrier.wait_for_log()?;
        let remove_run = |run: &[SlotWrite]| {
            for (slot_index, vector) in run {
                let mut slot = self.vectors.lock_slot(SlotIndex(*slot_index));
                slot.remove_vector(vector);
            }
            // A writer that misses this notification gets a later one, from the flusher at the latest.
            if self.count_bytes() + WAKE_BYTES <= MAX_BUFFERED_BYTES {
                self.flush_progressed.notify_all();
            }
        };
        Ok(write_slots(
            file,
            &self.range_lock,
            self.layout,
            &slot_writes,
            remove_run,
        )?)
    }

    /// A failed flush is retried only after `FLUSH_INTERVAL`.
    fn is_urgent(&self, state: &FlusherState) -> bool {
        state.flush_error.is_none() && self.count_bytes() >= URGENT_BYTES
    }

    /// Returns the buffered bytes of all tables, or 0 if a flush of this one could free none.
    fn count_bytes(&self) -> usize {
        usize::from(self.vectors.count_vectors() > 0) * self.vectors.get_total_bytes()
    }
}
