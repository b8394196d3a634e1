//! Distances between full-precision vectors.

use crate::element::{
    decode_bfloat16, decode_float16, decode_float32, decode_float64, is_safe_squared_norm,
    normalize_vector,
};
use crate::kernels::{KernelTask, Kernels, run_task};
use crate::lanes::{LANE_COUNT, sum_block_terms, sum_terms};
use crate::measure::invert_squared_norm;
use crate::{Measure, decode_vector, run_vectorized};
use std::sync::atomic::AtomicU8;
use vecgraft_memory::{load_shared_bytes, prefetch_bytes, prefetch_to_second_level};
use vecgraft_model::{ElementType, VectorFormat};

/// Bytes of [`LANE_COUNT`] FLOAT32 elements. A block of FLOAT64 has twice as many.
const BLOCK_BYTES: usize = LANE_COUNT * size_of::<f32>();
/// A dot product has an error of about 1e-7, so a smaller cosine distance is computed from the
/// difference of the unit vectors.
const MIN_DOT_COSINE_DISTANCE: f32 = 1e-3;
/// Rounding can cause a smaller one between multiples of one vector.
const MIN_COSINE_DISTANCE: f32 = 1e-12;

/// A decoded query. It is reusable without allocation.
pub struct ExactQuery {
    measure: Measure,
    format: VectorFormat,
    values: Vec<f32>,
    /// The squared norm of `values`, if the measure needs it.
    squared_norm: f32,
}

impl Default for ExactQuery {
    fn default() -> Self {
        Self {
            measure: Measure::L2,
            format: VectorFormat {
                element_type: ElementType::Float32,
                dimension: 0,
            },
            values: Vec::new(),
            squared_norm: 0.0,
        }
    }
}

impl ExactQuery {
    /// Replaces the query. Panics unless `vector` has the byte count of `format`.
    pub fn set_vector(&mut self, measure: impl Into<Measure>, format: VectorFormat, vector: &[u8]) {
        self.measure = measure.into();
        self.format = format;
        decode_vector(format, vector, &mut self.values);
        if matches!(self.measure, Measure::Cosine | Measure::InvertedL2) {
            self.squared_norm = run_vectorized(
                #[inline(always)]
                || crate::lanes::compute_dot(&self.values, &self.values),
            );
        }
    }

    pub fn get_measure(&self) -> Measure {
        self.measure
    }

    pub fn get_format(&self) -> VectorFormat {
        self.format
    }

    pub fn compute_norm(&self) -> f32 {
        crate::lanes::compute_dot(&self.values, &self.values).sqrt()
    }

    /// Returns the distance to `vector`, which has the query's format and any alignment. It is
    /// never NaN. Under `Measure::Cosine` a zero vector is at distance 1 from every vector.
    #[inline]
    pub fn compute_distance(&self, vector: &[u8]) -> f32 {
        assert_eq!(
            vector.len(),
            self.format.get_byte_count(),
            "vector.len() must match the query"
        );
        // A short vector fills no SIMD block, and choosing a kernel would cost more than its sum.
        let is_short_l2 = self.values.len() < LANE_COUNT
            && (self.measure, self.format.element_type) == (Measure::L2, ElementType::Float32);
        let distance = if is_short_l2 {
            let pairs = self.values.iter().zip(vector.as_chunks().0);
            let differences = pairs.map(|(value, &bytes)| value - decode_float32(bytes));
            differences.fold(0.0, |sum, difference| sum + difference * difference)
        } else {
            self.measure_with_kernel(vector)
        };
        if distance.is_finite() {
            distance
        } else {
            self.measure_extreme_vector(vector)
        }
    }

    /// Equals [`Self::compute_distance`], for a vector that another thread may be overwriting. The
    /// result is then arbitrary. A copy of the vector would cost at least 40% more.
    #[inline]
    pub fn compute_shared_distance(&self, vector: &[AtomicU8]) -> f32 {
        self.compute_distance_with_prefetch(vector, vector)
    }

    /// Equals [`Self::compute_shared_distance`]. It prefetches `later_vector` line by line, so that the
    /// arithmetic overlaps the cache misses.
    #[inline]
    pub fn compute_distance_with_prefetch(
        &self,
        vector: &[AtomicU8],
        later_vector: &[AtomicU8],
    ) -> f32 {
        assert_eq!(
            vector.len(),
            self.format.get_byte_count(),
            "vector.len() must match the query"
        );
        // The kernel covers only whole blocks, and an unaligned vector ends in one more line.
        let tail = &later_vector[later_vector.len() / BLOCK_BYTES * BLOCK_BYTES..];
        prefetch_bytes(tail.as_ptr().cast(), tail.len());
        if self.values.len() < LANE_COUNT {
            let bytes = &mut [0; 2 * BLOCK_BYTES][..vector.len()];
            load_shared_bytes(vector, bytes);
            return self.compute_distance(bytes);
        }
        let distance = run_task(SharedDistance {
            query: self,
            vector,
            later_vector,
        });
        if distance.is_finite() {
            return distance;
        }
        let mut bytes = vec![0; vector.len()];
        load_shared_bytes(vector, &mut bytes);
        self.measure_extreme_vector(&bytes)
    }

    fn measure_with_kernel(&self, vector: &[u8]) -> f32 {
        run_vectorized(
            #[inline(always)]
            || self.measure_vector(vector),
        )
    }

    #[inline(always)]
    fn measure_vector(&self, vector: impl StoredVector) -> f32 {
        match self.format.element_type {
            ElementType::Float32 => self.measure_elements(vector, decode_float32),
            ElementType::Float64 => self.measure_elements(vector, decode_float64),
            ElementType::Float16 => self.measure_elements(vector, decode_float16),
            ElementType::BFloat16 => self.measure_elements(vector, decode_bfloat16),
        }
    }

    /// Returns a value that is not finite if `f32` arithmetic overflows or underflows.
    #[inline(always)]
    fn measure_elements<const SIZE: usize>(
        &self,
        vector: impl StoredVector,
        decode: impl Fn([u8; SIZE]) -> f32,
    ) -> f32 {
        let square_element = |_, bytes| decode(bytes) * decode(bytes);
        if matches!(self.measure, Measure::L2 | Measure::InvertedL2) {
            let distance = vector.sum_terms(&self.values, |value, bytes| {
                let difference = value - decode(bytes);
                difference * difference
            });
            if self.measure == Measure::L2 {
                return distance;
            }
            return distance
                * invert_squared_norm(self.squared_norm)
                * invert_squared_norm(vector.sum_terms(&self.values, square_element));
        }
        let dot = vector.sum_terms(&self.values, |value, bytes| value * decode(bytes));
        if self.measure == Measure::InnerProduct {
            // Unlike a negation, this gives no negative zero.
            return 0.0 - dot;
        }
        let squared_norm = vector.sum_terms(&self.values, square_element);
        if !is_safe_squared_norm(squared_norm) || !is_safe_squared_norm(self.squared_norm) {
            return f32::NAN;
        }
        let norm_product = (f64::from(squared_norm) * f64::from(self.squared_norm)).sqrt();
        let distance = (1.0 - f64::from(dot) / norm_product) as f32;
        if distance >= MIN_DOT_COSINE_DISTANCE {
            return distance.min(2.0);
        }
        let [query_scale, scale] = [self.squared_norm, squared_norm].map(|norm| 1.0 / norm.sqrt());
        convert_to_cosine_distance(vector.sum_terms(&self.values, |value, bytes| {
            let difference = value * query_scale - decode(bytes) * scale;
            difference * difference
        }))
    }

    #[cold]
    fn measure_extreme_vector(&self, vector: &[u8]) -> f32 {
        let (mut query_values, mut values) = (self.values.clone(), Vec::new());
        decode_vector(self.format, vector, &mut values);
        if self.measure == Measure::Cosine {
            normalize_vector(&mut query_values);
            normalize_vector(&mut values);
        }
        let pairs = query_values.iter().zip(&values);
        let dot: f64 = pairs
            .map(|(&left, &right)| f64::from(left) * f64::from(right))
            .sum();
        match self.measure {
            Measure::InnerProduct if !dot.is_nan() => (0.0 - dot) as f32,
            Measure::Cosine if 1.0 - dot < MIN_DOT_COSINE_DISTANCE.into() => {
                let differences =
                    (query_values.iter().zip(&values)).map(|(left, right)| left - right);
                convert_to_cosine_distance(differences.map(|value| value * value).sum())
            }
            Measure::Cosine if !dot.is_nan() => (1.0 - dot).clamp(0.0, 2.0) as f32,
            _ => f32::INFINITY,
        }
    }
}

/// Takes the squared Euclidean distance of two unit vectors.
#[inline(always)]
fn convert_to_cosine_distance(squared_distance: f32) -> f32 {
    match 0.5 * squared_distance {
        distance if distance < MIN_COSINE_DISTANCE => 0.0,
        distance => distance,
    }
}

/// The bytes of a vector whose elements have `SIZE` bytes each.
trait StoredVector: Copy {
    /// Like [`sum_terms`] over `values` and the elements.
    fn sum_terms<const SIZE: usize>(
        self,
        values: &[f32],
        compute_term: impl Fn(f32, [u8; SIZE]) -> f32,
    ) -> f32;
}

impl StoredVector for &[u8] {
    #[inline(always)]
    fn sum_terms<const SIZE: usize>(
        self,
        values: &[f32],
        compute_term: impl Fn(f32, [u8; SIZE]) -> f32,
    ) -> f32 {
        sum_terms(values, self.as_chunks().0, compute_term)
    }
}

impl<Set: Kernels> StoredVector for (Set, SharedDistance<'_>) {
    #[inline(always)]
    fn sum_terms<const SIZE: usize>(
        self,
        values: &[f32],
        compute_term: impl Fn(f32, [u8; SIZE]) -> f32,
    ) -> f32 {
        let (
            kernels,
            SharedDistance {
                vector,
                later_vector,
                ..
            },
        ) = self;
        let later_offset = later_vector
            .as_ptr()
            .addr()
            .wrapping_sub(vector.as_ptr().addr());
        let (blocks, shared_tail) = vector.as_chunks::<SIZE>().0.as_chunks::<LANE_COUNT>();
        let mut tail = [[0; SIZE]; LANE_COUNT];
        let tail = &mut tail[..shared_tail.len()];
        if !tail.is_empty() {
            load_shared_bytes(shared_tail.as_flattened(), tail.as_flattened_mut());
        }
        sum_block_terms(
            values,
            blocks,
            #[inline(always)]
            |block| {
                let mut elements = [[0; SIZE]; LANE_COUNT];
                let lines = elements.as_flattened_mut().as_chunks_mut().0;
                let shared_lines = block.as_flattened().as_chunks().0;
                for index in 0..shared_lines.len() {
                    prefetch_to_second_level(
                        shared_lines[index]
                            .as_ptr()
                            .wrapping_add(later_offset)
                            .cast(),
                    );
                    lines[index] = kernels.load_shared_line(&shared_lines[index]);
                }
                elements
            },
            tail,
            compute_term,
        )
    }
}

#[derive(Clone, Copy)]
struct SharedDistance<'a> {
    query: &'a ExactQuery,
    vector: &'a [AtomicU8],
    later_vector: &'a [AtomicU8],
}

impl KernelTask for SharedDistance<'_> {
    type Output = f32;

    #[inline(always)]
    fn run(self, kernels: impl Kernels) -> f32 {
        self.query.measure_vector((kernels, self))
    }
}
