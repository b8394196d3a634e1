//! Leads a traversal to the clusters that are as near to the query as the one in which it has converged.
//!
//! No link needs to join two clusters, so a traversal for a query between them finds only the first that it
//! enters. Such a query is farther from its hits than they are from each other, and the centroids of the other cluster show
//! where to continue.
//!
//! Invariant: the seeds depend only on the query, the hits and the pinned version.
//! `journal/far-hits.md` has the measurements.

use super::beam::Candidate;
use super::frontier::list_set_bits;
use super::link_probe::{LinkLists, LinkProbe};
use super::probe::CodeProbe;
use super::task::SearchTask;
use crate::cells::CellId;
use crate::cells::centroids::Centroids;
use vecgraft_distance::{Measure, find_values_below, run_vectorized};

/// The last hits that are compared with each other.
const JUDGED_HIT_COUNT: usize = 10;
/// A query gets seeds if their median distance from one of them is below this fraction of the query's.
const MAX_SPREAD_FRACTION: f32 = 0.85;
/// The seeds are about the second number of members from each of the first number of nearest cells.
const SEEDED_CELL_COUNT: usize = 12;
const SEEDS_PER_CELL: usize = 16;

/// A cell, and the distance of the query from its centroid.
#[derive(Clone, Copy)]
pub(super) struct NearCell {
    pub cell: CellId,
    pub distance: f32,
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

    fn from_candidate(candidate: Candidate) -> Self {
        Self {
            cell: candidate.get_node() as CellId,
            distance: candidate.get_distance(),
        }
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

/// Returns whether `nodes` are much nearer to each other than to the query, or too few to tell.
fn are_nodes_close(
    probe: &mut CodeProbe<'_>,
    mut nodes: impl Iterator<Item = u32>,
    lists: &mut LinkLists,
) -> bool {
    let Some(source) = nodes.next() else {
        return false;
    };
    lists.clear_lists();
    lists.push_list(source, nodes);
    probe.measure_links(lists);
    let (query_length, lengths) = lists.lengths.split_at_mut(1);
    lengths.sort_unstable_by(f32::total_cmp);
    (lengths.get(lengths.len() / 2))
        .is_none_or(|&length| length < MAX_SPREAD_FRACTION * query_length[0])
}

impl SearchTask<'_> {
    /// Returns further seeds for a traversal that has converged with the sorted `candidates`.
    pub fn list_cell_seeds(
        &self,
        mut probe: CodeProbe<'_>,
        candidates: &[Candidate],
        lists: &mut LinkLists,
    ) -> Vec<u32> {
        let (rows, centroids) = (self.rows, &self.view.cells.centroids);
        let Some(members) = (self.graph.get_cell_members()).filter(|_| self.query.checks_hits)
        else {
            return Vec::new();
        };
        let hit_count = self.query.result_count.max(JUDGED_HIT_COUNT);
        let hits = &candidates[..hit_count.min(candidates.len())];
        let last_hits = (hits.iter().rev().take(JUDGED_HIT_COUNT)).map(|hit| hit.get_node());
        if !are_nodes_close(&mut probe, last_hits.clone(), lists) {
            return Vec::new();
        }
        let hit_cells = rows.read_cells(&self.graph.cells, last_hits);
        let nearest = NearCell::list_nearest(probe, centroids, SEEDED_CELL_COUNT);
        let mut cells = Vec::from_iter(nearest.iter().map(|near| near.cell));
        cells.retain(|cell| !hit_cells.contains(cell));
        let slot_count = self.view.header.counts.slot_count;
        let list_members = |&cell: &CellId| members.list_members(cell, usize::MAX, slot_count);
        let mut seeds = Vec::from_iter(cells.iter().flat_map(list_members));
        rows.visit_moved_nodes(0, |node, cell| {
            seeds.extend((node < slot_count && cells.contains(&cell)).then_some(node));
        });
        let max_hash = (u32::MAX / self.view.compute_target_cell_size()) * SEEDS_PER_CELL as u32;
        seeds.retain(|node| node.wrapping_mul(0x9e37_79b1) <= max_hash);
        // The members are those of a later version, in an order that differs between nodes.
        seeds.sort_unstable();
        seeds.dedup();
        seeds.iter().for_each(|&node| rows.prefetch_state(node));
        let mut seed_cells =
            (rows.read_cells(&self.graph.cells, seeds.iter().copied())).into_iter();
        seeds.retain(|&node| {
            seed_cells.next().is_some_and(|cell| cells.contains(&cell)) && rows.is_live(node)
        });
        seeds
    }
}
