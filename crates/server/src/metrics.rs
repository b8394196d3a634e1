//! Latency histograms. Each event loop has its own, so recording shares no cache line.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// Inclusive upper bounds of all buckets but the last.
pub const BUCKET_BOUNDS_US: [u64; 16] = [
    25, 50, 100, 250, 500, 1_000, 2_000, 5_000, 10_000, 25_000, 50_000, 100_000, 250_000,
    1_000_000, 2_500_000, 10_000_000,
];
const BUCKET_COUNT: usize = BUCKET_BOUNDS_US.len() + 1;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum CommandKind {
    Search,
    Read,
    Write,
}

impl CommandKind {
    pub const NAMED: [(Self, &str); 3] = [
        (Self::Search, "search"),
        (Self::Read, "read"),
        (Self::Write, "write"),
    ];
}

#[derive(Default)]
#[repr(align(128))]
pub struct Histogram {
    bucket_counts: [AtomicU64; BUCKET_COUNT],
    sum_ns: AtomicU64,
}

impl Histogram {
    pub fn record_latency(&self, latency: Duration) {
        let latency_ns = latency.as_nanos() as u64;
        let bucket_index =
            BUCKET_BOUNDS_US.partition_point(|bound_us| bound_us * 1000 < latency_ns);
        self.bucket_counts[bucket_index].fetch_add(1, Relaxed);
        self.sum_ns.fetch_add(latency_ns, Relaxed);
    }
}

#[derive(Default)]
pub struct HistogramSnapshot {
    pub bucket_counts: [u64; BUCKET_COUNT],
    pub sum_seconds: f64,
}

impl HistogramSnapshot {
    pub fn sum<'a>(histograms: impl Iterator<Item = &'a Histogram>) -> Self {
        let mut total = Self::default();
        for histogram in histograms {
            for (sum, count) in total.bucket_counts.iter_mut().zip(&histogram.bucket_counts) {
                *sum += count.load(Relaxed);
            }
            total.sum_seconds += histogram.sum_ns.load(Relaxed) as f64 / 1e9;
        }
        total
    }

    pub fn get_count(&self) -> u64 {
        self.bucket_counts.iter().sum()
    }
}
