//! The matches of a search's filter among the nodes of its KNN clause, at the pinned position.

use crate::Interruption;
use crate::pinned_matches::PinnedMatches;
use crate::plan::{SearchPlan, VectorClause};
use crate::range::RangeMatches;
use crate::source::ClauseSource;
use crate::view::PartitionReader;
use std::ops::Range;
use vecgraft_filter::{IndexReader, PREFETCH_SEGMENT_COUNT, SketchFilter};
use vecgraft_graph::{CellMembers, MatchSource, NodeFilter};
use vecgraft_model::SlotIndex;
use vecgraft_state::Store;
use vecgraft_state::pin::UndoReader;

/// Matches are listed in batches of about this many, which bounds a scan's memory.
const BATCH_NODE_COUNT: usize = 1 << 19;

pub(crate) struct Matches<'a> {
    pub store: &'a Store,
    pub plan: &'a SearchPlan,
    pub ranges: &'a [RangeMatches],
    /// `None` if the graphs are not pinned.
    pub pinned: Option<PinnedMatches<'a>>,
}

impl<'a> Matches<'a> {
    pub fn open_reader(&self) -> Result<PartitionReader<'a>, Interruption> {
        PartitionReader::open_reader(self.store, self.plan, self.ranges)
    }

    pub fn list_segments(&self) -> Result<Range<usize>, Interruption> {
        Ok(match &self.pinned {
            Some(pinned) => 0..pinned.get_segment_count(),
            None => 0..self.open_reader()?.get_segment_count(),
        })
    }

    /// Replaces `nodes` by the matches in the next few of `segment_indexes`.
    pub fn list_batch(
        &mut self,
        undo: &mut UndoReader,
        segment_indexes: &mut Range<usize>,
        nodes: &mut Vec<SlotIndex>,
    ) -> Result<(), Interruption> {
        nodes.clear();
        let mut reader = self.open_reader()?;
        while nodes.len() < BATCH_NODE_COUNT
            && let Some(segment_index) = segment_indexes.next()
        {
            if let Some(index) = reader
                .get_index()
                .filter(|_| segment_index % PREFETCH_SEGMENT_COUNT == 0)
            {
                (self.plan.filter).prefetch_segments(
                    index,
                    segment_index..segment_index + PREFETCH_SEGMENT_COUNT,
                );
            }
            let start = nodes.len();
            (self.plan.filter).append_matches(&mut reader, segment_index, SlotIndex, nodes);
            reader.finish_step()?;
            if let Some(pinned) = &mut self.pinned {
                pinned.read_changes(undo, self.ranges)?;
                pinned.correct_segment(segment_index, nodes, start);
            }
        }
        Ok(())
    }
}

/// Serves a graph search, whose results are valid only if `finish_search` succeeds.
pub(crate) struct MatchFilter<'a, 'b, 'c> {
    matches: &'a mut Matches<'b>,
    clause: &'a VectorClause,
    source: &'a ClauseSource<'c>,
    /// Converted on first use. The inner value is `None` if the table has no sketches.
    sketch_filter: Option<Option<SketchFilter>>,
    nodes: Vec<SlotIndex>,
    /// Set if the read was cancelled, or the position was lost.
    interruption: Option<Interruption>,
}

impl<'a, 'b, 'c> MatchFilter<'a, 'b, 'c> {
    pub fn new(
        matches: &'a mut Matches<'b>,
        clause: &'a VectorClause,
        source: &'a ClauseSource<'c>,
    ) -> Self {
        Self {
            matches,
            clause,
            source,
            sketch_filter: None,
            nodes: Vec::new(),
            interruption: None,
        }
    }

    pub fn finish_search(self) -> Result<(), Interruption> {
        self.interruption.map_or(Ok(()), Err)
    }

    /// Does nothing after an interruption.
    fn run_step(&mut self, step: impl FnOnce(&mut Self) -> Result<(), Interruption>) {
        if self.interruption.is_none() {
            self.interruption = step(self).err();
        }
    }

    /// Call it after reading the filter index or the sketches.
    fn read_changes(&mut self) -> Result<(), Interruption> {
        let Matches {
            pinned: Some(pinned),
            ranges,
            ..
        } = self.matches
        else {
            return Ok(());
        };
        Ok((self.source).visit_undo_log(|undo| pinned.read_changes(undo, ranges))?)
    }
}

impl NodeFilter for MatchFilter<'_, '_, '_> {
    /// After an interruption the nodes stay accepted, which ends a traversal soon.
    fn retain_nodes(&mut self, nodes: &mut Vec<SlotIndex>) {
        self.run_step(|filter| {
            filter.nodes.clone_from(nodes);
            let mut reader = filter.matches.open_reader()?;
            (filter.matches.plan.filter).retain_matches(&mut reader, nodes, |node| node.0);
            reader.finish_step()?;
            filter.read_changes()?;
            (filter.matches.pinned.iter())
                .for_each(|pinned| pinned.correct_retained(&filter.nodes, nodes));
            Ok(())
        });
    }
}

impl MatchSource for MatchFilter<'_, '_, '_> {
    fn select_entries(&mut self, members: &CellMembers, pages: &[u32], masks: &mut [u64]) {
        let convert_filter =
            || (self.clause.table.sketches).convert_filter(members, &self.matches.plan.filter);
        if let Some(filter) = self.sketch_filter.get_or_insert_with(convert_filter) {
            filter.select_entries(pages, masks);
        }
    }

    fn append_changed_matches(&mut self, known_count: usize, nodes: &mut Vec<u32>) {
        self.run_step(|filter| {
            vecgraft_state::cancellation::check_cancellation()?;
            filter.read_changes()?;
            nodes.extend(
                (filter.matches.pinned.iter())
                    .flat_map(|own| &own.get_changed_matches()[known_count..]),
            );
            Ok(())
        });
    }

    fn visit_matches(&mut self, visit: &mut dyn FnMut(&[SlotIndex])) {
        self.run_step(|filter| {
            let (matches, nodes) = (&mut filter.matches, &mut Vec::new());
            let segment_indexes = &mut matches.list_segments()?;
            while !Range::is_empty(segment_indexes) {
                (filter.source)
                    .visit_undo_log(|undo| matches.list_batch(undo, segment_indexes, nodes))?;
                visit(nodes);
            }
            Ok(())
        });
    }

    fn has_failed(&self) -> bool {
        self.interruption.is_some()
    }
}
