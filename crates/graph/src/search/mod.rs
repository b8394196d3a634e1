//! Lock-free searches.
//!
//! Each search collects candidates by code and re-ranks them exactly. If the re-ranking shows that
//! the codes could not tell the candidates apart, it collects them again by exact distance. So a
//! coarse or outdated quantizer costs time and not recall.

pub(crate) mod beam;
pub(crate) mod filtered;
pub(crate) mod probe;
mod ranking;
mod scan;
pub(crate) mod traversal;

use crate::graph::View;
use crate::{Graph, VectorSource};
use beam::{BeamLimits, Candidate};
use filtered::FilteredTraversal;
use probe::{CodeProbe, ExactProbe, ExactScratch};
use ranking::Ranking;
use scan::Scan;
use traversal::Traversal;
use vecgraft_distance::{CodeQuery, EncodeScratch, Measure};
use vecgraft_model::NodeId;

/// How far `slack` can widen a beam, as a multiple of `effort`.
const MAX_SLACK_WIDENING: usize = 16;
/// A query for which the widest beam is too narrow is answered by a scan of all codes, if they are at
/// most this many times those that the traversal read. The scan then takes about 5 times as long.
const MAX_RESCAN_RATIO: usize = 24;
/// The slack is measured from the candidate at rank `result_count`, so dead nodes before it shorten
/// the search. One per this many results costs about 0.01 of slack.
const RESULTS_PER_DEAD_NODE: usize = 4;
/// The re-ranking margin of a scan, in standard deviations.
const SCAN_MARGIN: f32 = 4.0;

#[derive(Clone, Copy, Default)]
pub struct SearchQuery<'a> {
    /// In the format of the table.
    pub vector: &'a [u8],
    pub result_count: usize,
    /// Beam width. Recall and cost grow with it.
    pub effort: u32,
    /// Widens the beam to all nodes within this fraction beyond the last result's distance, which
    /// gives hard queries more effort. 0 keeps the width fixed.
    pub slack: f32,
    /// A node that `search` treats as absent, to measure recall with a stored vector as the query.
    pub excluded: Option<NodeId>,
}

impl SearchQuery<'_> {
    /// Leaves room for the candidates that re-ranking needs.
    fn get_beam_width(&self) -> usize {
        (self.effort as usize).max(self.result_count.saturating_mul(2).saturating_add(12))
    }

    /// The margin grows with the effort, so that effort alone can raise recall to any target.
    fn get_ranking_margin(&self) -> f32 {
        let relative_width = self.get_beam_width() as f32 / self.result_count.max(10) as f32;
        0.7 + 0.55 * relative_width.ln().max(0.0) + 4.0 * self.slack
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Neighbor {
    pub node: NodeId,
    /// Exact distance to the vector that the slot held when it was read.
    pub distance: f32,
}

/// The work of the last `Graph::search`.
#[derive(Clone, Copy, Debug, Default)]
pub struct SearchCosts {
    /// Nodes measured while following links.
    pub distance_count: usize,
    pub expansion_count: usize,
    /// Full-precision vectors read.
    pub vector_count: usize,
}

/// Per-thread buffers, usable with any graph.
#[derive(Default)]
pub struct SearchScratch {
    pub(crate) encoding: EncodeScratch,
    pub(crate) code_query: CodeQuery,
    pub(crate) exact: ExactScratch,
    pub(crate) traversal: Traversal,
    pub(crate) filtered: FilteredTraversal,
    scan: Scan,
    scanned_nodes: Vec<NodeId>,
    ranking: Ranking,
}

impl SearchScratch {
    pub fn get_costs(&self) -> SearchCosts {
        SearchCosts {
            distance_count: self.traversal.distance_count,
            expansion_count: self.traversal.expanded_nodes.len(),
            vector_count: self.exact.read_count,
        }
    }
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
        if self.config.is_flat()
            || query.result_count == 0
            || !self.search_beam(query, vectors, scratch)
        {
            let filter = &mut |node: NodeId| Some(node) != query.excluded;
            self.search_filtered(query, filter, usize::MAX, vectors, scratch);
        } else if scratch.traversal.beam.is_saturated()
            && let slot_count = self.get_counts().slot_count
            && slot_count as usize <= MAX_RESCAN_RATIO * scratch.traversal.distance_count
        {
            let mut nodes = std::mem::take(&mut scratch.scanned_nodes);
            let is_eligible =
                |&node: &NodeId| self.rows.is_live(node.0) && Some(node) != query.excluded;
            nodes.clear();
            nodes.extend((0..slot_count).map(NodeId).filter(is_eligible));
            self.scan(query, &nodes, vectors, scratch);
            scratch.scanned_nodes = nodes;
        }
        &scratch.ranking.neighbors
    }

    /// Returns whether dead nodes among the nearest `candidates` have made the slack too small.
    fn is_slack_shortened(&self, query: SearchQuery<'_>, candidates: &[Candidate]) -> bool {
        let max_dead_count = query.result_count / RESULTS_PER_DEAD_NODE;
        let nearest = (candidates.iter()).take(query.result_count.saturating_add(max_dead_count));
        let dead_nodes = nearest.filter(|candidate| !self.rows.is_live(candidate.get_node()));
        query.slack > 0.0 && dead_nodes.count() > max_dead_count
    }

    /// Returns `false` if dead nodes took up too much of the beam.
    fn search_beam(
        &self,
        query: SearchQuery<'_>,
        vectors: &dyn VectorSource,
        scratch: &mut SearchScratch,
    ) -> bool {
        let (view, rows) = (self.view.load(), &self.rows);
        self.prepare_query(&view, query.vector, self.config.metric, scratch);
        let SearchScratch {
            code_query,
            exact,
            traversal,
            ranking,
            ..
        } = scratch;
        let mut exact_probe = ExactProbe {
            rows,
            vectors,
            scratch: exact,
        };
        let width = query.get_beam_width();
        let mut limits = BeamLimits {
            width,
            max_width: width.saturating_mul(if query.slack > 0.0 {
                MAX_SLACK_WIDENING
            } else {
                1
            }),
            result_count: query.result_count,
            slack: query.slack,
            least_distance: 0.0,
        };
        let excluded = query.excluded.map(|node| node.0);
        let mut is_resolved = false;
        if let Some(codes) = &view.codes {
            let mut probe = CodeProbe {
                rows,
                codes,
                query: code_query,
            };
            traversal.seed_from_entry_points(&mut probe, view.get_sampled_points());
            if let Some(seed) = traversal.beam.get_candidates().first() {
                limits.least_distance =
                    code_query.compute_least_distance(codes.get_code(seed.get_node()));
            }
            traversal.traverse_links(&mut probe, rows, limits, excluded);
            traversal.resume_from_entry_points(&mut probe, rows, view.get_long_points(), excluded);
            let (candidates, margin) =
                (traversal.beam.get_candidates(), query.get_ranking_margin());
            is_resolved = ranking.rank_candidates(
                candidates,
                query.result_count,
                margin,
                &probe,
                &mut exact_probe,
            ) || traversal.beam.is_complete();
        } else {
            traversal.seed_from_entry_points(&mut exact_probe, view.get_sampled_points());
        }
        if !is_resolved {
            traversal.traverse_links(&mut exact_probe, rows, limits, excluded);
            if view.codes.is_none() {
                let long_points = view.get_long_points();
                traversal.resume_from_entry_points(&mut exact_probe, rows, long_points, excluded);
            }
            ranking.take_candidates(
                traversal.beam.get_candidates(),
                query.result_count,
                &mut exact_probe,
            );
        }
        ranking.remove_duplicates();
        let expected_count = query
            .result_count
            .min(view.header.counts.live_count as usize);
        ranking.neighbors.len() >= expected_count
            && ranking.skipped_count <= width / 3
            && !self.is_slack_shortened(query, traversal.beam.get_candidates())
    }

    /// Returns the nearest live nodes among the distinct `nodes`, with exact distances. It ranks
    /// them by code and re-ranks those within the error margin, so recall is close to 1 but not
    /// guaranteed. Without codes, as in a flat graph, it is exact. `effort` is ignored.
    pub fn scan<'s>(
        &self,
        query: SearchQuery<'_>,
        nodes: &[NodeId],
        vectors: &dyn VectorSource,
        scratch: &'s mut SearchScratch,
    ) -> &'s [Neighbor] {
        let (view, rows) = (self.view.load(), &self.rows);
        self.prepare_query(&view, query.vector, self.config.metric, scratch);
        let SearchScratch {
            code_query,
            exact,
            scan,
            ranking,
            ..
        } = scratch;
        let mut exact_probe = ExactProbe {
            rows,
            vectors,
            scratch: exact,
        };
        if query.result_count == 0 {
            ranking.neighbors.clear();
            return &ranking.neighbors;
        }
        let nodes = nodes.iter().map(|node| node.0);
        let width = query.result_count.saturating_mul(4).saturating_add(256);
        if let Some(codes) = &view.codes {
            let mut probe = CodeProbe {
                rows,
                codes,
                query: code_query,
            };
            scan.scan_nodes(&mut probe, rows, nodes.clone(), width);
            if ranking.rank_candidates(
                &scan.candidates,
                query.result_count,
                SCAN_MARGIN,
                &probe,
                &mut exact_probe,
            ) || scan.candidates.len() < width
            {
                return &ranking.neighbors;
            }
        }
        scan.scan_nodes(&mut exact_probe, rows, nodes, query.result_count);
        ranking.take_candidates(&scan.candidates, query.result_count, &mut exact_probe);
        &ranking.neighbors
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
        scratch
            .exact
            .query
            .set_vector(measure, self.config.format, vector);
        if let Some(codes) = &view.codes {
            codes.quantizer.prepare_query(
                vector,
                measure,
                &mut scratch.encoding,
                &mut scratch.code_query,
            );
        }
    }
}
