//! Reads rows in batches, from any offset at which an earlier batch ended.

mod batch;
mod files;
mod json_lines;
mod matrix;
mod parquet;
mod redis;

pub use batch::{Batch, Source};
pub use files::{FileFormat, InputFile, list_files};
pub use redis::{RedisInput, RedisOptions};

use crate::row::{Row, Value, quote_name};
use anyhow::Result;
use std::fmt;

pub struct SourceOptions<'a> {
    /// Tells whether a top-level column must be read.
    pub is_column_needed: &'a dyn Fn(&str) -> bool,
    /// The column of a matrix's vectors.
    pub matrix_column: &'a str,
}

pub enum Input {
    File(InputFile),
    Redis(RedisInput),
}

impl Input {
    pub fn open_source(&self, options: &SourceOptions, offset: u64) -> Result<Box<dyn Source>> {
        let file = match self {
            Self::Redis(input) => return Ok(Box::new(input.open_source(offset))),
            Self::File(file) => file,
        };
        Ok(match file.format {
            FileFormat::Parquet => Box::new(parquet::ParquetSource::open(
                &file.path,
                options.is_column_needed,
                offset,
            )?),
            FileFormat::JsonLines(compression) => Box::new(json_lines::JsonLinesSource::open(
                &file.path,
                compression,
                offset,
            )?),
            FileFormat::Matrix => Box::new(matrix::MatrixSource::open(
                &file.path,
                options.matrix_column,
                offset,
            )?),
        })
    }

    pub fn get_format(&self) -> Option<FileFormat> {
        match self {
            Self::File(file) => Some(file.format),
            Self::Redis(_) => None,
        }
    }

    /// Returns a text that changes whenever offsets into this input may lose their meaning.
    pub fn get_version(&self) -> &str {
        match self {
            Self::File(file) => &file.version,
            Self::Redis(input) => &input.version,
        }
    }

    /// Returns its size in relation to the other inputs.
    pub fn get_weight(&self) -> f64 {
        match self {
            Self::File(file) => file.byte_count as f64,
            Self::Redis(_) => 1.0,
        }
    }

    /// Returns the rows of a batch of this input, with the columns of its partition.
    pub fn decode_rows(&self, batch: Batch) -> Result<Vec<Row>> {
        let mut rows = (batch.decode_rows)()?;
        if let Self::File(file) = self {
            for (name, text) in &file.partition {
                for row in rows.iter_mut().filter(|row| row.find_value(name).is_none()) {
                    row.push_value(
                        name.clone(),
                        text.clone().map_or(Value::Missing, Value::Untyped),
                    );
                }
            }
        }
        Ok(rows)
    }

    pub fn describe_row(&self, number: u64, key: Option<&[u8]>) -> String {
        let location = match self.get_format() {
            Some(FileFormat::JsonLines(_)) => Some(format!("line {number}")),
            Some(_) => Some(format!("row {number}")),
            None => None,
        };
        let key = key.map(|key| format!("key {}", quote_name(key)));
        Vec::from_iter(location.into_iter().chain(key)).join(", ")
    }
}

impl fmt::Display for Input {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::File(file) => file.path.display().fmt(formatter),
            Self::Redis(input) => write!(formatter, "Redis at {}", input.address),
        }
    }
}
