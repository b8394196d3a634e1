//! Recognizes the vectors for which this node has lately asked a holder. Those are likely to be needed again.

use std::sync::atomic::{AtomicU16, AtomicUsize, Ordering::Relaxed};
use vecgraft_model::{SlotIndex, TableId};

/// A request is remembered for about 2^20 later ones, which are those of 10,000 searches, in 2 MiB.
const INDEX_BITS: u32 = 20;
/// 2^64 divided by the golden ratio, which spreads consecutive slots evenly.
const HASH_FACTOR: u64 = 0x9e37_79b9_7f4a_7c15;
/// The first vectors that a node needs are mostly popular ones, so this many bytes of them count as such at
/// once. They take 50 ms at 10 Gbit/s.
const INITIAL_BYTES: usize = 64 << 20;

/// A wrong result only costs time.
pub(crate) struct RecentRequests {
    /// Direct-mapped.
    tags: Box<[AtomicU16]>,
    requested_bytes: AtomicUsize,
}

impl Default for RecentRequests {
    fn default() -> Self {
        Self {
            tags: (0..1 << INDEX_BITS).map(|_| AtomicU16::new(0)).collect(),
            requested_bytes: AtomicUsize::new(0),
        }
    }
}

impl RecentRequests {
    /// Counts a request for `byte_count` bytes of vectors, and returns whether it is among the first.
    pub fn is_initial_request(&self, byte_count: usize) -> bool {
        self.requested_bytes.fetch_add(byte_count, Relaxed) + byte_count <= INITIAL_BYTES
    }

    /// Returns whether the slot had been requested before.
    pub fn record_request(&self, table_id: TableId, slot: SlotIndex) -> bool {
        let hash = (u64::from(table_id.0) << 32 | u64::from(slot.0)).wrapping_mul(HASH_FACTOR);
        let tag = ((hash >> (u64::BITS - INDEX_BITS - u16::BITS)) as u16).max(1);
        self.tags[(hash >> (u64::BITS - INDEX_BITS)) as usize].swap(tag, Relaxed) == tag
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recognize_a_repeated_request_until_many_others_have_followed() {
        let requests = RecentRequests::default();
        let count_repeats = |table_id, slots: std::ops::Range<u32>| {
            let is_repeat = |&slot: &u32| requests.record_request(table_id, SlotIndex(slot));
            slots.filter(is_repeat).count()
        };
        let flags = [INITIAL_BYTES, 1].map(|byte_count| requests.is_initial_request(byte_count));
        assert_eq!(flags, [true, false]);
        assert_eq!(count_repeats(TableId(1), 0..1000), 0);
        assert_eq!(count_repeats(TableId(2), 0..1000), 0);
        assert!(count_repeats(TableId(1), 0..1000) > 990);
        assert!(count_repeats(TableId(1), 1000..4 << INDEX_BITS) < 100);
        assert!(count_repeats(TableId(1), 0..1000) < 10);
    }
}
