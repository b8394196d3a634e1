//! A traversal in which a group counts as one node, and each norm band has its own frontier.
//!
//! A *group* is a set of vectors that are much nearer to each other than to the query, such as
//! near-duplicates or placeholders. One group can fill a beam and shorten its distance margin, and so can one
//! band. Within a group the coarse traversal follows only the links to the best members, so its cost
//! does not depend on the sizes of the groups.
//!
//! Invariant: it only adds nodes to an ordinary traversal, and one run expands at most
//! the budget of the first stage. `journal/coarse-traversal.md` has the measurements
//! behind the constants.

use super::beam::Candidate;
use super::frontier::{Frontier, list_set_bits};
use super::link_probe::{LinkLists, LinkProbe};
use super::task::{MergeBuffers, Results, SearchTask};
use super::traversal::VisitedNodes;
use super::{Neighbor, REQUIRED_DISTANCE_MARGIN_FRACTION};
use crate::norm_bands::find_band_index;
use std::ops::Range;
use vecgraft_distance::find_values_below;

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
/// A node with this many links within a group does not count toward the beam width of its band.
const MIN_GROUP_LINK_COUNT: u32 = 3;
/// The members that are expanded after the best one of a group. They link to the query's side.
const FURTHER_MEMBER_COUNT: usize = 4;
/// By the triangle inequality, a node beyond this multiple of the distance of the results is farther
/// from every better result than they are.
const MAX_DISTANCE_MULTIPLE: f32 = 4.0;
/// The ordinary traversal covers a band that has one of this many nodes of its beam, unless gaps
/// separate it from all large bands. Its distance margin would include those.
const COVERED_DIVISOR: usize = 4;
/// A step expands this fraction of the nodes expanded so far in each band. Their reads overlap.
const STEP_DIVISOR: usize = 8;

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
    frontiers: Vec<BandProgress>,
    visited_nodes: VisitedNodes,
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
    buffers: Option<TraversalBuffers>,
    step_candidates: Vec<Candidate>,
    /// The expansions that its next run may use. The run subtracts its own.
    pub budget: usize,
    /// The query is foreign, or the seeds from the cells would cost more than a scan of all.
    pub needs_cell_scan: bool,
    has_run: bool,
    has_met_group: bool,
}

impl CoarseSearch {
    pub fn clear_search(&mut self) {
        self.needs_cell_scan = false;
        self.nodes.clear();
        self.budget = usize::MAX;
        (self.distance_count, self.has_run, self.has_met_group) = (0, false, false);
    }

    /// Fills `nodes`, once for the bands and once for a group, if the sorted `candidates` of the
    /// ordinary traversal need that. It then returns the origin of that traversal's distance margin from now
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
        let (mut buffers, frontier_count) = (
            self.buffers.take().unwrap_or_default(),
            task.bands.len().max(1),
        );
        buffers
            .visited_nodes
            .clear_nodes(task.query.get_beam_width());
        buffers.neighbors.clear();
        (buffers.frontiers).resize_with(frontier_count, BandProgress::default);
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
        let band_origin = traversal.find_distance_margin_origin();
        self.buffers = Some(buffers);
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
    /// Its distance margin extends into the band, whose norms continue those of a covered one.
    Beam,
    #[default]
    BeamAndMargin,
}

/// The progress within one band, or among all nodes of a field without bands.
#[derive(Default)]
struct BandProgress {
    candidates: Frontier,
    /// The nodes that the next step adds to `candidates`.
    new_nodes: Vec<u32>,
    new_distances: Vec<f32>,
    extent: Extent,
    /// No node of the band is nearer. The distance margin is measured from here.
    least_distance: f32,
    /// Of all candidates so far.
    nearest_distance: f32,
    /// Of the nearest expanded nodes that are in no group, in ascending order.
    beam_distances: Vec<f32>,
    expansion_count: usize,
}

impl BandProgress {
    fn reset_progress(&mut self, least_distance: f32) {
        self.candidates.clear_nodes();
        self.beam_distances.clear();
        (self.extent, self.expansion_count) = (Extent::BeamAndMargin, 0);
        (self.least_distance, self.nearest_distance) = (least_distance, f32::INFINITY);
    }

    /// Returns the distance below which candidates are expanded. The results are within `result_bound`.
    fn compute_bound(&self, task: &SearchTask<'_>, result_bound: f32, has_met_group: bool) -> f32 {
        let (origin, has_bands) = (self.least_distance, !task.bands.is_empty());
        let distance_margin_factor = match self.extent {
            _ if has_bands && origin >= result_bound => return f32::NEG_INFINITY,
            Extent::None => return f32::NEG_INFINITY,
            Extent::Beam => 1.0,
            Extent::BeamAndMargin => {
                1.0 + REQUIRED_DISTANCE_MARGIN_FRACTION * task.query.distance_margin
            }
        };
        let scale_distance = |distance: f32, factor: f32| origin + factor * (distance - origin);
        let width = get_band_width(task);
        let mut bound = scale_distance(
            self.nearest_distance.max(result_bound),
            MAX_DISTANCE_MULTIPLE,
        );
        // The results may all be in one group, so the band's own nodes set its distance margin.
        if let Some(&last_distance) = self.beam_distances.get(width - 1) {
            let result_distance =
                self.beam_distances[task.query.result_count - 1].max(result_bound);
            bound = bound
                .min(last_distance.max(scale_distance(result_distance, distance_margin_factor)));
        }
        // A result that needs a cosine below a half does not stand out from the nodes that lead to it.
        // That does not hold for a group, which can hide any better result.
        if has_bands
            && !has_met_group
            && self.expansion_count >= width
            && result_bound > origin / 2.0
        {
            bound = bound.min(scale_distance(result_bound, distance_margin_factor));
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
    results: Results<'a>,
    frontiers: &'a mut [BandProgress],
    visited_nodes: &'a mut VisitedNodes,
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
        self.push_candidates(0..self.search.lists.nodes.len());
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
        self.search.budget -= self.search.nodes.len();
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
    /// can hold results. The distance margin of a longer band would include all nodes of that one.
    fn find_distance_margin_origin(&self) -> Option<f32> {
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
        let lists = &mut self.search.lists;
        probe.measure_links(lists);
        self.search.distance_count += lists.nodes.len();
        self.results.add_nodes(lists.list_distances());
    }

    /// Adds the new ones of the nodes at `indexes` of the lists to the frontiers of their bands.
    #[inline(always)]
    fn push_candidates(&mut self, indexes: impl Iterator<Item = usize>) {
        let lists = &self.search.lists;
        for index in indexes {
            let (node, distance) = (lists.nodes[index], lists.distances[index]);
            let frontier =
                &mut self.frontiers[find_band_index(self.task.bands, lists.norms[index])];
            // Whether a node is new is unpredictable, so nothing branches on it.
            let length = frontier.new_nodes.len()
                + usize::from(self.visited_nodes.measured.insert_node(node));
            frontier.new_nodes.push(node);
            frontier.new_nodes.truncate(length);
            frontier.new_distances.push(distance);
            frontier.new_distances.truncate(length);
            frontier.nearest_distance = frontier.nearest_distance.min(distance);
        }
    }

    /// Fills the lists with the rows of the next step. Returns `false` if the run has ended.
    fn list_next_rows(&mut self, node_limit: u32) -> bool {
        let (task, search) = (self.task, &mut *self.search);
        let max_count = task.get_expansion_limit().min(search.budget) - search.nodes.len();
        let candidates = &mut search.step_candidates;
        candidates.clear();
        for frontier in self.frontiers.iter_mut() {
            (frontier.candidates).push_nodes(&frontier.new_nodes, &frontier.new_distances);
            frontier.new_nodes.clear();
            frontier.new_distances.clear();
            let (bound, start) = (
                frontier.compute_bound(task, self.results.get_bound(), search.has_met_group),
                candidates.len(),
            );
            let count = (max_count - start).min(1 + frontier.expansion_count / STEP_DIVISOR);
            frontier.candidates.take_nearest(count, bound, candidates);
            frontier.expansion_count += candidates.len() - start;
        }
        let has_candidates = !candidates.is_empty();
        self.visited_nodes.retain_unexpanded(candidates);
        let nodes = candidates.iter().map(|candidate| candidate.get_node());
        nodes
            .clone()
            .for_each(|node| task.rows.prefetch_links(node));
        search.nodes.extend(nodes.clone());
        search.lists.clear_lists();
        nodes.for_each(|node| search.lists.push_row(task.rows, node, node_limit));
        has_candidates
    }

    /// Follows the links of the row at `range` of the lists.
    fn follow_links(&mut self, range: Range<usize>) {
        let lists = &self.search.lists;
        let (distance, norm) = (lists.distances[range.start], lists.norms[range.start]);
        let min_length =
            (MAX_GROUP_LINK_FRACTION * lists.lengths[range.start]).max(self.min_link_length);
        let lengths = &lists.lengths[range.start + 1..range.end];
        let member_bits = find_values_below(lengths, min_length.next_up());
        let list_indexes = |bits| list_set_bits(bits).map(move |bit| range.start + 1 + bit);
        let frontier = &mut self.frontiers[find_band_index(self.task.bands, norm)];
        if member_bits.count_ones() < MIN_GROUP_LINK_COUNT || frontier.extent == Extent::Beam {
            let distances = &mut frontier.beam_distances;
            distances.insert(
                distances.partition_point(|&other| other < distance),
                distance,
            );
            distances.truncate(get_band_width(self.task));
        }
        let mut best_members = [Candidate::new(u32::MAX, f32::INFINITY); FURTHER_MEMBER_COUNT];
        for index in list_indexes(member_bits) {
            let mut member = Candidate::new(index as u32, lists.distances[index]);
            for best in &mut best_members {
                (*best, member) = (member.min(*best), member.max(*best));
            }
        }
        // Equal vectors lead to no further member.
        let member_count = match lists.distances.get(best_members[0].get_node() as usize) {
            Some(&best_distance) if best_distance < distance => 1,
            Some(&best_distance) if best_distance > distance => FURTHER_MEMBER_COUNT,
            _ => 0,
        };
        let members = best_members[..member_count]
            .iter()
            .map(|member| member.get_node() as usize);
        let other_bits = !member_bits & ((1 << lengths.len()) - 1);
        self.push_candidates(members.filter(|index| range.contains(index)));
        self.push_candidates(list_indexes(other_bits));
    }
}
