//! Tables that keep only fingerprints, and leave the vectors on other nodes.
//!
//! Invariant: once a table has stopped storing, its rows never change, and each slot that is added
//! or written becomes absent first. So a read that found a slot present gets its whole old vector.

use crate::{Fingerprint, VectorTable};
use std::ops::Range;
use std::sync::atomic::Ordering::{AcqRel, Acquire};
use vecgraft_model::SlotIndex;

/// The value of `VectorTable::stored_slot_limit` while every vector is stored.
pub(crate) const NO_SLOT_LIMIT: u32 = u32::MAX;

impl VectorTable {
    /// Returns whether the table belongs to a [`StorageConfig::Remote`](crate::StorageConfig::Remote).
    #[inline]
    pub fn is_remote(&self) -> bool {
        self.is_remote
    }

    /// Makes a remote table drop the vectors that are written from now on. No write may be running.
    pub fn stop_storing(&self) {
        self.limit_stored_slots(self.get_slot_count());
    }

    pub(crate) fn limit_stored_slots(&self, slot_count: u32) {
        if self.is_remote {
            self.stored_slot_limit.fetch_min(slot_count, AcqRel);
        }
    }

    /// Returns false after [`Self::stop_storing`].
    #[inline]
    pub fn is_storing(&self) -> bool {
        self.stored_slot_limit.load(Acquire) == NO_SLOT_LIMIT
    }

    pub(crate) fn write_fingerprints(&self, slots: Range<u32>, fingerprint: Fingerprint) {
        self.absent.mark_absent(slots.clone());
        (self.checksums).set_fingerprints(SlotIndex(slots.start), slots.map(|_| fingerprint));
    }
}
