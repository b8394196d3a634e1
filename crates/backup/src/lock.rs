//! Keeps a garbage collection from deleting the blocks of a backup that has no manifest yet.
//!
//! Each side writes its lock object, and then lists those of the other kind, so at least one of
//! two sees the other. A holder rewrites its object regularly. Ages are differences of the
//! storage's own timestamps, so the clocks of the holders need not agree. The object is empty,
//! so that a full file system can still be freed.

use crate::Repository;
use crate::storage::Storage;
use anyhow::{Context, Result, ensure};
use object_store::path::Path;
use object_store::{ObjectStoreExt, PutPayload};
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout};

const REFRESH_INTERVAL: Duration = Duration::from_secs(10);
/// A holder gives up if its lock has not been rewritten for this long.
const HOLDER_TIMEOUT: Duration = Duration::from_secs(90);
/// A stalled write of the lock is given up in time for two more.
const WRITE_TIMEOUT: Duration = Duration::from_secs(20);
/// Others ignore a lock of this age. The difference covers the holder's last request.
const EXPIRY_AGE: Duration = Duration::from_secs(300);

#[derive(Clone, Copy, Eq, PartialEq)]
pub(crate) enum LockKind {
    Backup,
    Collection,
}

impl LockKind {
    fn get_prefix(self) -> &'static str {
        match self {
            Self::Backup => "locks/backup-",
            Self::Collection => "locks/collection-",
        }
    }
}

/// The monotonic clock stops while a machine is suspended, and the system clock can step back.
#[derive(Clone, Copy)]
struct WriteTime(Instant, SystemTime);

impl WriteTime {
    fn read_clocks() -> Self {
        Self(Instant::now(), SystemTime::now())
    }

    fn is_recent(self) -> bool {
        self.0.elapsed().max(self.1.elapsed().unwrap_or_default()) < HOLDER_TIMEOUT
    }
}

pub(crate) struct Lock {
    storage: Storage,
    path: Path,
    /// The start of the last write that ended before its predecessor had timed out.
    write_time: Arc<Mutex<WriteTime>>,
    stop_sender: oneshot::Sender<()>,
    refresh_task: JoinHandle<()>,
}

/// Returns the start of the write.
async fn write_lock(storage: &Storage, path: &Path) -> Result<WriteTime> {
    let start_time = WriteTime::read_clocks();
    let write = timeout(WRITE_TIMEOUT, storage.store.put(path, PutPayload::new()));
    write.await.map_err(std::io::Error::from)??;
    Ok(start_time)
}

impl Lock {
    pub async fn acquire(repository: &Repository, kind: LockKind) -> Result<Self> {
        let path = Path::from(format!(
            "{}{:016x}",
            kind.get_prefix(),
            rand::random::<u64>()
        ));
        let storage = repository.storage.clone();
        let write_time = storage
            .retry_request(|| write_lock(&storage, &path))
            .await?;
        let write_time = Arc::new(Mutex::new(write_time));
        let (stop_sender, mut stop_receiver) = oneshot::channel();
        let task_state = (storage.clone(), path.clone(), write_time.clone());
        let refresh_task = tokio::spawn(async move {
            let (storage, path, write_time) = task_state;
            while (timeout(REFRESH_INTERVAL, &mut stop_receiver).await).is_err() {
                let result = write_lock(&storage, &path).await;
                let mut write_time = write_time.lock();
                if let Ok(start_time) = result
                    && write_time.is_recent()
                {
                    *write_time = start_time;
                }
            }
            // A lock that cannot be deleted expires.
            let _ = storage.delete_objects(&[path], || Ok(())).await;
        });
        Ok(Self {
            storage,
            path,
            write_time,
            stop_sender,
            refresh_task,
        })
    }

    /// Fails if another process may have ignored this lock at any time.
    pub fn check_validity(&self) -> Result<()> {
        ensure!(
            self.write_time.lock().is_recent(),
            "the repository's lock could not be renewed for {HOLDER_TIMEOUT:?}"
        );
        Ok(())
    }

    /// Returns whether a lock of `kind` is held, and deletes the expired ones.
    pub async fn is_blocked_by(&self, kind: LockKind) -> Result<bool> {
        let mut locks = self.storage.list_objects("locks", 1).await?;
        let own_time = (locks.iter().find(|lock| lock.path == self.path))
            .context("the storage does not list an object that was just written")?
            .write_time;
        locks.retain(|lock| lock.path.as_ref().starts_with(kind.get_prefix()));
        let expired_locks = locks.extract_if(.., |lock| {
            (lock.write_time).is_some_and(|time| Some(time + EXPIRY_AGE) < own_time)
        });
        let paths = Vec::from_iter(expired_locks.map(|lock| lock.path));
        self.storage.delete_objects(&paths, || Ok(())).await?;
        Ok(!locks.is_empty())
    }

    /// Dropping the lock releases it too, without waiting.
    pub async fn release(self) {
        drop(self.stop_sender);
        let _ = self.refresh_task.await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{RepositoryAccess, RepositoryOptions};

    #[tokio::test]
    async fn ignore_only_an_expired_lock() {
        let directory = tempfile::TempDir::new().unwrap();
        let options = RepositoryOptions {
            backup_url: Some(directory.path().display().to_string()),
            ..RepositoryOptions::default()
        };
        let repository = options.open_repository(RepositoryAccess::Node).unwrap();
        let lock = Lock::acquire(&repository, LockKind::Collection)
            .await
            .unwrap();
        let path = directory.path().join("locks/backup-1");
        for (age, is_expected_to_block) in [(EXPIRY_AGE / 2, true), (EXPIRY_AGE * 2, false)] {
            let file = std::fs::File::create(&path).unwrap();
            file.set_modified(SystemTime::now() - age).unwrap();
            let is_blocked = lock.is_blocked_by(LockKind::Backup).await.unwrap();
            assert_eq!(
                (is_blocked, path.exists()),
                (is_expected_to_block, is_expected_to_block)
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn stay_invalid_after_a_pause_of_the_holder() {
        let storage = Storage::create_in_memory();
        let repository = Repository { storage };
        let lock = Lock::acquire(&repository, LockKind::Backup).await.unwrap();
        tokio::time::sleep(2 * EXPIRY_AGE).await;
        lock.check_validity().unwrap();
        tokio::time::advance(HOLDER_TIMEOUT).await;
        tokio::time::sleep(3 * REFRESH_INTERVAL).await;
        assert!(lock.check_validity().is_err());
    }
}
