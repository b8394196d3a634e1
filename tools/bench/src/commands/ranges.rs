//! The `VECTOR_RANGE` part of `bench filters`: the fraction of the matches that a node finds.

use super::search_measurement::compute_truth;
use crate::summary::print_summary;
use crate::workload::schema::fetch_range_match_count;
use crate::workload::{Recording, SearchOptions};
use anyhow::{Result, ensure};
use std::time::Instant;

/// Each radius is enlarged by this fraction, to enclose the last match despite rounding.
const RADIUS_TOLERANCE: f32 = 2e-6;

/// Prints one line for each of `match_counts` and each address. One connection sends the queries.
pub fn measure_ranges(
    recording: &Recording,
    match_counts: &[usize],
    query_count: u32,
) -> Result<()> {
    let Some(&max_match_count) = match_counts.iter().max() else {
        return Ok(());
    };
    let search = SearchOptions {
        neighbor_count: max_match_count.try_into()?,
        ..SearchOptions::default()
    };
    let truth = compute_truth(recording, search, query_count);
    ensure!(
        truth
            .iter()
            .all(|neighbors| neighbors.len() == max_match_count),
        "--range-matches {max_match_count} exceeds the number of documents"
    );
    for &match_count in match_counts {
        for (node, address) in recording.cluster.addresses.iter().enumerate() {
            let mut connection = recording.cluster.connect_node(node)?;
            let (start, mut found_count) = (Instant::now(), 0);
            for (query_index, neighbors) in (0..).zip(&truth) {
                let vector = recording.shared.queries.get_vector(query_index);
                let distance = neighbors[match_count - 1].distance;
                let radius = distance + RADIUS_TOLERANCE * distance.abs().max(1.0);
                // Documents that tie with the last match are not counted.
                found_count +=
                    fetch_range_match_count(&mut connection, vector, radius)?.min(match_count);
            }
            print_summary(&serde_json::json!({
                "range_matches": match_count,
                "address": address,
                "recall": found_count as f64 / (match_count * truth.len()) as f64,
                "mean_ms": start.elapsed().as_secs_f64() * 1000.0 / truth.len() as f64,
            }));
        }
    }
    Ok(())
}
