//! Replaces all vectors several times, with drift and hot keys, and compares with a fresh build.

use crate::Setup;
use crate::dataset::MatrixFile;
use crate::searching::{SearchOptions, Workload};
use crate::writing::WriteCosts;
use anyhow::Result;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use std::path::PathBuf;
use vecgraft_graph::Graph;
use vecgraft_model::SlotIndex;

/// Half of the writes go to one key in this many.
const HOT_KEY_DIVISOR: usize = 100;
const QUERY_COUNT: usize = 5000;

#[derive(clap::Args)]
pub struct ChurnOptions {
    /// Replace as many vectors as the graph holds, this many times.
    #[arg(long, default_value_t = 0.0)]
    pub turnovers: f64,
    /// The .fbin file whose rows, after the loaded ones, replace them. Default: the base file.
    #[arg(long)]
    replacements: Option<PathBuf>,
    /// Radians by which the distribution rotates per turnover.
    #[arg(long, default_value_t = 0.15)]
    drift: f64,
    /// Replacements per batch.
    #[arg(long, default_value_t = 256)]
    churn_batch: usize,
    /// Skip the measurements of search speed.
    #[arg(long)]
    only_writes: bool,
}

/// Rotates each pair of adjacent elements by `angle`.
fn rotate_vector(vector: &mut [f32], angle: f64) {
    let (sine, cosine) = (angle as f32).sin_cos();
    for [first, second] in vector.as_chunks_mut().0 {
        (*first, *second) = (
            cosine * *first - sine * *second,
            sine * *first + cosine * *second,
        );
    }
}

pub fn run_churn(
    setup: &mut Setup,
    graph: &Graph,
    options: &ChurnOptions,
    search_options: &SearchOptions,
) -> Result<()> {
    let source = MatrixFile::open(options.replacements.as_ref().unwrap_or(&setup.base_path))?;
    let mut nodes: Vec<SlotIndex> = (0..setup.row_count as u32).map(SlotIndex).collect();
    let mut rng = SmallRng::seed_from_u64(1);
    let (mut write_count, total_count) = (0, (options.turnovers * nodes.len() as f64) as usize);
    let get_angle =
        |write_count: usize| options.drift * write_count as f64 / setup.row_count as f64;
    while write_count < total_count {
        let mut costs = WriteCosts::default();
        let end_count = total_count.min(write_count + nodes.len());
        while write_count < end_count {
            let mut keys: Vec<usize> = (0..options.churn_batch)
                .map(|_| {
                    let divisor = if rng.random() { HOT_KEY_DIVISOR } else { 1 };
                    rng.random_range(0..nodes.len() / divisor)
                })
                .collect();
            keys.sort_unstable();
            keys.dedup();
            let first_row = (nodes.len() + write_count) % (source.row_count - options.churn_batch);
            let mut rows = source.read_rows::<f32>(first_row, keys.len())?;
            rows.iter_mut()
                .for_each(|row| rotate_vector(row, get_angle(write_count)));
            let inserts: Vec<(SlotIndex, &[u8])> = graph
                .list_free_slots()
                .zip(rows.iter().map(|row| bytemuck::cast_slice(row)))
                .collect();
            let deletes: Vec<SlotIndex> = keys
                .iter()
                .zip(&inserts)
                .map(|(&key, insert)| std::mem::replace(&mut nodes[key], insert.0))
                .collect();
            costs.write_batch(graph, &mut setup.vectors, &inserts, &deletes)?;
            write_count += keys.len();
        }
        costs.report_costs(
            &format!("turnover {:.1}", write_count as f64 / nodes.len() as f64),
            graph,
        );
    }
    graph.verify()?;
    if options.only_writes {
        return Ok(());
    }
    // The queries cover the ages of the stored vectors, so that neglected old ones count too.
    let mut queries = setup.queries[..QUERY_COUNT.min(setup.queries.len())].to_vec();
    for query in &mut queries {
        let age = -2.0 * rng.random::<f64>().ln() * nodes.len() as f64;
        rotate_vector(query, get_angle(write_count.saturating_sub(age as usize)));
    }
    nodes.sort_unstable();
    let vectors = &setup.vectors;
    let truth = vectors.compute_truth(
        &setup.options,
        &nodes,
        &queries,
        search_options.result_count,
    );
    let fresh_graph = Graph::build(&setup.options, &nodes, vectors);
    for (label, graph) in [("churned", graph), ("fresh", &fresh_graph)].repeat(2) {
        Workload {
            graph,
            vectors,
            queries: &queries,
            truth: &truth,
        }
        .report_speed(label, search_options);
    }
    Ok(())
}
