//! Builds sketches and keeps them current.
//!
//! Summaries only gain bits, and values drift away from a scale. So a column is replaced from time to
//! time by one that is filled in steps, beside the updates.

use super::column::SketchColumn;
use super::layout::{EntryLayout, PAGE_ENTRY_COUNT};
use super::scale::BIN_COUNT;
use super::{Sketches, list_sketched_fields};
use crate::index::FilterIndex;
use rayon::prelude::*;
use std::sync::Arc;

const TASK_PAGE_COUNT: usize = 256;
/// An update of this many rows takes about 0.1 ms for each column.
const MIN_PARALLEL_ROW_COUNT: usize = 1024;
/// A column is replaced once a bin has received this multiple of its share of all entries.
const MAX_BIN_LOAD: usize = 2;
/// A replacement gets one page for this many updated rows.
const UPDATES_PER_FILLED_PAGE: usize = 4;

pub struct SketchWriter {
    sketches: Sketches,
    /// One for each column.
    write_counts: Vec<WriteCounts>,
    replacement: Option<Replacement>,
}

/// The sketches that have changed since a column was filled.
#[derive(Clone)]
struct WriteCounts {
    total: usize,
    /// It omits the lower bounds of the bins, whose sketches stand for one value.
    by_bin: [usize; BIN_COUNT],
    max_by_bin: usize,
}

const NO_WRITES: WriteCounts = WriteCounts {
    total: 0,
    by_bin: [0; BIN_COUNT],
    max_by_bin: 0,
};

struct Replacement {
    column_index: usize,
    column: SketchColumn,
    filled_page_count: usize,
}

impl SketchWriter {
    /// Computes all sketches on the current rayon pool.
    pub fn new(index: &FilterIndex, layout: &impl EntryLayout) -> Self {
        let page_count = layout.get_page_count();
        let build_column = |field_index| {
            let column = SketchColumn::new(index, layout, field_index);
            column.reserve_pages(page_count);
            ((0..page_count).into_par_iter().step_by(TASK_PAGE_COUNT)).for_each(|start| {
                column.fill_pages(
                    index,
                    layout,
                    start..page_count.min(start + TASK_PAGE_COUNT),
                );
            });
            Arc::new(column)
        };
        let columns = Vec::from_iter(list_sketched_fields(&index.definition).map(build_column));
        Self {
            write_counts: vec![NO_WRITES; columns.len()],
            sketches: Sketches { columns },
            replacement: None,
        }
    }

    pub fn get_sketches(&self) -> &Sketches {
        &self.sketches
    }

    /// Call it with all rows whose values or entries have changed. Returns whether it has replaced a
    /// column; an earlier result of `get_sketches` then misses the later updates.
    pub fn update_rows(
        &mut self,
        index: &FilterIndex,
        layout: &impl EntryLayout,
        rows: &[u32],
    ) -> bool {
        let page_count = layout.get_page_count();
        let rows = Vec::from_iter(
            rows.iter()
                .filter_map(|&row| Some((row, layout.find_entry(row)?))),
        );
        let write_rows = |column: &SketchColumn, counts: &mut WriteCounts| {
            column.reserve_pages(page_count);
            for rows in rows.chunks(PAGE_ENTRY_COUNT) {
                column.write_rows(&mut index.read_field(column.field_index), rows, |sketch| {
                    let [bin, fraction] = sketch.to_be_bytes();
                    let count = &mut counts.by_bin[usize::from(bin)];
                    *count += usize::from(fraction > 0 && column.scale.is_some());
                    (counts.total, counts.max_by_bin) =
                        (counts.total + 1, counts.max_by_bin.max(*count));
                });
            }
        };
        let (columns, counts) = (&self.sketches.columns, &mut self.write_counts);
        match rows.len() < MIN_PARALLEL_ROW_COUNT {
            true => (columns.iter().zip(counts)).for_each(|(own, counts)| write_rows(own, counts)),
            false => {
                (columns.par_iter().zip(counts)).for_each(|(own, counts)| write_rows(own, counts))
            }
        }
        let Some(mut replacement) =
            (self.replacement.take()).or_else(|| self.begin_replacement(index, layout))
        else {
            return false;
        };
        write_rows(&replacement.column, &mut { NO_WRITES });
        let start = replacement.filled_page_count;
        let end = page_count.min(start + rows.len().div_ceil(UPDATES_PER_FILLED_PAGE));
        replacement.column.fill_pages(index, layout, start..end);
        replacement.filled_page_count = end;
        if end < page_count {
            self.replacement = Some(replacement);
            return false;
        }
        let (column_index, columns) = (replacement.column_index, &mut self.sketches.columns);
        columns.splice(
            column_index..columns.len().min(column_index + 1),
            [Arc::new(replacement.column)],
        );
        self.write_counts.resize(columns.len(), NO_WRITES);
        self.write_counts[column_index] = NO_WRITES;
        true
    }

    fn begin_replacement(
        &self,
        index: &FilterIndex,
        layout: &impl EntryLayout,
    ) -> Option<Replacement> {
        // A field that `FT.ALTER` has added gets its first column in the same steps.
        let column_count = self.sketches.columns.len();
        if let Some(field_index) = list_sketched_fields(&index.definition).nth(column_count) {
            return Some(Replacement {
                column_index: column_count,
                column: SketchColumn::new(index, layout, field_index),
                filled_page_count: 0,
            });
        }
        let compute_load = |counts: &WriteCounts| {
            counts
                .total
                .max(counts.max_by_bin * BIN_COUNT / MAX_BIN_LOAD)
        };
        let (load, column_index) = self.write_counts.iter().map(compute_load).zip(0..).max()?;
        (load > layout.get_page_count() * PAGE_ENTRY_COUNT).then(|| Replacement {
            column_index,
            column: SketchColumn::new(
                index,
                layout,
                self.sketches.columns[column_index].field_index,
            ),
            filled_page_count: 0,
        })
    }
}
