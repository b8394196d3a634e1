//! `bench generate`: a dataset as files, for measuring other systems on the same data.

use crate::dataset::files::MatrixWriter;
use crate::dataset::filter::FilterKind;
use crate::dataset::truth::{create_probes, find_exact_neighbors, list_versions};
use crate::dataset::{Dataset, DatasetSpec};
use crate::history::Document;
use crate::summary::{create_progress_bar, print_summary};
use anyhow::Result;
use rayon::prelude::*;
use std::path::PathBuf;
use std::time::Instant;

const BLOCK_ROW_COUNT: usize = 4096;

#[derive(Debug, clap::Args)]
pub struct GenerateOptions {
    /// Writes PREFIX-base.fbin, PREFIX-query.fbin and PREFIX-truth.ibin
    #[arg(value_name = "PREFIX")]
    output_prefix: String,
    #[command(flatten)]
    spec: DatasetSpec,
    /// Number of queries
    #[arg(long = "queries", default_value = "1000", value_parser = crate::parse_count)]
    query_count: u32,
    /// Exact neighbors for each query
    #[arg(long = "neighbors", default_value = "100", value_parser = crate::parse_positive_count)]
    neighbor_count: usize,
    /// Leaves out the base file
    #[arg(long)]
    no_base: bool,
}

pub fn run_generate(options: GenerateOptions) -> Result<()> {
    let dataset = Dataset::open(options.spec)?;
    let (row_count, dimension) = (dataset.spec.row_count, dataset.get_dimension());
    let queries = dataset.create_queries(options.query_count, 0)?;
    let create_writer = |suffix: &str, row_count, column_count| {
        let path = PathBuf::from(format!("{}-{suffix}", options.output_prefix));
        let is_output = |input: &PathBuf| path.canonicalize().is_ok_and(|path| path == *input);
        let mut inputs = dataset
            .spec
            .base_file
            .iter()
            .chain(&dataset.spec.query_file);
        anyhow::ensure!(
            !inputs.any(is_output),
            "{} is also an input: choose another PREFIX",
            path.display()
        );
        MatrixWriter::create(&path, row_count, column_count)
    };
    create_writer("query.fbin", queries.get_count(), dimension)?
        .write_rows(0, &queries.elements)?;

    let start = Instant::now();
    let rows: Vec<u32> = (0..row_count).collect();
    if !options.no_base {
        let writer = create_writer("base.fbin", row_count, dimension)?;
        let progress = create_progress_bar("generate", row_count.into());
        rows.par_chunks(BLOCK_ROW_COUNT)
            .try_for_each_init(Vec::new, |vectors, rows| {
                dataset.fill_vectors(rows, vectors);
                progress.inc(rows.len() as u64);
                writer.write_rows(rows[0], vectors)
            })?;
    }
    let base_seconds = start.elapsed().as_secs_f64();

    let documents: Vec<Document> = rows
        .into_iter()
        .map(|row| Document {
            row,
            ..Document::ABSENT
        })
        .collect();
    let neighbor_count = options.neighbor_count.min(documents.len());
    let probes = create_probes(
        &dataset,
        &queries,
        options.query_count,
        FilterKind::None,
        neighbor_count,
    );
    let neighbors = find_exact_neighbors(
        &dataset,
        &Vec::from_iter(list_versions(&documents)),
        &probes,
    );
    let keys: Vec<u32> = neighbors
        .iter()
        .flatten()
        .map(|neighbor| neighbor.key)
        .collect();
    create_writer("truth.ibin", queries.get_count(), neighbor_count)?.write_rows(0, &keys)?;
    print_summary(&serde_json::json!({
        "row_count": row_count,
        "dimension": dimension,
        "base_seconds": base_seconds,
        "truth_seconds": start.elapsed().as_secs_f64() - base_seconds,
    }));
    Ok(())
}
