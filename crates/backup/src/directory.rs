//! The two operations on a directory for which `object_store` is unsuitable. Its listing omits an entry
//! whose `lstat` fails, and its exclusive creation needs hard links.

use crate::storage::{CLIENT_RETRY_COUNT, ListedObject};
use object_store::path::Path as ObjectPath;
use std::io::{self, ErrorKind, Write};
use std::path::Path;
use vecgraft_disk::sync_directory;

/// Spares a listing of many files a restart for one failed call.
fn retry_call<T>(call: impl Fn() -> io::Result<T>) -> io::Result<T> {
    (0..CLIENT_RETRY_COUNT).fold(call(), |result, _| result.or_else(|_| call()))
}

/// Appends the files that are `depth` levels below `prefix`. Fails instead of omitting one.
pub(crate) fn list_files(
    root: &Path,
    prefix: &ObjectPath,
    depth: usize,
    objects: &mut Vec<ListedObject>,
) -> io::Result<()> {
    let entries = match retry_call(|| fs_err::read_dir(root.join(prefix.as_ref()))) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        result => result?,
    };
    for entry in entries {
        let entry = entry?;
        let name = entry.file_name();
        // A name with '#' is that of an unfinished write.
        let name = name.to_str().filter(|name| !name.contains('#'));
        let Some(Ok(path)) = name.map(|name| ObjectPath::parse(format!("{prefix}/{name}"))) else {
            continue;
        };
        match retry_call(|| fs_err::metadata(entry.path())) {
            Ok(metadata) if metadata.is_dir() && depth > 1 => {
                list_files(root, &path, depth - 1, objects)?;
            }
            Ok(metadata) if metadata.is_file() && depth == 1 => objects.push(ListedObject {
                path,
                byte_count: metadata.len(),
                write_time: Some(metadata.modified()?),
            }),
            Ok(_) => {}
            Err(error) if error.kind() == ErrorKind::NotFound => objects.push(ListedObject {
                path,
                byte_count: 0,
                write_time: None,
            }),
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

/// Writes `path` atomically and durably, unless it exists.
pub(crate) fn create_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let parent = path.parent().expect("an object has a prefix");
    fs_err::create_dir_all(parent)?;
    let prefix = format!("manifest#{}", rand::random::<u64>());
    let mut file = (tempfile::Builder::new().prefix(&prefix).rand_bytes(0)).tempfile_in(parent)?;
    file.write_all(bytes)?;
    file.as_file().sync_all()?;
    match file.persist_noclobber(path) {
        Ok(_) => {}
        Err(_) if fs_err::exists(path)? => {}
        // A FUSE mount can lack both `RENAME_NOREPLACE` and hard links.
        Err(refusal) => drop(refusal.file.persist(path)?),
    }
    sync_directory(parent)?;
    sync_directory(&parent.join(".."))
}
