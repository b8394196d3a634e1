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
pub const ESCALATION_FACTOR: u32 = 3;
/// The round of exact distances reads at most one vector for this many expansions of the budget.
const EXPANSIONS_PER_RANKED_VECTOR: usize = 4;
/// In a larger index, an explicit budget grows with the square root of the node count.
const BASE_NODE_COUNT: f32 = 250_000.0;
/// A traversal may expand one in this many nodes, which takes about twice as long as a scan of all cells.
const NODES_PER_ALLOWED_EXPANSION: usize = 512;
const MIN_ALLOWED_EXPANSION_COUNT: usize = 8192;
/// For up to this many results, the hard distance margin is the distance margin.
const BASE_RESULT_COUNT: f32 = 10.0;

/// Returns `base` to the power of `numerator` / 64, for a `numerator` below 64. Unlike `powf`, square
/// roots give the same bits on every platform.
pub(super) fn compute_power(base: f32, numerator: u32) -> f32 {
    let roots = std::iter::successors(Some(base.sqrt()), |root| Some(root.sqrt()));
    let factors = roots.zip((0..6).rev());
    (factors.filter_map(|(root, bit)| (numerator >> bit & 1 == 1).then_some(root))).product()
}

impl SearchQuery<'_> {
    /// Returns the query that has about the same recall for a larger `result_count`. The exponents
    /// are fitted to measurements: see `journal/calibration.md`.
    pub fn scale_to_count(self, result_count: usize) -> Self {
        let ratio = (result_count as f32 / self.result_count as f32).max(1.0);
        let scale_count = |count: u32| (count as f32 * ratio.sqrt()) as u32;
        Self {
            result_count,
            effort: scale_count(self.effort),
            budget: scale_count(self.budget),
            escalation_budget: scale_count(self.escalation_budget),
            distance_margin: self.distance_margin / compute_power(ratio, 19),
            ..self
        }
    }

    /// Returns the distance margin of a hard traversal. It falls far more slowly with `result_count` than that of
    /// `scale_to_count`: see `journal/far-queries.md`.
    pub(super) fn get_hard_distance_margin(&self) -> f32 {
        let ratio = (self.result_count as f32 / BASE_RESULT_COUNT).max(1.0);
        self.distance_margin * compute_power(ratio, 11)
    }

    /// Returns the query whose budgets give a hard search the same recall among `live_count` nodes.
    pub(super) fn scale_to_index(self, live_count: u32) -> Self {
        let factor = (live_count as f32 / BASE_NODE_COUNT).sqrt().max(1.0);
        let scale_count = |count: u32| (f64::from(count) * f64::from(factor)) as u32;
        Self {
            budget: scale_count(self.budget),
            escalation_budget: scale_count(self.escalation_budget),
            ..self
        }
    }

    /// Leaves capacity for the candidates that re-ranking needs.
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

    pub(super) fn get_default_budget(&self) -> usize {
        Self { budget: 0, ..*self }.get_budget()
    }

    /// Returns the most full vectors that the first stage reads if the field has codes.
    pub(super) fn get_vector_budget(&self) -> usize {
        self.get_budget() / EXPANSIONS_PER_RANKED_VECTOR
    }

    /// Returns the most expansions of the escalation.
    pub fn get_escalation_budget(&self) -> usize {
        match self.escalation_budget {
            0 => self.get_budget().saturating_mul(ESCALATION_FACTOR as usize),
            budget => self.get_budget().max(budget as usize),
        }
    }

    /// Returns the distances that an escalation typically computes.
    pub(super) fn estimate_escalation_cost(&self) -> usize {
        (self.get_default_budget()).saturating_mul(NODES_PER_EXPANSION)
    }

    /// Returns the most full vectors that the escalation reads. They may cost a multiple of its
    /// expansions, because codes that cannot rank any node leave no other way.
    pub(super) fn get_escalation_vector_budget(&self) -> usize {
        (self.get_escalation_budget())
            .saturating_mul(ESCALATION_FACTOR as usize * EXPANSION_BYTE_COUNT)
            / self.vector.len()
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

    /// Returns the expansions after which a scan of all cells replaces a traversal with an explicit budget, or
    /// `None` if there are no cells or the index is small.
    pub fn find_cell_scan_threshold(&self) -> Option<usize> {
        let expansion_count = (self.view.header.counts.live_count as usize
            / NODES_PER_ALLOWED_EXPANSION)
            .max(MIN_ALLOWED_EXPANSION_COUNT)
            .max(
                self.query
                    .get_beam_width()
                    .saturating_mul(MIN_BUDGET_PER_WIDTH),
            );
        let has_cells = self.view.cells.centroids.get_cell_count() > 0;
        (has_cells
            && self.filter.is_none()
            && self.query.budget > 0
            && !self.is_scan_within(expansion_count))
        .then_some(expansion_count)
    }

    /// Returns the most expansions of one traversal: the budget, unless a scan would cost less than what
    /// exceeds the default.
    pub fn get_expansion_limit(&self) -> usize {
        if let Some(expansion_count) = self.find_cell_scan_threshold() {
            return expansion_count.min(self.query.get_budget());
        }
        match self.is_scan_within(self.query.get_budget()) {
            true => self
                .estimate_scan_cost()
                .max(self.query.get_default_budget())
                .min(self.query.get_budget()),
            false => self.query.get_budget(),
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    const QUERY: SearchQuery<'_> = SearchQuery {
        vector: &[],
        result_count: 10,
        effort: 64,
        distance_margin: 0.26,
        budget: 1024,
        escalation_budget: u32::MAX,
        checks_hits: false,
        caller_judges_hits: false,
        required_scan: None,
        uses_former_costs: false,
        excluded: None,
        pinned: None,
    };

    #[test]
    fn grow_a_budget_with_the_square_root_of_a_large_index() {
        for (live_count, expected) in [(1000, 1024), (250_000, 1024), (4_000_000, 4096)] {
            let query = QUERY.scale_to_index(live_count);
            assert_eq!(query.get_budget(), expected);
            assert_eq!(query.escalation_budget, u32::MAX);
        }
    }

    #[test]
    fn lower_the_hard_distance_margin_less_than_the_distance_margin_for_more_results() {
        for (result_count, expected) in [(10, [0.26, 0.26]), (100, [0.131, 0.195])] {
            let query = QUERY.scale_to_count(result_count);
            let distance_margins = [query.distance_margin, query.get_hard_distance_margin()];
            assert_eq!(
                distance_margins.map(|distance_margin| (distance_margin * 1e3).round() / 1e3),
                expected
            );
        }
    }
}
