//! Starts the searches of a run, on connections that stay open until it ends.

use super::fleet::Fleet;
use super::options::{ClientKind, SpikeOptions};
use super::timeline::Outcomes;
use crate::client::driver::{DriverOptions, Target, start_clients};
use crate::client::schedule::ScheduleOptions;
use crate::task::{Task, TaskOutput};
use crate::workload::costly_reader::CostlyReader;
use crate::workload::timed_searches::OutcomeLog;
use crate::workload::{Recording, SearchOptions};
use anyhow::{Context, Result, ensure};
use std::time::Duration;

/// Searches in flight on each connection of a closed loop.
const CLOSED_LOOP_DEPTH: usize = 4;
/// How long a search waits for a free connection of its pool.
const POOL_TIMEOUT: Duration = Duration::from_millis(100);
/// Answers that one group of clients records for the checker in each second, at its peak rate.
const RECORDED_PER_SECOND: f64 = 2000.0;
/// Stands for the rate of a closed loop, which is not known beforehand.
const CLOSED_LOOP_RECORDED_FRACTION: f64 = 0.01;

/// A node or router, and its share of the searches.
#[derive(Clone, Copy)]
pub struct Endpoint {
    pub index: usize,
    pub share: f64,
}

pub struct Clients {
    /// One for each endpoint.
    pub tasks: Vec<Task>,
    log: OutcomeLog,
}

/// Returns where the clients of `kind` send their searches, in equal shares.
pub fn list_endpoints(fleet: &Fleet, kind: ClientKind) -> Result<Vec<Endpoint>> {
    Ok(share_equally(match kind {
        ClientKind::Sentinel => discover_replicas(fleet)?,
        ClientKind::Direct => fleet.replicas.clone(),
        ClientKind::Router => fleet.cluster.list_routers().collect(),
    }))
}

pub fn share_equally(indexes: Vec<usize>) -> Vec<Endpoint> {
    let share = 1.0 / indexes.len() as f64;
    (indexes.into_iter().map(|index| Endpoint { index, share })).collect()
}

fn discover_replicas(fleet: &Fleet) -> Result<Vec<usize>> {
    let cluster = &fleet.cluster;
    let mut connection = cluster.connect_node(cluster.get_primary())?;
    let reply = connection.call_command(&["SENTINEL", "REPLICAS", "vecgraft"])?;
    let mut nodes = Vec::new();
    for entry in reply.get_elements()? {
        let address = entry.find_entry("name")?.get_text()?;
        let node = cluster.addresses.iter().position(|other| other == address);
        nodes.push(node.with_context(|| format!("Sentinel lists {address}: add it to --address"))?);
    }
    ensure!(!nodes.is_empty(), "Sentinel lists no replica");
    Ok(nodes)
}

/// Divides `client_count` closed loops among `endpoints`.
pub fn start_costly_readers(
    recording: &Recording,
    endpoints: &[Endpoint],
    client_count: usize,
) -> Vec<Task> {
    let start_task = |(offset, endpoint): (usize, &Endpoint)| {
        let options = DriverOptions {
            target: Target::Node(endpoint.index),
            connection_count: (client_count - offset).div_ceil(endpoints.len()),
            pipeline_depth: 1,
            requests_per_second: None,
            schedule: ScheduleOptions::default(),
            timeout: recording.timeout,
        };
        start_clients(&recording.cluster, options, vec![CostlyReader])
    };
    (0..client_count).zip(endpoints).map(start_task).collect()
}

impl Clients {
    /// Sends `rate` searches a second to all `endpoints` together, or else runs a closed loop.
    pub fn start(
        options: &SpikeOptions,
        fleet: &Fleet,
        recording: &Recording,
        endpoints: &[Endpoint],
        rate: Option<f64>,
    ) -> Self {
        let search_options = SearchOptions {
            filter_kind: options.filter_kind,
            ef_runtime: options.ef_runtime,
            timeout_ms: options.send_timeout.then_some(options.deadline_ms),
            recorded_fraction: rate.map_or(CLOSED_LOOP_RECORDED_FRACTION, |rate| {
                (RECORDED_PER_SECOND / rate).min(1.0)
            }),
            ..SearchOptions::default()
        };
        let thread_count =
            (fleet.client_core_count / endpoints.len()).clamp(1, options.connection_count);
        let (pipeline_depth, schedule) = match (rate, options.client_kind) {
            (None, _) => (CLOSED_LOOP_DEPTH, ScheduleOptions::default()),
            (_, ClientKind::Sentinel) => {
                let schedule = ScheduleOptions {
                    max_delay: POOL_TIMEOUT,
                    ..ScheduleOptions::default()
                };
                (1, schedule)
            }
            _ => (usize::MAX, ScheduleOptions::default()),
        };
        let log = OutcomeLog::default();
        let start_task = |endpoint: &Endpoint| {
            let driver_options = DriverOptions {
                target: Target::Node(endpoint.index),
                connection_count: options.connection_count / thread_count,
                pipeline_depth,
                requests_per_second: rate.map(|rate| rate * endpoint.share / thread_count as f64),
                schedule,
                timeout: recording.timeout,
            };
            recording.start_timed_searchers(search_options, driver_options, thread_count, &log)
        };
        let tasks = endpoints.iter().map(start_task).collect();
        Self { tasks, log }
    }

    pub fn set_rate_factor(&self, factor: f64) {
        (self.tasks.iter()).for_each(|task| task.set_rate_factor(factor));
    }

    /// Waits for the searches in flight, and moves the recorded answers into `recording`.
    pub fn stop_and_join(
        self,
        options: &SpikeOptions,
        recording: &mut Recording,
    ) -> (Outcomes, TaskOutput) {
        let output = recording.collect_tasks(self.tasks);
        (Outcomes::new(self.log.take_outcomes(), options), output)
    }
}
