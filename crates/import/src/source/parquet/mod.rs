//! The rows of a Parquet file. An offset is a row index.

mod leaf;
mod metadata;
mod nesting;
mod panic_report;

use super::batch::{Batch, MAX_BATCH_BYTES, MAX_BATCH_ROW_COUNT, Source};
use crate::row::{Row, Value};
use anyhow::{Context, Result};
use bytes::Bytes;
use leaf::Leaf;
use metadata::{RangeIndex, list_duration_scales};
use nesting::Node;
use panic_report::report_panics;
use parquet::column::reader::ColumnReader;
use parquet::file::reader::{FileReader, SerializedFileReader};
use std::fs::File;
use std::path::Path;
use std::sync::Arc;

pub struct ParquetSource {
    path: Arc<Path>,
    file: SerializedFileReader<File>,
    range_index: Option<RangeIndex>,
    /// One for each leaf of the file.
    duration_scales: Vec<i32>,
    columns: Arc<Vec<(Bytes, Node)>>,
    /// The index in the file of each leaf of `columns`.
    leaf_indexes: Vec<usize>,
    /// One for each of those leaves, in the current row group.
    readers: Vec<ColumnReader>,
    next_group_index: usize,
    /// The index of the next row in `readers`, and of the first one after them.
    row_index: u64,
    group_end: u64,
    /// Rows before this index are not returned.
    first_row_index: u64,
    batch_row_count: usize,
}

impl ParquetSource {
    pub fn open(
        path: &Path,
        is_column_needed: &dyn Fn(&str) -> bool,
        first_row_index: u64,
    ) -> Result<Self> {
        report_panics(path, || {
            Self::read_footer(path, is_column_needed, first_row_index)
        })
    }

    fn read_footer(
        path: &Path,
        is_column_needed: &dyn Fn(&str) -> bool,
        first_row_index: u64,
    ) -> Result<Self> {
        let file = SerializedFileReader::new(fs_err::File::open(path)?.into_file())
            .context("it is not a complete Parquet file")?;
        let metadata = file.metadata().file_metadata();
        let schema = metadata.schema_descr();
        let (mut columns, mut leaf_count) = (Vec::new(), 0);
        for field in schema.root_schema().get_fields() {
            if is_column_needed(field.name()) {
                let node = Node::from_column(field, &mut leaf_count)
                    .with_context(|| format!("cannot read the column {:?}", field.name()))?;
                columns.push((field.name().to_owned().into(), node));
            }
        }
        let leaf_indexes = (0..schema.num_columns())
            .filter(|&index| is_column_needed(schema.get_column_root(index).name()));
        Ok(Self {
            path: path.into(),
            range_index: RangeIndex::from_metadata(metadata)
                .filter(|own| is_column_needed(&own.name)),
            duration_scales: list_duration_scales(metadata)
                .context("cannot read its Arrow schema")?,
            leaf_indexes: leaf_indexes.collect(),
            file,
            columns: Arc::new(columns),
            readers: Vec::new(),
            next_group_index: 0,
            row_index: 0,
            group_end: 0,
            first_row_index,
            batch_row_count: 1,
        })
    }

    fn open_next_group(&mut self) -> Result<()> {
        let group = self.file.get_row_group(self.next_group_index)?;
        self.next_group_index += 1;
        let row_count = u64::try_from(group.metadata().num_rows())?;
        self.group_end += row_count;
        if self.group_end <= self.first_row_index || row_count == 0 {
            self.row_index = self.group_end;
            return Ok(());
        }
        let row_bytes = group.metadata().total_byte_size() as u64 / row_count;
        self.batch_row_count =
            (MAX_BATCH_BYTES / row_bytes.max(1) as usize).clamp(1, MAX_BATCH_ROW_COUNT);
        let readers = self
            .leaf_indexes
            .iter()
            .map(|&index| group.get_column_reader(index));
        self.readers = readers.collect::<Result<_, _>>()?;
        Ok(())
    }

    /// Reads up to one batch, and stops at `end_index`.
    fn read_leaves(&mut self, end_index: u64) -> Result<Vec<Leaf>> {
        let row_count = self
            .batch_row_count
            .min((end_index - self.row_index) as usize);
        let schema = self.file.metadata().file_metadata().schema_descr();
        let mut leaves = Vec::new();
        for (reader, &index) in self.readers.iter_mut().zip(&self.leaf_indexes) {
            let leaf = Leaf::read_rows(
                reader,
                schema.column(index),
                self.duration_scales[index],
                row_count,
            );
            leaves.push(leaf.with_context(|| {
                let name = schema.get_column_root(index).name();
                format!(
                    "cannot read the column {name:?} from row {} on",
                    self.row_index
                )
            })?);
        }
        self.row_index += row_count as u64;
        Ok(leaves)
    }

    fn read_next_batch(&mut self) -> Result<Option<Batch>> {
        while self.row_index == self.group_end {
            if self.next_group_index == self.file.num_row_groups() {
                return Ok(None);
            }
            self.open_next_group()?;
        }
        while self.row_index < self.first_row_index {
            self.read_leaves(self.first_row_index)?;
        }
        let start_index = self.row_index;
        let mut leaves = self.read_leaves(self.group_end)?;
        let (columns, row_indexes) = (Arc::clone(&self.columns), start_index..self.row_index);
        let (path, range_index) = (self.path.clone(), self.range_index.clone());
        let decode_row = move |number| {
            let values = columns.iter().map(|(name, node)| {
                let value = node.assemble_value(&mut leaves);
                let describe_column = || format!("column {}", crate::row::quote_name(name));
                Ok((name.clone(), value.with_context(describe_column)?))
            });
            let index_value = range_index.iter().map(|index| {
                let value = Value::Number(index.get_value(number).to_string());
                Ok((index.name.clone().into(), value))
            });
            let row = values
                .chain(index_value)
                .collect::<Result<_>>()
                .and_then(|values| Row::from_columns(number, values));
            row.with_context(|| format!("row {number}"))
        };
        Ok(Some(Batch {
            decode_rows: Box::new(move || {
                report_panics(&path, || row_indexes.map(decode_row).collect())
            }),
            row_count: (self.row_index - start_index) as usize,
            skipped_count: 0,
            end_offset: self.row_index,
            fraction: self.row_index as f64
                / self.file.metadata().file_metadata().num_rows() as f64,
        }))
    }
}

impl Source for ParquetSource {
    fn read_batch(&mut self) -> Result<Option<Batch>> {
        report_panics(&self.path.clone(), || self.read_next_batch())
    }
}
