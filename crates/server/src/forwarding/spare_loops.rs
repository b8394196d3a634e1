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
/// No core is spare for this long after writes have queued. Their threads then leave cores idle while they wait for one another.
const BACKLOG_PERIOD: Duration = Duration::from_secs(1);
/// With spare cores a write waits for one plan interval of at most 10 ms, and for its neighbor search.
const MAX_WRITE_WAIT: Duration = Duration::from_millis(20);
/// While the other threads use a smaller share of the cores, a write waits for another reason, such as distant voters.
const MIN_BUSY_CORE_SHARE: f32 = 0.3;
/// A core of which less is left counts as used.
const MIN_SPARE_CORE_SHARE: f32 = 0.25;

/// Keeps `Forwarding::spare_loop_count` current. It never returns.
pub async fn measure_spare_loops(server: Arc<Server>) {
    let (loop_count, core_count) = (server.event_loops.len(), get_core_count());
    let (mut last_totals, mut used_core_count, mut backlog_time) = (None, 0.0, None);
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
        let max_wait = compute_max_write_wait(core_count, used_core_count);
        backlog_time =
            (server.node.has_write_backlog(max_wait).then(Instant::now)).or(backlog_time);
        let backlog_age = backlog_time.map(|time| time.elapsed());
        let mut spare_count =
            count_spare_cores(core_count, used_core_count, backlog_age).min(loop_count);
        if spare_count < loop_count && !server.has_ready_peer() {
            spare_count = loop_count;
        }
        (server.forwarding.spare_loop_count).store(spare_count, Relaxed);
    }
}

impl Server {
    pub(super) fn has_ready_peer(&self) -> bool {
        let address = self.node.get_status().address;
        (self.node.list_nodes().iter()).any(|node| node.is_ready && node.address != address)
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

/// Returns the wait of a write beyond which searches may be its cause.
fn compute_max_write_wait(core_count: usize, used_core_count: f32) -> Duration {
    match used_core_count >= MIN_BUSY_CORE_SHARE * core_count as f32 {
        true => MAX_WRITE_WAIT,
        false => Duration::MAX,
    }
}

/// It needs no headroom, because searches pause during a burst of writes.
fn count_spare_cores(
    core_count: usize,
    used_core_count: f32,
    backlog_age: Option<Duration>,
) -> usize {
    if backlog_age.is_some_and(|age| age < BACKLOG_PERIOD) {
        return 0;
    }
    (core_count as f32 - used_core_count - MIN_SPARE_CORE_SHARE).ceil() as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn offer_only_the_cores_that_writes_leave() {
        let counts = [0.0, 0.6, 2.0, 4.8, 7.8, 9.0].map(|used| count_spare_cores(8, used, None));
        assert_eq!(counts, [8, 8, 6, 3, 0, 0]);
        let count_after_backlog = |ms| count_spare_cores(8, 4.8, Some(Duration::from_millis(ms)));
        assert_eq!([0, 900, 1100].map(count_after_backlog), [0, 0, 3]);
    }

    #[test]
    fn ignore_late_writes_that_use_few_cores() {
        let max_waits = [0.5, 2.0, 3.0].map(|used| compute_max_write_wait(8, used));
        assert_eq!(max_waits, [Duration::MAX, Duration::MAX, MAX_WRITE_WAIT]);
    }
}
