//! Computes the matches of each `VECTOR_RANGE` term, which the filter then treats as a bitmap.

mod candidates;

use crate::exact::{NearestCollector, SCAN_BATCH_SLOT_COUNT};
use crate::plan::VectorClause;
use crate::source::ClauseSource;
use crate::view::{NODE_PARTITION_INDEX, RowLayout, RowSets};
use crate::{Interruption, Search};
use candidates::Candidates;
use hashbrown::HashMap;
use roaring::RoaringBitmap;
use vecgraft_distance::{compute_max_distance, convert_to_distance};
use vecgraft_filter::RangeClause;
use vecgraft_graph::{Escalation, Graph, Neighbor, RequiredScan, SearchGoal, SearchQuery};
use vecgraft_model::{CommandError, Filter, TableId};
use vecgraft_state::effort::{EffortLevels, MEASURED_NEIGHBOR_COUNTS, SearchKind, plan_traversal};
use vecgraft_state::keyspace::DocumentId;
use vecgraft_state::pin::ReadError;

/// Bounds the memory of one term at about 100 MB.
const MAX_RANGE_MATCH_COUNT: usize = 4_000_000;
/// The neighbor counts that are tried on the graph, while that costs less than a scan.
const GRAPH_RESULT_COUNTS: [usize; 5] = [32, 128, 512, 2048, 8192];
/// These factors on the calibrated search raise its recall from 0.97 to over 0.99: see
/// `journal/filtered-search.md`.
const EFFORT_FACTOR: u32 = 2;
const DISTANCE_MARGIN_FACTOR: f32 = 1.5;
/// A scan of all cells takes as long as one of the codes of a filter that accepts one node in this many.
const CELL_SCAN_FACTOR: f64 = 8.0;
/// With fine codes, this many of the nearest nodes beyond the radius show whether those codes suffice.
const JUDGED_NODE_COUNT: usize = 1024;
/// A scan reads the codes of this many nodes at a time.
const CODE_BATCH_LENGTH: usize = 1 << 17;

pub(crate) struct RangeMatches {
    /// What the filter indexes read. The resolve step corrects only `distances`.
    pub rows: RowSets,
    pub distances: HashMap<DocumentId, f32>,
    /// The nodes of the term's field that were found within the radius.
    pub nodes: RoaringBitmap,
}

impl Search<'_> {
    /// Fills `ranges`.
    pub(crate) fn compute_ranges(&mut self, layout: RowLayout) -> Result<(), Interruption> {
        for (range, clause) in self.plan.filter.get_ranges().iter().zip(&self.plan.clauses) {
            let is_row_field = layout.table_id == Some(clause.table.id);
            let mut matches = RangeMatches {
                rows: layout.create_sets(),
                distances: HashMap::new(),
                nodes: RoaringBitmap::new(),
            };
            let (mut match_count, mut others) = (0, Vec::new());
            let mut collector = NearestCollector::new(&mut others, JUDGED_NODE_COUNT);
            let metric = clause.table.options.metric;
            let radius_distance = convert_to_distance(metric, range.radius);
            let mut add_neighbor = |neighbor: Neighbor| {
                if clause.compute_score(neighbor.distance) <= range.radius
                    && match_count <= MAX_RANGE_MATCH_COUNT
                {
                    match_count += 1;
                    matches.nodes.insert(neighbor.node.0);
                    if let Some(document_id) = clause.table.get_label(neighbor.node) {
                        matches.distances.insert(document_id, neighbor.distance);
                    }
                }
                // This includes the matches whose fine distances were clamped to the radius.
                if clause.fine_distances.is_some() && neighbor.distance >= radius_distance {
                    collector.add_neighbor(neighbor);
                }
            };
            self.visit_nearby_nodes(range, clause, &mut add_neighbor)?;
            if match_count > MAX_RANGE_MATCH_COUNT {
                return Err(CommandError::Invalid(format!(
                    "VECTOR_RANGE radius {} matches more than {MAX_RANGE_MATCH_COUNT} documents: use a smaller radius",
                    range.radius
                ))
                .into());
            }
            collector.discard_far_neighbors();
            others.sort_unstable_by_key(|neighbor| neighbor.node);
            let max_distance = compute_max_distance(metric, range.radius);
            self.check_fine_range(clause, &others, max_distance, match_count)?;
            match is_row_field {
                true => matches.rows[NODE_PARTITION_INDEX] = matches.nodes.clone(),
                false => self.locate_matches(layout, clause.table.id, &mut matches)?,
            }
            self.ranges.push(matches);
        }
        Ok(())
    }

    /// Fills `matches.rows` for a term whose nodes are not the search's rows.
    fn locate_matches(
        &mut self,
        layout: RowLayout,
        table_id: TableId,
        matches: &mut RangeMatches,
    ) -> Result<(), ReadError> {
        // A node that has lost its label belonged to a changed document.
        drop(self.undo.lock_state(self.store)?);
        let mut ids = Vec::from_iter(matches.distances.keys().copied());
        ids.extend(self.undo.list_changes().map(|(document_id, _)| document_id));
        (self.undo).visit_documents(self.store, &ids, DocumentId::clone, |index, document, _| {
            if let Some(document) = document
                && (document.find_node_slot(table_id))
                    .is_some_and(|node| matches.nodes.contains(node.0))
                && let Some(address) = layout.locate_row(ids[index], document)
            {
                matches.rows[address.partition_index].insert(address.row);
            }
            Ok(())
        })
    }

    /// Calls `visit` with the nodes within the radius that the rest of the filter may accept, and with
    /// some others.
    fn visit_nearby_nodes(
        &mut self,
        range: &RangeClause,
        clause: &VectorClause,
        mut visit: impl FnMut(Neighbor),
    ) -> Result<(), Interruption> {
        let (table, pinned) = (&*clause.table, self.find_pinned_graph(clause));
        let mut candidates = Candidates::new(self, clause);
        let is_exact = range.is_negated || self.request.is_exact();
        let Some((graph, live_count)) = self.load_graph(clause).filter(|_| !is_exact) else {
            return self.scan_candidates(clause, candidates, None, visit);
        };
        (self.store.query_sampler).offer_query(table, &clause.vector, &Filter::All);
        let levels = (MEASURED_NEIGHBOR_COUNTS.into_iter())
            .map(|neighbor_count| SearchKind::new(false, neighbor_count))
            .filter_map(|kind| clause.effort_model.find_levels(table, &clause.vector, kind))
            .reduce(EffortLevels::raise_to);
        let plan_query = |result_count| {
            plan_traversal(
                table,
                live_count,
                levels,
                &clause.vector,
                result_count,
                None,
            )
        };
        let max_distance = compute_max_distance(table.options.metric, range.radius);
        // The last quarter of the results must lie outside the radius.
        let is_complete = |found: &[Neighbor], result_count: usize| {
            found.len() == result_count && found[result_count * 3 / 4].distance > max_distance
        };
        for query in GRAPH_RESULT_COUNTS.into_iter().map_while(plan_query) {
            let query = SearchQuery {
                effort: query.effort.saturating_mul(EFFORT_FACTOR),
                budget: query.budget.saturating_mul(EFFORT_FACTOR),
                escalation_budget: query.escalation_budget.saturating_mul(EFFORT_FACTOR),
                distance_margin: query.distance_margin * DISTANCE_MARGIN_FACTOR,
                pinned,
                caller_judges_hits: true,
                ..query
            };
            let is_scan_costlier = |count| {
                query
                    .compute_traversal_budget(count, live_count, 0)
                    .is_some()
            };
            if query.required_scan == Some(RequiredScan::Codes)
                || !candidates.check_count(self, live_count, is_scan_costlier)?
            {
                break;
            }
            let source = ClauseSource::new(self.store, self.undo, clause);
            let scratch = &mut self.context.graph_scratch;
            let is_far = query.required_scan.is_some()
                || query.result_count == GRAPH_RESULT_COUNTS[0]
                    && graph.is_range_far(query, max_distance, &source, scratch);
            let found = match is_far {
                true => Vec::new(),
                false => graph.search(query, &source, scratch).to_vec(),
            };
            let (is_complete, goal) = (
                is_complete(&found, query.result_count),
                SearchGoal::Range(max_distance),
            );
            // A search that its budget has ended can miss far more than 1% of the matches.
            let needs_scan = is_far
                || is_complete
                    && (scratch.get_costs().is_exhausted
                        || graph.judge_hits(query, &found, goal, &source, scratch)
                            >= Escalation::WideSearch);
            source.check_reads()?;
            if needs_scan {
                let is_dense = |count| count * CELL_SCAN_FACTOR > f64::from(live_count);
                if candidates.check_count(self, live_count, is_dense)?
                    && let scratch = &mut self.context.graph_scratch
                    && let Some(nodes) =
                        graph.list_cell_range_candidates(query, max_distance, scratch)
                {
                    self.context.set_exact_query(clause);
                    self.context.node_slots = nodes;
                    return (self.context).measure_nodes(self.store, self.undo, clause, &mut visit);
                }
                break;
            }
            if is_complete {
                found.into_iter().for_each(visit);
                return Ok(());
            }
        }
        let code_bound = plan_query(GRAPH_RESULT_COUNTS[0]).map(|_| (&*graph, max_distance));
        self.scan_candidates(clause, candidates, code_bound, visit)
    }

    /// Calls `visit` with each candidate, unless its code in the graph of `code_bound` puts it beyond the
    /// distance of `code_bound`.
    fn scan_candidates(
        &mut self,
        clause: &VectorClause,
        mut candidates: Candidates,
        code_bound: Option<(&Graph, f32)>,
        mut visit: impl FnMut(Neighbor),
    ) -> Result<(), Interruption> {
        let pinned = self.find_pinned_graph(clause);
        self.context.set_exact_query(clause);
        let batch_length = code_bound.map_or(SCAN_BATCH_SLOT_COUNT as usize, |_| CODE_BATCH_LENGTH);
        while candidates.take_batch(self, batch_length)? {
            let context = &mut *self.context;
            let (node_slots, scratch) = (&mut context.node_slots, &mut context.graph_scratch);
            match code_bound {
                Some((graph, distance)) => graph.retain_range_candidates(
                    &clause.vector,
                    distance,
                    node_slots,
                    pinned,
                    scratch,
                ),
                None => context.record_vector_scan(),
            }
            context.measure_nodes(self.store, self.undo, clause, &mut visit)?;
        }
        Ok(())
    }
}
