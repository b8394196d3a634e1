//! Counts what the read on this thread allocates, and charges it to the budget of reads.
//!
//! The allocator cannot refuse a block. So the block that exceeds the budget is charged all the same, and
//! cancels its read. A step that can allocate much more than its read holds calls [`reserve_read_bytes`] first.
//!
//! Invariant: nothing that the allocator calls here allocates.

use crate::reply_budget::{
    BudgetWaiter, ReplyCharge, STEP_BYTES, Shortage, get_reply_budget, get_unretained_bytes,
};
use crate::{MemoryReservation, has_process_capacity};
use std::cell::Cell;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use vecgraft_model::CommandError;
use vecgraft_model::cancellation::{has_memory_shortage, replace_memory_shortage};

/// A read that holds no more touches no shared memory.
const UNCOUNTED_BYTES: usize = 64 << 10;
/// The first `STEP_BYTES` of each read are exempt, so that large reads cannot delay small ones. All exempt
/// bytes together are at most the budget divided by this.
const EXEMPTION_DIVISOR: usize = 2;
/// Further exemptions must also fit the free memory of the process.
const MIN_EXEMPTION_COUNT: usize = 8;

static EXEMPTION_COUNT: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    /// Allocated minus freed by this thread. It is negative if more blocks of other threads were freed.
    static HELD_BYTES: Cell<isize> = const { Cell::new(0) };
    /// What `METER` covers.
    static COVERED_BYTES: Cell<isize> = const { Cell::new(isize::MAX) };
    static METER: Cell<Option<ReadMeter>> = const { Cell::new(None) };
}

struct Exemption;

impl Exemption {
    fn try_acquire() -> Option<Self> {
        let max_bytes = get_reply_budget() / EXEMPTION_DIVISOR;
        let increment = |count: usize| {
            let byte_count = (count + 1) * STEP_BYTES;
            let fits = || byte_count <= max_bytes && has_process_capacity(byte_count);
            (count < MIN_EXEMPTION_COUNT || fits()).then_some(count + 1)
        };
        let result = EXEMPTION_COUNT.fetch_update(Relaxed, Relaxed, increment);
        result.ok().map(|_| Self)
    }
}

impl Drop for Exemption {
    fn drop(&mut self) {
        EXEMPTION_COUNT.fetch_sub(1, Relaxed);
    }
}

/// The memory of one attempt at a read. The charge follows its peak, because freed pages stay resident for a while.
#[derive(Default)]
pub struct ReadMeter {
    exemption: Option<Exemption>,
    charge: ReplyCharge,
    /// For the temporary copy of a hash, which may exceed the budget.
    excess: MemoryReservation,
    shortage: Option<Shortage>,
}

impl ReadMeter {
    /// Returns a meter that begins with the bytes for which `waiter` waits, if they are free.
    pub fn try_reserve(waiter: &BudgetWaiter) -> Option<Self> {
        Some(Self {
            charge: waiter.try_create_charge()?,
            ..Self::default()
        })
    }

    /// Runs `read`, and returns its output with the charge of its peak. After a shortage, the output
    /// may be incomplete and is dropped.
    #[inline]
    pub fn run_read<Output>(
        self,
        read: impl FnOnce() -> Output,
    ) -> Result<(Output, ReplyCharge), Shortage> {
        run_unmetered(|| {
            self.install_meter();
            let output = read();
            COVERED_BYTES.set(isize::MAX);
            let meter = METER.take().expect("the read must keep its meter");
            match meter.shortage {
                Some(shortage) => {
                    drop(output);
                    Err(shortage.raise_to(meter.charge.get_bytes()))
                }
                None => Ok((output, meter.charge)),
            }
        })
    }

    #[inline]
    fn install_meter(self) {
        let covered_bytes = self.count_uncharged_bytes() + self.charge.get_bytes();
        replace_memory_shortage(self.shortage.is_some());
        METER.set(Some(self));
        COVERED_BYTES.set(covered_bytes as isize);
    }

    #[inline]
    fn count_uncharged_bytes(&self) -> usize {
        (self.exemption.as_ref()).map_or(UNCOUNTED_BYTES, |_| STEP_BYTES) + self.excess.get_bytes()
    }

    /// Returns the charge with which this meter covers `byte_count`.
    fn compute_charge(&mut self, byte_count: usize) -> usize {
        self.exemption = self.exemption.take().or_else(Exemption::try_acquire);
        (byte_count.saturating_sub(self.count_uncharged_bytes())).next_multiple_of(STEP_BYTES)
    }

    fn try_cover(&mut self, byte_count: usize) -> Result<(), Shortage> {
        let charged_bytes = self.compute_charge(byte_count);
        self.charge.try_grow_behind_waiter(charged_bytes)
    }
}

/// Returns `None` outside a read.
fn update_meter<Output>(update: impl FnOnce(&mut ReadMeter) -> Output) -> Option<Output> {
    let mut meter = METER.take()?;
    let output = update(&mut meter);
    meter.install_meter();
    Some(output)
}

/// Like `update_meter`, but a shortage cancels the read.
fn require_memory(
    update: impl FnOnce(&mut ReadMeter) -> Result<(), Shortage>,
) -> Result<(), CommandError> {
    let shortage = update_meter(|meter| {
        meter.shortage = meter.shortage.or_else(|| update(meter).err());
        meter.shortage
    });
    shortage.flatten().map_or(Ok(()), |own| Err(own.into()))
}

#[inline]
pub(crate) fn count_allocated_bytes(byte_count: usize) {
    let held_bytes = HELD_BYTES.get().wrapping_add_unsigned(byte_count);
    HELD_BYTES.set(held_bytes);
    if held_bytes > COVERED_BYTES.get() {
        charge_held_bytes(held_bytes as usize);
    }
}

#[inline]
pub(crate) fn count_freed_bytes(byte_count: usize) {
    HELD_BYTES.set(HELD_BYTES.get().wrapping_sub_unsigned(byte_count));
}

#[cold]
fn charge_held_bytes(held_bytes: usize) {
    update_meter(|meter| {
        if let Err(shortage) = meter.try_cover(held_bytes) {
            meter.shortage.get_or_insert(shortage);
            let charged_bytes = meter.compute_charge(held_bytes);
            meter.charge.set_bytes(charged_bytes);
        }
    });
}

#[inline]
pub(crate) fn is_read_metered() -> bool {
    COVERED_BYTES.get() != isize::MAX
}

/// Fails unless the read on this thread may hold `byte_count` bytes in all.
#[inline]
pub(crate) fn reserve_total_bytes(byte_count: usize) -> Result<(), CommandError> {
    match byte_count <= COVERED_BYTES.get() as usize && !has_memory_shortage() {
        true => Ok(()),
        false => require_memory(|meter| meter.try_cover(byte_count)),
    }
}

/// Lets the read on this thread hold `byte_count` bytes in all if the process has them, whatever the budget.
pub(crate) fn reserve_excess_bytes(byte_count: usize) -> Result<(), CommandError> {
    require_memory(|meter| {
        let excess_bytes = byte_count.saturating_sub(meter.charge.get_bytes());
        let is_needed = byte_count > get_unretained_bytes();
        match !is_needed || meter.excess.try_grow_to(excess_bytes, 0) {
            true => Ok(()),
            false => Err(meter.charge.describe_process_shortage(byte_count)),
        }
    })
}

#[inline]
fn add_held_bytes(byte_count: usize) -> usize {
    (HELD_BYTES.get().saturating_add_unsigned(byte_count)).max(0) as usize
}

/// Fails, and cancels the read on this thread, unless it may allocate `byte_count` more bytes. The caller may
/// hold locks.
#[inline]
pub fn reserve_read_bytes(byte_count: usize) -> Result<(), CommandError> {
    reserve_total_bytes(add_held_bytes(byte_count))
}

/// Fails if the read on this thread has exceeded the budget. The caller may hold locks.
#[inline]
pub fn check_read_memory() -> Result<(), CommandError> {
    reserve_total_bytes(0)
}

/// Like [`reserve_read_bytes`], but the read can go on without those bytes.
pub fn try_reserve_read_bytes(byte_count: usize) -> bool {
    let total_bytes = add_held_bytes(byte_count);
    total_bytes <= COVERED_BYTES.get() as usize
        || update_meter(|meter| meter.try_cover(total_bytes).is_ok()).unwrap_or(true)
}

/// Runs `run`, whose blocks neither count for the read on this thread nor cancel it.
#[inline]
pub fn run_unmetered<Output>(run: impl FnOnce() -> Output) -> Output {
    let (held_bytes, covered_bytes) = (HELD_BYTES.replace(0), COVERED_BYTES.replace(isize::MAX));
    let (meter, has_shortage) = (METER.take(), replace_memory_shortage(false));
    let output = run();
    METER.set(meter);
    replace_memory_shortage(has_shortage);
    HELD_BYTES.set(held_bytes);
    COVERED_BYTES.set(covered_bytes);
    output
}

/// Returns the output of `run`, and the bytes that it has allocated on this thread and not freed.
#[inline]
pub fn measure_held_bytes<Output>(run: impl FnOnce() -> Output) -> (Output, usize) {
    let old_bytes = HELD_BYTES.get();
    let output = run();
    (
        output,
        HELD_BYTES.get().wrapping_sub(old_bytes).max(0) as usize,
    )
}
