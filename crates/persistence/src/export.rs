//! Streams the files of a backup to a caller that stores them elsewhere, without local disk space.
//!
//! They are those of `checkpoint/`, and last `log.entries`, which [`import_log`] turns into a log:
//!
//! ```text
//! (u64le index | u32le header_bytes | u32le record_bytes | header | record)*
//! ```

use crate::backup::{LOG_COPY_BYTES, find_backup_end, iterate_log, write_log};
use crate::chunk_readers::{choose_thread_count, copy_chunks};
use crate::data_directory::{CHECKPOINT_DIRECTORY, remove_directory_if_present};
use crate::manifest_file::{CheckpointManifest, MANIFEST_NAME, VectorFile, is_chunk_file_name};
use crate::pacing::{FULL_WRITE_BYTES, Pacer};
use crate::section_file::{ChunkLocation, Section};
use crate::{LOG_DIRECTORY, PersistenceError, WriteOptions};
use serde::{Deserialize, Serialize};
use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use vecgraft_disk::{AlignedBuffer, BLOCK_BYTES};
use vecgraft_log::{Lease, Log, LogEntry};
use vecgraft_model::{Lineage, LogIndex, Position};
use vecgraft_store::{ExportSnapshot, Store};
use vecgraft_vectors::SaveControl;
use xxhash_rust::xxh3::xxh3_64;

pub const LOG_ENTRIES_NAME: &str = "log.entries";
pub(crate) const ENTRY_PREFIX_BYTES: usize = 16;

/// Returns whether an export can have a file of this name.
pub fn is_backup_file_name(name: &str) -> bool {
    match name.split_once('/') {
        Some((CHECKPOINT_DIRECTORY, name)) => name == MANIFEST_NAME || is_chunk_file_name(name),
        _ => name == LOG_ENTRIES_NAME,
    }
}

/// The last log entry of a backup. A log that has the same entry has the same ones before it.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub struct LogEnd {
    pub index: LogIndex,
    header_hash: u64,
    record_hash: u64,
}

impl LogEnd {
    fn read(log: &Log, index: LogIndex) -> Result<Self, PersistenceError> {
        let entry = log.read(index, index, 1)?.pop();
        let entry = entry.ok_or(PersistenceError::LogPurged)?;
        Ok(Self {
            index,
            header_hash: xxh3_64(&entry.header),
            record_hash: xxh3_64(&entry.record),
        })
    }
}

/// Returns the bytes of the entries from `first_index` on. It reads the first ones, because the log's
/// own estimate assumes that the entries of a segment have one size.
pub fn estimate_log_bytes(log: &Log, first_index: LogIndex) -> Result<u64, PersistenceError> {
    const MAX_READ_BYTES: usize = 64 << 20;
    let (mut byte_count, mut next_index) = (0, first_index);
    for entries in iterate_log(log, first_index..=log.get_bounds().commit_index) {
        for entry in entries? {
            (byte_count, next_index) = (byte_count + entry.get_byte_count(), entry.index + 1);
        }
        if byte_count >= MAX_READ_BYTES {
            return Ok(byte_count as u64 + log.estimate_bytes_from(next_index));
        }
    }
    Ok(byte_count as u64)
}

/// Appends bytes to the named file. Each file of `checkpoint/` ends before the next one begins, and
/// `log.entries` grows beside them.
type AppendBytes<'a> = dyn FnMut(&str, &[u8]) -> io::Result<()> + 'a;

/// The state that an export restores.
pub struct BackupEnd {
    pub position: Position,
    pub lineage: Lineage,
    /// The state has every write that was committed before this time.
    pub time: SystemTime,
    pub log_end: LogEnd,
}

pub struct BackupExport<'a> {
    store: &'a Store,
    log: &'a Log,
    lease: Lease,
    earlier_end: Option<LogEnd>,
}

impl<'a> BackupExport<'a> {
    /// Prepares to export a new checkpoint of `store`, which keeps applying `log`.
    pub fn begin(store: &'a Store, log: &'a Log) -> Result<Self, PersistenceError> {
        let lease = log.acquire_lease(store.get_cursor().log_index);
        Ok(Self {
            store,
            log,
            lease: lease.ok_or(PersistenceError::LogPurged)?,
            earlier_end: None,
        })
    }

    /// Prepares to export only the entries that follow an earlier export's. Returns `None` unless
    /// `store` has applied `earlier_end`, and `log` still has it.
    pub fn continue_after(store: &'a Store, log: &'a Log, earlier_end: LogEnd) -> Option<Self> {
        let lease = log.acquire_lease(earlier_end.index)?;
        let is_prefix = store.get_cursor().log_index >= earlier_end.index
            && LogEnd::read(log, earlier_end.index).ok()? == earlier_end;
        is_prefix.then_some(Self {
            store,
            log,
            lease,
            earlier_end: Some(earlier_end),
        })
    }

    /// The backup includes every write applied before the call. It is valid only if the node has not
    /// dropped the store by the end of the call, because the log may have been reset before the lease.
    pub fn write_files(
        self,
        options: &WriteOptions,
        measure_lag: &dyn Fn() -> Duration,
        append_bytes: &mut AppendBytes,
    ) -> Result<BackupEnd, PersistenceError> {
        let mut writer = ExportWriter {
            export: &self,
            pacer: Pacer::new(self.log, options),
            append_bytes,
            next_index: 0,
            log_bytes: 0,
        };
        let redo_until = match self.earlier_end {
            Some(end) => {
                writer.next_index = end.index + 1;
                end.index
            }
            None => {
                let manifest = CheckpointManifest::begin(self.store, false);
                writer.next_index = manifest.snapshot.get_cursor().log_index.max(1);
                export_checkpoint(self.store, manifest, &mut |name, bytes| {
                    writer.append_paced(name, bytes)?;
                    // The log must not take more than half of the upload, or the checkpoint might never end.
                    let max_log_bytes = writer.pacer.get_written_bytes() - writer.log_bytes;
                    let last_index = self.store.get_cursor().log_index;
                    (writer.append_log(last_index, max_log_bytes)).map_err(io::Error::other)
                })?
                .redo_until
            }
        };
        // The store advances meanwhile, so the time is taken first.
        let time = SystemTime::now() - measure_lag();
        let (end_cursor, lineage) = find_backup_end(self.store, redo_until)
            .map(|snapshot| (snapshot.get_cursor(), snapshot.get_lineage().clone()))?;
        writer.append_log(end_cursor.log_index, u64::MAX)?;
        let log_end = LogEnd::read(self.log, end_cursor.log_index)?;
        match self.lease.is_broken() {
            true => Err(PersistenceError::LogPurged),
            false => Ok(BackupEnd {
                position: end_cursor.position,
                lineage,
                time,
                log_end,
            }),
        }
    }
}

struct ExportWriter<'a, 'b> {
    export: &'a BackupExport<'a>,
    pacer: Pacer<'a>,
    append_bytes: &'a mut AppendBytes<'b>,
    /// The first entry that `log.entries` lacks.
    next_index: LogIndex,
    log_bytes: u64,
}

impl ExportWriter<'_, '_> {
    fn append_paced(&mut self, name: &str, bytes: &[u8]) -> io::Result<()> {
        if self.export.lease.is_broken() {
            return Err(io::Error::other(PersistenceError::LogPurged));
        }
        self.log_bytes += bytes.len() as u64 * u64::from(name == LOG_ENTRIES_NAME);
        // An empty file exists too.
        (self.append_bytes)(name, &[])?;
        bytes.chunks(FULL_WRITE_BYTES).try_for_each(|part| {
            (self.append_bytes)(name, part)?;
            self.pacer.pace_write(part.len())
        })
    }

    /// Appends entries through `last_index` until `log_bytes` reaches `max_bytes`, and lets the log purge them.
    fn append_log(&mut self, last_index: LogIndex, max_bytes: u64) -> Result<(), PersistenceError> {
        let mut batches = iterate_log(self.export.log, self.next_index..=last_index);
        while self.log_bytes < max_bytes
            && let Some(entries) = batches.next()
        {
            let mut bytes = Vec::new();
            for entry in entries? {
                bytes.extend(entry.index.to_le_bytes());
                bytes.extend((entry.header.len() as u32).to_le_bytes());
                bytes.extend((entry.record.len() as u32).to_le_bytes());
                bytes.extend_from_slice(&entry.header);
                self.next_index = entry.index + 1;
                // The last entry is read again for `LogEnd`.
                self.export.lease.advance(entry.index);
                if entry.record.len() < LOG_COPY_BYTES {
                    bytes.extend_from_slice(&entry.record);
                } else {
                    self.append_paced(LOG_ENTRIES_NAME, &std::mem::take(&mut bytes))?;
                    self.append_paced(LOG_ENTRIES_NAME, &entry.record)?;
                }
            }
            self.append_paced(LOG_ENTRIES_NAME, &bytes)?;
        }
        Ok(())
    }
}

fn export_checkpoint(
    store: &Store,
    mut manifest: CheckpointManifest,
    append_bytes: &mut AppendBytes,
) -> Result<CheckpointManifest, PersistenceError> {
    let locate_file = |name: &str| format!("{CHECKPOINT_DIRECTORY}/{name}");
    let snapshot = &manifest.snapshot;
    for section in Section::iterate_sections(snapshot) {
        let name = locate_file(&section.get_file_name(manifest.id));
        let (chunk_ids, estimated_bytes) = section.list_chunks(snapshot);
        let mut offset = 0;
        copy_chunks::<_, PersistenceError>(
            &chunk_ids,
            choose_thread_count(estimated_bytes),
            |chunk_id, bytes| Ok(store.read_chunk(snapshot, chunk_id, bytes).map(drop)?),
            |chunk_id, bytes| {
                (manifest.chunks).push((chunk_id, ChunkLocation::describe(offset, bytes)));
                offset += bytes.len() as u64;
                Ok(append_bytes(&name, bytes)?)
            },
        )?;
        let padding_bytes = offset.next_multiple_of(BLOCK_BYTES as u64) - offset;
        append_bytes(&name, &[0; BLOCK_BYTES][..padding_bytes as usize])?;
    }
    let mut buffer = AlignedBuffer::default();
    'tables: for result in VectorFile::iterate_tables(store, snapshot) {
        let (file, table) = result?;
        let name = locate_file(&file.get_name());
        let (header, steps) = (
            table.encode_file_header(),
            table.list_steps(file.slot_count),
        );
        // An upload can stall, and must not keep a dropped table in memory meanwhile.
        drop(table);
        append_bytes(&name, &header)?;
        for slots in steps {
            let bytes = match store.get_vector_table(file.table_id) {
                Some(table) => table.export_chunk(slots, &mut buffer)?,
                None => continue 'tables,
            };
            append_bytes(&name, bytes)?;
        }
        manifest.vector_files.push(file);
    }
    manifest.end_copy(store);
    let mut bytes = Vec::new();
    manifest.encode(&mut bytes)?;
    append_bytes(&locate_file(MANIFEST_NAME), &bytes)?;
    Ok(manifest)
}

/// Returns the index of an entry in `log.entries`, and the sizes of its header and its record.
pub(crate) fn decode_entry_prefix(prefix: [u8; ENTRY_PREFIX_BYTES]) -> (LogIndex, usize, usize) {
    let prefix = u128::from_le_bytes(prefix);
    let get_size = |shift: u32| (prefix >> shift) as u32 as usize;
    (prefix as u64, get_size(64), get_size(96))
}

/// Replaces the log of `directory` with a durable one that holds its `log.entries`.
pub fn import_log(directory: &Path) -> Result<Arc<Log>, PersistenceError> {
    let mut reader = BufReader::new(fs_err::File::open(directory.join(LOG_ENTRIES_NAME))?);
    let mut read_entry = || {
        if reader.fill_buf()?.is_empty() {
            return Ok(None);
        }
        let mut prefix = [0; ENTRY_PREFIX_BYTES];
        reader.read_exact(&mut prefix)?;
        let (index, header_bytes, record_bytes) = decode_entry_prefix(prefix);
        let mut read_bytes = |byte_count| {
            let mut bytes = vec![0; byte_count];
            reader.read_exact(&mut bytes).map(|()| bytes.into())
        };
        Ok(Some(vec![LogEntry {
            index,
            header: read_bytes(header_bytes)?,
            record: read_bytes(record_bytes)?,
        }]))
    };
    let log_directory = directory.join(LOG_DIRECTORY);
    remove_directory_if_present(&log_directory)?;
    write_log(
        &log_directory,
        std::iter::from_fn(|| read_entry().transpose()),
    )
}
