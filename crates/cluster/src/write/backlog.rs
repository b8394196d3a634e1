//! The queued writes, how far their neighbor search has come, and which of them form the next batch.
//!
//! Invariant: writes leave in the order of their submission. Only those of the next full batch are
//! searched, because a plan must compare each hint with all inserts since its search.
//!
//! A thread that loses its core during a search would delay all later writes. So once enough later
//! searches have overtaken the oldest, another thread repeats it, and the first result counts.

use std::collections::VecDeque;
use std::mem::take;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::oneshot;
use vecgraft_model::{CommandError, DataCommand, Transaction, TransactionResult, WriteCommand};
use vecgraft_store::{Maintenance, NeighborHints, ReplyCharge};

pub(super) const MAX_BATCH_TRANSACTION_COUNT: usize = 1024;
const MAX_BATCH_BYTES: usize = 4 << 20;
/// The backlog holds this many full batches, so the planner never waits for clients.
pub(super) const QUEUED_BATCH_COUNT: usize = 4;
/// The oldest search is repeated once this many later ones have finished for each that is running.
const OVERTAKING_SEARCH_COUNT: usize = 4;

pub(super) type WriteResult = Result<TransactionResult, CommandError>;
/// The charge of a batch's replies, which ends when all of its `PendingWrite`s are dropped.
pub(super) type BatchCharge = Option<Arc<ReplyCharge>>;
pub(super) type ReplySender = oneshot::Sender<(WriteResult, BatchCharge)>;

#[derive(Default)]
pub(super) struct Batch {
    pub transactions: Vec<Transaction>,
    /// One for each transaction.
    pub reply_senders: Vec<ReplySender>,
    pub maintenance: Vec<Maintenance>,
    pub hints: NeighborHints,
}

impl Batch {
    pub fn fail_writes(self, error: CommandError) {
        for sender in self.reply_senders {
            // The client may have disconnected.
            let _ = sender.send((Err(error.clone()), None));
        }
    }

    /// Removes and returns the transactions from `index` on.
    pub fn split_off(&mut self, index: usize) -> Self {
        Self {
            transactions: self.transactions.split_off(index),
            reply_senders: self.reply_senders.split_off(index),
            ..Self::default()
        }
    }

    /// Keeps only the transactions that can help to free disk space.
    pub fn fail_writes_that_add_data(&mut self, error: CommandError) {
        self.fail_writes_with(DataCommand::can_add_data, error);
    }

    /// Keeps only the transactions that leave nothing for background work to write.
    pub fn fail_writes_except_flushes(&mut self, error: CommandError) {
        let is_other = |own: &_| !matches!(own, DataCommand::Write(WriteCommand::FlushAll));
        self.fail_writes_with(is_other, error);
    }

    fn fail_writes_with(&mut self, is_refused: fn(&DataCommand) -> bool, error: CommandError) {
        let mut refused = Self::default();
        let transactions = take(&mut self.transactions).into_iter();
        for (transaction, sender) in transactions.zip(take(&mut self.reply_senders)) {
            let batch = match transaction.iter().any(is_refused) {
                true => &mut refused,
                false => &mut *self,
            };
            batch.transactions.push(transaction);
            batch.reply_senders.push(sender);
        }
        refused.fail_writes(error);
    }
}

struct QueuedWrite {
    /// Shared with the threads that search it.
    transaction: Arc<Transaction>,
    reply_sender: ReplySender,
    submission_time: Instant,
    /// Approximate.
    byte_count: usize,
    /// `None` while it needs a search.
    hints: Option<NeighborHints>,
    /// The value of `Backlog::finished_search_count` when its search began, unless that is repeated.
    search_start_count: Option<usize>,
}

/// The size of some consecutive writes.
#[derive(Clone, Copy, Default)]
struct Size {
    write_count: usize,
    byte_count: usize,
}

impl Size {
    fn fills_batches(self, batch_count: usize) -> bool {
        self.write_count >= batch_count * MAX_BATCH_TRANSACTION_COUNT
            || self.byte_count >= batch_count * MAX_BATCH_BYTES
    }

    fn add_write(&mut self, write: &QueuedWrite) {
        self.write_count += 1;
        self.byte_count += write.byte_count;
    }
}

#[derive(Default)]
pub(super) struct Backlog {
    pub maintenance: Vec<Maintenance>,
    writes: VecDeque<QueuedWrite>,
    byte_count: usize,
    /// The number of writes that have left, which is the sequence number of the oldest.
    first_sequence: u64,
    /// The sequence numbers of the writes whose search has not started.
    unstarted_sequences: VecDeque<u64>,
    /// The writes whose search has started and has no result.
    running_search_count: usize,
    finished_search_count: usize,
    /// The number of oldest writes that need no search.
    ready_count: usize,
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.writes.is_empty() && self.maintenance.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.fills_batches(QUEUED_BATCH_COUNT)
    }

    /// Returns whether a whole batch waits, or a write has waited for over `max_wait`.
    pub fn is_delayed(&self, max_wait: Duration, now: Instant) -> bool {
        let is_late = |write: &QueuedWrite| now - write.submission_time > max_wait;
        self.fills_batches(1) || self.writes.front().is_some_and(is_late)
    }

    fn fills_batches(&self, batch_count: usize) -> bool {
        let size = Size {
            write_count: self.writes.len(),
            byte_count: self.byte_count,
        };
        size.fills_batches(batch_count)
    }

    pub fn push_write(
        &mut self,
        transaction: Transaction,
        byte_count: usize,
        reply_sender: ReplySender,
        needs_search: bool,
    ) {
        let sequence = self.first_sequence + self.writes.len() as u64;
        self.unstarted_sequences
            .extend(needs_search.then_some(sequence));
        self.byte_count += byte_count;
        self.writes.push_back(QueuedWrite {
            transaction: Arc::new(transaction),
            reply_sender,
            submission_time: Instant::now(),
            byte_count,
            search_start_count: None,
            hints: (!needs_search).then(NeighborHints::default),
        });
        self.count_ready_writes();
    }

    fn count_ready_writes(&mut self) {
        while (self.writes.get(self.ready_count)).is_some_and(|write| write.hints.is_some()) {
            self.ready_count += 1;
        }
    }

    pub fn count_unfinished_searches(&self) -> usize {
        self.unstarted_sequences.len() + self.running_search_count
    }

    /// Returns the number of searches that may start now.
    pub fn count_searchable_writes(&self) -> usize {
        let end_sequence = self.first_sequence + MAX_BATCH_TRANSACTION_COUNT as u64;
        (self.unstarted_sequences).partition_point(|&sequence| sequence < end_sequence)
            + usize::from(self.is_oldest_search_overtaken())
    }

    fn is_oldest_search_overtaken(&self) -> bool {
        let start_count =
            (self.writes.get(self.ready_count)).and_then(|own| own.search_start_count);
        start_count.is_some_and(|start_count| {
            self.finished_search_count - start_count
                >= OVERTAKING_SEARCH_COUNT * (self.running_search_count + 1)
        })
    }

    /// Returns the sequence number and the transaction of the next write to search. Pass the former to
    /// `finish_search`.
    pub fn start_search(&mut self) -> Option<(u64, Arc<Transaction>)> {
        let (index, search_start_count) = if self.is_oldest_search_overtaken() {
            (self.ready_count, None)
        } else {
            let index = self.unstarted_sequences.pop_front()? - self.first_sequence;
            self.running_search_count += 1;
            (index as usize, Some(self.finished_search_count))
        };
        let write = &mut self.writes[index];
        write.search_start_count = search_start_count;
        Some((
            self.first_sequence + index as u64,
            write.transaction.clone(),
        ))
    }

    /// Ignores the second result of a repeated search, whose write may have left.
    pub fn finish_search(&mut self, sequence: u64, hints: NeighborHints) {
        if let Some(index) = sequence.checked_sub(self.first_sequence)
            && let write @ QueuedWrite { hints: None, .. } = &mut self.writes[index as usize]
        {
            write.hints = Some(hints);
            self.running_search_count -= 1;
            self.finished_search_count += 1;
            self.count_ready_writes();
        }
    }

    /// Returns the number of oldest writes that may leave, if the plan may search `max_search_count`
    /// of them itself.
    fn count_available_writes(&self, max_search_count: usize) -> usize {
        match self.running_search_count == 0 && self.unstarted_sequences.len() <= max_search_count {
            true => self.writes.len(),
            false => self.ready_count,
        }
    }

    /// Returns false while the next batch must wait for a search.
    pub fn is_batch_ready(&self, max_search_count: usize) -> bool {
        self.writes.is_empty() || self.count_available_writes(max_search_count) > 0
    }

    pub fn take_batch(&mut self, max_search_count: usize) -> Batch {
        let max_count =
            (self.count_available_writes(max_search_count)).min(MAX_BATCH_TRANSACTION_COUNT);
        let mut batch = Batch {
            transactions: Vec::with_capacity(max_count),
            reply_senders: Vec::with_capacity(max_count),
            maintenance: take(&mut self.maintenance),
            hints: NeighborHints::default(),
        };
        let mut size = Size::default();
        while !size.fills_batches(1)
            && size.write_count < max_count
            && let Some(write) = self.writes.pop_front()
        {
            size.add_write(&write);
            (batch.transactions).push(Arc::unwrap_or_clone(write.transaction));
            batch.reply_senders.push(write.reply_sender);
            match write.hints {
                Some(hints) => batch.hints.append_hints(hints),
                None => _ = self.unstarted_sequences.pop_front(),
            }
        }
        self.byte_count -= size.byte_count;
        self.first_sequence += size.write_count as u64;
        self.ready_count = self.ready_count.saturating_sub(size.write_count);
        self.count_ready_writes();
        batch
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;
    use vecgraft_model::WriteCommand;

    pub fn create_delete(index: usize) -> Transaction {
        let keys = vec![index.to_string().into()];
        vec![DataCommand::Write(WriteCommand::Delete { keys })]
    }

    #[test]
    fn limit_the_backlog_and_a_batch_by_bytes() {
        let mut backlog = Backlog::default();
        for index in 0..2 * QUEUED_BATCH_COUNT {
            assert!(!backlog.is_full());
            let reply_sender = tokio::sync::oneshot::channel().0;
            backlog.push_write(
                create_delete(index),
                MAX_BATCH_BYTES / 2,
                reply_sender,
                false,
            );
        }
        assert!(backlog.is_full());
        assert_eq!(backlog.take_batch(0).transactions.len(), 2);
    }

    #[test]
    fn report_a_delay_for_one_late_write_or_a_whole_batch() {
        let (mut backlog, start_time) = (Backlog::default(), Instant::now());
        let push_deletes = |backlog: &mut Backlog, count| {
            (0..count)
                .for_each(|n| backlog.push_write(create_delete(n), 1, oneshot::channel().0, false));
        };
        push_deletes(&mut backlog, 1);
        let max_wait = Duration::from_millis(20);
        let late_time = Instant::now() + 2 * max_wait;
        assert!(!backlog.is_delayed(max_wait, start_time + max_wait));
        assert!(backlog.is_delayed(max_wait, late_time));
        backlog.take_batch(0);
        assert!(!backlog.is_delayed(max_wait, late_time));
        push_deletes(&mut backlog, MAX_BATCH_TRANSACTION_COUNT);
        assert!(backlog.is_delayed(Duration::MAX, start_time));
    }

    #[test]
    fn take_writes_in_order_once_their_searches_have_finished() {
        let mut backlog = Backlog::default();
        let writes = Vec::from_iter((0..MAX_BATCH_TRANSACTION_COUNT + 40).map(create_delete));
        for (index, transaction) in writes.iter().enumerate() {
            backlog.push_write(
                transaction.clone(),
                1,
                tokio::sync::oneshot::channel().0,
                index % 2 == 0,
            );
        }
        assert_eq!(
            backlog.count_searchable_writes(),
            MAX_BATCH_TRANSACTION_COUNT / 2
        );
        for sequence in [0, 2, 4] {
            let expected = (sequence, Arc::new(writes[sequence as usize].clone()));
            assert_eq!(backlog.start_search(), Some(expected));
        }
        for (sequence, expected_indexes) in [(2, 0..0), (0, 0..4), (4, 4..6)] {
            assert!(!backlog.is_batch_ready(usize::MAX));
            backlog.finish_search(sequence, NeighborHints::default());
            assert_eq!(backlog.take_batch(1).transactions, writes[expected_indexes]);
        }
        assert!(!backlog.is_batch_ready(1));
        for expected in writes[6..].chunks(MAX_BATCH_TRANSACTION_COUNT) {
            assert_eq!(backlog.take_batch(usize::MAX).transactions, expected);
        }
        assert_eq!(backlog.count_unfinished_searches(), 0);
    }

    #[test]
    fn repeat_a_stalled_search_once_and_ignore_its_late_result() {
        let mut backlog = Backlog::default();
        let writes = Vec::from_iter((0..100).map(create_delete));
        for transaction in writes.clone() {
            backlog.push_write(transaction, 1, tokio::sync::oneshot::channel().0, true);
        }
        let (stalled_sequence, _shared_transaction) = backlog.start_search().unwrap();
        let mut repetition_count = 0;
        while let Some((sequence, _)) = backlog.start_search() {
            match sequence == stalled_sequence {
                true => repetition_count += 1,
                false => backlog.finish_search(sequence, NeighborHints::default()),
            }
        }
        assert_eq!(repetition_count, 1);
        assert!(!backlog.is_batch_ready(0));
        backlog.finish_search(stalled_sequence, NeighborHints::default());
        assert_eq!(backlog.take_batch(0).transactions, writes);
        backlog.finish_search(stalled_sequence, NeighborHints::default());
        assert_eq!(backlog.count_unfinished_searches(), 0);
    }
}
