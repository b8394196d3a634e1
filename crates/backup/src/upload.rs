//! Cuts the files of a backup into blocks, and uploads those that the repository lacks.
//!
//! Invariant: a stored block is reused only after it has been read back.

use crate::lock::Lock;
use crate::manifest::{Block, File};
use crate::{Progress, Repository};
use anyhow::{Result, ensure};
use bytes::Bytes;
use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;
use vecgraft_persistence::PersistenceError;

/// Blocks start at multiples of this in a file, so a vector keeps its block on every node.
const BLOCK_BYTES: usize = 4 << 20;
/// Sustains 300 MB/s at 100 ms for each request.
const MAX_UPLOAD_COUNT: usize = 8;
pub(crate) const MAX_READ_BACK_COUNT: usize = 4;
pub(crate) const BUFFER_BYTES: usize = (MAX_UPLOAD_COUNT + MAX_READ_BACK_COUNT + 1) * BLOCK_BYTES;
const CANCELLATION_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// What a thread outside the runtime needs to run the requests of one backup.
pub(crate) struct BackupJob<'a> {
    pub repository: Repository,
    pub runtime: &'a Handle,
    pub progress: &'a Arc<Progress>,
    pub cancellation: &'a CancellationToken,
    pub is_store_replaced: &'a dyn Fn() -> bool,
    pub max_bytes_per_second: Option<u64>,
}

impl BackupJob<'_> {
    pub fn check_cancellation(&self) -> Result<()> {
        ensure!(
            !self.cancellation.is_cancelled(),
            "the backup was cancelled"
        );
        ensure!(!(self.is_store_replaced)(), PersistenceError::StoreReplaced);
        Ok(())
    }

    pub fn run_until_cancelled<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let mut work = std::pin::pin!(work);
        self.runtime.block_on(async {
            loop {
                self.check_cancellation()?;
                if let Ok(result) = timeout(CANCELLATION_POLL_INTERVAL, &mut work).await {
                    return result;
                }
            }
        })
    }
}

pub(crate) struct Uploader<'a> {
    job: &'a BackupJob<'a>,
    lock: &'a Lock,
    /// The blocks of the repository's listing, which may be damaged.
    stored_blocks: HashSet<Block>,
    /// The blocks that this backup has uploaded or read back, or has begun to.
    handled_blocks: HashSet<Block>,
    files: Vec<File>,
    buffer: Vec<u8>,
    uploads: JoinSet<Result<()>>,
    next_upload_time: Instant,
}

impl<'a> Uploader<'a> {
    /// Continues the last of `files`, unless another is begun.
    pub fn new(
        job: &'a BackupJob<'a>,
        lock: &'a Lock,
        stored_blocks: HashSet<Block>,
        files: Vec<File>,
    ) -> Self {
        Self {
            job,
            lock,
            stored_blocks,
            handled_blocks: HashSet::new(),
            files,
            buffer: Vec::new(),
            uploads: JoinSet::new(),
            next_upload_time: Instant::now(),
        }
    }

    /// Appends `bytes` to the file `name`. The bytes of a file must arrive without those of another.
    pub fn append_bytes(&mut self, name: &str, mut bytes: &[u8]) -> Result<()> {
        if self.files.last().is_none_or(|file| file.name != name) {
            self.finish_block()?;
            let (name, blocks) = (name.to_owned(), Vec::new());
            self.files.push(File { name, blocks });
        }
        while !bytes.is_empty() {
            let free_bytes = BLOCK_BYTES - self.buffer.len();
            let part;
            (part, bytes) = bytes.split_at(bytes.len().min(free_bytes));
            self.buffer.reserve_exact(free_bytes);
            self.buffer.extend_from_slice(part);
            if self.buffer.len() == BLOCK_BYTES {
                self.finish_block()?;
            }
        }
        Ok(())
    }

    /// Returns the files once all of their blocks are stored.
    pub fn finish(mut self) -> Result<Vec<File>> {
        self.finish_block()?;
        (self.job).run_until_cancelled(wait_for_uploads(&mut self.uploads, 0))?;
        Ok(self.files)
    }

    fn finish_block(&mut self) -> Result<()> {
        let Some(file) = self.files.last_mut().filter(|_| !self.buffer.is_empty()) else {
            return Ok(());
        };
        self.lock.check_validity()?;
        let (job, block) = (self.job, Block::describe(&self.buffer));
        file.blocks.push(block);
        if !self.handled_blocks.insert(block) {
            job.progress.add_block(block.bytes, false);
            self.buffer.clear();
            return Ok(());
        }
        let is_stored = self.stored_blocks.contains(&block);
        job.run_until_cancelled(async {
            if is_stored {
                return wait_for_uploads(&mut self.uploads, MAX_READ_BACK_COUNT - 1).await;
            }
            if let Some(rate) = job.max_bytes_per_second {
                tokio::time::sleep_until(self.next_upload_time).await;
                let delay = Duration::from_secs_f64(block.bytes as f64 / rate as f64);
                self.next_upload_time = Instant::now() + delay;
            }
            wait_for_uploads(&mut self.uploads, MAX_UPLOAD_COUNT - 1).await
        })?;
        let bytes = Bytes::from(std::mem::take(&mut self.buffer));
        let (repository, progress) = (job.repository.clone(), job.progress.clone());
        let vector_bytes = block.bytes * u64::from(file.name.ends_with(".vectors"));
        let upload = async move {
            let is_reused = is_stored && repository.has_block(block, &bytes).await;
            progress.add_block(block.bytes, !is_reused);
            if is_reused {
                return Ok(());
            }
            (progress.transferred_vector_bytes).fetch_add(vector_bytes, Relaxed);
            repository.write_block(block, bytes).await
        };
        self.uploads.spawn_on(upload, job.runtime);
        Ok(())
    }
}

async fn wait_for_uploads(uploads: &mut JoinSet<Result<()>>, max_count: usize) -> Result<()> {
    while uploads.len() > max_count {
        uploads.join_next().await.expect("an upload remains")??;
    }
    Ok(())
}
