//! Measures the recall of one query at every effort.
//!
//! The ground truth is a scan of codes, which follows no link, or on a large table mostly a wide search.
//! It is computed for each measurement and then dropped, so later writes cannot invalidate it.

use crate::fine_misses::{FineMissRates, measure_fine_misses};
use crate::measurement::{Measurement, WIDEST_LEVELS};
use crate::scan_schedule::ScanSchedule;
use vecgraft_graph::{FineDistances, Graph, Neighbor, SearchMethod, SearchQuery, SearchScratch};
use vecgraft_model::{Filter, KnnClause, Projection, SearchRequest, SearchResponse, SlotIndex};
use vecgraft_search::{ExecuteReads, SearchContext};
use vecgraft_state::Store;
use vecgraft_state::effort::*;
use vecgraft_state::search_cost::is_code_scan_useful;
use vecgraft_state::table::Table;

/// No higher effort is tried once a search misses at most this share of what the target allows.
const NEGLIGIBLE_MISS_SHARE: f32 = 0.4;
/// The limits of the wide search without a filter. Its budget is a multiple of the fourth root of the nodes.
const WIDE_EFFORT: u32 = 1600;
const WIDE_DISTANCE_MARGIN: f32 = 0.35;
const WIDE_BUDGET_FACTOR: u32 = 1000;

/// The result for one query.
#[derive(Clone)]
pub(crate) struct ProbeResult {
    /// For each of `MEASURED_NEIGHBOR_COUNTS`.
    pub measurements: [Measurement; 2],
    /// The true neighbors that any of the searches has missed. Sorted and distinct.
    pub missed_nodes: Vec<SlotIndex>,
    /// `None` without fine codes. The searches above use exact distances.
    pub fine_miss_rates: Option<FineMissRates>,
    /// An unfiltered search has ended in a scan, so its recall says nothing of a traversal.
    pub needs_scan: bool,
    /// An unfiltered search ends in a scan at the least effort.
    pub scans_at_least_effort: bool,
    pub vector_hash: u64,
    pub sketch: QuerySketch,
}

/// Measures queries on one graph.
pub(crate) struct Prober<'a> {
    pub store: &'a Store,
    pub table: &'a Table,
    pub graph: &'a Graph,
    /// The effort that searches have now.
    pub model: &'a EffortModel,
    pub scratch: &'a mut SearchScratch,
    pub context: &'a mut SearchContext,
    /// Called every few hundred microseconds, except within a wide or filtered search.
    pub pause: fn(),
    /// For the stored vectors, the unfiltered queries and the filtered ones.
    pub scan_schedules: &'a mut [ScanSchedule; 3],
    pub scanned_nodes_per_probe: u32,
}

struct ProbeQuery<'a> {
    vector: &'a [u8],
    source_node: Option<SlotIndex>,
    /// Set if there is a filter.
    request: Option<SearchRequest>,
    missed_nodes: Vec<SlotIndex>,
    scans_at_least_effort: bool,
}

impl Prober<'_> {
    /// `vector` must be valid for the table. If it was taken from `source_node`, searches do not see
    /// that node: its links lead straight to the answer, which is true of no real query.
    ///
    /// Returns `None` if too few nodes match, or if `filter` does not fit the index.
    pub fn measure_query(
        &mut self,
        vector: &[u8],
        filter: Filter,
        source_node: Option<SlotIndex>,
    ) -> Option<ProbeResult> {
        let mut query = ProbeQuery {
            vector,
            source_node,
            request: match filter {
                Filter::All => None,
                filter => Some(self.create_request(vector, filter)?),
            },
            missed_nodes: Vec::new(),
            scans_at_least_effort: false,
        };
        let [small_count, large_count] = MEASURED_NEIGHBOR_COUNTS;
        let truth = self.find_ground_truth(&mut query)?;
        self.scratch.work.method = None;
        let measurements = [
            self.measure_misses(&mut query, truth.get(..small_count)?, small_count)?,
            self.measure_misses(&mut query, &truth, large_count)?,
        ];
        query.missed_nodes.sort_unstable();
        query.missed_nodes.dedup();
        Some(ProbeResult {
            needs_scan: self.scratch.work.method >= Some(SearchMethod::CodeScan),
            measurements,
            scans_at_least_effort: query.scans_at_least_effort,
            missed_nodes: query.missed_nodes,
            fine_miss_rates: FineDistances::new(self.graph, None, vector).and_then(|distances| {
                let are_variants =
                    |nodes| self.graph.are_variants(vector, nodes, None, self.scratch);
                measure_fine_misses(
                    &distances,
                    &truth,
                    self.table.options.target_recall,
                    are_variants,
                )
            }),
            vector_hash: compute_vector_hash(vector),
            sketch: QuerySketch::from_vector(&self.table.options, vector),
        })
    }

    /// Returns the `count` nearest nodes by a scan of all codes, nearest first.
    pub fn scan_nearest(&mut self, vector: &[u8], count: usize) -> Vec<Neighbor> {
        let query = SearchQuery {
            vector,
            result_count: count,
            ..SearchQuery::default()
        };
        (self
            .graph
            .scan_all_nodes(query, self.table, self.scratch, self.pause))
        .to_vec()
    }

    /// Returns the neighbors for the largest K, nearest first.
    fn find_ground_truth(&mut self, query: &mut ProbeQuery) -> Option<Vec<Neighbor>> {
        let (live_count, paid_count) = (
            self.graph.get_counts().live_count,
            self.scanned_nodes_per_probe,
        );
        if live_count <= paid_count {
            return self.scan_nodes(query);
        }
        self.context.estimated_match_count = None;
        let found = self.search_widely(query, live_count)?;
        let node_count = (self.context.estimated_match_count).unwrap_or(live_count.into());
        let paid_share = (f64::from(paid_count) / node_count) as f32;
        if paid_share >= 1.0 {
            return self.scan_nodes(query);
        }
        let kind_index =
            usize::from(query.source_node.is_none()) + usize::from(query.request.is_some());
        if !self.scan_schedules[kind_index]
            .count_probe(paid_share, self.table.options.target_recall)
        {
            return Some(found);
        }
        let truth = self.scan_nodes(query)?;
        let [small_rate, large_rate] = MEASURED_NEIGHBOR_COUNTS.map(|count| {
            let truth = &truth[..count.min(truth.len())];
            count_missed_neighbors(self.table, truth, &found) as f32 / count as f32
        });
        self.scan_schedules[kind_index].record_check(small_rate.midpoint(large_rate));
        Some(truth)
    }

    fn scan_nodes(&mut self, query: &mut ProbeQuery) -> Option<Vec<Neighbor>> {
        let levels = EffortLevels::from_level(self.get_first_level());
        self.find_neighbors(query, levels, MEASURED_NEIGHBOR_COUNTS[1], true)
    }

    /// Finds almost all true neighbors, in a time that grows far slower than the table.
    fn search_widely(&mut self, query: &mut ProbeQuery, live_count: u32) -> Option<Vec<Neighbor>> {
        let (levels, [_, neighbor_count]) = (
            EffortLevels::from_level(WIDEST_LEVELS.beam),
            MEASURED_NEIGHBOR_COUNTS,
        );
        if query.request.is_some() {
            return self.find_neighbors(query, levels, neighbor_count, false);
        }
        let budget = WIDE_BUDGET_FACTOR * live_count.isqrt().isqrt();
        let wide_query = SearchQuery {
            vector: query.vector,
            result_count: neighbor_count,
            effort: WIDE_EFFORT,
            distance_margin: WIDE_DISTANCE_MARGIN,
            budget,
            escalation_budget: budget,
            excluded: query.source_node,
            ..SearchQuery::default()
        };
        Some(
            self.graph
                .search(wide_query, self.table, self.scratch)
                .to_vec(),
        )
    }

    fn get_first_level(&self) -> u8 {
        let levels = EffortLevels::from_target_recall(self.table.options.target_recall);
        levels.beam.min(WIDEST_LEVELS.beam)
    }

    /// Raises all limits until the search finds `truth`, and then lowers one at a time. A higher effort can
    /// choose another method and miss more, so the effort in use is measured too.
    fn measure_misses(
        &mut self,
        query: &mut ProbeQuery,
        truth: &[Neighbor],
        neighbor_count: usize,
    ) -> Option<Measurement> {
        let (table, first_level) = (self.table, self.get_first_level());
        let kind = SearchKind::new(query.request.is_some(), neighbor_count);
        let used_levels = (self.model.find_levels(table, query.vector, kind))
            .map(|levels| levels.raise_to(self.model.find_far_levels(kind, truth)));
        let has_scan_level =
            is_code_scan_useful(table, self.graph.get_counts().live_count, neighbor_count);
        let mut count_misses = |levels| {
            let found = self.find_neighbors(query, levels, neighbor_count, false)?;
            let miss_count = count_missed_neighbors(table, truth, &found);
            let is_missed = |&node: &SlotIndex| found.iter().all(|found| found.node != node);
            if miss_count > 0 {
                (query.missed_nodes).extend(list_live_nodes(table, truth).filter(is_missed));
            }
            Some(miss_count as u8)
        };
        let allowed_count = (1.0 - table.options.target_recall) * truth.len() as f32;
        let negligible_count = (NEGLIGIBLE_MISS_SHARE * allowed_count) as u8;
        let mut high_levels = EffortLevels::from_level(first_level);
        let mut least_count = count_misses(high_levels)?;
        let mut uniform_counts = Vec::new();
        while least_count > negligible_count && high_levels != WIDEST_LEVELS {
            uniform_counts.push((high_levels, least_count));
            high_levels = match high_levels.beam + 1 {
                SCAN_LEVEL => WIDEST_LEVELS,
                level => EffortLevels::from_level(level),
            };
            least_count = count_misses(high_levels)?;
        }
        let mut measurement = Measurement::without_misses(
            truth.len(),
            truth[MEASURED_NEIGHBOR_COUNTS[0] - 1].distance,
        );
        for (index, miss_counts) in measurement.miss_counts.iter_mut().enumerate() {
            miss_counts.fill(least_count);
            let mut levels = high_levels.to_array();
            for level in first_level..high_levels.to_array()[index] {
                levels[index] = level;
                match count_misses(EffortLevels::from_array(levels))? {
                    count if count > least_count => miss_counts[usize::from(level)] = count,
                    _ => break,
                }
            }
        }
        let is_scan_relevant = least_count > negligible_count
            || used_levels.is_some_and(|levels| levels.beam >= SCAN_LEVEL);
        measurement.miss_counts[0][usize::from(SCAN_LEVEL)] = match has_scan_level {
            true if is_scan_relevant => count_misses(EffortLevels::from_level(SCAN_LEVEL))?,
            true => least_count,
            false => 0,
        };
        if let Some(levels) = used_levels.filter(|levels| {
            levels.beam < SCAN_LEVEL && levels.raise_to(high_levels) != high_levels
        }) {
            uniform_counts.push((levels, count_misses(levels)?));
        }
        for (levels, miss_count) in uniform_counts {
            measurement.record_joint_misses(levels, miss_count);
        }
        Some(measurement)
    }

    /// Returns the search that a client sends, or `None` if the table's index is dropped.
    fn create_request(&self, vector: &[u8], filter: Filter) -> Option<SearchRequest> {
        let state = self.store.state.read();
        let (definition, field_index) = state.catalog.indexes.iter().find_map(|index| {
            let field_index = (index.table_ids.iter()).position(|&id| id == Some(self.table.id))?;
            Some((&index.definition, field_index))
        })?;
        Some(SearchRequest {
            index_name: definition.name.clone(),
            filter,
            knn: Some(KnnClause {
                attribute: definition.fields[field_index].attribute.clone(),
                neighbor_count: 0,
                vector: vector.to_vec().into(),
                score_field: None,
                ef_runtime: None,
                epsilon: 0.0,
            }),
            projection: Projection::KeysOnly,
            timeout: None,
            scoring: Default::default(),
            sort_order: None,
            offset: 0,
            limit: 0,
        })
    }

    /// Returns the results of `query`, nearest first.
    fn find_neighbors(
        &mut self,
        query: &mut ProbeQuery,
        levels: EffortLevels,
        neighbor_count: usize,
        is_scan: bool,
    ) -> Option<Vec<Neighbor>> {
        let (table, graph) = (self.table, self.graph);
        (self.pause)();
        let Some(request) = &mut query.request else {
            let mut level_query = create_level_query(table, levels, query.vector, neighbor_count)?;
            level_query.excluded = query.source_node;
            level_query.checks_hits &= self.store.state.read().catalog.allows_checked_probes();
            if is_scan {
                return Some(
                    (graph.scan_all_nodes(level_query, table, self.scratch, self.pause)).into(),
                );
            }
            let earlier_method = self.scratch.work.method.take();
            let neighbors = graph.search(level_query, table, self.scratch).to_vec();
            query.scans_at_least_effort |= levels
                == EffortLevels::from_level(self.get_first_level())
                && self.scratch.work.method >= Some(SearchMethod::CodeScan);
            self.scratch.work.method = self.scratch.work.method.max(earlier_method);
            return Some(neighbors);
        };
        request.knn.as_mut()?.neighbor_count = neighbor_count;
        (self.context.fixed_levels, self.context.scans_matches) = (Some(levels), is_scan);
        let response = &mut SearchResponse::default();
        self.store.search(request, self.context, response).ok()?;
        let mut neighbors = self.context.get_neighbors().to_vec();
        neighbors.sort_by(|left, right| left.distance.total_cmp(&right.distance));
        neighbors.truncate(neighbor_count);
        Some(neighbors)
    }
}

fn list_live_nodes(table: &Table, neighbors: &[Neighbor]) -> impl Iterator<Item = SlotIndex> {
    (neighbors.iter().map(|neighbor| neighbor.node)).filter(|&node| table.get_label(node).is_some())
}

/// A neighbor that was deleted since `truth` was computed is not missed, and a tie with the last true
/// neighbor counts as found.
fn count_missed_neighbors(table: &Table, truth: &[Neighbor], found: &[Neighbor]) -> usize {
    let is_near = |found: &&Neighbor| {
        truth
            .last()
            .is_some_and(|last| found.distance <= last.distance)
    };
    (list_live_nodes(table, truth).count()).saturating_sub(found.iter().filter(is_near).count())
}
