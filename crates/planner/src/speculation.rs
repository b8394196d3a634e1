//! Plans a batch while earlier records are being committed and applied.
//!
//! The overlay shows the pending records only to lookups by key. Everything else waits until they
//! are applied: commands on the catalog or on all keys, maintenance, and the refusal of a write.

use crate::record_size::MAX_BATCH_BYTES;
use crate::{PlanError, PlannedBatch, Planner};
use vecgraft_model::{Cursor, DataCommand, ReadCommand, Transaction};
use vecgraft_state::Store;
use vecgraft_state::store::State;

/// No batch is planned ahead while the pending records are charged this much.
const MAX_PENDING_BYTES: usize = 2 * MAX_BATCH_BYTES;

impl Planner {
    /// Like [`Self::plan`], on the state after all records that this planner has returned since then.
    /// They may be applied concurrently. Returns `None` if one of them must be applied first.
    pub fn plan_ahead(
        &mut self,
        store: &Store,
        transactions: &[Transaction],
        now_unix_ms: u64,
    ) -> Option<PlannedBatch> {
        let _gate = store.leadership_gate.try_lock()?;
        let mut end = (transactions.iter())
            .take_while(|transaction| transaction.iter().all(names_its_keys))
            .count();
        while end > 0 {
            match self.try_plan(store, &transactions[..end], None, now_unix_ms) {
                Ok(planned) => return Some(self.finish_plan(planned, transactions)),
                Err(PlanError::Limit { fitting_count, .. }) => end = fitting_count,
                Err(PlanError::PendingRecords) => break,
                Err(PlanError::Internal(reason)) => {
                    debug_assert!(store.get_damage().is_some(), "{reason}");
                    tracing::warn!(reason, "a batch cannot be planned ahead");
                    break;
                }
            }
        }
        None
    }

    /// Forgets the oldest `record_count` pending records.
    pub(crate) fn pop_records(&mut self, record_count: usize) {
        for _ in 0..record_count {
            self.pending.pop_record();
            self.memory.pop_record();
        }
    }

    /// Returns false if another record has replaced the pending ones.
    pub(crate) fn pop_applied_records(&mut self, cursor: &Cursor) -> bool {
        let applied_count = self.pending.count_applied_records(cursor);
        self.pop_records(applied_count.unwrap_or(0));
        applied_count.is_some()
    }

    /// Forgets the records that `state` has, and fails unless a batch may follow the others.
    pub(crate) fn check_pending_records(
        &mut self,
        store: &Store,
        state: &State,
    ) -> Result<(), PlanError> {
        // A successor's records can have passed the positions of all pending ones.
        let continues_history = self.pop_applied_records(&state.cursor)
            && self.get_planned_cursor(state).record_hash == self.sweeps[1].0;
        let memory = self.memory.estimate_memory(store, state);
        let must_wait = !continues_history
            || self.pending.has_barrier()
            || !state.holds_shared_graph()
            || self.memory.sum_pending_charges(state).record_bytes >= MAX_PENDING_BYTES
            || memory.is_at_any_limit()
            || self.clearer.has_pending_work(state)
            || (self.find_sweep(state).unwrap_or(&Default::default()))
                .needs_applied_state(state, || memory);
        match must_wait {
            true => Err(PlanError::PendingRecords),
            false => Ok(()),
        }
    }
}

fn names_its_keys(command: &DataCommand) -> bool {
    use ReadCommand::*;
    use vecgraft_model::WriteCommand::{CheckUnchanged, LimitReplies};
    match command {
        DataCommand::Write(CheckUnchanged(_) | LimitReplies { .. }) => true,
        DataCommand::Write(write) => !write.list_keys().is_empty(),
        DataCommand::Read(read) => matches!(
            read,
            HashGet { .. }
                | HashGetMany { .. }
                | HashGetAll { .. }
                | HashKeys { .. }
                | HashValues { .. }
                | HashLength { .. }
                | HashExists { .. }
                | HashValueLength { .. }
                | Exists { .. }
                | Type { .. }
                | TimeToLive { .. }
                | ExpiryTime { .. }
        ),
    }
}
