//! Selects the frequent queries whose missed neighbors are replicated.

use crate::query_window::{QueryProbe, QueryWindow};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use vecgraft_model::SlotIndex;
use vecgraft_state::effort::{EffortLevels, FrequentQuery};

/// With about ten nodes for each, they add 3 KiB to the catalog.
const MAX_QUERY_COUNT: usize = 64;
/// For one vector with all of its filters.
const MAX_NODE_COUNT: usize = 128;
/// Of the 1,024 samples in a window.
const MIN_SAMPLE_COUNT: usize = 3;

/// Returns `current` unless a frequent query below `target_recall` misses a node that it lacks.
pub(crate) fn select_frequent_queries(
    windows: &[QueryWindow],
    current: &[FrequentQuery],
    target_recall: f32,
) -> Vec<FrequentQuery> {
    let levels = EffortLevels::from_target_recall(target_recall);
    let needs_repair = |(probe, sample_count): &(&QueryProbe, usize)| {
        let mut miss_rates =
            (probe.result.measurements.iter()).map(|measurement| measurement.get_miss_rate(levels));
        *sample_count >= MIN_SAMPLE_COUNT
            && miss_rates.any(|rate| 1.0 - rate < target_recall.into())
    };
    let probes = windows.iter().flat_map(QueryWindow::count_samples);
    let mut probes = Vec::from_iter(probes.filter(needs_repair));
    probes.sort_by_key(|&(probe, sample_count)| (Reverse(sample_count), probe.query_hash));
    let mut nodes_by_hash = BTreeMap::<u64, Vec<SlotIndex>>::new();
    for (QueryProbe { result, .. }, _) in probes.into_iter().take(MAX_QUERY_COUNT) {
        let nodes = nodes_by_hash.entry(result.vector_hash).or_default();
        if nodes.len() + result.missed_nodes.len() <= MAX_NODE_COUNT {
            nodes.extend(&result.missed_nodes);
            nodes.sort_unstable();
            nodes.dedup();
        }
    }
    if (nodes_by_hash.iter()).all(|(&hash, nodes)| has_nodes(current, hash, nodes)) {
        return current.to_vec();
    }
    // A new primary has not sampled these yet.
    for query in current {
        if nodes_by_hash.len() < MAX_QUERY_COUNT {
            (nodes_by_hash.entry(query.vector_hash)).or_insert_with(|| query.missed_nodes.clone());
        }
    }
    let create_query = |(vector_hash, missed_nodes)| FrequentQuery {
        vector_hash,
        missed_nodes,
    };
    nodes_by_hash.into_iter().map(create_query).collect()
}

pub(crate) fn has_nodes(queries: &[FrequentQuery], vector_hash: u64, nodes: &[SlotIndex]) -> bool {
    let known_nodes = FrequentQuery::find_missed_nodes(queries, vector_hash);
    nodes.iter().all(|node| known_nodes.contains(node))
}
