//! Describes a batch to the planning of cells.

use super::batch::GraphBatch;
use super::links::LinkChoice;
use crate::cells::planning::CellBatch;
use vecgraft_distance::CodeLine;

pub struct LinkedBatch<'a> {
    pub batch: &'a GraphBatch<'a>,
    /// Starts with one for each insert, unless the graph is flat.
    pub choices: &'a [LinkChoice<'a>],
}

impl CellBatch for LinkedBatch<'_> {
    fn get_insert_count(&self) -> usize {
        self.batch.inserts.len()
    }

    fn get_delete_count(&self) -> usize {
        self.batch.deleted_nodes.len()
    }

    fn describe_insert(&self, index: usize) -> (u32, &[CodeLine], impl Iterator<Item = u32>) {
        let (points, choice) = (&self.batch.points, &self.choices[index]);
        let code =
            (self.batch.view.codes.as_ref()).map_or(&[][..], |_| points.get_code(index as u32));
        let neighbors = choice.links.iter().map(|link| link.target.node);
        // The slot of a new neighbor still has the cell of its last node.
        (
            points.nodes[index],
            code,
            neighbors.filter(|&node| self.batch.graph.rows.is_live(node)),
        )
    }

    fn is_movable(&self, node: u32) -> bool {
        self.batch.base.pending.find_state(node).is_none()
            && self.batch.graph.rows.is_live(node)
            && !self.batch.deleted_nodes.contains(&node)
    }
}
