//! Rounds a rotated remainder to 4-bit or 8-bit levels, and multiplies levels with weights.
//!
//! With 4 bits, byte `i` holds component `i` in its low half and `byte_count + i` in its high half.

use crate::lanes::{compute_dot, divide_or_zero, round_to_integer, sum_terms};
use vecgraft_model::Compression;

/// The 4-bit levels are `u × (1 + CUBIC_FACTOR × u²)` steps for `u` from −7.5 to 7.5. On a standard
/// normal variable their squared error is 0.0097; equal steps have 0.0115 and the optimum 0.0095.
const CUBIC_FACTOR: f32 = 0.00875;
/// That step, in standard deviations.
const CUBIC_STEP: f32 = 0.24;

/// Returns the standard deviation of the rounding error of one component, in steps.
pub(super) fn get_rounding_deviation(compression: Compression) -> f32 {
    match compression {
        Compression::Sq4 => 0.0097_f32.sqrt() / CUBIC_STEP,
        Compression::Sq8 => 12.0_f32.sqrt().recip(),
    }
}

#[inline(always)]
fn decode_cubic_nibble(nibble: u8) -> f32 {
    let level = f32::from(nibble) - 7.5;
    level * (1.0 + CUBIC_FACTOR * level * level)
}

#[inline(always)]
fn encode_cubic_nibble(step_count: f32) -> u8 {
    let mut rank = 0_i32;
    for nibble in 8..15 {
        let boundary = (decode_cubic_nibble(nibble) + decode_cubic_nibble(nibble + 1)) / 2.0;
        rank += i32::from(step_count.abs() > boundary);
    }
    (if step_count < 0.0 { 7 - rank } else { 8 + rank }) as u8
}

#[inline(always)]
pub(super) fn find_max_magnitude(values: &[f32]) -> f32 {
    // The order of non-negative floats is that of their bits, and integer maxima vectorize.
    let magnitudes = values.iter().map(|value| value.abs().to_bits());
    f32::from_bits(magnitudes.fold(0, u32::max))
}

/// Fills `bytes` with levels that are proportional to `values`.
#[inline(always)]
pub(super) fn write_levels(compression: Compression, values: &[f32], bytes: &mut [u8]) {
    match compression {
        Compression::Sq4 => {
            let deviation = (compute_dot(values, values) / values.len() as f32).sqrt();
            let inverse_step = divide_or_zero(1.0, CUBIC_STEP * deviation);
            let (low_values, high_values) = values.split_at(bytes.len());
            for ((byte, low), high) in bytes.iter_mut().zip(low_values).zip(high_values) {
                *byte = encode_cubic_nibble(low * inverse_step)
                    | encode_cubic_nibble(high * inverse_step) << 4;
            }
        }
        Compression::Sq8 => {
            let inverse_step = divide_or_zero(127.5, find_max_magnitude(values));
            for (byte, value) in bytes.iter_mut().zip(values) {
                *byte = round_to_integer(value * inverse_step + 127.5).clamp(0, 255) as u8;
            }
        }
    }
}

/// Returns the dot product of `weights` with the levels that [`write_levels`] stored in `bytes`.
#[inline(always)]
pub(super) fn multiply_levels(compression: Compression, weights: &[f32], bytes: &[u8]) -> f32 {
    match compression {
        Compression::Sq4 => multiply_nibbles(weights, bytes),
        Compression::Sq8 => sum_terms(weights, bytes, |weight, byte| {
            weight * (f32::from(byte) - 127.5)
        }),
    }
}

#[inline(always)]
fn multiply_nibbles(weights: &[f32], bytes: &[u8]) -> f32 {
    let (low_weights, high_weights) = weights.split_at(bytes.len());
    sum_terms(low_weights, bytes, |weight, byte| {
        weight * decode_cubic_nibble(byte & 0x0f)
    }) + sum_terms(high_weights, bytes, |weight, byte| {
        weight * decode_cubic_nibble(byte >> 4)
    })
}
