//! Finds the nodes that hold the traversal of an insert or an audit back, and measures distances as if
//! they were ordinary.
//!
//! A *hub* is near the query without leading to the query's neighbors: a vector at the center of the
//! data, which is nearer to all others than they are to each other, or a member of a group that is
//! much tighter than its distance from the query. Hubs fill a beam.
//!
//! A second traversal therefore *lifts* each node that is nearer to the hub than the query is: it adds
//! the difference of those two squared distances. That puts the hub's group at twice its distance,
//! like vectors that are orthogonal to the query as seen from the hub, and leaves the others in place.
//! The lifted traversal only adds candidates, so a wrong hub costs time and not recall.

use crate::codes::is_central;
use crate::rows::FREE;
use crate::search::beam::Candidate;
use crate::search::probe::{CodeProbe, ExactProbe, Probe};
use crate::search::traversal::Traversal;
use vecgraft_distance::{CodeQuery, ExactQuery, Measure};
use vecgraft_model::SlotIndex;

/// Each hub of a search costs one more traversal.
const MAX_HUB_COUNT: usize = 4;
/// The nodes of a list that are compared with a possible hub, and the shortest list of results.
const SAMPLE_LENGTH: usize = 8;
/// A node is a hub if most of that sample is within this fraction of its radius, or if it is central.
const GROUP_RADIUS_FRACTION: f32 = 1.0 / 3.0;
/// Several groups can fill a list without any being the majority. So in a list longer than
/// `MAX_NARROW_LENGTH`, one other node of the sample within this fraction suffices.
const TIGHT_RADIUS_FRACTION: f32 = 0.1;
const MAX_NARROW_LENGTH: usize = 32;
/// A node of the sample counts only if it is nearer to the query than the hub by less than this fraction.
const MAX_DESCENT_FRACTION: f32 = 0.2;
/// A node within this fraction of a hub's radius belongs to that hub's group.
const MEMBER_RADIUS_FRACTION: f32 = 0.75;

#[derive(Default)]
pub struct Hub {
    /// Measure from the hub. A probe uses one of the two.
    code_query: CodeQuery,
    exact_query: ExactQuery,
    /// The distance from the hub to the query, or under an inner product to the query's direction.
    radius: f32,
    /// Converts distances from the hub to the units of the search.
    weight: f32,
    /// Distances from the hub up to this value are noise.
    noise_floor: f32,
    /// False if the center of the data is unknown.
    is_central: bool,
    buffer: Vec<u8>,
    estimates: Vec<f32>,
}

impl Hub {
    /// `get_norms` returns the norms of the query and of the hub.
    fn set_radius(
        &mut self,
        measure: Measure,
        distance: f32,
        get_norms: impl FnOnce() -> [f32; 2],
    ) {
        (self.radius, self.weight) = (distance, 1.0);
        if measure == Measure::InnerProduct {
            let [query_norm, hub_norm] = get_norms();
            self.weight = query_norm / (2.0 * hub_norm);
            self.radius = (query_norm * hub_norm + distance) / self.weight;
        }
    }
}

/// Returns the measure between stored vectors for a search under `measure`.
fn get_hub_measure(measure: Measure) -> Measure {
    match measure {
        Measure::InnerProduct => Measure::L2,
        measure => measure,
    }
}

pub trait HubProbe: Probe {
    /// Makes `hub` describe `candidate`, which this probe has measured.
    fn load_hub(&self, candidate: Candidate, hub: &mut Hub);

    /// Replaces `distances` with the distances from `hub` to `nodes`.
    fn measure_from_hub(&mut self, hub: &mut Hub, nodes: &[u32], distances: &mut Vec<f32>);
}

impl HubProbe for CodeProbe<'_> {
    fn load_hub(&self, candidate: Candidate, hub: &mut Hub) {
        let (measure, mut estimates) =
            (self.query.get_measure(), std::mem::take(&mut hub.estimates));
        self.rows
            .read_code(self.codes, candidate.get_node(), |code| {
                hub.code_query.set_code(code, get_hub_measure(measure));
                hub.noise_floor = CodeQuery::compute_noise_floor(code, get_hub_measure(measure));
                hub.set_radius(measure, candidate.get_distance(), || {
                    let hub_norm = self.codes.estimate_norm(code, &mut estimates);
                    [self.query.compute_norm(), hub_norm]
                });
                hub.is_central = is_central(code, get_hub_measure(measure), hub.radius);
            });
        hub.estimates = estimates;
    }

    #[inline(always)]
    fn measure_from_hub(&mut self, hub: &mut Hub, nodes: &[u32], distances: &mut Vec<f32>) {
        (self.rows).estimate_distances(self.codes, &hub.code_query, nodes, distances);
    }
}

impl HubProbe for ExactProbe<'_> {
    fn load_hub(&self, candidate: Candidate, hub: &mut Hub) {
        let (node, query) = (candidate.get_node(), &self.scratch.query);
        (hub.radius, hub.noise_floor, hub.is_central) = (0.0, 0.0, false);
        if self.rows.get_state(node) != FREE {
            let (measure, format) = (query.get_measure(), query.get_format());
            let vector = self.vectors.read_vector(SlotIndex(node), &mut hub.buffer);
            (hub.exact_query).set_vector(get_hub_measure(measure), format, vector);
            let hub_norm = hub.exact_query.compute_norm();
            hub.set_radius(measure, candidate.get_distance(), || {
                [query.compute_norm(), hub_norm]
            });
        }
    }

    /// `measure_vectors` may assume the query of the search, so this reads the vectors.
    fn measure_from_hub(&mut self, hub: &mut Hub, nodes: &[u32], distances: &mut Vec<f32>) {
        (self.scratch).list_used_nodes(self.rows, nodes, distances);
        let (used_nodes, indexes) = (&self.scratch.nodes, &self.scratch.indexes);
        (self.vectors).visit_vectors(used_nodes, &mut hub.buffer, &mut |index, vector| {
            distances[indexes[index]] = hub.exact_query.compute_distance(vector);
        });
    }
}

/// The hubs of one search.
#[derive(Default)]
pub struct Hubs {
    hubs: [Hub; MAX_HUB_COUNT],
    count: usize,
    /// Whether only a group that is the majority of a list makes a hub.
    pub requires_majority: bool,
    nodes: Vec<u32>,
    distances: Vec<f32>,
}

impl Hubs {
    pub fn clear_hubs(&mut self) {
        (self.count, self.requires_majority) = (0, false);
    }

    /// Adds a hub if one that is not known yet dominates the sorted `candidates`, or their nearest
    /// `result_count`. Returns whether it did.
    fn add_hub(
        &mut self,
        probe: &mut impl HubProbe,
        candidates: &[Candidate],
        result_count: usize,
    ) -> bool {
        let (results, others) =
            candidates.split_at(result_count.max(SAMPLE_LENGTH).min(candidates.len()));
        let has_hub = self.count < MAX_HUB_COUNT
            && !results.is_empty()
            && (self.try_hub(probe, results)
                || !others.is_empty() && self.try_hub(probe, candidates));
        self.count += usize::from(has_hub);
        has_hub
    }

    /// Loads a node of `candidates` into the next of `hubs`, and returns whether it is a new hub.
    fn try_hub(&mut self, probe: &mut impl HubProbe, candidates: &[Candidate]) -> bool {
        let candidate = candidates[candidates.len() * 2 / 3];
        let (known_hubs, [hub, ..]) = self.hubs.split_at_mut(self.count) else {
            return false;
        };
        for known_hub in known_hubs {
            probe.measure_from_hub(known_hub, &[candidate.get_node()], &mut self.distances);
            if self.distances[0] < MEMBER_RADIUS_FRACTION * known_hub.radius {
                return false;
            }
        }
        probe.load_hub(candidate, hub);
        if !(hub.radius > hub.noise_floor && (hub.radius * hub.weight).is_finite()) {
            return false;
        }
        if hub.is_central {
            return true;
        }
        let sample = (candidates.iter()).step_by(candidates.len().div_ceil(SAMPLE_LENGTH));
        self.nodes.clear();
        self.nodes
            .extend(sample.clone().map(|other| other.get_node()));
        probe.measure_from_hub(hub, &self.nodes, &mut self.distances);
        // On a slope towards the query, as at the edge of the data, the nodes do lead somewhere.
        let min_distance =
            candidate.get_distance() - MAX_DESCENT_FRACTION * hub.weight * hub.radius;
        let count_members = |radius_fraction: f32| {
            let members =
                (self.distances.iter().zip(sample.clone())).filter(|&(&distance, other)| {
                    distance < radius_fraction * hub.radius && other.get_distance() > min_distance
                });
            members.count()
        };
        let own_count = usize::from(self.nodes.contains(&candidate.get_node()));
        self.nodes.len() > 1 && 2 * count_members(GROUP_RADIUS_FRACTION) > self.nodes.len()
            || !self.requires_majority
                && candidates.len() > MAX_NARROW_LENGTH
                && count_members(TIGHT_RADIUS_FRACTION) > own_count
    }

    fn lift_probe<'a, Inner>(&'a mut self, inner: &'a mut Inner) -> LiftedProbe<'a, Inner> {
        LiftedProbe { inner, hubs: self }
    }
}

pub struct LiftedProbe<'a, Inner> {
    inner: &'a mut Inner,
    hubs: &'a mut Hubs,
}

impl<Inner: HubProbe> Probe for LiftedProbe<'_, Inner> {
    #[inline(always)]
    fn get_node_limit(&self) -> u32 {
        self.inner.get_node_limit()
    }

    #[inline(always)]
    fn prefetch_node(&self, node: u32) {
        self.inner.prefetch_node(node);
    }

    #[inline(always)]
    fn prefetch_nodes(&self, nodes: &[u32]) {
        self.inner.prefetch_nodes(nodes);
    }

    /// Not inlined, because few searches have a hub.
    #[inline(never)]
    fn measure_nodes(&mut self, nodes: &[u32], distances: &mut Vec<f32>) {
        self.inner.measure_nodes(nodes, distances);
        let Hubs {
            hubs,
            count,
            distances: hub_distances,
            ..
        } = &mut *self.hubs;
        for hub in &mut hubs[..*count] {
            self.inner.measure_from_hub(hub, nodes, hub_distances);
            for (distance, hub_distance) in distances.iter_mut().zip(&*hub_distances) {
                *distance += hub.weight * (hub.radius - hub_distance).max(0.0);
            }
        }
    }
}

/// The lifted traversals of one search.
#[derive(Default)]
pub struct HubSearch {
    pub hubs: Hubs,
    /// Holds the last of them.
    pub traversal: Traversal,
    /// The nodes in the beams of all of them.
    pub nodes: Vec<u32>,
}

impl HubSearch {
    pub fn clear_search(&mut self) {
        self.hubs.clear_hubs();
        self.nodes.clear();
    }

    /// Calls `traverse`, which must start from entry points, with a probe that lifts all hubs.
    fn traverse_lifted<Inner: HubProbe>(
        &mut self,
        probe: &mut Inner,
        traverse: &mut impl FnMut(&mut Traversal, &mut LiftedProbe<'_, Inner>),
    ) {
        traverse(&mut self.traversal, &mut self.hubs.lift_probe(probe));
        let candidates = self.traversal.beam.get_candidates();
        (self.nodes).extend(candidates.iter().map(|candidate| candidate.get_node()));
    }

    /// Calls `traverse` with a lifted probe for each new hub of the sorted `candidates`, or of the
    /// resulting beam. It must start from entry points. Returns whether there was a new hub.
    pub fn bypass_hubs<Inner: HubProbe>(
        &mut self,
        probe: &mut Inner,
        candidates: &[Candidate],
        result_count: usize,
        mut traverse: impl FnMut(&mut Traversal, &mut LiftedProbe<'_, Inner>),
    ) -> bool {
        if !self.hubs.add_hub(probe, candidates, result_count) {
            return false;
        }
        loop {
            self.traverse_lifted(probe, &mut traverse);
            let candidates = self.traversal.beam.get_candidates();
            if !self.hubs.add_hub(probe, candidates, result_count) {
                return true;
            }
        }
    }
}
