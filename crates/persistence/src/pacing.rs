//! Keeps a checkpoint or backup from disturbing commits and searches.
//!
//! The writer is one thread with up to 512 KiB of direct writes in flight, and it sleeps in proportion to the
//! time that it worked. That bounds its share of a core and of any disk, without a rate to tune.
//! It does not sleep while it is behind the log, which cannot be purged until the write ends.

use crate::schedule::MEMORY_MODE_WRITE_RATIO;
use std::time::{Duration, Instant};
use std::{io, thread};
use vecgraft_log::{Log, StepHook};
use vecgraft_vectors::SaveControl;

/// Time asleep for each unit of time spent on full-size writes.
const SLEEP_RATIO: f64 = 3.0;
/// A smaller write mostly waits for the disk's latency, and is charged in proportion to its size.
pub(crate) const FULL_WRITE_BYTES: usize = 512 << 10;
/// Shorter sleeps are added up, because the timer's slack would exceed them.
const MIN_SLEEP_TIME: Duration = Duration::from_micros(200);
/// A long stall is not the writer's own work, and must not be multiplied.
const MAX_SLEEP_TIME: Duration = Duration::from_millis(50);

#[derive(Clone)]
pub struct WriteOptions<'a> {
    /// Polled before each sleep. Returning false writes as fast as the disk allows.
    pub is_paced: &'a dyn Fn() -> bool,
    /// Polled after each write. Returning true ends the write with an error.
    pub is_cancelled: &'a dyn Fn() -> bool,
    /// Compares the saved vectors with those in memory, and overwrites the damaged ones.
    pub repairs_vectors: bool,
    pub step_hook: StepHook,
}

impl Default for WriteOptions<'_> {
    fn default() -> Self {
        Self {
            is_paced: &|| true,
            is_cancelled: &|| false,
            repairs_vectors: false,
            step_hook: StepHook::default(),
        }
    }
}

pub(crate) struct Pacer<'a> {
    log: &'a Log,
    options: &'a WriteOptions<'a>,
    work_start_time: Instant,
    owed_sleep_time: Duration,
    written_bytes: u64,
    start_log_bytes: u64,
}

impl<'a> Pacer<'a> {
    pub fn new(log: &'a Log, options: &'a WriteOptions<'a>) -> Self {
        Self {
            log,
            options,
            work_start_time: Instant::now(),
            owed_sleep_time: Duration::ZERO,
            written_bytes: 0,
            start_log_bytes: log.get_usage().appended_bytes,
        }
    }

    pub fn get_written_bytes(&self) -> u64 {
        self.written_bytes
    }

    /// Returns whether the write must read the saved vectors of a table. A complete log can replace
    /// them, and may be purged only if they are intact.
    pub fn checks_vectors(&self, is_resident: bool) -> bool {
        self.log.get_bounds().first_index == 1 || (is_resident && self.options.repairs_vectors)
    }

    pub fn pace_read(&mut self, byte_count: usize) -> io::Result<()> {
        let result = self.pace_write(byte_count);
        self.written_bytes -= byte_count as u64;
        result
    }

    pub fn begin_step(&self, step_name: &'static str) -> io::Result<()> {
        if (self.options.is_cancelled)() {
            return Err(io::Error::other("the write was cancelled"));
        }
        self.options.step_hook.begin_step(step_name)
    }

    /// Returns whether the next checkpoint would be due before this write ends, or space is low.
    fn is_behind_log(&self) -> bool {
        let log_bytes = self.log.get_usage().appended_bytes - self.start_log_bytes;
        log_bytes as f64 * MEMORY_MODE_WRITE_RATIO > self.written_bytes as f64
            || self.log.is_space_low()
    }
}

impl SaveControl for Pacer<'_> {
    fn wait_for_log(&mut self) -> io::Result<()> {
        self.begin_step("checkpoint_wait_for_log")?;
        Ok(self.log.sync_commit_index()?)
    }

    fn pace_write(&mut self, byte_count: usize) -> io::Result<()> {
        self.written_bytes += byte_count as u64;
        let size_fraction = byte_count.min(FULL_WRITE_BYTES) as f64 / FULL_WRITE_BYTES as f64;
        self.owed_sleep_time += self
            .work_start_time
            .elapsed()
            .mul_f64(SLEEP_RATIO * size_fraction);
        if self.owed_sleep_time >= MIN_SLEEP_TIME {
            let sleep_time = std::mem::take(&mut self.owed_sleep_time).min(MAX_SLEEP_TIME);
            if (self.options.is_paced)() && !self.is_behind_log() {
                thread::sleep(sleep_time);
            }
        }
        self.work_start_time = Instant::now();
        self.begin_step("checkpoint_continue_writing")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use vecgraft_log::{LogEntry, LogOptions};

    #[test]
    fn ask_before_each_sleep_whether_the_write_is_still_paced() {
        let directory = tempfile::TempDir::new().unwrap();
        let log = Log::open(directory.path(), LogOptions::default()).unwrap();
        let poll_count = std::cell::Cell::new(0);
        let options = WriteOptions {
            is_paced: &|| poll_count.replace(poll_count.get() + 1) == 0,
            ..WriteOptions::default()
        };
        let mut pacer = Pacer::new(&log, &options);
        for expected_count in 1..=3 {
            pacer.owed_sleep_time = MIN_SLEEP_TIME;
            pacer.pace_write(0).unwrap();
            assert_eq!(poll_count.get(), expected_count);
        }
    }

    #[test]
    fn detect_a_write_that_is_behind_the_log_or_short_of_space() {
        let directory = tempfile::TempDir::new().unwrap();
        let log_options = LogOptions {
            min_free_bytes: 0,
            ..LogOptions::default()
        };
        let log = Log::open(directory.path(), log_options).unwrap();
        let append_entry = |index| {
            let (header, record) = (Default::default(), vec![0; 1 << 20].into());
            log.append(vec![LogEntry {
                index,
                header,
                record,
            }])
            .unwrap();
        };
        append_entry(1);
        let options = WriteOptions::default();
        let mut pacer = Pacer::new(&log, &options);
        assert!(!pacer.is_behind_log());
        append_entry(2);
        pacer.pace_write(2 << 20).unwrap();
        assert!(pacer.is_behind_log());
        pacer.pace_write(1 << 20).unwrap();
        assert!(!pacer.is_behind_log());
        log.set_reserved_bytes(u64::MAX);
        assert!(pacer.is_behind_log());
    }
}
