//! The lock that guards everything that a read sees at one position.
//!
//! `apply` holds it exclusively for 20 µs to 1 ms. Waking one sleeping reader takes 50 µs on a
//! virtual machine, and `apply` wakes them in turn, so a reader yields for a while before it sleeps.

use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};
use std::ops::Deref;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

const MAX_YIELD_DURATION: Duration = Duration::from_millis(1);
/// A writer waits this long for the readers that its last hold has delayed. A reader that needs
/// longer is not running.
const MAX_HANDOFF_DURATION: Duration = Duration::from_micros(50);

pub struct PublishLock<State> {
    lock: RwLock<State>,
    waiting_reader_count: AtomicUsize,
}

impl<State> PublishLock<State> {
    pub fn new(state: State) -> Self {
        Self {
            lock: RwLock::new(state),
            waiting_reader_count: AtomicUsize::new(0),
        }
    }

    #[inline]
    pub fn read(&self) -> RwLockReadGuard<'_, State> {
        self.lock
            .try_read()
            .unwrap_or_else(|| self.wait_for_writer())
    }

    #[cold]
    fn wait_for_writer(&self) -> RwLockReadGuard<'_, State> {
        let start_time = Instant::now();
        self.waiting_reader_count.fetch_add(1, Relaxed);
        while self.lock.is_locked_exclusive() && start_time.elapsed() < MAX_YIELD_DURATION {
            std::thread::yield_now();
        }
        let guard = self.lock.read();
        self.waiting_reader_count.fetch_sub(1, Relaxed);
        guard
    }

    /// Lets the waiting readers go first. They do not queue, so consecutive holds would starve them.
    pub(crate) fn write_after_readers(&self) -> RwLockWriteGuard<'_, State> {
        let start_time = Instant::now();
        while self.waiting_reader_count.load(Relaxed) > 0
            && start_time.elapsed() < MAX_HANDOFF_DURATION
        {
            std::hint::spin_loop();
        }
        self.lock.write()
    }
}

impl<State> Deref for PublishLock<State> {
    type Target = RwLock<State>;

    fn deref(&self) -> &RwLock<State> {
        &self.lock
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
