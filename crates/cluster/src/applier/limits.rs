//! Checks between batches that a node that does not lead is within its memory and its disk.
//!
//! Such a node cannot refuse a write. It waits while its disk is full, and drops its store from
//! memory when the stream exceeds its memory limit. Neither changes a file.

use super::{Applier, IDLE_INTERVAL, Outcome, report_data_damage};
use crate::local_state::Event;
use vecgraft_consensus::Role;
use vecgraft_log::LogEntry;
use vecgraft_store::Store;

/// A primary can exceed its limit by its free slots and one batch, and nodes with other shard
/// counts measure the same data differently. So a node stops only when it is beyond its limit by
/// that limit divided by `MARGIN_DIVISOR`, plus `MIN_MARGIN_BYTES`.
const MARGIN_DIVISOR: u64 = 8;
const MIN_MARGIN_BYTES: u64 = 32 << 20;
/// Memory that a byte of a record can add. A measurement takes time in proportion to the store's
/// size, so the next one is made when the records since then could have reached the limit.
const MAX_GROWTH_FACTOR: u64 = 64;
const MIN_UNMEASURED_BYTES: u64 = 1 << 20;

#[derive(Default)]
pub(super) struct MemoryWatch {
    /// What the store used when this voter began to serve as a follower.
    initial_bytes: Option<u64>,
    /// Record bytes until the next measurement.
    remaining_bytes: u64,
}

impl Applier {
    /// Fails if the store, which has just grown by `entries`, must be dropped.
    ///
    /// A voter stops only if it grows while it runs. If all voters restart with a limit below their
    /// data, they must still elect a primary that accepts deletes.
    pub(super) fn check_memory(&mut self, store: &Store, entries: &[LogEntry]) -> Outcome<()> {
        let record_bytes: usize = entries.iter().map(|entry| entry.record.len()).sum();
        let (context, watch) = (&self.context, &mut self.memory_watch);
        watch.remaining_bytes = watch.remaining_bytes.saturating_sub(record_bytes as u64);
        if watch.remaining_bytes > 0 {
            return Ok(());
        }
        let limit_bytes = context.config.memory_limit_bytes;
        let used_bytes = store.get_memory_bytes();
        let base_bytes = match context.get_role() {
            Role::Observer if !context.config.seed_addresses.is_empty() => limit_bytes,
            Role::Follower if context.local.get_serving_store().is_some() => {
                limit_bytes.max(*watch.initial_bytes.get_or_insert(used_bytes))
            }
            _ => {
                watch.initial_bytes = None;
                limit_bytes.max(used_bytes)
            }
        };
        let max_bytes = base_bytes.saturating_add(limit_bytes / MARGIN_DIVISOR + MIN_MARGIN_BYTES);
        if used_bytes > max_bytes {
            let reason = format!(
                "the node stopped at position {}: the data use {used_bytes} bytes of memory, but \
                 --max-memory is {limit_bytes} bytes",
                store.get_cursor().position
            );
            tracing::error!(%reason, "no longer serving; a sync follows once the data fit");
            return Err(Event::MemoryExceeded(reason));
        }
        watch.remaining_bytes =
            ((max_bytes - used_bytes) / MAX_GROWTH_FACTOR).max(MIN_UNMEASURED_BYTES);
        Ok(())
    }

    /// Returns once the store's write buffers have room for another record. Fails if the store is
    /// damaged, or the state has changed since the action began.
    pub(super) fn check_store(&self, store: &Store) -> Outcome<()> {
        let context = &self.context;
        loop {
            let lifecycle = context.local.get_lifecycle();
            if lifecycle.state != self.state {
                return Err(Event::Tick);
            }
            if let Some(error) = store.get_damage() {
                return Err(report_data_damage(error));
            }
            if let Err(error) = store.check_memory_damage() {
                // The only voter has no node to fetch from, and may hold the only copy.
                if !context.is_only_voter() {
                    return Err(report_data_damage(error));
                } else if lifecycle.damage.is_none() {
                    let detail = format!("{error}; restart the node to load its data directory");
                    context.handle_event(Event::DamageDescribed(detail));
                }
            }
            let failure = store.get_write_failure();
            let problem = (failure.as_ref()).map(|failure| failure.error.to_string());
            context.local.diagnostics.lock().disk_problem = problem;
            if failure.is_none_or(|failure| !failure.is_buffer_full) {
                return Ok(());
            }
            std::thread::sleep(IDLE_INTERVAL);
        }
    }
}
