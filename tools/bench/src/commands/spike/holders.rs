//! What a replica loses while it gets its exact distances from saturated holders.
//!
//! On loopback a sync's second stage is too short to measure, so `--vector-storage remote` prolongs it.

use super::Run;
use super::clients::{Clients, share_equally};
use super::fleet::wait_for_vectors;
use super::timeline::Period;
use crate::history::get_time_us;
use crate::process::Signal;
use anyhow::{Context, Result};
use serde::Serialize;
use serde_json::{Value, json};

#[derive(Serialize)]
struct ReplicaSample {
    /// Searches/s in a closed loop, while the holders are saturated.
    capacity: f64,
    with_saturated_holders: OpenLoop,
    with_idle_holders: OpenLoop,
}

/// The replica at --load times its capacity.
#[derive(Serialize)]
struct OpenLoop {
    #[serde(flatten)]
    period: Period,
    holder_core_count: f64,
    /// `None` if the server lacks the counter.
    vector_reads_per_second: Option<f64>,
}

impl Run<'_> {
    pub(super) fn measure_holders(&mut self) -> Result<Value> {
        let (flags, timeout) = (&self.options.added_flags, self.options.timeout);
        let replicas = self.fleet.added_replicas.clone();
        self.fleet.get_local()?;
        (self.fleet).add_replicas(&format!("{flags} --vector-storage remote"), timeout)?;
        let remote = self.measure_replica(replicas.start)?;
        (self.fleet.get_local()?).stop_nodes(replicas.clone(), Signal::SIGKILL)?;
        self.fleet.add_replicas(flags, timeout)?;
        wait_for_vectors(self.fleet.get_local()?, replicas.clone(), timeout)?;
        let local = self.measure_replica(replicas.start)?;
        let sample = &remote.with_idle_holders;
        let cpu_us_per_second =
            (sample.holder_core_count - local.with_idle_holders.holder_core_count) * 1e6;
        Ok(json!({
            "ratio_to_later_capacity": remote.capacity / local.capacity,
            "holder_cpu_us_per_search": cpu_us_per_second / sample.period.answered_per_second,
            "holder_cpu_us_per_distance": sample.vector_reads_per_second.map(|rate| cpu_us_per_second / rate),
            "without_vectors": remote,
            "with_vectors": local,
        }))
    }

    fn measure_replica(&mut self, replica: usize) -> Result<ReplicaSample> {
        let capacity = self
            .measure_closed_loop(&share_equally((0..=replica).collect()))
            .rates[replica];
        let rate = (capacity * self.options.get_peak_load()).max(1.0);
        let holders = share_equally(self.fleet.first_nodes.clone());
        let holder_clients =
            Clients::start(self.options, &self.fleet, &self.recording, &holders, None);
        let with_saturated_holders = self.measure_open_loop(replica, rate)?;
        holder_clients.stop_and_join(self.options, &mut self.recording);
        Ok(ReplicaSample {
            capacity,
            with_saturated_holders,
            with_idle_holders: self.measure_open_loop(replica, rate)?,
        })
    }

    fn measure_open_loop(&mut self, replica: usize, rate: f64) -> Result<OpenLoop> {
        let read_counters = |run: &Self| {
            let cpu_seconds = run
                .fleet
                .read_node_cpu_seconds()
                .context("a holder has ended")?;
            let read_count = run.read_counters("search_vector_read_count")[replica];
            anyhow::Ok((get_time_us(), cpu_seconds, read_count))
        };
        let endpoints = share_equally(vec![replica]);
        let clients = Clients::start(
            self.options,
            &self.fleet,
            &self.recording,
            &endpoints,
            Some(rate),
        );
        std::thread::sleep(self.options.get_warm_up_duration());
        let (start_us, old_seconds, old_count) = read_counters(self)?;
        std::thread::sleep(self.options.phase_duration);
        let (end_us, new_seconds, new_count) = read_counters(self)?;
        let (outcomes, _) = clients.stop_and_join(self.options, &mut self.recording);
        let seconds = (end_us - start_us) as f64 / 1e6;
        Ok(OpenLoop {
            period: outcomes.summarize_period(start_us..end_us),
            holder_core_count: (new_seconds - old_seconds) / seconds,
            vector_reads_per_second: new_count
                .zip(old_count)
                .map(|(new, old)| (new - old) as f64 / seconds),
        })
    }
}
