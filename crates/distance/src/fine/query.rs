//! Distances from a query to the vectors that codes and fine codes describe.

use super::levels::{decode_uniform_nibble, multiply_levels, multiply_nibbles};
use super::{FineFactors, FineQuantizer, load_values};
use crate::kernels::{KernelTask, Kernels, LINE_COMPONENT_COUNT, run_task};
use crate::lanes::{compute_dot, round_to_integer};
use crate::{Quantizer, run_vectorized};
use vecgraft_model::{Compression, Metric};

/// The query is multiplied by the matrix as two 8-bit digits in this base, which is exact to 2^-16.
const DIGIT_BASE: f32 = 254.0;
const MAX_DIGIT: f32 = 127.0;

pub struct FineQuery {
    compression: Compression,
    metric: Metric,
    /// The weights of the low halves of a code's bytes, and then those of the high halves.
    code_weights: Vec<f32>,
    fine_weights: Vec<f32>,
    /// The value of a weight of 1.
    unit: f64,
    /// The part of a distance that depends only on the query.
    offset: f64,
}

impl FineQuantizer {
    /// `quantizer` is the one that `self` was created from.
    pub fn prepare_query(&self, quantizer: &Quantizer, vector: &[u8]) -> FineQuery {
        run_task(QueryTask(self, quantizer, vector))
    }
}

struct QueryTask<'a>(&'a FineQuantizer, &'a Quantizer, &'a [u8]);

impl KernelTask for QueryTask<'_> {
    type Output = FineQuery;

    #[inline(always)]
    fn run(self, kernels: impl Kernels) -> FineQuery {
        let Self(fine_quantizer, quantizer, vector) = self;
        let (metric, center, blocks) = quantizer.get_projection();
        let mut values = Vec::new();
        let unit = load_values(
            quantizer,
            vector,
            metric != Metric::InnerProduct,
            &mut values,
        );
        let offset = match metric {
            Metric::InnerProduct => 1.0 - unit * f64::from(compute_dot(&values, center)),
            _ => unit * unit * f64::from(compute_dot(&values, &values)),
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
        let mut code_weights = vec![0.0; blocks.len() / quad_count * LINE_COMPONENT_COUNT];
        let half_length = code_weights.len() / 2;
        for (line_index, line_blocks) in blocks.chunks(quad_count).enumerate() {
            let mut sums = [[0; LINE_COMPONENT_COUNT]; 2];
            kernels.project_line(line_blocks, [high_digits, low_digits], sums.each_mut());
            const HALF_COUNT: usize = LINE_COMPONENT_COUNT / 2;
            for half in 0..2 {
                let weights = &mut code_weights[half * half_length + line_index * HALF_COUNT..];
                for (weight, index) in weights[..HALF_COUNT].iter_mut().zip(half * HALF_COUNT..) {
                    let sum = sums[0][index] as f32 + sums[1][index] as f32 / DIGIT_BASE;
                    *weight = sum / MAX_DIGIT;
                }
            }
        }
        (fine_quantizer.rotation).rotate_values(&mut values, &mut Vec::new());
        FineQuery {
            compression: fine_quantizer.compression,
            metric,
            code_weights,
            fine_weights: values,
            unit,
            offset,
        }
    }
}

impl FineQuery {
    /// Returns the distance to the vector that has `code` and `fine_code`. It is never NaN.
    pub fn compute_distance(&self, code: &[u8], fine_code: &[u8]) -> f32 {
        let (levels, factors) = fine_code.split_at(fine_code.len() - size_of::<FineFactors>());
        let factors: FineFactors = bytemuck::pod_read_unaligned(factors);
        let (code_dot, fine_dot) = run_vectorized(
            #[inline(always)]
            || {
                (
                    multiply_nibbles(&self.code_weights, code, decode_uniform_nibble),
                    multiply_levels(self.compression, &self.fine_weights, levels),
                )
            },
        );
        let dot = self.unit
            * (f64::from(factors.code_step) * f64::from(code_dot)
                + f64::from(factors.fine_step) * f64::from(fine_dot));
        let norm = f64::from(factors.norm);
        let squared_distance = self.offset - 2.0 * dot + norm * norm.abs();
        let distance = match self.metric {
            Metric::InnerProduct => self.offset - dot,
            Metric::L2 => squared_distance.clamp(0.0, f64::INFINITY),
            Metric::Cosine => (squared_distance / 2.0).clamp(0.0, 2.0),
        };
        match distance.is_nan() {
            true => f32::INFINITY,
            false => distance as f32,
        }
    }
}
