//! The batches of all inputs, one input after another.

use super::checkpoint::Cursor;
use super::options::Mapping;
use super::preparation::Sample;
use crate::row::Row;
use crate::source::{Batch, Input, Source, SourceOptions};
use anyhow::{Context, Result};

pub struct Reader<'a> {
    inputs: &'a [Input],
    mapping: &'a Mapping,
    source: Option<Box<dyn Source>>,
    cursor: Cursor,
    /// For each input, the weight of those before it; then the weight of all.
    start_weights: Vec<f64>,
}

pub struct InputBatch<'a> {
    input: &'a Input,
    batch: Batch,
    /// The cursor after the batch.
    pub cursor: Cursor,
}

impl InputBatch<'_> {
    /// Calls `convert` with the input, the rows, and the number of rows of all inputs before them.
    pub fn convert_rows<Output>(
        self,
        convert: impl FnOnce(&Input, &[Row], u64) -> Result<Output>,
    ) -> Result<Output> {
        let first_ordinal = self.cursor.row_count - self.batch.row_count as u64;
        (self.input.decode_rows(self.batch))
            .and_then(|rows| convert(self.input, &rows, first_ordinal))
            .with_context(|| format!("cannot import {}", self.input))
    }
}

impl<'a> Reader<'a> {
    pub fn new(inputs: &'a [Input], mapping: &'a Mapping, cursor: Cursor) -> Self {
        let mut start_weights = vec![0.0];
        for (index, input) in inputs.iter().enumerate() {
            start_weights.push(start_weights[index] + input.get_weight());
        }
        Self {
            inputs,
            mapping,
            source: None,
            cursor,
            start_weights,
        }
    }

    pub fn read_batch(&mut self) -> Result<Option<InputBatch<'a>>> {
        while let Some(input) = self.inputs.get(self.cursor.input_index) {
            let Some(batch) = self
                .read_input(input)
                .with_context(|| format!("cannot import {input}"))?
            else {
                self.source = None;
                (self.cursor.input_index, self.cursor.offset) = (self.cursor.input_index + 1, 0);
                continue;
            };
            let cursor = &mut self.cursor;
            cursor.offset = batch.end_offset;
            cursor.row_count += batch.row_count as u64;
            cursor.skipped_key_count += batch.skipped_count;
            let weight =
                self.start_weights[cursor.input_index] + batch.fraction * input.get_weight();
            cursor.fraction = weight / self.start_weights[self.inputs.len()];
            return Ok(Some(InputBatch {
                input,
                batch,
                cursor: *cursor,
            }));
        }
        Ok(None)
    }

    /// Returns the first batches that have `SAMPLE_ROW_COUNT` rows together, or `None` without a row.
    pub fn read_sample(mut self) -> Result<Option<Sample<'a>>> {
        const SAMPLE_ROW_COUNT: usize = 256;
        let mut rows = Vec::new();
        while rows.len() < SAMPLE_ROW_COUNT
            && let Some(InputBatch { input, batch, .. }) = self.read_batch()?
        {
            let decoded_rows = input
                .decode_rows(batch)
                .with_context(|| format!("cannot import {input}"))?;
            rows.extend(decoded_rows.into_iter().map(|row| (input, row)));
        }
        let first_input = rows.first().map(|&(input, _)| input);
        Ok(first_input.map(|input| Sample { input, rows }))
    }

    fn read_input(&mut self, input: &Input) -> Result<Option<Batch>> {
        let options = SourceOptions {
            is_column_needed: &|column| self.mapping.is_column_needed(column),
            matrix_column: self.mapping.get_matrix_column(),
        };
        let source = match &mut self.source {
            Some(source) => source,
            empty => empty.insert(input.open_source(&options, self.cursor.offset)?),
        };
        source.read_batch()
    }
}
