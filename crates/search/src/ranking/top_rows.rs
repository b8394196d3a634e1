//! Keeps the rows with the highest scores.
//!
//! Of equal scores, nodes come first, by `SlotIndex`. The order of the other documents needs their keys,
//! so all that tie with the last hit are kept. Stripe groups are ranges of the key hash, which limits
//! those to one group.

use crate::view::{NODE_PARTITION_INDEX, RowAddress};
use std::cmp::Reverse;
use vecgraft_model::CommandError;
use vecgraft_state::reply_budget::check_read_memory;

#[derive(Clone, Copy)]
pub(super) struct Entry {
    /// Not negative, so its bits have its order.
    pub score: f64,
    pub address: RowAddress,
}

/// Smaller ranks come first.
type Rank = (Reverse<u64>, usize, u32);

pub(super) struct TopRows {
    /// Positive.
    hit_count: usize,
    /// If set, all groups count as one.
    pub orders_ties_by_key: bool,
    entries: Vec<Entry>,
    /// The entry of rank `hit_count - 1` at the last `discard_late_entries`.
    last_entry: Option<Entry>,
    /// The number of entries that it left.
    kept_count: usize,
}

fn compute_rank(entry: &Entry, orders_ties_by_key: bool) -> Rank {
    let score = Reverse(entry.score.to_bits());
    match entry.address.partition_index {
        NODE_PARTITION_INDEX => (score, NODE_PARTITION_INDEX, entry.address.row),
        _ if orders_ties_by_key => (score, usize::MAX, 0),
        partition_index => (score, partition_index, 0),
    }
}

impl TopRows {
    pub fn new(hit_count: usize, orders_ties_by_key: bool) -> Self {
        Self {
            hit_count,
            orders_ties_by_key,
            entries: Vec::new(),
            last_entry: None,
            kept_count: 0,
        }
    }

    fn get_rank(&self, entry: &Entry) -> Rank {
        compute_rank(entry, self.orders_ties_by_key)
    }

    pub fn is_tied(&self, left: &Entry, right: &Entry) -> bool {
        self.get_rank(left) == self.get_rank(right)
    }

    /// Returns the least score with which the row at `address`, or a later one, can be a hit.
    pub fn get_min_score(&self, address: RowAddress) -> f64 {
        self.last_entry.map_or(0.0, |last| {
            match self.get_rank(&Entry { address, ..last }) <= self.get_rank(&last) {
                true => last.score,
                false => last.score.next_up(),
            }
        })
    }

    /// Each row must be added at most once.
    pub fn add_entries(
        &mut self,
        entries: impl Iterator<Item = Entry>,
    ) -> Result<(), CommandError> {
        self.entries.extend(entries);
        check_read_memory()?;
        // A discard takes linear time, so a long list must have grown by a fraction.
        if self.entries.len() >= self.hit_count
            && self.entries.len() > self.kept_count + self.kept_count / 16
        {
            self.discard_late_entries();
        }
        Ok(())
    }

    fn discard_late_entries(&mut self) {
        let orders_ties_by_key = self.orders_ties_by_key;
        let get_rank = |entry: &Entry| compute_rank(entry, orders_ties_by_key);
        let last = *(self.entries)
            .select_nth_unstable_by_key(self.hit_count - 1, get_rank)
            .1;
        (self.entries).retain(|entry| get_rank(entry) <= get_rank(&last));
        (self.last_entry, self.kept_count) = (Some(last), self.entries.len());
    }

    pub fn sort_entries(&mut self) {
        let orders_ties_by_key = self.orders_ties_by_key;
        (self.entries).sort_unstable_by_key(|entry| compute_rank(entry, orders_ties_by_key));
    }

    pub fn get_entries(&self) -> &[Entry] {
        &self.entries
    }
}
