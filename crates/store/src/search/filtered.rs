//! Finds the nearest nodes among those that match a filter, by traversal or by a scan of the matches.

use super::exact::NearestCollector;
use super::nearest::NearestQuery;
use super::plan::SearchPlan;
use super::range::RangeMatches;
use super::view::{MatchScan, StripeView};
use super::{Interruption, Search};
use crate::Store;
use crate::calibration::get_nominal_width;
use crate::table::Table;
use std::ops::ControlFlow;
use vecgraft_filter::MatchSubset;
use vecgraft_graph::{Neighbor, NodeFilter};
use vecgraft_model::NodeId;

/// A scan ranks its nodes in batches of about this many, which bounds its memory.
const SCAN_BATCH_NODE_COUNT: usize = 1 << 17;
/// Scans of at most this many nodes skip the codes.
const MAX_EXACT_NODE_COUNT: usize = 256;
/// A distance costs this many times more in a traversal than in a scan.
const TRAVERSAL_COST_RATIO: f64 = 2.0;
/// A traversal is tried if a scan costs more than this many distances per unit of beam width, which
/// is twice the cost of an unfiltered search.
const MIN_DISTANCES_PER_WIDTH: f64 = 50.0;

/// Checks a batch of nodes under one acquisition of the publish lock.
struct MatchFilter<'a> {
    store: &'a Store,
    plan: &'a SearchPlan,
    ranges: &'a [RangeMatches],
    table: &'a Table,
    field_index: usize,
    match_count: f64,
}

impl NodeFilter for MatchFilter<'_> {
    fn retain_nodes(&mut self, nodes: &mut Vec<NodeId>) {
        nodes
            .iter()
            .for_each(|&node| self.table.prefetch_label(node));
        let state = self.store.state.read();
        // If the index is gone, any answer ends the traversal, and the resolve step reports it.
        let Ok(view) = self.plan.open_view(&state) else {
            return;
        };
        view.prefetch_filter_checks(nodes.iter().filter_map(|&node| self.table.get_label(node)));
        nodes.retain(|&node| {
            self.table
                .get_label(node)
                .is_some_and(|document_id| view.matches_filter(document_id, self.ranges))
        });
    }

    /// Keys hash uniformly, so the first stripe represents all of them.
    fn append_sample(&mut self, sample_count: usize, nodes: &mut Vec<NodeId>) {
        let stripe_count = self.store.state.read().keyspace.stripes.len();
        let stride = self.match_count as usize / (stripe_count * sample_count);
        let (filter, field_index) = (&self.plan.filter, self.field_index);
        let visit_segment = |stripe: &StripeView, segment_index| {
            let index = stripe.filter_index;
            let max_count = 2 * sample_count / (stripe_count * index.get_segment_count());
            let uniform_subset = (stripe.stripe_index == 0).then_some(MatchSubset::Stride(stride));
            for subset in uniform_subset
                .into_iter()
                .chain([MatchSubset::Rare { max_count }])
            {
                index.append_matching_nodes(
                    filter,
                    segment_index,
                    field_index,
                    subset,
                    stripe,
                    nodes,
                );
            }
            ControlFlow::Continue(())
        };
        // If the index is gone, the resolve step reports it.
        let _ =
            MatchScan::default().visit_segments(self.store, self.plan, self.ranges, visit_segment);
    }
}

impl Search<'_> {
    /// Returns fewer than `result_count` neighbors only if no more match.
    pub(super) fn find_nearest_matches(
        &mut self,
        query: NearestQuery,
        neighbors: &mut Vec<Neighbor>,
    ) -> Result<(), Interruption> {
        if let Some((graph, traversal)) = query.approximation {
            let (store, plan, ranges, table) = (
                self.store,
                self.plan,
                &self.ranges[..],
                &*query.clause.table,
            );
            let match_count = plan
                .open_view(&store.state.read())?
                .estimate_match_count(ranges);
            let max_distance_count = match_count / TRAVERSAL_COST_RATIO;
            // Even a selective filter may match everything near the query. The traversal finds out
            // early if it does not.
            if max_distance_count > get_nominal_width(&traversal) * MIN_DISTANCES_PER_WIDTH {
                let mut filter = MatchFilter {
                    store,
                    plan,
                    ranges,
                    table,
                    field_index: query.clause.field_index,
                    match_count,
                };
                let scratch = &mut self.context.graph_scratch;
                let found = graph.search_filtered(
                    traversal,
                    &mut filter,
                    max_distance_count as usize,
                    table,
                    scratch,
                );
                if let Some(found) = found.filter(|found| found.len() >= query.result_count) {
                    neighbors.extend_from_slice(found);
                    return Ok(());
                }
            }
        }
        self.scan_matches(query, neighbors)
    }

    /// Ranks every match: by code and then exactly, or only exactly if `query` says so.
    pub(super) fn scan_matches(
        &mut self,
        query: NearestQuery,
        neighbors: &mut Vec<Neighbor>,
    ) -> Result<(), Interruption> {
        let NearestQuery {
            clause,
            result_count,
            ..
        } = query;
        let context = &mut *self.context;
        context.set_exact_query(clause);
        let mut collector = NearestCollector::new(neighbors, result_count);
        let mut scan = MatchScan::default();
        loop {
            let node_ids = &mut context.node_ids;
            node_ids.clear();
            let progress = scan.visit_segments(
                self.store,
                self.plan,
                &self.ranges,
                |stripe, segment_index| {
                    stripe.filter_index.append_matching_nodes(
                        &self.plan.filter,
                        segment_index,
                        clause.field_index,
                        MatchSubset::All,
                        stripe,
                        node_ids,
                    );
                    if node_ids.len() < SCAN_BATCH_NODE_COUNT {
                        ControlFlow::Continue(())
                    } else {
                        ControlFlow::Break(())
                    }
                },
            )?;
            let found = (query.approximation)
                .filter(|_| node_ids.len() > MAX_EXACT_NODE_COUNT.max(result_count))
                .map(|(graph, traversal)| {
                    graph.scan(
                        traversal,
                        node_ids,
                        &*clause.table,
                        &mut context.graph_scratch,
                    )
                });
            // The graph omits a result that is deleted during its scan, without a replacement.
            match found.filter(|found| found.len() >= result_count) {
                Some(found) => {
                    (found.iter()).for_each(|&neighbor| collector.add_neighbor(neighbor))
                }
                None => context
                    .measure_nodes(&clause.table, |neighbor| collector.add_neighbor(neighbor))?,
            }
            if progress.is_continue() {
                collector.discard_far_neighbors();
                return Ok(());
            }
        }
    }
}
