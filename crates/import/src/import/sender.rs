//! One pipeline of transactions to the primary.
//!
//! Invariants: a transaction is kept until it is known to have been applied. A new connection probes the
//! kept ones, and sends only the others again, so no row overwrites what a client has written after it. A key
//! is in one sent transaction at a time, so of two rows with one key the later one wins, whichever are lost.

use super::checkpoint::{Checkpoint, CheckpointFile, Cursor};
use super::encoder::Write;
use super::transaction::{Marker, Transaction};
use crate::progress::Progress;
use crate::schema::Index;
use crate::session::Session;
use crate::source::Input;
use anyhow::Result;
use bytes::Bytes;
use std::collections::{HashSet, VecDeque};
use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, Instant};
use vecgraft_client::Connection;

/// Enough for a node to plan full batches.
const MAX_PENDING_WRITE_COUNT: usize = 8192;
const MAX_PENDING_BYTES: usize = 32 << 20;
/// Other clients' writes wait for a whole transaction. If keys repeat, one is sent for each round trip.
const MAX_TRANSACTION_WRITE_COUNT: usize = 256;
/// Only a single row can exceed it.
const MAX_TRANSACTION_BYTES: usize = 256 << 10;
/// A primary searches the neighbors of so many while it commits earlier writes.
const MAX_TRANSACTION_VECTOR_COUNT: usize = 16;
const CHECKPOINT_INTERVAL: Duration = Duration::from_millis(100);

/// The transactions that are not complete, oldest first.
#[derive(Default)]
struct Window<'a> {
    /// The last one of a batch has the cursor after it.
    transactions: VecDeque<(Transaction<'a>, Option<Cursor>)>,
    /// Those before this index have been sent on the current connection, or applied.
    sent_count: usize,
    /// The keys of those that wait for their replies.
    sent_keys: HashSet<Bytes>,
    free_markers: Vec<Marker>,
    marker_count: u64,
    /// Its random seed keeps the markers of all imports apart.
    marker_hasher: RandomState,
}

impl Window<'_> {
    fn is_full(&self) -> bool {
        let transactions = self.transactions.iter().map(|(own, _)| own);
        // A batch without writes counts too, so that the progress of a selective import advances.
        let write_counts = transactions.clone().map(|own| own.writes.len().max(32));
        write_counts.sum::<usize>() > MAX_PENDING_WRITE_COUNT
            || transactions.map(Transaction::count_bytes).sum::<usize>() > MAX_PENDING_BYTES
    }

    /// Finds the transactions that earlier connections have applied. `indexes` are those at the start.
    fn probe_transactions(&mut self, connection: &mut Connection, indexes: &[Index]) -> Result<()> {
        self.sent_count = 0;
        self.sent_keys.clear();
        let (mut request, mut probed) = (Vec::new(), Vec::new());
        for (transaction, _) in &mut self.transactions {
            if let (Some(marker), None) = (&mut transaction.marker, transaction.position) {
                marker.encode_probe(&mut request);
                probed.push(transaction);
            }
        }
        if probed.is_empty() {
            return Ok(());
        }
        let indexes = [indexes, &Index::fetch_all(connection)?].concat();
        connection.send_bytes(&request)?;
        (probed.into_iter()).try_for_each(|own| own.receive_probe(connection, &indexes))
    }

    fn send_transactions(&mut self, connection: &mut Connection) -> Result<()> {
        for (transaction, _) in self.transactions.range_mut(self.sent_count..) {
            if transaction.position.is_none() {
                let keys = transaction.writes.iter().map(|write| &write.key);
                if keys.clone().any(|key| self.sent_keys.contains(key)) {
                    break;
                }
                self.sent_keys.extend(keys.cloned());
                transaction.send_commands(connection, || {
                    self.free_markers.pop().unwrap_or_else(|| {
                        self.marker_count += 1;
                        let id = self.marker_hasher.hash_one(self.marker_count);
                        Marker::new(format!("vecgraft:import:{id:016x}"))
                    })
                })?;
            }
            self.sent_count += 1;
        }
        Ok(())
    }

    fn receive_oldest_replies(&mut self, connection: &mut Connection) -> Result<()> {
        let (transaction, _) = &mut self.transactions[0];
        if transaction.position.is_none() {
            transaction.receive_replies(connection)?;
            for write in &transaction.writes {
                self.sent_keys.remove(&write.key);
            }
        }
        Ok(())
    }

    /// Rows that exceed a limit together may fit singly. Returns false if the oldest transaction was not
    /// refused as a whole, or has one row.
    fn split_refused_transaction(&mut self) -> bool {
        let is_divisible = |(own, _): &mut (Transaction, _)| own.is_refused && own.writes.len() > 1;
        let Some((mut transaction, mut cursor)) = self.transactions.pop_front_if(is_divisible)
        else {
            return false;
        };
        (self.free_markers).extend(transaction.marker.take().map(Marker::into_next_range));
        for part in transaction.split_rows().rev() {
            self.transactions.push_front((part, cursor.take()));
        }
        true
    }
}

pub struct Sender<'a> {
    session: &'a mut Session,
    inputs: &'a [Input],
    indexes: &'a [Index],
    window: Window<'a>,
    /// Counts the rows of complete transactions, and the batches that those end.
    checkpoint: Checkpoint,
    checkpoint_file: CheckpointFile,
    next_checkpoint_time: Instant,
    progress: Progress,
}

impl<'a> Sender<'a> {
    pub fn new(
        session: &'a mut Session,
        inputs: &'a [Input],
        indexes: &'a [Index],
        checkpoint: Checkpoint,
        checkpoint_file: CheckpointFile,
    ) -> Self {
        Self {
            session,
            inputs,
            indexes,
            window: Window::default(),
            progress: Progress::new("import", checkpoint.cursor.row_count),
            checkpoint,
            checkpoint_file,
            next_checkpoint_time: Instant::now(),
        }
    }

    pub fn send_batch(&mut self, writes: Vec<Write>, cursor: Cursor) -> Result<()> {
        let input = &self.inputs[cursor.input_index];
        let mut transaction = Vec::new();
        let (mut byte_count, mut vector_count) = (0, 0);
        for write in writes {
            byte_count += write.commands.len();
            vector_count += write.vector_count;
            let exceeds_limit = transaction.len() == MAX_TRANSACTION_WRITE_COUNT
                || byte_count > MAX_TRANSACTION_BYTES
                || vector_count > MAX_TRANSACTION_VECTOR_COUNT;
            if exceeds_limit && !transaction.is_empty() {
                let full = Transaction::new(input, std::mem::take(&mut transaction));
                self.window.transactions.push_back((full, None));
                (byte_count, vector_count) = (write.commands.len(), write.vector_count);
            }
            transaction.push(write);
        }
        let last = Transaction::new(input, transaction);
        self.window.transactions.push_back((last, Some(cursor)));
        self.exchange_transactions(false)?;
        while self.window.is_full() {
            self.exchange_transactions(true)?;
        }
        Ok(())
    }

    /// Waits for the pending batches, also if `read_result` is the error of a later row. Returns the
    /// last checkpoint, which is stored only if the import has failed.
    pub fn finish_import(mut self, read_result: Result<()>) -> Result<Checkpoint> {
        let mut result = Ok(());
        while !self.window.transactions.is_empty() && result.is_ok() {
            result = self.exchange_transactions(true);
        }
        let row_count = self.checkpoint.cursor.row_count;
        if let Err(error) = result.and(read_result) {
            if row_count == 0 {
                return Err(error);
            }
            self.checkpoint_file.store_checkpoint(&self.checkpoint);
            return Err(error.context(format!("stopped after {row_count} rows")));
        }
        self.checkpoint_file.remove_checkpoint()?;
        Ok(self.checkpoint)
    }

    /// Sends what may be sent and, if `needs_replies`, advances the oldest transaction. An error drops all.
    fn exchange_transactions(&mut self, needs_replies: bool) -> Result<()> {
        let window = &mut self.window;
        let result = self.session.run_exchange(|connection, is_new| {
            if is_new {
                window.probe_transactions(connection, self.indexes)?;
            }
            window.send_transactions(connection)?;
            match needs_replies {
                true => window.receive_oldest_replies(connection),
                false => Ok(()),
            }
        });
        match result {
            Ok(()) if needs_replies => self.complete_oldest_transaction(),
            Ok(()) => {}
            Err(_) if window.split_refused_transaction() => {}
            Err(error) => {
                window.transactions.clear();
                return Err(error);
            }
        }
        Ok(())
    }

    fn complete_oldest_transaction(&mut self) {
        let window = &mut self.window;
        let (transaction, cursor) = (window.transactions.pop_front()).expect("one is pending");
        window.sent_count -= 1;
        (window.free_markers).extend(transaction.marker.map(Marker::into_next_range));
        let position = transaction.position.expect("it has been applied");
        self.session.position = self.session.position.max(position);
        let checkpoint = &mut self.checkpoint;
        let last_key = transaction.writes.last().map(|write| write.key.clone());
        checkpoint.add_batch(
            cursor.unwrap_or(checkpoint.cursor),
            transaction.writes.len(),
            last_key,
        );
        let Some(cursor) = cursor else {
            return;
        };
        self.progress.report_rows(cursor.row_count, cursor.fraction);
        if Instant::now() >= self.next_checkpoint_time {
            self.checkpoint_file.store_checkpoint(checkpoint);
            self.next_checkpoint_time = Instant::now() + CHECKPOINT_INTERVAL;
        }
    }
}
