//! Vectors in memory, with one dirty bit per file block.
//!
//! Nothing here takes a lock, so a read of a slot that is being reused may see a mix of two vectors.
//! Every access is atomic: through [`copy_shared_bytes`], or as a slice of `AtomicU8`.
//!
//! Invariant: a block's dirty bit is set after its bytes were written.
#![allow(unsafe_code)]

use std::ops::Range;
use std::slice;
use std::sync::atomic::Ordering::{AcqRel, Relaxed};
use std::sync::atomic::{AtomicU8, AtomicU64};
use vecgraft_disk::BLOCK_BYTES;
use vecgraft_distance::ExactQuery;
use vecgraft_memory::{AtomicTable, RowTable, append_shared_bytes, copy_shared_bytes};
use vecgraft_model::SlotIndex;

/// Bytes that a batched read prefetches ahead of the vector that it visits.
const PREFETCH_BYTES: usize = 6 << 10;
/// Shorter rows count as this long, which limits the prefetches to 12 rows ahead.
const MIN_PREFETCH_ROW_BYTES: usize = 512;
pub(crate) const BLOCKS_PER_WORD: usize = u64::BITS as usize;

pub(crate) struct MemoryRows {
    rows: RowTable,
    dirty_words: AtomicTable<AtomicU64>,
    dirty_block_count: AtomicU64,
}

impl MemoryRows {
    pub fn new(vector_bytes: usize) -> Self {
        Self {
            rows: RowTable::new(vector_bytes),
            dirty_words: AtomicTable::new(1),
            dirty_block_count: AtomicU64::new(0),
        }
    }

    pub fn reserve_rows(&self, row_count: usize) {
        self.rows.reserve_rows(row_count);
        let byte_count = row_count * self.rows.get_row_bytes();
        self.dirty_words
            .reserve_rows(byte_count.div_ceil(BLOCK_BYTES * BLOCKS_PER_WORD));
    }

    #[inline(always)]
    pub fn prefetch_row(&self, index: usize) {
        self.rows.prefetch_row(index);
    }

    /// If the slot is reused meanwhile, the bytes are arbitrary, and no reply may depend on them.
    #[inline(always)]
    pub fn get_row(&self, index: usize) -> &[AtomicU8] {
        let pointer = self.rows.get_row_pointer(index).cast();
        // SAFETY: `get_row_pointer` checks `index` and returns a row that is initialized and stays
        // mapped while `self` is borrowed. Concurrent writes to it are atomic.
        unsafe { slice::from_raw_parts(pointer, self.rows.get_row_bytes()) }
    }

    /// Calls `visit(index, row)` for each `slots[index]` in order, and prefetches the later ones.
    #[inline]
    pub fn visit_rows(&self, slots: &[SlotIndex], mut visit: impl FnMut(usize, &[AtomicU8])) {
        let prefetch_distance = self.prefetch_first_rows(slots);
        for (index, slot) in slots.iter().enumerate() {
            if let Some(later_slot) = slots.get(index + prefetch_distance) {
                self.prefetch_row(later_slot.to_index());
            }
            visit(index, self.get_row(slot.to_index()));
        }
    }

    /// Calls `visit(index, distance)` for each `slots[index]` in order.
    #[inline]
    pub fn measure_rows(
        &self,
        query: &ExactQuery,
        slots: &[SlotIndex],
        mut visit: impl FnMut(usize, f32),
    ) {
        let prefetch_distance = self.prefetch_first_rows(slots);
        for (index, slot) in slots.iter().enumerate() {
            let row = self.get_row(slot.to_index());
            let distance = match slots.get(index + prefetch_distance) {
                Some(later_slot) => {
                    query.compute_distance_with_prefetch(row, self.get_row(later_slot.to_index()))
                }
                None => query.compute_shared_distance(row),
            };
            visit(index, distance);
        }
    }

    /// Returns how many rows a loop over `slots` prefetches ahead, and prefetches that many.
    #[inline]
    fn prefetch_first_rows(&self, slots: &[SlotIndex]) -> usize {
        let row_count =
            PREFETCH_BYTES.div_ceil(self.rows.get_row_bytes().max(MIN_PREFETCH_ROW_BYTES));
        for slot in slots.iter().take(row_count) {
            self.prefetch_row(slot.to_index());
        }
        row_count
    }

    /// Fills `destination` with the table's bytes from `offset` on. Panics unless they lie in one
    /// contiguous group.
    pub fn copy_bytes(&self, offset: usize, destination: &mut [u8]) {
        let source = self.locate_bytes(offset, destination.len());
        // SAFETY: `locate_bytes` checks the source. `destination` is exclusive, so it is elsewhere.
        unsafe { copy_shared_bytes(source, destination.as_mut_ptr(), destination.len()) };
    }

    /// Like [`Self::copy_bytes`], but appends to `output` without initializing it first.
    pub fn append_bytes(&self, offset: usize, byte_count: usize, output: &mut Vec<u8>) {
        let source = self.locate_bytes(offset, byte_count);
        // SAFETY: `locate_bytes` checks the source, which is this table's own mapping.
        unsafe { append_shared_bytes(source, byte_count, output) };
    }

    fn locate_bytes(&self, offset: usize, byte_count: usize) -> *const u8 {
        let row_bytes = self.rows.get_row_bytes();
        let rows = offset / row_bytes..(offset + byte_count).div_ceil(row_bytes);
        let start = self.rows.get_rows_pointer(rows).cast::<u8>();
        start.wrapping_add(offset % row_bytes)
    }

    /// Overwrites the rows from `first_index` on, and marks nothing dirty. Panics unless `vectors`
    /// fills whole rows of one contiguous group.
    pub fn write_rows(&self, first_index: usize, vectors: &[u8]) {
        let row_count = vectors.len() / self.rows.get_row_bytes();
        let rows = self
            .rows
            .get_rows_pointer(first_index..first_index + row_count);
        assert_eq!(vectors.len(), rows.len(), "vectors must fill whole rows");
        // SAFETY: `get_rows_pointer` checks the rows, and the assertion the length. This type lends
        // no `&[u8]` of its rows, so `vectors` is elsewhere.
        unsafe { copy_shared_bytes(vectors.as_ptr(), rows.cast(), vectors.len()) };
    }

    /// Takes the page faults that a write of the row would take, and changes no byte.
    pub fn prefault_row(&self, index: usize) {
        let row = self.get_row(index);
        for byte in [&row[0], &row[row.len() - 1]] {
            // The compiler would turn `fetch_or(0)` into a load, which maps no writable page.
            let _ = byte.compare_exchange(0, 0, Relaxed, Relaxed);
        }
    }

    pub fn write_row(&self, index: usize, vector: &[u8]) {
        assert_eq!(
            vector.len(),
            self.rows.get_row_bytes(),
            "vector.len() must equal vector_bytes"
        );
        self.write_rows(index, vector);
        self.mark_rows_dirty(index..index + 1);
    }

    /// Zeroes `rows` and returns their memory. It marks nothing dirty.
    pub fn clear_rows(&self, rows: Range<usize>) {
        self.rows.clear_rows(rows);
    }

    pub fn allow_huge_pages(&self, is_allowed: bool) {
        self.rows.allow_huge_pages(is_allowed);
    }

    pub fn mark_rows_dirty(&self, rows: Range<usize>) {
        let [start, end] = [rows.start, rows.end].map(|index| index * self.rows.get_row_bytes());
        for block_index in start / BLOCK_BYTES..end.div_ceil(BLOCK_BYTES) {
            self.mark_dirty(
                block_index / BLOCKS_PER_WORD,
                1 << (block_index % BLOCKS_PER_WORD),
            );
        }
    }

    pub fn get_dirty_bytes(&self) -> u64 {
        // The count is updated after the bits, so it can be below zero for a moment.
        (self.dirty_block_count.load(Relaxed) as i64).max(0) as u64 * BLOCK_BYTES as u64
    }

    pub fn mark_dirty(&self, word_index: usize, bits: u64) {
        let old_bits = self.dirty_words.get_cell(word_index).fetch_or(bits, AcqRel);
        if bits & !old_bits != 0 {
            self.dirty_block_count
                .fetch_add((bits & !old_bits).count_ones().into(), Relaxed);
        }
    }

    /// Clears the dirty bits selected by `mask` and returns those that were set.
    pub fn take_dirty(&self, word_index: usize, mask: u64) -> u64 {
        let bits = self
            .dirty_words
            .get_cell(word_index)
            .fetch_and(!mask, AcqRel)
            & mask;
        self.dirty_block_count
            .fetch_sub(bits.count_ones().into(), Relaxed);
        bits
    }
}
