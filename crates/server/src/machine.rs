//! Reads the resources of the machine, the cgroup and this process.

use rustix::process::{Resource, getrlimit, setrlimit};
use std::path::Path;

/// Returns the smallest of the machine's memory and the limits of this process's cgroups.
pub fn read_memory_limit_bytes() -> Option<u64> {
    let cgroups = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let cgroup_limit = find_cgroup_memory_limit(Path::new("/sys/fs/cgroup"), &cgroups);
    read_kibibyte_field("/proc/meminfo", "MemTotal:")
        .into_iter()
        .chain(cgroup_limit)
        .min()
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
    let text = std::fs::read_to_string(path).ok()?;
    let value = text.lines().find_map(|line| line.strip_prefix(name))?;
    Some(value.split_whitespace().next()?.parse::<u64>().ok()? << 10)
}

/// `cgroups` is the content of `/proc/self/cgroup`. A limit on any ancestor applies too.
fn find_cgroup_memory_limit(mount_directory: &Path, cgroups: &str) -> Option<u64> {
    let find_limit = |line: &str| {
        let (controllers, path) = line.split_once(':')?.1.split_once(':')?;
        let (directory, file_name) = match controllers {
            "" => (mount_directory.to_owned(), "memory.max"),
            "memory" => (mount_directory.join("memory"), "memory.limit_in_bytes"),
            _ => return None,
        };
        Path::new(path.trim_start_matches('/'))
            .ancestors()
            .filter_map(|group| std::fs::read_to_string(directory.join(group).join(file_name)).ok())
            .filter_map(|text| text.trim().parse::<u64>().ok())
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
            ("pod/memory.max", "4096\n"),
            ("memory/memory.limit_in_bytes", "1024\n"),
        ] {
            let path = mount.path().join(path);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, content).unwrap();
        }
        let find_limit = |cgroups| find_cgroup_memory_limit(mount.path(), cgroups);
        assert_eq!(find_limit("0::/pod/container\n"), Some(4096));
        assert_eq!(find_limit("4:memory:/not/mounted\n0::/\n"), Some(1024));
        assert_eq!(find_limit("0::/\n"), None);
    }
}
