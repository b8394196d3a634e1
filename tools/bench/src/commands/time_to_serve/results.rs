//! Derives the figures of a trial from its history.
//!
//! Lag is measured from outside: the age, when an answer arrives, of the oldest acknowledged write
//! that the answer's position lacks.

use super::ShardPair;
use super::vector_transfer::{Completion, VectorTransfer};
use crate::check::{Promise, Report};
use crate::client::load::GeneratorLoad;
use crate::history::timeline::{
    PositionTimeline, collect_latencies, is_acknowledged_write, is_search_on,
};
use crate::history::trend::Interval;
use crate::history::{Event, EventKind};
use crate::process::ChildProcess;
use crate::summary::Latencies;
use crate::task::ErrorCount;
use crate::workload::Pacing;
use crate::workload::steady_state::WarmUp;
use anyhow::Result;
use serde::Serialize;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

const MAX_LAG_US: u64 = 1_000_000;
const SECOND_US: u64 = 1_000_000;
const EARLY_PERIOD_US: u64 = 5 * SECOND_US;
/// Each second of the hold period must reach this fraction of the offered or the mean search rate.
const MIN_RATE_FRACTION: f64 = 0.8;
const MIN_INTERVAL_US: u64 = SECOND_US / 2;
const MAX_INTERVAL_COUNT: u64 = 200;

pub struct Phases {
    pub baseline_us: Range<u64>,
    /// Until the last replica has answered.
    pub sync_us: Range<u64>,
    pub hold_us: Range<u64>,
    /// The counter of the primary's link at the start of the sync, and around the hold period.
    pub primary_sent_bytes: [Option<u64>; 3],
}

/// A process's memory and CPU use over an interval.
#[derive(Serialize)]
pub struct ResourceUse {
    start_resident_bytes: u64,
    peak_resident_bytes: u64,
    end_resident_bytes: u64,
    mean_core_count: f64,
    #[serde(skip)]
    start: (Instant, f64),
}

impl ResourceUse {
    pub fn begin(process: &ChildProcess) -> Result<Self> {
        process.reset_peak_resident_bytes()?;
        Self::begin_after_sync(process)
    }

    /// Keeps the peak that the process reached before the interval.
    pub fn begin_after_sync(process: &ChildProcess) -> Result<Self> {
        Ok(Self {
            start_resident_bytes: process.read_resident_bytes()?,
            peak_resident_bytes: 0,
            end_resident_bytes: 0,
            mean_core_count: 0.0,
            start: (Instant::now(), process.read_cpu_seconds()?),
        })
    }

    pub fn finish(&mut self, process: &ChildProcess) -> Result<()> {
        self.peak_resident_bytes = process.read_peak_resident_bytes()?;
        self.end_resident_bytes = process.read_resident_bytes()?;
        self.mean_core_count =
            (process.read_cpu_seconds()? - self.start.1) / self.start.0.elapsed().as_secs_f64();
        Ok(())
    }
}

#[derive(Serialize)]
pub struct ReplicaResult {
    /// From the start of the process to its first answer at under 1 s of lag.
    pub time_to_serve_seconds: Option<f64>,
    /// True if lag and search rate held from then to the end of the hold period.
    pub holds: bool,
    pub last_sync_mode: String,
    /// `None` on a rebuilt replica, whose digest is not compared.
    pub has_primary_digest: Option<bool>,
    pub recall: Option<f64>,
    pub lag: Latencies,
    pub search_latency: Latencies,
    pub failed_search_count: usize,
    /// In the first 5 s of serving, or the first half if the hold period is shorter than 10 s.
    pub early_searches_per_second: f64,
    pub later_searches_per_second: f64,
    /// `None` if the server does not report `local_vector_percent`.
    pub vector_transfer: Option<VectorTransfer>,
    /// The peak resident memory since the process began, divided by that at the end of the trial.
    pub peak_to_steady_memory: f64,
    pub hold_resources: ResourceUse,
}

impl ReplicaResult {
    pub fn new(
        events: &[Event],
        check: &Report,
        phases: &Phases,
        (node, primary): (usize, usize),
        pacing: Pacing,
        hold_resources: ResourceUse,
        completion: Option<Completion>,
    ) -> Self {
        let acknowledged_positions = PositionTimeline::new(events, Event::get_write_position);
        let get_answer = |event: &Event| {
            let lag_us =
                acknowledged_positions.compute_lag_us(event.get_position()?, event.received_us);
            (is_search_on(event, node) && event.received_us < phases.hold_us.end)
                .then_some((event.received_us, lag_us))
        };
        let node_events = || events.iter().filter(move |event| event.node == node);
        let mut answers: Vec<(u64, u64)> = node_events().filter_map(get_answer).collect();
        answers.sort_unstable();
        let answers = &answers[answers
            .iter()
            .position(|answer| answer.1 < MAX_LAG_US)
            .unwrap_or(answers.len())..];
        let serving_us = answers
            .first()
            .map_or(phases.hold_us.end, |answer| answer.0)
            ..phases.hold_us.end;
        let compute_rate = |window_us: Range<u64>| {
            let count_before = |time_us| answers.partition_point(|answer| answer.0 < time_us);
            (count_before(window_us.end) - count_before(window_us.start)) as f64 * 1e6
                / (window_us.end - window_us.start).max(1) as f64
        };
        let expected_rate = pacing
            .requests_per_second
            .unwrap_or(compute_rate(serving_us.clone()));
        let mut second_starts_us = (serving_us.start..serving_us.end.saturating_sub(SECOND_US))
            .step_by(SECOND_US as usize);
        let holds_rate = second_starts_us.all(|start_us| {
            compute_rate(start_us..start_us + SECOND_US) >= MIN_RATE_FRACTION * expected_rate
        });
        let is_failure = |event: &&Event| {
            matches!(event.kind, EventKind::SearchFailure(_)) && serving_us.contains(&event.sent_us)
        };
        let failed_search_count = node_events().filter(is_failure).count();
        let mut lag = Latencies::default();
        answers.iter().for_each(|answer| lag.record_us(answer.1));
        let start_us = node_events()
            .find(|event| matches!(event.kind, EventKind::Start))
            .map_or(0, |event| event.sent_us);
        let early_end_us =
            serving_us.start + EARLY_PERIOD_US.min((serving_us.end - serving_us.start) / 2);
        let get_sync_mode = |event: &Event| match &event.kind {
            EventKind::Status(Some(status)) => Some(status.last_sync_mode.clone()),
            _ => None,
        };
        Self {
            time_to_serve_seconds: answers
                .first()
                .map(|answer| (answer.0 - start_us) as f64 / 1e6),
            holds: !answers.is_empty()
                && holds_rate
                && failed_search_count == 0
                && answers.iter().all(|answer| answer.1 < MAX_LAG_US),
            last_sync_mode: node_events()
                .rev()
                .find_map(get_sync_mode)
                .unwrap_or_default(),
            has_primary_digest: compare_final_digests(events, node, primary)
                .map(|is_equal| is_equal && !check.violations.contains_key(&Promise::P2)),
            recall: check.recalls[node].unfiltered,
            lag,
            search_latency: collect_latencies(events, &serving_us, |event| {
                is_search_on(event, node)
            }),
            failed_search_count,
            early_searches_per_second: compute_rate(serving_us.start..early_end_us),
            later_searches_per_second: compute_rate(early_end_us..serving_us.end),
            vector_transfer: VectorTransfer::from_events(
                events, node, start_us, serving_us, completion,
            ),
            peak_to_steady_memory: hold_resources.peak_resident_bytes as f64
                / hold_resources.end_resident_bytes as f64,
            hold_resources,
        }
    }
}

/// Returns `None` unless the last digests of both nodes are for the same position.
fn compare_final_digests(events: &[Event], node: usize, other_node: usize) -> Option<bool> {
    let find_last_digest = |node: usize| {
        events.iter().rev().find_map(|event| match &event.kind {
            EventKind::Digest { position, digest } if event.node == node => {
                Some((position, digest))
            }
            _ => None,
        })
    };
    let (own, other) = (find_last_digest(node)?, find_last_digest(other_node)?);
    (own.0 == other.0).then(|| own.1 == other.1)
}

#[derive(Serialize)]
pub struct PhaseLatencies {
    pub baseline: Latencies,
    pub sync: Latencies,
    pub hold: Latencies,
}

#[derive(Serialize)]
pub struct PrimaryResult {
    pub recall: Option<f64>,
    /// Acknowledged from the start of the replicas to the end of the hold period.
    pub writes_per_second: f64,
    pub write_errors: BTreeMap<String, ErrorCount>,
    pub write_latency: PhaseLatencies,
    pub search_latency: PhaseLatencies,
    pub sync_resources: ResourceUse,
    /// To nodes and clients. Measured with --link-mbit only.
    pub sync_sent_bytes: Option<u64>,
    pub hold_sent_bytes_per_second: Option<u64>,
}

impl PrimaryResult {
    pub fn new(
        events: &[Event],
        check: &Report,
        phases: &Phases,
        node: usize,
        sync_resources: ResourceUse,
        write_errors: BTreeMap<String, ErrorCount>,
    ) -> Self {
        let collect_phases = |is_selected: &dyn Fn(&Event) -> bool| PhaseLatencies {
            baseline: collect_latencies(events, &phases.baseline_us, is_selected),
            sync: collect_latencies(events, &phases.sync_us, is_selected),
            hold: collect_latencies(events, &phases.hold_us, is_selected),
        };
        let window_us = phases.sync_us.start..phases.hold_us.end;
        let write_count = events
            .iter()
            .filter(|event| is_acknowledged_write(event) && window_us.contains(&event.received_us))
            .count();
        let [sync_start_bytes, hold_start_bytes, end_bytes] = phases.primary_sent_bytes;
        let hold_duration_us = (phases.hold_us.end - phases.hold_us.start).max(1);
        Self {
            sync_sent_bytes: sync_start_bytes
                .zip(hold_start_bytes)
                .map(|(start, end)| end - start),
            hold_sent_bytes_per_second: (hold_start_bytes.zip(end_bytes))
                .map(|(start, end)| (end - start) * SECOND_US / hold_duration_us),
            recall: check.recalls[node].unfiltered,
            writes_per_second: write_count as f64 * 1e6 / (window_us.end - window_us.start) as f64,
            write_errors,
            write_latency: collect_phases(&is_acknowledged_write),
            search_latency: collect_phases(&|event| is_search_on(event, node)),
            sync_resources,
        }
    }
}

/// Answered searches of all nodes together.
#[derive(Serialize)]
pub struct SearchTimeline {
    /// Relative to the start of the replicas.
    start_seconds: f64,
    interval_seconds: f64,
    searches_per_second: Vec<u64>,
}

impl SearchTimeline {
    pub fn new(events: &[Event], phases: &Phases) -> Self {
        let (start_us, end_us) = (phases.baseline_us.start, phases.hold_us.end);
        let interval_us = ((end_us - start_us) / MAX_INTERVAL_COUNT).max(MIN_INTERVAL_US);
        let mut search_counts = vec![0; ((end_us - start_us) / interval_us) as usize];
        for event in events
            .iter()
            .filter(|event| is_search_on(event, event.node))
        {
            if let Some(offset_us) = event.received_us.checked_sub(start_us)
                && let Some(count) = search_counts.get_mut((offset_us / interval_us) as usize)
            {
                *count += 1;
            }
        }
        let compute_rate = |count: u64| count * SECOND_US / interval_us;
        Self {
            start_seconds: (start_us as f64 - phases.sync_us.start as f64) / 1e6,
            interval_seconds: interval_us as f64 / 1e6,
            searches_per_second: search_counts.into_iter().map(compute_rate).collect(),
        }
    }
}

#[derive(Serialize)]
pub struct Generators {
    pub searches: GeneratorLoad,
    pub writes: GeneratorLoad,
}

#[derive(Serialize)]
pub struct TrialResult {
    pub primary_shard_count: u32,
    pub replica_shard_count: u32,
    pub check: Report,
    pub primary: PrimaryResult,
    pub replicas: Vec<ReplicaResult>,
    pub search_timeline: SearchTimeline,
    pub generator: Generators,
    pub warm_up: Option<WarmUp>,
    pub trend: Vec<Interval>,
    pub raw_bytes: usize,
    /// The fastest of the copies made before the trial.
    pub raw_copy_seconds: f64,
    /// Of the slowest replica. `None` unless every replica held its lag and search rate.
    pub time_to_serve_seconds: Option<f64>,
    pub ratio_to_raw_copy: Option<f64>,
    /// The mean over the replicas. `None` if the server does not report it.
    pub first_stage_bytes_per_document: Option<f64>,
    /// The time of those bytes at `--link-mbit`.
    pub first_stage_wire_seconds: Option<f64>,
    pub ratio_to_wire_time: Option<f64>,
    /// Of the slowest replica. `None` unless every replica reported that it holds all vectors.
    pub all_vectors_seconds: Option<f64>,
    pub all_vectors_ratio_to_raw_copy: Option<f64>,
}

impl TrialResult {
    pub fn new(
        pair: ShardPair,
        (raw_bytes, raw_copy_time): (usize, Duration),
        primary: PrimaryResult,
        replicas: Vec<ReplicaResult>,
        search_timeline: SearchTimeline,
        generator: Generators,
        check: Report,
    ) -> Self {
        let raw_copy_seconds = raw_copy_time.as_secs_f64();
        let find_slowest = |get_seconds: fn(&ReplicaResult) -> Option<f64>| {
            (replicas.iter()).try_fold(0.0, |slowest: f64, replica| {
                Some(slowest.max(get_seconds(replica)?))
            })
        };
        let time_to_serve_seconds =
            find_slowest(|replica| replica.time_to_serve_seconds.filter(|_| replica.holds));
        let all_vectors_seconds =
            find_slowest(|replica| replica.vector_transfer.as_ref()?.all_vectors_seconds);
        Self {
            primary_shard_count: pair.primary,
            replica_shard_count: pair.replica,
            check,
            primary,
            replicas,
            search_timeline,
            generator,
            warm_up: None,
            trend: Vec::new(),
            raw_bytes,
            raw_copy_seconds,
            time_to_serve_seconds,
            ratio_to_raw_copy: time_to_serve_seconds.map(|seconds| seconds / raw_copy_seconds),
            first_stage_bytes_per_document: None,
            first_stage_wire_seconds: None,
            ratio_to_wire_time: None,
            all_vectors_seconds,
            all_vectors_ratio_to_raw_copy: all_vectors_seconds
                .map(|seconds| seconds / raw_copy_seconds),
        }
    }

    pub fn set_first_stage(
        &mut self,
        byte_count: f64,
        document_count: usize,
        link_mbit: Option<u32>,
    ) {
        let wire_seconds = link_mbit.map(|mbit| byte_count * 8e-6 / f64::from(mbit));
        self.first_stage_bytes_per_document = Some(byte_count / document_count as f64);
        self.first_stage_wire_seconds = wire_seconds;
        self.ratio_to_wire_time =
            (self.time_to_serve_seconds.zip(wire_seconds)).map(|(total, wire)| total / wire);
    }
}
