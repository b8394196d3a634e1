//! Locates a page in the order of a NUMERIC field or a distance, without reading a document.

use crate::order::{SortColumn, SortPlan, SortValue, encode_distance};
use crate::selection::{Matches, SegmentRows};
use crate::view::{Partitions, SegmentId};
use crate::{Interruption, Search};
use roaring::RoaringBitmap;
use std::ops::{Range, RangeInclusive};
use vecgraft_filter::{IndexReader, append_bitmap};

/// The first range of keys is expected to have this many times the matches that are needed.
const SPARE_FACTOR: f64 = 1.25;
/// Each further range of keys has this many times the rows of the one before.
const GROWTH_FACTOR: usize = 2;
/// Reading the key of one match costs as much as selecting this many rows by their keys.
const READ_COST_RATIO: usize = 2;
/// The labels that are read in one hold of the publish lock.
const LABEL_GROUP_SIZE: usize = 1024;
/// Stands for `SortValue::Missing`. No number and no distance has it, in either direction.
const MISSING_INTEGER: u64 = u64::MAX;

/// The matches up to `last_value`.
pub(super) struct PageRows {
    /// Those below `first_value`.
    pub skipped_rows: SegmentRows,
    pub first_value: SortValue<'static>,
    pub inner_rows: SegmentRows,
    /// Those with `last_value`.
    pub last_rows: SegmentRows,
    pub last_value: SortValue<'static>,
}

impl PageRows {
    fn new(
        inner_rows: SegmentRows,
        last_rows: SegmentRows,
        last_value: SortValue<'static>,
    ) -> Self {
        Self {
            skipped_rows: SegmentRows::default(),
            first_value: SortValue::MIN,
            inner_rows,
            last_rows,
            last_value,
        }
    }
}

fn decode_integer(integer: u64) -> SortValue<'static> {
    match integer {
        MISSING_INTEGER => SortValue::Missing,
        _ => SortValue::Integer(integer),
    }
}

impl Search<'_> {
    /// Returns rows that include the matches with `ranks`, which must not be empty.
    pub(super) fn locate_page(
        &self,
        partitions: &mut Partitions,
        sort_plan: SortPlan,
        matches: &Matches,
        ranks: Range<usize>,
    ) -> Result<PageRows, Interruption> {
        let mut locator = PageLocator {
            search: self,
            partitions,
            sort_plan,
            matches,
        };
        let page = match sort_plan.column {
            SortColumn::Number { field_index } => {
                locator.select_leading_rows(field_index, ranks.end)?
            }
            _ => {
                let rows = self.list_matches(locator.partitions, matches)?.into_owned();
                PageRows::new(rows, SegmentRows::default(), SortValue::Missing)
            }
        };
        locator.narrow_page(page, ranks)
    }
}

struct PageLocator<'a, 'p> {
    search: &'a Search<'a>,
    partitions: &'a mut Partitions<'p>,
    sort_plan: SortPlan,
    matches: &'a Matches,
}

impl PageLocator<'_, '_> {
    /// Selects the matches in consecutive ranges of keys, until it has `hit_count` of them. `last_rows`
    /// is left empty if `inner_rows` has that many.
    fn select_leading_rows(
        &mut self,
        field_index: usize,
        hit_count: usize,
    ) -> Result<PageRows, Interruption> {
        let (match_count, is_descending) =
            (self.matches.count_rows(), self.sort_plan.is_descending);
        let mut span = self.search.plan.filter.find_key_span(field_index);
        let span_count: usize = (self.partitions.list_indexes())
            .map(|index| index.estimate_key_count(field_index, &span))
            .sum();
        let mut row_count =
            (hit_count as f64 * SPARE_FACTOR * (span_count as f64 / match_count as f64).max(1.0))
                as usize;
        let mut inner_rows = SegmentRows::default();
        while row_count < match_count * READ_COST_RATIO
            && let Some(last_key) = self.find_dividing_key(field_index, &span, row_count)
        {
            let (lower_keys, higher_keys) =
                (*span.start()..=last_key - 1, last_key + 1..=*span.end());
            let (inner_keys, last_inner_key);
            (inner_keys, last_inner_key, span) = match is_descending {
                true => (higher_keys, last_key + 1, lower_keys),
                false => (lower_keys, last_key - 1, higher_keys),
            };
            inner_rows.add_rows(self.select_keys(field_index, inner_keys)?);
            let (last_key, last_rows) = match inner_rows.count_rows() >= hit_count {
                true => (last_inner_key, SegmentRows::default()),
                false => (
                    last_key,
                    self.select_keys(field_index, last_key..=last_key)?,
                ),
            };
            if inner_rows.count_rows() + last_rows.count_rows() >= hit_count {
                let last_value = SortValue::from_integer(last_key, is_descending);
                return Ok(PageRows::new(inner_rows, last_rows, last_value));
            }
            inner_rows.add_rows(last_rows);
            row_count *= GROWTH_FACTOR;
        }
        let mut last_rows = (self.search.list_matches(self.partitions, self.matches)?).into_owned();
        let mut inner_rows = SegmentRows::default();
        for (&segment_id, rows) in &mut last_rows.0 {
            if let Some(index) = self
                .partitions
                .get_reader(segment_id.partition_index)?
                .get_index()
            {
                let present_rows =
                    index.select_present_rows(field_index, segment_id.segment_index, rows);
                *rows -= &present_rows;
                inner_rows.insert_segment(segment_id, present_rows);
            }
        }
        Ok(PageRows::new(inner_rows, last_rows, SortValue::Missing))
    }

    /// Returns a key in `span` that about `row_count` members precede.
    fn find_dividing_key(
        &self,
        field_index: usize,
        span: &RangeInclusive<u64>,
        row_count: usize,
    ) -> Option<u64> {
        let (mut keys, is_descending) = (Vec::new(), self.sort_plan.is_descending);
        let key_count = (self.partitions.list_indexes())
            .map(|index| {
                index.append_dividing_keys(field_index, span, is_descending, row_count, &mut keys)
            })
            .max()?;
        let later_count = keys.len().checked_sub(key_count)?;
        let rank = if is_descending {
            later_count
        } else {
            key_count - 1
        };
        Some(*keys.select_nth_unstable(rank).1)
    }

    fn select_keys(
        &mut self,
        field_index: usize,
        keys: RangeInclusive<u64>,
    ) -> Result<SegmentRows, Interruption> {
        let listed_segments = self
            .matches
            .listed
            .0
            .iter()
            .map(|(&id, rows)| (id, Some(rows)));
        let counted_segments = self.matches.list_counted_segments().map(|id| (id, None));
        let (mut selection, filter) = (SegmentRows::default(), &self.search.plan.filter);
        for (id, matches) in listed_segments.chain(counted_segments) {
            let reader = self.partitions.get_reader(id.partition_index)?;
            let rows = filter.select_matches_with_keys(
                reader,
                id.segment_index,
                matches,
                field_index,
                keys.clone(),
            );
            selection.insert_segment(id, rows);
        }
        Ok(selection)
    }

    /// Divides `page.inner_rows` at the values that have the first and the last of `ranks`.
    fn narrow_page(
        &mut self,
        mut page: PageRows,
        ranks: Range<usize>,
    ) -> Result<PageRows, Interruption> {
        let all_rows = std::mem::take(&mut page.inner_rows).0;
        let (mut least_integers, mut last_integer) = (Vec::new(), None);
        // Each segment with its least integer.
        let mut segments = Vec::new();
        for (&segment_id, rows) in &all_rows {
            let (_, integers) = self.read_integers(segment_id, rows)?;
            segments.extend(
                integers
                    .iter()
                    .min()
                    .map(|&least| (segment_id, rows, least)),
            );
            let is_early = |integer: &&u64| last_integer.is_none_or(|last| **integer < last);
            least_integers.extend(integers.iter().filter(is_early));
            if least_integers.len() / 2 >= ranks.end {
                last_integer = keep_least(&mut least_integers, ranks.end);
            }
        }
        let last_integer = keep_least(&mut least_integers, ranks.end);
        let skipped_count = least_integers.len().min(ranks.start + 1);
        let first_integer = (keep_least(&mut least_integers, skipped_count)
            .filter(|_| ranks.start > 0))
        .unwrap_or(0);
        page.first_value = decode_integer(first_integer);
        // A row that has changed can have an integer beyond the keys that selected it.
        let last_integer = last_integer.filter(|&last| decode_integer(last) <= page.last_value);
        if let Some(last_value) = last_integer
            .map(decode_integer)
            .filter(|last| *last < page.last_value)
        {
            (page.last_value, page.last_rows) = (last_value, SegmentRows::default());
        }
        for (segment_id, rows, least_integer) in segments {
            if last_integer.is_some_and(|last| least_integer > last) {
                continue;
            }
            let (rows, integers) = self.read_integers(segment_id, rows)?;
            let select_rows = |is_selected: &dyn Fn(u64) -> bool| {
                let entries = rows
                    .iter()
                    .zip(&integers)
                    .filter(|&(_, &integer)| is_selected(integer));
                RoaringBitmap::from_sorted_iter(entries.map(|(&row, _)| row))
                    .expect("rows must ascend")
            };
            let skipped_rows = select_rows(&|integer| integer < first_integer);
            page.skipped_rows.insert_segment(segment_id, skipped_rows);
            let is_inner = |integer| {
                integer >= first_integer && last_integer.is_none_or(|last| integer < last)
            };
            page.inner_rows
                .insert_segment(segment_id, select_rows(&is_inner));
            *page.last_rows.0.entry(segment_id).or_default() |=
                select_rows(&|integer| Some(integer) == last_integer);
        }
        Ok(page)
    }

    /// Returns `rows`, and for each an integer that is ordered like its value.
    fn read_integers(
        &mut self,
        segment_id: SegmentId,
        bitmap: &RoaringBitmap,
    ) -> Result<(Vec<u32>, Vec<u64>), Interruption> {
        let (mut rows, mut integers) = (Vec::new(), Vec::new());
        append_bitmap(bitmap, &mut rows);
        let reader = self.partitions.get_reader(segment_id.partition_index)?;
        let direction_mask = if self.sort_plan.is_descending {
            u64::MAX
        } else {
            0
        };
        let encode_integer =
            |own: Option<u64>| own.map_or(MISSING_INTEGER, |own| own ^ direction_mask);
        let Search {
            store,
            plan,
            ranges,
            ..
        } = self.search;
        match (self.sort_plan.column, reader.get_index()) {
            (SortColumn::Number { field_index }, Some(index)) => {
                let mut field = index.read_field(field_index);
                field.visit_keys(&rows, |key| integers.push(encode_integer(key)));
            }
            (SortColumn::RangeDistance { range_index }, _) => {
                for rows in rows.chunks(LABEL_GROUP_SIZE) {
                    let state = store.state.read();
                    let find_distance = |row| {
                        let document_id = plan
                            .layout
                            .find_document_id(&state, segment_id.locate_row(row))?;
                        ranges[range_index].distances.get(&document_id).copied()
                    };
                    integers.extend(
                        rows.iter()
                            .map(|&row| encode_integer(find_distance(row).map(encode_distance))),
                    );
                }
            }
            _ => {}
        }
        Ok((rows, integers))
    }
}

/// Keeps the least `count` of `integers`. Returns the greatest of them, if there are that many.
fn keep_least(integers: &mut Vec<u64>, count: usize) -> Option<u64> {
    let last_index = count
        .checked_sub(1)
        .filter(|&index| index < integers.len())?;
    integers.select_nth_unstable(last_index);
    integers.truncate(count);
    Some(integers[last_index])
}
