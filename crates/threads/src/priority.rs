//! Sets the scheduling attributes of the calling thread.
#![allow(unsafe_code)]

use std::io;

/// The shortest that Linux grants.
const SHORT_TIME_SLICE_NANOSECONDS: u64 = 100_000;
/// Gives each thread a quarter of a contended core. A fetch has up to one connection for each core, so that
/// is the share of a sync on a saturated node. A link of 10 Gbit/s needs one to three cores on each end.
const BACKGROUND_NICENESS_INCREMENT: i32 = 5;
/// A member of a swarm has about 16 connections however few its cores. On fewer cores than this, a quarter for
/// each would starve the applier, so each gets a tenth.
const MIN_LARGE_CORE_COUNT: usize = 8;
const SMALL_NODE_NICENESS_INCREMENT: i32 = 10;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Priority {
    /// A commit wakes about eight threads in turn. Since Linux 6.12, a short time slice lets each
    /// preempt a search. It needs no privilege and gives no larger share of the CPU.
    Commit,
    /// Searches, and all work that takes a lock that `apply` needs.
    Normal,
    /// Irreversible. The thread must hold no such lock for longer than a few instructions. It has the short
    /// time slice too: it sleeps for each socket buffer, and would then wait for a whole slice of a search.
    Background,
    /// Does part of its creator's work: `Background` if the creator is, and otherwise `Normal`.
    Inherited,
}

/// On Linux, niceness belongs to the thread, and new threads inherit it.
pub(crate) fn increase_niceness(core_count: usize) -> io::Result<()> {
    let increment = match core_count < MIN_LARGE_CORE_COUNT {
        true => SMALL_NODE_NICENESS_INCREMENT,
        false => BACKGROUND_NICENESS_INCREMENT,
    };
    Ok(rustix::process::nice(increment).map(drop)?)
}

/// Gives the thread the time slice of `priority` in place of its creator's. It keeps the niceness, and any
/// policy other than the default. `SCHED_FLAG_RESET_ON_FORK` would also reset a negative niceness.
pub(crate) fn set_time_slice(priority: Priority) -> io::Result<()> {
    // SAFETY: `sched_attr` has only integer fields, for which zero is valid.
    let mut attributes: libc::sched_attr = unsafe { std::mem::zeroed() };
    let size = size_of_val(&attributes);
    // SAFETY: The kernel writes at most `size` bytes, the size of `attributes`.
    let mut code =
        unsafe { libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size, 0) };
    if code == 0 && attributes.sched_policy == libc::SCHED_OTHER as u32 {
        // Zero selects the kernel's default.
        let is_short = matches!(priority, Priority::Commit | Priority::Background);
        attributes.sched_runtime = SHORT_TIME_SLICE_NANOSECONDS * u64::from(is_short);
        // SAFETY: The kernel reads `attributes.size` bytes, which it has set to at most `size`.
        code = unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
    }
    (code == 0)
        .then_some(())
        .ok_or_else(io::Error::last_os_error)
}
