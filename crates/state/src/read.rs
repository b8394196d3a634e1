//! Read commands other than searches: at a pinned position, or inside a batch that is being planned.

use crate::catalog::Catalog;
use crate::decoded_document::{DecodedDocument, Field};
use crate::expired_times::decode_expiry;
use crate::index_info::describe_index;
use crate::keyspace::KeyHash;
use crate::overlay::Overlay;
use crate::pin::ReadError;
use crate::reply_budget::ReplyCharge;
use bytes::Bytes;
use smallvec::SmallVec;
use std::cell::RefCell;
use std::time::UNIX_EPOCH;
use vecgraft_memory::MemoryReservation;
use vecgraft_model::*;

/// Limit on the key and field bytes in the replies to one transaction.
const MAX_REPLY_BYTES: usize = 256 << 20;
/// Limit on the keys that `KEYS` and `SCAN` list in a transaction that also writes. Other writes
/// wait for it, about 2 ms at this limit.
const MAX_PLANNED_KEY_COUNT: u64 = 1 << 16;

/// The keys at one position.
pub trait ReadSource {
    fn get_catalog(&self) -> &Catalog;

    /// Calls `visit` with the hash under `key`. With `names`, which are sorted, only those fields are
    /// certain to have their values. The others can be missing, unless `names` is empty.
    /// `charge_copy` gets the size of a large temporary copy before that is made.
    fn visit_hash<Output>(
        &mut self,
        key: &[u8],
        names: Option<&[&[u8]]>,
        charge_copy: impl FnMut(usize) -> Result<(), CommandError>,
        visit: impl FnOnce(Option<&DecodedDocument>) -> Output,
    ) -> Result<Output, ReadError>;

    /// Returns `None` if `key` does not exist, and otherwise its `expiry_unix_ms`.
    fn find_expiry(&mut self, key: &[u8]) -> Result<Option<Option<u64>>, ReadError>;

    /// Visits about `count` keys in hash order from `cursor`, and returns the next cursor.
    fn scan_keys(
        &mut self,
        cursor: KeyHash,
        count: usize,
        visit: impl FnMut(&[u8]),
    ) -> Result<KeyHash, ReadError>;

    fn visit_keys(&mut self, visit: impl FnMut(&[u8])) -> Result<(), ReadError>;

    fn count_keys(&mut self) -> u64;

    fn describe_index(&mut self, index_name: &[u8]) -> Result<IndexInfo, CommandError>;
}

impl ReadSource for &Overlay<'_> {
    fn get_catalog(&self) -> &Catalog {
        &self.catalog
    }

    fn visit_hash<Output>(
        &mut self,
        key: &[u8],
        names: Option<&[&[u8]]>,
        _charge_copy: impl FnMut(usize) -> Result<(), CommandError>,
        visit: impl FnOnce(Option<&DecodedDocument>) -> Output,
    ) -> Result<Output, ReadError> {
        let Some(mut hash) = self.find_document(key) else {
            return Ok(visit(None));
        };
        if match names {
            None | Some([]) => hash.get_unloaded_payload().is_some(),
            Some(names) => hash.needs_payload(names.iter().copied()),
        } {
            hash.to_mut().load_payload();
        }
        let mut fields = match names {
            Some(names) => Vec::from_iter(
                (hash.number_fields(names.iter().copied()).into_iter())
                    .filter_map(|index| hash.fields.get(index)),
            ),
            None => Vec::from_iter(&hash.fields),
        };
        if fields.iter().all(|field| field.value.is_some()) {
            return Ok(visit(Some(&hash)));
        }
        fields.dedup_by_key(|field| field.name);
        let mut loaded_hash = DecodedDocument::new(hash.key);
        loaded_hash.fields = fields.into_iter().cloned().collect();
        for field in &mut loaded_hash.fields {
            field.load_value(&self.state.tables);
        }
        self.state.get_damage().map_or(Ok(()), Err)?;
        Ok(visit(Some(&loaded_hash)))
    }

    fn find_expiry(&mut self, key: &[u8]) -> Result<Option<Option<u64>>, ReadError> {
        Ok(Overlay::find_expiry(self, key))
    }

    fn scan_keys(
        &mut self,
        cursor: KeyHash,
        count: usize,
        visit: impl FnMut(&[u8]),
    ) -> Result<KeyHash, ReadError> {
        Ok(Overlay::scan_keys(self, cursor, count, visit))
    }

    fn visit_keys(&mut self, visit: impl FnMut(&[u8])) -> Result<(), ReadError> {
        Overlay::visit_keys(self, visit);
        Ok(())
    }

    fn count_keys(&mut self) -> u64 {
        self.count_visible_keys()
    }

    fn describe_index(&mut self, index_name: &[u8]) -> Result<IndexInfo, CommandError> {
        describe_index(self, index_name)
    }
}

/// Executes the reads of one transaction.
#[derive(Default)]
pub struct Reader {
    /// `None` to use the system clock.
    now_unix_ms: Option<u64>,
    reply_bytes: usize,
    charge: ReplyCharge,
    planned_key_count: u64,
}

impl Reader {
    pub fn new(now_unix_ms: Option<u64>) -> Self {
        Self {
            now_unix_ms,
            ..Self::default()
        }
    }

    /// Executes a read of a transaction that also writes.
    pub fn execute_read(&mut self, mut overlay: &Overlay, command: &ReadCommand) -> Reply {
        let key_count = match command {
            ReadCommand::Keys { .. } => overlay.count_keys(),
            ReadCommand::Scan { count, .. } => overlay.count_keys().min(*count as u64),
            _ => 0,
        };
        if self.planned_key_count + key_count > MAX_PLANNED_KEY_COUNT {
            return Reply::Error(CommandError::LimitExceeded(format!(
                "KEYS and SCAN would list {} keys in a transaction that also writes: expected at most {MAX_PLANNED_KEY_COUNT}; send them separately",
                self.planned_key_count + key_count
            )));
        }
        self.planned_key_count += key_count;
        match self.try_read(&mut overlay, command) {
            Ok(reply) => reply,
            Err(ReadError::Failure(error)) => Reply::Error(error),
            Err(ReadError::PinLost) => unreachable!("an overlay pins no position"),
        }
    }

    pub fn try_read(
        &mut self,
        source: &mut impl ReadSource,
        command: &ReadCommand,
    ) -> Result<Reply, ReadError> {
        Ok(match command {
            ReadCommand::HashGet { key, field } => {
                self.read_hash(source, key, Some(&[field]), |reader, hash| {
                    reader.copy_value(hash.find_field(field))
                })?
            }
            ReadCommand::HashGetMany { key, fields } => {
                let mut names: SmallVec<[&[u8]; 8]> = fields.iter().map(|name| &name[..]).collect();
                names.sort_unstable();
                self.read_hash(source, key, Some(&names), |reader, hash| {
                    reader.copy_values(hash, fields)
                })?
            }
            ReadCommand::HashGetAll { key } => {
                self.read_hash(source, key, None, |reader, hash| {
                    let copy_pair = |field: &Field| {
                        Ok((
                            reader.copy_bytes(field.name)?,
                            reader.copy_value(Some(field))?,
                        ))
                    };
                    (hash.fields.iter().map(copy_pair).collect::<Result<_, _>>()).map(Reply::Map)
                })?
            }
            ReadCommand::HashKeys { key } => {
                self.read_hash(source, key, Some(&[]), |reader, hash| {
                    collect_array(
                        hash.fields
                            .iter()
                            .map(|field| reader.copy_bytes(field.name)),
                    )
                })?
            }
            ReadCommand::HashValues { key } => {
                self.read_hash(source, key, None, |reader, hash| {
                    collect_array(
                        hash.fields
                            .iter()
                            .map(|field| reader.copy_value(Some(field))),
                    )
                })?
            }
            ReadCommand::HashLength { key } => {
                self.read_hash(source, key, Some(&[]), |_, hash| {
                    Ok(Reply::Integer(hash.fields.len() as i64))
                })?
            }
            ReadCommand::HashExists { key, field } => {
                self.read_hash(source, key, Some(&[]), |_, hash| {
                    Ok(Reply::Integer(hash.find_field(field).is_some().into()))
                })?
            }
            ReadCommand::HashValueLength { key, field } => {
                self.read_hash(source, key, Some(&[field]), |_, hash| {
                    let value = hash
                        .find_field(field)
                        .and_then(|field| field.value.as_deref());
                    Ok(Reply::Integer(value.map_or(0, <[u8]>::len) as i64))
                })?
            }
            ReadCommand::Exists { keys } | ReadCommand::Watch { keys } => {
                let expiries = keys.iter().map(|key| source.find_expiry(key));
                let counts =
                    expiries.map(|expiry| expiry.map(|expiry| i64::from(expiry.is_some())));
                Reply::Integer(counts.sum::<Result<_, _>>()?)
            }
            ReadCommand::Type { key } => {
                Reply::Status(source.find_expiry(key)?.map_or("none", |_| "hash"))
            }
            ReadCommand::TimeToLive {
                key,
                in_milliseconds,
            } => {
                let now_unix_ms = self.now_unix_ms.unwrap_or_else(get_unix_ms);
                build_expiry_reply(source.find_expiry(key)?, now_unix_ms, *in_milliseconds)
            }
            ReadCommand::ExpiryTime {
                key,
                in_milliseconds,
            } => build_expiry_reply(source.find_expiry(key)?, 0, *in_milliseconds),
            ReadCommand::Scan {
                cursor,
                pattern,
                count,
            } => {
                self.count_reply_bytes(0)?;
                let mut keys = KeyCollector::new(pattern.as_deref().unwrap_or(b"*"))?;
                let end =
                    source.scan_keys(KeyHash(*cursor), (*count).max(1), |key| keys.add_key(key))?;
                let next_cursor = if end < KeyHash::END { end.0 } else { 0 };
                Reply::Array(vec![
                    Reply::Bulk(next_cursor.to_string().into()),
                    self.take_keys(keys)?,
                ])
            }
            ReadCommand::Keys { pattern } => {
                self.count_reply_bytes(0)?;
                let mut keys = KeyCollector::new(pattern)?;
                source.visit_keys(|key| keys.add_key(key))?;
                self.take_keys(keys)?
            }
            ReadCommand::DatabaseSize => Reply::Integer(source.count_keys() as i64),
            ReadCommand::IndexInfo { index_name } => {
                self.count_reply_bytes(0)?;
                let reply = Reply::IndexInfo(Box::new(source.describe_index(index_name)?));
                self.count_reply_bytes(reply.count_bytes())?;
                reply
            }
            ReadCommand::ListIndexes => {
                let indexes = source.get_catalog().indexes.iter();
                collect_array(indexes.map(|index| self.copy_bytes(&index.definition.name)))?
            }
            ReadCommand::Search(_)
            | ReadCommand::Aggregate(_)
            | ReadCommand::Profile(_)
            | ReadCommand::Hybrid(_)
            | ReadCommand::TagValues { .. }
            | ReadCommand::Digest => {
                return Err(ReadError::Failure(CommandError::Invalid(
                    "searches, aggregations and DEBUG DIGEST are not supported in a transaction that also writes".to_owned(),
                )));
            }
        })
    }

    /// An absent key reads as an empty hash.
    fn read_hash(
        &mut self,
        source: &mut impl ReadSource,
        key: &[u8],
        names: Option<&[&[u8]]>,
        create_reply: impl FnOnce(&mut Self, &DecodedDocument) -> Result<Reply, CommandError>,
    ) -> Result<Reply, ReadError> {
        let (reply_bytes, reader) = (self.reply_bytes, RefCell::new(self));
        // The temporary copy and the replies can together exceed the budget.
        let mut excess = MemoryReservation::default();
        let charge_copy = |byte_count: usize| {
            let charge = &mut reader.borrow_mut().charge;
            charge.grow_for_copy(reply_bytes + byte_count)?;
            charge.reserve_excess(&mut excess, reply_bytes + 2 * byte_count)
        };
        let visit = |hash: Option<&DecodedDocument>| {
            create_reply(
                &mut reader.borrow_mut(),
                hash.unwrap_or(&DecodedDocument::new(&[])),
            )
        };
        Ok(source.visit_hash(key, names, charge_copy, visit)??)
    }

    /// Fails if the replies, with `byte_count` more, exceed their limit.
    pub fn count_reply_bytes(&mut self, byte_count: usize) -> Result<(), CommandError> {
        self.reply_bytes += byte_count;
        if self.reply_bytes > MAX_REPLY_BYTES {
            return Err(CommandError::LimitExceeded(format!(
                "reply exceeds the limit of {MAX_REPLY_BYTES} bytes"
            )));
        }
        self.charge.grow_to(self.reply_bytes)
    }

    /// The keys count toward the limit of the later replies only.
    fn take_keys(&mut self, mut keys: KeyCollector) -> Result<Reply, CommandError> {
        std::mem::replace(&mut keys.outcome, Ok(()))?;
        self.reply_bytes += keys.count_reply_bytes();
        let reply = keys.into_reply();
        self.charge.grow_to(self.reply_bytes).map(|()| reply)
    }

    fn copy_bytes(&mut self, bytes: &[u8]) -> Result<Reply, CommandError> {
        self.count_reply_bytes(size_of::<Reply>() + bytes.len())?;
        Ok(Reply::Bulk(Bytes::copy_from_slice(bytes)))
    }

    fn copy_value(&mut self, field: Option<&Field>) -> Result<Reply, CommandError> {
        (field.and_then(|field| field.value.as_deref()))
            .map_or(Ok(Reply::Nil), |value| self.copy_bytes(value))
    }

    fn copy_values(
        &mut self,
        hash: &DecodedDocument,
        names: &[Bytes],
    ) -> Result<Reply, CommandError> {
        let indexes = hash.number_fields(names.iter().map(|name| &name[..]));
        collect_array((indexes.iter()).map(|&index| self.copy_value(hash.fields.get(index))))
    }
}

/// Returns the time from `origin_unix_ms` to a result of `ReadSource::find_expiry`. A key whose
/// time has passed exists, with 0 left, until the primary's delete arrives.
fn build_expiry_reply(
    expiry: Option<Option<u64>>,
    origin_unix_ms: u64,
    in_milliseconds: bool,
) -> Reply {
    let Some(Some(expiry_unix_ms)) = expiry else {
        return Reply::Integer(if expiry.is_some() { -1 } else { -2 });
    };
    let duration_ms = decode_expiry(expiry_unix_ms)
        .1
        .saturating_sub(origin_unix_ms);
    Reply::Integer(match in_milliseconds {
        true => duration_ms,
        false => duration_ms.saturating_add(500) / 1000,
    } as i64)
}

fn collect_array(
    replies: impl Iterator<Item = Result<Reply, CommandError>>,
) -> Result<Reply, CommandError> {
    replies.collect::<Result<_, _>>().map(Reply::Array)
}

/// Collects matching keys in one buffer, so that a key costs no allocation.
struct KeyCollector {
    pattern: GlobPattern,
    bytes: Vec<u8>,
    key_lengths: Vec<usize>,
    charge: ReplyCharge,
    /// After an error no key is added.
    outcome: Result<(), CommandError>,
}

impl KeyCollector {
    fn new(pattern: &[u8]) -> Result<Self, CommandError> {
        Ok(Self {
            pattern: GlobPattern::compile_pattern(pattern)?,
            bytes: Vec::new(),
            key_lengths: Vec::new(),
            charge: ReplyCharge::default(),
            outcome: Ok(()),
        })
    }

    fn add_key(&mut self, key: &[u8]) {
        if self.outcome.is_ok() && self.pattern.matches_text(key) {
            self.bytes.extend_from_slice(key);
            self.key_lengths.push(key.len());
            self.outcome = self.charge.grow_to(self.count_reply_bytes());
        }
    }

    fn count_reply_bytes(&self) -> usize {
        self.bytes.len() + self.key_lengths.len() * size_of::<Reply>()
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
