//! Searches among all live nodes.
//!
//! Invariant: `traverse_codes` reads no full vector, and all that it decides depends on links, states
//! and codes alone. So a node that gets the exact distances from elsewhere gives the same answer.

use super::beam::{BeamLimits, Candidate};
use super::coarse::CoarseSearch;
use super::control::check_coverage;
use super::link_probe::LinkProbe;
use super::probe::{ExactProbe, Probe};
use super::task::SearchTask;
use super::traversal::Traversal;
use super::{MAX_SLACK_WIDENING, Neighbor, Ranking, SearchMethod, SearchQuery, SearchScratch};
use crate::{Graph, VectorSource};
use vecgraft_model::NodeId;

/// Candidates. Insertion into a wider beam costs more than its distances, so a scan replaces it.
const MAX_BEAM_WIDTH: usize = 1 << 15;
/// A list that the errors of the codes have widened beyond this multiple of `effort` must be selective:
/// the first one that passes barely passes, and its traversal is too narrow for results that far down.
const MARGINAL_WIDENING: usize = 4;
/// The limit of that widening while the codes exclude the last candidates. One round of such a list
/// reads a tenth of the vectors of a traversal by exact distances.
const MAX_RANKING_WIDENING: usize = 128;
/// The slack is measured from the candidate at rank `result_count`, so dead nodes before it shorten
/// the search. One per this many results costs about 0.01 of slack.
const RESULTS_PER_DEAD_NODE: usize = 4;
/// A scan measures about this many live nodes in the time of one expansion, and passes this many
/// slots in the time of one live node.
const SCANNED_NODES_PER_EXPANSION: usize = 100;
const SCANNED_SLOTS_PER_NODE: usize = 4;
/// It measures about this many in the time of one distance of a traversal.
const SCANNED_NODES_PER_DISTANCE: usize = 4;

/// What remains to be done after a traversal.
#[derive(Clone, Copy, PartialEq)]
enum NextStep {
    /// The ranking has the candidates.
    Finish,
    /// The codes cannot tell more nodes apart than the widest beam holds, or there are none.
    TraverseVectors,
    /// The traversal is incomplete, and finishing it would cost about as much.
    ScanAllNodes,
}

impl Graph {
    /// Returns up to `result_count` distinct live nodes, nearest first, already re-ranked with exact
    /// distances. It returns fewer only if fewer are live, or if a concurrent `apply` interferes.
    pub fn search<'s>(
        &self,
        query: SearchQuery<'_>,
        vectors: &dyn VectorSource,
        scratch: &'s mut SearchScratch,
    ) -> &'s [Neighbor] {
        let view = self.read_view(query.pinned);
        let bands = self.load_search_bands(&view, query, vectors);
        BeamSearch::new(self, self.create_task(&view, bands.as_deref(), query))
            .find_neighbors(vectors, scratch);
        &scratch.ranking.neighbors
    }

    /// Returns the result of `search`, or `None` once that needs more than the widest beam of the
    /// query's slack, which takes about 1 ms by default.
    pub fn try_short_search<'s>(
        &self,
        query: SearchQuery<'_>,
        vectors: &dyn VectorSource,
        scratch: &'s mut SearchScratch,
    ) -> Option<&'s [Neighbor]> {
        let view = self.read_view(query.pinned);
        let bands = self.load_search_bands(&view, query, vectors);
        let mut search = BeamSearch::new(self, self.create_task(&view, bands.as_deref(), query));
        search.is_short = true;
        search.limits.max_width = search.limits.slack_width;
        (search.find_neighbors(vectors, scratch)).then_some(&scratch.ranking.neighbors)
    }

    /// Does the part of `search` that needs no full vector. The result lists the nodes whose exact
    /// distances complete it. Returns `None` if one round of exact distances may not be enough.
    pub fn select_candidates<'s>(
        &self,
        query: SearchQuery<'_>,
        scratch: &'s mut SearchScratch,
    ) -> Option<&'s mut Ranking> {
        let view = self.read_view(query.pinned);
        if !view.get_norm_points().is_empty() {
            return None;
        }
        let mut search = BeamSearch::new(self, self.create_task(&view, None, query));
        let is_selected = match search.traverse_codes(scratch) {
            NextStep::ScanAllNodes => {
                query.result_count > 0
                    && self.select_scanned(query, &view, search.list_live_nodes(), scratch)
            }
            step => step == NextStep::Finish,
        };
        is_selected.then_some(&mut scratch.ranking)
    }
}

struct BeamSearch<'a> {
    graph: &'a Graph,
    task: SearchTask<'a>,
    limits: BeamLimits,
    /// The expansions that cost as much as a scan.
    max_expansion_count: usize,
    /// Whether the search stops without a result instead of taking a long step.
    is_short: bool,
}

impl<'a> BeamSearch<'a> {
    fn new(graph: &'a Graph, task: SearchTask<'a>) -> Self {
        let SearchTask { view, query, .. } = task;
        let width = query.get_beam_width();
        let slack_width = match query.slack > 0.0 {
            true => width.saturating_mul(MAX_SLACK_WIDENING),
            false => width,
        };
        let counts = view.header.counts;
        let scan_cost =
            counts.live_count as usize + counts.slot_count as usize / SCANNED_SLOTS_PER_NODE;
        let max_expansion_count = 1 + scan_cost / SCANNED_NODES_PER_EXPANSION;
        let limits = BeamLimits {
            width,
            slack_width,
            max_width: max_expansion_count.min(MAX_BEAM_WIDTH).max(slack_width),
            result_count: query.result_count,
            slack: query.slack,
            least_distance: 0.0,
        };
        Self {
            graph,
            task,
            limits,
            max_expansion_count,
            is_short: false,
        }
    }

    /// Leaves the results in the ranking. Returns `false` if it has stopped because of `is_short`.
    fn find_neighbors(&mut self, vectors: &dyn VectorSource, scratch: &mut SearchScratch) -> bool {
        let mut step = self.traverse_codes(scratch);
        if step == NextStep::Finish
            && !self
                .graph
                .measure_selected(self.task.query, vectors, scratch)
            || step == NextStep::TraverseVectors
        {
            if self.is_short && self.task.view.codes.is_some() {
                return false;
            }
            step = self.traverse_vectors(vectors, scratch);
        }
        if step == NextStep::Finish {
            return scratch.search_unresolved_bands(
                &self.task,
                &mut |_| true,
                vectors,
                self.is_short,
            );
        }
        if !self.is_short {
            (self.graph).scan_nodes(self.task.query, self.list_live_nodes(), vectors, scratch);
        }
        !self.is_short
    }

    /// Doubles the beam until its last nodes are beyond the results by more than their errors.
    fn traverse_codes(&mut self, scratch: &mut SearchScratch) -> NextStep {
        let (graph, view, query) = (self.graph, self.task.view, self.task.query);
        if graph.config.is_flat() || query.result_count == 0 {
            return NextStep::ScanAllNodes;
        }
        graph.prepare_query(view, query.vector, graph.config.metric, scratch);
        let Some(codes) = &view.codes else {
            return NextStep::TraverseVectors;
        };
        scratch.work.record_method(SearchMethod::CodeTraversal);
        let probe = &mut scratch.code.create_probe(self.task.rows, codes);
        probe.max_norm = scratch.unresolved_bands.select_bands(probe, &self.task);
        (scratch.traversal).seed_from_entry_points(probe, view.get_sampled_points());
        if let Some(seed) = scratch.traversal.beam.get_candidates().first() {
            self.limits.least_distance =
                probe.find_least_distance(seed.get_node(), &view.entry_points);
        }
        let (mut limits, margin) = (self.limits, query.get_ranking_margin());
        let first_width = limits.width;
        loop {
            let traversal = &mut scratch.traversal;
            match limits.width == first_width {
                true => self.traverse_from_seeds(traversal, &mut scratch.coarse, probe),
                false => self.traverse_graph(traversal, probe, limits, &scratch.coarse.nodes),
            }
            let candidates = traversal.beam.get_candidates();
            let is_wide_enough =
                (scratch.ranking).select_candidates(candidates, query.result_count, margin, probe)
                    || traversal.beam.is_complete();
            let candidate_count = candidates.len();
            let step = self.check_beam(scratch);
            let max_width = first_width.saturating_mul(match scratch.ranking.is_tail_excluded {
                true => MAX_RANKING_WIDENING,
                false => MAX_SLACK_WIDENING,
            });
            let width = limits.width.max(candidate_count);
            let is_marginal = limits.width > first_width
                && width / MARGINAL_WIDENING > first_width
                && width < max_width
                && !scratch.traversal.beam.is_complete()
                && !scratch.ranking.are_estimates_selective();
            if step == NextStep::ScanAllNodes {
                return step;
            }
            let is_selected = is_wide_enough && !is_marginal;
            if is_selected
                || width >= max_width
                || self.is_short && width >= self.limits.slack_width
            {
                let traversal = &scratch.traversal;
                let (candidates, sample) =
                    (traversal.beam.get_candidates(), view.get_sampled_points());
                (scratch.ranking).prepare_checks(candidates, sample, probe);
                return match is_selected {
                    true => {
                        let reads_few_vectors = scratch.ranking.control.nodes.is_empty();
                        self.check_coverage(
                            probe,
                            traversal,
                            reads_few_vectors,
                            &mut scratch.sample_distances,
                        )
                    }
                    false => NextStep::TraverseVectors,
                };
            }
            limits.width = (2 * width).min(max_width);
            limits.slack_width = limits.slack_width.max(limits.width);
            limits.max_width = limits.max_width.max(limits.width);
        }
    }

    /// Continues from the beam of `traverse_codes`, and leaves the results in the ranking.
    fn traverse_vectors(
        &mut self,
        vectors: &dyn VectorSource,
        scratch: &mut SearchScratch,
    ) -> NextStep {
        scratch.is_exact = true;
        scratch.work.record_method(SearchMethod::VectorTraversal);
        let (view, traversal) = (self.task.view, &mut scratch.traversal);
        let probe = &mut ExactProbe {
            rows: self.task.rows,
            vectors,
            scratch: &mut scratch.exact,
        };
        if view.codes.is_none() {
            scratch.unresolved_bands.select_bands(probe, &self.task);
            traversal.seed_from_entry_points(probe, view.get_sampled_points());
            if let Some(seed) = traversal.beam.get_candidates().first() {
                self.limits.least_distance =
                    probe.find_least_distance(seed.get_node(), &view.entry_points);
            }
            self.traverse_from_seeds(traversal, &mut scratch.coarse, probe);
        } else if scratch
            .ranking
            .control
            .detect_blindness(probe, view.get_sampled_points())
        {
            return NextStep::ScanAllNodes;
        } else {
            self.traverse_graph(traversal, probe, self.limits, &scratch.coarse.nodes);
        }
        let candidates = traversal.beam.get_candidates();
        (scratch.ranking).take_candidates(candidates, self.task.query.result_count, probe);
        match self.check_coverage(probe, traversal, true, &mut scratch.sample_distances) {
            NextStep::Finish => self.check_beam(scratch),
            step => step,
        }
    }

    /// Like `traverse_graph` for a beam of entry points, with the nodes of a coarse traversal.
    fn traverse_from_seeds(
        &mut self,
        traversal: &mut Traversal,
        coarse: &mut CoarseSearch,
        probe: &mut impl LinkProbe,
    ) {
        let (rows, excluded) = (self.task.rows, self.task.query.excluded.map(|node| node.0));
        // Without this pause the slack would first widen the beam over a whole group.
        traversal.max_expansion_count = Some(self.limits.width);
        traversal.traverse_links(probe, rows, self.limits, excluded);
        traversal.max_expansion_count = None;
        for is_paused in [true, false] {
            let (candidates, least_distance) =
                (traversal.beam.get_candidates(), self.limits.least_distance);
            if let Some(least_distance) = coarse.find_nodes(
                probe,
                &self.task,
                &mut |_| true,
                candidates,
                least_distance,
                is_paused,
            ) {
                self.limits.least_distance = least_distance;
                traversal.beam.set_least_distance(least_distance);
                traversal.resume_from_entry_points(probe, rows, &coarse.nodes, excluded);
            } else if is_paused {
                traversal.resume_from_entry_points(probe, rows, &[], excluded);
            }
        }
        self.bypass_dead_nodes(traversal, probe, self.limits, &coarse.nodes);
    }

    /// Continues from the nodes in the beam, and then from `later_points`.
    fn traverse_graph(
        &self,
        traversal: &mut Traversal,
        probe: &mut impl Probe,
        limits: BeamLimits,
        later_points: &[u32],
    ) {
        let (rows, excluded) = (self.task.rows, self.task.query.excluded.map(|node| node.0));
        traversal.traverse_links(probe, rows, limits, excluded);
        traversal.resume_from_entry_points(probe, rows, later_points, excluded);
        if traversal.dead_frontier.max_expansion_count == 0 {
            self.bypass_dead_nodes(traversal, probe, limits, later_points);
        }
    }

    /// If dead nodes lead the beam, calls `traverse_graph` with a beam of live nodes only.
    fn bypass_dead_nodes(
        &self,
        traversal: &mut Traversal,
        probe: &mut impl Probe,
        limits: BeamLimits,
        later_points: &[u32],
    ) {
        if self.is_slack_shortened(traversal.beam.get_candidates()) {
            traversal.dead_frontier.max_expansion_count = self.max_expansion_count;
            self.traverse_graph(traversal, probe, limits, later_points);
            traversal.dead_frontier.max_expansion_count = 0;
        }
    }

    /// Decides whether the nodes that the ranking took from the beam can make the results.
    fn check_beam(&self, scratch: &SearchScratch) -> NextStep {
        let (traversal, counts) = (&scratch.traversal, self.task.view.header.counts);
        let selected_count = scratch.ranking.get_selected_nodes().len();
        if selected_count < self.task.query.result_count.min(counts.live_count as usize)
            || traversal.is_incomplete()
        {
            NextStep::ScanAllNodes
        } else {
            NextStep::Finish
        }
    }

    /// Decides whether the links have led the traversal to the nodes near the query.
    /// `reads_few_vectors` is false if a scan would read far more vectors than the traversal has.
    fn check_coverage(
        &self,
        probe: &mut impl Probe,
        traversal: &Traversal,
        reads_few_vectors: bool,
        distances: &mut Vec<f32>,
    ) -> NextStep {
        let live_count = self.task.view.header.counts.live_count as usize;
        let is_scan_cheaper =
            reads_few_vectors && traversal.distance_count > live_count / SCANNED_NODES_PER_DISTANCE;
        let coverage = (traversal.beam.get_candidates(), is_scan_cheaper);
        match check_coverage(probe, coverage, self.task.query, self.task.view, distances) {
            true => NextStep::Finish,
            false => NextStep::ScanAllNodes,
        }
    }

    /// Returns whether dead nodes among the nearest `candidates` have made the search too short.
    fn is_slack_shortened(&self, candidates: &[Candidate]) -> bool {
        let (query, rows) = (self.task.query, self.task.rows);
        let max_dead_count = query.result_count / RESULTS_PER_DEAD_NODE;
        let nearest = (candidates.iter()).take(query.result_count.saturating_add(max_dead_count));
        let dead_nodes = nearest.filter(|candidate| !rows.is_live(candidate.get_node()));
        dead_nodes.count() > max_dead_count
    }

    /// Lists the live nodes that the query does not exclude.
    fn list_live_nodes(&self) -> impl Iterator<Item = u32> + Clone {
        let (rows, excluded) = (self.task.rows, self.task.query.excluded);
        (0..self.task.view.header.counts.slot_count)
            .filter(move |&node| rows.is_live(node) && Some(NodeId(node)) != excluded)
    }
}
