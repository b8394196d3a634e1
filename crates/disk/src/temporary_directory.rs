//! A private directory that lasts as long as its creator, in a parent that other processes share.
//!
//! A killed process cannot remove its directory, which may hold gigabytes. Each directory therefore
//! is locked, and the next process removes the directories whose locks are free.

use fs_err::{File, OpenOptions};
use std::fs::Permissions;
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// Locked in addition to the directory, whose lock a network file system does not share.
const LOCK_NAME: &str = "owner.lock";
/// A younger directory without a lock file may belong to a process that has not locked it yet.
const MIN_ABANDONED_AGE: Duration = Duration::from_secs(5);

/// Removed when dropped.
pub struct TemporaryDirectory {
    path: PathBuf,
    _locks: [File; 2],
}

impl TemporaryDirectory {
    /// Also removes the abandoned directories in `parent` whose names start with `prefix`.
    pub fn create(parent: &Path, prefix: &str) -> io::Result<Self> {
        Self::remove_abandoned(parent, prefix);
        let directory = (tempfile::Builder::new().prefix(prefix))
            .permissions(Permissions::from_mode(0o700))
            .tempdir_in(parent)?;
        let directory_file = File::open(directory.path())?;
        directory_file.file().lock()?;
        // The file gets its name only once it is locked, so the directory never looks abandoned.
        let lock_file = File::create(directory.path().join("owner.new"))?;
        lock_file.file().lock()?;
        fs_err::rename(lock_file.path(), directory.path().join(LOCK_NAME))?;
        Ok(Self {
            path: directory.keep(),
            _locks: [directory_file, lock_file],
        })
    }

    pub fn remove_abandoned(parent: &Path, prefix: &str) {
        for entry in fs_err::read_dir(parent).into_iter().flatten().flatten() {
            if entry.file_name().to_string_lossy().starts_with(prefix) {
                // It can belong to another user, or be removed by another process at the same time.
                let _ = remove_if_abandoned(&entry.path());
            }
        }
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }
}

impl Drop for TemporaryDirectory {
    fn drop(&mut self) {
        // After a failure the directory is abandoned, and the next process removes it.
        let _ = remove_locked_directory(&self.path);
    }
}

fn remove_if_abandoned(path: &Path) -> io::Result<()> {
    let metadata = fs_err::symlink_metadata(path)?;
    if !metadata.is_dir() {
        return Ok(());
    }
    let is_old = metadata.modified()?.elapsed().unwrap_or_default() >= MIN_ABANDONED_AGE;
    let lock_file = match OpenOptions::new().write(true).open(path.join(LOCK_NAME)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound && is_old => File::open(path)?,
        result => result?,
    };
    lock_file.file().try_lock()?;
    remove_locked_directory(path)
}

/// Removes the lock file after the subdirectories, so that an interrupted removal is resumed.
fn remove_locked_directory(path: &Path) -> io::Result<()> {
    for entry in fs_err::read_dir(path)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            fs_err::remove_dir_all(entry.path())?;
        }
    }
    fs_err::remove_dir_all(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn remove_only_directories_with_the_prefix_and_a_free_lock() {
        let parent = tempfile::TempDir::new().unwrap();
        let running = TemporaryDirectory::create(parent.path(), "node-").unwrap();
        let [abandoned, without_lock, unrelated] =
            ["node-a", "node-b", "other"].map(|name| parent.path().join(name));
        for path in [&abandoned, &without_lock, &unrelated] {
            fs_err::create_dir_all(path.join("log")).unwrap();
        }
        for path in [&abandoned, &unrelated] {
            File::create(path.join(LOCK_NAME)).unwrap();
        }

        let future_time = std::time::SystemTime::now() + Duration::from_secs(3600);
        let young_directory = std::fs::File::open(&without_lock).unwrap();
        young_directory.set_modified(future_time).unwrap();

        // Earlier releases lock only the directory.
        let [released, running_released] = ["node-c", "node-d"].map(|name| {
            let path = parent.path().join(name);
            fs_err::create_dir(&path).unwrap();
            let file = std::fs::File::open(&path).unwrap();
            file.set_modified(std::time::SystemTime::now() - 2 * MIN_ABANDONED_AGE)
                .unwrap();
            (path, file)
        });
        running_released.1.lock().unwrap();

        let dropped = TemporaryDirectory::create(parent.path(), "node-").unwrap();
        let dropped_path = dropped.get_path().to_owned();
        drop(dropped);

        assert!(!abandoned.exists() && !dropped_path.exists());
        assert!(running.get_path().exists() && without_lock.exists() && unrelated.exists());
        assert!(!released.0.exists() && running_released.0.exists());
        assert!(
            std::fs::File::open(running.get_path())
                .unwrap()
                .try_lock()
                .is_err()
        );
        let permissions = fs_err::metadata(running.get_path()).unwrap().permissions();
        assert_eq!(permissions.mode() & 0o077, 0);
    }
}
