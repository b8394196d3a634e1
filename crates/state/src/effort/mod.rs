//! Derives the effort of one search from `TARGET_RECALL` and the latest calibration.
//!
//! Invariant: no calibration lowers the effort below the level of the target. So one that is
//! outdated, or was measured on easy queries only, does not lower the recall of other queries.

mod calibration;
mod levels;
mod listed_queries;
mod sketch;

pub use calibration::*;
pub use levels::*;
pub use listed_queries::*;
pub use sketch::QuerySketch;

use crate::Store;
use crate::catalog::Catalog;
use crate::local_graph::GraphMode;
use crate::search_cost::{get_nominal_width, is_code_scan_useful, is_traversal_useful};
use crate::store::State;
use crate::table::Table;
use std::sync::Arc;
use vecgraft_graph::{Neighbor, RequiredScan, SearchQuery};
use vecgraft_model::{ClusterVersion, KnnClause, SlotIndex, TableId};

/// The calibrations that apply to a table on this node. A search gets the higher effort of the two.
#[derive(Clone, Default)]
pub struct EffortModel {
    /// The primary's.
    pub shared: Option<Arc<Calibration>>,
    /// What a graph that this node has rebuilt needs beyond `shared`.
    pub local: Option<Arc<Calibration>>,
}

impl EffortModel {
    /// Returns the model of a node that holds the shared graph.
    pub fn from_catalog(catalog: &Catalog, table_id: TableId) -> Self {
        Self {
            shared: (catalog.find_table(table_id)).and_then(|entry| entry.calibration.clone()),
            local: None,
        }
    }

    fn iterate_calibrations(&self) -> impl Iterator<Item = &Arc<Calibration>> {
        self.local.iter().chain(&self.shared)
    }

    /// Returns whether distances come from fine codes, if the graph has them.
    pub fn uses_fine_codes(&self) -> bool {
        (self.shared.as_ref()).is_some_and(|calibration| calibration.uses_fine_codes)
    }

    /// Returns `None` before the first calibration. An empty `vector` belongs to no hard topic.
    pub fn find_levels(
        &self,
        table: &Table,
        vector: &[u8],
        kind: SearchKind,
    ) -> Option<EffortLevels> {
        let get_sketch = || QuerySketch::from_vector(&table.options, vector);
        let levels = (self.iterate_calibrations())
            .map(|calibration| calibration.get_effort(kind))
            .map(|effort| match vector {
                [] => effort.levels,
                _ => effort.find_levels(get_sketch),
            })
            .reduce(EffortLevels::raise_to)?;
        let target_recall = table.options.target_recall;
        Some(levels.raise_to(EffortLevels::from_target_recall(target_recall)))
    }

    /// Returns the levels that a search needs if it has found `neighbors`.
    pub fn find_far_levels(&self, kind: SearchKind, neighbors: &[Neighbor]) -> EffortLevels {
        let is_far = |far: &FarQueries| {
            let near_hits = neighbors
                .iter()
                .filter(|hit| hit.distance < far.min_distance);
            near_hits.count() < neighbors.len().min(MEASURED_NEIGHBOR_COUNTS[0])
        };
        (self.iterate_calibrations())
            .filter_map(|calibration| calibration.get_effort(kind).far_queries.filter(is_far))
            .fold(EffortLevels::default(), |levels, far| {
                levels.raise_to(far.levels)
            })
    }

    /// Returns the nodes of the complete list of `vector`, which do not depend on the graph.
    pub fn find_listed_nodes(&self, vector: &[u8]) -> Option<&[SlotIndex]> {
        let calibration =
            (self.shared.as_ref()).filter(|own| own.iterate_lists().next().is_some())?;
        let list = calibration.find_list(ListKey::from_vector_hash(compute_vector_hash(vector)))?;
        list.is_complete.then_some(list.nodes)
    }

    /// Lists the neighbors that searches for `vector` have missed. A node can occur twice.
    pub fn iterate_missed_nodes(&self, vector: &[u8]) -> impl Iterator<Item = &SlotIndex> {
        (self.iterate_calibrations())
            .map(|calibration| &calibration.frequent_queries)
            .filter(|queries| !queries.is_empty())
            .flat_map(|queries| {
                FrequentQuery::find_missed_nodes(queries, compute_vector_hash(vector))
            })
    }
}

/// Returns a graph search for at least `result_count` results, or `None` for an exact search. In a large index
/// only the request or the schema can demand the latter.
/// The `EF_RUNTIME` and `EPSILON` of `knn` replace `levels`.
pub fn plan_traversal<'a>(
    table: &Table,
    live_count: u32,
    levels: Option<EffortLevels>,
    vector: &'a [u8],
    result_count: usize,
    knn: Option<&KnnClause>,
) -> Option<SearchQuery<'a>> {
    let fixed_effort = knn.and_then(|knn| Some((knn.ef_runtime?, knn.epsilon)));
    let levels = levels.unwrap_or(EffortLevels::from_level(EXACT_LEVEL));
    let query = match fixed_effort {
        Some((effort, distance_margin)) => SearchQuery {
            vector,
            result_count,
            effort,
            distance_margin,
            ..SearchQuery::default()
        },
        None => create_level_query(table, levels, vector, result_count)?,
    };
    let required_scan = match is_traversal_useful(table, live_count, get_nominal_width(&query)) {
        true if query.required_scan.is_none() => return Some(query),
        true => query.required_scan,
        false => Some(RequiredScan::Codes),
    };
    let fixed_width = (fixed_effort.map(|(effort, _)| effort)).or(table.options.ef_runtime);
    (is_code_scan_useful(table, live_count, result_count)
        && is_traversal_useful(table, live_count, fixed_width.unwrap_or(0).into()))
    .then_some(SearchQuery {
        required_scan,
        ..query
    })
}

impl Catalog {
    /// Returns whether the searches of a calibration may check their hits. Before cluster version 5 its levels
    /// must also suffice for nodes of the earlier release, which have no such check.
    pub fn allows_checked_probes(&self) -> bool {
        self.cluster_version >= ClusterVersion::V5
    }
}

impl State {
    #[inline]
    pub fn get_effort_model(&self, table: &Table) -> EffortModel {
        let is_local = self.graph_mode == GraphMode::Local;
        EffortModel {
            local: (is_local.then(|| table.local_calibration.load_full())).flatten(),
            ..EffortModel::from_catalog(&self.catalog, table.id)
        }
    }

    /// Returns the beam width of a default search for `neighbor_count` results, if it does not scan, and
    /// the measured recall of such searches.
    pub(crate) fn describe_calibration(
        &self,
        table_id: TableId,
        neighbor_count: usize,
    ) -> (Option<u32>, Option<f32>) {
        let Some(table) = self.find_table(table_id) else {
            return (None, None);
        };
        let model = self.get_effort_model(table);
        let kinds = [false, true].map(|is_filtered| SearchKind::new(is_filtered, neighbor_count));
        let (levels, live_count) = (
            model.find_levels(table, &[], kinds[0]),
            table.count_live_nodes(),
        );
        let query = plan_traversal(table, live_count, levels, &[], neighbor_count, None)
            .filter(|query| query.required_scan != Some(RequiredScan::Codes));
        let Some((query, calibration)) = query.zip(model.iterate_calibrations().next()) else {
            return (None, Some(1.0));
        };
        let efforts = kinds.map(|kind| calibration.get_effort(kind));
        let recall = (efforts.iter())
            .filter(|effort| usize::from(effort.query_count) >= MIN_MEASUREMENT_COUNT)
            .map(|effort| effort.measured_recall)
            .reduce(f32::min);
        (
            (query.required_scan.is_none()).then(|| get_nominal_width(&query) as u32),
            recall.or(Some(efforts[0].measured_recall)),
        )
    }
}

impl Store {
    /// Sets the calibration of a graph that this node has built itself. It is used only while
    /// [`Store::holds_shared_graph`] is false.
    pub fn apply_local_calibration(&self, calibration: Arc<Calibration>) {
        if let Some(table) = self.state.read().find_table(calibration.table_id) {
            table.local_calibration.store(Some(calibration));
        }
    }
}
