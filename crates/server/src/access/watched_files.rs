//! Detects changes to a group of small files by reading them.
//!
//! Each poll opens the paths anew and compares contents, so it sees a write in place, a rename and a
//! replaced symbolic link alike, on any file system.

use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::path::{Path, PathBuf};

/// A longer file is probably the wrong file.
const MAX_FILE_BYTES: u64 = 4 << 20;

#[derive(Clone, PartialEq)]
pub(super) struct WatchedFile {
    pub path: PathBuf,
    pub content: Result<Vec<u8>, (ErrorKind, String)>,
    /// A pipe, as from `<(command)`, can be read only once.
    is_stream: bool,
}

impl WatchedFile {
    fn read_file(path: PathBuf) -> Self {
        Self {
            is_stream: (path.metadata())
                .is_ok_and(|metadata| !metadata.is_file() && !metadata.is_dir()),
            content: read_bytes(&path).map_err(|error| (error.kind(), error.to_string())),
            path,
        }
    }

    pub fn get_bytes(&self) -> anyhow::Result<&[u8]> {
        (self.content.as_deref()).map_err(|(_, message)| anyhow::anyhow!("{message}"))
    }
}

fn read_bytes(path: &Path) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    match (File::open(path)?.take(MAX_FILE_BYTES + 1)).read_to_end(&mut bytes)? as u64 {
        0..=MAX_FILE_BYTES => Ok(bytes),
        _ => Err(io::Error::other(format!(
            "it exceeds {MAX_FILE_BYTES} bytes"
        ))),
    }
}

pub(super) struct WatchedFiles {
    /// As of the last poll.
    pub files: Vec<WatchedFile>,
    reported_files: Vec<WatchedFile>,
}

impl WatchedFiles {
    pub fn read_files(paths: impl IntoIterator<Item = PathBuf>) -> Self {
        let files = Vec::from_iter(paths.into_iter().map(WatchedFile::read_file));
        Self {
            reported_files: files.clone(),
            files,
        }
    }

    /// Returns the files once two consecutive polls have read the same new contents. So a file that is
    /// being written, or a certificate whose key follows it, is not reported.
    pub fn poll_change(&mut self) -> Option<&[WatchedFile]> {
        let files = Vec::from_iter(self.files.iter().map(|file| match file.is_stream {
            true => file.clone(),
            false => WatchedFile::read_file(file.path.clone()),
        }));
        let is_stable = files == self.files;
        self.files = files;
        (is_stable && self.files != self.reported_files).then(|| {
            self.reported_files = self.files.clone();
            &self.files[..]
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn report_new_contents_once_after_two_equal_polls() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("users");
        let mut watched = WatchedFiles::read_files([path.clone()]);
        for (content, is_reported) in [
            ("", false),
            ("a", false),
            ("a", true),
            ("a", false),
            ("", false),
            ("a", false),
            ("a", false),
        ] {
            fs_err::write(&path, content).unwrap();
            assert_eq!(watched.poll_change().is_some(), is_reported, "{content}");
        }
    }
}
