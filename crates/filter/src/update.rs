//! Updates filter indexes while searches read them.
//!
//! A task changes one field of one segment. It compares, parses and splits the values without a lock,
//! and takes the field's lock for a bounded number of edits, and not at all if no value changes.

use crate::added_fields::get_indexed_value;
use crate::analyzer::StopWords;
use crate::field_types::parse_field_number;
use crate::growth::wait_for_large_value;
use crate::index::FilterIndex;
use crate::numeric_index::NumericIndex;
use crate::segment::*;
use crate::segment_rows::{SEGMENT_ROW_COUNT, get_segment_index};
use crate::sort_bounds::{KeyEncoder, SortPrefix};
use crate::term_index::{PostingEdit, TermIndex};
use crate::word_order::WordHashes;
use rayon::prelude::*;
use std::cmp::Reverse;
use std::sync::atomic::Ordering::Relaxed;
use vecgraft_model::{FieldDefinition, FieldKind};

/// Bounds the memory of the list of tasks, which would have one for each field of each filter index.
const MAX_TASK_COUNT: usize = 4096;

/// Bounds the holds of a lock by a writer. Tests shorten them, and read between them.
pub trait HoldPolicy: Sync {
    /// Returns the most postings, values or documents that one thread changes in one hold.
    fn get_max_edit_count(&self) -> usize {
        1024
    }

    /// Is called after each hold.
    fn finish_hold(&self) {}
}

pub struct DefaultHoldPolicy;

impl HoldPolicy for DefaultHoldPolicy {}

/// Replaces the document of a row. `None` means that the row is not a member.
#[derive(Clone, Copy)]
pub struct RowUpdate<Document> {
    pub row: u32,
    pub old_document: Option<Document>,
    pub new_document: Option<Document>,
}

/// Applies each list of updates to its filter index, whose rows must be reserved. A list ascends by
/// row, and the removals from a row precede its insertions. Until the call returns, results about
/// those rows are wrong. With `is_parallel` it uses the current rayon pool.
pub fn update_filters<'a, Document: DocumentFields + Sync + 'a>(
    lists: impl IntoIterator<Item = (&'a FilterIndex, &'a [RowUpdate<Document>])>,
    is_parallel: bool,
    policy: &'a dyn HoldPolicy,
) {
    let mut tasks = Vec::new();
    for (index, updates) in lists {
        let is_same_segment = |left: &RowUpdate<_>, right: &RowUpdate<_>| {
            get_segment_index(left.row) == get_segment_index(right.row)
        };
        for updates in updates.chunk_by(is_same_segment) {
            let segment = &*index.segments[get_segment_index(updates[0].row)];
            tasks.extend((0..segment.fields.len()).map(|field_index| FieldTask {
                index,
                segment,
                field_index,
                updates,
                policy,
            }));
            if tasks.len() >= MAX_TASK_COUNT {
                run_tasks(&mut tasks, is_parallel);
            }
        }
    }
    run_tasks(&mut tasks, is_parallel);
}

/// Empties `tasks`.
fn run_tasks<Document: DocumentFields + Sync>(
    tasks: &mut Vec<FieldTask<Document>>,
    is_parallel: bool,
) {
    // A waiting writer blocks new readers, so a field that is being read comes last.
    let run_if_free = |task: &FieldTask<_>| {
        let is_free = !task.segment.fields[task.field_index].is_locked();
        is_free.then(|| task.update_field()).is_some()
    };
    if is_parallel {
        tasks.sort_by_key(|task| Reverse(task.updates.len()));
        (tasks.par_iter().with_max_len(1)).for_each(FieldTask::update_field);
    } else {
        tasks.retain(|task| !run_if_free(task));
        tasks.iter().for_each(FieldTask::update_field);
    }
    tasks.clear();
}

/// Inserts or removes what a TAG or TEXT field stores of one value beside its postings.
struct ValueEdit {
    row: u32,
    is_insert: bool,
    prefix: SortPrefix,
    hashes: WordHashes,
}

struct FieldTask<'a, Document> {
    index: &'a FilterIndex,
    segment: &'a Segment,
    field_index: usize,
    updates: &'a [RowUpdate<Document>],
    policy: &'a dyn HoldPolicy,
}

impl<'a, Document: DocumentFields> FieldTask<'a, Document> {
    fn update_field(&self) {
        let definitions = &self.index.definition.fields;
        let Some(definition) = definitions.get(self.field_index) else {
            return match self.field_index {
                index if index == self.index.get_member_field_index() => self.update_members(),
                index if index == self.index.get_key_field_index() => self.update_keys(),
                _ => self.update_numbers(self.list_changes(get_expiry), Some),
            };
        };
        let identifier = &definition.identifier;
        let reference = self.segment.row_caches[self.field_index].lock().clone();
        if let Some(cache) = reference.and_then(|reference| reference.upgrade()) {
            let changes = self.list_changes(|document| Some(document.get_value(identifier)));
            cache.invalidate_rows(&Vec::from_iter(changes.map(|(row, ..)| row)));
        }
        match definition.kind {
            FieldKind::Tag { .. } | FieldKind::Text => self.update_terms(definition),
            FieldKind::Numeric | FieldKind::Geo => {
                let changes = self.list_changes(|document| get_indexed_value(document, definition));
                self.update_numbers(changes, |value| parse_field_number(&definition.kind, value));
            }
            FieldKind::Vector(_) if self.index.required_field_index == Some(self.field_index) => {}
            FieldKind::Vector(_) => {
                let changes = self.list_changes(|own| own.has_vector(identifier).then_some(()));
                self.apply_edits(changes, |field, edits| {
                    for &(row, _, vector) in edits {
                        field.set_presence(row, vector.is_some());
                    }
                });
            }
        }
    }

    /// Lists the row, the old value and the new value of each update that changes the value.
    fn list_changes<Value: PartialEq>(
        &self,
        get_value: impl Fn(&'a Document) -> Option<Value>,
    ) -> impl Iterator<Item = (u32, Option<Value>, Option<Value>)> {
        (self.updates.iter().enumerate()).filter_map(move |(update_index, update)| {
            if let Some(later) = self.updates.get(update_index + PREFETCH_DISTANCE) {
                (later.old_document.iter().chain(&later.new_document))
                    .for_each(Document::prefetch_fields);
            }
            let [old_value, new_value] = [&update.old_document, &update.new_document]
                .map(|document| document.as_ref().and_then(&get_value));
            (old_value != new_value).then_some((update.row, old_value, new_value))
        })
    }

    fn edit_field(&self, edit: impl FnOnce(&mut FieldIndex)) {
        let added_bytes = self.segment.edit_field(self.field_index, |field| {
            let was_allocated = field.is_allocated();
            edit(field);
            if field.is_allocated() != was_allocated {
                self.index.count_allocated_field(self.field_index);
            }
        });
        if added_bytes != 0 {
            (self.index.totals.memory_bytes).fetch_add(added_bytes, Relaxed);
        }
        self.policy.finish_hold();
    }

    fn apply_edits<Edit>(
        &self,
        edits: impl Iterator<Item = Edit>,
        mut apply: impl FnMut(&mut FieldIndex, &[Edit]),
    ) {
        for edits in Vec::from_iter(edits).chunks(self.policy.get_max_edit_count()) {
            self.edit_field(|field| apply(field, edits));
        }
    }

    fn update_members(&self) {
        self.apply_edits(self.list_changes(|_| Some(())), |field, edits| {
            let mut added_count = 0;
            for &(row, _, document) in edits {
                match (document, field.set_presence(row, document.is_some())) {
                    (Some(()), true) => added_count += 1,
                    (Some(()), false) => _ = self.index.totals.contested_rows.lock().insert(row),
                    (None, is_removed) => added_count -= isize::from(is_removed),
                }
            }
            (self.index.totals.document_count).fetch_add(added_count, Relaxed);
        });
    }

    fn update_keys(&self) {
        let Some(encoder) = KeyEncoder::new(&self.index.definition) else {
            return;
        };
        let changes = self.list_changes(|document| Some(document.get_key()));
        let edits = changes
            .flat_map(|(row, old_key, new_key)| [(row, old_key, false), (row, new_key, true)])
            .filter_map(|(row, key, is_insert)| Some((row, encoder.encode_key(key?)?, is_insert)));
        self.apply_edits(edits, |field, edits| {
            let FieldIndex::Keys(bounds) = field else {
                unreachable!("field_index {} must name the keys", self.field_index);
            };
            for &(row, prefix, is_insert) in edits {
                bounds.edit_row(row, prefix, is_insert);
            }
        });
    }

    fn update_numbers<Value>(
        &self,
        changes: impl Iterator<Item = (u32, Option<Value>, Option<Value>)>,
        parse_value: impl Fn(Value) -> Option<f64>,
    ) {
        let edits =
            changes.map(|(row, _, value)| (row % SEGMENT_ROW_COUNT, value.and_then(&parse_value)));
        self.apply_edits(edits, |field, edits| {
            let FieldIndex::Numeric(numbers, present_rows) = field else {
                unreachable!("field_index {} must name a NUMERIC field", self.field_index);
            };
            let numbers = (numbers.0).get_or_insert_with(|| Box::new(NumericIndex::new()));
            (edits.iter()).for_each(|&(offset, number)| numbers.set_value(offset, number));
            for &(offset, number) in edits {
                match number {
                    Some(_) => present_rows.insert(self.segment.first_row + offset),
                    None => present_rows.remove(self.segment.first_row + offset),
                };
            }
        });
    }

    fn update_terms(&self, definition: &FieldDefinition) {
        let (mut edits, mut values) = (Vec::new(), Vec::new());
        let flush_edits = |edits: &mut Vec<PostingEdit>, values: &mut Vec<ValueEdit>| {
            self.edit_field(|field| {
                let FieldIndex::Terms(terms, _) = field else {
                    unreachable!("field_index {} must have terms", self.field_index);
                };
                let terms = terms.0.get_or_insert_with(|| {
                    Box::new(TermIndex::new(&self.index.definition.options, definition))
                });
                for value in &*values {
                    (terms.word_orders).prefetch_hashes(value.row % SEGMENT_ROW_COUNT);
                    terms.lengths.prefetch_length(value.row);
                }
                terms.edit_postings(edits);
                for value in &*values {
                    terms
                        .bounds
                        .edit_row(value.row, value.prefix, value.is_insert);
                    terms.set_words(value.row, &value.hashes);
                }
                for value in values.drain(..) {
                    field.set_presence(value.row, value.is_insert);
                }
            });
            edits.clear();
        };
        let max_edit_count = self.policy.get_max_edit_count();
        let (options, mut stop_words) = (&self.index.definition.options, None);
        for (row, old_value, new_value) in
            self.list_changes(|document| get_indexed_value(document, definition))
        {
            for (value, is_insert) in [(old_value, false), (new_value, true)] {
                let Some(value) = value else { continue };
                let (mut hashes, turn) = (WordHashes::default(), wait_for_large_value(value));
                let stop_words = (is_insert && definition.kind == FieldKind::Text)
                    .then(|| &**stop_words.get_or_insert_with(|| StopWords::from_options(options)));
                visit_terms(&definition.kind, value, |term| {
                    let edit = PostingEdit::new(term, row, is_insert);
                    if let Some(stop_words) = stop_words {
                        hashes.push_word(term, edit.hash, stop_words);
                    }
                    edits.push(edit);
                    if edits.len() == max_edit_count {
                        flush_edits(&mut edits, &mut values);
                    }
                });
                let prefix = SortPrefix::from_value(Some(value), false);
                values.push(ValueEdit {
                    row,
                    is_insert,
                    prefix,
                    hashes,
                });
                if turn.is_some() {
                    flush_edits(&mut edits, &mut values);
                }
            }
        }
        if edits.len() + values.len() > 0 {
            flush_edits(&mut edits, &mut values);
        }
    }
}
