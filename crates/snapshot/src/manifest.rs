//! What a snapshot consists of, fixed at one log entry.
//!
//! ```text
//! manifest = u8 format_version, postcard(ManifestData)
//! ```
//!
//! Invariant: a [`Manifest`] has passed `check_invariants`, so its ranges are safe to use.

use crate::SnapshotError;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::sync::Arc;
use vecgraft_memory::CONTIGUOUS_ROW_COUNT;
use vecgraft_model::{Cursor, Lineage, TableId};
use vecgraft_state::catalog::Catalog;
use vecgraft_state::keyspace::ShardLayout;

/// Covers the manifest and the chunks.
const FORMAT_VERSION: u8 = 2;
/// 32 TiB in chunks of the largest size.
const MAX_CHUNK_COUNT: u64 = 1 << 24;

#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize, Deserialize)]
pub enum ChunkId {
    Documents { stripe_index: u32, chunk_index: u32 },
    Labels { table_id: TableId, chunk_index: u32 },
    Links { table_id: TableId, chunk_index: u32 },
    Vectors { table_id: TableId, chunk_index: u32 },
}

impl ChunkId {
    /// Returns true if the chunk holds document ids. All such chunks must come from the store that
    /// issued the manifest; the others may come from any store that passes `check_manifest`.
    pub fn is_origin_specific(self) -> bool {
        matches!(self, Self::Documents { .. } | Self::Labels { .. })
    }

    pub fn is_in_same_section(self, other: Self) -> bool {
        std::mem::discriminant(&self) == std::mem::discriminant(&other)
            && self.get_table_id() == other.get_table_id()
    }

    pub fn get_table_id(self) -> Option<TableId> {
        match self {
            Self::Documents { .. } => None,
            Self::Labels { table_id, .. }
            | Self::Links { table_id, .. }
            | Self::Vectors { table_id, .. } => Some(table_id),
        }
    }
}

/// A run of rows, cut into chunks.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Extent {
    pub row_count: u32,
    /// A power of two, at most [`CONTIGUOUS_ROW_COUNT`].
    pub rows_per_chunk: u32,
    /// An average for documents.
    pub row_bytes: u32,
}

impl Extent {
    pub fn new(row_count: u32, row_bytes: usize, chunk_bytes: usize) -> Self {
        let max_row_count = (chunk_bytes / row_bytes.max(1)).clamp(1, CONTIGUOUS_ROW_COUNT);
        Self {
            row_count,
            rows_per_chunk: 1 << max_row_count.ilog2(),
            row_bytes: row_bytes as u32,
        }
    }

    pub fn get_byte_count(self) -> u64 {
        u64::from(self.row_count) * u64::from(self.row_bytes)
    }

    fn get_chunk_count(self) -> u32 {
        self.row_count.div_ceil(self.rows_per_chunk)
    }

    fn get_rows(self, chunk_index: u32) -> Option<Range<u32>> {
        let start = chunk_index.checked_mul(self.rows_per_chunk)?;
        let end = start
            .saturating_add(self.rows_per_chunk)
            .min(self.row_count);
        (start < end).then_some(start..end)
    }
}

/// The part of a manifest that depends on its origin's shards.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct DocumentLayout {
    pub shard_count: u32,
    pub stripes: Vec<Extent>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct TableLayout {
    pub labels: Extent,
    pub vectors: Extent,
    /// Absent if the index was dropped, or if the origin did not hold the shared graph.
    pub graph: Option<GraphLayout>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct GraphLayout {
    pub header: Vec<u8>,
    pub links: Extent,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ManifestData {
    pub cursor: Cursor,
    pub catalog: Arc<Catalog>,
    pub sweep_percent: u8,
    pub has_shared_graph: bool,
    pub is_links_only: bool,
    /// The origin's memory use without full-precision vectors.
    pub index_memory_bytes: u64,
    pub chunk_bytes: u32,
    pub documents: DocumentLayout,
    /// One for each of `catalog.tables`, in that order.
    pub tables: Vec<TableLayout>,
    /// For each of `tables`, the slots whose vectors take no space. Empty in version 1.
    pub released_slot_counts: Vec<u32>,
}

/// Cloning is cheap.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(into = "Vec<u8>", try_from = "Vec<u8>")]
pub struct Manifest(pub(crate) Arc<ManifestData>);

impl Manifest {
    /// Returns S: the last entry whose effects every chunk holds.
    pub fn get_cursor(&self) -> Cursor {
        self.0.cursor
    }

    pub fn get_lineage(&self) -> &Lineage {
        &self.0.catalog.lineage
    }

    /// Returns the id and slot count of each vector table.
    pub fn list_tables(&self) -> Vec<(TableId, u32)> {
        self.iterate_tables()
            .map(|(id, table)| (id, table.vectors.row_count))
            .collect()
    }

    /// Lists the chunks section by section. Consecutive documents chunks belong to distant
    /// stripes, so that threads that load them together do not wait for one another.
    pub fn list_chunks(&self) -> Vec<ChunkId> {
        let mut chunk_ids = Vec::new();
        if !self.0.is_links_only {
            let mut keys: Vec<(u32, u32)> = (self.0.documents.stripes.iter().zip(0..))
                .flat_map(|(extent, stripe_index)| {
                    (0..extent.get_chunk_count()).map(move |index| (index, stripe_index))
                })
                .collect();
            keys.sort_by_key(|&(index, stripe_index)| (index, stripe_index % 4, stripe_index));
            chunk_ids.extend(keys.into_iter().map(|(chunk_index, stripe_index)| {
                ChunkId::Documents {
                    stripe_index,
                    chunk_index,
                }
            }));
        }
        for (table_id, table) in self.iterate_tables() {
            let mut push_section = |extent: Extent, create_id: &dyn Fn(u32) -> ChunkId| {
                chunk_ids.extend((0..extent.get_chunk_count()).map(create_id));
            };
            if let Some(graph) = &table.graph {
                push_section(graph.links, &|chunk_index| ChunkId::Links {
                    table_id,
                    chunk_index,
                });
            }
            if !self.0.is_links_only {
                push_section(table.labels, &|chunk_index| ChunkId::Labels {
                    table_id,
                    chunk_index,
                });
                push_section(table.vectors, &|chunk_index| ChunkId::Vectors {
                    table_id,
                    chunk_index,
                });
            }
        }
        chunk_ids
    }

    /// Returns the slots that a chunk covers.
    pub fn get_slots(&self, chunk_id: ChunkId) -> Result<Range<u32>, SnapshotError> {
        Ok(self
            .locate_chunk(chunk_id)
            .ok_or(SnapshotError::UnknownChunk(chunk_id))?
            .1)
    }

    /// Exact except for documents. The estimates of all chunks add up to [`Self::get_total_bytes`].
    pub fn estimate_chunk_bytes(&self, chunk_id: ChunkId) -> u64 {
        self.locate_chunk(chunk_id).map_or(0, |(extent, rows)| {
            rows.len() as u64 * u64::from(extent.row_bytes)
        })
    }

    pub fn get_total_bytes(&self) -> u64 {
        self.iterate_extents()
            .map(Extent::get_byte_count)
            .fold(0, u64::saturating_add)
    }

    /// Returns a manifest for a [`LinkLoader`](super::LinkLoader).
    pub fn into_links_only(mut self) -> Self {
        Arc::make_mut(&mut self.0).is_links_only = true;
        self
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_extend(&*self.0, vec![FORMAT_VERSION])
            .expect("a manifest has no unserializable value")
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, SnapshotError> {
        let malformed = SnapshotError::MalformedManifest;
        let (&actual, body) = bytes
            .split_first()
            .ok_or(malformed("it is empty".to_owned()))?;
        let data = match actual {
            1 => decode_version_1(body),
            FORMAT_VERSION => postcard::from_bytes(body),
            _ => {
                return Err(SnapshotError::UnsupportedVersion {
                    expected: FORMAT_VERSION,
                    actual,
                });
            }
        };
        let data = data.map_err(|error| malformed(error.to_string()))?;
        let manifest = Self(Arc::new(data));
        manifest.check_invariants().map_err(malformed)?;
        Ok(manifest)
    }

    pub(crate) fn get_origin_layout(&self) -> ShardLayout {
        ShardLayout::new(self.0.documents.shard_count).expect("the manifest has been checked")
    }

    pub(crate) fn iterate_tables(&self) -> impl Iterator<Item = (TableId, &TableLayout)> {
        self.0
            .catalog
            .tables
            .iter()
            .map(|entry| entry.id)
            .zip(&self.0.tables)
    }

    fn iterate_extents(&self) -> impl Iterator<Item = Extent> {
        let tables = self.0.tables.iter();
        let links = tables
            .clone()
            .filter_map(|table| Some(table.graph.as_ref()?.links));
        let others = (tables.flat_map(|table| [table.labels, table.vectors]))
            .chain(self.0.documents.stripes.iter().copied());
        links.chain(others.filter(|_| !self.0.is_links_only))
    }

    fn locate_chunk(&self, chunk_id: ChunkId) -> Option<(Extent, Range<u32>)> {
        let find_table = |id| {
            self.iterate_tables()
                .find(|table| table.0 == id)
                .map(|table| table.1)
        };
        let (extent, chunk_index) = match chunk_id {
            ChunkId::Links {
                table_id,
                chunk_index,
            } => (find_table(table_id)?.graph.as_ref()?.links, chunk_index),
            _ if self.0.is_links_only => return None,
            ChunkId::Documents {
                stripe_index,
                chunk_index,
            } => (
                *self.0.documents.stripes.get(stripe_index as usize)?,
                chunk_index,
            ),
            ChunkId::Labels {
                table_id,
                chunk_index,
            } => (find_table(table_id)?.labels, chunk_index),
            ChunkId::Vectors {
                table_id,
                chunk_index,
            } => (find_table(table_id)?.vectors, chunk_index),
        };
        Some((extent, extent.get_rows(chunk_index)?))
    }

    fn check_invariants(&self) -> Result<(), String> {
        let ManifestData {
            catalog,
            documents,
            tables,
            ..
        } = &*self.0;
        catalog.check_invariants()?;
        let (shard_count, stripe_count) = (documents.shard_count, documents.stripes.len());
        if ShardLayout::new(shard_count).map(ShardLayout::get_stripe_count) != Some(stripe_count) {
            return Err(format!(
                "shard_count {shard_count} cannot have {stripe_count} stripes"
            ));
        }
        if tables.len() != catalog.tables.len() {
            return Err(format!(
                "table_count is {}: expected {}",
                tables.len(),
                catalog.tables.len()
            ));
        }
        for (entry, table) in catalog.tables.iter().zip(tables) {
            if table.labels.row_count != table.vectors.row_count
                || table.vectors.row_bytes as usize != entry.options.format.get_byte_count()
                || table.graph.is_some() != (entry.is_indexed && self.0.has_shared_graph)
                || table
                    .graph
                    .iter()
                    .any(|graph| graph.links.row_count > table.vectors.row_count)
            {
                return Err(format!("the sections of table {} disagree", entry.id.0));
            }
        }
        let mut chunk_count = 0;
        for extent in self.iterate_extents() {
            let rows_per_chunk = extent.rows_per_chunk as usize;
            if !rows_per_chunk.is_power_of_two() || rows_per_chunk > CONTIGUOUS_ROW_COUNT {
                return Err(format!(
                    "rows_per_chunk is {rows_per_chunk}: expected a power of two up to {CONTIGUOUS_ROW_COUNT}"
                ));
            }
            chunk_count += u64::from(extent.get_chunk_count());
        }
        if chunk_count > MAX_CHUNK_COUNT {
            return Err(format!(
                "chunk_count is {chunk_count}: expected at most {MAX_CHUNK_COUNT}"
            ));
        }
        Ok(())
    }
}

/// Version 1 has another encoding of the catalog, which follows the cursor, and lacks the last field.
fn decode_version_1(body: &[u8]) -> postcard::Result<ManifestData> {
    let ((cursor, catalog), remainder): ((Cursor, vecgraft_state::version_1::Catalog), _) =
        postcard::take_from_bytes(body)?;
    let prefix = postcard::to_stdvec(&(cursor, Catalog::from(catalog)))?;
    postcard::from_bytes(&[&prefix, remainder, &[0]].concat())
}

impl From<Manifest> for Vec<u8> {
    fn from(manifest: Manifest) -> Self {
        manifest.encode()
    }
}

impl TryFrom<Vec<u8>> for Manifest {
    type Error = SnapshotError;

    fn try_from(bytes: Vec<u8>) -> Result<Self, SnapshotError> {
        Self::decode(&bytes)
    }
}
