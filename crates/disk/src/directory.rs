//! Durable and gradual changes to directories.

use fs_err::{File, OpenOptions};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Instant;
use std::{io, thread};

/// Freed by one truncation, so that a log fsync waits for at most this much.
const REMOVAL_STEP_BYTES: u64 = 16 << 20;

/// Makes the creation, renaming and removal of files in `directory` durable.
pub fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}

/// Frees a file's blocks in steps. Freeing gigabytes in one file system transaction would delay
/// the log's next fsync. A file that has another name, as in disk mode, is left intact.
pub fn remove_file_gradually(path: &Path) -> io::Result<()> {
    let file = OpenOptions::new().write(true).open(path)?;
    fs_err::remove_file(path)?;
    let metadata = file.metadata()?;
    let mut byte_count = metadata.len();
    while metadata.nlink() == 0 && byte_count > REMOVAL_STEP_BYTES {
        let start_time = Instant::now();
        byte_count -= REMOVAL_STEP_BYTES;
        file.set_len(byte_count)?;
        file.sync_all()?;
        thread::sleep(start_time.elapsed());
    }
    Ok(())
}
