//! The sorted list of the nearest nodes that a traversal has found.

use vecgraft_distance::{MAX_SELECTION_LENGTH, SortedKeys, find_values_below};

/// The last result counts as at least this fraction of the slack beyond the first. Results that are
/// closer together are near-duplicates, which say as little about unseen nodes as one result does.
const MIN_SPREAD_PER_SLACK: f32 = 0.3;
/// A widest beam that covers this fraction of the slack is accepted. On real embeddings 2 to 3% of
/// the queries fill it, and scanning for all of them doubles the mean cost for 0.002 of recall.
const REQUIRED_SLACK_FRACTION: f32 = 0.7;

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

/// Which candidates a beam keeps: the nearest `width`, and beyond them, up to `max_width` in all,
/// those within `slack` of the candidate at rank `result_count`.
#[derive(Clone, Copy, Default)]
pub struct BeamLimits {
    pub width: usize,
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
    is_full: bool,
    /// The distance at `REQUIRED_SLACK_FRACTION` of the slack.
    required_distance: f32,
    /// The least distance beyond which `max_width` has dropped nodes.
    truncation_distance: f32,
}

impl Beam {
    pub fn reset_limits(&mut self, limits: BeamLimits) {
        self.keys.truncate_keys(0);
        (self.limits, self.cursor, self.bound, self.is_full) = (limits, 0, f32::NAN, false);
        (self.required_distance, self.truncation_distance) = (f32::NEG_INFINITY, f32::INFINITY);
    }

    #[inline(always)]
    pub fn get_candidates(&self) -> &[Candidate] {
        bytemuck::cast_slice(self.keys.get_keys())
    }

    /// Returns whether no node has been rejected or dropped.
    pub fn is_complete(&self) -> bool {
        !self.is_full
    }

    /// Returns whether `max_width` has dropped nodes within `required_distance`. The beam can be
    /// shorter than that by now, because it removes duplicates.
    pub fn is_saturated(&self) -> bool {
        self.limits.slack > 0.0 && self.truncation_distance <= self.required_distance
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
        let mut kept_count = candidates.len().min(max_width);
        while kept_count > width && candidates[kept_count - 1].get_distance() >= slack_bound {
            kept_count -= 1;
        }
        let last_distance = candidates[kept_count - 1].get_distance();
        self.bound = if kept_count < max_width {
            last_distance.max(slack_bound)
        } else {
            self.truncation_distance = self.truncation_distance.min(last_distance);
            last_distance
        };
        self.required_distance = add_slack(result_distance, REQUIRED_SLACK_FRACTION * slack);
        self.is_full = true;
        self.keys.truncate_keys(kept_count);
        self.cursor = self.cursor.min(kept_count);
    }

    /// Returns the nearest node that is not expanded, and marks it as expanded.
    #[inline(always)]
    pub fn take_next_node(&mut self) -> Option<u32> {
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
                return Some(candidate.get_node());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stay_saturated_after_removing_a_duplicate() {
        let mut beam = Beam::default();
        beam.reset_limits(BeamLimits {
            max_width: 4,
            slack: 0.5,
            ..BeamLimits::from_width(2)
        });
        let create_candidate = |node| Candidate::new(node, 100.0 + node as f32);
        beam.insert_candidates(&[1, 2, 3].map(create_candidate));
        assert!(!beam.is_saturated());
        beam.insert_candidates(&[1, 4].map(create_candidate));
        while beam.take_next_node().is_some() {}
        assert_eq!(beam.get_candidates().len(), 3);
        assert!(beam.is_saturated());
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
