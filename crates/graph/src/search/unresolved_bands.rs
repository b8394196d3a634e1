//! Searches the norm bands that codes and links cannot resolve, by full vector.
//!
//! Codes and links resolve a fixed fraction of a vector's norm. A band is *unresolved* for a query if
//! its products differ by less, as when the query is zero in the element that makes its vectors long.
//! The search of such a band stays within it, so its cost does not depend on the other vectors.

use super::beam::Candidate;
use super::link_probe::{LinkLists, LinkProbe};
use super::probe::{CodeProbe, ExactProbe, Probe};
use super::task::{Results, SearchTask};
use super::{CONVERGENCE_FACTOR, MAX_SLACK_WIDENING};
use crate::norm_bands::{BAND_SAMPLE_COUNT, find_band_index};
use hashbrown::HashSet;
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use vecgraft_distance::DistancePredictions;

/// A band is unresolved if the spread of its products is below this fraction of the product of the
/// norms. The noise of the shortest code alone gives 0.013.
const MAX_RELATIVE_SPREAD: f32 = 0.03;
/// It must also have this multiple of the norm of the shortest large band, which a traversal ranks.
const MIN_NORM_RATIO: f32 = 2.0;
/// A band's nearest node is taken to be at least this many spreads below its median,
const MIN_TAIL_SPREAD_COUNT: f32 = 4.0;
/// and at least this multiple of the spreads by which the last result is below that of all nodes.
const TAIL_FACTOR: f32 = 1.3;
/// A step expands this fraction of the nodes expanded so far, up to this many.
const STEP_DIVISOR: usize = 8;
const MAX_STEP_LENGTH: usize = 64;

/// Returns the median of `distances`, and their *spread*: its distance from the first decile.
fn measure_distribution(distances: &mut [f32]) -> (f32, f32) {
    distances.sort_unstable_by(f32::total_cmp);
    let median = distances[distances.len() / 2];
    (median, median - distances[distances.len() / 10])
}

#[derive(Default)]
pub(super) struct UnresolvedBands {
    /// Nodes expanded since the owner last took this count.
    pub expansion_count: usize,
    /// In ascending order.
    band_indexes: Vec<usize>,
    distances: Vec<f32>,
    predictions: DistancePredictions,
}

impl UnresolvedBands {
    /// Must precede the other methods. Returns the norm above which all bands are unresolved.
    pub fn select_bands(&mut self, probe: &mut impl Probe, task: &SearchTask<'_>) -> Option<f32> {
        self.band_indexes.clear();
        let min_norm = MIN_NORM_RATIO * task.bands.iter().rfind(|band| band.is_large())?.max_norm;
        for (index, band) in task
            .bands
            .iter()
            .enumerate()
            .take_while(|(_, band)| band.max_norm > min_norm)
        {
            probe.measure_nodes(band.get_sample(), &mut self.distances);
            let (_, spread) = measure_distribution(&mut self.distances);
            if spread < MAX_RELATIVE_SPREAD * task.query_norm * band.max_norm {
                self.band_indexes.push(index);
            }
        }
        let longest_indexes = (0..)
            .zip(&self.band_indexes)
            .take_while(|(rank, index)| rank == *index);
        longest_indexes
            .last()
            .map(|(index, _)| task.bands[index].min_norm)
    }

    /// Adds the entry points of the unresolved bands to `results`, whose distances are exact. Returns
    /// whether the other nodes of those bands can be results too.
    pub fn measure_entry_points(
        &mut self,
        (mut code_probe, probe): (Option<CodeProbe<'_>>, &mut ExactProbe<'_>),
        task: &SearchTask<'_>,
        results: &mut Results<'_>,
    ) -> bool {
        if self.band_indexes.is_empty() {
            return false;
        }
        let (sample, distances) = (task.view.get_sampled_points(), &mut self.distances);
        match &mut code_probe {
            Some(probe) => probe.measure_nodes(sample, distances),
            None => probe.measure_nodes(sample, distances),
        }
        let ((median, spread), bound) = (measure_distribution(distances), results.get_bound());
        let spread_count = (TAIL_FACTOR * (median - bound) / spread).max(MIN_TAIL_SPREAD_COUNT);
        let is_beyond_results = |distances: &mut [f32]| {
            let (median, spread) = measure_distribution(distances);
            distances[0].min(median - spread_count * spread) > bound
        };
        let mut needs_traversal = false;
        for band in self.band_indexes.iter().map(|&index| &task.bands[index]) {
            let points = &band.entry_points[..];
            if let Some(probe) = &mut code_probe {
                probe.measure_nodes(points, distances);
                probe.predict_distances(points, distances.iter().copied(), &mut self.predictions);
                if is_beyond_results(&mut self.predictions.lower_bounds) {
                    continue;
                }
            }
            probe.measure_nodes(points, distances);
            results.add_nodes(points.iter().copied().zip(distances.iter().copied()));
            // A band with less than half a sample has no other nodes.
            needs_traversal |=
                points.len() >= BAND_SAMPLE_COUNT / 2 && !is_beyond_results(distances);
        }
        needs_traversal
    }

    /// The links may be arbitrary for the query, so no bound on the distance ends this traversal. It
    /// continues until it has converged, which with such links is when it has expanded every node.
    pub fn traverse_bands(
        &mut self,
        probe: &mut ExactProbe<'_>,
        task: &SearchTask<'_>,
        results: &mut Results<'_>,
        lists: &mut LinkLists,
    ) {
        let seeds = (self.band_indexes.iter()).flat_map(|&index| &task.bands[index].entry_points);
        let mut visited_nodes: HashSet<u32> = seeds.clone().copied().collect();
        let mut frontier =
            BinaryHeap::from_iter(seeds.map(|&node| Reverse(Candidate::new(node, f32::MIN))));
        let mut max_count = frontier.len() + MAX_SLACK_WIDENING * task.query.get_beam_width();
        let mut expansion_count = 0;
        while !frontier.is_empty() && expansion_count < max_count && !probe.vectors.has_failed() {
            lists.clear_lists();
            let step_length = (expansion_count / STEP_DIVISOR).clamp(STEP_DIVISOR, MAX_STEP_LENGTH);
            for Reverse(candidate) in std::iter::from_fn(|| frontier.pop()).take(step_length) {
                lists.push_row(task.rows, candidate.get_node(), |target| {
                    visited_nodes.insert(target)
                });
                expansion_count += 1;
            }
            probe.measure_links(lists);
            if results.add_nodes(lists.list_distances()) {
                max_count = max_count.max(CONVERGENCE_FACTOR * expansion_count);
            }
            for index in lists.ranges.iter().flat_map(|range| range.clone().skip(1)) {
                if self
                    .band_indexes
                    .contains(&find_band_index(task.bands, lists.norms[index]))
                {
                    frontier.push(Reverse(Candidate::new(
                        lists.nodes[index],
                        lists.distances[index],
                    )));
                }
            }
        }
        self.expansion_count += expansion_count;
    }
}
