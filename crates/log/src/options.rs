//! Settings of a log.

use std::time::Duration;
use vecgraft_disk::StepHook;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum FsyncMode {
    /// An fsync starts as soon as there is something to write. For voters of a group.
    Eager,
    /// Like `Eager`, but an entry counts as synced only once the status file durably names it, so
    /// damage to it cannot pass for a torn tail. For a lone primary, whose log has no other copy.
    EagerWithStatus,
    /// An fsync starts after `lazy_sync_interval`, or when a caller waits for it. For read replicas.
    Lazy,
}

#[derive(Clone, Debug)]
pub struct LogOptions {
    pub fsync_mode: FsyncMode,
    /// Bounds what a read replica fetches again after a power loss.
    pub lazy_sync_interval: Duration,
    /// A segment ends with the entry that reaches this size. Purging removes whole segments.
    pub segment_bytes: u64,
    /// Recent entries kept in memory.
    pub cache_bytes: usize,
    /// `append` blocks while the disk is this far behind.
    pub max_unsynced_bytes: usize,
    /// Purging keeps at least this much, so that a node that was briefly away needs no snapshot.
    pub min_retained_bytes: u64,
    /// A lease is broken when it alone keeps more than this from being purged.
    pub max_lease_bytes: u64,
    /// Purged segments kept for reuse. An fsync into a reused segment needs no file system journal.
    pub max_spare_bytes: u64,
    /// `has_space` is false when the file system has less than this available.
    pub min_free_bytes: u64,
    /// Time between attempts to resume after an I/O error.
    pub repair_interval: Duration,
    pub step_hook: StepHook,
}

impl Default for LogOptions {
    fn default() -> Self {
        Self {
            fsync_mode: FsyncMode::Eager,
            lazy_sync_interval: Duration::from_millis(200),
            segment_bytes: 64 << 20,
            cache_bytes: 32 << 20,
            max_unsynced_bytes: 256 << 20,
            min_retained_bytes: 1 << 30,
            max_lease_bytes: 128 << 30,
            max_spare_bytes: 512 << 20,
            min_free_bytes: 128 << 20,
            repair_interval: Duration::from_secs(1),
            step_hook: StepHook::default(),
        }
    }
}
