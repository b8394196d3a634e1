//! The distance functions: the three metrics of an index, and one for linking under an inner product.

use vecgraft_model::Metric;

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub enum Measure {
    #[default]
    L2,
    /// The negated dot product. Clients see 1 more, a sum that loses the digits of a small product.
    InnerProduct,
    Cosine,
    /// The squared Euclidean distance after the inversion `x / |x|²`, which is `|x − y|² / (|x|² |y|²)`.
    /// Vectors of large norm, which win under an inner product, become the center of the data. Codes
    /// take norms from the quantizer's center and exact distances from the origin.
    InvertedL2,
}

impl From<Metric> for Measure {
    fn from(metric: Metric) -> Self {
        match metric {
            Metric::L2 => Self::L2,
            Metric::InnerProduct => Self::InnerProduct,
            Metric::Cosine => Self::Cosine,
        }
    }
}

/// Returns what clients see of `distance`.
pub fn convert_to_score(metric: Metric, distance: f32) -> f32 {
    match metric {
        Metric::InnerProduct => 1.0 + distance,
        Metric::L2 | Metric::Cosine => distance,
    }
}

/// Inverts [`convert_to_score`]. The score of the result is at most `score`.
pub fn convert_to_distance(metric: Metric, score: f32) -> f32 {
    match metric {
        Metric::InnerProduct if convert_to_score(metric, score - 1.0) > score => {
            (score - 1.0).next_down()
        }
        Metric::InnerProduct => score - 1.0,
        Metric::L2 | Metric::Cosine => score,
    }
}

/// Returns an upper bound for the distances whose scores are at most `score`.
pub fn compute_max_distance(metric: Metric, score: f32) -> f32 {
    match metric {
        Metric::InnerProduct => (score.next_up() - 1.0).next_up(),
        Metric::L2 | Metric::Cosine => score,
    }
}

/// Returns the factor that one of the two vectors contributes to [`Measure::InvertedL2`].
#[inline(always)]
pub fn invert_squared_norm(squared_norm: f32) -> f32 {
    1.0 / (squared_norm + 1e-15)
}
