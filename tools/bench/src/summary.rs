//! Results for people (progress bars and notes on stderr) and for scripts (one JSON line on stdout).

use hdrhistogram::Histogram;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::Serialize;
use std::time::{Duration, Instant};

/// Returns a bar that is drawn only on a terminal and disappears when dropped.
pub fn create_progress_bar(label: &str, length: u64) -> ProgressBar {
    let template = "{prefix:>16} [{bar:30}] {percent:>3}% {elapsed} (about {eta} left) {msg}";
    let style = ProgressStyle::with_template(template).expect("template must be valid");
    ProgressBar::new(length)
        .with_style(style.progress_chars("=> "))
        .with_prefix(label.to_owned())
        .with_finish(ProgressFinish::AndClear)
}

/// Sleeps for `duration` behind a progress bar.
pub fn wait_with_progress(
    label: &str,
    duration: Duration,
    mut get_message: impl FnMut() -> String,
) {
    let progress = create_progress_bar(label, duration.as_millis() as u64);
    let start = Instant::now();
    while let Some(remaining) = duration.checked_sub(start.elapsed()) {
        std::thread::sleep(remaining.min(Duration::from_millis(200)));
        progress.set_position(start.elapsed().as_millis() as u64);
        progress.set_message(get_message());
    }
}

/// Prints the summary line, with every number rounded to 4 decimal digits.
pub fn print_summary(summary: &impl Serialize) {
    let mut value = serde_json::to_value(summary).expect("summary must have string keys");
    round_numbers(&mut value);
    println!("{value}");
}

fn round_numbers(value: &mut serde_json::Value) {
    use serde_json::Value;
    match value {
        Value::Array(elements) => elements.iter_mut().for_each(round_numbers),
        Value::Object(fields) => fields.values_mut().for_each(round_numbers),
        Value::Number(number) if number.is_f64() => {
            *value = number
                .as_f64()
                .map(|float| (float * 1e4).round() / 1e4)
                .into();
        }
        _ => {}
    }
}

#[derive(Clone)]
pub struct Latencies(Histogram<u64>);

impl Default for Latencies {
    fn default() -> Self {
        Self(Histogram::new(3).expect("3 significant digits must be supported"))
    }
}

impl Latencies {
    pub fn record_us(&mut self, latency_us: u64) {
        self.0
            .record(latency_us)
            .expect("histogram must resize itself");
    }

    pub fn merge_from(&mut self, other: &Self) {
        self.0.add(&other.0).expect("histogram must resize itself");
    }

    pub fn get_count(&self) -> u64 {
        self.0.len()
    }

    pub fn get_quantile_ms(&self, quantile: f64) -> f64 {
        self.0.value_at_quantile(quantile) as f64 / 1e3
    }
}

impl Serialize for Latencies {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let summary = serde_json::json!({
            "count": self.get_count(),
            "p50_ms": self.get_quantile_ms(0.5),
            "p99_ms": self.get_quantile_ms(0.99),
            "p999_ms": self.get_quantile_ms(0.999),
            "max_ms": self.get_quantile_ms(1.0),
        });
        summary.serialize(serializer)
    }
}
