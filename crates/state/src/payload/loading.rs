//! Loads the payload of a document for the planner, once a command needs a field that is not resident.

use super::PayloadLayout;
use crate::decoded_document::{DECODED_FIELD_BYTES, DecodedDocument, Field};
use crate::document::{Fields, VectorReference};
use crate::pending::PendingRecords;
use crate::table::{Table, find_table};
use crate::varint::count_varint_bytes;
use smallvec::SmallVec;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

/// Owns the payload that the decoded documents of one batch borrow.
#[derive(Default)]
pub struct PayloadBuffers {
    buffers: boxcar::Vec<Vec<u8>>,
    memory_bytes: AtomicUsize,
    damage: OnceLock<String>,
}

/// For an overlay that loads no payload.
pub(crate) static UNUSED_BUFFERS: PayloadBuffers = PayloadBuffers {
    buffers: boxcar::Vec::new(),
    memory_bytes: AtomicUsize::new(0),
    damage: OnceLock::new(),
};

impl PayloadBuffers {
    /// Includes the decoded fields.
    pub fn get_memory_bytes(&self) -> usize {
        self.memory_bytes.load(Relaxed)
    }

    /// Returns why a loaded payload is wrong. Nothing that was derived from it may then be used.
    pub fn get_damage(&self) -> Option<&String> {
        self.damage.get()
    }
}

#[derive(Clone, Copy)]
pub struct PayloadSource<'a> {
    pub tables: &'a [Arc<Table>],
    pub pending: &'a PendingRecords,
    pub buffers: &'a PayloadBuffers,
}

/// The stored payload of a [`DecodedDocument`].
///
/// Invariant: until it is loaded, no field of the document is removed or moved.
#[derive(Clone)]
pub struct DecodedPayload<'a> {
    pub layout: PayloadLayout<'a>,
    pub(crate) source: PayloadSource<'a>,
    /// The concatenated runs, once the document's `fields` include theirs.
    pub loaded_bytes: Option<&'a [u8]>,
}

impl std::fmt::Debug for DecodedPayload<'_> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.layout.fmt(formatter)
    }
}

impl DecodedPayload<'_> {
    /// Returns the range of `field` in `loaded_bytes`, if it still borrows its name and value from there.
    pub fn locate_field(&self, field: &Field) -> Option<Range<usize>> {
        let (bytes, value) = (self.loaded_bytes?, field.value.as_deref()?);
        let name_offset = (field.name.as_ptr().addr()).wrapping_sub(bytes.as_ptr().addr());
        if name_offset >= bytes.len() {
            return None;
        }
        let value_offset = name_offset + field.name.len() + count_varint_bytes(value.len() << 1);
        (value.as_ptr() == bytes.as_ptr().wrapping_add(value_offset))
            .then(|| name_offset - count_varint_bytes(field.name.len())..value_offset + value.len())
    }

    /// Concatenates the runs. A failure is recorded in the source's `buffers`.
    fn read_runs(&self) -> Vec<u8> {
        let slots = SmallVec::<[_; 2]>::from_iter(self.layout.slots);
        let mut bytes = Vec::with_capacity(self.layout.count_field_bytes());
        let mut slot_buffers = SmallVec::<[_; 2]>::from_elem(Vec::new(), slots.len());
        let mut remaining_counts = SmallVec::<[usize; 2]>::from_elem(0, slots.len());
        (self.layout.iterate_runs()).for_each(|run| remaining_counts[run.slot_index] += 1);
        for run in self.layout.iterate_runs() {
            let (slot, buffer) = (slots[run.slot_index], &mut slot_buffers[run.slot_index]);
            match (self.source.read_slot(slot, buffer)).and_then(|own| own.get(run.range.clone())) {
                Some(run_bytes) => bytes.extend_from_slice(run_bytes),
                None => {
                    bytes.resize(bytes.len() + run.range.len(), 0);
                    self.source.buffers.damage.get_or_init(|| {
                        format!(
                            "the payload in slot {} of table {} is unreadable or does not match its checksum",
                            slot.node_slot.0, slot.table_id.0
                        )
                    });
                }
            }
            remaining_counts[run.slot_index] -= 1;
            if remaining_counts[run.slot_index] == 0 {
                *buffer = Vec::new();
            }
        }
        bytes
    }
}

impl PayloadSource<'_> {
    /// `buffer` is empty, or holds this slot already.
    fn read_slot<'b>(&'b self, slot: VectorReference, buffer: &'b mut Vec<u8>) -> Option<&'b [u8]> {
        let table = find_table(self.tables, slot.table_id)?;
        if let Some(bytes) = self.pending.find_vector(table, slot.node_slot) {
            return Some(bytes);
        }
        if buffer.is_empty() {
            buffer.resize(table.vectors.get_vector_bytes(), 0);
            table.vectors.copy_vector(slot.node_slot, buffer).ok()?;
            // A rewrite would copy a flipped bit to every node.
            (table.vectors.compute_digest_delta(slot.node_slot, buffer) == 0).then_some(())?;
        }
        Some(buffer)
    }
}

impl<'a> DecodedDocument<'a> {
    /// Returns the payload if `fields` lacks its fields.
    #[inline]
    pub fn get_unloaded_payload(&self) -> Option<&DecodedPayload<'a>> {
        (self.payload.as_ref()).filter(|payload| payload.loaded_bytes.is_none())
    }

    /// Returns whether a field that has one of `names` may be missing from `fields`.
    #[inline]
    pub fn needs_payload<'n>(&self, mut names: impl Iterator<Item = &'n [u8]>) -> bool {
        self.get_unloaded_payload().is_some_and(|payload| {
            names.any(|name| self.find_field(name).is_none() && payload.layout.may_contain(name))
        })
    }

    /// Adds the fields of the payload to `fields`, which changes the indexes of the others.
    pub fn load_payload(&mut self) {
        let Some(payload) = (self.payload.as_mut()).filter(|own| own.loaded_bytes.is_none()) else {
            return;
        };
        let (layout, owner) = (payload.layout, payload.source.buffers);
        let bytes = &owner.buffers[owner.buffers.push(payload.read_runs())][..];
        let memory_bytes = bytes.len() + DECODED_FIELD_BYTES * layout.field_count;
        owner.memory_bytes.fetch_add(memory_bytes, Relaxed);
        payload.loaded_bytes = Some(bytes);
        let mut fields = SmallVec::with_capacity(self.fields.len() + layout.field_count);
        let mut resident_fields = self.take_fields().into_iter();
        let (mut payload_fields, mut remaining_bytes) = (Fields::new(bytes), bytes.len());
        for run in layout.iterate_runs() {
            fields.extend(resident_fields.by_ref().take(run.resident_count));
            remaining_bytes -= run.range.len();
            while payload_fields.count_remaining_bytes() > remaining_bytes
                && let Some(field) = payload_fields.next()
            {
                fields.push(Field::decode_field(field));
            }
        }
        fields.extend(resident_fields);
        self.fields = fields;
    }
}
