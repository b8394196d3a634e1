//! Lets the threads on a commit's path preempt the threads that search.
//!
//! A commit wakes about eight threads in turn, and on busy cores each would wait for the time slice
//! of a search to end. Since Linux 6.12, a waking thread with a shorter slice runs first. It needs no
//! privilege and gets no larger share of the CPU. Older kernels ignore the request.
#![allow(unsafe_code)]

use std::io;

/// The shortest that Linux grants.
const TIME_SLICE_NANOSECONDS: u64 = 100_000;

/// Applies to the calling thread, and not to those that it starts.
pub(crate) fn request_short_time_slice() {
    if let Err(error) = set_time_slice(TIME_SLICE_NANOSECONDS) {
        tracing::debug!(%error, "cannot shorten the thread's time slice");
    }
}

/// Keeps the thread's niceness, and leaves a thread with another policy than the default alone.
fn set_time_slice(nanoseconds: u64) -> io::Result<()> {
    let mut attributes = get_attributes()?;
    if attributes.sched_policy != libc::SCHED_OTHER as u32 {
        return Ok(());
    }
    attributes.sched_runtime = nanoseconds;
    attributes.sched_flags |= libc::SCHED_FLAG_RESET_ON_FORK as u64;
    // SAFETY: The kernel reads `attributes.size` bytes, which `sched_getattr` set to at most the
    // size of `attributes`.
    match unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

fn get_attributes() -> io::Result<libc::sched_attr> {
    // SAFETY: `sched_attr` has only integer fields, for which zero is valid.
    let mut attributes: libc::sched_attr = unsafe { std::mem::zeroed() };
    let byte_count = size_of_val(&attributes);
    // SAFETY: The kernel writes at most `byte_count` bytes, the size of `attributes`.
    match unsafe {
        libc::syscall(
            libc::SYS_sched_getattr,
            0,
            &raw mut attributes,
            byte_count,
            0,
        )
    } {
        0 => Ok(attributes),
        _ => Err(io::Error::last_os_error()),
    }
}
