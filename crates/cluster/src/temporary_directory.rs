//! The directory of a node that has no data directory.

use std::io;
pub(crate) use vecgraft_disk::TemporaryDirectory;

pub(crate) fn create_node_directory() -> io::Result<TemporaryDirectory> {
    TemporaryDirectory::create(&std::env::temp_dir(), "vecgraft-node-")
}
