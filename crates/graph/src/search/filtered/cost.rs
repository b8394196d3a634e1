//! The cost model of filtered searches. Its unit is the time in which a scan measures one code.
//!
//! Invariant: every figure depends only on the query and on replicated state, and uses only operations
//! that round alike on all platforms. `journal/cells.md` has the measurements.

use crate::Graph;
use crate::cells::members::PAGE_ENTRY_COUNT;
use crate::search::{SearchQuery, SearchScratch};

/// A distance in a traversal, and the fraction that each check of a filter adds to it.
const TRAVERSAL_DISTANCE_COST: f64 = 4.0;
const CHECK_COST_FRACTION: f64 = 0.05;
/// Distances that an unfiltered traversal computes per unit of beam width, with and without a slack.
const DISTANCES_PER_WIDTH: [f64; 2] = [50.0, 25.0];
/// An entry of the filter index that is read to list the matches.
const LISTED_ENTRY_COST: f64 = 0.25;
const CENTROID_COST: f64 = 1.0;
const SKETCH_PAGE_COST: f64 = 2.0;

/// The first test of convergence follows this many times √matches, at the reference effort.
const FIRST_MATCHES_PER_ROOT: f64 = 64.0;
const REFERENCE_EFFORT: f64 = 64.0;
const REFERENCE_RESULT_COUNT: f64 = 10.0;
/// At that effort, a cell search has converged once the second half of its work has replaced at most
/// this fraction of its nearest matches.
const MAX_REPLACED_FRACTION: f64 = 0.05;
/// It then has typically cost this multiple of the codes before its first test.
const CELL_SEARCH_FACTOR: f64 = 2.0;

/// A traversal misses matches behind the nodes that its filter rejects. Cells replace it if the rank of its
/// last result among all nodes exceeds both this multiple of that with an independent filter, and this
/// multiple of `result_count`.
const MAX_RANK_RATIO: f64 = 2.0;
const MAX_RANK_PER_RESULT: f64 = 4.0;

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
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct FilteredPlan {
    /// The `max_distance_count` of [`Graph::search_filtered`].
    pub traversal_budget: Option<usize>,
    /// Whether to call [`Graph::search_cells`].
    pub uses_cells: bool,
    /// A traversal's results are discarded if [`SearchScratch::get_result_rank`] exceeds it.
    pub max_result_rank: usize,
}

impl FilterSize {
    pub(super) fn estimate_scan_cost(&self) -> f64 {
        self.match_count + LISTED_ENTRY_COST * self.listed_count
    }
}

impl SearchQuery<'_> {
    /// Returns the distances of a traversal that cost as much as a scan of `code_count` codes, or `None`
    /// if a traversal needs more even where its filter, which has `check_count` checks, accepts all nodes.
    pub fn compute_traversal_budget(&self, code_count: f64, check_count: usize) -> Option<usize> {
        let distance_cost =
            TRAVERSAL_DISTANCE_COST * (1.0 + CHECK_COST_FRACTION * check_count as f64);
        let min_count =
            self.get_beam_width() as f64 * DISTANCES_PER_WIDTH[usize::from(self.slack == 0.0)];
        Some(code_count / distance_cost)
            .filter(|&count| count > min_count)
            .map(|count| count as usize)
    }

    /// Returns the matches that a cell search reads before its first test of convergence.
    pub(super) fn count_first_matches(&self, size: &FilterSize) -> f64 {
        let relative_width = self.get_beam_width() as f64 / REFERENCE_EFFORT;
        let count = FIRST_MATCHES_PER_ROOT * (size.match_count * relative_width.sqrt()).sqrt();
        count
            .min(size.match_count / 2.0)
            .max(self.get_budget() as f64)
    }

    /// Returns the `MAX_REPLACED_FRACTION` at this query's effort.
    pub(super) fn get_max_replaced_fraction(&self) -> f64 {
        let count_factor = (self.result_count as f64 / REFERENCE_RESULT_COUNT)
            .max(1.0)
            .sqrt();
        let effort = (f64::from(self.effort) / count_factor).max(REFERENCE_EFFORT / 2.0);
        MAX_REPLACED_FRACTION * REFERENCE_EFFORT / effort
    }
}

impl SearchScratch {
    /// Returns the rank among all nodes of the last result of [`Graph::search_filtered`].
    pub fn get_result_rank(&self) -> usize {
        self.filtered.result_rank.unwrap_or(0)
    }
}

impl Graph {
    /// A traversal finds out early whether the filter accepts enough nodes near the query, so it is tried
    /// with the cost of the next cheapest method as its budget.
    pub fn plan_filtered_search(&self, query: SearchQuery<'_>, size: &FilterSize) -> FilteredPlan {
        let view = self.read_view(query.pinned);
        let (cell_count, scan_cost) = (
            view.cells.centroids.get_cell_count(),
            size.estimate_scan_cost(),
        );
        let first_count = query.count_first_matches(size);
        let live_count = f64::from(view.header.counts.live_count);
        let page_count = live_count / PAGE_ENTRY_COUNT as f64;
        let selection_cost = SKETCH_PAGE_COST * page_count + size.selected_count - size.match_count;
        let cell_cost = CENTROID_COST * cell_count as f64
            + CELL_SEARCH_FACTOR * first_count
            + selection_cost * (first_count / size.match_count).min(1.0);
        let uses_cells = view.codes.is_some() && cell_count > 0 && cell_cost < scan_cost;
        let cost = if uses_cells { cell_cost } else { scan_cost };
        let rank_per_result =
            (MAX_RANK_RATIO * live_count / size.match_count).max(MAX_RANK_PER_RESULT);
        FilteredPlan {
            traversal_budget: query.compute_traversal_budget(cost, size.check_count),
            uses_cells,
            max_result_rank: match uses_cells {
                true => (query.result_count as f64 * rank_per_result) as usize,
                false => usize::MAX,
            },
        }
    }
}
