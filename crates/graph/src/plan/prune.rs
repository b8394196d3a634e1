//! Chooses a node's links from a list of candidates.
//!
//! A candidate is *occluded* by a nearer chosen neighbor that is closer to it than the node is: a
//! search can reach it through that neighbor. The first pass takes the candidates that are not
//! occluded, and the second fills the row with those that are only slightly occluded (Vamana).
//!
//! A vector at the center of the data would occlude all candidates beyond it, although its one row
//! cannot lead to them. Such a *hub* occludes only its own group: see `RankedPoints::add_neighbor`.

use super::batch::{Endpoint, GraphBatch};
use super::ranked_points::RankedPoints;
use vecgraft_distance::run_vectorized;

/// For each pass, the largest accepted ratio of a candidate's distance from the node to its distance
/// from a nearer chosen neighbor.
/// The first is above 1 so that a near-duplicate of the node does not occlude all distant candidates.
const OCCLUSION_LIMITS: [f32; 2] = [1.03, 1.2];
/// An overfull row is pruned to this many empty words, so that the next links need no pruning.
const SPARE_WORD_COUNT: usize = 2;
/// The last words of a row go first to candidates at this multiple of the next one's distance or more.
/// Otherwise near candidates would displace all links between distant clusters.
const LONG_LINK_RATIO: f32 = 4.0;
const LONG_LINK_COUNT: usize = 4;
/// Candidates lie in few clusters if one in `CLUSTERED_DIVISOR` is occluded at this ratio.
const CLUSTER_OCCLUSION_LIMIT: f32 = 4.0;
const CLUSTERED_DIVISOR: usize = 4;

#[derive(Default)]
pub struct Pruner {
    points: RankedPoints,
    /// The ranks of the candidates that this pass and the next one examine.
    pending: Vec<u32>,
    deferred: Vec<u32>,
    chosen: Vec<Endpoint>,
}

impl Pruner {
    /// Reduces `candidates`, which are distinct and do not include `node`, to the links of `node`.
    /// The nearest comes first. Returns whether many candidates lay in tight clusters away from `node`.
    pub fn prune_candidates(
        &mut self,
        batch: &GraphBatch<'_>,
        node: Endpoint,
        candidates: &mut Vec<Endpoint>,
    ) -> bool {
        let (candidate_count, max_count) = (candidates.len(), batch.graph.config.get_max_degree());
        candidate_count > 1 && {
            self.choose_links(batch, node, candidates, max_count);
            let clustered_count = self.points.count_occluded(CLUSTER_OCCLUSION_LIMIT);
            clustered_count * CLUSTERED_DIVISOR > candidate_count
        }
    }

    /// Returns whether a candidate of the last pruning equals its node, so that slots decided it.
    pub fn has_tie(&self) -> bool {
        self.points.has_tie
    }

    /// Like `prune_candidates`, for a row that received more links than it can hold.
    pub fn shrink_row(
        &mut self,
        batch: &GraphBatch<'_>,
        node: Endpoint,
        links: &mut Vec<Endpoint>,
    ) {
        let max_count = batch.graph.config.get_max_degree() - SPARE_WORD_COUNT;
        self.choose_links(batch, node, links, max_count);
    }

    fn choose_links(
        &mut self,
        batch: &GraphBatch<'_>,
        node: Endpoint,
        candidates: &mut Vec<Endpoint>,
        max_count: usize,
    ) {
        self.points.rank_candidates(batch, node, candidates);
        self.pending.clear();
        self.pending.extend(0..candidates.len() as u32);
        self.chosen.clear();
        run_vectorized(
            #[inline(always)]
            || {
                for occlusion_limit in OCCLUSION_LIMITS {
                    self.run_pass(batch, candidates, occlusion_limit, max_count);
                    std::mem::swap(&mut self.pending, &mut self.deferred);
                }
            },
        );
        std::mem::swap(candidates, &mut self.chosen);
    }

    /// Moves each point of `pending` to `chosen` or `deferred`.
    #[inline(always)]
    fn run_pass(
        &mut self,
        batch: &GraphBatch<'_>,
        candidates: &[Endpoint],
        occlusion_limit: f32,
        max_count: usize,
    ) {
        let Self {
            points,
            pending,
            deferred,
            chosen,
        } = self;
        deferred.clear();
        let mut pending_index = 0;
        while pending_index < pending.len() && chosen.len() < max_count {
            let rank = pending[pending_index] as usize;
            pending_index += 1;
            if !chosen.is_empty() && !points.is_visible(rank, occlusion_limit) {
                deferred.push(rank as u32);
                continue;
            }
            chosen.push(candidates[points.get_candidate_index(rank)]);
            if chosen.len() + LONG_LINK_COUNT == max_count {
                let long_distance = LONG_LINK_RATIO * points.get_node_distance(rank);
                let short_count = pending[pending_index..].partition_point(|&later_rank| {
                    points.get_node_distance(later_rank as usize) < long_distance
                });
                pending[pending_index..].rotate_left(short_count);
            }
            points.add_neighbor(
                batch,
                candidates,
                rank,
                OCCLUSION_LIMITS,
                &pending[pending_index..],
            );
        }
    }
}
