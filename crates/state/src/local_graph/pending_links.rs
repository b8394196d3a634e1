//! Links nodes on a store that has rebuilt its graphs, or is rebuilding them, and so cannot use the
//! shipped link edits.
//!
//! One record has too few vectors to keep all cores busy. So documents and vectors are written
//! first, and the graphs follow in large batches.
//!
//! Invariant: a graph differs from the labels of its table only in slots that are pending here.

use crate::apply::ApplyError;
use crate::local_graph::GraphMode;
use crate::record::Record;
use crate::store::Store;
use crate::table::{Table, find_table};
use hashbrown::{HashMap, HashSet};
use std::collections::VecDeque;
use std::sync::Arc;
use vecgraft_graph::{BUILD_BATCH_SIZE, Graph, GraphError, SlotState, VectorSource};
use vecgraft_model::{SlotIndex, TableId};

#[derive(Default)]
pub(crate) struct PendingLinks {
    tables: HashMap<TableId, PendingSlots>,
    /// The records since the last batch, and the documents that they changed.
    change_count: usize,
}

#[derive(Default)]
struct PendingSlots {
    /// The slots that were written, and those that were released, since the last batch.
    written: Vec<SlotIndex>,
    released: Vec<SlotIndex>,
    /// The slots whose vectors were overwritten with zeros since the last batch.
    cleared: Vec<SlotIndex>,
    /// The slots to insert if they have a label by then. A slot can occur twice.
    queue: VecDeque<SlotIndex>,
}

impl Store {
    /// Does one step of the repair, training or audit of graphs that this node plans itself.
    /// Returns false if there is none to do.
    pub fn maintain_local_graphs(&self) -> Result<bool, ApplyError> {
        let _gate = self.apply_gate.write();
        if self.state.read().graph_mode != GraphMode::Local {
            return Ok(false);
        }
        let Some(result) = run_background_step(&self.state.read().tables) else {
            return Ok(false);
        };
        self.refresh_sketches();
        self.finish_graphs(result).map(|()| true)
    }

    /// The caller holds the apply gate exclusively.
    pub(crate) fn link_pending_nodes(&self, links: &mut PendingLinks) -> Result<(), ApplyError> {
        if links.is_empty() {
            return Ok(());
        }
        let (tables, mut result) = (self.state.read().tables.clone(), Ok(()));
        while result.is_ok() && !links.is_empty() {
            result = links.link_batch(&tables);
        }
        self.refresh_sketches();
        self.finish_graphs(result)
    }
}

/// Returns `None` if no graph has background work.
pub(crate) fn run_background_step(tables: &[Arc<Table>]) -> Option<Result<(), GraphError>> {
    tables.iter().find_map(|table| {
        let graph = table.graph.load_full()?;
        (graph.has_pending_work()).then(|| graph.update_nodes(&[], &[], &**table))
    })
}

impl PendingLinks {
    /// Notes the slots of `record`. That is harmless if the record is skipped.
    pub fn add_record(&mut self, record: &Record) {
        self.change_count += 1 + record.changes.len();
        for change in &record.table_changes {
            let slots = self.tables.entry(change.table_id).or_default();
            (slots.written).extend(change.inserts.iter().map(|insert| insert.0));
            slots.released.extend(&change.releases);
            slots.cleared.extend(change.iterate_cleared_slots());
        }
    }

    pub(crate) fn add_nodes(&mut self, table_id: TableId, nodes: Vec<SlotIndex>) {
        self.tables.entry(table_id).or_default().queue.extend(nodes);
    }

    pub fn is_empty(&self) -> bool {
        self.change_count == 0 && self.tables.is_empty()
    }

    /// Returns whether a serving store must link now: each search measures the unlinked documents.
    pub fn is_full(&self) -> bool {
        self.change_count >= BUILD_BATCH_SIZE
    }

    pub(crate) fn count_inserts(&self) -> usize {
        (self.tables.values())
            .map(|slots| slots.written.len() + slots.queue.len())
            .sum()
    }

    /// Gives each graph all of its pending deletes and one batch of its inserts. The caller holds
    /// the apply gate exclusively.
    pub(crate) fn link_batch(&mut self, tables: &[Arc<Table>]) -> Result<(), GraphError> {
        for (table_id, slots) in &mut self.tables {
            let table = find_table(tables, *table_id);
            match table.and_then(|table| Some((table, table.graph.load_full()?))) {
                Some((table, graph)) => slots.link_batch(table, &graph)?,
                None => slots.queue.clear(),
            }
        }
        self.change_count = 0;
        self.tables.retain(|_, slots| !slots.queue.is_empty());
        Ok(())
    }
}

impl PendingSlots {
    fn link_batch(&mut self, table: &Table, graph: &Graph) -> Result<(), GraphError> {
        let is_live = |node: &SlotIndex| graph.get_state(*node) == SlotState::Live;
        let mut deletes: Vec<_> = (self.written.iter().copied())
            .chain(self.released.drain(..))
            .filter(is_live)
            .collect();
        deletes.sort_unstable();
        deletes.dedup();
        // The primary has reused or cleared these slots before this graph has freed them.
        let mut reused_nodes = self.written.clone();
        reused_nodes.append(&mut self.cleared);
        reused_nodes.retain(|&node| graph.get_state(node) != SlotState::Free);
        table.visit_vectors(&reused_nodes, &mut Vec::new(), &mut |index, vector| {
            graph.set_code(reused_nodes[index], vector);
        });
        self.queue.extend(self.written.drain(..));

        let mut batch_nodes = HashSet::new();
        let inserts: Vec<_> = (self.queue.drain(..self.queue.len().min(BUILD_BATCH_SIZE)))
            .filter(|&node| table.get_label(node).is_some() && batch_nodes.insert(node))
            .filter(|node| !is_live(node))
            .collect();
        // One plan cannot both delete and insert a slot.
        (self.queue).extend(
            deletes
                .iter()
                .filter(|&&node| table.get_label(node).is_some()),
        );
        match inserts.is_empty() && deletes.is_empty() {
            true => Ok(()),
            false => graph.update_nodes(&inserts, &deletes, table),
        }
    }
}
