//! Keeps the files that stay open for the life of a table from using up the process's descriptors,
//! without which a node accepts no connection and starts no log segment.

use crate::BlockFile;
use rustix::process::{Resource, getrlimit};
use std::io;
use std::ops::Deref;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// The limit on open files, divided by this, is the number of files.
const FILE_DIVISOR: u64 = 2;
/// The same for those that also keep a descriptor for direct I/O.
const DIRECT_FILE_DIVISOR: u64 = 16;

static FILE_COUNT: AtomicU64 = AtomicU64::new(0);
static DIRECT_FILE_COUNT: AtomicU64 = AtomicU64::new(0);

struct Permit(&'static AtomicU64);

impl Permit {
    fn acquire(count: &'static AtomicU64, max_count: u64) -> Option<Self> {
        let increment = |count| (count < max_count).then_some(count + 1);
        let result = count.fetch_update(Relaxed, Relaxed, increment);
        result.ok().map(|_| Self(count))
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

/// A file that counts toward the budget while it is open.
pub struct BudgetedFile {
    file: BlockFile,
    _permits: (Permit, Option<Permit>),
}

impl BudgetedFile {
    /// Calls `open_file` unless the budget is used up.
    pub fn open<Error: From<io::Error>>(
        open_file: impl FnOnce() -> Result<BlockFile, Error>,
    ) -> Result<Self, Error> {
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let max_count = limit / FILE_DIVISOR;
        let permit = Permit::acquire(&FILE_COUNT, max_count).ok_or_else(|| {
            io::Error::other(format!(
                "the limit of {limit} open files allows only {max_count} vector files: raise it, or drop an index"
            ))
        })?;
        let direct_permit = Permit::acquire(&DIRECT_FILE_COUNT, limit / DIRECT_FILE_DIVISOR);
        let mut file = open_file()?;
        if direct_permit.is_none() {
            file.close_direct_descriptor();
        }
        Ok(Self {
            file,
            _permits: (permit, direct_permit),
        })
    }
}

impl Deref for BudgetedFile {
    type Target = BlockFile;

    fn deref(&self) -> &BlockFile {
        &self.file
    }
}
