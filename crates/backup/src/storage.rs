//! The requests to a bucket or a directory, and their retries.
//!
//! Invariant: a failed request is an error, and never an absent object or a shorter listing.

use crate::directory;
use anyhow::{Result, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{Error, ObjectStore, ObjectStoreExt, PutMode, RetryError};
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

/// Outlasts a restart of the storage.
pub(crate) const LONG_RETRY_TIMEOUT: Duration = Duration::from_secs(60);
/// For a subcommand, and for a read that a backup can do without.
pub(crate) const SHORT_RETRY_TIMEOUT: Duration = Duration::from_secs(5);
/// Retries of one call within a request. They spare a listing of many pages or files a restart.
pub(crate) const CLIENT_RETRY_COUNT: usize = 3;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);

pub(crate) struct ListedObject {
    pub path: Path,
    pub byte_count: u64,
    /// `None` for a file that has vanished during the listing, which does not prove its deletion.
    pub write_time: Option<SystemTime>,
}

#[derive(Clone)]
pub(crate) struct Storage {
    pub store: Arc<dyn ObjectStore>,
    /// The root of `store`, if that is a directory.
    pub directory: Option<PathBuf>,
    /// Counts from the first failure of a request, which may have taken longer than this.
    pub retry_timeout: Duration,
}

/// False for an error that is not the storage's, or that says that the request is refused.
fn is_transient(error: &anyhow::Error) -> bool {
    use ErrorKind::{PermissionDenied, QuotaExceeded, ReadOnlyFilesystem, StorageFull};
    let is_refusal = |cause: &(dyn std::error::Error + 'static)| {
        let status = cause.downcast_ref().and_then(RetryError::status);
        let kind = cause.downcast_ref().map(io::Error::kind);
        status.is_some_and(|status| matches!(status.as_u16(), 300..=399 | 401..=405 | 501))
            || matches!(
                kind,
                Some(PermissionDenied | QuotaExceeded | ReadOnlyFilesystem | StorageFull)
            )
    };
    (error.is::<Error>() || error.is::<io::Error>()) && !error.chain().any(is_refusal)
}

impl Storage {
    /// Repeats `request`, which must be idempotent, while it fails with a transient error.
    pub async fn retry_request<T, Request>(&self, request: impl Fn() -> Request) -> Result<T>
    where
        Request: Future<Output = Result<T>>,
    {
        let (mut failure_time, mut delay) = (None, MIN_RETRY_DELAY);
        loop {
            match request().await {
                Err(error)
                    if is_transient(&error)
                        && failure_time.get_or_insert_with(Instant::now).elapsed()
                            < self.retry_timeout => {}
                result => return result,
            }
            sleep(delay.mul_f64(rand::random_range(0.5..1.0))).await;
            delay = (2 * delay).min(MAX_RETRY_DELAY);
        }
    }

    /// Returns the objects that are `depth` levels below `prefix`.
    pub async fn list_objects(&self, prefix: &str, depth: usize) -> Result<Vec<ListedObject>> {
        let list = || async {
            let prefix = Path::from(prefix);
            if let Some(root) = self.directory.clone() {
                let list_files = move || {
                    let mut objects = Vec::new();
                    directory::list_files(&root, &prefix, depth, &mut objects).map(|()| objects)
                };
                return Ok(spawn_blocking(list_files).await??);
            }
            let objects = self
                .store
                .list(Some(&prefix))
                .map_ok(|object| ListedObject {
                    path: object.location,
                    byte_count: object.size,
                    write_time: Some(object.last_modified.into()),
                });
            Ok(objects.try_collect().await?)
        };
        let mut objects: Vec<_> = self.retry_request(list).await?;
        // The marker `PREFIX/` of a directory in a bucket is listed as `PREFIX`.
        objects.retain(|object| object.path.parts().count() == depth + 1);
        Ok(objects)
    }

    pub async fn read_object(&self, path: &Path) -> Result<Option<Bytes>> {
        let read = || async {
            match self.store.get(path).await {
                Err(Error::NotFound { .. }) => Ok(None),
                result => Ok(Some(result?.bytes().await?)),
            }
        };
        self.retry_request(read).await
    }

    pub async fn write_object(&self, path: &Path, bytes: Bytes) -> Result<()> {
        let write = || async { Ok(self.store.put(path, bytes.clone().into()).await?) };
        self.retry_request(write).await.map(drop)
    }

    /// Never replaces an object. Returns false if the existing one has other bytes.
    pub async fn create_object(&self, path: &Path, bytes: Bytes) -> Result<bool> {
        let create = || async {
            let bytes = bytes.clone();
            if let Some(root) = &self.directory {
                let path = root.join(path.as_ref());
                return Ok(spawn_blocking(move || directory::create_file(&path, &bytes)).await??);
            }
            match (self
                .store
                .put_opts(path, bytes.into(), PutMode::Create.into()))
            .await
            {
                // It can be that of an attempt whose response was lost. A 409 for two concurrent
                // attempts has this error too, and leaves no object.
                Err(Error::AlreadyExists { .. }) if self.store.get(path).await.is_ok() => Ok(()),
                result => Ok(result.map(drop)?),
            }
        };
        self.retry_request(create).await?;
        let stored_bytes = self.read_object(path).await?;
        ensure!(stored_bytes.is_some(), "{path} is missing after its write");
        Ok(stored_bytes == Some(bytes))
    }

    /// Each attempt begins with `check_permission`.
    pub async fn delete_objects(
        &self,
        paths: &[Path],
        check_permission: impl Fn() -> Result<()>,
    ) -> Result<()> {
        let delete = || async {
            check_permission()?;
            let paths = stream::iter(paths.to_vec()).map(Ok).boxed();
            let mut results = self.store.delete_stream(paths);
            while let Some(result) = results.next().await {
                if !matches!(result, Err(Error::NotFound { .. })) {
                    result?;
                }
            }
            Ok(())
        };
        self.retry_request(delete).await
    }
}

#[cfg(test)]
impl Storage {
    pub fn create_in_memory() -> Self {
        Self {
            store: Arc::new(object_store::memory::InMemory::new()),
            directory: None,
            retry_timeout: LONG_RETRY_TIMEOUT,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn retry_for_the_timeout_after_a_stalled_attempt_unless_the_request_is_refused() {
        let stall_time = 2 * LONG_RETRY_TIMEOUT;
        for (kind, expected_time) in [
            (ErrorKind::TimedOut, stall_time + LONG_RETRY_TIMEOUT),
            (ErrorKind::StorageFull, stall_time),
        ] {
            let start_time = Instant::now();
            let request = || async {
                tokio::time::sleep_until(start_time + stall_time).await;
                Err::<(), _>(io::Error::from(kind).into())
            };
            let storage = Storage::create_in_memory();
            assert!(storage.retry_request(request).await.is_err());
            let expected_times = expected_time..=expected_time + MAX_RETRY_DELAY;
            assert!(expected_times.contains(&start_time.elapsed()), "{kind}");
        }
    }
}
