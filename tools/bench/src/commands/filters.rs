//! `bench filters`: searches/s, latency and recall under filters of every kind and selectivity.

use super::ranges::measure_ranges;
use super::search_measurement::measure_searches_with_truth;
use crate::check::{CheckOptions, check_history};
use crate::client::ConnectionOptions;
use crate::dataset::filter::FilterKind;
use crate::dataset::truth::{create_probes, find_group_neighbors, list_versions};
use crate::summary::print_summary;
use crate::workload::{Pacing, Recording, SearchOptions};
use anyhow::{Result, ensure};
use std::time::Duration;

const DEFAULT_FILTERS: &str = "none,price:0.5,correlated:0.5,distant:0.5,price:0.1,correlated:0.1,\
    distant:0.1,price:0.01,correlated:0.01,distant:0.01,price:0.001,correlated:0.001,distant:0.001,\
    price:0.00001,correlated:0.00001,distant:0.00001,category,not-category,distant-categories:1,\
    distant-categories:8,distant-categories:400,outside:0.99,outside:0.9,conjunction:0.1,\
    conjunction:0.01,isolated:0.5,isolated:0.1";

#[derive(Debug, clap::Args)]
pub struct FilterOptions {
    #[command(flatten)]
    connection: ConnectionOptions,
    /// Values of `bench search --filter`; each is measured on every address in turn
    #[arg(long = "filters", value_delimiter = ',', default_value = DEFAULT_FILTERS)]
    filter_names: Vec<String>,
    /// Connections, each with one request in flight; use the node's thread count for its latency
    #[arg(long = "connections", default_value = "8", value_parser = crate::parse_positive_count)]
    connection_count: usize,
    /// Length of each measurement, which follows a warm-up of up to 1 s
    #[arg(long = "seconds", default_value = "2", value_parser = crate::parse_seconds)]
    duration: Duration,
    /// Queries on which the recall of each filter is measured
    #[arg(long = "recall-queries", default_value = "500", value_parser = crate::parse_count)]
    recall_query_count: u32,
    /// Also measures `VECTOR_RANGE`, with radii that enclose these numbers of documents
    #[arg(long = "range-matches", value_delimiter = ',', value_parser = crate::parse_positive_count)]
    range_match_counts: Vec<usize>,
}

/// Prints one line for each filter and address.
pub fn run_filters(options: FilterOptions) -> Result<()> {
    let parse_kind = |name: &String| name.parse().map_err(anyhow::Error::msg);
    let kinds: Vec<FilterKind> =
        (options.filter_names.iter().map(parse_kind)).collect::<Result<_>>()?;
    let mut recording = Recording::begin(&options.connection.discover_cluster()?, 1)?;
    let (dataset, queries) = (&recording.shared.dataset, &recording.shared.queries);
    ensure!(
        dataset.spec.has_fields,
        "filters need a dataset loaded with --fields"
    );
    let query_count = options.recall_query_count;
    let neighbor_count = SearchOptions::default().neighbor_count as usize;
    let create_group = |&kind| create_probes(dataset, queries, query_count, kind, neighbor_count);
    let groups = Vec::from_iter(kinds.iter().map(create_group));
    let truths = find_group_neighbors(
        dataset,
        &Vec::from_iter(list_versions(&recording.initial_documents)),
        &Vec::from_iter(groups.iter().map(Vec::as_slice)),
    );
    let pacing = Pacing::for_searches(options.connection_count, None);
    for (index, truth) in truths.iter().enumerate() {
        let search = SearchOptions {
            filter_kind: kinds[index],
            ..SearchOptions::default()
        };
        for (node, address) in recording.cluster.addresses.clone().into_iter().enumerate() {
            let duration = options.duration;
            let measurement =
                measure_searches_with_truth(&mut recording, node, search, pacing, duration, truth)?;
            let mut summary = serde_json::to_value(measurement)?;
            summary["filter"] = options.filter_names[index].clone().into();
            summary["address"] = address.into();
            print_summary(&summary);
        }
    }
    measure_ranges(&recording, &options.range_match_counts, query_count)?;
    let check_options = CheckOptions {
        recall_sample_count: 0,
        enforces_recall: false,
    };
    check_history(&recording.into_history(), check_options)?.ensure_no_violation()
}
