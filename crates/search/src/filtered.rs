//! Finds the nearest nodes among those that match a filter. It tries the methods that the graph's cost
//! model proposes, and otherwise scans the matches.

use crate::exact::NearestCollector;
use crate::match_source::{MatchFilter, Matches};
use crate::nearest::NearestQuery;
use crate::plan::VectorClause;
use crate::source::ClauseSource;
use crate::{Interruption, Search, SearchContext};
use vecgraft_graph::{FilterSize, Graph, Neighbor, NodeFilter, SearchQuery};
use vecgraft_model::SlotIndex;
use vecgraft_state::pin::UndoReader;
use vecgraft_state::search_cost::MAX_EXACT_NODE_COUNT;

impl Search<'_> {
    /// Returns the matches among the nodes of `clause`, and the parts of the search that they do not borrow.
    fn open_matches(
        &mut self,
        clause: &VectorClause,
    ) -> (Matches<'_>, &mut UndoReader, &mut SearchContext) {
        let matches = Matches {
            store: self.store,
            plan: self.plan,
            pinned: self.pin_matches(clause.table.id),
            ranges: &self.ranges,
        };
        (matches, self.undo, self.context)
    }

    /// Keeps those of the live `nodes` that match the filter.
    pub(crate) fn retain_matches(
        &mut self,
        clause: &VectorClause,
        nodes: &mut Vec<SlotIndex>,
    ) -> Result<(), Interruption> {
        if self.plan.filter.matches_all_documents() {
            return Ok(());
        }
        let (mut matches, undo, _) = self.open_matches(clause);
        let source = ClauseSource::new(matches.store, undo, clause);
        let mut filter = MatchFilter::new(&mut matches, clause, &source);
        filter.retain_nodes(nodes);
        filter.finish_search()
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
            self.search_graph(query.clause, graph, traversal, neighbors)?;
            if neighbors.len() >= query.result_count {
                return Ok(());
            }
            neighbors.clear();
        }
        self.scan_matches(query, neighbors)
    }

    /// Leaves `neighbors` empty if a scan is cheaper.
    fn search_graph(
        &mut self,
        clause: &VectorClause,
        graph: &Graph,
        query: SearchQuery,
        neighbors: &mut Vec<Neighbor>,
    ) -> Result<(), Interruption> {
        let (mut matches, undo, context) = self.open_matches(clause);
        let estimate = match &mut matches.pinned {
            Some(pinned) => pinned.estimate_counts(matches.store, undo, matches.ranges)?,
            None => (matches.plan.filter).estimate_counts(&mut matches.open_reader()?),
        };
        context.estimated_match_count = Some(estimate.match_count);
        let size = &FilterSize {
            match_count: estimate.match_count,
            listed_count: estimate.listed_count,
            selected_count: estimate.sketch_match_count,
            check_count: matches.plan.filter.count_checks(),
        };
        let source = ClauseSource::new(matches.store, undo, clause);
        let mut filter = MatchFilter::new(&mut matches, clause, &source);
        let scratch = &mut context.graph_scratch;
        let found = graph.search_matches(query, &mut filter, size, &source, scratch);
        neighbors.extend_from_slice(found.unwrap_or_default());
        let result = filter.finish_search();
        source.check_reads()?;
        result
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
        let (mut matches, undo, context) = self.open_matches(clause);
        context.set_exact_query(clause);
        let mut collector = NearestCollector::new(neighbors, result_count);
        let mut segment_indexes = matches.list_segments()?;
        loop {
            let node_slots = &mut context.node_slots;
            matches.list_batch(undo, &mut segment_indexes, node_slots)?;
            let source = ClauseSource::new(matches.store, undo, clause);
            let found = (query.approximation)
                .filter(|_| node_slots.len() > MAX_EXACT_NODE_COUNT.max(result_count))
                .map(|(graph, traversal)| {
                    graph.scan(traversal, node_slots, &source, &mut context.graph_scratch)
                });
            source.check_reads()?;
            // The graph omits a result that is deleted during its scan, without a replacement.
            match found.filter(|found| found.len() >= result_count) {
                Some(found) => {
                    (found.iter()).for_each(|&neighbor| collector.add_neighbor(neighbor))
                }
                None => {
                    context.record_vector_scan();
                    context.measure_nodes(matches.store, undo, clause, |neighbor| {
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
