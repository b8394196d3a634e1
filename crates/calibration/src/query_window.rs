//! The sampled queries of one table: those that wait for a measurement, and the latest measured ones.
//!
//! A vector here includes the filter that follows it.

use crate::calibrator::GraphVersion;
use crate::probe::Measurement;
use crate::selection::WeightedMeasurement;
use rand::rngs::SmallRng;
use std::collections::{HashMap, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};
use vecgraft_state::query_sampler::{PEAK_SAMPLE_COUNT, Reservoir, push_bounded};

/// The samples that are kept, and the distinct queries. The mean recall of 1,024 has a standard error
/// of about 0.003.
const WINDOW_LENGTH: usize = 1024;

struct QueryProbe {
    vector: Vec<u8>,
    vector_hash: u64,
    /// Of the latest sample with this vector.
    sample_number: u64,
    version: GraphVersion,
    measurement: Measurement,
}

#[derive(Default)]
pub(crate) struct QueryWindow {
    /// Samples that arrive faster than they are measured are merged, which keeps their weight.
    backlog: Reservoir,
    /// The vector hash and the weight of each of the latest samples, oldest first.
    samples: VecDeque<(u64, u64)>,
    sample_count: u64,
    /// One for each of the latest distinct vectors, with the oldest measurement first.
    probes: VecDeque<QueryProbe>,
}

impl QueryWindow {
    pub fn add_sample(&mut self, vector: Vec<u8>, weight: u64, random: &mut SmallRng) {
        self.backlog.add_sample(vector, weight);
        // A longer backlog would delay the measurement of new queries.
        let max_length = (WINDOW_LENGTH - self.samples.len()).max(PEAK_SAMPLE_COUNT);
        self.backlog.shrink_to_length(max_length, random);
    }

    pub fn has_backlog(&self) -> bool {
        !self.backlog.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.samples.len() == WINDOW_LENGTH
    }

    pub fn count_distinct_queries(&self) -> usize {
        self.probes.len()
    }

    pub fn get_oldest_version(&self) -> Option<GraphVersion> {
        self.probes.front().map(|probe| probe.version)
    }

    /// Measures a sample of the backlog, or else the oldest query if it is outdated. Returns `false`
    /// if there is neither.
    pub fn measure_due_query(
        &mut self,
        version: GraphVersion,
        measure_vector: impl FnOnce(&[u8]) -> Option<Measurement>,
    ) -> bool {
        let (vector, vector_hash, sample_number) = match self.backlog.take_heaviest_sample() {
            Some((vector, weight)) => {
                let vector_hash = compute_vector_hash(&vector);
                push_bounded(&mut self.samples, (vector_hash, weight), WINDOW_LENGTH);
                self.sample_count += 1;
                let is_current = |probe: &QueryProbe| {
                    (probe.vector_hash, probe.version) == (vector_hash, version)
                };
                if let Some(probe) = self.probes.iter_mut().find(|probe| is_current(probe)) {
                    probe.sample_number = self.sample_count;
                    return true;
                }
                self.probes.retain(|probe| probe.vector_hash != vector_hash);
                (vector, vector_hash, self.sample_count)
            }
            None => match self.probes.pop_front_if(|probe| probe.version != version) {
                Some(probe) => (probe.vector, probe.vector_hash, probe.sample_number),
                None => return false,
            },
        };
        if let Some(measurement) = measure_vector(&vector) {
            self.probes.push_back(QueryProbe {
                vector,
                vector_hash,
                sample_number,
                version,
                measurement,
            });
        }
        if self.probes.len() > WINDOW_LENGTH
            && let Some(index) =
                (0..self.probes.len()).min_by_key(|&index| self.probes[index].sample_number)
        {
            self.probes.remove(index);
        }
        true
    }

    /// Lists the distinct queries in the order of their latest samples.
    pub fn list_distinct_measurements(&self) -> Vec<Measurement> {
        let mut probes = Vec::from_iter(&self.probes);
        probes.sort_by_key(|probe| probe.sample_number);
        probes.iter().map(|probe| probe.measurement).collect()
    }

    /// Lists the samples, oldest first. A frequent query occurs several times.
    pub fn list_traffic_measurements(&self) -> Vec<WeightedMeasurement> {
        let probes = self.probes.iter();
        let measurements: HashMap<_, _> =
            (probes.map(|probe| (probe.vector_hash, probe.measurement))).collect();
        (self.samples.iter())
            .filter_map(|(vector_hash, weight)| Some((*measurements.get(vector_hash)?, *weight)))
            .collect()
    }
}

fn compute_vector_hash(vector: &[u8]) -> u64 {
    let mut hasher = DefaultHasher::new();
    vector.hash(&mut hasher);
    hasher.finish()
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::SeedableRng;

    /// Measures all due queries, and returns the number of measurements.
    fn measure_queries(window: &mut QueryWindow, digest: u64) -> usize {
        let (counts, mut measurement_count) = (Default::default(), 0);
        while window.measure_due_query(GraphVersion { digest, counts }, |vector| {
            measurement_count += 1;
            Some(Measurement {
                distance: vector.len() as f32,
                ..Measurement::default()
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
        for (measurement, weight) in window.list_traffic_measurements() {
            weights[usize::from(measurement.distance == 1.0)] += weight;
        }
        assert_eq!(weights, [512, 3 * 512]);
    }

    #[test]
    fn keep_the_weight_of_samples_that_arrive_too_fast() {
        let (mut window, mut random) = (QueryWindow::default(), SmallRng::seed_from_u64(0));
        for number in 0..5000_u32 {
            window.add_sample(number.to_le_bytes().to_vec(), 2, &mut random);
        }
        assert_eq!(measure_queries(&mut window, 0), WINDOW_LENGTH);
        let traffic = window.list_traffic_measurements();
        assert_eq!(
            traffic.iter().map(|(_, weight)| weight).sum::<u64>(),
            10_000
        );
    }
}
