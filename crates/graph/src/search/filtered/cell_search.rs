//! Searches for matches that are sparse near the query.
//!
//! Each round reads the matches of further cells, and then follows the links among the nearest matches.
//! Cells find the matches that have no link from others, and links those that are far from their
//! centroids. The work of a round grows until the nearest matches are stable. A few matches that neither
//! leads to leave them stable too, so `trust` judges the result.

use super::cell_scan::{CellGoal, CellScan, CellTask, merge_candidates};
use super::{FilterSize, MatchSource};
use crate::codes::CodeTable;
use crate::graph::View;
use crate::search::beam::{BeamLimits, Candidate};
use crate::search::budget::compute_power;
use crate::search::traversal::{Routing, Traversal};
use crate::search::{MAX_MARGIN, Neighbor, NodeFilter, SearchMethod, SearchQuery, SearchScratch};
use crate::{CellMembers, Graph, VectorSource};
use vecgraft_model::SlotIndex;
use vecgraft_model::cancellation::check_cancellation;

/// Two rounds double the work.
const ROUND_GROWTH: f64 = std::f64::consts::SQRT_2;
/// A search checks this many times √(the matches that it has read from cells) of the nearest nodes that links
/// have led to, and expands those that match. So links get little work if they rarely lead to matches.
const EXPANSIONS_PER_ROOT: usize = 3;
/// Among more matches than this, a doubling of the work finds a smaller part of the missing ones, so fewer
/// candidates may be replaced: by the eighth root of the ratio.
const REFERENCE_MATCH_COUNT: f32 = 500_000.0;
/// The last doubling of the work must have found none of this many nearest matches.
const STABLE_HIT_COUNT: usize = 10;
/// A cell search costs far more than its vector reads, so it ranks with a wider margin than a traversal.
const ADDED_RANKING_MARGIN: f32 = 1.0;
/// If the ranking refutes its candidates, a search is repeated with this many times as many.
const RETRY_WIDTH_FACTOR: usize = 8;
/// A scan of all cells has this many times as many at once, which spares most far queries a second pass.
const SCAN_WIDTH_FACTOR: usize = 3;
/// Short codes save a range nothing once it has this fraction of the nodes. The count bounds its memory.
const RANGE_DIVISOR: usize = 16;
const MAX_RANGE_COUNT: usize = 1 << 17;

struct SourceFilter<'a>(&'a mut dyn MatchSource);

impl NodeFilter for SourceFilter<'_> {
    fn prefetch_node(&self, node: SlotIndex) {
        self.0.prefetch_node(node);
    }

    fn retain_nodes(&mut self, nodes: &mut Vec<SlotIndex>) {
        if !nodes.is_empty() {
            self.0.retain_nodes(nodes);
        }
    }
}

/// The source of a scan without a filter, which never lists its matches.
struct AllNodes;

impl NodeFilter for AllNodes {
    fn retain_nodes(&mut self, _: &mut Vec<SlotIndex>) {}
}

impl MatchSource for AllNodes {
    fn select_entries(&mut self, _: &CellMembers, _: &[u32], _: &mut [u64]) {}

    fn append_changed_matches(&mut self, _: usize, _: &mut Vec<u32>) {}

    fn visit_matches(&mut self, _: &mut dyn FnMut(&[SlotIndex])) {}

    fn has_failed(&self) -> bool {
        check_cancellation().is_err()
    }
}

impl Graph {
    /// Like `search`, among the matches of `source`. Returns `None` if the graph has no cells, or if the
    /// codes cannot rank the matches; `scan` can.
    pub fn search_cells<'s>(
        &self,
        query: SearchQuery<'_>,
        source: &mut dyn MatchSource,
        size: &FilterSize,
        vectors: &dyn VectorSource,
        scratch: &'s mut SearchScratch,
    ) -> Option<&'s [Neighbor]> {
        self.find_in_cells(
            query,
            (source, size),
            SearchMethod::CellSearch,
            vectors,
            scratch,
        )
        .then_some(&scratch.ranking.neighbors)
    }

    /// Like `search_cells`, but it reads all cells and no link, so only the errors of short codes can hide
    /// a result. If the codes cannot rank the nodes, the ranking keeps the best hits that it has.
    pub fn scan_cells<'s>(
        &self,
        query: SearchQuery<'_>,
        filter: Option<(&mut dyn MatchSource, &FilterSize)>,
        vectors: &dyn VectorSource,
        scratch: &'s mut SearchScratch,
    ) -> Option<&'s [Neighbor]> {
        let method = SearchMethod::CodeScan;
        match filter {
            Some(filter) => self.find_in_cells(query, filter, method, vectors, scratch),
            None => {
                let filter = (&mut AllNodes as _, &self.describe_all_nodes(query));
                self.find_in_cells(query, filter, method, vectors, scratch)
            }
        }
        .then_some(&scratch.ranking.neighbors)
    }

    /// Lists, in ascending order, the live nodes that their short codes and their codes allow within
    /// `radius`. Returns `None` if the graph has no cells, or if those nodes are too many.
    pub fn list_cell_range_candidates(
        &self,
        query: SearchQuery<'_>,
        radius: f32,
        scratch: &mut SearchScratch,
    ) -> Option<Vec<SlotIndex>> {
        let (view, rows) = (self.read_view(query.pinned), self.read_rows(query.pinned));
        let (codes, members) = self.rank_cells(query, &view, SearchMethod::CodeScan, scratch)?;
        let radius =
            radius + (codes.quantizer).measure_offset_error(query.vector, &scratch.code.query);
        let (scan, goal) = (&mut scratch.cell_scan, CellGoal::Range(radius));
        let live_count = view.header.counts.live_count;
        scan.start_scan(&scratch.code.query, goal, live_count.into(), false);
        let task = &mut CellTask {
            probe: &mut scratch.code.create_probe(rows, codes),
            cells: &self.cells,
            members,
            source: &mut AllNodes,
            view: &view,
            excluded: query.excluded,
            goal,
            width: MAX_RANGE_COUNT.min(live_count as usize / RANGE_DIVISOR + 1),
            listing_cost: usize::MAX,
        };
        while !scan.is_complete() && scan.nearest.len() < task.width && !task.source.has_failed() {
            scan.read_step(task);
        }
        let nodes = std::mem::take(&mut scan.nearest).into_iter();
        (nodes.len() < task.width).then(|| nodes.map(|one| SlotIndex(one.get_node())).collect())
    }

    fn describe_all_nodes(&self, query: SearchQuery<'_>) -> FilterSize {
        let match_count = f64::from(self.read_view(query.pinned).header.counts.live_count);
        FilterSize {
            match_count,
            listed_count: f64::INFINITY,
            selected_count: match_count,
            check_count: 0,
        }
    }

    /// Prepares the query and the order of the cells. Returns `None` if the graph has no cells.
    fn rank_cells<'a>(
        &'a self,
        query: SearchQuery<'_>,
        view: &'a View,
        method: SearchMethod,
        scratch: &mut SearchScratch,
    ) -> Option<(&'a CodeTable, &'a CellMembers)> {
        let codes = (view.codes.as_ref()).filter(|_| view.cells.centroids.get_cell_count() > 0)?;
        let members = self.get_cell_members()?;
        self.prepare_query(view, query.vector, self.config.metric, scratch);
        scratch.work.record_method(method);
        let order = &mut scratch.cell_scan.order;
        order.rank_cells(&view.cells.centroids, &scratch.code.query);
        scratch.work.code_count += order.cells.len();
        Some((codes, members))
    }

    /// Returns whether the ranking has the results. The `method` `CodeScan` reads all cells.
    fn find_in_cells(
        &self,
        query: SearchQuery<'_>,
        (source, size): (&mut dyn MatchSource, &FilterSize),
        method: SearchMethod,
        vectors: &dyn VectorSource,
        scratch: &mut SearchScratch,
    ) -> bool {
        let (view, rows) = (self.read_view(query.pinned), self.read_rows(query.pinned));
        let tables =
            (query.result_count > 0).then(|| self.rank_cells(query, &view, method, scratch));
        let Some((codes, members)) = tables.flatten() else {
            return false;
        };
        let is_partial = method == SearchMethod::CellSearch;
        // The factors on the candidates, and on the results that short codes must not hide.
        let attempts: &[_] = match is_partial {
            true => &[(1, 1), (RETRY_WIDTH_FACTOR, RETRY_WIDTH_FACTOR)],
            false => &[(SCAN_WIDTH_FACTOR, 1)],
        };
        for &(width_factor, count_factor) in attempts {
            let (scan, traversal) = (&mut scratch.cell_scan, &mut scratch.traversal);
            let width = query.get_scan_width().saturating_mul(width_factor);
            let goal = CellGoal::Nearest(query.result_count.saturating_mul(count_factor));
            scan.start_scan(&scratch.code.query, goal, size.match_count, is_partial);
            scratch.code.visit_lowered_probe(rows, codes, |probe| {
                let task = &mut CellTask {
                    probe,
                    cells: &self.cells,
                    members,
                    source,
                    view: &view,
                    excluded: query.excluded,
                    goal,
                    width,
                    listing_cost: (size.estimate_listing_cost() + size.match_count) as usize,
                };
                match is_partial {
                    true => run_rounds(scan, traversal, task, query, size),
                    false => scan.read_cells(task, usize::MAX),
                }
            });
            scan.release_buckets();
            std::mem::swap(&mut scratch.scan.candidates, &mut scan.nearest);
            (scratch.scan).estimate_candidates(&mut scratch.code.create_probe(rows, codes));
            // Apart from its noise, which the ranking judges, an estimate is a lower bound.
            let candidates = &scratch.scan.candidates;
            let unlisted_bound = (!is_partial && candidates.len() == width).then(|| {
                candidates[width / 2]
                    .get_distance()
                    .min(scan.get_threshold())
            });
            let first_margin = query.get_ranking_margin() + ADDED_RANKING_MARGIN;
            let margins = [first_margin.min(MAX_MARGIN), MAX_MARGIN];
            for &margin in &margins[usize::from(!is_partial)..] {
                let (candidates, probe) = (
                    &scratch.scan.candidates,
                    &scratch.code.create_probe(rows, codes),
                );
                // As in a scan, only `width` bounds the vector reads.
                let limits = (margin, usize::MAX);
                (scratch.ranking).select_within_limits(
                    candidates,
                    candidates.len() < width,
                    query.result_count,
                    limits,
                    probe,
                );
                scratch.ranking.unlisted_bound = unlisted_bound;
                if self.measure_selected(query, vectors, scratch) || source.has_failed() {
                    return true;
                }
            }
        }
        false
    }
}

/// Returns the candidates that the last doubling of the work may replace among `match_count` matches.
fn compute_max_replaced_count(query: SearchQuery<'_>, match_count: f64) -> usize {
    let size_ratio = (match_count as f32 / REFERENCE_MATCH_COUNT).max(1.0);
    let fraction = query.get_max_replaced_fraction() / f64::from(compute_power(size_ratio, 8));
    (fraction * query.get_scan_width() as f64).round() as usize
}

/// Fills `scan.nearest`, until the first `query.get_scan_width()` are stable or all cells have been read.
fn run_rounds(
    scan: &mut CellScan,
    traversal: &mut Traversal,
    task: &mut CellTask,
    query: SearchQuery<'_>,
    size: &FilterSize,
) {
    let stable_count = query.get_scan_width();
    let max_replaced_count = compute_max_replaced_count(query, size.match_count);
    // Only its budget ends the traversal.
    traversal.start_run(BeamLimits {
        distance_margin: f32::MAX,
        least_distance: f32::MIN,
        ..BeamLimits::from_width(task.width)
    });
    let mut match_count = query.count_first_matches(size) / 2.0;
    // For each round, its matches and the nearest of them.
    let mut rounds: Vec<(usize, Vec<Candidate>)> = Vec::new();
    loop {
        scan.read_cells(task, match_count as usize);
        if scan.is_complete() || task.source.has_failed() {
            return;
        }
        follow_links(scan, traversal, task);
        let nearest = &scan.nearest[..stable_count.min(scan.nearest.len())];
        let earlier_round = rounds
            .iter()
            .rev()
            .skip(1)
            .find(|(count, _)| count + count / 2 <= scan.match_count);
        let count_kept = |earlier: &[Candidate]| {
            (earlier.iter())
                .take_while(|&one| Some(one) <= nearest.last())
                .count()
        };
        if scan.nearest.len() == task.width
            && earlier_round.is_some_and(|(_, earlier)| {
                stable_count - count_kept(earlier) <= max_replaced_count
                    && earlier.starts_with(&nearest[..STABLE_HIT_COUNT])
            })
        {
            return;
        }
        rounds.push((scan.match_count, nearest.to_vec()));
        match_count = scan.match_count as f64 * ROUND_GROWTH;
    }
}

/// Continues the traversal among the matches from `scan.nearest`, and adds its results to them.
fn follow_links(scan: &mut CellScan, traversal: &mut Traversal, task: &mut CellTask) {
    let (rows, seeds) = (
        task.probe.rows,
        scan.nearest.iter().map(|one| one.get_node()),
    );
    traversal.add_seeds(task.probe, &Vec::from_iter(seeds));
    traversal.beam.limits.max_expansion_count = EXPANSIONS_PER_ROOT * scan.match_count.isqrt();
    let filter = &mut SourceFilter(task.source);
    traversal.expand_nodes(task.probe, rows, filter, Routing::AcceptedNodes);
    let is_new =
        |one: &&Candidate| scan.nearest.binary_search(one).is_err() && rows.is_live(one.get_node());
    let candidates = Vec::from_iter(
        traversal
            .beam
            .get_candidates()
            .iter()
            .filter(is_new)
            .copied(),
    );
    merge_candidates(&mut scan.nearest, candidates.into_iter(), task.width);
}

#[cfg(test)]
mod tests {
    use super::*;

    /// With 22 among 3,850,000 matches, an opposed filter had a recall of 0.962 in place of 0.971.
    #[test]
    fn tolerate_fewer_replaced_candidates_among_millions_of_matches() {
        let query = SearchQuery {
            result_count: 10,
            effort: 64,
            ..SearchQuery::default()
        };
        let counts = [50e3, 500e3, 3850e3].map(|count| compute_max_replaced_count(query, count));
        assert_eq!(counts, [22, 22, 17]);
    }
}
