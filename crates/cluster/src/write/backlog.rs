//! The queued writes, how far their neighbor search has come, and which of them form the next batch.
//!
//! Invariant: a write whose search has started is in the next batch or in the one after it, so its
//! hints miss the inserts of at most two batches. A batch becomes several records if the planner
//! defers a part of it.

use super::queue::ReplySender;
use std::collections::VecDeque;
use std::mem::take;
use vecgraft_model::{CommandError, DataCommand, Transaction};
use vecgraft_store::{Maintenance, NeighborHints};

pub(super) const MAX_BATCH_TRANSACTION_COUNT: usize = 4096;
const MAX_BATCH_BYTES: usize = 8 << 20;
/// The backlog holds this many full batches, so the planner never waits for clients.
pub(super) const QUEUED_BATCH_COUNT: usize = 2;

#[derive(Default)]
pub(super) struct Batch {
    pub transactions: Vec<Transaction>,
    /// One for each transaction.
    pub reply_senders: Vec<ReplySender>,
    pub maintenance: Vec<Maintenance>,
    pub hints: NeighborHints,
    pub is_full: bool,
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
            is_full: self.is_full,
            ..Self::default()
        }
    }

    /// Keeps only the transactions that can help to free disk space.
    pub fn fail_writes_that_add_data(&mut self, error: CommandError) {
        let mut refused = Self::default();
        let transactions = take(&mut self.transactions).into_iter();
        for (transaction, sender) in transactions.zip(take(&mut self.reply_senders)) {
            let batch = match transaction.iter().any(DataCommand::can_add_data) {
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
    transaction: Transaction,
    reply_sender: ReplySender,
    /// Approximate.
    byte_count: usize,
    /// Set when its search has finished.
    hints: Option<NeighborHints>,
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
    /// The oldest writes whose search has started, and the number of oldest whose search has finished.
    started_size: Size,
    searched_count: usize,
    /// The number of oldest writes whose search had started when the last batch was taken.
    overdue_count: usize,
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.writes.is_empty() && self.maintenance.is_empty()
    }

    pub fn count_writes(&self) -> usize {
        self.writes.len()
    }

    pub fn is_full(&self) -> bool {
        let size = Size {
            write_count: self.writes.len(),
            byte_count: self.byte_count,
        };
        size.fills_batches(QUEUED_BATCH_COUNT)
    }

    pub fn push_write(
        &mut self,
        transaction: Transaction,
        byte_count: usize,
        reply_sender: ReplySender,
    ) {
        self.byte_count += byte_count;
        self.writes.push_back(QueuedWrite {
            transaction,
            reply_sender,
            byte_count,
            hints: None,
        });
    }

    /// Returns an upper bound of the number of writes whose search may start now.
    pub fn count_searchable_writes(&self) -> usize {
        match self.started_size.fills_batches(1) {
            true => 0,
            false => self.writes.len() - self.started_size.write_count,
        }
    }

    pub fn has_started_search(&self) -> bool {
        self.started_size.write_count > 0
    }

    /// Returns the sequence number and the transaction of the next write to search.
    pub fn start_search(&mut self) -> Option<(u64, Transaction)> {
        let index = self.started_size.write_count;
        let write = (self.writes.get(index)).filter(|_| self.count_searchable_writes() > 0)?;
        self.started_size.add_write(write);
        Some((
            self.first_sequence + index as u64,
            write.transaction.clone(),
        ))
    }

    pub fn finish_search(&mut self, sequence: u64, hints: NeighborHints) {
        self.writes[(sequence - self.first_sequence) as usize].hints = Some(hints);
        while (self.writes.get(self.searched_count)).is_some_and(|write| write.hints.is_some()) {
            self.searched_count += 1;
        }
    }

    /// Returns false while the next batch must wait for a search.
    pub fn is_batch_ready(&self) -> bool {
        !self.has_started_search() || self.searched_count >= self.overdue_count.max(1)
    }

    /// Returns the writes whose search has finished, or the oldest ones if no search has started.
    /// Requires `is_batch_ready`.
    pub fn take_batch(&mut self) -> Batch {
        let mut batch = Batch {
            maintenance: take(&mut self.maintenance),
            ..Batch::default()
        };
        let max_count = match self.has_started_search() {
            true => take(&mut self.searched_count),
            false => usize::MAX,
        };
        let mut size = Size::default();
        while !size.fills_batches(1)
            && size.write_count < max_count
            && let Some(write) = self.writes.pop_front()
        {
            size.add_write(&write);
            batch.transactions.push(write.transaction);
            batch.reply_senders.push(write.reply_sender);
            batch.hints.append_hints(write.hints.unwrap_or_default());
        }
        batch.is_full = size.fills_batches(1);
        self.byte_count -= size.byte_count;
        self.first_sequence += size.write_count as u64;
        if self.has_started_search() {
            self.started_size.write_count -= size.write_count;
            self.started_size.byte_count -= size.byte_count;
        }
        self.overdue_count = self.started_size.write_count;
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
            backlog.push_write(create_delete(index), MAX_BATCH_BYTES / 2, reply_sender);
        }
        assert!(backlog.is_full());
        assert_eq!(backlog.take_batch().transactions.len(), 2);
    }

    #[test]
    fn take_writes_in_order_and_at_most_two_batches_after_their_search_started() {
        let mut backlog = Backlog::default();
        let writes: Vec<_> = (0..MAX_BATCH_TRANSACTION_COUNT + 40)
            .map(create_delete)
            .collect();
        for transaction in &writes {
            backlog.push_write(transaction.clone(), 1, tokio::sync::oneshot::channel().0);
        }
        for sequence in 0..5 {
            let expected = (sequence, writes[sequence as usize].clone());
            assert_eq!(backlog.start_search(), Some(expected));
        }
        for (sequence, is_ready) in [(1, false), (3, false), (0, true)] {
            backlog.finish_search(sequence, NeighborHints::default());
            assert_eq!(backlog.is_batch_ready(), is_ready);
        }
        assert_eq!(backlog.take_batch().transactions, writes[..2]);
        for (sequence, is_ready) in [(2, false), (4, true)] {
            backlog.finish_search(sequence, NeighborHints::default());
            assert_eq!(backlog.is_batch_ready(), is_ready);
        }
        while let Some((sequence, _)) = backlog.start_search() {
            backlog.finish_search(sequence, NeighborHints::default());
        }
        let end = 2 + MAX_BATCH_TRANSACTION_COUNT;
        assert_eq!(backlog.take_batch().transactions, writes[2..end]);
        assert!(backlog.is_batch_ready());
        assert_eq!(backlog.take_batch().transactions, writes[end..]);
    }
}
