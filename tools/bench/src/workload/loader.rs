//! Bulk loading through pipelined `HSET`s.

use super::schema::{create_index, encode_put, fetch_spec, store_spec};
use crate::client::Cluster;
use crate::client::driver::{Client, DriverOptions, Target, start_clients};
use crate::client::resp::Reply;
use crate::create_progress_bar;
use crate::dataset::{Dataset, DatasetSpec};
use crate::history::EventKind;
use crate::process::LocalCluster;
use anyhow::{Result, bail, ensure};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

const BLOCK_ROW_COUNT: usize = 256;
const TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct LoadOptions {
    /// Connections for the bulk load
    #[arg(long = "load-connections", id = "load_connections", default_value_t = LoadOptions::default().connection_count, value_parser = crate::parse_positive_count)]
    pub connection_count: usize,
    /// Writes in flight on each of those connections
    #[arg(long = "load-pipeline", id = "load_pipeline", default_value_t = LoadOptions::default().pipeline_depth, value_parser = crate::parse_positive_count)]
    pub pipeline_depth: usize,
    /// Extends a loaded dataset of this many rows, which has had no other writes
    #[arg(long, default_value_t = 0)]
    pub first_row: u32,
}

impl Default for LoadOptions {
    fn default() -> Self {
        Self {
            connection_count: 4,
            pipeline_depth: 2048,
            first_row: 0,
        }
    }
}

/// Loads `spec` into a serving cluster, unless it holds a dataset already.
pub fn load_unless_present(
    local: &mut LocalCluster,
    spec: &DatasetSpec,
    options: LoadOptions,
) -> Result<()> {
    let cluster = Arc::clone(&local.cluster);
    if fetch_spec(&mut cluster.connect_node(cluster.get_primary())?)?.is_none() {
        let dataset = Arc::new(Dataset::open(spec.clone())?);
        let result = load_dataset(&cluster, &dataset, options, None, false);
        local.ensure_no_exit()?;
        let (row_count, seconds) = (dataset.spec.row_count, result?.as_secs_f64());
        eprintln!(
            "Loaded {row_count} vectors in {seconds:.1} s ({:.0}/s).",
            f64::from(row_count) / seconds
        );
    }
    Ok(())
}

/// Creates the index and writes every row of `dataset` under its own index as key. Returns the
/// time from the first write to the last acknowledgement.
pub fn load_dataset(
    cluster: &Arc<Cluster>,
    dataset: &Arc<Dataset>,
    options: LoadOptions,
    target_recall: Option<f64>,
    is_sorted_by_category: bool,
) -> Result<Duration> {
    if options.first_row == 0 {
        let mut connection = cluster.connect_node(cluster.get_primary())?;
        create_index(&mut connection, &dataset.spec, target_recall)?;
    }
    let mut sorted_rows = Vec::new();
    if is_sorted_by_category {
        sorted_rows.extend(0..dataset.spec.row_count);
        sorted_rows.sort_by_cached_key(|&row| dataset.get_taxonomy(row));
    }
    let (row_count, shared_dataset) = (dataset.spec.row_count, Arc::clone(dataset));
    let duration = write_rows(cluster, row_count, options, move |indexes, output| {
        let rows: Vec<u32> = indexes
            .map(|index| *sorted_rows.get(index as usize).unwrap_or(&index))
            .collect();
        let mut vectors = Vec::new();
        shared_dataset.fill_vectors(&rows, &mut vectors);
        for (&row, vector) in rows
            .iter()
            .zip(vectors.chunks(shared_dataset.get_dimension()))
        {
            let mut command = Vec::with_capacity(4 * vector.len() + 192);
            encode_put(&mut command, &[], &shared_dataset, row, row, vector);
            output.push(command);
        }
        Ok(())
    })?;
    store_spec(
        &mut cluster.connect_node(cluster.get_primary())?,
        &dataset.spec,
    )?;
    Ok(duration)
}

/// Sends one command for each index below `row_count` to the primary, and stops at the first
/// error. `encode_block` appends the commands of a range of indexes.
pub fn write_rows<F>(
    cluster: &Arc<Cluster>,
    row_count: u32,
    options: LoadOptions,
    encode_block: F,
) -> Result<Duration>
where
    F: Fn(std::ops::Range<u32>, &mut Vec<Vec<u8>>) -> Result<()> + Send + Sync + 'static,
{
    let shared = Arc::new(SharedState {
        row_count: row_count as usize,
        encode_block,
        next_index: AtomicUsize::new(options.first_row as usize),
        has_failed: AtomicBool::new(false),
        encode_error: parking_lot::Mutex::new(None),
    });
    let create_loader = |_| Loader {
        shared: Arc::clone(&shared),
        commands: Vec::new(),
    };
    let driver_options = DriverOptions {
        target: Target::Primary,
        connection_count: 1,
        pipeline_depth: options.pipeline_depth,
        requests_per_second: None,
        schedule: Default::default(),
        timeout: TIMEOUT,
    };
    let row_count = row_count.saturating_sub(options.first_row);
    let start = Instant::now();
    let task = start_clients(
        cluster,
        driver_options,
        (0..options.connection_count).map(create_loader).collect(),
    );
    let progress = create_progress_bar("load", row_count.into());
    while !task.is_finished() && !shared.has_failed.load(Relaxed) {
        std::thread::sleep(Duration::from_millis(10));
        progress.set_position(task.get_success_count());
        progress.set_message(format!("{:.0} writes/s", progress.per_sec()));
    }
    let duration = start.elapsed();
    let output = task.stop_and_join();
    let written_count = output.latencies.get_count();
    if let Some(error) = shared.encode_error.lock().take() {
        return Err(error.context(format!("stopped after {written_count} of {row_count} rows")));
    }
    if let Some(error) = output.errors.values().next() {
        bail!(
            "stopped after {written_count} of {row_count} rows: {}",
            error.first_message
        );
    }
    ensure!(
        written_count == u64::from(row_count),
        "{written_count} of {row_count} rows were acknowledged"
    );
    Ok(duration)
}

struct SharedState<F> {
    row_count: usize,
    encode_block: F,
    next_index: AtomicUsize,
    has_failed: AtomicBool,
    encode_error: parking_lot::Mutex<Option<anyhow::Error>>,
}

struct Loader<F> {
    shared: Arc<SharedState<F>>,
    /// The rest of the current block, last row first.
    commands: Vec<Vec<u8>>,
}

impl<F> Client for Loader<F>
where
    F: Fn(std::ops::Range<u32>, &mut Vec<Vec<u8>>) -> Result<()> + Send + Sync + 'static,
{
    type Request = ();

    fn encode_request(&mut self, _scheduled_us: u64, output: &mut Vec<u8>) -> Option<((), usize)> {
        let shared = &self.shared;
        if self.commands.is_empty() {
            let start = shared.next_index.fetch_add(BLOCK_ROW_COUNT, Relaxed);
            let end = (start + BLOCK_ROW_COUNT).min(shared.row_count);
            if start >= end {
                return None;
            }
            if let Err(error) = (shared.encode_block)(start as u32..end as u32, &mut self.commands)
            {
                shared.encode_error.lock().get_or_insert(error);
                shared.has_failed.store(true, Relaxed);
                return None;
            }
            self.commands.reverse();
        }
        output.extend(self.commands.pop()?);
        Some(((), 1))
    }

    fn handle_reply(&mut self, (): (), reply: &Reply) -> Result<Option<EventKind>> {
        if let Reply::Error(_) = reply {
            self.shared.has_failed.store(true, Relaxed);
        }
        Ok(None)
    }

    fn handle_connect_error(&mut self, _message: &str) -> Option<EventKind> {
        self.shared.has_failed.store(true, Relaxed);
        None
    }
}
