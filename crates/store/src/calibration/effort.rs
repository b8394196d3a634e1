//! Derives the effort of one search from the latest calibration.
//!
//! Invariant: a missing or outdated calibration makes searches slower, not less accurate. Without
//! one they are exact, and the effort rises with the change in size since the measurement.

use crate::Store;
use crate::store::{GraphMode, State};
use crate::table::Table;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use vecgraft_graph::SearchQuery;
use vecgraft_model::{KnnClause, TableId, VectorAlgorithm};

/// The K at which recall is measured.
pub(super) const MEASURED_NEIGHBOR_COUNT: usize = 10;
/// Wider beams are replaced by an exact search.
const MAX_BEAM_WIDTH: f64 = 16_384.0;
/// Tables with at most this many nodes, or this many bytes, are always searched exactly.
const EXACT_NODE_COUNT: u32 = 1024;
const EXACT_BYTE_COUNT: f64 = 512.0 * 1024.0;
/// See `Calibration::compute_size_factor`.
const SIZE_EXPONENT_MARGIN: f64 = 1.8;
const MIN_SIZE_EXPONENT: f64 = 0.4;
/// On hard data the slack that is needed grows with the fourth root of the width.
const MAX_SLACK_FACTOR: f64 = 1.4;
/// Applied to the shared graph's calibration until a rebuilt graph has its own.
const REBUILT_GRAPH_FACTOR: f64 = 2.0;

/// The result of one measurement on one table.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Calibration {
    pub table_id: TableId,
    /// `None` if the graph cannot reach the target at less cost than an exact search.
    pub(super) effort: Option<Effort>,
    pub(super) measured_recall: f32,
    /// Live nodes when the measurement began.
    pub(super) live_count: u32,
}

impl Calibration {
    /// Returns the factor by which the beam grows now that the table has `live_count` nodes.
    ///
    /// The need grows with a power of the size: about 0.2 on embeddings and 0.7 on uniform noise.
    /// The power is estimated from the measurement, given that K nodes would need a beam of K.
    fn compute_size_factor(&self, effort: Effort, live_count: u32) -> f64 {
        let compute_growth = |count: u32| (f64::from(count) / MEASURED_NEIGHBOR_COUNT as f64).ln();
        let exponent = SIZE_EXPONENT_MARGIN * compute_growth(effort.beam_width)
            / compute_growth(self.live_count);
        compute_size_ratio(live_count, self.live_count).powf(exponent.clamp(MIN_SIZE_EXPONENT, 1.0))
    }
}

/// The parameters of a traversal for `MEASURED_NEIGHBOR_COUNT` results.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "u32", into = "u32")]
pub(super) struct Effort {
    /// The width of a fixed beam that reaches the target.
    pub beam_width: u32,
    /// If positive, the beam has half that width, and each query widens it as far as this
    /// `SearchQuery::slack`, in thousandths, requires.
    pub slack_permille: u16,
}

/// The stored form has the slack in its upper half. A calibrated width fits in the lower one.
impl From<Effort> for u32 {
    fn from(effort: Effort) -> Self {
        u32::from(effort.slack_permille) << 16 | effort.beam_width
    }
}

impl From<u32> for Effort {
    fn from(word: u32) -> Self {
        Self {
            beam_width: word & 0xffff,
            slack_permille: (word >> 16) as u16,
        }
    }
}

impl Effort {
    pub fn from_fixed_width(beam_width: u32) -> Self {
        Self {
            beam_width,
            slack_permille: 0,
        }
    }

    /// `lag_factor`, at least 1, compensates for what has changed since the measurement.
    pub fn create_query(self, vector: &[u8], lag_factor: f64) -> SearchQuery<'_> {
        let slack_factor = lag_factor.sqrt().sqrt().min(MAX_SLACK_FACTOR);
        let width_factor = if self.slack_permille > 0 {
            lag_factor - 0.5
        } else {
            lag_factor
        };
        SearchQuery {
            vector,
            result_count: MEASURED_NEIGHBOR_COUNT,
            effort: (f64::from(self.beam_width) * width_factor) as u32,
            slack: f32::from(self.slack_permille) / 1000.0 * slack_factor as f32,
            excluded: None,
        }
    }
}

/// Returns the width of the fixed beam that costs about as much as `query`.
pub(crate) fn get_nominal_width(query: &SearchQuery) -> f64 {
    let width_factor = if query.slack > 0.0 { 2.0 } else { 1.0 };
    (f64::from(query.effort) * width_factor).max(2.0 * query.result_count as f64)
}

/// Returns the cost of an exact search, in bytes of sequential reading.
pub(super) fn estimate_scan_cost(table: &Table, live_count: u32) -> f64 {
    f64::from(live_count) * table.vectors.get_vector_bytes().max(128) as f64
}

/// Returns the cost of a traversal, in the unit of `estimate_scan_cost`.
pub(super) fn estimate_traversal_cost(table: &Table, beam_width: f64) -> f64 {
    beam_width * 75.0 * (64.0 + f64::from(table.options.format.dimension) / 2.0)
}

/// Returns whether a traversal with `beam_width` is preferable to an exact search.
pub(super) fn is_traversal_useful(table: &Table, live_count: u32, beam_width: f64) -> bool {
    let scan_cost = estimate_scan_cost(table, live_count);
    table.options.algorithm == VectorAlgorithm::Graph
        && live_count > EXACT_NODE_COUNT
        && beam_width <= MAX_BEAM_WIDTH
        && scan_cost > EXACT_BYTE_COUNT.max(estimate_traversal_cost(table, beam_width))
}

/// Returns the factor, at least 1, by which two counts differ.
pub(super) fn compute_size_ratio(first_count: u32, second_count: u32) -> f64 {
    f64::from(first_count.max(second_count).max(1))
        / f64::from(first_count.min(second_count).max(1))
}

/// The calibration that applies to a table on this node.
#[derive(Clone, Copy)]
pub(crate) struct EffortModel {
    pub(super) calibration: Option<Calibration>,
    /// True if `calibration` was measured on another graph.
    pub(super) is_from_other_graph: bool,
}

impl EffortModel {
    /// Returns a traversal for at least `result_count` results, or `None` for an exact search.
    /// The `EF_RUNTIME` and `EPSILON` of `knn` replace the calibration.
    pub fn plan_traversal<'a>(
        &self,
        table: &Table,
        live_count: u32,
        vector: &'a [u8],
        result_count: usize,
        knn: Option<&KnnClause>,
    ) -> Option<SearchQuery<'a>> {
        let query = match knn.and_then(|knn| Some((knn.ef_runtime?, knn.epsilon))) {
            Some((effort, slack)) => SearchQuery {
                vector,
                result_count,
                effort,
                slack,
                ..SearchQuery::default()
            },
            None => {
                let calibration = self.calibration?;
                let graph_factor = if self.is_from_other_graph {
                    REBUILT_GRAPH_FACTOR
                } else {
                    1.0
                };
                let effort = calibration.effort?;
                let size_factor = calibration.compute_size_factor(effort, live_count);
                let mut query = effort.create_query(vector, size_factor * graph_factor);
                // Fewer results get the measured search too: the slack would give them less effort.
                if result_count > MEASURED_NEIGHBOR_COUNT {
                    query = query.scale_to_count(result_count);
                }
                query.effort = query.effort.max(table.options.ef_runtime.unwrap_or(0));
                query
            }
        };
        is_traversal_useful(table, live_count, get_nominal_width(&query)).then_some(query)
    }
}

impl State {
    #[inline]
    pub fn get_effort_model(&self, table: &Table) -> EffortModel {
        let is_local = self.graph_mode == GraphMode::Local;
        if is_local && let Some(calibration) = &*table.local_calibration.load() {
            return EffortModel {
                calibration: Some(**calibration),
                is_from_other_graph: false,
            };
        }
        let calibration = self
            .catalog
            .find_table(table.id)
            .and_then(|entry| entry.calibration);
        EffortModel {
            calibration,
            is_from_other_graph: is_local,
        }
    }

    /// Returns the beam width of a default search, if it is not exact, and its measured recall.
    pub fn describe_calibration(&self, table_id: TableId) -> (Option<u32>, Option<f32>) {
        let Some(table) = self.find_table(table_id) else {
            return (None, None);
        };
        let model = self.get_effort_model(table);
        match model.plan_traversal(
            table,
            table.count_live_nodes(),
            &[],
            MEASURED_NEIGHBOR_COUNT,
            None,
        ) {
            Some(query) => (
                Some(get_nominal_width(&query) as u32),
                model
                    .calibration
                    .map(|calibration| calibration.measured_recall),
            ),
            None => (None, Some(1.0)),
        }
    }
}

impl Store {
    /// Sets the calibration of a graph that this node has built itself. It is used only while
    /// [`Store::holds_shared_graph`] is false.
    pub fn apply_local_calibration(&self, calibration: Calibration) {
        if let Some(table) = self.state.read().find_table(calibration.table_id) {
            table.local_calibration.store(Some(Arc::new(calibration)));
        }
    }
}
