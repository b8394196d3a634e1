//! Key expiry. Only the primary reads the clock, and all keys that are due vanish at one position.
//!
//! A few are deleted there. If they are more, the catalog's `expired_times` hides them, and later
//! batches delete them in small steps.

use crate::{BatchPlan, PlanError};
use std::ops::RangeInclusive;
use vecgraft_model::*;
use vecgraft_state::document::Document;
use vecgraft_state::expired_times::{KEY_GENERATIONS, LATER_GENERATION_TIMES, decode_expiry};
use vecgraft_state::store::State;

/// Deleting a graph node costs as much as deleting this many keys, because it advances the repair.
const NODE_COST: usize = 64;
/// A step is this many times shorter when clients wait for its batch.
const BUSY_STEP_DIVISOR: usize = 4;
/// A step is this many times longer at the memory limit, where writes need the space that it frees.
const URGENT_STEP_FACTOR: usize = 16;
/// Keys that a step deletes in addition for each `EXPIRE` or `WITHVERSION` of its batch, so that it
/// outpaces any load.
const KEYS_PER_EXPIRE_COMMAND: usize = 2;
/// Due keys are deleted before the batch's transactions only up to these sizes, and hidden otherwise.
const MAX_DUE_KEY_BYTES: usize = 256 << 10;
const MAX_DUE_DOCUMENT_BYTES: usize = 2 << 20;

pub fn has_expired_keys(state: &State, now_unix_ms: u64, cluster_unix_ms: u64) -> bool {
    state.catalog.has_expired_documents()
        || list_due_ranges(state, now_unix_ms, cluster_unix_ms)
            .any(|times| list_documents(state, times).next().is_some())
}

/// Lists the stored times that have passed but are not hidden, for each generation that has documents.
fn list_due_ranges(
    state: &State,
    now_unix_ms: u64,
    cluster_unix_ms: u64,
) -> impl Iterator<Item = RangeInclusive<u64>> + Clone {
    let expired_times = &state.catalog.expired_times;
    // In the order of their stored times, the later generations follow generation 0 from the last one on.
    let find_next_generation = move |&generation: &usize| {
        let end_time = *expired_times.get_due_range(generation, u64::MAX).end();
        let times = end_time
            .checked_add(1)?
            .max(*LATER_GENERATION_TIMES.start())..=u64::MAX;
        let first_entries = (state.keyspace.stripes.iter())
            .filter_map(|stripe| stripe.get_expiries().list_entries(times.clone()).next());
        Some(decode_expiry(first_entries.min()?.0).0)
    };
    std::iter::successors(Some(0), find_next_generation)
        .map(move |generation| get_due_range(state, generation, now_unix_ms, cluster_unix_ms))
}

fn get_due_range(
    state: &State,
    generation: usize,
    now_unix_ms: u64,
    cluster_unix_ms: u64,
) -> RangeInclusive<u64> {
    let unix_ms = match KEY_GENERATIONS.contains(&generation) {
        true => now_unix_ms,
        false => cluster_unix_ms,
    };
    (state.catalog.expired_times).get_due_range(generation, unix_ms)
}

/// Lists the stored documents that expire within `times`.
fn list_documents(state: &State, times: RangeInclusive<u64>) -> impl Iterator<Item = Document<'_>> {
    state.keyspace.stripes.iter().flat_map(move |stripe| {
        let entries = stripe.get_expiries().list_entries(times.clone());
        entries.filter_map(|(_, slot_index)| stripe.get_documents().get_document(slot_index))
    })
}

/// The deletes that one batch may still make.
#[derive(Clone, Copy)]
pub(crate) struct StepBudget {
    /// Keys of any cost.
    key_count: usize,
    /// A key costs 1, and `NODE_COST` for each of its vectors.
    cost: usize,
}

impl StepBudget {
    /// Returns false if the budget was used up before.
    fn charge_document(&mut self, document: Document) -> bool {
        if self.key_count > 0 {
            self.key_count -= 1;
            return true;
        }
        let has_budget = self.cost > 0;
        let cost = 1 + NODE_COST * document.get_vector_references().count();
        self.cost = self.cost.saturating_sub(cost);
        has_budget
    }
}

impl<'a> BatchPlan<'a> {
    /// Makes all keys that are due absent. Returns the budget for [`Self::delete_expired_keys`].
    pub(crate) fn expire_keys(
        &mut self,
        transactions: &[Transaction],
    ) -> Result<StepBudget, PlanError> {
        let (state, pending) = (self.overlay.state, self.overlay.pending);
        let is_due = |time| {
            get_due_range(
                state,
                decode_expiry(time).0,
                self.now_unix_ms,
                self.cluster_unix_ms,
            )
            .contains(&time)
        };
        // The expiry queues do not list the documents of pending records.
        if pending.list_first_expiries().any(is_due) {
            return Err(PlanError::PendingRecords);
        }
        let due_ranges = list_due_ranges(state, self.now_unix_ms, self.cluster_unix_ms);
        let list_due = || {
            (due_ranges.clone())
                .flat_map(|times| list_documents(state, times))
                .filter(|due| !pending.changes_key(due.get_key()))
        };
        let step_cost = match self.limits.expired_key_count {
            cost if self.memory.is_exhausted() => cost * URGENT_STEP_FACTOR,
            cost if transactions.is_empty() => cost,
            cost => cost.div_ceil(BUSY_STEP_DIVISOR),
        };
        let expire_commands = (transactions.iter().flatten()).filter(|command| {
            use WriteCommand::{Expire, Versioned};
            matches!(
                command,
                DataCommand::Write(Expire { .. } | Versioned { .. })
            )
        });
        let mut budget = StepBudget {
            key_count: KEYS_PER_EXPIRE_COMMAND * expire_commands.count(),
            cost: step_cost,
        };
        let (mut remaining_budget, mut key_bytes, mut document_bytes) = (budget, 0, 0);
        if list_due().all(|due| {
            key_bytes += due.get_key().len();
            document_bytes += due.get_bytes().len();
            remaining_budget.charge_document(due)
                && key_bytes <= MAX_DUE_KEY_BYTES
                && document_bytes <= MAX_DUE_DOCUMENT_BYTES
        }) {
            list_due().for_each(|due| self.remove_due_document(due));
            budget = remaining_budget;
            for (generation, times) in state.catalog.expired_times.list_ranges().enumerate() {
                if !times.is_empty() && list_documents(state, times).next().is_none() {
                    self.edit_catalog().expired_times.set_bound(generation, 0);
                }
            }
        } else {
            // The last expiry time, not the clock, so that a clock that ran ahead affects no later key.
            for times in due_ranges {
                let last_entries = (state.keyspace.stripes.iter()).filter_map(|stripe| {
                    stripe
                        .get_expiries()
                        .list_entries(times.clone())
                        .next_back()
                });
                if let Some((last_time, _)) = last_entries.max() {
                    let (generation, unix_ms) = decode_expiry(last_time);
                    self.edit_catalog()
                        .expired_times
                        .set_bound(generation, unix_ms);
                }
            }
        }
        self.take_position();
        Ok(budget)
    }

    /// Deletes keys that an earlier record has hidden, bounded in number and in bytes.
    pub(crate) fn delete_expired_keys(&mut self, mut budget: StepBudget, has_clients: bool) {
        let (state, step) = (self.overlay.state, self.begin_step(has_clients));
        let hidden_ranges = state.catalog.expired_times.list_ranges();
        let (pending, hidden_documents) = (
            self.overlay.pending,
            hidden_ranges.flat_map(|times| list_documents(state, times)),
        );
        for expired in hidden_documents.filter(|expired| !pending.changes_key(expired.get_key())) {
            if self.overlay.is_flushed
                || !self.has_step_bytes(&step)
                || !budget.charge_document(expired)
            {
                return;
            }
            self.remove_hidden_document(expired);
        }
    }

    pub(crate) fn set_expiry(
        &mut self,
        key: &'a [u8],
        time: ExpiryTime,
        conditions: ExpiryConditions,
    ) -> Result<Reply, CommandError> {
        let now_unix_ms = self.now_unix_ms as i64;
        let expiry_unix_ms = match time {
            ExpiryTime::UnixMs(unix_ms) => unix_ms,
            ExpiryTime::RelativeMs(delay_ms) => {
                (now_unix_ms.checked_add(delay_ms)).ok_or_else(|| {
                    CommandError::Invalid(format!("invalid expire time {delay_ms} ms"))
                })?
            }
        };
        let Some(old_expiry) = self.overlay.find_expiry(key) else {
            return Ok(Reply::Integer(0));
        };
        let old_expiry = old_expiry.map(|stored_time| decode_expiry(stored_time).1 as i64);
        let is_allowed = match old_expiry {
            None => !conditions.if_present && !conditions.if_greater,
            Some(old_unix_ms) => {
                !conditions.if_absent
                    && (!conditions.if_greater || expiry_unix_ms > old_unix_ms)
                    && (!conditions.if_less || expiry_unix_ms < old_unix_ms)
            }
        };
        if is_allowed && expiry_unix_ms <= now_unix_ms {
            self.delete_key(key);
        } else if is_allowed {
            let expired_times = &self.overlay.catalog.expired_times;
            let stored_time = expired_times.encode_deadline(KEY_GENERATIONS, expiry_unix_ms as u64);
            self.replace_expiry(key, Some(stored_time));
        }
        Ok(Reply::Integer(is_allowed.into()))
    }

    pub(crate) fn clear_expiry(&mut self, key: &'a [u8]) -> Reply {
        Reply::Integer(self.replace_expiry(key, None).into())
    }

    /// Returns whether the key exists and had another expiry.
    fn replace_expiry(&mut self, key: &'a [u8], expiry_unix_ms: Option<u64>) -> bool {
        let entry_index = self.overlay.load_entry(key);
        let document = self.overlay.entries[entry_index].current.as_mut();
        let Some(document) = document.filter(|document| document.expiry_unix_ms != expiry_unix_ms)
        else {
            return false;
        };
        document.expiry_unix_ms = expiry_unix_ms;
        self.mark_written(entry_index);
        true
    }

    /// A hash with a version leaves a tombstone, and a tombstone leaves nothing.
    fn remove_due_document(&mut self, due: Document<'a>) {
        let (entry_index, _) = self.overlay.clear_entry(due.get_key());
        if due.is_tombstone() {
            self.overlay.entries[entry_index].key_version = 0;
        }
        self.mark_written(entry_index);
    }
}
