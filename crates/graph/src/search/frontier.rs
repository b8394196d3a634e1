//! The measured nodes that a traversal has not expanded.
//!
//! About one in twenty is ever taken, so they are appended to an unsorted list, and only the nearest
//! few are also kept in order. No node is dropped, so a traversal can continue with any wider limits.
//!
//! Invariant: `near` has every node below `threshold` that has not been taken, and none beyond it.

use super::beam::Candidate;
use vecgraft_distance::{MAX_SELECTION_LENGTH, SortedKeys, find_values_below};

/// `near` is cut to this length, plus one for each `NODES_PER_NEAR_NODE` nodes, when it has twice as
/// many. A refill reads all distances, so it must supply a fixed fraction of the nodes.
const LANE_COUNT: usize = 16;
const NODES_PER_NEAR_NODE: usize = 256;
/// Longer lists are freed after their traversal.
const MAX_RETAINED_LENGTH: usize = 1 << 17;

#[derive(Default)]
pub(super) struct Frontier {
    nodes: Vec<u32>,
    /// Infinite for exactly the nodes that have been taken.
    distances: Vec<f32>,
    /// Candidates whose nodes are indexes into `nodes`.
    near: SortedKeys,
    threshold: f32,
    new_candidates: Vec<Candidate>,
}

impl Frontier {
    pub fn clear_nodes(&mut self) {
        self.nodes.clear();
        self.nodes.shrink_to(MAX_RETAINED_LENGTH);
        self.distances.clear();
        self.distances.shrink_to(MAX_RETAINED_LENGTH);
        self.near.truncate_keys(0);
        self.threshold = f32::NEG_INFINITY;
    }

    /// An infinite distance or NaN counts as the largest finite one.
    #[inline(always)]
    pub fn push_nodes(&mut self, nodes: &[u32], distances: &[f32]) {
        let start = self.nodes.len();
        self.nodes.extend_from_slice(nodes);
        (self.distances).extend(
            distances
                .iter()
                .map(|&distance| select_min(distance, f32::MAX)),
        );
        self.insert_near_nodes(start);
    }

    /// Appends the nearest `count` nodes that are below `bound` to `taken`, nearest first.
    #[inline(always)]
    pub fn take_nearest(&mut self, mut count: usize, bound: f32, taken: &mut Vec<Candidate>) {
        while count > 0 && self.find_nearest(bound).is_some() {
            let near: &[Candidate] = bytemuck::cast_slice(self.near.get_keys());
            let (near_count, mut taken_count) = (near.len(), 0);
            for candidate in near.iter().take(count) {
                let index = candidate.get_node() as usize;
                if self.distances[index] >= bound {
                    break;
                }
                taken.push(Candidate::new(self.nodes[index], self.distances[index]));
                self.distances[index] = f32::INFINITY;
                taken_count += 1;
            }
            self.near.get_keys_mut().copy_within(taken_count.., 0);
            self.near.truncate_keys(near_count - taken_count);
            count -= taken_count;
        }
    }

    /// Returns the nearest node if it is below `bound`.
    #[inline(always)]
    pub fn find_nearest(&mut self, bound: f32) -> Option<Candidate> {
        if self.near.get_keys().is_empty() && self.threshold < bound {
            self.threshold = self.choose_threshold().min(bound);
            self.insert_near_nodes(0);
        }
        let nearest: Candidate = bytemuck::cast(*self.near.get_keys().first()?);
        let index = nearest.get_node() as usize;
        let distance = self.distances[index];
        (distance < bound).then(|| Candidate::new(self.nodes[index], distance))
    }

    #[inline(always)]
    fn get_near_length(&self) -> usize {
        LANE_COUNT + self.nodes.len() / NODES_PER_NEAR_NODE
    }

    /// Divides the distances into interleaved classes, and returns a value above the least of each.
    #[inline(always)]
    fn choose_threshold(&self) -> f32 {
        let groups = self.distances.as_chunks::<LANE_COUNT>().0;
        let part_length = groups
            .len()
            .div_ceil(self.get_near_length().div_ceil(4 * LANE_COUNT));
        let mut threshold = f32::NAN;
        for part in groups.chunks(part_length.max(1)) {
            let mut minima = [f32::INFINITY; LANE_COUNT];
            for group in part {
                for lane in 0..LANE_COUNT {
                    minima[lane] = select_min(group[lane], minima[lane]);
                }
            }
            threshold = minima.into_iter().fold(threshold, f32::max);
        }
        select_min(threshold, f32::INFINITY).next_up()
    }

    /// Adds the nodes from index `start` on that are below the threshold to `near`.
    #[inline(always)]
    fn insert_near_nodes(&mut self, start: usize) {
        let near_length = self.get_near_length();
        let candidates = &mut self.new_candidates;
        candidates.clear();
        let blocks = self.distances[start..].chunks(MAX_SELECTION_LENGTH);
        for (block, offset) in blocks.zip((start..).step_by(MAX_SELECTION_LENGTH)) {
            for index in list_set_bits(find_values_below(block, self.threshold)) {
                candidates.push(Candidate::new((offset + index) as u32, block[index]));
            }
        }
        if candidates.len() > 8 * near_length {
            candidates.select_nth_unstable(2 * near_length);
            candidates.truncate(2 * near_length + 1);
        }
        self.near.insert_keys(bytemuck::cast_slice_mut(candidates));
        if self.near.get_keys().len() > 2 * near_length {
            let first_dropped: Candidate = bytemuck::cast(self.near.get_keys()[near_length]);
            self.threshold = first_dropped.get_distance();
            self.near.truncate_keys(near_length);
        }
    }
}

#[inline(always)]
pub(super) fn list_set_bits(mut bits: u128) -> impl Iterator<Item = usize> {
    std::iter::from_fn(
        #[inline(always)]
        move || {
            let index = (bits != 0).then_some(bits.trailing_zeros() as usize)?;
            bits &= bits - 1;
            Some(index)
        },
    )
}

/// Returns `other` if `value` is NaN. Unlike `f32::min` it is one instruction.
#[inline(always)]
fn select_min(value: f32, other: f32) -> f32 {
    if value < other { value } else { other }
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
        frontier.clear_nodes();
        for node in 0..50_000 {
            if random.random_ratio(node, 250_000) {
                let (count, bound) = (random.random_range(1..20), random.random_range(-50.0..99.0));
                let mut taken = Vec::new();
                frontier.take_nearest(count, bound, &mut taken);
                let expected = expected_frontier
                    .extract_if(.., |other: &Candidate| other.get_distance() < bound);
                assert_eq!(taken, Vec::from_iter(expected.take(count)));
            } else {
                let distance = random.random_range(-50..50) as f32;
                frontier.push_nodes(&[node], &[distance]);
                expected_frontier.insert(Candidate::new(node, distance));
            }
        }
    }

    #[test]
    fn take_each_node_without_a_finite_distance_once() {
        let (mut frontier, mut taken) = (Frontier::default(), Vec::new());
        frontier.clear_nodes();
        let nodes = Vec::from_iter(0..300);
        frontier.push_nodes(
            &nodes,
            &[f32::NAN, f32::INFINITY, f32::NEG_INFINITY].repeat(100),
        );
        frontier.take_nearest(usize::MAX, f32::INFINITY, &mut taken);
        taken.sort_unstable_by_key(|candidate| candidate.get_node());
        assert!(taken.iter().map(|candidate| candidate.get_node()).eq(nodes));
    }
}
