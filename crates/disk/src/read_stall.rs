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
    /// The unfinished reads of the former period, and when their count last changed.
    former_count: usize,
    progress_time: Instant,
}

impl Default for ReadStallDetector {
    fn default() -> Self {
        Self {
            reads: &READS,
            period_start_time: Instant::now(),
            former_count: 0,
            progress_time: Instant::now(),
        }
    }
}

impl ReadStallDetector {
    /// Returns for how long none of the oldest unfinished reads has finished, less up to one interval between
    /// two calls. A saturated disk finishes them one by one. Newer reads can finish from the page cache.
    pub fn measure_stall(&mut self, now: Instant) -> Duration {
        let current_index = self.reads.current_index.load(Relaxed);
        let count = self.reads.counts[1 - current_index].load(Relaxed);
        if count == 0 {
            self.reads.current_index.store(1 - current_index, Relaxed);
            self.period_start_time = now;
            let count = self.reads.counts[current_index].load(Relaxed);
            (self.former_count, self.progress_time) = (count, now);
        } else if count != self.former_count {
            (self.former_count, self.progress_time) = (count, now);
        }
        now - self.progress_time
    }

    /// Returns the age of the oldest unfinished read, less up to one interval. Call it after `measure_stall`.
    pub fn get_oldest_age(&self, now: Instant) -> Duration {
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
            former_count: 0,
            progress_time: now,
        };
        let mut _short_read = READS.begin_read();
        let mut measure_seconds = |_| {
            (now, _short_read) = (now + Duration::from_secs(1), READS.begin_read());
            detector.measure_stall(now).as_secs()
        };
        assert_eq!([0; 3].map(&mut measure_seconds), [0; 3]);
        let stalled_read = READS.begin_read();
        // A short read of the same period finishes before the second sample.
        assert_eq!([0; 4].map(&mut measure_seconds), [0, 0, 1, 2]);
        drop(stalled_read);
        assert_eq!([0; 2].map(&mut measure_seconds), [0; 2]);
    }

    #[test]
    fn report_no_stall_while_a_long_queue_advances() {
        static READS: UnfinishedReads = UnfinishedReads::new();
        let mut now = Instant::now();
        let mut detector = ReadStallDetector {
            reads: &READS,
            period_start_time: now,
            former_count: 0,
            progress_time: now,
        };
        let mut queue = std::collections::VecDeque::from([(); 10].map(|()| READS.begin_read()));
        for index in 0..30 {
            now += Duration::from_secs(1);
            assert_eq!(detector.measure_stall(now), Duration::ZERO);
            assert_eq!(detector.get_oldest_age(now).as_secs(), index % 10);
            queue.pop_front();
            queue.push_back(READS.begin_read());
        }
    }
}
