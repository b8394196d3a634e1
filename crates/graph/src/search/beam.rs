//! The sorted list of the nearest nodes that a traversal has expanded, and the rule that ends it.

/// The last result counts as at least this fraction of the distance margin beyond the first. Results that are
/// closer together are near-duplicates, which say as little about unseen nodes as one result does.
const MIN_SPREAD_PER_DISTANCE_MARGIN: f32 = 0.3;

/// A node with its distance, in one integer that sorts by distance and then by node.
///
/// Bits 33..64 hold the distance without its lowest bit, and bits 1..33 the node.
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
}

/// A traversal has converged once it has expanded the nearest `width` candidates, and all nodes within
/// `distance_margin` of the candidate at rank `result_count`.
#[derive(Clone, Copy, Default)]
pub struct BeamLimits {
    /// At least `result_count`, which is positive.
    pub width: usize,
    /// The candidates that the beam retains. At least `width`.
    pub max_width: usize,
    pub result_count: usize,
    /// A fraction of the distance from `least_distance` to that candidate.
    pub distance_margin: f32,
    pub least_distance: f32,
    /// No node at this distance or beyond is expanded.
    pub max_distance: f32,
    /// The budget of the whole run.
    pub max_expansion_count: usize,
}

impl BeamLimits {
    pub fn from_width(width: usize) -> Self {
        Self {
            width,
            max_width: width,
            result_count: 1,
            distance_margin: 0.0,
            least_distance: 0.0,
            max_distance: f32::INFINITY,
            max_expansion_count: usize::MAX,
        }
    }
}

#[derive(Default)]
pub struct Beam {
    /// They may change between two calls of `Traversal::expand_nodes`.
    pub limits: BeamLimits,
    candidates: Vec<Candidate>,
    /// Every measured node that is nearer has been expanded. It is infinite if all have.
    pub(super) radius: f32,
}

impl Beam {
    pub(super) fn reset_limits(&mut self, limits: BeamLimits) {
        self.candidates.clear();
        (self.limits, self.radius) = (limits, f32::INFINITY);
    }

    /// Returns the nearest `width` candidates and all within the radius, nearest first.
    pub fn get_candidates(&self) -> &[Candidate] {
        let count = self.count_nearer(self.radius);
        &self.candidates[..count.max(self.limits.width).min(self.candidates.len())]
    }

    pub fn count_nearer(&self, bound: f32) -> usize {
        (self.candidates).partition_point(|other| other.get_distance() < bound)
    }

    /// Returns whether it has fewer than `width` candidates, so that it has rejected none.
    pub fn is_complete(&self) -> bool {
        self.candidates.len() < self.limits.width
    }

    /// Returns the distance of the candidate at rank `result_count`, or infinity.
    #[inline(always)]
    pub fn get_result_distance(&self) -> f32 {
        let last_result = self.candidates.get(self.limits.result_count - 1);
        last_result.map_or(f32::INFINITY, |candidate| candidate.get_distance())
    }

    /// Returns the distance below which nodes are expanded. It excludes ties with the last candidate,
    /// so that equal vectors cannot keep a traversal of a fixed width going.
    #[inline(always)]
    pub fn compute_bound(&self) -> f32 {
        let BeamLimits {
            width,
            distance_margin,
            least_distance,
            max_distance,
            ..
        } = self.limits;
        let Some(last) = self.candidates.get(width - 1) else {
            return max_distance;
        };
        let add_distance_margin = |distance: f32, distance_margin| {
            distance + distance_margin * (distance - least_distance).max(0.0)
        };
        let first_distance = self.candidates[0].get_distance();
        let result_distance = add_distance_margin(
            first_distance,
            MIN_SPREAD_PER_DISTANCE_MARGIN * distance_margin,
        );
        let distance_margin_bound = add_distance_margin(
            result_distance.max(self.get_result_distance()),
            distance_margin,
        );
        let bound = last
            .get_distance()
            .max(distance_margin_bound)
            .min(max_distance);
        // A negative distance is rounded up in a candidate.
        if bound < 0.0 {
            bound.next_down()
        } else {
            bound
        }
    }

    #[inline(always)]
    pub(super) fn insert_candidate(&mut self, candidate: Candidate) {
        let rank = self.candidates.partition_point(|&other| other < candidate);
        self.candidates.insert(rank, candidate);
        self.candidates.truncate(self.limits.max_width);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bound_a_full_beam_by_its_last_candidate_or_by_the_distance_margin() {
        let mut beam = Beam::default();
        beam.reset_limits(BeamLimits::from_width(3));
        for (distance, expected_bound) in [
            (9.0, f32::INFINITY),
            (4.0, f32::INFINITY),
            (5.0, 9.0),
            (1.0, 5.0),
        ] {
            beam.insert_candidate(Candidate::new(0, distance));
            assert_eq!(beam.compute_bound(), expected_bound);
        }
        (beam.limits.result_count, beam.limits.distance_margin) = (2, 0.5);
        assert_eq!(beam.compute_bound(), 6.0);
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
