//! Finds the nearest nodes among those that match a filter, by traversal or by a scan of the matches.

use crate::exact::NearestCollector;
use crate::nearest::NearestQuery;
use crate::pinned_matches::PinnedMatches;
use crate::plan::{SearchPlan, VectorClause};
use crate::range::RangeMatches;
use crate::source::ClauseSource;
use crate::view::PartitionReader;
use crate::{Interruption, Search};
use vecgraft_graph::{Neighbor, NodeFilter};
use vecgraft_model::NodeId;
use vecgraft_state::Store;
use vecgraft_state::search_cost::{MAX_EXACT_NODE_COUNT, compute_traversal_budget};

/// A scan ranks its nodes in batches of about this many, which bounds its memory.
const SCAN_BATCH_NODE_COUNT: usize = 1 << 17;

struct MatchFilter<'a, 'b> {
    store: &'a Store,
    plan: &'a SearchPlan,
    ranges: &'a [RangeMatches],
    source: &'a ClauseSource<'b>,
    pinned: Option<PinnedMatches<'a>>,
    unfiltered_nodes: Vec<NodeId>,
    /// Set if the read was cancelled, or the position was lost, during the traversal.
    interruption: Option<Interruption>,
}

impl NodeFilter for MatchFilter<'_, '_> {
    fn retain_nodes(&mut self, nodes: &mut Vec<NodeId>) {
        self.unfiltered_nodes.clone_from(nodes);
        let check_nodes = |mut reader: PartitionReader| {
            (self.plan.filter).retain_matches(&mut reader, nodes, |node| node.0);
            reader.finish_step()
        };
        // After an error, the nodes stay accepted, which ends the traversal soon.
        let mut result =
            PartitionReader::open_reader(self.store, self.plan, self.ranges).and_then(check_nodes);
        if let Some(pinned) = self.pinned.as_mut().filter(|_| result.is_ok()) {
            result =
                (self.source).visit_undo_log(|undo| Ok(pinned.read_changes(undo, self.ranges)?));
            pinned.correct_retained(&self.unfiltered_nodes, nodes);
        }
        self.interruption = self.interruption.take().or(result.err());
    }
}

impl Search<'_> {
    /// Keeps those of the live `nodes` that match the filter.
    pub(crate) fn retain_matches(
        &mut self,
        clause: &VectorClause,
        nodes: &mut Vec<NodeId>,
    ) -> Result<(), Interruption> {
        if self.plan.filter.matches_all_documents() {
            return Ok(());
        }
        let pinned = self.pin_matches(clause.table.id);
        let mut filter = MatchFilter {
            store: self.store,
            plan: self.plan,
            ranges: &self.ranges,
            source: &ClauseSource::new(self.store, self.undo, clause),
            pinned,
            unfiltered_nodes: Vec::new(),
            interruption: None,
        };
        filter.retain_nodes(nodes);
        filter.interruption.map_or(Ok(()), Err)
    }

    /// Returns fewer than `result_count` neighbors only if no more match.
    pub(crate) fn find_nearest_matches(
        &mut self,
        query: NearestQuery,
        neighbors: &mut Vec<Neighbor>,
    ) -> Result<(), Interruption> {
        if let Some((graph, traversal)) =
            query.approximation.filter(|_| !self.context.scans_matches)
        {
            let (store, plan, ranges) = (self.store, self.plan, &self.ranges[..]);
            let mut pinned = self.pin_matches(query.clause.table.id);
            let match_count = match &mut pinned {
                Some(pinned) => pinned.estimate_match_count(store, self.undo, ranges)?,
                None => (plan.filter)
                    .estimate_match_count(&mut PartitionReader::open_reader(store, plan, ranges)?),
            };
            self.context.estimated_match_count = Some(match_count);
            let term_count = self.request.filter.count_terms();
            if let Some(max_distance_count) =
                compute_traversal_budget(&traversal, match_count, term_count)
            {
                let source = ClauseSource::new(store, self.undo, query.clause);
                let mut filter = MatchFilter {
                    store,
                    plan,
                    ranges,
                    source: &source,
                    pinned,
                    unfiltered_nodes: Vec::new(),
                    interruption: None,
                };
                let scratch = &mut self.context.graph_scratch;
                let found = graph.search_filtered(
                    traversal,
                    &mut filter,
                    max_distance_count,
                    &source,
                    scratch,
                );
                let interruption = filter.interruption;
                source.check_reads()?;
                interruption.map_or(Ok(()), Err)?;
                if let Some(found) = found.filter(|found| found.len() >= query.result_count) {
                    neighbors.extend_from_slice(found);
                    return Ok(());
                }
            }
        }
        self.scan_matches(query, neighbors)
    }

    /// Ranks every match: by code and then exactly, or only exactly if `query` says so.
    pub(crate) fn scan_matches(
        &mut self,
        query: NearestQuery,
        neighbors: &mut Vec<Neighbor>,
    ) -> Result<(), Interruption> {
        let NearestQuery {
            clause,
            result_count,
            ..
        } = query;
        let mut pinned = self.pin_matches(clause.table.id);
        let open_reader = || PartitionReader::open_reader(self.store, self.plan, &self.ranges);
        let segment_count = match &pinned {
            Some(pinned) => pinned.get_segment_count(),
            None => open_reader()?.get_segment_count(),
        };
        let context = &mut *self.context;
        context.set_exact_query(clause);
        let mut collector = NearestCollector::new(neighbors, result_count);
        let mut segment_indexes = 0..segment_count;
        loop {
            let node_ids = &mut context.node_ids;
            node_ids.clear();
            while node_ids.len() < SCAN_BATCH_NODE_COUNT
                && let Some(segment_index) = segment_indexes.next()
            {
                let (mut reader, start) = (open_reader()?, node_ids.len());
                (self.plan.filter).append_matches(&mut reader, segment_index, NodeId, node_ids);
                reader.finish_step()?;
                if let Some(pinned) = &mut pinned {
                    pinned.read_changes(self.undo, &self.ranges)?;
                    pinned.correct_segment(segment_index, node_ids, start);
                }
            }
            let source = ClauseSource::new(self.store, self.undo, clause);
            let found = (query.approximation)
                .filter(|_| node_ids.len() > MAX_EXACT_NODE_COUNT.max(result_count))
                .map(|(graph, traversal)| {
                    graph.scan(traversal, node_ids, &source, &mut context.graph_scratch)
                });
            source.check_reads()?;
            // The graph omits a result that is deleted during its scan, without a replacement.
            match found.filter(|found| found.len() >= result_count) {
                Some(found) => {
                    (found.iter()).for_each(|&neighbor| collector.add_neighbor(neighbor))
                }
                None => {
                    context.record_vector_scan();
                    context.measure_nodes(self.store, self.undo, clause, |neighbor| {
                        collector.add_neighbor(neighbor)
                    })?
                }
            }
            if segment_indexes.is_empty() {
                collector.discard_far_neighbors();
                return Ok(());
            }
        }
    }
}
