//! Reads documents, and keeps those that come first in sort order.

use super::Shortlist;
use crate::order::{SortKey, SortPlan, SortValue, compute_sort_key};
use crate::selection::SegmentRows;
use crate::view::{DOCUMENT_GROUP_SIZE, RowAddress};
use crate::{Hit, Interruption, Search};
use smallvec::SmallVec;
use vecgraft_state::cancellation::check_cancellation;
use vecgraft_state::keyspace::DocumentId;

/// Late matches are discarded once they are `hit_count` divided by this, in constant time for each.
const SPARE_DIVISOR: usize = 4;

pub(super) struct ShortlistBuilder<'a> {
    pub search: &'a Search<'a>,
    pub sort_plan: SortPlan,
    pub hit_count: usize,
    /// The caller adds no unchanged match with a later value.
    last_value: SortValue<'static>,
    /// Unsorted. If `is_full`, the last of the first `hit_count` is the latest.
    first_matches: Vec<(SortKey<'static>, DocumentId)>,
    is_full: bool,
}

fn create_hit(document_id: DocumentId) -> Hit {
    Hit {
        document_id,
        distance: 0.0,
    }
}

impl<'a> ShortlistBuilder<'a> {
    pub fn new(
        search: &'a Search<'a>,
        sort_plan: SortPlan,
        hit_count: usize,
        last_value: SortValue<'static>,
    ) -> Self {
        Self {
            search,
            sort_plan,
            hit_count: hit_count.max(1),
            last_value,
            first_matches: Vec::new(),
            is_full: false,
        }
    }

    /// Returns the key that a further hit must precede, once there are enough.
    pub fn get_last_key(&self) -> Option<&SortKey<'static>> {
        (self.is_full).then(|| &self.first_matches[self.hit_count - 1].0)
    }

    /// Keeps the first `hit_count` matches, with the latest of them at the end.
    fn discard_late_matches(&mut self) {
        let kept_count = self.first_matches.len().min(self.hit_count);
        if let Some(last_index) = kept_count.checked_sub(1) {
            self.first_matches.select_nth_unstable(last_index);
        }
        self.first_matches.truncate(self.hit_count);
        self.is_full = kept_count == self.hit_count;
    }

    pub fn add_all_rows(&mut self, rows: &SegmentRows) -> Result<(), Interruption> {
        let mut addresses = (rows.0.iter())
            .flat_map(|(segment_id, rows)| rows.iter().map(|row| segment_id.locate_row(row)))
            .peekable();
        while addresses.peek().is_some() {
            let group = addresses.by_ref().take(DOCUMENT_GROUP_SIZE);
            self.add_group(&SmallVec::<[_; DOCUMENT_GROUP_SIZE]>::from_iter(group))?;
        }
        Ok(())
    }

    /// Reads the documents of a few rows in one hold of the publish lock.
    pub fn add_group(&mut self, addresses: &[RowAddress]) -> Result<(), Interruption> {
        check_cancellation()?;
        let Search {
            store,
            plan,
            index,
            ranges,
            ..
        } = self.search;
        let state = store.state.read();
        for (document_id, document) in (plan
            .layout
            .find_documents(&state, addresses.iter().copied()))
        .flatten()
        {
            let hit = create_hit(document_id);
            let key = compute_sort_key(Some(self.sort_plan), index, hit, ranges, document);
            if (self.get_last_key())
                .map_or_else(|| key.value > self.last_value, |last| key >= *last)
            {
                continue;
            }
            self.first_matches.push((key.into_owned()?, document_id));
        }
        drop(state);
        let spare_count = usize::from(self.is_full) * self.hit_count.div_ceil(SPARE_DIVISOR);
        if self.first_matches.len() >= self.hit_count + spare_count {
            self.discard_late_matches();
        }
        Ok(())
    }

    pub fn finish_shortlist(
        mut self,
        skipped_rows: SegmentRows,
        first_value: SortValue<'static>,
    ) -> Result<(Shortlist, Vec<Hit>), Interruption> {
        self.discard_late_matches();
        let hits = Vec::from_iter(self.first_matches.iter().map(|&(_, id)| create_hit(id)));
        let last_key = match (self.get_last_key(), &self.last_value) {
            (None, SortValue::Missing) => None,
            _ => Some(self.first_matches.pop().ok_or(Interruption::Restart)?.0),
        };
        Ok((
            Shortlist {
                skipped_rows,
                first_value,
                last_key,
            },
            hits,
        ))
    }
}
