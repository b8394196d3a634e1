//! Writes a line to standard error before a signal ends the process.
//!
//! The standard library reports only an overflow of a thread's own stack, and a search runs on another one.
//! A handler may not allocate or lock, so the line bypasses the log subscriber.
#![allow(unsafe_code)]

use libc::{c_int, c_void, siginfo_t};
use std::io::{self, Write};

/// A full pipe delays the end by no more than this.
const WRITE_TIMEOUT_MS: c_int = 2000;
/// The signals whose default action ends the process, without those that it handles or ignores.
const FATAL_SIGNALS: [(c_int, &str); 12] = [
    (libc::SIGABRT, "SIGABRT"),
    (libc::SIGBUS, "SIGBUS"),
    (libc::SIGFPE, "SIGFPE"),
    (libc::SIGHUP, "SIGHUP"),
    (libc::SIGILL, "SIGILL"),
    (libc::SIGQUIT, "SIGQUIT"),
    (libc::SIGSEGV, "SIGSEGV"),
    (libc::SIGSYS, "SIGSYS"),
    (libc::SIGUSR1, "SIGUSR1"),
    (libc::SIGUSR2, "SIGUSR2"),
    (libc::SIGXCPU, "SIGXCPU"),
    (libc::SIGXFSZ, "SIGXFSZ"),
];

/// A signal that the parent process has set to be ignored, as `nohup` does, stays ignored. Another
/// signal cannot get a further handler, because this one ends the process.
pub fn install_fatal_signal_handlers() -> io::Result<()> {
    for (signal, _) in FATAL_SIGNALS {
        // SAFETY: Zero is valid for each field of `sigaction`, and the kernel writes only that struct.
        // `report_signal` has the signature that `SA_SIGINFO` requires, and is async-signal-safe.
        let code = unsafe {
            let mut action: libc::sigaction = std::mem::zeroed();
            libc::sigaction(signal, std::ptr::null(), &raw mut action);
            if action.sa_sigaction == libc::SIG_IGN {
                continue;
            }
            action.sa_sigaction = report_signal as *const () as usize;
            // The standard library gives each thread an alternate stack, which an overflow leaves intact.
            action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK | libc::SA_RESETHAND;
            libc::sigaction(signal, &raw const action, std::ptr::null_mut())
        };
        if code != 0 {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(())
}

extern "C" fn report_signal(signal: c_int, info: *mut siginfo_t, _context: *mut c_void) {
    let mut buffer = [0; 192];
    // SAFETY: With `SA_SIGINFO`, the kernel passes a valid `siginfo_t`.
    let line = format_line(signal, unsafe { &*info }, &mut buffer);
    let mut output = libc::pollfd {
        fd: libc::STDERR_FILENO,
        events: libc::POLLOUT,
        revents: 0,
    };
    // SAFETY: The calls are async-signal-safe, and each pointer is valid for the length passed.
    // `SA_RESETHAND` has restored the default action, which the raised signal takes at the return.
    unsafe {
        if libc::poll(&raw mut output, 1, WRITE_TIMEOUT_MS) == 1 {
            libc::write(output.fd, line.as_ptr().cast(), line.len());
        }
        // The kernel discards the raised signal in the first process of a container.
        if libc::getpid() == 1 {
            libc::_exit(128 + signal);
        }
        libc::raise(signal);
    }
}

fn format_line<'a>(signal: c_int, info: &siginfo_t, buffer: &'a mut [u8]) -> &'a [u8] {
    let entry = FATAL_SIGNALS.iter().find(|(number, _)| *number == signal);
    let signal_name = entry.map_or("a signal", |(_, name)| name);
    let mut name = [0u8; 16];
    // SAFETY: `PR_GET_NAME` writes at most 16 bytes. Both fields of the union in `info` are plain integers.
    let (process_id, address) = unsafe {
        libc::prctl(libc::PR_GET_NAME, name.as_mut_ptr());
        (info.si_pid(), info.si_addr())
    };
    let thread_name = str::from_utf8(&name)
        .unwrap_or_default()
        .trim_end_matches('\0');
    let mut cursor = io::Cursor::new(buffer);
    // A line that does not fit is cut.
    let _ = match info.si_code {
        ..=libc::SI_USER => writeln!(cursor, "fatal: {signal_name} from process {process_id}"),
        code => writeln!(
            cursor,
            "fatal: {signal_name} in thread {thread_name}, with code {code} and address {address:p}"
        ),
    };
    let byte_count = cursor.position() as usize;
    &cursor.into_inner()[..byte_count]
}
