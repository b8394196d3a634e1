//! Counts the error replies of the process by their code.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// An error with another first word counts as the first of these.
const CODES: [&str; 11] = [
    "ERR",
    "EXECABORT",
    "LOADING",
    "LOADINGDATA",
    "NOAUTH",
    "NOPERM",
    "NOREPLICAS",
    "OOM",
    "READONLY",
    "TIMEOUT",
    "WRONGPASS",
];

static COUNTS: [AtomicU64; CODES.len()] = [const { AtomicU64::new(0) }; CODES.len()];

pub(super) fn record_error(line: &[u8]) {
    let first_word = line.split(|&byte| byte == b' ').next();
    let index = (CODES.iter()).position(|code| Some(code.as_bytes()) == first_word);
    COUNTS[index.unwrap_or(0)].fetch_add(1, Relaxed);
}

pub fn list_error_counts() -> impl Iterator<Item = (&'static str, u64)> {
    (CODES.into_iter()).zip(COUNTS.iter().map(|count| count.load(Relaxed)))
}
