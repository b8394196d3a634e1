//! Reports which pages of a file are cached, and starts their writeback.
#![allow(unsafe_code)]

use fs_err::File;
use memmap2::{MmapOptions, MmapRaw};
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;

/// Pages that one `mincore` call examines.
const QUERY_PAGE_COUNT: usize = 64;

/// A view of a file's pages in the page cache. It does no disk I/O, whereas a read with
/// `RWF_NOWAIT` starts to fetch a page that it misses.
pub struct CachedPages {
    /// The file at its length when the view was created. Its bytes are never accessed.
    mapping: MmapRaw,
}

impl CachedPages {
    pub(crate) fn new(file: &File) -> io::Result<Self> {
        let mapping = MmapOptions::new().map_raw_read_only(file)?;
        Ok(Self { mapping })
    }

    pub(crate) fn get_byte_count(&self) -> u64 {
        self.mapping.len() as u64
    }

    /// Returns whether a cached write to `bytes` would need no disk read: each page is cached or
    /// lies past the end of the file. The kernel may evict a page right after the call.
    pub fn covers_range(&self, bytes: Range<u64>) -> bool {
        let page_bytes = rustix::param::page_size();
        let start = bytes.start as usize / page_bytes * page_bytes;
        let end = (bytes.end as usize).min(self.mapping.len());
        (start..end)
            .step_by(QUERY_PAGE_COUNT * page_bytes)
            .all(|offset| {
                let page_count = (end - offset).div_ceil(page_bytes).min(QUERY_PAGE_COUNT);
                let address = self.mapping.as_mut_ptr().wrapping_add(offset);
                let mut flags = [0u8; QUERY_PAGE_COUNT];
                // SAFETY: The kernel writes one byte for each of `page_count` pages, and `flags`
                // has at least that many. It does not access the bytes at `address`.
                let status = unsafe {
                    libc::mincore(address.cast(), page_count * page_bytes, flags.as_mut_ptr())
                };
                status == 0 && flags[..page_count].iter().all(|flag| flag & 1 == 1)
            })
    }
}

/// Submits the dirty pages of `file` to the disk and does not wait for them. The next `fdatasync`
/// reports a write that fails.
pub(crate) fn start_writeback(file: &File) {
    // SAFETY: The call takes no pointer, and `file` keeps the descriptor open.
    // If it is refused, the kernel writes the pages on its own schedule.
    unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, libc::SYNC_FILE_RANGE_WRITE) };
}
