//! Finds the position that the files of an export restore to, without loading them.
//!
//! A redo skips each record that was planned on another one. So a checkpoint with the log of another
//! history loads and verifies, and lacks all writes of that log.

use crate::PersistenceError;
use crate::backup::LOG_COPY_BYTES;
use crate::data_directory::CHECKPOINT_DIRECTORY;
use crate::export::{ENTRY_PREFIX_BYTES, LOG_ENTRIES_NAME, decode_entry_prefix};
use crate::manifest_file::{CheckpointManifest, MANIFEST_NAME};
use std::io::{BufRead, BufReader};
use std::path::Path;
use vecgraft_model::Cursor;
use vecgraft_store::{Record, compute_record_hash};

/// Takes the bytes of an export's files in their order, and holds one log entry at a time.
#[derive(Default)]
pub struct PositionCheck {
    /// The checkpoint's manifest until `cursor` is set, and then the start of an entry.
    buffer: Vec<u8>,
    cursor: Option<Cursor>,
    graph_version: (u64, bool),
}

fn get_manifest_name() -> String {
    format!("{CHECKPOINT_DIRECTORY}/{MANIFEST_NAME}")
}

fn describe_log_damage(reason: String) -> PersistenceError {
    let path = LOG_ENTRIES_NAME.into();
    PersistenceError::Damaged { path, reason }
}

impl PositionCheck {
    /// The other files are ignored.
    pub fn needs_file(name: &str) -> bool {
        name == LOG_ENTRIES_NAME || name == get_manifest_name()
    }

    /// Fails unless the files in `directory` restore to `expected_position`.
    pub fn check_directory(
        directory: &Path,
        expected_position: u64,
    ) -> Result<(), PersistenceError> {
        let mut check = Self::default();
        for name in [&get_manifest_name(), LOG_ENTRIES_NAME] {
            let file = fs_err::File::open(directory.join(name))?;
            let mut reader = BufReader::with_capacity(LOG_COPY_BYTES, file);
            while let byte_count @ 1.. = reader.fill_buf()?.len() {
                check = check.append_bytes(name, reader.buffer())?;
                reader.consume(byte_count);
            }
        }
        check.finish(expected_position).map(drop)
    }

    fn take_cursor(&mut self) -> Result<Cursor, PersistenceError> {
        if let Some(cursor) = self.cursor.take() {
            return Ok(cursor);
        }
        let bytes = std::mem::take(&mut self.buffer);
        let manifest = CheckpointManifest::decode(&bytes, get_manifest_name().into())?;
        self.graph_version = manifest.snapshot.get_graph_version();
        Ok(manifest.snapshot.get_cursor())
    }

    pub fn append_bytes(mut self, name: &str, bytes: &[u8]) -> Result<Self, PersistenceError> {
        if name != LOG_ENTRIES_NAME {
            if Self::needs_file(name) {
                self.buffer.extend_from_slice(bytes);
            }
            return Ok(self);
        }
        let mut cursor = self.take_cursor()?;
        self.buffer.extend_from_slice(bytes);
        let mut remainder = &self.buffer[..];
        while let Some((prefix, rest)) = remainder.split_first_chunk::<ENTRY_PREFIX_BYTES>() {
            let (index, header_bytes, record_bytes) = decode_entry_prefix(*prefix);
            let Some((entry, rest)) = rest.split_at_checked(header_bytes + record_bytes) else {
                break;
            };
            let bytes = &entry[header_bytes..];
            if index > cursor.log_index && !bytes.is_empty() {
                let record = Record::decode_record(bytes).map_err(describe_log_damage)?;
                if record.parent_hash == cursor.record_hash {
                    cursor = record.get_cursor(index, compute_record_hash(bytes));
                }
            }
            remainder = rest;
        }
        self.buffer.drain(..self.buffer.len() - remainder.len());
        self.cursor = Some(cursor);
        Ok(self)
    }

    /// Returns the checkpoint's `Manifest::get_graph_version`.
    pub fn finish(mut self, expected_position: u64) -> Result<(u64, bool), PersistenceError> {
        let position = self.take_cursor()?.position.0;
        match position == expected_position {
            true => Ok(self.graph_version),
            false => Err(PersistenceError::WrongPosition {
                position,
                expected_position,
            }),
        }
    }
}
