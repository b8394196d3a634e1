//! Listings of directories, and durable and gradual changes to them.

use fs_err::{File, OpenOptions};
use rustix::fs::{FsWord, Mode, StatFs};
use std::io::ErrorKind::{NotADirectory, NotFound, UnexpectedEof};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::OnceLock;
use std::time::Instant;
use std::{io, thread};

/// Freed by one truncation, so that a log fsync waits for at most this much.
const REMOVAL_STEP_BYTES: u64 = 16 << 20;
/// The `f_type` of a tmpfs.
const TMPFS_MAGIC: FsWord = 0x0102_1994;

static TMPFS_LIMIT: OnceLock<fn() -> u64> = OnceLock::new();

/// Makes the creation, renaming and removal of files in `directory` durable.
pub fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}

/// Denies other users access to every file and directory that this process creates from now on.
pub fn restrict_new_files_to_owner() {
    rustix::process::umask(Mode::RWXG | Mode::RWXO);
}

/// Returns the names in `directory`, or none if it is absent or not a directory.
pub fn list_file_names(directory: &Path) -> io::Result<Vec<String>> {
    match fs_err::read_dir(directory) {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory) => Ok(Vec::new()),
        entries => entries?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect(),
    }
}

/// Returns whether a read that failed with `error` may succeed later, unlike one of missing bytes.
pub fn is_read_failure(error: &io::Error) -> bool {
    !matches!(error.kind(), NotFound | UnexpectedEof)
}

/// Returns whether `name` is a `u64` as 16 hexadecimal digits, followed by `suffix`.
pub fn is_id_name(name: &str, suffix: &str) -> bool {
    name.strip_suffix(suffix)
        .is_some_and(|id| id.len() == 16 && id.bytes().all(|byte| byte.is_ascii_hexdigit()))
}

/// Files on a tmpfs take memory, so `measure_free_bytes` bounds its free space from now on.
pub fn set_tmpfs_limit(measure_free_bytes: fn() -> u64) {
    TMPFS_LIMIT.get_or_init(|| measure_free_bytes);
}

/// Returns whether `directory` is on a tmpfs, or will be once it is created.
pub fn is_on_tmpfs(directory: &Path) -> bool {
    let usage = directory
        .ancestors()
        .find_map(|path| rustix::fs::statfs(path).ok());
    usage.as_ref().and_then(get_tmpfs_limit).is_some()
}

/// Returns the function of [`set_tmpfs_limit`] if `usage` describes a tmpfs.
pub(crate) fn get_tmpfs_limit(usage: &StatFs) -> Option<fn() -> u64> {
    (TMPFS_LIMIT.get().copied()).filter(|_| usage.f_type == TMPFS_MAGIC)
}

/// Returns the bytes that are available in the file system of `directory`.
pub fn get_free_bytes(directory: &Path) -> u64 {
    // A file system that gives no figures is taken to have space; a write will tell.
    rustix::fs::statfs(directory).map_or(u64::MAX, |usage| {
        let free_bytes = usage.f_bavail.saturating_mul(usage.f_frsize as u64);
        match get_tmpfs_limit(&usage) {
            Some(measure_free_bytes) => free_bytes.min(measure_free_bytes()),
            None => free_bytes,
        }
    })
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
