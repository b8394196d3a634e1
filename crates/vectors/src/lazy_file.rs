//! The file of a table in disk mode, which is created when the first vector is flushed.
//!
//! Invariant: reading a table or writing to its buffer never creates the file, so neither can fail
//! on a full disk.

use crate::VectorError;
use crate::vector_file::FileLayout;
use parking_lot::Mutex;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use vecgraft_disk::{BlockFile, BudgetedFile};

pub(crate) struct LazyFile {
    layout: FileLayout,
    pub path: PathBuf,
    file: OnceLock<BudgetedFile>,
    /// The lock serializes the creation, extension and removal of the file.
    is_removed: Mutex<bool>,
}

impl LazyFile {
    pub fn new(layout: FileLayout, directory: &Path) -> Self {
        let (table_id, suffix) = (layout.table_id.0, rand::random::<u64>());
        Self {
            layout,
            path: directory.join(format!("{table_id}-{suffix:016x}.vectors")),
            file: OnceLock::new(),
            is_removed: Mutex::new(false),
        }
    }

    /// Returns `None` as long as no vector has left the buffer.
    pub fn get_file(&self) -> Option<&BlockFile> {
        self.file.get().map(|file| &**file)
    }

    pub fn get_or_create_file(&self) -> Result<&BlockFile, VectorError> {
        match self.file.get() {
            Some(file) => Ok(file),
            None => self.initialize_file(|| self.layout.create_file(&self.path)),
        }
    }

    pub fn adopt_file(&self, saved_path: &Path) -> Result<(), VectorError> {
        assert!(
            self.file.get().is_none(),
            "a table must adopt a file before it is used"
        );
        self.initialize_file(|| {
            fs_err::hard_link(saved_path, &self.path)?;
            Ok(BlockFile::open(&self.path)?)
        })?;
        Ok(())
    }

    pub fn allocate_slots(&self, slot_count: u32) -> Result<&BlockFile, VectorError> {
        let file = self.get_or_create_file()?;
        let _file_guard = self.is_removed.lock();
        file.allocate_bytes(self.layout.get_slot_offset(slot_count))?;
        Ok(file)
    }

    /// A name that cannot be removed here is removed at the next start.
    pub fn remove_name(&self) {
        let mut is_removed = self.is_removed.lock();
        *is_removed = true;
        let _ = fs_err::remove_file(&self.path);
    }

    fn initialize_file(
        &self,
        open_file: impl FnOnce() -> Result<BlockFile, VectorError>,
    ) -> Result<&BlockFile, VectorError> {
        let is_removed = self.is_removed.lock();
        if let Some(file) = self.file.get() {
            return Ok(file);
        }
        if *is_removed {
            return Err(io::Error::other("the table was dropped").into());
        }
        // An earlier attempt may have failed after it created the file.
        let _ = fs_err::remove_file(&self.path);
        let file = BudgetedFile::open(open_file)?;
        Ok(self.file.get_or_init(|| file))
    }
}
