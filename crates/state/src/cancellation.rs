//! Lets another thread end a read between two of its bounded steps.
//!
//! The flag belongs to the reading thread, so that every kind of read has it without passing it on.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use vecgraft_model::CommandError;

thread_local! {
    static IS_CANCELLED: RefCell<Option<Arc<AtomicBool>>> = const { RefCell::new(None) };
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

/// Fails if the read on this thread was cancelled.
#[inline]
pub fn check_cancellation() -> Result<(), CommandError> {
    match IS_CANCELLED.with_borrow(|flag| flag.as_ref().is_some_and(|flag| flag.load(Relaxed))) {
        true => Err(CommandError::Timeout("the read was cancelled".to_owned())),
        false => Ok(()),
    }
}
