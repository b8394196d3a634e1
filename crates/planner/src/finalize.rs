//! Derives a record from the final overlay of a batch. The first step, which needs the publish lock,
//! encodes the documents and assigns slots to new vectors. The second plans the graphs.
//!
//! Only the last version of each key is recorded, so rewriting a hot key costs one graph insert.

use crate::clearing::SlotClearer;
use crate::dropped_tables::MovedVectors;
use crate::table_plan::{GraphInputs, TablePlan, plan_graphs};
use crate::{BatchPlan, PlanError};
use hashbrown::{HashMap, HashSet};
use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use vecgraft_model::{KeyVersion, NodeId, Position, TableId, Transaction, WriteCommand};
use vecgraft_state::catalog::Catalog;
use vecgraft_state::decoded_document::DecodedDocument;
use vecgraft_state::document::{Document, DocumentBuilder, ReferenceList, VectorReference};
use vecgraft_state::overlay::Overlay;
use vecgraft_state::pending::PendingRecords;
use vecgraft_state::record::{DocumentChange, DocumentPatch, Record};

/// A record without its graph deltas. It borrows nothing from the store.
pub(crate) struct RecordDraft<'t> {
    /// It has no changes yet, and the vector and link digests of the preceding record.
    header: Record<'static>,
    parent_position: Position,
    document_bytes: Vec<u8>,
    /// Ranges of `document_bytes`.
    changes: Vec<(ChangeKind, Range<usize>)>,
    plans: Vec<TablePlan<'t>>,
    may_change_graphs: bool,
    graph_timeout: Option<Duration>,
}

enum ChangeKind {
    Store,
    Patch,
    Delete,
}

/// The slots that the documents of a batch take and release in one table.
struct SlotWrites<'a> {
    plan: &'a TablePlan<'a>,
    /// Created on first use.
    free_slots: Option<Box<dyn Iterator<Item = NodeId> + 'a>>,
    inserts: Vec<(NodeId, &'a [u8])>,
    releases: Vec<NodeId>,
}

impl BatchPlan<'_> {
    /// `transactions` and `pending` are those of the overlay. Without `clearer`, no slot is cleared.
    pub(crate) fn draft_record<'t>(
        self,
        transactions: &'t [Transaction],
        pending: &'t PendingRecords,
        sweep_percent: u8,
        clearer: Option<&mut SlotClearer>,
    ) -> RecordDraft<'t> {
        let (state, catalog) = (self.overlay.state, &*self.overlay.catalog);
        let parent = pending.get_last_cursor().unwrap_or(state.cursor);
        let mut plans: Vec<_> = (state
            .list_tables(catalog, self.storage)
            .into_iter()
            .zip(&catalog.tables))
        .map(|(table, entry)| TablePlan::new(table, entry.is_indexed, pending))
        .collect();
        let mut writes = Vec::from_iter(plans.iter().map(|plan| SlotWrites {
            plan,
            free_slots: None,
            inserts: Vec::new(),
            releases: Vec::new(),
        }));
        let mut digests = parent.digests;
        if self.overlay.is_flushed {
            digests.documents = 0;
        }
        // Growing by doubling would hold two copies.
        let mut document_bytes = Vec::with_capacity(self.charge.record_bytes);
        let changes = encode_entries(
            &self.overlay,
            &self.moved_vectors,
            self.get_tombstone_expiry(),
            &mut writes,
            &mut document_bytes,
            &mut digests.documents,
        );
        let written_values = map_written_values(transactions, &writes);
        let detach_insert = |(node_id, vector): (NodeId, &[u8])| {
            let value = written_values.get(&std::ptr::from_ref(vector));
            (
                node_id,
                value.map_or_else(|| vector.to_vec().into(), |&value| Cow::Borrowed(value)),
            )
        };
        let writes = Vec::from_iter((writes.into_iter()).map(|own| {
            (
                own.inserts.into_iter().map(detach_insert).collect(),
                own.releases,
            )
        }));
        let mut clearer = clearer.filter(|_| self.may_change_graphs());
        for (plan, slots) in plans.iter_mut().zip(writes) {
            (plan.inserts, plan.releases) = slots;
            if let Some(clearer) = &mut clearer {
                plan.cleared_slots = clearer.plan_step(state, &plan.table, &plan.list_inserts());
            }
        }
        RecordDraft {
            header: Record {
                parent_hash: parent.record_hash,
                position: self.position,
                digests,
                sweep_percent,
                has_client_write: self.has_client_write,
                clears_keyspace: self.overlay.is_flushed,
                epoch_links_digest: self.begins_graph_epoch.then(|| state.sum_link_digests()),
                catalog: matches!(self.overlay.catalog, Cow::Owned(_))
                    .then(|| Arc::new(catalog.clone())),
                ..Record::default()
            },
            parent_position: parent.position,
            document_bytes,
            changes,
            plans,
            may_change_graphs: self.may_change_graphs(),
            graph_timeout: self.limits.graph_timeout,
        }
    }
}

impl RecordDraft<'_> {
    /// The record is `None` if the batch changes nothing. Fills `inputs.effects`.
    pub fn build_record(
        mut self,
        inputs: &mut GraphInputs<'_>,
    ) -> Result<Option<Vec<u8>>, PlanError> {
        let mut record = self.header;
        if self.may_change_graphs {
            record.digests.links = plan_graphs(&mut self.plans, inputs, self.graph_timeout)?;
        }
        let vector_digests = self.plans.iter().map(TablePlan::compute_vector_digest);
        record.digests.vectors = vector_digests.fold(0, u64::wrapping_add);
        record.table_changes = self
            .plans
            .iter()
            .filter_map(TablePlan::get_change)
            .collect();
        if record.position == self.parent_position {
            if record.catalog.is_none()
                && self.changes.is_empty()
                && record.table_changes.is_empty()
            {
                return Ok(None);
            }
            // Background work alone takes a position, so that equal positions have equal digests.
            record.position.0 += 1;
        }
        for (kind, range) in self.changes {
            let bytes = &self.document_bytes[range];
            match kind {
                ChangeKind::Store => {
                    (record.changes).push(DocumentChange::Store(Document::from_valid_bytes(bytes)))
                }
                ChangeKind::Delete => record.changes.push(DocumentChange::Delete { key: bytes }),
                ChangeKind::Patch => (record.patches)
                    .push(DocumentPatch::parse(bytes).expect("the patch was just encoded")),
            }
        }
        Ok(Some(record.encode_record()))
    }
}

/// Encodes the written documents, or their patches, into `output`, and adds their vector changes to `writes`.
fn encode_entries<'a>(
    overlay: &'a Overlay,
    moved_vectors: &MovedVectors,
    tombstone_expiry: u64,
    writes: &mut [SlotWrites<'a>],
    output: &mut Vec<u8>,
    digest: &mut u64,
) -> Vec<(ChangeKind, Range<usize>)> {
    let (mut changes, mut patch_bytes) = (Vec::with_capacity(overlay.entries.len()), Vec::new());
    let entries = overlay.entries.iter().enumerate();
    for (entry_index, entry) in entries.filter(|(_, entry)| entry.is_written) {
        let find_target = |field_index| moved_vectors.get(&(entry_index, field_index)).copied();
        let start = output.len();
        match (&entry.current, entry.key_version) {
            (None, 0) => {}
            (None, version) => {
                DocumentBuilder::begin_document(
                    output,
                    entry.key,
                    0,
                    Some(tombstone_expiry),
                    &[],
                    version,
                );
            }
            (Some(document), version) => {
                encode_document(
                    document,
                    version,
                    &overlay.catalog,
                    find_target,
                    writes,
                    output,
                );
            }
        }
        let document = (output.len() > start).then(|| Document::from_valid_bytes(&output[start..]));
        if document == entry.stored {
            continue;
        }
        let [old_digest, new_digest] =
            [entry.stored, document].map(|document| document.map_or(0, Document::compute_digest));
        *digest = digest.wrapping_sub(old_digest).wrapping_add(new_digest);
        for VectorReference { table_id, node_id } in entry
            .stored
            .into_iter()
            .flat_map(Document::get_vector_references)
        {
            if document.and_then(|document| document.find_node_id(table_id)) != Some(node_id) {
                find_writes(writes, table_id).releases.push(node_id);
            }
        }
        if let (Some(old), Some(new)) = (entry.stored, document)
            && DocumentPatch::encode_patch((old, old_digest), (new, new_digest), &mut patch_bytes)
        {
            output.truncate(start);
            output.append(&mut patch_bytes);
            changes.push((ChangeKind::Patch, start..output.len()));
        } else if output.len() > start {
            changes.push((ChangeKind::Store, start..output.len()));
        } else {
            output.extend_from_slice(entry.key);
            changes.push((ChangeKind::Delete, start..output.len()));
        }
    }
    changes
}

/// A field refers to the table of every index that contains the document and has it as a vector.
/// If there is none, it stays where it is: inline, or in the table of a dropped index. `find_target`
/// returns the new table of an evacuated field, by the field's index.
fn encode_document<'a>(
    document: &'a DecodedDocument,
    key_version: KeyVersion,
    catalog: &Catalog,
    find_target: impl Fn(usize) -> Option<TableId>,
    writes: &mut [SlotWrites<'a>],
    output: &mut Vec<u8>,
) {
    let list_indexed_fields = || {
        (catalog.list_matching_indexes(document.key))
            .filter(|index| document.is_member(index.id))
            .flat_map(|index| index.definition.fields.iter().zip(&index.table_ids))
    };
    let vector_fields: smallvec::SmallVec<[(&[u8], TableId); 2]> = list_indexed_fields()
        .filter_map(|(definition, table_id)| Some((&definition.identifier[..], (*table_id)?)))
        .collect();
    let mut builder = DocumentBuilder::begin_document(
        output,
        document.key,
        document.catalog_version,
        document.expiry_unix_ms,
        &document.exclusions,
        key_version,
    );
    for (field_index, field) in document.fields.iter().enumerate() {
        let get_value = || {
            field
                .value
                .as_deref()
                .expect("conform_document must have loaded the value")
        };
        let mut references = ReferenceList::new();
        for &(_, table_id) in vector_fields.iter().filter(|(name, _)| *name == field.name) {
            let stored = field
                .references
                .iter()
                .find(|reference| reference.table_id == table_id);
            references.push(
                stored
                    .copied()
                    .unwrap_or_else(|| find_writes(writes, table_id).insert_vector(get_value())),
            );
        }
        if references.is_empty() {
            references.extend(field.references.first().copied());
        }
        // A backfill of this batch may have indexed the field, which a TAG or TEXT index reads inline.
        if let Some(table_id) = find_target(field_index)
            && list_indexed_fields().all(|(definition, _)| definition.identifier != field.name)
        {
            references.push(find_writes(writes, table_id).insert_vector(get_value()));
        }
        match references.is_empty() {
            true => builder.push_inline_field(field.name, get_value()),
            false => builder.push_vector_field(field.name, &references),
        }
    }
}

fn find_writes<'w, 'a>(
    writes: &'w mut [SlotWrites<'a>],
    table_id: TableId,
) -> &'w mut SlotWrites<'a> {
    let index = writes.binary_search_by_key(&table_id, |own| own.plan.table.id);
    &mut writes[index.expect("a table must exist while a document or an index refers to it")]
}

impl<'a> SlotWrites<'a> {
    fn insert_vector(&mut self, vector: &'a [u8]) -> VectorReference {
        let free_slots = (self.free_slots).get_or_insert_with(|| self.plan.list_free_slots());
        let node_id = (free_slots.next()).expect("a table must have fewer than 2^32 slots");
        self.inserts.push((node_id, vector));
        VectorReference {
            table_id: self.plan.table.id,
            node_id,
        }
    }
}

/// Returns the values that `transactions` write and that can be one of the vectors in `writes`, by
/// their address.
fn map_written_values<'t>(
    transactions: &'t [Transaction],
    writes: &[SlotWrites],
) -> HashMap<*const [u8], &'t [u8]> {
    let vector_lengths: HashSet<_> = (writes.iter())
        .filter_map(|own| Some(own.inserts.first()?.1.len()))
        .collect();
    let mut values = HashMap::with_capacity(writes.iter().map(|own| own.inserts.len()).sum());
    for command in transactions
        .iter()
        .flatten()
        .take_while(|_| !vector_lengths.is_empty())
    {
        if let Some(WriteCommand::HashSet { fields, .. }) = command.get_unversioned_write() {
            let vectors = (fields.iter().map(|(_, value)| &value[..]))
                .filter(|value| vector_lengths.contains(&value.len()));
            values.extend(vectors.map(|vector| (std::ptr::from_ref(vector), vector)));
        }
    }
    values
}
