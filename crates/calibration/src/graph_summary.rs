//! Decides whether measurements of one state of a graph hold for a later one.

use vecgraft_graph::SlotCounts;

/// A measurement is urgent to repeat once the table's size has changed by this factor.
const URGENT_SIZE_RATIO: f64 = 1.25;
/// With more than one dead node per this many live ones, the repair of a mass delete is under way. A
/// steady stream of deletes leaves less than half as many.
const LIVE_NODES_PER_DEAD_NODE: u32 = 8;

#[derive(Clone, Copy, PartialEq)]
pub(crate) struct GraphSummary {
    pub digest: u64,
    pub counts: SlotCounts,
}

impl GraphSummary {
    pub fn is_under_repair(self) -> bool {
        self.counts.dead_count > self.counts.live_count / LIVE_NODES_PER_DEAD_NODE
    }

    pub fn is_similar(self, later: Self) -> bool {
        !self.is_under_repair() && !self.has_more_nodes(later) && !later.has_more_nodes(self)
    }

    pub fn has_more_nodes(self, other: Self) -> bool {
        f64::from(self.counts.live_count) > URGENT_SIZE_RATIO * f64::from(other.counts.live_count)
    }
}
