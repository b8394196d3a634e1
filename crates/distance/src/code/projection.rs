//! A centered vector in the quantizer's basis, and its rounding to a code.

use super::CodeLine;
use super::factors::{Factors, MAX_RESIDUAL_STEPS};
use super::layout::{CodeLayout, CodeShape, HEAD, MAX_LEVELS, MIXED, TAIL, UNIFORM};
use crate::kernels::PLANE_LENGTH;
use crate::lanes::{divide_or_zero, round_to_integer};

/// The steps that minimize the error of 16 and of 4 uniform levels on a standard normal variable.
const GAUSSIAN_STEPS: [f32; 2] = [0.335, 0.996];
/// Rounding the matrix changes the squared norm of a projection by up to this fraction, so a smaller
/// squared residual counts as zero.
pub(super) const RESIDUAL_TOLERANCE: f32 = 0.005;
/// Longer vectors are scaled down to this norm, so that their squared distances fit an `f32`.
const MAX_NORM: f32 = 4e18;

/// Its sums are of integers, so their order is free.
#[derive(Default)]
pub(crate) struct Projection {
    pub(super) shape: CodeShape,
    pub planes: Vec<[i32; PLANE_LENGTH]>,
    /// The value of a component of 1.
    pub(super) unit: f32,
    /// The sum of the squared components, by part.
    square_sums: [f32; 2],
    pub(super) squared_norm: f32,
    /// The norm of the part of the vector that is outside the basis.
    pub residual: f32,
}

impl Projection {
    #[inline(always)]
    pub fn set_shape(&mut self, shape: CodeShape) {
        self.shape = shape;
        (self.planes).resize_with(shape.count_planes(), || [0; PLANE_LENGTH]);
    }

    /// Completes a projection whose `planes` are the product of a matrix and `inputs`. The units are
    /// the values of an entry of 1 and of an input of 1.
    #[inline(always)]
    pub fn set_norms(&mut self, inputs: &[i8], input_unit: f32, matrix_unit: f32) {
        let squares = inputs.iter().map(|&input| i32::from(input).pow(2));
        let input_square_sum = squares.fold(0, i32::wrapping_add) as u32 as f32;
        let input_unit = input_unit.min(MAX_NORM / input_square_sum.max(1.0).sqrt());
        self.set_unit(matrix_unit * input_unit);
        let input_squared_norm = input_square_sum * input_unit * input_unit;
        let squared_residual = input_squared_norm - (1.0 + RESIDUAL_TOLERANCE) * self.squared_norm;
        self.residual = squared_residual.max(0.0).sqrt();
    }

    /// Sets the value of a component of 1, and computes the norms of `planes`.
    #[inline(always)]
    pub(super) fn set_unit(&mut self, unit: f32) {
        let mut sums = [0_i64; 2];
        for (index, components) in self.planes.iter().enumerate() {
            let sum = &mut sums[self.shape.layout.get_plane(index).part];
            *sum = sum.wrapping_add(sum_products(components, components));
        }
        self.square_sums = [sums[HEAD] as f32, sums[TAIL] as f32];
        self.unit = unit;
        self.squared_norm = (self.square_sums[HEAD] + self.square_sums[TAIL]) * unit * unit;
    }

    #[inline(always)]
    pub(super) fn get_tail_squared_norm(&self) -> f32 {
        self.square_sums[TAIL] * self.unit * self.unit
    }

    /// Returns the smallest step with which the factors can hold the residual.
    #[inline(always)]
    fn get_min_step(&self) -> f32 {
        match self.shape.layout {
            CodeLayout::Uniform => self.residual * (1.0 / MAX_RESIDUAL_STEPS),
            CodeLayout::Mixed => 0.0,
        }
    }

    /// Returns the factors from components to levels, by part.
    #[inline(always)]
    pub fn compute_inverse_steps(&self) -> [f32; 2] {
        let (counts, mut inverse_steps) = (self.shape.count_components(), [0.0; 2]);
        for part in [HEAD, TAIL] {
            let deviation = (self.square_sums[part] / counts[part].max(1) as f32).sqrt();
            let step = (GAUSSIAN_STEPS[part] * deviation * self.unit).max(self.get_min_step());
            inverse_steps[part] = divide_or_zero(self.unit, step);
        }
        inverse_steps
    }

    /// Panics unless `code` has as many lines as the projection.
    #[inline(always)]
    pub fn write_code(&self, inverse_steps: [f32; 2], code: &[CodeLine]) {
        assert_eq!(
            code.len(),
            self.shape.line_count,
            "code.len() must equal the line count"
        );
        match self.shape.layout {
            CodeLayout::Uniform => self.write_lines::<UNIFORM>(inverse_steps, code),
            CodeLayout::Mixed => self.write_lines::<MIXED>(inverse_steps, code),
        }
    }

    #[inline(always)]
    fn write_lines<const P: usize>(&self, inverse_steps: [f32; 2], code: &[CodeLine]) {
        let (shape, mut doubled_dots) = (self.shape.fix_layout::<P>(), [0_i64; 2]);
        let lines = code.iter().zip(self.planes.as_chunks::<P>().0);
        // The first line goes last, because its steps depend on all lines.
        for (line_index, (line, planes)) in lines.enumerate().rev() {
            let mut words = [0; PLANE_LENGTH];
            for (plane_index, components) in planes.iter().enumerate() {
                let plane = shape.layout.get_plane(plane_index);
                let max_level = i32::from(MAX_LEVELS[plane.part]);
                let mut doubled_levels = [0; PLANE_LENGTH];
                for index in 0..PLANE_LENGTH {
                    let value = components[index] as f32 * inverse_steps[plane.part];
                    let level =
                        round_to_integer(value + 0.5 * max_level as f32).clamp(0, max_level);
                    doubled_levels[index] = 2 * level - max_level;
                    words[index] |= level << plane.shift;
                }
                let dot = &mut doubled_dots[plane.part];
                *dot = dot.wrapping_add(sum_products(&doubled_levels, components));
            }
            let mut bytes = [0; PLANE_LENGTH];
            for index in 0..PLANE_LENGTH {
                bytes[index] = words[index] as u8;
            }
            if line_index == 0 {
                let bits = self.compute_factors(doubled_dots).to_bits(shape);
                let factor_bytes = &mut bytes[shape.layout.get_factor_offset()..];
                let start = size_of::<u64>() - factor_bytes.len();
                factor_bytes.copy_from_slice(&bits.to_le_bytes()[start..]);
            }
            line.store_bytes(&bytes);
        }
    }

    /// These steps make each part's error orthogonal to the vector, so that the error of an estimate
    /// shrinks with the distance being estimated.
    #[inline(always)]
    fn compute_factors(&self, doubled_dots: [i64; 2]) -> Factors {
        let mut steps = [0.0; 2];
        for part in [HEAD, TAIL] {
            let ratio = divide_or_zero(2.0 * self.square_sums[part], doubled_dots[part] as f32);
            steps[part] = (self.unit * ratio).max(self.get_min_step());
        }
        Factors {
            steps,
            squared_norm: self.squared_norm,
            residual: self.residual,
        }
    }
}

#[inline(always)]
fn sum_products(left: &[i32; PLANE_LENGTH], right: &[i32; PLANE_LENGTH]) -> i64 {
    let mut sum = 0_i64;
    for index in 0..PLANE_LENGTH {
        sum = sum.wrapping_add(i64::from(left[index]) * i64::from(right[index]));
    }
    sum
}
