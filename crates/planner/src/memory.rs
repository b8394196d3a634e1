//! Decides for each batch how much memory and disk space it may take.
//!
//! Three budgets apply. What stays in the store is charged to its memory limit. The *peak*, which also
//! has the overlay, the replies and the copies of the record, is charged to the free memory of the
//! process. The documents in the record are charged to the disk space that the next checkpoint does
//! not need.
//!
//! Measuring the keyspace takes time in proportion to its size, so far from the limit a batch uses a
//! high estimate that follows from the last measurement. A write is refused only on a measurement.
//! The records that are not applied yet count against all three budgets with their charges.

use crate::charge::Charge;
use crate::record_size::MAX_BATCH_BYTES;
use crate::rollback_limit::RollbackLimit;
use crate::training::get_training_bytes;
use crate::{BatchPlan, Planner};
use std::collections::VecDeque;
use std::ops::Range;
use vecgraft_memory::{get_process_memory_limit, measure_free_memory};
use vecgraft_model::{CommandError, Position};
use vecgraft_state::Store;
use vecgraft_state::store::State;
use vecgraft_state::usage::{MAX_OVERSHOOT_BYTES, count_table_bytes};

/// Bytes that a byte of a record may add to the keyspace beyond its charge, as buffers grow in steps.
const MAX_GROWTH_FACTOR: u64 = 64;
/// The keyspace is measured again once the estimate has grown by this much.
const MAX_UNMEASURED_BYTES: u64 = 64 << 20;
/// A batch ends once it may exceed the memory limit by this much.
const BATCH_OVERSHOOT_BYTES: u64 = 8 << 20;
/// A batch ends at this much indexed text, for which `apply` blocks reads for some tens of ms.
const MAX_BATCH_TEXT_BYTES: usize = 256 << 10;
/// The copies of a record that exist at once: itself, its frame in the log, and the messages.
const RECORD_COPY_COUNT: u64 = 4;
/// A reply, and its encoded form.
const REPLY_COPY_COUNT: u64 = 2;
/// An entry of the overlay, and its changes in the encoded and the decoded record.
const ENTRY_BYTES: u64 = 224;
/// The memory of the process divided by this is left to clients and to other threads.
const RESERVE_DIVISOR: u64 = 16;
const MAX_RESERVE_BYTES: u64 = 256 << 20;
/// A batch measures the free memory each time its peak has grown by this much.
const RESERVATION_STEP_BYTES: usize = 4 << 20;
/// A batch with this peak is always planned, so that deletes go on however little is free.
const MIN_PEAK_BYTES: u64 = 16 << 20;
/// A document is written to the log, and to the next checkpoint.
const DISK_COPY_COUNT: u64 = 2;
/// Documents may take this much disk space in all while none is spare, so that some `HDEL`s succeed.
const DISK_ALLOWANCE_BYTES: u64 = 8 << 20;

/// What the planner cannot measure itself.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct NodeLimits {
    /// The least free memory of the other processes that must apply each record.
    pub free_memory_bytes: u64,
    /// What the disks of this node and of a quorum can spare.
    pub spare_disk_bytes: u64,
    /// What the log of this node can take of one record, whatever it changes.
    pub log_bytes: u64,
}

impl Default for NodeLimits {
    fn default() -> Self {
        Self {
            free_memory_bytes: u64::MAX,
            spare_disk_bytes: u64::MAX,
            log_bytes: u64::MAX,
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct MemoryUse {
    /// Exact if it is at the limit, and otherwise an estimate.
    pub used_bytes: u64,
    /// The part of `used_bytes` that pending records may add.
    pending_bytes: u64,
    /// The part of `used_bytes` that only the former release would take.
    rollback_bytes: u64,
    /// Whether writes are also charged for that release.
    pub counts_rollback: bool,
    pub limit_bytes: u64,
    /// What the process may still take.
    pub free_bytes: u64,
    pub disk_bytes: u64,
    /// False while a vector file cannot be written, so that moved vectors would fill its buffer.
    pub can_write_vectors: bool,
}

impl Planner {
    /// While set, the planner acts as at the memory limit: it indexes no existing keys.
    pub fn set_growth_paused(&mut self, is_paused: bool) {
        self.memory.is_growth_paused = is_paused;
    }

    /// Gives the sizes if the store is at its memory limit.
    pub fn describe_exhaustion(&mut self, store: &Store) -> Option<String> {
        self.pop_applied_records(&store.get_cursor());
        let memory = MemoryUse {
            limit_bytes: store.options.memory_limit_bytes,
            ..self.memory.estimate_memory(store, &store.state.read())
        };
        memory.is_exhausted().then(|| memory.describe_use())
    }

    /// Returns the growth with which the records that are not applied yet were charged.
    pub fn get_pending_growth_bytes(&self, store: &Store) -> usize {
        (self.memory.sum_pending_charges(&store.state.read())).growth_bytes
    }

    pub fn set_node_limits(&mut self, limits: NodeLimits) {
        self.memory.node_limits = limits;
        if limits.spare_disk_bytes >= DISK_ALLOWANCE_BYTES {
            self.memory.used_allowance_bytes = 0;
        }
    }
}

impl MemoryUse {
    pub fn is_exhausted(self) -> bool {
        self.used_bytes >= self.limit_bytes
    }

    /// Returns whether a limit is so close that a batch relies on the allowances beyond it.
    pub fn is_at_any_limit(self) -> bool {
        self.is_exhausted()
            || self.free_bytes < MIN_PEAK_BYTES
            || self.disk_bytes <= DISK_ALLOWANCE_BYTES
    }

    pub fn describe_use(self) -> String {
        let (used_bytes, limit_bytes) = (self.used_bytes, self.limit_bytes);
        let rollback_text = match self.rollback_bytes {
            0 => String::new(),
            bytes => format!(", of which {bytes} are kept for a rollback until UPGRADE FINALIZE,"),
        };
        format!(
            "the store uses {used_bytes} bytes{rollback_text} and its memory limit is \
             {limit_bytes} bytes"
        )
    }

    pub fn is_growth_paused(self) -> bool {
        self.limit_bytes == 0
    }

    /// Returns whether even the few bytes of an expiry time are refused.
    pub fn is_critical(self) -> bool {
        self.get_growth_limit(MAX_OVERSHOOT_BYTES) == 0
            && self.free_bytes < get_process_memory_limit() / 8
    }

    fn get_growth_limit(self, overshoot_bytes: u64) -> u64 {
        (self.limit_bytes.saturating_add(overshoot_bytes)).saturating_sub(self.used_bytes)
    }

    pub fn get_peak_limit(self) -> u64 {
        self.free_bytes.max(MIN_PEAK_BYTES)
    }

    /// Returns whether a record with `charge` fits the process and the disk.
    pub fn has_record_capacity(self, charge: Charge) -> bool {
        compute_peak_bytes(charge) <= self.get_peak_limit() && self.has_disk_capacity(charge)
    }

    pub fn has_disk_capacity(self, charge: Charge) -> bool {
        DISK_COPY_COUNT * charge.stored_bytes as u64 <= self.disk_bytes
    }

    pub fn has_growth_capacity(self, growth_bytes: usize) -> bool {
        growth_bytes as u64 <= self.get_growth_limit(MAX_OVERSHOOT_BYTES)
    }
}

fn compute_peak_bytes(charge: Charge) -> u64 {
    RECORD_COPY_COUNT * charge.record_bytes as u64 + charge.growth_bytes as u64
}

impl BatchPlan<'_> {
    pub(crate) fn compute_peak_bytes(&self, charge: Charge) -> u64 {
        compute_peak_bytes(charge)
            + ENTRY_BYTES * self.overlay.entries.len() as u64
            + self.overlay.decoded_bytes as u64
            + self.overlay.payload_buffers.get_memory_bytes() as u64
            + REPLY_COPY_COUNT * self.reply_bytes as u64
    }

    /// Replaces the estimate of the used bytes.
    pub(crate) fn measure_used_bytes(&mut self) {
        let state = self.overlay.state;
        self.memory.used_bytes = state.keyspace.get_memory_bytes() as u64
            + count_table_bytes(self.store, state)
            + self.memory.pending_bytes
            + self.memory.rollback_bytes;
    }

    /// Returns whether the peak exceeds `percent` of its limit.
    pub(crate) fn exceeds_peak_share(&self, percent: u64) -> bool {
        self.compute_peak_bytes(self.charge) > self.memory.get_peak_limit() / 100 * percent
    }

    pub(crate) fn exceeds_batch_growth(&self) -> bool {
        let room_bytes = self.memory.get_growth_limit(0);
        self.charge.growth_bytes as u64 > room_bytes.saturating_add(BATCH_OVERSHOOT_BYTES)
    }

    /// Returns whether the batch takes no further transaction.
    pub(crate) fn is_full(&self) -> bool {
        self.charge.record_bytes >= MAX_BATCH_BYTES
            || exceeds_text_limit(self.charge)
            || self.exceeds_batch_growth()
            || self.exceeds_peak_share(50)
            || !self.memory.has_disk_capacity(self.charge + self.charge)
    }

    /// Fails if the overlay and the record alone do not fit, which needs no count of terms.
    pub(crate) fn check_record_memory(&self) -> Result<(), CommandError> {
        self.check_peak(Charge {
            growth_bytes: 0,
            ..self.charge
        })
    }

    /// Fails if the fields of the hash under `key` cannot be decoded, which precedes any other check.
    pub(crate) fn check_load_memory(&self, key: &[u8]) -> Result<(), CommandError> {
        match self.overlay.estimate_load_bytes(key) {
            0 => Ok(()),
            growth_bytes => self.check_peak(Charge {
                growth_bytes,
                ..self.charge
            }),
        }
    }

    fn check_peak(&self, charge: Charge) -> Result<(), CommandError> {
        if !self.memory.has_disk_capacity(charge) {
            return Err(CommandError::OutOfMemory(format!(
                "the write stores {} or more bytes of documents twice, and the disk can spare {}; \
                 it was not applied",
                charge.stored_bytes, self.memory.disk_bytes
            )));
        }
        let (peak_bytes, free_bytes) = (self.compute_peak_bytes(charge), self.memory.free_bytes);
        let cause = if peak_bytes > self.memory.get_peak_limit() {
            format!("a voter can spare {free_bytes}")
        } else if !self.reserve_peak(peak_bytes) {
            "other requests in progress have reserved the free memory".to_owned()
        } else {
            return Ok(());
        };
        Err(CommandError::OutOfMemory(format!(
            "the write needs {peak_bytes} or more bytes of memory while it is committed, and \
             {cause}; it was not applied"
        )))
    }

    /// Returns whether a peak of `peak_bytes` fits beside the large requests and replies in progress.
    pub(crate) fn reserve_peak(&self, peak_bytes: u64) -> bool {
        if peak_bytes <= MIN_PEAK_BYTES {
            return true;
        }
        let mut reservation = self.peak_reservation.lock();
        let resident_bytes = reservation.get_bytes();
        let rounded_bytes = (peak_bytes as usize).next_multiple_of(RESERVATION_STEP_BYTES);
        reservation.try_grow_to(rounded_bytes, resident_bytes)
    }

    /// Fails unless the batch fits the process and, if `adds_data`, the memory limit. Before it
    /// fails, it counts the terms of `entry_indexes` and measures the store.
    pub(crate) fn check_memory(
        &mut self,
        adds_data: bool,
        entry_indexes: Range<usize>,
    ) -> Result<(), CommandError> {
        let check_charge = |batch: &Self| {
            if adds_data && !batch.memory.has_growth_capacity(batch.charge.growth_bytes) {
                return Err(CommandError::OutOfMemory(format!(
                    "the write adds {} or more bytes, but {}; it was not applied",
                    batch.charge.growth_bytes,
                    batch.memory.describe_use()
                )));
            }
            batch.check_peak(batch.charge)
        };
        match check_charge(self) {
            Err(_) if !entry_indexes.is_empty() => {
                self.measure_used_bytes();
                let max_bytes = match adds_data {
                    true => self.memory.get_growth_limit(MAX_OVERSHOOT_BYTES),
                    false => u64::MAX,
                };
                let max_bytes = max_bytes.min(self.memory.get_peak_limit());
                self.refine_growth(entry_indexes, max_bytes as usize);
                check_charge(self)
            }
            result => result,
        }
    }
}

pub(crate) fn exceeds_text_limit(charge: Charge) -> bool {
    charge.text_bytes >= MAX_BATCH_TEXT_BYTES
}

#[derive(Default)]
pub(crate) struct MemoryEstimator {
    keyspace_bytes: Option<u64>,
    unmeasured_bytes: u64,
    is_growth_paused: bool,
    node_limits: NodeLimits,
    used_allowance_bytes: u64,
    rollback_limit: RollbackLimit,
    /// The position, the size and the charge of each pending record.
    pending_charges: VecDeque<(Position, usize, Charge)>,
}

impl MemoryEstimator {
    pub fn check_log_space(&self, record_bytes: usize) -> Result<(), CommandError> {
        match self.node_limits.log_bytes {
            log_bytes if record_bytes as u64 > log_bytes => {
                Err(CommandError::OutOfMemory(format!(
                    "the write needs {record_bytes} bytes of the log, and the disk can spare \
                 {log_bytes}; it was not applied"
                )))
            }
            _ => Ok(()),
        }
    }

    pub fn measure_store(&self, store: &Store, state: &State) -> MemoryUse {
        self.add_tables(store, state, state.keyspace.get_memory_bytes() as u64)
    }

    fn add_tables(&self, store: &Store, state: &State, keyspace_bytes: u64) -> MemoryUse {
        let (limits, pending) = (self.node_limits, self.sum_pending_charges(state));
        let pending_bytes = pending.growth_bytes as u64;
        let reserve_bytes = (get_process_memory_limit() / RESERVE_DIVISOR).min(MAX_RESERVE_BYTES);
        let rollback_bytes = self.rollback_limit.get_added_bytes(state);
        MemoryUse {
            used_bytes: (keyspace_bytes + count_table_bytes(store, state))
                + (pending_bytes + rollback_bytes),
            pending_bytes,
            rollback_bytes,
            counts_rollback: self.rollback_limit.is_active(state),
            can_write_vectors: !self.is_growth_paused
                || (state.tables.iter()).all(|table| table.vectors.get_write_failure().is_none()),
            limit_bytes: match self.is_growth_paused {
                true => 0,
                false => store.options.memory_limit_bytes,
            },
            free_bytes: (measure_free_memory().saturating_sub(get_training_bytes()))
                .min(limits.free_memory_bytes)
                .saturating_sub(reserve_bytes + compute_peak_bytes(pending)),
            disk_bytes: (DISK_ALLOWANCE_BYTES.saturating_sub(self.used_allowance_bytes)).max(
                (limits.spare_disk_bytes)
                    .saturating_sub(DISK_COPY_COUNT * pending.stored_bytes as u64),
            ),
        }
    }

    pub fn estimate_memory(&mut self, store: &Store, state: &State) -> MemoryUse {
        (self.keyspace_bytes)
            .filter(|_| self.unmeasured_bytes < MAX_UNMEASURED_BYTES)
            .map(|bytes| self.add_tables(store, state, bytes + self.unmeasured_bytes))
            .filter(|estimate| !estimate.is_exhausted())
            .unwrap_or_else(|| {
                let keyspace_bytes = state.keyspace.get_memory_bytes() as u64;
                (self.keyspace_bytes, self.unmeasured_bytes) = (Some(keyspace_bytes), 0);
                let used_bytes = keyspace_bytes + count_table_bytes(store, state);
                let limit_bytes = store.options.memory_limit_bytes;
                (self.rollback_limit).update_estimate(state, used_bytes, limit_bytes);
                self.add_tables(store, state, keyspace_bytes)
            })
    }

    pub fn sum_pending_charges(&self, state: &State) -> Charge {
        (self.pending_charges.iter())
            .filter(|(position, ..)| *position > state.cursor.position)
            .fold(Charge::default(), |sum, &(.., charge)| sum + charge)
    }

    /// Call it when the oldest pending record is applied or abandoned.
    pub fn pop_record(&mut self) {
        let (_, record_bytes, charge) = self.pending_charges.pop_front().unwrap_or_default();
        let max_growth_bytes = MAX_GROWTH_FACTOR * record_bytes as u64 + charge.growth_bytes as u64;
        self.unmeasured_bytes += max_growth_bytes;
        self.rollback_limit.count_growth(max_growth_bytes);
    }

    pub fn push_record(&mut self, position: Position, record_bytes: usize, charge: Charge) {
        self.pending_charges
            .push_back((position, record_bytes, charge));
        if self.node_limits.spare_disk_bytes < DISK_ALLOWANCE_BYTES {
            self.used_allowance_bytes += DISK_COPY_COUNT * charge.stored_bytes as u64;
        }
    }
}
