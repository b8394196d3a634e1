//! Index definitions as versions 2 and 3 of the record and manifest formats store them. Version 1
//! has the same `FieldKind`.
//!
//! Invariant: the types of this module never change. Before a type that they import changes its
//! encoding, copy it here.

use crate::catalog::{self, IndexId};
use bytes::Bytes;
use serde::Deserialize;
use std::sync::Arc;
use vecgraft_model::{self as model, Metric, TableId, VectorAlgorithm, VectorFormat};

#[derive(Deserialize)]
pub(crate) struct IndexEntry {
    pub id: IndexId,
    pub name: Bytes,
    pub prefixes: Vec<Bytes>,
    pub fields: Vec<FieldDefinition>,
    pub skips_initial_scan: bool,
    pub options: IndexOptions,
    pub table_ids: Vec<Option<TableId>>,
}

#[derive(Default, Deserialize)]
pub(crate) struct IndexOptions {
    stop_words: Option<Vec<Bytes>>,
    default_score: Option<f64>,
    omits_frequencies: bool,
    omits_field_flags: bool,
    omits_offsets: bool,
    omits_highlighting: bool,
    has_max_text_fields: bool,
}

#[derive(Deserialize)]
pub(crate) struct FieldDefinition {
    pub identifier: Bytes,
    pub attribute: Bytes,
    pub kind: FieldKind,
    pub options: FieldOptions,
}

#[derive(Default, Deserialize)]
pub(crate) struct FieldOptions {
    pub is_sortable: bool,
    pub skips_stemming: bool,
    pub has_suffix_trie: bool,
    pub indexes_missing: bool,
    pub weight: Option<f64>,
}

#[derive(Deserialize)]
pub(crate) enum FieldKind {
    Tag {
        separator: u8,
        is_case_sensitive: bool,
    },
    Numeric,
    Text,
    Vector(VectorOptions),
}

#[derive(Deserialize)]
pub(crate) struct VectorOptions {
    algorithm: VectorAlgorithm,
    format: VectorFormat,
    metric: Metric,
    target_recall: f32,
    m: Option<u32>,
    ef_construction: Option<u32>,
    ef_runtime: Option<u32>,
}

impl From<IndexEntry> for catalog::IndexEntry {
    fn from(old: IndexEntry) -> Self {
        Self {
            id: old.id,
            definition: Arc::new(model::IndexDefinition {
                name: old.name,
                prefixes: old.prefixes,
                fields: old.fields.into_iter().map(Into::into).collect(),
                skips_initial_scan: old.skips_initial_scan,
                options: old.options.into(),
            }),
            table_ids: old.table_ids,
        }
    }
}

impl From<IndexOptions> for model::IndexOptions {
    fn from(old: IndexOptions) -> Self {
        Self {
            stop_words: old.stop_words,
            default_score: old.default_score,
            omits_frequencies: old.omits_frequencies,
            omits_field_flags: old.omits_field_flags,
            omits_offsets: old.omits_offsets,
            omits_highlighting: old.omits_highlighting,
            has_max_text_fields: old.has_max_text_fields,
            analyzer: model::Analyzer::Version1,
        }
    }
}

impl From<FieldDefinition> for model::FieldDefinition {
    fn from(old: FieldDefinition) -> Self {
        Self {
            identifier: old.identifier,
            attribute: old.attribute,
            kind: match old.kind {
                FieldKind::Tag {
                    separator,
                    is_case_sensitive,
                } => model::FieldKind::Tag {
                    separator,
                    is_case_sensitive,
                },
                FieldKind::Numeric => model::FieldKind::Numeric,
                FieldKind::Text => model::FieldKind::Text,
                FieldKind::Vector(options) => model::FieldKind::Vector(options.into()),
            },
            options: old.options.into(),
        }
    }
}

impl From<FieldOptions> for model::FieldOptions {
    fn from(old: FieldOptions) -> Self {
        Self {
            is_sortable: old.is_sortable,
            skips_stemming: old.skips_stemming,
            has_suffix_trie: old.has_suffix_trie,
            indexes_missing: old.indexes_missing,
            weight: old.weight,
            ..Self::default()
        }
    }
}

impl From<VectorOptions> for model::VectorOptions {
    fn from(old: VectorOptions) -> Self {
        Self {
            algorithm: old.algorithm,
            format: old.format,
            metric: old.metric,
            target_recall: old.target_recall,
            m: old.m,
            ef_construction: old.ef_construction,
            ef_runtime: old.ef_runtime,
            compression: None,
        }
    }
}
