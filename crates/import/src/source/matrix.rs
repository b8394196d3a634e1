//! The vectors of an .fbin or .npy file. An offset is a row index.

use super::batch::{Batch, MAX_BATCH_ROW_COUNT, Source};
use crate::row::{FloatSource, Row, Value};
use anyhow::Result;
use bytes::Bytes;
use std::path::Path;
use std::sync::Arc;
use vecgraft_bench::dataset::files::MatrixFile;

pub struct MatrixSource {
    matrix: Arc<MatrixFile>,
    column: Bytes,
    row_index: u32,
}

impl MatrixSource {
    pub fn open(path: &Path, column: &str, row_index: u64) -> Result<Self> {
        Ok(Self {
            matrix: Arc::new(MatrixFile::open(path)?),
            column: column.to_owned().into(),
            row_index: row_index.try_into()?,
        })
    }
}

impl Source for MatrixSource {
    fn read_batch(&mut self) -> Result<Option<Batch>> {
        let (matrix, column, first_row) = (
            Arc::clone(&self.matrix),
            self.column.clone(),
            self.row_index,
        );
        let row_count =
            MAX_BATCH_ROW_COUNT.min(matrix.row_count.saturating_sub(first_row) as usize);
        self.row_index += row_count as u32;
        let decode_rows = move || {
            let mut elements = Vec::new();
            matrix.append_converted_rows(first_row, row_count, &mut elements, f64::from)?;
            let source = match matrix.element_bytes {
                8 => FloatSource::Float64,
                _ => FloatSource::Float32,
            };
            let create_row = |(vector, number): (&[f64], u64)| Row {
                number,
                values: vec![(
                    column.clone(),
                    Value::Floats(vector.to_vec(), source.clone()),
                )],
                ..Row::default()
            };
            let vectors = elements.chunks(matrix.column_count);
            Ok(vectors.zip(first_row.into()..).map(create_row).collect())
        };
        Ok((row_count > 0).then(|| Batch {
            decode_rows: Box::new(decode_rows),
            row_count,
            skipped_count: 0,
            end_offset: self.row_index.into(),
            fraction: f64::from(self.row_index) / f64::from(self.matrix.row_count),
        }))
    }
}
