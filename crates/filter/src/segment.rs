//! The field indexes of one aligned range of local indexes.
//!
//! Segments share nothing. That bounds the time of every single operation (a hash table resize, the
//! evaluation of a predicate), so a caller can release its lock between segments.

use crate::index::DocumentFields;
use crate::numeric_index::{NumericIndex, parse_numeric};
use crate::term_index::TermIndex;
use crate::tokenizer::{split_tags, split_words};
use roaring::RoaringBitmap;
use vecgraft_model::{FieldDefinition, FieldKind, NodeId};

/// Local indexes that share `local_index / SEGMENT_DOCUMENT_COUNT` are in one segment.
pub const SEGMENT_DOCUMENT_COUNT: u32 = 1 << 18;
const ABSENT_NODE: u32 = u32::MAX;

pub(crate) enum FieldIndex {
    /// A TAG or TEXT field, and the documents that have the field.
    Terms(TermIndex, RoaringBitmap),
    Numeric(NumericIndex),
    /// The node of each document, by offset, which saves a filtered scan from reading documents.
    Nodes(Vec<u32>),
}

impl FieldIndex {
    #[inline]
    fn update_document<Document: DocumentFields>(
        &mut self,
        field_index: usize,
        definition: &FieldDefinition,
        local_index: u32,
        old_document: Option<&Document>,
        new_document: Option<&Document>,
    ) {
        let offset = local_index % SEGMENT_DOCUMENT_COUNT;
        let identifier = &definition.identifier;
        let old_value = || old_document?.get_value(identifier);
        let new_value = || new_document?.get_value(identifier);
        match self {
            Self::Terms(terms, present) => {
                let (old_value, new_value) = (old_value(), new_value());
                if old_value == new_value {
                    return;
                }
                if let Some(value) = old_value {
                    present.remove(local_index);
                    visit_terms(&definition.kind, value, |term| {
                        terms.remove_posting(term, local_index)
                    });
                }
                if let Some(value) = new_value {
                    present.insert(local_index);
                    visit_terms(&definition.kind, value, |term| {
                        terms.insert_posting(term, local_index)
                    });
                }
            }
            Self::Numeric(numbers) => {
                numbers.set_value(offset, new_value().and_then(parse_numeric))
            }
            Self::Nodes(nodes) => {
                if nodes.len() <= offset as usize {
                    nodes.resize(offset as usize + 1, ABSENT_NODE);
                }
                nodes[offset as usize] = new_document
                    .and_then(|document| document.get_node_id(field_index))
                    .map_or(ABSENT_NODE, |node_id| node_id.0);
            }
        }
    }
}

pub(crate) struct Segment {
    pub first_local_index: u32,
    pub members: RoaringBitmap,
    /// Parallel to the schema's fields. Empty if the schema has only vector fields.
    pub fields: Vec<FieldIndex>,
}

impl Segment {
    pub fn new(first_local_index: u32, definitions: &[FieldDefinition]) -> Self {
        let create_index = |definition: &FieldDefinition| match definition.kind {
            FieldKind::Tag { .. } | FieldKind::Text => {
                FieldIndex::Terms(TermIndex::default(), RoaringBitmap::new())
            }
            FieldKind::Numeric => FieldIndex::Numeric(NumericIndex::new()),
            FieldKind::Vector(_) => FieldIndex::Nodes(Vec::new()),
        };
        let mut fields: Vec<FieldIndex> = definitions.iter().map(create_index).collect();
        if fields
            .iter()
            .all(|field| matches!(field, FieldIndex::Nodes(_)))
        {
            fields.clear();
        }
        Self {
            first_local_index,
            members: RoaringBitmap::new(),
            fields,
        }
    }

    /// Replaces the field indexes by those of the members. Taking one field at a time keeps that
    /// field's index in the cache.
    pub fn build_fields<Document: DocumentFields>(
        &mut self,
        definitions: &[FieldDefinition],
        get_document: impl Fn(u32) -> Document,
    ) {
        self.fields = Self::new(self.first_local_index, definitions).fields;
        for (field_index, (field, definition)) in
            self.fields.iter_mut().zip(definitions).enumerate()
        {
            if let FieldIndex::Numeric(numbers) = field {
                *numbers =
                    NumericIndex::from_values(self.members.iter().filter_map(|local_index| {
                        let document = get_document(local_index);
                        let value = document.get_value(&definition.identifier)?;
                        Some((local_index % SEGMENT_DOCUMENT_COUNT, parse_numeric(value)?))
                    }));
                continue;
            }
            for local_index in &self.members {
                let document = get_document(local_index);
                field.update_document(field_index, definition, local_index, None, Some(&document));
            }
        }
    }

    /// Updates every field index. The caller updates `members`.
    pub fn update_fields<Document: DocumentFields>(
        &mut self,
        definitions: &[FieldDefinition],
        local_index: u32,
        old_document: Option<&Document>,
        new_document: Option<&Document>,
    ) {
        for (field_index, (field, definition)) in
            self.fields.iter_mut().zip(definitions).enumerate()
        {
            field.update_document(
                field_index,
                definition,
                local_index,
                old_document,
                new_document,
            );
        }
    }

    #[inline]
    pub fn get_terms(&self, field_index: usize) -> &TermIndex {
        match &self.fields[field_index] {
            FieldIndex::Terms(terms, _) => terms,
            _ => unreachable!("field_index {field_index} must name a TAG or TEXT field"),
        }
    }

    #[inline]
    pub fn get_numbers(&self, field_index: usize) -> &NumericIndex {
        match &self.fields[field_index] {
            FieldIndex::Numeric(numbers) => numbers,
            _ => unreachable!("field_index {field_index} must name a NUMERIC field"),
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        let bitmap_bytes = |bitmap: &RoaringBitmap| bitmap.serialized_size();
        let field_bytes = self.fields.iter().map(|field| match field {
            FieldIndex::Terms(terms, present) => terms.get_memory_bytes() + bitmap_bytes(present),
            FieldIndex::Numeric(numbers) => numbers.get_memory_bytes(),
            FieldIndex::Nodes(nodes) => size_of_val(&nodes[..]),
        });
        bitmap_bytes(&self.members) + field_bytes.sum::<usize>()
    }
}

/// Reads a column of `FieldIndex::Nodes`.
#[inline]
pub(crate) fn get_column_node(nodes: &[u32], local_index: u32) -> Option<NodeId> {
    let node = *nodes.get((local_index % SEGMENT_DOCUMENT_COUNT) as usize)?;
    (node != ABSENT_NODE).then_some(NodeId(node))
}

pub(crate) fn visit_terms(kind: &FieldKind, value: &[u8], mut visit: impl FnMut(&[u8])) {
    match *kind {
        FieldKind::Tag {
            separator,
            is_case_sensitive,
        } => {
            split_tags(value, separator, is_case_sensitive).for_each(|tag| visit(&tag));
        }
        _ => split_words(value).for_each(|word| visit(&word)),
    }
}
