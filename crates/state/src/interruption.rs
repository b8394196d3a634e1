//! Lets the caller of a read stop it, or pause it, between its bounded steps.
//!
//! The monitor belongs to the thread, so that every kind of read has it without passing it on.
//!
//! Invariants: a monitor never runs under the publish lock. After its first error every check
//! fails, and [`run_monitored`] returns that error, whatever the read produced.

use rustix::time::{ClockId, clock_gettime};
use std::cell::{Cell, RefCell};
use std::time::{Duration, Instant};
use vecgraft_model::CommandError;

/// Most searches are shorter, and so make no system call.
const FIRST_CHECK_DELAY: Duration = Duration::from_micros(500);
/// Between two calls of a monitor. Reading the thread's CPU time takes a thousandth of it.
const CHECK_INTERVAL: Duration = Duration::from_micros(250);

struct Monitor {
    check_read: Box<dyn FnMut(Duration) -> Result<(), CommandError>>,
    /// The thread's CPU time at the first check.
    first_cpu_time: Option<Duration>,
    error: Option<CommandError>,
}

thread_local! {
    /// Set exactly while `MONITOR` is.
    static NEXT_CHECK_TIME: Cell<Option<Instant>> = const { Cell::new(None) };
    static MONITOR: RefCell<Option<Monitor>> = const { RefCell::new(None) };
}

/// Runs `read`, and calls `check_read` at intervals with the CPU time that it has used. `check_read`
/// may block, and its error becomes the read's.
pub fn run_monitored<Output>(
    check_read: impl FnMut(Duration) -> Result<(), CommandError> + 'static,
    read: impl FnOnce() -> Output,
) -> Result<Output, CommandError> {
    NEXT_CHECK_TIME.set(Some(Instant::now() + FIRST_CHECK_DELAY));
    MONITOR.set(Some(Monitor {
        check_read: Box::new(check_read),
        first_cpu_time: None,
        error: None,
    }));
    let output = read();
    NEXT_CHECK_TIME.set(None);
    let error = MONITOR.take().and_then(|monitor| monitor.error);
    error.map_or(Ok(output), Err)
}

/// Returns whether [`check_interruption`] has work to do, so that the caller must release its lock.
#[inline]
pub fn is_check_due() -> bool {
    NEXT_CHECK_TIME
        .get()
        .is_some_and(|time| Instant::now() >= time)
}

/// Fails if the read must stop. It can block, so the caller must hold no lock.
#[inline]
pub fn check_interruption() -> Result<(), CommandError> {
    match is_check_due() {
        true => MONITOR.with_borrow_mut(|monitor| monitor.as_mut().map_or(Ok(()), call_monitor)),
        false => Ok(()),
    }
}

#[cold]
fn call_monitor(monitor: &mut Monitor) -> Result<(), CommandError> {
    if monitor.error.is_none() {
        let now = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
        let cpu_time = FIRST_CHECK_DELAY + (now - *monitor.first_cpu_time.get_or_insert(now));
        monitor.error = (monitor.check_read)(cpu_time).err();
    }
    match &monitor.error {
        Some(error) => Err(error.clone()),
        None => {
            NEXT_CHECK_TIME.set(Some(Instant::now() + CHECK_INTERVAL));
            Ok(())
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fail_every_check_after_the_monitor_fails_and_none_after_the_read() {
        let (error, max_cpu_time) = (CommandError::Timeout("test".into()), 4 * FIRST_CHECK_DELAY);
        let mut pending_error = Some(error.clone());
        let check_read = move |cpu_time| {
            (pending_error.take_if(|_| cpu_time > max_cpu_time)).map_or(Ok(()), Err)
        };
        let result = run_monitored(check_read, || {
            while check_interruption().is_ok() {}
            assert_eq!(check_interruption(), Err(error.clone()));
        });
        assert_eq!((result, check_interruption()), (Err(error), Ok(())));
    }
}
