//! Counts the cores that writes and searches use, so that searches take only those that writes leave.
//!
//! The kernel gives both equal shares. A higher niceness for searches would apply against other processes
//! too, to the sockets of their event loops, and while they hold a lock that a commit needs.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

/// A search that must yield waits this long after each slice, so it keeps about a tenth of its core.
pub const WRITE_PAUSE: Duration = Duration::from_millis(1);

static CORE_COUNT: LazyLock<usize> = LazyLock::new(crate::get_core_count);
static WRITE_CORE_COUNT: AtomicUsize = AtomicUsize::new(0);
static SEARCH_CORE_COUNT: AtomicUsize = AtomicUsize::new(0);

/// Counts the calling thread until it is dropped.
#[must_use]
pub struct BusyCore(&'static AtomicUsize);

impl BusyCore {
    pub fn count_for_writes() -> Self {
        WRITE_CORE_COUNT.fetch_add(1, Relaxed);
        Self(&WRITE_CORE_COUNT)
    }

    /// Returns whether more threads work for writes than the process has cores.
    pub fn do_writes_lack_cores() -> bool {
        WRITE_CORE_COUNT.load(Relaxed) > *CORE_COUNT
    }

    /// For one slice of a search. Without writes it changes no shared memory.
    #[inline]
    pub fn count_for_search() -> Option<Self> {
        (WRITE_CORE_COUNT.load(Relaxed) > 0).then(|| {
            SEARCH_CORE_COUNT.fetch_add(1, Relaxed);
            Self(&SEARCH_CORE_COUNT)
        })
    }
}

impl Drop for BusyCore {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

/// Returns whether one more running search would take a core from writes.
#[inline]
pub fn must_yield_to_writes() -> bool {
    let write_core_count = WRITE_CORE_COUNT.load(Relaxed);
    write_core_count > 0 && write_core_count + SEARCH_CORE_COUNT.load(Relaxed) >= *CORE_COUNT
}
