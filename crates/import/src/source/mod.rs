//! Reads rows in batches, from any offset at which an earlier batch ended.

mod json_lines;
mod matrix;
mod parquet;
mod redis;

use crate::ImportOptions;
use crate::row::Row;
use anyhow::{Result, bail, ensure};
use std::fmt;
use std::io::Read;
use std::path::{Path, PathBuf};

/// A few megabytes of ordinary rows, and enough to convert on all cores.
const BATCH_ROW_COUNT: usize = 512;
const PARQUET_MAGIC: &[u8] = b"PAR1";

pub(crate) struct Batch {
    pub rows: Vec<Row>,
    /// Opening the input at this offset continues after `rows`.
    pub end_offset: u64,
    /// The share of the input up to there.
    pub fraction: f64,
}

pub(crate) trait Source {
    fn read_batch(&mut self) -> Result<Option<Batch>>;
}

pub(crate) enum Input {
    Parquet(PathBuf),
    JsonLines(PathBuf),
    Matrix(PathBuf),
    Redis(Box<::redis::Client>),
}

impl Input {
    /// Returns at least one input. A directory stands for its data files, in the order of their names.
    pub fn list_inputs(options: &ImportOptions) -> Result<Vec<Self>> {
        if let Some(url) = &options.redis_url {
            return Ok(vec![Self::Redis(redis::parse_url(url)?.into())]);
        }
        let mut paths = Vec::new();
        for path in &options.paths {
            let first_index = paths.len();
            list_files(path, &mut paths)?;
            ensure!(
                paths.len() > first_index,
                "{} has no data file",
                path.display()
            );
        }
        paths.into_iter().map(Self::classify_file).collect()
    }

    fn classify_file(path: PathBuf) -> Result<Self> {
        let mut magic = Vec::new();
        (fs_err::File::open(&path)?.take(PARQUET_MAGIC.len() as u64)).read_to_end(&mut magic)?;
        let extension = path.extension().unwrap_or_default().to_ascii_lowercase();
        Ok(match extension.to_str().unwrap_or_default() {
            _ if magic == PARQUET_MAGIC => Self::Parquet(path),
            "parquet" => Self::Parquet(path),
            "jsonl" | "ndjson" | "json" | "gz" => Self::JsonLines(path),
            "csv" | "tsv" | "txt" | "xlsx" | "arrow" | "feather" | "zip" | "zst" | "npz" => bail!(
                "the format of {} is not supported: expected .parquet, .jsonl, .jsonl.gz, .fbin or .npy",
                path.display()
            ),
            _ => Self::Matrix(path),
        })
    }

    pub fn open_source<'a>(
        &self,
        options: &'a ImportOptions,
        offset: u64,
    ) -> Result<Box<dyn Source + 'a>> {
        Ok(match self {
            Self::Parquet(path) => Box::new(parquet::ParquetSource::open(path, options, offset)?),
            Self::JsonLines(path) => Box::new(json_lines::JsonLinesSource::open(path, offset)?),
            Self::Matrix(path) => Box::new(matrix::MatrixSource::open(path, options, offset)?),
            Self::Redis(client) => Box::new(redis::RedisSource::open(client, options, offset)?),
        })
    }

    /// Returns a text that changes whenever offsets into this input may lose their meaning.
    pub fn read_version(&self) -> Result<String> {
        match self {
            Self::Parquet(path) | Self::JsonLines(path) | Self::Matrix(path) => {
                let (metadata, path) = (fs_err::metadata(path)?, fs_err::canonicalize(path)?);
                Ok(format!(
                    "{path:?} {} {:?}",
                    metadata.len(),
                    metadata.modified()?
                ))
            }
            Self::Redis(client) => redis::read_run_id(client),
        }
    }

    pub fn describe_row(&self, row: &Row) -> String {
        match (self, &row.key) {
            (_, Some(key)) => format!("key {}", vecgraft_model::quote_bytes(key)),
            (Self::JsonLines(_), _) => format!("line {}", row.number),
            _ => format!("row {}", row.number),
        }
    }
}

impl fmt::Display for Input {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Parquet(path) | Self::JsonLines(path) | Self::Matrix(path) => {
                path.display().fmt(formatter)
            }
            Self::Redis(client) => write!(
                formatter,
                "Redis at {}",
                client.get_connection_info().addr()
            ),
        }
    }
}

/// Leaves out hidden files and markers such as `_SUCCESS`, as Spark and Arrow do.
fn list_files(path: &Path, paths: &mut Vec<PathBuf>) -> Result<()> {
    if !path.is_dir() {
        paths.push(path.to_owned());
        return Ok(());
    }
    let mut entries = fs_err::read_dir(path)?.collect::<Result<Vec<_>, _>>()?;
    entries.retain(|entry| !matches!(entry.file_name().as_encoded_bytes(), [b'.' | b'_', ..]));
    entries.sort_by_key(fs_err::DirEntry::file_name);
    for entry in entries {
        let path = entry.path();
        // Its files lack the column that the directory's name holds.
        ensure!(
            !(path.is_dir() && entry.file_name().as_encoded_bytes().contains(&b'=')),
            "{} is a partition, whose column is not in its files: write the data without partitions",
            path.display()
        );
        list_files(&path, paths)?;
    }
    Ok(())
}
