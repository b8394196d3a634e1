//! The memory that this process may still take before the kernel kills it.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// The limit, and `/proc/self/statm`. It stays open, so that a measurement needs no descriptor.
static PROCESS: OnceLock<(u64, File)> = OnceLock::new();
static TMPFS_BYTES: AtomicU64 = AtomicU64::new(0);

/// Declares the memory of the machine or cgroup. Until the first call it counts as unlimited.
pub fn set_process_memory_limit(limit_bytes: u64) -> std::io::Result<()> {
    let file = File::open("/proc/self/statm")?;
    PROCESS.get_or_init(|| (limit_bytes, file));
    Ok(())
}

pub fn get_process_memory_limit() -> u64 {
    PROCESS.get().map_or(u64::MAX, |process| process.0)
}

/// Returns the free memory below which no data are added. It holds a request of the largest size and
/// what a bulk load adds between two measurements, unless the machine is very small.
pub fn get_spare_memory_bytes() -> u64 {
    let limit_bytes = get_process_memory_limit();
    (limit_bytes / 32)
        .max((limit_bytes / 8).min(128 << 20))
        .max((limit_bytes / 4).min(64 << 20))
}

/// Declares the files on a tmpfs that count toward the limit, and are not resident in the process.
pub fn set_tmpfs_bytes(byte_count: u64) {
    TMPFS_BYTES.store(byte_count, Relaxed);
}

pub fn get_tmpfs_bytes() -> u64 {
    TMPFS_BYTES.load(Relaxed)
}

/// Returns the limit minus the resident bytes and the files on a tmpfs.
pub fn measure_free_memory() -> u64 {
    PROCESS.get().map_or(u64::MAX, |(limit_bytes, file)| {
        limit_bytes.saturating_sub(read_resident_bytes(file).unwrap_or(0) + get_tmpfs_bytes())
    })
}

fn read_resident_bytes(file: &File) -> Option<u64> {
    let mut buffer = [0; 128];
    let length = file.read_at(&mut buffer, 0).ok()?;
    let field = str::from_utf8(&buffer[..length]).ok()?.split(' ').nth(1)?;
    Some(field.parse::<u64>().ok()? * rustix::param::page_size() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn see_new_resident_pages_through_the_open_file() {
        let file = File::open("/proc/self/statm").unwrap();
        let old_bytes = read_resident_bytes(&file).unwrap();
        let _pages = std::hint::black_box(vec![1_u8; 256 << 20]);
        assert!(read_resident_bytes(&file).unwrap() > old_bytes + (128 << 20));
    }
}
