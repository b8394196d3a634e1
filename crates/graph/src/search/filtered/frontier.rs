//! The working sets of a traversal whose size is not known in advance.

use crate::search::beam::Candidate;
use std::cmp::Reverse;

/// The near candidates are this many steps' worth after a refill, or this fraction of the far ones.
const NEAR_STEP_COUNT: usize = 3;
const NEAR_DIVISOR: usize = 16;
/// A larger frontier is freed after its search.
const MAX_RETAINED_LENGTH: usize = 1 << 17;
const CACHE_CELL_COUNT: usize = 1 << 15;

/// A priority queue that is read in batches. It keeps no order within its two parts, because few
/// candidates are ever taken.
///
/// Invariant: `near <= threshold <= far`. Without a threshold, `near` is empty.
#[derive(Default)]
pub struct Frontier {
    near: Vec<Candidate>,
    far: Vec<Candidate>,
    threshold: Option<Candidate>,
}

/// Moves the nearest `count` candidates, at least one, to the end. Returns the index of the first,
/// which is the farthest of them.
fn partition_nearest(candidates: &mut [Candidate], count: usize) -> usize {
    let first_index = candidates.len().saturating_sub(count);
    candidates.select_nth_unstable_by_key(first_index, |&candidate| Reverse(candidate));
    first_index
}

impl Frontier {
    pub fn clear_candidates(&mut self) {
        self.near.clear();
        self.far.clear();
        self.far.shrink_to(MAX_RETAINED_LENGTH);
        self.threshold = None;
    }

    pub fn find_nearest(&self) -> Option<Candidate> {
        self.near.iter().chain(&self.far).min().copied()
    }

    pub fn is_empty(&self) -> bool {
        self.near.is_empty() && self.far.is_empty()
    }

    /// Adds the nodes that are not beyond `max_distance`.
    #[inline(always)]
    pub fn push_candidates(&mut self, nodes: &[u32], distances: &[f32], max_distance: f32) {
        let (mut near_length, mut far_length) = (self.near.len(), self.far.len());
        let placeholder = Candidate::new(0, 0.0);
        self.near.resize(near_length + nodes.len(), placeholder);
        self.far.resize(far_length + nodes.len(), placeholder);
        let (near, far) = (self.near.as_mut_slice(), self.far.as_mut_slice());
        let threshold = self.threshold;
        for (&node, &distance) in nodes.iter().zip(distances) {
            let candidate = Candidate::new(node, distance);
            let is_kept = distance.is_nan() | (distance <= max_distance);
            let is_near = Some(candidate) < threshold;
            (near[near_length], far[far_length]) = (candidate, candidate);
            near_length += usize::from(is_kept & is_near);
            far_length += usize::from(is_kept & !is_near);
        }
        self.near.truncate(near_length);
        self.far.truncate(far_length);
    }

    /// Replaces `taken` by the nearest `count` candidates that satisfy `is_within_bound`, nearest
    /// first. `count` must be positive.
    pub fn take_nearest(
        &mut self,
        count: usize,
        is_within_bound: impl Fn(Candidate) -> bool,
        taken: &mut Vec<Candidate>,
    ) {
        taken.clear();
        let near_length = (count * NEAR_STEP_COUNT).max(self.far.len() / NEAR_DIVISOR);
        if self.near.len() < count && !self.far.is_empty() {
            let first_index = partition_nearest(&mut self.far, near_length);
            self.threshold = Some(self.far[first_index]);
            self.near.extend(self.far.drain(first_index..));
        } else if self.near.len() > 2 * near_length {
            let first_index = partition_nearest(&mut self.near, near_length);
            self.threshold = Some(self.near[first_index]);
            self.far.extend(self.near.drain(..first_index));
        } else if self.near.is_empty() {
            return;
        }
        let first_index = partition_nearest(&mut self.near, count);
        self.near[first_index..].sort_unstable_by_key(|&candidate| Reverse(candidate));
        while taken.len() < count
            && let Some(candidate) = self.near.pop_if(|candidate| is_within_bound(*candidate))
        {
            taken.push(candidate);
        }
    }
}

/// A direct-mapped cache of link words. Few nodes are reached again after their eviction, and an
/// exact set would double the cost of a traversal.
#[derive(Default)]
pub struct NodeCache {
    cells: Vec<u32>,
}

impl NodeCache {
    /// Must be called before the first insertion.
    pub fn clear_nodes(&mut self) {
        self.cells.clear();
        self.cells.resize(CACHE_CELL_COUNT, 0);
    }

    /// Returns a function that records a link word and returns whether it was absent.
    #[inline(always)]
    pub fn create_inserter(&mut self) -> impl FnMut(u32) -> bool {
        let cells = &mut self.cells[..CACHE_CELL_COUNT];
        |word| {
            let index = word.wrapping_mul(0x9e37_79b1) >> (u32::BITS - CACHE_CELL_COUNT.ilog2());
            std::mem::replace(&mut cells[index as usize], word) != word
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
        for node in 0..50_000 {
            if random.random_ratio(node, 250_000) {
                let (count, bound) = (random.random_range(1..20), random.random_range(-50.0..99.0));
                let is_within_bound = |candidate: Candidate| candidate.get_distance() < bound;
                let mut taken = Vec::new();
                frontier.take_nearest(count, is_within_bound, &mut taken);
                let expected = expected_frontier.extract_if(.., |&other| is_within_bound(other));
                assert_eq!(taken, Vec::from_iter(expected.take(count)));
            } else {
                let distance = random.random_range(-50..50) as f32;
                frontier.push_candidates(&[node], &[distance], f32::INFINITY);
                expected_frontier.insert(Candidate::new(node, distance));
            }
        }
    }
}
