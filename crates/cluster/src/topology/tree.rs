//! The shape of the stream tree, and the choice of a slot in it. Nodes are indexes.
//!
//! The primary is the root, and the other voters are its children. Invariant: a node is attached
//! only below the root and only while it is itself detached, so no cycle arises.

use std::collections::VecDeque;

/// Read replicas that one node feeds. A larger value lowers the depth of the tree, but takes more
/// of a link that may be carrying a snapshot.
pub(super) const FAN_OUT: usize = 2;
pub(super) const ROOT: usize = 0;
/// With this many other voters to feed read replicas, the primary takes no more of them.
const SUFFICIENT_RELAYING_VOTER_COUNT: usize = 2;

/// How well a node passes the stream on, best first. No node should be below a worse one.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub(super) enum RelayClass {
    Serving,
    /// Its log is current, but its link is busy and it may start over.
    Syncing,
    WithoutLog,
    Lagging,
}

pub(super) struct TreeNode {
    pub is_voter: bool,
    pub class: RelayClass,
    /// Also true if an ancestor is the cause, which does not lower `class`.
    pub is_lagging: bool,
    pub parent: Option<usize>,
    pub children: Vec<usize>,
}

/// Where a node can attach. Slots are ordered by preference.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
pub(super) struct Slot {
    /// The node is not linked to `parent` already.
    needs_new_link: bool,
    /// A node of a worse class is on the way from the root.
    pub is_impaired: bool,
    /// `displaced_node` does not lag.
    displaces_working_node: bool,
    pub depth: u32,
    is_at_root: bool,
    /// Prefers a parent without children, and a free slot.
    sibling_count: usize,
    pub parent: usize,
    displaced_node: Option<usize>,
}

pub(super) struct Tree {
    pub nodes: Vec<TreeNode>,
}

impl Tree {
    pub fn attach_node(&mut self, index: usize, parent: usize) {
        self.detach_node(index);
        self.nodes[index].parent = Some(parent);
        self.nodes[parent].children.push(index);
    }

    /// The node keeps its subtree.
    pub fn detach_node(&mut self, index: usize) {
        if let Some(parent) = self.nodes[index].parent.take() {
            self.nodes[parent].children.retain(|child| *child != index);
        }
    }

    /// Returns the node that lost the slot and is now detached.
    pub fn fill_slot(&mut self, index: usize, slot: Slot) -> Option<usize> {
        self.attach_node(index, slot.parent);
        slot.displaced_node.inspect(|node| self.detach_node(*node))
    }

    /// Returns the number of read replicas between the node and the root, or `None` if it or an
    /// ancestor is detached.
    pub fn get_depth(&self, mut index: usize) -> Option<u32> {
        let mut depth = 0;
        while index != ROOT {
            index = self.nodes[index].parent?;
            depth += u32::from(!self.nodes[index].is_voter);
        }
        Some(depth)
    }

    /// Twice the depth of a balanced tree, which no single loss exceeds.
    pub fn get_max_depth(&self) -> u32 {
        2 * (self.nodes.len() + 1).ilog(FAN_OUT)
    }

    pub fn is_in_subtree(&self, index: usize, subtree_root: usize) -> bool {
        std::iter::successors(Some(index), |node| self.nodes[*node].parent)
            .any(|node| node == subtree_root)
    }

    pub fn list_replica_children(&self, parent: usize) -> impl Iterator<Item = usize> {
        let children = self.nodes[parent].children.iter().copied();
        children.filter(|child| !self.nodes[*child].is_voter)
    }

    /// Returns the best slot for the node `index` outside its subtree, other than its own.
    pub fn find_slot(
        &self,
        index: usize,
        linked_node: Option<usize>,
        avoided_nodes: &[usize],
    ) -> Option<Slot> {
        let class = self.nodes[index].class;
        let relaying_voters = (self.nodes[ROOT].children.iter().map(|c| &self.nodes[*c]))
            .filter(|node| node.is_voter && !node.is_lagging && node.class <= RelayClass::Syncing);
        let is_root_closed = relaying_voters.count() >= SUFFICIENT_RELAYING_VOTER_COUNT;
        let mut slots = Vec::new();
        let mut queue = VecDeque::from([(ROOT, 0, false)]);
        while let Some((parent, depth, is_impaired)) = queue.pop_front() {
            for &child in self.nodes[parent].children.iter().filter(|c| **c != index) {
                let node = &self.nodes[child];
                let is_worse = node.is_lagging || node.class > class;
                let child_depth = depth + u32::from(!node.is_voter);
                queue.push_back((child, child_depth, is_impaired || is_worse));
            }
            let is_at_root = parent == ROOT;
            if avoided_nodes.contains(&parent)
                || self.nodes[index].parent == Some(parent)
                || (is_at_root && is_root_closed)
            {
                continue;
            }
            let get_class = |node: &usize| self.nodes[*node].class;
            let sibling_count = self.list_replica_children(parent).count();
            let displaced_node = (self.list_replica_children(parent).max_by_key(get_class))
                .filter(|_| sibling_count >= FAN_OUT);
            let displaced_class = displaced_node.as_ref().map(get_class);
            if displaced_class.is_none_or(|displaced_class| displaced_class > class) {
                slots.push(Slot {
                    needs_new_link: is_at_root || linked_node != Some(parent),
                    is_impaired,
                    displaces_working_node: displaced_class
                        .is_some_and(|class| class != RelayClass::Lagging),
                    depth,
                    is_at_root,
                    sibling_count,
                    parent,
                    displaced_node,
                });
            }
        }
        slots.into_iter().min()
    }
}
