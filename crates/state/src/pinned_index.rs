//! What a vector search pins besides the documents, so that its answer is that of an idle node at
//! its position.

use crate::catalog::IndexId;
use crate::store::State;
use smallvec::SmallVec;
use vecgraft_graph::PinnedGraph;
use vecgraft_model::TableId;

pub struct PinnedIndex {
    pub id: IndexId,
    pub has_expired_members: bool,
    tables: SmallVec<[PinnedTable; 1]>,
}

pub struct PinnedTable {
    id: TableId,
    pub graph: PinnedGraph,
    /// That of the table's filter index.
    pub segment_count: usize,
}

impl PinnedIndex {
    pub fn find_table(&self, id: TableId) -> Option<&PinnedTable> {
        self.tables.iter().find(|table| table.id == id)
    }

    /// Returns whether the searches so far may have read a later state of a graph.
    pub fn is_lost(&self) -> bool {
        self.tables.iter().any(|table| table.graph.is_lost())
    }
}

impl State {
    /// Returns `None` if there is no such index, or if this node plans its own links: its graphs
    /// trail the documents, and no other node has them.
    pub fn pin_index(&self, name: &[u8]) -> Option<PinnedIndex> {
        let index_number = self.catalog.find_index_number(name).ok();
        let index = &self.catalog.indexes[index_number.filter(|_| self.holds_shared_graph())?];
        let pin_table = |&id: &TableId| {
            Some(PinnedTable {
                id,
                graph: PinnedGraph::new(self.find_table(id)?.graph.load_full()?),
                segment_count: self.count_segments(id),
            })
        };
        Some(PinnedIndex {
            id: index.id,
            has_expired_members: self.has_expired_members(index.id),
            tables: (index.table_ids.iter().flatten().map(pin_table)).collect::<Option<_>>()?,
        })
    }
}
