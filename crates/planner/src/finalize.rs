//! Derives a record from the final overlay of a batch: assigns slots to new vectors, encodes the
//! documents, plans the graphs, and computes the digests that the record will produce.
//!
//! Only the last version of each key is recorded, so rewriting a hot key costs one graph insert.

use crate::clearing::SlotClearer;
use crate::dropped_tables::MovedVectors;
use crate::lookahead::RecentNodes;
use crate::record_size::MAX_BATCH_BYTES;
use crate::repairs::TableStep;
use crate::training::Trainer;
use crate::{BatchPlan, NeighborHints, RepairSteps, TableRepairs};
use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use vecgraft_graph::{Deadline, Graph, GraphError, PlanRequest, Training};
use vecgraft_model::{Digests, KeyVersion, NodeId, TableId};
use vecgraft_state::catalog::{Catalog, TableEntry};
use vecgraft_state::decoded_document::DecodedDocument;
use vecgraft_state::document::{Document, DocumentBuilder, ReferenceList, VectorReference};
use vecgraft_state::overlay::Overlay;
use vecgraft_state::record::{DocumentChange, DocumentPatch, Record, TableChange};
use vecgraft_state::table::Table;
use vecgraft_vectors::StorageConfig;

/// The results of the work that runs beside the plans.
pub(crate) struct GraphInputs<'a> {
    pub hints: &'a NeighborHints,
    pub repairs: &'a TableRepairs,
    pub trainer: &'a Trainer,
    pub clearer: &'a mut SlotClearer,
    pub recent_nodes: &'a mut RecentNodes,
    /// The table whose graph's background work comes first.
    pub next_table_index: &'a mut usize,
}

/// The changes of one table.
struct TablePlan<'a> {
    table: &'a Arc<Table>,
    /// `None` if the table has no graph after this record.
    graph: Option<&'a Arc<Graph>>,
    /// Created on first use.
    free_slots: Option<Box<dyn Iterator<Item = NodeId> + 'a>>,
    inserts: Vec<(NodeId, &'a [u8])>,
    releases: Vec<NodeId>,
    cleared_slots: Vec<Range<u32>>,
    graph_delta: Vec<u8>,
    next_repair_step: Option<TableStep>,
}

impl BatchPlan<'_> {
    /// The record is `None` if the batch changes nothing. Adds its inserts to `inputs.recent_nodes`.
    pub(crate) fn build_record(
        self,
        storage: &StorageConfig,
        sweep_percent: u8,
        inputs: &mut GraphInputs<'_>,
    ) -> Result<(Option<Vec<u8>>, RepairSteps), GraphError> {
        let (state, catalog) = (self.overlay.state, &*self.overlay.catalog);
        let tables = state.list_tables(catalog, storage);
        let load_graph = |(table, entry): (&Arc<Table>, &TableEntry)| {
            table.graph.load_full().filter(|_| entry.is_indexed)
        };
        let graphs: Vec<_> = tables.iter().zip(&catalog.tables).map(load_graph).collect();
        let mut plans: Vec<_> = (tables.iter().zip(&graphs))
            .map(|(table, graph)| TablePlan::new(table, graph.as_ref()))
            .collect();

        let mut digests = Digests {
            documents: if self.overlay.is_flushed {
                0
            } else {
                state.cursor.digests.documents
            },
            vectors: 0,
            links: if self.may_change_graphs() {
                0
            } else {
                state.cursor.digests.links
            },
        };
        // Growing by doubling would hold two copies.
        let mut document_bytes = Vec::with_capacity(self.charge.record_bytes);
        let (changes, patches) = encode_entries(
            &self.overlay,
            &self.moved_vectors,
            self.get_tombstone_expiry(),
            &mut plans,
            &mut document_bytes,
            &mut digests.documents,
        );
        for plan in &mut plans {
            if self.may_change_graphs() {
                plan.cleared_slots = inputs.clearer.plan_step(state, plan.table, &plan.inserts);
            }
            digests.vectors = digests.vectors.wrapping_add(plan.compute_vector_digest());
        }
        let mut repair_steps = RepairSteps::default();
        if self.may_change_graphs() {
            let timeout = self.limits.graph_timeout;
            (digests.links, repair_steps) = plan_graphs(&mut plans, inputs, timeout)?;
        }
        let mut record = Record {
            parent_hash: state.cursor.record_hash,
            position: self.position,
            digests,
            sweep_percent,
            has_client_write: self.has_client_write,
            clears_keyspace: self.overlay.is_flushed,
            epoch_links_digest: self.begins_graph_epoch.then(|| state.sum_link_digests()),
            catalog: matches!(self.overlay.catalog, Cow::Owned(_))
                .then(|| Arc::new(catalog.clone())),
            changes,
            patches,
            table_changes: plans
                .iter_mut()
                .filter_map(TablePlan::take_change)
                .collect(),
        };
        inputs.recent_nodes.push_batch(&record.table_changes);
        if record.position == state.cursor.position {
            if record.catalog.is_none()
                && record.changes.is_empty()
                && record.patches.is_empty()
                && record.table_changes.is_empty()
            {
                return Ok((None, repair_steps));
            }
            // Background work alone takes a position, so that equal positions have equal digests.
            record.position.0 += 1;
        }
        Ok((Some(record.encode_record()), repair_steps))
    }
}

/// Returns the link digest after the planned deltas, and the repairs that follow them.
///
/// The background work of all graphs shares `timeout` and the space of one record, and the graphs
/// without writes take turns at it. So thousands of graphs neither delay nor overfill a record.
fn plan_graphs(
    plans: &mut [TablePlan],
    inputs: &mut GraphInputs<'_>,
    timeout: Option<Duration>,
) -> Result<(u64, RepairSteps), GraphError> {
    let mut table_indexes = Vec::from_iter(0..plans.len());
    table_indexes.rotate_left((*inputs.next_table_index).min(plans.len()));
    // Inserts come last, where their time does not count against other graphs.
    table_indexes.sort_by_key(|&index| plans[index].has_writes());
    let (deadline, mut steps) = (Deadline::from_timeout(timeout), Vec::new());
    let (mut digest, mut delta_bytes, mut first_skipped_index) = (0u64, 0, None);
    for (turn, table_index) in table_indexes.into_iter().enumerate() {
        let plan = &mut plans[table_index];
        let has_space = delta_bytes < MAX_BATCH_BYTES;
        let has_time =
            turn == 0 || inputs.repairs.0.contains_key(&plan.table.id) || !deadline.is_expired();
        let link_digest = if plan.has_writes() || has_space && has_time {
            plan.plan_graph(inputs, has_space, deadline)?
        } else {
            first_skipped_index.get_or_insert(table_index);
            plan.graph.map_or(0, |graph| graph.get_digest())
        };
        digest = digest.wrapping_add(link_digest);
        delta_bytes += plan.graph_delta.len();
        steps.extend(plan.next_repair_step.take());
    }
    *inputs.next_table_index = first_skipped_index.unwrap_or(*inputs.next_table_index);
    Ok((digest, RepairSteps { steps, timeout }))
}

/// Encodes the written documents, or their patches, into `output`, and adds their vector changes to `plans`.
fn encode_entries<'a: 'o, 'o>(
    overlay: &'a Overlay,
    moved_vectors: &MovedVectors,
    tombstone_expiry: u64,
    plans: &mut [TablePlan<'a>],
    output: &'o mut Vec<u8>,
    digest: &mut u64,
) -> (Vec<DocumentChange<'o>>, Vec<DocumentPatch<'o>>) {
    let (mut patch_ranges, mut patch_bytes) = (Vec::new(), Vec::new());
    let mut changes: Vec<(&[u8], Range<usize>)> = Vec::with_capacity(overlay.entries.len());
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
                    plans,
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
                find_plan(plans, table_id).releases.push(node_id);
            }
        }
        if let (Some(old), Some(new)) = (entry.stored, document)
            && DocumentPatch::encode_patch((old, old_digest), (new, new_digest), &mut patch_bytes)
        {
            output.truncate(start);
            output.append(&mut patch_bytes);
            patch_ranges.push(start..output.len());
        } else {
            changes.push((entry.key, start..output.len()));
        }
    }
    let to_change = |(key, range): (_, Range<usize>)| match range.is_empty() {
        true => DocumentChange::Delete { key },
        false => DocumentChange::Store(Document::from_valid_bytes(&output[range])),
    };
    let to_patch =
        |range| DocumentPatch::parse(&output[range]).expect("the patch was just encoded");
    (
        changes.into_iter().map(to_change).collect(),
        patch_ranges.into_iter().map(to_patch).collect(),
    )
}

/// A field refers to the table of every index that contains the document and has it as a vector.
/// If there is none, it stays where it is: inline, or in the table of a dropped index. `find_target`
/// returns the new table of an evacuated field, by the field's index.
fn encode_document<'a>(
    document: &'a DecodedDocument,
    key_version: KeyVersion,
    catalog: &Catalog,
    find_target: impl Fn(usize) -> Option<TableId>,
    plans: &mut [TablePlan<'a>],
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
                    .unwrap_or_else(|| find_plan(plans, table_id).insert_vector(get_value())),
            );
        }
        if references.is_empty() {
            references.extend(field.references.first().copied());
        }
        // A backfill of this batch may have indexed the field, which a TAG or TEXT index reads inline.
        if let Some(table_id) = find_target(field_index)
            && list_indexed_fields().all(|(definition, _)| definition.identifier != field.name)
        {
            references.push(find_plan(plans, table_id).insert_vector(get_value()));
        }
        match references.is_empty() {
            true => builder.push_inline_field(field.name, get_value()),
            false => builder.push_vector_field(field.name, &references),
        }
    }
}

fn find_plan<'p, 'a>(plans: &'p mut [TablePlan<'a>], table_id: TableId) -> &'p mut TablePlan<'a> {
    let index = plans.binary_search_by_key(&table_id, |plan| plan.table.id);
    &mut plans[index.expect("a table must exist while a document or an index refers to it")]
}

impl<'a> TablePlan<'a> {
    fn new(table: &'a Arc<Table>, graph: Option<&'a Arc<Graph>>) -> Self {
        Self {
            table,
            graph,
            free_slots: None,
            inserts: Vec::new(),
            releases: Vec::new(),
            cleared_slots: Vec::new(),
            graph_delta: Vec::new(),
            next_repair_step: None,
        }
    }

    fn insert_vector(&mut self, vector: &'a [u8]) -> VectorReference {
        let free_slots = self.free_slots.get_or_insert_with(|| match self.graph {
            Some(graph) => Box::new(graph.list_free_slots()),
            None => Box::new((self.table.get_slot_count()..u32::MAX).map(NodeId)),
        });
        let node_id = free_slots
            .next()
            .expect("a table must have fewer than 2^32 slots");
        self.inserts.push((node_id, vector));
        VectorReference {
            table_id: self.table.id,
            node_id,
        }
    }

    fn compute_vector_digest(&self) -> u64 {
        let vectors = &self.table.vectors;
        let cleared_digest = (self.cleared_slots.iter().cloned().flatten())
            .map(|slot| vectors.compute_clearing_delta(NodeId(slot)))
            .fold(vectors.get_digest(), u64::wrapping_add);
        (self.inserts.iter()).fold(cleared_digest, |digest, &(node_id, vector)| {
            digest.wrapping_add(vectors.compute_digest_delta(node_id, vector))
        })
    }

    fn has_writes(&self) -> bool {
        !self.inserts.is_empty() || !self.releases.is_empty()
    }

    /// Returns the link digest after the planned delta. Without `has_space`, a new quantizer waits
    /// for a later record.
    fn plan_graph(
        &mut self,
        inputs: &GraphInputs<'_>,
        has_space: bool,
        deadline: Deadline,
    ) -> Result<u64, GraphError> {
        self.free_slots = None;
        let Some(graph) = self.graph else {
            return Ok(0);
        };
        let hints = inputs.hints.find_hints(self.table.id, &self.inserts);
        let request = PlanRequest {
            inserts: &self.inserts,
            hints: &hints,
            training: match has_space {
                true => inputs.trainer.get_training(self.table.id),
                false => Training::Deferred,
            },
            recent_nodes: &inputs.recent_nodes.list_nodes(self.table.id),
            repairs: inputs.repairs.0.get(&self.table.id),
            deletes: &self.releases,
            deadline,
        };
        let Some(delta) = graph.plan(request, &**self.table)? else {
            return Ok(graph.get_digest());
        };
        self.next_repair_step = delta.next_repair_step.map(|step| TableStep {
            table: self.table.clone(),
            graph: graph.clone(),
            step,
            insert_duration: delta.insert_duration,
        });
        self.graph_delta = delta.bytes;
        Ok(delta.digest)
    }

    fn take_change(&mut self) -> Option<TableChange<'_>> {
        let slot_ends = self.inserts.iter().map(|(node_id, _)| node_id.0 + 1);
        let change = TableChange {
            table_id: self.table.id,
            slot_count: slot_ends.fold(self.table.get_slot_count(), u32::max),
            inserts: std::mem::take(&mut self.inserts),
            releases: std::mem::take(&mut self.releases),
            graph_delta: &self.graph_delta,
            cleared_slots: std::mem::take(&mut self.cleared_slots),
        };
        (change.inserts.len() + change.releases.len() + change.graph_delta.len() > 0
            || !change.cleared_slots.is_empty())
        .then_some(change)
    }
}
