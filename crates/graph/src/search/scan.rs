//! Finds the nearest of a given list of nodes without following links.

use super::beam::Candidate;
use super::probe::{CodeProbe, Probe};
use vecgraft_distance::{
    DistancePredictions, MAX_SELECTION_LENGTH, find_values_below, run_vectorized,
};
use vecgraft_model::cancellation::check_cancellation;

/// Nodes that are requested together, one block before they are measured.
const BLOCK_SIZE: usize = MAX_SELECTION_LENGTH;
/// Nodes that are listed together, so that the list stays in the cache at any size of the graph.
pub(super) const CHUNK_NODE_COUNT: usize = 1 << 14;

#[derive(Default)]
pub struct Scan {
    /// The nearest nodes of the last run, nearest first.
    pub candidates: Vec<Candidate>,
    nodes: Vec<u32>,
    distances: Vec<f32>,
    predictions: DistancePredictions,
}

impl Scan {
    /// Collects the nearest `width` of `nodes`. It reads no state, which would be a further cache miss.
    pub fn scan_nodes(
        &mut self,
        probe: &mut impl Probe,
        mut nodes: impl Iterator<Item = u32>,
        width: usize,
    ) {
        let node_limit = probe.get_node_limit();
        self.candidates.clear();
        let mut bound = f32::NAN;
        let candidates = &mut self.candidates;
        // Returns the new bound.
        let discard_candidates = |candidates: &mut Vec<Candidate>| {
            let is_full = candidates.len() >= width;
            let last = is_full.then(|| *candidates.select_nth_unstable(width - 1).1);
            candidates.truncate(width);
            last.map_or(f32::NAN, Candidate::get_distance)
        };
        loop {
            self.nodes.clear();
            self.nodes.extend(nodes.by_ref().take(CHUNK_NODE_COUNT));
            if self.nodes.is_empty() || check_cancellation().is_err() {
                break;
            }
            if self.nodes.iter().fold(0, |last, &node| node.max(last)) >= node_limit {
                self.nodes.retain(|&node| node < node_limit);
            }
            measure_in_blocks(
                probe,
                &self.nodes,
                &mut self.distances,
                #[inline(always)]
                |nodes, distances| {
                    let mut bits = match bound.is_nan() {
                        true => u128::MAX >> (BLOCK_SIZE - nodes.len()),
                        false => find_values_below(distances, bound),
                    };
                    while bits != 0 {
                        let index = bits.trailing_zeros() as usize;
                        candidates.push(Candidate::new(nodes[index], distances[index]));
                        bits &= bits - 1;
                    }
                    if candidates.len() / 2 >= width {
                        bound = discard_candidates(candidates);
                    }
                },
            );
        }
        discard_candidates(candidates);
        candidates.sort_unstable();
    }

    /// Replaces the lowered estimates of the candidates by those of `probe`. Returns a lower bound for
    /// the distances of the nodes that the run has dropped.
    pub fn estimate_candidates(&mut self, probe: &mut CodeProbe<'_>) -> Option<f32> {
        let last_estimate = self.candidates.last()?.get_distance();
        self.nodes.clear();
        (self.nodes).extend(self.candidates.iter().map(|candidate| candidate.get_node()));
        probe.measure_nodes(&self.nodes, &mut self.distances);
        let estimates = self.distances.iter().copied();
        probe.predict_distances(&self.nodes, estimates.clone(), &mut self.predictions);
        // The candidates stand for the dropped nodes in the errors that a lowered estimate omits.
        let mut max_error = 0.0_f32;
        for ((candidate, estimate), lower_bound) in
            (self.candidates.iter_mut().zip(estimates)).zip(&self.predictions.lower_bounds)
        {
            max_error = max_error.max(candidate.get_distance() - lower_bound);
            *candidate = Candidate::new(candidate.get_node(), estimate);
        }
        self.candidates.sort_unstable();
        Some(last_estimate - max_error)
    }
}

/// Calls `visit` with each block of `nodes` and its distances, while later blocks are being read.
#[inline(always)]
pub fn measure_in_blocks(
    probe: &mut impl Probe,
    nodes: &[u32],
    distances: &mut Vec<f32>,
    mut visit: impl FnMut(&[u32], &[f32]),
) {
    run_vectorized(
        #[inline(always)]
        || {
            let mut later_blocks = nodes.chunks(BLOCK_SIZE);
            probe.prefetch_nodes(later_blocks.next().unwrap_or_default());
            for block in nodes.chunks(BLOCK_SIZE) {
                probe.prefetch_nodes(later_blocks.next().unwrap_or_default());
                probe.measure_nodes(block, distances);
                visit(block, distances);
            }
        },
    );
}
