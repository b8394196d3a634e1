//! Per-slot fingerprints, and the order-independent digests of their checksums and hashes.
//!
//! Invariants: the digest is the wrapping sum of [`compute_slot_digest`] over all slots. An
//! all-zero vector has a fingerprint of zeros and adds 0, so a slot that was never written needs no marker.

use crate::fingerprint::{Fingerprint, HASH_WORD_COUNT};
use std::ops::Range;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicU64, fence};
use vecgraft_memory::AtomicTable;
use vecgraft_model::{SlotIndex, TableId};

/// Returns what a slot with `checksum` adds to the vectors digest.
#[inline]
fn compute_slot_digest(table_id: TableId, slot: SlotIndex, checksum: u32) -> u64 {
    if checksum == 0 {
        return 0;
    }
    let location = mix_bits(u64::from(table_id.0) << 32 | u64::from(slot.0));
    mix_bits(location.wrapping_add(u64::from(checksum)))
}

/// Returns what a slot with `hash` adds to the hash digest.
#[inline]
fn compute_hash_digest(table_id: TableId, slot: SlotIndex, hash: [u32; HASH_WORD_COUNT]) -> u64 {
    if hash == [0; HASH_WORD_COUNT] {
        return 0;
    }
    let location = mix_bits(u64::from(table_id.0) << 32 | u64::from(slot.0));
    (hash.into_iter()).fold(location, |digest, word| {
        mix_bits(digest.wrapping_add(word.into()))
    })
}

/// The SplitMix64 finalizer, a bijection.
#[inline]
fn mix_bits(mut value: u64) -> u64 {
    value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

/// A reader of one slot seldom shares its counters with a writer of another.
const WRITE_COUNTER_COUNT: usize = 128;

/// While the counts differ, a slot that maps to them is being written.
#[derive(Default)]
struct WriteCounter {
    started_count: AtomicU32,
    finished_count: AtomicU32,
}

/// Marks slots as being written until it is dropped.
pub(crate) struct WriteGuard<'a> {
    checksums: &'a Checksums,
    slots: Range<u32>,
}

impl Drop for WriteGuard<'_> {
    fn drop(&mut self) {
        for counter in self.checksums.list_counters(self.slots.clone()) {
            counter.finished_count.fetch_add(1, Release);
        }
    }
}

/// Taken before a slot is read. It tells afterwards whether a write may have overlapped the read.
#[derive(Clone, Copy)]
pub struct ReadStamp {
    slot: SlotIndex,
    finished_count: u32,
}

pub(crate) struct Checksums {
    table_id: TableId,
    zero_vector: Fingerprint,
    cells: AtomicTable<AtomicU32>,
    hashes: AtomicTable<AtomicU32>,
    write_counters: Box<[WriteCounter; WRITE_COUNTER_COUNT]>,
    digest: AtomicU64,
    /// The wrapping sum of [`compute_hash_digest`] over all slots.
    hash_digest: AtomicU64,
}

impl Checksums {
    pub fn new(table_id: TableId, vector_bytes: usize) -> Self {
        Self {
            table_id,
            zero_vector: Fingerprint::compute_fingerprint(
                &vec![0; vector_bytes],
                Fingerprint::default(),
            ),
            cells: AtomicTable::new(1),
            hashes: AtomicTable::new(HASH_WORD_COUNT),
            write_counters: Box::new(std::array::from_fn(|_| WriteCounter::default())),
            digest: AtomicU64::new(0),
            hash_digest: AtomicU64::new(0),
        }
    }

    /// Returns the CRC-32C of `vector`, XORed with that of an all-zero vector.
    #[inline]
    pub fn compute_checksum(&self, vector: &[u8]) -> u32 {
        crc_fast::crc32_iscsi(vector) ^ self.zero_vector.checksum
    }

    pub fn compute_fingerprint(&self, vector: &[u8]) -> Fingerprint {
        Fingerprint::compute_fingerprint(vector, self.zero_vector)
    }

    pub fn reserve_slots(&self, slot_count: usize) {
        self.hashes.reserve_rows(slot_count);
        self.cells.reserve_rows(slot_count);
    }

    pub fn get_digest(&self) -> u64 {
        self.digest.load(Relaxed)
    }

    pub fn get_hash_digest(&self) -> u64 {
        self.hash_digest.load(Relaxed)
    }

    #[inline]
    pub fn get_checksum(&self, slot: SlotIndex) -> u32 {
        if slot.to_index() >= self.cells.get_capacity() {
            return 0;
        }
        self.cells.get_cell(slot.to_index()).load(Acquire)
    }

    /// The result is torn if the slot is being written.
    #[inline]
    pub fn peek_fingerprint(&self, slot: SlotIndex) -> Fingerprint {
        if slot.to_index() >= self.cells.get_capacity().min(self.hashes.get_capacity()) {
            return Fingerprint::default();
        }
        let words = self.hashes.get_row(slot.to_index());
        Fingerprint {
            checksum: self.get_checksum(slot),
            hash: std::array::from_fn(|index| words[index].load(Relaxed)),
        }
    }

    /// Returns a fingerprint that the slot has had, even if it is being written. No writer waits.
    pub fn get_fingerprint(&self, slot: SlotIndex) -> Fingerprint {
        loop {
            let stamp = self.begin_read(slot);
            let fingerprint = self.peek_fingerprint(slot);
            if self.is_unchanged(stamp) {
                return fingerprint;
            }
            std::thread::yield_now();
        }
    }

    #[inline]
    pub fn begin_read(&self, slot: SlotIndex) -> ReadStamp {
        let finished_count = self.get_counter(slot.0).finished_count.load(Acquire);
        ReadStamp {
            slot,
            finished_count,
        }
    }

    /// Returns false if the slot has been written at any moment since `stamp`, and seldom otherwise.
    #[inline]
    pub fn is_unchanged(&self, stamp: ReadStamp) -> bool {
        fence(Acquire);
        self.get_counter(stamp.slot.0).started_count.load(Relaxed) == stamp.finished_count
    }

    /// A write that changes a present vector holds the result across its bytes and its fingerprint.
    /// [`Self::get_fingerprint`] waits meanwhile, so the write must not block.
    pub fn begin_write(&self, slots: Range<u32>) -> WriteGuard<'_> {
        for counter in self.list_counters(slots.clone()) {
            counter.started_count.fetch_add(1, Relaxed);
        }
        fence(Release);
        WriteGuard {
            checksums: self,
            slots,
        }
    }

    #[inline]
    fn get_counter(&self, slot: u32) -> &WriteCounter {
        &self.write_counters[slot as usize % WRITE_COUNTER_COUNT]
    }

    fn list_counters(&self, slots: Range<u32>) -> impl Iterator<Item = &WriteCounter> {
        (slots.take(WRITE_COUNTER_COUNT)).map(|slot| self.get_counter(slot))
    }

    pub fn compute_digest_delta(&self, slot: SlotIndex, checksum: u32) -> u64 {
        self.compute_replacement_delta(slot, self.get_checksum(slot), checksum)
    }

    pub fn compute_replacement_delta(
        &self,
        slot: SlotIndex,
        old_checksum: u32,
        checksum: u32,
    ) -> u64 {
        compute_slot_digest(self.table_id, slot, checksum).wrapping_sub(compute_slot_digest(
            self.table_id,
            slot,
            old_checksum,
        ))
    }

    /// Stores the fingerprints of consecutive slots. A slot has one writer at a time. Readers wait
    /// while it runs, so `fingerprints` must not be computed lazily.
    pub fn set_fingerprints(
        &self,
        first_slot: SlotIndex,
        fingerprints: impl IntoIterator<Item = Fingerprint, IntoIter: ExactSizeIterator>,
    ) {
        let (mut digest_delta, mut hash_digest_delta) = (0u64, 0u64);
        let fingerprints = fingerprints.into_iter();
        let slots = first_slot.0..first_slot.0 + fingerprints.len() as u32;
        let _guard = self.begin_write(slots.clone());
        for (Fingerprint { checksum, hash }, slot) in fingerprints.zip(slots.map(SlotIndex)) {
            digest_delta = digest_delta.wrapping_add(self.compute_digest_delta(slot, checksum));
            let old_hash = self.peek_fingerprint(slot).hash;
            hash_digest_delta = hash_digest_delta
                .wrapping_add(compute_hash_digest(self.table_id, slot, hash))
                .wrapping_sub(compute_hash_digest(self.table_id, slot, old_hash));
            for (cell, word) in self.hashes.get_row(slot.to_index()).iter().zip(hash) {
                cell.store(word, Relaxed);
            }
            self.cells
                .get_cell(slot.to_index())
                .store(checksum, Release);
        }
        self.digest.fetch_add(digest_delta, Relaxed);
        self.hash_digest.fetch_add(hash_digest_delta, Relaxed);
    }
}
