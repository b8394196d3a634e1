//! Index definitions, as given to `FT.CREATE`.

use crate::Analyzer;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub const MAX_DIMENSION: u32 = 4096;
pub const MAX_FIELD_COUNT: usize = 256;
pub const MAX_PREFIX_COUNT: usize = 256;
/// The limit for the name of an index, alias or field, and for a prefix.
pub const MAX_NAME_BYTES: usize = 1024;
pub const DEFAULT_TARGET_RECALL: f32 = 0.97;

/// Increases with each `FT.ALTER` of any index.
pub type SchemaVersion = u32;

#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub enum Metric {
    /// Squared Euclidean distance.
    L2,
    /// 1 − dot product.
    InnerProduct,
    /// 1 − cosine similarity.
    Cosine,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub enum ElementType {
    Float32,
    Float16,
    BFloat16,
    /// Stored as written. Distances round each element to `f32`.
    Float64,
}

impl ElementType {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Float32 => "FLOAT32",
            Self::Float16 => "FLOAT16",
            Self::BFloat16 => "BFLOAT16",
            Self::Float64 => "FLOAT64",
        }
    }
}

/// Shape of the little-endian byte strings in a vector field.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub struct VectorFormat {
    pub element_type: ElementType,
    pub dimension: u32,
}

impl VectorFormat {
    pub fn get_byte_count(self) -> usize {
        let element_bytes = match self.element_type {
            ElementType::Float64 => 8,
            ElementType::Float32 => 4,
            ElementType::Float16 | ElementType::BFloat16 => 2,
        };
        element_bytes * self.dimension as usize
    }
}

#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub enum VectorAlgorithm {
    /// `HNSW`: approximate search on a graph.
    Graph,
    /// `FLAT`: exact search.
    Flat,
}

/// The size of the fine codes from which a field's distances come.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub enum Compression {
    Sq4,
    Sq8,
}

impl Compression {
    /// Returns the bits for each dimension.
    pub fn get_bit_count(self) -> usize {
        match self {
            Self::Sq4 => 4,
            Self::Sq8 => 8,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VectorOptions {
    pub algorithm: VectorAlgorithm,
    pub format: VectorFormat,
    pub metric: Metric,
    pub target_recall: f32,
    /// `M`, if given.
    pub m: Option<u32>,
    /// `EF_CONSTRUCTION`, if given.
    pub ef_construction: Option<u32>,
    /// `EF_RUNTIME`, if given: a floor for the calibrated search effort.
    pub ef_runtime: Option<u32>,
    /// `COMPRESSION`, if given. A `FLAT` field ignores it.
    pub compression: Option<Compression>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FieldKind {
    Tag {
        separator: u8,
        is_case_sensitive: bool,
    },
    Numeric,
    Text,
    Vector(VectorOptions),
    Geo,
}

impl FieldKind {
    pub fn get_type_name(&self) -> &'static str {
        match self {
            Self::Tag { .. } => "TAG",
            Self::Numeric => "NUMERIC",
            Self::Text => "TEXT",
            Self::Vector(_) => "VECTOR",
            Self::Geo => "GEO",
        }
    }

    /// Returns whether each value is indexed as one number.
    pub fn has_numbers(&self) -> bool {
        matches!(self, Self::Numeric | Self::Geo)
    }
}

/// The options of a field. Some change no result, but clients compare `FT.INFO` with their schema.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FieldOptions {
    /// `SORTABLE`.
    pub is_sortable: bool,
    /// `NOSTEM`.
    pub skips_stemming: bool,
    /// `WITHSUFFIXTRIE`.
    pub has_suffix_trie: bool,
    /// `INDEXMISSING`.
    pub indexes_missing: bool,
    /// `WEIGHT`, if given.
    pub weight: Option<f64>,
    /// `NOINDEX`: no condition on the field matches.
    pub is_unindexed: bool,
    /// `INDEXEMPTY`.
    pub indexes_empty: bool,
    /// `UNF`.
    pub is_unnormalized: bool,
    /// That of the `FT.ALTER` that added the field, or 0.
    pub schema_version: SchemaVersion,
    /// Whether older documents have yet to join the index of an added field. No query can use it then.
    pub is_pending: bool,
}

/// Like [`FieldOptions`], for an index.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct IndexOptions {
    /// `STOPWORDS`, if given.
    pub stop_words: Option<Vec<Bytes>>,
    /// `SCORE`, if given.
    pub default_score: Option<f64>,
    /// `NOFREQS`.
    pub omits_frequencies: bool,
    /// `NOFIELDS`.
    pub omits_field_flags: bool,
    /// `NOOFFSETS`.
    pub omits_offsets: bool,
    /// `NOHL`.
    pub omits_highlighting: bool,
    /// `MAXTEXTFIELDS`.
    pub has_max_text_fields: bool,
    pub analyzer: Analyzer,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FieldDefinition {
    /// Name of the hash field.
    pub identifier: Bytes,
    /// Name used in queries: the `AS` alias, or else `identifier`.
    pub attribute: Bytes,
    pub kind: FieldKind,
    pub options: FieldOptions,
}

impl FieldDefinition {
    /// Returns whether a condition on the field can match.
    pub fn is_searchable(&self) -> bool {
        !self.options.is_unindexed && !self.options.is_pending
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct IndexDefinition {
    pub name: Bytes,
    /// Key prefixes. An empty list matches every key.
    pub prefixes: Vec<Bytes>,
    pub fields: Vec<FieldDefinition>,
    pub skips_initial_scan: bool,
    pub options: IndexOptions,
}
