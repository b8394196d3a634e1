//! Computes the matches of each `VECTOR_RANGE` term, which the filter then treats as a bitmap.

use super::exact::list_labeled_nodes;
use super::plan::VectorClause;
use super::{Interruption, Search};
use crate::keyspace::{DocumentId, ShardLayout};
use hashbrown::HashMap;
use roaring::RoaringBitmap;
use vecgraft_filter::RangeClause;
use vecgraft_graph::Neighbor;
use vecgraft_model::CommandError;

/// Bounds the memory of one term at about 100 MB.
const MAX_RANGE_MATCH_COUNT: usize = 4_000_000;
/// The neighbor counts that are tried on the graph before a scan.
const GRAPH_RESULT_COUNTS: [usize; 5] = [32, 128, 512, 2048, 8192];

/// A scan ranks the codes of this many slots at a time, or reads their vectors if it needs more than
/// one result for each `MIN_NODES_PER_RESULT` nodes.
const CODE_SCAN_SLOT_COUNT: u32 = 1 << 17;
const MIN_NODES_PER_RESULT: usize = 32;

pub(super) struct RangeMatches {
    /// The matching slots of each stripe.
    pub slots: Vec<RoaringBitmap>,
    pub distances: HashMap<DocumentId, f32>,
}

impl RangeMatches {
    /// Records that a document matches at `distance`, or does not match if it is `None`.
    pub fn set_match(
        &mut self,
        layout: ShardLayout,
        document_id: DocumentId,
        distance: Option<f32>,
    ) {
        let address = layout.get_slot_address(document_id);
        let slots = &mut self.slots[address.stripe_index as usize];
        if let Some(distance) = distance {
            slots.insert(address.slot_index);
            self.distances.insert(document_id, distance);
        } else if slots.remove(address.slot_index) {
            self.distances.remove(&document_id);
        }
    }
}

impl Search<'_> {
    /// Fills `ranges`.
    pub(super) fn compute_ranges(&mut self) -> Result<(), Interruption> {
        for (range, clause) in self.plan.filter.get_ranges().iter().zip(&self.plan.clauses) {
            let layout = self.store.state.read().keyspace.layout;
            let mut matches = RangeMatches {
                slots: vec![RoaringBitmap::new(); layout.get_stripe_count()],
                distances: HashMap::new(),
            };
            let mut add_neighbor = |neighbor: Neighbor| {
                if neighbor.distance <= range.radius
                    && matches.distances.len() <= MAX_RANGE_MATCH_COUNT
                    && let Some(document_id) = clause.table.get_label(neighbor.node)
                {
                    matches.set_match(layout, document_id, Some(neighbor.distance));
                }
            };
            self.visit_nearby_nodes(range, clause, &mut add_neighbor)?;
            if matches.distances.len() > MAX_RANGE_MATCH_COUNT {
                return Err(CommandError::Invalid(format!(
                    "VECTOR_RANGE radius {} matches more than {MAX_RANGE_MATCH_COUNT} documents: use a smaller radius",
                    range.radius
                ))
                .into());
            }
            self.ranges.push(matches);
        }
        Ok(())
    }

    /// Calls `visit` with the nodes within the radius, and with some beyond it.
    fn visit_nearby_nodes(
        &mut self,
        range: &RangeClause,
        clause: &VectorClause,
        mut visit: impl FnMut(Neighbor),
    ) -> Result<(), Interruption> {
        let (table, context) = (&*clause.table, &mut *self.context);
        let graph = table.graph.load();
        let is_exact = range.is_negated || self.request.is_exact();
        let Some(graph) = graph.as_deref().filter(|_| !is_exact) else {
            return context.measure_all_nodes(clause, visit);
        };
        self.store.query_sampler.offer_query(table, &clause.vector);
        let live_count = graph.get_counts().live_count;
        let plan_query = |result_count| {
            (clause.effort_model).plan_traversal(
                table,
                live_count,
                &clause.vector,
                result_count,
                None,
            )
        };
        // The last quarter of the results must lie outside the radius.
        let is_complete = |found: &[Neighbor], result_count: usize| {
            found.len() == result_count && found[result_count * 3 / 4].distance > range.radius
        };
        for query in GRAPH_RESULT_COUNTS.into_iter().map_while(plan_query) {
            let found = graph.search(query, table, &mut context.graph_scratch);
            if is_complete(found, query.result_count) {
                found.iter().copied().for_each(visit);
                return Ok(());
            }
        }
        let Some(mut query) = plan_query(GRAPH_RESULT_COUNTS[0]) else {
            return context.measure_all_nodes(clause, visit);
        };
        context.set_exact_query(clause);
        for slots in table.split_slots(CODE_SCAN_SLOT_COUNT) {
            list_labeled_nodes(table, slots, &mut context.node_ids);
            loop {
                if query.result_count * MIN_NODES_PER_RESULT > context.node_ids.len() {
                    context.measure_nodes(table, &mut visit)?;
                    break;
                }
                let found = graph.scan(query, &context.node_ids, table, &mut context.graph_scratch);
                if is_complete(found, query.result_count) {
                    found.iter().copied().for_each(&mut visit);
                    break;
                }
                query.result_count *= 2;
            }
        }
        Ok(())
    }
}
