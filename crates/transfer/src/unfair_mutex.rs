//! A mutex for data that many low-priority threads share.
//!
//! `parking_lot` hands a contended mutex to a sleeping thread. On a machine without an idle core
//! that thread runs much later, so the queue of waiters never empties and the whole fetch stalls.
//! The standard mutex goes to whichever thread is running.

use std::sync::{Mutex, MutexGuard};

#[derive(Default)]
pub struct UnfairMutex<Value>(Mutex<Value>);

impl<Value> UnfairMutex<Value> {
    pub fn new(value: Value) -> Self {
        Self(Mutex::new(value))
    }

    pub fn lock(&self) -> MutexGuard<'_, Value> {
        self.0.lock().expect("a panic ends the process")
    }
}
