//! `bench load`.

use crate::client::ConnectionOptions;
use crate::dataset::{Dataset, DatasetSpec};
use crate::summary::print_summary;
use crate::workload::loader::{LoadOptions, load_dataset};
use anyhow::Result;
use std::sync::Arc;

#[derive(Debug, clap::Args)]
pub struct LoadCommandOptions {
    #[command(flatten)]
    connection: ConnectionOptions,
    #[command(flatten)]
    spec: DatasetSpec,
    #[command(flatten)]
    load: LoadOptions,
    /// TARGET_RECALL of the index [default: the server's]
    #[arg(long)]
    index_target_recall: Option<f64>,
    /// Loads one category after another, which is harder for an incrementally built graph
    #[arg(long, conflicts_with = "first_row")]
    sorted: bool,
}

pub fn run_load(options: LoadCommandOptions) -> Result<()> {
    let dataset = Arc::new(Dataset::open(options.spec)?);
    let cluster = options.connection.discover_cluster()?;
    let duration = load_dataset(
        &cluster,
        &dataset,
        options.load,
        options.index_target_recall,
        options.sorted,
    )?;
    print_summary(&serde_json::json!({
        "row_count": dataset.spec.row_count,
        "seconds": duration.as_secs_f64(),
        "writes_per_second": f64::from(dataset.spec.row_count.saturating_sub(options.load.first_row)) / duration.as_secs_f64(),
    }));
    Ok(())
}
