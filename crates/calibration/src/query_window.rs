//! The sampled queries of one table: those that wait for a measurement, and the latest measured ones.
//!
//! A query here is a vector and the filter that follows it.

use crate::graph_summary::GraphSummary;
use crate::probe::ProbeResult;
use rand::rngs::SmallRng;
use std::collections::{HashMap, VecDeque};
use vecgraft_model::SlotIndex;
use vecgraft_state::effort::compute_vector_hash;
use vecgraft_state::query_sampler::{PEAK_SAMPLE_COUNT, Reservoir, push_bounded};

/// The samples that are kept, and the distinct queries. The mean recall of 1,024 has a standard error
/// of about 0.003.
pub(crate) const WINDOW_LENGTH: usize = 1024;
/// The earlier queries whose results are kept, but not measured again. Then 3% of all are 128 queries,
/// whose mean no two unlucky ones decide.
const RETIRED_RESULT_COUNT: usize = 3 * WINDOW_LENGTH;
/// Under writes, the result of a frequent query serves for this many samples.
const REUSE_SAMPLE_COUNT: u64 = 128;

pub(crate) struct QueryProbe {
    pub query: Vec<u8>,
    pub query_hash: u64,
    /// Of the latest sample with this query.
    sample_number: u64,
    /// Of the latest sample when this query was measured.
    measured_sample_number: u64,
    version: GraphSummary,
    pub result: ProbeResult,
}

#[derive(Default)]
pub(crate) struct QueryWindow {
    /// Samples that arrive faster than they are measured are merged, which keeps their weight.
    backlog: Reservoir,
    /// The query hash and the weight of each of the latest samples, oldest first.
    samples: VecDeque<(u64, u64)>,
    sample_count: u64,
    /// One for each of the latest distinct queries, with the oldest measurement first.
    probes: VecDeque<QueryProbe>,
    retired_results: VecDeque<(GraphSummary, ProbeResult)>,
}

impl QueryWindow {
    pub fn add_sample(&mut self, query: Vec<u8>, weight: u64, random: &mut SmallRng) {
        self.backlog.add_sample(query, weight);
        // A longer backlog would delay the measurement of new queries.
        let max_length = (WINDOW_LENGTH - self.samples.len()).max(PEAK_SAMPLE_COUNT);
        self.backlog.shrink_to_length(max_length, random);
    }

    pub fn has_backlog(&self) -> bool {
        !self.backlog.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.sample_count >= WINDOW_LENGTH as u64
    }

    pub fn count_distinct_queries(&self) -> usize {
        self.probes.len()
    }

    pub fn get_oldest_version(&self) -> Option<GraphSummary> {
        self.probes.front().map(|probe| probe.version)
    }

    /// Measures a sample of the backlog, or else the oldest query if it is outdated. Returns `false`
    /// if there is neither.
    pub fn measure_due_query(
        &mut self,
        version: GraphSummary,
        measure_query: impl FnOnce(&[u8]) -> Option<ProbeResult>,
    ) -> bool {
        let (query, query_hash, sample_number) = match self.backlog.take_heaviest_sample() {
            Some((query, weight)) => {
                let query_hash = compute_vector_hash(&query);
                push_bounded(&mut self.samples, (query_hash, weight), WINDOW_LENGTH);
                self.sample_count += 1;
                let is_current = |probe: &QueryProbe| {
                    let is_recent = self.sample_count
                        < probe.measured_sample_number + REUSE_SAMPLE_COUNT
                        && probe.version.is_similar(version);
                    probe.query_hash == query_hash && (probe.version == version || is_recent)
                };
                if let Some(probe) = self.probes.iter_mut().find(|probe| is_current(probe)) {
                    probe.sample_number = self.sample_count;
                    return true;
                }
                self.probes.retain(|probe| probe.query_hash != query_hash);
                (query, query_hash, self.sample_count)
            }
            None => match self.probes.pop_front_if(|probe| probe.version != version) {
                Some(probe) => (probe.query, probe.query_hash, probe.sample_number),
                None => return false,
            },
        };
        if let Some(result) = measure_query(&query) {
            self.probes.push_back(QueryProbe {
                query,
                query_hash,
                sample_number,
                measured_sample_number: self.sample_count,
                version,
                result,
            });
        }
        if self.probes.len() > WINDOW_LENGTH {
            self.retire_oldest_probe();
        }
        true
    }

    /// Keeps only the result of the query whose latest sample is the oldest.
    fn retire_oldest_probe(&mut self) {
        if let Some(index) =
            (0..self.probes.len()).min_by_key(|&index| self.probes[index].sample_number)
            && let Some(mut probe) = self.probes.remove(index)
        {
            probe.result.missed_nodes = Vec::new();
            push_bounded(
                &mut self.retired_results,
                (probe.version, probe.result),
                RETIRED_RESULT_COUNT,
            );
        }
    }

    /// Returns the bytes of the backlog, the probes, the retired results and the samples.
    fn count_part_bytes(&self) -> [usize; 4] {
        let count_heap_bytes = |probe: &QueryProbe| {
            probe.query.capacity() + probe.result.missed_nodes.capacity() * size_of::<SlotIndex>()
        };
        [
            self.backlog.get_memory_bytes(),
            self.probes.capacity() * size_of::<QueryProbe>()
                + self.probes.iter().map(count_heap_bytes).sum::<usize>(),
            self.retired_results.capacity() * size_of::<(GraphSummary, ProbeResult)>(),
            self.samples.capacity() * size_of::<(u64, u64)>(),
        ]
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.count_part_bytes().iter().sum()
    }

    /// Frees a quarter of the largest part at a time, oldest first, until the window has `max_bytes`.
    pub fn shrink_to_bytes(&mut self, max_bytes: usize, random: &mut SmallRng) {
        loop {
            let part_bytes = self.count_part_bytes();
            if part_bytes.iter().sum::<usize>() <= max_bytes {
                return;
            }
            match (0..part_bytes.len()).max_by_key(|&index| part_bytes[index]) {
                Some(0) if self.backlog.release_memory(random) => {}
                Some(0) => self.backlog = Reservoir::default(),
                Some(1) => {
                    (0..self.probes.len().div_ceil(4)).for_each(|_| self.retire_oldest_probe());
                    self.probes.shrink_to_fit();
                    self.retired_results.shrink_to_fit();
                }
                Some(2) => drop_oldest_quarter(&mut self.retired_results),
                _ => drop_oldest_quarter(&mut self.samples),
            }
        }
    }

    /// Forgets the retired results that describe a graph of another size than `version`.
    pub fn drop_outdated_results(&mut self, version: GraphSummary) {
        self.retired_results
            .retain(|&(old, _)| old.is_similar(version));
    }

    /// Lists the distinct queries in the order of their latest samples, the retired ones first.
    pub fn list_distinct_results(&self) -> impl Iterator<Item = &ProbeResult> {
        let mut probes = Vec::from_iter(&self.probes);
        probes.sort_by_key(|probe| probe.sample_number);
        (self.retired_results.iter().map(|(_, result)| result))
            .chain(probes.into_iter().map(|probe| &probe.result))
    }

    /// Lists the samples with their weights, oldest first. A frequent query occurs several times.
    pub fn list_traffic(&self) -> Vec<(&ProbeResult, u64)> {
        let probes = self.probes.iter();
        let results: HashMap<_, _> =
            (probes.map(|probe| (probe.query_hash, &probe.result))).collect();
        (self.samples.iter())
            .filter_map(|(query_hash, weight)| Some((*results.get(query_hash)?, *weight)))
            .collect()
    }

    /// Lists each measured query with the number of its samples.
    pub fn count_samples(&self) -> impl Iterator<Item = (&QueryProbe, usize)> {
        let mut counts = HashMap::<u64, usize>::new();
        for &(query_hash, _) in &self.samples {
            *counts.entry(query_hash).or_default() += 1;
        }
        (self.probes.iter()).filter_map(move |probe| Some((probe, *counts.get(&probe.query_hash)?)))
    }
}

fn drop_oldest_quarter<Element>(queue: &mut VecDeque<Element>) {
    queue.drain(..queue.len().div_ceil(4));
    queue.shrink_to_fit();
}

/// Shrinks the largest of `windows` to one size, so that all together have at most `max_bytes`.
pub(crate) fn limit_windows<'a>(
    windows: impl Iterator<Item = &'a mut QueryWindow>,
    mut max_bytes: usize,
    random: &mut SmallRng,
) {
    let mut windows = Vec::from_iter(windows.map(|window| (window.get_memory_bytes(), window)));
    windows.sort_unstable_by_key(|(byte_count, _)| *byte_count);
    let remaining_counts = (1..=windows.len()).rev();
    for ((byte_count, window), remaining_count) in windows.into_iter().zip(remaining_counts) {
        let share_bytes = max_bytes / remaining_count;
        if byte_count > share_bytes {
            window.shrink_to_bytes(share_bytes, random);
        }
        max_bytes -= byte_count.min(share_bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::measurement::Measurement;
    use rand::SeedableRng;

    /// Measures all due queries, and returns the number of measurements.
    fn measure_queries(window: &mut QueryWindow, digest: u64) -> usize {
        let (counts, mut measurement_count) = (Default::default(), 0);
        while window.measure_due_query(GraphSummary { digest, counts }, |query| {
            measurement_count += 1;
            Some(ProbeResult {
                needs_scan: false,
                scans_at_least_effort: false,
                fine_miss_rates: None,
                measurements: [Measurement::without_misses(10, query.len() as f32); 2],
                missed_nodes: Vec::new(),
                vector_hash: 0,
                sketch: Default::default(),
            })
        }) {}
        measurement_count
    }

    #[test]
    fn count_each_sample_of_a_frequent_query_and_measure_it_once() {
        let (mut window, mut random) = (QueryWindow::default(), SmallRng::seed_from_u64(0));
        let mut measurement_count = 0;
        for number in 0..3000_u32 {
            window.add_sample(vec![0], 3, &mut random);
            window.add_sample(number.to_le_bytes().to_vec(), 1, &mut random);
            measurement_count += measure_queries(&mut window, 0);
        }
        assert_eq!(measurement_count, 3001);
        assert_eq!(measure_queries(&mut window, 1), WINDOW_LENGTH);
        let mut weights = [0, 0];
        for (result, weight) in window.list_traffic() {
            weights[usize::from(result.measurements[0].distance == 1.0)] += weight;
        }
        assert_eq!(weights, [512, 3 * 512]);
    }

    #[test]
    fn share_one_bound_among_windows_and_keep_small_ones_whole() {
        const MAX_BYTES: usize = 4 << 20;
        let mut random = SmallRng::seed_from_u64(0);
        let mut windows: [QueryWindow; 8] = Default::default();
        for number in 0..400_u32 {
            for (index, window) in windows.iter_mut().enumerate() {
                let query = number.to_le_bytes().repeat(1 + 500 * index);
                window.add_sample(query, 1, &mut random);
                // The others only accumulate a backlog.
                if index % 2 == 0 {
                    measure_queries(window, 0);
                }
            }
            limit_windows(windows.iter_mut(), MAX_BYTES, &mut random);
            assert!(
                windows
                    .iter()
                    .map(QueryWindow::get_memory_bytes)
                    .sum::<usize>()
                    <= MAX_BYTES
            );
        }
        assert_eq!(windows[0].count_distinct_queries(), 400);
        assert!((10..50).contains(&windows[6].count_distinct_queries()));
        assert!(windows[6].list_distinct_results().count() > 300);
        assert!((10..50).contains(&measure_queries(&mut windows[7], 0)));
    }

    #[test]
    fn keep_the_weight_of_samples_that_arrive_too_fast() {
        let (mut window, mut random) = (QueryWindow::default(), SmallRng::seed_from_u64(0));
        for number in 0..5000_u32 {
            window.add_sample(number.to_le_bytes().to_vec(), 2, &mut random);
        }
        assert_eq!(measure_queries(&mut window, 0), WINDOW_LENGTH);
        let traffic = window.list_traffic();
        assert_eq!(
            traffic.iter().map(|(_, weight)| weight).sum::<u64>(),
            10_000
        );
    }
}
