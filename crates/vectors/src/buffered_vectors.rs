//! The vectors that the file does not hold yet, by slot.
//!
//! Every search looks up each vector that is written while it runs. The map is partitioned so that
//! those lookups do not delay `apply`.

use crate::sector_writer::SlotWrite;
use parking_lot::{Mutex, MutexGuard};
use std::collections::BTreeMap;
use std::ops::RangeBounds;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};
use vecgraft_model::SlotIndex;

/// Separate locks, so that searches seldom wait for a write or for one another.
const PARTITION_COUNT: usize = 64;
/// An estimate for the map's entry and the allocation's header.
const ENTRY_OVERHEAD_BYTES: usize = 64;

struct Entry {
    vector: Arc<[u8]>,
    write_time: Instant,
}

/// Aligned, so that two locks never share a cache line.
#[derive(Default)]
#[repr(align(64))]
struct Partition(Mutex<BTreeMap<u32, Entry>>);

pub(crate) struct BufferedVectors {
    partitions: Vec<Partition>,
    vector_count: AtomicUsize,
    entry_bytes: usize,
    /// The memory of the buffered vectors of all tables.
    total_bytes: Arc<AtomicUsize>,
}

impl Drop for BufferedVectors {
    fn drop(&mut self) {
        (self.total_bytes).fetch_sub(self.count_vectors() * self.entry_bytes, SeqCst);
    }
}

/// While it exists, its slot is neither inserted nor removed.
pub(crate) struct LockedSlot<'a> {
    entries: MutexGuard<'a, BTreeMap<u32, Entry>>,
    owner: &'a BufferedVectors,
    slot: SlotIndex,
}

impl BufferedVectors {
    pub fn new(vector_bytes: usize, total_bytes: Arc<AtomicUsize>) -> Self {
        Self {
            partitions: (0..PARTITION_COUNT).map(|_| Partition::default()).collect(),
            vector_count: AtomicUsize::new(0),
            entry_bytes: vector_bytes + ENTRY_OVERHEAD_BYTES,
            total_bytes,
        }
    }

    pub fn count_vectors(&self) -> usize {
        self.vector_count.load(SeqCst)
    }

    pub fn get_total_bytes(&self) -> usize {
        self.total_bytes.load(SeqCst)
    }

    pub fn lock_slot(&self, slot: SlotIndex) -> LockedSlot<'_> {
        LockedSlot {
            entries: self.partitions[slot.to_index() % PARTITION_COUNT].0.lock(),
            owner: self,
            slot,
        }
    }

    /// Lists the vectors in `slots` that are at least `min_age` old, sorted by slot.
    pub fn list_vectors(
        &self,
        slots: impl RangeBounds<u32> + Clone,
        min_age: Duration,
    ) -> Vec<SlotWrite> {
        let (mut slot_writes, now) = (Vec::new(), Instant::now());
        for partition in &self.partitions {
            slot_writes.extend(
                (partition.0.lock().range(slots.clone()))
                    .filter(|(_, entry)| now.saturating_duration_since(entry.write_time) >= min_age)
                    .map(|(slot_index, entry)| (*slot_index, entry.vector.clone())),
            );
        }
        slot_writes.sort_unstable_by_key(|(slot_index, _)| *slot_index);
        slot_writes
    }
}

impl LockedSlot<'_> {
    pub fn get_vector(&self) -> Option<&Arc<[u8]>> {
        Some(&self.entries.get(&self.slot.0)?.vector)
    }

    pub fn insert_vector(&mut self, vector: Arc<[u8]>) {
        let write_time = Instant::now();
        let entry = Entry { vector, write_time };
        if self.entries.insert(self.slot.0, entry).is_none() {
            self.owner.vector_count.fetch_add(1, SeqCst);
            (self.owner.total_bytes).fetch_add(self.owner.entry_bytes, SeqCst);
        }
    }

    /// Removes `vector`, unless it has been replaced.
    pub fn remove_vector(&mut self, vector: &Arc<[u8]>) {
        if (self.get_vector()).is_some_and(|current| Arc::ptr_eq(current, vector)) {
            self.entries.remove(&self.slot.0);
            self.owner.vector_count.fetch_sub(1, SeqCst);
            (self.owner.total_bytes).fetch_sub(self.owner.entry_bytes, SeqCst);
        }
    }
}
