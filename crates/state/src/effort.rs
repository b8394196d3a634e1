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
/// [`compute_group_target`]: see `journal/calibration.md`. A level costs about a third more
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
/// A group may miss this many times more neighbors than the mean: recall 0.95 for a target of 0.97.
const GROUP_MISS_RATIO: f64 = 5.0 / 3.0;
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
    /// Whether a compressed table's fine codes meet its target. Until then its distances are exact.
    pub uses_fine_codes: bool,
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
            uses_fine_codes: false,
        }
    }
}

/// Returns the recall that every group of queries must have.
pub fn compute_group_target(target_recall: f32) -> f64 {
    1.0 - (1.0 - f64::from(target_recall)) * GROUP_MISS_RATIO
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
    /// From the catalog, because `FT.ALTER` does not change `Table::options`.
    pub target_recall: f32,
    pub calibration: Option<Calibration>,
    /// True if `calibration` was measured on another graph.
    pub is_from_other_graph: bool,
}

impl EffortModel {
    /// Returns whether the distances of `table` come from its fine codes. They stop doing so at once
    /// if the target is raised beyond their measured recall.
    #[inline]
    pub fn uses_fine_codes(&self, table: &Table) -> bool {
        let is_sufficient = |calibration: Calibration| {
            calibration.uses_fine_codes
                && f64::from(calibration.measured_recall)
                    >= compute_group_target(self.target_recall)
        };
        self.calibration.is_some_and(is_sufficient)
            && (table.graph.load().as_ref()).is_some_and(|graph| graph.has_fine_codes())
    }

    /// Returns `None` before the first calibration.
    pub fn get_level(&self) -> Option<usize> {
        let min_level = get_min_level(self.target_recall);
        Some(usize::from(self.calibration?.level).clamp(min_level, EXACT_LEVEL))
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
                let level = self.get_level()?;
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
        self.get_pinned_effort_model(&self.catalog, table)
    }

    /// `catalog` is that of a read's position.
    #[inline]
    pub fn get_pinned_effort_model(&self, catalog: &Catalog, table: &Table) -> EffortModel {
        let entry = catalog.find_table(table.id);
        let target_recall = entry
            .map_or(&table.options, |entry| &entry.options)
            .target_recall;
        let is_local = self.graph_mode == GraphMode::Local;
        if is_local && let Some(calibration) = &*table.local_calibration.load() {
            return EffortModel {
                target_recall,
                calibration: Some(**calibration),
                is_from_other_graph: false,
            };
        }
        EffortModel {
            target_recall,
            calibration: entry.and_then(|entry| entry.calibration),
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
            None => {
                let calibration = model.calibration.filter(|_| model.uses_fine_codes(table));
                let recall = calibration.map_or(1.0, |calibration| calibration.measured_recall);
                (None, Some(recall))
            }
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
