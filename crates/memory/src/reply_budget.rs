//! Bounds what the reads of all threads allocate at one time.
//!
//! An encoded reply is charged to its connection. Until then only its own size limit would apply,
//! once for each thread. Whatever the budget, a charge must also fit the free memory of the process.

pub use crate::read_meter::{
    ReadMeter, check_read_memory, measure_held_bytes, reserve_read_bytes, run_unmetered,
    try_reserve_read_bytes,
};
use crate::read_meter::{
    count_freed_bytes, is_read_metered, reserve_excess_bytes, reserve_total_bytes,
};
use crate::{MemoryReservation, has_process_capacity};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use vecgraft_model::CommandError;

/// A reply is charged in multiples of this size, so a small one touches no shared memory.
pub(crate) const STEP_BYTES: usize = 1 << 20;
/// The budget is contended once more than its size divided by this is charged.
const CONTENDED_BUDGET_DIVISOR: usize = 8;

static LIMIT_BYTES: AtomicUsize = AtomicUsize::new(usize::MAX);
static USED_BYTES: AtomicUsize = AtomicUsize::new(0);
/// The shares of all `BudgetWaiter`s.
static WAITING_BYTES: AtomicUsize = AtomicUsize::new(0);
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

pub fn get_reply_budget() -> usize {
    LIMIT_BYTES.load(Relaxed)
}

pub(crate) fn get_unretained_bytes() -> usize {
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
        if is_added {
            self.0 += byte_count;
            // The read that fills a cache is not charged for it again.
            count_freed_bytes(byte_count);
        }
        is_added
    }
}

impl Drop for RetainedCharge {
    fn drop(&mut self) {
        RETAINED_BYTES.fetch_sub(self.0, Relaxed);
    }
}

/// A charge that was refused.
#[derive(Clone, Copy, Debug)]
pub struct Shortage {
    byte_count: usize,
    is_process_short: bool,
    /// Others held a share of the budget, or waited for one.
    is_contended: bool,
}

impl Shortage {
    pub(crate) fn raise_to(mut self, byte_count: usize) -> Self {
        self.byte_count = self.byte_count.max(byte_count);
        self
    }

    /// Returns whether the charge may succeed once others have ended.
    pub fn is_transient(&self) -> bool {
        self.is_contended && self.byte_count <= get_unretained_bytes()
    }
}

impl From<Shortage> for CommandError {
    fn from(shortage: Shortage) -> Self {
        let limit = match shortage.is_process_short {
            true => "the free memory of the process".to_owned(),
            false => format!("--max-client-memory {}", get_reply_budget()),
        };
        Self::OutOfMemory(format!(
            "a read that needs at least {} bytes and the others in progress exceed {limit}",
            shortage.byte_count
        ))
    }
}

/// A read that waits for a share of the budget. Until it is dropped, running reads cannot grow into that share.
pub struct BudgetWaiter(usize);

impl BudgetWaiter {
    /// Waits for twice the refused charge, so that all attempts at a read cost about twice its last one.
    pub fn new(shortage: Shortage) -> Self {
        let byte_count = (2 * shortage.byte_count).min(get_unretained_bytes());
        WAITING_BYTES.fetch_add(byte_count, Relaxed);
        Self(byte_count)
    }

    /// If the share does not fit although the budget is unused, the charge is empty.
    pub(crate) fn try_create_charge(&self) -> Option<ReplyCharge> {
        let mut charge = ReplyCharge::default();
        let is_charged = charge.try_grow_to(self.0, 0).is_ok();
        (is_charged || USED_BYTES.load(Relaxed) == 0).then_some(charge)
    }
}

impl Drop for BudgetWaiter {
    fn drop(&mut self) {
        WAITING_BYTES.fetch_sub(self.0, Relaxed);
    }
}

/// The share of one read or reply, until it is dropped. Inside [`ReadMeter::run_read`],
/// its methods reserve from that meter instead.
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

    #[inline]
    pub fn get_bytes(&self) -> usize {
        self.reservation.get_bytes()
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
        if is_read_metered() {
            return reserve_excess_bytes(byte_count);
        }
        let excess_bytes = byte_count.saturating_sub(self.get_bytes());
        match excess.try_grow_to(excess_bytes / STEP_BYTES * STEP_BYTES, 0) {
            true => Ok(()),
            false => Err(self.describe_process_shortage(byte_count).into()),
        }
    }

    /// Fails, and charges nothing more, if the budget has no capacity for a reply of `byte_count` bytes.
    #[inline]
    pub fn grow_to(&mut self, byte_count: usize) -> Result<(), CommandError> {
        match is_read_metered() {
            true => reserve_total_bytes(byte_count),
            false => Ok(self.try_grow_to(byte_count / STEP_BYTES * STEP_BYTES, 0)?),
        }
    }

    pub fn shrink_to(&mut self, byte_count: usize) {
        self.set_bytes(self.get_bytes().min(byte_count / STEP_BYTES * STEP_BYTES));
    }

    pub(crate) fn try_grow_behind_waiter(&mut self, byte_count: usize) -> Result<(), Shortage> {
        self.try_grow_to(byte_count, WAITING_BYTES.load(Relaxed))
    }

    /// Leaves `waiting_bytes` of the budget free.
    #[inline]
    fn try_grow_to(&mut self, byte_count: usize, waiting_bytes: usize) -> Result<(), Shortage> {
        let added_bytes = byte_count.saturating_sub(self.get_bytes());
        if added_bytes == 0 {
            return Ok(());
        }
        let max_bytes = get_unretained_bytes().saturating_sub(waiting_bytes);
        let add_charge =
            |used_bytes| Some(used_bytes + added_bytes).filter(|&sum| sum <= max_bytes);
        (USED_BYTES.fetch_update(Relaxed, Relaxed, add_charge)).map_err(|_| Shortage {
            byte_count,
            is_process_short: false,
            is_contended: true,
        })?;
        if !self.reservation.try_grow_to(byte_count, 0) {
            USED_BYTES.fetch_sub(added_bytes, Relaxed);
            return Err(self.describe_process_shortage(byte_count));
        }
        Ok(())
    }

    pub(crate) fn describe_process_shortage(&self, byte_count: usize) -> Shortage {
        Shortage {
            byte_count,
            is_process_short: true,
            is_contended: USED_BYTES.load(Relaxed) > self.get_bytes(),
        }
    }

    /// Checks no limit.
    #[inline]
    pub(crate) fn set_bytes(&mut self, byte_count: usize) {
        if byte_count != self.get_bytes() {
            USED_BYTES.fetch_add(byte_count.wrapping_sub(self.get_bytes()), Relaxed);
            self.reservation.set_bytes(byte_count);
        }
    }
}

impl Drop for ReplyCharge {
    #[inline]
    fn drop(&mut self) {
        self.set_bytes(0);
    }
}
