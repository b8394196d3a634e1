//! Measures the centroids of cells from a query.

use super::beam::Candidate;
use super::frontier::list_set_bits;
use super::probe::CodeProbe;
use crate::cells::CellId;
use crate::cells::centroids::Centroids;
use vecgraft_distance::{CodeQuery, Measure, find_values_below, run_vectorized};

/// A cell, and the distance of the query from its centroid.
#[derive(Clone, Copy)]
pub(super) struct NearCell {
    pub cell: CellId,
    pub distance: f32,
}

/// Cells that each stand for another cluster.
#[derive(Default)]
pub(super) struct ClusterCells {
    pub cells: Vec<u32>,
    query: CodeQuery,
    squares: Vec<f32>,
}

impl ClusterCells {
    /// Adds `cell` if the squared distances of its centroid from those of `cells` exceed `min_square`.
    pub fn add_distant_cell(&mut self, centroids: &Centroids, cell: CellId, min_square: f32) {
        let get_code = |cell: u32| centroids.get_code(cell as usize);
        self.query.set_code(get_code(cell.into()), Measure::L2);
        (self.query).estimate_distances(&self.cells, get_code, &mut self.squares);
        if !self.cells.contains(&cell.into())
            && self.squares.iter().all(|&square| square > min_square)
        {
            self.cells.push(cell.into());
        }
    }
}

impl NearCell {
    /// Returns the distinct ones of `cells` that have a centroid, nearest first.
    pub fn measure_cells(
        probe: CodeProbe<'_>,
        centroids: &Centroids,
        cells: &[CellId],
    ) -> Vec<Self> {
        let has_centroid = |&cell: &u32| centroids.get_radius(cell as usize).is_some();
        let cells = Vec::from_iter(cells.iter().map(|&cell| cell.into()).filter(has_centroid));
        let (get_code, mut distances) = (|cell| centroids.get_code(cell as usize), Vec::new());
        (probe.query).estimate_distances(&cells, get_code, &mut distances);
        probe.count_reads(cells.len());
        let pairs = cells.into_iter().zip(distances);
        let mut nearest =
            Vec::from_iter(pairs.map(|(cell, distance)| Candidate::new(cell, distance)));
        nearest.sort_unstable();
        nearest.dedup();
        Vec::from_iter(nearest.into_iter().map(Self::from_candidate))
    }

    /// Returns the `count` nearest cells, nearest first.
    pub fn list_nearest(probe: CodeProbe<'_>, centroids: &Centroids, count: usize) -> Vec<Self> {
        let (mut nearest, mut first_cell, mut bound) = (Vec::new(), 0, f32::INFINITY);
        run_vectorized(
            #[inline(always)]
            || {
                centroids.measure_cells(
                    probe.query,
                    &mut Vec::new(),
                    #[inline(always)]
                    |distances, radii| {
                        let indexes = list_set_bits(find_values_below(distances, bound));
                        for index in indexes.filter(|&index| radii[index].is_finite()) {
                            let cell =
                                Candidate::new((first_cell + index) as u32, distances[index]);
                            nearest.insert(nearest.partition_point(|&other| other < cell), cell);
                            nearest.truncate(count);
                            bound =
                                (nearest.get(count - 1)).map_or(bound, |last| last.get_distance());
                        }
                        first_cell += distances.len();
                    },
                );
            },
        );
        probe.count_reads(first_cell);
        Vec::from_iter(nearest.into_iter().map(Self::from_candidate))
    }

    pub fn from_candidate(candidate: Candidate) -> Self {
        Self {
            cell: candidate.get_node() as CellId,
            distance: candidate.get_distance(),
        }
    }

    /// Returns the radius of the cell, but at least `typical_radius`.
    pub fn get_outer_radius(self, centroids: &Centroids, typical_radius: f32) -> f32 {
        (centroids.get_radius(self.cell.into()))
            .map_or(typical_radius, |own| own.max(typical_radius))
    }

    /// Returns the squared Euclidean distances of the centroid and of a hit at `hit_distance`. Under an
    /// inner product, the query and the hit are scaled to the norm of the cell's members.
    pub fn compute_squares(
        self,
        probe: CodeProbe<'_>,
        centroids: &Centroids,
        hit_distance: f32,
    ) -> [f32; 2] {
        match probe.query.get_measure() {
            Measure::Cosine => [2.0 * self.distance, 2.0 * hit_distance],
            Measure::InnerProduct => {
                let code = centroids.get_code(self.cell.into());
                let norm = probe.codes.estimate_norm(code, &mut Vec::new());
                let radius = centroids.get_radius(self.cell.into()).unwrap_or(0.0);
                let (centroid_square, member_square) = (norm * norm, norm * norm + radius * radius);
                let scale = 2.0 * member_square.sqrt() / probe.query.compute_norm();
                [
                    member_square + centroid_square + scale * self.distance,
                    2.0 * member_square + scale * hit_distance,
                ]
            }
            _ => [self.distance, hit_distance],
        }
    }
}
