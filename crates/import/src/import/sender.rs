//! One pipeline of writes to the primary.
//!
//! Invariant: a batch is kept until all of its writes are acknowledged. A new connection carries the
//! kept batches again in their order. That repeats only writes that overwrite, so of two rows with
//! one key the later one wins.

use super::checkpoint::{Checkpoint, CheckpointFile, Cursor};
use super::encoder::Commands;
use crate::progress::Progress;
use crate::session::{Session, receive_success};
use crate::source::Input;
use anyhow::{Context, Result};
use std::collections::VecDeque;
use std::time::{Duration, Instant};
use vecgraft_client::Connection;

/// A node's limit for one connection, which is enough for it to plan full batches.
const MAX_PENDING_WRITE_COUNT: usize = 8192;
const MAX_PENDING_BYTES: usize = 32 << 20;
const CHECKPOINT_INTERVAL: Duration = Duration::from_millis(100);

pub struct Sender<'a> {
    session: &'a mut Session,
    inputs: &'a [Input],
    /// Each batch with the cursor after it, oldest first.
    pending_batches: VecDeque<(Commands, Cursor)>,
    /// How many of them the current connection has carried.
    sent_count: usize,
    checkpoint: Checkpoint,
    checkpoint_file: CheckpointFile,
    next_checkpoint_time: Instant,
    progress: Progress,
}

impl<'a> Sender<'a> {
    pub fn new(
        session: &'a mut Session,
        inputs: &'a [Input],
        checkpoint: Checkpoint,
        checkpoint_file: CheckpointFile,
    ) -> Self {
        Self {
            session,
            inputs,
            pending_batches: VecDeque::new(),
            sent_count: 0,
            progress: Progress::new("import", checkpoint.cursor.row_count),
            checkpoint,
            checkpoint_file,
            next_checkpoint_time: Instant::now(),
        }
    }

    pub fn send_batch(&mut self, commands: Commands, cursor: Cursor) -> Result<()> {
        self.pending_batches.push_back((commands, cursor));
        self.exchange_batches(false)?;
        while self.is_window_full() {
            self.exchange_batches(true)?;
        }
        Ok(())
    }

    /// Waits for the pending batches, also if `read_result` is the error of a later row. Returns the
    /// last checkpoint, which is stored only if the import has failed.
    pub fn finish_import(mut self, read_result: Result<()>) -> Result<Checkpoint> {
        let mut result = Ok(());
        while !self.pending_batches.is_empty() && result.is_ok() {
            result = self.exchange_batches(true);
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

    fn is_window_full(&self) -> bool {
        let batches = self.pending_batches.iter().map(|(commands, _)| commands);
        // A batch without writes counts too, so that the progress of a selective import advances.
        let write_count: usize = batches
            .clone()
            .map(|commands| commands.writes.len().max(32))
            .sum();
        let byte_count: usize = batches.map(|commands| commands.bytes.len()).sum();
        write_count > MAX_PENDING_WRITE_COUNT || byte_count > MAX_PENDING_BYTES
    }

    /// Sends the unsent batches and, if `needs_replies`, completes the oldest. An error drops all.
    fn exchange_batches(&mut self, needs_replies: bool) -> Result<()> {
        let result = self.session.run_exchange(|connection, is_new| {
            if is_new {
                self.sent_count = 0;
            }
            for (commands, _) in self.pending_batches.range(self.sent_count..) {
                connection.send_bytes(&commands.bytes)?;
            }
            self.sent_count = self.pending_batches.len();
            let (commands, cursor) = &self.pending_batches[0];
            let input = &self.inputs[cursor.input_index];
            needs_replies
                .then(|| receive_replies(connection, commands, input))
                .transpose()
        });
        if let Some(position) = result.inspect_err(|_| self.pending_batches.clear())? {
            self.complete_oldest_batch(position);
        }
        Ok(())
    }

    fn complete_oldest_batch(&mut self, position: u64) {
        let (commands, cursor) = self
            .pending_batches
            .pop_front()
            .expect("a batch is pending");
        self.sent_count -= 1;
        self.session.position = self.session.position.max(position);
        let checkpoint = &mut self.checkpoint;
        let last_key = commands.writes.last().map(|write| write.key.clone());
        checkpoint.add_batch(cursor, commands.writes.len(), last_key);
        self.progress.report_rows(cursor.row_count, cursor.fraction);
        if Instant::now() >= self.next_checkpoint_time {
            self.checkpoint_file.store_checkpoint(checkpoint);
            self.next_checkpoint_time = Instant::now() + CHECKPOINT_INTERVAL;
        }
    }
}

/// Returns the highest position of the writes.
fn receive_replies(connection: &mut Connection, commands: &Commands, input: &Input) -> Result<u64> {
    let mut position = 0;
    for write in &commands.writes {
        let mut receive_position = || -> Result<u64> {
            for _ in 1..write.reply_count {
                receive_success(connection)?;
            }
            Ok(receive_success(connection)?.split_position()?.0)
        };
        let describe_write = || {
            format!(
                "cannot import {input}: {}",
                input.describe_row(write.row_number, Some(&write.key))
            )
        };
        position = position.max(receive_position().with_context(describe_write)?);
    }
    Ok(position)
}
