//! The record: the unit of replication, which becomes visible atomically.
//!
//! ```text
//! record       = u8 format_version, u8 flags, u8 sweep_percent,
//!                u64 parent_hash, u64 position, u64 × 3 digests,
//!                [u64 epoch_links_digest] [string(catalog)] [string(catalog_change)]
//!                varint(change_count) change* [varint(patch_count) string(patch)*]
//!                varint(table_count) table_change*
//! change       = varint(byte_count << 1 | is_delete) (document | key)
//! table_change = varint(table_id) varint(slot_count) string(u32 inserted_node*) string(vector*)
//!                string(u32 released_node*) string(graph_delta)
//!                string((u32 first_cleared_slot, u32 end_slot)*)     (absent in version 1)
//! ```
//!
//! Integers are little-endian. Every effect overwrites, and none names a shard. A stored or patched
//! document also overwrites the labels of all its nodes; a released node's label is cleared.
//! The hash of a record covers `parent_hash`, so it identifies the whole history.

mod catalog_change;
mod output;
mod patch;

pub use catalog_change::CatalogChange;
pub use patch::{DocumentPatch, MAX_PATCHED_DOCUMENT_BYTES};

use crate::catalog::Catalog;
use crate::document::Document;
use crate::varint::*;
use output::RecordOutput;
use std::ops::Range;
use std::sync::Arc;
use vecgraft_model::{
    ClusterVersion, Cursor, Digests, LaterFormatError, Lineage, LogIndex, Position, SlotIndex,
    TableId,
};
use xxhash_rust::xxh3::xxh3_64;

const CLEARS_KEYSPACE: u8 = 1;
const BEGINS_GRAPH_EPOCH: u8 = 2;
const HAS_CATALOG: u8 = 4;
/// Never set before version 4.
const LACKS_CLIENT_WRITE: u8 = 8;
/// Never set before version 4.
const HAS_PATCHES: u8 = 16;
/// Never set before version 5.
const HAS_CATALOG_CHANGE: u8 = 32;

#[derive(Debug, Default)]
pub struct Record<'a> {
    /// That of the catalog after this record. It is the format version of the encoding.
    pub cluster_version: ClusterVersion,
    /// Hash of the record after which this one was planned.
    pub parent_hash: u64,
    pub position: Position,
    /// The digests after this record.
    pub digests: Digests,
    /// Progress of the background sweep, for `FT.INFO`.
    pub sweep_percent: u8,
    /// False if only expiry, background work and maintenance change anything.
    pub has_client_write: bool,
    /// Removes all documents before `changes` take effect.
    pub clears_keyspace: bool,
    /// Set if the record begins a graph epoch: the link digest of the graphs that it was planned on.
    pub epoch_links_digest: Option<u64>,
    pub catalog: Option<Arc<Catalog>>,
    /// Stands for `catalog` until `resolve_catalog` is called.
    pub catalog_change: Option<Box<CatalogChange>>,
    /// Each key occurs at most once, here or in `patches`.
    pub changes: Vec<DocumentChange<'a>>,
    pub patches: Vec<DocumentPatch<'a>>,
    /// Sorted by table id.
    pub table_changes: Vec<TableChange<'a>>,
}

#[derive(Clone, Copy, Debug)]
pub enum DocumentChange<'a> {
    Store(Document<'a>),
    Delete { key: &'a [u8] },
}

#[derive(Debug)]
pub struct TableChange<'a> {
    pub table_id: TableId,
    /// The table's slot count after this record.
    pub slot_count: u32,
    pub inserts: Vec<(SlotIndex, &'a [u8])>,
    /// Nodes to which no document refers any more.
    pub releases: Vec<SlotIndex>,
    /// Empty if the graph does not change.
    pub graph_delta: &'a [u8],
    /// Free slots whose vectors become zero, in whole groups.
    pub cleared_slots: Vec<Range<u32>>,
}

impl<'a> DocumentChange<'a> {
    #[inline]
    pub fn get_key(self) -> &'a [u8] {
        match self {
            Self::Store(document) => document.get_key(),
            Self::Delete { key } => key,
        }
    }

    #[inline]
    pub fn get_document(self) -> Option<Document<'a>> {
        match self {
            Self::Store(document) => Some(document),
            Self::Delete { .. } => None,
        }
    }

    fn get_bytes(self) -> &'a [u8] {
        self.get_document()
            .map_or(self.get_key(), Document::get_bytes)
    }
}

pub fn compute_record_hash(bytes: &[u8]) -> u64 {
    xxh3_64(bytes)
}

/// Returns the bits that are inverted in each `u64` of an encoded header.
fn get_word_mask(cluster_version: ClusterVersion) -> u64 {
    match cluster_version {
        ClusterVersion::TEST => u64::MAX,
        _ => 0,
    }
}

impl<'a> Record<'a> {
    pub fn encode_record(&self) -> Vec<u8> {
        let mut output = RecordOutput::new(self.estimate_byte_count());
        let flags = (u8::from(self.clears_keyspace) * CLEARS_KEYSPACE)
            | (u8::from(self.epoch_links_digest.is_some()) * BEGINS_GRAPH_EPOCH)
            | (u8::from(self.catalog.is_some()) * HAS_CATALOG)
            | (u8::from(!self.has_client_write) * LACKS_CLIENT_WRITE)
            | (u8::from(!self.patches.is_empty()) * HAS_PATCHES)
            | (u8::from(self.catalog_change.is_some()) * HAS_CATALOG_CHANGE);
        output
            .bytes
            .extend([self.cluster_version.0, flags, self.sweep_percent]);
        let Digests {
            documents,
            vectors,
            links,
        } = self.digests;
        let words = [self.parent_hash, self.position.0, documents, vectors, links];
        for word in words.into_iter().chain(self.epoch_links_digest) {
            output
                .bytes
                .extend((word ^ get_word_mask(self.cluster_version)).to_le_bytes());
        }
        if let Some(catalog) = &self.catalog {
            push_string(&mut output.bytes, &catalog.encode_catalog());
        }
        if let Some(change) = &self.catalog_change {
            push_string(&mut output.bytes, &change.encode_change());
        }
        push_varint(&mut output.bytes, self.changes.len() as u64);
        for change in &self.changes {
            let is_delete = u64::from(change.get_document().is_none());
            push_varint(
                &mut output.bytes,
                (change.get_bytes().len() as u64) << 1 | is_delete,
            );
            output.push_part(change.get_bytes());
        }
        if !self.patches.is_empty() {
            push_varint(&mut output.bytes, self.patches.len() as u64);
            (self.patches.iter()).for_each(|patch| output.push_string(patch.get_bytes()));
        }
        push_varint(&mut output.bytes, self.table_changes.len() as u64);
        for change in &self.table_changes {
            push_varint(&mut output.bytes, change.table_id.0.into());
            push_varint(&mut output.bytes, change.slot_count.into());
            push_node_slots(
                &mut output.bytes,
                change.inserts.iter().map(|(node_slot, _)| *node_slot),
            );
            push_varint(&mut output.bytes, change.count_vector_bytes() as u64);
            for (_, vector) in &change.inserts {
                output.push_part(vector);
            }
            push_node_slots(&mut output.bytes, change.releases.iter().copied());
            output.push_string(change.graph_delta);
            let bounds = change
                .cleared_slots
                .iter()
                .flat_map(|slots| [slots.start, slots.end]);
            push_node_slots(
                &mut output.bytes,
                Vec::from_iter(bounds.map(SlotIndex)).into_iter(),
            );
        }
        output.join_parts()
    }

    /// Fails if a later release has written the encoded record, which is then intact.
    pub fn check_format_version(bytes: &[u8]) -> Result<(), LaterFormatError> {
        ClusterVersion::from_format_version(bytes.first().copied().unwrap_or(0)).map(drop)
    }

    /// Returns whether an encoded record changes the catalog.
    pub(crate) fn has_catalog(bytes: &[u8]) -> bool {
        bytes
            .get(1)
            .is_some_and(|flags| flags & (HAS_CATALOG | HAS_CATALOG_CHANGE) != 0)
    }

    /// Sets the catalog after this record, which follows `old`.
    pub fn set_catalog(&mut self, old: &Catalog, new: Catalog) {
        match new.cluster_version >= ClusterVersion::V5 {
            true => self.catalog_change = Some(Box::new(CatalogChange::new(old, new))),
            false => self.catalog = Some(Arc::new(new)),
        }
    }

    pub fn changes_catalog(&self) -> bool {
        self.catalog.is_some() || self.catalog_change.is_some()
    }

    /// Returns the lineage after this record, if it changes the catalog.
    pub fn find_lineage(&self) -> Option<&Lineage> {
        let changed_lineage = self.catalog_change.as_ref().map(|own| own.get_lineage());
        changed_lineage.or(self.catalog.as_ref().map(|catalog| &catalog.lineage))
    }

    /// Replaces `catalog_change` by its result for `old`, the catalog after the parent. That can be far
    /// larger than the record, so resolve one record at a time.
    pub(crate) fn resolve_catalog(&mut self, old: &Catalog) -> Result<(), String> {
        if let Some(change) = self.catalog_change.take() {
            self.catalog = Some(Arc::new(change.build_catalog(old)?));
        }
        Ok(())
    }

    /// Checks the syntax. Whether the record fits a store is checked when it is applied.
    pub fn decode_record(bytes: &'a [u8]) -> Result<Self, String> {
        let input = &mut { bytes };
        let truncated = || {
            format!(
                "the header of a record of {} bytes is truncated",
                bytes.len()
            )
        };
        let [format_version, flags, sweep_percent] = take_array(input).ok_or_else(truncated)?;
        let cluster_version = ClusterVersion::from_format_version(format_version)
            .map_err(|error| error.to_string())?;
        let last_flag = match cluster_version >= ClusterVersion::V5 {
            true => HAS_CATALOG_CHANGE,
            false => HAS_PATCHES,
        };
        if format_version == 0 || flags >= 2 * last_flag {
            return Err(format!(
                "format_version {format_version} with flags {flags:#x} is invalid"
            ));
        }
        let mut take_word = || {
            take_array(input)
                .map(|bytes| u64::from_le_bytes(bytes) ^ get_word_mask(cluster_version))
                .ok_or_else(truncated)
        };
        let mut record = Self {
            cluster_version,
            parent_hash: take_word()?,
            position: Position(take_word()?),
            digests: Digests {
                documents: take_word()?,
                vectors: take_word()?,
                links: take_word()?,
            },
            sweep_percent,
            has_client_write: flags & LACKS_CLIENT_WRITE == 0,
            clears_keyspace: flags & CLEARS_KEYSPACE != 0,
            epoch_links_digest: (flags & BEGINS_GRAPH_EPOCH != 0)
                .then(take_word)
                .transpose()?,
            ..Self::default()
        };
        if flags & HAS_CATALOG != 0 {
            let catalog_bytes = take_string(input).ok_or_else(truncated)?;
            let catalog = Catalog::decode_catalog(catalog_bytes, format_version)?;
            record.catalog = Some(Arc::new(catalog));
        }
        if flags & HAS_CATALOG_CHANGE != 0 {
            let change_bytes = take_string(input).ok_or_else(truncated)?;
            let change = CatalogChange::decode_change(change_bytes, cluster_version)?;
            record.catalog_change = Some(Box::new(change));
        }
        let invalid_at =
            |input: &[u8]| format!("invalid data before offset {}", bytes.len() - input.len());
        record.changes = take_list(input, take_document_change).ok_or_else(|| invalid_at(input))?;
        if flags & HAS_PATCHES != 0 {
            record.patches = take_list(input, |input| DocumentPatch::parse(take_string(input)?))
                .ok_or_else(|| invalid_at(input))?;
        }
        record.table_changes = take_list(input, |input| take_table_change(input, format_version))
            .ok_or_else(|| invalid_at(input))?;
        match input.len() {
            0 => Ok(record),
            byte_count => Err(format!("{byte_count} bytes follow the end of the record")),
        }
    }

    /// Lists the stored documents, and the changed part of each patched one.
    pub fn list_new_documents(&self) -> impl Iterator<Item = Document<'a>> {
        (self
            .changes
            .iter()
            .filter_map(|change| change.get_document()))
        .chain(self.patches.iter().map(|patch| patch.body))
    }

    /// Returns the size of the documents that the patches yield.
    pub fn count_patched_bytes(&self) -> usize {
        self.patches.iter().map(|patch| patch.new_byte_count).sum()
    }

    pub(crate) fn find_table_change(&self, table_id: TableId) -> Option<&TableChange<'a>> {
        let changes = &self.table_changes;
        let index = changes.binary_search_by_key(&table_id, |change| change.table_id);
        Some(&changes[index.ok()?])
    }

    /// Returns the cursor after this record.
    pub fn get_cursor(&self, log_index: LogIndex, record_hash: u64) -> Cursor {
        Cursor {
            log_index,
            position: self.position,
            record_hash,
            digests: self.digests,
        }
    }

    fn estimate_byte_count(&self) -> usize {
        let document_bytes = self
            .changes
            .iter()
            .map(|change| change.get_bytes())
            .chain(self.patches.iter().map(DocumentPatch::get_bytes))
            .map(|bytes| bytes.len() + 4);
        let table_bytes = self.table_changes.iter().map(|change| {
            let node_count = change.inserts.len() + change.releases.len();
            32 + 4 * node_count + change.count_vector_bytes() + change.graph_delta.len()
        });
        64 + document_bytes.chain(table_bytes).sum::<usize>()
    }
}

impl TableChange<'_> {
    pub(crate) fn iterate_cleared_slots(&self) -> impl Iterator<Item = SlotIndex> {
        self.cleared_slots.iter().cloned().flatten().map(SlotIndex)
    }

    pub fn count_vector_bytes(&self) -> usize {
        self.inserts
            .first()
            .map_or(0, |(_, vector)| vector.len() * self.inserts.len())
    }
}

fn push_node_slots(output: &mut Vec<u8>, node_slots: impl ExactSizeIterator<Item = SlotIndex>) {
    push_varint(output, 4 * node_slots.len() as u64);
    node_slots.for_each(|node_slot| output.extend(node_slot.0.to_le_bytes()));
}

fn take_node_slots(input: &mut &[u8]) -> Option<Vec<SlotIndex>> {
    let (words, remainder) = take_string(input)?.as_chunks();
    let node_slots = words
        .iter()
        .map(|word| SlotIndex(u32::from_le_bytes(*word)));
    remainder.is_empty().then(|| node_slots.collect())
}

fn take_list<'a, Element>(
    input: &mut &'a [u8],
    take_element: impl Fn(&mut &'a [u8]) -> Option<Element>,
) -> Option<Vec<Element>> {
    let element_count = take_varint(input)? as usize;
    let mut elements = Vec::with_capacity(element_count.min(input.len() / 8));
    for _ in 0..element_count {
        elements.push(take_element(input)?);
    }
    Some(elements)
}

fn take_document_change<'a>(input: &mut &'a [u8]) -> Option<DocumentChange<'a>> {
    let header = take_varint(input)?;
    let bytes = take_bytes(input, header >> 1)?;
    Some(match header & 1 {
        0 => DocumentChange::Store(Document::parse(bytes)?),
        _ => DocumentChange::Delete { key: bytes },
    })
}

fn take_table_change<'a>(input: &mut &'a [u8], format_version: u8) -> Option<TableChange<'a>> {
    let table_id = TableId(take_varint_u32(input)?);
    let slot_count = take_varint_u32(input)?;
    let inserted_ids = take_node_slots(input)?;
    let vectors = take_string(input)?;
    let vector_bytes = vectors
        .len()
        .checked_div(inserted_ids.len())
        .unwrap_or(1)
        .max(1);
    (vector_bytes * inserted_ids.len() == vectors.len()).then_some(())?;
    Some(TableChange {
        table_id,
        slot_count,
        inserts: inserted_ids
            .into_iter()
            .zip(vectors.chunks(vector_bytes))
            .collect(),
        releases: take_node_slots(input)?,
        graph_delta: take_string(input)?,
        cleared_slots: match format_version {
            1 => Vec::new(),
            _ => take_slot_ranges(input)?,
        },
    })
}

fn take_slot_ranges(input: &mut &[u8]) -> Option<Vec<Range<u32>>> {
    let bounds = take_node_slots(input)?;
    let (pairs, remainder) = bounds.as_chunks();
    let ranges = pairs.iter().map(|[start, end]| start.0..end.0);
    remainder.is_empty().then(|| ranges.collect())
}
