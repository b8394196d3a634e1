//! Keeps the buffers of finished searches for later ones, within a share of the budget of reads.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use vecgraft_model::{CommandError, SearchRequest, SearchResponse};
use vecgraft_store::{ExecuteReads, SearchContext, Store, get_reply_budget, measure_held_bytes};

/// The event loops together keep at most the budget divided by this, and so does the pool.
const BUDGET_DIVISOR: usize = 8;
/// Holds the buffers of an ordinary search.
const MIN_LIST_BYTES: usize = 1 << 20;

pub(super) struct SearchScratch {
    context: SearchContext,
    pub response: SearchResponse,
    /// At least what the buffers held when the list last took them.
    counted_bytes: usize,
    /// What searches have added since.
    added_bytes: usize,
    list_bytes: Arc<AtomicUsize>,
}

impl SearchScratch {
    /// Replaces the content of `response`.
    pub fn run_search(
        &mut self,
        store: &Store,
        request: &SearchRequest,
    ) -> Result<(), CommandError> {
        let (result, added_bytes) =
            measure_held_bytes(|| store.search(request, &mut self.context, &mut self.response));
        self.added_bytes += added_bytes;
        result
    }

    pub fn take_response(&mut self) -> SearchResponse {
        self.added_bytes = (self.added_bytes).saturating_sub(self.response.get_memory_bytes());
        std::mem::take(&mut self.response)
    }
}

impl Drop for SearchScratch {
    fn drop(&mut self) {
        self.list_bytes.fetch_sub(self.counted_bytes, Relaxed);
    }
}

#[derive(Default)]
pub(super) struct ScratchList {
    /// The most recently used is the last.
    idle: VecDeque<Box<SearchScratch>>,
    /// Includes the buffers that running searches have taken, whose meters count only their growth.
    byte_count: Arc<AtomicUsize>,
}

impl ScratchList {
    pub fn take_scratch(&mut self) -> Box<SearchScratch> {
        self.idle.pop_back().unwrap_or_else(|| {
            Box::new(SearchScratch {
                context: SearchContext::default(),
                response: SearchResponse::default(),
                counted_bytes: 0,
                added_bytes: size_of::<SearchScratch>(),
                list_bytes: self.byte_count.clone(),
            })
        })
    }

    /// `list_count` lists share the bound.
    pub fn return_scratch(&mut self, mut scratch: Box<SearchScratch>, list_count: usize) {
        let added_bytes = std::mem::take(&mut scratch.added_bytes);
        if added_bytes == 0 {
            return self.idle.push_back(scratch);
        }
        let max_bytes = (get_reply_budget() / BUDGET_DIVISOR / list_count).max(MIN_LIST_BYTES);
        if scratch.counted_bytes + added_bytes <= max_bytes {
            scratch.counted_bytes += added_bytes;
            self.byte_count.fetch_add(added_bytes, Relaxed);
            self.idle.push_back(scratch);
            while self.byte_count.load(Relaxed) > max_bytes && self.idle.pop_front().is_some() {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_the_latest_buffers_within_the_bound_of_the_list() {
        let mut list = ScratchList::default();
        let mut run_searches = |added_bytes: &[usize]| {
            let scratches = Vec::from_iter(added_bytes.iter().map(|_| list.take_scratch()));
            for (mut scratch, &byte_count) in scratches.into_iter().zip(added_bytes) {
                scratch.added_bytes = byte_count;
                list.return_scratch(scratch, usize::MAX);
            }
            let sizes = Vec::from_iter(list.idle.iter().map(|own| own.counted_bytes >> 10));
            assert_eq!(
                list.byte_count.load(Relaxed) >> 10,
                sizes.iter().sum::<usize>()
            );
            sizes
        };
        assert_eq!(run_searches(&[100 << 10, 2 << 20, 300 << 10]), [100, 300]);
        assert_eq!(run_searches(&[0]), [100, 300]);
        assert_eq!(run_searches(&[700 << 10]), [1000]);
        assert_eq!(run_searches(&[100 << 10]), [0; 0]);
    }
}
