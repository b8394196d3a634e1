//! Commands that read or change the keyspace and its indexes.

use crate::{AggregateRequest, HybridRequest, IndexDefinition, Position, SearchRequest};
use bytes::Bytes;

/// Executed by any serving node, at one position.
#[derive(Clone, Debug, PartialEq)]
pub enum ReadCommand {
    HashGet {
        key: Bytes,
        field: Bytes,
    },
    HashGetMany {
        key: Bytes,
        fields: Vec<Bytes>,
    },
    HashGetAll {
        key: Bytes,
    },
    HashKeys {
        key: Bytes,
    },
    HashValues {
        key: Bytes,
    },
    HashLength {
        key: Bytes,
    },
    HashExists {
        key: Bytes,
        field: Bytes,
    },
    HashValueLength {
        key: Bytes,
        field: Bytes,
    },
    Exists {
        keys: Vec<Bytes>,
    },
    /// Replies like `Exists`. The connection keeps that count and its position.
    Watch {
        keys: Vec<Bytes>,
    },
    Type {
        key: Bytes,
    },
    /// `TTL` or `PTTL`.
    TimeToLive {
        key: Bytes,
        in_milliseconds: bool,
    },
    /// `EXPIRETIME` or `PEXPIRETIME`.
    ExpiryTime {
        key: Bytes,
        in_milliseconds: bool,
    },
    Scan {
        cursor: u64,
        pattern: Option<Bytes>,
        count: usize,
    },
    Keys {
        pattern: Bytes,
    },
    DatabaseSize,
    Search(Box<SearchRequest>),
    Aggregate(Box<AggregateRequest>),
    /// `FT.PROFILE` of a search, or of an aggregation without a cursor.
    Profile(Box<ReadCommand>),
    Hybrid(Box<HybridRequest>),
    TagValues {
        index_name: Bytes,
        attribute: Bytes,
    },
    IndexInfo {
        index_name: Bytes,
    },
    ListIndexes,
    Digest,
}

impl ReadCommand {
    /// Returns the search that the command runs. Such a command has a deadline, and can be forwarded.
    #[inline]
    pub fn get_search(&self) -> Option<&SearchRequest> {
        match self {
            Self::Search(request) => Some(request),
            Self::Aggregate(request) => Some(&request.search),
            Self::Profile(command) => command.get_search(),
            Self::Hybrid(request) => Some(&request.vector_search),
            _ => None,
        }
    }

    pub fn get_cursor_options(&self) -> Option<crate::CursorOptions> {
        match self {
            Self::Aggregate(request) => request.cursor,
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum ExpiryTime {
    /// Milliseconds after the primary plans the write.
    RelativeMs(i64),
    UnixMs(i64),
}

/// The `NX`, `XX`, `GT` and `LT` options of `EXPIRE`.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct ExpiryConditions {
    pub if_absent: bool,
    pub if_present: bool,
    pub if_greater: bool,
    pub if_less: bool,
}

/// Planned by the primary into a record.
#[derive(Clone, Debug, PartialEq)]
pub enum WriteCommand {
    /// `HSET`, or `HMSET` if `replies_ok`.
    HashSet {
        key: Bytes,
        fields: Vec<(Bytes, Bytes)>,
        replies_ok: bool,
    },
    /// An import's `HSET`, after which an index that refuses a value excludes the hash, as in a backfill.
    HashSetUnchecked {
        key: Bytes,
        fields: Vec<(Bytes, Bytes)>,
    },
    HashSetIfAbsent {
        key: Bytes,
        field: Bytes,
        value: Bytes,
    },
    /// `HSETEX`. If `must_exist` is set, it applies only if that is so for every field.
    HashSetGuarded {
        key: Bytes,
        fields: Vec<(Bytes, Bytes)>,
        must_exist: Option<bool>,
    },
    /// Precedes the commands of a transaction that follows `WATCH`. If it fails, they all do.
    CheckUnchanged(WatchedKeys),
    /// Follows the commands of a router's transaction, which is refused whole if their replies exceed
    /// `max_bytes`. No client can send it.
    LimitReplies {
        max_bytes: usize,
    },
    HashDelete {
        key: Bytes,
        fields: Vec<Bytes>,
    },
    HashIncrement {
        key: Bytes,
        field: Bytes,
        increment: i64,
    },
    HashIncrementFloat {
        key: Bytes,
        field: Bytes,
        increment: f64,
    },
    /// `DEL` or `UNLINK`.
    Delete {
        keys: Vec<Bytes>,
    },
    Expire {
        key: Bytes,
        time: ExpiryTime,
        conditions: ExpiryConditions,
    },
    Persist {
        key: Bytes,
    },
    FlushAll,
    CreateIndex(Box<IndexDefinition>),
    /// `FT.ALTER … SCHEMA ADD`. No field is a vector.
    AddFields {
        index_name: Bytes,
        fields: Vec<crate::FieldDefinition>,
    },
    DropIndex {
        index_name: Bytes,
        deletes_documents: bool,
    },
    /// `FT.ALIASADD`, or `FT.ALIASUPDATE` if `may_replace`.
    SetAlias {
        alias: Bytes,
        index_name: Bytes,
        may_replace: bool,
    },
    DeleteAlias {
        alias: Bytes,
    },
    /// `WITHVERSION`. `command` writes exactly one key, and is not `Versioned` itself.
    Versioned {
        version: KeyVersion,
        command: Box<WriteCommand>,
    },
}

/// Keys, of which `existing_count` existed at `position`.
#[derive(Clone, Debug, PartialEq)]
pub struct WatchedKeys {
    pub keys: Vec<Bytes>,
    pub position: Position,
    pub existing_count: usize,
}

/// The number that `WITHVERSION` has last stored for a key, or 0.
pub type KeyVersion = u64;

impl WriteCommand {
    /// Returns the keys that the command names and writes.
    pub fn list_keys(&self) -> &[Bytes] {
        use WriteCommand::*;
        match self {
            HashSet { key, .. }
            | HashSetUnchecked { key, .. }
            | HashSetIfAbsent { key, .. }
            | HashSetGuarded { key, .. }
            | HashDelete { key, .. }
            | HashIncrement { key, .. }
            | HashIncrementFloat { key, .. }
            | Expire { key, .. }
            | Persist { key } => std::slice::from_ref(key),
            Delete { keys } => keys,
            Versioned { command, .. } => command.list_keys(),
            CheckUnchanged(_)
            | LimitReplies { .. }
            | FlushAll
            | CreateIndex(_)
            | AddFields { .. }
            | DropIndex { .. }
            | SetAlias { .. }
            | DeleteAlias { .. } => &[],
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum DataCommand {
    Read(ReadCommand),
    Write(WriteCommand),
}

impl DataCommand {
    /// Returns the write without its `WITHVERSION`, or `None` for a read.
    pub fn get_unversioned_write(&self) -> Option<&WriteCommand> {
        match self {
            Self::Read(_) => None,
            Self::Write(WriteCommand::Versioned { command, .. }) => Some(command),
            Self::Write(command) => Some(command),
        }
    }

    /// Returns the key and the fields of a command that sets fields to given values.
    pub fn get_set_fields(&self) -> Option<(&Bytes, &[(Bytes, Bytes)])> {
        match self.get_unversioned_write()? {
            WriteCommand::HashSet { key, fields, .. }
            | WriteCommand::HashSetGuarded { key, fields, .. } => Some((key, fields)),
            _ => None,
        }
    }

    /// Returns false for a read, and for a write that only removes data.
    pub fn can_add_data(&self) -> bool {
        use WriteCommand::*;
        !matches!(
            self.get_unversioned_write(),
            None | Some(
                Delete { .. }
                    | HashDelete { .. }
                    | FlushAll
                    | CheckUnchanged(_)
                    | LimitReplies { .. }
                    | DropIndex { .. }
                    | DeleteAlias { .. }
            )
        )
    }
}

/// Commands that take effect together at one position: a single write, or a `MULTI`/`EXEC`.
pub type Transaction = Vec<DataCommand>;
