//! The lock that guards everything that a read sees at one position.
//!
//! `apply` holds it exclusively for about 50 µs. Waking one sleeping reader takes as long on a
//! virtual machine, and `apply` wakes them in turn, so a reader yields for a while before it sleeps.

use parking_lot::{RwLock, RwLockReadGuard};
use std::ops::Deref;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

const MAX_YIELD_DURATION: Duration = Duration::from_millis(1);

/// The flag is set when a reader has to sleep.
pub struct PublishLock<State>(RwLock<State>, AtomicBool);

impl<State> PublishLock<State> {
    pub fn new(state: State) -> Self {
        Self(RwLock::new(state), AtomicBool::new(false))
    }

    #[inline]
    pub fn read(&self) -> RwLockReadGuard<'_, State> {
        self.0.try_read().unwrap_or_else(|| self.wait_for_writer())
    }

    #[cold]
    fn wait_for_writer(&self) -> RwLockReadGuard<'_, State> {
        let start_time = Instant::now();
        while self.0.is_locked_exclusive() && start_time.elapsed() < MAX_YIELD_DURATION {
            std::thread::yield_now();
        }
        self.0.try_read().unwrap_or_else(|| {
            self.1.store(true, Relaxed);
            self.0.read()
        })
    }

    /// Returns whether a reader has gone to sleep since the last call.
    pub(crate) fn take_contention(&self) -> bool {
        self.1.swap(false, Relaxed)
    }
}

impl<State> Deref for PublishLock<State> {
    type Target = RwLock<State>;

    fn deref(&self) -> &RwLock<State> {
        &self.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn read_the_complete_write_after_a_short_and_a_long_hold() {
        for hold_duration in [MAX_YIELD_DURATION / 10, MAX_YIELD_DURATION * 10] {
            let lock = PublishLock::new(0);
            std::thread::scope(|scope| {
                let mut guard = lock.write();
                let reader = scope.spawn(|| *lock.read());
                std::thread::sleep(hold_duration);
                *guard = 1;
                drop(guard);
                assert_eq!(reader.join().unwrap(), 1);
            });
        }
    }
}
