//! Decides how many event loops a voter offers to the searches of routers and peers.
//!
//! Every write waits for the voters, so those searches get only the cores that the rest of the process leaves.

use crate::server::Server;
use futures_util::future::join_all;
use rustix::time::{ClockId, clock_gettime};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use vecgraft_threads::{get_core_count, read_thread_cpu_time};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// The weight of a sample in the mean of the other threads' cores.
const SAMPLE_WEIGHT: f32 = 0.2;
/// The threads of a commit run in bursts, and wait for one another.
const HEADROOM_FACTOR: f32 = 1.5;
/// A reservation of this share of a core takes no event loop.
const NEGLIGIBLE_CORE_SHARE: f32 = 0.1;

/// Keeps `Forwarding::spare_loop_count` current. It never returns.
pub async fn measure_spare_loops(server: Arc<Server>) {
    let (loop_count, core_count) = (server.event_loops.len(), get_core_count());
    let (mut last_totals, mut used_core_count) = (None, 0.0);
    loop {
        tokio::time::sleep(SAMPLE_INTERVAL).await;
        let status = server.node.get_status();
        let totals = match status.is_voter() {
            true => Some((
                read_other_cpu_time(&server).await,
                Instant::now(),
                status.position,
            )),
            false => None,
        };
        let sample = match (std::mem::replace(&mut last_totals, totals), totals) {
            (Some(old), Some((cpu_time, time, position))) if position > old.2 => {
                (cpu_time.saturating_sub(old.0)).div_duration_f32(time - old.1)
            }
            _ => 0.0,
        };
        used_core_count += SAMPLE_WEIGHT * (sample - used_core_count);
        let mut spare_count = count_spare_cores(core_count, used_core_count).min(loop_count);
        let has_ready_peer = || {
            let nodes = server.node.list_nodes();
            (nodes.iter()).any(|node| node.is_ready && node.address != status.address)
        };
        if spare_count < loop_count && !has_ready_peer() {
            spare_count = loop_count;
        }
        (server.forwarding.spare_loop_count).store(spare_count, Relaxed);
    }
}

/// Returns the CPU time of the process without that of its event loops and its read pool.
async fn read_other_cpu_time(server: &Server) -> Duration {
    let tasks = (server.event_loops.iter())
        .map(|event_loop| event_loop.runtime.spawn(async { read_thread_cpu_time() }));
    let loop_time: Duration = join_all(tasks).await.into_iter().flatten().sum();
    let process_time = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime));
    (process_time.unwrap_or_default()).saturating_sub(loop_time + server.read_pool.get_busy_time())
}

fn count_spare_cores(core_count: usize, used_core_count: f32) -> usize {
    (core_count as f32 + NEGLIGIBLE_CORE_SHARE - HEADROOM_FACTOR * used_core_count) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn leave_whole_cores_with_headroom_to_writes() {
        let counts = [0.0, 0.05, 0.3, 2.0, 4.5, 7.0].map(|used| count_spare_cores(8, used));
        assert_eq!(counts, [8, 8, 7, 5, 1, 0]);
    }
}
