//! Estimates the CPU time that a pinned read needs to learn of the writes of some period.
//!
//! A scheduler gives a read that time on top of its share, and restarts a waiting read if that is cheaper.
//! Neither changes the answer at a position.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use vecgraft_graph::GraphVersion;

/// The entries of a changed document in a read's maps, and the evaluation of its filter.
const DOCUMENT_NS: u64 = 1000;
/// The lookups of a replaced link, and its merge.
const LINK_NS: u64 = 10;

static CHANGE_COUNT: AtomicU64 = AtomicU64::new(0);

#[derive(Clone, Copy)]
pub struct CatchUpClock {
    reads_links: bool,
    start_ns: u64,
}

impl CatchUpClock {
    pub fn record_changed_documents(change_count: usize) {
        CHANGE_COUNT.fetch_add(change_count as u64, Relaxed);
    }

    /// `reads_links` says whether the read traverses a graph.
    pub fn start_clock(reads_links: bool) -> Self {
        let link_count = u64::from(reads_links) * GraphVersion::count_replaced_links();
        Self {
            reads_links,
            start_ns: CHANGE_COUNT.load(Relaxed) * DOCUMENT_NS + link_count * LINK_NS,
        }
    }

    /// Returns the time for the writes since the start.
    pub fn estimate_time(&self) -> Duration {
        Duration::from_nanos(Self::start_clock(self.reads_links).start_ns - self.start_ns)
    }
}
