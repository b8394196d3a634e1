//! The rows of each partition that have changed since the pinned position.

use crate::Interruption;
use crate::plan::SearchPlan;
use crate::view::{NODE_PARTITION_INDEX, PartitionReader, RowAddress, RowLayout, RowSets};
use hashbrown::HashMap;
use roaring::RoaringBitmap;
use vecgraft_filter::{ChangedRows, CompiledFilter, DocumentFields, get_segment_rows};
use vecgraft_model::IndexDefinition;
use vecgraft_state::catalog::{Catalog, IndexId};
use vecgraft_state::document::Document;
use vecgraft_state::pin::{ChangeAddress, ReadError, UndoReader};

pub(crate) struct RowChanges {
    layout: RowLayout,
    index_id: IndexId,
    /// A count can be the difference of two reads of the index. An expired document that the first
    /// read has found must be a member in the second too, even if it was deleted in between.
    keeps_expired: bool,
    /// The rows that a document has had or got in the first `step_count` steps.
    pub rows: RowSets,
    /// Those of `rows` that had a member at the position.
    old_documents: HashMap<RowAddress, ChangeAddress>,
    step_count: usize,
}

impl RowChanges {
    pub fn new(plan: &SearchPlan) -> Self {
        Self::with_layout(plan, plan.layout)
    }

    pub fn with_layout(plan: &SearchPlan, layout: RowLayout) -> Self {
        Self {
            layout,
            index_id: plan.index_id,
            keeps_expired: plan.excludes_expired,
            rows: layout.create_sets(),
            old_documents: HashMap::new(),
            step_count: 0,
        }
    }

    /// Adds the steps that `undo` has read. `catalog` is that of its position.
    pub fn add_steps(&mut self, undo: &UndoReader, catalog: &Catalog) {
        if let Some(table_id) = self.layout.table_id {
            let nodes = undo.list_nodes_after(table_id, &mut { self.step_count });
            self.rows[NODE_PARTITION_INDEX].extend(nodes.map(|(node, _)| node.0));
        }
        for (document_id, change) in undo.list_addresses_after(&mut self.step_count) {
            let slot = self.layout.locate_slot(document_id);
            if let Some(rows) = self.rows.get_mut(slot.partition_index) {
                rows.insert(slot.row);
            }
            if let Some(document) = undo.get_old_document(change)
                && self.was_member(catalog, document)
                && let Some(address) = self.layout.locate_row(document_id, document)
            {
                self.old_documents.insert(address, change);
            }
        }
    }

    fn was_member(&self, catalog: &Catalog, document: Document) -> bool {
        let is_expired = |time| catalog.expired_times.contains_time(time);
        match self.keeps_expired && document.get_expiry_unix_ms().is_some_and(is_expired) {
            true => (catalog.compute_membership(document)).contains_index(self.index_id),
            false => is_member(catalog, self.index_id, document),
        }
    }

    /// Returns the member that a changed row had at the position.
    pub fn find_old_document<'u>(
        &self,
        undo: &'u UndoReader,
        address: RowAddress,
    ) -> Option<Document<'u>> {
        undo.get_old_document(*self.old_documents.get(&address)?)
    }

    /// Lists the changed rows that had a member at the position, in no particular order.
    pub fn list_old_rows(&self) -> impl Iterator<Item = RowAddress> {
        self.old_documents.keys().copied()
    }

    /// Lists the members that the changed rows had at the position, in no particular order.
    pub fn list_old_documents<'u>(
        &self,
        undo: &'u UndoReader,
    ) -> impl Iterator<Item = Document<'u>> {
        (self.old_documents.values()).filter_map(|&change| undo.get_old_document(change))
    }

    /// Returns the matches that one segment had at the position. `filter` has no `VECTOR_RANGE` term.
    pub fn select_pinned_matches(
        &mut self,
        undo: &mut UndoReader,
        (catalog, definition): (&Catalog, &IndexDefinition),
        filter: &CompiledFilter,
        reader: &mut PartitionReader,
        segment_index: usize,
    ) -> Result<RoaringBitmap, Interruption> {
        let mut rows = filter.select_matches(reader, segment_index);
        reader.finish_step()?;
        undo.read_new_steps()?;
        self.add_steps(undo, catalog);
        let partition_index = reader.partition_index;
        for row in self.rows[partition_index].range(get_segment_rows(segment_index)) {
            let document = self.find_old_document(
                undo,
                RowAddress {
                    partition_index,
                    row,
                },
            );
            match document.is_some_and(|own| filter.matches_fields(definition, &own, |_| false)) {
                true => rows.insert(row),
                false => rows.remove(row),
            };
        }
        Ok(rows)
    }

    /// Calls `read` with the changes of one partition, which follow the undo log while it runs.
    pub fn read_partition<Output>(
        &mut self,
        undo: &mut UndoReader,
        catalog: &Catalog,
        partition_index: usize,
        read: impl FnOnce(&mut PartitionChanges) -> Output,
    ) -> Result<Output, ReadError> {
        let mut changes = PartitionChanges {
            changes: self,
            undo,
            catalog,
            partition_index,
            result: Ok(()),
        };
        let output = read(&mut changes);
        changes.result.map(|()| output)
    }
}

pub(crate) fn is_member(catalog: &Catalog, index_id: IndexId, document: Document) -> bool {
    (catalog.compute_membership(document)).contains_index(index_id) && !catalog.is_deleted(document)
}

pub(crate) struct PartitionChanges<'a> {
    changes: &'a mut RowChanges,
    catalog: &'a Catalog,
    undo: &'a mut UndoReader,
    partition_index: usize,
    result: Result<(), ReadError>,
}

impl ChangedRows for PartitionChanges<'_> {
    fn list_changed_rows(&mut self) -> &RoaringBitmap {
        if self.result.is_ok() {
            self.result = self.undo.read_new_steps();
            self.changes.add_steps(self.undo, self.catalog);
        }
        &self.changes.rows[self.partition_index]
    }

    fn find_old_document(&self, row: u32) -> Option<impl DocumentFields> {
        let partition_index = self.partition_index;
        (self.changes).find_old_document(
            self.undo,
            RowAddress {
                partition_index,
                row,
            },
        )
    }
}
