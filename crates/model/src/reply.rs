//! Command results, independent of the RESP version.

use crate::{
    AggregateResponse, CommandError, HybridResponse, IndexDefinition, Position, SearchResponse,
};
use bytes::Bytes;

#[derive(Clone, Debug, PartialEq)]
pub enum Reply {
    Nil,
    Status(&'static str),
    Integer(i64),
    Bulk(Bytes),
    Array(Vec<Reply>),
    Map(Vec<(Reply, Reply)>),
    Error(CommandError),
    Search(Box<SearchResponse>),
    Aggregate(Box<AggregateResponse>),
    /// A result, and how it was computed.
    Profile(Box<[Reply; 2]>),
    Hybrid(Box<HybridResponse>),
    IndexInfo(Box<IndexInfo>),
    /// A reply that another node has encoded in the connection's RESP version. It is never an error.
    Encoded(Bytes),
}

impl Reply {
    pub const OK: Reply = Reply::Status("OK");

    /// Returns about the larger of the reply's memory and its encoded size.
    pub fn count_bytes(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Nil | Self::Status(_) | Self::Integer(_) | Self::Error(_) => 0,
                Self::Bulk(bytes) | Self::Encoded(bytes) => bytes.len(),
                Self::Array(replies) => replies.iter().map(Self::count_bytes).sum(),
                Self::Map(pairs) => (pairs.iter())
                    .map(|(key, value)| key.count_bytes() + value.count_bytes())
                    .sum(),
                Self::Search(response) => response
                    .get_memory_bytes()
                    .max(response.get_max_encoded_bytes()),
                Self::Hybrid(response) => response.rows.get_max_encoded_bytes(),
                Self::Aggregate(response) => response.get_max_encoded_bytes(),
                Self::Profile(replies) => replies.iter().map(Self::count_bytes).sum(),
                Self::IndexInfo(info) => info.count_bytes(),
            }
    }
}

/// One reply for each command of a transaction, and the position that they reflect.
#[derive(Clone, Debug, PartialEq)]
pub struct TransactionResult {
    pub position: Position,
    pub replies: Vec<Reply>,
}

/// The content of `FT.INFO`.
#[derive(Clone, Debug, PartialEq)]
pub struct IndexInfo {
    pub definition: IndexDefinition,
    pub document_count: u64,
    /// Fraction of the existing keys that were indexed, or `None` once all are.
    pub backfill_progress: Option<f64>,
    /// Keys that existed before the index and were left out because a field is invalid.
    pub indexing_failure_count: u64,
    pub vector_fields: Vec<VectorFieldInfo>,
}

impl IndexInfo {
    fn count_bytes(&self) -> usize {
        /// The labels and options of an index or a field, when encoded.
        const ENTRY_BYTES: usize = 512;
        let definition = &self.definition;
        let field_names = (definition.fields.iter()).flat_map(|f| [&f.identifier, &f.attribute]);
        let names = (definition.prefixes.iter().chain([&definition.name]))
            .chain(definition.options.stop_words.iter().flatten())
            .chain(field_names);
        let name_bytes: usize = names.map(|name| size_of::<Bytes>() + name.len()).sum();
        name_bytes + (1 + definition.fields.len()) * ENTRY_BYTES
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct VectorFieldInfo {
    pub attribute: Bytes,
    pub live_count: u64,
    /// Deleted nodes whose slots are not free yet.
    pub dead_count: u64,
    pub slot_count: u64,
    /// Whether training, delete repair, expiry or the audit can change the graph without a write.
    pub has_background_work: bool,
    /// Calibrated search effort, or `None` while searches are exact.
    pub search_effort: Option<u32>,
    pub measured_recall: Option<f32>,
    pub measured_recall_at_100: Option<f32>,
    pub uses_fine_codes: bool,
}
