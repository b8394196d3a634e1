//! The values that records overwrite, kept for reads that began before those records.
//!
//! The log is a linked list with one [`Version`] for each record or slice. A read holds the version at which
//! it began, and thereby all later ones; a version that no read holds is freed. `apply` never waits
//! for a read. If the reads hold more than the byte limit, it ends the list and starts another, and
//! those reads begin again.

use crate::document::{Document, VectorReference};
use crate::keyspace::DocumentId;
use crate::record::TableChange;
use crate::table::Table;
use bytes::Bytes;
use hashbrown::HashMap;
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering, fence};
use std::sync::{Arc, OnceLock, Weak};
use vecgraft_graph::HistoryBytes;
use vecgraft_model::{NodeId, TableId};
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

/// The state after one record.
#[derive(Default)]
pub struct Version {
    /// The documents that the record wrote or deleted. An id can occur twice, if it was reused.
    pub changed_ids: Vec<DocumentId>,
    /// The `changed_ids` of the earlier records whose nodes are linked together with this one's.
    pub earlier_unlinked_ids: Vec<DocumentId>,
    /// True from the publication of the record until the graphs have its nodes.
    pub awaits_links: AtomicBool,
    /// The vectors that the next record overwrites. Set before it writes them.
    pub overwritten_vectors: OnceLock<Vec<(VectorReference, OldVector)>>,
    /// Set when the next record is published. `None` if the list ends here.
    pub next_step: OnceLock<Option<Step>>,
}

impl Version {
    /// Returns what the last change of the following step has replaced.
    pub(crate) fn get_last_replaced_document(&self) -> Option<Document<'_>> {
        let old_documents = &self.next_step.get()?.as_ref()?.old_documents;
        old_documents.get_document(old_documents.end_offsets.len().checked_sub(1)?)
    }

    /// Returns the documents whose nodes the graphs may not have yet, in two parts.
    pub fn list_unlinked_ids(&self) -> [&[DocumentId]; 2] {
        match self.awaits_links.load(Ordering::Acquire) {
            true => [&self.earlier_unlinked_ids, &self.changed_ids],
            false => Default::default(),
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

/// What one record replaced.
pub struct Step {
    pub old_documents: OldDocuments,
    pub next_version: Arc<Version>,
}

/// The former content of each of a version's `changed_ids`.
#[derive(Default)]
pub struct OldDocuments {
    bytes: Vec<u8>,
    end_offsets: Vec<usize>,
}

impl OldDocuments {
    /// Returns `None` if the id was free.
    pub fn get_document(&self, change_index: usize) -> Option<Document<'_>> {
        let start = (change_index.checked_sub(1)).map_or(0, |index| self.end_offsets[index]);
        let bytes = &self.bytes[start..self.end_offsets[change_index]];
        (!bytes.is_empty()).then(|| Document::from_valid_bytes(bytes))
    }

    fn count_bytes(&self) -> usize {
        self.bytes.len() + self.end_offsets.len() * CHANGE_OVERHEAD_BYTES
    }
}

/// Frees a long list without recursion.
impl Drop for Version {
    fn drop(&mut self) {
        let mut step = self.next_step.take().flatten();
        while let Some(mut version) = step.and_then(|step| Arc::into_inner(step.next_version)) {
            step = version.next_step.take().flatten();
        }
    }
}

pub struct UndoLog {
    newest_version: Arc<Version>,
    byte_limit: usize,
    /// What vector searches hold of the graphs' histories. It shares `byte_limit`.
    pub(crate) history_bytes: HistoryBytes,
    /// Only `apply` uses it, partly outside the publish lock.
    retention: Mutex<Retention>,
}

/// Which superseded versions are still held by reads.
#[derive(Default)]
struct Retention {
    /// Oldest first.
    versions: VecDeque<RetainedVersion>,
    byte_count: usize,
    /// The slots that were released or freed after the oldest of `versions`, each with its release count.
    released_slots: HashMap<VectorReference, u32>,
    /// Bytes of the `overwritten_vectors` of the newest version.
    newest_vector_bytes: usize,
}

struct RetainedVersion {
    version: Weak<Version>,
    byte_count: usize,
    released_slots: Vec<VectorReference>,
}

impl Retention {
    fn forget_freed_versions(&mut self) {
        let is_freed = |retained: &mut RetainedVersion| retained.version.strong_count() == 0;
        while let Some(retained) = self.versions.pop_front_if(is_freed) {
            self.byte_count -= retained.byte_count;
            for slot in retained.released_slots {
                (self.released_slots.entry(slot))
                    .and_replace_entry_with(|_, count| (count > 1).then(|| count - 1));
            }
        }
    }
}

/// Collects the changes of the record that is being published.
pub struct StepBuilder {
    changed_ids: Vec<DocumentId>,
    /// `None` if no read needs them, or if they exceed `remaining_bytes`.
    old_documents: Option<OldDocuments>,
    remaining_bytes: usize,
    freed_slots: Vec<VectorReference>,
    /// For the version after the step.
    pub(crate) earlier_unlinked_ids: Vec<DocumentId>,
}

impl StepBuilder {
    /// Keeps the vectors of the dead nodes that a graph has freed: a search still routes through them.
    pub fn add_freed_slots(&mut self, table_id: TableId, nodes: impl Iterator<Item = NodeId>) {
        if self.old_documents.is_some() {
            (self.freed_slots).extend(nodes.map(|node_id| VectorReference { table_id, node_id }));
        }
    }

    /// Call it before each change, and [`Self::finish_change`] after it. `find_document` returns
    /// what the key holds.
    #[inline]
    pub fn begin_change<'a>(&mut self, find_document: impl FnOnce() -> Option<Document<'a>>) {
        if let Some(old_documents) = &mut self.old_documents {
            let bytes = find_document().map_or(&[][..], Document::get_bytes);
            match old_documents.count_bytes() + bytes.len() <= self.remaining_bytes {
                true => old_documents.bytes.extend_from_slice(bytes),
                false => self.old_documents = None,
            }
        }
    }

    /// The call is omitted for the deletion of an absent key.
    #[inline]
    pub fn finish_change(&mut self, document_id: DocumentId) {
        self.changed_ids.push(document_id);
        if let Some(old_documents) = &mut self.old_documents {
            old_documents.end_offsets.push(old_documents.bytes.len());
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

    /// Lists the slots that `changes` overwrite although a read may still need their vectors. Pass
    /// the result to [`OverwrittenSlots::save_vectors`] before writing them.
    pub(crate) fn list_overwritten_slots(
        &self,
        changes: &[TableChange],
        get_vector_bytes: impl Fn(usize) -> usize,
    ) -> OverwrittenSlots {
        let mut retention = self.retention.lock();
        retention.forget_freed_versions();
        let mut tables = Vec::new();
        if !retention.released_slots.is_empty() {
            for (change_index, change) in changes.iter().enumerate() {
                let table_id = change.table_id;
                let node_ids: Vec<_> = (change.inserts.iter())
                    .map(|&(node_id, _)| node_id)
                    .chain(change.iterate_cleared_slots())
                    .filter(|&node_id| {
                        (retention.released_slots)
                            .contains_key(&VectorReference { table_id, node_id })
                    })
                    .collect();
                if !node_ids.is_empty() {
                    retention.newest_vector_bytes +=
                        node_ids.len() * get_vector_bytes(change_index);
                    tables.push((change_index, node_ids));
                }
            }
        }
        OverwrittenSlots {
            version: (!tables.is_empty()).then(|| self.newest_version.clone()),
            tables,
        }
    }

    pub fn begin_step(&mut self, change_count: usize) -> StepBuilder {
        let retention = self.retention.get_mut();
        let is_needed = Arc::strong_count(&self.newest_version) > 1;
        let used_bytes = retention.byte_count + retention.newest_vector_bytes;
        StepBuilder {
            changed_ids: Vec::with_capacity(change_count),
            old_documents: (is_needed && used_bytes <= self.byte_limit).then(OldDocuments::default),
            remaining_bytes: self.byte_limit.saturating_sub(used_bytes),
            freed_slots: Vec::new(),
            earlier_unlinked_ids: self.newest_version.list_unlinked_ids().concat(),
        }
    }

    /// Returns whether `change_count` changes that replace `byte_count` bytes fit the limit.
    pub(crate) fn has_capacity(&mut self, change_count: usize, byte_count: usize) -> bool {
        let retention = self.retention.get_mut();
        let used_bytes = retention.byte_count + retention.newest_vector_bytes;
        used_bytes + byte_count + change_count * CHANGE_OVERHEAD_BYTES <= self.byte_limit
    }

    /// Begins a step for a part of a record. It never ends the list.
    pub(crate) fn begin_slice(&self) -> StepBuilder {
        StepBuilder {
            changed_ids: Vec::new(),
            old_documents: Some(OldDocuments::default()),
            remaining_bytes: usize::MAX,
            freed_slots: Vec::new(),
            earlier_unlinked_ids: Vec::new(),
        }
    }

    /// Returns the version before the slice.
    pub(crate) fn finish_slice(&mut self, builder: StepBuilder) -> Arc<Version> {
        let version = self.newest_version.clone();
        self.finish_step(builder, &[]);
        version
    }

    /// Appends the version after a record with `table_changes`.
    pub fn finish_step(&mut self, builder: StepBuilder, table_changes: &[TableChange]) {
        let next_version = Arc::new(Version {
            changed_ids: builder.changed_ids,
            earlier_unlinked_ids: builder.earlier_unlinked_ids,
            awaits_links: AtomicBool::new(true),
            overwritten_vectors: OnceLock::new(),
            next_step: OnceLock::new(),
        });
        let Some(old_documents) = builder.old_documents else {
            return self.start_list(next_version);
        };
        let released_slots: Vec<_> = (table_changes.iter())
            .flat_map(|change| {
                (change.releases.iter()).map(|&node_id| VectorReference {
                    table_id: change.table_id,
                    node_id,
                })
            })
            .chain(builder.freed_slots)
            .collect();
        let retention = self.retention.get_mut();
        for &slot in &released_slots {
            *retention.released_slots.entry(slot).or_default() += 1;
        }
        let byte_count = size_of::<Version>()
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
        self.start_list(Arc::default());
    }

    fn start_list(&mut self, first_version: Arc<Version>) {
        let version = std::mem::replace(&mut self.newest_version, first_version);
        version.next_step.get_or_init(|| None);
        *self.retention.get_mut() = Retention::default();
    }

    /// Notes that the graphs have the nodes of all records.
    pub(crate) fn mark_linked(&self) {
        (self.newest_version.awaits_links).store(false, Ordering::Release);
    }
}

/// Slots that a record is about to overwrite, by index into its table changes.
pub struct OverwrittenSlots {
    /// `None` if there are no slots.
    version: Option<Arc<Version>>,
    tables: Vec<(usize, Vec<NodeId>)>,
}

impl OverwrittenSlots {
    /// Copies the vectors into the log. A read that sees any later write to one of the slots also
    /// finds the copy, after the fence in `UndoReader::visit_local_vectors`.
    pub fn save_vectors<'a>(
        self,
        get_table: impl Fn(usize) -> &'a Table,
    ) -> Result<(), VectorError> {
        let Some(version) = self.version else {
            return Ok(());
        };
        let (mut vectors, mut buffer) = (Vec::new(), AlignedBuffer::default());
        for (change_index, node_ids) in self.tables {
            let table = get_table(change_index);
            let get_reference = |node_id| VectorReference {
                table_id: table.id,
                node_id,
            };
            let (absent_ids, present_ids): (Vec<_>, Vec<_>) =
                (node_ids.into_iter()).partition(|&node_id| table.vectors.is_absent(node_id));
            vectors.extend(absent_ids.into_iter().map(|node_id| {
                let fingerprint = table.vectors.get_fingerprint(node_id);
                (get_reference(node_id), OldVector::Absent { fingerprint })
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
