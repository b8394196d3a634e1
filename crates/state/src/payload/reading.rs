//! Reads the payload of documents at a pinned position: from memory, from the disk or from a holder.
//!
//! Slots are read like vectors and without the publish lock, a bounded *window* at a time. A value that
//! the read does not need is skipped without reading its slots.

use super::{MAX_SLOT_BYTES, Run};
use crate::document::{Document, FieldValue, Fields, VectorReference};
use crate::keyspace::DocumentId;
use crate::pin::{ReadError, UndoReader};
use crate::reply_budget::{ReplyCharge, check_read_memory, reserve_read_bytes};
use crate::store::{State, Store};
use crate::varint::{push_string, push_varint};
use smallvec::SmallVec;
use std::ops::Range;
use vecgraft_model::CommandError;
use vecgraft_vectors::AlignedBuffer;

/// The size of one reply of a holder.
const WINDOW_BYTES: usize = 256 << 10;
/// The documents whose slots are read together.
const MAX_GROUP_LENGTH: usize = 128;

/// The fields of a payload that a read needs.
#[derive(Clone, Copy)]
pub enum PayloadSelection<'a> {
    AllFields,
    /// All fields, with empty values.
    AllNames,
    /// The names are sorted.
    Fields(&'a [&'a [u8]]),
}

impl PayloadSelection<'_> {
    /// Appends the start of a field if it is selected. Returns how many bytes of its value must follow.
    #[inline]
    fn begin_field(self, name: &[u8], value_bytes: usize, output: &mut Vec<u8>) -> usize {
        let byte_count = match self {
            Self::Fields(names) if names.binary_search(&name).is_err() => return 0,
            Self::AllNames => 0,
            _ => value_bytes,
        };
        push_string(output, name);
        push_varint(output, (byte_count as u64) << 1);
        byte_count
    }

    /// Returns whether the payload of `document` may have a selected field.
    #[inline]
    pub fn needs_payload(self, document: Document) -> bool {
        match self {
            Self::Fields(names) => names.iter().any(|name| document.may_have_in_payload(name)),
            Self::AllFields | Self::AllNames => document.get_payload().is_some(),
        }
    }
}

/// Copies of some slots.
#[derive(Default)]
struct Window {
    /// Sorted. Each slot has its range in `bytes`.
    slots: Vec<(VectorReference, Range<usize>)>,
    bytes: Vec<u8>,
    buffer: AlignedBuffer,
}

impl Window {
    fn find_slot(&self, slot: VectorReference) -> Option<Range<usize>> {
        let index = self.slots.binary_search_by_key(&slot, |entry| entry.0);
        Some(self.slots[index.ok()?].1.clone())
    }

    /// Replaces the content. The slots of one table take one request.
    fn read_slots(
        &mut self,
        undo: &mut UndoReader,
        store: &Store,
        slots: impl Iterator<Item = VectorReference>,
    ) -> Result<(), ReadError> {
        self.bytes.clear();
        self.slots.clear();
        self.slots.extend(slots.map(|slot| (slot, 0..0)));
        self.slots.sort_unstable_by_key(|entry| entry.0);
        self.slots.dedup_by_key(|entry| entry.0);
        for entries in (self.slots).chunk_by_mut(|left, right| left.0.table_id == right.0.table_id)
        {
            let table = store
                .state
                .read()
                .find_table(entries[0].0.table_id)
                .cloned();
            let table = table.ok_or(ReadError::PinLost)?;
            let (start, slot_bytes) = (self.bytes.len(), table.vectors.get_vector_bytes());
            self.bytes.resize(start + entries.len() * slot_bytes, 0);
            let node_slots =
                SmallVec::<[_; 16]>::from_iter(entries.iter().map(|own| own.0.node_slot));
            undo.visit_vectors(
                store,
                &table,
                &node_slots,
                &mut self.buffer,
                |index, bytes| {
                    let range = start + index * slot_bytes..start + (index + 1) * slot_bytes;
                    self.bytes[range.clone()].copy_from_slice(bytes);
                    entries[index].1 = range;
                },
            )?;
        }
        Ok(())
    }
}

/// Reads the concatenated runs of one payload.
struct RunReader<'a> {
    undo: &'a mut UndoReader,
    store: &'a Store,
    window: &'a mut Window,
    slots: &'a [VectorReference],
    /// The first is shortened as it is read.
    runs: &'a mut [Run],
}

fn describe_damage() -> ReadError {
    CommandError::Loading("the payload of a document does not match its layout".to_owned()).into()
}

impl RunReader<'_> {
    /// Moves on by up to `max_count` bytes of the current run, and returns their number.
    fn advance_run(&mut self, max_count: usize) -> Result<usize, ReadError> {
        let range = &mut self.runs.first_mut().ok_or_else(describe_damage)?.range;
        let byte_count = range.len().min(max_count);
        range.start += byte_count;
        if range.start == range.end {
            self.runs.split_off_first_mut();
        }
        Ok(byte_count)
    }

    fn skip_bytes(&mut self, mut byte_count: usize) -> Result<(), ReadError> {
        while byte_count > 0 {
            byte_count -= self.advance_run(byte_count)?;
        }
        Ok(())
    }

    /// Returns the rest of the current run, which has at least 1 byte.
    fn peek_run(&mut self) -> Result<&[u8], ReadError> {
        let run = self.runs.first().ok_or_else(describe_damage)?;
        let slot = self.slots[run.slot_index];
        if self.window.find_slot(slot).is_none() {
            let mut next_slots = SmallVec::<[_; WINDOW_BYTES / MAX_SLOT_BYTES]>::new();
            for next_slot in self.runs.iter().map(|run| self.slots[run.slot_index]) {
                if next_slots.len() == next_slots.inline_size() {
                    break;
                } else if !next_slots.contains(&next_slot) {
                    next_slots.push(next_slot);
                }
            }
            (self.window).read_slots(self.undo, self.store, next_slots.into_iter())?;
        }
        let slot_range = self.window.find_slot(slot).ok_or_else(describe_damage)?;
        (self.window.bytes[slot_range].get(run.range.clone()))
            .filter(|part| !part.is_empty())
            .ok_or_else(describe_damage)
    }

    fn copy_bytes(&mut self, mut byte_count: usize, output: &mut Vec<u8>) -> Result<(), ReadError> {
        while byte_count > 0 {
            let run_bytes = self.peek_run()?;
            output.extend_from_slice(&run_bytes[..byte_count.min(run_bytes.len())]);
            byte_count -= self.advance_run(byte_count)?;
        }
        Ok(())
    }

    fn read_varint(&mut self) -> Result<usize, ReadError> {
        let mut value = 0;
        for shift in (0..u32::BITS).step_by(7) {
            let byte = self.peek_run()?[0];
            self.advance_run(1)?;
            value |= usize::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(value);
            }
        }
        Err(describe_damage())
    }
}

impl UndoReader {
    /// Returns `document`, which this reader's position has, with the selected fields of its payload as
    /// resident ones. `charge_copy` gets the size of the result as it grows. Call it without the lock.
    pub fn expand_document(
        &mut self,
        store: &Store,
        document: Document,
        selection: PayloadSelection,
        charge_copy: impl FnMut(usize) -> Result<(), CommandError>,
    ) -> Result<Vec<u8>, ReadError> {
        let window = &mut Window::default();
        self.expand_with_window(store, document, selection, window, charge_copy)
    }

    fn expand_with_window(
        &mut self,
        store: &Store,
        document: Document,
        selection: PayloadSelection,
        window: &mut Window,
        mut charge_copy: impl FnMut(usize) -> Result<(), CommandError>,
    ) -> Result<Vec<u8>, ReadError> {
        let layout = document
            .get_payload()
            .expect("the document needs its payload");
        let mut reader = RunReader {
            undo: self,
            store,
            window,
            slots: &SmallVec::<[_; 2]>::from_iter(layout.slots),
            runs: &mut SmallVec::<[_; 4]>::from_iter(layout.iterate_runs()),
        };
        let expected_bytes = document.get_bytes().len()
            + layout.count_field_bytes()
                * usize::from(matches!(selection, PayloadSelection::AllFields));
        charge_copy(expected_bytes)?;
        let (mut output, mut name) = (Vec::with_capacity(expected_bytes), Vec::new());
        // `charge_copy` leaves out what the read holds already. A block takes memory only once it is written.
        check_read_memory()?;
        let (header, _) =
            Document::split_header(document.get_bytes()).ok_or_else(describe_damage)?;
        output.extend_from_slice(header);
        let mut resident_fields: Fields = document.get_fields();
        while let Some(run) = reader.runs.first_mut() {
            let resident_count = std::mem::take(&mut run.resident_count);
            output.extend_from_slice(resident_fields.take_encoded(resident_count));
            let run_bytes = reader.peek_run()?;
            let (mut fields, mut parsed_bytes) = (Fields::new(run_bytes), 0);
            while let Some((name, FieldValue::Inline(value))) = fields.next() {
                parsed_bytes = run_bytes.len() - fields.count_remaining_bytes();
                let byte_count = selection.begin_field(name, value.len(), &mut output);
                output.extend_from_slice(&value[..byte_count]);
            }
            if parsed_bytes > 0 {
                charge_copy(output.len())?;
                reader.skip_bytes(parsed_bytes)?;
                continue;
            }
            // The next field continues in later runs.
            let name_bytes = reader.read_varint()?;
            charge_copy(output.len() + name_bytes)?;
            name.clear();
            reader.copy_bytes(name_bytes, &mut name)?;
            let value_bytes = reader.read_varint()? >> 1;
            let byte_count = selection.begin_field(&name, value_bytes, &mut output);
            charge_copy(output.len() + byte_count)?;
            output.reserve(byte_count);
            check_read_memory()?;
            reader.copy_bytes(byte_count, &mut output)?;
            reader.skip_bytes(value_bytes - byte_count)?;
        }
        output.extend_from_slice(resident_fields.take_encoded(usize::MAX));
        Ok(output)
    }

    /// Like [`Self::visit_documents`], but each document also has the selected fields of its payload.
    pub fn visit_whole_documents<Item>(
        &mut self,
        store: &Store,
        items: &[Item],
        get_id: impl Fn(&Item) -> DocumentId,
        selection: PayloadSelection,
        mut visit: impl FnMut(usize, Option<Document>, &State) -> Result<(), ReadError>,
    ) -> Result<(), ReadError> {
        if matches!(selection, PayloadSelection::Fields([])) {
            return self.visit_documents(store, items, get_id, visit);
        }
        let (mut window, mut start) = (Window::default(), 0);
        while start < items.len() {
            // Documents are visited at once until one needs its payload. From there they are collected.
            let group = &items[start..items.len().min(start + MAX_GROUP_LENGTH)];
            let (mut copies, mut byte_count) = (Vec::<Option<Vec<u8>>>::new(), 0);
            self.visit_documents(store, group, &get_id, |_, document, state| {
                let incomplete = document.filter(|own| selection.needs_payload(*own));
                if copies.is_empty() && incomplete.is_none() {
                    start += 1;
                    return visit(start - 1, document, state);
                }
                if byte_count < WINDOW_BYTES {
                    byte_count += incomplete.map_or(0, Document::count_whole_bytes);
                    reserve_read_bytes(incomplete.map_or(0, |own| own.get_bytes().len()))?;
                    copies.push(incomplete.map(|own| own.get_bytes().to_vec()));
                }
                Ok(())
            })?;
            let layouts = (copies.iter().flatten())
                .filter_map(|bytes| Document::from_valid_bytes(bytes).get_payload())
                .filter(|layout| layout.count_field_bytes() <= WINDOW_BYTES);
            window.read_slots(self, store, layouts.flat_map(|layout| layout.slots))?;
            let mut charge = ReplyCharge::default();
            for bytes in copies.iter_mut().flatten() {
                let document = Document::from_valid_bytes(bytes);
                let charge_copy = |byte_count| charge.grow_to(byte_count);
                *bytes =
                    self.expand_with_window(store, document, selection, &mut window, charge_copy)?;
            }
            let group = &items[start..start + copies.len()];
            self.visit_documents(store, group, &get_id, |index, document, state| {
                let expanded = copies[index].as_deref().map(Document::from_valid_bytes);
                visit(start + index, expanded.or(document), state)
            })?;
            start += copies.len();
        }
        Ok(())
    }
}
