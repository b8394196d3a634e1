//! The layout of a code, and its computation from a projected vector.
//!
//! A code is one or more cache lines of 4-bit components. Component value `u` stands for
//! `(u − 7.5) × step`. The last four bytes of the first line hold the code's [`Factors`] instead of
//! components.
#![allow(unsafe_code)]

mod blocks;
mod error_model;
mod factors;
mod query;

pub use blocks::CodeBlocks;
pub use error_model::{DistancePredictions, is_outside_basis};
pub use query::CodeQuery;

use crate::kernels::LINE_COMPONENT_COUNT;
use crate::lanes::{divide_or_zero, round_to_integer};
use factors::{Factors, MAX_RESIDUAL_STEPS};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use vecgraft_memory::AtomicCell;

const LINE_BYTES: usize = 64;
/// Offset of the factors in the first line.
const FACTOR_OFFSET: usize = 60;
/// The step that minimizes the error of 16 uniform levels on a standard normal variable.
const GAUSSIAN_STEP: f32 = 0.335;
/// Rounding the matrix changes the squared norm of a projection by up to this fraction, so a smaller
/// squared residual counts as zero.
const RESIDUAL_TOLERANCE: f32 = 0.005;
/// Longer vectors are scaled down to this norm, so that their squared distances fit an `f32`.
const MAX_NORM: f32 = 4e18;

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

impl Clone for CodeLine {
    fn clone(&self) -> Self {
        Self(self.0.each_ref().map(|word| word.load(Relaxed).into()))
    }
}

impl CodeLine {
    #[inline(always)]
    pub fn load_bytes(&self) -> [u8; LINE_BYTES] {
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

#[inline(always)]
pub(crate) fn count_components(line_count: usize) -> usize {
    line_count * LINE_COMPONENT_COUNT - 2 * (LINE_BYTES - FACTOR_OFFSET)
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
    /// The norm of the part of the vector that is outside the basis.
    pub residual: f32,
}

impl Projection {
    /// Completes a projection whose `lines` are the product of a matrix and `inputs`. The units are
    /// the values of an entry of 1 and of an input of 1.
    #[inline(always)]
    pub fn set_norms(&mut self, inputs: &[i8], input_unit: f32, matrix_unit: f32) {
        let squares = inputs.iter().map(|&input| i32::from(input).pow(2));
        let input_square_sum = squares.fold(0, i32::wrapping_add) as u32 as f32;
        let input_unit = input_unit.min(MAX_NORM / input_square_sum.max(1.0).sqrt());
        let components = self.lines.as_flattened();
        self.square_sum = sum_products(components, components) as f32;
        self.unit = matrix_unit * input_unit;
        self.squared_norm = self.square_sum * self.unit * self.unit;
        let input_squared_norm = input_square_sum * input_unit * input_unit;
        let squared_residual = input_squared_norm - (1.0 + RESIDUAL_TOLERANCE) * self.squared_norm;
        self.residual = squared_residual.max(0.0).sqrt();
    }

    /// Returns the smallest step with which the factors can hold the residual.
    #[inline(always)]
    fn get_min_step(&self) -> f32 {
        self.residual * (1.0 / MAX_RESIDUAL_STEPS)
    }

    /// Returns the factor from components to levels.
    #[inline(always)]
    pub fn compute_inverse_step(&self) -> f32 {
        let deviation = (self.square_sum / count_components(self.lines.len()) as f32).sqrt();
        let step = (GAUSSIAN_STEP * deviation * self.unit).max(self.get_min_step());
        divide_or_zero(self.unit, step)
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
                let factors = Factors {
                    step: step.max(self.get_min_step()),
                    squared_norm: self.squared_norm,
                    residual: self.residual,
                };
                bytes[FACTOR_OFFSET..].copy_from_slice(&factors.to_bits(code.len()).to_le_bytes());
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
