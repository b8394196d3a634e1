//! Plans link edits on a node that has rebuilt its graphs and cannot use the shipped ones.
//!
//! Records are applied one at a time, and a small one cannot keep all cores busy. So a node with a
//! backlog first searches the neighbors for many records at once.

use crate::Store;
use crate::record::{Record, TableChange};
use crate::store::GraphMode;
use crate::table::{Table, find_table};
use hashbrown::HashMap;
use rayon::prelude::*;
use std::ops::Range;
use vecgraft_graph::{Graph, GraphError, NeighborHint, PlanRequest, PlannedDelta};
use vecgraft_model::{LogIndex, NodeId, TableId};

/// Input of [`Store::apply_with_hints`].
#[derive(Default)]
pub struct BacklogHints {
    tables: HashMap<TableId, TableHints>,
}

#[derive(Default)]
struct TableHints {
    /// The inserts of all records in order, and a hint for each.
    nodes: Vec<NodeId>,
    hints: Vec<Option<NeighborHint>>,
    record_ranges: HashMap<LogIndex, Range<usize>>,
}

impl Store {
    /// Searches the neighbors of the inserts of `records`, which are the next ones to apply. Does
    /// nothing on a node that holds the shared graph.
    pub fn find_backlog_hints<'a>(
        &self,
        records: impl ExactSizeIterator<Item = (LogIndex, &'a [u8])>,
    ) -> BacklogHints {
        let mut backlog = BacklogHints::default();
        if records.len() < 2 || self.state.read().graph_mode != GraphMode::Local {
            return backlog;
        }
        let mut vectors: HashMap<TableId, Vec<&[u8]>> = HashMap::new();
        for (log_index, bytes) in records {
            // `apply` reports a malformed record.
            for change in Record::decode_record(bytes)
                .unwrap_or_default()
                .table_changes
            {
                let table_hints = backlog.tables.entry(change.table_id).or_default();
                let nodes = &mut table_hints.nodes;
                let start = nodes.len();
                nodes.extend(change.inserts.iter().map(|insert| insert.0));
                (table_hints.record_ranges).insert(log_index, start..nodes.len());
                let table_vectors = vectors.entry(change.table_id).or_default();
                table_vectors.extend(change.inserts.iter().map(|insert| insert.1));
            }
        }
        let tables = self.state.read().tables.clone();
        backlog.tables.retain(|table_id, table_hints| {
            let Some(table) = find_table(&tables, *table_id) else {
                return false;
            };
            let graph = table.graph.load_full();
            let insert_count = table_hints.nodes.len();
            let find_hint = |vector: &&[u8]| {
                graph
                    .as_ref()?
                    .find_neighbor_hint(vector, insert_count, &**table)
            };
            table_hints.hints = vectors[table_id].par_iter().map(find_hint).collect();
            true
        });
        backlog
    }
}

impl BacklogHints {
    /// Plans the nodes that `change` of record `log_index` inserts and releases.
    pub(crate) fn plan_delta(
        &self,
        log_index: LogIndex,
        change: &TableChange,
        table: &Table,
        graph: &Graph,
    ) -> Result<Option<PlannedDelta>, GraphError> {
        let (mut hints, mut recent_nodes) = (Vec::new(), &[][..]);
        if let Some(table_hints) = self.tables.get(&table.id)
            && let Some(range) = table_hints.record_ranges.get(&log_index)
        {
            hints.extend(table_hints.hints[range.clone()].iter().map(Option::as_ref));
            recent_nodes = &table_hints.nodes[..range.start];
        }
        let request = PlanRequest {
            inserts: &change.inserts,
            hints: &hints,
            recent_nodes,
            deletes: &change.releases,
            ..PlanRequest::default()
        };
        graph.plan(request, table)
    }
}
