//! The nodes whose distance can decide whether they match, one segment at a time.
//!
//! Invariant: they are those of the pinned position, so all nodes choose the same method by their count.

use crate::changed_rows::RowChanges;
use crate::plan::VectorClause;
use crate::view::PartitionReader;
use crate::{Interruption, Search};
use std::ops::Range;
use vecgraft_filter::{CompiledFilter, SEGMENT_ROW_COUNT, get_segment_index};
use vecgraft_model::SlotIndex;

pub(super) struct Candidates<'a> {
    clause: &'a VectorClause,
    /// `None` if every live node is a candidate.
    filter: Option<(CompiledFilter, RowChanges)>,
    /// The slots of each segment that has not been listed.
    segments: std::vec::IntoIter<Range<u32>>,
    /// Those that have been listed but not taken.
    nodes: Vec<SlotIndex>,
}

impl<'a> Candidates<'a> {
    pub fn new(search: &Search, clause: &'a VectorClause) -> Self {
        let filter = (search.plan.layout.table_id == Some(clause.table.id))
            .then(|| search.plan.filter.remove_ranges())
            .filter(|filter| !filter.matches_all_documents());
        Self {
            clause,
            filter: filter.map(|filter| (filter, RowChanges::new(search.plan))),
            segments: Vec::from_iter(clause.table.split_slots(SEGMENT_ROW_COUNT)).into_iter(),
            nodes: Vec::new(),
        }
    }

    /// Returns whether `is_enough` holds for the number of candidates. It lists only as many as it needs.
    pub fn check_count(
        &mut self,
        search: &mut Search,
        live_count: u32,
        is_enough: impl Fn(f64) -> bool,
    ) -> Result<bool, Interruption> {
        if self.filter.is_none() || !is_enough(live_count.into()) {
            return Ok(is_enough(live_count.into()));
        }
        while !is_enough(self.nodes.len() as f64) {
            if !self.list_segment(search)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Replaces `context.node_slots` by up to `max_count` further candidates. Returns false if none is left.
    pub fn take_batch(
        &mut self,
        search: &mut Search,
        max_count: usize,
    ) -> Result<bool, Interruption> {
        while self.nodes.len() < max_count && self.list_segment(search)? {}
        let (start, batch) = (
            self.nodes.len().saturating_sub(max_count),
            &mut search.context.node_slots,
        );
        batch.clear();
        batch.extend(self.nodes.drain(start..));
        Ok(!batch.is_empty())
    }

    /// Returns false if no segment is left.
    fn list_segment(&mut self, search: &mut Search) -> Result<bool, Interruption> {
        let Some(slots) = self.segments.next() else {
            return Ok(false);
        };
        let Some((filter, changes)) = &mut self.filter else {
            search.list_live_nodes(self.clause, slots);
            self.nodes.extend_from_slice(&search.context.node_slots);
            return Ok(true);
        };
        let reader = &mut PartitionReader::open_reader(search.store, search.plan, &[])?;
        let segment_index = get_segment_index(slots.start);
        let schema = (search.catalog, &*search.index.definition);
        let rows =
            changes.select_pinned_matches(search.undo, schema, filter, reader, segment_index)?;
        self.nodes.extend(rows.iter().map(SlotIndex));
        Ok(true)
    }
}
