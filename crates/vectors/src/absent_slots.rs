//! Which slots have their fingerprint but not yet their vector.
//!
//! Invariants: except in a remote table, slots become absent only while the table is loaded. A bit is cleared only under its
//! word's lock, after the slot's bytes and fingerprint were stored. So a present slot stays present,
//! and reading or overwriting it needs no lock.

use parking_lot::{Mutex, MutexGuard};
use std::ops::Range;
use std::sync::atomic::Ordering::{AcqRel, Acquire};
use std::sync::atomic::{AtomicU32, AtomicU64};
use vecgraft_memory::AtomicTable;
use vecgraft_model::SlotIndex;

const SLOTS_PER_WORD: u32 = u64::BITS;
/// Separate locks, so that `apply` seldom waits for an installing thread.
const LOCK_COUNT: usize = 4096;

pub(crate) struct AbsentSlots {
    words: AtomicTable<AtomicU64>,
    absent_count: AtomicU32,
    locks: Vec<Mutex<()>>,
}

/// While it exists, no other thread makes a slot of its word present.
pub(crate) struct LockedWord<'a> {
    slots: &'a AbsentSlots,
    word_index: usize,
    _guard: MutexGuard<'a, ()>,
}

fn get_word_index(slot: u32) -> usize {
    (slot / SLOTS_PER_WORD) as usize
}

#[inline]
fn get_bit(slot: u32) -> u64 {
    1 << (slot % SLOTS_PER_WORD)
}

/// Divides `slots` into ranges that each lie in one word.
pub(crate) fn split_by_word(slots: Range<u32>) -> impl Iterator<Item = Range<u32>> {
    let mut start = slots.start;
    std::iter::from_fn(move || {
        let end = (start - start % SLOTS_PER_WORD).saturating_add(SLOTS_PER_WORD);
        let part = start..end.min(slots.end);
        start = part.end;
        (!part.is_empty()).then_some(part)
    })
}

fn compute_mask(slots: Range<u32>) -> u64 {
    (u64::MAX >> (SLOTS_PER_WORD - slots.len() as u32)) << (slots.start % SLOTS_PER_WORD)
}

impl AbsentSlots {
    pub fn new() -> Self {
        Self {
            words: AtomicTable::new(1),
            absent_count: AtomicU32::new(0),
            locks: (0..LOCK_COUNT).map(|_| Mutex::default()).collect(),
        }
    }

    #[inline]
    pub fn count_slots(&self) -> u32 {
        self.absent_count.load(Acquire)
    }

    #[inline]
    pub fn contains_slot(&self, slot: SlotIndex) -> bool {
        self.count_slots() > 0 && self.load_word(slot.0) & get_bit(slot.0) != 0
    }

    /// Returns the first absent slot in `slots`.
    pub fn find_slot(&self, slots: Range<u32>) -> Option<u32> {
        if self.count_slots() == 0 {
            return None;
        }
        split_by_word(slots).find_map(|part| {
            let bits = self.load_word(part.start) & compute_mask(part.clone());
            (bits != 0).then(|| part.start - part.start % SLOTS_PER_WORD + bits.trailing_zeros())
        })
    }

    pub fn mark_absent(&self, slots: Range<u32>) {
        (self.words).reserve_rows(slots.end.div_ceil(SLOTS_PER_WORD) as usize);
        for part in split_by_word(slots) {
            let word = self.words.get_cell(get_word_index(part.start));
            let mask = compute_mask(part);
            let new_bits = mask & !word.fetch_or(mask, AcqRel);
            self.absent_count.fetch_add(new_bits.count_ones(), AcqRel);
        }
    }

    /// Calls `write` for parts of `slots` in order, and makes each part present afterwards.
    #[inline]
    pub fn overwrite_slots<Error>(
        &self,
        slots: Range<u32>,
        mut write: impl FnMut(Range<u32>) -> Result<(), Error>,
    ) -> Result<(), Error> {
        if self.find_slot(slots.clone()).is_none() {
            return write(slots);
        }
        for part in split_by_word(slots) {
            let word = self.lock_word(part.start);
            write(part.clone())?;
            word.mark_present(part);
        }
        Ok(())
    }

    pub fn lock_word(&self, slot: u32) -> LockedWord<'_> {
        let word_index = get_word_index(slot);
        LockedWord {
            slots: self,
            word_index,
            _guard: self.locks[word_index % LOCK_COUNT].lock(),
        }
    }

    #[inline]
    fn load_word(&self, slot: u32) -> u64 {
        match get_word_index(slot) < self.words.get_capacity() {
            true => self.words.get_cell(get_word_index(slot)).load(Acquire),
            false => 0,
        }
    }
}

impl LockedWord<'_> {
    pub fn is_wholly_absent(&self) -> bool {
        (self.slots).load_word(self.word_index as u32 * SLOTS_PER_WORD) == u64::MAX
    }

    /// `slots` must be non-empty and lie in this word.
    pub fn mark_present(&self, slots: Range<u32>) {
        if self.slots.find_slot(slots.clone()).is_some() {
            let (word, mask) = (
                self.slots.words.get_cell(self.word_index),
                compute_mask(slots),
            );
            let old_bits = word.fetch_and(!mask, AcqRel) & mask;
            (self.slots.absent_count).fetch_sub(old_bits.count_ones(), AcqRel);
        }
    }
}
