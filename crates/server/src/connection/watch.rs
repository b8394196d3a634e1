//! The keys that a connection watches. `EXEC` sends them to the primary, which [decides](WatchedKeys).

use crate::reply_shape::WatchResult;
use bytes::Bytes;
use std::sync::Arc;
use vecgraft_model::{CommandError, DataCommand, Position, Reply, WatchedKeys, WriteCommand};
use vecgraft_protocol::{ReplyWriter, RespVersion, build_text};

const MAX_KEY_COUNT: usize = 1 << 16;
const MAX_KEY_BYTES: usize = 16 << 20;
/// Each makes the primary read its recent writes.
const MAX_POSITION_COUNT: usize = 1024;

#[derive(Default)]
pub(super) struct Watches {
    /// One for each `WATCH`.
    commands: Vec<(Vec<Bytes>, Arc<WatchResult>)>,
    key_count: usize,
    key_bytes: usize,
    /// Set once a `WATCH` was refused.
    has_failed: bool,
    /// The node accepted writes at any `WATCH`.
    pub began_on_primary: bool,
}

impl Watches {
    /// Returns where the result of the `WATCH` belongs.
    pub fn add_keys(&mut self, keys: &[Bytes]) -> Result<Arc<WatchResult>, CommandError> {
        let (key_count, key_bytes) = (
            self.key_count + keys.len(),
            self.key_bytes + keys.iter().map(Bytes::len).sum::<usize>(),
        );
        if key_count > MAX_KEY_COUNT
            || key_bytes > MAX_KEY_BYTES
            || self.commands.len() == MAX_POSITION_COUNT
        {
            self.has_failed = true;
            return Err(CommandError::LimitExceeded(format!(
                "a connection can watch {MAX_KEY_COUNT} keys of {MAX_KEY_BYTES} bytes in all, in {MAX_POSITION_COUNT} WATCH commands"
            )));
        }
        (self.key_count, self.key_bytes) = (key_count, key_bytes);
        // The copies outlive the request's buffer.
        let (keys, result) = (
            keys.iter().map(|key| Bytes::copy_from_slice(key)),
            Arc::default(),
        );
        self.commands.push((keys.collect(), Arc::clone(&result)));
        Ok(result)
    }

    pub fn is_active(&self) -> bool {
        !self.commands.is_empty() || self.has_failed
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.key_bytes + self.key_count * 2 * size_of::<Bytes>()
    }

    /// Returns the commands that must precede the transaction, each with its encoding for another node.
    /// Returns `None` if a `WATCH` has failed.
    pub fn into_guards(self) -> Option<Vec<(DataCommand, Bytes)>> {
        let mut guards = Vec::<WatchedKeys>::new();
        for (keys, result) in self.commands {
            let &(position, existing_count): &(Position, usize) = result.get()?;
            match guards.last_mut().filter(|last| last.position == position) {
                Some(last) => {
                    last.keys.extend(keys);
                    last.existing_count += existing_count;
                }
                None => guards.push(WatchedKeys {
                    keys,
                    position,
                    existing_count,
                }),
            }
        }
        let encode_guard = |watched: WatchedKeys| {
            let words = [
                build_text("_UNCHANGED"),
                build_text(watched.position.0),
                build_text(watched.existing_count),
            ];
            let request = words
                .into_iter()
                .chain(watched.keys.iter().cloned().map(Reply::Bulk));
            let mut encoded = Vec::new();
            ReplyWriter::new(&mut encoded, RespVersion::Resp2)
                .write_reply(&Reply::Array(request.collect()));
            (
                DataCommand::Write(WriteCommand::CheckUnchanged(watched)),
                encoded.into(),
            )
        };
        (!self.has_failed).then(|| guards.into_iter().map(encode_guard).collect())
    }
}
