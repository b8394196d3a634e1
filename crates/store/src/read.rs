//! Read commands, on the applied state or inside a batch that is being planned.

use crate::decoded_document::{DecodedDocument, Field};
use crate::index_info::describe_index;
use crate::keyspace::KeyHash;
use crate::overlay::Overlay;
use crate::{SearchContext, Store};
use bytes::Bytes;
use std::time::UNIX_EPOCH;
use vecgraft_model::*;

/// Limit on the field bytes that the replies to one transaction copy.
const MAX_REPLY_BYTES: usize = 256 << 20;
/// A command that looks up more keys than this takes over 100 µs.
const MAX_CHEAP_KEY_COUNT: usize = 1000;

impl Store {
    /// Executes `commands` at one position.
    pub fn read(&self, commands: &[ReadCommand]) -> TransactionResult {
        let mut reader = Reader::new(None);
        let is_search = |command: &ReadCommand| matches!(command, ReadCommand::Search(_));
        if commands.len() <= MAX_CHEAP_KEY_COUNT
            && !commands
                .iter()
                .any(|command| is_search(command) || self.is_expensive(command))
        {
            let state = self.state.read();
            let overlay = Overlay::new(&state, 0);
            return TransactionResult {
                position: state.cursor.position,
                replies: commands
                    .iter()
                    .map(|command| reader.execute_read(&overlay, command))
                    .collect(),
            };
        }
        // The gate fixes the position. It makes `apply` wait where it blocks no other reader.
        let gate = (!matches!(commands, [ReadCommand::Search(_)])).then(|| self.apply_gate.read());
        let mut position = self.get_cursor().position;
        let execute_command = |command: &ReadCommand| match command {
            ReadCommand::Search(request) => {
                let mut response = Box::<SearchResponse>::default();
                let search = if gate.is_some() {
                    Self::search_under_gate
                } else {
                    Self::search
                };
                let result = search(self, request, &mut SearchContext::default(), &mut response);
                position = position.max(response.position);
                result.map_or_else(Reply::Error, |()| Reply::Search(response))
            }
            ReadCommand::Digest => {
                let Digests {
                    documents,
                    vectors,
                    links,
                } = self.state.read().sum_digests();
                Reply::Bulk(format!("{documents:016x}{vectors:016x}{links:016x}").into())
            }
            _ => reader.execute_read(&Overlay::new(&self.state.read(), 0), command),
        };
        let replies = commands.iter().map(execute_command).collect();
        TransactionResult { position, replies }
    }

    /// Returns whether `command` may block or take long, so that it should not run on an event loop.
    pub fn is_expensive(&self, command: &ReadCommand) -> bool {
        match command {
            ReadCommand::Keys { .. } | ReadCommand::Digest => true,
            ReadCommand::Scan { count, .. } => *count > MAX_CHEAP_KEY_COUNT,
            ReadCommand::Exists { keys } => keys.len() > MAX_CHEAP_KEY_COUNT,
            ReadCommand::Search(request) => self.is_expensive_search(request),
            ReadCommand::HashGet { field, .. } => self.may_read_disk(std::slice::from_ref(field)),
            ReadCommand::HashGetMany { fields, .. } => self.may_read_disk(fields),
            ReadCommand::HashGetAll { .. }
            | ReadCommand::HashValues { .. }
            | ReadCommand::HashValueLength { .. } => self.options.vector_storage.is_disk(),
            _ => false,
        }
    }

    fn may_read_disk(&self, fields: &[Bytes]) -> bool {
        self.options.vector_storage.is_disk() && self.state.read().catalog.may_hold_vectors(fields)
    }
}

/// Executes the reads of one transaction.
pub(crate) struct Reader {
    /// `None` to use the system clock.
    now_unix_ms: Option<u64>,
    reply_bytes: usize,
    vector_buffer: Vec<u8>,
}

impl Reader {
    pub fn new(now_unix_ms: Option<u64>) -> Self {
        Self {
            now_unix_ms,
            reply_bytes: 0,
            vector_buffer: Vec::new(),
        }
    }

    pub fn execute_read(&mut self, overlay: &Overlay, command: &ReadCommand) -> Reply {
        self.try_read(overlay, command).unwrap_or_else(Reply::Error)
    }

    fn try_read(
        &mut self,
        overlay: &Overlay,
        command: &ReadCommand,
    ) -> Result<Reply, CommandError> {
        let find_hash = |key| {
            (overlay.find_document(key))
                .unwrap_or_else(|| std::borrow::Cow::Owned(DecodedDocument::new(&[])))
        };
        let exists = |key: &Bytes| overlay.find_document(key).is_some();
        Ok(match command {
            ReadCommand::HashGet { key, field } => {
                self.copy_value(overlay, find_hash(key).find_field(field))?
            }
            ReadCommand::HashGetMany { key, fields } => {
                let hash = find_hash(key);
                let indexes = hash.number_fields(fields.iter().map(|name| &name[..]));
                let values = indexes
                    .iter()
                    .map(|index| self.copy_value(overlay, hash.fields.get(*index)));
                Reply::Array(values.collect::<Result<_, _>>()?)
            }
            ReadCommand::HashGetAll { key } => {
                let copy_pair = |field: &Field| {
                    Ok((
                        self.copy_bytes(field.name)?,
                        self.copy_value(overlay, Some(field))?,
                    ))
                };
                Reply::Map(
                    find_hash(key)
                        .fields
                        .iter()
                        .map(copy_pair)
                        .collect::<Result<_, _>>()?,
                )
            }
            ReadCommand::HashKeys { key } => {
                let copy_name = |field: &Field| self.copy_bytes(field.name);
                Reply::Array(
                    find_hash(key)
                        .fields
                        .iter()
                        .map(copy_name)
                        .collect::<Result<_, _>>()?,
                )
            }
            ReadCommand::HashValues { key } => {
                let copy_value = |field: &Field| self.copy_value(overlay, Some(field));
                Reply::Array(
                    find_hash(key)
                        .fields
                        .iter()
                        .map(copy_value)
                        .collect::<Result<_, _>>()?,
                )
            }
            ReadCommand::HashLength { key } => Reply::Integer(find_hash(key).fields.len() as i64),
            ReadCommand::HashExists { key, field } => {
                Reply::Integer(find_hash(key).find_field(field).is_some().into())
            }
            ReadCommand::HashValueLength { key, field } => {
                Reply::Integer(find_hash(key).find_field(field).map_or(0, |field| {
                    field
                        .read_value(&overlay.state.tables, &mut self.vector_buffer)
                        .len() as i64
                }))
            }
            ReadCommand::Exists { keys } => {
                Reply::Integer(keys.iter().filter(|key| exists(key)).count() as i64)
            }
            ReadCommand::Type { key } => Reply::Status(if exists(key) { "hash" } else { "none" }),
            ReadCommand::TimeToLive {
                key,
                in_milliseconds,
            } => Reply::Integer(self.compute_time_to_live(overlay, key, *in_milliseconds)),
            ReadCommand::Scan {
                cursor,
                pattern,
                count,
            } => {
                let mut keys = KeyCollector::new(pattern.as_deref().unwrap_or(b"*"))?;
                let end =
                    overlay.scan_keys(KeyHash(*cursor), (*count).max(1), |key| keys.add_key(key));
                let next_cursor = if end < KeyHash::END { end.0 } else { 0 };
                Reply::Array(vec![
                    Reply::Bulk(next_cursor.to_string().into()),
                    keys.into_reply(),
                ])
            }
            ReadCommand::Keys { pattern } => {
                let mut keys = KeyCollector::new(pattern)?;
                overlay.visit_keys(|key| keys.add_key(key));
                keys.into_reply()
            }
            ReadCommand::DatabaseSize => {
                Reply::Integer(overlay.sum_counts().count_keys(&overlay.catalog) as i64)
            }
            ReadCommand::IndexInfo { index_name } => {
                Reply::IndexInfo(Box::new(describe_index(overlay, index_name)?))
            }
            ReadCommand::ListIndexes => {
                let indexes = overlay.catalog.indexes.iter();
                Reply::Array(
                    indexes
                        .map(|index| Reply::Bulk(index.definition.name.clone()))
                        .collect(),
                )
            }
            ReadCommand::Search(_) | ReadCommand::Digest => {
                return Err(CommandError::Invalid(
                    "FT.SEARCH and DEBUG DIGEST are not supported in a transaction that also writes".to_owned(),
                ));
            }
        })
    }

    fn copy_value(
        &mut self,
        overlay: &Overlay,
        field: Option<&Field>,
    ) -> Result<Reply, CommandError> {
        let Some(field) = field else {
            return Ok(Reply::Nil);
        };
        let mut buffer = std::mem::take(&mut self.vector_buffer);
        let reply = self.copy_bytes(field.read_value(&overlay.state.tables, &mut buffer));
        self.vector_buffer = buffer;
        match field.value.is_none().then(|| overlay.state.get_damage()) {
            Some(Some(damage)) => Err(CommandError::Loading(damage.to_string())),
            _ => reply,
        }
    }

    fn copy_bytes(&mut self, bytes: &[u8]) -> Result<Reply, CommandError> {
        self.reply_bytes += bytes.len();
        if self.reply_bytes > MAX_REPLY_BYTES {
            return Err(CommandError::Invalid(format!(
                "reply exceeds the limit of {MAX_REPLY_BYTES} bytes"
            )));
        }
        Ok(Reply::Bulk(Bytes::copy_from_slice(bytes)))
    }

    /// A key whose time has passed exists, with 0 left, until the primary's delete arrives.
    fn compute_time_to_live(&self, overlay: &Overlay, key: &[u8], in_milliseconds: bool) -> i64 {
        let expiry_unix_ms = match overlay
            .find_document(key)
            .map(|document| document.expiry_unix_ms)
        {
            None => return -2,
            Some(None) => return -1,
            Some(Some(expiry_unix_ms)) => expiry_unix_ms,
        };
        let now_unix_ms = self.now_unix_ms.unwrap_or_else(get_unix_ms);
        let remaining_ms = expiry_unix_ms.saturating_sub(now_unix_ms);
        (if in_milliseconds {
            remaining_ms
        } else {
            remaining_ms.saturating_add(500) / 1000
        }) as i64
    }
}

/// Collects matching keys in one buffer, so that a key costs no allocation.
struct KeyCollector {
    pattern: GlobPattern,
    bytes: Vec<u8>,
    key_lengths: Vec<usize>,
}

impl KeyCollector {
    fn new(pattern: &[u8]) -> Result<Self, CommandError> {
        Ok(Self {
            pattern: GlobPattern::compile_pattern(pattern)?,
            bytes: Vec::new(),
            key_lengths: Vec::new(),
        })
    }

    fn add_key(&mut self, key: &[u8]) {
        if self.pattern.matches_text(key) {
            self.bytes.extend_from_slice(key);
            self.key_lengths.push(key.len());
        }
    }

    fn into_reply(self) -> Reply {
        let mut bytes = Bytes::from(self.bytes);
        Reply::Array(
            self.key_lengths
                .iter()
                .map(|length| Reply::Bulk(bytes.split_to(*length)))
                .collect(),
        )
    }
}

/// Returns the time by which keys expire.
pub fn get_unix_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
