//! Feeds the matches of a filter to a pipeline from columns, without their documents.
//!
//! It copies a batch of rows from each column, and then reads the undo log. A row that has changed since
//! the position, or whose value is not cached, is read from its document at the position.

use super::batches::{GroupFinder, RowBatch, SlotColumn};
use super::pipeline::PipelineRun;
use super::value_cache::{Dictionary, UNKNOWN_ID, ValueColumn, ValueId};
use crate::changed_rows::RowChanges;
use crate::resolve::Proposal;
use crate::view::{DOCUMENT_GROUP_SIZE, Partitions, SegmentId};
use crate::{Collector, Interruption, Search};
use bytes::Bytes;
use std::collections::VecDeque;
use std::sync::Arc;
use vecgraft_filter::{FilterIndex, IndexReader, decode_numeric_key, parse_numeric_key};
use vecgraft_model::{CommandError, SearchResponse, Value};
use vecgraft_state::cancellation::check_cancellation;
use vecgraft_state::catalog::IndexEntry;
use vecgraft_state::document::Document;
use vecgraft_state::pin::ReadError;
use vecgraft_state::reply_budget::{check_read_memory, reserve_read_bytes};

/// The rows that are read in one hold of a column's lock.
const BATCH_ROW_COUNT: usize = 4096;

/// One input of the pipeline, for the rows of one batch.
struct Column {
    slot_index: usize,
    field_index: usize,
    identifier: Bytes,
    cells: Cells,
}

enum Cells {
    /// NaN stands for a missing value.
    Numbers(Vec<f64>),
    Texts(TextCells),
}

struct TextCells {
    dictionary: Arc<Dictionary>,
    cache: Option<Arc<ValueColumn>>,
    ids: Vec<ValueId>,
    /// The values of the rows with `UNKNOWN_ID`, in order.
    uncached_values: VecDeque<Value>,
}

pub(super) struct ColumnScan<'a, 'b> {
    run: &'a mut PipelineRun<'b>,
    columns: Vec<Column>,
    /// If the only column has texts, the number of rows with each id, which the pipeline gets at the end.
    counts_by_id: Vec<u64>,
    /// False once the pipeline has refused a `RowBatch`.
    computes_with_numbers: bool,
    group_finder: GroupFinder,
    row: Vec<Value>,
}

impl<'a, 'b> ColumnScan<'a, 'b> {
    /// Each input of `run` must be a field of the schema that is no vector.
    pub fn new(run: &'a mut PipelineRun<'b>, index: &IndexEntry) -> Self {
        let columns = Vec::from_iter(run.inputs.iter().map(|input| {
            let field_index = input.field_index.expect("an input must be in the schema");
            Column {
                slot_index: input.slot_index,
                field_index,
                identifier: index.definition.fields[field_index].identifier.clone(),
                cells: match input.is_numeric {
                    true => Cells::Numbers(Vec::new()),
                    false => Cells::Texts(TextCells {
                        dictionary: Dictionary::open_dictionary(index.id, field_index),
                        cache: None,
                        ids: Vec::new(),
                        uncached_values: VecDeque::new(),
                    }),
                },
            }
        }));
        Self {
            row: run.create_row(),
            run,
            columns,
            counts_by_id: Vec::new(),
            computes_with_numbers: true,
            group_finder: GroupFinder::default(),
        }
    }

    fn push_batch(&mut self, row_count: usize) -> Result<(), CommandError> {
        if let [
            Column {
                slot_index,
                cells: Cells::Texts(cells),
                ..
            },
        ] = &mut self.columns[..]
        {
            let value_count = cells.dictionary.entries.read().values.len();
            reserve_read_bytes((value_count - self.counts_by_id.len()) * size_of::<u64>())?;
            self.counts_by_id.resize(value_count, 0);
            (cells.ids.iter()).for_each(|&id| self.counts_by_id[id as usize] += 1);
            return cells.uncached_values.drain(..).try_for_each(|value| {
                self.row[*slot_index] = value;
                self.run.push_rows(0, &mut self.row, 1)
            });
        }
        // A row is complete if each of its numbers is present and each of its texts is cached.
        let mut is_complete = vec![self.computes_with_numbers; row_count];
        (self.columns.iter())
            .for_each(|column| column.cells.clear_incomplete_flags(&mut is_complete));
        if is_complete.contains(&true) {
            let mut batch = RowBatch {
                columns: vec![SlotColumn::Unset; self.row.len()],
                row_count,
            };
            for column in &self.columns {
                batch.columns[column.slot_index] = match &column.cells {
                    Cells::Numbers(numbers) => SlotColumn::Numbers(numbers.clone()),
                    Cells::Texts(cells) => SlotColumn::Texts(cells.ids.clone(), &cells.dictionary),
                };
            }
            if is_complete.contains(&false) {
                batch.retain_rows(&is_complete);
            }
            self.computes_with_numbers = self.run.push_batch(batch, &mut self.group_finder)?;
        }
        for row_index in
            (0..row_count).filter(|&index| !(self.computes_with_numbers && is_complete[index]))
        {
            check_cancellation()?;
            for column in &mut self.columns {
                self.row[column.slot_index] = column.cells.take_value(row_index);
            }
            self.run.push_rows(0, &mut self.row, 1)?;
        }
        Ok(())
    }

    fn push_counted_rows(&mut self) -> Result<(), CommandError> {
        let [
            Column {
                slot_index,
                cells: Cells::Texts(cells),
                ..
            },
        ] = &self.columns[..]
        else {
            return Ok(());
        };
        for (id, &row_count) in self.counts_by_id.iter().enumerate() {
            if row_count > 0 && id as ValueId != UNKNOWN_ID {
                check_cancellation()?;
                self.row[*slot_index] = cells.dictionary.entries.read().values[id].clone();
                self.run.push_rows(0, &mut self.row, row_count)?;
            }
        }
        Ok(())
    }
}

impl Cells {
    fn clear_incomplete_flags(&self, is_complete: &mut [bool]) {
        let flags = is_complete.iter_mut();
        match self {
            Self::Numbers(numbers) => flags
                .zip(numbers)
                .for_each(|(flag, number)| *flag &= !number.is_nan()),
            Self::Texts(cells) => flags
                .zip(&cells.ids)
                .for_each(|(flag, &id)| *flag &= id != UNKNOWN_ID),
        }
    }

    /// Call it in the order of the rows, and at least for each incomplete one.
    fn take_value(&mut self, row_index: usize) -> Value {
        match self {
            Self::Numbers(numbers) if numbers[row_index].is_nan() => Value::Missing,
            Self::Numbers(numbers) => Value::Number(numbers[row_index]),
            Self::Texts(cells) => match cells.ids[row_index] {
                UNKNOWN_ID => {
                    (cells.uncached_values.pop_front()).expect("each unknown id has a value")
                }
                id => cells.dictionary.entries.read().values[id as usize].clone(),
            },
        }
    }
}

impl Collector for ColumnScan<'_, '_> {
    fn collect_matches(
        &mut self,
        search: &mut Search,
        proposal: Proposal,
    ) -> Result<(), Interruption> {
        let Proposal::Selection(mut selection) = proposal else {
            unreachable!("a column scan must have no KNN clause");
        };
        if self.columns.is_empty() {
            let match_count = selection.matches.count_rows() as u64;
            (match_count > 0)
                .then(|| self.run.push_rows(0, &mut self.row, match_count))
                .transpose()?;
            return Ok(());
        }
        let segment_ids = Vec::from_iter(selection.matches.list_counted_segments());
        search.list_counted_matches(&mut selection, &segment_ids)?;
        let mut partitions = Partitions::open_readers(search.store, search.plan, &[])?;
        let mut buffer = vec![0; BATCH_ROW_COUNT];
        for (&segment_id, matches) in &selection.matches.listed.0 {
            let mut matches = matches.iter();
            while let rows @ [_, ..] = &*matches.next_many(&mut buffer) {
                // A match was a member at the position, so its filter index exists unless it was dropped.
                let reader = partitions.get_reader(segment_id.partition_index)?;
                let mut batch = MatchBatch {
                    search,
                    changes: &mut selection.changes,
                    segment_id,
                    rows,
                };
                for column in &mut self.columns {
                    batch.read_column(reader.get_index(), column)?;
                }
                self.push_batch(rows.len())?;
            }
        }
        partitions.finish_reads()?;
        Ok(self.push_counted_rows()?)
    }
}

/// Ascending matches of one segment.
struct MatchBatch<'a, 'b> {
    search: &'a mut Search<'b>,
    changes: &'a mut RowChanges,
    segment_id: SegmentId,
    rows: &'a [u32],
}

impl MatchBatch<'_, '_> {
    /// Without `filter`, every row of the partition has been removed since the position.
    fn read_column(
        &mut self,
        filter: Option<&FilterIndex>,
        column: &mut Column,
    ) -> Result<(), ReadError> {
        let (rows, field_index, identifier) = (self.rows, column.field_index, &column.identifier);
        let convert_key = |key: Option<u64>| key.map_or(f64::NAN, decode_numeric_key);
        match &mut column.cells {
            Cells::Numbers(numbers) => {
                numbers.clear();
                if let Some(filter) = filter {
                    filter.read_field(field_index).append_numbers(rows, numbers);
                }
                numbers.resize(rows.len(), f64::NAN);
                let indexes = self.list_changed_indexes()?;
                self.visit_documents(&indexes, |index, document| {
                    numbers[index] = convert_key(
                        document
                            .find_inline_value(identifier)
                            .and_then(parse_numeric_key),
                    );
                    Ok(())
                })
            }
            Cells::Texts(cells) => {
                cells.cache = filter.and_then(|filter| {
                    cells
                        .dictionary
                        .open_column(filter, self.segment_id.segment_index, field_index)
                });
                cells.ids.clear();
                (cells.cache.iter()).for_each(|cache| cache.read_ids(rows, &mut cells.ids));
                cells.ids.resize(rows.len(), UNKNOWN_ID);
                (self.list_changed_indexes()?.into_iter())
                    .for_each(|index| cells.ids[index] = UNKNOWN_ID);
                match cells.ids.contains(&UNKNOWN_ID) {
                    true => self.read_unknown_texts(identifier, cells),
                    false => Ok(()),
                }
            }
        }
    }

    fn read_unknown_texts(
        &mut self,
        identifier: &[u8],
        cells: &mut TextCells,
    ) -> Result<(), ReadError> {
        let rows = self.rows;
        let indexes =
            Vec::from_iter((0..rows.len()).filter(|&index| cells.ids[index] == UNKNOWN_ID));
        let mut copies = SearchResponse::default();
        self.visit_documents(&indexes, |_, document| {
            copies.push_hit(&[]);
            (document.find_inline_value(identifier)).inspect(|value| copies.push_field(&[], value));
            check_read_memory()
        })?;
        let mut entries = cells.dictionary.entries.write();
        for (copy_index, &index) in indexes.iter().enumerate() {
            let value = copies.get_fields(copy_index).next().map(|(_, value)| value);
            cells.ids[index] = entries.intern_value(value);
            let uncached_value = value.filter(|_| cells.ids[index] == UNKNOWN_ID);
            cells
                .uncached_values
                .extend(uncached_value.map(Value::copy_text));
        }
        drop(entries);
        let Some(cache) = &cells.cache else {
            return Ok(());
        };
        self.read_changes()?;
        cache.fill_ids(rows[rows.len() - 1], || {
            let changed_indexes = self.list_changed_indexes()?;
            let unchanged_indexes =
                (indexes.iter()).filter(|index| changed_indexes.binary_search(index).is_err());
            Ok(unchanged_indexes
                .map(|&index| (rows[index], cells.ids[index]))
                .collect())
        })
    }

    fn read_changes(&mut self) -> Result<(), ReadError> {
        self.search.undo.read_new_steps()?;
        self.changes
            .add_steps(self.search.undo, self.search.catalog);
        Ok(())
    }

    /// Returns the indexes in `rows` of those that have changed by now.
    fn list_changed_indexes(&mut self) -> Result<Vec<usize>, ReadError> {
        self.read_changes()?;
        let (rows, changed_rows) = (
            self.rows,
            &self.changes.rows[self.segment_id.partition_index],
        );
        let changed_rows = changed_rows.range(rows[0]..=rows[rows.len() - 1]);
        Ok(changed_rows
            .filter_map(|row| rows.binary_search(&row).ok())
            .collect())
    }

    /// Calls `visit` with the document that each `rows[index]` had at the position.
    fn visit_documents(
        &mut self,
        indexes: &[usize],
        mut visit: impl FnMut(usize, Document) -> Result<(), CommandError>,
    ) -> Result<(), ReadError> {
        let (store, layout) = (self.search.store, self.search.plan.layout);
        for indexes in indexes.chunks(DOCUMENT_GROUP_SIZE) {
            let state = self.search.undo.lock_state(store)?;
            self.changes
                .add_steps(self.search.undo, self.search.catalog);
            let locate_row = |&index: &usize| self.segment_id.locate_row(self.rows[index]);
            for (index, current) in indexes
                .iter()
                .zip(layout.find_documents(&state, indexes.iter().map(locate_row)))
            {
                let document = (self
                    .changes
                    .find_old_document(self.search.undo, locate_row(index)))
                .or(current.map(|(_, document)| document));
                visit(*index, document.ok_or(ReadError::PinLost)?)?;
            }
        }
        Ok(())
    }
}
