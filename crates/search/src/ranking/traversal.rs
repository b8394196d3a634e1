//! Finds the matches with the highest scores, one segment at a time.
//!
//! The scores so far decide which postings of a segment are read. Its candidates are scored in growing
//! groups, and selected again whenever a higher least score halves them.

use super::list_pinned_segments;
use super::top_rows::{Entry, TopRows};
use crate::changed_rows::RowChanges;
use crate::selection::Matches;
use crate::view::{PartitionReader, Partitions, SegmentId};
use crate::{Interruption, Search};
use roaring::RoaringBitmap;
use std::borrow::Cow;
use std::ops::Range;
use vecgraft_filter::{Scorer, SegmentLists, get_segment_rows};

/// With up to this many matches, the ties among documents without the row field are ordered by key.
const MAX_KEY_ORDERED_COUNT: usize = 128;
const FIRST_GROUP_SIZE: usize = 32;
/// Up to this many rows are scored without a look for fewer candidates.
const MAX_UNPLANNED_ROW_COUNT: usize = 16;
/// Listing a match costs about as much as scoring this many candidates, or checking one.
const MATCH_COST: usize = 2;

/// The search of one segment.
struct SegmentScan<'a, 'p> {
    id: SegmentId,
    reader: &'a mut PartitionReader<'p>,
    /// Exact for the unchanged rows.
    matches: Option<Cow<'a, RoaringBitmap>>,
    /// Exact if there are `matches`.
    match_count: usize,
    lists: Option<SegmentLists>,
}

impl Search<'_> {
    /// Fills `context.hits` with the matches that have the given `ranks`, and returns their scores.
    /// `matches` is `None` if the search has not counted them.
    pub(crate) fn rank_matches(
        &mut self,
        matches: Option<&Matches>,
        ranks: Range<usize>,
    ) -> Result<Vec<f64>, Interruption> {
        self.context.hits.clear();
        let total_count = matches.map_or(usize::MAX, Matches::count_rows);
        if ranks.start >= ranks.end.min(total_count) {
            return Ok(Vec::new());
        }
        let mut top_rows = TopRows::new(ranks.end, total_count <= MAX_KEY_ORDERED_COUNT);
        let mut changes = RowChanges::new(self.plan);
        let mut partitions = Partitions::open_readers(self.store, self.plan, &[])?;
        let segments = match matches {
            Some(matches) => matches.list_counts(),
            None => self.estimate_segment_counts(&mut partitions, &mut changes)?,
        };
        for (id, match_count) in segments {
            let mut scan = SegmentScan {
                id,
                reader: partitions.get_reader(id.partition_index)?,
                matches: (matches.and_then(|own| own.listed.0.get(&id))).map(Cow::Borrowed),
                match_count,
                lists: None,
            };
            self.rank_segment(&mut scan, &mut changes, &mut top_rows)?;
        }
        partitions.finish_reads()?;
        top_rows.sort_entries();
        let entries = top_rows.get_entries();
        let ranks = ranks.start.min(entries.len())..ranks.end.min(entries.len());
        self.list_ranked_hits(&top_rows, ranks.clone())?;
        let scale_score = |entry: &Entry| self.scale_score(entry.score, entries[0].score);
        Ok(entries[ranks].iter().map(scale_score).collect())
    }

    /// The counts only choose between exact methods, so they need not be those of the position.
    fn estimate_segment_counts(
        &mut self,
        partitions: &mut Partitions,
        changes: &mut RowChanges,
    ) -> Result<Vec<(SegmentId, usize)>, Interruption> {
        let ids = list_pinned_segments(partitions, self.undo, self.catalog, changes)?;
        let mut segments = Vec::with_capacity(ids.len());
        for ids in ids.chunk_by(|left, right| left.partition_index == right.partition_index) {
            let reader = partitions.get_reader(ids[0].partition_index)?;
            let match_count = self.plan.filter.estimate_match_count(reader) as usize / ids.len();
            segments.extend(ids.iter().map(|&id| (id, match_count)));
        }
        Ok(segments)
    }

    fn rank_segment(
        &mut self,
        scan: &mut SegmentScan,
        changes: &mut RowChanges,
        top_rows: &mut TopRows,
    ) -> Result<(), Interruption> {
        let (scorer, filter, id) = (self.get_scorer(), &self.plan.filter, scan.id);
        let segment_rows = get_segment_rows(id.segment_index);
        let (mut next_row, mut group_size) = (*segment_rows.start(), FIRST_GROUP_SIZE);
        let (mut candidates, mut remaining_count) = (Cow::default(), usize::MAX);
        let (mut planned_score, mut added_rows, mut rows) = (None, Vec::new(), Vec::new());
        loop {
            let min_score = top_rows.get_min_score(id.locate_row(next_row));
            if remaining_count > group_size
                && planned_score.replace(min_score) != Some(min_score)
                && let Some(rows) = self.select_candidates(scan, min_score, remaining_count / 2)
            {
                remaining_count = rows.range_cardinality(next_row..) as usize;
                candidates = rows;
            }
            rows.resize(remaining_count.min(group_size), 0);
            _ = candidates.range(next_row..).next_many(&mut rows);
            let Some(&last_row) = rows.last() else { break };
            let scores = scorer.score_rows(scan.reader, &rows);
            let mut entries = Vec::from_iter(
                (rows.iter().zip(scores))
                    .filter(|&(_, score)| score >= min_score)
                    .map(|(&row, score)| Entry {
                        score,
                        address: id.locate_row(row),
                    }),
            );
            if scan.matches.is_none() {
                filter.retain_matches(scan.reader, &mut entries, |entry| entry.address.row);
            }
            self.undo.read_new_steps()?;
            changes.add_steps(self.undo, self.catalog);
            entries.retain(|entry| !changes.rows[id.partition_index].contains(entry.address.row));
            added_rows.extend(entries.iter().map(|entry| entry.address.row));
            top_rows.add_entries(entries.into_iter())?;
            remaining_count -= rows.len();
            if remaining_count == 0 {
                break;
            }
            (next_row, group_size) = (last_row + 1, (2 * group_size).min(Scorer::MAX_ROW_COUNT));
            scan.reader.finish_step()?;
        }
        self.undo.read_new_steps()?;
        changes.add_steps(self.undo, self.catalog);
        let old_entries = (changes.rows[id.partition_index].range(segment_rows))
            .filter(|row| added_rows.binary_search(row).is_err())
            .filter_map(|row| {
                let address = id.locate_row(row);
                let document = changes.find_old_document(self.undo, address)?;
                (filter.matches_fields(&self.index.definition, &document, |_| false)).then(|| {
                    let score = scorer.score_document(&document);
                    Entry { score, address }
                })
            });
        Ok(top_rows.add_entries(old_entries)?)
    }

    /// Returns rows that include each unchanged match with `min_score`, unless that would be more than
    /// `max_count`. They are all matches if `scan` has those afterwards.
    fn select_candidates<'a>(
        &self,
        scan: &mut SegmentScan<'a, '_>,
        min_score: f64,
        max_count: usize,
    ) -> Option<Cow<'a, RoaringBitmap>> {
        let (scorer, segment_index) = (self.get_scorer(), scan.id.segment_index);
        let mut plan = None;
        if min_score > 0.0 && (scan.matches.is_none() || scan.match_count > MAX_UNPLANNED_ROW_COUNT)
        {
            let lists = (scan.lists)
                .get_or_insert_with(|| scorer.measure_lists(scan.reader, segment_index));
            plan = scorer.plan_candidates(lists, min_score);
        }
        let candidate_count = plan.as_ref().map_or(usize::MAX, |plan| plan.row_count);
        if candidate_count.min(scan.match_count) > max_count {
            return None;
        }
        if scan.matches.is_none() && candidate_count / MATCH_COST > scan.match_count {
            let matches = self.plan.filter.select_matches(scan.reader, segment_index);
            (scan.match_count, scan.matches) = (matches.len() as usize, Some(Cow::Owned(matches)));
        }
        let (Some(plan), Some(lists)) = (plan, &scan.lists) else {
            return scan.matches.clone();
        };
        let mut select_rows = || scorer.select_candidates(scan.reader, lists, &plan);
        Some(match &scan.matches {
            None => Cow::Owned(select_rows()),
            Some(matches) if candidate_count / MATCH_COST > scan.match_count => matches.clone(),
            Some(matches) => Cow::Owned(select_rows() & &**matches),
        })
    }
}
