//! Stores how far the acknowledged writes reach, for the next run of the same import.
//!
//! Invariant: a run skips rows only if the inputs, the mapping and the indexes are unchanged, and the
//! same cluster has the position and the key of the last write. Losing the file only costs time.

use crate::session::{Session, call_at_position};
use anyhow::{Context, Result};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};
use vecgraft_client::Refusal;
use xxhash_rust::xxh3::xxh3_128;

/// A point in the sequence of all inputs.
#[derive(Clone, Copy, Default, Deserialize, Serialize)]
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

#[derive(Default, Deserialize, Serialize)]
pub struct Checkpoint {
    pub cursor: Cursor,
    /// The rows before the cursor that were written.
    pub written_count: u64,
    pub position: u64,
    pub last_key: Bytes,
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

    /// Returns the stored checkpoint if the cluster still has its writes.
    pub fn load_checkpoint(&self, session: &mut Session) -> Result<Option<Checkpoint>> {
        let bytes = self.path.as_ref().and_then(|path| fs_err::read(path).ok());
        let Some(checkpoint) =
            bytes.and_then(|bytes| serde_json::from_slice::<Checkpoint>(&bytes).ok())
        else {
            return Ok(None);
        };
        let has_writes = session.run_exchange(|connection, _| {
            match call_at_position(
                connection,
                checkpoint.position,
                &[b"EXISTS", &checkpoint.last_key],
            ) {
                Err(error) if error.is::<Refusal>() => Ok(false),
                result => Ok(result?.get_integer()? == 1),
            }
        })?;
        if !has_writes {
            eprintln!(
                "The cluster lacks the last write of the interrupted import, which therefore begins again."
            );
        }
        Ok(has_writes.then_some(checkpoint))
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
    fs_err::write(&staged_path, serde_json::to_vec(checkpoint)?)?;
    Ok(fs_err::rename(staged_path, path)?)
}
