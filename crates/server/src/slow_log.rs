//! The latest commands that were slow, for `SLOWLOG`.
//!
//! Invariant: it sees only commands that were parsed, and no session command, so it holds no password.

use crate::clients::Client;
use bytes::Bytes;
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};
use vecgraft_model::Reply;
use vecgraft_protocol::{SlowLogCommand, build_text, split_first_arguments};

/// These three values are those of Redis.
const DEFAULT_ENTRY_LIMIT: usize = 128;
const MAX_ARGUMENT_COUNT: usize = 32;
const MAX_ARGUMENT_BYTES: usize = 128;
/// Stands for the client of a read that a router or another node has sent.
const PEER_CLIENT_NAME: &str = "forwarded";

pub struct SlowLog {
    /// A negative one logs nothing.
    threshold_us: AtomicI64,
    entries: Mutex<Entries>,
}

struct Entries {
    /// Newest first.
    replies: VecDeque<Reply>,
    limit: usize,
    next_id: u64,
}

impl SlowLog {
    pub fn new(threshold_ms: u32) -> Self {
        Self {
            threshold_us: AtomicI64::new(i64::from(threshold_ms) * 1000),
            entries: Mutex::new(Entries {
                replies: VecDeque::new(),
                limit: DEFAULT_ENTRY_LIMIT,
                next_id: 0,
            }),
        }
    }

    /// `commands` are the encoded commands of one request. `client` is `None` for a peer.
    #[inline]
    pub fn record_request(&self, commands: &[Bytes], duration: Duration, client: Option<&Client>) {
        if (0..=duration.as_micros() as i64).contains(&self.get_threshold_us()) {
            self.add_entry(commands, duration, client);
        }
    }

    #[cold]
    fn add_entry(&self, commands: &[Bytes], duration: Duration, client: Option<&Client>) {
        if commands.is_empty() {
            return;
        }
        let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let (address, name) = match client {
            Some(client) => (
                build_text(client.address),
                copy_argument(client.labels.lock().name.as_bytes()),
            ),
            None => (build_text(""), build_text(PEER_CLIENT_NAME)),
        };
        let mut fields = vec![
            Reply::Nil,
            Reply::Integer(unix_time.as_secs() as i64),
            Reply::Integer(duration.as_micros() as i64),
            Reply::Array(list_arguments(commands)),
            address,
            name,
        ];
        let mut entries = self.entries.lock();
        fields[0] = Reply::Integer(entries.next_id as i64);
        entries.next_id += 1;
        entries.replies.push_front(Reply::Array(fields));
        let oldest_entry =
            (entries.replies.len() > entries.limit).then(|| entries.replies.pop_back());
        // The entry is freed outside the lock.
        drop((entries, oldest_entry));
    }

    pub fn execute_command(&self, command: SlowLogCommand) -> Reply {
        let replies = &mut self.entries.lock().replies;
        match command {
            SlowLogCommand::Get { max_count } => {
                Reply::Array(replies.iter().take(max_count).cloned().collect())
            }
            SlowLogCommand::Count => Reply::Integer(replies.len() as i64),
            SlowLogCommand::Reset => {
                replies.clear();
                Reply::OK
            }
        }
    }

    /// Returns the number of entries since the start, including those that are gone.
    pub fn count_slow_commands(&self) -> u64 {
        self.entries.lock().next_id
    }

    pub fn get_threshold_us(&self) -> i64 {
        self.threshold_us.load(Relaxed)
    }

    pub fn set_threshold_us(&self, threshold_us: i64) {
        self.threshold_us.store(threshold_us, Relaxed);
    }

    pub fn get_entry_limit(&self) -> usize {
        self.entries.lock().limit
    }

    pub fn set_entry_limit(&self, limit: usize) {
        let mut entries = self.entries.lock();
        entries.limit = limit;
        entries.replies.truncate(limit);
    }
}

/// Several commands appear as `MULTI` followed by the arguments of each.
fn list_arguments(commands: &[Bytes]) -> Vec<Reply> {
    let mut arguments = Vec::from_iter((commands.len() > 1).then(|| build_text("MULTI")));
    let mut total_count = arguments.len();
    for command in commands {
        let (first_arguments, count) =
            split_first_arguments(command, MAX_ARGUMENT_COUNT - arguments.len());
        arguments.extend(first_arguments.iter().map(|bytes| copy_argument(bytes)));
        total_count += count;
    }
    if total_count > MAX_ARGUMENT_COUNT {
        let omitted_count = total_count - (MAX_ARGUMENT_COUNT - 1);
        arguments[MAX_ARGUMENT_COUNT - 1] =
            build_text(format_args!("... ({omitted_count} more arguments)"));
    }
    arguments
}

/// A copy, so that an entry does not keep the request's buffer.
fn copy_argument(argument: &[u8]) -> Reply {
    let (shown, omitted) = argument.split_at(argument.len().min(MAX_ARGUMENT_BYTES));
    let mut text = shown.to_vec();
    if !omitted.is_empty() {
        text.extend(format!("... ({} more bytes)", omitted.len()).bytes());
    }
    Reply::Bulk(text.into())
}
