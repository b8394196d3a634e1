//! The rebuild fallback: recomputes labels from the documents, and links from the vectors.

use super::pending_links::{PendingLinks, run_background_step};
use crate::apply::ApplyError;
use crate::keyspace::SlotAddress;
use crate::local_graph::GraphMode;
use crate::record::Record;
use crate::replay::set_labels;
use crate::store::{State, Store};
use bytes::Bytes;
use rayon::prelude::*;
use std::sync::Arc;
use vecgraft_graph::{BUILD_BATCH_SIZE, Graph};
use vecgraft_model::{LogIndex, SlotIndex};

impl Store {
    /// Recomputes the labels of a store that is not serving and whose documents and vectors are
    /// exact. `apply` then leaves the graphs alone until they are adopted or rebuilt.
    pub fn repair_labels(&self) {
        let _gate = self.apply_gate.write();
        self.state.write().graph_mode = GraphMode::Stale;
        self.state.read().recompute_labels();
        self.state.write().finish_torn_copy();
    }

    /// Like [`Self::repair_labels`], for a store with all vectors. It also frees the graphs, because
    /// the memory may not hold them beside their replacements.
    pub fn discard_graphs(&self) {
        self.repair_labels();
        let _gate = self.apply_gate.write();
        for table in (self.state.read().tables.iter()).filter(|own| own.graph.load().is_some()) {
            (table.graph).store(Some(Arc::new(Graph::new(&table.options))));
        }
    }

    /// Replaces all labels, and empties all graphs, of a store that is not serving and whose
    /// documents and vectors are exact. Until the rebuild ends, only it may change the store.
    pub fn begin_rebuild(&self) -> Rebuild<'_> {
        self.discard_graphs();
        let _gate = self.apply_gate.write();
        let mut pending_links = PendingLinks::default();
        for table in &self.state.read().tables {
            if table.graph.load().is_some() {
                let mut nodes = Vec::new();
                table.list_labeled_nodes(0..table.get_slot_count(), &mut nodes);
                pending_links.add_nodes(table.id, nodes);
            }
        }
        Rebuild {
            store: self,
            pending_links,
            has_run_background_work: false,
        }
    }

    /// Runs a whole rebuild at the current position.
    pub fn rebuild_graphs(&self) {
        let mut rebuild = self.begin_rebuild();
        while !rebuild.run_step() {}
    }
}

/// A rebuild that follows the log between its steps. Entries cost it a redo and no search, and the
/// nodes that they insert join the same large batches as all others.
pub struct Rebuild<'a> {
    store: &'a Store,
    pending_links: PendingLinks,
    has_run_background_work: bool,
}

impl Rebuild<'_> {
    /// Like [`Store::redo`]. The caller verifies the store after the rebuild.
    pub fn redo(&mut self, entries: &[(LogIndex, Bytes)]) -> Result<(), ApplyError> {
        let applied_index = self.store.get_cursor().log_index;
        let entries = &entries[entries.partition_point(|entry| entry.0 <= applied_index)..];
        self.store.redo(entries)?;
        // An empty entry has no record, and the redo has reported a malformed one.
        for record in (entries.iter()).filter_map(|(_, bytes)| Record::decode_record(bytes).ok()) {
            self.pending_links.add_record(&record);
        }
        Ok(())
    }

    /// Returns the number of linked nodes, and that number plus the nodes that wait.
    pub fn get_progress(&self) -> (u64, u64) {
        let state = self.store.state.read();
        let live_counts = state.tables.iter().map(|table| table.count_live_nodes());
        let linked_count: u64 = live_counts.map(u64::from).sum();
        let pending_count = self.pending_links.count_inserts() as u64;
        (linked_count, linked_count + pending_count)
    }

    /// Links one batch. Returns true once the rebuild has ended; from then on `apply` ignores
    /// shipped link edits and plans its own.
    pub fn run_step(&mut self) -> bool {
        const EXPECTATION: &str = "a new graph must accept the slots that are pending for it";
        let _gate = self.store.apply_gate.write();
        let tables = self.store.state.read().tables.clone();
        self.pending_links.link_batch(&tables).expect(EXPECTATION);
        if self.pending_links.count_inserts() >= BUILD_BATCH_SIZE {
            return false;
        }
        while !self.pending_links.is_empty() {
            self.pending_links.link_batch(&tables).expect(EXPECTATION);
        }
        // Under writes this work would never end, so it runs once and the log is followed again.
        if !std::mem::replace(&mut self.has_run_background_work, true) {
            while let Some(result) = run_background_step(&tables) {
                result.expect(EXPECTATION);
            }
            return false;
        }
        self.store.refresh_sketches();
        let mut state = self.store.state.write();
        state.graph_mode = match state.sum_link_digests() == state.cursor.digests.links {
            true => GraphMode::Shared,
            false => GraphMode::Local,
        };
        true
    }
}

impl State {
    fn recompute_labels(&self) {
        for table in &self.tables {
            table.reserve_slots(table.get_slot_count());
            let node_slots = (0..table.get_slot_count()).into_par_iter().map(SlotIndex);
            node_slots.for_each(|node_slot| table.set_label(node_slot, None));
        }
        (self.keyspace.stripes.par_iter().enumerate()).for_each(|(stripe_index, stripe)| {
            let (stripe_index, documents) = (stripe_index as u32, stripe.get_documents());
            for slot_index in 0..documents.get_slot_count() {
                if let Some(document) = documents.get_document(slot_index) {
                    let address = SlotAddress {
                        stripe_index,
                        slot_index,
                    };
                    set_labels(
                        &self.tables,
                        document,
                        self.keyspace.layout.get_document_id(address),
                    );
                }
            }
        });
    }
}
