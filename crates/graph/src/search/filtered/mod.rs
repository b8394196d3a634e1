//! Searches among the nodes that a filter accepts.
//!
//! A traversal expands all nodes, accepted or not, until it has passed its last result by a margin. If
//! that costs too much, it stops without a result, and the caller searches cells or scans the accepted
//! nodes, as `cost` decides.
//! `journal/filtered-search.md` has the measurements behind the constants.

mod cell_order;
mod cell_scan;
mod cell_search;
mod cost;
mod frontier;
mod traversal;

pub(super) use cell_scan::CellScan;
pub use cost::{FilterSize, FilteredPlan};
pub use traversal::FilteredTraversal;

use super::coarse::CoarseSearch;
use super::link_probe::LinkProbe;
use super::probe::{ExactProbe, Probe};
use super::task::SearchTask;
use super::traversal::Ending;
use super::{Neighbor, NodeFilter, SearchMethod, SearchQuery, SearchScratch};
use crate::config::MAX_ROW_WIDTH;
use crate::{CellMembers, Graph, VectorSource};
use std::cell::RefCell;
use traversal::{Budget, Task};
use vecgraft_model::NodeId;

/// Cohesion is the fraction of the links of accepted nodes that lead to accepted nodes. It is
/// measured on this many of the nearest.
const COHESION_NODE_COUNT: usize = 12;
/// The accepted nodes form a cluster if their cohesion exceeds both this value and this multiple of
/// the traversal's acceptance rate.
const MIN_COHESION: f32 = 0.1;
const MIN_COHESION_RATIO: f32 = 1.5;
/// The accepted nodes that are expanded in a cluster, times cohesion, per unit of beam width.
const CLUSTER_WIDTH_FACTOR: f32 = 2.0;
/// Limits their number to this multiple of the last result's rank among all nodes.
const CLUSTER_RANK_FACTOR: usize = 12;
/// A traversal pauses for a coarse one after this many distances, which is about 40 expansions.
const PAUSE_DISTANCE_COUNT: usize = 1024;

/// The ways in which a cell search finds the matches of a filter at its pinned position.
pub trait MatchSource: NodeFilter {
    /// May clear the bits of `masks`, one for each of `pages` of `members`, but not that of a match whose
    /// document and entry have stayed since the position.
    fn select_entries(&mut self, members: &CellMembers, pages: &[u32], masks: &mut [u64]);

    /// Appends the matches whose documents have changed since the position.
    fn append_changed_matches(&mut self, nodes: &mut Vec<u32>);

    /// Calls `visit` with all matches, in parts of a bounded length.
    fn visit_matches(&mut self, visit: &mut dyn FnMut(&[NodeId]));

    /// Returns whether the caller will discard the results, so that the search can end.
    fn has_failed(&self) -> bool;
}

fn measure_cohesion(traversal: &FilteredTraversal, task: &mut Task<impl NodeFilter>) -> f32 {
    let (mut targets, row) = (Vec::new(), &mut [0; MAX_ROW_WIDTH]);
    // A torn row can hold any value.
    let is_valid = |&target: &u32| (target as usize) < task.rows.get_capacity();
    for candidate in traversal.candidates.iter().take(COHESION_NODE_COUNT) {
        // The first word is the ring link.
        let words = task.rows.copy_words(candidate.get_node(), row)[1..].iter();
        targets.extend(
            (words
                .filter_map(|word| word.checked_sub(1))
                .filter(is_valid))
            .map(NodeId),
        );
    }
    let target_count = targets.len();
    task.filter.retain_nodes(&mut targets);
    targets.len() as f32 / target_count.max(1) as f32
}

/// Returns `false` if the search is likely to need more than `max_distance_count` further distances.
///
/// If the accepted nodes form a cluster away from the query, the nearest of them have few links from
/// the query's side. A finished traversal therefore continues within the cluster.
fn collect_candidates(
    traversal: &mut FilteredTraversal,
    probe: &mut impl Probe,
    task: &mut Task<impl NodeFilter>,
    max_distance_count: usize,
) -> bool {
    let budget = Budget::Remaining(max_distance_count);
    if !traversal.expand_nodes(probe, task, budget) {
        return false;
    }
    let Some(result_rank) = traversal.result_rank else {
        return true;
    };
    let acceptance_rate = task.query.result_count as f32 / result_rank as f32;
    let min_cohesion = (MIN_COHESION_RATIO * acceptance_rate).max(MIN_COHESION);
    if min_cohesion < 1.0
        && let cohesion = measure_cohesion(traversal, task)
        && cohesion > min_cohesion
    {
        let width = (task.query.get_beam_width() as f32 * CLUSTER_WIDTH_FACTOR / cohesion) as usize;
        let width = width.min(CLUSTER_RANK_FACTOR * result_rank);
        task.accepted_width = task.accepted_width.max(width);
        task.expands_rejected_nodes = false;
        return traversal.expand_nodes(probe, task, budget);
    }
    true
}

/// Like `collect_candidates`, with the nodes of a coarse traversal.
fn collect_from_seeds(
    traversal: &mut FilteredTraversal,
    coarse: &mut CoarseSearch,
    probe: &mut impl LinkProbe,
    task: &mut Task<impl NodeFilter>,
    search_task: &SearchTask<'_>,
    max_distance_count: usize,
) -> bool {
    let entry_points = &search_task.view.entry_points;
    traversal.start_from(probe, entry_points);
    traversal.least_distance = (traversal.frontier.find_nearest()).map_or(0.0, |seed| {
        probe.find_least_distance(seed.get_node(), entry_points)
    });
    traversal.expand_nodes(probe, task, Budget::Total(PAUSE_DISTANCE_COUNT));
    [true, false].into_iter().all(|is_paused| {
        let routed = &traversal.list_routed_candidates();
        if let Some(least_distance) = coarse.find_nodes(
            probe,
            search_task,
            routed,
            traversal.least_distance,
            is_paused,
        ) {
            (traversal.least_distance, task.expands_rejected_nodes) = (least_distance, true);
            traversal.add_seeds(probe, coarse.nodes.iter().copied());
        } else if !is_paused {
            return true;
        }
        collect_candidates(traversal, probe, task, max_distance_count)
    })
}

impl Graph {
    /// Like `search`, among the nodes that `filter` accepts. Returns `None` once it is likely to need
    /// more than `max_distance_count` further distance computations; `scan` is then the cheaper method.
    pub fn search_filtered<'s>(
        &self,
        query: SearchQuery<'_>,
        filter: &mut impl NodeFilter,
        max_distance_count: usize,
        vectors: &dyn VectorSource,
        scratch: &'s mut SearchScratch,
    ) -> Option<&'s [Neighbor]> {
        let (view, rows) = (self.read_view(query.pinned), self.read_rows(query.pinned));
        if self.config.is_flat() || query.result_count == 0 {
            let live_nodes = (0..view.header.counts.slot_count).filter(|&node| rows.is_live(node));
            let mut nodes: Vec<NodeId> = live_nodes.map(NodeId).collect();
            filter.retain_nodes(&mut nodes);
            return Some(self.scan(query, &nodes, vectors, scratch));
        }
        self.prepare_query(&view, query.vector, self.config.metric, scratch);
        let (bands, filter) = (
            self.load_search_bands(&view, query, vectors),
            RefCell::new(filter),
        );
        let search_task = &SearchTask {
            filter: Some(&|nodes| filter.borrow_mut().retain_nodes(nodes)),
            ..self.create_task(&view, bands.as_deref(), query)
        };
        let result_count = query.result_count;
        let task = &mut Task {
            rows,
            query,
            filter: &mut { *search_task },
            accepted_width: result_count.saturating_add(result_count / 2 + 8),
            expands_rejected_nodes: true,
            distance_count: 0,
        };
        let is_finished = scratch.collect_matches(task, search_task, max_distance_count, vectors);
        scratch.traversal.distance_count = task.distance_count;
        scratch.traversal.beam.limits.least_distance = scratch.filtered.least_distance;
        scratch.traversal.last_result_expansion = 0;
        let is_ranked = is_finished
            && (view.codes.is_none()
                || scratch.rank_selected(search_task, vectors)
                || scratch.run_escalation(search_task, Ending::Converged, vectors)
                    == Ending::Converged);
        is_ranked.then_some(&scratch.ranking.neighbors)
    }
}

impl SearchScratch {
    /// Selects the candidates of the ranking, or without codes the results. Returns `false` if that is
    /// likely to need more than `max_distance_count` further distances.
    fn collect_matches(
        &mut self,
        task: &mut Task<impl NodeFilter>,
        search_task: &SearchTask<'_>,
        max_distance_count: usize,
        vectors: &dyn VectorSource,
    ) -> bool {
        let (filtered, coarse, query) = (&mut self.filtered, &mut self.coarse, task.query);
        let Some(codes) = &search_task.view.codes else {
            self.is_exact = true;
            self.work.record_method(SearchMethod::VectorTraversal);
            let probe = &mut ExactProbe {
                rows: task.rows,
                vectors,
                scratch: &mut self.exact,
            };
            let is_finished = collect_from_seeds(
                filtered,
                coarse,
                probe,
                task,
                search_task,
                max_distance_count,
            );
            (self.ranking).take_candidates(&filtered.candidates, query.result_count, probe);
            return is_finished;
        };
        self.work.record_method(SearchMethod::CodeTraversal);
        let probe = &mut self.code.create_probe(task.rows, codes);
        let mut is_finished = collect_from_seeds(
            filtered,
            coarse,
            probe,
            task,
            search_task,
            max_distance_count,
        );
        while is_finished
            && !(self.ranking).select_traversed(
                &filtered.candidates,
                filtered.frontier.is_empty(),
                query,
                probe,
            )
            && task.accepted_width < query.get_budget()
        {
            task.accepted_width *= 2;
            is_finished = filtered.expand_nodes(probe, task, Budget::Remaining(max_distance_count));
        }
        is_finished
    }
}
