//! The latest reads that took long, for `SLOWLOG`.

use crate::clients::Client;
use bytes::Bytes;
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};
use vecgraft_model::Reply;
use vecgraft_protocol::build_text;

/// These three limits are those of Redis.
pub const MAX_ENTRY_COUNT: usize = 128;
const MAX_ARGUMENT_COUNT: usize = 32;
const MAX_ARGUMENT_BYTES: usize = 128;

pub struct SlowLog {
    /// A negative one logs nothing.
    pub threshold_us: AtomicI64,
    entries: Mutex<Entries>,
}

#[derive(Default)]
struct Entries {
    /// Newest first.
    replies: VecDeque<Reply>,
    next_id: i64,
}

impl SlowLog {
    pub fn new(threshold_ms: u32) -> Self {
        Self {
            threshold_us: AtomicI64::new(i64::from(threshold_ms) * 1000),
            entries: Mutex::default(),
        }
    }

    #[inline]
    pub fn is_slow(&self, duration: Duration) -> bool {
        (0..=duration.as_micros() as i64).contains(&self.threshold_us.load(Relaxed))
    }

    #[cold]
    pub fn add_entry(&self, arguments: &[Bytes], duration: Duration, client: &Client) {
        let shown_count = match arguments.len() > MAX_ARGUMENT_COUNT {
            true => MAX_ARGUMENT_COUNT - 1,
            false => arguments.len(),
        };
        let mut words = Vec::from_iter(arguments[..shown_count].iter().map(copy_argument));
        if let omitted_count @ 1.. = arguments.len() - shown_count {
            words.push(build_text(format_args!(
                "... ({omitted_count} more arguments)"
            )));
        }
        let unix_s = SystemTime::UNIX_EPOCH
            .elapsed()
            .unwrap_or_default()
            .as_secs();
        let client_name = build_text(&client.labels.lock().name);
        let mut entries = self.entries.lock();
        let entry = Reply::Array(vec![
            Reply::Integer(entries.next_id),
            Reply::Integer(unix_s as i64),
            Reply::Integer(duration.as_micros() as i64),
            Reply::Array(words),
            build_text(client.address),
            client_name,
        ]);
        entries.next_id += 1;
        entries.replies.truncate(MAX_ENTRY_COUNT - 1);
        entries.replies.push_front(entry);
    }

    pub fn list_entries(&self, max_count: usize) -> Vec<Reply> {
        (self.entries.lock().replies.iter().take(max_count).cloned()).collect()
    }

    pub fn count_entries(&self) -> usize {
        self.entries.lock().replies.len()
    }

    pub fn clear_entries(&self) {
        self.entries.lock().replies.clear();
    }
}

/// A copy, so that an entry does not keep the request's buffer.
fn copy_argument(argument: &Bytes) -> Reply {
    let (shown, omitted) = argument.split_at(argument.len().min(MAX_ARGUMENT_BYTES));
    let mut text = shown.to_vec();
    if !omitted.is_empty() {
        text.extend(format!("... ({} more bytes)", omitted.len()).bytes());
    }
    Reply::Bulk(text.into())
}
