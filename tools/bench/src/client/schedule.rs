//! The times at which an open-loop client sends its requests.

use std::time::Duration;

#[derive(Clone, Copy)]
pub struct ScheduleOptions {
    /// Requests that are due at the same time.
    pub burst_size: u32,
    /// A request that finds no connection with room for this long is skipped.
    pub max_delay: Duration,
}

impl Default for ScheduleOptions {
    fn default() -> Self {
        Self {
            burst_size: 1,
            max_delay: Duration::from_secs(3),
        }
    }
}

pub struct Schedule {
    options: ScheduleOptions,
    next_us: f64,
    /// Requests of the current burst that were sent.
    sent_count: u32,
}

impl Schedule {
    pub fn new(options: ScheduleOptions, start_us: f64) -> Self {
        Self {
            options,
            next_us: start_us,
            sent_count: 0,
        }
    }

    pub fn get_next_us(&self) -> u64 {
        self.next_us as u64
    }

    pub fn postpone_requests(&mut self, delay: Duration) {
        self.next_us += delay.as_micros() as f64;
    }

    /// `interval_us` is the mean time between two requests.
    pub fn advance_request(&mut self, interval_us: f64) {
        self.sent_count = (self.sent_count + 1) % self.options.burst_size;
        if self.sent_count == 0 {
            self.next_us += interval_us * f64::from(self.options.burst_size);
        }
    }

    /// Skips the next request if it is too late, and returns its scheduled time.
    pub fn skip_late_request(&mut self, now_us: u64, interval_us: f64) -> Option<u64> {
        let scheduled_us = self.get_next_us();
        let is_late = now_us > scheduled_us + self.options.max_delay.as_micros() as u64;
        is_late.then(|| {
            self.advance_request(interval_us);
            scheduled_us
        })
    }
}
