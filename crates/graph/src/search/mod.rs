//! Lock-free searches.
//!
//! `stages` runs a search: one `traversal` on codes within a `budget`, one round of exact distances
//! (`ranking`), and at most one escalation. `coarse` supplies the seeds that groups and norm bands would
//! hide from the traversal. `trust` judges the hits, and widens the search or replaces it by a scan.

pub(crate) mod beam;
mod budget;
mod cell_seeds;
mod coarse;
pub(crate) mod filtered;
mod frontier;
mod link_probe;
mod near_cells;
pub(crate) mod probe;
mod range;
mod ranking;
mod refining_probe;
mod row_reader;
mod scan;
mod stages;
mod task;
pub(crate) mod traversal;
mod trust;
mod variants;
mod work;

pub use budget::{ESCALATION_FACTOR, EXPANSION_BYTE_COUNT};
pub use filtered::{FilterSize, MatchSource, TraversalLimits};
pub use ranking::Ranking;
pub(crate) use ranking::approximate_normal_tail;
pub(crate) use row_reader::RowReader;
pub use trust::{Escalation, SearchGoal};
pub use work::{SearchMethod, SearchWork};

use crate::graph::View;
use crate::norm_bands::{NormBands, compute_norm};
use crate::{Graph, PinnedGraph, VectorSource};
use coarse::CoarseSearch;
use filtered::CellScan;
use probe::{CodeScratch, ExactProbe, ExactScratch};
use refining_probe::RefiningBuffers;
use scan::Scan;
use std::mem::{replace, take};
use std::sync::Arc;
use task::{MergeBuffers, SearchTask};
use traversal::Traversal;
use trust::TrustBuffers;
use vecgraft_distance::{EncodeScratch, Measure};
use vecgraft_model::SlotIndex;

/// A coarse traversal continues within this fraction of the distance margin.
const REQUIRED_DISTANCE_MARGIN_FRACTION: f32 = 0.7;
/// Results are stable once a traversal has expanded this many times the nodes that it needed for them.
const CONVERGENCE_FACTOR: usize = 8;
/// The re-ranking margin of a traversal, in standard deviations: at least the first, plus the others
/// for each unit of distance margin and of the logarithm of the beam width per result.
const MIN_MARGIN: f32 = 0.7;
const RANKING_MARGIN_PER_DISTANCE_MARGIN: f32 = 2.0;
const MARGIN_PER_LOG_WIDTH: f32 = 0.4;
/// A scan uses this margin, at which re-ranking loses fewer than 1 in 10,000 results.
const MAX_MARGIN: f32 = 4.0;
/// The candidates that a cell search or the first pass of a scan keeps. With 4 for each result, the ranking
/// refutes two thirds of the scans for 100 results that are far from the query.
const SCAN_WIDTH_PER_RESULT: usize = 12;
const MIN_SCAN_WIDTH: usize = 160;
/// A scan of more nodes keeps more candidates, up to this factor: more lie within the errors of their codes,
/// and a second pass costs more.
const BASE_SCAN_NODE_COUNT: f32 = 16_384.0;
const MAX_SCAN_WIDTH_FACTOR: f32 = 4.0;
/// For thousands of results it keeps at most the first number for each, plus the second.
const MAX_SCAN_WIDTH_TERMS: [usize; 2] = [4, 1 << 16];
/// `scan_all_nodes` ends once this many full vectors in a row have not improved its results, as happens
/// among equal vectors.
const STABLE_VECTOR_COUNT: usize = 1 << 16;
/// Slots that `scan_all_nodes` scans between two calls of `pause`: about 0.3 ms.
const SLOTS_PER_PAUSE: u32 = 1 << 16;

/// A scan that a search runs whatever its hits are.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum RequiredScan {
    /// Of the short codes in all cells, after the usual search.
    Cells,
    /// Of all codes, in place of the usual search.
    Codes,
}

#[derive(Clone, Copy, Default)]
pub struct SearchQuery<'a> {
    /// In the format of the table.
    pub vector: &'a [u8],
    pub result_count: usize,
    /// Beam width. Recall and cost grow with it.
    pub effort: u32,
    /// Widens the beam to all nodes within this fraction beyond the last result's distance, which
    /// gives hard queries more effort. 0 keeps the width fixed.
    pub distance_margin: f32,
    /// The most expansions of the first stage. 0 selects a multiple of `effort`.
    pub budget: u32,
    /// The most expansions of the escalation. 0 selects a multiple of the first budget.
    pub escalation_budget: u32,
    /// Whether the search judges its hits, and exceeds its budgets if they are far or isolated.
    pub checks_hits: bool,
    /// With `checks_hits`, the search only continues from the cells, and the caller uses `Graph::judge_hits`.
    pub caller_judges_hits: bool,
    pub required_scan: Option<RequiredScan>,
    /// Whether a filtered search chooses its method as version 0.4.0 does, so that calibration measures that.
    pub uses_former_costs: bool,
    /// A node that `search` treats as absent, to measure recall with a stored vector as the query.
    pub excluded: Option<SlotIndex>,
    /// The version of the graph to search. Without one, the search may see later deltas in part.
    pub pinned: Option<&'a PinnedGraph>,
}

impl SearchQuery<'_> {
    fn judges_hits(&self) -> bool {
        self.checks_hits && !self.caller_judges_hits
    }

    fn get_scan_width(&self) -> usize {
        (self.result_count.saturating_mul(SCAN_WIDTH_PER_RESULT)).saturating_add(MIN_SCAN_WIDTH)
    }

    /// The margin grows with the effort, so that effort alone can raise recall to any target.
    fn get_ranking_margin(&self) -> f32 {
        let relative_width = self.get_beam_width() as f32 / self.result_count.max(10) as f32;
        let width_margin = MARGIN_PER_LOG_WIDTH * ranking::approximate_logarithm(relative_width);
        (MIN_MARGIN + width_margin + RANKING_MARGIN_PER_DISTANCE_MARGIN * self.distance_margin)
            .min(MAX_MARGIN)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Neighbor {
    pub node: SlotIndex,
    /// Exact distance to the vector that the slot held when it was read.
    pub distance: f32,
}

/// Decides which live nodes can be results.
pub trait NodeFilter {
    /// Announces that `retain_nodes` will get `node`.
    fn prefetch_node(&self, _node: SlotIndex) {}

    /// Removes the rejected nodes and keeps the order of the others.
    fn retain_nodes(&mut self, nodes: &mut Vec<SlotIndex>);
}

impl<Predicate: FnMut(SlotIndex) -> bool> NodeFilter for Predicate {
    fn retain_nodes(&mut self, nodes: &mut Vec<SlotIndex>) {
        nodes.retain(|&node| self(node));
    }
}

/// The work of the last `Graph::search`.
#[derive(Clone, Copy, Debug, Default)]
pub struct SearchCosts {
    /// Nodes measured while following links.
    pub distance_count: usize,
    pub expansion_count: usize,
    /// Full-precision vectors read.
    pub vector_count: usize,
    /// Whether it had to collect its candidates by exact distance.
    pub is_exact: bool,
    /// Whether the budget of its escalation has ended it.
    pub is_exhausted: bool,
}

/// Per-thread buffers, usable with any graph.
#[derive(Default)]
pub struct SearchScratch {
    pub(crate) encoding: EncodeScratch,
    pub(crate) code: CodeScratch,
    pub(crate) exact: ExactScratch,
    pub(crate) traversal: Traversal,
    coarse: CoarseSearch,
    refining_buffers: RefiningBuffers,
    merge_buffers: MergeBuffers,
    scan: Scan,
    cell_scan: CellScan,
    ranking: Ranking,
    trust_buffers: TrustBuffers,
    is_exact: bool,
    is_exhausted: bool,
    /// Whether the exact distances have refuted the selection of the last first stage.
    are_codes_refuted: bool,
    /// The part of the next `take_work` that the other fields do not count. A caller adds its own.
    pub work: SearchWork,
}

impl SearchScratch {
    /// Returns the work of all searches since the last call.
    pub fn take_work(&mut self) -> SearchWork {
        let mut work = take(&mut self.work);
        work.expansion_count +=
            take(&mut self.traversal.expansion_count) + take(&mut self.coarse.expansion_count);
        work.code_count += self.code.read_count.take();
        work.vector_count += take(&mut self.exact.listed_count);
        work
    }

    pub fn get_costs(&self) -> SearchCosts {
        SearchCosts {
            distance_count: self.traversal.distance_count + self.coarse.distance_count,
            expansion_count: self.traversal.expanded_nodes.len(),
            vector_count: self.exact.read_count,
            is_exact: self.is_exact,
            is_exhausted: self.is_exhausted,
        }
    }
}

impl Graph {
    /// Returns the nearest live nodes among the distinct `nodes`, with exact distances. It measures
    /// those whose error bounds reach the results, so recall is close to 1 but not
    /// guaranteed. Without codes, as in a flat graph, it is exact. `effort` is ignored.
    /// With a pinned version, all of `nodes` must be live in it.
    pub fn scan<'s>(
        &self,
        query: SearchQuery<'_>,
        nodes: &[SlotIndex],
        vectors: &dyn VectorSource,
        scratch: &'s mut SearchScratch,
    ) -> &'s [Neighbor] {
        let (rows, nodes) = (
            self.read_rows(query.pinned),
            nodes.iter().map(|node| node.0),
        );
        match query.pinned {
            Some(_) => self.scan_nodes(query, nodes, vectors, scratch),
            None => self.scan_nodes(
                query,
                nodes.filter(|&node| rows.is_live(node)),
                vectors,
                scratch,
            ),
        }
        &scratch.ranking.neighbors
    }

    /// Like `scan` for all nodes but `query.excluded`, without reading a link. It calls
    /// `pause` at short intervals.
    pub fn scan_all_nodes<'s>(
        &self,
        query: SearchQuery<'_>,
        vectors: &dyn VectorSource,
        scratch: &'s mut SearchScratch,
        pause: fn(),
    ) -> &'s [Neighbor] {
        let (view, rows) = (self.read_view(query.pinned), self.read_rows(query.pinned));
        let nodes = (0..view.header.counts.slot_count).filter(|&node| {
            if node % SLOTS_PER_PAUSE == 0 {
                pause();
            }
            rows.is_live(node) && Some(SlotIndex(node)) != query.excluded
        });
        if self.try_short_scan(query, &view, nodes.clone(), vectors, scratch) {
            return &scratch.ranking.neighbors;
        }
        self.complete_scan(query, &view, nodes, STABLE_VECTOR_COUNT, vectors, scratch);
        &scratch.ranking.neighbors
    }

    /// Like `scan`. It leaves the results in the ranking.
    fn scan_nodes(
        &self,
        query: SearchQuery<'_>,
        nodes: impl Iterator<Item = u32> + Clone,
        vectors: &dyn VectorSource,
        scratch: &mut SearchScratch,
    ) {
        let view = self.read_view(query.pinned);
        if !self.try_short_scan(query, &view, nodes.clone(), vectors, scratch) {
            self.complete_scan(query, &view, nodes, usize::MAX, vectors, scratch);
        }
    }

    /// The first pass of a scan. Returns whether the ranking has the results.
    fn try_short_scan(
        &self,
        query: SearchQuery<'_>,
        view: &View,
        nodes: impl Iterator<Item = u32>,
        vectors: &dyn VectorSource,
        scratch: &mut SearchScratch,
    ) -> bool {
        scratch.ranking.neighbors.clear();
        query.result_count == 0
            || self.select_scanned(query, view, nodes, scratch)
                && self.measure_selected(query, vectors, scratch)
    }

    /// The second pass. It measures each of `nodes` whose lower bound reaches the results of the first,
    /// in steps of `step_length`, until a step has not improved them.
    fn complete_scan(
        &self,
        query: SearchQuery<'_>,
        view: &View,
        nodes: impl Iterator<Item = u32>,
        step_length: usize,
        vectors: &dyn VectorSource,
        scratch: &mut SearchScratch,
    ) {
        let rows = self.read_rows(query.pinned);
        scratch.is_exact = true;
        scratch.work.record_method(SearchMethod::VectorScan);
        let (scan, ranking) = (&mut scratch.scan, &mut scratch.ranking);
        let probe = &mut ExactProbe {
            rows,
            vectors,
            scratch: &mut scratch.exact,
        };
        if let Some(codes) = &view.codes {
            let code_probe = scratch.code.create_probe(rows, codes);
            let last_result = ranking.neighbors.get(query.result_count - 1);
            let radius = last_result.map_or(f32::INFINITY, |neighbor| neighbor.distance);
            let mut other_nodes =
                range::list_range_candidates(code_probe, nodes, radius).peekable();
            // A result is a candidate even if its lower bound is wrong.
            let mut result_nodes = Vec::from_iter(ranking.neighbors.iter().map(|one| one.node.0));
            let mut last_distance = None;
            loop {
                result_nodes.sort_unstable();
                let step_nodes = (other_nodes.by_ref().take(step_length))
                    .filter(|node| result_nodes.binary_search(node).is_err());
                let candidates = result_nodes.iter().copied().chain(step_nodes);
                scan.scan_nodes(probe, candidates, query.result_count);
                let distance = scan.candidates.last().map(|last| last.get_distance());
                if other_nodes.peek().is_none() || replace(&mut last_distance, distance) == distance
                {
                    break;
                }
                result_nodes = scan.candidates.iter().map(|one| one.get_node()).collect();
            }
        } else {
            scan.scan_nodes(probe, nodes, query.result_count);
        }
        ranking.take_candidates(&scan.candidates, query.result_count, probe);
    }

    /// Does the part of `scan` that needs no full vector. Returns `false` if there are no codes.
    fn select_scanned(
        &self,
        query: SearchQuery<'_>,
        view: &View,
        nodes: impl Iterator<Item = u32>,
        scratch: &mut SearchScratch,
    ) -> bool {
        let rows = self.read_rows(query.pinned);
        self.prepare_query(view, query.vector, self.config.metric, scratch);
        let Some(codes) = &view.codes else {
            return false;
        };
        scratch.work.record_method(SearchMethod::CodeScan);
        let (scan, ranking) = (&mut scratch.scan, &mut scratch.ranking);
        let (_, node_count) = nodes.size_hint();
        let width_factor = (node_count.unwrap_or(0) as f32 / BASE_SCAN_NODE_COUNT).sqrt();
        let width = (query.get_scan_width() as f32 * width_factor.clamp(1.0, MAX_SCAN_WIDTH_FACTOR))
            as usize;
        let width = width.min(
            (query.result_count.saturating_mul(MAX_SCAN_WIDTH_TERMS[0]))
                .saturating_add(MAX_SCAN_WIDTH_TERMS[1]),
        );
        scratch.code.visit_lowered_probe(rows, codes, |probe| {
            scan.scan_nodes(probe, nodes, width);
        });
        let probe = &mut scratch.code.create_probe(rows, codes);
        let unlisted_bound = scan.estimate_candidates(probe);
        ranking.select_candidates(&scan.candidates, query.result_count, MAX_MARGIN, probe);
        ranking.unlisted_bound = unlisted_bound.filter(|_| scan.candidates.len() == width);
        true
    }

    /// Returns `false` if the exact distances of the selected candidates refute the selection.
    fn measure_selected(
        &self,
        query: SearchQuery<'_>,
        vectors: &dyn VectorSource,
        scratch: &mut SearchScratch,
    ) -> bool {
        scratch.ranking.measure_selected(&mut ExactProbe {
            rows: self.read_rows(query.pinned),
            vectors,
            scratch: &mut scratch.exact,
        })
    }

    /// Returns the bands that a search tells apart. Without norm points it reads no vector.
    fn load_search_bands(
        &self,
        view: &View,
        query: SearchQuery<'_>,
        vectors: &dyn VectorSource,
    ) -> Option<Arc<NormBands>> {
        (!view.get_norm_points().is_empty())
            .then(|| self.load_norm_bands(view, query.pinned, vectors))
    }

    fn create_task<'a>(
        &'a self,
        view: &'a View,
        bands: Option<&'a NormBands>,
        query: SearchQuery<'a>,
    ) -> SearchTask<'a> {
        SearchTask {
            graph: self,
            rows: self.read_rows(query.pinned),
            view,
            bands: bands.map_or(&[], |bands| &bands.bands[..]),
            query,
            filter: None,
            limits: usize::MAX.into(),
            query_norm: bands.map_or(0.0, |_| compute_norm(self.config.format, query.vector)),
        }
    }

    pub(crate) fn prepare_query(
        &self,
        view: &View,
        vector: &[u8],
        measure: impl Into<Measure>,
        scratch: &mut SearchScratch,
    ) {
        let measure = measure.into();
        (scratch.exact.read_count, scratch.traversal.distance_count) = (0, 0);
        (scratch.is_exact, scratch.is_exhausted) = (false, false);
        scratch.coarse.clear_search();
        scratch
            .exact
            .query
            .set_vector(measure, self.config.format, vector);
        if let Some(codes) = &view.codes {
            codes.quantizer.prepare_query(
                vector,
                measure,
                &mut scratch.encoding,
                &mut scratch.code.query,
            );
        }
    }
}
