//! A dictionary encoding of one field in one segment, with which a grouping reads 2 bytes for each
//! row instead of its document. Groupings fill it, so a field that is never grouped by costs nothing.
//!
//! Invariant: a row's id, if it has one, stands for the value of the row's current document.

use crate::column::Column;
use crate::segment::SEGMENT_ROW_COUNT;
use hashbrown::HashMap;
use parking_lot::RwLock;
use roaring::RoaringBitmap;
use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, LazyLock};
use vecgraft_threads::drop_in_background;
use xxhash_rust::xxh3::xxh3_128_with_seed;

pub type ValueId = u16;

/// The row's document must be read.
pub const UNKNOWN_VALUE_ID: ValueId = 0;
/// The document lacks the field.
const MISSING_VALUE_ID: ValueId = 1;
const FIRST_VALUE_ID: usize = 2;
/// Bounds a dictionary at about 4 MiB.
const MAX_DICTIONARY_BYTES: usize = 4 << 20;
/// Approximate bytes of a dictionary entry, without its value.
const ENTRY_BYTES: usize = 96;

static HASH_SEED: LazyLock<u64> = LazyLock::new(|| RandomState::new().hash_one(0));

/// Only grows, so an id that was read under the publish lock can be looked up after it.
#[derive(Default)]
pub struct Dictionary {
    /// By id, from `FIRST_VALUE_ID` on. A hash has 128 bits and a secret seed, so it identifies its
    /// value in all segments.
    hashes: Vec<u128>,
    values: Vec<Box<[u8]>>,
    ids_by_hash: HashMap<u128, ValueId>,
    byte_count: usize,
}

impl Dictionary {
    /// Returns one more than the highest id.
    pub fn count_ids(&self) -> usize {
        FIRST_VALUE_ID + self.values.len()
    }

    /// `id` must not be `UNKNOWN_VALUE_ID`. A missing value has the hash 0.
    #[inline]
    pub fn get_hash(&self, id: ValueId) -> u128 {
        (usize::from(id).checked_sub(FIRST_VALUE_ID)).map_or(0, |index| self.hashes[index])
    }

    pub fn get_value(&self, id: ValueId) -> Option<&[u8]> {
        Some(&self.values[usize::from(id).checked_sub(FIRST_VALUE_ID)?])
    }

    /// Returns `None` if the value is new and the dictionary is full.
    #[inline]
    fn assign_id(&mut self, value: &[u8]) -> Option<ValueId> {
        let hash = xxh3_128_with_seed(value, *HASH_SEED);
        if let Some(&id) = self.ids_by_hash.get(&hash) {
            return Some(id);
        }
        let byte_count = self.byte_count + ENTRY_BYTES + value.len();
        let id =
            (self.count_ids().try_into().ok()).filter(|_| byte_count <= MAX_DICTIONARY_BYTES)?;
        self.byte_count = byte_count;
        self.hashes.push(hash);
        self.values.push(value.into());
        self.ids_by_hash.insert(hash, id);
        Some(id)
    }
}

#[derive(Default)]
pub struct ValueCache {
    ids: Column<ValueId>,
    dictionary: Arc<RwLock<Dictionary>>,
    /// Once the dictionary has refused a value: the changes of rows after which it starts again.
    remaining_change_count: Option<usize>,
}

impl ValueCache {
    /// Filters fill the rows in no order, so the column cannot tell early that it will be dense.
    pub(crate) fn reserve_rows(&mut self, members: &RoaringBitmap) {
        let end_offset = members.max().map_or(0, |row| row % SEGMENT_ROW_COUNT + 1);
        (self.ids).reserve_values(members.len() as usize, end_offset as usize);
    }

    pub fn get_dictionary(&self) -> &Arc<RwLock<Dictionary>> {
        &self.dictionary
    }

    #[inline]
    pub fn get_id(&self, row: u32) -> ValueId {
        self.ids.get_value(row % SEGMENT_ROW_COUNT)
    }

    /// Stores the values of some rows' current documents, as far as the dictionary has room.
    pub fn insert_values<'a>(&mut self, values: impl Iterator<Item = (u32, Option<&'a [u8]>)>) {
        let mut dictionary = self.dictionary.write();
        for (row, value) in values {
            match value.map_or(Some(MISSING_VALUE_ID), |value| dictionary.assign_id(value)) {
                Some(id) => self.ids.set_value(row % SEGMENT_ROW_COUNT, id),
                None => {
                    _ = self
                        .remaining_change_count
                        .get_or_insert(dictionary.count_ids())
                }
            }
        }
    }

    /// Values are never removed singly. A full dictionary starts again once they may all be unused.
    #[inline]
    pub(crate) fn clear_row(&mut self, row: u32) {
        self.ids
            .set_value(row % SEGMENT_ROW_COUNT, UNKNOWN_VALUE_ID);
        match &mut self.remaining_change_count {
            Some(0) => drop_in_background(std::mem::take(self)),
            Some(count) => *count -= 1,
            None => {}
        }
    }

    pub(crate) fn get_memory_bytes(&self) -> usize {
        self.ids.get_memory_bytes() + self.dictionary.read().byte_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accept_new_values_again_after_the_rows_of_a_full_dictionary_have_changed() {
        let (mut cache, rows) = (ValueCache::default(), 0..SEGMENT_ROW_COUNT / 4);
        let find_value = |cache: &ValueCache, row| {
            (cache.dictionary.read().get_value(cache.get_id(row))).map(<[u8]>::to_vec)
        };
        for row in rows.clone() {
            cache.insert_values([(row, Some(&row.to_le_bytes()[..]))].into_iter());
        }
        assert_eq!(find_value(&cache, 7), Some(vec![7, 0, 0, 0]));
        assert_eq!(cache.get_id(rows.end - 1), UNKNOWN_VALUE_ID);

        rows.for_each(|row| cache.clear_row(row));
        cache.insert_values([(7, Some(&b"newer"[..]))].into_iter());
        assert_eq!(find_value(&cache, 7), Some(b"newer".to_vec()));
    }
}
