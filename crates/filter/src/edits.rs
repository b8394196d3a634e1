//! Row updates, reduced to the edits of each field index.
//!
//! Preparing the edits parses and tokenizes, and only reads the index. Applying them can stop after
//! any edit, and the lists of different fields and segments are independent, so a caller can bound
//! each hold of its lock and use several threads within it.

use crate::numeric_index::parse_numeric;
use crate::segment::*;
use crate::term_batch::TermBatch;
use crate::term_index::hash_term;
use roaring::RoaringBitmap;
use std::ops::Range;
use std::time::Instant;
use vecgraft_model::{FieldDefinition, FieldKind};

/// Values of fewer bytes share too few terms to repay grouping them by term.
const MIN_BATCH_BYTES: usize = 16 << 10;
/// Rows of one edit, which keeps it under about 50 µs. A removal moves half of a posting list.
const MAX_INSERTED_ROW_COUNT: usize = 1024;
const MAX_REMOVED_ROW_COUNT: usize = 64;
/// The cache misses of this many rows are overlapped, and the clock is read once for them.
const GROUP_ROW_COUNT: usize = 32;
/// Dependent cache misses on the way to a posting: its entry, its containers, its value.
pub const PREFETCH_DEPTH: usize = 3;
/// A loop over documents prefetches this many ahead, which covers the latency of memory.
const PREFETCH_DISTANCE: usize = 8;

/// The part of a segment that one [`EditList`] changes.
#[derive(Clone, Copy, Eq, PartialEq)]
pub enum EditTarget {
    Members,
    /// A field index, or `EXPIRY_FIELD_INDEX`.
    Field(usize),
}

impl EditTarget {
    pub fn list_targets(definitions: &[FieldDefinition]) -> impl Iterator<Item = Self> + use<> {
        let field_indexes = (0..definitions.len()).chain([EXPIRY_FIELD_INDEX]);
        [Self::Members]
            .into_iter()
            .chain(field_indexes.map(Self::Field))
    }
}

enum Edit {
    /// Of the members, or of the rows that have a TAG, TEXT or VECTOR field.
    SetPresence {
        row: u32,
        is_present: bool,
    },
    /// Adds a member that should not be one yet.
    ClaimRow {
        row: u32,
    },
    SetNumber {
        row: u32,
        number: Option<f64>,
    },
    /// The ranges are in `term_bytes` and `rows`.
    ChangePostings {
        is_insertion: bool,
        hash: u64,
        term: Range<usize>,
        rows: Range<usize>,
    },
}

impl Edit {
    #[inline]
    fn count_rows(&self) -> usize {
        match self {
            Self::ChangePostings { rows, .. } => rows.len(),
            _ => 1,
        }
    }
}

/// The edits of one target in one segment, and how many of them are applied.
pub struct EditList {
    pub(crate) segment_index: usize,
    pub(crate) target: EditTarget,
    edits: Vec<Edit>,
    term_bytes: Vec<u8>,
    rows: Vec<u32>,
    applied_count: usize,
    /// The applied edits that `take_changed_members` has returned.
    reported_count: usize,
    pending_row_count: usize,
    /// Moved here from the segment while edits are applied. The members are a `Vector`.
    pub(crate) lent_field: FieldIndex,
    pub(crate) contested_rows: RoaringBitmap,
}

impl EditList {
    /// `updates` are not empty, and lie in `segment`, which may not exist yet. They are sorted by
    /// row, and the removals from a row precede its insertions. Returns `None` if they need no edit.
    pub(crate) fn prepare_edits<Document: DocumentFields>(
        definitions: &[FieldDefinition],
        segment: Option<&Segment>,
        target: EditTarget,
        updates: &[RowUpdate<Document>],
    ) -> Option<Self> {
        let mut list = Self {
            segment_index: get_segment_index(updates[0].row),
            target,
            edits: Vec::new(),
            term_bytes: Vec::new(),
            rows: Vec::new(),
            applied_count: 0,
            reported_count: 0,
            pending_row_count: 0,
            lent_field: FieldIndex::RequiredVector,
            contested_rows: RoaringBitmap::new(),
        };
        match target {
            EditTarget::Members => list.push_members(updates),
            EditTarget::Field(EXPIRY_FIELD_INDEX) => list.push_numbers(updates, get_expiry),
            EditTarget::Field(field_index) => {
                let field = segment.map(|segment| segment.get_field(field_index));
                list.push_field(&definitions[field_index], field, updates);
            }
        }
        list.pending_row_count = list.edits.iter().map(Edit::count_rows).sum();
        (list.pending_row_count > 0).then_some(list)
    }

    fn push_members<Document>(&mut self, updates: &[RowUpdate<Document>]) {
        self.edits.extend(updates.iter().map(|update| {
            let (row, is_present) = (update.row, update.new_document.is_some());
            match is_present && update.old_document.is_none() {
                true => Edit::ClaimRow { row },
                false => Edit::SetPresence { row, is_present },
            }
        }));
    }

    fn push_field<Document: DocumentFields>(
        &mut self,
        definition: &FieldDefinition,
        field: Option<&FieldIndex>,
        updates: &[RowUpdate<Document>],
    ) {
        let identifier = &definition.identifier;
        match (&definition.kind, field) {
            (_, Some(FieldIndex::RequiredVector)) => {}
            (FieldKind::Vector(_), _) => self.edits.extend(updates.iter().map(|update| {
                let document = update.new_document.as_ref();
                Edit::SetPresence {
                    row: update.row,
                    is_present: document.is_some_and(|document| document.has_vector(identifier)),
                }
            })),
            (FieldKind::Numeric, _) => self.push_numbers(updates, |document| {
                parse_numeric(document.get_value(identifier)?)
            }),
            (_, Some(FieldIndex::Terms(_, present))) => {
                self.push_terms(definition, updates, |row| present.contains(row));
            }
            _ => self.push_terms(definition, updates, |_| false),
        }
    }

    fn push_numbers<Document: DocumentFields>(
        &mut self,
        updates: &[RowUpdate<Document>],
        get_number: impl Fn(&Document) -> Option<f64>,
    ) {
        for update in prefetch_updates(updates) {
            let number = update.new_document.as_ref().and_then(&get_number);
            if number.is_some() || (update.old_document.as_ref().and_then(&get_number)).is_some() {
                let row = update.row;
                self.edits.push(Edit::SetNumber { row, number });
            }
        }
    }

    fn push_terms<Document: DocumentFields>(
        &mut self,
        definition: &FieldDefinition,
        updates: &[RowUpdate<Document>],
        is_indexed: impl Fn(u32) -> bool,
    ) {
        let (mut old_values, mut new_values) = (Vec::new(), Vec::new());
        for update in prefetch_updates(updates) {
            let [old_value, new_value] = [&update.old_document, &update.new_document]
                .map(|document| document.as_ref()?.get_value(&definition.identifier));
            // An added field lacks the rows that have not been written since.
            if old_value != new_value || (new_value.is_some() && !is_indexed(update.row)) {
                let (row, is_present) = (update.row, new_value.is_some());
                self.edits.push(Edit::SetPresence { row, is_present });
                old_values.extend(old_value.map(|value| (row, value)));
                new_values.extend(new_value.map(|value| (row, value)));
            }
        }
        self.push_values(definition, &old_values, false);
        self.push_values(definition, &new_values, true);
    }

    fn push_values(
        &mut self,
        definition: &FieldDefinition,
        values: &[(u32, &[u8])],
        is_insertion: bool,
    ) {
        let mut push_postings =
            |term: &[u8], rows: &[u32]| self.push_postings(term, rows, is_insertion);
        if values.iter().map(|(_, value)| value.len()).sum::<usize>() < MIN_BATCH_BYTES {
            for &(row, value) in values {
                visit_terms(definition, value, |term| push_postings(term, &[row]));
            }
            return;
        }
        let mut batch = TermBatch::default();
        for &(row, value) in values {
            batch.begin_row(row);
            visit_terms(definition, value, |term| batch.push_term(term));
            if batch.is_full() {
                std::mem::take(&mut batch).visit_terms(&mut push_postings);
            }
        }
        batch.visit_terms(push_postings);
    }

    #[inline]
    fn push_postings(&mut self, term: &[u8], rows: &[u32], is_insertion: bool) {
        let (hash, term_start) = (hash_term(term), self.term_bytes.len());
        self.term_bytes.extend_from_slice(term);
        for rows in rows.chunks(match is_insertion {
            true => MAX_INSERTED_ROW_COUNT,
            false => MAX_REMOVED_ROW_COUNT,
        }) {
            self.edits.push(Edit::ChangePostings {
                is_insertion,
                hash,
                term: term_start..self.term_bytes.len(),
                rows: self.rows.len()..self.rows.len() + rows.len(),
            });
            self.rows.extend_from_slice(rows);
        }
    }

    /// Returns the work that is left: one for each posting, value and member.
    pub fn get_pending_row_count(&self) -> usize {
        self.pending_row_count
    }

    /// Lists the rows of the edits that were applied since the last call. The list of the members has
    /// an edit for every update, whichever fields it changes.
    pub(crate) fn take_changed_members(&mut self) -> impl Iterator<Item = u32> + Clone {
        let start = std::mem::replace(&mut self.reported_count, self.applied_count);
        self.edits[start..self.applied_count]
            .iter()
            .filter_map(|edit| match edit {
                Edit::SetPresence { row, .. } | Edit::ClaimRow { row } => Some(*row),
                _ => None,
            })
    }

    /// Returns the next edits that together have at least `row_count` rows, or all.
    fn find_next_edits(&self, row_count: usize) -> Range<usize> {
        let (mut end, mut covered_count) = (self.applied_count, 0);
        while covered_count < row_count && end < self.edits.len() {
            covered_count += self.edits[end].count_rows();
            end += 1;
        }
        self.applied_count..end
    }

    /// Loads what the next `row_count` rows will touch in `field` into the CPU cache. Call it for
    /// each `depth` below `PREFETCH_DEPTH` in turn, so that the misses of one depth overlap.
    pub(crate) fn prefetch_edits(&self, field: &FieldIndex, row_count: usize, depth: usize) {
        for edit in &self.edits[self.find_next_edits(row_count)] {
            match (edit, field) {
                (Edit::ChangePostings { hash, rows, .. }, FieldIndex::Terms(terms, _)) => {
                    terms.prefetch_posting(*hash, self.rows[rows.start], depth);
                }
                (&Edit::SetNumber { row, number }, FieldIndex::Numeric(numbers)) => {
                    numbers.prefetch_value(row % SEGMENT_ROW_COUNT, number, depth);
                }
                _ => {}
            }
        }
    }

    /// Applies about `row_count` rows, and stops early after `deadline`. Call it between
    /// `FilterIndex::lend_field` and `FilterIndex::restore_field`.
    pub fn apply_edits(&mut self, row_count: usize, deadline: Option<Instant>, is_cached: bool) {
        let final_count = self.pending_row_count.saturating_sub(row_count);
        while self.pending_row_count > final_count {
            for depth in (0..PREFETCH_DEPTH).filter(|_| !is_cached) {
                self.prefetch_edits(&self.lent_field, GROUP_ROW_COUNT, depth);
            }
            let group = self.find_next_edits(GROUP_ROW_COUNT);
            self.applied_count = group.end;
            group.for_each(|edit_index| self.apply_edit(edit_index));
            if self.pending_row_count > 0 && deadline.is_some_and(|time| Instant::now() >= time) {
                return;
            }
        }
    }

    #[inline]
    fn apply_edit(&mut self, edit_index: usize) {
        let edit = &self.edits[edit_index];
        self.pending_row_count -= edit.count_rows();
        match (edit, &mut self.lent_field) {
            (
                &Edit::SetPresence { row, is_present },
                FieldIndex::Terms(_, present) | FieldIndex::Vector(present),
            ) => match is_present {
                true => _ = present.insert(row),
                false => _ = present.remove(row),
            },
            (Edit::SetPresence { .. }, FieldIndex::RequiredVector) => {}
            (&Edit::ClaimRow { row }, FieldIndex::Vector(members)) => {
                if !members.insert(row) {
                    self.contested_rows.insert(row);
                }
            }
            (&Edit::SetNumber { row, number }, FieldIndex::Numeric(numbers)) => {
                numbers.set_value(row % SEGMENT_ROW_COUNT, number);
            }
            (
                Edit::ChangePostings {
                    is_insertion,
                    hash,
                    term,
                    rows,
                },
                FieldIndex::Terms(terms, _),
            ) => {
                let (term, rows) = (&self.term_bytes[term.clone()], &self.rows[rows.clone()]);
                match is_insertion {
                    true => terms.insert_postings(term, *hash, rows),
                    false => terms.remove_postings(term, *hash, rows),
                }
            }
            _ => unreachable!("an edit must match the kind of the lent field"),
        }
    }
}

#[inline]
fn prefetch_updates<Document: DocumentFields>(
    updates: &[RowUpdate<Document>],
) -> impl Iterator<Item = &RowUpdate<Document>> {
    updates.iter().enumerate().map(|(index, update)| {
        if let Some(later) = updates.get(index + PREFETCH_DISTANCE) {
            (later.old_document.iter().chain(&later.new_document))
                .for_each(Document::prefetch_fields);
        }
        update
    })
}
