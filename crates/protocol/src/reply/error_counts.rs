//! Counts the error replies of the process by their prefix.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// The first also stands for the errors without a prefix, such as `Unknown Index name`.
const PREFIXES: [&str; 11] = [
    "ERR",
    "EXECABORT",
    "LOADING",
    "NOAUTH",
    "NOPERM",
    "NOPROTO",
    "NOREPLICAS",
    "OOM",
    "READONLY",
    "TIMEOUT",
    "WRONGPASS",
];

static COUNTS: [AtomicU64; PREFIXES.len()] = [const { AtomicU64::new(0) }; PREFIXES.len()];

/// `line` is an error without its `-`. [`super::ReplyWriter::write_error`] calls this itself.
pub fn count_error(line: &[u8]) {
    let first_word = line.split(|&byte| byte == b' ').next();
    let index = PREFIXES
        .iter()
        .position(|prefix| first_word == Some(prefix.as_bytes()));
    COUNTS[index.unwrap_or(0)].fetch_add(1, Relaxed);
}

pub fn list_error_counts() -> impl Iterator<Item = (&'static str, u64)> {
    PREFIXES
        .into_iter()
        .zip(COUNTS.iter().map(|count| count.load(Relaxed)))
}
