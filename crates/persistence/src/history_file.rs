//! A second copy of the checkpoint's lineage and cursor. It tells whose writes the checkpoint's files
//! hold when the manifest is damaged or missing.
//!
//! ```text
//! magic "VGHISTRY" | version u32le | postcard((Lineage, Cursor)) | CRC-32C of all before, u32le
//! ```
//!
//! It is overwritten in place, because the manifest replaces a torn copy at the next start.

use fs_err::OpenOptions;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use vecgraft_disk::sync_directory;
use vecgraft_log::{append_checksum, strip_checksum};
use vecgraft_model::{Cursor, Lineage};

const PREFIX: &[u8; 12] = b"VGHISTRY\x01\0\0\0";
const FILE_NAME: &str = "checkpoint.history";

pub(crate) type History = (Lineage, Cursor);

pub(crate) struct HistoryFile {
    data_directory: PathBuf,
}

impl HistoryFile {
    pub fn new(data_directory: &Path) -> Self {
        let data_directory = data_directory.to_owned();
        Self { data_directory }
    }

    /// Returns `None` if the file is absent or damaged.
    pub fn read_history(&self) -> Option<History> {
        let bytes = fs_err::read(self.data_directory.join(FILE_NAME)).ok()?;
        postcard::from_bytes(strip_checksum(&bytes)?.strip_prefix(PREFIX)?).ok()
    }

    pub fn write_history(&self, history: &History) -> io::Result<()> {
        let mut bytes = postcard::to_extend(history, PREFIX.to_vec()).map_err(io::Error::other)?;
        append_checksum(&mut bytes);
        // Without truncation the file keeps its blocks, which a full disk could not provide again.
        let mut options = OpenOptions::new();
        let mut file = (options.write(true).create(true).truncate(false))
            .open(self.data_directory.join(FILE_NAME))?;
        file.write_all(&bytes)?;
        file.set_len(bytes.len() as u64)?;
        file.sync_all()?;
        sync_directory(&self.data_directory)
    }

    pub fn remove_history(&self) -> io::Result<()> {
        match fs_err::remove_file(self.data_directory.join(FILE_NAME)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result.and_then(|()| sync_directory(&self.data_directory)),
        }
    }
}
