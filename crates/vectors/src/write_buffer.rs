//! Holds disk-mode writes in memory until their records are durable, then writes them in place.
//!
//! Invariant: a slot leaves the buffer only after the file holds the same bytes. So, under the
//! buffer's lock, a slot that is not in the buffer is current in the file.

use crate::sector_writer::{SlotWrite, write_slots};
use crate::vector_file::FileLayout;
use crate::{VectorError, WriteBarrier};
use parking_lot::{Condvar, Mutex, MutexGuard};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};
use vecgraft_disk::BlockFile;
use vecgraft_model::NodeId;

/// A writer waits while this many bytes are buffered.
const MAX_BUFFERED_BYTES: usize = 64 << 20;
/// This many buffered bytes are flushed at once, whatever their age.
const URGENT_BYTES: usize = MAX_BUFFERED_BYTES / 2;
const FLUSH_INTERVAL: Duration = Duration::from_millis(200);
/// A search reads every vector that is written while it runs, so newer vectors stay in memory.
const MIN_FLUSHED_AGE: Duration = Duration::from_millis(200);
/// Waiting writers are woken when this many bytes are free.
const WAKE_BYTES: usize = 1 << 20;

struct BufferedVector {
    bytes: Arc<[u8]>,
    write_time: Instant,
}

#[derive(Default)]
pub(crate) struct BufferState {
    vectors: BTreeMap<u32, BufferedVector>,
    /// Outcome of the last flush.
    flush_error: Option<VectorError>,
    is_closed: bool,
}

impl BufferState {
    pub fn get_vector(&self, slot: NodeId) -> Option<&Arc<[u8]>> {
        Some(&self.vectors.get(&slot.0)?.bytes)
    }

    pub fn list_vectors(&self, slots: Range<u32>) -> Vec<SlotWrite> {
        (self.vectors.range(slots))
            .map(|(slot_index, vector)| (*slot_index, vector.bytes.clone()))
            .collect()
    }

    pub fn insert_vector(&mut self, slot: NodeId, bytes: Arc<[u8]>) {
        let write_time = Instant::now();
        self.vectors
            .insert(slot.0, BufferedVector { bytes, write_time });
    }
}

pub(crate) struct WriteBuffer {
    layout: FileLayout,
    write_barrier: WriteBarrier,
    state: Mutex<BufferState>,
    flush_requested: Condvar,
    flush_progressed: Condvar,
    /// Serializes flushes. It holds the error of the first failed `fdatasync`, after which the disk
    /// may have dropped earlier writes.
    flush_lock: Mutex<Option<VectorError>>,
}

impl WriteBuffer {
    pub fn new(layout: FileLayout, write_barrier: WriteBarrier) -> Self {
        Self {
            layout,
            write_barrier,
            state: Mutex::default(),
            flush_requested: Condvar::new(),
            flush_progressed: Condvar::new(),
            flush_lock: Mutex::default(),
        }
    }

    pub fn lock_state(&self) -> MutexGuard<'_, BufferState> {
        self.state.lock()
    }

    /// Waits until one more vector fits. Fails if the buffer is full and cannot be flushed.
    pub fn wait_for_capacity(&self) -> Result<MutexGuard<'_, BufferState>, VectorError> {
        let mut state = self.state.lock();
        if self.is_urgent(&state) {
            self.flush_requested.notify_one();
        }
        while self.count_bytes(&state) >= MAX_BUFFERED_BYTES {
            if let Some(error) = &state.flush_error {
                return Err(error.clone());
            }
            self.flush_progressed.wait(&mut state);
        }
        Ok(state)
    }

    /// Flushes periodically until [`Self::close`] is called.
    pub fn run_flusher(&self, file: &BlockFile) {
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
                self.flush_vectors(file, min_age).err()
            });
            if let (Some(error), None) = (&flush_error, &state.flush_error) {
                tracing::warn!(%error, "cannot write vectors to disk; retrying");
            }
            state.flush_error = flush_error;
            self.flush_progressed.notify_all();
        }
    }

    pub fn close(&self) {
        self.state.lock().is_closed = true;
        self.flush_requested.notify_one();
    }

    /// Makes every vector written before the call durable in `file`, and extends it to `slot_count`.
    pub fn save_vectors(&self, file: &BlockFile, slot_count: u32) -> Result<(), VectorError> {
        let mut sync_error = self.flush_lock.lock();
        file.allocate_bytes(self.layout.get_slot_offset(slot_count))?;
        self.flush_vectors(file, Duration::ZERO)?;
        if let Err(error) = file.sync_data() {
            sync_error.get_or_insert(error.into());
        }
        sync_error.clone().map_or(Ok(()), Err)
    }

    /// Writes the vectors that are at least `min_age` old. The caller holds `flush_lock`.
    fn flush_vectors(&self, file: &BlockFile, min_age: Duration) -> Result<(), VectorError> {
        let state = self.state.lock();
        let now = Instant::now();
        let slot_writes: Vec<_> = (state.vectors.iter())
            .filter(|(_, vector)| now - vector.write_time >= min_age)
            .map(|(slot_index, vector)| (*slot_index, vector.bytes.clone()))
            .collect();
        drop(state);
        if slot_writes.is_empty() {
            return Ok(());
        }
        self.write_barrier.wait_for_log()?;
        let remove_run = |run: &[SlotWrite]| {
            let mut state = self.state.lock();
            for (slot_index, bytes) in run {
                if Arc::ptr_eq(&state.vectors[slot_index].bytes, bytes) {
                    state.vectors.remove(slot_index);
                }
            }
            if self.count_bytes(&state) + WAKE_BYTES <= MAX_BUFFERED_BYTES {
                self.flush_progressed.notify_all();
            }
        };
        Ok(write_slots(file, self.layout, &slot_writes, remove_run)?)
    }

    /// A failed flush is retried only after `FLUSH_INTERVAL`.
    fn is_urgent(&self, state: &BufferState) -> bool {
        state.flush_error.is_none() && self.count_bytes(state) >= URGENT_BYTES
    }

    fn count_bytes(&self, state: &BufferState) -> usize {
        const ENTRY_OVERHEAD_BYTES: usize = 64;
        state.vectors.len() * (self.layout.vector_bytes + ENTRY_OVERHEAD_BYTES)
    }
}
