//! The lock that guards everything that a read sees at one position.
//!
//! `apply` holds it exclusively for about 50 µs. Waking one sleeping reader takes as long on a
//! virtual machine, and `apply` wakes them in turn, so a reader yields for a while before it sleeps.

use parking_lot::{RwLock, RwLockReadGuard};
use std::ops::Deref;
use std::time::{Duration, Instant};

const MAX_YIELD_DURATION: Duration = Duration::from_millis(1);

pub struct PublishLock<State>(RwLock<State>);

impl<State> PublishLock<State> {
    pub fn new(state: State) -> Self {
        Self(RwLock::new(state))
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
        self.0.read()
    }
}

/// How the only writer of a state reaches it.
pub(crate) enum StateAccess<'a, State> {
    /// Reads go on between its calls.
    Shared(&'a PublishLock<State>),
    Exclusive(&'a mut State),
}

impl<State> StateAccess<'_, State> {
    pub fn read_state<Output>(&self, read: impl FnOnce(&State) -> Output) -> Output {
        match self {
            Self::Shared(lock) => read(&lock.read()),
            Self::Exclusive(state) => read(state),
        }
    }

    pub fn write_state<Output>(&mut self, write: impl FnOnce(&mut State) -> Output) -> Output {
        match self {
            Self::Shared(lock) => write(&mut lock.write()),
            Self::Exclusive(state) => write(state),
        }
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
