//! Tells whether a result is limited by the load generator rather than by the server.

use crate::summary::Latencies;
use nix::time::{ClockId, clock_gettime};
use serde::Serialize;
use std::time::Duration;

/// A thread that is busier than this delays its requests noticeably.
const MAX_THREAD_CPU_SHARE: f64 = 0.8;
/// A fifth of the 10 ms that a search's p99 is compared with.
const MAX_SEND_DELAY_P99_MS: f64 = 2.0;

/// The load on the threads of a group of clients.
#[derive(Clone, Default)]
pub struct GeneratorLoad {
    /// At a fixed rate: from a request's scheduled time to its encoding. It leaves out the time
    /// for which the server had no connection or a full pipeline.
    pub send_delay: Latencies,
    /// Requests at a fixed rate that waited for a connection or for room in a pipeline.
    pub blocked_request_count: u64,
    /// CPU time divided by wall time, of the busiest thread.
    pub max_thread_cpu_share: f64,
    /// Of all threads.
    pub cpu_time: Duration,
    pub request_count: u64,
}

impl GeneratorLoad {
    pub fn merge_from(&mut self, other: &Self) {
        self.send_delay.merge_from(&other.send_delay);
        self.blocked_request_count += other.blocked_request_count;
        self.cpu_time += other.cpu_time;
        self.request_count += other.request_count;
        self.max_thread_cpu_share = self.max_thread_cpu_share.max(other.max_thread_cpu_share);
    }

    pub fn is_limit(&self) -> bool {
        self.max_thread_cpu_share > MAX_THREAD_CPU_SHARE
            || self.send_delay.get_quantile_ms(0.99) > MAX_SEND_DELAY_P99_MS
    }

    /// `request_kind` names the clients, such as "searches".
    pub fn warn_if_limit(&self, request_kind: &str) {
        if self.is_limit() {
            eprintln!(
                "Warning: the load generator limited the {request_kind}: max_thread_cpu_share is \
                 {:.2} and the p99 of send_delay is {:.1} ms. Give it idle cores of its own.",
                self.max_thread_cpu_share,
                self.send_delay.get_quantile_ms(0.99)
            );
        }
    }
}

impl Serialize for GeneratorLoad {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let summary = serde_json::json!({
            "is_limit": self.is_limit(),
            "max_thread_cpu_share": self.max_thread_cpu_share,
            "cpu_us_per_request": self.cpu_time.as_secs_f64() * 1e6 / self.request_count as f64,
            "send_delay": self.send_delay,
            "blocked_request_count": self.blocked_request_count,
        });
        summary.serialize(serializer)
    }
}

pub fn read_thread_cpu_time() -> Duration {
    let time = clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID);
    time.expect("CLOCK_THREAD_CPUTIME_ID must be supported")
        .into()
}
