//! Plans the replacement of the quantizer.
//!
//! One delta holds the outcome of a training. The following ones fill a second code table in bounded
//! steps and then switch to it, so no step takes time in the graph's size.

use super::batch::Batch;
use crate::TrainingOutcome;
use crate::delta::QuantizerChange;
use crate::header::Header;
use crate::training::OUTSIDE_INSERT_WEIGHT;
use vecgraft_distance::is_outside_basis;

/// Slots encoded per batch that has inserts or deletes, and per batch that has none. The delta
/// carries their codes, of up to 384 bytes each.
const BUSY_RECODE_SLOT_COUNT: u32 = 64;
const IDLE_RECODE_SLOT_COUNT: u32 = 1024;
/// Slots encoded in addition per insert.
const RECODE_SLOTS_PER_INSERT: u32 = 16;
/// Bounds the codes in one delta to 12 MiB: eight slots for each insert of the largest usual batch.
const MAX_RECODE_SLOT_COUNT: u32 = 8 * super::BUILD_BATCH_SIZE as u32;

/// What a plan does if training is due.
#[derive(Clone, Copy, Default)]
pub enum Training<'a> {
    /// Runs it, which delays the plan.
    #[default]
    Inline,
    /// Nothing: another thread runs it.
    Deferred,
    Finished(&'a TrainingOutcome),
}

/// Updates the training state of `header`, which describes the graph after `batch`.
pub fn plan_quantizer_change(
    batch: &Batch<'_>,
    training: Training<'_>,
    header: &mut Header,
) -> Option<QuantizerChange> {
    let (state, slot_count) = (&mut header.training, header.counts.slot_count);
    let insert_count = batch.inserts.len() as u32;
    let outside_weight = count_outside_inserts(batch).saturating_mul(OUTSIDE_INSERT_WEIGHT);
    let weight = insert_count.saturating_add(outside_weight);
    state.insert_countdown = state.insert_countdown.saturating_sub(weight);
    if batch.view.next_codes.is_some() {
        let step = match batch.is_idle() {
            true => IDLE_RECODE_SLOT_COUNT,
            false => insert_count
                .saturating_mul(RECODE_SLOTS_PER_INSERT)
                .saturating_add(BUSY_RECODE_SLOT_COUNT)
                .min(MAX_RECODE_SLOT_COUNT),
        };
        state.recode_cursor = state.recode_cursor.saturating_add(step).min(slot_count);
        return (state.recode_cursor == slot_count).then_some(QuantizerChange::Switch);
    }
    let outcome = match training {
        _ if !batch.graph.is_training_due() => return None,
        Training::Deferred => return None,
        Training::Inline => &batch.graph.run_training(batch.vectors),
        Training::Finished(outcome) => outcome,
    };
    *state = outcome.state;
    outcome.change.clone()
}

/// Counts the inserts that the basis of the current quantizer misses.
fn count_outside_inserts(batch: &Batch<'_>) -> u32 {
    let Some(codes) = &batch.view.codes else {
        return 0;
    };
    let inserts = (0..batch.inserts.len() as u32).map(|index| batch.get_insert(index));
    (inserts.filter(|&insert| is_outside_basis(batch.get_code(codes, insert)))).count() as u32
}
