//! The file that lists the parts of an export, and tells an incomplete export from a complete one.

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use std::io::{ErrorKind, Write};
use std::path::Path;

/// Readers of Parquet directories skip a name with a leading underscore.
pub const MANIFEST_NAME: &str = "_vecgraft_export.json";
pub const MANIFEST_VERSION: u32 = 1;

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Column {
    pub name: String,
    pub kind: ColumnKind,
}

#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ColumnKind {
    Text,
    Binary,
    /// A list of FLOAT32.
    Vector,
}

#[derive(Deserialize, Serialize)]
pub struct Part {
    pub name: String,
    pub byte_count: u64,
}

#[derive(Default, Deserialize, Serialize)]
pub struct Manifest {
    pub version: u32,
    pub cluster_id: String,
    pub key_prefix: String,
    /// That of the parts' names.
    pub extension: String,
    /// The Parquet columns of hash fields, which all parts share.
    pub columns: Vec<Column>,
    /// Each document was read at one position from the first to the last.
    pub first_position: u64,
    pub last_position: u64,
    pub document_count: u64,
    /// The `SCAN` cursor after the parts, or `None` if the export is complete.
    pub next_cursor: Option<u64>,
    pub parts: Vec<Part>,
}

impl Manifest {
    pub fn read_file(directory: &Path) -> Result<Option<Self>> {
        let path = directory.join(MANIFEST_NAME);
        let bytes = match fs_err::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        let manifest: Self = serde_json::from_slice(&bytes)
            .with_context(|| format!("cannot parse {}", path.display()))?;
        ensure!(
            manifest.version == MANIFEST_VERSION,
            "{} has version {}: expected {MANIFEST_VERSION}",
            path.display(),
            manifest.version
        );
        Ok(Some(manifest))
    }

    /// Replaces the file atomically and durably.
    pub fn write_file(&self, directory: &Path) -> Result<()> {
        let path = directory.join(MANIFEST_NAME);
        let staged_path = path.with_extension("staged");
        let mut file = fs_err::File::create(&staged_path)?;
        file.write_all(&serde_json::to_vec_pretty(self)?)?;
        file.sync_all()?;
        fs_err::rename(staged_path, path)?;
        Ok(fs_err::File::open(directory)?.sync_all()?)
    }

    /// Fails unless `directory` has each part, with its size.
    pub fn check_parts(&self, directory: &Path) -> Result<()> {
        for Part { name, byte_count } in &self.parts {
            let path = directory.join(name);
            let metadata = fs_err::metadata(&path).context("the export lacks a part")?;
            ensure!(
                metadata.len() == *byte_count,
                "{} has {} bytes, but {MANIFEST_NAME} lists {byte_count}",
                path.display(),
                metadata.len()
            );
        }
        Ok(())
    }
}
