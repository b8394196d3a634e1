//! Floating-point loops that the compiler vectorizes.
//!
//! Invariant: the order of operations is fixed and none is fused, so a result does not depend on
//! the instruction set.

use std::borrow::Borrow;

pub const LANE_COUNT: usize = 32;

/// Keeps a stored SIMD register within one cache line. Reloading one that spans two stalls.
#[repr(align(64))]
struct Aligned<Lanes>(Lanes);

/// Returns the sum of `compute_term` over the pairs of `left` and `right`, of equal length.
#[inline(always)]
pub fn sum_terms<Left: Copy, Right: Copy>(
    left: &[Left],
    right: &[Right],
    compute_term: impl Fn(Left, Right) -> f32,
) -> f32 {
    let (right_blocks, right_tail) = right.as_chunks();
    sum_block_terms(left, right_blocks, |block| block, right_tail, compute_term)
}

/// Like [`sum_terms`], for a right operand that `load_block` reads [`LANE_COUNT`] elements at a time.
#[inline(always)]
pub fn sum_block_terms<'a, Left: Copy, Right: Copy, Block, Loaded: Borrow<[Right; LANE_COUNT]>>(
    left: &[Left],
    right_blocks: &'a [Block],
    load_block: impl Fn(&'a Block) -> Loaded,
    right_tail: &[Right],
    compute_term: impl Fn(Left, Right) -> f32,
) -> f32 {
    let (left_blocks, left_tail) = left.as_chunks::<LANE_COUNT>();
    let mut sum = 0.0;
    if !left_blocks.is_empty() {
        let mut lanes = [0.0; LANE_COUNT];
        for (left_block, right_block) in left_blocks.iter().zip(right_blocks) {
            let right_block = load_block(right_block);
            for lane in 0..LANE_COUNT {
                lanes[lane] += compute_term(left_block[lane], right_block.borrow()[lane]);
            }
        }
        // Without the barriers, the compiler derives each loop's vector width from the last,
        // narrowest addition of the reduction.
        let Aligned(lanes) = std::hint::black_box(Aligned(lanes));
        let mut quarter = [0.0; 8];
        for lane in 0..8 {
            quarter[lane] = (lanes[lane] + lanes[lane + 16]) + (lanes[lane + 8] + lanes[lane + 24]);
        }
        let Aligned(quarter) = std::hint::black_box(Aligned(quarter));
        sum = ((quarter[0] + quarter[4]) + (quarter[2] + quarter[6]))
            + ((quarter[1] + quarter[5]) + (quarter[3] + quarter[7]));
    }
    for (&left_value, &right_value) in left_tail.iter().zip(right_tail) {
        sum += compute_term(left_value, right_value);
    }
    sum
}

#[inline(always)]
pub fn compute_dot(left: &[f32], right: &[f32]) -> f32 {
    sum_terms(left, right, |left, right| left * right)
}

/// Rounds `value`, of magnitude below 2^22, to the nearest integer. Unlike a saturating `as` cast,
/// this vectorizes.
#[inline(always)]
pub fn round_to_integer(value: f32) -> i32 {
    /// 1.5 × 2^23: the sum has the integer in its low mantissa bits.
    const SHIFT: f32 = 12_582_912.0;
    (value + SHIFT).to_bits().wrapping_sub(SHIFT.to_bits()) as i32
}

/// Returns `numerator / denominator`, or 0 if that is not finite.
#[inline(always)]
pub fn divide_or_zero(numerator: f32, denominator: f32) -> f32 {
    let quotient = numerator / denominator;
    if quotient.is_finite() { quotient } else { 0.0 }
}
