//! Proposes the hits of a search without KNN: all matches as bitmaps, and the first in sort order.

use crate::order::{SortColumn, SortKey, SortPlan, SortValue, compute_sort_key};
use crate::resolve::Proposal;
use crate::view::{PartitionReader, RowLayout, RowSets, visit_partitions};
use crate::{Hit, Interruption, Search};
use roaring::RoaringBitmap;
use smallvec::SmallVec;
use std::collections::BinaryHeap;
use std::ops::RangeInclusive;
use vecgraft_filter::IndexReader;
use vecgraft_state::keyspace::DocumentId;
use vecgraft_state::reply_budget::ReplyCharge;

/// The rows whose documents a sort reads in one hold of the publish lock.
const SORTED_GROUP_SIZE: usize = 32;

pub(crate) type RowGroup = SmallVec<[u32; SORTED_GROUP_SIZE]>;

/// Which matches `context.hits` holds.
pub(crate) enum Shortlist {
    /// None: the page is empty, or is read from the bitmaps.
    Unordered,
    Complete,
    /// At least those that sort at or before this key.
    Through(SortKey<'static>),
}

impl Search<'_> {
    /// Fills `context.hits`.
    pub(crate) fn propose_selection(
        &mut self,
        layout: RowLayout,
    ) -> Result<Proposal, Interruption> {
        let matches = self.select_rows(layout, |partition, segment_index| {
            self.plan.filter.select_matches(partition, segment_index)
        })?;
        self.context.hits.clear();
        let shortlist = match self.plan.sort_plan.filter(|_| self.request.limit > 0) {
            Some(sort_plan) => self.create_shortlist(layout, sort_plan, &matches)?,
            None => Shortlist::Unordered,
        };
        Ok(Proposal::Selection { matches, shortlist })
    }

    fn select_rows(
        &self,
        layout: RowLayout,
        select_segment: impl Fn(&mut PartitionReader, usize) -> RoaringBitmap,
    ) -> Result<RowSets, Interruption> {
        let mut rows = layout.create_sets();
        visit_partitions(self.store, self.plan, &self.ranges, |partition| {
            (0..partition.get_segment_count()).try_for_each(|segment_index| {
                rows[partition.partition_index] |= select_segment(partition, segment_index);
                partition.finish_step()
            })
        })?;
        Ok(rows)
    }

    /// A numeric order needs only the matches up to a value that enough of them do not exceed.
    fn create_shortlist(
        &mut self,
        layout: RowLayout,
        sort_plan: SortPlan,
        matches: &[RoaringBitmap],
    ) -> Result<Shortlist, Interruption> {
        let page_end = self.request.offset.saturating_add(self.request.limit);
        let (hit_count, is_descending) = (
            self.attempt.add_spare_hits(page_end),
            sort_plan.is_descending,
        );
        let SortColumn::Number { field_index } = sort_plan.column else {
            return self.collect_first_matches(sort_plan, matches, hit_count);
        };
        let Some(keys) = self.find_leading_keys(field_index, is_descending, matches, hit_count)?
        else {
            return self.collect_first_matches(sort_plan, matches, hit_count);
        };
        let leading_matches = self.select_rows(layout, |partition, segment_index| {
            let index = partition
                .get_index()
                .expect("a visited segment must have a filter index");
            index.select_keys(field_index, &keys, segment_index)
                & &matches[partition.partition_index]
        })?;
        let last_value = SortValue::from_integer(
            *if is_descending {
                keys.start()
            } else {
                keys.end()
            },
            is_descending,
        );
        match self.collect_first_matches(sort_plan, &leading_matches, hit_count)? {
            Shortlist::Through(key) if key.value <= last_value => Ok(Shortlist::Through(key)),
            _ => Err(Interruption::Restart),
        }
    }

    /// Returns keys that at least `hit_count` matches have, if finding them costs less than it saves.
    fn find_leading_keys(
        &self,
        field_index: usize,
        is_descending: bool,
        matches: &[RoaringBitmap],
        hit_count: usize,
    ) -> Result<Option<RangeInclusive<u64>>, Interruption> {
        let largest_index = (0..matches.len()).max_by_key(|&index| matches[index].len());
        let mut keys = None;
        visit_partitions(self.store, self.plan, &[], |partition| {
            let is_largest = Some(partition.partition_index) == largest_index;
            if let Some(index) = partition.get_index().filter(|_| is_largest) {
                let rows = &matches[partition.partition_index];
                let match_fraction = rows.len() as f64 / index.get_document_count() as f64;
                // The keys hold about `hit_count` matches in each segment, and the rows between them.
                let visited_count =
                    hit_count as f64 * index.get_segment_count() as f64 / match_fraction;
                if visited_count < rows.len() as f64 {
                    keys = index.find_leading_keys(field_index, is_descending, rows, hit_count);
                }
            }
            Ok(())
        })?;
        Ok(keys)
    }

    fn collect_first_matches(
        &mut self,
        sort_plan: SortPlan,
        matches: &[RoaringBitmap],
        hit_count: usize,
    ) -> Result<Shortlist, Interruption> {
        let mut first_matches: BinaryHeap<(SortKey, DocumentId)> = BinaryHeap::new();
        let (mut charge, mut byte_count) = (ReplyCharge::default(), 0);
        visit_partitions(self.store, self.plan, &[], |reader| {
            let mut rows = matches[reader.partition_index].iter().peekable();
            while rows.peek().is_some() {
                reader.finish_step()?;
                let last_key = first_matches
                    .peek()
                    .filter(|_| first_matches.len() == hit_count);
                let mut group = RowGroup::from_iter(rows.by_ref().take(SORTED_GROUP_SIZE));
                if let Some((last_key, _)) = last_key {
                    reader.remove_later_rows(sort_plan, &self.ranges, &last_key.value, &mut group);
                }
                if group.is_empty() {
                    continue;
                }
                let state = self.store.state.read();
                let document_ids = SmallVec::<[_; SORTED_GROUP_SIZE]>::from_iter(
                    (group.iter()).filter_map(|&row| reader.find_document_id(&state, row)),
                );
                let keyspace = &state.keyspace;
                keyspace.prefetch_documents(document_ids.iter().copied());
                for document_id in document_ids {
                    let Some(document) = keyspace.get_document(document_id) else {
                        continue;
                    };
                    let hit = Hit {
                        document_id,
                        distance: 0.0,
                    };
                    let key =
                        compute_sort_key(Some(sort_plan), self.index, hit, &self.ranges, document);
                    if first_matches.len() == hit_count {
                        if first_matches
                            .peek()
                            .is_some_and(|(last_key, _)| key >= *last_key)
                        {
                            continue;
                        }
                        byte_count -= first_matches.pop().map_or(0, |(key, _)| key.count_bytes());
                    }
                    byte_count += key.count_bytes();
                    charge.grow_to(byte_count)?;
                    first_matches.push((key.into_owned(), document_id));
                }
            }
            Ok(())
        })?;
        let hits = first_matches.iter().map(|&(_, document_id)| Hit {
            document_id,
            distance: 0.0,
        });
        self.context.hits.extend(hits);
        let is_truncated = first_matches.len() == hit_count;
        Ok(first_matches
            .pop()
            .filter(|_| is_truncated)
            .map_or(Shortlist::Complete, |(key, _)| Shortlist::Through(key)))
    }
}

pub(crate) fn count_matches(matches: &[RoaringBitmap]) -> u64 {
    matches.iter().map(RoaringBitmap::len).sum()
}
