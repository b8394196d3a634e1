//! The sketches of a vector field's filter index, in the order of its graph's cells.
//!
//! Invariant: at each published position a table has no sketches, or has those of the documents and
//! cells of that position. In a torn copy they follow its filter rows and cells. No answer depends on which.

use crate::keyspace::FilterId;
use crate::store::{State, Store};
use crate::table::Table;
use arc_swap::ArcSwapOption;
use parking_lot::Mutex;
use std::sync::{Arc, Weak};
use vecgraft_filter::{
    CompiledFilter, EntryLayout, FilterIndex, SketchFilter, SketchWriter, Sketches,
};
use vecgraft_graph::CellMembers;

#[derive(Default)]
pub struct TableSketches {
    writer: Mutex<Option<SketchWriter>>,
    /// With the members whose entries order them.
    published: ArcSwapOption<(Weak<CellMembers>, Sketches)>,
}

struct CellLayout<'a>(&'a CellMembers);

impl EntryLayout for CellLayout<'_> {
    fn get_page_count(&self) -> usize {
        self.0.get_page_count()
    }

    #[inline]
    fn find_entry(&self, row: u32) -> Option<usize> {
        self.0.find_entry(row)
    }

    #[inline]
    fn find_row(&self, entry: usize) -> Option<u32> {
        self.0.find_node(entry)
    }
}

impl TableSketches {
    fn read_sketches<Output>(
        &self,
        members: &CellMembers,
        read: impl FnOnce(&Sketches) -> Output,
    ) -> Option<Output> {
        let published = self.published.load();
        let (own_members, sketches) = published.as_deref()?;
        std::ptr::eq(own_members.as_ptr(), members).then(|| read(sketches))
    }

    /// Returns `None` if there are no sketches in the order of `members`.
    pub fn convert_filter(
        &self,
        members: &CellMembers,
        filter: &CompiledFilter,
    ) -> Option<SketchFilter> {
        self.read_sketches(members, |sketches| sketches.convert_filter(filter))
    }

    pub(crate) fn get_memory_bytes(&self, members: &CellMembers) -> usize {
        let count_bytes = |sketches: &Sketches| sketches.get_memory_bytes(members.get_page_count());
        self.read_sketches(members, count_bytes).unwrap_or(0)
    }
}

impl Table {
    /// Follows the changes of `rows` in `filter` and all changes of the cells. If there are no sketches
    /// for the graph's cells, it builds them on the current rayon pool.
    pub fn update_sketches(&self, filter: &FilterIndex, mut rows: Vec<u32>) {
        let graph = self.graph.load();
        let Some(members) = graph.as_ref().and_then(|graph| graph.load_cell_members()) else {
            return;
        };
        let (layout, mut writer) = (&CellLayout(members), self.sketches.writer.lock());
        rows.extend(members.take_assigned_nodes());
        if self.sketches.read_sketches(members, |_| {}).is_none() {
            *writer = None;
        }
        if (writer.as_mut()).is_none_or(|writer| writer.update_rows(filter, layout, &rows)) {
            let writer = writer.get_or_insert_with(|| SketchWriter::new(filter, layout));
            let sketches = (Arc::downgrade(members), writer.get_sketches().clone());
            self.sketches.published.store(Some(Arc::new(sketches)));
        }
    }
}

/// The tables whose graphs need cells, each with its filter index.
pub(crate) struct SketchedTables(Vec<(Arc<Table>, Arc<FilterIndex>)>);

impl SketchedTables {
    /// Call it under the apply gate, after the filter indexes and graphs have changed.
    pub fn update_sketches(self, inserted_rows: &[(FilterId, u32)]) {
        for (table, filter) in self.0 {
            let own_rows = inserted_rows
                .iter()
                .filter(|(id, _)| *id == FilterId::Node(table.id));
            table.update_sketches(&filter, own_rows.map(|&(_, row)| row).collect());
        }
    }
}

impl Store {
    /// Call it under the apply gate, after only graphs have changed.
    pub fn refresh_sketches(&self) {
        let tables = self.state.read().list_sketched_tables();
        tables.update_sketches(&[]);
    }
}

impl State {
    pub(crate) fn list_sketched_tables(&self) -> SketchedTables {
        let has_cells = |table: &&Arc<Table>| {
            (table.graph.load().as_ref()).is_some_and(|graph| graph.needs_cells())
        };
        let add_filter = |table: &Arc<Table>| {
            Some((
                table.clone(),
                self.keyspace.node_filters.share_filter(table.id)?,
            ))
        };
        SketchedTables(
            self.tables
                .iter()
                .filter(has_cells)
                .filter_map(add_filter)
                .collect(),
        )
    }
}
