//! The cost model of filtered searches. Its unit is the time in which a scan lists and measures one match
//! whose code has one cache line.
//!
//! Invariant: every figure depends only on the query and on replicated state, and uses only operations
//! that round alike on all platforms. `journal/filter-matches.md` has the measurements.

use super::TraversalLimits;
use crate::Graph;
use crate::cells::members::PAGE_ENTRY_COUNT;
use crate::search::SearchQuery;
use crate::search::budget::compute_power;

/// Each further cache line of a code. It includes the second passes, which are frequent in many dimensions.
const CODE_LINE_COST: f64 = 1.0;
/// A distance in a traversal costs this multiple of the eighth root of the node count, because ever more of its
/// reads miss the caches: 2.4 at 300,000 and 4 at 19M. Each check of a filter adds the fraction.
const TRAVERSAL_COST_PER_ROOT: f64 = 0.5;
const CHECK_COST_FRACTION: f64 = 0.05;
/// Distances that an unfiltered traversal computes per unit of beam width, with and without a distance margin.
const DISTANCES_PER_WIDTH: [f64; 2] = [100.0, 50.0];
/// An entry of the filter index that is read to list the matches.
const LISTED_ENTRY_COST: f64 = 0.08;
/// A cell search lists each page of a cell, and tests it against the sketches of each checked field.
const PAGE_COST: f64 = 0.7;
const SKETCH_PAGE_COST: f64 = 0.5;
/// A selected node costs it the first multiple of a scanned one in a full page. Short codes need this many
/// nodes in a page, and without them it costs the second.
const SELECTED_NODE_COSTS: [f64; 2] = [0.6, 1.5];
const MIN_SHORT_CODE_COUNT: f64 = 5.0;
/// It verifies and merges several nodes for each candidate that it keeps.
const CANDIDATE_COST: f64 = 25.0;

/// The costs of version 0.4.0: a distance in a traversal, a listed entry, and a cell search for each unit of its work.
const FORMER_TRAVERSAL_COST: f64 = 2.0;
const FORMER_LISTED_ENTRY_COST: f64 = 0.06;
const FORMER_COST_PER_ROOT: f64 = 160.0;

/// At the reference effort, a cell search typically reads this many times √matches. Its first test of
/// convergence follows the second multiple.
const TYPICAL_MATCHES_PER_ROOT: f64 = 200.0;
const FIRST_MATCHES_PER_ROOT: f64 = 24.0;
const REFERENCE_EFFORT: f64 = 64.0;
const REFERENCE_RESULT_COUNT: f32 = 10.0;
/// At that effort, it has converged once the second half of its work has replaced at most this fraction
/// of its candidates. The results are then about three times as stable.
const MAX_REPLACED_FRACTION: f64 = 0.08;
/// The fraction grows with `result_count`, up to this multiple of the reference.
const MAX_COUNT_RATIO: f32 = 10.0;

/// A traversal misses matches behind the nodes that its filter rejects. It is abandoned if the rank of its
/// last result among all nodes exceeds both that with an independent filter by this many standard
/// deviations, and this multiple of `result_count`.
const MAX_RANK_DEVIATIONS: f64 = 3.0;
const MAX_RANK_PER_RESULT: f64 = 2.5;

/// Estimates for one filter at the pinned position.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct FilterSize {
    pub match_count: f64,
    /// The index entries that [`MatchSource::visit_matches`](super::MatchSource::visit_matches) reads.
    pub listed_count: f64,
    /// The nodes that [`MatchSource::select_entries`](super::MatchSource::select_entries) selects.
    pub selected_count: f64,
    /// The values that the check of one node reads.
    pub check_count: usize,
}

/// The methods that a search tries in turn, before it scans all matches.
pub(super) struct FilteredPlan {
    pub traversal_limits: Option<TraversalLimits>,
    pub uses_cells: bool,
    /// Whether the scan is cheaper in the order of the cells than from a list of the matches.
    pub scans_cells: bool,
}

impl FilterSize {
    pub(super) fn estimate_listing_cost(&self) -> f64 {
        LISTED_ENTRY_COST * self.listed_count
    }
}

impl SearchQuery<'_> {
    /// Returns the distances of a traversal among `live_count` nodes that cost as much as a scan of `code_count`
    /// codes, or `None` if it needs more even where its filter, which has `check_count` checks, accepts all nodes.
    pub fn compute_traversal_budget(
        &self,
        code_count: f64,
        live_count: u32,
        check_count: usize,
    ) -> Option<usize> {
        let unchecked_cost = match self.uses_former_costs {
            true => FORMER_TRAVERSAL_COST,
            false => TRAVERSAL_COST_PER_ROOT * f64::from(compute_power(live_count as f32, 8)),
        };
        let distance_cost = unchecked_cost * (1.0 + CHECK_COST_FRACTION * check_count as f64);
        let min_count = self.get_beam_width() as f64
            * DISTANCES_PER_WIDTH[usize::from(self.distance_margin == 0.0)];
        Some(code_count / distance_cost)
            .filter(|&count| count > min_count)
            .map(|count| count as usize)
    }

    /// Returns the value to which the work of a cell search is proportional.
    fn compute_cell_work(&self, size: &FilterSize) -> f64 {
        let relative_width = self.get_beam_width() as f64 / REFERENCE_EFFORT;
        (size.match_count * relative_width.sqrt()).sqrt()
    }

    /// Returns the costs of a cell search and of a scan in version 0.4.0.
    fn estimate_former_costs(
        &self,
        size: &FilterSize,
        cell_count: usize,
        page_count: f64,
    ) -> (f64, f64) {
        let typical_cost = FORMER_COST_PER_ROOT * self.compute_cell_work(size);
        let selection_cost =
            (size.check_count + 1) as f64 * page_count + size.selected_count - size.match_count;
        let read_fraction = (typical_cost / size.match_count).min(1.0);
        (
            cell_count as f64 + typical_cost + selection_cost * read_fraction,
            size.match_count + FORMER_LISTED_ENTRY_COST * size.listed_count,
        )
    }

    /// Returns the matches that a cell search reads before its first test of convergence.
    pub(super) fn count_first_matches(&self, size: &FilterSize) -> f64 {
        (FIRST_MATCHES_PER_ROOT * self.compute_cell_work(size))
            .min(size.match_count / 2.0)
            .max(self.get_budget() as f64)
    }

    /// Returns the `MAX_REPLACED_FRACTION` at this query's effort.
    pub(super) fn get_max_replaced_fraction(&self) -> f64 {
        let count_ratio = (self.result_count as f32 / REFERENCE_RESULT_COUNT).max(1.0);
        let effort = f64::from(self.effort as f32 / count_ratio.sqrt()).max(REFERENCE_EFFORT / 2.0);
        let count_factor = f64::from(compute_power(count_ratio.min(MAX_COUNT_RATIO), 12));
        MAX_REPLACED_FRACTION * count_factor * REFERENCE_EFFORT / effort
    }
}

impl Graph {
    /// A traversal finds out early whether the filter accepts enough nodes near the query, so it is tried
    /// with the cost of the next cheapest method as its budget.
    pub(super) fn plan_filtered_search(
        &self,
        query: SearchQuery<'_>,
        size: &FilterSize,
    ) -> FilteredPlan {
        let view = self.read_view(query.pinned);
        let cell_count = view.cells.centroids.get_cell_count();
        let line_count = (view.codes.as_ref()).map_or(1, |codes| codes.quantizer.get_line_count());
        let code_cost = 1.0 + CODE_LINE_COST * (line_count - 1) as f64;
        let scan_cost = code_cost * size.match_count + size.estimate_listing_cost();
        let live_count = f64::from(view.header.counts.live_count);
        let page_count = live_count / PAGE_ENTRY_COUNT as f64;
        let node_cost = (MIN_SHORT_CODE_COUNT * page_count / size.selected_count)
            .clamp(SELECTED_NODE_COSTS[0], SELECTED_NODE_COSTS[1]);
        let page_cost = PAGE_COST + SKETCH_PAGE_COST * size.check_count as f64;
        let all_cells_cost = page_cost * page_count + code_cost * node_cost * size.selected_count;
        let read_fraction =
            TYPICAL_MATCHES_PER_ROOT * query.compute_cell_work(size) / size.match_count;
        let fixed_cost =
            code_cost * cell_count as f64 + CANDIDATE_COST * query.get_scan_width() as f64;
        let cell_cost = fixed_cost + all_cells_cost * read_fraction.min(1.0);
        let (cell_cost, scan_cost) = match query.uses_former_costs {
            true => query.estimate_former_costs(size, cell_count, page_count),
            false => (cell_cost, scan_cost),
        };
        let has_cells = view.codes.is_some() && cell_count > 0;
        let uses_cells = has_cells && cell_cost < scan_cost;
        let cost = if uses_cells { cell_cost } else { scan_cost };
        let result_count = query.result_count as f64;
        let match_rank = result_count + MAX_RANK_DEVIATIONS * result_count.sqrt();
        let max_rank =
            (match_rank * live_count / size.match_count).max(MAX_RANK_PER_RESULT * result_count);
        let node_count = live_count + f64::from(view.header.counts.dead_count);
        let create_limits = |max_distance_count| TraversalLimits {
            max_distance_count,
            max_result_rank: max_rank as usize,
            selectivity: Some((size.match_count / node_count).min(1.0)),
        };
        let budget =
            query.compute_traversal_budget(cost, view.header.counts.live_count, size.check_count);
        FilteredPlan {
            traversal_limits: budget.map(create_limits),
            uses_cells,
            scans_cells: has_cells && fixed_cost + all_cells_cost < scan_cost,
        }
    }
}
