//! A fixed pseudo-random rotation of any even length, in `n log n` additions.
//!
//! It spreads a remainder evenly over all components, which are then nearly normally distributed.

/// The first round spreads a sparse vector, and the second makes the components normal.
const ROUND_COUNT: usize = 2;

pub(super) struct Rotation {
    /// For each round and component, a random sign times the factor that keeps the norm.
    factors: Vec<f32>,
    stage_count: u32,
}

impl Rotation {
    pub fn new(length: usize) -> Self {
        let stage_count = length.next_power_of_two().ilog2();
        let magnitude = (1.0 / length.next_power_of_two() as f64).sqrt() as f32;
        // Knuth's MMIX generator. Fine codes in stored logs depend on it, so no crate's may replace it.
        let mut state = 0_u64;
        let draw_factor = || {
            state = (state.wrapping_mul(0x5851_f42d_4c95_7f2d)).wrapping_add(0x1405_7b7e_f767_814f);
            [magnitude, -magnitude][(state >> 63) as usize]
        };
        let factors = std::iter::repeat_with(draw_factor);
        Self {
            factors: factors.take(ROUND_COUNT * length).collect(),
            stage_count,
        }
    }

    /// Rotates `values`, after extending them with zeros to the rotation's length.
    #[inline(always)]
    pub fn rotate_values(&self, values: &mut Vec<f32>, scratch: &mut Vec<f32>) {
        let length = self.factors.len() / ROUND_COUNT;
        values.resize(length, 0.0);
        scratch.resize(length, 0.0);
        for factors in self.factors.chunks(length) {
            for (value, factor) in values.iter_mut().zip(factors) {
                *value *= factor;
            }
            // The constant-geometry form of the Walsh-Hadamard transform needs no power of two.
            for _ in 0..self.stage_count {
                let (first_half, second_half) = values.split_at(length / 2);
                let pairs = scratch.as_chunks_mut().0.iter_mut();
                for ((pair, first), second) in pairs.zip(first_half).zip(second_half) {
                    *pair = [first + second, first - second];
                }
                std::mem::swap(values, scratch);
            }
        }
    }
}
