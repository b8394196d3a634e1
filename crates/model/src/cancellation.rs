//! Ends or pauses a read between two of its bounded steps.
//!
//! The flag and the scheduler belong to the reading thread, so that every kind of read has them without
//! passing them on.

use crate::CommandError;
use std::any::Any;
use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

thread_local! {
    static IS_CANCELLED: RefCell<Option<Arc<AtomicBool>>> = const { RefCell::new(None) };
    /// The allocator sets it when the read exceeds its budget.
    static HAS_MEMORY_SHORTAGE: Cell<bool> = const { Cell::new(false) };
    static SCHEDULER: RefCell<Option<Box<dyn ReadScheduler>>> = const { RefCell::new(None) };
}

/// Decides when the read on its thread runs.
pub trait ReadScheduler: Any {
    /// Returns whether the read should release its locks for [`Self::schedule_read`].
    fn is_due(&self) -> bool;

    /// Blocks until the read may continue. Returns false to cancel it.
    fn schedule_read(&mut self) -> bool;
}

/// Runs `read` under `scheduler`. Call it inside [`CancellationGuard::wrap_read`].
pub fn run_scheduled<Scheduler: ReadScheduler, Output>(
    scheduler: Scheduler,
    read: impl FnOnce() -> Output,
) -> (Scheduler, Output) {
    SCHEDULER.set(Some(Box::new(scheduler)));
    let output = read();
    let scheduler =
        (SCHEDULER.take()).and_then(|scheduler| (scheduler as Box<dyn Any>).downcast().ok());
    (
        *scheduler.expect("run_scheduled must not be nested"),
        output,
    )
}

/// Calls `switch_stack`, in which other reads may run on this thread, and restores this read's state.
pub fn suspend_read<Output>(switch_stack: impl FnOnce() -> Output) -> Output {
    let (flag, scheduler) = (IS_CANCELLED.take(), SCHEDULER.take());
    let output = switch_stack();
    IS_CANCELLED.set(flag);
    SCHEDULER.set(scheduler);
    output
}

/// Cancels its reads when it is dropped.
#[derive(Default)]
pub struct CancellationGuard(Arc<AtomicBool>);

impl CancellationGuard {
    /// Returns a function that runs `read`. Once `self` is dropped, each further step of it fails.
    pub fn wrap_read<Input: ?Sized, Output, Read: FnOnce(&Input) -> Output>(
        &self,
        read: Read,
    ) -> impl FnOnce(&Input) -> Output + use<Input, Output, Read> {
        let is_cancelled = self.0.clone();
        move |input| {
            IS_CANCELLED.set(Some(is_cancelled));
            let output = read(input);
            IS_CANCELLED.set(None);
            output
        }
    }
}

impl Drop for CancellationGuard {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

/// A shortage cancels the read on this thread. Returns the former value.
#[inline]
pub fn replace_memory_shortage(has_shortage: bool) -> bool {
    HAS_MEMORY_SHORTAGE.replace(has_shortage)
}

#[inline]
pub fn has_memory_shortage() -> bool {
    HAS_MEMORY_SHORTAGE.get()
}

#[inline]
pub fn is_cancelled() -> bool {
    has_memory_shortage()
        || IS_CANCELLED.with_borrow(|flag| flag.as_ref().is_some_and(|flag| flag.load(Relaxed)))
}

/// Returns whether the read on this thread should release its locks and call [`check_cancellation`].
#[inline]
pub fn is_scheduling_due() -> bool {
    SCHEDULER.with_borrow(|scheduler| {
        scheduler
            .as_ref()
            .is_some_and(|scheduler| scheduler.is_due())
    })
}

/// Fails if the read on this thread was cancelled. Other reads can run meanwhile, on this thread too, so the
/// caller must hold no lock and no borrow of a thread-local value.
#[inline]
pub fn check_cancellation() -> Result<(), CommandError> {
    if is_scheduling_due() && !has_memory_shortage() {
        call_scheduler();
    }
    match is_cancelled() {
        true => Err(describe_cancellation()),
        false => Ok(()),
    }
}

pub fn describe_cancellation() -> CommandError {
    CommandError::Timeout("the read was cancelled".to_owned())
}

#[cold]
fn call_scheduler() {
    let mut scheduler = SCHEDULER.take();
    let may_continue = (scheduler.as_mut()).is_none_or(|scheduler| scheduler.schedule_read());
    SCHEDULER.set(scheduler);
    if !may_continue {
        IS_CANCELLED.with_borrow(|flag| flag.iter().for_each(|flag| flag.store(true, Relaxed)));
    }
}
