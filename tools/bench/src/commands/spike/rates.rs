//! Measurements at a steady load: each node's capacity, the fleet's throughput, and the cost of
//! forwarding.

use super::Run;
use super::clients::{Clients, Endpoint, list_endpoints, share_equally};
use super::options::ClientKind;
use crate::history::get_time_us;
use crate::task::Task;
use anyhow::{Result, ensure};
use serde::Serialize;
use serde_json::{Value, json};

/// The ways of sending are measured alternately, this many times each.
const ROUND_COUNT: usize = 3;

#[derive(Serialize)]
pub struct ClosedLoop {
    /// Searches/s of each endpoint.
    pub rates: Vec<f64>,
    pub searches_per_second: f64,
    failed_count: u64,
    /// Unlike a rate, it changes little while other programs use the cores. `None` on other machines.
    node_cpu_us_per_search: Option<f64>,
}

/// One way of sending a fixed rate of searches, measured once.
#[derive(Serialize)]
struct CostSample {
    /// Of all nodes and routers. `None` on other machines.
    cpu_us_per_search: Option<f64>,
    router_cpu_us_per_search: Option<f64>,
    /// The share of the searches that a node passed to another.
    forwarded_share: f64,
    p50_ms: Option<f64>,
    p99_ms: Option<f64>,
    failed_count: usize,
}

impl Run<'_> {
    /// Saturates all of the first nodes at once, so that none of them has another to forward to.
    pub(super) fn measure_nodes(&mut self) -> Result<ClosedLoop> {
        let nodes = self.measure_closed_loop(&share_equally(self.fleet.first_nodes.clone()));
        ensure!(nodes.searches_per_second > 0.0, "no search was answered");
        Ok(nodes)
    }

    pub(super) fn measure_closed_loop(&mut self, endpoints: &[Endpoint]) -> ClosedLoop {
        let duration = self.options.phase_duration;
        let clients = Clients::start(self.options, &self.fleet, &self.recording, endpoints, None);
        std::thread::sleep(self.options.get_warm_up_duration());
        let old_counts = Vec::from_iter(clients.tasks.iter().map(Task::get_success_count));
        let old_cpu_seconds = self.fleet.read_node_cpu_seconds();
        std::thread::sleep(duration);
        let cpu_seconds = self.fleet.read_node_cpu_seconds().zip(old_cpu_seconds);
        let compute_rate = |(task, old_count): (&Task, u64)| {
            (task.get_success_count() - old_count) as f64 / duration.as_secs_f64()
        };
        let rates: Vec<f64> = clients
            .tasks
            .iter()
            .zip(old_counts)
            .map(compute_rate)
            .collect();
        let (_, output) = clients.stop_and_join(self.options, &mut self.recording);
        output.generator.warn_if_limit("closed loop");
        let searches_per_second = rates.iter().sum();
        ClosedLoop {
            rates,
            searches_per_second,
            failed_count: output.errors.values().map(|error| error.count).sum(),
            node_cpu_us_per_search: cpu_seconds.map(|(new, old)| {
                (new - old) * 1e6 / (searches_per_second * duration.as_secs_f64())
            }),
        }
    }

    pub(super) fn measure_throughput(&mut self) -> Result<Value> {
        let endpoints = list_endpoints(&self.fleet, self.options.client_kind)?;
        let mut rounds = Vec::new();
        for _ in 0..ROUND_COUNT {
            let (nodes, fleet) = (self.measure_nodes()?, self.measure_closed_loop(&endpoints));
            let ratio = fleet.searches_per_second / nodes.searches_per_second;
            rounds.push(json!({"ratio_to_node_rates": ratio, "nodes": nodes, "fleet": fleet}));
        }
        let ratio = find_median(
            rounds
                .iter()
                .map(|round| round["ratio_to_node_rates"].as_f64()),
        );
        Ok(json!({"ratio_to_node_rates": ratio, "rounds": rounds}))
    }

    /// Sends the same rate to all replicas, to the first one alone, and to the routers.
    pub(super) fn measure_cost(&mut self, node_rates: &[f64]) -> Result<Value> {
        let nodes = self.fleet.first_nodes.iter().zip(node_rates);
        let replica_rates =
            Vec::from_iter(nodes.filter(|(node, _)| self.fleet.replicas.contains(node)));
        let capacity: f64 = replica_rates.iter().map(|(_, rate)| *rate).sum();
        let create_endpoint = |&(&index, rate): &(&usize, &f64)| Endpoint {
            index,
            share: rate / capacity,
        };
        let ways = [
            replica_rates.iter().map(create_endpoint).collect(),
            share_equally(self.fleet.replicas[..1].to_vec()),
            list_endpoints(&self.fleet, ClientKind::Router)?,
        ];
        let rate = capacity * self.options.get_peak_load();
        let mut samples: [Vec<CostSample>; 3] = Default::default();
        for _ in 0..ROUND_COUNT {
            for (endpoints, samples) in ways.iter().zip(&mut samples) {
                samples.push(self.measure_cost_sample(endpoints, rate));
            }
        }
        let [direct, forwarded, routed] = &samples;
        let summarize_samples = |samples: &[CostSample], get_share: fn(&CostSample) -> f64| {
            let pairs = || samples.iter().zip(direct);
            let added_cpu_us = pairs().map(|(sample, direct)| {
                Some((sample.cpu_us_per_search? - direct.cpu_us_per_search?) / get_share(sample))
            });
            let added_ms = pairs().map(|(sample, direct)| Some(sample.p50_ms? - direct.p50_ms?));
            json!({
                "added_cpu_us": find_median(added_cpu_us),
                "added_p50_ms": find_median(added_ms),
                "rounds": samples,
            })
        };
        Ok(json!({
            "searches_per_second": rate,
            "direct": {"rounds": direct},
            "forwarded": summarize_samples(forwarded, |sample| sample.forwarded_share),
            "routed": summarize_samples(routed, |_| 1.0),
        }))
    }

    fn measure_cost_sample(&mut self, endpoints: &[Endpoint], rate: f64) -> CostSample {
        let (fleet, duration) = (&self.fleet, self.options.phase_duration);
        let clients = Clients::start(self.options, fleet, &self.recording, endpoints, Some(rate));
        let read_counters = || {
            let read_cpu = |index| fleet.read_cpu_seconds(index);
            let node_seconds = fleet.read_node_cpu_seconds();
            let router_seconds: Option<f64> = fleet.cluster.list_routers().map(read_cpu).sum();
            let forwarded_count: u64 = self
                .read_counters("forwarded_search_count")
                .iter()
                .flatten()
                .sum();
            (
                get_time_us(),
                node_seconds.zip(router_seconds),
                forwarded_count,
            )
        };
        std::thread::sleep(self.options.get_warm_up_duration());
        let (start_us, old_seconds, old_count) = read_counters();
        std::thread::sleep(duration);
        let (end_us, new_seconds, new_count) = read_counters();
        let (outcomes, _) = clients.stop_and_join(self.options, &mut self.recording);
        let period = outcomes.summarize_period(start_us..end_us);
        let search_count = period.answered_per_second * (end_us - start_us) as f64 / 1e6;
        let cpu_us = old_seconds.zip(new_seconds).map(|(old, new)| {
            [new.0 - old.0, new.1 - old.1].map(|seconds| seconds * 1e6 / search_count)
        });
        CostSample {
            cpu_us_per_search: cpu_us.map(|[node_us, router_us]| node_us + router_us),
            router_cpu_us_per_search: cpu_us.map(|[_, router_us]| router_us),
            forwarded_share: new_count.saturating_sub(old_count) as f64 / search_count,
            p50_ms: period.p50_ms,
            p99_ms: period.p99_ms,
            failed_count: period.failed_count,
        }
    }
}

/// Returns `None` if a value is missing.
fn find_median(values: impl Iterator<Item = Option<f64>>) -> Option<f64> {
    let mut values: Vec<f64> = values.collect::<Option<_>>()?;
    values.sort_by(f64::total_cmp);
    values.get(values.len() / 2).copied()
}
