//! The thread that answers the writes of planned batches, in the order of their plans.
//!
//! Invariant (P1): a result, nil and errors included, is sent only after the batch's record and every
//! record that its plan saw are committed and have taken effect here.

use super::backlog::Batch;
use super::backlog::BatchCharge;
use crate::context::Context;
use futures_util::StreamExt;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesOrdered;
use std::sync::mpsc::Sender;
use std::time::{Duration, Instant};
use tokio::sync::OwnedRwLockReadGuard;
use tokio::sync::mpsc::UnboundedReceiver;
use vecgraft_model::{CommandError, TransactionResult};
use vecgraft_store::MemoryReservation;

/// A batch that takes longer is logged, with the time of each stage.
const SLOW_BATCH_THRESHOLD: Duration = Duration::from_millis(250);

/// Resolves once a batch has taken effect here, or has failed.
pub(super) type Commit = BoxFuture<'static, Result<(), CommandError>>;

/// A batch between its plan and its replies.
pub(crate) struct ProposedBatch {
    pub(super) batch: Batch,
    pub(super) results: Vec<TransactionResult>,
    pub(super) reply_charge: BatchCharge,
    pub(super) peak_reservation: MemoryReservation,
    /// Whether its plan saw the preceding batch.
    pub(super) is_planned_ahead: bool,
    pub(super) plan_duration: Duration,
    pub(super) proposal_time: Instant,
    /// Receives the time from the proposal until it took effect, or `None` if it failed.
    pub(super) completions: Sender<Option<Duration>>,
    pub(super) _batch_guard: OwnedRwLockReadGuard<()>,
}

/// The pipeline bounds the number of batches in `proposals`. Returns once it has ended.
pub(crate) fn run_replier(
    context: &Context,
    mut proposals: UnboundedReceiver<(Commit, ProposedBatch)>,
) {
    let (mut commits, mut last_error) = (FuturesOrdered::new(), None);
    context.runtime.block_on(async {
        loop {
            tokio::select! {
                Some((commit, proposed)) = proposals.recv() => {
                    commits.push_back(async move { (commit.await, proposed) });
                }
                Some((outcome, proposed)) = commits.next() => {
                    last_error = proposed.send_replies(outcome, last_error.take());
                }
                else => return,
            }
        }
    });
}

impl ProposedBatch {
    /// Returns the error that the writes got, if any. A batch is planned ahead only of records, and takes
    /// effect only after them, so `preceding_error` is true of these writes too.
    fn send_replies(
        self,
        outcome: Result<(), CommandError>,
        preceding_error: Option<CommandError>,
    ) -> Option<CommandError> {
        let error = (outcome.err()).or(preceding_error.filter(|_| self.is_planned_ahead));
        drop(self.peak_reservation);
        let commit_duration = self.proposal_time.elapsed();
        (self
            .completions
            .send(error.is_none().then_some(commit_duration)))
        .expect("the pipeline waits for each of its batches");
        if self.plan_duration + commit_duration > SLOW_BATCH_THRESHOLD {
            tracing::warn!(
                write_count = self.results.len(),
                plan_ms = self.plan_duration.as_millis(),
                commit_and_apply_ms = commit_duration.as_millis(),
                "a batch was slow"
            );
        }
        match &error {
            Some(error) => self.batch.fail_writes(error.clone()),
            None => {
                for (sender, result) in self.batch.reply_senders.into_iter().zip(self.results) {
                    // The client may have disconnected.
                    let _ = sender.send((Ok(result), self.reply_charge.clone()));
                }
            }
        }
        error
    }
}
