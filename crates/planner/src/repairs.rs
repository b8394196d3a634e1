//! Prepares the next batch's delete repair while the last batch is committed and applied.

use hashbrown::HashMap;
use std::sync::Arc;
use vecgraft_graph::{Graph, PreparedRepairs, RepairStep};
use vecgraft_model::TableId;
use vecgraft_state::table::Table;

/// The steps that follow a planned batch.
#[derive(Default)]
pub struct RepairSteps(pub(crate) Vec<(Arc<Table>, Arc<Graph>, RepairStep)>);

/// Input of [`Planner::plan`](super::Planner::plan). Without it, a plan does this work itself.
#[derive(Default)]
pub struct TableRepairs(pub(crate) HashMap<TableId, PreparedRepairs>);

impl RepairSteps {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Takes no lock. It must return before the next batch is planned.
    pub fn prepare_repairs(self) -> TableRepairs {
        let prepare = |(table, graph, step): (Arc<Table>, Arc<Graph>, _)| {
            (table.id, graph.prepare_repairs(step, &*table))
        };
        TableRepairs(self.0.into_iter().map(prepare).collect())
    }
}
