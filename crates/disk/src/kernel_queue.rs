//! Linux's native asynchronous I/O, for direct reads. Unlike io_uring, the default seccomp profiles of
//! Docker and containerd allow it.
//!
//! Invariant: the queue owns each buffer from its submission until the kernel has reported all of its
//! reads, or has destroyed the context.
#![allow(unsafe_code)]
#![allow(
    clippy::disallowed_methods,
    reason = "these system calls change no thread"
)]

use crate::AlignedBuffer;
use rustix::event::{EventfdFlags, eventfd};
use rustix::io::ReadWriteFlags;
use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// Ranges in one batch.
pub const MAX_RANGE_COUNT: usize = 64;
/// From `linux/aio_abi.h`.
const IOCB_CMD_PREAD: u16 = 0;
const IOCB_FLAG_RESFD: u32 = 1;
/// Completions that one system call collects.
const EVENT_BUFFER_LENGTH: usize = 128;

/// `struct iocb` on a little-endian machine. The `libc` crate has it only for glibc.
#[derive(Default)]
#[repr(C)]
struct ControlBlock {
    data: u64,
    key: u32,
    read_flags: u32,
    opcode: u16,
    priority: i16,
    file: u32,
    address: u64,
    byte_count: u64,
    offset: u64,
    reserved: u64,
    flags: u32,
    signal: u32,
}

/// `struct io_event`.
#[derive(Clone, Copy, Default)]
#[repr(C)]
struct Event {
    data: u64,
    control_block: u64,
    result: i64,
    second_result: i64,
}

/// Fills `destination` of a batch's buffer from `offset`. Both are aligned for direct I/O.
#[derive(Clone)]
pub(crate) struct DirectRead {
    pub offset: u64,
    pub destination: Range<usize>,
}

pub(crate) struct ReadBatch<Owner> {
    pub owner: Owner,
    pub buffer: AlignedBuffer,
    /// The bytes that each read has returned: 0 if it failed, or would have blocked.
    pub byte_counts: Vec<usize>,
    unfinished_count: usize,
}

pub(crate) struct KernelQueue<Owner> {
    context: libc::c_ulong,
    batches: HashMap<u32, ReadBatch<Owner>>,
    next_id: u32,
}

/// Returns an eventfd that the calling thread's runtime polls.
pub(crate) fn create_signal() -> io::Result<AsyncFd<OwnedFd>> {
    let signal = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
    // SAFETY: An `OwnedFd` keeps one descriptor open until it is dropped.
    Ok(unsafe { AsyncFd::register_with_interest(signal, Interest::READABLE) }?)
}

impl<Owner> KernelQueue<Owner> {
    /// Fails if the system's `fs.aio-max-nr` has no capacity for `depth` reads.
    pub fn new(depth: usize) -> io::Result<Self> {
        let mut context: libc::c_ulong = 0;
        // SAFETY: The kernel writes one `aio_context_t`, which is an unsigned long, to `context`.
        if unsafe { libc::syscall(libc::SYS_io_setup, depth, &raw mut context) } < 0 {
            return Err(io::Error::last_os_error());
        }
        Ok(Self {
            context,
            batches: HashMap::new(),
            next_id: 0,
        })
    }

    /// Starts `reads`. Given an eventfd `signal` it does not block, and each completion signals that.
    /// Returns the batch if the kernel has accepted none. Panics unless the destinations lie in `buffer`.
    pub fn submit_reads(
        &mut self,
        file: BorrowedFd,
        signal: Option<BorrowedFd>,
        reads: &[DirectRead],
        mut buffer: AlignedBuffer,
        owner: Owner,
    ) -> Option<ReadBatch<Owner>> {
        while self.batches.contains_key(&self.next_id) {
            self.next_id = self.next_id.wrapping_add(1);
        }
        let byte_count = buffer.as_ref().len();
        let address = (buffer.get_bytes_mut(byte_count).as_mut_ptr()).expose_provenance();
        let create_block = |(read, index): (&DirectRead, u64)| {
            let Range { start, end } = read.destination;
            assert!(
                start < end && end <= byte_count,
                "destination {start}..{end} is not within byte_count {byte_count}"
            );
            ControlBlock {
                data: u64::from(self.next_id) << u32::BITS | index,
                read_flags: signal.map_or(0, |_| ReadWriteFlags::NOWAIT.bits()),
                opcode: IOCB_CMD_PREAD,
                file: file.as_raw_fd() as u32,
                address: (address + start) as u64,
                byte_count: (end - start) as u64,
                offset: read.offset,
                flags: signal.map_or(0, |_| IOCB_FLAG_RESFD),
                signal: signal.map_or(0, |signal| signal.as_raw_fd() as u32),
                ..ControlBlock::default()
            }
        };
        let mut blocks: Vec<_> = reads.iter().zip(0..).map(create_block).collect();
        let pointers: Vec<_> = blocks.iter_mut().map(std::ptr::from_mut).collect();
        // SAFETY: The kernel uses `blocks` only during the call. It later writes to the destinations,
        // which the assertion has checked. By the module's invariant nothing else uses or frees them
        // meanwhile, and moving an `AlignedBuffer` does not move its bytes.
        let submitted_count = unsafe {
            libc::syscall(
                libc::SYS_io_submit,
                self.context,
                pointers.len(),
                pointers.as_ptr(),
            )
        };
        let batch = ReadBatch {
            owner,
            buffer,
            byte_counts: vec![0; reads.len()],
            unfinished_count: submitted_count.max(0) as usize,
        };
        match batch.unfinished_count {
            0 => Some(batch),
            _ => self.batches.insert(self.next_id, batch),
        }
    }

    /// Calls `finish` with each batch whose reads have all ended, and `report_progress` with the owner
    /// of any other and a number of newly ended reads. With `waits` it returns once all have ended, or
    /// on a signal.
    pub fn collect_batches(
        &mut self,
        waits: bool,
        mut report_progress: impl FnMut(&mut Owner, usize),
        mut finish: impl FnMut(ReadBatch<Owner>),
    ) {
        let mut events = [Event::default(); EVENT_BUFFER_LENGTH];
        loop {
            let min_count = match waits {
                true => (self.batches.values().map(|batch| batch.unfinished_count)).sum(),
                false => 0,
            };
            // SAFETY: The kernel writes at most `events.len()` events. The timeout may be null.
            let event_count = unsafe {
                libc::syscall(
                    libc::SYS_io_getevents,
                    self.context,
                    events.len().min(min_count),
                    events.len(),
                    events.as_mut_ptr(),
                    std::ptr::null::<libc::timespec>(),
                )
            };
            let get_id = |event: &Event| (event.data >> u32::BITS) as u32;
            let new_events = &events[..event_count.max(0) as usize];
            for run in new_events.chunk_by(|left, right| get_id(left) == get_id(right)) {
                let id = get_id(&run[0]);
                let batch = (self.batches.get_mut(&id)).expect("an event belongs to a batch");
                for event in run {
                    batch.byte_counts[event.data as u32 as usize] = event.result.max(0) as usize;
                }
                batch.unfinished_count -= run.len();
                if batch.unfinished_count > 0 {
                    report_progress(&mut batch.owner, run.len());
                } else if let Some(batch) = self.batches.remove(&id) {
                    finish(batch);
                }
            }
            if event_count < events.len() as libc::c_long {
                return;
            }
        }
    }
}

impl<Owner> Drop for KernelQueue<Owner> {
    fn drop(&mut self) {
        // SAFETY: The call takes no pointer. It returns once no read of the context is running.
        if unsafe { libc::syscall(libc::SYS_io_destroy, self.context) } < 0 {
            std::mem::forget(std::mem::take(&mut self.batches));
        }
    }
}
