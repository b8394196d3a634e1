//! Keeps the vectors that are written among absent slots on the heap, until those slots are installed.
//!
//! Reused slots are scattered, and the first write to a huge page zeroes it, which takes up to 10 ms on a
//! virtual machine. The applier would take that fault for most pages of a new replica, and lag meanwhile.
//!
//! Invariant: an absent slot whose fingerprint `write_vector` has set has its vector here, or a running
//! [`VectorTable::install_deferred_vectors`] has taken it.

use crate::{VectorError, VectorTable};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::ops::Range;
use vecgraft_memory::HUGE_PAGE_BYTES;
use vecgraft_model::SlotIndex;

/// With fewer absent bytes, the remaining faults cause no lag.
const MIN_ABSENT_BYTES: usize = 16 * HUGE_PAGE_BYTES;
/// Absent slots are charged to the memory limit and are not resident, so their charge covers the copies.
const ABSENT_SLOTS_PER_DEFERRED_VECTOR: usize = 8;

pub(crate) type DeferredVectors = Mutex<BTreeMap<u32, Box<[u8]>>>;

impl VectorTable {
    /// Returns true if `slot` has got the fingerprint of `vector` and stays absent.
    pub(crate) fn try_defer_write(&self, slot: SlotIndex, vector: &[u8]) -> bool {
        let absent_count = self.count_absent_slots() as usize;
        if absent_count * vector.len() < MIN_ABSENT_BYTES || self.is_remote || !self.is_resident() {
            return false;
        }
        let (fingerprint, copy) = (self.compute_fingerprint(vector), vector.into());
        let word = self.absent.lock_word(slot.0);
        if !word.is_wholly_absent()
            || self.deferred.lock().len() >= absent_count / ABSENT_SLOTS_PER_DEFERRED_VECTOR
        {
            return false;
        }
        self.mark_used(slot);
        self.checksums.set_fingerprints(slot, [fingerprint]);
        self.deferred.lock().insert(slot.0, copy);
        true
    }

    /// Makes those of `slots` present that `write_vector` has left absent. The caller takes the page faults.
    pub fn install_deferred_vectors(&self, mut slots: Range<u32>) -> Result<(), VectorError> {
        while let Some((slot, vector)) = self.take_deferred_vector(slots.clone()) {
            self.install_vector(SlotIndex(slot), &vector)?;
            slots.start = slot + 1;
        }
        Ok(())
    }

    fn take_deferred_vector(&self, slots: Range<u32>) -> Option<(u32, Box<[u8]>)> {
        self.deferred.lock().extract_if(slots, |_, _| true).next()
    }
}
