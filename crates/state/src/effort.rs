//! Derives the effort of one search from `TARGET_RECALL` and the latest calibration.
//!
//! Invariant: no calibration lowers the effort below the level of the target. So one that is
//! outdated, or was measured on easy queries only, does not lower the recall of other queries.

use crate::Store;
use crate::catalog::Catalog;
use crate::local_graph::GraphMode;
use crate::search_cost::{get_nominal_width, is_traversal_useful};
use crate::store::State;
use crate::table::Table;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use vecgraft_graph::SearchQuery;
use vecgraft_model::{KnnClause, TableId};

/// The K at which recall is measured.
pub const MEASURED_NEIGHBOR_COUNT: usize = 10;

/// For each effort level: the highest `TARGET_RECALL` that may use it, the beam width and the slack.
/// At that recall the slack is the least with which the hardest measured groups of queries reach
/// `selection::compute_group_target`: see `journal/calibration.md`. A level costs about a third more
/// than the one before it. Calibrations store indexes into this table.
const EFFORT_LEVELS: [(f32, u32, f32); 14] = [
    (0.8, 32, 0.12),
    (0.85, 32, 0.15),
    (0.9, 32, 0.18),
    (0.93, 40, 0.2),
    (0.95, 48, 0.22),
    (0.96, 56, 0.24),
    (0.97, 64, 0.26),
    (0.977, 80, 0.28),
    (0.983, 100, 0.3),
    (0.99, 144, 0.33),
    (0.994, 208, 0.36),
    (0.997, 320, 0.4),
    (0.999, 512, 0.45),
    (0.9999, 1024, 0.5),
];
/// The level of an exact search.
pub const EXACT_LEVEL: usize = EFFORT_LEVELS.len();

/// The replicated result of measuring one table.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Calibration {
    pub table_id: TableId,
    /// An index into `EFFORT_LEVELS`, or `EXACT_LEVEL`.
    pub level: u8,
    pub measured_recall: f32,
    /// The sampled queries on which `level` rests. Lowering it takes at least as many, so a node that
    /// has lost the samples in a failover or restart can only raise it.
    pub query_count: u16,
}

impl Calibration {
    /// Converts a result of format version 1. `slack` is `None` for exact searches.
    pub(crate) fn from_slack(table_id: TableId, slack: Option<f32>, measured_recall: f32) -> Self {
        let count_lower_levels = |slack| EFFORT_LEVELS.partition_point(|level| level.2 < slack);
        Self {
            table_id,
            level: slack.map_or(EXACT_LEVEL, count_lower_levels) as u8,
            measured_recall,
            query_count: 0,
        }
    }
}

/// Returns the least level that a table with `target_recall` uses.
pub fn get_min_level(target_recall: f32) -> usize {
    EFFORT_LEVELS.partition_point(|level| level.0 < target_recall)
}

/// Returns the traversal of `level` for `MEASURED_NEIGHBOR_COUNT` results, or `None` if it is exact.
pub fn create_level_query<'a>(
    table: &Table,
    level: usize,
    vector: &'a [u8],
) -> Option<SearchQuery<'a>> {
    let &(_, beam_width, slack) = EFFORT_LEVELS.get(level)?;
    Some(SearchQuery {
        vector,
        result_count: MEASURED_NEIGHBOR_COUNT,
        effort: beam_width.max(table.options.ef_runtime.unwrap_or(0)),
        slack,
        ..SearchQuery::default()
    })
}

/// The calibration that applies to a table on this node.
#[derive(Clone, Copy)]
pub struct EffortModel {
    pub calibration: Option<Calibration>,
    /// True if `calibration` was measured on another graph.
    pub is_from_other_graph: bool,
}

impl EffortModel {
    /// Returns the model of a node that holds the shared graph.
    pub fn from_catalog(catalog: &Catalog, table_id: TableId) -> Self {
        Self {
            calibration: (catalog.find_table(table_id)).and_then(|entry| entry.calibration),
            is_from_other_graph: false,
        }
    }

    /// Returns `None` before the first calibration.
    pub fn get_level(&self, target_recall: f32) -> Option<usize> {
        Some(usize::from(self.calibration?.level).clamp(get_min_level(target_recall), EXACT_LEVEL))
    }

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
                let level = self.get_level(table.options.target_recall)?;
                let query = create_level_query(table, level, vector)?;
                // Fewer results get the measured search too: the slack would give them less effort.
                if result_count > MEASURED_NEIGHBOR_COUNT {
                    query.scale_to_count(result_count)
                } else {
                    query
                }
            }
        };
        is_traversal_useful(table, live_count, get_nominal_width(&query)).then_some(query)
    }
}

impl State {
    #[inline]
    pub fn get_effort_model(&self, table: &Table) -> EffortModel {
        let is_local = self.graph_mode == GraphMode::Local;
        let calibration = EffortModel::from_catalog(&self.catalog, table.id).calibration;
        // A rebuilt graph never uses less effort than the primary's, whose recall it must match.
        if is_local
            && let Some(local) = &*table.local_calibration.load()
            && calibration.is_none_or(|shared| shared.level <= local.level)
        {
            return EffortModel {
                calibration: Some(**local),
                is_from_other_graph: false,
            };
        }
        EffortModel {
            calibration,
            is_from_other_graph: is_local,
        }
    }

    /// Returns the beam width of a default search, if it is not exact, and its measured recall.
    pub(crate) fn describe_calibration(&self, table_id: TableId) -> (Option<u32>, Option<f32>) {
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
