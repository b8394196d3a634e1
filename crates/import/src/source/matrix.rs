//! Rows of a .fbin or .npy file. An offset is a row index.

use super::{BATCH_ROW_COUNT, Batch, Source};
use crate::ImportOptions;
use crate::row::{ColumnName, Row, Value};
use anyhow::Result;
use std::path::Path;
use vecgraft_bench::dataset::files::MatrixFile;

pub(super) struct MatrixSource {
    matrix: MatrixFile,
    column: ColumnName,
    row_index: u64,
}

impl MatrixSource {
    pub fn open(path: &Path, options: &ImportOptions, row_index: u64) -> Result<Self> {
        Ok(Self {
            matrix: MatrixFile::open(path)?,
            column: options.field.as_deref().unwrap_or("v").as_bytes().into(),
            row_index,
        })
    }
}

impl Source for MatrixSource {
    fn read_batch(&mut self) -> Result<Option<Batch>> {
        let (first_index, total_count) = (self.row_index, u64::from(self.matrix.row_count));
        if first_index >= total_count {
            return Ok(None);
        }
        self.row_index = total_count.min(first_index + BATCH_ROW_COUNT as u64);
        let (row_count, mut elements) = ((self.row_index - first_index) as usize, Vec::new());
        (self.matrix).append_rows(first_index as u32, row_count, &mut elements)?;
        let create_row = |(vector, number): (&[f32], u64)| Row {
            number,
            values: vec![(self.column.clone(), Value::Floats(vector.to_vec()))],
            ..Row::default()
        };
        let vectors = elements.chunks(self.matrix.column_count);
        Ok(Some(Batch {
            rows: vectors.zip(first_index..).map(create_row).collect(),
            end_offset: self.row_index,
            fraction: self.row_index as f64 / total_count as f64,
        }))
    }
}
