//! Orders all cells by how near to a query their members can be expected.

use crate::cells::CellId;
use crate::cells::centroids::Centroids;
use vecgraft_distance::{CodeQuery, Measure, run_vectorized};
use vecgraft_memory::prefetch_cache_line;

/// A cell ranks like a member that lies this fraction of the radius toward the query, and otherwise
/// orthogonal to it.
const RADIUS_FRACTION: f32 = 0.3;
/// Cells are sorted by the bits of a float above this many, which tell differences of 3% apart.
const KEY_SHIFT: u32 = 18;
const KEY_COUNT: usize = 1 << (u32::BITS - 1 - KEY_SHIFT);

/// Predicts the distance of a query from a member of a cell.
#[derive(Clone, Copy)]
pub(crate) struct MemberModel {
    measure: Measure,
    scale: f32,
    weight: f32,
}

impl MemberModel {
    /// The member lies `radius_fraction` of the radius toward `query`, and otherwise orthogonal to it.
    pub fn new(query: &CodeQuery, radius_fraction: f32) -> Self {
        let measure = query.get_measure();
        let (scale, weight) = match measure {
            Measure::InnerProduct => (0.0, radius_fraction * query.compute_norm()),
            Measure::Cosine => (0.5, radius_fraction * std::f32::consts::SQRT_2),
            _ => (1.0, 2.0 * radius_fraction),
        };
        Self {
            measure,
            scale,
            weight,
        }
    }

    /// Replaces the `distances` of centroids by those of members, or by -∞ for an infinite radius.
    #[inline(always)]
    pub fn predict_distances(self, distances: &mut [f32], radii: &[f32]) {
        for (distance, radius) in distances.iter_mut().zip(radii) {
            let length = match self.measure {
                Measure::InnerProduct => 1.0,
                _ => distance.abs().sqrt(),
            };
            *distance = match radius.is_finite() {
                true => *distance + radius * (self.scale * radius - self.weight * length),
                false => f32::NEG_INFINITY,
            };
        }
    }
}

#[derive(Default)]
pub(super) struct CellOrder {
    /// Nearest first. Those without a centroid precede all others.
    pub cells: Vec<CellId>,
    /// The cells without a centroid, most of which are empty.
    pub unscored_count: usize,
    /// The inverse of `cells`.
    ranks: Vec<u16>,
    scores: Vec<f32>,
    /// By cell: the estimate for its centroid.
    distances: Vec<f32>,
    group_distances: Vec<f32>,
    key_counts: Vec<u32>,
}

impl CellOrder {
    /// A cell that the ordered centroids lack ranks last.
    #[inline]
    pub fn get_rank(&self, cell: CellId) -> usize {
        (self.ranks.get(usize::from(cell))).map_or(self.cells.len() - 1, |&rank| rank.into())
    }

    /// `cell` must have a centroid.
    #[inline]
    pub fn get_distance(&self, cell: CellId) -> f32 {
        self.distances[usize::from(cell)]
    }

    #[inline(always)]
    pub fn prefetch_distance(&self, cell: CellId) {
        prefetch_cache_line(self.distances.as_ptr().wrapping_add(cell.into()).cast());
    }

    pub fn rank_cells(&mut self, centroids: &Centroids, query: &CodeQuery) {
        run_vectorized(
            #[inline(always)]
            || {
                self.compute_scores(centroids, query);
                self.sort_cells();
            },
        );
    }

    #[inline(always)]
    fn compute_scores(&mut self, centroids: &Centroids, query: &CodeQuery) {
        let (scores, model) = (&mut self.scores, MemberModel::new(query, RADIUS_FRACTION));
        scores.clear();
        self.distances.clear();
        centroids.measure_cells(
            query,
            &mut self.group_distances,
            #[inline(always)]
            |distances, radii| {
                let start = scores.len();
                scores.extend_from_slice(distances);
                self.distances.extend_from_slice(distances);
                model.predict_distances(&mut scores[start..], radii);
            },
        );
    }

    /// A counting sort by the logarithm of the difference from the least score, which needs no scale.
    #[inline(always)]
    fn sort_cells(&mut self) {
        let mut minima = [f32::INFINITY; 16];
        for scores in self.scores.as_chunks::<16>().0 {
            for (minimum, &score) in minima.iter_mut().zip(scores) {
                *minimum = if score.is_finite() & (score < *minimum) {
                    score
                } else {
                    *minimum
                };
            }
        }
        let is_unscored = |score: &&f32| **score == f32::NEG_INFINITY;
        self.unscored_count = self.scores.iter().filter(is_unscored).count();
        let least_score = minima.into_iter().fold(f32::INFINITY, f32::min);
        self.ranks.resize(self.scores.len(), 0);
        for (key, &score) in self.ranks.iter_mut().zip(&self.scores) {
            let difference = if score > least_score {
                score - least_score
            } else {
                0.0
            };
            *key = (difference.to_bits() >> KEY_SHIFT) as u16;
        }
        self.key_counts.clear();
        self.key_counts.resize(KEY_COUNT, 0);
        let (counts, mut rank) = (&mut self.key_counts[..KEY_COUNT], 0);
        (self.ranks.iter()).for_each(|&key| counts[usize::from(key) % KEY_COUNT] += 1);
        (counts.iter_mut()).for_each(|count| rank += std::mem::replace(count, rank));
        self.cells.resize(self.scores.len(), 0);
        for (cell, key) in self.ranks.iter_mut().enumerate() {
            let rank = &mut counts[usize::from(*key) % KEY_COUNT];
            (self.cells[*rank as usize], *key) = (cell as CellId, *rank as u16);
            *rank += 1;
        }
    }
}
