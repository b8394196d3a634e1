//! `vecgraft demo`: one small trial of `bench time-to-serve`, explained in words.

use anyhow::{Result, ensure};
use clap::Parser;
use vecgraft_bench::commands::time_to_serve::{TimeToServeOptions, TrialResult, run_trials};

/// Sized so that the demo takes about the same time on any machine.
const ROW_COUNT_PER_CORE: usize = 30_000;
const WRITE_RATE_PER_CORE: usize = 500;
const MAX_SCALED_CORE_COUNT: usize = 30;

#[derive(Debug, clap::Args)]
pub struct DemoOptions {
    /// Number of vectors, such as 200k or 5m [default: 30k for each core, up to 900k]
    #[arg(long, env = "VECGRAFT_ROWS")]
    rows: Option<String>,
}

pub fn run_demo(options: DemoOptions) -> Result<()> {
    let core_count = std::thread::available_parallelism()?
        .get()
        .min(MAX_SCALED_CORE_COUNT);
    let rows = options
        .rows
        .unwrap_or_else(|| (ROW_COUNT_PER_CORE * core_count).to_string());
    let write_rate = WRITE_RATE_PER_CORE * core_count;
    let flags = format!(
        "demo --shards 8:12 --write-rate {write_rate} --search-rate 500 --baseline-seconds 2 --hold-seconds 5 --timeout-seconds 600 --rows"
    );
    let trial = TimeToServeOptions::try_parse_from(flags.split(' ').chain([rows.as_str()]))?;
    println!(
        "Starting a primary with 8 shards and loading {} vectors of 128 dimensions.",
        trial.spec.row_count
    );
    println!(
        "A replica with 12 shards then joins under {write_rate} writes/s and 500 searches/s on each node."
    );
    let mut has_served = false;
    run_trials(&trial, |result| {
        has_served = result.replicas[0].time_to_serve_seconds.is_some();
        print_result(result);
    })?;
    ensure!(has_served, "the replica gave no answer at under 1 s of lag");
    Ok(())
}

fn print_result(result: &TrialResult) {
    let (replica, check) = (&result.replicas[0], &result.check);
    let format_number =
        |number: Option<f64>| number.map_or("none".to_owned(), |number| format!("{number:.3}"));
    let violation_count: u64 = check
        .violations
        .values()
        .map(|violations| violations.count)
        .sum();
    println!();
    println!(
        "time-to-serve      {} s (a raw copy of the {} MB takes {:.3} s)",
        format_number(replica.time_to_serve_seconds),
        result.raw_bytes / 1_000_000,
        result.raw_copy_seconds
    );
    let transfer = replica.vector_transfer.as_ref();
    println!(
        "all vectors local  {} s (until then the primary supplies exact distances)",
        format_number(transfer.and_then(|transfer| transfer.all_vectors_seconds))
    );
    println!(
        "lag and rate held  {}",
        if replica.holds { "yes" } else { "no" }
    );
    println!("sync mode          {}", replica.last_sync_mode);
    println!(
        "recall@10          primary {}, replica {}",
        format_number(result.primary.recall),
        format_number(replica.recall)
    );
    let digest_text = replica
        .has_primary_digest
        .map_or(
            "not compared",
            |is_equal| if is_equal { "equal" } else { "different" },
        );
    println!("digests            {digest_text}");
    println!(
        "checked            {} answers against {} writes, {violation_count} wrong",
        check.search_count, check.acknowledged_write_count
    );
}
