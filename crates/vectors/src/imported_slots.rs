//! Recognizes a redo's write of bytes that the slot was imported with, which need not reach the disk.
//! That is half of the writes after a sync, and nearly all after a restart.
//!
//! Invariant: a flag is 0 unless its slot is unchanged since its import.

use std::ops::Range;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;
use vecgraft_memory::AtomicTable;
use vecgraft_model::SlotIndex;

pub(crate) struct ImportedSlots {
    flags: AtomicTable<AtomicU8>,
}

impl ImportedSlots {
    pub fn new() -> Self {
        Self {
            flags: AtomicTable::new(1),
        }
    }

    pub fn record_slots(&self, slots: Range<u32>) {
        self.flags.reserve_rows(slots.end as usize);
        slots.for_each(|slot| self.flags.get_cell(slot as usize).store(1, Relaxed));
    }

    /// Returns whether the file still holds the vector that `slot` was imported with.
    pub fn contains_slot(&self, slot: SlotIndex) -> bool {
        (self.find_flag(slot)).is_some_and(|flag| flag.load(Relaxed) == 1)
    }

    pub fn forget_slot(&self, slot: SlotIndex) {
        self.find_flag(slot).inspect(|flag| flag.store(0, Relaxed));
    }

    fn find_flag(&self, slot: SlotIndex) -> Option<&AtomicU8> {
        (slot.to_index() < self.flags.get_capacity()).then(|| self.flags.get_cell(slot.to_index()))
    }
}
