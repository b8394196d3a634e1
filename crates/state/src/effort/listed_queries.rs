//! Frequent queries whose nearest nodes are replicated, so that their searches need no scan and no high effort.
//!
//! Invariant: a complete list has every live node within the radius of its query. The planner keeps it so in
//! each record, and removes a list whose query it does not know. The lists are `FrequentQuery` entries with
//! reserved hashes, and exist only from cluster version 5 on. `journal/listed-queries.md` has the design.

use super::{Calibration, FrequentQuery};
use vecgraft_model::{SlotIndex, TableId};

/// The bits that are set in the `vector_hash` of each list, and the bit of a complete one.
pub(super) const LIST_HASH_BITS: u64 = u64::MAX << 40;
const COMPLETE_BIT: u64 = 1 << 39;
/// A longer list is removed.
pub const MAX_LISTED_NODE_COUNT: usize = 400;

/// Identifies the list of a query, whether it is complete or not.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub struct ListKey(u64);

/// A request of the calibration to the planner.
#[derive(Clone, Debug, PartialEq)]
pub struct ListChange {
    pub table_id: TableId,
    pub key: ListKey,
    pub action: ListAction,
}

#[derive(Clone, Debug, PartialEq)]
pub enum ListAction {
    /// Adds an incomplete list, which gets the later inserts within `radius` of `vector`.
    Begin {
        vector: Vec<u8>,
        radius: f32,
    },
    /// Adds the `nodes` within `radius` that a scan has found after the list began.
    Complete {
        nodes: Vec<SlotIndex>,
        radius: f32,
    },
    Remove,
}

#[derive(Clone, Copy)]
pub struct NodeList<'a> {
    pub is_complete: bool,
    /// Sorted and distinct. Some may have been deleted.
    pub nodes: &'a [SlotIndex],
}

impl ListKey {
    pub fn from_vector_hash(vector_hash: u64) -> Self {
        Self(vector_hash)
    }
}

impl FrequentQuery {
    /// The entry of a list has the low bits of its key in `vector_hash`, and the others in place of a first node.
    fn decode_list(&self) -> Option<(ListKey, NodeList<'_>)> {
        let (high_bits, nodes) =
            (self.missed_nodes.split_first()).filter(|_| self.vector_hash >= LIST_HASH_BITS)?;
        let key =
            u64::from(high_bits.0).wrapping_mul(COMPLETE_BIT) + self.vector_hash % COMPLETE_BIT;
        let is_complete = self.vector_hash & COMPLETE_BIT != 0;
        Some((ListKey(key), NodeList { is_complete, nodes }))
    }
}

impl Calibration {
    /// Returns the ordinary frequent queries, and the entries of the lists.
    pub fn split_frequent_queries(&self) -> (&[FrequentQuery], &[FrequentQuery]) {
        let queries = &self.frequent_queries;
        queries.split_at(queries.partition_point(|query| query.vector_hash < LIST_HASH_BITS))
    }

    pub fn iterate_lists(&self) -> impl Iterator<Item = (ListKey, NodeList<'_>)> {
        (self.split_frequent_queries().1.iter()).filter_map(FrequentQuery::decode_list)
    }

    pub fn find_list(&self, key: ListKey) -> Option<NodeList<'_>> {
        (self.iterate_lists()).find_map(|(own_key, list)| (own_key == key).then_some(list))
    }

    /// Replaces or removes the list with `key`. The nodes of `list` may have any order, and repeat.
    pub fn set_list(&mut self, key: ListKey, list: Option<NodeList<'_>>) {
        let queries = &mut self.frequent_queries;
        queries.retain(|query| {
            query
                .decode_list()
                .is_none_or(|(own_key, _)| own_key != key)
        });
        let Some(list) = list else { return };
        let mut missed_nodes = list.nodes.to_vec();
        missed_nodes.sort_unstable();
        missed_nodes.dedup();
        if missed_nodes.len() <= MAX_LISTED_NODE_COUNT {
            missed_nodes.insert(0, SlotIndex((key.0 / COMPLETE_BIT) as u32));
            let low_bits = u64::from(list.is_complete) * COMPLETE_BIT + key.0 % COMPLETE_BIT;
            queries.push(FrequentQuery {
                vector_hash: LIST_HASH_BITS | low_bits,
                missed_nodes,
            });
            queries.sort_by_key(|query| query.vector_hash);
        }
    }
}
