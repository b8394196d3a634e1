//! Measures how loaded the node is: for routing, and for an autoscaler.

use super::Admission;
use crate::metrics::CommandKind;
use crate::server::Server;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// Between two samples of the pool's busy cores.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
/// Samples for one value of `ReadLoad::utilization`.
const SAMPLE_COUNT: u32 = 10;
/// The autoscaler's metric follows about this many of those values, which is 2 s.
const SMOOTHED_VALUE_COUNT: f32 = 20.0;

#[derive(Clone, Copy, Debug)]
pub struct ReadLoad {
    /// The expected wait of a search that arrives now on a new connection.
    pub queue_delay: Duration,
    /// The work offered to the event loops and the pool during the last 100 ms, as a share of the
    /// cores. Refused reads count, so it exceeds 1 during an overload.
    pub utilization: f32,
}

#[derive(Default)]
#[repr(align(128))]
pub(super) struct LoadMeter {
    refusal_count: AtomicU64,
    /// The bits of an `f32`.
    utilization: AtomicU32,
    smoothed_utilization: AtomicU32,
}

impl LoadMeter {
    pub fn count_refusal(&self) {
        self.refusal_count.fetch_add(1, Relaxed);
    }
}

impl Admission {
    /// Reads one cache line for each event loop.
    pub fn get_load(&self) -> ReadLoad {
        let loop_delays = (0..self.loop_queues.len()).map(|index| self.estimate_loop_delay(index));
        let loop_delay = loop_delays.sum::<Duration>() / self.loop_queues.len() as u32;
        ReadLoad {
            queue_delay: loop_delay.max(self.estimate_pool_delay()),
            utilization: f32::from_bits(self.meter.utilization.load(Relaxed)),
        }
    }

    /// Like `estimate_loop_delay`, without the wait behind suspended searches.
    pub fn estimate_turn_delay(&self, loop_index: usize) -> Duration {
        self.loop_queues[loop_index].estimate_delay()
    }

    pub fn get_smoothed_utilization(&self) -> f32 {
        f32::from_bits(self.meter.smoothed_utilization.load(Relaxed))
    }

    pub fn get_refusal_count(&self) -> u64 {
        self.meter.refusal_count.load(Relaxed)
    }
}

struct Counters {
    time: Instant,
    loop_busy_time: Duration,
    answer_count: u64,
    refusal_count: u64,
}

impl Counters {
    fn read_counters(server: &Server) -> Self {
        let busy_times = (server.event_loops.iter())
            .map(|event_loop| event_loop.runtime.metrics().worker_total_busy_duration(0));
        Self {
            time: Instant::now(),
            loop_busy_time: busy_times.sum(),
            answer_count: server.sum_latencies(CommandKind::Search).get_count(),
            refusal_count: server.admission.get_refusal_count(),
        }
    }
}

pub async fn measure_load(server: Arc<Server>) {
    let (admission, mut old) = (&server.admission, Counters::read_counters(&server));
    loop {
        let mut busy_core_count = 0.0;
        for _ in 0..SAMPLE_COUNT {
            tokio::time::sleep(SAMPLE_INTERVAL).await;
            busy_core_count += (admission.short_queue.count_busy_cores()
                + admission.long_queue.count_busy_cores())
                / f64::from(SAMPLE_COUNT);
        }
        let new = Counters::read_counters(&server);
        busy_core_count +=
            (new.loop_busy_time - old.loop_busy_time).div_duration_f64(new.time - old.time);
        let refusals_per_answer = (new.refusal_count - old.refusal_count) as f64
            / (new.answer_count - old.answer_count).max(1) as f64;
        let busy_share = (busy_core_count / server.event_loops.len() as f64).min(1.0);
        let utilization = (busy_share * (1.0 + refusals_per_answer)) as f32;
        let meter = &admission.meter;
        meter.utilization.store(utilization.to_bits(), Relaxed);
        let mut smoothed = admission.get_smoothed_utilization();
        smoothed += (admission.get_load().utilization - smoothed) / SMOOTHED_VALUE_COUNT;
        meter
            .smoothed_utilization
            .store(smoothed.to_bits(), Relaxed);
        old = new;
    }
}
