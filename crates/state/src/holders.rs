//! Gets the distances and the bytes of absent vectors from a *holder*, a node that has them.
//!
//! Invariant: a request names each vector by slot and fingerprint, and a holder answers only from bytes
//! that have that fingerprint. So a reply is right whatever the holder's position.

use crate::Store;
use crate::table::Table;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vecgraft_distance::ExactQuery;
use vecgraft_model::{CommandError, LogIndex, Metric, SlotIndex, TableId, VectorFormat};
use vecgraft_vectors::Fingerprint;

/// Takes a holder about 1 ms at 768 dimensions.
const MAX_MEASURED_COUNT: usize = 4096;
/// Takes 2 ms at 1 Gbit/s, for which it delays the other replies of its connection.
const MAX_FETCHED_BYTES: usize = 256 << 10;

/// One content of one slot.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq, Serialize, Deserialize)]
pub struct VectorVersion {
    pub node_slot: SlotIndex,
    pub fingerprint: Fingerprint,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct VectorRequest {
    /// Each of `versions` was written by this log entry or an earlier one.
    pub log_index: LogIndex,
    pub table_id: TableId,
    /// `None` asks for the vectors themselves.
    pub query: Option<VectorQuery>,
    pub versions: Vec<VectorVersion>,
}

/// Defines a distance. After a forced failover, a holder's table of the same id can have other options.
#[derive(Debug, Serialize, Deserialize)]
pub struct VectorQuery {
    pub metric: Metric,
    pub format: VectorFormat,
    pub vector: Bytes,
}

/// Counts selected vectors as in flight until it is dropped.
pub type FetchPermit = Box<dyn Send>;

/// The channel to the holders.
pub trait VectorHolders: Send + Sync {
    /// Blocks until a holder returns one item for each of `request.versions`, concatenated: a
    /// little-endian `f32` distance, or a vector. An error says why none did.
    fn send_request(&self, request: VectorRequest) -> Result<Bytes, String>;

    /// Records that the distances of `versions` are needed. Returns for each whether it is cheaper to
    /// fetch and keep the vector, or `None` if that holds for none.
    fn select_popular_vectors(
        &self,
        _table: &Table,
        _versions: &[(usize, VectorVersion)],
    ) -> Option<(Vec<bool>, FetchPermit)> {
        None
    }

    /// Returns the log index of the latest holder that no longer had a requested vector, or 0.
    fn get_overwriting_index(&self) -> LogIndex {
        0
    }
}

/// The vectors of a batch that a read must get from a holder.
#[derive(Default)]
pub struct AbsentVectors {
    /// Each version with its index in the batch.
    pub(crate) versions: Vec<(usize, VectorVersion)>,
}

impl AbsentVectors {
    /// Adds the current version of a slot and returns true, if that slot is absent.
    pub fn add_if_absent(&mut self, table: &Table, index: usize, node_slot: SlotIndex) -> bool {
        let is_absent = table.vectors.is_absent(node_slot);
        if is_absent {
            let fingerprint = table.vectors.get_fingerprint(node_slot);
            (self.versions).push((
                index,
                VectorVersion {
                    node_slot,
                    fingerprint,
                },
            ));
        }
        is_absent
    }

    /// Calls `visit(index, distance)` with the distance from `query` to each vector. It fetches and
    /// installs the popular ones.
    pub fn measure_vectors(
        mut self,
        store: &Store,
        table: &Table,
        query: &[u8],
        mut visit: impl FnMut(usize, f32),
    ) -> Result<(), CommandError> {
        if let Some((popular, _permit)) = self.take_popular_vectors(store, table) {
            let mut exact_query = ExactQuery::default();
            exact_query.set_vector(table.options.metric, table.options.format, query);
            popular.fetch_vectors(store, table, |index, vector| {
                visit(index, exact_query.compute_distance(vector));
            })?;
        }
        for versions in self.versions.chunks(MAX_MEASURED_COUNT) {
            let reply = request_items(store, table, Some(query), versions)?;
            for (&(index, _), &bytes) in versions.iter().zip(reply.as_chunks().0) {
                visit(index, f32::from_le_bytes(bytes));
            }
        }
        Ok(())
    }

    fn take_popular_vectors(
        &mut self,
        store: &Store,
        table: &Table,
    ) -> Option<(Self, FetchPermit)> {
        let holders = store.holders.get().filter(|_| !self.versions.is_empty())?;
        let (flags, permit) = holders.select_popular_vectors(table, &self.versions)?;
        let mut flags = flags.into_iter();
        let versions = Vec::from_iter(self.versions.extract_if(.., |_| flags.next() == Some(true)));
        (!versions.is_empty()).then_some((Self { versions }, permit))
    }

    /// Calls `visit(index, vector)` with each vector, after checking and installing it.
    pub fn fetch_vectors(
        &self,
        store: &Store,
        table: &Table,
        mut visit: impl FnMut(usize, &[u8]),
    ) -> Result<(), CommandError> {
        let vector_bytes = table.vectors.get_vector_bytes();
        for versions in (self.versions).chunks(MAX_FETCHED_BYTES.div_ceil(vector_bytes)) {
            let reply = request_items(store, table, None, versions)?;
            for (&(index, version), vector) in versions.iter().zip(reply.chunks(vector_bytes)) {
                if table.vectors.compute_fingerprint(vector) != version.fingerprint {
                    return Err(describe_failure(format!(
                        "the vector fetched for slot {} does not match its fingerprint",
                        version.node_slot.0
                    )));
                }
                (table.vectors.install_vector(version.node_slot, vector))
                    .map_err(|error| describe_failure(error.to_string()))?;
                visit(index, vector);
            }
        }
        Ok(())
    }
}

fn request_items(
    store: &Store,
    table: &Table,
    query: Option<&[u8]>,
    versions: &[(usize, VectorVersion)],
) -> Result<Bytes, CommandError> {
    let holders =
        (store.holders.get()).ok_or_else(|| describe_failure("no holder is known".into()))?;
    let request = VectorRequest {
        log_index: store.get_started_index(),
        table_id: table.id,
        query: query.map(|vector| VectorQuery {
            metric: table.options.metric,
            format: table.options.format,
            vector: Bytes::copy_from_slice(vector),
        }),
        versions: versions.iter().map(|&(_, version)| version).collect(),
    };
    let reply = holders.send_request(request).map_err(describe_failure)?;
    let item_bytes = query.map_or(table.vectors.get_vector_bytes(), |_| size_of::<f32>());
    let expected_bytes = versions.len() * item_bytes;
    if reply.len() != expected_bytes {
        return Err(describe_failure(format!(
            "a reply has {} bytes: expected {expected_bytes}",
            reply.len()
        )));
    }
    Ok(reply)
}

fn describe_failure(reason: String) -> CommandError {
    CommandError::Loading(format!(
        "this read needs vectors that are on other nodes: {reason}"
    ))
}

impl Store {
    /// Returns whether a read may have to wait for a holder.
    pub fn has_absent_vectors(&self) -> bool {
        self.options.vector_storage.is_remote() || !self.state.read().has_all_vectors()
    }

    /// Returns whether a read that began at `log_index` may have failed because a holder is ahead, so
    /// that it succeeds once this store has caught up.
    pub fn was_overtaken_by_holder(&self, log_index: LogIndex) -> bool {
        (self.holders.get()).is_some_and(|holders| log_index < holders.get_overwriting_index())
            && self.has_absent_vectors()
    }

    /// Returns whether reading a vector may wait for the disk or for a holder.
    pub fn may_block_on_vectors(&self) -> bool {
        self.options.vector_storage.is_disk() || self.has_absent_vectors()
    }
}

impl Table {
    #[inline]
    pub fn has_absent_vectors(&self) -> bool {
        self.vectors.count_absent_slots() > 0 || self.vectors.is_remote()
    }
}
