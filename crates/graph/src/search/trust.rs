//! Decides whether a search that has read a small part of the index can trust its hits, and escalates if not.
//!
//! Links and cells lead to the vectors whose neighborhood is near the query. They do not lead to one that
//! shares only a rare direction with it, such as a product of a small brand, and the search converges all
//! the same. Three observations show that such vectors may exist:
//!
//! - A hit is *isolated*: the nodes that it links to are far from the query, so it was found by chance.
//! - The hits are *scattered*: they lie in several cells that are far from the query.
//! - The query is *foreign*: its hits are far, and so are all cells.
//!
//! Invariant: the decision depends only on the query, the hits and the pinned version, and uses only
//! operations that round alike on all platforms. `journal/far-hits.md` has the measurements.

use super::beam::Candidate;
use super::cell_seeds::measure_spread;
use super::link_probe::{LinkLists, LinkProbe};
use super::near_cells::{ClusterCells, NearCell};
use super::probe::{CodeProbe, ExactProbe, Probe};
use super::task::SearchTask;
use super::{Neighbor, RowReader, SearchMethod, SearchQuery, SearchScratch};
use crate::cells::centroids::Centroids;
use crate::config::MAX_ROW_WIDTH;
use crate::graph::View;
use crate::{Graph, VectorSource};
use std::mem::take;
use vecgraft_distance::DistancePredictions;
use vecgraft_model::SlotIndex;

/// The nearest hits that are judged.
const JUDGED_HIT_COUNT: usize = 10;
/// The entry points that stand for the *background*, the distances of unrelated vectors: at first, and
/// once the hits are not near.
const BACKGROUND_POINT_COUNTS: [usize; 2] = [16, 96];
/// A *relative distance* is a fraction of the way from the least distance to the background. Hits within
/// the first are trusted. Those beyond the second are far, and beyond the third about as near as chance.
const MAX_NEAR_DISTANCE: f32 = 0.25;
const MIN_FAR_DISTANCE: f32 = 0.42;
const MIN_CHANCE_DISTANCE: f32 = 0.56;
/// The *isolation* of a hit is the fraction of the way back to the background that its link with this
/// index leads, in the order of their distances from the query.
const JUDGED_LINK_INDEX: usize = 3;
/// A hit within this relative distance is a copy of the query, as in a search for a stored vector, and is
/// not isolated.
const MAX_COPY_DISTANCE: f32 = 0.1;
/// One hit with the first isolation widens the search, or two if it is for `MIN_LARGE_RESULT_COUNT` results.
/// `ISOLATED_HIT_COUNT` hits with the second need a scan, and so does one with the third.
const MIN_ISOLATIONS: [f32; 3] = [0.47, 0.52, 0.7];
const MIN_LARGE_RESULT_COUNT: usize = 32;
const ISOLATED_HIT_COUNT: usize = 3;
/// Where links mean little, as among unstructured vectors, that many hits have this isolation.
const MIN_WEAK_ISOLATION: f32 = 0.35;
/// Hits are scattered if the centroids of as many of their cells lie this fraction of the way back: among
/// the judged hits, or among up to `MAX_SCATTERED_HIT_COUNT`.
const MIN_CENTROID_ISOLATIONS: [f32; 2] = [0.35, 0.6];
const MAX_SCATTERED_HIT_COUNT: usize = 128;
/// The *excess* of a squared distance is the fraction by which it exceeds the typical cell's squared radius.
/// A query is foreign if the excesses of its last hit and of its nearest centroid have a larger product than
/// the first, or than the second if its hits are isolated or as near as chance, or the third if the judged
/// ones are scattered.
const MAX_EXCESS_PRODUCTS: [f32; 3] = [2.0, 0.9, 1.4];
/// Among loose clusters, a query with a rare direction is only an *outlier* of its nearest cell, like one in 25
/// ordinary queries. Its hits are beyond this relative distance, and in squared radii of that cell, the centroid and the
/// hits are beyond the next two. It scans only among this many nodes, which takes about 1 ms.
const MIN_OUTLIER_DISTANCE: f32 = 0.4;
const MIN_OUTLIER_SQUARES: [f32; 2] = [1.2, 1.75];
const MAX_OUTLIER_NODE_COUNT: u32 = 1 << 19;
/// A traversal ends early for a scan if its hits are within this spread, as near as chance, and have this product.
const MAX_EARLY_SPREAD: f32 = 0.7;
const MAX_EARLY_EXCESS_PRODUCT: f32 = 4.0;
/// Without cells it is foreign if its hits are as near as chance, or if their links are this many times
/// shorter than the way to them.
const MAX_LINK_MULTIPLE: f32 = 2.6;
/// Beyond its own cluster, a query's rare directions decide its hits. It may have some if its nearest
/// centroid is beyond the first relative distance. It has left that cluster if the hits are beyond the
/// second, and `MIN_GAP_MULTIPLE` times as far as the centroid.
const MIN_UNUSUAL_DISTANCES: [f32; 2] = [0.18, 0.5];
const MIN_GAP_MULTIPLE: f32 = 1.9;
/// A range must find 99% of its matches, which links do only within this relative distance.
const MAX_RANGE_DISTANCE: f32 = 0.48;
/// Nor do they if the hits around its radius lie in this many clusters: the matches are then extreme members
/// of those, and of others that the search has not entered.
const MIN_RANGE_CLUSTER_COUNT: usize = 3;
/// In squared radii of a cell: the least distance between two such clusters, and the least radius of such a range.
const MIN_CLUSTER_SQUARE: f32 = 3.0;
const MIN_RANGE_SQUARE: f32 = 0.75;
/// Within this relative distance the vectors have few dimensions, and neighboring cells are as far apart.
const MIN_RANGE_DISTANCE: f32 = 0.16;
/// The factors of a widened search: on its beam width and budgets, and on its distance margin.
const WIDE_EFFORT_FACTOR: u32 = 4;
const WIDE_DISTANCE_MARGIN_FACTOR: f32 = 1.6;
/// It takes about as long as a scan of this many times the nodes that the first search has measured.
const WIDE_COST_FACTOR: usize = 8;

/// What the hits of a search need.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub enum Escalation {
    None,
    /// A scan if that is cheaper than a wide search.
    CheapScan,
    WideSearch,
    Scan,
}

/// What a search has looked for.
#[derive(Clone, Copy, PartialEq)]
pub enum SearchGoal {
    Nearest,
    /// The nearest matches of a filter that accepts most nodes, but none near the query.
    OtherClusters,
    /// All nodes within this radius.
    Range(f32),
}

/// The scratch memory of `Graph::judge_hits`.
#[derive(Default)]
pub(super) struct TrustBuffers {
    nodes: Vec<u32>,
    distances: Vec<f32>,
    predictions: DistancePredictions,
    lists: LinkLists,
}

/// Measures without the bias of an estimate, which takes the residuals to be parallel.
trait UnbiasedProbe: LinkProbe {
    /// Replaces `buffers.distances` with those of `buffers.nodes`. Unless they `are_related` to the
    /// query, their residuals are orthogonal to its.
    fn predict_nodes(&mut self, buffers: &mut TrustBuffers, are_related: bool);
}

impl UnbiasedProbe for CodeProbe<'_> {
    fn predict_nodes(&mut self, buffers: &mut TrustBuffers, are_related: bool) {
        let (nodes, predictions) = (&buffers.nodes, &mut buffers.predictions);
        self.prefetch_nodes(nodes);
        self.measure_nodes(nodes, &mut buffers.distances);
        self.predict_distances(nodes, buffers.distances.iter().copied(), predictions);
        buffers.distances.clone_from(match are_related {
            true => &predictions.means,
            false => &predictions.orthogonal_distances,
        });
    }
}

impl UnbiasedProbe for ExactProbe<'_> {
    fn predict_nodes(&mut self, buffers: &mut TrustBuffers, _: bool) {
        self.measure_nodes(&buffers.nodes, &mut buffers.distances);
    }
}

/// What the entry points and the links of the hits show.
struct Observation {
    relative_distance: f32,
    /// The median distance of the background.
    background_distance: f32,
    /// In descending order.
    isolations: [f32; JUDGED_HIT_COUNT],
}

/// Sorts the distances of `point_count` entry points into `buffers.distances`, and returns their upper quartile.
/// Unlike the median, that is not among placeholders that are half of the nodes.
fn measure_background(
    probe: &mut impl UnbiasedProbe,
    view: &View,
    point_count: usize,
    buffers: &mut TrustBuffers,
) -> Option<f32> {
    buffers.nodes.clear();
    (buffers.nodes).extend(view.get_sampled_points().iter().take(point_count));
    probe.predict_nodes(buffers, false);
    let distances = &mut buffers.distances;
    distances.sort_unstable_by(f32::total_cmp);
    distances.get(distances.len() * 3 / 4).copied()
}

/// Returns `None` if `distance`, within which the `hits` lie, is near.
fn observe_hits(
    probe: &mut impl UnbiasedProbe,
    (view, rows): (&View, RowReader<'_>),
    (hits, distance): (&[Neighbor], f32),
    buffers: &mut TrustBuffers,
) -> Option<Observation> {
    let seed = (hits.first().map(|hit| hit.node.0)).or(view.entry_points.first().copied())?;
    let least_distance = probe.find_least_distance(seed, &view.entry_points);
    let (mut relative_distance, node_limit) = (0.0, probe.get_node_limit());
    for count in BACKGROUND_POINT_COUNTS {
        let quartile = measure_background(probe, view, count, buffers)?;
        relative_distance = (distance - least_distance) / (quartile - least_distance);
        if !(MAX_NEAR_DISTANCE..f32::INFINITY).contains(&relative_distance) {
            return None;
        }
    }
    let median = buffers.distances[buffers.distances.len() / 2];
    let mut link_counts = [0; JUDGED_HIT_COUNT];
    buffers.nodes.clear();
    for (hit, link_count) in hits.iter().zip(&mut link_counts) {
        let (row, start) = (&mut [0; MAX_ROW_WIDTH], buffers.nodes.len());
        let targets = (rows.copy_words(hit.node.0, row).iter()).map(|word| word.wrapping_sub(1));
        (buffers.nodes).extend(targets.filter(|&target| target < node_limit));
        *link_count = buffers.nodes.len() - start;
    }
    probe.predict_nodes(buffers, true);
    let (mut isolations, mut distances) = ([0.0; JUDGED_HIT_COUNT], &mut buffers.distances[..]);
    for ((hit, link_count), isolation) in hits.iter().zip(link_counts).zip(&mut isolations) {
        let own_distances;
        (own_distances, distances) = distances.split_at_mut(link_count);
        let is_copy = hit.distance - least_distance < MAX_COPY_DISTANCE * (median - least_distance);
        if link_count > JUDGED_LINK_INDEX && hit.distance < median && !is_copy {
            let (_, link_distance, _) =
                own_distances.select_nth_unstable_by(JUDGED_LINK_INDEX, f32::total_cmp);
            *isolation = ((*link_distance - hit.distance) / (median - hit.distance)).max(0.0);
        }
    }
    isolations.sort_unstable_by(|left, right| right.total_cmp(left));
    Some(Observation {
        relative_distance,
        background_distance: median,
        isolations,
    })
}

/// Returns the distance of the middle or the last of `hits` from the query, in lengths of its median link:
/// the lower. `hits` must not be empty.
fn measure_link_multiple(
    probe: &mut impl LinkProbe,
    rows: RowReader<'_>,
    hits: &[Neighbor],
    lists: &mut LinkLists,
) -> f32 {
    lists.clear_lists();
    for hit in [hits[hits.len() / 2], hits[hits.len() - 1]] {
        lists.push_row(rows, hit.node.0, probe.get_node_limit());
    }
    probe.measure_links(lists);
    let multiples = lists.ranges.iter().map(|range| {
        let (query_length, lengths) = lists.lengths[range.clone()].split_at_mut(1);
        lengths.sort_unstable_by(f32::total_cmp);
        (lengths.get(lengths.len() / 2)).map_or(0.0, |length| query_length[0] / length)
    });
    multiples.fold(f32::INFINITY, f32::min)
}

fn measure_hit_cells(
    probe: CodeProbe<'_>,
    (graph, view): (&Graph, &View),
    hits: &[Neighbor],
) -> Vec<NearCell> {
    let cells = (probe.rows).read_cells(&graph.cells, hits.iter().map(|hit| hit.node.0));
    NearCell::measure_cells(probe, &view.cells.centroids, &cells)
}

/// Returns whether `is_far` holds for the nearest cell, or `None` if no cell has a centroid.
fn check_nearest_cell(
    probe: CodeProbe<'_>,
    (graph, view): (&Graph, &View),
    hits: &[Neighbor],
    is_far: impl Fn(&NearCell) -> bool,
) -> Option<bool> {
    // The cells of the hits usually spare the others.
    match (measure_hit_cells(probe, (graph, view), hits).first()).is_none_or(&is_far) {
        true => (NearCell::list_nearest(probe, &view.cells.centroids, 1).first()).map(is_far),
        false => Some(false),
    }
}

/// Returns whether those of `hits` that are within `distance_margin` of `radius` lie in separate clusters.
fn is_range_among_clusters(
    probe: &mut CodeProbe<'_>,
    (graph, view): (&Graph, &View),
    hits: &[Neighbor],
    (radius, distance_margin): (f32, f32),
    buffers: &mut TrustBuffers,
) -> bool {
    let Some(seed) = hits.first() else {
        return false;
    };
    let least_distance = probe.find_least_distance(seed.node.0, &view.entry_points);
    let max_distance = radius + distance_margin * (radius - least_distance).max(0.0);
    let hits = &hits[..hits.partition_point(|hit| hit.distance <= max_distance)];
    let (centroids, mut clusters) = (&view.cells.centroids, ClusterCells::default());
    let typical_radius = centroids.estimate_typical_radius();
    // The nearest cells can mix the extreme members of several clusters, so they come last.
    for near in measure_hit_cells(*probe, (graph, view), hits).iter().rev() {
        let cell_radius = near.get_outer_radius(centroids, typical_radius);
        let cell_square = cell_radius * cell_radius;
        let [_, range_square] = near.compute_squares(*probe, centroids, radius);
        if range_square > MIN_RANGE_SQUARE * cell_square {
            clusters.add_distant_cell(centroids, near.cell, MIN_CLUSTER_SQUARE * cell_square);
        }
    }
    clusters.cells.len() >= MIN_RANGE_CLUSTER_COUNT
        && measure_background(probe, view, BACKGROUND_POINT_COUNTS[1], buffers).is_some_and(
            |quartile| radius - least_distance > MIN_RANGE_DISTANCE * (quartile - least_distance),
        )
}

impl Observation {
    /// Returns whether `hits` are scattered over distant cells.
    fn are_scattered(
        &self,
        probe: CodeProbe<'_>,
        graph: (&Graph, &View),
        hits: &[Neighbor],
    ) -> bool {
        let distance = hits.last().map_or(0.0, |hit| hit.distance);
        let min_isolation = MIN_CENTROID_ISOLATIONS[usize::from(hits.len() > JUDGED_HIT_COUNT)];
        let max_distance = distance + min_isolation * (self.background_distance - distance);
        let cells = measure_hit_cells(probe, graph, hits);
        let far_cells = cells.iter().filter(|near| {
            let [square, max_square] =
                near.compute_squares(probe, &graph.1.cells.centroids, max_distance);
            square > max_square
        });
        distance < self.background_distance && far_cells.count() >= ISOLATED_HIT_COUNT
    }

    /// Returns whether the query of `hits`, which lie within `distance`, is foreign, or `None` if no cell has
    /// a centroid.
    fn is_foreign_to_cells(
        &self,
        probe: CodeProbe<'_>,
        (graph, view): (&Graph, &View),
        (hits, distance): (&[Neighbor], f32),
        max_product: f32,
    ) -> Option<bool> {
        let centroids = &view.cells.centroids;
        let radius = centroids.estimate_typical_radius();
        let compute_excess = |square: f32| (square / (radius * radius) - 1.0).max(0.0);
        let is_far = |near: &NearCell| {
            let excesses = (near.compute_squares(probe, centroids, distance)).map(compute_excess);
            excesses[0] * excesses[1] > max_product
        };
        check_nearest_cell(probe, (graph, view), hits, is_far)
    }

    /// Returns whether the query of `hits`, which lie within `distance`, is an outlier in a small index.
    fn is_query_outlier(
        &self,
        probe: CodeProbe<'_>,
        (graph, view): (&Graph, &View),
        (hits, distance): (&[Neighbor], f32),
    ) -> bool {
        let centroids = &view.cells.centroids;
        let is_far = |near: &NearCell| {
            let radius = near.get_outer_radius(centroids, centroids.estimate_typical_radius());
            let squares = near.compute_squares(probe, centroids, distance).into_iter();
            (squares.zip(MIN_OUTLIER_SQUARES))
                .all(|(square, factor)| square > factor * radius * radius)
        };
        view.header.counts.live_count <= MAX_OUTLIER_NODE_COUNT
            && self.relative_distance > MIN_OUTLIER_DISTANCE
            && check_nearest_cell(probe, (graph, view), hits, is_far) == Some(true)
    }

    /// Returns whether the query is far from its nearest centroid, and far more so from its hits.
    fn is_query_unusual(&self, probe: CodeProbe<'_>, centroids: &Centroids) -> bool {
        let is_far = |near: &NearCell| {
            let [square, background_square] =
                near.compute_squares(probe, centroids, self.background_distance);
            (MIN_UNUSUAL_DISTANCES[0]..self.relative_distance / MIN_GAP_MULTIPLE)
                .contains(&(square / background_square))
        };
        self.relative_distance > MIN_UNUSUAL_DISTANCES[1]
            && (NearCell::list_nearest(probe, centroids, 1).first()).is_some_and(is_far)
    }
}

impl SearchTask<'_> {
    /// Returns whether the sorted `candidates` of an unfinished traversal already show that a scan will follow it.
    pub fn is_query_clearly_foreign(
        &self,
        mut probe: CodeProbe<'_>,
        candidates: &[Candidate],
        lists: &mut LinkLists,
    ) -> bool {
        let Some(candidates) = candidates
            .get(..JUDGED_HIT_COUNT)
            .filter(|_| self.query.judges_hits() && self.filter.is_none() && self.bands.is_empty())
        else {
            return false;
        };
        let nodes = candidates.iter().map(|one| one.get_node());
        if !measure_spread(&mut probe, nodes, lists).is_some_and(|spread| spread < MAX_EARLY_SPREAD)
        {
            return false;
        }
        let hits = Vec::from_iter(candidates.iter().map(|one| Neighbor {
            node: SlotIndex(one.get_node()),
            distance: one.get_distance(),
        }));
        let (judged, buffers) = (
            (&hits[..], hits[hits.len() - 1].distance),
            &mut Default::default(),
        );
        observe_hits(&mut probe, (self.view, self.rows), judged, buffers)
            .filter(|observation| observation.relative_distance > MIN_CHANCE_DISTANCE)
            .and_then(|observation| {
                let graph = (self.graph, self.view);
                observation.is_foreign_to_cells(probe, graph, judged, MAX_EARLY_EXCESS_PRODUCT)
            })
            .unwrap_or(false)
    }
}

impl SearchQuery<'_> {
    fn widen_limits(self) -> Self {
        Self {
            effort: self.effort.saturating_mul(WIDE_EFFORT_FACTOR),
            distance_margin: self.distance_margin * WIDE_DISTANCE_MARGIN_FACTOR,
            budget: self.budget.saturating_mul(WIDE_EFFORT_FACTOR),
            escalation_budget: self.escalation_budget.saturating_mul(WIDE_EFFORT_FACTOR),
            ..self
        }
    }
}

impl Graph {
    /// Calls `search`, which fills the ranking and returns whether it has, and again with wider limits if
    /// its hits need that. Returns `false` if the caller must scan its `candidate_count` nodes.
    pub(super) fn search_until_trusted(
        &self,
        query: SearchQuery<'_>,
        candidate_count: usize,
        vectors: &dyn VectorSource,
        scratch: &mut SearchScratch,
        mut search: impl FnMut(SearchQuery<'_>, &mut SearchScratch) -> bool,
    ) -> bool {
        for (query, is_wide) in [(query, false), (query.widen_limits(), true)] {
            let earlier_method = take(&mut scratch.work.method);
            let is_answered = search(query, scratch);
            let has_scanned = scratch.work.method >= Some(SearchMethod::CodeScan);
            let is_cell_search = scratch.work.method == Some(SearchMethod::CellSearch);
            let live_count = self.read_view(query.pinned).header.counts.live_count;
            let goal = match is_cell_search && candidate_count > live_count as usize / 2 {
                true => SearchGoal::OtherClusters,
                false => SearchGoal::Nearest,
            };
            let hits = take(&mut scratch.ranking.neighbors);
            let escalation = match is_answered {
                false => Escalation::Scan,
                true if query.required_scan.is_some() && !has_scanned => Escalation::Scan,
                true if has_scanned || !query.judges_hits() || vectors.has_failed() => {
                    Escalation::None
                }
                true => self.judge_hits(query, &hits, goal, vectors, scratch),
            };
            scratch.ranking.neighbors = hits;
            // Unlike the codes that a cell search reads, these counts are equal on all nodes.
            let measured_count = scratch.traversal.distance_count
                + usize::from(is_cell_search) * scratch.cell_scan.get_match_count();
            scratch.work.method = scratch.work.method.max(earlier_method);
            let is_scan_cheap = !is_wide && measured_count * WIDE_COST_FACTOR >= candidate_count;
            match escalation {
                Escalation::None => return true,
                Escalation::CheapScan => return !is_scan_cheap,
                Escalation::WideSearch if !is_scan_cheap => {}
                _ => return false,
            }
        }
        true
    }

    /// Returns whether a range needs a scan whatever a traversal would find.
    pub fn is_range_far(
        &self,
        query: SearchQuery<'_>,
        radius: f32,
        vectors: &dyn VectorSource,
        scratch: &mut SearchScratch,
    ) -> bool {
        let view = self.read_view(query.pinned);
        self.prepare_query(&view, query.vector, self.config.metric, scratch);
        self.judge_hits(query, &[], SearchGoal::Range(radius), vectors, scratch) == Escalation::Scan
    }

    /// Judges the sorted `hits` of the last search on `scratch`, which was for `query`.
    pub fn judge_hits(
        &self,
        query: SearchQuery<'_>,
        hits: &[Neighbor],
        goal: SearchGoal,
        vectors: &dyn VectorSource,
        scratch: &mut SearchScratch,
    ) -> Escalation {
        let view = self.read_view(query.pinned);
        // Without a pinned version, the quantizer may have been replaced since the search.
        if let Some(codes) = view.codes.as_ref().filter(|_| query.pinned.is_none()) {
            let (measure, code_query) = (self.config.metric, &mut scratch.code.query);
            (codes.quantizer).prepare_query(
                query.vector,
                measure,
                &mut scratch.encoding,
                code_query,
            );
        }
        self.judge_in_view((query, &view), hits, goal, vectors, scratch)
    }

    /// Like `judge_hits`, if `scratch` has the query for the codes of `view`. It keeps that query.
    pub(super) fn judge_in_view(
        &self,
        (query, view): (SearchQuery<'_>, &View),
        hits: &[Neighbor],
        goal: SearchGoal,
        vectors: &dyn VectorSource,
        scratch: &mut SearchScratch,
    ) -> Escalation {
        let rows = self.read_rows(query.pinned);
        let radius = match goal {
            SearchGoal::Range(radius) => Some(radius),
            _ => None,
        };
        // In a range, those around the radius say most about the missing ones.
        let inner_count = radius.map_or(0, |radius| {
            hits.partition_point(|hit| hit.distance <= radius)
        });
        let hits = &hits[inner_count.saturating_sub(JUDGED_HIT_COUNT * 2 / 3)..];
        let [hits, more_hits] =
            [JUDGED_HIT_COUNT, MAX_SCATTERED_HIT_COUNT].map(|count| &hits[..count.min(hits.len())]);
        let distance = radius.unwrap_or(hits.last().map_or(0.0, |hit| hit.distance));
        let (judged, buffers) = ((hits, distance), &mut scratch.trust_buffers);
        let mut code_probe =
            (view.codes.as_ref()).map(|codes| scratch.code.create_probe(rows, codes));
        if let Some((radius, probe)) = radius.zip(code_probe.as_mut())
            && let limits = (radius, query.distance_margin)
            && is_range_among_clusters(probe, (self, view), more_hits, limits, buffers)
        {
            return Escalation::Scan;
        }
        let exact_probe = &mut ExactProbe {
            rows,
            vectors,
            scratch: &mut scratch.exact,
        };
        let Some(observation) = (match &mut code_probe {
            Some(probe) => observe_hits(probe, (view, rows), judged, buffers),
            None => observe_hits(exact_probe, (view, rows), judged, buffers),
        }) else {
            return Escalation::None;
        };
        let (relative_distance, isolations) =
            (observation.relative_distance, observation.isolations);
        let misses_range = radius.is_some()
            && (relative_distance > MAX_RANGE_DISTANCE || isolations[0] > MIN_ISOLATIONS[0]);
        let rank = usize::from(query.result_count >= MIN_LARGE_RESULT_COUNT);
        let is_isolated = isolations[rank] > MIN_ISOLATIONS[0];
        let has_bands = !view.get_norm_points().is_empty();
        // With unequal norms under an inner product, the hits are the longest members of their cells.
        let are_scattered = |hits| {
            !has_bands
                && code_probe
                    .is_some_and(|probe| observation.are_scattered(probe, (self, view), hits))
        };
        let max_product = if is_isolated || relative_distance > MIN_CHANCE_DISTANCE {
            Some(MAX_EXCESS_PRODUCTS[1])
        } else if are_scattered(hits) {
            Some(MAX_EXCESS_PRODUCTS[2])
        } else {
            (relative_distance > MIN_FAR_DISTANCE).then_some(MAX_EXCESS_PRODUCTS[0])
        };
        let is_foreign_without_cells = || {
            let lists = &mut buffers.lists;
            let mut measure_links = || match code_probe {
                Some(mut probe) => measure_link_multiple(&mut probe, rows, hits, lists),
                None => measure_link_multiple(exact_probe, rows, hits, lists),
            };
            !has_bands
                && !hits.is_empty()
                && (relative_distance > MIN_CHANCE_DISTANCE || measure_links() > MAX_LINK_MULTIPLE)
        };
        let is_foreign = |max_product| {
            code_probe
                .and_then(|probe| {
                    observation.is_foreign_to_cells(probe, (self, view), judged, max_product)
                })
                .unwrap_or_else(is_foreign_without_cells)
        };
        if misses_range
            || isolations[ISOLATED_HIT_COUNT - 1] > MIN_ISOLATIONS[1]
            || isolations[0] > MIN_ISOLATIONS[2]
            || more_hits.len() > hits.len() && are_scattered(more_hits)
            || goal == SearchGoal::OtherClusters
                && code_probe
                    .is_some_and(|probe| observation.is_query_unusual(probe, &view.cells.centroids))
            || max_product.is_some_and(is_foreign)
            // The hits of a cell search are far because of its filter.
            || scratch.work.method != Some(SearchMethod::CellSearch)
                && code_probe
                    .is_some_and(|probe| observation.is_query_outlier(probe, (self, view), judged))
        {
            Escalation::Scan
        } else if is_isolated {
            Escalation::WideSearch
        } else if isolations[ISOLATED_HIT_COUNT - 1] > MIN_WEAK_ISOLATION {
            Escalation::CheapScan
        } else {
            Escalation::None
        }
    }
}
