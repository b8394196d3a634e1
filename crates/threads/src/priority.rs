//! Sets the scheduling attributes of the calling thread.
#![allow(unsafe_code)]

use std::io;
use std::marker::PhantomData;

/// The shortest that Linux grants.
const COMMIT_TIME_SLICE_NANOSECONDS: u64 = 100_000;
/// Above the default, which is at most 3 ms.
const LONG_TIME_SLICE_NANOSECONDS: u64 = 6_000_000;
/// Selects the kernel's default.
const DEFAULT_TIME_SLICE_NANOSECONDS: u64 = 0;
/// Gives a tenth of a contended core, so a sync still advances on a saturated donor.
const BACKGROUND_NICENESS_INCREMENT: i32 = 10;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Priority {
    /// A commit wakes about eight threads in turn. Since Linux 6.12, a short time slice lets each
    /// preempt a search. It needs no privilege and gives no larger share of the CPU.
    Commit,
    /// Searches, and all work that takes a lock that `apply` needs.
    Normal,
    /// Irreversible. The thread must hold no such lock for longer than a few instructions.
    Background,
    /// Does part of its creator's work: `Background` if the creator is, and otherwise `Normal`.
    Inherited,
}

/// On Linux, niceness belongs to the thread, and new threads inherit it.
pub(crate) fn increase_niceness() -> io::Result<()> {
    Ok(rustix::process::nice(BACKGROUND_NICENESS_INCREMENT).map(drop)?)
}

pub(crate) fn shorten_time_slice() -> io::Result<()> {
    set_time_slice(COMMIT_TIME_SLICE_NANOSECONDS)
}

/// Until it is dropped, lets any thread that wakes preempt the `Normal` thread that created it.
pub struct LongTimeSlice(PhantomData<*const ()>);

impl LongTimeSlice {
    pub fn set_for_current_thread() -> Self {
        // A failure costs only latency.
        let _ = set_time_slice(LONG_TIME_SLICE_NANOSECONDS);
        Self(PhantomData)
    }
}

impl Drop for LongTimeSlice {
    fn drop(&mut self) {
        let _ = set_time_slice(DEFAULT_TIME_SLICE_NANOSECONDS);
    }
}

/// Keeps the niceness and any policy other than the default. New threads do not inherit the slice.
fn set_time_slice(nanoseconds: u64) -> io::Result<()> {
    // SAFETY: `sched_attr` has only integer fields, for which zero is valid.
    let mut attributes: libc::sched_attr = unsafe { std::mem::zeroed() };
    let size = size_of_val(&attributes);
    // SAFETY: The kernel writes at most `size` bytes, the size of `attributes`.
    let mut code =
        unsafe { libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size, 0) };
    if code == 0 && attributes.sched_policy == libc::SCHED_OTHER as u32 {
        attributes.sched_runtime = nanoseconds;
        attributes.sched_flags |= libc::SCHED_FLAG_RESET_ON_FORK as u64;
        // SAFETY: The kernel reads `attributes.size` bytes, which it has set to at most `size`.
        code = unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
    }
    (code == 0)
        .then_some(())
        .ok_or_else(io::Error::last_os_error)
}
