//! Proposes the matches of a search without KNN, one segment at a time.
//!
//! A segment's matches are only counted if its indexes have their count. A page then lists those of
//! the segments that it overlaps, and a sort only the leading ones.

use crate::changed_rows::RowChanges;
use crate::plan::SearchPlan;
use crate::resolve::Proposal;
use crate::shortlist::Shortlist;
use crate::view::{Partitions, RowAddress, RowSets, SegmentId};
use crate::{Interruption, Search};
use roaring::RoaringBitmap;
use std::collections::BTreeMap;
use vecgraft_state::catalog::Catalog;
use vecgraft_state::pin::UndoReader;

/// Rows by their segment.
#[derive(Clone, Default)]
pub(crate) struct SegmentRows(pub BTreeMap<SegmentId, RoaringBitmap>);

impl SegmentRows {
    pub fn count_rows(&self) -> usize {
        self.0.values().map(|rows| rows.len() as usize).sum()
    }

    pub fn insert_segment(&mut self, segment_id: SegmentId, rows: RoaringBitmap) {
        if !rows.is_empty() {
            self.0.insert(segment_id, rows);
        }
    }

    pub fn add_rows(&mut self, other: Self) {
        for (segment_id, rows) in other.0 {
            *self.0.entry(segment_id).or_default() |= rows;
        }
    }

    pub fn set_row(&mut self, address: RowAddress, is_present: bool) {
        let rows = self.0.entry(address.get_segment_id()).or_default();
        match is_present {
            true => rows.insert(address.row),
            false => rows.remove(address.row),
        };
    }

    pub fn remove_rows(&mut self, removed_rows: &RowSets) {
        for (segment_id, rows) in &mut self.0 {
            *rows -= &removed_rows[segment_id.partition_index];
        }
    }
}

/// Invariant: no segment is both listed and counted.
#[derive(Default)]
pub(crate) struct Matches {
    /// Exact for the unchanged rows, and after the resolve step for all.
    pub listed: SegmentRows,
    /// Exact at the pinned position.
    pub counts: BTreeMap<SegmentId, usize>,
}

impl Matches {
    pub fn count_rows(&self) -> usize {
        self.listed.count_rows() + self.counts.values().sum::<usize>()
    }

    /// Returns the segments that have a match, in order, each with its match count.
    pub fn list_counts(&self) -> Vec<(SegmentId, usize)> {
        let listed_counts = (self.listed.0.iter()).map(|(&id, rows)| (id, rows.len() as usize));
        let mut counts = Vec::from_iter(listed_counts.chain(self.counts.clone()));
        counts.retain(|&(_, count)| count > 0);
        counts.sort_unstable();
        counts
    }

    /// Lists the counted segments that have a match.
    pub fn list_counted_segments(&self) -> impl Iterator<Item = SegmentId> {
        (self.counts.iter()).filter_map(|(&segment_id, &count)| (count > 0).then_some(segment_id))
    }

    pub fn set_row(&mut self, address: RowAddress, is_match: bool) {
        if !self.counts.contains_key(&address.get_segment_id()) {
            self.listed.set_row(address, is_match);
        }
    }
}

pub(crate) struct Selection {
    pub matches: Matches,
    /// `None` if the page is empty or unsorted.
    pub shortlist: Option<Shortlist>,
    pub changes: RowChanges,
}

impl Selection {
    pub fn create_empty(plan: &SearchPlan) -> Self {
        Self {
            matches: Matches::default(),
            shortlist: None,
            changes: RowChanges::new(plan),
        }
    }

    /// Removes the row of each version that a changed document has had since the pinned position,
    /// because a new vector moves a document to another row. Whichever document had one of those
    /// rows at that position is among `undo.list_changes`.
    pub fn remove_changed_rows(&mut self, undo: &UndoReader, catalog: &Catalog) {
        if undo.has_changes() {
            self.changes.add_steps(undo, catalog);
            self.matches.listed.remove_rows(&self.changes.rows);
            if let Some(shortlist) = &mut self.shortlist {
                shortlist.skipped_rows.remove_rows(&self.changes.rows);
            }
        }
    }
}

impl Search<'_> {
    /// Lists the matches that counted segments had at the pinned position.
    pub(crate) fn list_counted_matches(
        &mut self,
        selection: &mut Selection,
        segment_ids: &[SegmentId],
    ) -> Result<(), Interruption> {
        let (
            filter,
            Selection {
                matches, changes, ..
            },
        ) = (&self.plan.filter, selection);
        let mut partitions = Partitions::open_readers(self.store, self.plan, &[])?;
        for &segment_id @ SegmentId {
            partition_index,
            segment_index,
        } in segment_ids
        {
            if matches.counts.remove(&segment_id).is_none() {
                continue;
            }
            let (reader, schema) = (
                partitions.get_reader(partition_index)?,
                (self.catalog, &*self.index.definition),
            );
            let rows =
                changes.select_pinned_matches(self.undo, schema, filter, reader, segment_index)?;
            matches.listed.insert_segment(segment_id, rows);
        }
        partitions.finish_reads()
    }

    /// Fills `context.hits`.
    pub(crate) fn propose_selection(&mut self) -> Result<Proposal, Interruption> {
        let filter = &self.plan.filter;
        let mut changes = RowChanges::new(self.plan);
        let mut partitions = Partitions::open_readers(self.store, self.plan, &self.ranges)?;
        let mut matches = Matches::default();
        for segment_id @ SegmentId {
            partition_index,
            segment_index,
        } in partitions.list_segments()
        {
            let reader = partitions.get_reader(partition_index)?;
            let count =
                changes.read_partition(self.undo, self.catalog, partition_index, |changes| {
                    filter.count_matches(reader, segment_index, changes)
                })?;
            match count {
                Some(count) => _ = matches.counts.insert(segment_id, count as usize),
                None => (matches.listed)
                    .insert_segment(segment_id, filter.select_matches(reader, segment_index)),
            }
        }
        let (shortlist, hits) = (self.plan.sort_plan.filter(|_| self.request.limit > 0))
            .map(|sort_plan| self.create_shortlist(&mut partitions, sort_plan, &matches))
            .transpose()?
            .unzip();
        partitions.finish_reads()?;
        self.context.hits.clear();
        self.context.hits.extend(hits.into_iter().flatten());
        Ok(Proposal::Selection(Box::new(Selection {
            matches,
            shortlist,
            changes,
        })))
    }
}
