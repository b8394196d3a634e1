//! Finds how many requests the block device of a file can queue.

use std::path::Path;

/// Returns `None` if the device has no such limit, as with a RAM disk, or if sysfs does not say.
pub(crate) fn find_request_limit(file_path: &Path) -> Option<usize> {
    let device = rustix::fs::stat(file_path).ok()?.st_dev;
    let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
    // The second directory is the disk of a partition.
    ["", "/.."].into_iter().find_map(|suffix| {
        let directory = format!("/sys/dev/block/{major}:{minor}{suffix}");
        let queue_count = fs_err::read_dir(format!("{directory}/mq")).ok()?.count();
        let text = fs_err::read_to_string(format!("{directory}/queue/nr_requests")).ok()?;
        Some(queue_count * text.trim().parse::<usize>().ok()?)
    })
}
