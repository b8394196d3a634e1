//! A short random projection of a query, which keeps the distances between queries within about 20%.
//!
//! Invariant: every sum has a fixed order, so all nodes compute the same bits.

use serde::{Deserialize, Serialize};
use vecgraft_distance::decode_vector;
use vecgraft_model::{MAX_DIMENSION, Metric, VectorOptions};

const LANE_COUNT: usize = 16;
const ROW_COUNT: usize = 4;

/// A pseudorandom sign for each element of a vector. Stored sketches depend on them.
static ELEMENT_SIGNS: [f32; MAX_DIMENSION as usize] = {
    let (mut signs, mut state, mut index) = ([1.0; MAX_DIMENSION as usize], 1_u64, 0);
    while index < signs.len() {
        state = state.wrapping_mul(0xd134_2543_de82_ef95).wrapping_add(1);
        signs[index] = if state >> 63 == 0 { 1.0 } else { -1.0 };
        index += 1;
    }
    signs
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct QuerySketch([[f32; LANE_COUNT]; ROW_COUNT]);

impl QuerySketch {
    pub fn from_vector(options: &VectorOptions, vector: &[u8]) -> Self {
        let mut values = Vec::new();
        decode_vector(options.format, vector, &mut values);
        Self::from_values(options.metric, &values)
    }

    pub fn from_values(metric: Metric, values: &[f32]) -> Self {
        let mut sketch = Self::default();
        let sums = sketch.0.as_flattened_mut();
        for (values, signs) in (values.chunks(sums.len())).zip(ELEMENT_SIGNS.chunks(sums.len())) {
            for ((sum, value), sign) in sums.iter_mut().zip(values).zip(signs) {
                *sum += value * sign;
            }
        }
        let norm = sketch.compute_squared_distance(&Self::default()).sqrt();
        if !norm.is_normal() {
            return Self::default();
        }
        // Under the other metrics, the norm of a query does not affect its neighbors.
        if metric != Metric::L2 {
            (sketch.0.as_flattened_mut().iter_mut()).for_each(|sum| *sum /= norm);
        }
        sketch
    }

    pub fn compute_squared_distance(&self, other: &Self) -> f32 {
        let mut sums = [0.0; LANE_COUNT];
        for (left, right) in self.0.iter().zip(&other.0) {
            for lane in 0..LANE_COUNT {
                let difference = left[lane] - right[lane];
                sums[lane] += difference * difference;
            }
        }
        sums.iter().sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    #[test]
    fn keep_distances_between_vectors_with_positive_elements() {
        let mut random = SmallRng::seed_from_u64(0);
        for dimension in [2, 100, 768, 4096] {
            let left = Vec::from_iter((0..dimension).map(|_| random.random::<f32>()));
            let right = Vec::from_iter(left.iter().map(|value| value + 1.0));
            let [left, right] = [left, right].map(|row| QuerySketch::from_values(Metric::L2, &row));
            let ratio = left.compute_squared_distance(&right) / dimension as f32;
            assert!((0.6..1.5).contains(&ratio), "{ratio} at {dimension}");
        }
    }

    #[test]
    fn stay_finite_for_zero_and_huge_vectors() {
        for value in [0.0, f32::MAX] {
            let sketch = QuerySketch::from_values(Metric::Cosine, &[value; 768]);
            assert_eq!(sketch, QuerySketch::default());
        }
    }
}
