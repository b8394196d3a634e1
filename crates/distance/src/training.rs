//! Fits a quantizer to a sample of stored vectors.
//!
//! The matrix projects onto the sample's principal subspace and then rotates randomly, which gives
//! all components of a part the same variance. Only the node that plans runs this; others receive the
//! result.

use crate::element::normalize_vector;
use crate::kernels::PLANE_LENGTH;
use crate::linear_algebra::Matrix;
use crate::{CodeShape, Quantizer, decode_vector};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use vecgraft_model::{Metric, VectorFormat};

/// Iterations of the subspace with equal weights. The later ones weight each vector by its residual.
const PLAIN_ITERATION_COUNT: usize = 2;
const WEIGHTED_ITERATION_COUNT: usize = 4;
/// Bounds on the residual's share of a squared norm, as a weight. Below the first it is too small to
/// matter, and above the second the vector is outside the basis either way.
const RESIDUAL_WEIGHT_RANGE: [f32; 2] = [0.02, 0.4];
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

    /// The head of a code gets the first principal components, and its tail the following ones.
    pub fn train_quantizer(&self, shape: CodeShape) -> Quantizer {
        let rng = &mut SmallRng::seed_from_u64(shape.line_count as u64);
        let (dimension, [head_count, tail_count]) = (self.center.len(), shape.count_components());
        let (head_rank, rank) = (
            head_count.min(dimension),
            (head_count + tail_count).min(dimension),
        );
        let mut parts = [
            generate_rotation(head_rank, head_count, rng),
            Matrix::default(),
        ];
        if head_rank < dimension {
            let mut basis = self.compute_basis(rank, rng);
            let tail_basis = basis.split_off_rows(head_rank);
            parts[0] = parts[0].multiply_by(&basis);
            if tail_count > 0 {
                parts[1] =
                    generate_rotation(rank - head_rank, tail_count, rng).multiply_by(&tail_basis);
            }
        }
        let mut sources = parts.each_ref().map(|part| part.values.chunks(dimension));
        let mut rows = vec![0.0; shape.count_planes() * PLANE_LENGTH * dimension];
        for (index, plane) in rows.chunks_mut(PLANE_LENGTH * dimension).enumerate() {
            let used_rows =
                (plane.chunks_mut(dimension)).take(shape.layout.get_plane_length(index));
            for (row, source) in used_rows.zip(&mut sources[shape.layout.get_plane(index).part]) {
                row.copy_from_slice(source);
            }
        }
        Quantizer::new(self.metric, self.format, shape, self.center.clone(), &rows)
    }

    /// Returns `rank` orthonormal rows, by roughly descending variance.
    fn compute_basis(&self, rank: usize, rng: &mut SmallRng) -> Matrix {
        let needs_center = self.metric == Metric::InnerProduct;
        let principal_count = rank - usize::from(needs_center);
        let mut basis = Matrix::generate_gaussian(principal_count, self.center.len(), rng);
        for iteration in 0..PLAIN_ITERATION_COUNT + WEIGHTED_ITERATION_COUNT {
            let mut projections = basis.multiply_by(&self.transposed_directions);
            if iteration >= PLAIN_ITERATION_COUNT {
                weight_by_residuals(&mut projections);
            }
            basis = projections.multiply_by(&self.directions);
            basis.orthonormalize_rows(rng);
        }
        // An inner product's query is not centered. The data hardly varies along the center, so
        // that would be the query's residual, and estimates would rank nodes by their own.
        if needs_center {
            let mut direction = self.center.clone();
            normalize_vector(&mut direction);
            basis.values.splice(..0, direction);
            basis.orthonormalize_rows(rng);
        }
        basis
    }
}

/// Returns a random matrix with `component_count` rows and `rank` orthonormal columns.
fn generate_rotation(rank: usize, component_count: usize, rng: &mut SmallRng) -> Matrix {
    let mut rotation = Matrix::generate_gaussian(rank, component_count, rng);
    rotation.orthonormalize_rows(rng);
    rotation.to_transposed()
}

/// Scales each column, the projection of a unit vector, by the share of that vector that it misses.
/// The few queries among vectors with large residuals cost up to 50 times as much as others, so a
/// basis should trade a little of the mean residual for the largest ones.
fn weight_by_residuals(projections: &mut Matrix) {
    let mut shares = vec![1.0; projections.column_count];
    for row in projections.values.chunks(shares.len()) {
        (shares.iter_mut().zip(row)).for_each(|(share, value)| *share -= value * value);
    }
    let [min_weight, max_weight] = RESIDUAL_WEIGHT_RANGE;
    for row in projections.values.chunks_mut(shares.len()) {
        for (value, share) in row.iter_mut().zip(&shares) {
            *value *= share.clamp(min_weight, max_weight);
        }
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{CodeLine, EncodeScratch, is_outside_basis};
    use vecgraft_model::ElementType;

    /// Each axis of the majority has more variance than those of the group, and they alone would fill
    /// the basis.
    #[test]
    fn include_a_small_group_in_the_basis() {
        const DIMENSION: usize = 160;
        const MAJORITY_AXIS_COUNT: usize = 122;
        const GROUP_AXIS_COUNT: usize = 4;
        const ROWS_PER_GROUP_ROW: usize = 64;
        let mut rows = Matrix::generate_gaussian(4096, DIMENSION, &mut SmallRng::seed_from_u64(1));
        for (index, row) in rows.values.chunks_mut(DIMENSION).enumerate() {
            match index % ROWS_PER_GROUP_ROW {
                0 => row[..DIMENSION - GROUP_AXIS_COUNT].fill(0.0),
                _ => row[MAJORITY_AXIS_COUNT..].fill(0.0),
            }
        }
        let format = VectorFormat {
            element_type: ElementType::Float32,
            dimension: DIMENSION as u32,
        };
        let vectors: &[u8] = bytemuck::cast_slice(&rows.values);
        let quantizer =
            TrainingSample::new(Metric::L2, format, vectors).train_quantizer(CodeShape {
                line_count: 1,
                ..CodeShape::default()
            });
        let (code, scratch) = ([CodeLine::default()], &mut EncodeScratch::default());
        let is_outside = |vector: &&[u8]| {
            quantizer.encode_vector(vector, scratch, &code);
            is_outside_basis(&code)
        };
        let outside_count = (vectors.chunks(format.get_byte_count()).filter(is_outside)).count();
        assert!(outside_count < 8, "outside_count is {outside_count}");
    }
}
