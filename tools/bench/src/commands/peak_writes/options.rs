//! The flags of `bench peak-writes`.

use crate::dataset::DatasetSpec;
use crate::process::{CoreSet, LocalOptions};
use crate::workload::loader::LoadOptions;
use std::time::Duration;

#[derive(Clone, Copy, Debug, Eq, PartialEq, clap::ValueEnum)]
pub enum Case {
    /// Write and search latency on the voters
    Latency,
    /// The same, and then while a new replica syncs
    Sync,
    /// A serving replica's searches/s while it follows the writes, and its catch-up rate
    Replica,
    /// The highest sustained write rate, without and with searches
    Throughput,
}

#[derive(Debug, clap::Parser)]
pub struct PeakWriteOptions {
    #[arg(
        long = "case",
        value_enum,
        value_delimiter = ',',
        default_value = "sync,replica,throughput"
    )]
    pub cases: Vec<Case>,
    /// Used unless --data-dir already holds a dataset
    #[command(flatten)]
    pub spec: DatasetSpec,
    #[command(flatten)]
    pub load: LoadOptions,
    #[command(flatten)]
    pub local: LocalOptions,
    #[arg(long = "voters", default_value = "3", value_parser = crate::parse_positive_count)]
    pub voter_count: usize,
    /// Shards of each node
    #[arg(long = "shards", default_value = "16", value_parser = crate::parse_count)]
    pub shard_count: u32,
    /// Cores of the primary, of each other voter and of the replica, such as 0-15/16-19/20-23/24-29
    /// [default: those of this process]
    #[arg(long, value_delimiter = '/')]
    pub node_cores: Vec<CoreSet>,
    #[arg(long, default_value = "15000", value_parser = crate::parse_rate)]
    pub write_rate: f64,
    /// Searches per second on each voter [default: half of what it can answer without writes]
    #[arg(long, value_parser = crate::parse_rate)]
    pub search_rate: Option<f64>,
    /// Length of each measurement
    #[arg(long = "seconds", default_value = "20", value_parser = crate::parse_seconds)]
    pub duration: Duration,
    /// Limit for a node to start serving
    #[arg(long = "timeout-seconds", default_value = "3600", value_parser = crate::parse_seconds)]
    pub timeout: Duration,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}
