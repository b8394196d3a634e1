//! Searches among the nodes that a filter accepts.
//!
//! A traversal expands all nodes, accepted or not, until it has passed its last result by a margin. If
//! matches are sparse near the query, a cell search or a scan replaces it, as `cost` decides.
//! `journal/cells.md` has the measurements behind the constants.

mod cell_order;
mod cell_pruning;
mod cell_scan;
mod cell_search;
mod cost;
mod traversal;

pub(super) use cell_order::MemberModel;
pub(super) use cell_scan::CellScan;
pub use cost::FilterSize;
pub use traversal::TraversalLimits;

use super::ranking::compare_neighbors;
use super::task::SearchTask;
use super::traversal::Ending;
use super::{Neighbor, NodeFilter, RequiredScan, SearchQuery, SearchScratch};
use crate::{CellMembers, Graph, VectorSource};
use std::cell::RefCell;
use vecgraft_model::SlotIndex;

/// The ways in which a cell search finds the matches of a filter at its pinned position.
pub trait MatchSource: NodeFilter {
    /// May clear the bits of `masks`, one for each of `pages` of `members`, but not that of a match whose
    /// document and entry have stayed since the position.
    fn select_entries(&mut self, members: &CellMembers, pages: &[u32], masks: &mut [u64]);

    /// Appends the matches whose documents have changed since the position, except the first `known_count`.
    fn append_changed_matches(&mut self, known_count: usize, nodes: &mut Vec<u32>);

    /// Calls `visit` with all matches, in parts of a bounded length.
    fn visit_matches(&mut self, visit: &mut dyn FnMut(&[SlotIndex]));

    /// Returns whether the caller will discard the results, so that the search can end.
    fn has_failed(&self) -> bool;
}

impl Graph {
    /// Like `search`, among the matches of `source`. Returns `None` if `scan` is cheaper, or if the codes
    /// cannot rank the matches.
    pub fn search_matches<'s>(
        &self,
        query: SearchQuery<'_>,
        source: &mut impl MatchSource,
        size: &FilterSize,
        vectors: &dyn VectorSource,
        scratch: &'s mut SearchScratch,
    ) -> Option<&'s [Neighbor]> {
        scratch.ranking.neighbors.clear();
        if query.required_scan == Some(RequiredScan::Codes) {
            return None;
        }
        let mut can_rank_cells = true;
        let try_methods = |query: SearchQuery<'_>, scratch: &mut SearchScratch| {
            let plan = self.plan_filtered_search(query, size);
            (plan.traversal_limits).is_some_and(|limits| {
                (self.search_filtered(query, source, limits, vectors, scratch)).is_some()
            }) || plan.uses_cells && {
                can_rank_cells =
                    (self.search_cells(query, source, size, vectors, scratch)).is_some();
                can_rank_cells
            }
        };
        let match_count = size.match_count as usize;
        if self.search_until_trusted(query, match_count, vectors, scratch, try_methods) {
            return Some(&scratch.ranking.neighbors);
        }
        if !can_rank_cells || !self.plan_filtered_search(query, size).scans_cells {
            return None;
        }
        let earlier_hits = scratch.ranking.neighbors.clone();
        let hits = self.scan_cells(query, Some((source, size)), vectors, scratch)?;
        // A scan that has missed an earlier hit has missed others too.
        let is_missed = |hit: &Neighbor| {
            (hits.binary_search_by(|other| compare_neighbors(other, hit)))
                .is_err_and(|rank| rank < query.result_count)
        };
        (!earlier_hits.iter().any(is_missed)).then_some(hits)
    }

    /// Like `search`, among the nodes that `filter` accepts. Returns `None` if the traversal exceeds `limits`.
    pub fn search_filtered<'s>(
        &self,
        query: SearchQuery<'_>,
        filter: &mut impl NodeFilter,
        limits: impl Into<TraversalLimits>,
        vectors: &dyn VectorSource,
        scratch: &'s mut SearchScratch,
    ) -> Option<&'s [Neighbor]> {
        let (view, rows) = (self.read_view(query.pinned), self.read_rows(query.pinned));
        if self.config.is_flat() || query.result_count == 0 {
            let live_nodes = (0..view.header.counts.slot_count).filter(|&node| rows.is_live(node));
            let mut nodes: Vec<SlotIndex> = live_nodes.map(SlotIndex).collect();
            filter.retain_nodes(&mut nodes);
            return Some(self.scan(query, &nodes, vectors, scratch));
        }
        let query = query.scale_to_index(view.header.counts.live_count);
        self.prepare_query(&view, query.vector, self.config.metric, scratch);
        let (bands, filter) = (
            self.load_search_bands(&view, query, vectors),
            RefCell::new(filter),
        );
        let task = &SearchTask {
            filter: Some(&|nodes| filter.borrow_mut().retain_nodes(nodes)),
            limits: limits.into(),
            ..self.create_task(&view, bands.as_deref(), query)
        };
        let is_answered = match scratch.run_first_stage(task, vectors) {
            Ok(()) => true,
            Err(Ending::Abandoned) => false,
            Err(ending) => {
                task.limits.max_distance_count > query.estimate_escalation_cost()
                    && scratch.run_escalation(task, Some(ending), vectors) == Ending::Converged
            }
        };
        is_answered.then_some(&scratch.ranking.neighbors)
    }
}
