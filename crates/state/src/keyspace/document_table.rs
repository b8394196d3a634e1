//! The documents of one stripe: addressed by a stable slot index, and found by key.
//!
//! The key table uses linear hashing with chains through the slots. It splits one bucket per
//! insert, so it never rehashes as a whole and never holds two copies.
//!
//! Clients can choose keys that share a bucket. So a chain has a bounded length, and further slots of
//! its bucket are in an ordered set.

use super::arena::{Arena, CellAddress};
use super::{PREFETCH_GROUP_SIZE, compute_table_hash};
use crate::document::Document;
use std::collections::BTreeSet;
use vecgraft_memory::{Buffer, prefetch_bytes};

const NO_SLOT: u32 = u32::MAX;
/// The size of the bitmap with which a rebuild of the key table looks for repeated keys.
const HASH_BITS_PER_SLOT: usize = 8;
/// Random keys reach this length in fewer than one bucket in 10^9.
const MAX_CHAIN_LENGTH: usize = 16;
/// An entry of `overflow_slots`, with the overhead of the B-tree.
const OVERFLOW_ENTRY_BYTES: usize = 28;

#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
struct Slot {
    /// `byte_count` is zero in a free slot.
    cell: CellAddress,
    /// The stripe hash with its bits reversed, so that each bucket is a range of stripe hashes.
    bucket_hash: u32,
    /// Next slot in the bucket, or in the free list.
    next_index: u32,
}

pub struct DocumentTable {
    slots: Buffer<Slot>,
    /// First slot of each chain. Never empty.
    buckets: Buffer<u32>,
    /// The stripe hash, the `compute_table_hash` and the index of each occupied slot that is in no chain.
    overflow_slots: BTreeSet<(u32, u64, u32)>,
    arena: Arena,
    first_free_index: u32,
    document_count: u32,
    document_bytes: u64,
}

impl Default for DocumentTable {
    fn default() -> Self {
        let mut buckets = Buffer::default();
        buckets.push_element(NO_SLOT);
        Self {
            slots: Buffer::default(),
            buckets,
            overflow_slots: BTreeSet::new(),
            arena: Arena::default(),
            first_free_index: NO_SLOT,
            document_count: 0,
            document_bytes: 0,
        }
    }
}

impl DocumentTable {
    pub fn get_document_count(&self) -> u32 {
        self.document_count
    }

    /// Returns the sum of the encoded sizes of all documents.
    pub fn get_document_bytes(&self) -> u64 {
        self.document_bytes
    }

    /// Returns one more than the highest slot index that was ever used.
    pub fn get_slot_count(&self) -> u32 {
        self.slots.len() as u32
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.slots.get_memory_bytes()
            + self.buckets.get_memory_bytes()
            + self.overflow_slots.len() * OVERFLOW_ENTRY_BYTES
            + self.arena.get_memory_bytes()
    }

    /// Stores a document in a new slot and returns its index. No lookup finds it, and no other
    /// change is allowed, until [`Self::rebuild_key_table`].
    #[inline]
    pub fn append_document(&mut self, stripe_hash: u32, document: Document) -> u32 {
        let slot_index = self.get_slot_count();
        self.slots.push_element(Slot {
            cell: self.arena.allocate_cell(slot_index, document.get_bytes()),
            bucket_hash: stripe_hash.reverse_bits(),
            next_index: NO_SLOT,
        });
        self.document_count += 1;
        self.document_bytes += document.get_bytes().len() as u64;
        slot_index
    }

    /// Links all slots, none of which may be free, into a key table of their number. Returns the
    /// stripe hash and key of each slot whose key an earlier slot has too.
    pub(crate) fn rebuild_key_table(&mut self) -> Vec<(u32, Vec<u8>)> {
        let slot_count = self.slots.len();
        self.buckets.grow_to(slot_count.max(1));
        self.buckets.fill(NO_SLOT);
        // A clear bit proves that a key is new, which saves the cache misses of walking a chain.
        let bit_count = (HASH_BITS_PER_SLOT * slot_count).next_power_of_two();
        let mut seen_hashes = vec![0_u64; bit_count.div_ceil(64)];
        let mut repeated_keys = Vec::new();
        for slot_index in 0..slot_count {
            if let Some(later_slot) = self.slots.get(slot_index + PREFETCH_GROUP_SIZE) {
                let bucket = &self.buckets[self.get_bucket_index(later_slot.bucket_hash)];
                prefetch_bytes(std::ptr::from_ref(bucket).cast(), 1);
            }
            let Slot {
                cell, bucket_hash, ..
            } = self.slots[slot_index];
            let bucket_index = self.get_bucket_index(bucket_hash);
            let bit_index = bucket_hash as usize & (bit_count - 1);
            let (word, bit) = (&mut seen_hashes[bit_index / 64], 1 << (bit_index % 64));
            // So a chain exceeds its length by at most one slot for each of its bits.
            let may_repeat = std::mem::replace(word, *word | bit) & bit != 0;
            let is_full = may_repeat && self.is_chain_full(bucket_index);
            if is_full
                || may_repeat
                    && (self.iterate_chain(bucket_index))
                        .any(|(_, slot)| slot.bucket_hash == bucket_hash)
            {
                let key = Document::from_valid_bytes(self.arena.get_bytes(cell)).get_key();
                let stripe_hash = bucket_hash.reverse_bits();
                if self.find_document(stripe_hash, key).is_some() {
                    repeated_keys.push((stripe_hash, key.to_vec()));
                }
            }
            self.link_slot(slot_index as u32, (!is_full).then_some(bucket_index));
        }
        repeated_keys
    }

    /// Returns `None` if the slot is free or out of range.
    #[inline]
    pub fn get_document(&self, slot_index: u32) -> Option<Document<'_>> {
        let cell = self.slots.get(slot_index as usize)?.cell;
        (cell.byte_count > 0).then(|| Document::from_valid_bytes(self.arena.get_bytes(cell)))
    }

    /// Returns the stripe hash of the key in an occupied slot, without reading the document.
    #[inline]
    pub fn get_stripe_hash(&self, slot_index: u32) -> u32 {
        self.slots[slot_index as usize].bucket_hash.reverse_bits()
    }

    #[inline]
    pub fn find_document(&self, stripe_hash: u32, key: &[u8]) -> Option<(u32, Document<'_>)> {
        let bucket_hash = stripe_hash.reverse_bits();
        self.iterate_chain(self.get_bucket_index(bucket_hash))
            .filter(|(_, slot)| slot.bucket_hash == bucket_hash)
            .map(|(index, slot)| {
                (
                    index,
                    Document::from_valid_bytes(self.arena.get_bytes(slot.cell)),
                )
            })
            .find(|(_, document)| document.get_key() == key)
            .or_else(|| match self.overflow_slots.is_empty() {
                true => None,
                false => self.find_overflow_document(stripe_hash, key),
            })
    }

    #[cold]
    fn find_overflow_document(&self, stripe_hash: u32, key: &[u8]) -> Option<(u32, Document<'_>)> {
        let table_hash = compute_table_hash(key);
        (self
            .overflow_slots
            .range((stripe_hash, table_hash, 0)..=(stripe_hash, table_hash, u32::MAX)))
        .filter_map(|&(.., slot_index)| Some((slot_index, self.get_document(slot_index)?)))
        .find(|(_, document)| document.get_key() == key)
    }

    #[cold]
    fn create_overflow_entry(&self, slot_index: u32) -> (u32, u64, u32) {
        let document = self
            .get_document(slot_index)
            .expect("the slot must be occupied");
        (
            self.get_stripe_hash(slot_index),
            compute_table_hash(document.get_key()),
            slot_index,
        )
    }

    #[inline]
    fn is_chain_full(&self, bucket_index: usize) -> bool {
        self.iterate_chain(bucket_index)
            .nth(MAX_CHAIN_LENGTH - 1)
            .is_some()
    }

    /// Adds an occupied slot to the chain of `bucket_index`, or else to `overflow_slots`.
    #[inline]
    fn link_slot(&mut self, slot_index: u32, bucket_index: Option<usize>) {
        match bucket_index {
            Some(index) => {
                self.slots[slot_index as usize].next_index =
                    std::mem::replace(&mut self.buckets[index], slot_index)
            }
            None => {
                _ = self
                    .overflow_slots
                    .insert(self.create_overflow_entry(slot_index))
            }
        }
    }

    /// Stores a document whose key is absent, and returns its slot index.
    pub(crate) fn insert_document(&mut self, stripe_hash: u32, document: Document) -> u32 {
        if self.document_count as usize >= self.buckets.len() {
            self.split_bucket();
        }
        let slot_index = match self.first_free_index {
            NO_SLOT => {
                self.slots.grow_to(self.slots.len() + 1);
                self.get_slot_count() - 1
            }
            free_index => {
                self.first_free_index = self.slots[free_index as usize].next_index;
                free_index
            }
        };
        let bucket_hash = stripe_hash.reverse_bits();
        let bucket_index = self.get_bucket_index(bucket_hash);
        self.slots[slot_index as usize] = Slot {
            cell: self.arena.allocate_cell(slot_index, document.get_bytes()),
            bucket_hash,
            next_index: NO_SLOT,
        };
        self.link_slot(
            slot_index,
            (!self.is_chain_full(bucket_index)).then_some(bucket_index),
        );
        self.document_count += 1;
        self.document_bytes += document.get_bytes().len() as u64;
        slot_index
    }

    /// Replaces the document in an occupied slot by one with the same key.
    pub(crate) fn replace_document(&mut self, slot_index: u32, document: Document) {
        let cell = &mut self.slots[slot_index as usize].cell;
        self.document_bytes += document.get_bytes().len() as u64;
        self.document_bytes -= u64::from(cell.byte_count);
        if !self.arena.overwrite_cell(cell, document.get_bytes()) {
            self.free_cell(slot_index);
            self.slots[slot_index as usize].cell =
                self.arena.allocate_cell(slot_index, document.get_bytes());
        }
    }

    /// Frees an occupied slot.
    pub(crate) fn remove_document(&mut self, slot_index: u32) {
        let slot = self.slots[slot_index as usize];
        let bucket_index = self.get_bucket_index(slot.bucket_hash);
        let predecessor = (self.iterate_chain(bucket_index))
            .map(|(index, _)| index)
            .take_while(|&index| index != slot_index)
            .last();
        let is_in_overflow = !self.overflow_slots.is_empty()
            && self
                .overflow_slots
                .remove(&self.create_overflow_entry(slot_index));
        match predecessor {
            _ if is_in_overflow => {}
            Some(index) => self.slots[index as usize].next_index = slot.next_index,
            None => self.buckets[bucket_index] = slot.next_index,
        }
        self.free_cell(slot_index);
        self.slots[slot_index as usize].next_index = self.first_free_index;
        self.first_free_index = slot_index;
        self.document_count -= 1;
        self.document_bytes -= u64::from(slot.cell.byte_count);
    }

    /// Visits the documents from `stripe_hash` to the end of its bucket, and returns the stripe
    /// hash at which the next bucket starts, which is 2^32 after the last one.
    pub fn scan_bucket<'a>(&'a self, stripe_hash: u32, mut visit: impl FnMut(Document<'a>)) -> u64 {
        if self.document_count == 0 {
            return 1 << 32;
        }
        let bucket_index = self.get_bucket_index(stripe_hash.reverse_bits());
        for (_, slot) in self.iterate_chain(bucket_index) {
            if slot.bucket_hash.reverse_bits() >= stripe_hash {
                visit(Document::from_valid_bytes(self.arena.get_bytes(slot.cell)));
            }
        }
        let level = self.buckets.len().ilog2();
        let is_split = (bucket_index | 1 << level) < self.buckets.len();
        let bucket_width = 1 << (32 - level - u32::from(is_split));
        let last_hash = u64::from(stripe_hash) | (bucket_width - 1);
        if !self.overflow_slots.is_empty() {
            (self
                .overflow_slots
                .range((stripe_hash, 0, 0)..=(last_hash as u32, u64::MAX, u32::MAX)))
            .filter_map(|&(.., slot_index)| self.get_document(slot_index))
            .for_each(visit);
        }
        last_hash + 1
    }

    /// Prefetches the first two slots of about `bucket_count` buckets from `stripe_hash` on, for
    /// [`Self::scan_bucket`].
    pub fn prefetch_buckets(&self, stripe_hash: u32, bucket_count: usize) {
        let step = 1 << (31 - self.buckets.len().ilog2());
        let end = u64::from(stripe_hash) + ((bucket_count << 32) / self.buckets.len()) as u64;
        let hashes = (u64::from(stripe_hash)..end.min(1 << 32)).step_by(step);
        prefetch_lookups(hashes.map(|hash| (self, hash as u32)));
    }

    #[inline]
    pub(crate) fn prefetch_slot(&self, slot_index: u32) {
        if let Some(slot) = self.slots.get(slot_index as usize) {
            prefetch_bytes(std::ptr::from_ref(slot).cast(), 1);
        }
    }

    /// Reads the slot and starts loading the beginning of its document.
    #[inline]
    pub fn prefetch_document(&self, slot_index: u32) {
        if let Some(document) = self.get_document(slot_index) {
            let bytes = document.get_bytes();
            prefetch_bytes(bytes.as_ptr(), bytes.len().min(128));
        }
    }

    /// Prefetches for a write of `document` to the occupied `slot_index` or to a new slot.
    pub(crate) fn prefetch_write(&self, slot_index: Option<u32>, document: Option<Document>) {
        let old_document = slot_index.and_then(|slot_index| self.get_document(slot_index));
        for document in old_document.into_iter().chain(document) {
            if let Some(moved_index) = self.arena.get_last_owner(document.get_bytes().len() as u32)
            {
                self.prefetch_slot(moved_index);
            }
        }
        let slot_index = slot_index.unwrap_or(self.first_free_index.min(self.get_slot_count()));
        self.prefetch_slot(slot_index);
    }

    #[inline]
    fn get_bucket_index(&self, bucket_hash: u32) -> usize {
        let level_size = 1 << self.buckets.len().ilog2();
        let index = bucket_hash as usize & (2 * level_size - 1);
        std::hint::select_unpredictable(index < self.buckets.len(), index, index & !level_size)
    }

    #[inline]
    fn iterate_chain(&self, bucket_index: usize) -> impl Iterator<Item = (u32, &Slot)> {
        let slots = &*self.slots;
        let mut index = self.buckets[bucket_index];
        std::iter::from_fn(move || {
            let slot = slots.get(index as usize)?;
            Some((std::mem::replace(&mut index, slot.next_index), slot))
        })
    }

    fn split_bucket(&mut self) {
        let source_index = self.buckets.len() - (1 << self.buckets.len().ilog2());
        self.buckets.push_element(NO_SLOT);
        let mut slot_index = std::mem::replace(&mut self.buckets[source_index], NO_SLOT);
        while slot_index != NO_SLOT {
            let bucket_index = self.get_bucket_index(self.slots[slot_index as usize].bucket_hash);
            let first_index = std::mem::replace(&mut self.buckets[bucket_index], slot_index);
            let slot = &mut self.slots[slot_index as usize];
            slot_index = std::mem::replace(&mut slot.next_index, first_index);
        }
        // The next split follows the next chain, which is at an unrelated address.
        self.prefetch_slot(self.buckets[source_index + 1]);
    }

    fn free_cell(&mut self, slot_index: u32) {
        let cell = self.slots[slot_index as usize].cell;
        if let Some(moved_index) = self.arena.free_cell(cell) {
            self.slots[moved_index as usize].cell.cell_index = cell.cell_index;
        }
        self.slots[slot_index as usize].cell.byte_count = 0;
    }
}

/// Prefetches the lookups of a few stripe hashes in three passes, each of which reads what the one
/// before requested, so that the cache misses of a pass overlap.
#[inline]
pub fn prefetch_lookups<'a>(lookups: impl Iterator<Item = (&'a DocumentTable, u32)> + Clone) {
    let buckets = lookups.map(|(table, stripe_hash)| {
        let bucket_hash = stripe_hash.reverse_bits();
        let bucket = &table.buckets[table.get_bucket_index(bucket_hash)];
        (table, bucket, bucket_hash)
    });
    for (_, bucket, _) in buckets.clone() {
        prefetch_bytes(std::ptr::from_ref(bucket).cast(), 1);
    }
    (buckets.clone()).for_each(|(table, bucket, _)| table.prefetch_slot(*bucket));
    for (table, &slot_index, bucket_hash) in buckets {
        match table.slots.get(slot_index as usize) {
            Some(slot) if slot.bucket_hash == bucket_hash => table.prefetch_document(slot_index),
            Some(slot) => table.prefetch_slot(slot.next_index),
            None => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::varint::push_string;

    #[test]
    fn bound_the_chains_of_keys_that_share_a_hash_or_a_bucket() {
        const KEY_COUNT: u32 = 3000;
        let get_hash =
            |number: u32| [7, number, number.wrapping_mul(0x9e37_79b9)][number as usize % 3];
        let [mut inserted, mut appended] = [(); 2].map(|()| DocumentTable::default());
        for number in 0..KEY_COUNT {
            let mut bytes = Vec::new();
            push_string(&mut bytes, &number.to_le_bytes());
            bytes.push(0);
            inserted.insert_document(get_hash(number), Document::parse(&bytes).unwrap());
            appended.append_document(get_hash(number), Document::parse(&bytes).unwrap());
        }
        assert!(appended.rebuild_key_table().is_empty());
        for mut table in [inserted, appended] {
            let lengths = (0..table.buckets.len()).map(|index| table.iterate_chain(index).count());
            assert!(lengths.max() <= Some(MAX_CHAIN_LENGTH + 4 * HASH_BITS_PER_SLOT));
            for number in 0..KEY_COUNT {
                if number % 500 == 0 {
                    let (mut hash, mut count) = (0, 0);
                    while hash < 1 << 32 {
                        hash = table.scan_bucket(hash as u32, |_| count += 1);
                    }
                    assert_eq!(count, KEY_COUNT - number);
                }
                let key = number.to_le_bytes();
                assert_eq!(
                    table.find_document(get_hash(number), &key).unzip().0,
                    Some(number)
                );
                table.remove_document(number);
                assert!(table.find_document(get_hash(number), &key).is_none());
            }
            assert!(table.overflow_slots.is_empty());
        }
    }
}
