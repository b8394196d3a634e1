//! Reads the resources of the machine, the cgroup and this process.

use rustix::process::{Resource, getrlimit, setrlimit};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

/// Returns the smallest of the machine's memory and the limits of this process's cgroups.
pub fn read_memory_limit_bytes() -> Option<u64> {
    let cgroup_limit = find_limiting_cgroup().map(|(limit_bytes, _)| limit_bytes);
    cgroup_limit.or_else(|| read_kibibyte_field("/proc/meminfo", "MemTotal:"))
}

/// Returns the bytes of all files on a tmpfs that count toward that limit.
pub fn read_tmpfs_bytes() -> Option<u64> {
    static STATISTICS_PATH: LazyLock<Option<PathBuf>> =
        LazyLock::new(|| Some(find_limiting_cgroup()?.1.join("memory.stat")));
    let Some(path) = &*STATISTICS_PATH else {
        return read_kibibyte_field("/proc/meminfo", "Shmem:");
    };
    let text = std::fs::read_to_string(path).ok()?;
    // In version 1, only the first name includes the descendants.
    (["total_shmem ", "shmem "].iter()).find_map(|name| parse_field(&text, name))
}

/// Returns the limit and the directory of the cgroup that allows less than the machine has.
fn find_limiting_cgroup() -> Option<(u64, PathBuf)> {
    let cgroups = std::fs::read_to_string("/proc/self/cgroup").ok()?;
    let machine_bytes = read_kibibyte_field("/proc/meminfo", "MemTotal:");
    find_cgroup_memory_limit(Path::new("/sys/fs/cgroup"), &cgroups)
        .filter(|(limit_bytes, _)| machine_bytes.is_none_or(|bytes| *limit_bytes < bytes))
}

pub fn read_resident_bytes() -> u64 {
    read_kibibyte_field("/proc/self/status", "VmRSS:").unwrap_or(0)
}

/// Raises the soft limit on open files to the hard limit, and returns the limit in effect.
pub fn raise_open_file_limit() -> u64 {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    if let Err(error) = setrlimit(Resource::Nofile, limit) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

fn read_kibibyte_field(path: &str, name: &str) -> Option<u64> {
    Some(parse_field(&std::fs::read_to_string(path).ok()?, name)? << 10)
}

fn parse_field(text: &str, name: &str) -> Option<u64> {
    let value = text.lines().find_map(|line| line.strip_prefix(name))?;
    value.split_whitespace().next()?.parse().ok()
}

/// `cgroups` is the content of `/proc/self/cgroup`. A limit on any ancestor applies too. Above
/// `memory.high`, the kernel stalls a process whose memory it cannot reclaim.
fn find_cgroup_memory_limit(mount_directory: &Path, cgroups: &str) -> Option<(u64, PathBuf)> {
    let find_limit = |line: &str| {
        let (controllers, path) = line.split_once(':')?.1.split_once(':')?;
        let (directory, file_names): (_, &[_]) = match controllers {
            "" => (mount_directory.to_owned(), &["memory.max", "memory.high"]),
            "memory" => (mount_directory.join("memory"), &["memory.limit_in_bytes"]),
            _ => return None,
        };
        Path::new(path.trim_start_matches('/'))
            .ancestors()
            .flat_map(|group| file_names.iter().map(move |file_name| (group, file_name)))
            .filter_map(|(group, file_name)| {
                let group_directory = directory.join(group);
                let text = std::fs::read_to_string(group_directory.join(file_name)).ok()?;
                Some((text.trim().parse::<u64>().ok()?, group_directory))
            })
            .min()
    };
    cgroups.lines().filter_map(find_limit).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn find_smallest_limit_among_cgroup_ancestors() {
        let mount = tempfile::tempdir().unwrap();
        for (path, content) in [
            ("pod/container/memory.max", "max\n"),
            ("pod/container/memory.high", "max\n"),
            ("pod/throttled/memory.high", "2048\n"),
            ("pod/memory.max", "4096\n"),
            ("memory/memory.limit_in_bytes", "1024\n"),
        ] {
            let path = mount.path().join(path);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, content).unwrap();
        }
        let find_limit = |cgroups| find_cgroup_memory_limit(mount.path(), cgroups);
        assert_eq!(
            find_limit("0::/pod/container\n"),
            Some((4096, mount.path().join("pod")))
        );
        assert_eq!(
            find_limit("4:memory:/not/mounted\n0::/\n"),
            Some((1024, mount.path().join("memory")))
        );
        assert_eq!(
            find_limit("0::/pod/throttled\n"),
            Some((2048, mount.path().join("pod/throttled")))
        );
        assert_eq!(find_limit("0::/\n"), None);
    }
}
