//! Proves that a loaded and redone store equals the stream's state at its cursor.
//!
//! Data are checked before graphs, so [`Damage::Graph`] implies that a rebuild has exact input.

use crate::document::VectorReference;
use crate::keyspace::{ShardLayout, compute_reference_digest};
use crate::local_graph::GraphMode;
use crate::store::{State, Store};
use crate::table::{Table, find_table};
use rayon::prelude::*;
use std::ops::Range;
use vecgraft_graph::{Graph, SlotState};
use vecgraft_model::SlotIndex;

/// Nodes per parallel task.
const TASK_NODE_COUNT: u32 = 1 << 14;

/// Why a loaded store must not serve.
#[derive(Clone, Debug, Eq, PartialEq, thiserror::Error)]
pub enum Damage {
    /// Documents and vectors are exact; labels, links or codes are not. Call `rebuild_graphs`.
    #[error("the graph is damaged: {0}")]
    Graph(String),
    /// Documents or vectors are wrong. Discard the store and fetch it again.
    #[error("the data are damaged: {0}")]
    Data(String),
}

impl Store {
    /// Checks digests, labels, links and codes in parallel. The store must not serve after an error.
    pub fn verify(&self) -> Result<(), Damage> {
        let _gate = self.apply_gate.write();
        let result = self.state.read().find_damage();
        let mut state = self.state.write();
        match result {
            Ok(()) => {
                state.finish_torn_copy();
                (state
                    .tables
                    .iter()
                    .filter_map(|table| table.graph.load_full()))
                .for_each(|graph| graph.load_short_codes());
            }
            Err(_) => state.graph_mode = GraphMode::Stale,
        }
        result
    }
}

impl State {
    /// Call it once documents and labels are exact.
    pub(crate) fn finish_torn_copy(&mut self) {
        let rows = self.keyspace.repair_node_filters(|reference| {
            find_table(&self.tables, reference.table_id)?.get_label(reference.node_slot)
        });
        self.list_sketched_tables().update_sketches(&rows);
        self.may_be_torn = false;
    }

    fn find_damage(&self) -> Result<(), Damage> {
        let (expected, actual) = (self.cursor.digests, self.sum_digests());
        compare_digest("document", expected.documents, actual.documents).map_err(Damage::Data)?;
        compare_digest("vector", expected.vectors, actual.vectors).map_err(Damage::Data)?;
        if let Some(error) = self.get_damage() {
            return Err(Damage::Data(error.to_string()));
        }
        match self.graph_mode {
            GraphMode::Shared => compare_digest("link", expected.links, actual.links),
            GraphMode::Local => Ok(()),
            GraphMode::Stale => Err("its labels or links could not be loaded".to_owned()),
        }
        .and_then(|()| self.check_graphs())
        .map_err(Damage::Graph)
    }

    /// Compares the set of (node, document id) pairs that the labels give with the set that the
    /// documents give, through order-independent digests. Stripes keep theirs current, so this
    /// reads the labels in order and no document.
    fn check_graphs(&self) -> Result<(), String> {
        let mut actual = 0_u64;
        for table in &self.tables {
            if let Some(graph) = table.graph.load_full() {
                check_graph(table, &graph)?;
            }
            actual = actual.wrapping_add(sum_label_digests(table, self.keyspace.layout));
        }
        let expected = (self.keyspace.stripes.iter().zip(0..))
            .map(|(stripe, index)| weight_by_stripe(stripe.get_reference_digest(), index))
            .fold(0, u64::wrapping_add);
        compare_digest("label", expected, actual)
    }
}

/// Multiplies by an odd number that differs per stripe, which distributes over the stripe's sum.
#[inline]
fn weight_by_stripe(digest: u64, stripe_index: u32) -> u64 {
    digest.wrapping_mul(2 * u64::from(stripe_index) + 1)
}

fn sum_label_digests(table: &Table, layout: ShardLayout) -> u64 {
    let compute_digest = |node_slot| {
        let address = layout.get_slot_address(table.get_label(node_slot)?);
        let reference = VectorReference {
            table_id: table.id,
            node_slot,
        };
        let digest = compute_reference_digest(reference, address.slot_index);
        Some(weight_by_stripe(digest, address.stripe_index))
    };
    let sum_digests = |slots: Range<u32>| {
        slots
            .map(SlotIndex)
            .filter_map(compute_digest)
            .fold(0, u64::wrapping_add)
    };
    split_slots(table.get_slot_count())
        .map(sum_digests)
        .reduce(|| 0, u64::wrapping_add)
}

/// Checks the links and codes of `graph`, and that its live nodes are those with labels.
pub fn check_graph(table: &Table, graph: &Graph) -> Result<(), String> {
    let table_id = table.id.0;
    graph
        .verify_targets()
        .and_then(|()| graph.verify_codes())
        .map_err(|error| format!("table {table_id}: {error}"))?;
    let is_mismatched = |&node_slot: &SlotIndex| {
        (graph.get_state(node_slot) == SlotState::Live) != table.get_label(node_slot).is_some()
    };
    let slot_count = table.get_slot_count().max(graph.get_counts().slot_count);
    split_slots(slot_count)
        .find_map_any(|slots| slots.map(SlotIndex).find(is_mismatched))
        .map_or(Ok(()), |node_slot| {
            let (state, label) = (graph.get_state(node_slot), table.get_label(node_slot));
            Err(format!(
                "{node_slot:?} of table {table_id} is {state:?}, but its label is {label:?}"
            ))
        })
}

fn split_slots(slot_count: u32) -> impl ParallelIterator<Item = Range<u32>> {
    let starts = (0..slot_count)
        .into_par_iter()
        .step_by(TASK_NODE_COUNT as usize);
    starts.map(move |start| start..slot_count.min(start.saturating_add(TASK_NODE_COUNT)))
}

pub fn compare_digest(section: &str, expected: u64, actual: u64) -> Result<(), String> {
    if actual != expected {
        return Err(format!(
            "the {section} digest is {actual:#x}: expected {expected:#x}"
        ));
    }
    Ok(())
}
