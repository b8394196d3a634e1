//! The scalars of a code, in the last 64-bit word of its first line.
//!
//! ```text
//! Uniform  bits 49..64  head step     a `bfloat16` without its sign
//!          bits 40..49  squared_norm  linear, in squared steps for each component
//!          bits 32..40  residual      in steps, as a float with 3 exponent bits, shifted to start at 0
//! Mixed    bits 49..64  head step
//!          bits 44..49  all ones
//!          bits 32..44  residual      linear, as a fraction of the total norm
//!          bits 17..32  tail step
//!          bits  0..17  total norm    a float with 9 mantissa bits, without its sign
//! ```

use super::layout::{CodeLayout, CodeShape, HEAD, TAIL};
use super::line::{CodeLine, FactorWords};
use crate::lanes::{divide_or_zero, round_to_integer};

/// The largest residual of a uniform code, in steps: over 12 times the projection's norm.
pub const MAX_RESIDUAL_STEPS: f32 = 1000.0;
/// The float whose bits stand for a residual of 0.
const RESIDUAL_ORIGIN: f32 = 4.0;
/// The mantissa bits of an `f32` that a residual, a step and a total norm lack.
const RESIDUAL_SHIFT: u32 = 18;
const STEP_SHIFT: u32 = 16;
const TOTAL_NORM_SHIFT: u32 = 14;
/// The position of a step in its 32-bit word.
const STEP_OFFSET: u32 = 17;
/// The resolution of `squared_norm`. The mean squared level of a component is about 8.8, and at
/// most 12.2.
const SQUARED_LEVEL_UNIT: f32 = 0.025;
const MAX_NORM_BITS: u32 = 0x1ff;
const MAX_RESIDUAL_BITS: u32 = 0xff;
const MAX_FRACTION_BITS: u32 = 0xfff;
/// In a uniform code these bits would be a mean squared level of 12.4 or more. Only a subnormal
/// `squared_norm` can round to that, and the estimates from such a code are meaningless either way.
const MIXED_MARKER: u32 = 0x1f << 12;

#[derive(Clone, Copy, Default)]
pub struct Factors {
    /// The difference between adjacent levels of a component, by part.
    pub steps: [f32; 2],
    /// Of the projected vector.
    pub squared_norm: f32,
    /// The norm of the part of the vector that is outside the quantizer's basis.
    pub residual: f32,
}

#[inline(always)]
pub fn is_mixed([_, high]: FactorWords) -> bool {
    high & MIXED_MARKER == MIXED_MARKER
}

#[inline(always)]
fn get_norm_unit(shape: CodeShape) -> f32 {
    SQUARED_LEVEL_UNIT * shape.count_components()[HEAD] as i32 as f32
}

/// Returns the bits of the magnitude of `value`, rounded to `shift` fewer mantissa bits.
#[inline(always)]
fn round_float(value: f32, shift: u32) -> u32 {
    (value.abs().to_bits() + (1 << (shift - 1))) >> shift
}

#[inline(always)]
fn decode_step(word: u32) -> f32 {
    f32::from_bits(word >> STEP_OFFSET << STEP_SHIFT)
}

impl Factors {
    #[inline(always)]
    pub fn from_code(code: &[CodeLine]) -> Self {
        Self::from_words(code[0].load_factors(), CodeShape::from_code(code))
    }

    #[inline(always)]
    pub fn from_words([low, high]: FactorWords, shape: CodeShape) -> Self {
        let step = decode_step(high);
        if shape.layout == CodeLayout::Mixed {
            let norm = f32::from_bits((low % (1 << STEP_OFFSET)) << TOTAL_NORM_SHIFT);
            let fraction_bits = (high & MAX_FRACTION_BITS) as i32;
            let residual = norm * (fraction_bits as f32 / (MAX_FRACTION_BITS + 1) as f32);
            return Self {
                steps: [step, decode_step(low)],
                squared_norm: norm * norm - residual * residual,
                residual,
            };
        }
        let norm_level = (high >> 8 & MAX_NORM_BITS) as i32 as f32;
        let residual_bits =
            RESIDUAL_ORIGIN.to_bits() + ((high & MAX_RESIDUAL_BITS) << RESIDUAL_SHIFT);
        Self {
            steps: [step, 0.0],
            squared_norm: step * step * (get_norm_unit(shape) * norm_level),
            residual: step * (f32::from_bits(residual_bits) - RESIDUAL_ORIGIN),
        }
    }

    #[inline(always)]
    pub fn to_bits(self, shape: CodeShape) -> u64 {
        let step_word = round_float(self.steps[HEAD], STEP_SHIFT) << STEP_OFFSET;
        if shape.layout == CodeLayout::Mixed {
            let norm = self.get_total_squared_norm().sqrt();
            let fraction = divide_or_zero(self.residual, norm) * (MAX_FRACTION_BITS + 1) as f32;
            let fraction_bits = round_to_integer(fraction.min(MAX_FRACTION_BITS as f32)) as u32;
            let low = round_float(self.steps[TAIL], STEP_SHIFT) << STEP_OFFSET
                | round_float(norm, TOTAL_NORM_SHIFT);
            return u64::from(step_word | MIXED_MARKER | fraction_bits) << 32 | u64::from(low);
        }
        let inverse_step = divide_or_zero(1.0, decode_step(step_word));
        let norm_level = self.squared_norm * inverse_step * inverse_step / get_norm_unit(shape);
        let norm_bits = round_to_integer(norm_level.min(MAX_NORM_BITS as f32)) as u32;
        let residual_offset =
            (self.residual * inverse_step + RESIDUAL_ORIGIN).to_bits() - RESIDUAL_ORIGIN.to_bits();
        let residual_bits = (residual_offset + (1 << (RESIDUAL_SHIFT - 1))) >> RESIDUAL_SHIFT;
        u64::from(step_word | norm_bits << 8 | residual_bits.min(MAX_RESIDUAL_BITS)) << 32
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

    const CASES: [(usize, f32); 4] = [(1, 1e-12), (1, 0.031), (2, 7.7), (6, 3e15)];

    fn encode_and_decode(factors: Factors, shape: CodeShape) -> Factors {
        let bits = factors.to_bits(shape);
        let words = [bits as u32, (bits >> 32) as u32];
        assert_eq!(is_mixed(words), shape.layout == CodeLayout::Mixed);
        Factors::from_words(words, shape)
    }

    #[test]
    fn restore_the_factors_within_their_rounding() {
        for (line_count, step) in CASES {
            let layout = CodeLayout::Uniform;
            let shape = CodeShape { layout, line_count };
            for residual_steps in [0.0, 3.3, 47.0, MAX_RESIDUAL_STEPS] {
                let expected = Factors {
                    steps: [step, 0.0],
                    squared_norm: 8.77 * step * step * shape.count_components()[HEAD] as f32,
                    residual: residual_steps * step,
                };
                let actual = encode_and_decode(expected, shape);
                assert!((actual.steps[HEAD] / step - 1.0).abs() < 0.004);
                assert!((actual.squared_norm / expected.squared_norm - 1.0).abs() < 0.0015);
                let tolerance = 0.016 * (residual_steps + RESIDUAL_ORIGIN) * step;
                assert!((actual.residual - expected.residual).abs() <= tolerance);
            }
        }
    }

    #[test]
    fn restore_the_factors_of_a_mixed_code_within_their_rounding() {
        for (line_count, step) in CASES {
            let layout = CodeLayout::Mixed;
            for residual_steps in [0.0, 3.3, 47.0, MAX_RESIDUAL_STEPS] {
                let expected = Factors {
                    steps: [step, 0.013 * step],
                    squared_norm: 1000.0 * step * step,
                    residual: residual_steps * step,
                };
                let actual = encode_and_decode(expected, CodeShape { layout, line_count });
                for part in [HEAD, TAIL] {
                    assert!((actual.steps[part] / expected.steps[part] - 1.0).abs() < 0.004);
                }
                let total = expected.get_total_squared_norm();
                assert!((actual.get_total_squared_norm() / total - 1.0).abs() < 0.002);
                assert!((actual.residual - expected.residual).abs() < 0.0013 * total.sqrt());
            }
        }
    }
}
