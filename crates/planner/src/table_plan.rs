//! Plans the graph of each vector table for the slots that a batch takes and releases. It needs no lock.

use crate::graph_jobs::JobPool;
use crate::record_size::MAX_BATCH_BYTES;
use crate::training::Trainer;
use crate::{NeighborHints, PlanError};
use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use vecgraft_graph::{Deadline, DeltaEffects, Graph, GraphError, PlanRequest, Training};
use vecgraft_model::{SlotIndex, TableId};
use vecgraft_state::pending::{PendingRecords, PendingVectors};
use vecgraft_state::record::TableChange;
use vecgraft_state::table::Table;
use vecgraft_threads::BusyCore;

/// The results of the work that runs beside the plans.
pub(crate) struct GraphInputs<'a> {
    pub hints: &'a NeighborHints,
    pub trainer: &'a Trainer,
    /// Runs the background jobs. Without it, each plan runs its own.
    pub job_pool: Option<&'a JobPool>,
    /// Receives those of the planned deltas.
    pub effects: Vec<(TableId, DeltaEffects)>,
    /// The table whose graph's background work comes first.
    pub next_table_index: &'a mut usize,
}

/// The changes of one table.
pub(crate) struct TablePlan<'t> {
    pub table: Arc<Table>,
    /// `None` if the table has no graph after this record.
    graph: Option<Arc<Graph>>,
    pending: &'t PendingRecords,
    pub inserts: Vec<(SlotIndex, Cow<'t, [u8]>)>,
    pub releases: Vec<SlotIndex>,
    pub cleared_slots: Vec<Range<u32>>,
    graph_delta: Vec<u8>,
}

/// Returns the link digest after the planned deltas.
///
/// The background work of all graphs shares `timeout` and the space of one record, and the graphs
/// without writes take turns at it. So thousands of graphs neither delay nor overfill a record.
pub(crate) fn plan_graphs(
    plans: &mut [TablePlan],
    inputs: &mut GraphInputs<'_>,
    timeout: Option<Duration>,
) -> Result<u64, PlanError> {
    let mut table_indexes = Vec::from_iter(0..plans.len());
    table_indexes.rotate_left((*inputs.next_table_index).min(plans.len()));
    // Inserts come last, where their time does not count against other graphs.
    table_indexes.sort_by_key(|&index| plans[index].has_writes());
    let deadline = Deadline::from_timeout(timeout);
    let (mut digest, mut delta_bytes, mut first_skipped_index) = (0u64, 0, None);
    for (turn, table_index) in table_indexes.into_iter().enumerate() {
        let plan = &mut plans[table_index];
        let has_space = delta_bytes < MAX_BATCH_BYTES;
        let has_time = turn == 0 || !deadline.is_expired();
        let link_digest = if plan.has_writes() || has_space && has_time {
            plan.plan_graph(inputs, has_space, deadline)
                .map_err(|error| PlanError::Internal(error.to_string()))?
        } else {
            first_skipped_index.get_or_insert(table_index);
            plan.get_link_digest()
        };
        digest = digest.wrapping_add(link_digest);
        delta_bytes += plan.graph_delta.len();
    }
    *inputs.next_table_index = first_skipped_index.unwrap_or(*inputs.next_table_index);
    Ok(digest)
}

impl<'t> TablePlan<'t> {
    pub fn new(table: Arc<Table>, is_indexed: bool, pending: &'t PendingRecords) -> Self {
        Self {
            graph: table.graph.load_full().filter(|_| is_indexed),
            table,
            pending,
            inserts: Vec::new(),
            releases: Vec::new(),
            cleared_slots: Vec::new(),
            graph_delta: Vec::new(),
        }
    }

    pub fn list_free_slots(&self) -> Box<dyn Iterator<Item = SlotIndex> + '_> {
        match &self.graph {
            Some(graph) => Box::new(
                graph
                    .after(self.pending.get_graph_deltas(self.table.id))
                    .list_free_slots(),
            ),
            None => Box::new((self.pending.get_slot_count(&self.table)..u32::MAX).map(SlotIndex)),
        }
    }

    pub fn list_inserts(&self) -> Vec<(SlotIndex, &[u8])> {
        (self
            .inserts
            .iter()
            .map(|(node_slot, vector)| (*node_slot, &vector[..])))
        .collect()
    }

    pub fn compute_vector_digest(&self) -> u64 {
        (self.pending).compute_vector_digest(&self.table, &self.list_inserts(), &self.cleared_slots)
    }

    fn has_writes(&self) -> bool {
        !self.inserts.is_empty() || !self.releases.is_empty()
    }

    /// Returns the digest before this record.
    fn get_link_digest(&self) -> u64 {
        let deltas = self.pending.get_graph_deltas(self.table.id);
        (self.graph.as_ref()).map_or(0, |graph| graph.after(deltas).get_digest())
    }

    /// Returns the link digest after the planned delta. Without `has_space`, a new quantizer waits
    /// for a later record.
    fn plan_graph(
        &mut self,
        inputs: &mut GraphInputs<'_>,
        has_space: bool,
        deadline: Deadline,
    ) -> Result<u64, GraphError> {
        let Some(graph) = &self.graph else {
            return Ok(0);
        };
        let inserts = self.list_inserts();
        let hints = inputs.hints.find_hints(self.table.id, &inserts);
        let request = PlanRequest {
            inserts: &inserts,
            hints: &hints,
            training: match has_space {
                true => inputs.trainer.get_training(self.table.id),
                false => Training::Deferred,
            },
            pending: Some(self.pending.get_graph_deltas(self.table.id)),
            defers_jobs: inputs.job_pool.is_some(),
            lacks_cores: inputs.job_pool.is_some() && BusyCore::do_writes_lack_cores(),
            deletes: &self.releases,
            deadline,
        };
        let vectors = PendingVectors {
            table: &self.table,
            records: self.pending,
        };
        let delta = graph.plan(request, &vectors)?;
        if let Some(pool) = inputs.job_pool {
            pool.spawn_jobs(&self.table, graph);
        }
        let Some(delta) = delta else {
            return Ok(self.get_link_digest());
        };
        inputs.effects.push((self.table.id, delta.effects));
        self.graph_delta = delta.bytes;
        Ok(delta.digest)
    }

    pub fn get_change(&self) -> Option<TableChange<'_>> {
        let slot_ends = self.inserts.iter().map(|(node_slot, _)| node_slot.0 + 1);
        (self.has_writes() || !self.graph_delta.is_empty() || !self.cleared_slots.is_empty()).then(
            || TableChange {
                table_id: self.table.id,
                slot_count: slot_ends.fold(self.pending.get_slot_count(&self.table), u32::max),
                inserts: self.list_inserts(),
                releases: self.releases.clone(),
                graph_delta: &self.graph_delta,
                cleared_slots: self.cleared_slots.clone(),
            },
        )
    }
}
