//! Detects a read of vectors that the disk does not finish.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

static READS: UnfinishedReads = UnfinishedReads::new();

/// Counts the reads by the period in which they began, so that none needs a time of its own.
struct UnfinishedReads {
    counts: [AtomicUsize; 2],
    current_index: AtomicUsize,
}

impl UnfinishedReads {
    const fn new() -> Self {
        Self {
            counts: [const { AtomicUsize::new(0) }; 2],
            current_index: AtomicUsize::new(0),
        }
    }

    fn begin_read(&'static self) -> UnfinishedRead {
        let count = &self.counts[self.current_index.load(Relaxed)];
        count.fetch_add(1, Relaxed);
        UnfinishedRead(count)
    }
}

/// Exists while the kernel has a read, even if its search was cancelled.
pub(crate) struct UnfinishedRead(&'static AtomicUsize);

impl UnfinishedRead {
    pub fn begin_read() -> Self {
        READS.begin_read()
    }
}

impl Drop for UnfinishedRead {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

/// A process has at most one.
pub struct ReadStallDetector {
    reads: &'static UnfinishedReads,
    period_start_time: Instant,
}

impl Default for ReadStallDetector {
    fn default() -> Self {
        Self {
            reads: &READS,
            period_start_time: Instant::now(),
        }
    }
}

impl ReadStallDetector {
    /// Returns the age of the oldest unfinished read, less up to one interval between two calls.
    pub fn measure_stall(&mut self, now: Instant) -> Duration {
        let former_index = 1 - self.reads.current_index.load(Relaxed);
        if self.reads.counts[former_index].load(Relaxed) == 0 {
            self.reads.current_index.store(former_index, Relaxed);
            self.period_start_time = now;
        }
        now - self.period_start_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn report_one_unfinished_read_but_not_overlapping_ones() {
        static READS: UnfinishedReads = UnfinishedReads::new();
        let mut now = Instant::now();
        let mut detector = ReadStallDetector {
            reads: &READS,
            period_start_time: now,
        };
        let mut _short_read = READS.begin_read();
        let mut measure_seconds = |_| {
            (now, _short_read) = (now + Duration::from_secs(1), READS.begin_read());
            detector.measure_stall(now).as_secs()
        };
        assert_eq!([0; 3].map(&mut measure_seconds), [0; 3]);
        let stalled_read = READS.begin_read();
        assert_eq!([0; 3].map(&mut measure_seconds), [0, 1, 2]);
        drop(stalled_read);
        assert_eq!([0; 2].map(&mut measure_seconds), [0; 2]);
    }
}
