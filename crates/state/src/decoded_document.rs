//! A document as a list of fields that commands can read and edit. It borrows the bytes of the
//! stored document and of the commands.

use crate::catalog::{Catalog, CatalogVersion, IndexSet};
use crate::document::{Document, Exclusion, FieldValue, ReferenceList};
use crate::table::{Table, find_table};
use smallvec::SmallVec;
use std::borrow::Cow;
use std::collections::HashMap;
use std::sync::Arc;
use vecgraft_graph::VectorSource;
use vecgraft_model::MAX_DIMENSION;

/// Above this many name comparisons, a command builds a hash map of the field names.
const MAX_LINEAR_COMPARISON_COUNT: usize = 4096;

#[derive(Clone, Debug)]
pub struct DecodedDocument<'a> {
    pub key: &'a [u8],
    pub catalog_version: CatalogVersion,
    pub expiry_unix_ms: Option<u64>,
    pub exclusions: SmallVec<[Exclusion; 2]>,
    pub fields: SmallVec<[Field<'a>; 3]>,
}

/// Invariant: `value` is set or `references` is not empty. If both, they hold the same bytes.
#[derive(Clone, Debug)]
pub struct Field<'a> {
    pub name: &'a [u8],
    pub value: Option<Cow<'a, [u8]>>,
    /// Stored nodes that hold the value.
    pub references: ReferenceList,
}

impl<'a> DecodedDocument<'a> {
    pub fn new(key: &'a [u8]) -> Self {
        Self {
            key,
            catalog_version: 0,
            expiry_unix_ms: None,
            exclusions: SmallVec::new(),
            fields: SmallVec::new(),
        }
    }

    pub fn decode_document(document: Document<'a>) -> Self {
        let decode_field = |(name, value)| match value {
            FieldValue::Inline(value) => Field::new(name, Cow::Borrowed(value)),
            FieldValue::Vector(references) => Field {
                name,
                value: None,
                references: references.collect(),
            },
        };
        Self {
            key: document.get_key(),
            catalog_version: document.get_catalog_version(),
            expiry_unix_ms: document.get_expiry_unix_ms(),
            exclusions: document.get_exclusions().collect(),
            fields: document.get_fields().map(decode_field).collect(),
        }
    }

    pub fn compute_membership(&self, catalog: &Catalog) -> IndexSet {
        catalog.classify_key(self.key, self.catalog_version, &self.exclusions)
    }

    pub fn find_field(&self, name: &[u8]) -> Option<&Field<'a>> {
        self.fields.iter().find(|field| field.name == name)
    }

    /// Returns the index of each of `names` in `fields`, in linear time. Absent names are numbered
    /// from `fields.len()` on, in the order of their first occurrence.
    pub fn number_fields<'n>(
        &'n self,
        names: impl ExactSizeIterator<Item = &'n [u8]>,
    ) -> SmallVec<[usize; 8]> {
        let own_names = self.fields.iter().map(|field| field.name);
        if names.len() * (self.fields.len() + names.len()) > MAX_LINEAR_COMPARISON_COUNT {
            let mut indexes: HashMap<_, _> = own_names.zip(0..).collect();
            let number_name = |name| {
                let next_index = indexes.len();
                *indexes.entry(name).or_insert(next_index)
            };
            return names.map(number_name).collect();
        }
        let mut absent_names = SmallVec::<[&[u8]; 8]>::new();
        let number_name = |name| {
            let index = own_names
                .clone()
                .chain(absent_names.iter().copied())
                .position(|other| other == name);
            index.unwrap_or_else(|| {
                absent_names.push(name);
                self.fields.len() + absent_names.len() - 1
            })
        };
        names.map(number_name).collect()
    }
}

impl<'a> Field<'a> {
    pub fn new(name: &'a [u8], value: Cow<'a, [u8]>) -> Self {
        Self {
            name,
            value: Some(value),
            references: ReferenceList::new(),
        }
    }

    pub fn estimate_byte_count(&self) -> usize {
        let max_vector_bytes = size_of::<f32>() * MAX_DIMENSION as usize;
        self.name.len()
            + self
                .value
                .as_ref()
                .map_or(max_vector_bytes, |value| value.len())
    }

    /// Returns the value. After a failed disk read it is wrong and `State::get_damage` reports why.
    pub fn read_value<'b>(&'b self, tables: &'b [Arc<Table>], buffer: &'b mut Vec<u8>) -> &'b [u8] {
        match &self.value {
            Some(value) => value,
            None => find_table(tables, self.references[0].table_id).map_or(&[], |table| {
                table.read_vector(self.references[0].node_id, buffer)
            }),
        }
    }

    /// Sets `value` from a vector table, if it is not set.
    pub fn load_value(&mut self, tables: &[Arc<Table>]) -> &[u8] {
        if self.value.is_none() {
            self.value = Some(self.read_value(tables, &mut Vec::new()).to_vec().into());
        }
        self.value.as_deref().unwrap_or_default()
    }

    /// Compares with `value`. A stored vector is read only if its checksum matches.
    pub fn has_value(&self, value: &[u8], tables: &[Arc<Table>]) -> bool {
        let has_checksum = || {
            let reference = self.references[0];
            find_table(tables, reference.table_id).is_some_and(|table| {
                table.vectors.compute_digest_delta(reference.node_id, value) == 0
            })
        };
        (self.value.is_some() || has_checksum())
            && self.read_value(tables, &mut Vec::new()) == value
    }
}
