//! Hands writes from the connections to the lookahead threads and the pipeline, in submission order.
//!
//! Callers wait for capacity before they submit, so the queue exceeds its limits by at most one
//! transaction for each caller.

use super::backlog::{Backlog, Batch, BatchCharge, WriteResult};
use parking_lot::{Condvar, Mutex, MutexGuard};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};
use tokio::sync::{Notify, oneshot};
use vecgraft_model::{CommandError, LogIndex, Transaction};
use vecgraft_store::{Maintenance, NeighborHints};
use vecgraft_threads::BusyCore;

/// Another lookahead thread is woken when each awake one has more writes than this waiting.
const WRITES_PER_LOOKAHEAD_THREAD: usize = 3;

/// Resolves once a transaction is committed and searchable here, or has failed.
pub struct PendingWrite(
    oneshot::Receiver<(WriteResult, BatchCharge)>,
    Option<Box<CommandError>>,
    BatchCharge,
);

impl PendingWrite {
    pub fn from_error(error: CommandError) -> Self {
        let (sender, receiver) = oneshot::channel();
        sender
            .send((Err(error.clone()), None))
            .expect("the receiver is alive");
        Self(receiver, Some(Box::new(error)), None)
    }

    /// Returns the error of a write that was refused without being queued.
    pub fn get_refusal(&self) -> Option<&CommandError> {
        self.1.as_deref()
    }
}

impl Future for PendingWrite {
    type Output = WriteResult;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<WriteResult> {
        Pin::new(&mut self.0).poll(context).map(|outcome| {
            let (result, charge) = outcome.map_err(|_| {
                let reason = "the node stopped; the write may or may not take effect";
                CommandError::Timeout(reason.into())
            })?;
            self.2 = charge;
            result
        })
    }
}

#[derive(Default)]
struct Pending {
    backlog: Backlog,
    /// The rest of the last batch. It precedes the backlog.
    deferred_batch: Option<Batch>,
    /// The argument of the running `take_batch`, or 0.
    max_search_count: usize,
    /// The lookahead threads that are searching or have been notified.
    awake_thread_count: usize,
}

impl Pending {
    /// A write that the pipeline is about to take is not searched ahead, which saves two handoffs.
    fn count_searchable_writes(&self) -> usize {
        match self.backlog.count_unfinished_searches() <= self.max_search_count {
            true => 0,
            false => self.backlog.count_searchable_writes(),
        }
    }

    fn is_batch_ready(&self) -> bool {
        self.backlog.is_batch_ready(self.max_search_count)
    }

    fn lacks_lookahead_thread(&self) -> bool {
        self.count_searchable_writes() > WRITES_PER_LOOKAHEAD_THREAD * self.awake_thread_count
    }
}

#[derive(Default)]
pub(crate) struct WriteQueue {
    pending: Mutex<Pending>,
    work_added: Condvar,
    search_needed: Condvar,
    capacity_freed: Notify,
    is_full: AtomicBool,
    is_accepting: AtomicBool,
    /// A write without a value of this size needs no search.
    pub(super) min_vector_bytes: AtomicUsize,
    last_skipped_index: AtomicU64,
    /// Each batch shares it from its plan until its replies. Holding it exclusively pauses all writes.
    pub batch_lock: Arc<tokio::sync::RwLock<()>>,
}

impl WriteQueue {
    /// Returns whether this node is the primary and has applied every committed write.
    pub fn is_accepting(&self) -> bool {
        self.is_accepting.load(Ordering::Acquire)
    }

    pub(super) fn set_accepting(&self, is_accepting: bool) {
        self.is_accepting.store(is_accepting, Ordering::Release);
    }

    /// Must be called before the cursor moves past `log_index`.
    pub fn note_skipped_record(&self, log_index: LogIndex) {
        self.last_skipped_index.store(log_index, Ordering::Release);
    }

    pub(super) fn get_last_skipped_index(&self) -> LogIndex {
        self.last_skipped_index.load(Ordering::Acquire)
    }

    pub fn is_delayed(&self, max_wait: Duration) -> bool {
        self.pending
            .lock()
            .backlog
            .is_delayed(max_wait, Instant::now())
    }

    pub async fn wait_for_capacity(&self) {
        while self.is_full.load(Ordering::Acquire) {
            let capacity_freed = self.capacity_freed.notified();
            if self.is_full.load(Ordering::Acquire) {
                capacity_freed.await;
            }
        }
    }

    pub fn push_transaction(&self, transaction: Transaction, byte_count: usize) -> PendingWrite {
        let (sender, receiver) = oneshot::channel();
        let min_bytes = self.min_vector_bytes.load(Ordering::Relaxed);
        let needs_search = transaction.iter().any(|command| {
            matches!(command.get_set_fields(), Some((_, fields))
                if fields.iter().any(|(_, value)| value.len() >= min_bytes))
        });
        let mut pending = self.pending.lock();
        pending
            .backlog
            .push_write(transaction, byte_count, sender, needs_search);
        self.publish_backlog(&mut pending);
        if pending.is_batch_ready() {
            self.work_added.notify_one();
        }
        PendingWrite(receiver, None, None)
    }

    pub fn push_maintenance(&self, maintenance: Maintenance) {
        self.pending.lock().backlog.maintenance.push(maintenance);
        self.work_added.notify_one();
    }

    /// Returns the oldest writes, or an empty batch if none arrives within `timeout`. Up to
    /// `max_search_count` of them may lack their hints.
    pub(super) fn take_batch(&self, timeout: Duration, max_search_count: usize) -> Batch {
        let mut pending = self.pending.lock();
        if let Some(batch) = pending.deferred_batch.take() {
            return batch;
        }
        pending.max_search_count = max_search_count;
        if pending.backlog.is_empty() && !timeout.is_zero() {
            self.work_added.wait_for(&mut pending, timeout);
        }
        (self.work_added).wait_while(&mut pending, |pending| !pending.is_batch_ready());
        let batch = pending.backlog.take_batch(max_search_count);
        pending.max_search_count = 0;
        self.publish_backlog(&mut pending);
        batch
    }

    /// Makes `batch` the next result of `take_batch`.
    pub(super) fn defer_batch(&self, batch: Batch) {
        self.pending.lock().deferred_batch = Some(batch);
    }

    /// Waits up to `timeout` for a write that needs a search, then calls `search` for one write after
    /// another, until none is left. Several threads may call it.
    pub(super) fn search_ahead(
        &self,
        timeout: Duration,
        mut search: impl FnMut(&Transaction) -> NeighborHints,
    ) {
        let mut pending = self.pending.lock();
        let is_notified = !pending.lacks_lookahead_thread()
            && !(self.search_needed.wait_for(&mut pending, timeout)).timed_out();
        pending.awake_thread_count += usize::from(!is_notified);
        let _core = BusyCore::count_for_writes();
        while pending.count_searchable_writes() > 0
            && let Some((sequence, transaction)) = pending.backlog.start_search()
        {
            let search_transaction = || {
                let transaction = transaction;
                search(&transaction)
            };
            let hints = MutexGuard::unlocked(&mut pending, search_transaction);
            pending.backlog.finish_search(sequence, hints);
            if pending.is_batch_ready() {
                self.work_added.notify_one();
            }
        }
        pending.awake_thread_count -= 1;
    }

    /// Wakes lookahead threads if writes await a search, and submitters when `is_full` becomes false.
    fn publish_backlog(&self, pending: &mut Pending) {
        while pending.lacks_lookahead_thread() && self.search_needed.notify_one() {
            pending.awake_thread_count += 1;
        }
        let is_full = pending.backlog.is_full();
        if self.is_full.swap(is_full, Ordering::AcqRel) && !is_full {
            self.capacity_freed.notify_waiters();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::write::backlog::tests::create_delete;
    use crate::write::backlog::{MAX_BATCH_TRANSACTION_COUNT, QUEUED_BATCH_COUNT};
    use futures_util::FutureExt;

    #[test]
    fn hold_callers_back_until_a_batch_leaves_in_order() {
        let queue = WriteQueue::default();
        for index in 0..QUEUED_BATCH_COUNT * MAX_BATCH_TRANSACTION_COUNT {
            assert!(queue.wait_for_capacity().now_or_never().is_some());
            queue.push_transaction(create_delete(index), 1);
        }
        let mut waiter = Box::pin(queue.wait_for_capacity());
        assert!(waiter.as_mut().now_or_never().is_none());
        let expected: Vec<_> = (0..MAX_BATCH_TRANSACTION_COUNT)
            .map(create_delete)
            .collect();
        assert_eq!(queue.take_batch(Duration::ZERO, 0).transactions, expected);
        assert!(waiter.now_or_never().is_some());
    }
}
