//! Bounds the reads in flight on each block device, because a full queue refuses those that must not wait.

use crate::MAX_RANGE_COUNT;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use tokio::sync::Semaphore;

/// One request in this many of the device's queue is left to the log and to blocking reads.
const RESERVED_QUEUE_DIVISOR: usize = 4;

static DEVICE_PERMITS: Mutex<BTreeMap<u64, Arc<Semaphore>>> = Mutex::new(BTreeMap::new());

/// Returns the permits that all files on the device of `file_path` share.
pub(crate) fn find_device_permits(file_path: &Path) -> Arc<Semaphore> {
    let device = rustix::fs::stat(file_path).map_or(0, |status| status.st_dev);
    let create_permits = || {
        let permit_count = find_request_limit(device).map_or(Semaphore::MAX_PERMITS, |limit| {
            (limit - limit / RESERVED_QUEUE_DIVISOR).max(MAX_RANGE_COUNT)
        });
        Arc::new(Semaphore::new(permit_count))
    };
    let mut permits = DEVICE_PERMITS.lock();
    permits.entry(device).or_insert_with(create_permits).clone()
}

/// Returns `None` if the device has no such limit, as with a RAM disk, or if sysfs does not say.
fn find_request_limit(device: u64) -> Option<usize> {
    let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
    // The second directory is the disk of a partition.
    ["", "/.."].into_iter().find_map(|suffix| {
        let directory = format!("/sys/dev/block/{major}:{minor}{suffix}");
        let queue_count = fs_err::read_dir(format!("{directory}/mq")).ok()?.count();
        let text = fs_err::read_to_string(format!("{directory}/queue/nr_requests")).ok()?;
        Some(queue_count * text.trim().parse::<usize>().ok()?)
    })
}
