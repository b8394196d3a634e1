//! The flags of `bench time-to-serve`.

use crate::dataset::DatasetSpec;
use crate::process::{CoreSet, LocalOptions};
use crate::workload::WriteMix;
use crate::workload::loader::LoadOptions;
use crate::workload::steady_state::SteadyStateOptions;
use anyhow::{Context, Result};
use std::str::FromStr;
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ShardPair {
    pub primary: u32,
    pub replica: u32,
}

impl FromStr for ShardPair {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (primary, replica) = text
            .split_once(':')
            .context("expected PRIMARY:REPLICA, such as 16:48")?;
        Ok(Self {
            primary: primary.parse()?,
            replica: replica.parse()?,
        })
    }
}

#[derive(Debug, clap::Parser)]
pub struct TimeToServeOptions {
    /// Shard counts as PRIMARY:REPLICA[,…]; each pair is one trial and one summary line
    #[arg(long = "shards", value_delimiter = ',', default_value = "16:48")]
    pub shard_pairs: Vec<ShardPair>,
    /// Used unless --data-dir already holds a dataset
    #[command(flatten)]
    pub spec: DatasetSpec,
    #[command(flatten)]
    pub load: LoadOptions,
    #[command(flatten)]
    pub local: LocalOptions,
    #[arg(long = "voters", default_value = "1", value_parser = crate::parse_positive_count)]
    pub voter_count: usize,
    /// Replicas that start at the same time
    #[arg(long = "replicas", default_value = "1", value_parser = crate::parse_positive_count)]
    pub replica_count: usize,
    /// Caps each node's link, in both directions, through network namespaces
    #[arg(long = "link-mbit", value_parser = crate::parse_count)]
    pub link_mbit_per_second: Option<u32>,
    /// Queues each node's packets by socket priority, as a host whose own interface is the limit
    /// does [default: in one queue, as a switch does]
    #[arg(long, requires = "link_mbit_per_second")]
    pub priority_queue: bool,
    /// Caps the link of the first replica lower than the others
    #[arg(long = "slow-replica-mbit", requires = "link_mbit_per_second")]
    pub slow_replica_mbit_per_second: Option<u32>,
    #[arg(long, value_enum, default_value_t)]
    pub write_mix: WriteMix,
    #[command(flatten)]
    pub steady_state: SteadyStateOptions,
    /// Writes per second; 50000 by default for the price mix
    #[arg(long, default_value = "15000", default_value_if("write_mix", "price", "50000"), value_parser = crate::parse_rate)]
    pub write_rate: f64,
    /// Searches per second on each node
    #[arg(long, default_value = "2000", value_parser = crate::parse_rate)]
    pub search_rate: f64,
    /// Searches the replicas in a closed loop, to compare their first 5 s with their later speed
    #[arg(long)]
    pub saturate_replicas: bool,
    /// Time under load before the replicas start, which gives the primary's normal latencies
    #[arg(long = "baseline-seconds", default_value = "5", value_parser = crate::parse_seconds)]
    pub baseline_duration: Duration,
    /// Time for which lag and search rate must hold; it also lasts until every vector has been
    /// local for this long or for 10 s
    #[arg(long = "hold-seconds", default_value = "60", value_parser = crate::parse_seconds)]
    pub hold_duration: Duration,
    /// Limit for a node to start serving
    #[arg(long = "timeout-seconds", default_value = "3600", value_parser = crate::parse_seconds)]
    pub timeout: Duration,
    /// Cores of the voters, such as 0-15 [default: those of this process]
    #[arg(long)]
    pub voter_cores: Option<CoreSet>,
    /// Cores of the replicas [default: those of this process]
    #[arg(long)]
    pub replica_cores: Option<CoreSet>,
    /// Further flags for the replicas, such as "--failpoints renumber"
    #[arg(
        long,
        default_value = "",
        hide_default_value = true,
        allow_hyphen_values = true
    )]
    pub replica_flags: String,
    /// Gives each replica an empty data directory
    #[arg(long)]
    pub replica_data_dir: bool,
    /// Kills one voter this many seconds after the replicas start: the follower that is their origin
    #[arg(long = "kill-voter-after", value_parser = crate::parse_seconds)]
    pub kill_voter_delay: Option<Duration>,
    /// Pauses the replicas for this many seconds early in their sync, so that a backlog builds up
    #[arg(long = "pause-replicas", value_parser = crate::parse_seconds)]
    pub pause_duration: Option<Duration>,
    /// Answers of each node that are compared with exact search
    #[arg(long = "recall-queries", default_value = "2000", value_parser = crate::parse_positive_count)]
    pub recall_sample_count: usize,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

impl TimeToServeOptions {
    /// Returns true if the replicas never fetch the vectors.
    pub fn has_remote_replicas(&self) -> bool {
        let flags = format!("{} {}", self.local.server_flags, self.replica_flags).replace('=', " ");
        let words = Vec::from_iter(flags.split_whitespace());
        words
            .windows(2)
            .any(|pair| pair == ["--vector-storage", "remote"])
    }
}
