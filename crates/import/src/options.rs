//! The flags of `vecgraft import`.

use crate::row::is_within;
use std::path::PathBuf;
use vecgraft_bench::client::ConnectionOptions;
use vecgraft_bench::dataset::Metric;

#[derive(Clone, Debug, clap::Args)]
pub struct ImportOptions {
    /// Parquet or JSON Lines files, directories of them, or .fbin and .npy matrices
    #[arg(value_name = "FILE", required_unless_present = "redis_url")]
    pub(crate) paths: Vec<PathBuf>,
    /// Copies the hashes of a running Redis, such as redis://:PASSWORD@HOST:6379/0 or rediss://HOST
    #[arg(long = "from-redis", env = "VECGRAFT_FROM_REDIS", hide_env_values = true, value_name = "URL", conflicts_with_all = ["paths", "key_column", "first_id"])]
    pub(crate) redis_url: Option<String>,
    #[command(flatten)]
    pub(crate) connection: ConnectionOptions,
    /// User whose password --password-file holds
    #[arg(long, env = "VECGRAFT_USER", requires = "password_file")]
    pub(crate) user: Option<String>,
    /// Connects to the nodes with TLS, and trusts the authority in this PEM file
    #[arg(long, env = "VECGRAFT_TLS_CA_FILE")]
    pub(crate) tls_ca_file: Option<PathBuf>,
    /// Start of each key [default: doc:]; with --from-redis, of the keys to copy [default: all]
    #[arg(long, env = "VECGRAFT_PREFIX")]
    pub(crate) prefix: Option<String>,
    /// Column with the rest of each key [default: id]
    #[arg(long, env = "VECGRAFT_KEY_COLUMN")]
    pub(crate) key_column: Option<String>,
    /// Numbers the rows from this value instead [default for a matrix: 0]
    #[arg(long, env = "VECGRAFT_FIRST_ID", conflicts_with = "key_column")]
    pub(crate) first_id: Option<u64>,
    /// Columns to import, as NAME[,NAME…] [default: all]
    #[arg(long, env = "VECGRAFT_COLUMNS", value_delimiter = ',')]
    pub(crate) columns: Vec<String>,
    /// Stores columns under other names, as COLUMN=FIELD[,COLUMN=FIELD…]
    #[arg(long = "rename", env = "VECGRAFT_RENAME", value_delimiter = ',', value_parser = parse_renaming)]
    pub(crate) renamings: Vec<(String, String)>,
    /// Hash field of the vector [default for a matrix: v; otherwise those of the index]
    #[arg(long, env = "VECGRAFT_FIELD")]
    pub(crate) field: Option<String>,
    /// Creates an index of this name over the vectors, or checks that the existing one covers them
    #[arg(long, env = "VECGRAFT_INDEX")]
    pub(crate) index: Option<String>,
    /// Metric of the index [default: that of the existing index, or l2]
    #[arg(
        long,
        env = "VECGRAFT_METRIC",
        value_enum,
        ignore_case = true,
        requires = "index"
    )]
    pub(crate) metric: Option<Metric>,
    /// Begins at the first row, even if the same command was interrupted
    #[arg(long, env = "VECGRAFT_RESTART")]
    pub(crate) restart: bool,
}

impl ImportOptions {
    pub(crate) fn get_prefix(&self) -> &str {
        let default_prefix = if self.redis_url.is_some() { "" } else { "doc:" };
        self.prefix.as_deref().unwrap_or(default_prefix)
    }

    pub(crate) fn get_key_column(&self) -> &str {
        self.key_column.as_deref().unwrap_or("id")
    }

    /// Returns true for a selected column, for a member of it, and for a structure that holds one.
    pub(crate) fn is_column_selected(&self, column: &[u8]) -> bool {
        let mut names = self.columns.iter().map(String::as_bytes);
        self.columns.is_empty()
            || names.any(|name| is_within(column, name) || is_within(name, column))
    }

    pub(crate) fn get_field_name<'a>(&'a self, column: &'a [u8]) -> &'a [u8] {
        let renaming = (self.renamings.iter()).find(|(old_name, _)| old_name.as_bytes() == column);
        renaming.map_or(column, |(_, new_name)| new_name.as_bytes())
    }
}

fn parse_renaming(text: &str) -> Result<(String, String), &'static str> {
    let (column, field) = text.split_once('=').ok_or("expected COLUMN=FIELD")?;
    Ok((column.to_owned(), field.to_owned()))
}
