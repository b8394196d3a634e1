//! Searches for matches that are sparse near the query.
//!
//! Each round reads the matches of further cells, and then follows the links among the nearest matches.
//! Cells find the matches that have no link from others, and links those that are far from their
//! centroids. The work of a round grows until the nearest matches are stable, so cells that say little
//! about a query cost time and not recall.

use super::cell_scan::{CellScan, CellTask, merge_candidates};
use super::{FilterSize, MatchSource};
use crate::search::beam::{BeamLimits, Candidate};
use crate::search::traversal::{Routing, Traversal};
use crate::search::{Neighbor, NodeFilter, SearchMethod, SearchQuery, SearchScratch};
use crate::{Graph, VectorSource};
use vecgraft_model::NodeId;

/// Two rounds double the work.
const ROUND_GROWTH: f64 = std::f64::consts::SQRT_2;
/// A search expands one match for this many that it reads from cells.
const MATCHES_PER_EXPANSION: usize = 48;
/// It stops expanding if an expansion finds fewer new matches than this.
const MIN_MATCHES_PER_EXPANSION: usize = 2;
/// Stability is judged on so many of the nearest matches that this many may be replaced.
const MIN_REPLACED_COUNT: f64 = 5.0;

/// With fewer candidates for each result, the ranking refutes a third of the searches for 100 results.
const WIDTH_PER_RESULT: usize = 12;

struct SourceFilter<'a>(&'a mut dyn MatchSource);

impl NodeFilter for SourceFilter<'_> {
    fn retain_nodes(&mut self, nodes: &mut Vec<NodeId>) {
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
        let (scan, traversal) = (&mut scratch.cell_scan, &mut scratch.traversal);
        scan.order
            .rank_cells(&view.cells.centroids, &scratch.code.query);
        scratch.work.code_count += scan.order.cells.len();
        scan.start_scan();
        let stable_count = (MIN_REPLACED_COUNT / query.get_max_replaced_fraction()) as usize;
        let stable_count = stable_count.max(query.result_count);
        let width = (query.result_count.saturating_mul(WIDTH_PER_RESULT))
            .max(query.get_scan_width())
            .max(stable_count);
        scratch.code.visit_lowered_probe(rows, codes, |probe| {
            let task = &mut CellTask {
                probe,
                cells: &self.cells,
                members,
                source,
                slot_count: view.header.counts.slot_count,
                width,
                listing_cost: size.estimate_scan_cost() as usize,
            };
            run_rounds(scan, traversal, task, query, size, stable_count);
        });
        scan.release_buckets();
        let is_complete = scan.nearest.len() < width;
        std::mem::swap(&mut scratch.scan.candidates, &mut scan.nearest);
        let probe = &mut scratch.code.create_probe(rows, codes);
        scratch.scan.estimate_candidates(probe);
        // As in a scan, only `width` bounds the vector reads.
        let unbounded_query = SearchQuery {
            budget: u32::MAX,
            ..query
        };
        (scratch.ranking).select_traversed(
            &scratch.scan.candidates,
            is_complete,
            unbounded_query,
            probe,
        );
        (self.measure_selected(query, vectors, scratch)).then_some(&scratch.ranking.neighbors)
    }
}

/// Fills `scan.nearest`, until the first `stable_count` are stable or all cells have been read.
fn run_rounds(
    scan: &mut CellScan,
    traversal: &mut Traversal,
    task: &mut CellTask,
    query: SearchQuery<'_>,
    size: &FilterSize,
    stable_count: usize,
) {
    let max_replaced_count =
        (query.get_max_replaced_fraction() * stable_count as f64).round() as usize;
    // Only its budget ends the traversal.
    traversal.start_run(BeamLimits {
        slack: f32::MAX,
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
    if traversal.distance_count < MIN_MATCHES_PER_EXPANSION * traversal.expanded_nodes.len() {
        return;
    }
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
