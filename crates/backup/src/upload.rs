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
use vecgraft_persistence::{LOG_ENTRIES_NAME, PersistenceError};

/// Blocks start at multiples of this in a file, so a vector keeps its block on every node.
const BLOCK_BYTES: usize = 4 << 20;
/// Sustains 300 MB/s at 100 ms for each request.
const MAX_UPLOAD_COUNT: usize = 8;
pub(crate) const MAX_READ_BACK_COUNT: usize = 4;
pub(crate) const BUFFER_BYTES: usize = (MAX_UPLOAD_COUNT + MAX_READ_BACK_COUNT + 2) * BLOCK_BYTES;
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
    /// The log's file is the last.
    files: Vec<File>,
    /// The incomplete block of the last file before the log's, and that of the log's.
    buffers: [Vec<u8>; 2],
    uploads: JoinSet<Result<()>>,
    next_upload_time: Instant,
}

impl<'a> Uploader<'a> {
    /// `files` are those of the backup whose log this one continues, or empty.
    pub fn new(
        job: &'a BackupJob<'a>,
        lock: &'a Lock,
        stored_blocks: HashSet<Block>,
        mut files: Vec<File>,
    ) -> Self {
        if files.is_empty() {
            let (name, blocks) = (LOG_ENTRIES_NAME.to_owned(), Vec::new());
            files.push(File { name, blocks });
        }
        Self {
            job,
            lock,
            stored_blocks,
            handled_blocks: HashSet::new(),
            files,
            buffers: Default::default(),
            uploads: JoinSet::new(),
            next_upload_time: Instant::now(),
        }
    }

    /// Appends `bytes` to the file `name`. Only the log's bytes may arrive between those of another file.
    pub fn append_bytes(&mut self, name: &str, mut bytes: &[u8]) -> Result<()> {
        let (is_log, log_index) = (name == LOG_ENTRIES_NAME, self.files.len() - 1);
        if !is_log && (self.files[..log_index].last()).is_none_or(|file| file.name != name) {
            self.finish_block(false)?;
            let (name, blocks) = (name.to_owned(), Vec::new());
            self.files.insert(log_index, File { name, blocks });
        }
        while !bytes.is_empty() {
            let buffer = &mut self.buffers[usize::from(is_log)];
            let free_bytes = BLOCK_BYTES - buffer.len();
            let part;
            (part, bytes) = bytes.split_at(bytes.len().min(free_bytes));
            buffer.reserve_exact(free_bytes);
            buffer.extend_from_slice(part);
            if buffer.len() == BLOCK_BYTES {
                self.finish_block(is_log)?;
            }
        }
        Ok(())
    }

    /// Returns the files once all of their blocks are stored.
    pub fn finish(mut self) -> Result<Vec<File>> {
        self.finish_block(false)?;
        self.finish_block(true)?;
        (self.job).run_until_cancelled(wait_for_uploads(&mut self.uploads, 0))?;
        Ok(self.files)
    }

    fn finish_block(&mut self, is_log: bool) -> Result<()> {
        let bytes = Bytes::from(std::mem::take(&mut self.buffers[usize::from(is_log)]));
        let file = self.files.iter_mut().nth_back(usize::from(!is_log));
        let Some(file) = file.filter(|_| !bytes.is_empty()) else {
            return Ok(());
        };
        self.lock.check_validity()?;
        let (job, block) = (self.job, Block::describe(&bytes));
        file.blocks.push(block);
        if !self.handled_blocks.insert(block) {
            job.progress.add_block(block.bytes, false);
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
