//! The sorted list of the nearest nodes that a traversal has found.

use super::{CONVERGENCE_FACTOR, REQUIRED_SLACK_FRACTION};
use vecgraft_distance::{MAX_SELECTION_LENGTH, SortedKeys, find_values_below};

/// The last result counts as at least this fraction of the slack beyond the first. Results that are
/// closer together are near-duplicates, which say as little about unseen nodes as one result does.
const MIN_SPREAD_PER_SLACK: f32 = 0.3;

/// A node with its distance, in one integer that sorts by distance and then by node.
///
/// Bits 33..64 hold the distance without its lowest bit, bits 1..33 the node, and bit 0 whether the
/// node was expanded.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(transparent)]
pub struct Candidate(u64);

impl Candidate {
    #[inline(always)]
    pub fn new(node: u32, distance: f32) -> Self {
        let bits = distance.to_bits();
        let ordered = bits ^ ((bits as i32 >> 31) as u32 | 1 << 31);
        Self(u64::from(ordered >> 1) << 33 | u64::from(node) << 1)
    }

    #[inline(always)]
    pub fn get_node(self) -> u32 {
        (self.0 >> 1) as u32
    }

    #[inline(always)]
    pub fn get_distance(self) -> f32 {
        let ordered = (self.0 >> 32) as u32;
        f32::from_bits((ordered ^ (!(ordered as i32 >> 31) as u32 | 1 << 31)) & !1)
    }

    #[inline(always)]
    fn is_expanded(self) -> bool {
        self.0 & 1 == 1
    }
}

/// Which candidates a beam keeps: the nearest `width`; up to `slack_width` within
/// `slack` of the candidate at rank `result_count`; and within `REQUIRED_SLACK_FRACTION` of it,
/// as many as convergence needs.
#[derive(Clone, Copy, Default)]
pub struct BeamLimits {
    pub width: usize,
    /// The number of candidates up to which the whole slack applies.
    pub slack_width: usize,
    /// A beam that needs more candidates is saturated.
    pub max_width: usize,
    pub result_count: usize,
    /// A fraction of the distance from `least_distance` to that candidate.
    pub slack: f32,
    pub least_distance: f32,
}

impl BeamLimits {
    pub fn from_width(width: usize) -> Self {
        Self {
            width,
            slack_width: width,
            max_width: width,
            result_count: 1,
            slack: 0.0,
            least_distance: 0.0,
        }
    }
}

#[derive(Default)]
pub struct Beam {
    /// The bits of the candidates.
    keys: SortedKeys,
    limits: BeamLimits,
    /// All candidates before this index are expanded.
    cursor: usize,
    /// A node at this distance or beyond is not admitted. NaN admits every node.
    bound: f32,
    /// The most candidates, when `bound` was last set. The bound rises only if this does.
    converged_width: usize,
    is_full: bool,
    is_saturated: bool,
    expansion_count: usize,
    /// The value of `expansion_count` when one of the nearest `result_count` was last expanded.
    last_result_expansion: usize,
}

impl Beam {
    pub fn reset_limits(&mut self, limits: BeamLimits) {
        self.keys.truncate_keys(0);
        self.converged_width = 0;
        (self.limits, self.cursor, self.bound, self.is_full) = (limits, 0, f32::NAN, false);
        (
            self.is_saturated,
            self.expansion_count,
            self.last_result_expansion,
        ) = (false, 0, 0);
    }

    pub fn set_least_distance(&mut self, least_distance: f32) {
        self.limits.least_distance = least_distance;
    }

    #[inline(always)]
    pub fn get_candidates(&self) -> &[Candidate] {
        bytemuck::cast_slice(self.keys.get_keys())
    }

    /// Returns whether no node has been rejected or dropped.
    pub fn is_complete(&self) -> bool {
        !self.is_full
    }

    /// Returns whether the beam has exceeded `max_width`. It then ends the traversal without a result.
    pub fn is_saturated(&self) -> bool {
        self.is_saturated
    }

    /// Returns a bit for each of `distances` that is near enough. There must be from 1 to
    /// `MAX_SELECTION_LENGTH`. Ties with the bound are rejected, so that equal vectors cannot keep a
    /// traversal going.
    #[inline(always)]
    pub fn find_admitted(&self, distances: &[f32]) -> u128 {
        if self.bound.is_nan() {
            return u128::MAX >> (MAX_SELECTION_LENGTH - distances.len());
        }
        find_values_below(distances, self.bound)
    }

    /// Adds `candidates` and drops those beyond the limits.
    #[inline(always)]
    pub fn insert_candidates(&mut self, candidates: &[Candidate]) {
        if let Some(&nearest) = candidates.iter().min() {
            self.cursor =
                self.get_candidates()[..self.cursor].partition_point(|&other| other < nearest);
        }
        self.keys.insert_keys(bytemuck::cast_slice(candidates));
        let BeamLimits {
            width,
            slack_width,
            max_width,
            result_count,
            slack,
            least_distance,
        } = self.limits;
        let candidates = self.get_candidates();
        if candidates.len() < width {
            return;
        }
        let add_slack =
            |distance: f32, slack| distance + slack * (distance - least_distance).max(0.0);
        let min_result_distance =
            add_slack(candidates[0].get_distance(), MIN_SPREAD_PER_SLACK * slack);
        let result_distance = candidates[result_count - 1].get_distance();
        let result_distance = result_distance.max(min_result_distance);
        let slack_bound = add_slack(result_distance, slack);
        let count_within = |mut count: usize, min_count: usize, bound: f32| {
            while count > min_count && candidates[count - 1].get_distance() >= bound {
                count -= 1;
            }
            count
        };
        let required_distance = add_slack(result_distance, REQUIRED_SLACK_FRACTION * slack);
        let converged_width = match slack > 0.0 {
            true => slack_width.max(CONVERGENCE_FACTOR * self.last_result_expansion),
            false => width,
        };
        let mut kept_count = candidates.len().min(converged_width);
        kept_count = count_within(kept_count, slack_width, required_distance);
        kept_count = count_within(kept_count, width, slack_bound);
        let last_distance = candidates[kept_count - 1].get_distance();
        let bound = if kept_count < slack_width {
            last_distance.max(slack_bound)
        } else if kept_count < converged_width {
            last_distance.max(required_distance)
        } else {
            last_distance
        };
        // A negative distance is rounded up in a candidate.
        let bound = if bound < 0.0 {
            bound.next_down()
        } else {
            bound
        };
        // The room that a removed duplicate leaves must not admit dropped nodes again, because their
        // links can lead to further duplicates without end.
        self.bound =
            match converged_width > std::mem::replace(&mut self.converged_width, converged_width) {
                true => bound,
                false => bound.min(self.bound),
            };
        self.is_saturated |= kept_count > max_width;
        self.is_full = true;
        self.keys.truncate_keys(kept_count);
        self.cursor = self.cursor.min(kept_count);
    }

    /// Returns the nearest node that is not expanded, and marks it as expanded.
    #[inline(always)]
    pub fn take_next_node(&mut self) -> Option<u32> {
        if self.is_saturated {
            return None;
        }
        loop {
            let candidates = self.get_candidates();
            let candidate = *candidates.get(self.cursor)?;
            if candidate.is_expanded() {
                let block = candidates[self.cursor..].first_chunk::<8>();
                let common_bits = block.map_or(0, |block| {
                    block.iter().fold(1, |bits, other| bits & other.0)
                });
                self.cursor += 1 + 7 * common_bits as usize;
            } else if candidates
                .get(self.cursor + 1)
                .is_some_and(|next| next.0 >> 1 == candidate.0 >> 1)
            {
                // A node that was admitted twice sorts just before its first copy.
                self.keys.remove_key(self.cursor);
            } else {
                self.keys.get_keys_mut()[self.cursor] |= 1;
                self.expansion_count += 1;
                if self.cursor < self.limits.result_count {
                    self.last_result_expansion = self.expansion_count;
                }
                return Some(candidate.get_node());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_beam() -> Beam {
        let mut beam = Beam::default();
        beam.reset_limits(BeamLimits {
            slack_width: 4,
            max_width: CONVERGENCE_FACTOR,
            slack: 0.5,
            ..BeamLimits::from_width(2)
        });
        beam
    }

    fn insert_nodes(beam: &mut Beam, nodes: impl IntoIterator<Item = u32>) {
        let create_candidate = |node| Candidate::new(node, 100.0 + node as f32);
        beam.insert_candidates(&Vec::from_iter(nodes.into_iter().map(create_candidate)));
    }

    #[test]
    fn widen_while_results_are_found_until_saturated() {
        let mut beam = create_beam();
        insert_nodes(&mut beam, 10..30);
        assert_eq!(beam.get_candidates().len(), 4);
        assert_eq!(beam.take_next_node(), Some(10));
        insert_nodes(&mut beam, (14..30).chain([1]));
        assert_eq!(beam.get_candidates().len(), CONVERGENCE_FACTOR);
        assert_eq!(beam.take_next_node(), Some(1));
        assert!(!beam.is_saturated());
        insert_nodes(&mut beam, 20..30);
        assert!(beam.is_saturated());
        assert_eq!(beam.take_next_node(), None);
    }

    #[test]
    fn admit_no_dropped_node_after_duplicates_are_removed() {
        let mut beam = create_beam();
        insert_nodes(&mut beam, [1, 2, 2, 2, 3, 4]);
        let admits_node = |beam: &Beam, node: u32| beam.find_admitted(&[100.0 + node as f32]) == 1;
        assert!(!admits_node(&beam, 3));
        // Expanding a result would widen the beam.
        beam.limits.result_count = 0;
        while beam.take_next_node().is_some() {}
        beam.limits.result_count = 1;
        insert_nodes(&mut beam, []);
        assert_eq!(beam.get_candidates().len(), 2);
        assert!(!admits_node(&beam, 3));
    }

    #[test]
    fn order_candidates_by_distance_and_keep_their_fields() {
        let distances = [
            f32::NEG_INFINITY,
            -2.5,
            -1e-30,
            0.0,
            1e-30,
            3.0,
            f32::INFINITY,
        ];
        let candidates = distances.map(|distance| Candidate::new(u32::MAX - 1, distance));
        assert!(candidates.is_sorted());
        for (candidate, distance) in candidates.into_iter().zip(distances) {
            assert_eq!(candidate.get_node(), u32::MAX - 1);
            assert_eq!(candidate.get_distance().to_bits(), distance.to_bits() & !1);
        }
    }
}
