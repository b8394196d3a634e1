//! The documents of one stripe: addressed by a stable slot index, and found by key.
//!
//! The key table uses linear hashing with chains through the slots. It splits one bucket per
//! insert, so it never rehashes as a whole and never holds two copies.

use super::PREFETCH_GROUP_SIZE;
use super::arena::{Arena, CellAddress};
use crate::document::Document;
use vecgraft_memory::{Buffer, prefetch_bytes};

const NO_SLOT: u32 = u32::MAX;
/// The size of the bitmap with which a rebuild of the key table looks for repeated keys.
const HASH_BITS_PER_SLOT: usize = 8;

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
            if std::mem::replace(word, *word | bit) & bit != 0
                && (self.iterate_chain(bucket_index))
                    .any(|(_, slot)| slot.bucket_hash == bucket_hash)
            {
                let key = Document::from_valid_bytes(self.arena.get_bytes(cell)).get_key();
                let stripe_hash = bucket_hash.reverse_bits();
                if self.find_document(stripe_hash, key).is_some() {
                    repeated_keys.push((stripe_hash, key.to_vec()));
                }
            }
            self.slots[slot_index].next_index =
                std::mem::replace(&mut self.buckets[bucket_index], slot_index as u32);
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
            next_index: std::mem::replace(&mut self.buckets[bucket_index], slot_index),
        };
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
            .take_while(|(index, _)| *index != slot_index)
            .last();
        match predecessor {
            Some((index, _)) => self.slots[index as usize].next_index = slot.next_index,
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
        (u64::from(stripe_hash) | (bucket_width - 1)) + 1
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
