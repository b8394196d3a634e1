//! The subcommands of `vecgraft bench`. Each ends with one JSON line on standard output, and fails
//! if an answer was wrong.

mod churn;
mod faults;
mod filters;
mod generate;
mod load;
mod ranges;
mod record;
mod search;
mod search_measurement;
pub mod spike;
pub mod time_to_serve;
mod write;

use crate::process::{LaunchOptions, run_launcher};
use anyhow::Result;

#[derive(Debug, clap::Subcommand)]
pub enum BenchCommand {
    /// Write base vectors, queries and their exact neighbors as .fbin and .ibin files
    Generate(generate::GenerateOptions),
    /// Create the index `products` and load a dataset, which the other commands then use
    Load(load::LoadCommandOptions),
    /// Measure searches/s, latency and recall, optionally under writes
    Search(search::SearchCommandOptions),
    /// Measure searches/s, latency and recall under filters of every kind and selectivity
    Filters(filters::FilterOptions),
    /// Send inserts, updates and deletes, or updates of small fields, on Zipf-distributed keys
    Write(write::WriteOptions),
    /// Replace all documents repeatedly, and report recall, speed and size after each turnover
    Churn(churn::ChurnOptions),
    /// Start a cluster, add replicas under load, and time them against a raw copy
    TimeToServe(Box<time_to_serve::TimeToServeOptions>),
    /// Raise the load on long-lived connections, add replicas, and measure the time-to-relief
    Spike(Box<spike::SpikeOptions>),
    /// Start voters and read replicas, inject faults under load, and check the history
    Faults(faults::FaultOptions),
    /// Run such a cluster for an hour with failovers and joining replicas, as one checked history
    Soak(faults::SoakOptions),
    /// Upgrade such a cluster node by node under load through a router, roll it back, and upgrade it again
    Upgrade(faults::UpgradeOptions),
    /// Record and check a history on running nodes, while faults are injected from outside
    Record(record::RecordOptions),
    /// Check a saved history again
    Check(record::CheckFileOptions),
    #[command(hide = true)]
    Launch(LaunchOptions),
}

pub fn run_bench(command: BenchCommand) -> Result<()> {
    match command {
        BenchCommand::Generate(options) => generate::run_generate(options),
        BenchCommand::Load(options) => load::run_load(options),
        BenchCommand::Search(options) => search::run_search(options),
        BenchCommand::Filters(options) => filters::run_filters(options),
        BenchCommand::Write(options) => write::run_write(options),
        BenchCommand::Churn(options) => churn::run_churn(options),
        BenchCommand::TimeToServe(options) => time_to_serve::run_time_to_serve(*options),
        BenchCommand::Spike(options) => spike::run_spike(*options),
        BenchCommand::Faults(options) => faults::run_faults(options),
        BenchCommand::Soak(options) => faults::run_soak(options),
        BenchCommand::Upgrade(options) => faults::run_upgrade(options),
        BenchCommand::Record(options) => record::run_record(options),
        BenchCommand::Check(options) => record::run_check(options),
        BenchCommand::Launch(options) => run_launcher(options),
    }
}
