//! Compares a sample of each node's answers with exact search at their positions.

use super::{CheckOptions, Checker, Promise};
use crate::dataset::DatasetSpec;
use crate::dataset::filter::Filter;
use crate::dataset::marketplace::QueryKind;
use crate::dataset::truth::{Neighbor, Probe, Version, find_exact_neighbors};
use crate::history::trend::RecallSample;
use crate::history::{Event, EventKind, Hit, Search};
use serde::Serialize;
use std::collections::BTreeMap;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// In the marketplace workload, the K at which nodes are compared.
const PROMISED_NEIGHBOR_COUNT: u32 = 10;
const MIN_RECALL: f64 = 0.95;
const MAX_RECALL_DIFFERENCE: f64 = 0.01;
/// From this sample size on, the limits apply without a margin for sampling error.
const FULL_SAMPLE_COUNT: usize = 500;
/// Nothing is promised for single queries, so a class with fewer samples is not judged.
const MIN_CLASS_SAMPLE_COUNT: usize = 10;

/// In the marketplace workload, it covers only the searches with `PROMISED_NEIGHBOR_COUNT`.
#[derive(Clone, Debug, Default, Serialize)]
pub struct NodeRecall {
    pub unfiltered: Option<f64>,
    pub filtered: Option<f64>,
    pub sample_count: usize,
    #[serde(skip)]
    pub samples: Vec<RecallSample>,
}

/// The mean over distinct queries, whatever their frequencies.
#[derive(Debug, Serialize)]
pub struct ClassRecall {
    #[serde(rename = "k")]
    pub neighbor_count: u32,
    pub kind: QueryKind,
    pub recall: Option<f64>,
    pub sample_count: usize,
}

/// Returns the fraction of `neighbors` that `hits` found. A hit that ties with the farthest
/// neighbor counts too, if the scores are exact.
pub fn compute_recall(hits: &[Hit], neighbors: &[Neighbor], spec: &DatasetSpec) -> f64 {
    let Some(farthest) = neighbors.last() else {
        return 1.0;
    };
    let is_correct = |hit: &&Hit| {
        spec.compression.is_none() && hit.score <= farthest.distance + 1e-6
            || neighbors.iter().any(|neighbor| neighbor.key == hit.key)
    };
    hits.iter().filter(is_correct).count().min(neighbors.len()) as f64 / neighbors.len() as f64
}

#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
enum Group {
    /// Answers from the first position of node `window_node` on: its own, or the primary's. The
    /// search effort changes over time, so a node is compared with the primary in its own window.
    Window { window_node: usize },
    /// Answers from before the last node began to answer, which later ones must not mask.
    Early,
}

struct Sample<'a> {
    event: &'a Event,
    search: &'a Search,
    group: Group,
    recall: f64,
}

pub(super) fn check_recall(
    checker: &Checker,
    versions: &[Version],
    options: CheckOptions,
) -> (Vec<NodeRecall>, Vec<ClassRecall>) {
    let primary = find_primary(checker);
    let mut samples = select_samples(
        &checker.history.events,
        primary,
        options.recall_sample_count,
    );
    measure_samples(checker, versions, &mut samples);
    let class_recalls = summarize_classes(checker, &samples);
    if options.enforces_recall {
        check_classes(checker, &samples);
    }
    if !checker.history.queries.classes.is_empty() {
        samples.retain(|sample| sample.search.neighbor_count == PROMISED_NEIGHBOR_COUNT);
    }
    let mut recalls = vec![NodeRecall::default(); checker.history.addresses.len()];
    for is_filtered in [false, true] {
        let list_samples = |node, group| -> Vec<&Sample> {
            let is_selected = |sample: &&Sample| {
                sample.event.node == node
                    && sample.group == group
                    && (sample.search.filter != Filter::All) == is_filtered
            };
            samples.iter().filter(is_selected).collect()
        };
        for (node, recall) in recalls.iter_mut().enumerate() {
            let window = Group::Window { window_node: node };
            let node_samples = list_samples(node, window);
            *(if is_filtered {
                &mut recall.filtered
            } else {
                &mut recall.unfiltered
            }) = compute_mean_recall(&node_samples);
            recall.sample_count += node_samples.len();
            recall
                .samples
                .extend(node_samples.iter().map(|sample| RecallSample {
                    node,
                    time_us: sample.event.scheduled_us,
                    is_filtered,
                    recall: sample.recall,
                }));
            if options.enforces_recall {
                check_minimum(checker, &node_samples);
                check_minimum(checker, &list_samples(node, Group::Early));
                if node != primary {
                    let primary_samples = list_samples(primary, window);
                    check_minimum(checker, &primary_samples);
                    check_parity(checker, &node_samples, &primary_samples);
                }
            }
        }
    }
    (recalls, class_recalls)
}

fn summarize_classes(checker: &Checker, samples: &[Sample]) -> Vec<ClassRecall> {
    let mut groups: BTreeMap<(u32, QueryKind), Vec<&Sample>> = BTreeMap::new();
    for sample in samples {
        let window_node = sample.event.node;
        if let Some(class) =
            (checker.history.queries.classes).get(sample.search.query_index as usize)
            && sample.group == (Group::Window { window_node })
        {
            groups
                .entry((class.neighbor_count, class.kind))
                .or_default()
                .push(sample);
        }
    }
    let summarize_group = |((neighbor_count, kind), samples): (_, Vec<&Sample>)| ClassRecall {
        neighbor_count,
        kind,
        recall: compute_mean_recall(&samples),
        sample_count: samples.len(),
    };
    groups.into_iter().map(summarize_group).collect()
}

/// Checks each node's samples of each K: all of them, those of each kind, and those of each selectivity.
fn check_classes(checker: &Checker, samples: &[Sample]) {
    let mut groups: BTreeMap<(usize, Group, String), Vec<&Sample>> = BTreeMap::new();
    for sample in samples {
        let classes = &checker.history.queries.classes;
        let Some(class) = classes.get(sample.search.query_index as usize) else {
            continue;
        };
        let count_name = format!("searches with k = {}", class.neighbor_count);
        let kind_name = format!("{:?} {count_name}", class.kind);
        let selectivity_name = (sample.search.filter != Filter::All)
            .then(|| format!("{kind_name} and selectivity {}", class.selectivity));
        for name in [count_name, kind_name].into_iter().chain(selectivity_name) {
            let key = (sample.event.node, sample.group, name);
            groups.entry(key).or_default().push(sample);
        }
    }
    for ((_, _, name), group) in groups {
        if group.len() >= MIN_CLASS_SAMPLE_COUNT {
            check_mean_recall(checker, &group, &name);
        }
    }
}

/// Sorts `samples` by position and sets their recalls. An answer that is in several groups is
/// compared with exact search once.
fn measure_samples(checker: &Checker, versions: &[Version], samples: &mut [Sample]) {
    samples.sort_by_key(|sample| (sample.search.position, std::ptr::from_ref(sample.event)));
    let mut answers: Vec<&mut [Sample]> = samples
        .chunk_by_mut(|a, b| std::ptr::eq(a.event, b.event))
        .collect();
    let create_probe = |search: &Search| Probe {
        query: checker.history.queries.get_vector(search.query_index),
        position: search.position,
        filter: search.filter,
        neighbor_count: search.neighbor_count as usize,
    };
    let probes: Vec<Probe> = answers
        .iter()
        .map(|samples| create_probe(samples[0].search))
        .collect();
    let neighbor_lists = find_exact_neighbors(&checker.dataset, versions, &probes);
    for (samples, neighbors) in answers.iter_mut().zip(neighbor_lists) {
        let recall = compute_recall(&samples[0].search.hits, &neighbors, &checker.dataset.spec);
        samples.iter_mut().for_each(|sample| sample.recall = recall);
    }
}

/// Takes one random answer to each of the same first queries from every node, which removes the
/// queries' varying difficulty from a comparison of nodes.
fn select_samples(events: &[Event], primary: usize, sample_count: usize) -> Vec<Sample<'_>> {
    let mut first_positions = BTreeMap::new();
    for event in events {
        if let EventKind::Search(search) = &event.kind {
            let position = first_positions.entry(event.node).or_insert(search.position);
            *position = search.position.min(*position);
        }
    }
    let last_start_position = first_positions.values().copied().max().unwrap_or(0);
    let mut groups: BTreeMap<(usize, bool, Group), BTreeMap<u32, Sample>> = BTreeMap::new();
    // Equal for answers to one query that were due in the same second, so that all nodes tend to
    // contribute the same repetition of it.
    let get_priority = |event: &Event, query_index: u32| {
        xxh3_64_with_seed(&query_index.to_le_bytes(), event.scheduled_us / 1_000_000)
    };
    for event in events {
        let EventKind::Search(search) = &event.kind else {
            continue;
        };
        let create_sample = |group| Sample {
            event,
            search,
            group,
            recall: 0.0,
        };
        let windows = first_positions
            .iter()
            .filter(|&(&node, &first_position)| {
                search.position >= first_position && [node, primary].contains(&event.node)
            })
            .map(|(&window_node, _)| Group::Window { window_node });
        let early_group = (search.position < last_start_position).then_some(Group::Early);
        for group in windows.chain(early_group) {
            let samples_by_query = groups
                .entry((event.node, search.filter != Filter::All, group))
                .or_default();
            let sample = samples_by_query
                .entry(search.query_index)
                .or_insert_with(|| create_sample(group));
            if get_priority(event, search.query_index)
                < get_priority(sample.event, search.query_index)
            {
                *sample = create_sample(group);
            }
        }
    }
    let take_samples = |group: BTreeMap<u32, _>| group.into_values().take(sample_count);
    groups.into_values().flat_map(take_samples).collect()
}

fn compute_mean_recall(samples: &[&Sample]) -> Option<f64> {
    let sum: f64 = samples.iter().map(|sample| sample.recall).sum();
    (!samples.is_empty()).then(|| sum / samples.len() as f64)
}

/// Returns four standard errors of a small sample, taking 0.1 as one answer's standard deviation.
fn get_sampling_margin(sample_count: usize) -> f64 {
    if sample_count >= FULL_SAMPLE_COUNT {
        0.0
    } else {
        0.4 / (sample_count as f64).sqrt()
    }
}

/// Checks one node's samples as a whole, and those of each of its processes.
fn check_minimum(checker: &Checker, samples: &[&Sample]) {
    let Some(node) = samples.first().map(|sample| sample.event.node) else {
        return;
    };
    let is_start = |event: &&Event| event.node == node && matches!(event.kind, EventKind::Start);
    let start_times_us: Vec<u64> = checker
        .history
        .events
        .iter()
        .filter(is_start)
        .map(|event| event.received_us)
        .collect();
    let count_starts = |sample: &Sample| {
        start_times_us
            .iter()
            .filter(|&&time_us| time_us < sample.event.sent_us)
            .count()
    };
    let process_groups = samples.chunk_by(|a, b| count_starts(a) == count_starts(b));
    for group in process_groups
        .filter(|group| group.len() < samples.len())
        .chain([samples])
    {
        check_mean_recall(checker, group, "searches");
    }
}

/// `name` describes the searches of `samples`.
fn check_mean_recall(checker: &Checker, samples: &[&Sample], name: &str) {
    if let Some(recall) = compute_mean_recall(samples)
        && recall < MIN_RECALL - get_sampling_margin(samples.len())
    {
        checker.report_violation(Promise::P5, || {
            format!(
                "recall is {recall:.4} over {} {name} from the {}",
                samples.len(),
                checker.describe_event(samples[0].event)
            )
        });
    }
}

/// Returns the node that acknowledged the most writes.
fn find_primary(checker: &Checker) -> usize {
    let mut write_counts = vec![0u64; checker.history.addresses.len()];
    for event in &checker.history.events {
        write_counts[event.node] += u64::from(event.get_write_position().is_some());
    }
    let nodes = 0..write_counts.len();
    nodes.max_by_key(|&node| write_counts[node]).unwrap_or(0)
}

/// Compares one node with the primary on their common queries.
fn check_parity(checker: &Checker, samples: &[&Sample], primary_samples: &[&Sample]) {
    let primary_recalls: BTreeMap<u32, f64> = primary_samples
        .iter()
        .map(|sample| (sample.search.query_index, sample.recall))
        .collect();
    let get_difference =
        |sample: &&Sample| Some(sample.recall - primary_recalls.get(&sample.search.query_index)?);
    let differences: Vec<f64> = samples.iter().filter_map(get_difference).collect();
    let difference = differences.iter().sum::<f64>() / differences.len().max(1) as f64;
    if difference.abs() > MAX_RECALL_DIFFERENCE + get_sampling_margin(differences.len()) {
        let addresses = &checker.history.addresses;
        checker.report_violation(Promise::P5, || {
            format!(
                "recall on {} differs by {difference:.4} from that on {} over {} queries",
                addresses[samples[0].event.node],
                addresses[primary_samples[0].event.node],
                differences.len()
            )
        });
    }
}
