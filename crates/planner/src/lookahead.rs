//! Searches the neighbors of written vectors before their batch is planned.
//!
//! The searches take no lock, so they overlap the commit and the apply of the preceding record.
//! Their results are hints: the graph checks them against the state on which the batch is planned.

use hashbrown::HashMap;
use smallvec::SmallVec;
use std::sync::Arc;
use vecgraft_graph::NeighborHint;
use vecgraft_model::{NodeId, TableId, Transaction, WriteCommand};
use vecgraft_state::Store;
use vecgraft_state::catalog::Catalog;
use vecgraft_state::record::TableChange;
use vecgraft_state::table::{Table, find_table};
use vecgraft_state::value_check::check_vector;
use xxhash_rust::xxh3::xxh3_64;

const MAX_TRANSACTION_VECTOR_COUNT: usize = 16;

/// Input of [`Planner::plan`](super::Planner::plan). Hints give the best links if at most the
/// planner's last two batches were applied after their search began.
#[derive(Default)]
pub struct NeighborHints(SmallVec<[(HintKey, NeighborHint); 1]>);

/// A table and the hash of a vector.
type HintKey = (TableId, u64);

impl NeighborHints {
    pub fn append_hints(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    /// Returns the hint, if any, for each of `inserts` into `table_id`.
    pub(crate) fn find_hints(
        &self,
        table_id: TableId,
        inserts: &[(NodeId, &[u8])],
    ) -> Vec<Option<&NeighborHint>> {
        let hints: HashMap<_, _> = self.0.iter().map(|(key, hint)| (*key, hint)).collect();
        (inserts.iter())
            .map(|(_, vector)| hints.get(&(table_id, xxh3_64(vector))).copied())
            .collect()
    }
}

/// Holds the last catalog that it saw, so that it need not wait while a record is published.
#[derive(Default)]
pub struct NeighborFinder {
    catalog: Option<Arc<Catalog>>,
    tables: Vec<Arc<Table>>,
}

impl NeighborFinder {
    /// Returns hints for the vectors that `transaction` writes. A long transaction gets none: the
    /// planner searches on all cores.
    pub fn find_hints(
        &mut self,
        store: &Store,
        transaction: &Transaction,
        queued_write_count: usize,
    ) -> NeighborHints {
        let state = match self.catalog {
            Some(_) => store.state.try_read(),
            None => Some(store.state.read()),
        };
        let is_known = |catalog| {
            self.catalog
                .as_ref()
                .is_some_and(|own| Arc::ptr_eq(own, catalog))
        };
        if let Some(state) = state.as_ref().filter(|state| !is_known(&state.catalog)) {
            (self.catalog, self.tables) = (Some(state.catalog.clone()), state.tables.clone());
        }
        drop(state);
        let find_hint = |(table_id, vector): (TableId, &[u8])| {
            let table = find_table(&self.tables, table_id)?;
            check_vector(&table.options, vector).ok()?;
            let hint = (table.graph.load().as_ref()?).find_neighbor_hint(
                vector,
                queued_write_count,
                &**table,
            )?;
            Some(((table_id, xxh3_64(vector)), hint))
        };
        let vectors = (self.catalog.iter())
            .map(|catalog| list_written_vectors(catalog, transaction))
            .filter(|vectors| vectors.len() <= MAX_TRANSACTION_VECTOR_COUNT);
        NeighborHints(vectors.flatten().filter_map(find_hint).collect())
    }
}

/// The nodes that hints may have missed: the inserts of the last two batches, and those of the
/// current one if it is divided over several records.
#[derive(Default)]
pub(crate) struct RecentNodes([HashMap<TableId, Vec<NodeId>>; 3]);

impl RecentNodes {
    pub fn list_nodes(&self, table_id: TableId) -> Vec<NodeId> {
        let lists = self.0.iter().filter_map(|batch| batch.get(&table_id));
        lists.flatten().copied().collect()
    }

    pub fn push_batch(&mut self, changes: &[TableChange]) {
        for change in changes {
            let nodes = change.inserts.iter().map(|&(node_id, _)| node_id);
            self.0[2].entry(change.table_id).or_default().extend(nodes);
        }
    }

    /// Call it when a plan has deferred no transaction.
    pub fn finish_batch(&mut self) {
        self.0.rotate_left(1);
        self.0[2].clear();
    }
}

fn list_written_vectors<'a>(
    catalog: &Catalog,
    transaction: &'a Transaction,
) -> Vec<(TableId, &'a [u8])> {
    let mut vectors = Vec::new();
    for command in transaction {
        let Some(WriteCommand::HashSet { key, fields, .. }) = command.get_unversioned_write()
        else {
            continue;
        };
        for index in catalog.list_matching_indexes(key) {
            for (definition, table_id) in index.definition.fields.iter().zip(&index.table_ids) {
                let field = (fields.iter()).rfind(|(name, _)| *name == definition.identifier);
                vectors.extend(table_id.zip(field.map(|(_, value)| &value[..])));
            }
        }
    }
    vectors
}
