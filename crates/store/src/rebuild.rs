//! The rebuild fallback: recomputes labels from the documents, and links from the vectors.

use crate::apply::set_labels;
use crate::keyspace::SlotAddress;
use crate::search::list_labeled_nodes;
use crate::store::{GraphMode, State, Store};
use rayon::prelude::*;
use std::sync::Arc;
use vecgraft_graph::Graph;
use vecgraft_model::NodeId;

impl Store {
    /// Recomputes the labels of a store that is not serving and whose documents and vectors are
    /// exact. `apply` then leaves the graphs alone until they are adopted or rebuilt.
    pub fn repair_labels(&self) {
        let _gate = self.apply_gate.write();
        self.state.write().graph_mode = GraphMode::Stale;
        self.state.read().recompute_labels();
        self.state.write().finish_torn_copy();
    }

    /// Replaces all labels and graphs of a store that is not serving and whose documents and
    /// vectors are exact. Afterwards `apply` ignores shipped link edits and plans its own.
    /// `report_progress` receives the number of nodes linked so far, and their total.
    pub fn rebuild_graphs(&self, mut report_progress: impl FnMut(u64, u64)) {
        self.repair_labels();
        let _gate = self.apply_gate.write();
        let tables = self.state.read().tables.clone();
        let indexed_tables: Vec<_> = (tables.iter())
            .filter(|table| table.graph.load().is_some())
            .map(|table| {
                let mut nodes = Vec::new();
                list_labeled_nodes(table, 0..table.get_slot_count(), &mut nodes);
                (table, nodes)
            })
            .collect();
        let total_count = indexed_tables
            .iter()
            .map(|(_, nodes)| nodes.len() as u64)
            .sum();
        let mut finished_count = 0;
        for (table, nodes) in indexed_tables {
            // The damaged graph is freed first, so that memory does not hold two.
            table
                .graph
                .store(Some(Arc::new(Graph::new(&table.options))));
            let graph = Graph::build(&table.options, &nodes, &**table, &mut |linked_count| {
                report_progress(finished_count + linked_count as u64, total_count);
            });
            table.graph.store(Some(Arc::new(graph)));
            finished_count += nodes.len() as u64;
        }
        let mut state = self.state.write();
        state.graph_mode = match state.sum_link_digests() == state.cursor.digests.links {
            true => GraphMode::Shared,
            false => GraphMode::Local,
        };
    }
}

impl State {
    fn recompute_labels(&self) {
        for table in &self.tables {
            table.reserve_slots(table.get_slot_count());
            let node_ids = (0..table.get_slot_count()).into_par_iter().map(NodeId);
            node_ids.for_each(|node_id| table.set_label(node_id, None));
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
