//! Groups the matches of a filter from the columns of the filter indexes, without their documents.
//!
//! It copies a slice of rows in one hold of the publish lock, and reduces them after it. A row whose
//! document has changed since the position, or whose value no cache holds, is *deferred*: its
//! document is read as it was at the position.

use super::groups::GroupTable;
use super::slice::Slice;
use crate::plan::locate_index;
use crate::view::{RowLayout, RowSets};
use vecgraft_filter::{SEGMENT_ROW_COUNT, get_segment_index};
use vecgraft_model::SearchResponse;
use vecgraft_state::Store;
use vecgraft_state::catalog::IndexEntry;
use vecgraft_state::keyspace::DocumentId;
use vecgraft_state::pin::{ReadError, UndoReader};
use vecgraft_state::reply_budget::ReplyCharge;

/// Reading the documents of this many rows takes about 0.2 ms.
const SLICE_ROW_COUNT: usize = 2048;

pub(super) struct GroupScan<'a> {
    pub store: &'a Store,
    pub undo: &'a mut UndoReader,
    pub index: &'a IndexEntry,
    pub layout: RowLayout,
    /// The rows at the position that are neither grouped nor deferred.
    pub matches: RowSets,
}

impl GroupScan<'_> {
    pub fn group_matches(mut self, table: &mut GroupTable) -> Result<(), ReadError> {
        let (mut slice, mut deferred_ids) = (Slice::default(), Vec::new());
        let has_columns = slice.bind_columns(self.index, table).is_some();
        let mut step_count = 0;
        for partition_index in 0..self.matches.len() {
            while let Some(first_row) = self.matches[partition_index].min() {
                let state = self.undo.lock_state(self.store)?;
                locate_index(&state, self.index.id)?;
                self.defer_changed_rows(&mut step_count, &mut deferred_ids);
                let last_row = first_row | (SEGMENT_ROW_COUNT - 1);
                let mut rows = self.matches[partition_index].range(first_row..=last_row);
                slice.rows.resize(SLICE_ROW_COUNT, 0);
                let row_count = rows.next_many(&mut slice.rows).len();
                slice.rows.truncate(row_count);
                let find_id = |row| {
                    (self.layout.find_document_id(&state, partition_index, row))
                        .expect("an unchanged row must have its document")
                };
                let segment = (self
                    .layout
                    .find_filter(&state, self.index.id, partition_index))
                .and_then(|filter| filter.get_segment(get_segment_index(first_row)));
                let end_row = match segment.filter(|_| has_columns) {
                    Some(segment) => {
                        let end_row = slice.copy_columns(&state, self.index, segment, find_id);
                        deferred_ids.extend(slice.list_uncached_rows().map(find_id));
                        end_row
                    }
                    None => {
                        let end_row = slice.rows.last().copied();
                        deferred_ids.extend(slice.rows.drain(..).map(find_id));
                        end_row
                    }
                };
                drop(state);
                end_row.inspect(|&row| _ = self.matches[partition_index].remove_range(..=row));
                slice.reduce_rows(table)?;
                if deferred_ids.len() >= SLICE_ROW_COUNT {
                    self.group_documents(&std::mem::take(&mut deferred_ids), table)?;
                }
            }
        }
        slice.flush_counts(table)?;
        self.group_documents(&deferred_ids, table)
    }

    /// A row leaves `matches` at the first change of the document that it had at the position,
    /// because no other document can take the row before that.
    fn defer_changed_rows(&mut self, step_count: &mut usize, deferred_ids: &mut Vec<DocumentId>) {
        for (document_id, document) in self.undo.list_documents_replaced_after(*step_count) {
            if let Some(address) = self.layout.locate_row(document_id, document)
                && self.matches[address.partition_index].remove(address.row)
            {
                deferred_ids.push(document_id);
            }
        }
        *step_count = self.undo.count_steps();
    }

    fn group_documents(
        &mut self,
        document_ids: &[DocumentId],
        table: &mut GroupTable,
    ) -> Result<(), ReadError> {
        let fields = &self.index.definition.fields;
        let mut names = Vec::from_iter(table.keys.iter().chain(&table.inputs).map(|property| {
            let field = (fields.iter()).find(|field| field.attribute == property.source_name);
            let identifier = field.map_or(&property.source_name, |field| &field.identifier);
            (property.name.clone(), identifier.clone())
        }));
        names.sort_unstable();
        names.dedup();
        let (mut rows, mut charge) = (SearchResponse::default(), ReplyCharge::default());
        (self.undo).visit_documents(
            self.store,
            document_ids,
            DocumentId::clone,
            |_, document, _| {
                let document = document.expect("a match's document must exist");
                rows.push_hit(&[]);
                for (name, identifier) in &names {
                    (document.find_inline_value(identifier))
                        .inspect(|value| rows.push_field(name, value));
                }
                Ok(charge.grow_to(rows.get_byte_count())?)
            },
        )?;
        Ok((0..document_ids.len()).try_for_each(|row_index| table.add_row(&rows, row_index))?)
    }
}
