//! Writes log lines to standard error without waiting for its reader.
//!
//! Threads log while they hold locks that a commit needs, so a full pipe, socket or terminal must
//! not block them. A regular file has no reader. It is written directly, so that a crash loses no line.

use parking_lot::{Condvar, Mutex};
use rustix::fs::{FileType, fstat};
use std::io::{self, Write, stderr};
use std::mem::take;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tracing_subscriber::fmt::writer::BoxMakeWriter;
use vecgraft_threads::roles::LOG_OUTPUT;

/// Lines are dropped while this many bytes wait.
const MAX_QUEUED_BYTES: usize = 1 << 20;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);

struct Queue {
    bytes: Vec<u8>,
    dropped_line_count: u64,
    is_writing: bool,
}

static QUEUE: Mutex<Queue> = Mutex::new(Queue {
    bytes: Vec::new(),
    dropped_line_count: 0,
    is_writing: false,
});
static IS_QUEUE_USED: AtomicBool = AtomicBool::new(false);
static QUEUE_CHANGED: Condvar = Condvar::new();

/// The subscriber passes each line in one call.
struct QueueWriter;

impl Write for QueueWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut queue = QUEUE.lock();
        match queue.bytes.len() < MAX_QUEUED_BYTES {
            true => queue.bytes.extend_from_slice(line),
            false => queue.dropped_line_count += 1,
        }
        QUEUE_CHANGED.notify_all();
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub(crate) fn create_log_writer() -> io::Result<BoxMakeWriter> {
    if FileType::from_raw_mode(fstat(stderr())?.st_mode) == FileType::RegularFile {
        return Ok(BoxMakeWriter::new(stderr));
    }
    LOG_OUTPUT.spawn(write_queued_lines)?;
    IS_QUEUE_USED.store(true, Relaxed);
    Ok(BoxMakeWriter::new(|| QueueWriter))
}

/// Prints the process's last line. After a server has run, a blocked reader cannot delay the exit.
pub fn print_final_line(text: &str) {
    if !IS_QUEUE_USED.load(Relaxed) {
        return eprintln!("{text}");
    }
    let _ = QueueWriter.write_all(format!("{text}\n").as_bytes());
    flush_log_output();
}

/// Waits up to `FLUSH_TIMEOUT` until the queued lines are written. Call it before the process exits.
pub(crate) fn flush_log_output() {
    let is_pending = |queue: &mut Queue| queue.is_writing || !queue.bytes.is_empty();
    QUEUE_CHANGED.wait_while_for(&mut QUEUE.lock(), is_pending, FLUSH_TIMEOUT);
}

fn write_queued_lines() {
    loop {
        let mut queue = QUEUE.lock();
        queue.is_writing = false;
        QUEUE_CHANGED.notify_all();
        QUEUE_CHANGED.wait_while(&mut queue, |queue| queue.bytes.is_empty());
        let (bytes, dropped_line_count) =
            (take(&mut queue.bytes), take(&mut queue.dropped_line_count));
        queue.is_writing = true;
        drop(queue);
        if dropped_line_count > 0 {
            tracing::warn!(
                dropped_line_count,
                "dropped log lines because standard error was not read"
            );
        }
        // One write for each line keeps it whole in a pipe that other processes share.
        for line in bytes.split_inclusive(|byte| *byte == b'\n') {
            // A closed standard error leaves nowhere to report the failure.
            let _ = stderr().write_all(line);
        }
    }
}
