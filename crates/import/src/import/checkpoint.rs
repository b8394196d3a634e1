//! Stores how far the acknowledged writes reach, for the next run of the same import.
//!
//! The file only tells how many rows are worth comparing with the cluster, and `stored_rows` decides
//! which are skipped. So a lost or outdated file only costs time.

use anyhow::{Context, Result};
use bytes::Bytes;
use std::path::{Path, PathBuf};
use xxhash_rust::xxh3::xxh3_128;

/// A point in the sequence of all inputs.
#[derive(Clone, Copy, Default)]
pub struct Cursor {
    pub input_index: usize,
    /// Within that input.
    pub offset: u64,
    /// The rows before the cursor.
    pub row_count: u64,
    /// The keys before the cursor that are not hashes.
    pub skipped_key_count: u64,
    pub fraction: f64,
}

#[derive(Default)]
pub struct Checkpoint {
    pub cursor: Cursor,
    /// The rows before the cursor that were written.
    pub written_count: u64,
    pub last_key: Bytes,
}

impl Checkpoint {
    /// Moves past a batch of which the cluster has `written_count` rows.
    pub fn add_batch(&mut self, cursor: Cursor, written_count: usize, last_key: Option<Bytes>) {
        self.cursor = cursor;
        self.written_count += written_count as u64;
        if let Some(key) = last_key {
            self.last_key = key;
        }
    }
}

pub struct CheckpointFile {
    /// `None` once the file has proved unwritable.
    path: Option<PathBuf>,
}

impl CheckpointFile {
    /// `identity` has everything that decides which writes precede a cursor.
    pub fn new(directory: Option<&Path>, identity: &str) -> Self {
        let default_directory = || {
            std::env::home_dir()
                .unwrap_or_default()
                .join(".cache/vecgraft")
        };
        let directory = directory.map_or_else(default_directory, Path::to_owned);
        // Another version may convert or count rows differently.
        let digest = xxh3_128(format!("{} {identity}", env!("CARGO_PKG_VERSION")).as_bytes());
        Self {
            path: Some(directory.join(format!("import-{digest:032x}.json"))),
        }
    }

    /// Returns the number of rows before the cursor of the stored checkpoint.
    pub fn load_row_count(&self) -> Option<u64> {
        serde_json::from_slice(&fs_err::read(self.path.as_ref()?).ok()?).ok()
    }

    pub fn store_checkpoint(&mut self, checkpoint: &Checkpoint) {
        let Some(path) = &self.path else {
            return;
        };
        if let Err(error) = write_file(path, checkpoint) {
            eprintln!(
                "warning: this import cannot be resumed; give a writable --progress-dir: {error:#}"
            );
            self.path = None;
        }
    }

    pub fn remove_checkpoint(&self) -> Result<()> {
        match self.path.as_ref().filter(|path| path.exists()) {
            Some(path) => {
                fs_err::remove_file(path).context("cannot remove the progress of the import")
            }
            None => Ok(()),
        }
    }
}

fn write_file(path: &Path, checkpoint: &Checkpoint) -> Result<()> {
    let staged_path = path.with_extension("staged");
    fs_err::create_dir_all(path.with_file_name(""))?;
    fs_err::write(&staged_path, checkpoint.cursor.row_count.to_string())?;
    Ok(fs_err::rename(staged_path, path)?)
}
