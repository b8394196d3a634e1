//! Distances from a query to the vectors that codes and fine codes describe.

use super::levels::{get_rounding_deviation, multiply_levels};
use super::{FineFactors, FineQuantizer, decode_plane};
use crate::code::layout::{HEAD, TAIL};
use crate::kernels::{KernelTask, Kernels, PLANE_LENGTH, run_task};
use crate::lanes::{LANE_COUNT, compute_dot, round_to_integer, sum_terms};
use crate::run_vectorized;
use std::sync::Arc;
use vecgraft_model::Metric;

/// The query is multiplied by the matrix as two 8-bit digits in this base, which is exact to 2^-16.
const DIGIT_BASE: f32 = 254.0;
const MAX_DIGIT: f32 = 127.0;

pub struct FineQuery {
    fine_quantizer: Arc<FineQuantizer>,
    metric: Metric,
    /// For each plane of a code.
    code_weights: Vec<[f32; PLANE_LENGTH]>,
    fine_weights: Vec<f32>,
    /// The value of a weight of 1.
    unit: f64,
    /// The part of a distance that depends only on the query.
    offset: f64,
    /// The query's norm. It is from the origin under an inner product.
    norm: f32,
}

/// A distance from fine codes, in the units of [`ExactQuery`](crate::ExactQuery).
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct FineDistance {
    /// It is never NaN.
    pub distance: f32,
    /// The standard deviation of its error.
    pub deviation: f32,
}

impl FineQuantizer {
    /// `metric` must be the cosine exactly if the quantizer's is.
    pub fn prepare_query(self: &Arc<Self>, vector: &[u8], metric: Metric) -> FineQuery {
        run_task(QueryTask(self, vector, metric))
    }
}

struct QueryTask<'a>(&'a Arc<FineQuantizer>, &'a [u8], Metric);

impl KernelTask for QueryTask<'_> {
    type Output = FineQuery;

    #[inline(always)]
    fn run(self, kernels: impl Kernels) -> FineQuery {
        let Self(fine_quantizer, vector, metric) = self;
        let (_, center, blocks) = fine_quantizer.quantizer.get_projection();
        let mut values = Vec::new();
        let unit = fine_quantizer.load_values(vector, metric != Metric::InnerProduct, &mut values);
        let squared_norm = compute_dot(&values, &values);
        let offset = match metric {
            Metric::InnerProduct => -unit * f64::from(compute_dot(&values, center)),
            _ => unit * unit * f64::from(squared_norm),
        };
        let quad_count = center.len().div_ceil(4);
        let mut digits = vec![[0; 4]; 2 * quad_count];
        let (high_digits, low_digits) = digits.split_at_mut(quad_count);
        let pairs = (high_digits.as_flattened_mut().iter_mut()).zip(low_digits.as_flattened_mut());
        for ((high, low), value) in pairs.zip(&values) {
            let digit = round_to_integer(value * MAX_DIGIT);
            *high = digit as i8;
            *low = round_to_integer((value * MAX_DIGIT - digit as f32) * DIGIT_BASE) as i8;
        }
        let mut code_weights = vec![[0.0; PLANE_LENGTH]; blocks.len() / quad_count];
        for (weights, plane_blocks) in code_weights.iter_mut().zip(blocks.chunks(quad_count)) {
            let mut sums = [[0; PLANE_LENGTH]; 2];
            kernels.project_plane(plane_blocks, [high_digits, low_digits], sums.each_mut());
            for (index, weight) in weights.iter_mut().enumerate() {
                *weight = (sums[0][index] as f32 + sums[1][index] as f32 / DIGIT_BASE) / MAX_DIGIT;
            }
        }
        (fine_quantizer.rotation).rotate_values(&mut values, &mut Vec::new());
        FineQuery {
            fine_quantizer: fine_quantizer.clone(),
            metric,
            code_weights,
            fine_weights: values,
            unit,
            offset,
            norm: (unit * f64::from(squared_norm.sqrt())) as f32,
        }
    }
}

impl FineQuery {
    /// Returns the distance to the vector that has `code` and `fine_code`.
    pub fn compute_distance(&self, code: &[u8], fine_code: &[u8]) -> FineDistance {
        let compression = self.fine_quantizer.compression;
        let (levels, factors) = fine_code.split_at(fine_code.len() - size_of::<FineFactors>());
        let factors: FineFactors = bytemuck::pod_read_unaligned(factors);
        let (code_dots, fine_dot) = run_vectorized(
            #[inline(always)]
            || {
                let fine_dot = multiply_levels(compression, &self.fine_weights, levels);
                (self.multiply_code(code), fine_dot)
            },
        );
        let multiply = |left: f32, right: f32| f64::from(left) * f64::from(right);
        let dot = self.unit
            * (multiply(factors.code_steps[HEAD], code_dots[HEAD])
                + multiply(factors.code_steps[TAIL], code_dots[TAIL])
                + multiply(factors.fine_step, fine_dot));
        let squared_distance = self.offset - 2.0 * dot + multiply(factors.norm, factors.norm.abs());
        let distance = match self.metric {
            Metric::InnerProduct => self.offset - dot,
            Metric::L2 => squared_distance.clamp(0.0, f64::INFINITY),
            Metric::Cosine => (squared_distance / 2.0).clamp(0.0, 2.0),
        };
        let distance = match distance.is_nan() {
            true => f32::INFINITY,
            false => distance as f32,
        };
        // The error is the dot product of the rounding errors with a vector of this length.
        let length = match self.metric {
            Metric::InnerProduct => self.norm,
            Metric::L2 => 2.0 * distance.sqrt(),
            Metric::Cosine => (2.0 * distance).sqrt(),
        };
        FineDistance {
            distance,
            deviation: length * factors.fine_step.abs() * get_rounding_deviation(compression),
        }
    }

    /// Returns the dot products of the weights with the parts of `code`.
    #[inline(always)]
    fn multiply_code(&self, code: &[u8]) -> [f32; 2] {
        let quantizer = &self.fine_quantizer.quantizer;
        let mut sums = [[0.0; PLANE_LENGTH]; 2];
        for (plane_index, weights) in self.code_weights.iter().enumerate() {
            let levels = decode_plane(quantizer, code, plane_index);
            let sums = &mut sums[quantizer.get_shape().layout.get_plane(plane_index).part];
            for index in 0..PLANE_LENGTH {
                sums[index] += weights[index] * f32::from(levels[index]);
            }
        }
        let add_halves = |sums: &[f32]| {
            let (low_sums, high_sums) = sums.split_at(LANE_COUNT);
            sum_terms(low_sums, high_sums, |low, high| low + high)
        };
        [add_halves(&sums[HEAD]), add_halves(&sums[TAIL])]
    }
}
