//! Distances between full-precision vectors.

use crate::element::{
    decode_bfloat16, decode_float16, decode_float32, is_safe_squared_norm, normalize_vector,
};
use crate::lanes::LANE_COUNT;
use crate::measure::invert_squared_norm;
use crate::{Measure, decode_vector, run_vectorized};
use vecgraft_model::{ElementType, VectorFormat};

/// A decoded query. It is reusable without allocation.
pub struct SharedQuery {
    measure: Measure,
    format: VectorFormat,
    values: Vec<f32>,
    /// The squared norm of `values`, if the measure needs it.
    squared_norm: f32,
}

impl Default for SharedQuery {
    fn default() -> Self {
        Self {
            measure: Measure::L2,
            format: VectorFormat {
                element_type: ElementType::Float32,
                dimension: 0,
            },
            values: Vec::new(),
            squared_norm: 0.0,
        }
    }
}

impl SharedQuery {
    /// Replaces the query. Panics unless `vector` has the byte count of `format`.
    pub fn set_vector(&mut self, measure: impl Into<Measure>, format: VectorFormat, vector: &[u8]) {
        self.measure = measure.into();
        self.format = format;
        decode_vector(format, vector, &mut self.values);
        if matches!(self.measure, Measure::Cosine | Measure::InvertedL2) {
            self.squared_norm = run_vectorized(
                #[inline(always)]
                || crate::lanes::compute_dot(&self.values, &self.values),
            );
        }
    }

    /// Returns the distance to `vector`, which has the query's format and any alignment. It is
    /// never NaN. Under `Measure::Cosine` a zero vector is at distance 1 from every vector.
    #[inline]
    pub fn compute_distance(&self, vector: SharedBytes) -> f32 {
        assert_eq!(
            vector.get_byte_count(),
            self.format.get_byte_count(),
            "vector.len() must match the query"
        );
        // A short vector fills no SIMD block, and choosing a kernel would cost more than its sum.
        let is_short_l2 = self.values.len() < LANE_COUNT
            && (self.measure, self.format.element_type) == (Measure::L2, ElementType::Float32);
        let distance = if is_short_l2 {
            let differences = self
                .values
                .iter()
                .zip(vector.split_chunks(4).0)
                .map(|(value, mut rest)| value - decode_float32(rest.take_array()));
            differences.fold(0.0, |sum, difference| sum + difference * difference)
        } else {
            self.measure_with_kernel(vector)
        };
        if distance.is_finite() {
            distance
        } else {
            self.measure_extreme_vector(&vector.to_vec())
        }
    }

    fn measure_with_kernel(&self, vector: SharedBytes) -> f32 {
        run_task(Task(self, vector))
    }
    /// Returns a value that is not finite if `f32` arithmetic overflows or underflows.
    #[inline(always)]
    fn measure_elements<const SIZE: usize>(
        &self,
        kernels: impl Kernels,
        vector: SharedBytes,
        decode: impl Fn([u8; SIZE]) -> f32,
    ) -> f32 {
        let square_element = |_, bytes| decode(bytes) * decode(bytes);
        if matches!(self.measure, Measure::L2 | Measure::InvertedL2) {
            let distance = sum_terms(kernels, &self.values, vector, |value, bytes| {
                let difference = value - decode(bytes);
                difference * difference
            });
            if self.measure == Measure::L2 {
                return distance;
            }
            return distance
                * invert_squared_norm(self.squared_norm)
                * invert_squared_norm(sum_terms(kernels, &self.values, vector, square_element));
        }
        let dot = sum_terms(kernels, &self.values, vector, |value, bytes| {
            value * decode(bytes)
        });
        if self.measure == Measure::InnerProduct {
            return 1.0 - dot;
        }
        let squared_norm = sum_terms(kernels, &self.values, vector, square_element);
        if !is_safe_squared_norm(squared_norm) || !is_safe_squared_norm(self.squared_norm) {
            return f32::NAN;
        }
        // In `f64`, equal vectors give exactly 0.
        let norm_product = (f64::from(squared_norm) * f64::from(self.squared_norm)).sqrt();
        ((1.0 - f64::from(dot) / norm_product) as f32).clamp(0.0, 2.0)
    }

    #[cold]
    fn measure_extreme_vector(&self, vector: &[u8]) -> f32 {
        let (mut query_values, mut values) = (self.values.clone(), Vec::new());
        decode_vector(self.format, vector, &mut values);
        if self.measure == Measure::Cosine {
            normalize_vector(&mut query_values);
            normalize_vector(&mut values);
        }
        let pairs = query_values.iter().zip(&values);
        let dot: f64 = pairs
            .map(|(&left, &right)| f64::from(left) * f64::from(right))
            .sum();
        match self.measure {
            Measure::InnerProduct if !dot.is_nan() => (1.0 - dot) as f32,
            Measure::Cosine if !dot.is_nan() => (1.0 - dot).clamp(0.0, 2.0) as f32,
            _ => f32::INFINITY,
        }
    }
}

use crate::kernels::*;
use vecgraft_memory::SharedBytes;
struct Task<'a>(&'a SharedQuery, SharedBytes<'a>);
impl KernelTask for Task<'_> {
    type Output = f32;
    #[inline(always)]
    fn run(self, kernels: impl Kernels) -> f32 {
        let Self(query, vector) = self;
        match query.format.element_type {
            ElementType::Float32 => query.measure_elements(kernels, vector, decode_float32),
            ElementType::Float16 => query.measure_elements(kernels, vector, decode_float16),
            ElementType::BFloat16 => query.measure_elements(kernels, vector, decode_bfloat16),
        }
    }
}
#[inline(always)]
fn sum_terms<const SIZE: usize>(
    kernels: impl Kernels,
    left: &[f32],
    right: SharedBytes,
    compute_term: impl Fn(f32, [u8; SIZE]) -> f32,
) -> f32 {
    let (left_blocks, left_tail) = left.as_chunks::<LANE_COUNT>();
    let (blocks, tail) = right.split_chunks(LANE_COUNT * SIZE);
    let mut sum = 0.0;
    if !left_blocks.is_empty() {
        let mut lanes = [0.0; LANE_COUNT];
        for (left_block, mut right) in left_blocks.iter().zip(blocks) {
            let mut lines = [[0; 64]; 2];
            for line in &mut lines[..SIZE / 2] {
                *line = kernels.take_line(&mut right);
            }
            let right_block = lines.as_flattened().as_chunks::<SIZE>().0;
            for lane in 0..LANE_COUNT {
                lanes[lane] += compute_term(left_block[lane], right_block[lane]);
            }
        }
        let lanes = std::hint::black_box(lanes);
        let mut quarter = [0.0; 8];
        for lane in 0..8 {
            quarter[lane] = (lanes[lane] + lanes[lane + 16]) + (lanes[lane + 8] + lanes[lane + 24]);
        }
        let quarter = std::hint::black_box(quarter);
        sum = ((quarter[0] + quarter[4]) + (quarter[2] + quarter[6]))
            + ((quarter[1] + quarter[5]) + (quarter[3] + quarter[7]));
    }
    for (&left_value, mut right) in left_tail.iter().zip(tail.split_chunks(SIZE).0) {
        sum += compute_term(left_value, right.take_array());
    }
    sum
}
