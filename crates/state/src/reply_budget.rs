//! Bounds what the reads of all threads allocate at one time: compiled queries, sort keys and replies.
//!
//! An encoded reply is charged to its connection. Until then only its own size limit would apply,
//! once for each thread. Whatever the budget, a charge must also fit the free memory of the process.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use vecgraft_memory::{MemoryReservation, has_process_capacity};
use vecgraft_model::CommandError;

/// A reply is charged in multiples of this size, so a small one touches no shared memory.
const STEP_BYTES: usize = 1 << 20;
/// The budget is contended once more than its size divided by this is charged.
const CONTENDED_BUDGET_DIVISOR: usize = 8;

static LIMIT_BYTES: AtomicUsize = AtomicUsize::new(usize::MAX);
static USED_BYTES: AtomicUsize = AtomicUsize::new(0);
/// What outlives its read. It counts toward `LIMIT_BYTES`, and is resident.
static RETAINED_BYTES: AtomicUsize = AtomicUsize::new(0);

/// Returns whether reads hold so much that one that waits should not keep its share.
pub fn is_reply_budget_contended() -> bool {
    USED_BYTES.load(Relaxed) > LIMIT_BYTES.load(Relaxed) / CONTENDED_BUDGET_DIVISOR
}

/// Without a call there is no limit.
pub fn set_reply_budget(byte_count: usize) {
    LIMIT_BYTES.store(byte_count, Relaxed);
}

fn get_unretained_bytes() -> usize {
    (LIMIT_BYTES.load(Relaxed)).saturating_sub(RETAINED_BYTES.load(Relaxed))
}

/// The share of a cursor or a cache, until it is dropped. All of them get at most half of the budget.
#[derive(Debug, Default)]
pub struct RetainedCharge(usize);

impl RetainedCharge {
    pub fn add_bytes(&mut self, byte_count: usize) -> Result<(), CommandError> {
        let limit_bytes = LIMIT_BYTES.load(Relaxed);
        match self.try_add_bytes(byte_count, limit_bytes / 2) {
            true => Ok(()),
            false => Err(CommandError::OutOfMemory(format!(
                "a cursor of {byte_count} bytes and the open ones exceed half of --max-client-memory {limit_bytes}"
            ))),
        }
    }

    /// A cache grows only while a quarter of the budget is left for cursors.
    pub fn try_add_cache_bytes(&mut self, byte_count: usize) -> bool {
        byte_count == 0 || self.try_add_bytes(byte_count, LIMIT_BYTES.load(Relaxed) / 4)
    }

    fn try_add_bytes(&mut self, byte_count: usize, max_bytes: usize) -> bool {
        let fits_process = self.0 / STEP_BYTES == (self.0 + byte_count) / STEP_BYTES && self.0 > 0
            || has_process_capacity(byte_count);
        let add_charge = |old_bytes| Some(old_bytes + byte_count).filter(|&sum| sum <= max_bytes);
        let is_added = fits_process
            && RETAINED_BYTES
                .fetch_update(Relaxed, Relaxed, add_charge)
                .is_ok();
        self.0 += usize::from(is_added) * byte_count;
        is_added
    }
}

impl Drop for RetainedCharge {
    fn drop(&mut self) {
        RETAINED_BYTES.fetch_sub(self.0, Relaxed);
    }
}

fn describe_process_shortage(byte_count: usize) -> CommandError {
    CommandError::OutOfMemory(format!(
        "a read that needs at least {byte_count} bytes and the others in progress exceed the free memory of the process"
    ))
}

/// The share of one reply, until it is dropped.
#[derive(Debug, Default)]
pub struct ReplyCharge {
    reservation: MemoryReservation,
}

impl ReplyCharge {
    /// Charges a finished reply until it is encoded, and so finds out whether its copy fits the process.
    pub fn for_encoding(reply_bytes: usize) -> Result<Self, CommandError> {
        let mut charge = Self::default();
        charge.grow_to(reply_bytes)?;
        Ok(charge)
    }

    /// Reserves `byte_count` bytes and one copy of them, or takes the whole budget.
    pub fn grow_for_copy(&mut self, byte_count: usize) -> Result<(), CommandError> {
        self.grow_to((2 * byte_count).min(get_unretained_bytes()))
    }

    /// Reserves in `excess` what `byte_count` exceeds this charge by, whatever the budget.
    pub fn reserve_excess(
        &self,
        excess: &mut MemoryReservation,
        byte_count: usize,
    ) -> Result<(), CommandError> {
        let excess_bytes = byte_count.saturating_sub(self.reservation.get_bytes());
        match excess.try_grow_to(excess_bytes / STEP_BYTES * STEP_BYTES, 0) {
            true => Ok(()),
            false => Err(describe_process_shortage(byte_count)),
        }
    }

    /// Fails, and charges nothing more, if the budget has no capacity for a reply of `byte_count` bytes.
    #[inline]
    pub fn grow_to(&mut self, byte_count: usize) -> Result<(), CommandError> {
        let charged_bytes = byte_count / STEP_BYTES * STEP_BYTES;
        let added_bytes = charged_bytes.saturating_sub(self.reservation.get_bytes());
        if added_bytes == 0 {
            return Ok(());
        }
        let limit_bytes = LIMIT_BYTES.load(Relaxed);
        let add_charge = |used_bytes| {
            Some(used_bytes + added_bytes).filter(|sum| *sum <= get_unretained_bytes())
        };
        USED_BYTES.fetch_update(Relaxed, Relaxed, add_charge).map_err(|_| {
            CommandError::OutOfMemory(format!(
                "a read that needs at least {byte_count} bytes and the others in progress exceed --max-client-memory {limit_bytes}"
            ))
        })?;
        if !self.reservation.try_grow_to(charged_bytes, 0) {
            USED_BYTES.fetch_sub(added_bytes, Relaxed);
            return Err(describe_process_shortage(byte_count));
        }
        Ok(())
    }
}

impl Drop for ReplyCharge {
    fn drop(&mut self) {
        if self.reservation.get_bytes() > 0 {
            USED_BYTES.fetch_sub(self.reservation.get_bytes(), Relaxed);
        }
    }
}
