//! `vecgraft demo`: one small trial of `bench time-to-serve` and one of `bench spike`, explained in words.

use anyhow::{Context, Result, ensure};
use clap::Parser;
use vecgraft_bench::Report;
use vecgraft_bench::commands::spike::{Period, SpikeOptions, measure_spike};
use vecgraft_bench::commands::time_to_serve::{TimeToServeOptions, TrialResult, run_trials};

/// Sized so that the demo takes about the same time on any machine.
const ROW_COUNT_PER_CORE: usize = 30_000;
const WRITE_RATE_PER_CORE: usize = 500;
const MAX_SCALED_CORE_COUNT: usize = 30;
/// Enough for searches to use the graph, and few enough for one core to sync them in a second.
const MAX_SPIKE_ROW_COUNT: u32 = 30_000;
/// Calibration would change the capacity of a new index during so short a spike.
const SPIKE_EF_RUNTIME: u32 = 400;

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
    show_spike(trial.spec.row_count.min(MAX_SPIKE_ROW_COUNT), core_count)
}

fn show_spike(row_count: u32, core_count: usize) -> Result<()> {
    // The primary, the first replica and the clients need one core each.
    let (added_sizes, load, addition) = match core_count {
        8.. => ("2,3", 1.5, "replicas with two and three cores join"),
        _ => ("1", 1.1, "a replica with one core joins"),
    };
    let flags = format!(
        "demo --rows {row_count} --ef {SPIKE_EF_RUNTIME} --replica-sizes 1 --added-sizes {added_sizes} \
         --write-rate 100 --base-load 0.3 --load {load} --phase-seconds 2 --seconds 3 --recall-queries 200"
    );
    println!();
    println!("Now a spike on a new cluster, whose primary and replica have one core each.");
    println!(
        "The load rises to {load} times their capacity, and {addition}. No client reconnects."
    );
    let result = measure_spike(&SpikeOptions::try_parse_from(flags.split(' '))?)?;
    let event = result.event.as_ref().context("the spike has no timeline")?;
    let format_period = |period: Option<&Period>| {
        let Some(period) = period else {
            return "none".to_owned();
        };
        let latency =
            (period.p99_ms).map_or("over 1% refused".into(), |ms| format!("p99 {ms:.1} ms"));
        format!(
            "{:.0} of {:.0} searches/s answered, {latency}",
            period.answered_per_second, period.offered_per_second
        )
    };
    println!();
    println!(
        "before the spike   {}",
        format_period(Some(&event.searches.baseline))
    );
    println!(
        "during the spike   {}",
        format_period(event.searches.peak.as_ref())
    );
    println!(
        "time-to-serve      {} s",
        format_number(event.time_to_serve_seconds)
    );
    println!(
        "time-to-relief     {} (from starting the replicas until all are answered at a p99 of 10 ms)",
        (event.time_to_relief_seconds).map_or("none".into(), |seconds| format!("{seconds:.1} s"))
    );
    let last_period = event
        .searches
        .after_relief
        .as_ref()
        .unwrap_or(&event.searches.after_event);
    println!("afterwards         {}", format_period(Some(last_period)));
    print_check(&result.check);
    if !result.has_own_cores {
        println!("An added replica brings capacity only on a machine with 4 cores or more.");
    }
    result.check.ensure_no_violation()
}

fn format_number(number: Option<f64>) -> String {
    number.map_or("none".to_owned(), |number| format!("{number:.3}"))
}

fn print_result(result: &TrialResult) {
    let replica = &result.replicas[0];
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
    print_check(&result.check);
}

fn print_check(check: &Report) {
    let violation_count: u64 = check
        .violations
        .values()
        .map(|violations| violations.count)
        .sum();
    println!(
        "checked            {} answers against {} writes, {violation_count} wrong",
        check.search_count, check.acknowledged_write_count
    );
}
