//! Searches the neighbors of written vectors before their batch is planned.
//!
//! The searches take no lock, so they overlap the commit and the apply of the preceding records.
//! Their results are hints: the graph checks them against the state on which the batch is planned.

use bytes::Bytes;
use hashbrown::HashMap;
use smallvec::SmallVec;
use std::sync::Arc;
use vecgraft_graph::NeighborHint;
use vecgraft_model::{SlotIndex, TableId, Transaction};
use vecgraft_state::Store;
use vecgraft_state::catalog::Catalog;
use vecgraft_state::table::{Table, find_table};
use vecgraft_state::value_check::check_vector;

const MAX_TRANSACTION_VECTOR_COUNT: usize = 16;

/// Input of [`Planner::plan`](super::Planner::plan).
#[derive(Default)]
pub struct NeighborHints(SmallVec<[(TableId, Bytes, NeighborHint); 1]>);

impl NeighborHints {
    pub fn append_hints(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    /// Returns the hint, if any, for each of `inserts` into `table_id`. A hint holds its vector, so
    /// an equal address proves equal bytes.
    pub(crate) fn find_hints(
        &self,
        table_id: TableId,
        inserts: &[(SlotIndex, &[u8])],
    ) -> Vec<Option<&NeighborHint>> {
        if inserts.is_empty() {
            return Vec::new();
        }
        let hints: HashMap<_, _> = (self.0.iter())
            .map(|(table_id, vector, hint)| ((*table_id, std::ptr::from_ref(&vector[..])), hint))
            .collect();
        (inserts.iter())
            .map(|&(_, vector)| hints.get(&(table_id, std::ptr::from_ref(vector))).copied())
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
    pub fn find_hints(&mut self, store: &Store, transaction: &Transaction) -> NeighborHints {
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
        let find_hint = |(table_id, vector): (TableId, &Bytes)| {
            let table = find_table(&self.tables, table_id)?;
            check_vector(&table.options, vector).ok()?;
            let hint = (table.graph.load().as_ref()?).find_neighbor_hint(vector, &**table)?;
            Some((table_id, vector.clone(), hint))
        };
        let vectors = (self.catalog.iter())
            .map(|catalog| list_written_vectors(catalog, transaction))
            .filter(|vectors| vectors.len() <= MAX_TRANSACTION_VECTOR_COUNT);
        NeighborHints(vectors.flatten().filter_map(find_hint).collect())
    }
}

fn list_written_vectors<'a>(
    catalog: &Catalog,
    transaction: &'a Transaction,
) -> Vec<(TableId, &'a Bytes)> {
    let mut vectors = Vec::new();
    for command in transaction {
        let Some((key, fields)) = command.get_set_fields() else {
            continue;
        };
        for index in catalog.list_matching_indexes(key) {
            for (definition, table_id) in index.definition.fields.iter().zip(&index.table_ids) {
                let field = (fields.iter()).rfind(|(name, _)| *name == definition.identifier);
                vectors.extend(table_id.zip(field.map(|(_, value)| value)));
            }
        }
    }
    vectors
}
