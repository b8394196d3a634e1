//! The unexpanded nodes of a traversal whose size is not known in advance.

use crate::search::beam::Candidate;
use std::cmp::Reverse;
use vecgraft_distance::{MAX_SELECTION_LENGTH, find_values_below, run_vectorized};

/// A refill takes the median of the least distances in this many interleaved parts of the log, below
/// which lie about `LANE_MEDIAN_RANK` distances.
const LANE_COUNT: usize = 64;
const LANE_MEDIAN_RANK: usize = 44;
/// The near candidates are this many steps' worth after a refill.
const NEAR_STEP_COUNT: usize = 3;
/// A longer log is freed after its search.
const MAX_RETAINED_LENGTH: usize = 1 << 18;

/// A priority queue that is read in batches. Few of its nodes are ever taken, so it only logs them,
/// and finds the next few by scanning the distances.
///
/// Invariant: a logged node is in `near` exactly if its distance is below `near_bound`.
#[derive(Default)]
pub struct Frontier {
    nodes: Vec<u32>,
    /// As a `Candidate` holds them. Infinity marks a taken node.
    distances: Vec<f32>,
    /// Each has an index into the log as its node.
    near: Vec<Candidate>,
    near_bound: f32,
}

/// Moves the nearest `count` candidates, at least one, to the end. Returns the index of the first,
/// which is the farthest of them.
fn partition_nearest(candidates: &mut [Candidate], count: usize) -> usize {
    let first_index = candidates.len().saturating_sub(count);
    candidates.select_nth_unstable_by_key(first_index, |&candidate| Reverse(candidate));
    first_index
}

impl Frontier {
    /// Must be called before the first push.
    pub fn clear_candidates(&mut self) {
        self.nodes.clear();
        self.nodes.shrink_to(MAX_RETAINED_LENGTH);
        self.distances.clear();
        self.distances.shrink_to(MAX_RETAINED_LENGTH);
        self.near.clear();
        self.near_bound = f32::NEG_INFINITY;
    }

    /// Returns the nearest node that was not taken.
    pub fn find_nearest(&self) -> Option<Candidate> {
        let pairs = self.nodes.iter().zip(&self.distances);
        (pairs
            .filter(|(_, distance)| **distance < f32::INFINITY)
            .map(|(&node, &distance)| Candidate::new(node, distance)))
        .min()
    }

    pub fn is_empty(&self) -> bool {
        (self.distances.iter()).all(|&distance| distance == f32::INFINITY)
    }

    #[inline(always)]
    pub fn push_candidates(&mut self, nodes: &[u32], distances: &[f32]) {
        let start = self.nodes.len();
        self.nodes.extend_from_slice(nodes);
        let round_distance = |distance: &f32| f32::from_bits(distance.min(f32::MAX).to_bits() & !1);
        self.distances.extend(distances.iter().map(round_distance));
        self.collect_near_candidates(start, f32::NEG_INFINITY);
    }

    /// Adds to `near` the nodes from index `start` on, from `min_distance` up to `near_bound`.
    #[inline(always)]
    fn collect_near_candidates(&mut self, start: usize, min_distance: f32) {
        let chunks = self.distances[start..].chunks(MAX_SELECTION_LENGTH);
        for (distances, first_index) in chunks.zip((start..).step_by(MAX_SELECTION_LENGTH)) {
            let mut bits = find_values_below(distances, self.near_bound);
            if min_distance > f32::NEG_INFINITY {
                bits &= !find_values_below(distances, min_distance);
            }
            while bits != 0 {
                let index = bits.trailing_zeros() as usize;
                (self.near).push(Candidate::new(
                    (first_index + index) as u32,
                    distances[index],
                ));
                bits &= bits - 1;
            }
        }
    }

    /// Raises `near_bound` past about `count` further nodes.
    #[inline(always)]
    fn refill_near(&mut self, count: usize) {
        let (old_bound, mut minima) = (self.near_bound, [f32::INFINITY; LANE_COUNT]);
        let groups = self.distances.as_chunks::<LANE_COUNT>().0.iter();
        for group in groups.step_by(count.div_ceil(LANE_MEDIAN_RANK)) {
            for (minimum, &distance) in minima.iter_mut().zip(group) {
                let is_less = (distance >= old_bound) & (distance < *minimum);
                *minimum = if is_less { distance } else { *minimum };
            }
        }
        let (_, median, _) = minima.select_nth_unstable_by(LANE_COUNT / 2, f32::total_cmp);
        self.near_bound = median.next_up();
        self.collect_near_candidates(0, old_bound);
    }

    /// Replaces `taken` by the nearest `count` candidates that satisfy `is_within_bound`, in no
    /// particular order. `count` must be positive.
    pub fn take_nearest(
        &mut self,
        count: usize,
        is_within_bound: impl Fn(Candidate) -> bool,
        taken: &mut Vec<Candidate>,
    ) {
        taken.clear();
        let near_length = (count * NEAR_STEP_COUNT).max(LANE_MEDIAN_RANK);
        if self.near.len() > 2 * near_length {
            let first_index = partition_nearest(&mut self.near, near_length / 2);
            let near_bound = self.near[first_index].get_distance().next_up();
            (self.near).retain(|candidate| candidate.get_distance() < near_bound);
            self.near_bound = near_bound;
        }
        run_vectorized(
            #[inline(always)]
            || {
                while self.near.len() < count && self.near_bound < f32::INFINITY {
                    self.refill_near(near_length);
                }
            },
        );
        if !self.near.is_empty() {
            let first_index = partition_nearest(&mut self.near, count);
            for index in (first_index..self.near.len()).rev() {
                let (log_index, distance) = (
                    self.near[index].get_node() as usize,
                    self.near[index].get_distance(),
                );
                let candidate = Candidate::new(self.nodes[log_index], distance);
                if is_within_bound(candidate) {
                    self.near.swap_remove(index);
                    self.distances[log_index] = f32::INFINITY;
                    taken.push(candidate);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};
    use std::collections::BTreeSet;

    #[test]
    fn agree_with_an_ordered_set() {
        let mut random = SmallRng::seed_from_u64(1);
        let (mut frontier, mut expected_frontier) = (Frontier::default(), BTreeSet::new());
        frontier.clear_candidates();
        let mut taken = Vec::new();
        for node in 0..50_000 {
            if random.random_ratio(node, 250_000) {
                let (count, bound) = (random.random_range(1..60), random.random_range(-50.0..99.0));
                let is_within_bound = |candidate: Candidate| candidate.get_distance() < bound;
                frontier.take_nearest(count, is_within_bound, &mut taken);
                taken.sort_unstable();
                let expected = expected_frontier.extract_if(.., |&other| is_within_bound(other));
                assert_eq!(taken, Vec::from_iter(expected.take(count)));
            } else {
                let distance = random.random_range(-500..500) as f32 / 8.0;
                frontier.push_candidates(&[node], &[distance]);
                expected_frontier.insert(Candidate::new(node, distance));
            }
        }
    }
}
