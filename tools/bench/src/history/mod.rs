//! What clients sent and got back, and what was done to the nodes meanwhile.
//!
//! File format: `FILE_MAGIC`, whose last byte is the version, then one postcard-encoded `History`.

pub mod availability;
mod buffer;
pub mod probes;
#[cfg(test)]
mod test_events;
pub mod timeline;
pub mod trend;

pub use buffer::EventBuffer;

use crate::dataset::filter::Filter;
use crate::dataset::{DatasetSpec, Queries};
use anyhow::{Context, Result};
use probes::{IdleAnswer, ProbeRead, ProbeWrite};
use serde::{Deserialize, Serialize};
use std::io::{BufWriter, Write};
use std::path::Path;
use std::sync::LazyLock;
use std::time::Instant;

const FILE_MAGIC: &[u8] = b"vecgraft-history\x05";

/// Marks a field that a document does not have.
pub const ABSENT: u32 = u32::MAX;

/// Returns the time on the monotonic clock that all events of this process share.
pub fn get_time_us() -> u64 {
    static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
    ORIGIN.elapsed().as_micros() as u64
}

#[derive(Clone, Serialize, Deserialize)]
pub struct History {
    pub spec: DatasetSpec,
    pub queries: Queries,
    /// The first `node_count` are those of nodes, and the others those of routers.
    pub addresses: Vec<String>,
    pub node_count: usize,
    /// The content of each key before the first event.
    pub initial_documents: Vec<Document>,
    /// The writes of one key, and the requests of one connection, appear in the order in which they
    /// were sent.
    pub events: Vec<Event>,
}

impl History {
    pub fn write_file(&self, path: &Path) -> Result<()> {
        let mut writer = BufWriter::new(fs_err::File::create(path)?);
        writer.write_all(FILE_MAGIC)?;
        Ok(postcard::to_io(self, writer)?.flush()?)
    }

    pub fn read_file(path: &Path) -> Result<Self> {
        let content = fs_err::read(path)?;
        let history = content.strip_prefix(FILE_MAGIC).map(postcard::from_bytes);
        let describe_error = || format!("{} is not a history file of version 5", path.display());
        history
            .with_context(describe_error)?
            .with_context(describe_error)
    }
}

/// `row` determines the vector, `cat` and `taxonomy`. `price` and `stock` can be written without it.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub struct Document {
    pub row: u32,
    pub price: u32,
    /// Not indexed. Only `Change::SetPriceAndStock` sets it.
    pub stock: u32,
}

impl Document {
    pub const ABSENT: Self = Self {
        row: ABSENT,
        price: ABSENT,
        stock: ABSENT,
    };
}

/// The fields of a document as a node returned them.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub struct Content {
    pub document: Document,
    /// Hash of the bytes of the fields that `row` determines.
    pub row_hash: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Event {
    /// Index in `History::addresses`.
    pub node: usize,
    /// 0 if the connection is not known.
    pub connection_id: u32,
    /// When the request was due. Latency counts from here.
    pub scheduled_us: u64,
    pub sent_us: u64,
    pub received_us: u64,
    pub kind: EventKind,
}

impl Event {
    pub fn create_now(node: usize, kind: EventKind) -> Self {
        Self::create_since(node, get_time_us(), kind)
    }

    /// Returns an event that began at `sent_us` and ends now.
    pub fn create_since(node: usize, sent_us: u64, kind: EventKind) -> Self {
        Self {
            node,
            connection_id: 0,
            scheduled_us: sent_us,
            sent_us,
            received_us: get_time_us(),
            kind,
        }
    }

    /// Returns the position that the node reported, if it answered.
    pub fn get_position(&self) -> Option<u64> {
        match &self.kind {
            EventKind::Write {
                outcome: Outcome::Acknowledged { position },
                ..
            }
            | EventKind::Read { position, .. }
            | EventKind::Audit { position, .. }
            | EventKind::Digest { position, .. } => Some(*position),
            EventKind::Search(search) => Some(search.position),
            EventKind::ProbeWrite(write) => match write.outcome {
                Outcome::Acknowledged { position } => Some(position),
                _ => None,
            },
            EventKind::ProbeRead(read) => Some(read.position),
            EventKind::IdleAnswer(answer) => Some(answer.position),
            _ => None,
        }
    }

    /// Returns the position of an acknowledged write.
    pub fn get_write_position(&self) -> Option<u64> {
        self.get_position()
            .filter(|_| matches!(self.kind, EventKind::Write { .. }))
    }
}

/// Variants larger than `Write` are boxed, because an hour's history has over 50 million writes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum EventKind {
    /// A single write, or a `MULTI`/`EXEC` whose effects have distinct keys.
    Write {
        effects: Vec<Effect>,
        outcome: Outcome,
    },
    Search(Box<Search>),
    /// A search that got an error or no reply, or could not be sent.
    SearchFailure(String),
    Read {
        key: u32,
        /// The argument of `WITHPOSITION MIN`, or 0.
        min_position: u64,
        position: u64,
        content: Content,
    },
    /// The documents of consecutive keys, read after the writers stopped.
    Audit {
        position: u64,
        first_key: u32,
        documents: Vec<Document>,
    },
    /// Not recorded on a node that plans its own links.
    Digest {
        position: u64,
        digest: String,
    },
    /// A reply that no state of the node could justify.
    Malformed(String),
    /// `INFO replication` changed. `None` means that the node did not answer.
    Status(Option<Box<Status>>),
    /// A new process of the node started after `sent_us`. It is the one that answers every request
    /// sent after `received_us`.
    Start,
    Usage(Usage),
    /// A fault was in force from `sent_us`, and all nodes had recovered at `received_us`.
    Fault(Box<Fault>),
    ProbeWrite(Box<ProbeWrite>),
    ProbeRead(Box<ProbeRead>),
    IdleAnswer(Box<IdleAnswer>),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Effect {
    pub key: u32,
    pub change: Change,
    /// From the acknowledgement: whether the command found the fields that it wrote or deleted.
    pub existed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Change {
    /// Sets every field to its value for `row`.
    Put {
        row: u32,
    },
    /// `Put` and `PEXPIRE` on a key that is never written again.
    PutExpiring {
        row: u32,
        lifetime_ms: u32,
    },
    SetPrice {
        price: u32,
    },
    SetPriceAndStock {
        price: u32,
        stock: u32,
    },
    Delete,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    Acknowledged {
        position: u64,
    },
    /// The error guarantees that the write was not applied.
    Refused,
    /// The write may take effect at any later position, or never.
    Unknown,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Search {
    pub query_index: u32,
    pub filter: Filter,
    pub neighbor_count: u32,
    pub position: u64,
    pub hits: Vec<Hit>,
    /// One for each hit, or none if the search did not return all fields.
    pub contents: Vec<Content>,
    /// One for each hit of a marketplace search without `contents`, otherwise none.
    pub indexed_fields: Vec<IndexedFields>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct IndexedFields {
    pub brand: u32,
    pub price: u32,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Hit {
    pub key: u32,
    pub score: f32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    pub is_primary: bool,
    pub state: String,
    pub last_sync_mode: String,
    /// Number of primaries in the history that the node has applied.
    pub leadership_count: u64,
}

/// What a serving node reported in `INFO`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub resident_bytes: u64,
    pub log_bytes: u64,
    /// Of the file system that holds the node's log.
    pub disk_available_bytes: u64,
    /// Reads that the node has passed to others since its previous `Usage`.
    pub forwarded_count: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Fault {
    pub name: String,
    /// When the injector began to undo the fault.
    pub undo_us: u64,
    /// The nodes whose processes were stopped or paused.
    pub stopped_nodes: Vec<usize>,
    /// The nodes that were started with the failpoint that forces a rebuild.
    pub rebuilt_nodes: Vec<usize>,
    /// False if the primary kept a quorum throughout, so that no election was needed.
    pub needs_election: bool,
    /// True if the primary was lost while the other voters were intact.
    pub is_single_failover: bool,
    /// True if one follower was lost and nothing else.
    pub is_follower_loss: bool,
}
