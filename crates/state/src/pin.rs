//! A position that one read holds while records are applied, and the documents and vectors there.
//!
//! A read takes the publish lock only for bounded steps. What it finds in the current state is
//! right for every document that has not changed since its position; the undo log has the others.

use crate::cancellation::check_cancellation;
use crate::catalog::Catalog;
use crate::document::{Document, VectorReference};
use crate::holders::{AbsentVectors, VectorVersion};
use crate::keyspace::{DocumentId, PREFETCH_GROUP_SIZE, RowChange, SlotAddress};
use crate::reply_budget::{get_reply_budget, reserve_read_bytes, try_reserve_read_bytes};
use crate::store::{State, Store};
use crate::table::Table;
use crate::undo_log::{OldVector, Version};
use bytes::Bytes;
use hashbrown::{HashMap, HashSet, HashTable};
use parking_lot::RwLockReadGuard;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::{Ordering, fence};
use vecgraft_model::{CommandError, Position, SlotIndex, TableId};
use vecgraft_vectors::{AlignedBuffer, VectorError};

/// A read is refused after it has lost this many positions in a row.
const MAX_PIN_COUNT: usize = 4;
/// Bytes of documents that a read visits in one hold of the publish lock. Splitting them into words,
/// which is the slowest use, takes under 1 ms.
const MAX_BYTES_PER_LOCK: usize = 128 << 10;
/// What the cache misses of one visit count toward `MAX_BYTES_PER_LOCK`.
const DOCUMENT_VISIT_BYTES: usize = 64;
/// What a read allocates for each change since its position: in its maps, and in a search's lists.
const CHANGE_BYTES: usize = 96;
/// A read that lacks this much for its changes needs a newer position, and not a larger share of the budget.
const MIN_RESERVED_CHANGE_BYTES: usize = 1 << 20;
/// A read keeps vectors from the disk up to the budget of reads divided by this.
const CACHE_BUDGET_DIVISOR: usize = 32;

/// Why a read has no answer at its position.
#[derive(Debug)]
pub enum ReadError {
    /// The state at the position is no longer known. The read must begin again at a new one.
    PinLost,
    Failure(CommandError),
}

impl From<CommandError> for ReadError {
    fn from(error: CommandError) -> Self {
        Self::Failure(error)
    }
}

impl From<VectorError> for ReadError {
    fn from(error: VectorError) -> Self {
        match error {
            // The read found the slot present, so a record has overwritten it since.
            VectorError::Absent { .. } => Self::PinLost,
            VectorError::WouldBlock => CommandError::Loading(error.to_string()).into(),
            _ => CommandError::Loading(format!("vector storage is damaged: {error}")).into(),
        }
    }
}

pub struct Pin {
    pub position: Position,
    pub catalog: Arc<Catalog>,
    pub undo: UndoReader,
}

impl State {
    pub fn pin_position(&self) -> Pin {
        Pin {
            position: self.cursor.position,
            catalog: self.catalog.clone(),
            undo: self.read_undo_log(self.get_published_version()),
        }
    }

    /// Pins the documents as they are stored, which can include a part of the next record.
    pub fn pin_keyspace(&self) -> UndoReader {
        self.read_undo_log(self.undo_log.get_newest_version())
    }

    #[inline]
    fn read_undo_log(&self, version: &Arc<Version>) -> UndoReader {
        UndoReader {
            pinned_version: version.clone(),
            later_versions: Vec::new(),
            has_newest_vectors: false,
            changes: HashMap::new(),
            old_ids: HashTable::new(),
            keyed_step_count: 0,
            vectors: HashMap::new(),
            remaining_cache_bytes: (self.undo_log.get_byte_limit())
                .min(get_reply_budget() / CACHE_BUDGET_DIVISOR),
        }
    }
}

impl Store {
    /// Calls `read`, which pins a position, until it keeps that position to its end.
    pub fn retry_lost_pins<Output>(
        &self,
        mut read: impl FnMut() -> Result<Output, ReadError>,
    ) -> Result<Output, CommandError> {
        let mut partial_position = None;
        for _ in 0..MAX_PIN_COUNT {
            match read() {
                Ok(output) => return Ok(output),
                Err(ReadError::Failure(error)) => return Err(error),
                Err(ReadError::PinLost) => {}
            }
            // A new pin would have to examine the same changes.
            let state = self.state.read();
            let position = state.cursor.position;
            if state.has_partial_record() && partial_position.replace(position) == Some(position) {
                return Err(CommandError::LoadingData(
                    "a large write is being applied, and this read has no memory for its changes"
                        .to_owned(),
                ));
            }
        }
        Err(CommandError::Timeout(format!(
            "{MAX_PIN_COUNT} times in a row, writes replaced more than {} bytes or dropped the data while this read ran: split it into shorter reads",
            self.state.read().undo_log.get_byte_limit()
        )))
    }
}

/// Locates an old document: the number of steps after the pinned version, and the change in that step.
pub type ChangeAddress = (usize, usize);

/// The part of the undo log that follows one position.
pub struct UndoReader {
    pinned_version: Arc<Version>,
    later_versions: Vec<Arc<Version>>,
    /// Whether `vectors` includes the overwritten vectors of the last known version.
    has_newest_vectors: bool,
    /// The first change of each document id.
    changes: HashMap<DocumentId, ChangeAddress>,
    /// The hashes of the changed keys and the ids that they had, for the first `keyed_step_count` steps.
    old_ids: HashTable<(u64, DocumentId)>,
    keyed_step_count: usize,
    /// Vectors at the position that are overwritten, or that cost a disk read.
    vectors: HashMap<VectorReference, OldVector>,
    remaining_cache_bytes: usize,
}

impl UndoReader {
    /// Acquires the publish lock. While it is held, this reader knows all changes.
    pub fn lock_state<'a>(
        &mut self,
        store: &'a Store,
    ) -> Result<RwLockReadGuard<'a, State>, ReadError> {
        check_cancellation()?;
        self.read_new_steps()?;
        let state = store.state.read();
        self.read_new_steps()?;
        Ok(state)
    }

    fn get_version(&self, step_count: usize) -> &Arc<Version> {
        (step_count.checked_sub(1))
            .map_or(&self.pinned_version, |index| &self.later_versions[index])
    }

    /// Learns of the records that were published before the caller last held the publish lock.
    #[inline]
    pub fn read_new_steps(&mut self) -> Result<(), ReadError> {
        loop {
            let step_index = self.later_versions.len();
            let version = (self.later_versions.last()).unwrap_or(&self.pinned_version);
            // Loaded first, because the vectors are set before the step.
            let next_step = version.next_step.get();
            if !self.has_newest_vectors
                && let Some(vectors) = version.overwritten_vectors.get()
            {
                self.has_newest_vectors = true;
                for (reference, vector) in vectors {
                    (self.vectors.entry(*reference)).or_insert_with(|| vector.clone());
                }
            }
            let Some(step) = next_step else {
                return Ok(());
            };
            let next_version = &step.as_ref().ok_or(ReadError::PinLost)?.next_version;
            let byte_count = (self.changes.len() + next_version.changed_ids.len()) * CHANGE_BYTES;
            if byte_count >= MIN_RESERVED_CHANGE_BYTES
                && !try_reserve_read_bytes(
                    byte_count.saturating_sub(self.changes.allocation_size()),
                )
            {
                return Err(ReadError::PinLost);
            }
            self.changes.reserve(next_version.changed_ids.len());
            for (change_index, &document_id) in next_version.changed_ids.iter().enumerate() {
                (self.changes.entry(document_id)).or_insert((step_index, change_index));
            }
            self.later_versions.push(next_version.clone());
            self.has_newest_vectors = false;
        }
    }

    pub fn get_old_document(
        &self,
        (step_index, change_index): ChangeAddress,
    ) -> Option<Document<'_>> {
        let step = self.get_version(step_index).next_step.get()?.as_ref()?;
        step.old_documents.get_document(change_index)
    }

    /// Lists the documents of the position whose nodes the graphs do not have yet. A search that
    /// starts afterwards finds every other document of the position in the graphs.
    pub fn list_unlinked_ids(&self) -> impl Iterator<Item = &DocumentId> {
        self.pinned_version.list_unlinked_ids().iter()
    }

    #[inline]
    pub fn has_changes(&self) -> bool {
        !self.changes.is_empty()
    }

    #[inline]
    pub fn is_changed(&self, document_id: DocumentId) -> bool {
        self.has_changes() && self.changes.contains_key(&document_id)
    }

    /// Lists each changed id with its document at the position, in no particular order.
    pub fn list_changes(&self) -> impl Iterator<Item = (DocumentId, Option<Document<'_>>)> {
        (self.changes.iter()).map(|(&id, &address)| (id, self.get_old_document(address)))
    }

    /// Like `list_changes` for the existing documents whose first change follows `step_count` steps.
    /// It advances `step_count` past the known steps.
    pub fn list_changes_after<'a>(
        &'a self,
        step_count: &mut usize,
    ) -> impl Iterator<Item = (DocumentId, Document<'a>)> + use<'a> {
        (self.list_addresses_after(step_count))
            .filter_map(|(id, address)| Some((id, self.get_old_document(address)?)))
    }

    /// Like `list_changes_after`, but it includes the ids that had no document.
    pub fn list_addresses_after<'a>(
        &'a self,
        step_count: &mut usize,
    ) -> impl Iterator<Item = (DocumentId, ChangeAddress)> + use<'a> {
        let first_index = std::mem::replace(step_count, self.later_versions.len());
        (first_index..*step_count).flat_map(move |step_index| {
            let changed_ids = self.later_versions[step_index].changed_ids.iter();
            (changed_ids.enumerate())
                .map(move |(change_index, &id)| (id, (step_index, change_index)))
                .filter(|(id, address)| self.changes[id] == *address)
        })
    }

    /// Lists the nodes of a table that documents have had or got in the steps after `step_count`, and
    /// advances that. The first entry of a node locates its document at the position, if it had one.
    pub fn list_nodes_after<'a>(
        &'a self,
        table_id: TableId,
        step_count: &mut usize,
    ) -> impl Iterator<Item = (SlotIndex, Option<ChangeAddress>)> + use<'a> {
        let first_index = std::mem::replace(step_count, self.later_versions.len());
        (first_index..*step_count).flat_map(move |step_index| {
            let rows = self.find_node_rows(step_index, table_id);
            rows.iter().map(move |change| {
                let address = (step_index, change.change_index as usize);
                (
                    SlotIndex(change.row),
                    (!change.is_insertion).then_some(address),
                )
            })
        })
    }

    /// Returns the document that an id had at the position. `state` is from [`Self::lock_state`].
    #[inline]
    pub fn get_document<'a>(&'a self, state: &'a State, id: DocumentId) -> Option<Document<'a>> {
        match self.has_changes().then(|| self.changes.get(&id)).flatten() {
            Some(&address) => self.get_old_document(address),
            None => state.keyspace.get_document(id),
        }
    }

    /// Returns the document that an id had at the position, if that has changed since.
    pub fn find_replaced_document(&self, id: DocumentId) -> Option<Document<'_>> {
        self.get_old_document(*self.changes.get(&id)?)
    }

    /// Calls `visit(index, document, state)` with the document that each `get_id(&items[index])`
    /// had at the position. It releases the publish lock whenever a bounded amount was visited.
    #[inline]
    pub fn visit_documents<Item>(
        &mut self,
        store: &Store,
        items: &[Item],
        get_id: impl Fn(&Item) -> DocumentId,
        mut visit: impl FnMut(usize, Option<Document>, &State) -> Result<(), ReadError>,
    ) -> Result<(), ReadError> {
        let mut index = 0;
        while index < items.len() {
            let (state, mut byte_count) = (self.lock_state(store)?, 0);
            while index < items.len() && byte_count < MAX_BYTES_PER_LOCK {
                if index % PREFETCH_GROUP_SIZE == 0 {
                    let group = items[index..].iter().take(PREFETCH_GROUP_SIZE);
                    state.keyspace.prefetch_documents(group.map(&get_id));
                }
                let document = self.get_document(&state, get_id(&items[index]));
                byte_count += DOCUMENT_VISIT_BYTES
                    + document.map_or(0, |document| document.get_bytes().len());
                visit(index, document, &state)?;
                index += 1;
            }
        }
        Ok(())
    }

    /// Like [`Self::visit_documents`], but visits copies without the publish lock, so the time of
    /// `visit` may grow with the query. Skips the items that had no document.
    pub fn visit_document_copies<Item>(
        &mut self,
        store: &Store,
        items: &[Item],
        get_id: impl Fn(&Item) -> DocumentId,
        mut visit: impl FnMut(usize, Document),
    ) -> Result<(), ReadError> {
        let mut copy = Vec::new();
        for (index, item) in items.iter().enumerate() {
            check_cancellation()?;
            // The undo log keeps a changed document, so it needs neither the lock nor a copy.
            let address = self.changes.get(&get_id(item)).copied();
            if let Some(address) = address {
                if let Some(document) = self.get_old_document(address) {
                    visit(index, document);
                }
                continue;
            }
            let state = self.lock_state(store)?;
            let Some(document) = self.get_document(&state, get_id(item)) else {
                continue;
            };
            reserve_read_bytes(document.get_bytes().len())?;
            document.get_bytes().clone_into(&mut copy);
            drop(state);
            visit(index, Document::from_valid_bytes(&copy));
        }
        Ok(check_cancellation()?)
    }

    /// Returns the document that `key` had at the position. `state` is from [`Self::lock_state`].
    pub fn find_document<'a>(&'a mut self, state: &'a State, key: &[u8]) -> Option<Document<'a>> {
        if let Some(document) = self.find_unchanged_document(state, key) {
            return Some(document);
        }
        self.index_old_keys();
        let hash = self.changes.hasher().hash_one(key);
        (self.old_ids.iter_hash(hash))
            .filter_map(|&(_, document_id)| self.get_document(state, document_id))
            .find(|document| document.get_key() == key)
    }

    /// Returns the current document of `key`, unless it was written after the position.
    pub fn find_unchanged_document<'a>(
        &self,
        state: &'a State,
        key: &[u8],
    ) -> Option<Document<'a>> {
        let (layout, location) = (state.keyspace.layout, state.keyspace.layout.locate_key(key));
        let stripe_index = location.stripe_index;
        let documents = state.keyspace.stripes[stripe_index as usize].get_documents();
        let (slot_index, document) = documents.find_document(location.stripe_hash, key)?;
        let document_id = layout.get_document_id(SlotAddress {
            stripe_index,
            slot_index,
        });
        (!self.is_changed(document_id)).then_some(document)
    }

    fn index_old_keys(&mut self) {
        let mut old_ids = std::mem::take(&mut self.old_ids);
        let mut step_count = self.keyed_step_count;
        for (document_id, document) in self.list_changes_after(&mut step_count) {
            let hash = self.changes.hasher().hash_one(document.get_key());
            old_ids.insert_unique(hash, (hash, document_id), |(hash, _)| *hash);
        }
        (self.old_ids, self.keyed_step_count) = (old_ids, step_count);
    }

    /// Lists the documents that referred to `node_slots` at the position, if they have changed since.
    pub fn list_old_labels(
        &self,
        table_id: TableId,
        node_slots: impl Iterator<Item = SlotIndex>,
    ) -> Vec<DocumentId> {
        let (mut node_slots, mut labels) = (HashSet::<_>::from_iter(node_slots), Vec::new());
        let mut changes = self.list_nodes_after(table_id, &mut 0);
        while !node_slots.is_empty()
            && let Some((node_slot, address)) = changes.next()
        {
            if node_slots.remove(&node_slot)
                && let Some((step_index, change_index)) = address
            {
                labels.push(self.later_versions[step_index].changed_ids[change_index]);
            }
        }
        labels
    }

    fn find_node_rows(&self, step_index: usize, table_id: TableId) -> &[RowChange] {
        let step = self.get_version(step_index).next_step.get();
        (step.and_then(Option::as_ref))
            .map_or(&[], |step| step.old_documents.find_node_rows(table_id))
    }

    /// Call it after reading the current vectors of `node_slots`. Returns the indexes and ids of those
    /// that may differ from the vectors at the position.
    pub fn list_overwritten_slots(
        &mut self,
        table_id: TableId,
        node_slots: &[SlotIndex],
    ) -> Result<(Vec<usize>, Vec<SlotIndex>), ReadError> {
        fence(Ordering::Acquire);
        self.read_new_steps()?;
        let is_saved = |node_slot| {
            (self.vectors).contains_key(&VectorReference {
                table_id,
                node_slot,
            })
        };
        Ok((node_slots.iter().copied().enumerate())
            .filter(|&(_, node_slot)| is_saved(node_slot))
            .unzip())
    }

    /// Calls `visit(index, vector)` with the vector that each `node_slots[index]` had at the position,
    /// and returns those that this node lacks. An index can be visited twice, or be visited and
    /// returned, and then the later is right. Call it without the lock.
    pub fn visit_local_vectors(
        &mut self,
        table: &Table,
        node_slots: &[SlotIndex],
        buffer: &mut AlignedBuffer,
        mut visit: impl FnMut(usize, &[u8]),
    ) -> Result<AbsentVectors, ReadError> {
        let (table_id, mut absent) = (table.id, AbsentVectors::default());
        let get_reference = |node_slot| VectorReference {
            table_id,
            node_slot,
        };
        if self.vectors.is_empty() && table.vectors.is_resident() && !table.has_absent_vectors() {
            table
                .vectors
                .visit_vectors(node_slots, buffer, &mut visit)?;
        } else {
            let (indexes, unknown_ids): (Vec<usize>, Vec<SlotIndex>) = (node_slots
                .iter()
                .enumerate())
            .filter(|&(_, &node_slot)| !self.vectors.contains_key(&get_reference(node_slot)))
            .filter(|&(index, &node_slot)| !absent.add_if_absent(table, index, node_slot))
            .unzip();
            let mut copies = Vec::new();
            (table.vectors).visit_vectors(&unknown_ids, buffer, |index, vector| {
                visit(indexes[index], vector);
                if !table.vectors.is_resident() && vector.len() <= self.remaining_cache_bytes {
                    self.remaining_cache_bytes -= vector.len();
                    copies.push((unknown_ids[index], Bytes::copy_from_slice(vector)));
                }
            })?;
            fence(Ordering::Acquire);
            self.read_new_steps()?;
            for (node_slot, vector) in copies {
                (self.vectors.entry(get_reference(node_slot)))
                    .or_insert(OldVector::Present(vector));
            }
        }
        fence(Ordering::Acquire);
        self.read_new_steps()?;
        (absent.versions)
            .retain(|(_, version)| !self.vectors.contains_key(&get_reference(version.node_slot)));
        for (index, &node_slot) in node_slots.iter().enumerate() {
            match self.vectors.get(&get_reference(node_slot)) {
                Some(OldVector::Present(vector)) => visit(index, vector),
                Some(&OldVector::Absent { fingerprint }) => {
                    (absent.versions).push((
                        index,
                        VectorVersion {
                            node_slot,
                            fingerprint,
                        },
                    ));
                }
                None => {}
            }
        }
        Ok(absent)
    }

    /// Like [`Self::visit_local_vectors`], but it fetches the vectors that this node lacks.
    pub fn visit_vectors(
        &mut self,
        store: &Store,
        table: &Table,
        node_slots: &[SlotIndex],
        buffer: &mut AlignedBuffer,
        mut visit: impl FnMut(usize, &[u8]),
    ) -> Result<(), ReadError> {
        let absent = self.visit_local_vectors(table, node_slots, buffer, &mut visit)?;
        Ok(absent.fetch_vectors(store, table, visit)?)
    }
}
