//! Proposes the hits of a search without KNN: all matches as bitmaps, and the first in sort order.

use super::order::{SortColumn, SortKey, SortPlan, SortValue};
use super::resolve::Proposal;
use super::view::{MatchScan, StripeView};
use super::{Hit, Interruption, Search};
use crate::keyspace::{DocumentId, ShardLayout, SlotAddress};
use parking_lot::RwLockReadGuard;
use roaring::RoaringBitmap;
use std::collections::BinaryHeap;
use std::ops::ControlFlow;

/// Without a sort order, up to this many matches are ordered by key, and more by storage address.
const MAX_KEY_ORDERED_COUNT: u64 = 4096;
/// Documents examined per acquisition of the publish lock.
const SLICE_DOCUMENT_COUNT: usize = 2048;

/// Which matches `context.hits` holds.
pub(super) enum Shortlist {
    /// None: the page is read from the bitmaps.
    Unordered,
    Complete,
    /// At least those that sort at or before this key.
    Through(SortKey<'static>),
}

impl Search<'_> {
    /// Fills `context.hits`.
    pub(super) fn propose_selection(&mut self) -> Result<Proposal, Interruption> {
        let stripe_count = self.store.state.read().keyspace.stripes.len();
        let mut matches = vec![RoaringBitmap::new(); stripe_count];
        let _ = MatchScan::default().visit_segments(
            self.store,
            self.plan,
            &self.ranges,
            |stripe, segment_index| {
                let slots =
                    (stripe.filter_index).select_matches(&self.plan.filter, segment_index, stripe);
                matches[stripe.stripe_index as usize] |= slots.into_owned();
                ControlFlow::Continue(())
            },
        )?;
        self.context.hits.clear();
        let is_ordered =
            self.plan.sort_plan.is_some() || count_matches(&matches) <= MAX_KEY_ORDERED_COUNT;
        let shortlist = if is_ordered && self.request.limit > 0 {
            self.create_shortlist(&matches)?
        } else {
            Shortlist::Unordered
        };
        Ok(Proposal::Selection { matches, shortlist })
    }

    /// A numeric order needs only the matches up to a value that enough of them do not exceed.
    fn create_shortlist(&mut self, matches: &[RoaringBitmap]) -> Result<Shortlist, Interruption> {
        let page_end = self.request.offset.saturating_add(self.request.limit);
        let hit_count = self.attempt.add_spare_hits(page_end);
        let Some(SortPlan {
            column: SortColumn::Number { field_index },
            is_descending,
        }) = self.plan.sort_plan
        else {
            return self.collect_first_matches(matches, hit_count);
        };
        // Keys hash uniformly, so the first stripe represents all of them.
        let state = self.store.state.read();
        let index = self
            .plan
            .open_view(&state)?
            .open_stripe(0, &[])
            .filter_index;
        let match_fraction = matches[0].len() as f64 / index.get_document_count() as f64;
        let is_useful = matches[0].len() as f64 > hit_count as f64 / match_fraction;
        let keys = is_useful
            .then(|| index.find_leading_keys(field_index, is_descending, &matches[0], hit_count));
        drop(state);
        let Some(keys) = keys.flatten() else {
            return self.collect_first_matches(matches, hit_count);
        };
        let mut leading_matches = vec![RoaringBitmap::new(); matches.len()];
        let visit_segment = |stripe: &StripeView, segment_index| {
            let stripe_index = stripe.stripe_index as usize;
            let slots = (stripe.filter_index).select_keys(field_index, &keys, segment_index);
            leading_matches[stripe_index] |= slots & &matches[stripe_index];
            ControlFlow::Continue(())
        };
        let _ = MatchScan::default().visit_segments(
            self.store,
            self.plan,
            &self.ranges,
            visit_segment,
        )?;
        let last_value = SortValue::from_integer(
            *if is_descending {
                keys.start()
            } else {
                keys.end()
            },
            is_descending,
        );
        match self.collect_first_matches(&leading_matches, hit_count)? {
            Shortlist::Through(key) if key.value <= last_value => Ok(Shortlist::Through(key)),
            _ => Err(Interruption::Restart),
        }
    }

    fn collect_first_matches(
        &mut self,
        matches: &[RoaringBitmap],
        hit_count: usize,
    ) -> Result<Shortlist, Interruption> {
        let mut first_matches: BinaryHeap<(SortKey, DocumentId)> = BinaryHeap::new();
        let mut addresses = iterate_addresses(matches).peekable();
        let mut state = self.store.state.read();
        while addresses.peek().is_some() {
            let view = self.plan.open_view(&state)?;
            for (stripe_index, slot_index) in addresses.by_ref().take(SLICE_DOCUMENT_COUNT) {
                let hit = Hit {
                    document_id: view.get_document_id(stripe_index, slot_index),
                    distance: 0.0,
                };
                let last_key = first_matches
                    .peek()
                    .filter(|_| first_matches.len() == hit_count)
                    .map(|(key, _)| key);
                let documents = state.keyspace.stripes[stripe_index as usize].get_documents();
                if documents.get_document(slot_index).is_none()
                    || last_key.is_some_and(|last_key| {
                        view.get_sort_value(hit, &self.ranges) > last_key.value
                    })
                {
                    continue;
                }
                let sort_key = view.get_sort_key(hit, &self.ranges);
                match last_key {
                    Some(last_key) if sort_key >= *last_key => continue,
                    Some(_) => drop(first_matches.pop()),
                    None => {}
                }
                first_matches.push((sort_key.into_owned(), hit.document_id));
            }
            RwLockReadGuard::bump(&mut state);
        }
        drop(state);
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

pub(super) fn count_matches(matches: &[RoaringBitmap]) -> u64 {
    matches.iter().map(RoaringBitmap::len).sum()
}

/// Yields (stripe index, slot index).
fn iterate_addresses(matches: &[RoaringBitmap]) -> impl Iterator<Item = (u32, u32)> {
    (0..).zip(matches).flat_map(|(stripe_index, slots)| {
        slots
            .iter()
            .map(move |slot_index| (stripe_index, slot_index))
    })
}

/// Lists the matches from `offset` on, by storage address.
pub(super) fn list_matches(
    layout: ShardLayout,
    matches: &[RoaringBitmap],
    offset: usize,
) -> impl Iterator<Item = Hit> {
    iterate_addresses(matches)
        .skip(offset)
        .map(move |(stripe_index, slot_index)| Hit {
            document_id: layout.get_document_id(SlotAddress {
                stripe_index,
                slot_index,
            }),
            distance: 0.0,
        })
}
