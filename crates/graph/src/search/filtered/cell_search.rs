//! Searches for matches that are sparse near the query.
//!
//! Each round reads the matches of further cells, and then follows the links among the nearest matches.
//! Cells find the matches that have no link from others, and links those that are far from their
//! centroids. The work of a round grows until the nearest matches are stable. A few matches that neither
//! leads to leave them stable too, so `trust` judges the result.

use super::cell_scan::{CellScan, CellTask, merge_candidates};
use super::{FilterSize, MatchSource};
use crate::search::beam::{BeamLimits, Candidate};
use crate::search::traversal::{Routing, Traversal};
use crate::search::{MAX_MARGIN, Neighbor, NodeFilter, SearchMethod, SearchQuery, SearchScratch};
use crate::{Graph, VectorSource};
use vecgraft_model::SlotIndex;

/// Two rounds double the work.
const ROUND_GROWTH: f64 = std::f64::consts::SQRT_2;
/// For this many matches that a search reads from cells, it checks one of the nearest nodes that links
/// have led to, and expands it if it matches. So links get little work if they rarely lead to matches.
const MATCHES_PER_EXPANSION: usize = 32;
/// The last doubling of the work must have found none of this many nearest matches.
const STABLE_HIT_COUNT: usize = 10;
/// If the ranking refutes its candidates, a search is repeated with this many times as many.
const RETRY_WIDTH_FACTOR: usize = 8;

struct SourceFilter<'a>(&'a mut dyn MatchSource);

impl NodeFilter for SourceFilter<'_> {
    fn retain_nodes(&mut self, nodes: &mut Vec<SlotIndex>) {
        if !nodes.is_empty() {
            self.0.retain_nodes(nodes);
        }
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
        let (view, rows) = (self.read_view(query.pinned), self.read_rows(query.pinned));
        let codes = (view.codes.as_ref())
            .filter(|_| view.cells.centroids.get_cell_count() > 0 && query.result_count > 0)?;
        let members = self.get_cell_members()?;
        self.prepare_query(&view, query.vector, self.config.metric, scratch);
        scratch.work.record_method(SearchMethod::CellSearch);
        let order = &mut scratch.cell_scan.order;
        order.rank_cells(&view.cells.centroids, &scratch.code.query);
        scratch.work.code_count += order.cells.len();
        for width_factor in [1, RETRY_WIDTH_FACTOR] {
            let (scan, traversal) = (&mut scratch.cell_scan, &mut scratch.traversal);
            let width = query.get_scan_width().saturating_mul(width_factor);
            scan.start_scan();
            scratch.code.visit_lowered_probe(rows, codes, |probe| {
                let task = &mut CellTask {
                    probe,
                    cells: &self.cells,
                    members,
                    source,
                    slot_count: view.header.counts.slot_count,
                    width,
                    listing_cost: (size.estimate_listing_cost() + size.match_count) as usize,
                };
                run_rounds(scan, traversal, task, query, size);
            });
            scan.release_buckets();
            std::mem::swap(&mut scratch.scan.candidates, &mut scan.nearest);
            (scratch.scan).estimate_candidates(&mut scratch.code.create_probe(rows, codes));
            for margin in [query.get_ranking_margin(), MAX_MARGIN] {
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
                if self.measure_selected(query, vectors, scratch) || source.has_failed() {
                    return Some(&scratch.ranking.neighbors);
                }
            }
        }
        None
    }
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
    let max_replaced_count =
        (query.get_max_replaced_fraction() * stable_count as f64).round() as usize;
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
    traversal.beam.limits.max_expansion_count = scan.match_count / MATCHES_PER_EXPANSION;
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
