//! Load generator, datasets, fault driver and history checker.
//!
//! This crate depends on no crate of the server. It knows a node only by its command line and its
//! socket, so that it checks the interface and not the implementation.

mod check;
pub mod client;
pub mod commands;
pub mod dataset;
mod history;
pub mod process;
mod raw_copy;
mod summary;
mod task;
mod warm_memory;
mod workload;

pub use check::Report;
pub use commands::{BenchCommand, run_bench};
pub use summary::create_progress_bar;

use std::time::Duration;
use vecgraft_client::wait_until;

/// Parses a positive count such as `5000`, `200k` or `1.5m`.
fn parse_count(text: &str) -> Result<u32, String> {
    let lowercase_text = text.to_ascii_lowercase();
    let (digits, scale) = match lowercase_text.split_at_checked(text.len().saturating_sub(1)) {
        Some((digits, "k")) => (digits, 1e3),
        Some((digits, "m")) => (digits, 1e6),
        _ => (text, 1.0),
    };
    let count = digits.parse::<f64>().map(|number| (number * scale).round());
    let count = count.ok().filter(|count| (1.0..=2e9).contains(count));
    count
        .map(|count| count as u32)
        .ok_or_else(|| "expected a count from 1 to 2000m, such as 5000 or 20m".into())
}

fn parse_positive_count(text: &str) -> Result<usize, String> {
    parse_count(text).map(|count| count as usize)
}

fn parse_rate(text: &str) -> Result<f64, String> {
    parse_count(text).map(f64::from)
}

fn parse_seconds(text: &str) -> Result<Duration, String> {
    let duration = text
        .parse()
        .ok()
        .and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    duration
        .filter(|duration| !duration.is_zero())
        .ok_or_else(|| "expected a positive number of seconds".into())
}
