//! The synthetic `catalog` distribution.
//!
//! A latent point is drawn from one of 4,096 overlapping categories of Zipf-distributed size,
//! passed through a fixed random two-layer network, given isotropic noise and normalized.
//!
//! Invariant: a row is a pure function of (seed, stream, row index, drift angle).

use super::matrix::{PackedMatrix, compute_dot_product};
use multiversion::multiversion;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_distr::StandardNormal;
use std::sync::LazyLock;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const CATEGORY_COUNT: usize = 4096;
const CATEGORY_ZIPF_EXPONENT: f64 = 0.7;
const LATENT_DIMENSION: usize = 32;
const LATENT_DECAY_EXPONENT: f32 = 0.25;
const CENTER_SCALE: f32 = 0.52;
const HIDDEN_DIMENSION: usize = 256;
const NOISE_NORM: f32 = 0.1;

/// Exclusive upper bound of both NUMERIC fields, which are uniform integers.
pub const NUMERIC_LIMIT: u32 = 1_000_000;

/// An independent sequence of random values, indexed by row.
#[derive(Clone, Copy)]
pub enum Stream {
    Documents,
    Queries,
    Prices,
    Brands,
    /// Indexed by a request's sequence number.
    Traffic,
    Payloads,
}

pub fn hash_row(seed: u64, stream: Stream, row: u32) -> u64 {
    let input = (stream as u64) << 32 | u64::from(row);
    xxh3_64_with_seed(&input.to_le_bytes(), seed)
}

/// Returns a uniform value below `NUMERIC_LIMIT`. In the document and query streams it is the
/// row's `taxonomy` value, of which each category covers one range.
pub fn draw_numeric(seed: u64, stream: Stream, row: u32) -> u32 {
    (hash_row(seed, stream, row) % u64::from(NUMERIC_LIMIT)) as u32
}

/// The exclusive upper bound of each category's `taxonomy` values.
static CATEGORY_ENDS: LazyLock<Vec<u32>> = LazyLock::new(|| {
    let weights = (1..=CATEGORY_COUNT).map(|rank| (rank as f64).powf(-CATEGORY_ZIPF_EXPONENT));
    let scale = f64::from(NUMERIC_LIMIT) / weights.clone().sum::<f64>();
    let mut cumulative_weight = 0.0;
    let get_range_end = |weight| {
        cumulative_weight += weight;
        (cumulative_weight * scale).round() as u32
    };
    weights.map(get_range_end).collect()
});

pub fn find_category(taxonomy: u32) -> u16 {
    CATEGORY_ENDS.partition_point(|&end| end <= taxonomy) as u16
}

/// Returns the least `taxonomy` value of `category`, or `NUMERIC_LIMIT` beyond the last one.
pub fn get_category_start(category: u16) -> u32 {
    let earlier_ends = &CATEGORY_ENDS[..usize::from(category).min(CATEGORY_COUNT)];
    earlier_ends.last().copied().unwrap_or(0)
}

type LatentVector = [f32; LATENT_DIMENSION];

struct Category {
    center: LatentVector,
    /// The center after a quarter turn of drift.
    drifted_center: LatentVector,
    axis_scales: LatentVector,
}

pub struct Catalog {
    seed: u64,
    dimension: usize,
    categories: Vec<Category>,
    input_weights: PackedMatrix,
    output_weights: PackedMatrix,
}

impl Catalog {
    pub fn new(dimension: usize, seed: u64) -> Self {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        let draw_center = |rng: &mut Xoshiro256PlusPlus| -> LatentVector {
            std::array::from_fn(|_| CENTER_SCALE * rng.sample::<f32, _>(StandardNormal))
        };
        // Shared by all categories, so that drift also moves the mean of the distribution.
        let drift_offset = draw_center(&mut rng);
        let create_category = |_| {
            let mut axis_scales: LatentVector =
                std::array::from_fn(|axis| ((axis + 1) as f32).powf(-LATENT_DECAY_EXPONENT));
            axis_scales.shuffle(&mut rng);
            let destination = draw_center(&mut rng);
            Category {
                center: draw_center(&mut rng),
                drifted_center: std::array::from_fn(|axis| destination[axis] + drift_offset[axis]),
                axis_scales,
            }
        };
        let categories = (0..CATEGORY_COUNT).map(create_category).collect();
        let input_weights = PackedMatrix::from_fn(LATENT_DIMENSION, HIDDEN_DIMENSION, |_, _| {
            rng.sample::<f32, _>(StandardNormal) / (LATENT_DIMENSION as f32).sqrt()
        });
        let output_weights = PackedMatrix::from_fn(HIDDEN_DIMENSION, dimension, |_, _| {
            rng.sample(StandardNormal)
        });
        Self {
            seed,
            dimension,
            categories,
            input_weights,
            output_weights,
        }
    }

    /// Appends one vector to `output` for each of `rows`.
    pub fn append_vectors(
        &self,
        stream: Stream,
        rows: &[u32],
        get_drift_angle: impl Fn(u32) -> f64,
        output: &mut Vec<f32>,
    ) {
        let (mut rngs, mut latent) = (Vec::new(), Vec::new());
        let (mut hidden, mut projected) = (Vec::new(), Vec::new());
        // Small batches keep the intermediate rows in the first-level cache.
        for rows in rows.chunks(16) {
            latent.clear();
            for &row in rows {
                let mut rng = Xoshiro256PlusPlus::seed_from_u64(hash_row(self.seed, stream, row));
                let category_index = find_category(draw_numeric(self.seed, stream, row));
                let category = &self.categories[usize::from(category_index)];
                let (sine, cosine) = get_drift_angle(row).sin_cos();
                latent.extend((0..LATENT_DIMENSION).map(|axis| {
                    cosine as f32 * category.center[axis]
                        + sine as f32 * category.drifted_center[axis]
                        + rng.sample::<f32, _>(StandardNormal) * category.axis_scales[axis]
                }));
                rngs.push(rng);
            }
            self.input_weights.multiply_rows(&latent, &mut hidden);
            apply_tanh(&mut hidden);
            self.output_weights.multiply_rows(&hidden, &mut projected);
            let padded_vectors = projected.chunks_mut(self.output_weights.get_output_stride());
            for (padded_vector, mut rng) in padded_vectors.zip(rngs.drain(..)) {
                let vector = &mut padded_vector[..self.dimension];
                normalize_vector(vector);
                add_noise(vector, NOISE_NORM, &mut rng);
                normalize_vector(vector);
                output.extend_from_slice(vector);
            }
        }
    }
}

/// Adds an isotropic Gaussian vector whose expected length is about `noise_norm`.
pub fn add_noise(vector: &mut [f32], noise_norm: f32, rng: &mut Xoshiro256PlusPlus) {
    let scale = noise_norm / (vector.len() as f32).sqrt();
    for element in vector {
        *element += scale * rng.sample::<f32, _>(StandardNormal);
    }
}

pub fn normalize_vector(vector: &mut [f32]) {
    let scale = compute_dot_product(vector, vector).sqrt().recip();
    vector.iter_mut().for_each(|element| *element *= scale);
}

/// The [7/6] Padé approximant of tanh, within 0.0002 everywhere. `f32::tanh` does not vectorize.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn apply_tanh(values: &mut [f32]) {
    for value in values {
        let x = value.clamp(-4.97, 4.97);
        let square = x * x;
        let numerator = x * (135_135.0 + square * (17_325.0 + square * (378.0 + square)));
        *value = numerator / (135_135.0 + square * (62_370.0 + square * (3_150.0 + square * 28.0)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn generate_identical_bits_for_a_row_alone_and_in_a_batch() {
        let catalog = Catalog::new(100, 7);
        let rows: Vec<u32> = (0..39).collect();
        let (mut batch, mut singles) = (Vec::new(), Vec::new());
        catalog.append_vectors(Stream::Documents, &rows, f64::from, &mut batch);
        for row in rows {
            catalog.append_vectors(Stream::Documents, &[row], f64::from, &mut singles);
        }
        assert_eq!(batch.len(), 3900);
        assert_eq!(batch, singles);
    }

    #[test]
    fn approximate_tanh_within_the_stated_error() {
        let inputs: Vec<f32> = (-800..800).map(|step| step as f32 / 100.0).collect();
        let mut outputs = inputs.clone();
        apply_tanh(&mut outputs);
        for (input, output) in inputs.iter().zip(outputs) {
            assert!((input.tanh() - output).abs() < 2e-4, "input {input}");
        }
    }

    #[test]
    fn map_the_taxonomy_range_onto_all_categories() {
        assert_eq!(find_category(0), 0);
        assert_eq!(find_category(NUMERIC_LIMIT - 1), 4095);
    }
}
