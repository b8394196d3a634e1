//! Turns what the current filter index says about the nodes of a KNN clause into what it said at the
//! pinned position.

use crate::plan::SearchPlan;
use crate::range::RangeMatches;
use crate::view::PartitionReader;
use crate::{Interruption, Search};
use hashbrown::HashMap;
use hashbrown::hash_map::Entry;
use roaring::RoaringBitmap;
use vecgraft_filter::{ChangedRows, CountEstimates, DocumentFields, get_segment_rows};
use vecgraft_model::{IndexDefinition, SlotIndex, TableId};
use vecgraft_state::Store;
use vecgraft_state::pin::{ChangeAddress, ReadError, UndoReader};
use vecgraft_state::pinned_index::PinnedTable;

pub(crate) struct PinnedMatches<'a> {
    table: &'a PinnedTable,
    table_id: TableId,
    plan: &'a SearchPlan,
    definition: &'a IndexDefinition,
    /// The nodes that documents have had or got in the first `step_count` steps, each with its document
    /// at the position.
    changed_nodes: HashMap<u32, Option<ChangeAddress>>,
    /// Together they have the keys of `changed_nodes`, whose order a traversal does not need.
    sorted_nodes: RoaringBitmap,
    unsorted_nodes: Vec<u32>,
    /// The changed nodes that matched.
    matching_nodes: RoaringBitmap,
    /// The same, in the order of their insertion.
    changed_matches: Vec<u32>,
    /// The changed nodes on which the filter has not been evaluated.
    undecided_nodes: Vec<(u32, ChangeAddress)>,
    step_count: usize,
}

impl<'a> Search<'a> {
    /// Returns `None` if the graphs are not pinned.
    pub(crate) fn pin_matches(&self, table_id: TableId) -> Option<PinnedMatches<'a>> {
        Some(PinnedMatches {
            table: self.pinned_index?.find_table(table_id)?,
            table_id,
            plan: self.plan,
            definition: &self.index.definition,
            changed_nodes: HashMap::new(),
            sorted_nodes: RoaringBitmap::new(),
            unsorted_nodes: Vec::new(),
            matching_nodes: RoaringBitmap::new(),
            changed_matches: Vec::new(),
            undecided_nodes: Vec::new(),
            step_count: 0,
        })
    }
}

impl PinnedMatches<'_> {
    pub fn get_segment_count(&self) -> usize {
        self.table.segment_count
    }

    fn read_changed_nodes(&mut self, undo: &mut UndoReader) -> Result<(), ReadError> {
        undo.read_new_steps()?;
        for (node, address) in undo.list_nodes_after(self.table_id, &mut self.step_count) {
            if let Entry::Vacant(entry) = self.changed_nodes.entry(node.0) {
                entry.insert(address);
                self.unsorted_nodes.push(node.0);
                (self.undecided_nodes).extend(address.map(|address| (node.0, address)));
            }
        }
        Ok(())
    }

    fn sort_changed_nodes(&mut self) {
        self.unsorted_nodes.sort();
        self.sorted_nodes.extend(self.unsorted_nodes.drain(..));
    }

    /// Call it after an evaluation of the filter index, and before correcting its result.
    pub fn read_changes(
        &mut self,
        undo: &mut UndoReader,
        ranges: &[RangeMatches],
    ) -> Result<(), ReadError> {
        self.read_changed_nodes(undo)?;
        for (node, address) in self.undecided_nodes.drain(..) {
            let document =
                (undo.get_old_document(address)).expect("a removal must have a document");
            let is_in_range = |index: usize| {
                (document.find_node_slot(self.plan.clauses[index].table.id))
                    .is_some_and(|node| ranges[index].nodes.contains(node.0))
            };
            if (self.plan.filter).matches_fields(self.definition, &document, is_in_range) {
                self.matching_nodes.insert(node);
                self.changed_matches.push(node);
            }
        }
        Ok(())
    }

    /// Returns the matches whose documents had changed by the last `read_changes`.
    pub fn get_changed_matches(&self) -> &[u32] {
        &self.changed_matches
    }

    /// Corrects `matches`, which the filter index has retained of `nodes`.
    pub fn correct_retained(&self, nodes: &[SlotIndex], matches: &mut Vec<SlotIndex>) {
        let is_changed = |node: &SlotIndex| self.changed_nodes.contains_key(&node.0);
        if !self.changed_nodes.is_empty() && nodes.iter().any(is_changed) {
            let mut current_matches = std::mem::take(matches).into_iter().peekable();
            matches.extend(nodes.iter().filter(|&node| {
                let is_current_match = current_matches.next_if_eq(node).is_some();
                match is_changed(node) {
                    true => self.matching_nodes.contains(node.0),
                    false => is_current_match,
                }
            }));
        }
    }

    /// Corrects `matches[start..]`, which are the ascending matches of one segment.
    pub fn correct_segment(
        &mut self,
        segment_index: usize,
        matches: &mut Vec<SlotIndex>,
        start: usize,
    ) {
        self.sort_changed_nodes();
        let mut nodes = (self.sorted_nodes.range(get_segment_rows(segment_index))).peekable();
        if nodes.peek().is_none() {
            return;
        }
        let mut remainder = &matches.split_off(start)[..];
        for node in nodes.map(SlotIndex) {
            let (earlier, later) = remainder.split_at(remainder.partition_point(|&own| own < node));
            matches.extend_from_slice(earlier);
            matches.extend(self.matching_nodes.contains(node.0).then_some(node));
            remainder = later.strip_prefix(&[node]).unwrap_or(later);
        }
        matches.extend_from_slice(remainder);
    }

    /// Returns the estimate that the filter index gave at the position.
    pub fn estimate_counts(
        &mut self,
        store: &Store,
        undo: &mut UndoReader,
        ranges: &[RangeMatches],
    ) -> Result<CountEstimates, Interruption> {
        let (plan, table) = (self.plan, self.table);
        let reader = &mut PartitionReader::open_reader(store, plan, ranges)?;
        let member_count = table.graph.get_version().get_counts().live_count;
        let index_size = (table.segment_count, u64::from(member_count));
        let mut changes = ChangeReader {
            matches: self,
            undo,
            result: Ok(()),
        };
        let estimate = (plan.filter).estimate_earlier_counts(reader, index_size, &mut changes);
        changes.result?;
        reader.finish_step().map(|()| estimate)
    }
}

struct ChangeReader<'a, 'b> {
    matches: &'a mut PinnedMatches<'b>,
    undo: &'a mut UndoReader,
    result: Result<(), ReadError>,
}

impl ChangedRows for ChangeReader<'_, '_> {
    fn list_changed_rows(&mut self) -> &RoaringBitmap {
        if self.result.is_ok() {
            self.result = self.matches.read_changed_nodes(self.undo);
        }
        self.matches.sort_changed_nodes();
        &self.matches.sorted_nodes
    }

    fn find_old_document(&self, row: u32) -> Option<impl DocumentFields> {
        (self.undo).get_old_document((*self.matches.changed_nodes.get(&row)?)?)
    }
}
