//! The layout of a code, and distance estimates from codes.
//!
//! A code is one or more cache lines of 4-bit components. Component value `u` stands for
//! `(u − 7.5) × step`. The last four bytes of the first line hold two `bfloat16` values instead of
//! components: `step`, and the squared norm of the projected vector.
//!
//! Estimates are of distances between projections. They omit the part of a vector outside the
//! quantizer's basis, so drift can make a node seem nearer but cannot hide it.
#![allow(unsafe_code)]

mod blocks;

pub use blocks::CodeBlocks;

use crate::kernels::{
    GROUP_SIZE, KernelTask, Kernels, LINE_COMPONENT_COUNT, LineDots, LineWeights, run_task,
};
use crate::lanes::{divide_or_zero, round_to_integer};
use crate::measure::invert_squared_norm;
use crate::{Measure, run_vectorized};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use vecgraft_memory::AtomicCell;

const LINE_BYTES: usize = 64;
/// Offset of the two factors in the first line.
const FACTOR_OFFSET: usize = 60;
/// The step that minimizes the error of 16 uniform levels on a standard normal variable.
const GAUSSIAN_STEP: f32 = 0.335;
/// The mean squared error of those levels, in squared steps.
const ERROR_PER_COMPONENT: f32 = 0.103;

/// One cache line of a code.
///
/// A line is read while another thread may be storing to it, so each read is a set of relaxed atomic
/// loads of its words. Rust has no atomic SIMD load; the kernels use inline assembly that acts as one.
/// A mix of old and new words gives a wrong estimate, but no address or length is derived from a code.
#[derive(Default)]
#[repr(C, align(64))]
pub struct CodeLine([AtomicU64; 8]);

// SAFETY: A line is an array of atomic integers.
unsafe impl AtomicCell for CodeLine {}

impl CodeLine {
    #[inline(always)]
    fn load_bytes(&self) -> [u8; LINE_BYTES] {
        bytemuck::cast(self.0.each_ref().map(|word| word.load(Relaxed).to_le()))
    }

    #[inline(always)]
    fn store_bytes(&self, bytes: &[u8; LINE_BYTES]) {
        for (word, &bytes) in self.0.iter().zip(bytes.as_chunks().0) {
            word.store(u64::from_le_bytes(bytes), Relaxed);
        }
    }

    #[inline(always)]
    pub(crate) fn load_components(&self) -> [u8; LINE_COMPONENT_COUNT] {
        let mut components = [0; LINE_COMPONENT_COUNT];
        for (index, byte) in self.load_bytes().into_iter().enumerate() {
            components[index] = byte & 0x0f;
            components[LINE_BYTES + index] = byte >> 4;
        }
        components
    }

    #[inline(always)]
    pub(crate) fn load_factors(&self) -> u32 {
        (self.0[FACTOR_OFFSET / 8].load(Relaxed) >> (FACTOR_OFFSET % 8 * 8)) as u32
    }
}

/// Returns whether the factors take the bits of component `index`. Its value and weight are zero.
pub(crate) fn is_reserved_component(index: usize) -> bool {
    index < LINE_COMPONENT_COUNT && index % LINE_BYTES >= FACTOR_OFFSET
}

pub(crate) fn count_components(line_count: usize) -> usize {
    line_count * LINE_COMPONENT_COUNT - 2 * (LINE_BYTES - FACTOR_OFFSET)
}

fn pack_factors(step: f32, squared_norm: f32) -> u32 {
    let round_to_bfloat16 = |value: f32| (value.min(1e38).to_bits().wrapping_add(0x8000)) >> 16;
    round_to_bfloat16(step) | round_to_bfloat16(squared_norm) << 16
}

#[inline(always)]
fn unpack_factors(factors: u32) -> (f32, f32) {
    (
        f32::from_bits(factors << 16),
        f32::from_bits(factors & 0xffff_0000),
    )
}

/// A centered vector in the quantizer's basis. Its sums are of integers, so their order is free.
#[derive(Default)]
pub(crate) struct Projection {
    pub lines: Vec<[i32; LINE_COMPONENT_COUNT]>,
    /// The value of a component of 1.
    unit: f32,
    /// The sum of the squared components.
    square_sum: f32,
    squared_norm: f32,
}

impl Projection {
    /// Completes a projection whose `lines` are set. One whose squared norm overflows becomes zero.
    #[inline(always)]
    pub fn set_unit(&mut self, unit: f32) {
        let components = self.lines.as_flattened();
        self.square_sum = sum_products(components, components) as f32;
        let squared_norm = self.square_sum * unit * unit;
        (self.unit, self.squared_norm) = match squared_norm.is_finite() {
            true => (unit, squared_norm),
            false => (0.0, 0.0),
        };
    }

    /// Returns the factor from components to levels.
    #[inline(always)]
    pub fn compute_inverse_step(&self) -> f32 {
        let deviation = (self.square_sum / count_components(self.lines.len()) as f32).sqrt();
        divide_or_zero(1.0, GAUSSIAN_STEP * deviation)
    }

    /// Panics unless `code` has as many lines as the projection.
    #[inline(always)]
    pub fn write_code(&self, inverse_step: f32, code: &[CodeLine]) {
        assert_eq!(
            code.len(),
            self.lines.len(),
            "code.len() must equal the line count"
        );
        let mut doubled_dot = 0_i64;
        // The first line goes last, because its step depends on all lines.
        for (line_index, (line, components)) in code.iter().zip(&self.lines).enumerate().rev() {
            let mut doubled_levels = [0; LINE_COMPONENT_COUNT];
            for (level, &component) in doubled_levels.iter_mut().zip(components) {
                *level =
                    2 * round_to_integer(component as f32 * inverse_step + 7.5).clamp(0, 15) - 15;
            }
            doubled_dot = doubled_dot.wrapping_add(sum_products(&doubled_levels, components));
            let mut bytes = [0; LINE_BYTES];
            for (index, byte) in bytes.iter_mut().enumerate() {
                let (low, high) = (doubled_levels[index], doubled_levels[LINE_BYTES + index]);
                *byte = ((low + 16 * high + 17 * 15) >> 1) as u8;
            }
            if line_index == 0 {
                // This step makes the error orthogonal to the vector, so that the error of an
                // estimate shrinks with the distance being estimated.
                let step = self.unit * divide_or_zero(2.0 * self.square_sum, doubled_dot as f32);
                bytes[FACTOR_OFFSET..]
                    .copy_from_slice(&pack_factors(step, self.squared_norm).to_le_bytes());
            }
            line.store_bytes(&bytes);
        }
    }
}

#[inline(always)]
fn sum_products(left: &[i32], right: &[i32]) -> i64 {
    let products =
        (left.iter().zip(right)).map(|(&left, &right)| i64::from(left) * i64::from(right));
    products.fold(0, i64::wrapping_add)
}

/// A query for estimating distances to codes, in the units of its measure. It is reusable without
/// allocation.
///
/// An estimate is `offset + norm_weight × squared_norm + dot_weight × step × (dot − dot_origin)`,
/// where `dot` is the integer dot product of `weights` with the code's components.
#[derive(Default)]
pub struct CodeQuery {
    measure: Measure,
    weights: Vec<LineWeights>,
    offset: f32,
    norm_weight: f32,
    dot_weight: f32,
    dot_origin: f32,
    /// Of the projected query.
    squared_norm: f32,
}

/// Returns the factor by which a query of `squared_norm` scales squared Euclidean distances.
fn get_distance_scale(measure: Measure, squared_norm: f32) -> f32 {
    match measure {
        Measure::Cosine => 0.5,
        Measure::InvertedL2 => invert_squared_norm(squared_norm),
        _ => 1.0,
    }
}

impl CodeQuery {
    /// Estimates `offset` minus the dot product with `projection`.
    #[inline(always)]
    pub(crate) fn set_dot_product(&mut self, projection: &Projection, offset: f32) {
        let lines = &projection.lines;
        let magnitudes = lines
            .as_flattened()
            .iter()
            .map(|value| value.unsigned_abs());
        let maximum = magnitudes.fold(0, u32::max) as f32;
        let inverse_unit = divide_or_zero(127.0, maximum);
        self.weights
            .resize(lines.len(), LineWeights([0; LINE_COMPONENT_COUNT]));
        for (weights, components) in self.weights.iter_mut().zip(lines) {
            for (weight, &component) in weights.0.iter_mut().zip(components) {
                *weight = round_to_integer(component as f32 * inverse_unit) as i8;
            }
        }
        self.set_weight_unit(projection.unit * maximum / 127.0, offset);
        self.squared_norm = projection.squared_norm;
    }

    /// Estimates the distance to `projection` under any measure but the inner product.
    #[inline(always)]
    pub(crate) fn set_distance(&mut self, projection: &Projection, measure: Measure) {
        self.set_dot_product(projection, 0.0);
        self.convert_to_distance(projection.squared_norm, measure);
    }

    /// Estimates the distance to the vector of `code` under any measure but the inner product.
    #[inline]
    pub fn set_code(&mut self, code: &[CodeLine], measure: Measure) {
        self.weights
            .resize(code.len(), LineWeights([0; LINE_COMPONENT_COUNT]));
        run_vectorized(
            #[inline(always)]
            || {
                const MASKS: [[i8; LINE_BYTES]; 2] = {
                    let mut masks = [[-1; LINE_BYTES]; 2];
                    masks[0]
                        .split_at_mut(FACTOR_OFFSET)
                        .1
                        .copy_from_slice(&[0; 4]);
                    masks
                };
                for (line_index, (weights, line)) in self.weights.iter_mut().zip(code).enumerate() {
                    let (bytes, mask) = (line.load_bytes(), &MASKS[line_index.min(1)]);
                    for index in 0..LINE_BYTES {
                        weights.0[index] = (2 * (bytes[index] & 0x0f) as i8 - 15) & mask[index];
                        weights.0[LINE_BYTES + index] =
                            (2 * (bytes[index] >> 4) as i8 - 15) & mask[index];
                    }
                }
                let (step, squared_norm) = unpack_factors(code[0].load_factors());
                self.set_weight_unit(step / 2.0, 0.0);
                self.convert_to_distance(squared_norm, measure);
            },
        );
    }

    #[inline(always)]
    fn set_weight_unit(&mut self, weight_unit: f32, offset: f32) {
        let mut weight_sum = 0;
        for weights in &self.weights {
            // Unsigned byte sums compile to one instruction on most CPUs.
            let biased = weights
                .0
                .iter()
                .map(|&weight| u32::from(weight as u8 ^ 0x80));
            weight_sum += biased.sum::<u32>() as i32 - 128 * LINE_COMPONENT_COUNT as i32;
        }
        self.dot_origin = 7.5 * weight_sum as f32;
        self.dot_weight = -weight_unit;
        self.norm_weight = 0.0;
        self.measure = Measure::InnerProduct;
        self.offset = offset;
    }

    #[inline(always)]
    fn convert_to_distance(&mut self, squared_norm: f32, measure: Measure) {
        let scale = get_distance_scale(measure, squared_norm);
        self.measure = measure;
        self.offset = scale * squared_norm;
        self.norm_weight = scale;
        self.dot_weight *= 2.0 * scale;
    }

    /// Returns the estimated distance from the vector of `code` below which estimates are mostly
    /// noise, under any measure but the inner product.
    pub fn compute_noise_floor(code: &[CodeLine], measure: Measure) -> f32 {
        /// At this multiple of the quantization error, estimates are wrong by about 10%.
        const ERROR_MULTIPLE: f32 = 6.0;
        let (step, squared_norm) = unpack_factors(code[0].load_factors());
        let error = ERROR_PER_COMPONENT * step * step * count_components(code.len()) as f32;
        let scale = get_distance_scale(measure, squared_norm);
        ERROR_MULTIPLE
            * error
            * if measure == Measure::InvertedL2 {
                scale * scale
            } else {
                scale
            }
    }

    /// Returns the largest estimate that a vector as near as that of `code` is likely to have.
    /// `estimate` is the expected one, and the bound lies `margin` standard deviations above it. The
    /// deviation is `observed_deviation` or that of the quantization, whichever is larger.
    pub fn compute_estimate_bound(
        &self,
        code: &[CodeLine],
        estimate: f32,
        observed_deviation: f32,
        margin: f32,
    ) -> f32 {
        let squared_gradient = if self.measure == Measure::InnerProduct {
            self.squared_norm
        } else {
            4.0 * self.norm_weight * estimate.max(0.0)
        };
        let deviation = unpack_factors(code[0].load_factors()).0
            * (ERROR_PER_COMPONENT * squared_gradient).sqrt();
        let bound = estimate + margin * deviation.max(observed_deviation);
        if self.measure == Measure::InnerProduct || bound.is_nan() {
            bound
        } else {
            bound.max(Self::compute_noise_floor(code, self.measure))
        }
    }

    /// Returns the least distance that a vector with the norm of `code` can have.
    pub fn compute_least_distance(&self, code: &[CodeLine]) -> f32 {
        if self.measure != Measure::InnerProduct {
            return 0.0;
        }
        self.offset - (self.squared_norm * unpack_factors(code[0].load_factors()).1).sqrt()
    }

    /// Replaces `estimates` with one estimate for each of `indexes`, whose codes `get_code` returns.
    #[inline(always)]
    pub fn estimate_distances<'a>(
        &self,
        indexes: &[u32],
        get_code: impl Fn(u32) -> &'a [CodeLine] + Copy,
        estimates: &mut Vec<f32>,
    ) {
        estimates.resize(indexes.len().next_multiple_of(GROUP_SIZE), 0.0);
        run_task(EstimateTask {
            query: self,
            indexes,
            get_code,
            estimates,
        });
        estimates.truncate(indexes.len());
    }

    #[inline(always)]
    fn estimate_group<'a>(
        &self,
        kernels: impl Kernels,
        indexes: &[u32; GROUP_SIZE],
        get_code: impl Fn(u32) -> &'a [CodeLine] + Copy,
    ) -> [f32; GROUP_SIZE] {
        let LineDots { mut dots, factors } = kernels.compute_line_dots(
            &self.weights[0],
            #[inline(always)]
            |lane| &get_code(indexes[lane])[0],
        );
        for (line_index, weights) in self.weights.iter().enumerate().skip(1) {
            let line_dots = kernels.compute_line_dots(
                weights,
                #[inline(always)]
                |lane| &get_code(indexes[lane])[line_index],
            );
            for (dot, line_dot) in dots.iter_mut().zip(line_dots.dots) {
                *dot += line_dot;
            }
        }
        let mut estimates = [0.0; GROUP_SIZE];
        for lane in 0..GROUP_SIZE {
            let (step, squared_norm) = unpack_factors(factors[lane]);
            estimates[lane] = (self.offset + self.norm_weight * squared_norm)
                + (self.dot_weight * step) * (dots[lane] as f32 - self.dot_origin);
        }
        if self.measure == Measure::InvertedL2 {
            for lane in 0..GROUP_SIZE {
                estimates[lane] *= invert_squared_norm(unpack_factors(factors[lane]).1);
            }
        }
        estimates
    }
}

struct EstimateTask<'a, GetCode> {
    query: &'a CodeQuery,
    indexes: &'a [u32],
    get_code: GetCode,
    estimates: &'a mut [f32],
}

impl<'a, GetCode: Fn(u32) -> &'a [CodeLine] + Copy> KernelTask for EstimateTask<'_, GetCode> {
    type Output = ();

    #[inline(always)]
    fn run(self, kernels: impl Kernels) {
        let (groups, rest) = self.indexes.as_chunks::<GROUP_SIZE>();
        // A short group is filled with its first code.
        let mut last_group = [rest.first().copied().unwrap_or_default(); GROUP_SIZE];
        last_group[..rest.len()].copy_from_slice(rest);
        for (group_index, estimates) in self.estimates.as_chunks_mut().0.iter_mut().enumerate() {
            let indexes = groups.get(group_index).unwrap_or(&last_group);
            *estimates = self.query.estimate_group(kernels, indexes, self.get_code);
        }
    }
}
