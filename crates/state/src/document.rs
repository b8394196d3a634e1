//! The encoding of a document: one byte string that is equal on every node, in memory, in records
//! and in snapshots.
//!
//! ```text
//! document  = string(key) varint(catalog_version << 2 | has_extension << 1 | has_expiry)
//!             [u64 expiry_unix_ms] [extension] [payload] field*
//! extension = varint(exclusion_count << 2 | has_schema_version << 1 | has_key_version) exclusion*
//!             [varint(key_version)] [varint(schema_version)]
//! exclusion = u32 (index_id << 1 | is_invalid)
//! field     = string(name) varint(byte_count << 1 | is_vector) content
//! content   = the value, or if is_vector: (varint(table_id) u32 node_slot)+
//! payload   = string("") varint(byte_count << 1 | 1) 0x80 0x00 layout
//! ```
//!
//! `payload` locates the fields that are [not resident](crate::payload). It has the form of a field, so
//! that a patch leaves it out while it stays.
//!
//! A *tombstone* has a key version and no field. It is absent for clients, and its catalog version 0
//! keeps it out of every index.
//!
//! Invariant: the bytes of a [`Document`] passed [`Document::parse`] or came from
//! [`DocumentBuilder`], so its accessors cannot fail.

use crate::catalog::{CatalogVersion, IndexId};
use crate::payload::PayloadLayout;
use crate::varint::*;
use smallvec::SmallVec;
use vecgraft_model::{KeyVersion, SchemaVersion, SlotIndex, TableId};
use xxhash_rust::xxh3::xxh3_64;

/// Limit of the format. The limit on writes is far lower.
const MAX_ENCODED_BYTES: usize = 1 << 30;

/// No list of references begins like this, because it is not the shortest varint of its value.
const PAYLOAD_TAG: [u8; 2] = [0x80, 0];

/// The slot that holds the value of a vector field, or payload.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct VectorReference {
    pub table_id: TableId,
    pub node_slot: SlotIndex,
}

/// States that an index excludes a document whose key and version it covers.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Exclusion {
    pub index_id: IndexId,
    /// True if a field is invalid for the index; false if `SKIPINITIALSCAN` is the reason.
    pub is_invalid: bool,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum FieldValue<'a> {
    Inline(&'a [u8]),
    /// The value is in one or more vector tables, each of which has the same bytes.
    Vector(VectorReferences<'a>),
}

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct VectorReferences<'a>(&'a [u8]);

impl<'a> VectorReferences<'a> {
    #[inline]
    pub(crate) fn new(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    /// Returns whether the bytes are one or more whole references.
    pub(crate) fn is_valid(mut self) -> bool {
        while self.next().is_some() {
            if self.0.is_empty() {
                return true;
            }
        }
        false
    }
}

impl Iterator for VectorReferences<'_> {
    type Item = VectorReference;

    #[inline]
    fn next(&mut self) -> Option<VectorReference> {
        Some(VectorReference {
            table_id: TableId(take_varint_u32(&mut self.0)?),
            node_slot: SlotIndex(u32::from_le_bytes(take_array(&mut self.0)?)),
        })
    }
}

/// The (name, value) pairs of a document, in insertion order.
#[derive(Clone)]
pub struct Fields<'a>(&'a [u8]);

impl<'a> Fields<'a> {
    pub(crate) fn new(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    pub(crate) fn count_remaining_bytes(&self) -> usize {
        self.0.len()
    }

    /// Returns the bytes of the next `max_count` fields.
    pub(crate) fn take_encoded(&mut self, max_count: usize) -> &'a [u8] {
        let start = self.0;
        self.take(max_count).for_each(drop);
        &start[..start.len() - self.0.len()]
    }

    /// Removes the payload, if it is next, and returns its layout.
    #[inline]
    fn take_layout(&mut self) -> Option<&'a [u8]> {
        if self.0.first() != Some(&0) {
            return None;
        }
        let mut later_fields = self.clone();
        let (_, FieldValue::Vector(references)) = later_fields.next()? else {
            return None;
        };
        (references.0.strip_prefix(&PAYLOAD_TAG)).inspect(|_| *self = later_fields)
    }
}

impl<'a> Iterator for Fields<'a> {
    type Item = (&'a [u8], FieldValue<'a>);

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        let name = take_string(&mut self.0)?;
        let header = take_varint(&mut self.0)?;
        let content = take_bytes(&mut self.0, header >> 1)?;
        Some(match header & 1 {
            0 => (name, FieldValue::Inline(content)),
            _ => (name, FieldValue::Vector(VectorReferences(content))),
        })
    }
}

struct Header<'a> {
    catalog_version: CatalogVersion,
    expiry_unix_ms: Option<u64>,
    exclusions: &'a [[u8; 4]],
    schema_version: SchemaVersion,
    key_version: KeyVersion,
    fields: Fields<'a>,
}

/// A view of one encoded document.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Document<'a>(&'a [u8]);

impl<'a> Document<'a> {
    /// Returns `None` unless `bytes` is exactly one well-formed document.
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let mut fields = Self(bytes).parse_header()?.fields;
        if let Some(layout) = fields.take_layout() {
            PayloadLayout::split_layout(layout).filter(|layout| layout.is_valid())?;
        }
        while !fields.0.is_empty() {
            if let (_, FieldValue::Vector(references)) = fields.next()? {
                references.is_valid().then_some(())?;
            }
        }
        (bytes.len() <= MAX_ENCODED_BYTES).then_some(Self(bytes))
    }

    /// Splits the bytes of a document before its payload and fields. Returns `None` if they end earlier.
    #[inline]
    pub fn split_header(bytes: &'a [u8]) -> Option<(&'a [u8], &'a [u8])> {
        let fields = Self(bytes).parse_header()?.fields.0;
        Some(bytes.split_at(bytes.len() - fields.len()))
    }

    /// Wraps bytes that were obtained from [`Document::get_bytes`] or a [`DocumentBuilder`].
    #[inline]
    pub fn from_valid_bytes(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    #[inline]
    pub fn get_bytes(self) -> &'a [u8] {
        self.0
    }

    #[inline]
    pub fn get_key(self) -> &'a [u8] {
        take_string(&mut { self.0 }).expect("document bytes must be valid")
    }

    /// Returns the version up to which the fields that `FT.ALTER` has added index the document. Unlike
    /// the catalog version, a patch can raise it.
    #[inline]
    pub fn get_schema_version(self) -> SchemaVersion {
        self.get_header().schema_version
    }

    /// Returns the catalog version under which the document was last written.
    #[inline]
    pub fn get_catalog_version(self) -> CatalogVersion {
        self.get_header().catalog_version
    }

    #[inline]
    pub fn get_expiry_unix_ms(self) -> Option<u64> {
        self.get_header().expiry_unix_ms
    }

    #[inline]
    pub fn get_key_version(self) -> KeyVersion {
        self.get_header().key_version
    }

    #[inline]
    pub fn is_tombstone(self) -> bool {
        let header = self.get_header();
        header.key_version > 0 && header.fields.0.is_empty()
    }

    #[inline]
    pub fn get_exclusions(self) -> impl Iterator<Item = Exclusion> + 'a {
        self.get_header().exclusions.iter().map(|&bytes| {
            let word = u32::from_le_bytes(bytes);
            Exclusion {
                index_id: IndexId(word >> 1),
                is_invalid: word & 1 == 1,
            }
        })
    }

    /// Returns whether an index that has a prefix of the key contains this document.
    #[inline]
    pub fn is_member(self, index_id: IndexId) -> bool {
        index_id.0 <= self.get_catalog_version()
            && (self.get_exclusions()).all(|exclusion| exclusion.index_id != index_id)
    }

    /// Returns the resident fields, which include those of every index that contains the document.
    #[inline]
    pub fn get_fields(self) -> Fields<'a> {
        let mut fields = self.get_header().fields;
        fields.take_layout();
        fields
    }

    #[inline]
    pub fn get_payload(self) -> Option<PayloadLayout<'a>> {
        PayloadLayout::split_layout(self.get_header().fields.take_layout()?)
    }

    /// Returns false if the document has no field `name`, or a resident one.
    #[inline]
    pub fn may_have_in_payload(self, name: &[u8]) -> bool {
        (self.get_payload()).is_some_and(|layout| layout.may_contain(name))
            && self.find_field(name).is_none()
    }

    /// Returns the size of the document and of the fields in its payload.
    pub fn count_whole_bytes(self) -> usize {
        self.0.len() + (self.get_payload()).map_or(0, PayloadLayout::count_field_bytes)
    }

    #[inline]
    pub fn find_field(self, name: &[u8]) -> Option<FieldValue<'a>> {
        self.get_fields()
            .find_map(|(field_name, value)| (field_name == name).then_some(value))
    }

    /// Returns the value of a field that is not stored in a vector table.
    #[inline]
    pub fn find_inline_value(self, name: &[u8]) -> Option<&'a [u8]> {
        match self.find_field(name)? {
            FieldValue::Inline(value) => Some(value),
            FieldValue::Vector(_) => None,
        }
    }

    /// Returns the slots of the vector fields.
    #[inline]
    pub fn get_field_references(self) -> impl Iterator<Item = VectorReference> + 'a {
        self.get_fields().flat_map(|(_, value)| match value {
            FieldValue::Inline(_) => VectorReferences::default(),
            FieldValue::Vector(references) => references,
        })
    }

    #[inline]
    pub fn get_payload_references(self) -> VectorReferences<'a> {
        (self.get_payload()).map_or_else(VectorReferences::default, |layout| layout.slots)
    }

    /// Returns the slots of the vector fields, and then those of the payload.
    #[inline]
    pub fn get_vector_references(self) -> impl Iterator<Item = VectorReference> + 'a {
        (self.get_field_references()).chain(self.get_payload_references())
    }

    /// Returns the slot of this document's vector in the table `table_id`.
    #[inline]
    pub fn find_node_slot(self, table_id: TableId) -> Option<SlotIndex> {
        self.get_field_references()
            .find_map(|reference| (reference.table_id == table_id).then_some(reference.node_slot))
    }

    /// Returns this document's term in the document digest, which is the wrapping sum of all terms.
    #[inline]
    pub fn compute_digest(self) -> u64 {
        xxh3_64(self.0)
    }

    #[inline]
    fn get_header(self) -> Header<'a> {
        self.parse_header().expect("document bytes must be valid")
    }

    #[inline(always)]
    fn parse_header(self) -> Option<Header<'a>> {
        let input = &mut { self.0 };
        take_string(input)?;
        let flags = take_varint(input)?;
        let expiry_unix_ms = match flags & 1 {
            0 => None,
            _ => Some(u64::from_le_bytes(take_array(input)?)),
        };
        let (mut exclusions, mut key_version, mut schema_version) = (&[][..], 0, 0);
        if flags & 2 != 0 {
            let extension = take_varint(input)?;
            exclusions = take_bytes(input, extension & !3)?;
            if extension & 1 != 0 {
                key_version = take_varint(input)?;
            }
            if extension & 2 != 0 {
                schema_version = take_varint(input)?.try_into().ok()?;
            }
        }
        Some(Header {
            catalog_version: (flags >> 2).try_into().ok()?,
            expiry_unix_ms,
            exclusions: exclusions.as_chunks().0,
            schema_version,
            key_version,
            fields: Fields(input),
        })
    }
}

/// Appends one document to a buffer.
pub struct DocumentBuilder<'a> {
    output: &'a mut Vec<u8>,
}

impl<'a> DocumentBuilder<'a> {
    pub fn begin_document(
        output: &'a mut Vec<u8>,
        key: &[u8],
        (catalog_version, schema_version): (CatalogVersion, SchemaVersion),
        expiry_unix_ms: Option<u64>,
        exclusions: &[Exclusion],
        key_version: KeyVersion,
    ) -> Self {
        push_string(output, key);
        let extension = (exclusions.len() as u64) << 2
            | u64::from(schema_version > 0) << 1
            | u64::from(key_version > 0);
        let flags = u64::from(extension > 0) << 1 | u64::from(expiry_unix_ms.is_some());
        push_varint(output, u64::from(catalog_version) << 2 | flags);
        if let Some(expiry_unix_ms) = expiry_unix_ms {
            output.extend_from_slice(&expiry_unix_ms.to_le_bytes());
        }
        if extension > 0 {
            push_varint(output, extension);
        }
        for exclusion in exclusions {
            let word = exclusion.index_id.0 << 1 | u32::from(exclusion.is_invalid);
            output.extend_from_slice(&word.to_le_bytes());
        }
        if key_version > 0 {
            push_varint(output, key_version);
        }
        if schema_version > 0 {
            push_varint(output, schema_version.into());
        }
        Self { output }
    }

    /// It must precede the fields. `layout` is an encoded [`PayloadLayout`].
    pub fn push_payload(&mut self, layout: &[u8]) {
        push_string(self.output, &[]);
        push_varint(
            self.output,
            ((PAYLOAD_TAG.len() + layout.len()) as u64) << 1 | 1,
        );
        self.output.extend_from_slice(&PAYLOAD_TAG);
        self.output.extend_from_slice(layout);
    }

    pub fn push_inline_field(&mut self, name: &[u8], value: &[u8]) {
        push_string(self.output, name);
        push_varint(self.output, (value.len() as u64) << 1);
        self.output.extend_from_slice(value);
    }

    /// `references` must not be empty.
    pub fn push_vector_field(&mut self, name: &[u8], references: &[VectorReference]) {
        assert!(!references.is_empty(), "references must not be empty");
        let content_bytes: usize = (references.iter())
            .map(|reference| 4 + count_varint_bytes(reference.table_id.0 as usize))
            .sum();
        push_string(self.output, name);
        push_varint(self.output, (content_bytes as u64) << 1 | 1);
        push_references(self.output, references);
    }
}

pub(crate) fn push_references(output: &mut Vec<u8>, references: &[VectorReference]) {
    for reference in references {
        push_varint(output, reference.table_id.0.into());
        output.extend_from_slice(&reference.node_slot.0.to_le_bytes());
    }
}

pub type ReferenceList = SmallVec<[VectorReference; 2]>;
