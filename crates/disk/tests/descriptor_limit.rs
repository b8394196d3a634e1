//! This test changes a limit of its process, so it has a binary of its own.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::os::fd::AsRawFd;
use vecgraft_disk::BlockFile;

#[test]
fn report_a_failed_open_of_the_direct_descriptor() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let first_free_descriptor = file.reopen().unwrap().as_raw_fd();
    let current = Some(first_free_descriptor as u64 + 1);
    setrlimit(
        Resource::Nofile,
        Rlimit {
            current,
            ..getrlimit(Resource::Nofile)
        },
    )
    .unwrap();
    drop(file.reopen().expect("one descriptor must be available"));
    let error = BlockFile::open(file.path()).err().unwrap();
    assert!(error.to_string().contains("Too many open files"), "{error}");
}
