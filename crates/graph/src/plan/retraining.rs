//! Plans the replacement of the quantizer.
//!
//! One delta holds the outcome of a training. The following ones fill a second code table in bounded
//! steps and then switch to it, so no step takes time in the graph's size.

use super::batch::GraphBatch;
use super::recoding::Recoding;
use crate::TrainingOutcome;
use crate::delta::QuantizerChange;
use crate::header::Header;
use crate::training::OUTSIDE_INSERT_WEIGHT;
use vecgraft_distance::is_outside_basis;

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

#[derive(Default)]
pub struct TrainingStep {
    pub quantizer_change: Option<QuantizerChange>,
    /// The replacement codes of the slots that the recode cursor passes.
    pub recoded_bytes: Vec<u8>,
    pub has_outcome: bool,
}

/// Updates the training state of `header`, which describes the graph after `batch`.
pub fn plan_training_step(
    batch: &GraphBatch<'_>,
    training: Training<'_>,
    released_nodes: &[u32],
    recoding: &mut Recoding,
    header: &mut Header,
) -> TrainingStep {
    let (state, slot_count) = (&mut header.training, header.counts.slot_count);
    let insert_count = batch.inserts.len() as u32;
    let outside_weight = count_outside_inserts(batch).saturating_mul(OUTSIDE_INSERT_WEIGHT);
    let weight = insert_count.saturating_add(outside_weight);
    state.insert_countdown = state.insert_countdown.saturating_sub(weight);
    let mut step = TrainingStep::default();
    if let Some(codes) = &batch.view.next_codes {
        step.recoded_bytes = recoding.recode_slots(
            batch,
            codes,
            state.recode_cursor..slot_count,
            released_nodes,
        );
        state.recode_cursor += (step.recoded_bytes.len() / codes.get_slot_bytes()) as u32;
        step.quantizer_change =
            (state.recode_cursor == slot_count).then_some(QuantizerChange::Switch);
        return step;
    }
    *recoding = Recoding::default();
    let outcome = match training {
        _ if !batch.graph.is_training_due() => return step,
        Training::Deferred => return step,
        Training::Inline => &batch.graph.run_training(batch.vectors),
        Training::Finished(outcome) => outcome,
    };
    *state = outcome.state;
    (step.quantizer_change, step.has_outcome) = (outcome.change.clone(), true);
    step
}

/// Counts the inserts that the basis of the current quantizer misses.
fn count_outside_inserts(batch: &GraphBatch<'_>) -> u32 {
    let Some(codes) = &batch.view.codes else {
        return 0;
    };
    let inserts = (0..batch.inserts.len() as u32).map(|index| batch.get_insert(index));
    (inserts.filter(|&insert| is_outside_basis(batch.get_code(codes, insert)))).count() as u32
}
