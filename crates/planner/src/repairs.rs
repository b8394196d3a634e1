//! Prepares the next batch's delete repair while the last batch is committed and applied.

use hashbrown::HashMap;
use std::sync::Arc;
use std::time::Duration;
use vecgraft_graph::{Deadline, Graph, PreparedRepairs, RepairStep};
use vecgraft_model::TableId;
use vecgraft_state::table::Table;

/// Whatever the other tables take, a table's repair may take this many times as long as its inserts.
/// So under any rate of updates, dead slots remain a bounded share of it.
const INSERT_DURATION_FACTOR: u32 = 4;

pub(crate) struct TableStep {
    pub table: Arc<Table>,
    pub graph: Arc<Graph>,
    pub step: RepairStep,
    pub insert_duration: Duration,
}

/// The steps that follow a planned batch.
#[derive(Default)]
pub struct RepairSteps {
    pub(crate) steps: Vec<TableStep>,
    /// For all steps together.
    pub(crate) timeout: Option<Duration>,
}

/// Input of [`Planner::plan`](super::Planner::plan). Without it, a plan does this work itself.
#[derive(Default)]
pub struct TableRepairs(pub(crate) HashMap<TableId, PreparedRepairs>);

impl RepairSteps {
    pub fn is_empty(&self) -> bool {
        self.steps.is_empty()
    }

    /// Takes no lock. It must return before the next batch is planned.
    pub fn prepare_repairs(self) -> TableRepairs {
        let (shared_deadline, mut repairs) = (Deadline::from_timeout(self.timeout), HashMap::new());
        for entry in self.steps {
            let deadline =
                shared_deadline.extend_timeout(INSERT_DURATION_FACTOR * entry.insert_duration);
            if repairs.is_empty() || !deadline.is_expired() {
                let prepared = (entry.graph).prepare_repairs(entry.step, &*entry.table, deadline);
                repairs.insert(entry.table.id, prepared);
            }
        }
        TableRepairs(repairs)
    }
}
