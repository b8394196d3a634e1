//! A document as a list of fields that commands can read and edit. It borrows the bytes of the
//! stored document and of the commands.

use crate::catalog::{Catalog, CatalogVersion, IndexId, IndexSet};
use crate::document::{Document, Exclusion, FieldValue, ReferenceList};
use crate::payload::DecodedPayload;
use crate::table::{Table, find_table};
use smallvec::SmallVec;
use std::borrow::Cow;
use std::collections::HashMap;
use std::ops::{Add, Sub};
use std::sync::Arc;
use vecgraft_graph::VectorSource;
use vecgraft_model::MAX_DIMENSION;

/// Finding up to this many names by comparing each with all fields costs less than hashing those.
const MAX_LINEAR_NAME_COUNT: usize = 16;
/// A hash with more fields gets a [`FieldLookup`] when a batch edits it repeatedly.
const MAX_UNINDEXED_FIELD_COUNT: usize = 128;
const MIN_COUNTED_BYTES: usize = 256 << 10;
/// The memory of a field in a list that has just doubled, or in a list and a [`FieldLookup`].
pub const DECODED_FIELD_BYTES: usize = 2 * size_of::<Field>();

/// Returns the memory that decoding `document` and loading its payload take, or 0 if that is evidently a
/// few MiB at most.
pub fn estimate_decoded_bytes(document: Document) -> usize {
    let payload_bytes = (document.get_payload())
        .filter(|layout| layout.count_field_bytes() >= MIN_COUNTED_BYTES)
        .map_or(0, |layout| {
            layout.count_field_bytes() + DECODED_FIELD_BYTES * layout.field_count
        });
    estimate_list_bytes(document) + payload_bytes
}

/// Like [`estimate_decoded_bytes`], without the payload.
pub fn estimate_list_bytes(document: Document) -> usize {
    match document.get_bytes().len() < MIN_COUNTED_BYTES {
        true => 0,
        false => DECODED_FIELD_BYTES * document.get_fields().count(),
    }
}

#[derive(Clone, Debug)]
pub struct DecodedDocument<'a> {
    pub key: &'a [u8],
    pub catalog_version: CatalogVersion,
    pub schema_version: vecgraft_model::SchemaVersion,
    pub expiry_unix_ms: Option<u64>,
    pub exclusions: SmallVec<[Exclusion; 2]>,
    /// Call `recount_sizes` after changing a value here, and change no name.
    pub fields: SmallVec<[Field<'a>; 4]>,
    /// `fields` lacks its fields until [`Self::load_payload`]. Only an overlay sets it.
    pub payload: Option<DecodedPayload<'a>>,
    field_index: Option<Box<FieldLookup<'a>>>,
}

/// Makes the cost of a command independent of the number of fields.
#[derive(Clone, Debug)]
struct FieldLookup<'a> {
    indexes: HashMap<&'a [u8], usize>,
    sizes: FieldSizes,
}

/// The bytes of some fields, names included.
#[derive(Clone, Copy, Debug, Default)]
pub struct FieldSizes {
    /// Without the values that are in a vector table.
    pub inline_bytes: usize,
    /// With an upper bound for those.
    pub total_bytes: usize,
}

impl Add for FieldSizes {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            inline_bytes: self.inline_bytes + other.inline_bytes,
            total_bytes: self.total_bytes + other.total_bytes,
        }
    }
}

impl Sub for FieldSizes {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self {
            inline_bytes: self.inline_bytes - other.inline_bytes,
            total_bytes: self.total_bytes - other.total_bytes,
        }
    }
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
            schema_version: 0,
            expiry_unix_ms: None,
            exclusions: SmallVec::new(),
            fields: SmallVec::new(),
            payload: None,
            field_index: None,
        }
    }

    pub fn decode_document(document: Document<'a>) -> Self {
        let mut fields = SmallVec::with_capacity(document.get_fields().count());
        fields.extend(document.get_fields().map(Field::decode_field));
        Self {
            key: document.get_key(),
            catalog_version: document.get_catalog_version(),
            schema_version: document.get_schema_version(),
            expiry_unix_ms: document.get_expiry_unix_ms(),
            exclusions: document.get_exclusions().collect(),
            fields,
            payload: None,
            field_index: None,
        }
    }

    /// The caller may then assign any list to `fields`.
    pub fn take_fields(&mut self) -> SmallVec<[Field<'a>; 4]> {
        self.field_index = None;
        std::mem::take(&mut self.fields)
    }

    pub fn compute_membership(&self, catalog: &Catalog) -> IndexSet {
        catalog.classify_key(self.key, self.catalog_version, &self.exclusions)
    }

    /// Like [`Document::is_member`].
    pub fn is_member(&self, index_id: IndexId) -> bool {
        index_id.0 <= self.catalog_version
            && (self.exclusions.iter()).all(|exclusion| exclusion.index_id != index_id)
    }

    pub fn find_field(&self, name: &[u8]) -> Option<&Field<'a>> {
        Some(&self.fields[self.find_field_index(name)?])
    }

    pub fn find_field_index(&self, name: &[u8]) -> Option<usize> {
        match &self.field_index {
            Some(field_index) => field_index.indexes.get(name).copied(),
            None => self.fields.iter().position(|field| field.name == name),
        }
    }

    /// Call it before a command with `name_count` names edits this document. `is_repeated` says that
    /// an earlier command has used it.
    pub fn prepare_edit(&mut self, name_count: usize, is_repeated: bool) {
        if self.field_index.is_none()
            && self.fields.len() + name_count > MAX_UNINDEXED_FIELD_COUNT
            && (is_repeated || name_count > MAX_LINEAR_NAME_COUNT)
        {
            self.field_index = Some(Box::new(FieldLookup {
                indexes: self.map_names(),
                sizes: self.get_sizes(),
            }));
        }
    }

    fn map_names(&self) -> HashMap<&'a [u8], usize> {
        self.fields
            .iter()
            .map(|field| field.name)
            .zip(0..)
            .collect()
    }

    pub fn get_sizes(&self) -> FieldSizes {
        match &self.field_index {
            Some(field_index) => field_index.sizes,
            None => self.sum_sizes(),
        }
    }

    fn sum_sizes(&self) -> FieldSizes {
        (self.fields.iter().map(Field::get_sizes)).fold(FieldSizes::default(), Add::add)
    }

    pub fn recount_sizes(&mut self) {
        if let Some(mut field_index) = self.field_index.take() {
            field_index.sizes = self.sum_sizes();
            self.field_index = Some(field_index);
        }
    }

    /// Replaces the field at `index`, which has the same name, or appends it at `fields.len()`.
    pub fn set_field(&mut self, index: usize, field: Field<'a>) {
        if let Some(field_index) = &mut self.field_index {
            let old_sizes = self.fields.get(index).map(Field::get_sizes);
            field_index.sizes =
                field_index.sizes + field.get_sizes() - old_sizes.unwrap_or_default();
            field_index.indexes.insert(field.name, index);
        }
        match self.fields.get_mut(index) {
            Some(old_field) => *old_field = field,
            None => self.fields.push(field),
        }
    }

    /// Returns whether the field existed. As in Redis, a wide hash does not keep its order.
    pub fn remove_field(&mut self, name: &[u8]) -> bool {
        self.load_payload();
        let Some(index) = self.find_field_index(name) else {
            return false;
        };
        let Some(field_index) = &mut self.field_index else {
            self.fields.remove(index);
            return true;
        };
        field_index.sizes = field_index.sizes - self.fields.swap_remove(index).get_sizes();
        field_index.indexes.remove(name);
        (field_index.indexes).extend(self.fields.get(index).map(|moved| (moved.name, index)));
        true
    }

    /// Returns the index of each of `names` in `fields`, in linear time. Absent names are numbered
    /// from `fields.len()` on, in the order of their first occurrence.
    pub fn number_fields<'n>(
        &'n self,
        names: impl ExactSizeIterator<Item = &'n [u8]>,
    ) -> SmallVec<[usize; 8]> {
        let field_count = self.fields.len();
        if names.len() <= MAX_LINEAR_NAME_COUNT {
            let mut absent_names = SmallVec::<[&[u8]; MAX_LINEAR_NAME_COUNT]>::new();
            let number_name = |name| {
                self.find_field_index(name).unwrap_or_else(|| {
                    let rank = absent_names.iter().position(|&other| other == name);
                    absent_names.extend(rank.is_none().then_some(name));
                    field_count + rank.unwrap_or(absent_names.len() - 1)
                })
            };
            return names.map(number_name).collect();
        }
        let own_indexes = match &self.field_index {
            Some(field_index) => Cow::Borrowed(&field_index.indexes),
            None => Cow::Owned(self.map_names()),
        };
        let mut absent_indexes = HashMap::new();
        let number_name = |name| {
            let next_index = field_count + absent_indexes.len();
            (own_indexes.get(name).copied())
                .unwrap_or_else(|| *absent_indexes.entry(name).or_insert(next_index))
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

    pub(crate) fn decode_field((name, value): (&'a [u8], FieldValue<'a>)) -> Self {
        match value {
            FieldValue::Inline(value) => Self::new(name, Cow::Borrowed(value)),
            FieldValue::Vector(references) => Self {
                name,
                value: None,
                references: references.collect(),
            },
        }
    }

    pub fn get_sizes(&self) -> FieldSizes {
        let max_vector_bytes = size_of::<f32>() * MAX_DIMENSION as usize;
        let value_bytes = (self.value.as_ref()).map_or(max_vector_bytes, |value| value.len());
        FieldSizes {
            inline_bytes: self.name.len() + usize::from(self.references.is_empty()) * value_bytes,
            total_bytes: self.name.len() + value_bytes,
        }
    }

    /// Returns the value. After a failed disk read it is wrong and `State::get_damage` reports why.
    pub fn read_value<'b>(&'b self, tables: &'b [Arc<Table>], buffer: &'b mut Vec<u8>) -> &'b [u8] {
        match &self.value {
            Some(value) => value,
            None => find_table(tables, self.references[0].table_id).map_or(&[], |table| {
                table.read_vector(self.references[0].node_slot, buffer)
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
                table
                    .vectors
                    .compute_digest_delta(reference.node_slot, value)
                    == 0
            })
        };
        (self.value.is_some() || has_checksum())
            && self.read_value(tables, &mut Vec::new()) == value
    }
}
