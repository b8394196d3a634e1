//! The values that records overwrite, kept for reads that began before those records.
//!
//! The log is a linked list with one [`Version`] for each slice and each run. A read holds the version at which
//! it began, and thereby all later ones; a version that no read holds is freed. `apply` never waits
//! for a read. If the reads hold more than the byte limit, it ends the list and starts another, and
//! those reads begin again.

use crate::catch_up::CatchUpClock;
use crate::document::{Document, VectorReference};
use crate::keyspace::{DocumentId, FilterId, Keyspace, NetChange, RowChange, list_node_rows};
use crate::replay::{Entry, get_checked_table, map_tasks};
use crate::reply_budget::run_unmetered;
use crate::table::Table;
use bytes::Bytes;
use hashbrown::HashMap;
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering, fence};
use std::sync::{Arc, OnceLock, Weak};
use vecgraft_graph::HistoryBytes;
use vecgraft_model::{SlotIndex, TableId};
use vecgraft_vectors::{AlignedBuffer, Fingerprint, VectorError};

/// The log may use the store's memory limit divided by this, within the two bounds below.
const MEMORY_LIMIT_DIVISOR: u64 = 16;
/// Holds the largest bulk-load record of ordinary documents.
const MIN_BYTE_LIMIT: u64 = 16 << 20;
/// About five minutes of 15,000 updates per second of 200-byte documents.
const MAX_BYTE_LIMIT: u64 = 1 << 30;
/// The graphs' histories may use the limit divided by this, however much the documents use.
const MIN_HISTORY_DIVISOR: usize = 4;
/// Bytes that a change costs beyond its old document: in the log, and in a read's map of changes.
const CHANGE_OVERHEAD_BYTES: usize = 64;

/// The state after one slice or run.
#[derive(Default)]
pub struct Version {
    /// The documents that the slice wrote or deleted. An id can occur twice, if it was reused.
    pub changed_ids: Vec<DocumentId>,
    /// On a node that plans its own links, the documents whose nodes are linked together.
    unlinked_ids: Vec<DocumentId>,
    /// True from the publication of the record until the graphs have its nodes.
    pub awaits_links: AtomicBool,
    /// The vectors that the next record overwrites. Set before it writes them.
    pub overwritten_vectors: OnceLock<Vec<(VectorReference, OldVector)>>,
    /// Set with the next slice, or when the run is published. `None` if the list ends here.
    pub next_step: OnceLock<Option<Step>>,
}

impl Version {
    /// Returns the documents whose nodes the graphs may not have yet.
    pub fn list_unlinked_ids(&self) -> &[DocumentId] {
        match self.awaits_links.load(Ordering::Acquire) {
            true => &self.unlinked_ids,
            false => &[],
        }
    }
}

#[derive(Clone)]
pub enum OldVector {
    Present(Bytes),
    /// A holder may still have it.
    Absent {
        fingerprint: Fingerprint,
    },
}

/// What one slice replaced.
pub struct Step {
    pub old_documents: Arc<OldDocuments>,
    pub next_version: Arc<Version>,
}

/// The former content of each of a version's `changed_ids`.
#[derive(Default)]
pub struct OldDocuments {
    documents: Vec<Option<Box<[u8]>>>,
    /// The nodes of these documents and of their replacements, in ascending order.
    pub(crate) node_rows: Vec<RowChange>,
}

impl OldDocuments {
    /// Copies what `changes` will replace.
    pub(crate) fn copy_documents(
        keyspace: &Keyspace,
        changes: &[NetChange],
        is_parallel: bool,
    ) -> Self {
        let copy_document = |change: &NetChange| {
            let stripe = &keyspace.stripes[change.location.stripe_index as usize];
            let document = (stripe.get_documents()).get_document(change.old_slot_index?)?;
            Some(document.get_bytes().into())
        };
        Self {
            documents: map_tasks(changes, is_parallel, copy_document),
            node_rows: Vec::new(),
        }
    }

    pub(crate) fn index_nodes(&mut self, changes: &[NetChange]) {
        self.node_rows = list_node_rows(changes, self);
    }

    /// Returns `None` if the id was free.
    #[inline]
    pub fn get_document(&self, change_index: usize) -> Option<Document<'_>> {
        (self.documents[change_index].as_deref()).map(Document::from_valid_bytes)
    }

    pub(crate) fn list_tables(&self) -> impl Iterator<Item = TableId> {
        let lists = (self.node_rows).chunk_by(|left, right| left.filter_id == right.filter_id);
        lists.filter_map(|rows| match rows[0].filter_id {
            FilterId::Node(table_id) => Some(table_id),
            FilterId::Slot(..) => None,
        })
    }

    pub(crate) fn find_node_rows(&self, table_id: TableId) -> &[RowChange] {
        let (rows, filter_id) = (&self.node_rows, FilterId::Node(table_id));
        let rows = &rows[rows.partition_point(|own| own.filter_id < filter_id)..];
        &rows[..rows.partition_point(|own| own.filter_id == filter_id)]
    }

    fn count_bytes(&self) -> usize {
        let lengths = self.documents.iter().flatten().map(|bytes| bytes.len());
        lengths.sum::<usize>() + self.documents.len() * CHANGE_OVERHEAD_BYTES
    }
}

/// Frees a long list without recursion. The read that frees it was not charged for it.
impl Drop for Version {
    fn drop(&mut self) {
        let mut step = self.next_step.take().flatten();
        run_unmetered(move || {
            self.changed_ids = Vec::new();
            (self.unlinked_ids, self.overwritten_vectors) = Default::default();
            while let Some(mut version) = step.and_then(|step| Arc::into_inner(step.next_version)) {
                step = version.next_step.take().flatten();
            }
        });
    }
}

pub struct UndoLog {
    newest_version: Arc<Version>,
    byte_limit: usize,
    /// What vector searches hold of the graphs' histories. It shares `byte_limit`.
    pub(crate) history_bytes: HistoryBytes,
    /// Only `apply` uses it, partly outside the publish lock.
    retention: Mutex<RetainedVersions>,
}

/// Which superseded versions are still held by reads.
#[derive(Default)]
struct RetainedVersions {
    /// Oldest first.
    versions: VecDeque<RetainedVersion>,
    byte_count: usize,
    /// The slots that the first `indexed_count` of `versions` have released, each with its release count.
    released_slots: HashMap<VectorReference, u32>,
    indexed_count: usize,
    /// Bytes of the `overwritten_vectors` of the newest version.
    newest_vector_bytes: usize,
}

struct RetainedVersion {
    version: Weak<Version>,
    byte_count: usize,
    released_slots: Vec<VectorReference>,
}

impl RetainedVersions {
    /// Forgets the versions that no read holds, which most often are all, and indexes the others.
    fn update_released_slots(&mut self) {
        let is_freed = |retained: &mut RetainedVersion| retained.version.strong_count() == 0;
        while let Some(retained) = self.versions.pop_front_if(is_freed) {
            self.byte_count -= retained.byte_count;
            if self.indexed_count == 0 {
                continue;
            }
            self.indexed_count -= 1;
            for slot in retained.released_slots {
                (self.released_slots.entry(slot))
                    .and_replace_entry_with(|_, count| (count > 1).then(|| count - 1));
            }
        }
        let start = std::mem::replace(&mut self.indexed_count, self.versions.len());
        for &slot in (self.versions.range(start..)).flat_map(|own| &own.released_slots) {
            *self.released_slots.entry(slot).or_default() += 1;
        }
    }
}

impl UndoLog {
    pub fn new(memory_limit_bytes: u64) -> Self {
        let byte_limit = memory_limit_bytes / MEMORY_LIMIT_DIVISOR;
        Self {
            newest_version: Arc::default(),
            byte_limit: byte_limit.clamp(MIN_BYTE_LIMIT, MAX_BYTE_LIMIT) as usize,
            history_bytes: HistoryBytes::default(),
            retention: Mutex::default(),
        }
    }

    pub fn get_newest_version(&self) -> &Arc<Version> {
        &self.newest_version
    }

    pub(crate) fn get_byte_limit(&self) -> usize {
        self.byte_limit
    }

    pub(crate) fn is_history_too_large(&self) -> bool {
        let history_bytes = self.history_bytes.get_count();
        history_bytes > self.byte_limit / MIN_HISTORY_DIVISOR
            && history_bytes + self.retention.lock().byte_count > self.byte_limit
    }

    /// Lists the slots that `run` overwrites although a read may still need their vectors. Call
    /// [`OverwrittenSlots::save_vectors`] before writing them.
    pub(crate) fn list_overwritten_slots<'a>(
        &self,
        run: &[Entry],
        tables: &'a [Arc<Table>],
    ) -> OverwrittenSlots<'a> {
        let mut retention = self.retention.lock();
        retention.update_released_slots();
        let mut slots = Vec::new();
        if !retention.released_slots.is_empty() {
            for change in run.iter().flat_map(|entry| &entry.record.table_changes) {
                let (table_id, table) = (change.table_id, get_checked_table(tables, change));
                let node_slots: Vec<_> = (change.inserts.iter())
                    .map(|&(node_slot, _)| node_slot)
                    .chain(change.iterate_cleared_slots())
                    .filter(|&node_slot| {
                        (retention.released_slots).contains_key(&VectorReference {
                            table_id,
                            node_slot,
                        })
                    })
                    .collect();
                if !node_slots.is_empty() {
                    retention.newest_vector_bytes +=
                        node_slots.len() * table.vectors.get_vector_bytes();
                    slots.push((table, node_slots));
                }
            }
        }
        OverwrittenSlots {
            version: (!slots.is_empty()).then(|| self.newest_version.clone()),
            slots,
        }
    }

    /// Returns whether `change_count` changes that replace `byte_count` bytes fit the limit.
    pub(crate) fn has_capacity(&self, change_count: usize, byte_count: usize) -> bool {
        let retention = self.retention.lock();
        let used_bytes = retention.byte_count + retention.newest_vector_bytes;
        used_bytes + byte_count + change_count * CHANGE_OVERHEAD_BYTES <= self.byte_limit
    }

    /// Appends the version after a slice.
    pub fn append_slice(&mut self, changed_ids: Vec<DocumentId>, old_documents: Arc<OldDocuments>) {
        CatchUpClock::record_changed_documents(changed_ids.len());
        let mut next_version = Version::default();
        next_version.changed_ids = changed_ids;
        self.append_step(next_version, old_documents, Vec::new());
    }

    /// Appends the version after a run. `released_slots` includes the dead nodes that a graph has
    /// freed, through which a search still routes. `unlinked_ids` are the documents that the graphs lack.
    pub(crate) fn finish_run(
        &mut self,
        released_slots: Vec<VectorReference>,
        unlinked_ids: Vec<DocumentId>,
    ) {
        let mut next_version = Version::default();
        next_version.unlinked_ids = unlinked_ids;
        next_version.awaits_links = AtomicBool::new(true);
        self.append_step(next_version, Arc::default(), released_slots);
    }

    fn append_step(
        &mut self,
        next_version: Version,
        old_documents: Arc<OldDocuments>,
        released_slots: Vec<VectorReference>,
    ) {
        let (retention, next_version) = (self.retention.get_mut(), Arc::new(next_version));
        let byte_count = size_of::<(Version, OldDocuments, RetainedVersion)>()
            + old_documents.count_bytes()
            + std::mem::take(&mut retention.newest_vector_bytes);
        retention.byte_count += byte_count;
        let version = std::mem::replace(&mut self.newest_version, next_version.clone());
        retention.versions.push_back(RetainedVersion {
            version: Arc::downgrade(&version),
            byte_count,
            released_slots,
        });
        let step = Step {
            old_documents,
            next_version,
        };
        version.next_step.get_or_init(|| Some(step));
    }

    /// Makes all running reads begin again, for a change that is not logged.
    pub(crate) fn end_list(&mut self) {
        let version = std::mem::take(&mut self.newest_version);
        version.next_step.get_or_init(|| None);
        *self.retention.get_mut() = RetainedVersions::default();
    }

    /// Notes that the graphs have the nodes of all records.
    pub(crate) fn mark_linked(&self) {
        (self.newest_version.awaits_links).store(false, Ordering::Release);
    }
}

/// Slots that a run is about to overwrite.
pub struct OverwrittenSlots<'a> {
    /// `None` if there are no slots.
    version: Option<Arc<Version>>,
    slots: Vec<(&'a Table, Vec<SlotIndex>)>,
}

impl OverwrittenSlots<'_> {
    /// Copies the vectors into the log. A read that sees any later write to one of the slots also
    /// finds the copy, after the fence in `UndoReader::visit_local_vectors`.
    pub fn save_vectors(self) -> Result<(), VectorError> {
        let Some(version) = self.version else {
            return Ok(());
        };
        let (mut vectors, mut buffer) = (Vec::new(), AlignedBuffer::default());
        for (table, node_slots) in self.slots {
            let get_reference = |node_slot| VectorReference {
                table_id: table.id,
                node_slot,
            };
            let (absent_ids, present_ids): (Vec<_>, Vec<_>) =
                (node_slots.into_iter()).partition(|&node_slot| table.vectors.is_absent(node_slot));
            vectors.extend(absent_ids.into_iter().map(|node_slot| {
                let fingerprint = table.vectors.get_fingerprint(node_slot);
                (get_reference(node_slot), OldVector::Absent { fingerprint })
            }));
            (table.vectors).visit_vectors(&present_ids, &mut buffer, |index, vector| {
                let reference = get_reference(present_ids[index]);
                vectors.push((
                    reference,
                    OldVector::Present(Bytes::copy_from_slice(vector)),
                ));
            })?;
        }
        version.overwritten_vectors.get_or_init(|| vectors);
        fence(Ordering::Release);
        Ok(())
    }
}
