//! The replicated value that lists indexes, aliases and vector tables.
//!
//! An index covers a document if a prefix matches and the document was written under a catalog
//! version at or above the index's id. It contains the covered documents that do not exclude it.
//! Older documents join when the background sweep rewrites them.

use crate::document::{Document, Exclusion};
use crate::effort::Calibration;
use crate::expired_times::ExpiredTimes;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::sync::Arc;
use vecgraft_model::*;

/// Increases whenever an index is created or dropped.
pub type CatalogVersion = u32;

/// The catalog version that created the index. Never reused.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize, Deserialize)]
pub struct IndexId(pub CatalogVersion);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Catalog {
    pub version: CatalogVersion,
    /// The backfills of the indexes up to this version are complete.
    pub swept_version: CatalogVersion,
    /// Sorted by id.
    pub indexes: Vec<IndexEntry>,
    pub aliases: Vec<(Bytes, IndexId)>,
    /// Sorted by id.
    pub tables: Vec<TableEntry>,
    pub deletions: Vec<Deletion>,
    pub next_table_id: u32,
    pub graph_epoch: u64,
    pub lineage: Lineage,
    /// Stored documents with these expiry times no longer exist for clients. It becomes empty once
    /// they are deleted.
    pub expired_times: ExpiredTimes,
    /// The indexes above `swept_version` whose backfill is complete too. Sorted.
    pub backfilled_ids: Vec<IndexId>,
    pub schema_version: SchemaVersion,
    /// The tables without an index that take new [payload](crate::payload), one for each slot size.
    pub payload_table_ids: Vec<TableId>,
    /// True until the sweep has passed the documents of formats 1 to 3, whose fields are all resident.
    pub has_resident_payload: bool,
    /// Stored as the format version of the record or manifest that holds the catalog.
    #[serde(skip)]
    pub cluster_version: ClusterVersion,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct IndexEntry {
    pub id: IndexId,
    pub definition: Arc<IndexDefinition>,
    /// For each of `definition.fields`, its table if it is a vector field.
    pub table_ids: Vec<Option<TableId>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TableEntry {
    pub id: TableId,
    pub options: VectorOptions,
    /// False for payload, and once the index is dropped. The table then has no graph. Unless it is in
    /// `payload_table_ids`, it takes only the vectors of a sparse table without an index, and is removed
    /// when no document refers to it.
    pub is_indexed: bool,
    pub calibration: Option<Arc<Calibration>>,
}

/// A `FT.DROPINDEX … DD` whose documents no longer exist for clients but may still be stored.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Deletion {
    pub index_id: IndexId,
    pub prefixes: Vec<Bytes>,
    /// The catalog version that dropped the index. Documents written since then exist.
    pub dropped_version: CatalogVersion,
}

/// The indexes and deletions that contain a document, and the indexes for which it is invalid.
#[derive(Clone, Debug, Default, Eq)]
pub struct IndexSet(SmallVec<[u32; 4]>);

/// The only word in the set of a tombstone. No index has the id 0.
const TOMBSTONE_WORD: u32 = 0;

impl PartialEq for IndexSet {
    /// The derived comparison calls `memcmp` for what is usually one word.
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        self.0.iter().eq(&other.0)
    }
}

/// An empty list of prefixes matches every key.
#[inline]
fn matches_prefixes(prefixes: &[Bytes], key: &[u8]) -> bool {
    // `starts_with` calls `memcmp`, which costs more than comparing a short prefix.
    let is_prefix = |prefix: &Bytes| key.iter().take(prefix.len()).eq(prefix);
    prefixes.is_empty() || prefixes.iter().any(is_prefix)
}

/// Returns true if some key matches both lists.
pub fn have_common_keys(first: &[Bytes], second: &[Bytes]) -> bool {
    first.is_empty()
        || first.iter().any(|prefix| matches_prefixes(second, prefix))
        || second.iter().any(|prefix| matches_prefixes(first, prefix))
}

impl IndexEntry {
    pub fn list_pending_fields(&self) -> impl Iterator<Item = &FieldDefinition> {
        // They were added last.
        (self.definition.fields.iter().rev()).take_while(|field| field.options.is_pending)
    }

    #[inline]
    pub fn has_prefix_of(&self, key: &[u8]) -> bool {
        matches_prefixes(&self.definition.prefixes, key)
    }
}

impl Catalog {
    #[inline]
    pub fn find_index(&self, index_id: IndexId) -> Option<&IndexEntry> {
        let index_number = self.indexes.binary_search_by_key(&index_id, |own| own.id);
        Some(&self.indexes[index_number.ok()?])
    }

    /// Takes the definitions that have not changed from `old`. Filter indexes keep the definition
    /// with which they were created, and each would otherwise have a copy.
    pub(crate) fn share_definitions(&mut self, old: &Self) {
        for index in &mut self.indexes {
            if let Some(old) =
                (old.find_index(index.id)).filter(|old| old.definition == index.definition)
            {
                index.definition = old.definition.clone();
            }
        }
    }

    /// Resolves an index name or alias to an index into `indexes`.
    #[inline]
    pub fn find_index_number(&self, name: &[u8]) -> Result<usize, CommandError> {
        let by_alias = || {
            let (_, id) = self.aliases.iter().find(|(alias, _)| alias == name)?;
            self.indexes.iter().position(|index| index.id == *id)
        };
        (self
            .indexes
            .iter()
            .position(|index| index.definition.name == name))
        .or_else(by_alias)
        .ok_or(CommandError::UnknownIndex)
    }

    /// Returns whether the document that `key` has under this catalog can hold one of `names` in a table.
    /// A document that an index excludes is not considered.
    pub fn may_hold_in_table(&self, key: &[u8], names: &[Bytes]) -> bool {
        let may_hold = |name: &Bytes| {
            let indexes =
                (self.list_matching_indexes(key)).filter(|index| !self.needs_backfill(index));
            let mut fields =
                indexes.flat_map(|index| index.definition.fields.iter().zip(&index.table_ids));
            match fields.find(|(field, _)| field.identifier == name && !field.options.is_pending) {
                Some((_, table_id)) => table_id.is_some(),
                None => self.has_unindexed_tables(),
            }
        };
        names.iter().any(may_hold)
    }

    /// Returns whether an index that has a prefix of `key` names the hash field `name`.
    #[inline]
    pub fn is_field_indexed(&self, key: &[u8], name: &[u8]) -> bool {
        (self.list_matching_indexes(key))
            .any(|index| (index.definition.fields.iter()).any(|field| field.identifier == name))
    }

    pub fn has_backfills(&self) -> bool {
        self.indexes.iter().any(|index| self.needs_sweep(index))
    }

    /// Returns false if no document has payload, or a vector of a dropped index.
    pub fn has_unindexed_tables(&self) -> bool {
        self.tables.iter().any(|table| !table.is_indexed)
    }

    /// Returns the indexes that have a prefix of `key`.
    #[inline]
    pub fn list_matching_indexes(&self, key: &[u8]) -> impl Iterator<Item = &IndexEntry> {
        self.indexes.iter().filter(|index| index.has_prefix_of(key))
    }

    #[inline]
    pub fn find_table(&self, id: TableId) -> Option<&TableEntry> {
        let index = self.tables.binary_search_by_key(&id, |table| table.id);
        Some(&self.tables[index.ok()?])
    }

    #[inline]
    pub fn needs_backfill(&self, index: &IndexEntry) -> bool {
        index.id.0 > self.swept_version
            && !index.definition.skips_initial_scan
            && self.backfilled_ids.binary_search(&index.id).is_err()
    }

    /// Returns whether older documents have yet to join `index`, or one of its fields.
    pub fn needs_sweep(&self, index: &IndexEntry) -> bool {
        self.needs_backfill(index) || index.list_pending_fields().next().is_some()
    }

    /// The pass has added the fields up to `schema_version`. Later ones stay pending.
    pub fn finish_backfills(&mut self, index_ids: &[IndexId], schema_version: SchemaVersion) {
        self.backfilled_ids.extend(index_ids);
        self.backfilled_ids.sort_unstable();
        self.backfilled_ids.dedup();
        for index in (self.indexes.iter_mut()).filter(|index| {
            index_ids.contains(&index.id) && index.list_pending_fields().next().is_some()
        }) {
            let fields = &mut Arc::make_mut(&mut index.definition).fields;
            fields.iter_mut().for_each(|field| {
                field.options.is_pending &= field.options.schema_version > schema_version
            });
        }
        let oldest_index = self.indexes.iter().find(|index| self.needs_backfill(index));
        self.swept_version = oldest_index.map_or(self.version, |index| index.id.0 - 1);
        self.backfilled_ids.retain(|id| {
            id.0 > self.swept_version
                && self
                    .indexes
                    .binary_search_by_key(id, |index| index.id)
                    .is_ok()
        });
    }

    /// Returns false while the index lacks older documents, or contains documents that another
    /// index's drop deleted. A search must then be refused with `LOADING`.
    #[inline]
    pub fn is_index_ready(&self, index: &IndexEntry) -> bool {
        !self.needs_backfill(index)
            && !self.deletions.iter().any(|deletion| {
                index.id.0 < deletion.dropped_version
                    && have_common_keys(&deletion.prefixes, &index.definition.prefixes)
            })
    }

    /// Returns true if a stored document no longer exists for clients. A ready index contains such a
    /// document only if it has expired.
    #[inline]
    pub fn is_deleted(&self, document: Document) -> bool {
        document.is_tombstone()
            || (self.has_expired_documents() && self.is_expired(document.get_expiry_unix_ms()))
            || (!self.deletions.is_empty() && self.compute_membership(document).is_deleted(self))
    }

    /// Returns false if no stored document has expired.
    #[inline]
    pub fn has_expired_documents(&self) -> bool {
        !self.expired_times.is_empty()
    }

    #[inline]
    pub(crate) fn is_expired(&self, expiry_unix_ms: Option<u64>) -> bool {
        expiry_unix_ms.is_some_and(|stored_time| self.expired_times.contains_time(stored_time))
    }

    #[inline]
    pub fn compute_membership(&self, document: Document) -> IndexSet {
        let mut membership = IndexSet::default();
        self.fill_membership(document, &mut membership);
        membership
    }

    /// Like [`Self::compute_membership`]. `membership` must be empty.
    #[inline]
    pub(crate) fn fill_membership(&self, document: Document, membership: &mut IndexSet) {
        if document.is_tombstone() {
            return membership.0.push(TOMBSTONE_WORD);
        }
        let mut exclusions = SmallVec::<[Exclusion; 2]>::new();
        (document.get_exclusions()).for_each(|exclusion| exclusions.push(exclusion));
        let (key, version) = (document.get_key(), document.get_catalog_version());
        self.push_membership_words(key, version, &exclusions, membership);
    }

    /// Computes the membership of a document from the parts that determine it.
    #[inline]
    pub(crate) fn classify_key(
        &self,
        key: &[u8],
        version: CatalogVersion,
        exclusions: &[Exclusion],
    ) -> IndexSet {
        let mut membership = IndexSet::default();
        self.push_membership_words(key, version, exclusions, &mut membership);
        membership
    }

    #[inline]
    fn push_membership_words(
        &self,
        key: &[u8],
        version: CatalogVersion,
        exclusions: &[Exclusion],
        IndexSet(words): &mut IndexSet,
    ) {
        let indexes = (self.indexes.iter()).map(|index| (index.id, &index.definition.prefixes));
        let deletions = (self.deletions.iter())
            .filter(|deletion| version < deletion.dropped_version)
            .map(|deletion| (deletion.index_id, &deletion.prefixes));
        for (id, prefixes) in indexes.chain(deletions) {
            if id.0 <= version && matches_prefixes(prefixes, key) {
                match exclusions.iter().find(|exclusion| exclusion.index_id == id) {
                    None => words.push(id.0 << 1),
                    Some(exclusion) if exclusion.is_invalid => words.push(id.0 << 1 | 1),
                    Some(_) => {}
                }
            }
        }
        if !self.deletions.is_empty() {
            words.sort_unstable();
        }
    }

    pub(crate) fn encode_catalog(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a catalog has no unserializable value")
    }

    /// Decodes the catalog of a record of `format_version`, and checks the invariants on which
    /// indexing relies.
    pub(crate) fn decode_catalog(bytes: &[u8], format_version: u8) -> Result<Self, String> {
        let catalog = match format_version {
            1 => postcard::from_bytes::<crate::version_1::Catalog>(bytes).map(Self::from),
            2 => postcard::from_bytes::<crate::version_2::Catalog>(bytes).map(Self::from),
            3 => postcard::from_bytes::<crate::version_3::Catalog>(bytes).map(Self::from),
            _ => postcard::from_bytes(bytes),
        };
        let mut catalog = catalog.map_err(|error| error.to_string())?;
        catalog.cluster_version = ClusterVersion::from_format_version(format_version)
            .map_err(|error| error.to_string())?;
        catalog.check_invariants()?;
        Ok(catalog)
    }

    pub fn check_invariants(&self) -> Result<(), String> {
        let is_sorted = self.indexes.is_sorted_by(|left, right| left.id < right.id)
            && self.tables.is_sorted_by(|left, right| left.id < right.id);
        if !is_sorted || self.version > i32::MAX as u32 {
            return Err(format!(
                "catalog version {} is too high or has unsorted ids",
                self.version
            ));
        }
        if !self.expired_times.is_valid() {
            return Err(format!("{:?} is out of range", self.expired_times));
        }
        if let Some(table) = self.tables.iter().find(|table| {
            table.id.0 >= self.next_table_id
                || !(1..=MAX_DIMENSION).contains(&table.options.format.dimension)
        }) {
            return Err(format!(
                "table {} has an invalid id or dimension",
                table.id.0
            ));
        }
        let is_unindexed = |id: &TableId| self.find_table(*id).is_some_and(|own| !own.is_indexed);
        if let Some(id) = self.payload_table_ids.iter().find(|id| !is_unindexed(id)) {
            return Err(format!("payload table {} is missing or has an index", id.0));
        }
        let matches_table = |(field, table_id): (&FieldDefinition, &Option<TableId>)| match (
            &field.kind,
            table_id.map(|id| self.find_table(id)),
        ) {
            (FieldKind::Vector(options), Some(Some(table))) => {
                table.is_indexed && table.options.format == options.format
            }
            (kind, table) => !matches!(kind, FieldKind::Vector(_)) && table.is_none(),
        };
        match self.indexes.iter().find(|index| {
            let fields = &index.definition.fields;
            !(1..=self.version).contains(&index.id.0)
                || fields.len() != index.table_ids.len()
                || !fields.iter().zip(&index.table_ids).all(matches_table)
        }) {
            Some(index) => Err(format!("index {} does not match its tables", index.id.0)),
            None => Ok(()),
        }
    }
}

impl IndexSet {
    #[inline]
    pub fn contains_index(&self, id: IndexId) -> bool {
        self.0.contains(&(id.0 << 1))
    }

    pub fn is_invalid_for(&self, id: IndexId) -> bool {
        self.0.contains(&(id.0 << 1 | 1))
    }

    pub(crate) fn is_tombstone(&self) -> bool {
        self.0.first() == Some(&TOMBSTONE_WORD)
    }

    pub fn is_deleted(&self, catalog: &Catalog) -> bool {
        self.is_tombstone()
            || (catalog.deletions.iter()).any(|deletion| self.contains_index(deletion.index_id))
    }

    pub(crate) fn retain_known_indexes(&mut self, catalog: &Catalog) {
        self.0.retain(|word| {
            let id = IndexId(*word >> 1);
            catalog.indexes.iter().any(|index| index.id == id)
                || catalog
                    .deletions
                    .iter()
                    .any(|deletion| deletion.index_id == id)
        });
    }
}
