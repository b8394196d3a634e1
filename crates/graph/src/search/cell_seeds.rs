//! Leads a traversal to the clusters that are as near to the query as the one in which it has ended.
//!
//! No link needs to join two clusters, so a traversal for a query between them finds only the first that it
//! enters. Such a query lies outside the cells of its hits, or is farther from its hits than they are from each
//! other. It continues from three kinds of seeds:
//!
//! - One member of the nearest cell of each other cluster, and the nodes to which its best links lead.
//! - All members of the *wide* cells, which mix the clusters that are too small for a cell.
//! - While seeds lead to nodes that the links have missed, all members of ever more of the nearest cells.
//!
//! Invariant: the seeds depend only on the query, the hits and the pinned version.
//! `journal/far-hits.md` has the measurements.

use super::beam::Candidate;
use super::filtered::MemberModel;
use super::frontier::list_set_bits;
use super::link_probe::{LinkLists, LinkProbe};
use super::near_cells::{ClusterCells, NearCell};
use super::probe::{CodeProbe, Probe};
use super::task::SearchTask;
use super::traversal::Traversal;
use crate::cells::centroids::Centroids;
use crate::cells::{CellId, OUTLIER_CELL};
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;
use vecgraft_distance::{find_values_below, run_vectorized};

/// The last hits that are compared with each other and with their cells.
const JUDGED_HIT_COUNT: usize = 10;
/// The *spread* of hits is their median distance from one of them, as a fraction of the query's. A query gets
/// seeds below the first, and also those of the wide cells below the second.
const MAX_SPREADS: [f32; 2] = [0.85, 0.7];
/// It also gets seeds if its squared distance from the nearest cell of its hits exceeds this many squared radii.
const MAX_INNER_SQUARE: f32 = 1.3;
/// A cell is wide beyond this multiple of the typical radius.
const MIN_WIDE_RADIUS: f32 = 1.3;
/// A cell is skipped unless a member would be a hit at this fraction of the radius toward the query: in an
/// ordinary cell, and in a wide one.
const MAX_RADIUS_FRACTIONS: [f32; 2] = [1.0, 0.7];
/// Two cells are in one cluster if their squared distance is within this fraction of the query's.
const MAX_CLUSTER_SQUARE: f32 = 0.25;
const MAX_COMPARED_CELL_COUNT: usize = 4096;
/// In each of this many clusters, the best of so many members starts a descent of so many links.
const SEEDED_CLUSTER_COUNT: usize = 12;
const SEEDS_PER_CELL: u32 = 16;
const DESCENT_LENGTH: usize = 3;
/// Links have missed nodes if seeds add this many to the beam, and one in the second number.
const MIN_GAIN_COUNT: usize = 3;
const MAX_WIDTH_PER_GAIN: usize = 100;
/// Then this many cells are read, and as many again as so far while that improves the hits.
const FIRST_READ_CELL_COUNT: usize = 128;
/// A scan of all cells takes as long as reading the members of one in this many.
const CELLS_PER_READ_CELL: usize = 16;

/// The cells that can hold a hit.
#[derive(Default)]
struct PossibleCells {
    /// With the distances of their centroids.
    ordinary: BinaryHeap<Reverse<Candidate>>,
    wide: Vec<CellId>,
}

impl PossibleCells {
    fn from_centroids(
        probe: CodeProbe<'_>,
        centroids: &Centroids,
        max_distance: f32,
        min_wide_radius: f32,
    ) -> Self {
        let (mut ordinary, mut wide, mut first_cell) = (Vec::new(), Vec::new(), 0);
        let [model, wide_model] =
            MAX_RADIUS_FRACTIONS.map(|fraction| MemberModel::new(probe.query, fraction));
        let mut bounds = Vec::new();
        run_vectorized(
            #[inline(always)]
            || {
                centroids.measure_cells(
                    probe.query,
                    &mut Vec::new(),
                    #[inline(always)]
                    |distances, radii| {
                        bounds.clear();
                        bounds.extend_from_slice(distances);
                        model.predict_distances(&mut bounds, radii);
                        let indexes = list_set_bits(find_values_below(&bounds, max_distance));
                        for index in indexes.filter(|&index| radii[index].is_finite()) {
                            let (cell, bound) = (first_cell + index, &mut [distances[index]]);
                            if radii[index] <= min_wide_radius {
                                ordinary.push(Reverse(Candidate::new(cell as u32, bound[0])));
                            } else {
                                wide_model.predict_distances(bound, &radii[index..]);
                                wide.extend((bound[0] < max_distance).then_some(cell as CellId));
                            }
                        }
                        first_cell += distances.len();
                    },
                );
            },
        );
        probe.count_reads(first_cell);
        Self {
            ordinary: ordinary.into(),
            wide,
        }
    }

    fn take_nearest(&mut self) -> Option<NearCell> {
        (self.ordinary.pop()).map(|Reverse(candidate)| NearCell::from_candidate(candidate))
    }

    /// Returns the nearest ordinary cells, but none in one cluster with a nearer one or with one of `hit_cells`.
    fn select_clusters(
        &mut self,
        probe: CodeProbe<'_>,
        centroids: &Centroids,
        hit_cells: &[NearCell],
    ) -> Vec<CellId> {
        let (mut clusters, mut compared) = (ClusterCells::default(), Vec::new());
        (clusters.cells).extend(hit_cells.iter().map(|near| u32::from(near.cell)));
        while compared.len() < MAX_COMPARED_CELL_COUNT
            && clusters.cells.len() < hit_cells.len() + SEEDED_CLUSTER_COUNT
            && let Some(near) = self.take_nearest()
        {
            compared.push(Reverse(Candidate::new(near.cell.into(), near.distance)));
            let [square, _] = near.compute_squares(probe, centroids, 0.0);
            clusters.add_distant_cell(centroids, near.cell, MAX_CLUSTER_SQUARE * square);
        }
        self.ordinary.extend(compared);
        let cells = clusters.cells[hit_cells.len()..].iter();
        Vec::from_iter(cells.map(|&cell| cell as CellId))
    }
}

/// Returns the spread of `nodes`, which is 0 if they are too few to tell, or `None` if the first equals the query.
pub(super) fn measure_spread(
    probe: &mut CodeProbe<'_>,
    mut nodes: impl Iterator<Item = u32>,
    lists: &mut LinkLists,
) -> Option<f32> {
    let source = nodes.next()?;
    lists.clear_lists();
    lists.push_list(source, nodes);
    probe.measure_links(lists);
    let (query_length, lengths) = lists.lengths.split_at_mut(1);
    lengths.sort_unstable_by(f32::total_cmp);
    (query_length[0] > 0.0)
        .then(|| (lengths.get(lengths.len() / 2)).map_or(0.0, |length| length / query_length[0]))
}

impl SearchTask<'_> {
    /// Calls `expand_seeds` with further seeds for the ended `traversal`, while that returns `true`. Returns `false`
    /// if the seeds would cost more than a scan of all cells.
    pub fn continue_from_cells(
        &self,
        mut probe: CodeProbe<'_>,
        traversal: &mut Traversal,
        lists: &mut LinkLists,
        mut expand_seeds: impl FnMut(&mut Traversal, &[u32]) -> bool,
    ) -> bool {
        let (centroids, candidates) = (&self.view.cells.centroids, traversal.beam.get_candidates());
        let hit_count = self.query.result_count.max(JUDGED_HIT_COUNT);
        let hits = &candidates[..hit_count.min(candidates.len())];
        let Some((spread, hit_cells)) = self.observe_distant_hits(&mut probe, hits, lists) else {
            return true;
        };
        let min_wide_radius = match spread < MAX_SPREADS[1] {
            true => MIN_WIDE_RADIUS * centroids.estimate_typical_radius(),
            false => f32::INFINITY,
        };
        let max_distance = hits[hits.len() - 1].get_distance();
        let mut cells =
            PossibleCells::from_centroids(probe, centroids, max_distance, min_wide_radius);
        let max_read_count = centroids.get_cell_count() / CELLS_PER_READ_CELL;
        if cells.wide.len() > max_read_count {
            return false;
        }
        let max_hash = u32::MAX / self.view.compute_target_cell_size() * SEEDS_PER_CELL;
        let starts = self.sample_members(
            cells.select_clusters(probe, centroids, &hit_cells),
            max_hash,
        );
        let mut seeds = self.list_descents(&mut probe, &starts, lists);
        cells
            .wide
            .extend(min_wide_radius.is_finite().then_some(OUTLIER_CELL));
        seeds.extend(self.sample_members(std::mem::take(&mut cells.wide), u32::MAX));
        // Returns how many of the first `count` candidates are new.
        let mut count_gain = |seeds: &[u32], count: usize| {
            let old_candidates = traversal.beam.get_candidates().to_vec();
            if seeds.is_empty() || !expand_seeds(traversal, seeds) {
                return 0;
            }
            let candidates = traversal.beam.get_candidates().iter().take(count);
            (candidates.filter(|one| old_candidates.binary_search(one).is_err())).count()
        };
        let width = self.query.get_beam_width();
        if count_gain(&seeds, width) < MIN_GAIN_COUNT.max(width / MAX_WIDTH_PER_GAIN) {
            return true;
        }
        let mut read_count = 0;
        while read_count <= max_read_count {
            let count = read_count.max(FIRST_READ_CELL_COUNT);
            let nearest = std::iter::from_fn(|| cells.take_nearest()).take(count);
            let seeds = self.sample_members(nearest.map(|near| near.cell).collect(), u32::MAX);
            if count_gain(&seeds, hit_count) <= hit_count / MAX_WIDTH_PER_GAIN {
                return true;
            }
            read_count += count;
        }
        false
    }

    /// Returns the spread and the cells of the last of `hits`, or `None` if the query needs no seeds.
    fn observe_distant_hits(
        &self,
        probe: &mut CodeProbe<'_>,
        hits: &[Candidate],
        lists: &mut LinkLists,
    ) -> Option<(f32, Vec<NearCell>)> {
        (self.graph.get_cell_members()).filter(|_| self.query.checks_hits)?;
        let centroids = &self.view.cells.centroids;
        let last_hits = (hits.iter().rev().take(JUDGED_HIT_COUNT)).map(|hit| hit.get_node());
        let spread = measure_spread(probe, last_hits.clone(), lists)?;
        let cells = self.rows.read_cells(&self.graph.cells, last_hits);
        let cells = NearCell::measure_cells(*probe, centroids, &cells);
        let is_outside = |near: &NearCell| {
            let [square, _] = near.compute_squares(*probe, centroids, 0.0);
            (centroids.get_radius(near.cell.into()))
                .is_some_and(|radius| square > MAX_INNER_SQUARE * radius * radius)
        };
        (spread < MAX_SPREADS[0] || cells.first().is_some_and(is_outside))
            .then_some((spread, cells))
    }

    /// Returns the nearest of `nodes` in each cell, and the nodes to which its best links lead. In many
    /// dimensions no random member of a cluster is within the margin of the traversal.
    fn list_descents(
        &self,
        probe: &mut CodeProbe<'_>,
        nodes: &[u32],
        lists: &mut LinkLists,
    ) -> Vec<u32> {
        let (rows, node_limit, mut distances) = (self.rows, probe.get_node_limit(), Vec::new());
        probe.prefetch_nodes(nodes);
        probe.measure_nodes(nodes, &mut distances);
        let cells = rows.read_cells(&self.graph.cells, nodes.iter().copied());
        let candidates =
            (nodes.iter().zip(&distances)).map(|(&node, &distance)| Candidate::new(node, distance));
        let mut starts = Vec::from_iter(cells.into_iter().zip(candidates));
        starts.sort_unstable();
        starts.dedup_by_key(|(cell, _)| *cell);
        let (mut seeds, mut start) = (
            Vec::from_iter(starts.iter().map(|(_, best)| best.get_node())),
            0,
        );
        for _ in 0..DESCENT_LENGTH {
            lists.clear_lists();
            (seeds[start..].iter()).for_each(|&node| rows.prefetch_links(node));
            (seeds[start..].iter()).for_each(|&node| lists.push_row(rows, node, node_limit));
            probe.prefetch_nodes(&lists.nodes);
            probe.measure_nodes(&lists.nodes, &mut distances);
            start = seeds.len();
            let find_nearest = |range: &Range<usize>| {
                (range
                    .clone()
                    .map(|index| Candidate::new(lists.nodes[index], distances[index])))
                .min()
            };
            for nearest in lists.ranges.iter().filter_map(find_nearest) {
                if !seeds.contains(&nearest.get_node()) {
                    seeds.push(nearest.get_node());
                }
            }
        }
        seeds
    }

    /// Returns, in ascending order, the live members of `cells` whose hashes are at most `max_hash`.
    fn sample_members(&self, mut cells: Vec<CellId>, max_hash: u32) -> Vec<u32> {
        let (rows, slot_count) = (self.rows, self.view.header.counts.slot_count);
        let Some(members) = self.graph.get_cell_members().filter(|_| !cells.is_empty()) else {
            return Vec::new();
        };
        cells.sort_unstable();
        let is_listed = |cell: CellId| cells.binary_search(&cell).is_ok();
        let list_members = |&cell: &CellId| members.list_members(cell, usize::MAX, slot_count);
        let mut seeds = Vec::from_iter(cells.iter().flat_map(list_members));
        rows.visit_moved_nodes(0, |node, cell| {
            seeds.extend((node < slot_count && is_listed(cell)).then_some(node));
        });
        seeds.retain(|node| node.wrapping_mul(0x9e37_79b1) <= max_hash);
        // The members are those of a later version, in an order that differs between nodes.
        seeds.sort_unstable();
        seeds.dedup();
        seeds.iter().for_each(|&node| rows.prefetch_state(node));
        let mut seed_cells =
            (rows.read_cells(&self.graph.cells, seeds.iter().copied())).into_iter();
        seeds.retain(|&node| seed_cells.next().is_some_and(is_listed) && rows.is_live(node));
        seeds
    }
}
