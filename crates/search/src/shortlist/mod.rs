//! Finds the first matches in sort order, and reads few other documents.
//!
//! `integers` finds the values at both ends of a page in the indexes. `blocks` orders what no index
//! has in order: texts, and the keys of matches with equal values.

mod blocks;
mod collector;
mod integers;

use crate::order::{SortColumn, SortKey, SortPlan, SortValue};
use crate::selection::{Matches, SegmentRows};
use crate::view::{Partitions, RowAddress};
use crate::{Hit, Interruption, Search};
use collector::ShortlistBuilder;
use std::borrow::Cow;
use vecgraft_filter::BoundOrder;

/// A page gets one spare hit on each side for this many that precede it, which concurrent writes shift.
const OFFSET_PER_SPARE_HIT: usize = 1024;

/// Describes `context.hits`: the matches from `first_value` to `last_key`.
pub(crate) struct Shortlist {
    /// The matches whose value is below `first_value`.
    pub skipped_rows: SegmentRows,
    first_value: SortValue<'static>,
    /// `None` if no later match exists.
    last_key: Option<SortKey<'static>>,
}

impl Shortlist {
    /// Accounts for a changed document, whose `key` is `None` unless it matches. Returns whether it
    /// is a hit.
    pub fn decide_row(&mut self, address: RowAddress, key: Option<SortKey>) -> bool {
        let is_skipped = key.as_ref().is_some_and(|key| key.value < self.first_value);
        self.skipped_rows.set_row(address, is_skipped);
        !is_skipped && key.is_some_and(|key| self.last_key.as_ref().is_none_or(|last| key <= *last))
    }
}

impl Search<'_> {
    pub(crate) fn create_shortlist(
        &self,
        partitions: &mut Partitions,
        sort_plan: SortPlan,
        matches: &Matches,
    ) -> Result<(Shortlist, Vec<Hit>), Interruption> {
        let (offset, is_descending) = (self.request.offset, sort_plan.is_descending);
        let page_end = offset.saturating_add(self.request.limit);
        let end_rank =
            (self.attempt.add_spare_hits(page_end)).saturating_add(offset / OFFSET_PER_SPARE_HIT);
        let SortColumn::Text { field_index } = sort_plan.column else {
            let ranks = offset.saturating_sub(end_rank - page_end)..end_rank;
            let page = self.locate_page(partitions, sort_plan, matches, ranks)?;
            let hit_count = end_rank.saturating_sub(page.skipped_rows.count_rows());
            let mut collector = ShortlistBuilder::new(self, sort_plan, hit_count, page.last_value);
            collector.add_all_rows(&page.inner_rows)?;
            collector.add_leading_rows(partitions, &page.last_rows, None)?;
            return collector.finish_shortlist(page.skipped_rows, page.first_value);
        };
        let rows = self.list_matches(partitions, matches)?;
        let order = BoundOrder::Value {
            field_index,
            is_descending,
        };
        let mut collector = ShortlistBuilder::new(self, sort_plan, end_rank, SortValue::Missing);
        // The bounds of the blocks ignore case.
        match self.index.definition.fields[field_index]
            .options
            .is_unnormalized
        {
            true => collector.add_all_rows(&rows)?,
            false => collector.add_leading_rows(partitions, &rows, Some(order))?,
        }
        collector.finish_shortlist(SegmentRows::default(), SortValue::MIN)
    }

    /// The result is exact for the unchanged rows.
    fn list_matches<'m>(
        &self,
        partitions: &mut Partitions,
        matches: &'m Matches,
    ) -> Result<Cow<'m, SegmentRows>, Interruption> {
        let mut all_rows = Cow::Borrowed(&matches.listed);
        for segment_id in matches.list_counted_segments() {
            let reader = partitions.get_reader(segment_id.partition_index)?;
            let rows = (self.plan.filter).select_matches(reader, segment_id.segment_index);
            all_rows.to_mut().insert_segment(segment_id, rows);
        }
        Ok(all_rows)
    }
}
