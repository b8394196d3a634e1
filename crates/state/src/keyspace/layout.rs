//! How keys map to shards, and shards to stripes.
//!
//! A stripe is the unit of storage and of parallel loading. Each shard has the same power-of-two
//! number of stripes, chosen so that a store has at least `MIN_STRIPE_COUNT` in all.
//!
//! Adjacent stripes form up to `MAX_GROUP_COUNT` *groups*, whose documents share their slot filters. So
//! the memory of those does not depend on the shard count.

use hashbrown::DefaultHashBuilder;
use std::hash::BuildHasher;
use std::sync::LazyLock;
use xxhash_rust::xxh3::xxh3_64;

pub const MAX_SHARD_COUNT: u32 = 1024;
const MIN_STRIPE_COUNT: u32 = 64;
const MAX_GROUP_COUNT: u32 = 16;
const HASH_BITS: u32 = 48;

/// 48-bit hash of a key. Stripes and buckets are ranges of it. It is equal on every node, so it
/// serves as a `SCAN` cursor that survives failovers and changes of the shard count.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub struct KeyHash(pub u64);

/// A [`KeyHash`] as a stripe and an offset in the stripe's range.
#[derive(Clone, Copy, Debug, Default)]
pub struct KeyLocation {
    pub stripe_index: u32,
    pub stripe_hash: u32,
}

impl KeyHash {
    /// One more than the largest hash.
    pub const END: Self = Self(1 << HASH_BITS);

    #[inline]
    pub fn compute_hash(key: &[u8]) -> Self {
        Self(xxh3_64(key) >> (64 - HASH_BITS))
    }
}

/// Returns the hash for tables of keys. It is random in each process, whereas clients can choose any
/// number of keys with one [`KeyHash`].
#[inline]
pub(crate) fn compute_table_hash(key: &[u8]) -> u64 {
    static HASHER: LazyLock<DefaultHashBuilder> = LazyLock::new(DefaultHashBuilder::default);
    HASHER.hash_one(key)
}

/// A document's shard and its index there. Stable while the key exists; valid on one node only.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct DocumentId {
    pub shard_index: u32,
    pub local_index: u32,
}

impl DocumentId {
    /// Returns the value stored in a label table, which is never zero.
    #[inline]
    pub fn to_label(self) -> u64 {
        u64::from(self.shard_index + 1) << 32 | u64::from(self.local_index)
    }

    /// Returns `None` for the label of a slot that no document refers to.
    #[inline]
    pub fn from_label(label: u64) -> Option<Self> {
        Some(Self {
            shard_index: ((label >> 32) as u32).checked_sub(1)?,
            local_index: label as u32,
        })
    }
}

/// A [`DocumentId`] in storage coordinates.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct SlotAddress {
    /// Index among all stripes of the store.
    pub stripe_index: u32,
    /// Dense within the stripe, and reused after a delete.
    pub slot_index: u32,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct ShardLayout {
    shard_count: u32,
    /// Base-2 logarithm of the stripes per shard. These are the low bits of a local index.
    stripe_bits: u32,
    /// The stripes of each group but the last.
    group_width: u32,
}

/// A [`SlotAddress`] as a row of the slot filters of its group, in which the stripes alternate.
#[derive(Clone, Copy)]
pub struct SlotRow {
    pub group_index: u32,
    pub row: u32,
}

impl ShardLayout {
    /// Returns `None` unless `shard_count` is in `1..=MAX_SHARD_COUNT`.
    pub fn new(shard_count: u32) -> Option<Self> {
        (1..=MAX_SHARD_COUNT).contains(&shard_count).then(|| {
            let stripe_bits = (MIN_STRIPE_COUNT.div_ceil(shard_count).next_power_of_two()).ilog2();
            Self {
                shard_count,
                stripe_bits,
                group_width: (shard_count << stripe_bits).div_ceil(MAX_GROUP_COUNT),
            }
        })
    }

    pub fn get_shard_count(self) -> u32 {
        self.shard_count
    }

    #[inline]
    pub fn get_stripe_count(self) -> usize {
        (self.shard_count << self.stripe_bits) as usize
    }

    #[inline]
    pub fn get_group_count(self) -> usize {
        self.get_stripe_count().div_ceil(self.group_width as usize)
    }

    pub fn list_group_stripes(self, group_index: u32) -> std::ops::Range<u32> {
        let first_index = group_index * self.group_width;
        first_index..(first_index + self.group_width).min(self.get_stripe_count() as u32)
    }

    #[inline]
    pub fn get_slot_row(self, address: SlotAddress) -> SlotRow {
        SlotRow {
            group_index: address.stripe_index / self.group_width,
            row: address.slot_index * self.group_width + address.stripe_index % self.group_width,
        }
    }

    /// The result is out of range for a row that no stripe of the last group has.
    #[inline]
    pub fn get_row_address(self, SlotRow { group_index, row }: SlotRow) -> SlotAddress {
        SlotAddress {
            stripe_index: group_index * self.group_width + row % self.group_width,
            slot_index: row / self.group_width,
        }
    }

    #[inline]
    pub fn locate_key(self, key: &[u8]) -> KeyLocation {
        self.locate_hash(KeyHash::compute_hash(key))
    }

    #[inline]
    pub fn locate_hash(self, hash: KeyHash) -> KeyLocation {
        let scaled_hash = hash.0 * self.get_stripe_count() as u64;
        KeyLocation {
            stripe_index: (scaled_hash >> HASH_BITS) as u32,
            stripe_hash: (scaled_hash >> (HASH_BITS - 32)) as u32,
        }
    }

    /// Returns the least hash that is located at or after `stripe_hash`, which may be 2^32.
    pub fn get_first_hash(self, stripe_index: u32, stripe_hash: u64) -> KeyHash {
        let scaled_hash =
            (u64::from(stripe_index) << HASH_BITS) + (stripe_hash << (HASH_BITS - 32));
        KeyHash(scaled_hash.div_ceil(self.get_stripe_count() as u64))
    }

    #[inline]
    pub fn get_document_id(self, address: SlotAddress) -> DocumentId {
        DocumentId {
            shard_index: address.stripe_index >> self.stripe_bits,
            local_index: address.slot_index << self.stripe_bits
                | address.stripe_index & self.get_stripe_mask(),
        }
    }

    /// The result is out of range if `id` belongs to another layout.
    #[inline]
    pub fn get_slot_address(self, id: DocumentId) -> SlotAddress {
        SlotAddress {
            stripe_index: id.shard_index.saturating_mul(1 << self.stripe_bits)
                | id.local_index & self.get_stripe_mask(),
            slot_index: id.local_index >> self.stripe_bits,
        }
    }

    #[inline]
    fn get_stripe_mask(self) -> u32 {
        (1 << self.stripe_bits) - 1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spread_sequential_keys_evenly_for_any_shard_count() {
        for shard_count in [1, 7, 24, 96] {
            let layout = ShardLayout::new(shard_count).unwrap();
            let mut key_counts = vec![0; layout.get_stripe_count()];
            for index in 0..1000 * key_counts.len() {
                let location = layout.locate_key(format!("p:{}", index * 1024).as_bytes());
                key_counts[location.stripe_index as usize] += 1;
            }
            assert!(key_counts.iter().all(|count| (850..1150).contains(count)));
        }
    }

    #[test]
    fn round_trip_addresses_through_labels() {
        for shard_count in [1, 7, MAX_SHARD_COUNT] {
            let layout = ShardLayout::new(shard_count).unwrap();
            for stripe_index in 0..layout.get_stripe_count() as u32 {
                let address = SlotAddress {
                    stripe_index,
                    slot_index: stripe_index * 5,
                };
                let id = DocumentId::from_label(layout.get_document_id(address).to_label());
                assert!(id.unwrap().shard_index < shard_count);
                assert_eq!(layout.get_slot_address(id.unwrap()), address);
                let row = layout.get_slot_row(address);
                assert!((row.group_index as usize) < layout.get_group_count());
                assert!(
                    layout
                        .list_group_stripes(row.group_index)
                        .contains(&stripe_index)
                );
                assert_eq!(layout.get_row_address(row), address);
            }
        }
    }
}
