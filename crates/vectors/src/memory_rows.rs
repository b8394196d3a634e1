//! Vectors in memory, with one dirty bit per file block.
//!
//! Nothing here takes a lock, so a read of a slot that is being reused may see a mix of two vectors.
//! Writes and bulk copies, which overlap routinely, go through [`copy_shared_bytes`]. Only
//! [`MemoryRows::get_row`] reads in place. "Unsafe code" in `docs/architecture.md` has the argument.
//!
//! Invariant: a block's dirty bit is set after its bytes were written.
#![allow(unsafe_code)]

use parking_lot::Mutex;
use std::ops::Range;
use std::slice;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{AcqRel, Relaxed};
use vecgraft_disk::BLOCK_BYTES;
use vecgraft_memory::{AtomicTable, RowTable, append_shared_bytes, copy_shared_bytes};

pub(crate) const BLOCKS_PER_WORD: usize = u64::BITS as usize;

pub(crate) struct MemoryRows {
    rows: RowTable,
    dirty_words: AtomicTable<AtomicU64>,
    dirty_block_count: AtomicU64,
    borrowed_ranges: Mutex<Vec<Range<usize>>>,
}

impl MemoryRows {
    pub fn new(vector_bytes: usize) -> Self {
        Self {
            rows: RowTable::new(vector_bytes),
            dirty_words: AtomicTable::new(1),
            dirty_block_count: AtomicU64::new(0),
            borrowed_ranges: Mutex::default(),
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
    pub fn get_row(&self, index: usize) -> &[u8] {
        // SAFETY: `get_row_pointer` checks `index` and returns a row that is initialized and stays
        // mapped while `self` is borrowed. It is not established that no `write_row` overlaps the
        // borrow; see the module header.
        unsafe {
            slice::from_raw_parts(self.rows.get_row_pointer(index), self.rows.get_row_bytes())
        }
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

    pub fn write_row(&self, index: usize, vector: &[u8]) {
        assert_eq!(
            vector.len(),
            self.rows.get_row_bytes(),
            "vector.len() must equal vector_bytes"
        );
        let row = self.rows.get_row_pointer(index);
        assert!(
            row.addr().abs_diff(vector.as_ptr().addr()) >= vector.len(),
            "vector must not overlap row {index}"
        );
        // SAFETY: `get_row_pointer` checks `index`, and the assertions check length and overlap.
        unsafe { copy_shared_bytes(vector.as_ptr(), row, vector.len()) };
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

    /// Panics unless `rows` lie in one contiguous group and overlap no other [`BorrowedRows`].
    pub fn borrow_rows(&self, rows: Range<usize>) -> BorrowedRows<'_> {
        let pointer = self.rows.get_rows_pointer(rows.clone());
        let mut borrowed_ranges = self.borrowed_ranges.lock();
        assert!(
            borrowed_ranges
                .iter()
                .all(|other| other.end <= rows.start || rows.end <= other.start),
            "slots {rows:?} overlap an import that is in progress"
        );
        borrowed_ranges.push(rows.clone());
        BorrowedRows {
            owner: self,
            rows,
            // SAFETY: `get_rows_pointer` checks that the rows are mapped and contiguous, and
            // `borrowed_ranges` excludes a second mutable slice. A loader reads slots only after
            // their import.
            bytes: unsafe { &mut *pointer },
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

/// Exclusive write access to consecutive rows.
pub(crate) struct BorrowedRows<'a> {
    owner: &'a MemoryRows,
    rows: Range<usize>,
    bytes: &'a mut [u8],
}

impl BorrowedRows<'_> {
    pub fn get_bytes_mut(&mut self) -> &mut [u8] {
        self.bytes
    }
}

impl Drop for BorrowedRows<'_> {
    fn drop(&mut self) {
        self.owner
            .borrowed_ranges
            .lock()
            .retain(|other| *other != self.rows);
    }
}
