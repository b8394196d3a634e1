//! The two stages of a search that follows links.
//!
//! The first traverses the graph on codes within `SearchQuery::budget`, and re-ranks in one round of
//! exact distances. If it ends far from convergence, or if those distances show that the codes cannot
//! rank the nodes, the *escalation* repeats it within `SearchQuery::escalation_budget`, with a
//! [`RefiningProbe`]. A scan replaces a traversal only if it costs less than that budget.
//!
//! Invariant: `select_by_codes` reads no full vector, and all that it decides depends on links, states
//! and codes alone. So a node that gets the exact distances from elsewhere gives the same answer.

use super::beam::{Beam, BeamLimits};
use super::coarse::CoarseSearch;
use super::link_probe::LinkProbe;
use super::probe::{CodeProbe, ExactProbe, Probe};
use super::range::list_range_candidates;
use super::ranking::compare_neighbors;
use super::refining_probe::RefiningProbe;
use super::task::{Results, SearchTask};
use super::traversal::{Ending, Routing, Traversal};
use super::{
    CONVERGENCE_FACTOR, Escalation, MAX_MARGIN, Neighbor, Ranking, RequiredScan, SearchGoal,
    SearchMethod, SearchQuery, SearchScratch,
};
use crate::norm_bands::BAND_SAMPLE_COUNT;
use crate::{Graph, VectorSource};

/// A traversal that has used up its first budget is near convergence if it has covered this fraction
/// of the distance margin. An escalation continues within it.
const MIN_COVERED_DISTANCE_MARGIN_FRACTION: f32 = 0.4;
/// The exact distance of the last result may exceed the radius of the beam by this fraction.
const MAX_UNCOVERED_FRACTION: f32 = 0.08;
/// The beam of an escalation is wider by this factor, because links can fit its query as badly as codes.
const ESCALATION_WIDTH_FACTOR: usize = 4;
/// A traversal is hard if it has not converged after this multiple of its beam width.
const HARD_WIDTH_FACTOR: usize = 3;
/// Its candidates are dense, so their re-ranking margin is larger by this many standard deviations.
const HARD_RANKING_MARGIN: f32 = 0.7;
/// A scan may miss one in this many results that a traversal has found.
const RESULTS_PER_SCAN_MISS: usize = 10;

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
        let live_count = view.header.counts.live_count;
        let bands = self.load_search_bands(&view, query, vectors);
        let traverse_links = |query: SearchQuery<'_>, scratch: &mut SearchScratch| {
            let task = &self.create_task(&view, bands.as_deref(), query.scale_to_index(live_count));
            self.prepare_query(&view, query.vector, self.config.metric, scratch);
            let result = scratch.run_first_stage(task, vectors);
            if scratch.is_cell_scan_due(task, result) && !vectors.has_failed() {
                return false;
            }
            if let Err(ending) = result {
                // The escalation is wasted if a scan of the cells follows it.
                if query.judges_hits()
                    && view.cells.centroids.get_cell_count() > 0
                    && let hits = scratch.ranking.neighbors.clone()
                    && hits.len() == query.result_count
                    && self.judge_in_view(
                        (query, &view),
                        &hits,
                        SearchGoal::Nearest,
                        vectors,
                        scratch,
                    ) == Escalation::Scan
                {
                    return false;
                }
                scratch.is_exhausted =
                    scratch.run_escalation(task, Some(ending), vectors) == Ending::Exhausted;
                scratch.work.is_exhausted |= scratch.is_exhausted;
            }
            scratch.ranking.neighbors.len() >= query.result_count.min(live_count as usize)
                || vectors.has_failed()
        };
        let has_links = !self.config.is_flat()
            && query.result_count > 0
            && query.required_scan != Some(RequiredScan::Codes);
        if has_links
            && self.search_until_trusted(
                query,
                live_count as usize,
                vectors,
                scratch,
                traverse_links,
            )
        {
            return &scratch.ranking.neighbors;
        }
        let task = &self.create_task(&view, bands.as_deref(), query.scale_to_index(live_count));
        match has_links
            && view.codes.is_some()
            && scratch.ranking.neighbors.len() >= query.result_count
        {
            true => self.scan_for_nearer_nodes(task, vectors, scratch),
            false => self.scan_nodes(query, task.list_live_nodes(), vectors, scratch),
        }
        &scratch.ranking.neighbors
    }

    /// Improves the results in the ranking by a scan of all cells or codes. Unlike `scan_nodes`, it reads a bounded
    /// number of vectors if the codes cannot rank the nodes.
    fn scan_for_nearer_nodes(
        &self,
        task: &SearchTask<'_>,
        vectors: &dyn VectorSource,
        scratch: &mut SearchScratch,
    ) {
        let earlier_results = std::mem::take(&mut scratch.ranking.neighbors);
        // A scan that has missed earlier results has missed others too.
        let merge_results = |scratch: &mut SearchScratch| {
            let neighbors = &mut scratch.ranking.neighbors;
            let scanned_results = neighbors.clone();
            let mut results = Results {
                task,
                buffers: &mut scratch.merge_buffers,
                neighbors,
            };
            results.add_nodes(earlier_results.iter().map(|hit| (hit.node.0, hit.distance)));
            let is_missed = |hit: &&Neighbor| {
                (scanned_results.binary_search_by(|other| compare_neighbors(other, hit))).is_err()
            };
            let missed_count = results.neighbors.iter().filter(is_missed).count();
            missed_count <= task.query.result_count / RESULTS_PER_SCAN_MISS
        };
        // Among dense candidates a scan often cannot confirm its ranking, although the codes suit the query.
        let do_codes_suit = !scratch.are_codes_refuted;
        let is_ranked = (self.scan_cells(task.query, None, vectors, scratch)).is_some()
            || do_codes_suit && scratch.ranking.neighbors.len() == task.query.result_count;
        if merge_results(scratch) && is_ranked {
            return;
        }
        let nodes = task.list_live_nodes();
        let is_ranked = self.try_short_scan(task.query, task.view, nodes, vectors, scratch);
        if merge_results(scratch) && is_ranked {
            return;
        }
        scratch.is_exhausted = scratch.run_escalation(task, None, vectors) == Ending::Exhausted;
        scratch.work.is_exhausted |= scratch.is_exhausted;
    }

    /// Does the part of `search` that needs no full vector. The result lists the nodes whose exact
    /// distances complete it. Returns `None` if one round of exact distances may not be enough.
    pub fn select_candidates<'s>(
        &self,
        query: SearchQuery<'_>,
        scratch: &'s mut SearchScratch,
    ) -> Option<&'s mut Ranking> {
        let view = self.read_view(query.pinned);
        if !view.get_norm_points().is_empty() || query.result_count == 0 {
            return None;
        }
        let query = query.scale_to_index(view.header.counts.live_count);
        self.prepare_query(&view, query.vector, self.config.metric, scratch);
        let ending = scratch.select_by_codes(&self.create_task(&view, None, query))?;
        (ending == Ending::Converged).then_some(&mut scratch.ranking)
    }
}

impl SearchScratch {
    /// Returns whether a scan of all cells must follow the first stage, which has had `result`. In a large
    /// index that bounds the cost of a search at any effort.
    fn is_cell_scan_due(&self, task: &SearchTask<'_>, result: Result<(), Ending>) -> bool {
        let exceeds_threshold = |expansion_count| match result {
            Ok(()) => self.traversal.expanded_nodes.len() >= expansion_count,
            Err(_) => {
                !self.are_codes_refuted && task.query.get_escalation_budget() > expansion_count
            }
        };
        task.query.required_scan.is_some()
            || self.coarse.needs_cell_scan
            || (task.find_cell_scan_threshold()).is_some_and(exceeds_threshold)
    }

    /// Leaves the results in the ranking. If they need the escalation, it returns how the traversal ended.
    pub(super) fn run_first_stage(
        &mut self,
        task: &SearchTask<'_>,
        vectors: &dyn VectorSource,
    ) -> Result<(), Ending> {
        let (ending, is_confirmed) = match self.select_by_codes(task) {
            Some(Ending::Abandoned) => return Err(Ending::Abandoned),
            Some(ending) => (ending, self.rank_selected(task, vectors)),
            None => {
                self.is_exact = true;
                self.work.record_method(SearchMethod::VectorTraversal);
                let probe = &mut ExactProbe {
                    rows: task.rows,
                    vectors,
                    scratch: &mut self.exact,
                };
                let (traversal, coarse) = (&mut self.traversal, &mut self.coarse);
                let ending = task.traverse_from_seeds(traversal, coarse, probe, None);
                if ending == Ending::Abandoned {
                    return Err(ending);
                }
                let candidates = self.traversal.beam.get_candidates();
                (self.ranking).take_candidates(candidates, task.query.result_count, probe);
                (task.judge_convergence(&self.traversal), true)
            }
        };
        self.are_codes_refuted = !is_confirmed;
        match ending == Ending::Converged && is_confirmed || vectors.has_failed() {
            true => Ok(()),
            false => Err(ending),
        }
    }

    /// Traverses on codes, and doubles the beam until its last nodes are beyond the results by more than
    /// their errors. Returns `None` if the field has no codes.
    fn select_by_codes(&mut self, task: &SearchTask<'_>) -> Option<Ending> {
        let probe = &mut self.code.create_probe(task.rows, task.view.codes.as_ref()?);
        let (traversal, ranking) = (&mut self.traversal, &mut self.ranking);
        self.work.record_method(SearchMethod::CodeTraversal);
        let code_probe = Some(*probe);
        let mut ending = task.traverse_from_seeds(traversal, &mut self.coarse, probe, code_probe);
        while ending != Ending::Abandoned {
            let beam = &mut traversal.beam;
            let candidates = beam.get_candidates();
            let width = (2 * candidates.len()).min(beam.limits.max_width);
            let is_hard = traversal.expanded_nodes.len() > task.count_easy_expansions();
            let margin = task.query.get_ranking_margin() + f32::from(is_hard) * HARD_RANKING_MARGIN;
            let limits = (margin.min(MAX_MARGIN), task.query.get_vector_budget());
            if ranking.select_within_limits(
                candidates,
                beam.is_complete(),
                task.query.result_count,
                limits,
                probe,
            ) || ending == Ending::Exhausted
                || width <= beam.limits.width
            {
                // Nodes with large residuals attract a query that the basis misses, and fill its beam.
                let Beam { radius, limits, .. } = traversal.beam;
                let max_distance =
                    radius + MAX_UNCOVERED_FRACTION * (radius - limits.least_distance).abs();
                ranking.unlisted_bound = radius.is_finite().then_some(max_distance.next_up());
                return Some(task.judge_convergence(traversal));
            }
            beam.limits.width = width;
            ending = task.expand_nodes(traversal, probe);
        }
        Some(ending)
    }

    /// Measures the selected candidates. Returns whether the codes have ranked the nodes well enough.
    fn rank_selected(&mut self, task: &SearchTask<'_>, vectors: &dyn VectorSource) -> bool {
        let probe = &mut ExactProbe {
            rows: task.rows,
            vectors,
            scratch: &mut self.exact,
        };
        let is_confirmed = self.ranking.measure_selected(probe);
        let Some(codes) =
            (task.view.codes.as_ref()).filter(|_| is_confirmed && !task.bands.is_empty())
        else {
            return is_confirmed;
        };
        // The error of a code grows with the norm, so the estimates can hide long vectors.
        let (points, ranking) = (
            task.view.get_norm_points().iter().copied(),
            &mut self.ranking,
        );
        let mut results = Results {
            task,
            buffers: &mut self.merge_buffers,
            neighbors: &mut ranking.neighbors,
        };
        let code_probe = self.code.create_probe(task.rows, codes);
        let points = list_range_candidates(code_probe, points, results.get_bound());
        let points = Vec::from_iter(points.filter(|point| !ranking.nodes.contains(point)));
        let has_hidden_band = points.len() >= BAND_SAMPLE_COUNT / 2;
        if !has_hidden_band && !points.is_empty() {
            let mut distances = Vec::new();
            probe.measure_nodes(&points, &mut distances);
            results.add_nodes(points.into_iter().zip(distances));
        }
        !has_hidden_band
    }

    /// Improves the results in the ranking, whose traversal has had `first_ending`. Without one it scans.
    pub(super) fn run_escalation(
        &mut self,
        task: &SearchTask<'_>,
        first_ending: Option<Ending>,
        vectors: &dyn VectorSource,
    ) -> Ending {
        self.is_exact = true;
        self.work.record_method(SearchMethod::VectorTraversal);
        let (rows, ranking) = (task.rows, &mut self.ranking);
        let mut seeds = ranking.nodes.clone();
        seeds.extend(
            [&task.view.entry_points[..], &self.coarse.nodes]
                .into_iter()
                .flatten(),
        );
        let probe = &mut RefiningProbe::new(
            (task.view.codes.as_ref()).map(|codes| self.code.create_probe(rows, codes)),
            ExactProbe {
                rows,
                vectors,
                scratch: &mut self.exact,
            },
            Results {
                task,
                buffers: &mut self.merge_buffers,
                neighbors: &mut ranking.neighbors,
            },
            &mut self.refining_buffers,
        );
        probe.observe_distances(&ranking.nodes, &ranking.distances);
        let budget = task.query.get_escalation_budget();
        if first_ending
            .is_some_and(|first| first == Ending::Converged || !task.is_scan_within(budget))
        {
            let traversal = &mut self.traversal;
            let mut limits = BeamLimits {
                width: (task.query.get_beam_width()).saturating_mul(ESCALATION_WIDTH_FACTOR),
                distance_margin: task.get_distance_margin(traversal),
                least_distance: traversal.beam.limits.least_distance,
                ..task.create_limits()
            };
            let mut ending = task.traverse_until_stable(traversal, probe, limits, &seeds);
            if let Some(band) = task.bands.first().filter(|_| ending == Ending::Converged) {
                // Where the codes cannot rank long vectors, neither can the links among those.
                (limits.least_distance, limits.max_distance) =
                    (-task.query_norm * band.max_norm, f32::MAX);
                probe.omits_unread_nodes = true;
                ending = task.traverse_until_stable(
                    traversal,
                    probe,
                    limits,
                    task.view.get_norm_points(),
                );
            }
            if ending == Ending::Converged && !probe.is_exhausted() {
                return ending;
            }
            if !task.is_scan_within(budget.max(self.traversal.expanded_nodes.len())) {
                return Ending::Exhausted;
            }
        }
        self.work.record_method(match task.view.codes {
            Some(_) => SearchMethod::CodeScan,
            None => SearchMethod::VectorScan,
        });
        probe.scan_nodes(task.list_live_nodes());
        match probe.is_exhausted() {
            true => Ending::Exhausted,
            false => Ending::Converged,
        }
    }
}

impl SearchTask<'_> {
    /// Returns `Converged` also if `traversal` is near convergence, or if its results have long been
    /// stable. In a small index a hard query exhausts the budget once a scan is competitive.
    fn judge_convergence(&self, traversal: &Traversal) -> Ending {
        let beam = &traversal.beam;
        let (distance, distance_margin) = (
            beam.get_result_distance(),
            MIN_COVERED_DISTANCE_MARGIN_FRACTION * self.get_distance_margin(traversal),
        );
        let is_covered = beam.radius.next_up()
            >= distance + distance_margin * (distance - beam.limits.least_distance).max(0.0);
        let is_stable =
            traversal.expanded_nodes.len() >= CONVERGENCE_FACTOR * traversal.last_result_expansion;
        let prefers_scan = self.is_scan_competitive(traversal.distance_count)
            && beam.get_candidates().len() / ESCALATION_WIDTH_FACTOR >= self.query.get_beam_width();
        match (is_covered || is_stable) && !prefers_scan {
            true => Ending::Converged,
            false => Ending::Exhausted,
        }
    }

    /// Returns the distance margin of the query, or with a filter the one to which `traversal` has adapted it.
    fn get_distance_margin(&self, traversal: &Traversal) -> f32 {
        (self.filter).map_or(self.query.distance_margin, |_| {
            traversal.beam.limits.distance_margin
        })
    }

    fn count_easy_expansions(&self) -> usize {
        (self.query.get_beam_width()).saturating_mul(HARD_WIDTH_FACTOR)
    }

    fn expand_nodes(&self, traversal: &mut Traversal, probe: &mut impl Probe) -> Ending {
        traversal.expand_nodes(probe, self.rows, &mut { *self }, Routing::AllNodes)
    }

    fn create_limits(&self) -> BeamLimits {
        BeamLimits {
            max_width: self.query.get_budget(),
            result_count: self.query.result_count,
            distance_margin: self.query.distance_margin,
            max_expansion_count: self.get_expansion_limit(),
            ..BeamLimits::from_width(self.query.get_beam_width())
        }
    }

    fn start_run(&self, traversal: &mut Traversal, limits: BeamLimits) {
        traversal.start_run(limits);
        if let Some(node) = self.query.excluded {
            traversal.exclude_node(node.0);
        }
    }

    /// Runs the traversal of the first stage, with the nodes of a coarse traversal as further seeds, and
    /// with a `code_probe` also members of the nearest cells.
    fn traverse_from_seeds(
        &self,
        traversal: &mut Traversal,
        coarse: &mut CoarseSearch,
        probe: &mut impl LinkProbe,
        code_probe: Option<CodeProbe<'_>>,
    ) -> Ending {
        let width = self.query.get_beam_width();
        self.start_run(traversal, self.create_limits());
        traversal.add_seeds(probe, self.view.get_sampled_points());
        if let Some(seed) = traversal.frontier.find_nearest(f32::INFINITY) {
            traversal.beam.limits.least_distance =
                probe.find_least_distance(seed.get_node(), &self.view.entry_points);
        }
        // Without this pause the distance margin would first widen the beam over a whole group.
        let mut budget = std::mem::replace(&mut traversal.beam.limits.max_expansion_count, width);
        let (mut ending, min_budget) = (self.expand_nodes(traversal, probe), budget / 4);
        // A coarse traversal can cost more than the method that is about to replace this one.
        if ending == Ending::Exhausted && self.lacks_matches(traversal) {
            return Ending::Abandoned;
        }
        let candidates = traversal.beam.get_candidates();
        if code_probe.is_some_and(|probe| {
            self.is_query_clearly_foreign(probe, candidates, &mut coarse.lists)
        }) {
            coarse.needs_cell_scan = true;
            return ending;
        }
        for is_paused in [true, false] {
            // Both traversals draw on one budget, but neither can starve the other.
            let expanded_count = traversal.expanded_nodes.len();
            coarse.budget = budget.saturating_sub(expanded_count).max(min_budget);
            // The matches of a distant cluster alone would look like a group.
            let routed = self.filter.map(|_| traversal.list_routed_candidates());
            let beam = &mut traversal.beam;
            let candidates = routed.as_deref().unwrap_or(beam.get_candidates());
            let least_distance = beam.limits.least_distance;
            if let Some(least_distance) =
                coarse.find_nodes(probe, self, candidates, least_distance, is_paused)
            {
                beam.limits.least_distance = least_distance;
                traversal.add_seeds(probe, &coarse.nodes);
            } else if !is_paused {
                break;
            }
            budget = expanded_count.saturating_add(coarse.budget.max(min_budget));
            ending = self.expand_within_budget(traversal, probe, budget);
            if ending == Ending::Abandoned {
                return ending;
            }
        }
        let Some(code_probe) = code_probe else {
            return ending;
        };
        let expand_seeds = |traversal: &mut Traversal, seeds: &[u32]| {
            traversal.add_seeds(probe, seeds);
            budget = budget.max(traversal.expanded_nodes.len().saturating_add(min_budget));
            ending = self.expand_within_budget(traversal, probe, budget);
            ending != Ending::Abandoned
        };
        if !self.continue_from_cells(code_probe, traversal, &mut coarse.lists, expand_seeds) {
            if self.filter.is_some() {
                return Ending::Abandoned;
            }
            coarse.needs_cell_scan = true;
        }
        ending
    }

    /// Expands up to `budget` nodes in all. A traversal that proves hard switches to the hard distance margin.
    fn expand_within_budget(
        &self,
        traversal: &mut Traversal,
        probe: &mut impl Probe,
        budget: usize,
    ) -> Ending {
        if self.filter.is_some() {
            return self.expand_to_matches(traversal, probe, budget);
        }
        traversal.beam.limits.max_expansion_count = self.count_easy_expansions().min(budget);
        if self.expand_nodes(traversal, probe) == Ending::Converged {
            traversal.beam.limits.max_expansion_count = budget;
            return Ending::Converged;
        }
        traversal.beam.limits.distance_margin = self.query.get_hard_distance_margin();
        traversal.beam.limits.max_expansion_count = budget;
        self.expand_nodes(traversal, probe)
    }

    /// Runs the traversal of the escalation. Rejected nodes do not count for its budget, up to the cost
    /// of a scan: results that lie behind them would all be wrong.
    fn traverse_until_stable(
        &self,
        traversal: &mut Traversal,
        probe: &mut RefiningProbe<'_>,
        limits: BeamLimits,
        seeds: &[u32],
    ) -> Ending {
        let first_result_expansion = traversal.last_result_expansion;
        let min_distance_margin = MIN_COVERED_DISTANCE_MARGIN_FRACTION * limits.distance_margin;
        self.start_run(traversal, limits);
        traversal.add_seeds(probe, seeds);
        while self.expand_nodes(traversal, probe) == Ending::Exhausted {
            let expanded_count = traversal.expanded_nodes.len();
            let stable_count =
                CONVERGENCE_FACTOR * traversal.last_result_expansion.max(first_result_expansion);
            let free_count = traversal
                .rejected_candidates
                .len()
                .min(self.estimate_scan_cost());
            let budget = self
                .query
                .get_escalation_budget()
                .saturating_add(free_count);
            if expanded_count >= stable_count {
                break;
            }
            if expanded_count >= budget || probe.is_exhausted() {
                return Ending::Exhausted;
            }
            let limits = &mut traversal.beam.limits;
            limits.distance_margin = min_distance_margin;
            limits.max_expansion_count = stable_count.min(budget);
        }
        Ending::Converged
    }
}
