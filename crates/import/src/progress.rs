//! Progress on standard error: a bar on a terminal, and otherwise a line every few seconds.

use indicatif::ProgressBar;
use std::time::{Duration, Instant};

const LINE_INTERVAL: Duration = Duration::from_secs(5);
const BAR_LENGTH: u64 = 1_000_000;

pub struct Progress {
    bar: ProgressBar,
    /// The start of the current interval, and the row count then.
    interval_start: (Instant, u64),
    rate_text: String,
}

impl Progress {
    pub fn new(label: &str, row_count: u64) -> Self {
        Self {
            bar: vecgraft_bench::create_progress_bar(label, BAR_LENGTH),
            interval_start: (Instant::now(), row_count),
            rate_text: String::new(),
        }
    }

    pub fn report_rows(&mut self, row_count: u64, fraction: f64) {
        let (start_time, start_count) = self.interval_start;
        if start_time.elapsed() >= LINE_INTERVAL {
            let rate = (row_count - start_count) as f64 / start_time.elapsed().as_secs_f64();
            self.rate_text = format!("  {rate:.0} rows/s");
            self.interval_start = (Instant::now(), row_count);
            if self.bar.is_hidden() {
                eprintln!(
                    "{:3.0}%  {row_count} rows{}",
                    100.0 * fraction,
                    self.rate_text
                );
            }
        }
        self.bar.set_position((fraction * BAR_LENGTH as f64) as u64);
        self.bar
            .set_message(format!("{row_count} rows{}", self.rate_text));
    }
}
