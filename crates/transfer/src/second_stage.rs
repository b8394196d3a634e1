//! Fetches the vectors that a verified store lacks, while it serves and applies.
//!
//! A *pass* requests each chunk that has an absent slot once. The store installs a vector only if
//! it matches the slot's fingerprint, so a source may be at any position and no log is pinned. A slot
//! for which the source was ahead is filled by the stream, and any other by a later pass.

use crate::protocol::JoinRequest;
use crate::round::ChunkSink;
use crate::{Fetch, Transfer, TransferError};
use parking_lot::Mutex;
use std::cell::RefCell;
use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tokio::time::sleep;
use vecgraft_model::{LogIndex, NodeId};
use vecgraft_store::{ChunkId, ExportSnapshot, Manifest, SnapshotError, Store, VectorTableHandle};
use vecgraft_vectors::AlignedBuffer;

/// A store that lags its sources by more than this gets another pass, which the stream may outdate.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(5);
/// The most that polling adds to that wait.
const CATCH_UP_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// The node list is at most about this old, so an earlier retry would find the same donors.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
/// The longest for which a recovered donor stays unused.
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);

thread_local! {
    static INSTALL_BUFFER: RefCell<AlignedBuffer> = RefCell::default();
}

/// The sink of one pass.
pub struct VectorInstaller {
    store: Arc<Store>,
    manifest: Manifest,
    /// No slot that is absent has been written since this entry.
    start_index: LogIndex,
    /// Whether each received chunk had vectors, from a source that had reached `start_index`.
    received_chunks: Mutex<HashMap<ChunkId, bool>>,
    upper_bound: AtomicU64,
}

impl VectorInstaller {
    fn new(store: Arc<Store>, manifest: Manifest, start_index: LogIndex) -> Self {
        Self {
            store,
            manifest,
            start_index,
            received_chunks: Mutex::default(),
            upper_bound: AtomicU64::new(0),
        }
    }

    /// Returns `None` if the store does not have the chunk's table.
    fn locate_chunk(&self, chunk_id: ChunkId) -> Option<(VectorTableHandle, Range<u32>)> {
        let table = self.store.get_vector_table(chunk_id.get_table_id()?)?;
        Some((table, self.manifest.get_slots(chunk_id).ok()?))
    }

    pub fn needs_chunk(&self, chunk_id: ChunkId) -> bool {
        (self.locate_chunk(chunk_id))
            .is_some_and(|(table, slots)| table.find_absent_slot(slots).is_some())
    }

    /// Returns false if the chunk was received before. An empty chunk installs nothing.
    pub fn load_chunk(
        &self,
        chunk_id: ChunkId,
        upper_bound: LogIndex,
        bytes: &[u8],
    ) -> Result<bool, SnapshotError> {
        self.upper_bound.fetch_max(upper_bound, Relaxed);
        if let Some((table, slots)) = self.locate_chunk(chunk_id) {
            // The source may have more slots than this store.
            let slot_count = (slots.start..slots.end.min(table.get_slot_count())).len();
            let vectors = &bytes[..bytes.len().min(slot_count * table.get_vector_bytes())];
            INSTALL_BUFFER.with_borrow_mut(|buffer| {
                table.install_vectors(NodeId(slots.start), vectors, buffer)
            })?;
        }
        let is_current = !bytes.is_empty() && upper_bound >= self.start_index;
        let old_entry = (self.received_chunks.lock()).insert(chunk_id, is_current);
        Ok(old_entry.is_none())
    }

    /// Returns whether a slot is still absent although a source that is not behind sent a vector for it.
    fn has_rejected_vectors(&self) -> bool {
        (self.received_chunks.lock().iter())
            .any(|(&chunk_id, &has_vectors)| has_vectors && self.needs_chunk(chunk_id))
    }

    /// Relays a chunk. It is empty unless the store has all of its vectors.
    pub fn read_chunk(
        &self,
        chunk_id: ChunkId,
        output: &mut Vec<u8>,
    ) -> Result<LogIndex, SnapshotError> {
        let is_complete = self.locate_chunk(chunk_id).is_some_and(|(table, slots)| {
            slots.end <= table.get_slot_count() && table.find_absent_slot(slots).is_none()
        });
        if is_complete {
            return self.store.read_chunk(&self.manifest, chunk_id, output);
        }
        output.clear();
        Ok(0)
    }
}

impl Transfer {
    /// Returns once `store` has all vectors, however many donors fail. Another thread must keep
    /// applying entries to it. `report_error` receives the error of each pass, or `None`.
    pub async fn fetch_vectors(
        self: &Arc<Self>,
        store: Arc<Store>,
        report_error: impl Fn(Option<TransferError>),
    ) {
        let start_index = store.get_cursor().log_index;
        let (mut is_shared, mut retry_delay) = (true, MIN_RETRY_DELAY);
        while store.get_local_vector_percent() < 100 {
            let pass = self.run_pass(&store, is_shared, start_index, || report_error(None));
            let result = pass.await;
            // The few chunks that remain after a complete pass are not worth relaying.
            if result.is_ok() && std::mem::take(&mut is_shared) {
                continue;
            }
            if let Err(error) = result {
                report_error(Some(error));
            }
            if store.get_local_vector_percent() < 100 {
                sleep(retry_delay).await;
                retry_delay = (2 * retry_delay).min(MAX_RETRY_DELAY);
            }
        }
    }

    /// No slot that is absent has been written since `start_index`.
    async fn run_pass(
        self: &Arc<Self>,
        store: &Arc<Store>,
        is_shared: bool,
        start_index: LogIndex,
        report_start: impl Fn(),
    ) -> Result<(), TransferError> {
        let swarm = (self.join_swarm(JoinRequest::Vectors { is_shared }, None)).await?;
        report_start();
        let installer =
            VectorInstaller::new(store.clone(), swarm.grant.manifest.clone(), start_index);
        let sink = ChunkSink::Vectors(Box::new(installer));
        let ChunkSink::Vectors(installer) =
            Fetch::new(self.clone(), swarm, sink).fill_sink().await?
        else {
            unreachable!("the fetch was created with a vector installer");
        };
        let deadline = Instant::now() + CATCH_UP_TIMEOUT;
        while store.get_local_vector_percent() < 100 && Instant::now() < deadline {
            if store.get_cursor().log_index < installer.upper_bound.load(Relaxed) {
                sleep(CATCH_UP_POLL_INTERVAL).await;
                continue;
            }
            // The donors were then neither behind nor ahead for the slots that are still absent.
            let (absent_bytes, _) = store.count_vector_bytes();
            if installer.has_rejected_vectors() {
                self.scrub_donors().await;
                return Err(TransferError::VectorMismatch { absent_bytes });
            }
            break;
        }
        Ok(())
    }
}

#[cfg(test)]
#[path = "../../store/tests/snapshot/source.rs"]
#[allow(dead_code, reason = "the store's tests use the rest")]
mod source;

#[cfg(test)]
mod tests {
    use super::source::Source;
    use super::*;

    #[test]
    fn suspect_only_a_source_that_is_not_behind() {
        let store = Source::new(1, 4, 10).store;
        let manifest = store.begin_snapshot().into_vectors_only();
        let (chunk_id, start_index) = (manifest.list_chunks()[0], store.get_cursor().log_index);
        let table = store
            .get_vector_table(chunk_id.get_table_id().unwrap())
            .unwrap();
        table.import_fingerprints(NodeId(0), &[table.get_fingerprint(NodeId(0))]);
        let other_vector = vec![1; table.get_vector_bytes()];
        for (source_index, expected) in [(start_index - 1, false), (start_index, true)] {
            let installer = VectorInstaller::new(store.clone(), manifest.clone(), start_index);
            (installer.load_chunk(chunk_id, source_index, &other_vector)).unwrap();
            assert_eq!(installer.has_rejected_vectors(), expected);
        }
    }
}
