//! The *payload* of a document: unindexed fields that are stored in slots of vector tables.
//!
//! A payload table is a table without an index, whose slots have one size. So fingerprints, the second
//! stage of a sync, holders and the storage modes treat payload exactly as they treat vectors.
//!
//! ```text
//! layout = varint(field_count) u32 name_filter string(run*) (varint(table_id) u32 slot)+
//! run    = varint(resident_count) varint(slot_index) varint(offset) varint(byte_count)
//! ```
//!
//! A *run* is a range of one of the listed slots. The runs, concatenated, are `field_count` encoded
//! fields. `resident_count` of the document's own, *resident* fields precede each run, and the rest
//! follow the last. It is 0 for a run that begins inside a field. `name_filter` is a Bloom filter of the
//! fields' names, which spares most commands on other names a read of the slots.
//!
//! Invariants: a slot is never edited, and belongs to one document. An index that contains a document
//! has no field in its payload.

mod loading;
mod reading;

pub(crate) use loading::UNUSED_BUFFERS;
pub use loading::{DecodedPayload, PayloadBuffers, PayloadSource};
pub use reading::PayloadSelection;

use crate::document::{VectorReference, VectorReferences, push_references};
use crate::varint::*;
use std::iter::from_fn;
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64;

/// Fewer bytes stay resident. A slot costs about 40 bytes of memory on every node, and its padding.
pub const MIN_SLOT_BYTES: usize = vecgraft_vectors::MIN_DISK_VECTOR_BYTES;
/// The size of the longest vector. Longer payload takes several slots.
pub const MAX_SLOT_BYTES: usize = size_of::<f32>() * vecgraft_model::MAX_DIMENSION as usize;
/// Slot sizes are multiples of this. They exceed round numbers by as much, which holds the field's name.
const SLOT_STEP_BYTES: usize = 64;
/// Bounds the padding at 1/8, with 48 sizes in all.
const SIZES_PER_DOUBLING: usize = 8;

/// Returns the size of the smallest slot that holds `byte_count` bytes, or that of the largest slot.
pub fn choose_slot_bytes(byte_count: usize) -> usize {
    let base_bytes = byte_count.max(MIN_SLOT_BYTES) - SLOT_STEP_BYTES;
    let step_bytes = ((1 << base_bytes.ilog2()) / SIZES_PER_DOUBLING).max(SLOT_STEP_BYTES);
    (base_bytes.next_multiple_of(step_bytes) + SLOT_STEP_BYTES).min(MAX_SLOT_BYTES)
}

/// Returns up to three bits. The stored formats depend on them.
#[inline]
pub fn compute_name_bits(name: &[u8]) -> u32 {
    let [first, second, third, ..] = xxh3_64(name).to_le_bytes();
    1 << (first % 32) | 1 << (second % 32) | 1 << (third % 32)
}

#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Run {
    pub resident_count: usize,
    pub slot_index: usize,
    pub range: Range<usize>,
}

/// A view of an encoded layout.
#[derive(Clone, Copy, Debug)]
pub struct PayloadLayout<'a> {
    pub bytes: &'a [u8],
    pub field_count: usize,
    /// The union of [`compute_name_bits`] over the fields.
    pub name_filter: u32,
    runs: &'a [u8],
    pub slots: VectorReferences<'a>,
}

impl<'a> PayloadLayout<'a> {
    pub fn encode_layout(
        field_count: usize,
        name_filter: u32,
        runs: &[Run],
        slots: &[VectorReference],
    ) -> Vec<u8> {
        let numbers = runs.iter().flat_map(|run| {
            [
                run.resident_count,
                run.slot_index,
                run.range.start,
                run.range.len(),
            ]
        });
        let mut output = Vec::with_capacity(8 * (1 + runs.len() + slots.len()));
        push_varint(&mut output, field_count as u64);
        output.extend(name_filter.to_le_bytes());
        let run_bytes: usize = numbers.clone().map(count_varint_bytes).sum();
        push_varint(&mut output, run_bytes as u64);
        numbers.for_each(|number| push_varint(&mut output, number as u64));
        push_references(&mut output, slots);
        output
    }

    /// Reads neither runs nor slots; [`Self::is_valid`] checks those.
    #[inline]
    pub(crate) fn split_layout(bytes: &'a [u8]) -> Option<Self> {
        let input = &mut { bytes };
        Some(Self {
            bytes,
            field_count: take_varint_u32(input)? as usize,
            name_filter: u32::from_le_bytes(take_array(input)?),
            runs: take_string(input)?,
            slots: VectorReferences::new(input),
        })
    }

    pub(crate) fn is_valid(self) -> bool {
        let (slot_count, input) = (self.slots.count(), &mut { self.runs });
        let is_valid_run =
            |run: Run| run.slot_index < slot_count && run.range.end <= MAX_SLOT_BYTES;
        while !input.is_empty() {
            if !take_run(input).is_some_and(is_valid_run) {
                return false;
            }
        }
        self.slots.is_valid()
    }

    /// Returns false if no field has `name`.
    #[inline]
    pub fn may_contain(self, name: &[u8]) -> bool {
        compute_name_bits(name) & !self.name_filter == 0
    }

    pub fn iterate_runs(self) -> impl Iterator<Item = Run> + Clone + 'a {
        let mut input = self.runs;
        from_fn(move || take_run(&mut input))
    }

    /// Returns the size of the encoded fields.
    pub fn count_field_bytes(self) -> usize {
        self.iterate_runs().map(|run| run.range.len()).sum()
    }
}

fn take_run(input: &mut &[u8]) -> Option<Run> {
    let mut take_number = || Some(take_varint_u32(input)? as usize);
    let (resident_count, slot_index, offset) = (take_number()?, take_number()?, take_number()?);
    Some(Run {
        resident_count,
        slot_index,
        range: offset..offset + take_number()?,
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    #[test]
    fn bound_the_padding_and_the_number_of_slot_sizes() {
        let mut slot_sizes = BTreeSet::new();
        for byte_count in MIN_SLOT_BYTES..=MAX_SLOT_BYTES {
            let slot_bytes = choose_slot_bytes(byte_count);
            let max_padding_bytes = (byte_count / SIZES_PER_DOUBLING).max(SLOT_STEP_BYTES);
            assert!((byte_count..byte_count + max_padding_bytes).contains(&slot_bytes));
            slot_sizes.insert(slot_bytes);
        }
        assert_eq!(slot_sizes.len(), 48);
        assert_eq!(choose_slot_bytes(1), MIN_SLOT_BYTES);
        assert_eq!(choose_slot_bytes(1024 + "payload".len() + 3), 1088);
    }
}
