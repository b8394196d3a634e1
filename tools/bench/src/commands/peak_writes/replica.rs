//! What following the stream costs a serving replica, and how fast it catches up.

use super::{Run, count_per_second};
use crate::process::Signal;
use crate::workload::{Pacing, Recording, SearchOptions};
use anyhow::{Result, ensure};
use serde::Serialize;
use std::thread::sleep;
use std::time::{Duration, Instant};

/// Writes are switched on and off this often, which cancels the drift of a shared machine.
const TOGGLE_INTERVAL: Duration = Duration::from_millis(400);
/// The pause after a switch, for the requests that are already scheduled.
const SETTLING_DURATION: Duration = Duration::from_millis(100);
/// The share of the write rate that counts as off. A client needs a next request to see a switch.
const IDLE_RATE_FACTOR: f64 = 0.01;
const MAX_PAUSE_DURATION: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Serialize)]
pub struct ReplicaResult {
    idle_searches_per_second: f64,
    following_searches_per_second: f64,
    search_rate_ratio: f64,
    /// The writes that the replica missed while it was paused.
    backlog_count: u64,
    /// Over the last nine tenths of the backlog, which leaves out the time to reconnect.
    catch_up_writes_per_second: f64,
    /// False if it refused reads meanwhile.
    is_serving_throughout: bool,
}

impl Run<'_> {
    /// The replica must be serving.
    pub(super) fn measure_replica(&mut self, recording: &mut Recording) -> Result<ReplicaResult> {
        let (replica, options) = (self.get_replica(), self.options);
        let writers = self.start_writers(recording);
        let pacing = Pacing::for_unthrottled_searches(None, None);
        let searchers = recording.start_searchers(replica, SearchOptions::default(), pacing, None);
        let cycle_count = options
            .duration
            .div_duration_f64(2 * TOGGLE_INTERVAL)
            .ceil();
        let mut rates = [0.0; 2];
        for _ in 0..cycle_count as usize {
            for (rate, factor) in rates.iter_mut().zip([IDLE_RATE_FACTOR, 1.0]) {
                writers.set_rate_factor(factor);
                sleep(SETTLING_DURATION);
                *rate += count_per_second([&searchers], TOGGLE_INTERVAL)[0] / cycle_count;
            }
        }
        (recording.collect_tasks([searchers]).generator).warn_if_limit("searches");

        let cluster = &recording.cluster;
        let mut connection = cluster.connect_node(replica)?;
        let paused_position = connection.fetch_info()?.get_integer("position")?;
        let process = self.local.get_process(replica)?;
        process.send_signal(Signal::SIGSTOP)?;
        sleep(options.duration.min(MAX_PAUSE_DURATION));
        let target_position =
            (cluster.fetch_info(cluster.get_primary())?).get_integer("position")?;
        process.send_signal(Signal::SIGCONT)?;
        let (resume_time, mut is_serving_throughout) = (Instant::now(), true);
        let (mut start_time, mut position) = (resume_time, paused_position);
        let start_position = paused_position + (target_position - paused_position) / 10;
        let mut last_position = paused_position;
        while position < target_position {
            ensure!(
                resume_time.elapsed() < options.timeout,
                "the replica did not catch up"
            );
            if position <= start_position {
                (start_time, last_position) = (Instant::now(), position);
            }
            sleep(POLL_INTERVAL);
            let info = connection.fetch_info()?;
            is_serving_throughout &= info.is_serving();
            position = info.get_integer("position")?;
        }
        let catch_up_seconds = start_time.elapsed().as_secs_f64();
        recording.collect_tasks([writers]);
        Ok(ReplicaResult {
            idle_searches_per_second: rates[0],
            following_searches_per_second: rates[1],
            search_rate_ratio: rates[1] / rates[0],
            backlog_count: target_position - paused_position,
            catch_up_writes_per_second: (position - last_position) as f64 / catch_up_seconds,
            is_serving_throughout,
        })
    }
}
