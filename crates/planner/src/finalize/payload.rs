//! Decides which fields of a written document are payload, and which bytes go to new slots.
//!
//! A field that a command replaces is cut out of its run and becomes resident, so a small write logs
//! no slot. It returns to the payload once it is large, or once the small fields together are.

use smallvec::SmallVec;
use std::ops::Range;
use vecgraft_model::TableId;
use vecgraft_state::catalog::Catalog;
use vecgraft_state::decoded_document::{DecodedDocument, Field};
use vecgraft_state::document::VectorReference;
use vecgraft_state::payload::{
    DecodedPayload, MAX_SLOT_BYTES, MIN_SLOT_BYTES, PayloadLayout, Run, choose_slot_bytes,
    compute_name_bits,
};
use vecgraft_state::varint::{count_varint_bytes, push_string, push_varint};

/// A payload is rewritten once its slots exceed those of a new copy by this fraction and one slot.
const UNUSED_BYTES_DIVISOR: usize = 8;
/// It is also rewritten beyond this many runs, plus one for each resident field and for each
/// `BYTES_PER_RUN`. A write that adds a run logs all of them.
const BASE_RUN_COUNT: usize = 16;
const BYTES_PER_RUN: usize = 2048;

/// The next part of a document, in the order of its fields.
enum Part<'d> {
    Resident,
    /// A field that moves to the payload.
    Moved {
        name: &'d [u8],
        value: &'d [u8],
    },
    /// A range of the concatenated old runs.
    Stored(Range<usize>),
}

enum PayloadSlot {
    Kept(VectorReference),
    /// Its content, without padding.
    New(Vec<u8>),
}

/// A payload whose new slots have no references yet.
#[derive(Default)]
struct PayloadDraft {
    runs: SmallVec<[Run; 2]>,
    slots: SmallVec<[PayloadSlot; 1]>,
    /// The resident fields since the last run.
    resident_count: usize,
    /// The index of the new slot that is being filled.
    open_index: Option<usize>,
}

/// Leaves only the resident fields in `document`, and returns its layout unless that is absent or
/// unchanged. `insert_slot` stores the content of a new slot.
pub(super) fn pack_payload(
    document: &mut DecodedDocument,
    catalog: &Catalog,
    mut insert_slot: impl FnMut(Vec<u8>) -> VectorReference,
) -> Option<Vec<u8>> {
    let is_loaded = document.payload.is_some() && document.get_unloaded_payload().is_none();
    // The lengths of a small field take 2 bytes.
    if !is_loaded && document.get_sizes().inline_bytes + 2 * document.fields.len() < MIN_SLOT_BYTES
    {
        return None;
    }
    let mut parts = classify_fields(document, catalog);
    let is_resident = |part: &Part| matches!(part, Part::Resident);
    let mut field_count = parts.iter().filter(|part| !is_resident(part)).count();
    if field_count == 0 {
        drop(parts);
        document.payload.take_if(|_| is_loaded);
        return None;
    }
    let resident_flags = SmallVec::<[bool; 16]>::from_iter(parts.iter().map(is_resident));
    let mut name_filter = (document.fields.iter().zip(&resident_flags))
        .filter(|(_, is_resident)| !**is_resident)
        .fold(0, |bits, (field, _)| bits | compute_name_bits(field.name));
    if let Some(payload) = document.get_unloaded_payload() {
        name_filter |= payload.layout.name_filter;
        field_count += payload.layout.field_count;
        parts = insert_runs(parts, payload.layout);
    }
    let old = document.payload.as_ref();
    // The bytes of a slot can move only if they are loaded.
    let keeps_table = |table_id| !is_loaded || catalog.payload_table_ids.contains(&table_id);
    let mut draft = PayloadDraft::from_parts(&parts, old, keeps_table);
    if is_loaded && draft.is_fragmented(catalog, document.fields.len() - field_count) {
        draft = PayloadDraft::from_parts(&parts, old, |_| false);
    }
    drop(parts);
    let slots = SmallVec::<[_; 2]>::from_iter(draft.slots.into_iter().map(|slot| match slot {
        PayloadSlot::Kept(reference) => reference,
        PayloadSlot::New(bytes) => insert_slot(bytes),
    }));
    let (mut fields, mut flags) = (document.take_fields(), resident_flags.into_iter());
    fields.retain(|_| flags.next() == Some(true));
    (document.fields, document.payload) = (fields, None);
    Some(PayloadLayout::encode_layout(
        field_count,
        name_filter,
        &draft.runs,
        &slots,
    ))
}

fn count_encoded_bytes(name: &[u8], value: &[u8]) -> usize {
    count_varint_bytes(name.len()) + name.len() + count_varint_bytes(value.len() << 1) + value.len()
}

/// Returns one part for each field.
fn classify_fields<'d>(
    document: &'d DecodedDocument,
    catalog: &Catalog,
) -> SmallVec<[Part<'d>; 8]> {
    let indexes = SmallVec::<[_; 4]>::from_iter(catalog.list_matching_indexes(document.key));
    let is_indexed = |name: &[u8]| {
        (indexes.iter().flat_map(|index| &index.definition.fields))
            .any(|definition| definition.identifier == name)
    };
    let (mut large_bytes, mut small_bytes, mut stored_bytes) = (0, 0, 0);
    let classify_field = |field: &'d Field| {
        let name = field.name;
        let Some(value) =
            (field.value.as_deref()).filter(|_| field.references.is_empty() && !is_indexed(name))
        else {
            return Part::Resident;
        };
        if let Some(range) = (document.payload.as_ref()).and_then(|own| own.locate_field(field)) {
            stored_bytes += range.len();
            return Part::Stored(range);
        }
        match count_encoded_bytes(name, value) {
            byte_count if byte_count < MIN_SLOT_BYTES => small_bytes += byte_count,
            byte_count => large_bytes += byte_count,
        }
        Part::Moved { name, value }
    };
    let mut parts = SmallVec::from_iter(document.fields.iter().map(classify_field));
    if small_bytes < MIN_SLOT_BYTES {
        let needs_slot = large_bytes + small_bytes + stored_bytes >= MIN_SLOT_BYTES;
        for part in &mut parts {
            let stays_resident = match *part {
                Part::Moved { name, value } => count_encoded_bytes(name, value) < MIN_SLOT_BYTES,
                _ => !needs_slot,
            };
            if stays_resident {
                *part = Part::Resident;
            }
        }
    }
    parts
}

/// Adds the runs of `layout` to the parts of the fields that it counts as resident.
fn insert_runs<'d>(
    parts: SmallVec<[Part<'d>; 8]>,
    layout: PayloadLayout,
) -> SmallVec<[Part<'d>; 8]> {
    let (mut all_parts, mut parts, mut offset) = (SmallVec::new(), parts.into_iter(), 0);
    for run in layout.iterate_runs() {
        all_parts.extend(parts.by_ref().take(run.resident_count));
        all_parts.push(Part::Stored(offset..offset + run.range.len()));
        offset += run.range.len();
    }
    all_parts.extend(parts);
    all_parts
}

impl PayloadDraft {
    /// Stored bytes move to new slots unless `keeps_table` accepts their table.
    fn from_parts(
        parts: &[Part],
        old: Option<&DecodedPayload>,
        keeps_table: impl Fn(TableId) -> bool,
    ) -> Self {
        // Each old run with its end among the concatenated runs, and each old slot with its new index.
        let (mut old_runs, mut end) = (SmallVec::<[_; 4]>::new(), 0);
        for run in old.into_iter().flat_map(|old| old.layout.iterate_runs()) {
            end += run.range.len();
            old_runs.push((end, run));
        }
        let old_slots = old.into_iter().flat_map(|old| old.layout.slots);
        let mut old_slots = SmallVec::<[_; 2]>::from_iter(old_slots.map(|slot| (slot, None)));
        let (mut draft, mut header) = (Self::default(), Vec::new());
        for part in parts {
            let mut range = match part {
                Part::Resident => {
                    draft.resident_count += 1;
                    continue;
                }
                Part::Moved { name, value } => {
                    header.clear();
                    push_string(&mut header, name);
                    push_varint(&mut header, (value.len() as u64) << 1);
                    draft.push_bytes(&header, value.len());
                    draft.push_bytes(value, 0);
                    continue;
                }
                Part::Stored(range) => range.clone(),
            };
            while !range.is_empty() {
                let (end, run) = &old_runs[old_runs.partition_point(|own| own.0 <= range.start)];
                let length = range.end.min(*end) - range.start;
                let (slot, new_index) = &mut old_slots[run.slot_index];
                if keeps_table(slot.table_id) {
                    let slot_index = *new_index.get_or_insert_with(|| {
                        draft.slots.push(PayloadSlot::Kept(*slot));
                        draft.slots.len() - 1
                    });
                    let offset = run.range.end - (end - range.start);
                    draft.push_run(slot_index, offset..offset + length);
                } else {
                    let bytes = old.and_then(|old| old.loaded_bytes);
                    let bytes = bytes.expect("only a loaded payload is rewritten");
                    draft.push_bytes(&bytes[range.start..][..length], 0);
                }
                range.start += length;
            }
        }
        draft
    }

    fn push_run(&mut self, slot_index: usize, range: Range<usize>) {
        let resident_count = std::mem::take(&mut self.resident_count);
        match self.runs.last_mut() {
            Some(last)
                if (resident_count, last.slot_index, last.range.end)
                    == (0, slot_index, range.start) =>
            {
                last.range.end = range.end
            }
            _ => self.runs.push(Run {
                resident_count,
                slot_index,
                range,
            }),
        }
    }

    /// Appends `bytes` to the new slots. A slot that it adds has capacity for `following_count` more.
    fn push_bytes(&mut self, mut bytes: &[u8], following_count: usize) {
        while !bytes.is_empty() {
            let slot_index = *self.open_index.get_or_insert_with(|| {
                let capacity = choose_slot_bytes(bytes.len() + following_count);
                self.slots
                    .push(PayloadSlot::New(Vec::with_capacity(capacity)));
                self.slots.len() - 1
            });
            let PayloadSlot::New(content) = &mut self.slots[slot_index] else {
                unreachable!("open_index names a new slot");
            };
            let range = content.len()..MAX_SLOT_BYTES.min(content.len() + bytes.len());
            content.extend_from_slice(&bytes[..range.len()]);
            bytes = &bytes[range.len()..];
            self.open_index.take_if(|_| range.end == MAX_SLOT_BYTES);
            self.push_run(slot_index, range);
        }
    }

    fn is_fragmented(&self, catalog: &Catalog, resident_count: usize) -> bool {
        let get_slot_bytes = |slot: &PayloadSlot| match slot {
            PayloadSlot::Kept(reference) => (catalog.find_table(reference.table_id))
                .map_or(0, |table| table.options.format.get_byte_count()),
            PayloadSlot::New(bytes) => choose_slot_bytes(bytes.len()),
        };
        let slot_bytes: usize = self.slots.iter().map(get_slot_bytes).sum();
        let used_bytes: usize = self.runs.iter().map(|run| run.range.len()).sum();
        let last_bytes = used_bytes % MAX_SLOT_BYTES;
        let min_bytes = used_bytes - last_bytes + choose_slot_bytes(last_bytes);
        slot_bytes > min_bytes + min_bytes / UNUSED_BYTES_DIVISOR + MIN_SLOT_BYTES
            || self.runs.len() > BASE_RUN_COUNT + resident_count + used_bytes / BYTES_PER_RUN
    }
}
