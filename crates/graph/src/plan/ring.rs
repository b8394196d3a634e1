//! Plans the ring: one cycle of links through all nodes, which keeps each reachable whatever pruning
//! and deletes do to the other links.
//!
//! An insert joins the ring after its nearest neighbor, so ring links are mostly short, and equal
//! vectors are adjacent. An expiring node leaves when its predecessor is swept.
//!
//! Invariant: a slot is on the ring exactly if its ring link is set.

use super::batch::GraphBatch;
use super::links::LinkChoice;
use crate::rows::{Edit, FREE, RING_COLUMN};
use hashbrown::HashMap;

struct RingEditor<'a> {
    batch: &'a GraphBatch<'a>,
    new_links: HashMap<u32, Option<u32>>,
}

impl RingEditor<'_> {
    fn get_link(&self, node: u32) -> Option<u32> {
        let base = self.batch.base;
        match self.new_links.get(&node) {
            Some(&link) => link,
            None if self.batch.is_reset || base.get_state_byte(node) == FREE => None,
            None => base.get_ring_link(node),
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

/// `swept_nodes` may be followed by expiring nodes.
pub fn plan_ring_edits(
    batch: &GraphBatch<'_>,
    insert_choices: &[LinkChoice<'_>],
    swept_nodes: &[u32],
) -> Vec<Edit> {
    let mut editor = RingEditor {
        batch,
        new_links: HashMap::with_capacity(2 * (insert_choices.len() + swept_nodes.len())),
    };
    for nearest in insert_choices
        .iter()
        .filter_map(|choice| choice.links.first())
    {
        batch.base.prefetch_links(nearest.target.node);
    }
    for next in swept_nodes
        .iter()
        .filter_map(|&node| batch.base.get_ring_link(node))
    {
        batch.base.prefetch_links(next);
    }
    for &node in swept_nodes {
        editor.skip_expiring_nodes(node);
    }
    let mut anchor = batch
        .view
        .entry_points
        .first()
        .copied()
        .filter(|_| !batch.is_reset);
    for LinkChoice { node, links } in insert_choices {
        let node = node.node;
        // A dead slot that is reused early keeps its ring link if it still has one.
        if editor.skip_expiring_nodes(node).is_some() {
            continue;
        }
        let predecessor = links
            .first()
            .map_or(*anchor.get_or_insert(node), |nearest| nearest.target.node);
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
