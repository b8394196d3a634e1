//! The three scalars of a code, in 32 bits.
//!
//! ```text
//! bits 17..32  step          a `bfloat16` without its sign
//! bits  8..17  squared_norm  linear, in squared steps for each component
//! bits  0..8   residual      in steps, as a float with 3 exponent bits, shifted to start at 0
//! ```

use super::{CodeLine, count_components};
use crate::lanes::{divide_or_zero, round_to_integer};

/// The largest residual that the bits can hold, in steps: over 12 times the projection's norm.
pub const MAX_RESIDUAL_STEPS: f32 = 1000.0;
/// The float whose bits stand for a residual of 0.
const RESIDUAL_ORIGIN: f32 = 4.0;
/// The mantissa bits of an `f32` that a residual lacks.
const RESIDUAL_SHIFT: u32 = 18;
/// The resolution of `squared_norm`. The mean squared level of a component is about 8.8, and at
/// most 12.2.
const SQUARED_LEVEL_UNIT: f32 = 0.025;
const MAX_NORM_BITS: u32 = 0x1ff;
const MAX_RESIDUAL_BITS: u32 = 0xff;

#[derive(Clone, Copy, Default)]
pub struct Factors {
    /// The difference between adjacent levels of a component.
    pub step: f32,
    /// Of the projected vector.
    pub squared_norm: f32,
    /// The norm of the part of the vector that is outside the quantizer's basis.
    pub residual: f32,
}

#[inline(always)]
fn get_norm_unit(line_count: usize) -> f32 {
    SQUARED_LEVEL_UNIT * count_components(line_count) as f32
}

impl Factors {
    #[inline(always)]
    pub fn from_code(code: &[CodeLine]) -> Self {
        Self::from_bits(code[0].load_factors(), code.len())
    }

    #[inline(always)]
    pub fn from_bits(bits: u32, line_count: usize) -> Self {
        let step = f32::from_bits(bits >> 17 << 16);
        let norm_level = (bits >> 8 & MAX_NORM_BITS) as i32 as f32;
        let residual_bits =
            RESIDUAL_ORIGIN.to_bits() + ((bits & MAX_RESIDUAL_BITS) << RESIDUAL_SHIFT);
        Self {
            step,
            squared_norm: step * step * (get_norm_unit(line_count) * norm_level),
            residual: step * (f32::from_bits(residual_bits) - RESIDUAL_ORIGIN),
        }
    }

    #[inline(always)]
    pub fn to_bits(self, line_count: usize) -> u32 {
        let step_bits = self.step.abs().to_bits().wrapping_add(0x8000) >> 16;
        let inverse_step = divide_or_zero(1.0, f32::from_bits(step_bits << 16));
        let norm_level =
            self.squared_norm * inverse_step * inverse_step / get_norm_unit(line_count);
        let norm_bits = round_to_integer(norm_level.min(MAX_NORM_BITS as f32)) as u32;
        let residual_offset =
            (self.residual * inverse_step + RESIDUAL_ORIGIN).to_bits() - RESIDUAL_ORIGIN.to_bits();
        let residual_bits = (residual_offset + (1 << (RESIDUAL_SHIFT - 1))) >> RESIDUAL_SHIFT;
        step_bits << 17 | norm_bits << 8 | residual_bits.min(MAX_RESIDUAL_BITS)
    }

    /// Returns the squared distance of the whole vector from the quantizer's center.
    #[inline(always)]
    pub fn get_total_squared_norm(self) -> f32 {
        self.squared_norm + self.residual * self.residual
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restore_the_factors_within_their_rounding() {
        for (line_count, step) in [(1, 1e-12), (1, 0.031), (2, 7.7), (6, 3e15_f32)] {
            for residual_steps in [0.0, 3.3, 47.0, MAX_RESIDUAL_STEPS] {
                let expected = Factors {
                    step,
                    squared_norm: 8.77 * step * step * count_components(line_count) as f32,
                    residual: residual_steps * step,
                };
                let actual = Factors::from_bits(expected.to_bits(line_count), line_count);
                assert!((actual.step / step - 1.0).abs() < 0.004);
                assert!((actual.squared_norm / expected.squared_norm - 1.0).abs() < 0.0015);
                let tolerance = 0.016 * (residual_steps + RESIDUAL_ORIGIN) * step;
                assert!((actual.residual - expected.residual).abs() <= tolerance);
            }
        }
    }
}
