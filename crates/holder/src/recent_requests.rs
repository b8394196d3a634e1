//! Recognizes the vectors for which this node has lately asked a holder. Those are likely to be needed again.

use std::sync::Arc;
use std::sync::atomic::{AtomicU16, AtomicUsize, Ordering::Relaxed};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use vecgraft_model::{SlotIndex, TableId};

/// A request is remembered for about 2^20 later ones, which are those of 10,000 searches, in 2 MiB.
const INDEX_BITS: u32 = 20;
/// 2^64 divided by the golden ratio, which spreads consecutive slots evenly.
const HASH_FACTOR: u64 = 0x9e37_79b9_7f4a_7c15;
/// The first vectors that a node needs are mostly popular ones, so this many bytes of them count as such at
/// once. They take 50 ms at 10 Gbit/s.
const INITIAL_BYTES: usize = 64 << 20;
/// Bounds the delay that popular vectors add to other replies: 4 ms at 1 Gbit/s, and 42 ms at 100 Mbit/s.
const MAX_IN_FLIGHT_BYTES: usize = 512 << 10;

/// A wrong result only costs time.
pub(crate) struct RecentRequests {
    /// Direct-mapped.
    tags: Box<[AtomicU16]>,
    selected_bytes: AtomicUsize,
    /// One permit for each byte.
    in_flight_budget: Arc<Semaphore>,
}

impl Default for RecentRequests {
    fn default() -> Self {
        Self {
            tags: (0..1 << INDEX_BITS).map(|_| AtomicU16::new(0)).collect(),
            selected_bytes: AtomicUsize::new(0),
            in_flight_budget: Arc::new(Semaphore::new(MAX_IN_FLIGHT_BYTES)),
        }
    }
}

impl RecentRequests {
    /// Records a request for `slots`, and returns for each whether to fetch its vector, or `None` to fetch
    /// none. The selected vectors count against `MAX_IN_FLIGHT_BYTES` until the permit is dropped.
    pub fn select_vectors(
        &self,
        table_id: TableId,
        slots: impl Iterator<Item = SlotIndex>,
        vector_bytes: usize,
    ) -> Option<(Vec<bool>, OwnedSemaphorePermit)> {
        let is_initial = self.selected_bytes.load(Relaxed) < INITIAL_BYTES;
        let available_bytes = self.in_flight_budget.available_permits();
        let mut byte_count = 0;
        let flags = Vec::from_iter(slots.map(|slot| {
            let is_popular = self.record_request(table_id, slot) || is_initial;
            let is_selected = is_popular && byte_count + vector_bytes <= available_bytes;
            byte_count += vector_bytes * usize::from(is_selected);
            is_selected
        }));
        let permit = (self.in_flight_budget.clone())
            .try_acquire_many_owned(byte_count as u32)
            .ok()?;
        self.selected_bytes.fetch_add(byte_count, Relaxed);
        (byte_count > 0).then_some((flags, permit))
    }

    /// Returns whether the slot had been requested before.
    fn record_request(&self, table_id: TableId, slot: SlotIndex) -> bool {
        let hash = (u64::from(table_id.0) << 32 | u64::from(slot.0)).wrapping_mul(HASH_FACTOR);
        let tag = ((hash >> (u64::BITS - INDEX_BITS - u16::BITS)) as u16).max(1);
        self.tags[(hash >> (u64::BITS - INDEX_BITS)) as usize].swap(tag, Relaxed) == tag
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const VECTOR_BYTES: usize = 2048;

    fn select_slots(
        requests: &RecentRequests,
        slots: std::ops::Range<u32>,
    ) -> Option<(usize, OwnedSemaphorePermit)> {
        let (flags, permit) =
            requests.select_vectors(TableId(1), slots.map(SlotIndex), VECTOR_BYTES)?;
        Some((flags.into_iter().filter(|&flag| flag).count(), permit))
    }

    #[test]
    fn limit_the_bytes_in_flight_until_permits_are_dropped() {
        let requests = RecentRequests::default();
        let search = select_slots(&requests, 0..100).unwrap();
        let scan = select_slots(&requests, 0..3000).unwrap();
        assert_eq!((search.0, scan.0), (100, 156));
        assert!(select_slots(&requests, 0..100).is_none());
        drop(search);
        assert_eq!(select_slots(&requests, 0..3000).unwrap().0, 100);
    }

    #[test]
    fn select_only_repeated_requests_after_the_initial_bytes() {
        let requests = RecentRequests::default();
        for _ in 0..INITIAL_BYTES / VECTOR_BYTES {
            assert!(select_slots(&requests, 0..1).is_some());
        }
        assert!(select_slots(&requests, 1..11).is_none());
        assert_eq!(select_slots(&requests, 1..21).unwrap().0, 10);
    }

    #[test]
    fn recognize_a_repeated_request_until_many_others_have_followed() {
        let requests = RecentRequests::default();
        let count_repeats = |table_id, slots: std::ops::Range<u32>| {
            let is_repeat = |&slot: &u32| requests.record_request(table_id, SlotIndex(slot));
            slots.filter(is_repeat).count()
        };
        assert_eq!(count_repeats(TableId(1), 0..1000), 0);
        assert_eq!(count_repeats(TableId(2), 0..1000), 0);
        assert!(count_repeats(TableId(1), 0..1000) > 990);
        assert!(count_repeats(TableId(1), 1000..4 << INDEX_BITS) < 100);
        assert!(count_repeats(TableId(1), 0..1000) < 10);
    }
}
