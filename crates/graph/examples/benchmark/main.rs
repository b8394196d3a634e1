//! Measures inserts, searches and churn in one process, on all cores that it may use.
//!
//! ```text
//! cargo run --release -p vecgraft-graph --example benchmark -- base.fbin query.fbin --recalls 0.95,0.99
//! ```

mod churn;
mod dataset;
mod searching;
mod writing;

use anyhow::Result;
use clap::Parser;
use dataset::{MatrixFile, Vectors};
use rayon::prelude::*;
use std::path::{Path, PathBuf};
use std::time::Instant;
use vecgraft_graph::{Graph, SearchQuery, SearchScratch};
use vecgraft_model::{
    ElementType, Metric, SlotIndex, VectorAlgorithm, VectorFormat, VectorOptions,
};

const MAX_QUERY_COUNT: usize = 5000;
const MAX_SAMPLED_NODE_COUNT: usize = 30_000;

#[derive(Parser)]
struct Arguments {
    /// The .fbin file of vectors to insert.
    base: PathBuf,
    /// The .fbin file of queries.
    queries: PathBuf,
    /// The .ibin file of each query's nearest rows. If it is missing, exact search computes it.
    #[arg(long)]
    truth: Option<PathBuf>,
    /// Insert only this many vectors.
    #[arg(long)]
    rows: Option<usize>,
    #[arg(long, default_value = "l2", value_parser = ["l2", "ip", "cosine"])]
    metric: String,
    /// The index option M.
    #[arg(short)]
    m: Option<u32>,
    #[arg(long)]
    ef_construction: Option<u32>,
    /// Inserts per batch.
    #[arg(long, default_value_t = 4096)]
    batch: usize,
    /// Load the graph from this file if it exists, and otherwise save it there.
    #[arg(long)]
    cache: Option<PathBuf>,
    #[command(flatten)]
    search: searching::SearchOptions,
    #[command(flatten)]
    churn: churn::ChurnOptions,
}

pub struct Setup {
    options: VectorOptions,
    base_path: PathBuf,
    row_count: usize,
    vectors: Vectors,
    queries: Vec<Vec<f32>>,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    // Work that starts on a pool thread needs no handoff for its serial parts.
    rayon::scope(|_| run_benchmark(&arguments))
}

fn run_benchmark(arguments: &Arguments) -> Result<()> {
    let (base, query_file) = (
        MatrixFile::open(&arguments.base)?,
        MatrixFile::open(&arguments.queries)?,
    );
    let row_count = arguments.rows.unwrap_or(base.row_count);
    let mut setup = Setup {
        options: VectorOptions {
            algorithm: VectorAlgorithm::Graph,
            format: VectorFormat {
                element_type: ElementType::Float32,
                dimension: base.column_count as u32,
            },
            metric: match arguments.metric.as_str() {
                "ip" => Metric::InnerProduct,
                "cosine" => Metric::Cosine,
                _ => Metric::L2,
            },
            target_recall: 0.95,
            m: arguments.m,
            ef_construction: arguments.ef_construction,
            compression: None,
            ef_runtime: None,
        },
        base_path: arguments.base.clone(),
        row_count,
        vectors: Vectors::load(&base, row_count)?,
        queries: query_file.read_rows(0, query_file.row_count.min(MAX_QUERY_COUNT))?,
    };
    let nodes: Vec<SlotIndex> = (0..row_count as u32).map(SlotIndex).collect();
    let graph = match &arguments.cache {
        Some(path) if path.exists() => load_graph(&setup, path)?,
        cache_path => {
            let graph = insert_nodes(&mut setup, &nodes, arguments.batch)?;
            cache_path
                .iter()
                .try_for_each(|path| save_graph(&graph, path))?;
            graph
        }
    };
    if arguments.churn.turnovers > 0.0 {
        return churn::run_churn(&mut setup, &graph, &arguments.churn, &arguments.search);
    }
    let Setup {
        options,
        vectors,
        queries,
        ..
    } = &setup;
    report_missed_vectors(&graph, vectors, &nodes);
    let truth = match &arguments.truth {
        Some(path) if path.exists() => {
            MatrixFile::open_with_extension(path, "ibin")?.read_rows(0, queries.len())?
        }
        truth_path => {
            let truth =
                vectors.compute_truth(options, &nodes, queries, arguments.search.result_count);
            if let Some(path) = truth_path {
                let header = vec![truth.len() as u32, truth[0].len() as u32];
                std::fs::write(
                    path,
                    bytemuck::cast_slice(&[header, truth.concat()].concat()),
                )?;
            }
            truth
        }
    };
    searching::Workload {
        graph: &graph,
        vectors,
        queries,
        truth: &truth,
    }
    .report_speed("search", &arguments.search);
    Ok(())
}

/// Prints the share of a sample of `nodes` that the narrowest search for their vectors misses.
fn report_missed_vectors(graph: &Graph, vectors: &Vectors, nodes: &[SlotIndex]) {
    let sample = (nodes.par_iter()).step_by(nodes.len().div_ceil(MAX_SAMPLED_NODE_COUNT));
    let sample_count = sample.len();
    let is_missed = |scratch: &mut SearchScratch, &node: &SlotIndex| {
        let vector = vectors.get_vector(node);
        let query = SearchQuery {
            vector,
            result_count: 10,
            ..SearchQuery::default()
        };
        let neighbors = graph.search(query, vectors, scratch).iter();
        !(neighbors.map(|neighbor| vectors.get_vector(neighbor.node))).any(|other| other == vector)
    };
    let outcomes = sample.map_init(SearchScratch::default, is_missed);
    let missed_count = outcomes.filter(|&is_missed| is_missed).count();
    println!("own vectors: missed {missed_count} of {sample_count}");
}

fn insert_nodes(setup: &mut Setup, nodes: &[SlotIndex], batch_size: usize) -> Result<Graph> {
    let (graph, mut costs) = (Graph::new(&setup.options), writing::WriteCosts::default());
    for batch_nodes in nodes.chunks(batch_size) {
        let vectors: Vec<Vec<u8>> = batch_nodes
            .iter()
            .map(|&node| setup.vectors.get_vector(node).to_vec())
            .collect();
        let inserts: Vec<_> = batch_nodes
            .iter()
            .copied()
            .zip(vectors.iter().map(Vec::as_slice))
            .collect();
        costs.write_batch(&graph, &mut setup.vectors, &inserts, &[])?;
    }
    while graph.has_pending_work() {
        costs.write_batch(&graph, &mut setup.vectors, &[], &[])?;
    }
    costs.report_costs("load", &graph);
    Ok(graph)
}

/// Writes the rows, the header and the header's length.
fn save_graph(graph: &Graph, path: &Path) -> Result<()> {
    let (mut bytes, header) = (Vec::new(), graph.export_header());
    graph.export_rows(0..graph.get_counts().slot_count, &mut bytes);
    bytes.extend(header.iter().chain(&header.len().to_le_bytes()));
    Ok(std::fs::write(path, bytes)?)
}

fn load_graph(setup: &Setup, path: &Path) -> Result<Graph> {
    let bytes = std::fs::read(path)?;
    let (bytes, header_length) = bytes
        .split_last_chunk()
        .ok_or(anyhow::anyhow!("{} is truncated", path.display()))?;
    let (rows, header) = bytes.split_at(bytes.len() - usize::from_le_bytes(*header_length));
    let graph = Graph::from_header(&setup.options, header)?;
    let start_time = Instant::now();
    graph.import_rows(0..graph.get_counts().slot_count, rows)?;
    let import_time = start_time.elapsed();
    graph.compute_codes(&setup.vectors);
    let code_time = start_time.elapsed() - import_time;
    graph.verify()?;
    let verify_time = start_time.elapsed() - import_time - code_time;
    println!(
        "restore: import on one thread {import_time:.2?} codes {code_time:.2?} verify {verify_time:.2?}"
    );
    Ok(graph)
}
