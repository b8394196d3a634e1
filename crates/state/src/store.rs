//! The store and its two locks.
//!
//! - The *publish lock* guards [`State`]. `apply` holds it exclusively only while it changes
//!   documents, labels and the cursor. Hold it briefly: a waiting `apply` blocks new readers. Filter
//!   indexes have their own locks, under which it must not be taken.
//! - The *apply gate* is held exclusively for the whole of an `apply`. Holding it shared freezes the
//!   entire store, graphs included, and delays writes but no search. Take it first, and never
//!   inside a rayon task. A client's read pins a position instead (`pin`).

use crate::catalog::{Catalog, IndexId};
use crate::holders::VectorHolders;
use crate::keyspace::{Keyspace, MAX_SHARD_COUNT, ShardLayout};
use crate::local_graph::GraphMode;
use crate::overlay::Overlay;
use crate::publish_lock::PublishLock;
use crate::query_sampler::QuerySampler;
use crate::slices::PublishedPosition;
use crate::table::{Table, find_table};
use crate::undo_log::UndoLog;
use parking_lot::{Mutex, RwLock};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use vecgraft_model::{Cursor, Digests, Lineage, LogIndex, TableId};
use vecgraft_vectors::{StorageConfig, VectorError};

#[derive(Clone, Debug)]
pub struct StoreOptions {
    /// 1 to [`MAX_SHARD_COUNT`].
    pub shard_count: u32,
    pub vector_storage: StorageConfig,
    /// Writes that add data get `OOM` once [`Store::get_memory_bytes`] reaches this value.
    pub memory_limit_bytes: u64,
}

#[derive(Debug, thiserror::Error)]
#[error("shard_count {shard_count} is out of range: expected 1 to {MAX_SHARD_COUNT}")]
pub struct CreateError {
    pub shard_count: u32,
}

/// Everything that a read sees at one position.
pub struct State {
    pub cursor: Cursor,
    pub catalog: Arc<Catalog>,
    pub keyspace: Keyspace,
    /// One for each of `catalog.tables`, in that order.
    pub tables: Vec<Arc<Table>>,
    pub undo_log: UndoLog,
    /// Set while `keyspace` has a part of the records after `cursor`.
    pub(crate) published: Option<PublishedPosition>,
    pub(crate) graph_mode: GraphMode,
    /// True from the start of a snapshot load until verification or a rebuild succeeds.
    pub(crate) may_be_torn: bool,
    pub sweep_percent: u8,
}

pub struct Store {
    pub options: StoreOptions,
    pub apply_gate: RwLock<()>,
    /// Held by a plan that runs beside `apply`, and while the first record of a leadership is applied.
    /// Such a plan can tell the effects of its own records, but not those of a successor's.
    pub leadership_gate: Mutex<()>,
    pub state: PublishLock<State>,
    /// Set before an entry changes anything.
    pub started_index: AtomicU64,
    /// Set once only work in memory is left of an entry.
    pub(crate) publishing_index: AtomicU64,
    pub query_sampler: QuerySampler,
    /// What `scrub_memory` has found.
    pub memory_damage: OnceLock<String>,
    /// Where reads get absent vectors.
    pub holders: OnceLock<Arc<dyn VectorHolders>>,
}

impl State {
    /// Returns whether an index holds documents that have expired but are not deleted yet.
    pub fn has_expired_members(&self, index_id: IndexId) -> bool {
        self.catalog.has_expired_documents()
            && match &self.published {
                Some(published) => (published.expired_memberships.iter())
                    .any(|membership| membership.contains_index(index_id)),
                None => (self.keyspace.list_expired_groups())
                    .any(|(membership, count)| count > 0 && membership.contains_index(index_id)),
            }
    }

    /// Returns the number of keys that exist for clients at `cursor`.
    pub fn count_keys(&self) -> u64 {
        match &self.published {
            Some(published) => published.key_count,
            None => Overlay::new(self, 0).count_visible_keys(),
        }
    }

    #[inline]
    pub fn find_table(&self, id: TableId) -> Option<&Arc<Table>> {
        find_table(&self.tables, id)
    }

    /// Returns the digests of what this node holds. The caller holds the apply gate.
    pub fn sum_digests(&self) -> Digests {
        let vector_digests = self.tables.iter().map(|table| table.get_vector_digest());
        Digests {
            documents: self.keyspace.sum_digests(),
            vectors: vector_digests.fold(0, u64::wrapping_add),
            links: self.sum_link_digests(),
        }
    }

    pub fn sum_link_digests(&self) -> u64 {
        let link_digests = self.tables.iter().map(|table| table.get_link_digest());
        link_digests.fold(0, u64::wrapping_add)
    }

    pub fn get_damage(&self) -> Option<VectorError> {
        self.tables
            .iter()
            .find_map(|table| table.vectors.get_damage())
    }

    pub fn has_all_vectors(&self) -> bool {
        !self.tables.iter().any(|table| table.has_absent_vectors())
    }

    pub fn get_memory_bytes(&self) -> u64 {
        self.keyspace.get_memory_bytes() as u64 + self.get_table_bytes()
    }

    pub(crate) fn get_table_bytes(&self) -> u64 {
        self.tables
            .iter()
            .map(|table| table.get_memory_bytes())
            .sum()
    }
}

impl Store {
    /// Creates an empty store at position 0.
    pub fn create(options: StoreOptions) -> Result<Self, CreateError> {
        let shard_count = options.shard_count;
        let layout = ShardLayout::new(shard_count).ok_or(CreateError { shard_count })?;
        let catalog = Arc::new(Catalog::default());
        let keyspace = Keyspace::new(layout, &catalog);
        let store = Self::from_copy(
            options,
            Cursor::default(),
            catalog,
            keyspace,
            Vec::new(),
            true,
        );
        store.state.write().may_be_torn = false;
        Ok(store)
    }

    /// Creates a store that may be a torn copy, and so must be redone and verified.
    pub fn from_copy(
        options: StoreOptions,
        cursor: Cursor,
        catalog: Arc<Catalog>,
        keyspace: Keyspace,
        tables: Vec<Arc<Table>>,
        has_shared_graph: bool,
    ) -> Self {
        let state = State {
            cursor,
            catalog,
            keyspace,
            tables,
            undo_log: UndoLog::new(options.memory_limit_bytes),
            published: None,
            graph_mode: if has_shared_graph {
                GraphMode::Shared
            } else {
                GraphMode::Stale
            },
            may_be_torn: true,
            sweep_percent: 0,
        };
        Self {
            options,
            apply_gate: RwLock::default(),
            leadership_gate: Mutex::default(),
            started_index: AtomicU64::new(state.cursor.log_index),
            publishing_index: AtomicU64::new(0),
            state: PublishLock::new(state),
            query_sampler: QuerySampler::default(),
            memory_damage: OnceLock::new(),
            holders: OnceLock::new(),
        }
    }

    pub fn get_cursor(&self) -> Cursor {
        self.state.read().cursor
    }

    /// Returns the last log entry that may have changed anything. Read after a copy, it is the
    /// upper bound of the entries that the copy reflects.
    pub fn get_started_index(&self) -> LogIndex {
        std::sync::atomic::fence(Ordering::SeqCst);
        self.started_index.load(Ordering::SeqCst)
    }

    /// Takes no lock.
    pub fn get_publishing_index(&self) -> LogIndex {
        self.publishing_index.load(Ordering::Relaxed)
    }

    pub fn get_lineage(&self) -> Lineage {
        self.state.read().catalog.lineage.clone()
    }

    pub fn get_cluster_version(&self) -> vecgraft_model::ClusterVersion {
        self.state.read().catalog.cluster_version
    }

    pub fn get_key_count(&self) -> u64 {
        self.state.read().count_keys()
    }

    /// Returns the resident size of documents, filter indexes, vectors and graphs.
    pub fn get_memory_bytes(&self) -> u64 {
        self.state.read().get_memory_bytes()
    }

    /// Returns the first failed read of a vector file. The store then plans no writes and must be
    /// fetched again.
    pub fn get_damage(&self) -> Option<VectorError> {
        self.state.read().get_damage()
    }

    /// Returns the bytes of the absent vectors, and of all vectors.
    pub fn count_vector_bytes(&self) -> (u64, u64) {
        let (mut absent_bytes, mut total_bytes) = (0, 0);
        for table in &self.state.read().tables {
            let vector_bytes = table.vectors.get_vector_bytes() as u64;
            absent_bytes += u64::from(table.vectors.count_absent_slots()) * vector_bytes;
            total_bytes += u64::from(table.get_slot_count()) * vector_bytes;
        }
        (absent_bytes, total_bytes)
    }

    /// Returns the share of the vectors' bytes that is present. It is 100 only if none is absent
    /// and none can become so.
    pub fn get_local_vector_percent(&self) -> u8 {
        let (absent_bytes, total_bytes) = self.count_vector_bytes();
        let absent_percent = (100 * absent_bytes).div_ceil(total_bytes.max(1)) as u8;
        100 - absent_percent.max(self.options.vector_storage.is_remote().into())
    }

    /// Returns false on a node that plans its own links.
    pub fn holds_shared_graph(&self) -> bool {
        self.state.read().holds_shared_graph()
    }
}
