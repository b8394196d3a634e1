//! A weighted random sample of queries. A vector here includes the filter that follows it.
//!
//! Invariant: the weights add up to the number of queries, and the expected weight of a vector is the
//! number of queries that had it. Two samples are merged by keeping either one in proportion to its
//! weight, so neither the order nor the origin of the queries biases the result.

use rand::RngExt;
use rand::rngs::SmallRng;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

#[derive(Eq, Ord, PartialEq, PartialOrd)]
struct Sample {
    weight: u64,
    sequence_number: u64,
    vector: Vec<u8>,
}

#[derive(Default)]
pub struct Reservoir {
    /// The lightest is on top. Merging the lightest ones keeps the weights nearly equal.
    samples: BinaryHeap<Reverse<Sample>>,
    sequence_number: u64,
}

impl Reservoir {
    pub fn is_empty(&self) -> bool {
        self.samples.is_empty()
    }

    pub fn get_memory_bytes(&self) -> usize {
        let vector_bytes = self.samples.iter().map(|own| own.0.vector.capacity());
        self.samples.capacity() * size_of::<Sample>() + vector_bytes.sum::<usize>()
    }

    /// Merges the samples until a quarter fewer are left. Returns false if there is only one.
    pub fn release_memory(&mut self, random: &mut SmallRng) -> bool {
        let length = self.samples.len();
        self.shrink_to_length(length * 3 / 4, random);
        self.samples.shrink_to_fit();
        length > 1
    }

    /// Adds a sample that stands for `weight` queries.
    pub fn add_sample(&mut self, vector: Vec<u8>, weight: u64) {
        self.sequence_number += 1;
        self.samples.push(Reverse(Sample {
            weight: weight.max(1),
            sequence_number: self.sequence_number,
            vector,
        }));
    }

    /// Adds one query. From `max_length` samples on, it neither grows nor allocates.
    pub fn add_query(&mut self, vector: &[u8], max_length: usize, random: &mut SmallRng) {
        match self.samples.len() < max_length.max(1) {
            true => self.add_sample(vector.to_vec(), 1),
            false => self.merge_into_lightest(vector, 1, random),
        }
    }

    /// Merges samples until at most `max_length` are left, but at least one.
    pub fn shrink_to_length(&mut self, max_length: usize, random: &mut SmallRng) {
        while self.samples.len() > max_length.max(1)
            && let Some(Reverse(lightest)) = self.samples.pop()
        {
            self.merge_into_lightest(&lightest.vector, lightest.weight, random);
        }
    }

    fn merge_into_lightest(&mut self, vector: &[u8], weight: u64, random: &mut SmallRng) {
        if let Some(mut top) = self.samples.peek_mut() {
            let Reverse(lightest) = &mut *top;
            lightest.weight = lightest.weight.saturating_add(weight);
            if random.random_range(0..lightest.weight) < weight {
                vector.clone_into(&mut lightest.vector);
            }
        }
    }

    /// Removes the newest of the heaviest samples, and returns it with its weight.
    pub fn take_heaviest_sample(&mut self) -> Option<(Vec<u8>, u64)> {
        let mut samples = std::mem::take(&mut self.samples).into_vec();
        let index = (0..samples.len()).min_by_key(|&index| &samples[index])?;
        let Reverse(sample) = samples.swap_remove(index);
        samples.shrink_to(4 * samples.len());
        self.samples = samples.into();
        Some((sample.vector, sample.weight))
    }

    /// Returns the samples with their weights. Those that were never merged keep their order.
    pub fn into_samples(self) -> impl Iterator<Item = (Vec<u8>, u64)> {
        let samples = self.samples.into_sorted_vec().into_iter().rev();
        samples.map(|Reverse(sample)| (sample.vector, sample.weight))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::SeedableRng;

    /// Returns the share of the weight that the vector `[1]` has in many reservoirs.
    fn measure_share(fill_reservoir: impl Fn(&mut Reservoir, &mut SmallRng)) -> f64 {
        let (mut random, mut weights) = (SmallRng::seed_from_u64(0), [0, 0]);
        for _ in 0..4000 {
            let mut reservoir = Reservoir::default();
            fill_reservoir(&mut reservoir, &mut random);
            reservoir.shrink_to_length(3, &mut random);
            assert_eq!(reservoir.samples.len(), 3);
            for (vector, weight) in reservoir.into_samples() {
                weights[usize::from(vector[0])] += weight;
            }
        }
        assert_eq!(weights[0] + weights[1], 4000 * 100);
        weights[1] as f64 / (4000.0 * 100.0)
    }

    #[test]
    fn sample_each_offset_of_a_pipeline_equally() {
        for offset in [0, 4, 9] {
            let share = measure_share(|reservoir, random| {
                for index in 0..100 {
                    reservoir.add_query(&[u8::from(index % 10 == offset)], 10, random);
                }
            });
            assert!((share - 0.1).abs() < 0.01, "offset {offset}: {share}");
        }
    }

    #[test]
    fn merge_samples_in_proportion_to_their_weights() {
        let share = measure_share(|reservoir, _| {
            for (value, weight) in [(1, 20), (0, 1), (0, 49), (1, 10), (0, 20)] {
                reservoir.add_sample(vec![value], weight);
            }
        });
        assert!((share - 0.3).abs() < 0.01, "{share}");
    }
}
