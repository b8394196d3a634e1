//! The file that names a checkpoint's other files and locates its chunks.
//!
//! ```text
//! magic "VGCHKPNT" | version u32le | postcard(CheckpointManifest) | CRC-32C of all before, u32le
//! ```
//!
//! Invariant: it is replaced by one rename, after everything that it names is durable.

use crate::PersistenceError;
use crate::history_file::History;
use crate::section_file::{ChunkLocation, Section};
use crc_fast::{CrcAlgorithm, Digest};
use serde::{Deserialize, Serialize};
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};
use vecgraft_disk::{is_id_name, sync_directory};
use vecgraft_log::strip_checksum;
use vecgraft_model::{Cursor, LogIndex, TableId};
use vecgraft_store::{ChunkId, ExportSnapshot, Manifest, SnapshotError, Store, VectorTableHandle};

const MAGIC: &[u8; 8] = b"VGCHKPNT";
const FORMAT_VERSION: u32 = 2;
pub(crate) const MANIFEST_NAME: &str = "manifest";
const STAGED_MANIFEST_NAME: &str = "manifest.new";

/// Returns whether `name` is that of a section file or a vector file.
pub(crate) fn is_chunk_file_name(name: &str) -> bool {
    let is_section = |section: Section| is_id_name(name, section.get_suffix());
    let vector_ids = (name.strip_suffix(".vectors")).and_then(|stem| stem.split_once('-'));
    Section::ALL.into_iter().any(is_section)
        || vector_ids
            .is_some_and(|(id, table_id)| is_id_name(id, "") && table_id.parse::<u32>().is_ok())
}

/// Lists the files of checkpoints in `directory`, except the manifest.
pub(crate) fn list_checkpoint_files(directory: &Path) -> io::Result<Vec<String>> {
    let mut names = vecgraft_disk::list_file_names(directory)?;
    names.retain(|name| is_chunk_file_name(name) || name == STAGED_MANIFEST_NAME);
    Ok(names)
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct CheckpointInfo {
    /// The redo starts after this entry.
    pub cursor: Cursor,
    /// The last entry that the copy may reflect. A later, unfinished checkpoint or disk mode can
    /// make the vectors newer still, but never newer than the durable log.
    pub redo_until: LogIndex,
    pub byte_count: u64,
    /// The part of `byte_count` that is freed when the checkpoint is replaced.
    pub section_bytes: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct VectorFile {
    pub table_id: TableId,
    pub file_id: u64,
    pub slot_count: u32,
}

impl VectorFile {
    /// Yields the tables of `snapshot` that `store` still has, each with its file.
    pub fn iterate_tables(
        store: &Store,
        snapshot: &Manifest,
    ) -> impl Iterator<Item = Result<(Self, VectorTableHandle), PersistenceError>> {
        (snapshot.list_tables().into_iter()).filter_map(|(table_id, slot_count)| {
            let table = store.get_vector_table(table_id)?;
            let file = Self {
                table_id,
                file_id: table.get_file_id(),
                slot_count,
            };
            Some(match table.get_damage() {
                Some(damage) => Err(damage.into()),
                None => Ok((file, table)),
            })
        })
    }

    pub fn get_name(self) -> String {
        format!("{:016x}-{}.vectors", self.file_id, self.table_id.0)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct CheckpointManifest {
    /// Random, so that an attempt never reuses the file names of another.
    pub id: u64,
    pub snapshot: Manifest,
    pub redo_until: LogIndex,
    pub chunks: Vec<(ChunkId, ChunkLocation)>,
    /// A table that was dropped while the checkpoint was written may have no file.
    pub vector_files: Vec<VectorFile>,
    /// A node wrote it for its own data directory. Version 1 lacks this field.
    pub is_in_place: bool,
}

/// Lets a manifest, which holds every quantizer, reach its file without a copy in memory.
struct ChecksumWriter<'a> {
    file: &'a mut dyn Write,
    digest: Digest,
    /// Postcard does not pass on the error of a write.
    error: Option<io::Error>,
}

impl Write for ChecksumWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.digest.update(bytes);
        let result = self.file.write_all(bytes).map(|()| bytes.len());
        result.map_err(|error| self.error.insert(error).kind().into())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl CheckpointManifest {
    pub fn begin(store: &Store, is_in_place: bool) -> Self {
        Self {
            id: rand::random(),
            snapshot: store.begin_snapshot(),
            redo_until: 0,
            chunks: Vec::new(),
            vector_files: Vec::new(),
            is_in_place,
        }
    }

    /// Call it once all chunks and vectors have been read from `store`.
    pub fn end_copy(&mut self, store: &Store) {
        self.redo_until = (store.get_started_index()).max(self.snapshot.get_cursor().log_index);
    }

    pub fn get_info(&self) -> CheckpointInfo {
        CheckpointInfo {
            cursor: self.snapshot.get_cursor(),
            redo_until: self.redo_until,
            byte_count: self.snapshot.get_total_bytes(),
            section_bytes: self.chunks.iter().map(|chunk| chunk.1.byte_count).sum(),
        }
    }

    pub fn get_history(&self) -> History {
        (
            self.snapshot.get_lineage().clone(),
            self.snapshot.get_cursor(),
        )
    }

    pub fn list_file_names(&self) -> Vec<String> {
        let section_names = Section::ALL.map(|section| section.get_file_name(self.id));
        let vector_names = self.vector_files.iter().map(|file| file.get_name());
        vector_names.chain(section_names).collect()
    }

    /// Returns `None` if `directory` holds no checkpoint.
    pub fn read(directory: &Path) -> Result<Option<Self>, PersistenceError> {
        let path = directory.join(MANIFEST_NAME);
        let bytes = match fs_err::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            outcome => outcome?,
        };
        Self::decode(&bytes, path).map(Some)
    }

    /// `path` names the file in errors.
    pub fn decode(bytes: &[u8], path: PathBuf) -> Result<Self, PersistenceError> {
        let describe_damage = |reason: String| PersistenceError::Damaged {
            path: path.clone(),
            reason,
        };
        let (version, body) = strip_checksum(bytes)
            .and_then(|content| content.strip_prefix(MAGIC)?.split_first_chunk())
            .ok_or_else(|| describe_damage("its magic number or checksum is wrong".to_owned()))?;
        let (version, expected_version) = (u32::from_le_bytes(*version), FORMAT_VERSION);
        if !(1..=expected_version).contains(&version) {
            return Err(PersistenceError::UnsupportedVersion {
                path,
                version,
                expected_version,
            });
        }
        postcard::from_bytes(&[body, &[0]].concat()).map_err(|error| {
            // postcard discards the error of the embedded snapshot manifest.
            let snapshot =
                postcard::from_bytes(body).map(|(_id, bytes): (u64, _)| Manifest::decode(bytes));
            match snapshot {
                Ok(Err(error @ SnapshotError::UnsupportedVersion { .. })) => error.into(),
                _ => describe_damage(error.to_string()),
            }
        })
    }

    /// Makes the manifest and the names of all files durable, without changing the checkpoint.
    pub fn stage(&self, directory: &Path) -> io::Result<()> {
        let mut file = fs_err::File::create(directory.join(STAGED_MANIFEST_NAME))?;
        self.encode(&mut file)?;
        file.sync_all()?;
        sync_directory(directory)
    }

    pub fn encode(&self, file: &mut dyn Write) -> io::Result<()> {
        let mut writer = BufWriter::new(ChecksumWriter {
            file,
            digest: Digest::new(CrcAlgorithm::Crc32Iscsi),
            error: None,
        });
        writer.write_all(&[&MAGIC[..], &FORMAT_VERSION.to_le_bytes()].concat())?;
        let encoding = postcard::to_io(self, &mut writer).map(drop);
        let (
            ChecksumWriter {
                file,
                digest,
                error,
            },
            _,
        ) = writer.into_parts();
        encoding
            .map_err(|encoding_error| error.unwrap_or_else(|| io::Error::other(encoding_error)))?;
        file.write_all(&(digest.finalize() as u32).to_le_bytes())
    }

    /// Replaces the checkpoint with the staged one. After an error, either can be the durable one.
    pub fn publish(directory: &Path) -> io::Result<()> {
        fs_err::rename(
            directory.join(STAGED_MANIFEST_NAME),
            directory.join(MANIFEST_NAME),
        )?;
        sync_directory(directory)
    }
}
