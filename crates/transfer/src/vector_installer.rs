//! Installs the chunks of a second stage in a serving store, and relays them from there.

use crate::planning::SourceRole;
use parking_lot::Mutex;
use std::cell::RefCell;
use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use vecgraft_model::{LogIndex, SlotIndex};
use vecgraft_store::{ChunkId, ExportSnapshot, Manifest, SnapshotError, Store, VectorTableHandle};
use vecgraft_vectors::AlignedBuffer;

thread_local! {
    static INSTALL_BUFFER: RefCell<AlignedBuffer> = RefCell::default();
}

/// The sink of one pass.
pub struct VectorInstaller {
    store: Arc<Store>,
    manifest: Manifest,
    /// No slot that is absent has been written since this entry, unless that write is deferred.
    start_index: LogIndex,
    /// Whether each received chunk had vectors, from a donor that had reached `start_index`.
    received_chunks: Mutex<HashMap<ChunkId, bool>>,
    upper_bound: AtomicU64,
}

impl VectorInstaller {
    pub fn new(store: Arc<Store>, manifest: Manifest, start_index: LogIndex) -> Self {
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
        role: SourceRole,
        upper_bound: LogIndex,
        bytes: &[u8],
    ) -> Result<bool, SnapshotError> {
        self.upper_bound.fetch_max(upper_bound, Relaxed);
        if let Some((table, slots)) = self.locate_chunk(chunk_id) {
            // The source may have more slots than this store.
            let slot_count = (slots.start..slots.end.min(table.get_slot_count())).len();
            let vectors = &bytes[..bytes.len().min(slot_count * table.get_vector_bytes())];
            INSTALL_BUFFER.with_borrow_mut(|buffer| {
                table.install_vectors(SlotIndex(slots.start), vectors, buffer)
            })?;
            table.install_deferred_vectors(slots)?;
        }
        // A donor can reach `upper_bound` after it has copied a slot, but has the manifest's cursor before.
        let is_current = role == SourceRole::Donor
            && !bytes.is_empty()
            && self.manifest.get_cursor().log_index >= self.start_index;
        let old_entry = (self.received_chunks.lock()).insert(chunk_id, is_current);
        Ok(old_entry.is_none())
    }

    /// Returns whether a slot is still absent although a donor that is not behind sent a vector for it.
    pub fn has_rejected_vectors(&self) -> bool {
        (self.received_chunks.lock().iter())
            .any(|(&chunk_id, &has_vectors)| has_vectors && self.needs_chunk(chunk_id))
    }

    /// Returns the last entry that any received chunk may reflect.
    pub fn get_upper_bound(&self) -> LogIndex {
        self.upper_bound.load(Relaxed)
    }

    /// Relays a chunk, with zeros for each absent vector and without the slots that the store lacks.
    /// A slot is absent if the source was ahead for it, so the result covers the sources' bounds.
    pub fn read_chunk(
        &self,
        chunk_id: ChunkId,
        output: &mut Vec<u8>,
    ) -> Result<LogIndex, SnapshotError> {
        self.store.check_memory_damage()?;
        output.clear();
        if let Some((table, mut slots)) = self.locate_chunk(chunk_id) {
            slots.end = slots.end.min(table.get_slot_count());
            while !slots.is_empty() {
                let absent_slot = table.find_absent_slot(slots.clone());
                let end = absent_slot.map_or(slots.end, |slot| slot.0);
                if slots.start < end {
                    INSTALL_BUFFER.with_borrow_mut(|buffer| {
                        table.append_chunk(slots.start..end, buffer, output)
                    })?;
                }
                if absent_slot.is_some() {
                    output.resize(output.len() + table.get_vector_bytes(), 0);
                }
                slots.start = end.saturating_add(1);
            }
        }
        Ok(self.get_upper_bound().max(self.store.get_started_index()))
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
    fn suspect_only_a_donor_that_is_not_behind() {
        let store = Source::new(1, 4, 10).store;
        let manifest = store.begin_snapshot().into_vectors_only();
        let (chunk_id, manifest_index) = (manifest.list_chunks()[0], store.get_cursor().log_index);
        let table = store
            .get_vector_table(chunk_id.get_table_id().unwrap())
            .unwrap();
        table.import_fingerprints(SlotIndex(0), &[table.get_fingerprint(SlotIndex(0))]);
        let other_vector = vec![1; table.get_vector_bytes()];
        for (role, start_index, upper_bound, expected) in [
            (SourceRole::Donor, manifest_index + 1, manifest_index, false),
            (
                SourceRole::Donor,
                manifest_index + 1,
                manifest_index + 1,
                false,
            ),
            (SourceRole::Relay, manifest_index, manifest_index, false),
            (SourceRole::Donor, manifest_index, manifest_index, true),
        ] {
            let installer = VectorInstaller::new(store.clone(), manifest.clone(), start_index);
            (installer.load_chunk(chunk_id, role, upper_bound, &other_vector)).unwrap();
            assert_eq!(installer.has_rejected_vectors(), expected);
        }
    }
}
