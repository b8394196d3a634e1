//! Fits a quantizer to a sample of stored vectors.
//!
//! The matrix projects onto the sample's principal subspace and then rotates randomly, which gives
//! all components the same variance. Only the node that plans runs this; others receive the result.

use crate::code::{count_components, is_reserved_component};
use crate::element::normalize_vector;
use crate::kernels::LINE_COMPONENT_COUNT;
use crate::linear_algebra::Matrix;
use crate::{Quantizer, decode_vector};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use vecgraft_model::{Metric, VectorFormat};

const SUBSPACE_ITERATION_COUNT: usize = 3;
/// A vector whose squared norm exceeds this multiple of the 90th percentile is an outlier.
const OUTLIER_RATIO: f64 = 16.0;

pub struct TrainingSample {
    metric: Metric,
    format: VectorFormat,
    center: Vec<f32>,
    /// One row per vector: its direction from the center, so that no vector dominates.
    directions: Matrix,
    transposed_directions: Matrix,
}

impl TrainingSample {
    /// `vectors` holds one or more consecutive vectors.
    pub fn new(metric: Metric, format: VectorFormat, vectors: &[u8]) -> Self {
        let dimension = format.dimension as usize;
        let (mut values, mut row) = (Vec::new(), Vec::new());
        for vector in vectors.chunks(format.get_byte_count()) {
            decode_vector(format, vector, &mut row);
            if metric == Metric::Cosine {
                normalize_vector(&mut row);
            }
            values.extend_from_slice(&row);
        }
        let center = compute_trimmed_mean(&values, dimension);
        for row in values.chunks_mut(dimension) {
            // Halving first prevents overflow.
            row.iter_mut()
                .zip(&center)
                .for_each(|(value, center)| *value = *value / 2.0 - center / 2.0);
            normalize_vector(row);
        }
        let directions = Matrix {
            values,
            column_count: dimension,
        };
        let transposed_directions = directions.to_transposed();
        Self {
            metric,
            format,
            center,
            directions,
            transposed_directions,
        }
    }

    /// Returns a quantizer whose codes have `line_count` cache lines.
    pub fn train_quantizer(&self, line_count: usize) -> Quantizer {
        let mut rng = SmallRng::seed_from_u64(line_count as u64);
        let (dimension, component_count) = (self.center.len(), count_components(line_count));
        let rank = component_count.min(dimension);
        let mut rotation = Matrix::generate_gaussian(rank, component_count, &mut rng);
        rotation.orthonormalize_rows(&mut rng);
        let mut matrix = rotation.to_transposed();
        if rank < dimension {
            let needs_center = self.metric == Metric::InnerProduct;
            let principal_count = rank - usize::from(needs_center);
            let mut basis = Matrix::generate_gaussian(principal_count, dimension, &mut rng);
            for _ in 0..SUBSPACE_ITERATION_COUNT {
                basis = basis
                    .multiply_by(&self.transposed_directions)
                    .multiply_by(&self.directions);
                basis.orthonormalize_rows(&mut rng);
            }
            // An inner product's query is not centered. The data hardly varies along the center, so
            // that would be the query's residual, and estimates would rank nodes by their own.
            if needs_center {
                let mut direction = self.center.clone();
                normalize_vector(&mut direction);
                basis.values.splice(..0, direction);
                basis.orthonormalize_rows(&mut rng);
            }
            matrix = matrix.multiply_by(&basis);
        }
        let mut rows = vec![0.0; line_count * LINE_COMPONENT_COUNT * dimension];
        let used_rows = rows
            .chunks_mut(dimension)
            .enumerate()
            .filter(|(index, _)| !is_reserved_component(*index));
        for ((_, row), source) in used_rows.zip(matrix.values.chunks(dimension)) {
            row.copy_from_slice(source);
        }
        Quantizer::new(self.metric, self.format, self.center.clone(), &rows)
    }
}

/// Returns the mean of the rows of `values` that are not outliers.
fn compute_trimmed_mean(values: &[f32], dimension: usize) -> Vec<f32> {
    let compute_squared_norm =
        |row: &[f32]| row.iter().map(|&value| f64::from(value).powi(2)).sum();
    let squared_norms: Vec<f64> = values.chunks(dimension).map(compute_squared_norm).collect();
    let mut sorted_norms = squared_norms.clone();
    sorted_norms.sort_by(f64::total_cmp);
    let limit = OUTLIER_RATIO * sorted_norms[sorted_norms.len() * 9 / 10];
    let (mut sums, mut row_count) = (vec![0.0; dimension], 0.0_f64);
    for (row, _) in values
        .chunks(dimension)
        .zip(squared_norms)
        .filter(|(_, norm)| *norm <= limit)
    {
        sums.iter_mut()
            .zip(row)
            .for_each(|(sum, &value)| *sum += f64::from(value));
        row_count += 1.0;
    }
    sums.iter()
        .map(|sum| (sum / row_count.max(1.0)) as f32)
        .collect()
}
