//! The log as consensus sees it: headers come from memory, and damaged entries are hidden.
//!
//! Consensus asks for headers within fixed timeouts, but an entry can be as large as a transaction.
//! Headers differ only where the leader or the membership changes, so the two ends of each run of
//! equal headers describe the whole log.
//!
//! Invariant: a log with a damaged entry at or after its commit index has no headers, so it ranks
//! as empty. Damage before the commit index counts as a purge, which loses no vote.

use crate::entry::Header;
use crate::storage::EntryLog;
use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use vecgraft_log::{LogBounds, LogEntry};
use vecgraft_model::LogIndex;

/// Bytes in one read of `load_headers`. Reading more than one entry saves the last bisection steps.
const SCAN_BYTES: usize = 1 << 20;

pub struct CachedLog {
    log: Arc<dyn EntryLog>,
    cache: Mutex<Cache>,
    /// Keeps repeated probes from reading one large entry many times at once.
    disk_lock: tokio::sync::Mutex<()>,
    /// While set, `set_commit_index` has no effect, so the host applies no further entry.
    pub is_commit_suspended: AtomicBool,
}

#[derive(Default)]
struct Cache {
    /// The cache is valid while the log's count equals this.
    rewrite_count: u64,
    /// The entries between two with equal headers have that header too.
    headers: BTreeMap<LogIndex, Bytes>,
    /// Some entry before this one is damaged.
    min_first_index: LogIndex,
    /// The index at which a read failed, and its error.
    damage: Option<(LogIndex, String)>,
}

impl Cache {
    fn get_header(&self, index: LogIndex) -> Option<Bytes> {
        let (_, previous) = self.headers.range(..=index).next_back()?;
        let (_, next) = self.headers.range(index..).next()?;
        (previous == next).then(|| next.clone())
    }

    fn insert_header(&mut self, index: LogIndex, header: &[u8]) {
        if self.get_header(index).is_some() {
            return;
        }
        let is_equal = |(_, other): &(&LogIndex, &Bytes)| *other == header;
        let earlier_ends = self.headers.range(..index).rev().take_while(is_equal);
        let later_ends = self.headers.range(index..).take_while(is_equal);
        let ends: Vec<_> = earlier_ends
            .chain(later_ends)
            .map(|(end, _)| *end)
            .collect();
        // The new entry extends a run, and replaces its nearer end.
        if let [nearer_end, _] = ends[..] {
            self.headers.remove(&nearer_end);
        }
        // A slice would keep the entry's whole read buffer.
        self.headers.insert(index, Bytes::copy_from_slice(header));
    }

    /// Returns the middle of the first range of unknown headers from `first_index` on, and its end.
    fn find_gap(&self, first_index: LogIndex) -> Option<(LogIndex, LogIndex)> {
        let known = self.headers.range(first_index..);
        let mut pairs = known.clone().zip(known.skip(1));
        let gap = pairs.find(|(left, right)| left.0 + 1 < *right.0 && left.1 != right.1);
        gap.map(|(left, right)| (left.0.midpoint(*right.0), right.0 - 1))
    }
}

impl CachedLog {
    pub fn new(log: Arc<dyn EntryLog>) -> Self {
        Self {
            log,
            cache: Mutex::default(),
            disk_lock: tokio::sync::Mutex::default(),
            is_commit_suspended: AtomicBool::new(false),
        }
    }

    fn lock_cache(&self) -> MutexGuard<'_, Cache> {
        let mut cache = self.cache.lock();
        let rewrite_count = self.log.get_rewrite_count();
        if cache.rewrite_count != rewrite_count {
            *cache = Cache {
                rewrite_count,
                ..Cache::default()
            };
        }
        cache
    }

    pub fn get_bounds(&self) -> LogBounds {
        let mut bounds = self.log.get_bounds();
        if self.cache.lock().min_first_index > bounds.first_index {
            bounds.first_index = bounds.first_index.max(self.lock_cache().min_first_index);
        }
        bounds
    }

    pub fn get_failure(&self) -> Option<String> {
        self.log.get_failure()
    }

    pub fn has_space(&self) -> bool {
        self.log.has_space()
    }

    pub fn is_space_low(&self) -> bool {
        self.log.is_space_low()
    }

    /// Returns why the log ranks as empty.
    pub fn get_damage(&self) -> Option<String> {
        let (index, reason) = self.lock_cache().damage.clone()?;
        (index >= self.get_bounds().first_index).then_some(reason)
    }

    /// For a log that the host has compared with the primary's.
    pub fn forget_damage(&self) {
        self.lock_cache().damage = None;
    }

    pub fn set_commit_index(&self, index: LogIndex) {
        if !self.is_commit_suspended.load(Ordering::SeqCst) {
            self.log.set_commit_index(index);
        }
    }

    pub fn lower_commit_index(&self, index: LogIndex) {
        self.log.lower_commit_index(index);
    }

    pub async fn append_entries(&self, entries: Vec<LogEntry>) -> io::Result<()> {
        self.log.append_entries(entries).await
    }

    pub async fn truncate_after(&self, index: LogIndex) -> io::Result<()> {
        self.log.truncate_after(index).await
    }

    pub async fn wait_for_sync(&self, index: LogIndex) -> io::Result<()> {
        self.log.wait_for_sync(index).await
    }

    /// Returns at least entry `first_index`, or an error.
    pub async fn read_entries(
        &self,
        first_index: LogIndex,
        last_index: LogIndex,
        max_bytes: usize,
    ) -> io::Result<Vec<LogEntry>> {
        let result = (self.log.read_entries(first_index, last_index, max_bytes)).await;
        if let Err(error) = &result
            && error.kind() == io::ErrorKind::InvalidData
        {
            tracing::error!(%error, first_index, "cannot read the log");
            let (bounds, mut cache) = (self.log.get_bounds(), self.lock_cache());
            match first_index < bounds.commit_index {
                true => cache.min_first_index = bounds.commit_index,
                false => cache.damage = Some((first_index, error.to_string())),
            }
        }
        result
    }

    /// Returns the header of entry `first_index`, and caches those of the entries that it has read.
    async fn scan_headers(
        &self,
        first_index: LogIndex,
        last_index: LogIndex,
        max_bytes: usize,
    ) -> io::Result<Bytes> {
        if let Some(header) = self.lock_cache().get_header(first_index) {
            return Ok(header);
        }
        let _guard = self.disk_lock.lock().await;
        let rewrite_count = {
            let cache = self.lock_cache();
            if let Some(header) = cache.get_header(first_index) {
                return Ok(header);
            }
            cache.rewrite_count
        };
        let entries = self
            .read_entries(first_index, last_index, max_bytes)
            .await?;
        let (bounds, mut cache) = (self.log.get_bounds(), self.lock_cache());
        if cache.rewrite_count == rewrite_count {
            for entry in &entries {
                cache.insert_header(entry.index, &entry.header);
            }
            // The last purged header is one end of the first run.
            if let Some((&index, _)) = cache.headers.range(..=bounds.first_index).next_back() {
                cache.headers = cache.headers.split_off(&index);
            }
        }
        Ok(entries[0].header.clone())
    }

    /// Reads as much of the log as it takes to answer for every header from memory. No other node
    /// should wait for this under a timeout.
    pub async fn load_headers(&self) -> io::Result<()> {
        loop {
            if let Some(reason) = self.get_damage() {
                return Err(io::Error::other(reason));
            }
            let bounds = self.get_bounds();
            let load_gaps = async {
                self.find_header(bounds.first_index).await?;
                self.find_header(bounds.last_index).await?;
                let find_gap = || self.lock_cache().find_gap(bounds.first_index);
                while let Some((index, last_index)) = find_gap() {
                    self.scan_headers(index, last_index, SCAN_BYTES).await?;
                }
                Ok(())
            };
            let result = load_gaps.await;
            if self.get_bounds().first_index == bounds.first_index && self.get_damage().is_none() {
                return result;
            }
        }
    }

    pub async fn read_encoded_header(&self, index: LogIndex) -> io::Result<Bytes> {
        self.scan_headers(index, index, 0).await
    }

    pub async fn read_header(&self, index: LogIndex) -> io::Result<Header> {
        Header::decode(index, &self.read_encoded_header(index).await?)
    }

    pub async fn read_last_header(&self) -> io::Result<Option<Header>> {
        self.find_header(self.get_bounds().last_index).await
    }

    /// Returns the header of the last entry that is known to be committed.
    pub async fn read_commit_header(&self) -> io::Result<Option<Header>> {
        let bounds = self.get_bounds();
        // Only a snapshot or a purge moves `first_index`, and both imply a commit.
        let min_index = if bounds.first_index > 1 {
            bounds.first_index
        } else {
            0
        };
        self.find_header(bounds.commit_index.min(bounds.last_index).max(min_index))
            .await
    }

    /// Returns the headers of the commit index and of the last entry, or neither if one is damaged.
    pub async fn read_end_headers(&self) -> io::Result<(Option<Header>, Option<Header>)> {
        let read_headers = async {
            Ok((
                self.read_commit_header().await?,
                self.read_last_header().await?,
            ))
        };
        if self.get_damage().is_none() {
            let result = read_headers.await;
            if self.get_damage().is_none() {
                return result;
            }
        }
        Ok((None, None))
    }

    /// Returns `None` if `index` is outside the log.
    pub async fn find_header(&self, index: LogIndex) -> io::Result<Option<Header>> {
        let bounds = self.get_bounds();
        if !(bounds.first_index..=bounds.last_index).contains(&index) {
            return Ok(None);
        }
        self.read_header(index).await.map(Some)
    }
}
