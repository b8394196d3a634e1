//! Chooses the graphs that take a long step of background work, about 1 ms each, in one batch.
//!
//! The graphs take turns, so a write waits for at most one step however many indexes there are.

use crate::training::Trainer;
use vecgraft_model::TableId;
use vecgraft_state::store::State;

/// Steps in a batch without writes. A write that arrives meanwhile waits for them.
const IDLE_STEP_COUNT: usize = 4;
/// One in this many batches with writes has a step.
const BUSY_BATCHES_PER_STEP: u32 = 8;

#[derive(Default)]
pub(crate) struct BackgroundTurns {
    last_table_id: Option<TableId>,
    busy_batch_count: u32,
}

impl BackgroundTurns {
    pub fn choose_tables(
        &mut self,
        state: &State,
        trainer: &Trainer,
        has_clients: bool,
    ) -> Vec<TableId> {
        self.busy_batch_count = (self.busy_batch_count + 1) % BUSY_BATCHES_PER_STEP;
        let step_count = match has_clients {
            true => usize::from(self.busy_batch_count == 0),
            false => IDLE_STEP_COUNT,
        };
        let start = (state.tables).partition_point(|table| Some(table.id) <= self.last_table_id);
        let (earlier_tables, later_tables) = state.tables.split_at(start);
        let tables = later_tables.iter().chain(earlier_tables);
        let tables = tables.filter(|table| trainer.has_graph_work(table));
        let table_ids = Vec::from_iter(tables.take(step_count).map(|table| table.id));
        self.last_table_id = table_ids.last().copied().or(self.last_table_id);
        table_ids
    }
}
