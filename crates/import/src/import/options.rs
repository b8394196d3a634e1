//! The flags of `vecgraft import`.

use crate::row::{RESERVED_COLUMNS, is_within};
use crate::source::RedisOptions;
use std::path::PathBuf;
use vecgraft_bench::dataset::Metric;
use vecgraft_client::ConnectionOptions;

/// pandas stores an unnamed index, such as that of a filtered frame, in a column of this name.
const PANDAS_INDEX_PREFIX: &[u8] = b"__index_level_";

#[derive(Debug, clap::Args)]
pub struct ImportOptions {
    /// Parquet or JSON Lines files, .fbin or .npy matrices, or directories of them
    #[arg(
        value_name = "FILE",
        required_unless_present = "redis_url",
        conflicts_with = "redis_url"
    )]
    pub(super) paths: Vec<PathBuf>,
    #[command(flatten)]
    pub(super) mapping: Mapping,
    /// Creates an index of this name over the vectors, or checks that the existing one covers them
    #[arg(long, env = "VECGRAFT_INDEX")]
    pub(super) index: Option<String>,
    /// Metric of the index [default: that of the existing index, or l2]
    #[arg(
        long,
        env = "VECGRAFT_METRIC",
        value_enum,
        ignore_case = true,
        requires = "index"
    )]
    pub(super) metric: Option<Metric>,
    /// Begins at the first row, even if the same import was interrupted
    #[arg(long)]
    pub(super) restart: bool,
    /// Directory for the progress of unfinished imports [default: ~/.cache/vecgraft]
    #[arg(long, env = "VECGRAFT_PROGRESS_DIR", value_name = "DIRECTORY")]
    pub(super) progress_dir: Option<PathBuf>,
    #[command(flatten)]
    pub(super) connection: ConnectionOptions,
    #[command(flatten)]
    pub(super) redis: RedisOptions,
}

/// The flags that decide the key and the fields of a row.
#[derive(Debug, clap::Args)]
pub(super) struct Mapping {
    /// Start of each key [default: doc:]. Of an export or a Redis, imports only the keys with it [default: all]
    #[arg(long, env = "VECGRAFT_PREFIX")]
    pub prefix: Option<String>,
    /// Column with the rest of each key [default: id]
    #[arg(
        long,
        env = "VECGRAFT_KEY_COLUMN",
        value_name = "COLUMN",
        conflicts_with = "redis_url"
    )]
    pub key_column: Option<String>,
    /// Numbers the rows from this value instead. Only with this flag does a matrix replace stored vectors [default for a matrix: 0]
    #[arg(long, env = "VECGRAFT_FIRST_ID", conflicts_with_all = ["key_column", "redis_url"])]
    pub first_id: Option<u64>,
    /// Columns to store, as NAME[,NAME…] [default: all]
    #[arg(long, env = "VECGRAFT_COLUMNS", value_delimiter = ',')]
    pub columns: Vec<String>,
    /// Stores columns under other names, as COLUMN=FIELD[,COLUMN=FIELD…]
    #[arg(long = "rename", env = "VECGRAFT_RENAME", value_delimiter = ',', value_parser = parse_renaming)]
    pub renamings: Vec<(String, String)>,
    /// Hash field that holds the vector [default: v for a matrix; otherwise the long lists of floats]
    #[arg(long, env = "VECGRAFT_FIELD")]
    pub field: Option<String>,
}

impl Mapping {
    pub fn get_prefix(&self, has_whole_key: bool) -> &str {
        (self.prefix.as_deref()).unwrap_or(if has_whole_key { "" } else { "doc:" })
    }

    pub fn get_key_column(&self) -> &str {
        self.key_column.as_deref().unwrap_or("id")
    }

    pub fn get_matrix_column(&self) -> &str {
        self.field.as_deref().unwrap_or("v")
    }

    /// Tells whether a top-level column holds the key or a stored value.
    pub fn is_column_needed(&self, column: &str) -> bool {
        let mut names = (self.columns.iter().map(String::as_str)).chain([self.get_key_column()]);
        RESERVED_COLUMNS.contains(&column)
            || self.is_column_stored(column.as_bytes())
            || names.any(|name| is_within(name.as_bytes(), column.as_bytes()))
    }

    pub fn is_column_stored(&self, column: &[u8]) -> bool {
        self.columns.is_empty()
            || (self.columns.iter()).any(|name| is_within(column, name.as_bytes()))
    }

    /// Returns the hash field of a column, or `None` if it is not stored.
    pub fn get_field_name<'a>(&'a self, column: &'a [u8], has_whole_key: bool) -> Option<&'a [u8]> {
        let renaming = (self.renamings.iter()).find(|(old_name, _)| old_name.as_bytes() == column);
        let name = renaming.map_or(column, |(_, new_name)| new_name.as_bytes());
        let is_pandas_index = !has_whole_key && name.starts_with(PANDAS_INDEX_PREFIX);
        (self.is_column_stored(column) && !is_pandas_index).then_some(name)
    }

    pub fn is_vector_field(&self, field: &[u8]) -> bool {
        (self.field.as_ref()).is_some_and(|name| name.as_bytes() == field)
    }
}

fn parse_renaming(text: &str) -> Result<(String, String), &'static str> {
    let (column, field) = text.split_once('=').ok_or("expected COLUMN=FIELD")?;
    Ok((column.to_owned(), field.to_owned()))
}
