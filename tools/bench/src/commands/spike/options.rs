//! The flags of `bench spike`.

use crate::dataset::filter::FilterKind;
use crate::dataset::{DatasetSpec, Workload};
use crate::process::LocalOptions;
use crate::workload::WriteMix;
use crate::workload::steady_state::SteadyStateOptions;
use anyhow::{Result, ensure};
use serde::Serialize;
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Case {
    /// The load rises to --load, and replicas are added
    Spike,
    /// The load rises to --load and falls again, and no replica is added
    Overload,
    /// --fault occurs at a constant --load
    Fault,
    /// --costly-clients begin to sort all documents by a tag, at a constant --load
    CostlyReads,
    /// An added replica without vectors and then with them, while the first nodes are saturated
    Holders,
    /// A closed loop, compared with the sum of the nodes' rates
    Throughput,
    /// CPU time and latency of direct, forwarded and routed searches
    Cost,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Fault {
    /// The last replica gets SIGKILL
    Kill,
    /// The last replica gets SIGTERM
    Terminate,
    /// The last replica gets SIGSTOP
    Pause,
    /// The last replica loses all packets to and from nodes and routers; needs network namespaces
    CutOff,
    /// The last replica runs for 1 ms in every 10
    Slow,
    /// The primary gets SIGKILL
    KillPrimary,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum ClientKind {
    /// A pool for each replica that Sentinel lists at the start, with one search on a connection
    Sentinel,
    /// Pipelines to the first replicas
    Direct,
    /// Pipelines to the routers
    Router,
}

#[derive(Debug, clap::Parser)]
pub struct SpikeOptions {
    #[arg(long, value_enum, default_value = "spike")]
    pub case: Case,
    #[arg(long = "clients", value_enum, default_value = "direct")]
    pub client_kind: ClientKind,
    /// Occurs at the peak: before the replicas of a spike start, or else after the baseline
    #[arg(long, value_enum, conflicts_with = "addresses")]
    pub fault: Option<Fault>,
    /// Clients with one costly read each in flight after the baseline [default: 32 for costly-reads, otherwise 0]
    #[arg(
        long = "costly-clients",
        default_value = "0",
        default_value_if("case", "costly-reads", "32"),
        hide_default_value = true
    )]
    pub costly_client_count: usize,
    /// A later answer does not count as answered
    #[arg(long, default_value = "250", value_parser = crate::parse_count)]
    pub deadline_ms: u32,
    /// Sends --deadline-ms as the TIMEOUT of each search
    #[arg(long)]
    pub send_timeout: bool,
    /// The highest p99 that counts as relief
    #[arg(long, default_value = "10", value_parser = crate::parse_count)]
    pub relief_p99_ms: u32,
    /// Further flags for the added replicas, such as "--vector-storage remote"
    #[arg(
        long,
        default_value = "",
        hide_default_value = true,
        allow_hyphen_values = true
    )]
    pub added_flags: String,
    /// Answers of each node and router, unfiltered and filtered, that are compared with exact search
    #[arg(long = "recall-queries", default_value = "2000", value_parser = crate::parse_positive_count)]
    pub recall_sample_count: usize,
    /// Peak load, as a multiple of the first nodes' capacity [default: 2 for spike, 3 for overload,
    /// otherwise 0.7]
    #[arg(long, value_parser = parse_load)]
    load: Option<f64>,
    /// Load before a spike, and before and after an overload
    #[arg(long, default_value = "0.5", value_parser = parse_load)]
    pub base_load: f64,
    /// Searches/s of the first nodes together [default: measured]
    #[arg(long, value_parser = crate::parse_rate)]
    pub capacity: Option<f64>,
    /// Length of the capacity's measurement, of the baseline, and of a spike before replicas start
    #[arg(long = "phase-seconds", default_value = "3", value_parser = crate::parse_seconds)]
    pub phase_duration: Duration,
    /// Length of an overload, and of the run after a fault or after the added replicas serve
    #[arg(long = "seconds", default_value = "6", value_parser = crate::parse_seconds)]
    pub duration: Duration,
    /// Connections to each replica or router
    #[arg(long = "connections", default_value = "64", value_parser = crate::parse_positive_count)]
    pub connection_count: usize,
    /// Writes per second; 0 for none
    #[arg(long, default_value_t = 500)]
    pub write_rate: u32,
    #[arg(long, value_enum, default_value_t)]
    pub write_mix: WriteMix,
    #[command(flatten)]
    pub steady_state: SteadyStateOptions,
    /// As for `bench search`
    #[arg(long = "filter", default_value = "none")]
    pub filter_kind: FilterKind,
    /// Search effort [default: the server's]
    #[arg(long = "ef")]
    pub ef_runtime: Option<u32>,
    /// Limit for a node to start serving
    #[arg(long = "timeout-seconds", default_value = "600", value_parser = crate::parse_seconds)]
    pub timeout: Duration,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    #[command(flatten)]
    pub sizes: Sizes,
    /// Used unless --data-dir already holds a dataset
    #[command(flatten)]
    pub spec: DatasetSpec,
    #[command(flatten)]
    pub local: LocalOptions,
    #[command(flatten)]
    pub remote: RemoteOptions,
}

/// Each list has the core count of one process. The clients get the cores that are left.
#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Core counts of the processes on this machine")]
pub struct Sizes {
    /// One entry for each voter [default: 1, or 1,1,1 for kill-primary]
    #[arg(long, value_delimiter = ',', value_parser = crate::parse_positive_count)]
    pub voter_sizes: Vec<usize>,
    /// One entry for each of the first read replicas
    #[arg(long, value_delimiter = ',', default_value = "1,1", value_parser = crate::parse_positive_count)]
    pub replica_sizes: Vec<usize>,
    /// One entry for each replica that a spike adds
    #[arg(long, value_delimiter = ',', default_value = "2,2,2", value_parser = crate::parse_positive_count)]
    pub added_sizes: Vec<usize>,
    /// One entry for each router, if the case uses any
    #[arg(long, value_delimiter = ',', default_value = "2", value_parser = crate::parse_positive_count)]
    pub router_sizes: Vec<usize>,
}

/// With these, the benchmark starts nothing and injects no fault.
#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Processes on other machines")]
pub struct RemoteOptions {
    /// Every running node of a cluster that `bench load` has filled, as HOST:PORT[,HOST:PORT…]
    #[arg(long = "address", value_delimiter = ',')]
    pub addresses: Vec<String>,
    /// Replicas that you start during a spike
    #[arg(long = "added-address", value_delimiter = ',', requires = "addresses")]
    pub added_addresses: Vec<String>,
    /// Its routers
    #[arg(long = "router", value_delimiter = ',', requires = "addresses")]
    pub router_addresses: Vec<String>,
    #[command(flatten)]
    pub access: crate::client::AccessOptions,
}

impl SpikeOptions {
    pub fn validate_flags(&self) -> Result<()> {
        ensure!(
            self.case != Case::Fault || self.fault.is_some() || !self.remote.addresses.is_empty(),
            "--case fault needs --fault or --address"
        );
        ensure!(
            !matches!(self.case, Case::Holders | Case::Throughput | Case::Cost)
                || self.fault.is_none() && self.costly_client_count == 0,
            "--fault and --costly-clients need --case spike, overload, fault or costly-reads"
        );
        ensure!(
            self.spec.workload == Workload::Basic || self.filter_kind == FilterKind::None,
            "--workload marketplace defines each search: expected no --filter"
        );
        ensure!(
            self.write_rate > 0 || self.steady_state.max_warm_up_duration.is_none(),
            "--steady-state needs a positive --write-rate"
        );
        Ok(())
    }

    pub fn get_peak_load(&self) -> f64 {
        self.load.unwrap_or(match self.case {
            Case::Spike => 2.0,
            Case::Overload => 3.0,
            _ => 0.7,
        })
    }

    /// Returns the time before a measurement in which the connections open and the load spreads.
    pub fn get_warm_up_duration(&self) -> Duration {
        self.phase_duration / 4
    }

    pub fn needs_router(&self) -> bool {
        self.client_kind == ClientKind::Router || self.case == Case::Cost
    }
}

fn parse_load(text: &str) -> Result<f64, String> {
    (text.parse().ok())
        .filter(|load| (0.01..=100.0).contains(load))
        .ok_or_else(|| "expected a multiple of the capacity from 0.01 to 100".into())
}
