//! What a snapshot consists of, fixed at one log entry.
//!
//! ```text
//! manifest = u8 format_version, postcard(ManifestData)
//! ```
//!
//! Invariant: a [`Manifest`] has passed `check_invariants`, so its ranges are safe to use.

use crate::chunk::Extent;
use crate::{ChunkId, GraphHeader, KeyRank, SnapshotError};
use serde::{Deserialize, Serialize, Serializer};
use std::ops::Range;
use std::sync::Arc;
use vecgraft_graph::CodeSection;
use vecgraft_memory::CONTIGUOUS_ROW_COUNT;
use vecgraft_model::{ClusterVersion, Cursor, Lineage, TableId};
use vecgraft_state::catalog::Catalog;
use vecgraft_state::keyspace::ShardLayout;
use vecgraft_vectors::Fingerprint;

/// 32 TiB in chunks of the largest size.
const MAX_CHUNK_COUNT: u64 = 1 << 24;
/// Has no chunks. It defers the vectors of a table that no search reads.
const EMPTY_CODE_SECTION: CodeSection = CodeSection {
    quantizer_hash: 0,
    code_bytes: 0,
    slot_count: 0,
};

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
    /// Empty in an outline.
    pub header: GraphHeader,
    pub links: Extent,
}

/// Selects the chunks of a manifest. Version 1 stores the first two as a `bool`.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub(crate) enum Scope {
    /// A checkpoint of versions 1 to 3: like `Complete`, with documents and labels instead of key ranges.
    CompleteWithLabels,
    LinksOnly,
    /// Like `Complete`, with codes and checksums for the vectors of each table that has codes.
    FirstStage,
    /// The second stage, which any store with all vectors can supply, whatever its graph.
    VectorsOnly,
    /// Key ranges, links and vectors. The loader computes codes and checksums.
    Complete,
}

impl Scope {
    pub fn has_documents(self) -> bool {
        !matches!(self, Self::LinksOnly | Self::VectorsOnly)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ManifestData {
    pub cursor: Cursor,
    pub catalog: Arc<Catalog>,
    pub sweep_percent: u8,
    pub has_shared_graph: bool,
    pub scope: Scope,
    /// The origin's memory use without full-precision vectors.
    pub index_memory_bytes: u64,
    pub chunk_bytes: u32,
    pub documents: DocumentLayout,
    /// One for each of `catalog.tables`, in that order.
    pub tables: Vec<TableLayout>,
    /// For each of `tables`, the slots whose vectors take no space. Empty in version 1.
    pub released_slot_counts: Vec<u32>,
    /// For each of `tables`, the codes of its quantizer and of the replacement. Empty in version 1.
    pub code_sections: Vec<[Option<CodeSection>; 2]>,
}

/// Cloning is cheap.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "&[u8]")]
pub struct Manifest(pub(crate) Arc<ManifestData>);

impl Manifest {
    /// Returns S: the last entry whose effects every chunk holds.
    pub fn get_cursor(&self) -> Cursor {
        self.0.cursor
    }

    /// Returns the graph epoch, and whether the snapshot has the shared graph of that epoch.
    pub fn get_graph_version(&self) -> (u64, bool) {
        (self.0.catalog.graph_epoch, self.0.has_shared_graph)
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
        if self.0.scope.has_documents() {
            let mut keys: Vec<(u32, u32)> = (self.0.documents.stripes.iter().zip(0..))
                .flat_map(|(extent, stripe_index)| {
                    (0..extent.get_chunk_count()).map(move |index| (index, stripe_index))
                })
                .collect();
            keys.sort_by_key(|&(index, stripe_index)| (index, stripe_index % 4, stripe_index));
            chunk_ids.extend(keys.into_iter().map(|(chunk_index, stripe_index)| {
                match self.has_labels() {
                    true => ChunkId::Documents {
                        stripe_index,
                        chunk_index,
                    },
                    false => ChunkId::KeyRange {
                        stripe_index,
                        chunk_index,
                    },
                }
            }));
        }
        for (first_id, extent) in self.iterate_table_sections() {
            chunk_ids
                .extend((0..extent.get_chunk_count()).map(|index| first_id.replace_index(index).0));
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

    /// Returns the keys of the key range that has `slots`. The slots of a stripe stand for equal parts
    /// of its hashes.
    pub(crate) fn get_key_ranks(&self, stripe_index: u32, slots: Range<u32>) -> Range<KeyRank> {
        let slot_count = self.0.documents.stripes[stripe_index as usize].row_count;
        let get_rank = |slot| {
            let stripe_hash = (u64::from(slot) << u32::BITS) / u64::from(slot_count);
            KeyRank::from_key_hash(
                self.get_origin_layout()
                    .get_first_hash(stripe_index, stripe_hash),
            )
        };
        get_rank(slots.start)..get_rank(slots.end)
    }

    /// Exact except for documents, which count with the mean size in their stripe.
    /// The estimates of all chunks add up to [`Self::get_total_bytes`].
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

    /// Estimates the size of a checkpoint of the loaded store, whatever the scope of this manifest.
    pub fn estimate_stored_bytes(&self) -> u64 {
        let mut complete = self.clone();
        Arc::make_mut(&mut complete.0).scope = Scope::Complete;
        let tables = self.0.tables.iter().zip(&self.0.released_slot_counts);
        let released_bytes = tables
            .map(|(table, count)| u64::from(table.vectors.row_bytes) * u64::from(*count))
            .sum();
        complete.get_total_bytes().saturating_sub(released_bytes)
    }

    /// Returns a manifest for a [`LinkLoader`](super::LinkLoader).
    pub fn into_links_only(mut self) -> Self {
        Arc::make_mut(&mut self.0).scope = Scope::LinksOnly;
        self
    }

    /// Returns a manifest that lists codes and checksums instead of the vectors of each table that
    /// has codes or belongs to no index. The other tables keep their vectors, because every search
    /// reads many of them.
    pub fn into_first_stage(mut self) -> Self {
        let data = Arc::make_mut(&mut self.0);
        data.scope = Scope::FirstStage;
        for (entry, sections) in data.catalog.tables.iter().zip(&mut data.code_sections) {
            if !entry.is_indexed {
                sections[0] = Some(EMPTY_CODE_SECTION);
            }
        }
        self
    }

    pub fn into_vectors_only(mut self) -> Self {
        Arc::make_mut(&mut self.0).scope = Scope::VectorsOnly;
        self
    }

    /// Returns the header of each graph, and leaves an *outline*, which gives sizes and reads chunks.
    pub fn take_graph_headers(&mut self) -> Vec<GraphHeader> {
        self.iterate_graph_headers().map(std::mem::take).collect()
    }

    /// Reverses [`Self::take_graph_headers`]. A graph without a header counts as damaged.
    pub fn put_graph_headers(&mut self, headers: Vec<GraphHeader>) {
        for (target, header) in self.iterate_graph_headers().zip(headers) {
            *target = header;
        }
    }

    fn iterate_graph_headers(&mut self) -> impl Iterator<Item = &mut GraphHeader> {
        let tables = Arc::make_mut(&mut self.0).tables.iter_mut();
        tables.filter_map(|table| Some(&mut table.graph.as_mut()?.header))
    }

    pub fn has_labels(&self) -> bool {
        self.0.scope == Scope::CompleteWithLabels
    }

    pub fn is_vectors_only(&self) -> bool {
        self.0.scope == Scope::VectorsOnly
    }

    /// Returns whether the loaded store lacks the vectors of a table.
    pub fn defers_vectors(&self, table_id: TableId) -> bool {
        self.0.scope == Scope::FirstStage && self.find_code_section(table_id, false).is_some()
    }

    /// Returns whether a chunk holds the rows of a table that belongs to no index, such as payload.
    pub fn is_unindexed_data(&self, chunk_id: ChunkId) -> bool {
        matches!(chunk_id, ChunkId::Vectors { table_id, .. }
            if self.0.catalog.find_table(table_id).is_some_and(|entry| !entry.is_indexed))
    }

    pub(crate) fn find_code_section(
        &self,
        table_id: TableId,
        is_replacement: bool,
    ) -> Option<CodeSection> {
        self.0.code_sections.get(self.find_table_index(table_id)?)?[usize::from(is_replacement)]
    }

    fn find_table_index(&self, table_id: TableId) -> Option<usize> {
        (self
            .0
            .catalog
            .tables
            .binary_search_by_key(&table_id, |entry| entry.id))
        .ok()
    }

    /// The format version, which also covers the chunks, is the cluster version at S.
    pub fn encode(&self) -> Vec<u8> {
        let version = self.0.catalog.cluster_version;
        let bytes = postcard::to_extend(&*self.0, vec![version.0]);
        let mut bytes = bytes.expect("a manifest has no unserializable value");
        if version == ClusterVersion::TEST {
            bytes.splice(1.., ClusterVersion::toggle_test_encoding(&bytes[1..]));
        }
        bytes
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, SnapshotError> {
        let malformed = SnapshotError::MalformedManifest;
        let [format_version @ 1..=u8::MAX, ref body @ ..] = *bytes else {
            return Err(malformed("it has no version".to_owned()));
        };
        let cluster_version = ClusterVersion::from_format_version(format_version)
            .map_err(SnapshotError::UnsupportedVersion)?;
        let data = match format_version {
            // Version 1 also lacks the last two fields.
            1 => decode_old_version::<vecgraft_state::version_1::Catalog>(body, &[0, 0]),
            2 => decode_old_version::<vecgraft_state::version_2::Catalog>(body, &[]),
            3 => decode_old_version::<vecgraft_state::version_3::Catalog>(body, &[]),
            _ if cluster_version == ClusterVersion::TEST => {
                postcard::from_bytes(&ClusterVersion::toggle_test_encoding(body))
            }
            _ => postcard::from_bytes(body),
        };
        let mut data = data.map_err(|error| malformed(error.to_string()))?;
        Arc::make_mut(&mut data.catalog).cluster_version = cluster_version;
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

    /// Yields the id of each section's first chunk, and its extent.
    fn iterate_table_sections(&self) -> impl Iterator<Item = (ChunkId, Extent)> {
        let list_first_ids = |(table_id, _)| {
            let chunk_index = 0;
            let create_codes_id = |is_replacement| ChunkId::Codes {
                table_id,
                is_replacement,
                chunk_index,
            };
            [
                ChunkId::Links {
                    table_id,
                    chunk_index,
                },
                ChunkId::Labels {
                    table_id,
                    chunk_index,
                },
                ChunkId::Vectors {
                    table_id,
                    chunk_index,
                },
                create_codes_id(false),
                create_codes_id(true),
                ChunkId::Checksums {
                    table_id,
                    chunk_index,
                },
            ]
        };
        (self.iterate_tables().flat_map(list_first_ids))
            .filter_map(|first_id| Some((first_id, self.find_extent(first_id)?)))
    }

    fn iterate_extents(&self) -> impl Iterator<Item = Extent> {
        let stripes = self.0.documents.stripes.iter().copied();
        (self.iterate_table_sections().map(|(_, extent)| extent))
            .chain(stripes.filter(|_| self.0.scope.has_documents()))
    }

    /// Returns `None` unless the manifest lists the chunk's section.
    fn find_extent(&self, chunk_id: ChunkId) -> Option<Extent> {
        let find_table = |table_id| self.0.tables.get(self.find_table_index(table_id)?);
        let create_extent = |table_id, row_count, row_bytes| {
            (self.defers_vectors(table_id))
                .then(|| Extent::new(row_count, row_bytes, self.0.chunk_bytes as usize))
        };
        match chunk_id {
            _ if self.is_vectors_only() && !matches!(chunk_id, ChunkId::Vectors { .. }) => None,
            ChunkId::Links { table_id, .. } => Some(find_table(table_id)?.graph.as_ref()?.links),
            _ if self.0.scope == Scope::LinksOnly => None,
            ChunkId::Documents { .. } | ChunkId::Labels { .. } if !self.has_labels() => None,
            ChunkId::KeyRange { .. } if self.has_labels() => None,
            ChunkId::Documents { stripe_index, .. } | ChunkId::KeyRange { stripe_index, .. } => {
                self.0.documents.stripes.get(stripe_index as usize).copied()
            }
            ChunkId::Labels { table_id, .. } => Some(find_table(table_id)?.labels),
            ChunkId::Vectors { table_id, .. } => {
                Some(find_table(table_id)?.vectors).filter(|_| !self.defers_vectors(table_id))
            }
            ChunkId::Codes {
                table_id,
                is_replacement,
                ..
            } => {
                let section = self.find_code_section(table_id, is_replacement)?;
                create_extent(table_id, section.slot_count, section.code_bytes as usize)
            }
            ChunkId::Checksums { table_id, .. } => create_extent(
                table_id,
                find_table(table_id)?.vectors.row_count,
                Fingerprint::BYTE_COUNT,
            ),
        }
    }

    fn locate_chunk(&self, chunk_id: ChunkId) -> Option<(Extent, Range<u32>)> {
        let extent = self.find_extent(chunk_id)?;
        Some((extent, extent.get_rows(chunk_id.replace_index(0).1)?))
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

/// An old version has another encoding of the catalog, which follows the cursor.
fn decode_old_version<OldCatalog: serde::de::DeserializeOwned + Into<Catalog>>(
    body: &[u8],
    suffix: &[u8],
) -> postcard::Result<ManifestData> {
    let ((cursor, catalog), remainder): ((Cursor, OldCatalog), _) =
        postcard::take_from_bytes(body)?;
    let prefix = postcard::to_stdvec(&(cursor, catalog.into()))?;
    postcard::from_bytes(&[&prefix, remainder, suffix].concat())
}

/// In postcard this equals the byte string that [`Manifest::encode`] returns, which is never built.
impl Serialize for Manifest {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let version = self.0.catalog.cluster_version;
        if version == ClusterVersion::TEST {
            return serializer.serialize_bytes(&self.encode());
        }
        let content = (version.0, &*self.0);
        let counter = postcard::ser_flavors::Size::default();
        let byte_count = postcard::serialize_with_flavor(&content, counter);
        let byte_count: usize = byte_count.map_err(serde::ser::Error::custom)?;
        (byte_count, content).serialize(serializer)
    }
}

impl TryFrom<&[u8]> for Manifest {
    type Error = SnapshotError;

    fn try_from(bytes: &[u8]) -> Result<Self, SnapshotError> {
        Self::decode(bytes)
    }
}

impl<Context> minicbor::Encode<Context> for Manifest {
    fn encode<Output: minicbor::encode::Write>(
        &self,
        encoder: &mut minicbor::Encoder<Output>,
        _: &mut Context,
    ) -> Result<(), minicbor::encode::Error<Output::Error>> {
        encoder.bytes(&Manifest::encode(self)).map(drop)
    }
}

impl<Context> minicbor::Decode<'_, Context> for Manifest {
    fn decode(
        decoder: &mut minicbor::Decoder<'_>,
        _: &mut Context,
    ) -> Result<Self, minicbor::decode::Error> {
        Manifest::decode(decoder.bytes()?).map_err(minicbor::decode::Error::message)
    }
}
