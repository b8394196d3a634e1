//! The budgets of a search, and the cost model that converts between their units.
//!
//! Invariant: every figure is a count that depends only on the query and on replicated state, so all
//! nodes stop at the same point. `journal/budgeted-traversal.md` has the measurements.

use super::SearchQuery;
use super::task::SearchTask;

/// An expansion measures about this many nodes, and takes as long as reading this many bytes in order.
const NODES_PER_EXPANSION: usize = 20;
pub const EXPANSION_BYTE_COUNT: usize = 4800;
/// Passing a slot in a scan takes as long as reading this many bytes.
const SLOT_BYTE_COUNT: usize = 4;
/// The default budget is this multiple of the effort, and no budget is below the second multiple of
/// the beam width.
const BUDGET_PER_EFFORT: usize = 16;
const MIN_BUDGET_PER_WIDTH: usize = 8;
/// The default budget of an escalation, as a multiple of the first one.
const ESCALATION_FACTOR: usize = 8;
/// The round of exact distances reads at most one vector for this many expansions of the budget.
const EXPANSIONS_PER_RANKED_VECTOR: usize = 4;

impl SearchQuery<'_> {
    /// Leaves room for the candidates that re-ranking needs.
    pub(super) fn get_beam_width(&self) -> usize {
        (self.effort as usize).max(self.result_count.saturating_mul(2).saturating_add(12))
    }

    /// Returns the most expansions of the first stage.
    pub fn get_budget(&self) -> usize {
        let budget = match self.budget {
            0 => self.effort as usize * BUDGET_PER_EFFORT,
            budget => budget as usize,
        };
        budget.max(self.get_beam_width().saturating_mul(MIN_BUDGET_PER_WIDTH))
    }

    /// Returns the most full vectors that the first stage reads if the field has codes.
    pub(super) fn get_vector_budget(&self) -> usize {
        self.get_budget() / EXPANSIONS_PER_RANKED_VECTOR
    }

    /// Returns the most expansions of the escalation.
    pub fn get_escalation_budget(&self) -> usize {
        match self.escalation_budget {
            0 => self.get_budget().saturating_mul(ESCALATION_FACTOR),
            budget => self.get_budget().max(budget as usize),
        }
    }

    /// Returns the most full vectors that the escalation reads. They cost as much as its expansions.
    pub(super) fn get_escalation_vector_budget(&self) -> usize {
        (self.get_escalation_budget()).saturating_mul(EXPANSION_BYTE_COUNT) / self.vector.len()
    }
}

impl SearchTask<'_> {
    /// Returns the expansions that take as long as a scan of all nodes.
    pub fn estimate_scan_cost(&self) -> usize {
        let (counts, codes) = (self.view.header.counts, self.view.codes.as_ref());
        let node_bytes = codes.map_or(self.query.vector.len(), |codes| codes.get_code_bytes());
        let node_bytes = node_bytes.min(EXPANSION_BYTE_COUNT / NODES_PER_EXPANSION);
        (counts.live_count as usize * node_bytes + counts.slot_count as usize * SLOT_BYTE_COUNT)
            / EXPANSION_BYTE_COUNT
    }

    /// Returns whether a scan can replace a traversal at the cost of at most `expansion_count`.
    pub fn is_scan_within(&self, expansion_count: usize) -> bool {
        self.filter.is_none() && self.estimate_scan_cost() <= expansion_count
    }

    /// Returns whether a scan costs at most twice as much as a traversal of `distance_count` distances.
    pub fn is_scan_competitive(&self, distance_count: usize) -> bool {
        self.is_scan_within(2 * distance_count / NODES_PER_EXPANSION)
    }
}
