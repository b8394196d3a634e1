//! Keeps several direct writes in flight, because a short one mostly waits for the disk's latency.

use parking_lot::Mutex;
use std::{io, thread};
use vecgraft_disk::AlignedBuffer;
use vecgraft_threads::roles::VECTOR_WRITER;

/// The queue depth grows with the number of writes, so that all take this many disk latencies even
/// behind a deep queue of searches' reads.
const WRITES_PER_THREAD: usize = 64;

/// Calls `run_write` for each of `writes` on up to `max_thread_count` threads, each with its own buffer.
pub(crate) fn run_writes<Write: Send>(
    writes: Vec<Write>,
    max_thread_count: usize,
    run_write: impl Fn(Write, &mut AlignedBuffer) -> io::Result<()> + Sync,
) -> io::Result<()> {
    let thread_count = writes
        .len()
        .div_ceil(WRITES_PER_THREAD)
        .min(max_thread_count);
    let writes = Mutex::new(writes.into_iter());
    let run_remaining_writes = || {
        let mut buffer = AlignedBuffer::default();
        std::iter::from_fn(|| writes.lock().next())
            .try_for_each(|write| run_write(write, &mut buffer))
    };
    thread::scope(|scope| {
        // If a thread cannot be started, the others do its work.
        let spawn_thread = |_| VECTOR_WRITER.spawn_scoped(scope, run_remaining_writes).ok();
        let threads: Vec<_> = (1..thread_count).map_while(spawn_thread).collect();
        let result = run_remaining_writes();
        (threads.into_iter())
            .map(|thread| thread.join().expect("a writer thread must not panic"))
            .fold(result, Result::and)
    })
}
