//! Access to one index's documents and filter indexes under the publish lock.

use super::plan::SearchPlan;
use super::range::RangeMatches;
use super::{Interruption, Store};
use crate::catalog::IndexEntry;
use crate::document::{Document, FieldValue};
use crate::keyspace::{DocumentId, IndexedDocument, SlotAddress, Stripe};
use crate::store::State;
use parking_lot::RwLockReadGuard;
use roaring::RoaringBitmap;
use std::ops::ControlFlow;
use vecgraft_filter::{DocumentFields, DocumentSource, FilterIndex};
use vecgraft_memory::prefetch_cache_line;
use vecgraft_model::NodeId;

/// Keys hash uniformly, so a few stripes represent all of them.
const ESTIMATE_STRIPE_COUNT: usize = 4;

#[derive(Clone, Copy)]
pub(super) struct IndexView<'a> {
    pub state: &'a State,
    pub plan: &'a SearchPlan,
    pub index: &'a IndexEntry,
    /// Index of `index` in the catalog.
    pub index_number: usize,
}

pub(super) struct StripeView<'a> {
    pub stripe_index: u32,
    pub filter_index: &'a FilterIndex,
    stripe: &'a Stripe,
    index: &'a IndexEntry,
    ranges: &'a [RangeMatches],
}

impl<'a> IndexView<'a> {
    #[inline]
    pub fn open_stripe(&self, stripe_index: u32, ranges: &'a [RangeMatches]) -> StripeView<'a> {
        let stripe = &self.state.keyspace.stripes[stripe_index as usize];
        let filter_index = stripe.get_filter_index(self.index_number);
        StripeView {
            stripe_index,
            filter_index,
            stripe,
            index: self.index,
            ranges,
        }
    }

    #[inline]
    pub fn get_address(&self, document_id: DocumentId) -> SlotAddress {
        self.state.keyspace.layout.get_slot_address(document_id)
    }

    #[inline]
    pub fn get_document_id(&self, stripe_index: u32, slot_index: u32) -> DocumentId {
        self.state.keyspace.layout.get_document_id(SlotAddress {
            stripe_index,
            slot_index,
        })
    }

    /// `document_id` must exist at the view's position.
    #[inline]
    pub fn get_document(&self, document_id: DocumentId) -> Document<'a> {
        self.state
            .keyspace
            .get_document(document_id)
            .expect("a hit's document must exist")
    }

    /// `document_id` must be a member of the index.
    #[inline]
    pub fn matches_filter(&self, document_id: DocumentId, ranges: &[RangeMatches]) -> bool {
        let address = self.get_address(document_id);
        let stripe = self.open_stripe(address.stripe_index, ranges);
        stripe
            .filter_index
            .matches_document(&self.plan.filter, address.slot_index, &stripe)
    }

    /// Issues all prefetches together, so that their page walks overlap.
    #[inline]
    pub fn prefetch_filter_checks(&self, document_ids: impl Iterator<Item = DocumentId>) {
        let mut addresses = Vec::with_capacity(document_ids.size_hint().1.unwrap_or(0));
        for document_id in document_ids {
            let address = self.get_address(document_id);
            let index = self.open_stripe(address.stripe_index, &[]).filter_index;
            index.append_check_addresses(&self.plan.filter, address.slot_index, &mut addresses);
        }
        addresses.into_iter().for_each(prefetch_cache_line);
    }

    pub fn estimate_match_count(&self, ranges: &[RangeMatches]) -> f64 {
        let stripe_count = self.state.keyspace.stripes.len();
        let sample_count = stripe_count.min(ESTIMATE_STRIPE_COUNT);
        let sample_matches = (0..sample_count as u32).map(|stripe_index| {
            let stripe = self.open_stripe(stripe_index, ranges);
            stripe
                .filter_index
                .estimate_match_count(&self.plan.filter, &stripe)
        });
        sample_matches.sum::<f64>() * stripe_count as f64 / sample_count as f64
    }
}

fn find_inline_value<'a>(
    document: Document<'a>,
    index: &IndexEntry,
    field_index: usize,
) -> Option<&'a [u8]> {
    match document.find_field(&index.definition.fields[field_index].identifier)? {
        FieldValue::Inline(value) => Some(value),
        FieldValue::Vector(_) => None,
    }
}

impl DocumentSource for StripeView<'_> {
    fn get_value(&self, slot_index: u32, field_index: usize) -> Option<&[u8]> {
        find_inline_value(
            self.stripe.get_documents().get_document(slot_index)?,
            self.index,
            field_index,
        )
    }

    fn get_node_id(&self, slot_index: u32, field_index: usize) -> Option<NodeId> {
        let document = self.stripe.get_documents().get_document(slot_index)?;
        IndexedDocument {
            document,
            index: self.index,
        }
        .get_node_id(field_index)
    }

    fn get_range_matches(&self, range_index: usize) -> Option<&RoaringBitmap> {
        self.ranges
            .get(range_index)?
            .slots
            .get(self.stripe_index as usize)
    }
}

/// A scan of all documents that match a plan's filter, one segment of one stripe at a time.
#[derive(Default)]
pub(super) struct MatchScan {
    stripe_index: u32,
    segment_index: usize,
}

impl MatchScan {
    /// Calls `visit` with the stripe and index of each further segment, and lets a waiting `apply`
    /// run between segments. Returns `Break` if `visit` does; the scan can then be continued.
    pub fn visit_segments(
        &mut self,
        store: &Store,
        plan: &SearchPlan,
        ranges: &[RangeMatches],
        mut visit: impl FnMut(&StripeView, usize) -> ControlFlow<()>,
    ) -> Result<ControlFlow<()>, Interruption> {
        let mut state = store.state.read();
        while (self.stripe_index as usize) < state.keyspace.stripes.len() {
            let stripe = plan
                .open_view(&state)?
                .open_stripe(self.stripe_index, ranges);
            if self.segment_index >= stripe.filter_index.get_segment_count() {
                (self.stripe_index, self.segment_index) = (self.stripe_index + 1, 0);
                continue;
            }
            self.segment_index += 1;
            if visit(&stripe, self.segment_index - 1).is_break() {
                return Ok(ControlFlow::Break(()));
            }
            RwLockReadGuard::bump(&mut state);
        }
        Ok(ControlFlow::Continue(()))
    }
}
