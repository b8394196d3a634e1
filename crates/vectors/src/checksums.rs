//! Per-slot checksums and their order-independent digest.
//!
//! Invariants: the digest is the wrapping sum of [`compute_slot_digest`] over all slots. An
//! all-zero vector has checksum 0 and adds 0, so a slot that was never written needs no marker.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicU64};
use vecgraft_memory::AtomicTable;
use vecgraft_model::{NodeId, TableId};

/// Returns what a slot with `checksum` adds to the vectors digest.
#[inline]
fn compute_slot_digest(table_id: TableId, slot: NodeId, checksum: u32) -> u64 {
    if checksum == 0 {
        return 0;
    }
    let location = mix_bits(u64::from(table_id.0) << 32 | u64::from(slot.0));
    mix_bits(location.wrapping_add(u64::from(checksum)))
}

/// The SplitMix64 finalizer, a bijection.
#[inline]
fn mix_bits(mut value: u64) -> u64 {
    value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

pub(crate) struct Checksums {
    table_id: TableId,
    zero_vector_crc: u32,
    cells: AtomicTable<AtomicU32>,
    digest: AtomicU64,
}

impl Checksums {
    pub fn new(table_id: TableId, vector_bytes: usize) -> Self {
        Self {
            table_id,
            zero_vector_crc: crc_fast::crc32_iscsi(&vec![0; vector_bytes]),
            cells: AtomicTable::new(1),
            digest: AtomicU64::new(0),
        }
    }

    /// Returns the CRC-32C of `vector`, XORed with that of an all-zero vector.
    #[inline]
    pub fn compute_checksum(&self, vector: &[u8]) -> u32 {
        crc_fast::crc32_iscsi(vector) ^ self.zero_vector_crc
    }

    pub fn reserve_slots(&self, slot_count: usize) {
        self.cells.reserve_rows(slot_count);
    }

    pub fn get_digest(&self) -> u64 {
        self.digest.load(Relaxed)
    }

    #[inline]
    pub fn get_checksum(&self, slot: NodeId) -> u32 {
        if slot.to_index() >= self.cells.get_capacity() {
            return 0;
        }
        self.cells.get_cell(slot.to_index()).load(Acquire)
    }

    pub fn compute_digest_delta(&self, slot: NodeId, checksum: u32) -> u64 {
        compute_slot_digest(self.table_id, slot, checksum).wrapping_sub(compute_slot_digest(
            self.table_id,
            slot,
            self.get_checksum(slot),
        ))
    }

    /// Stores the checksums of consecutive slots. A slot has one writer at a time.
    pub fn set_checksums(&self, first_slot: NodeId, checksums: impl IntoIterator<Item = u32>) {
        let mut digest_delta = 0u64;
        for (checksum, slot) in checksums.into_iter().zip((first_slot.0..).map(NodeId)) {
            digest_delta = digest_delta.wrapping_add(self.compute_digest_delta(slot, checksum));
            self.cells
                .get_cell(slot.to_index())
                .store(checksum, Release);
        }
        self.digest.fetch_add(digest_delta, Relaxed);
    }
}
