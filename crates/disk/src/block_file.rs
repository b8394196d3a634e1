//! Bulk file I/O that bypasses the page cache where alignment and the file system allow it.

use crate::directory::get_tmpfs_limit;
use crate::page_cache::{CachedPages, start_writeback};
use fs_err::os::unix::fs::{FileExt, OpenOptionsExt};
use fs_err::{File, OpenOptions};
use rustix::fs::{Advice, AtFlags, FallocateFlags, OFlags, StatxFlags};
use rustix::io::{Errno, ReadWriteFlags, preadv2};
use std::io::{self, IoSliceMut};
use std::num::NonZeroU64;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// An alignment of addresses, offsets and lengths that direct I/O accepts on every disk.
pub const BLOCK_BYTES: usize = 4096;
/// Before this Linux version, ext4 runs direct writes of partial blocks one at a time.
const MIN_SECTOR_WRITE_KERNEL_VERSION: [u32; 2] = [6, 5];

/// A file opened twice: for buffered I/O and, if the file system supports it, for direct I/O.
pub struct BlockFile {
    buffered: File,
    direct: Option<File>,
    sector_bytes: usize,
    tmpfs_limit: Option<fn() -> u64>,
}

impl BlockFile {
    /// Creates `path`, which must not exist.
    pub fn create(path: &Path) -> io::Result<Self> {
        File::create_new(path)?;
        Self::open(path)
    }

    pub fn open(path: &Path) -> io::Result<Self> {
        let mut options = OpenOptions::new();
        let buffered = options.read(true).write(true).open(path)?;
        // Read-ahead would fetch unrelated bytes with every small read.
        let _ = rustix::fs::fadvise(&buffered, 0, None, Advice::Random);
        options.custom_flags(OFlags::DIRECT.bits() as i32);
        let direct = match options.open(path) {
            // `open(2)` reports a file system without direct I/O as `EINVAL`.
            Err(error) if error.kind() == Errno::INVAL.kind() => None,
            result => Some(result?),
        };
        Ok(Self {
            sector_bytes: find_sector_bytes(&buffered).unwrap_or(BLOCK_BYTES),
            tmpfs_limit: (rustix::fs::fstatfs(&buffered).ok().as_ref()).and_then(get_tmpfs_limit),
            buffered,
            direct,
        })
    }

    /// Returns the alignment of offsets and lengths for direct I/O, which divides [`BLOCK_BYTES`].
    pub fn get_sector_bytes(&self) -> usize {
        self.sector_bytes
    }

    /// Makes all further I/O go through the page cache.
    pub(crate) fn close_direct_descriptor(&mut self) {
        self.direct = None;
    }

    pub fn get_path(&self) -> &Path {
        self.buffered.path()
    }

    pub fn get_byte_count(&self) -> io::Result<u64> {
        Ok(self.buffered.metadata()?.len())
    }

    /// Fills `bytes` without caching their aligned prefix. Bytes past the end of the file read as 0.
    pub fn read_uncached(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        let mut direct_bytes = 0;
        if let Some((direct, aligned_bytes)) = self.find_aligned_prefix(bytes, offset) {
            direct_bytes = direct.read_at(&mut bytes[..aligned_bytes], offset)?;
        }
        self.read_cached(&mut bytes[direct_bytes..], offset + direct_bytes as u64)
    }

    /// Writes `bytes` without caching their aligned prefix.
    pub fn write_uncached(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let mut direct_bytes = 0;
        if let Some((direct, aligned_bytes)) = self.find_aligned_prefix(bytes, offset) {
            self.check_tmpfs_space(offset, aligned_bytes as u64)?;
            direct_bytes = direct.write_at(&bytes[..aligned_bytes], offset)?;
        }
        self.write_cached(&bytes[direct_bytes..], offset + direct_bytes as u64)
    }

    /// Fills `bytes` through the page cache. Bytes past the end of the file read as 0.
    pub fn read_cached(&self, mut bytes: &mut [u8], mut offset: u64) -> io::Result<()> {
        while !bytes.is_empty() {
            match self.buffered.read_at(bytes, offset) {
                Ok(0) => break,
                Ok(read_bytes) => {
                    bytes = &mut bytes[read_bytes..];
                    offset += read_bytes as u64;
                }
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        bytes.fill(0);
        Ok(())
    }

    /// Fills `bytes` and returns true, if that takes no wait for the disk.
    pub(crate) fn try_read_cached(&self, bytes: &mut [u8], offset: u64) -> bool {
        let (byte_count, slices) = (bytes.len(), &mut [IoSliceMut::new(bytes)]);
        let result = match preadv2(&self.buffered, slices, offset, ReadWriteFlags::NOWAIT) {
            // As on tmpfs. The caller has just found the pages cached.
            Err(Errno::OPNOTSUPP) => rustix::io::preadv(&self.buffered, slices, offset),
            result => result,
        };
        result == Ok(byte_count)
    }

    pub(crate) fn get_direct_fd(&self) -> Option<BorrowedFd<'_>> {
        self.direct.as_ref().map(File::as_fd)
    }

    pub fn write_cached(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.check_tmpfs_space(offset, bytes.len() as u64)?;
        self.buffered.write_all_at(bytes, offset)
    }

    /// Fails on a file system that cannot map files.
    pub fn map_cached_pages(&self) -> io::Result<CachedPages> {
        CachedPages::new(&self.buffered)
    }

    /// Starts writing the pages that cached writes have changed, which stay in the page cache.
    pub fn start_writeback(&self) {
        start_writeback(&self.buffered);
    }

    /// Starts reading a range into the page cache and returns without waiting for the disk.
    pub fn prefetch_range(&self, offset: u64, byte_count: usize) {
        if let Some(length) = NonZeroU64::new(byte_count as u64) {
            // The advice is optional: without it, the read that follows waits for the disk.
            let _ = rustix::fs::fadvise(&self.buffered, offset, Some(length), Advice::WillNeed);
        }
    }

    /// Drops the clean pages from the page cache. After a failed writeback they hold bytes that the
    /// disk lacks.
    pub fn evict_cached_pages(&self) -> io::Result<()> {
        Ok(rustix::fs::fadvise(
            &self.buffered,
            0,
            None,
            Advice::DontNeed,
        )?)
    }

    /// Extends the file to at least `byte_count` bytes, and reserves them where that is supported.
    pub fn allocate_bytes(&self, byte_count: u64) -> io::Result<()> {
        let old_byte_count = self.get_byte_count()?;
        if old_byte_count >= byte_count {
            return Ok(());
        }
        let added_bytes = byte_count - old_byte_count;
        self.check_tmpfs_space(old_byte_count, added_bytes)?;
        // An allocation that fails first takes all free blocks, which the log may need meanwhile.
        let flags = FallocateFlags::empty();
        let result = match added_bytes <= self.count_allocatable_bytes() {
            true => rustix::fs::fallocate(&self.buffered, flags, old_byte_count, added_bytes),
            false => Err(Errno::NOSPC),
        };
        match result {
            Ok(()) => Ok(()),
            Err(Errno::OPNOTSUPP) => self.buffered.set_len(byte_count),
            Err(errno) => Err(io::Error::new(
                errno.kind(),
                format!(
                    "failed to allocate {byte_count} bytes for {:?}: {errno}",
                    self.get_path()
                ),
            )),
        }
    }

    /// Unlike `get_free_bytes`, it includes the blocks that are reserved for root, if this process may use them.
    fn count_allocatable_bytes(&self) -> u64 {
        // A ramfs, and a tmpfs without a size, report no blocks at all.
        let usage = rustix::fs::fstatfs(&self.buffered).ok();
        usage
            .filter(|usage| usage.f_blocks > 0)
            .map_or(u64::MAX, |usage| {
                let block_count = match rustix::process::geteuid().is_root() {
                    true => usage.f_bfree,
                    false => usage.f_bavail,
                };
                block_count.saturating_mul(usage.f_frsize as u64)
            })
    }

    /// Zeroes a range and frees its whole blocks. Returns false, and changes nothing, if the file
    /// system cannot.
    pub fn punch_hole(&self, offset: u64, byte_count: usize) -> io::Result<bool> {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        match rustix::fs::fallocate(&self.buffered, flags, offset, byte_count as u64) {
            Ok(()) => Ok(true),
            Err(Errno::OPNOTSUPP | Errno::NOSYS | Errno::NOSPC) => Ok(false),
            Err(errno) => Err(errno.into()),
        }
    }

    pub fn set_byte_count(&self, byte_count: u64) -> io::Result<()> {
        self.buffered.set_len(byte_count)
    }

    pub fn sync_data(&self) -> io::Result<()> {
        self.buffered.sync_data()
    }

    /// Fails like a full disk if the range may need more memory than is left. A tmpfs that is larger
    /// than the memory never returns `ENOSPC`: the kernel kills the process instead.
    fn check_tmpfs_space(&self, offset: u64, byte_count: u64) -> io::Result<()> {
        let Some(measure_free_bytes) = self.tmpfs_limit else {
            return Ok(());
        };
        let metadata = self.buffered.metadata()?;
        let end_offset = metadata.len().max(offset + byte_count);
        let added_bytes = byte_count.min(end_offset.saturating_sub(metadata.blocks() * 512));
        match added_bytes == 0 || added_bytes <= measure_free_bytes() {
            true => Ok(()),
            false => Err(io::Error::new(
                io::ErrorKind::StorageFull,
                format!(
                    "no memory is left for {added_bytes} more bytes of {:?} on a tmpfs",
                    self.get_path()
                ),
            )),
        }
    }

    /// Returns the direct descriptor and how many of `bytes` it can transfer, unless that is none.
    fn find_aligned_prefix(&self, bytes: &[u8], offset: u64) -> Option<(&File, usize)> {
        let is_aligned = bytes.as_ptr().addr().is_multiple_of(BLOCK_BYTES)
            && offset.is_multiple_of(self.sector_bytes as u64);
        let aligned_bytes = bytes.len() / self.sector_bytes * self.sector_bytes;
        let direct = self.direct.as_ref()?;
        (is_aligned && aligned_bytes > 0).then_some((direct, aligned_bytes))
    }
}

/// Returns the disk's own alignment for direct I/O, if the kernel reports it and overlaps such writes.
fn find_sector_bytes(file: &File) -> Option<usize> {
    let system = rustix::system::uname();
    let numbers = system.release().to_str().ok()?.split(['.', '-']);
    let version: Vec<u32> = numbers.map_while(|number| number.parse().ok()).collect();
    let status = rustix::fs::statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN).ok()?;
    // The field is 0 if the file system does not report it.
    let sector_bytes = status.stx_dio_offset_align as usize;
    let is_usable = version[..] >= MIN_SECTOR_WRITE_KERNEL_VERSION[..]
        && BLOCK_BYTES.is_multiple_of(sector_bytes);
    is_usable.then_some(sector_bytes)
}
