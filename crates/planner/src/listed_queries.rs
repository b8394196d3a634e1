//! Keeps the node lists of frequent queries complete, by comparing each new vector with those queries.
//!
//! Invariant: a list changes only in the overlay's catalog, so a discarded plan leaves no trace.

use crate::table_plan::TablePlan;
use crate::{BatchPlan, Maintenance};
use std::collections::BTreeMap;
use std::sync::Arc;
use vecgraft_distance::ExactQuery;
use vecgraft_model::{ClusterVersion, SlotIndex, TableId};
use vecgraft_state::effort::{Calibration, ListAction, ListChange, ListKey, NodeList};
use vecgraft_state::store::State;

/// The query and the radius of each list that this leadership has begun.
#[derive(Default)]
pub(crate) struct ListedQueries(BTreeMap<(TableId, ListKey), (ExactQuery, f32)>);

impl ListedQueries {
    /// Learns the queries of the lists that `maintenance` begins. No record may be pending.
    pub fn add_queries(&mut self, state: &State, maintenance: &[Maintenance]) {
        let has_list = |&(table_id, key): &(TableId, ListKey)| {
            (state.catalog.find_table(table_id)).is_some_and(|table| {
                table
                    .calibration
                    .iter()
                    .any(|own| own.find_list(key).is_some())
            })
        };
        self.0.retain(|id, _| has_list(id));
        for request in maintenance {
            if let Maintenance::ChangeList(change) = request
                && let ListAction::Begin { vector, radius } = &change.action
                && let Some(table) = state.find_table(change.table_id)
                && !has_list(&(change.table_id, change.key))
            {
                let mut query = ExactQuery::default();
                query.set_vector(table.options.metric, table.options.format, vector);
                self.0
                    .insert((change.table_id, change.key), (query, *radius));
            }
        }
    }
}

impl BatchPlan<'_> {
    fn find_calibration(&self, table_id: TableId) -> Option<&Arc<Calibration>> {
        self.overlay
            .catalog
            .find_table(table_id)?
            .calibration
            .as_ref()
    }

    /// Does nothing unless the table is indexed and has another calibration.
    fn replace_calibration(&mut self, calibration: Calibration) {
        let table_index = self.overlay.catalog.tables.iter().position(|table| {
            table.id == calibration.table_id
                && table.is_indexed
                && table.calibration.as_deref() != Some(&calibration)
        });
        if let Some(table_index) = table_index {
            self.edit_catalog().tables[table_index].calibration = Some(calibration.into());
        }
    }

    /// Keeps the current lists.
    pub(crate) fn set_calibration(&mut self, calibration: &Calibration) {
        let old_calibration = self.find_calibration(calibration.table_id);
        let lists = old_calibration.map_or(&[][..], |old| old.split_frequent_queries().1);
        self.replace_calibration(Calibration {
            frequent_queries: [calibration.split_frequent_queries().0, lists].concat(),
            ..calibration.clone()
        });
    }

    fn set_list(
        &mut self,
        (table_id, key): (TableId, ListKey),
        is_complete: bool,
        nodes: Option<&[SlotIndex]>,
    ) {
        if let Some(calibration) = self.find_calibration(table_id) {
            let mut calibration = Calibration::clone(calibration);
            calibration.set_list(key, nodes.map(|nodes| NodeList { is_complete, nodes }));
            self.replace_calibration(calibration);
        }
    }

    pub(crate) fn change_list(&mut self, change: &ListChange) {
        let id = (change.table_id, change.key);
        let list =
            (self.find_calibration(id.0)).and_then(|calibration| calibration.find_list(id.1));
        let known_radius = self.listed_queries.0.get(&id).map(|&(_, radius)| radius);
        let has_lists = self.overlay.catalog.cluster_version >= ClusterVersion::V5;
        match (&change.action, list) {
            (ListAction::Begin { .. }, None) if has_lists => self.set_list(id, false, Some(&[])),
            (ListAction::Begin { .. }, _) => {}
            (ListAction::Complete { nodes, radius }, Some(list))
                if known_radius == Some(*radius) =>
            {
                let nodes = [list.nodes, nodes].concat();
                self.set_list(id, true, Some(&nodes));
            }
            _ => self.set_list(id, false, None),
        }
    }

    /// Adds the inserts of `plan` to the lists whose radius they are within, and removes their slots from the others.
    pub(crate) fn update_lists(&mut self, plan: &TablePlan) {
        let calibration = (!plan.inserts.is_empty()).then(|| self.find_calibration(plan.table.id));
        let Some(calibration) = calibration.flatten().cloned() else {
            return;
        };
        for (key, list) in calibration.iterate_lists() {
            let id = (plan.table.id, key);
            let Some((query, radius)) = self.listed_queries.0.get(&id) else {
                self.set_list(id, false, None);
                continue;
            };
            let mut nodes = list.nodes.to_vec();
            for (node, vector) in &plan.inserts {
                match (
                    query.compute_distance(vector) <= *radius,
                    nodes.binary_search(node),
                ) {
                    (true, Err(index)) => nodes.insert(index, *node),
                    (false, Ok(index)) => drop(nodes.remove(index)),
                    _ => {}
                }
            }
            if nodes != list.nodes {
                self.set_list(id, list.is_complete, Some(&nodes));
            }
        }
    }
}
