//! Plans the ring: one cycle of links through all nodes, which keeps each reachable whatever pruning
//! and deletes do to the other links.
//!
//! An insert joins the ring after its nearest neighbor, so ring links are mostly short, and equal
//! vectors are adjacent. An expiring node leaves when its predecessor is swept.
//!
//! Invariant: a slot is on the ring exactly if its ring link is set.

use super::batch::Batch;
use super::links::LinkChoice;
use crate::rows::{Edit, FREE, RING_COLUMN};
use hashbrown::HashMap;
use std::ops::Range;

struct RingEditor<'a> {
    batch: &'a Batch<'a>,
    new_links: HashMap<u32, Option<u32>>,
}

impl RingEditor<'_> {
    fn get_link(&self, node: u32) -> Option<u32> {
        let rows = &self.batch.graph.rows;
        match self.new_links.get(&node) {
            Some(&link) => link,
            None if self.batch.is_reset || rows.get_state(node) == FREE => None,
            None => rows.get_ring_link(node),
        }
    }

    /// Removes the expiring nodes that follow `node`, and returns its successor.
    fn skip_expiring_nodes(&mut self, node: u32) -> Option<u32> {
        let first = self.get_link(node)?;
        let mut next = first;
        while self.batch.is_expiring(next) {
            let skipped = next;
            next = self.get_link(skipped)?;
            self.new_links.insert(skipped, None);
        }
        if next != first {
            self.new_links.insert(node, Some(next));
        }
        Some(next)
    }
}

pub fn plan_ring_edits(
    batch: &Batch<'_>,
    insert_choices: &[LinkChoice],
    swept_slots: Range<u32>,
) -> Vec<Edit> {
    let rows = &batch.graph.rows;
    let mut editor = RingEditor {
        batch,
        new_links: HashMap::with_capacity(2 * insert_choices.len()),
    };
    for node in swept_slots.filter(|&node| rows.get_state(node) != FREE) {
        if rows
            .get_ring_link(node)
            .is_some_and(|next| batch.is_expiring(next))
            && !batch.is_expiring(node)
        {
            editor.skip_expiring_nodes(node);
        }
    }
    for nearest in insert_choices
        .iter()
        .filter_map(|choice| choice.neighbors.first())
    {
        if nearest.insert_index.is_none() {
            rows.prefetch_links(nearest.node);
        }
    }
    let mut anchor = batch
        .view
        .entry_points
        .first()
        .copied()
        .filter(|_| !batch.is_reset);
    for LinkChoice {
        node, neighbors, ..
    } in insert_choices
    {
        let node = node.node;
        // A dead slot that is reused early keeps its ring link if it still has one.
        if editor.skip_expiring_nodes(node).is_some() {
            continue;
        }
        let predecessor = neighbors
            .first()
            .map_or(*anchor.get_or_insert(node), |nearest| nearest.node);
        let successor = editor
            .skip_expiring_nodes(predecessor)
            .unwrap_or(predecessor);
        editor.new_links.insert(node, Some(successor));
        editor.new_links.insert(predecessor, Some(node));
    }
    editor
        .new_links
        .into_iter()
        .map(|(node, link)| Edit::new_link(node, RING_COLUMN, link))
        .collect()
}
