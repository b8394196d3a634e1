//! A traversal in which a group counts as one node, and each norm band has its own frontier.
//!
//! A *group* is a set of vectors that are much nearer to each other than to the query, such as
//! near-duplicates or placeholders. One group can fill a beam and shorten its slack, and so can one
//! band. Within a group the coarse traversal follows only the links to the best members, so its cost
//! does not depend on the sizes of the groups.
//!
//! Invariant: it only adds nodes to an ordinary traversal, and one run expands at most
//! the budget of the first stage. `journal/coarse-traversal.md` has the measurements
//! behind the constants.

use super::beam::Candidate;
use super::link_probe::{LinkLists, LinkProbe};
use super::task::{MergeBuffers, Results, SearchTask};
use super::{Neighbor, REQUIRED_SLACK_FRACTION};
use crate::config::MAX_ROW_WIDTH;
use crate::norm_bands::find_band_index;
use hashbrown::HashSet;
use smallvec::SmallVec;
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::mem::take;
use std::ops::Range;
use vecgraft_distance::DistancePredictions;

/// The nodes of a list that are compared with one of its nodes.
const SAMPLE_LENGTH: usize = 8;
/// A link lies within a group if it is shorter than this fraction of the way from its source to the
/// query, or than this multiple of the diameter of the group in the ordinary beam.
const MAX_GROUP_LINK_FRACTION: f32 = 0.25;
const MAX_DIAMETER_MULTIPLE: f32 = 1.2;
/// The results, or a whole beam, are in a group if most of their sample is within this fraction.
const RESULT_GROUP_FRACTION: f32 = 1.0 / 3.0;
const BEAM_GROUP_FRACTION: f32 = 0.5;
/// A beam at the center of the data is within this one. Its nodes lead in no direction.
const CENTRAL_GROUP_FRACTION: f32 = 0.75;
/// Several groups share a beam if one node of its sample is within this fraction.
const SHARED_BEAM_FRACTION: f32 = 0.1;
/// A node with this many links within a group takes no room in the beam of its band.
const MIN_GROUP_LINK_COUNT: usize = 3;
/// The members that are expanded after the best one of a group. They link to the query's side.
const FURTHER_MEMBER_COUNT: usize = 4;
/// By the triangle inequality, a node beyond this multiple of the distance of the results is farther
/// from every better result than they are.
const MAX_DISTANCE_MULTIPLE: f32 = 4.0;
/// The ordinary traversal covers a band that has one of this many nodes of its beam, unless gaps
/// separate it from all large bands. Its slack would include those.
const COVERED_DIVISOR: usize = 4;
/// A step expands this fraction of the nodes expanded so far in each band. Their reads overlap.
const STEP_DIVISOR: usize = 16;
/// The buffers of a traversal that has visited more nodes are freed after it.
const MAX_RETAINED_NODE_COUNT: usize = 1 << 16;

/// Returns the typical length of a link in the group that the sorted `candidates` lie in, or 0 if
/// several groups share them. Those can still yield to nearer nodes if the traversal `is_paused`.
fn measure_group_diameter(
    probe: &mut impl LinkProbe,
    candidates: &[Candidate],
    result_count: usize,
    is_paused: bool,
    lists: &mut LinkLists,
) -> Option<f32> {
    if candidates.len() < SAMPLE_LENGTH {
        return None;
    }
    lists.clear_lists();
    for list in [
        &candidates[..result_count.clamp(SAMPLE_LENGTH, candidates.len())],
        candidates,
    ] {
        let source = list[list.len() * 2 / 3].get_node();
        let nodes = list.iter().map(|candidate| candidate.get_node());
        let sample = nodes.step_by(list.len().div_ceil(SAMPLE_LENGTH));
        lists.push_list(source, sample.filter(|&node| node != source));
    }
    probe.measure_links(lists);
    let beam_start = lists.ranges[1].start;
    let beam_fraction = match probe.is_source_central(lists, beam_start) {
        true => CENTRAL_GROUP_FRACTION,
        false => BEAM_GROUP_FRACTION,
    };
    let fractions = [
        (RESULT_GROUP_FRACTION, None),
        (beam_fraction, (!is_paused).then_some(SHARED_BEAM_FRACTION)),
    ];
    let diameters = (lists.ranges.iter().zip(fractions)).filter_map(
        |(range, (group_fraction, shared_fraction))| {
            let (&mut query_length, lengths) = lists.lengths[range.clone()].split_first_mut()?;
            lengths.sort_unstable_by(f32::total_cmp);
            let median = lengths.get(lengths.len() / 2)?.max(0.0);
            match median < group_fraction * query_length {
                true => Some(median),
                false => (lengths[0].max(0.0) < shared_fraction? * query_length).then_some(0.0),
            }
        },
    );
    diameters.reduce(f32::max)
}

/// The scratch memory of a `CoarseTraversal`.
#[derive(Default)]
struct TraversalBuffers {
    frontiers: Vec<Frontier>,
    visited_nodes: HashSet<u32>,
    neighbors: Vec<Neighbor>,
    merge: MergeBuffers,
}

/// The coarse traversals of one search.
#[derive(Default)]
pub(super) struct CoarseSearch {
    /// The distinct nodes from which the ordinary traversal continues.
    pub nodes: Vec<u32>,
    /// Nodes measured in this search.
    pub distance_count: usize,
    /// Nodes expanded since the owner last took this count.
    pub expansion_count: usize,
    pub lists: LinkLists,
    buffers: TraversalBuffers,
    predictions: DistancePredictions,
    has_run: bool,
    has_met_group: bool,
}

impl CoarseSearch {
    pub fn clear_search(&mut self) {
        self.nodes.clear();
        (self.distance_count, self.has_run, self.has_met_group) = (0, false, false);
    }

    /// Fills `nodes`, once for the bands and once for a group, if the sorted `candidates` of the
    /// ordinary traversal need that. It then returns the origin of that traversal's slack from now
    /// on, which has been `least_distance`.
    pub fn find_nodes(
        &mut self,
        probe: &mut impl LinkProbe,
        task: &SearchTask<'_>,
        candidates: &[Candidate],
        least_distance: f32,
        is_paused: bool,
    ) -> Option<f32> {
        if self.has_met_group {
            return None;
        }
        let diameter = measure_group_diameter(
            probe,
            candidates,
            task.query.result_count,
            is_paused,
            &mut self.lists,
        );
        if diameter.is_none() && (self.has_run || task.bands.is_empty()) {
            return None;
        }
        (self.has_run, self.has_met_group) = (true, diameter.is_some());
        self.nodes.clear();
        let least_distances = task
            .bands
            .iter()
            .map(|band| -task.query_norm * band.max_norm);
        let least_distances =
            least_distances.chain(task.bands.is_empty().then_some(least_distance));
        let (mut buffers, frontier_count) = (take(&mut self.buffers), task.bands.len().max(1));
        buffers.visited_nodes.clear();
        buffers.neighbors.clear();
        (buffers.frontiers).resize_with(frontier_count, Frontier::default);
        for (frontier, least_distance) in buffers.frontiers.iter_mut().zip(least_distances) {
            frontier.reset_progress(least_distance);
        }
        let mut traversal = CoarseTraversal {
            search: self,
            task,
            results: Results {
                task,
                buffers: &mut buffers.merge,
                neighbors: &mut buffers.neighbors,
            },
            frontiers: &mut buffers.frontiers,
            visited_nodes: &mut buffers.visited_nodes,
            min_link_length: MAX_DIAMETER_MULTIPLE * diameter.unwrap_or(0.0),
        };
        traversal.traverse_links(
            probe,
            &candidates[..candidates.len().min(task.query.get_beam_width())],
        );
        let band_origin = traversal.find_slack_origin();
        if buffers.visited_nodes.len() <= MAX_RETAINED_NODE_COUNT {
            self.buffers = buffers;
        }
        self.nodes.extend(task.view.get_norm_points());
        self.nodes.sort_unstable();
        self.nodes.dedup();
        Some(band_origin.map_or(least_distance, |origin| origin.max(least_distance)))
    }
}

/// How much of a band's search is left to the coarse traversal.
#[derive(Clone, Copy, Default, PartialEq)]
enum Extent {
    /// The ordinary traversal covers the band.
    None,
    /// Its slack extends into the band, whose norms continue those of a covered one.
    Beam,
    #[default]
    BeamAndSlack,
}

/// The progress within one band, or among all nodes of a field without bands.
#[derive(Default)]
struct Frontier {
    candidates: BinaryHeap<Reverse<Candidate>>,
    extent: Extent,
    /// No node of the band is nearer. The slack is measured from here.
    least_distance: f32,
    /// Of all candidates so far.
    nearest_distance: f32,
    /// Of the nearest expanded nodes that are in no group, in ascending order.
    beam_distances: Vec<f32>,
    expansion_count: usize,
}

impl Frontier {
    fn reset_progress(&mut self, least_distance: f32) {
        self.candidates.clear();
        self.beam_distances.clear();
        (self.extent, self.expansion_count) = (Extent::BeamAndSlack, 0);
        (self.least_distance, self.nearest_distance) = (least_distance, f32::INFINITY);
    }

    /// Returns the distance below which candidates are expanded. The results are within `result_bound`.
    fn compute_bound(&self, task: &SearchTask<'_>, result_bound: f32) -> f32 {
        let (origin, has_bands) = (self.least_distance, !task.bands.is_empty());
        let slack_factor = match self.extent {
            _ if has_bands && origin >= result_bound => return f32::NEG_INFINITY,
            Extent::None => return f32::NEG_INFINITY,
            Extent::Beam => 1.0,
            Extent::BeamAndSlack => 1.0 + REQUIRED_SLACK_FRACTION * task.query.slack,
        };
        let scale_distance = |distance: f32, factor: f32| origin + factor * (distance - origin);
        let width = get_band_width(task);
        let mut bound = scale_distance(
            self.nearest_distance.max(result_bound),
            MAX_DISTANCE_MULTIPLE,
        );
        // The results may all be in one group, so the band's own nodes set its slack.
        if let Some(&last_distance) = self.beam_distances.get(width - 1) {
            let result_distance =
                self.beam_distances[task.query.result_count - 1].max(result_bound);
            bound = bound.min(last_distance.max(scale_distance(result_distance, slack_factor)));
        }
        // A result that needs a cosine below a half does not stand out from the nodes that lead to it.
        if has_bands && self.expansion_count >= width && result_bound > origin / 2.0 {
            bound = bound.min(scale_distance(result_bound, slack_factor));
        }
        bound
    }
}

/// It exceeds `result_count`.
fn get_band_width(task: &SearchTask<'_>) -> usize {
    task.query.get_beam_width() / 2
}

struct CoarseTraversal<'a> {
    search: &'a mut CoarseSearch,
    task: &'a SearchTask<'a>,
    /// Their distances are upper bounds.
    results: Results<'a>,
    frontiers: &'a mut [Frontier],
    visited_nodes: &'a mut HashSet<u32>,
    /// A shorter link lies within a group.
    min_link_length: f32,
}

impl CoarseTraversal<'_> {
    /// Starts from the ordinary `beam` and the entry points. Lists the expanded nodes and the results.
    fn traverse_links(&mut self, probe: &mut impl LinkProbe, beam: &[Candidate]) {
        let beam_nodes = beam.iter().map(|candidate| candidate.get_node());
        self.search.lists.clear_lists();
        for node in beam_nodes.chain(self.task.view.entry_points.iter().copied()) {
            self.search.lists.push_list(node, []);
        }
        self.measure_lists(probe);
        (0..self.search.lists.nodes.len()).for_each(|index| self.push_candidate(index));
        if !self.search.has_met_group {
            self.limit_covered_bands(beam.len());
        }
        while self.list_next_rows(probe.get_node_limit()) {
            self.measure_lists(probe);
            for list_index in 0..self.search.lists.ranges.len() {
                self.follow_links(self.search.lists.ranges[list_index].clone());
            }
        }
        self.search.expansion_count += self.search.nodes.len();
        (self.search.nodes).extend(
            self.results
                .neighbors
                .iter()
                .map(|neighbor| neighbor.node.0),
        );
    }

    /// The first `beam_length` nodes of the lists are those of the ordinary beam.
    fn limit_covered_bands(&mut self, beam_length: usize) {
        let (bands, norms) = (self.task.bands, &self.search.lists.norms[..beam_length]);
        for (index, band) in bands.iter().enumerate() {
            let members = norms
                .iter()
                .filter(|&&norm| find_band_index(bands, norm) == index);
            if members.count() * COVERED_DIVISOR > beam_length
                && (bands.iter()).any(|other| other.is_large() && other.gap_count == band.gap_count)
            {
                for (other, frontier) in bands.iter().zip(self.frontiers.iter_mut()) {
                    if other.gap_count == band.gap_count && frontier.extent != Extent::None {
                        frontier.extent = Extent::Beam;
                    }
                }
                self.frontiers[index].extent = Extent::None;
            }
        }
    }

    /// Returns the least distance of the longest covered band, or else of the shortest large one that
    /// can hold results. The slack of a longer band would include all nodes of that one.
    fn find_slack_origin(&self) -> Option<f32> {
        let list_bands = || self.task.bands.iter().zip(self.frontiers.iter());
        let result_bound = self.results.get_bound();
        (list_bands().find(|(_, frontier)| frontier.extent == Extent::None))
            .or_else(|| {
                list_bands().rfind(|(band, frontier)| {
                    band.is_large() && frontier.least_distance < result_bound
                })
            })
            .map(|(_, frontier)| frontier.least_distance)
    }

    fn measure_lists(&mut self, probe: &mut impl LinkProbe) {
        let (lists, bound) = (&mut self.search.lists, self.results.get_bound());
        probe.measure_links(lists);
        self.search.distance_count += lists.nodes.len();
        let predictions = &mut self.search.predictions;
        let near_nodes = lists
            .list_distances()
            .filter(|&(_, distance)| distance < bound);
        (self.results).add_nodes(near_nodes.map(|(node, distance)| {
            (node, probe.compute_upper_bound(node, distance, predictions))
        }));
    }

    /// Adds the node at `index` of the lists to the frontier of its band.
    fn push_candidate(&mut self, index: usize) {
        let lists = &self.search.lists;
        let (node, distance) = (lists.nodes[index], lists.distances[index]);
        if self.visited_nodes.insert(node) {
            let frontier =
                &mut self.frontiers[find_band_index(self.task.bands, lists.norms[index])];
            frontier
                .candidates
                .push(Reverse(Candidate::new(node, distance)));
            frontier.nearest_distance = frontier.nearest_distance.min(distance);
        }
    }

    /// Fills the lists with the rows of the next step. Returns whether there are any.
    fn list_next_rows(&mut self, node_limit: u32) -> bool {
        let (task, CoarseSearch { lists, nodes, .. }) = (self.task, &mut *self.search);
        let max_count = task.get_expansion_limit();
        lists.clear_lists();
        for frontier in self.frontiers.iter_mut() {
            let bound = frontier.compute_bound(task, self.results.get_bound());
            let step_end = max_count.min(nodes.len() + 1 + frontier.expansion_count / STEP_DIVISOR);
            while nodes.len() < step_end
                && let Some(&Reverse(next)) = frontier.candidates.peek()
                && next.get_distance() < bound
            {
                frontier.candidates.pop();
                frontier.expansion_count += 1;
                nodes.push(next.get_node());
                lists.push_row(task.rows, next.get_node(), |target| target < node_limit);
            }
        }
        !lists.nodes.is_empty()
    }

    /// Follows the links of the row at `range` of the lists.
    fn follow_links(&mut self, range: Range<usize>) {
        let lists = &self.search.lists;
        let (distance, norm) = (lists.distances[range.start], lists.norms[range.start]);
        let min_length =
            (MAX_GROUP_LINK_FRACTION * lists.lengths[range.start]).max(self.min_link_length);
        let (mut members, others): (SmallVec<[usize; MAX_ROW_WIDTH]>, _) = range
            .skip(1)
            .partition(|&index| lists.lengths[index] <= min_length);
        let frontier = &mut self.frontiers[find_band_index(self.task.bands, norm)];
        if members.len() < MIN_GROUP_LINK_COUNT || frontier.extent == Extent::Beam {
            let distances = &mut frontier.beam_distances;
            distances.insert(
                distances.partition_point(|&other| other < distance),
                distance,
            );
            distances.truncate(get_band_width(self.task));
        }
        members.sort_unstable_by(|&left, &right| {
            (lists.distances[left].total_cmp(&lists.distances[right])).then(left.cmp(&right))
        });
        // Equal vectors lead to no further member.
        members.truncate(match members.first().map(|&index| lists.distances[index]) {
            Some(best_distance) if best_distance < distance => 1,
            Some(best_distance) if best_distance > distance => FURTHER_MEMBER_COUNT,
            _ => 0,
        });
        (members.into_iter().chain(others)).for_each(|index| self.push_candidate(index));
    }
}
