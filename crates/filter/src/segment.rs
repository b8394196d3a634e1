//! The field indexes of one aligned range of rows.
//!
//! Segments share nothing. That bounds the time of every single operation (a hash table resize, the
//! evaluation of a predicate), so a caller can release its lock between segments, and lets threads
//! build and update them in parallel.
//!
//! In a torn copy several documents can claim one row. Such a row is *contested*: it has only terms
//! of its current claimants, but may lack some. Every other row is exact.

use crate::numeric_index::{NumericIndex, parse_numeric};
use crate::term_batch::TermBatch;
use crate::term_index::TermIndex;
use crate::tokenizer::{split_tags, visit_words};
use roaring::RoaringBitmap;
use std::ops::RangeInclusive;
use vecgraft_model::{FieldDefinition, FieldKind};

/// Rows that share `row / SEGMENT_ROW_COUNT` are in one segment.
pub const SEGMENT_ROW_COUNT: u32 = 1 << 18;
/// A loop over documents prefetches this many ahead, which covers the latency of memory.
const PREFETCH_DISTANCE: usize = 8;
/// Fewer updates share too few terms to repay grouping them by term.
const MIN_BATCH_UPDATE_COUNT: usize = 1024;

#[inline]
pub fn get_segment_index(row: u32) -> usize {
    (row / SEGMENT_ROW_COUNT) as usize
}

pub fn get_segment_rows(segment_index: usize) -> RangeInclusive<u32> {
    let first_row = segment_index as u32 * SEGMENT_ROW_COUNT;
    first_row..=first_row + (SEGMENT_ROW_COUNT - 1)
}

/// One version of a document.
pub trait DocumentFields {
    /// Returns the value of the hash field `identifier`, which has the type TAG, NUMERIC or TEXT.
    fn get_value(&self, identifier: &[u8]) -> Option<&[u8]>;

    /// Returns whether the document has the hash field `identifier`, which has the type VECTOR.
    fn has_vector(&self, identifier: &[u8]) -> bool;

    fn get_expiry_unix_ms(&self) -> Option<u64> {
        None
    }

    /// Starts loading the document into the CPU cache.
    fn prefetch_fields(&self) {}
}

/// Stands for a document without an expiry time, in an index whose only field is a required vector.
pub struct VectorOnlyDocument;

impl DocumentFields for VectorOnlyDocument {
    fn get_value(&self, _identifier: &[u8]) -> Option<&[u8]> {
        None
    }

    fn has_vector(&self, _identifier: &[u8]) -> bool {
        true
    }
}

/// Replaces the document of a row. `None` means that the row is not a member.
#[derive(Clone, Copy)]
pub struct RowUpdate<Document> {
    pub row: u32,
    pub old_document: Option<Document>,
    pub new_document: Option<Document>,
}

/// How an update changes the postings of TAG and TEXT fields.
#[derive(Clone, Copy, Eq, PartialEq)]
pub enum TermUpdate {
    Immediate,
    /// Grouped by term. The removals from a row must precede its insertions.
    Batched,
    /// Left to the caller: see [`FilterIndex::edit_posting`](crate::FilterIndex::edit_posting).
    Deferred,
}

pub(crate) enum FieldIndex {
    /// A TAG or TEXT field, and the rows that have the field.
    Terms(TermIndex, RoaringBitmap),
    Numeric(NumericIndex),
    /// The rows that have a VECTOR field.
    Vector(RoaringBitmap),
    /// A VECTOR field that every member has.
    RequiredVector,
}

impl FieldIndex {
    #[inline]
    fn update_rows<'a, Document: DocumentFields + 'a>(
        &mut self,
        definition: &FieldDefinition,
        updates: impl Iterator<Item = RowUpdate<&'a Document>>,
        term_update: TermUpdate,
    ) {
        let identifier = &definition.identifier;
        let get_value = |document: Option<&'a Document>| document?.get_value(identifier);
        match self {
            Self::Terms(terms, present) => {
                let mut batch = (term_update == TermUpdate::Batched).then(TermBatch::default);
                for RowUpdate {
                    row,
                    old_document,
                    new_document,
                } in updates
                {
                    let (old_value, new_value) = (get_value(old_document), get_value(new_document));
                    if old_value == new_value {
                        continue;
                    }
                    if term_update == TermUpdate::Deferred {
                        _ = match new_value {
                            Some(_) => present.insert(row),
                            None => present.remove(row),
                        };
                        continue;
                    }
                    if let Some(value) = old_value {
                        present.remove(row);
                        visit_terms(&definition.kind, value, |term| {
                            terms.remove_posting(term, row)
                        });
                    }
                    if let Some(value) = new_value {
                        present.insert(row);
                        if let Some(batch) = &mut batch {
                            batch.begin_row(row);
                        }
                        visit_terms(&definition.kind, value, |term| match &mut batch {
                            Some(batch) => terms.push_term(batch, term),
                            None => terms.insert_postings(term, &[row]),
                        });
                    }
                }
                if let Some(batch) = batch {
                    terms.insert_batch(batch);
                }
            }
            Self::Numeric(numbers) => updates.for_each(|update| {
                let number = get_value(update.new_document).and_then(parse_numeric);
                numbers.set_value(update.row % SEGMENT_ROW_COUNT, number);
            }),
            Self::Vector(present) => updates.for_each(|update| {
                match update
                    .new_document
                    .is_some_and(|document| document.has_vector(identifier))
                {
                    true => present.insert(update.row),
                    false => present.remove(update.row),
                };
            }),
            Self::RequiredVector => {}
        }
    }
}

pub struct Segment {
    pub(crate) first_row: u32,
    pub(crate) members: RoaringBitmap,
    pub(crate) contested_rows: RoaringBitmap,
    /// Parallel to the schema's fields, and then a NUMERIC index of the expiry times.
    pub(crate) fields: Vec<FieldIndex>,
}

impl Segment {
    pub(crate) fn new(
        segment_index: usize,
        definitions: &[FieldDefinition],
        required_field_index: Option<usize>,
    ) -> Self {
        let create_index = |(field_index, definition): (_, &FieldDefinition)| match definition.kind
        {
            FieldKind::Tag { .. } | FieldKind::Text => {
                FieldIndex::Terms(TermIndex::default(), RoaringBitmap::new())
            }
            FieldKind::Numeric => FieldIndex::Numeric(NumericIndex::new()),
            FieldKind::Vector(_) if Some(field_index) == required_field_index => {
                FieldIndex::RequiredVector
            }
            FieldKind::Vector(_) => FieldIndex::Vector(RoaringBitmap::new()),
        };
        Self {
            first_row: segment_index as u32 * SEGMENT_ROW_COUNT,
            members: RoaringBitmap::new(),
            contested_rows: RoaringBitmap::new(),
            fields: (definitions.iter().enumerate().map(create_index))
                .chain([FieldIndex::Numeric(NumericIndex::new())])
                .collect(),
        }
    }

    /// Applies `updates` one field at a time. The removals from a row must precede its insertions.
    #[inline]
    pub(crate) fn update_rows<Document: DocumentFields>(
        &mut self,
        definitions: &[FieldDefinition],
        updates: &[RowUpdate<Document>],
        mut term_update: TermUpdate,
    ) {
        if term_update == TermUpdate::Batched && updates.len() < MIN_BATCH_UPDATE_COUNT {
            term_update = TermUpdate::Immediate;
        }
        for update in updates {
            if update.new_document.is_none() {
                self.members.remove(update.row);
            } else if !self.members.insert(update.row) && update.old_document.is_none() {
                self.contested_rows.insert(update.row);
            }
        }
        for (field, definition) in self.fields.iter_mut().zip(definitions) {
            let prefetched_updates = updates.iter().enumerate().map(|(index, update)| {
                if let Some(later) = updates.get(index + PREFETCH_DISTANCE) {
                    (later.old_document.iter().chain(&later.new_document))
                        .for_each(Document::prefetch_fields);
                }
                RowUpdate {
                    row: update.row,
                    old_document: update.old_document.as_ref(),
                    new_document: update.new_document.as_ref(),
                }
            });
            field.update_rows(definition, prefetched_updates, term_update);
        }
        let expiries = self.get_expiries_mut();
        for update in updates {
            let time = update.new_document.as_ref().and_then(get_expiry);
            expiries.set_value(update.row % SEGMENT_ROW_COUNT, time);
        }
    }

    #[inline]
    fn get_expiries_mut(&mut self) -> &mut NumericIndex {
        match self.fields.last_mut() {
            Some(FieldIndex::Numeric(expiries)) => expiries,
            _ => unreachable!("the last field index must hold the expiry times"),
        }
    }

    #[inline]
    pub(crate) fn get_terms(&self, field_index: usize) -> &TermIndex {
        match &self.fields[field_index] {
            FieldIndex::Terms(terms, _) => terms,
            _ => unreachable!("field_index {field_index} must name a TAG or TEXT field"),
        }
    }

    #[inline]
    pub(crate) fn get_numbers(&self, field_index: usize) -> &NumericIndex {
        match &self.fields[field_index] {
            FieldIndex::Numeric(numbers) => numbers,
            _ => unreachable!("field_index {field_index} must name a NUMERIC field"),
        }
    }

    pub(crate) fn get_memory_bytes(&self) -> usize {
        let bitmap_bytes = |bitmap: &RoaringBitmap| bitmap.serialized_size();
        let field_bytes = self.fields.iter().map(|field| match field {
            FieldIndex::Terms(terms, present) => terms.get_memory_bytes() + bitmap_bytes(present),
            FieldIndex::Numeric(numbers) => numbers.get_memory_bytes(),
            FieldIndex::Vector(present) => bitmap_bytes(present),
            FieldIndex::RequiredVector => 0,
        });
        size_of_val(&self.fields[..]) + bitmap_bytes(&self.members) + field_bytes.sum::<usize>()
    }
}

#[inline]
pub(crate) fn get_expiry(document: &impl DocumentFields) -> Option<f64> {
    document.get_expiry_unix_ms().map(convert_expiry)
}

/// Returns a stored expiry time as the value of a NUMERIC field. It is exact for the next 285,000
/// years, and so is a time that was given after the clock stepped back, which is negative.
#[inline]
pub(crate) fn convert_expiry(stored_time: u64) -> f64 {
    stored_time as i64 as f64
}

/// Sorts the offsets in one segment and removes repeats, in linear time.
pub(crate) fn sort_offsets(offsets: &mut Vec<u32>) {
    /// Up to this length a comparison sort costs less than a pass over a segment's bit set.
    const MAX_COMPARISON_SORT_LENGTH: usize = 256;
    if offsets.len() <= MAX_COMPARISON_SORT_LENGTH {
        offsets.sort_unstable();
        return offsets.dedup();
    }
    let mut words = vec![0_u64; SEGMENT_ROW_COUNT as usize / 64];
    for offset in offsets.drain(..) {
        words[offset as usize / 64] |= 1 << (offset % 64);
    }
    for (mut word, first_offset) in words.into_iter().zip((0..).step_by(64)) {
        while word != 0 {
            offsets.push(first_offset + word.trailing_zeros());
            word &= word - 1;
        }
    }
}

#[inline]
pub fn visit_terms(kind: &FieldKind, value: &[u8], mut visit: impl FnMut(&[u8])) {
    match *kind {
        FieldKind::Tag {
            separator,
            is_case_sensitive,
        } => {
            split_tags(value, separator, is_case_sensitive).for_each(|tag| visit(&tag));
        }
        _ => visit_words(value, visit),
    }
}
