//! How the histories of one cluster are related, and which addresses have been its voters. No I/O.
//!
//! Invariants: a history supersedes only its ancestors, and its id exceeds all of theirs. Two
//! histories of which neither descends from the other are *siblings*, whatever their ids.

use crate::addresses::Addresses;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use vecgraft_model::{NodeAddress, Position};

/// 0 until the first `FAILOVER FORCE`. Then the number of forces, followed by `RANDOM_BIT_COUNT`
/// random bits.
pub type HistoryId = u64;
/// The voters of each sibling history.
pub type Siblings = BTreeMap<HistoryId, Addresses>;

const RANDOM_BIT_COUNT: u32 = 48;
/// 0.3.0 and earlier releases used times as ids, each of which superseded all lower ones.
const MIN_RANDOM_ID: HistoryId = 1 << RANDOM_BIT_COUNT;
/// Each entry header holds the ancestors. A forgotten one counts as a sibling, which is safe.
const MAX_ANCESTOR_COUNT: usize = 64;
const MAX_FORMER_VOTER_COUNT: usize = 64;
/// Beyond it, the oldest two ranges merge, so that the positions between them are refused too.
const MAX_SKIPPED_RANGE_COUNT: usize = 64;

/// The sibling histories that a node has met.
#[derive(Default)]
pub struct Forks {
    pub siblings: Siblings,
    /// The positions that they can have used.
    pub positions: Vec<Range<Position>>,
}

#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize, Deserialize, Encode, Decode)]
#[cbor(transparent)]
pub struct HistorySet(#[n(0)] BTreeSet<HistoryId>);

impl HistorySet {
    /// Returns the ancestors of a history that 0.3.0 or an earlier release has begun.
    pub fn list_released_ancestors(id: HistoryId) -> Self {
        Self(id.checked_sub(1).into_iter().collect())
    }

    pub fn contains_id(&self, id: HistoryId) -> bool {
        match id < MIN_RANDOM_ID {
            true => self.0.range(id..MIN_RANDOM_ID).next().is_some(),
            false => self.0.contains(&id),
        }
    }

    pub fn insert_id(&mut self, id: HistoryId) {
        self.0.insert(id);
        if let Some(&oldest_id) = self.0.range(MIN_RANDOM_ID..).nth_back(MAX_ANCESTOR_COUNT) {
            self.0.remove(&oldest_id);
        }
    }

    pub fn insert_set(&mut self, other: &Self) {
        other.0.iter().for_each(|id| self.insert_id(*id));
    }

    /// Returns an id for a history that descends from all in this set.
    pub fn create_descendant_id(&self, random_bits: u64) -> HistoryId {
        let force_count = self.0.last().map_or(0, |id| id >> RANDOM_BIT_COUNT) + 1;
        let first_id = force_count.checked_mul(MIN_RANDOM_ID);
        first_id.expect("force_count must be below 65536") + random_bits % MIN_RANDOM_ID
    }
}

/// The part of an entry header that outlasts the membership.
#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize, Deserialize, Encode, Decode)]
pub struct Ancestry {
    #[n(0)]
    pub ancestor_ids: HistorySet,
    /// The siblings that a primary has met. A history with any refuses the writes of clients.
    #[n(1)]
    pub siblings: Siblings,
    /// Removed voters and the nodes that a force has superseded, oldest first. An old disk at such
    /// an address can lead at any later time.
    #[n(2)]
    pub former_voters: Vec<NodeAddress>,
    /// Counts the changes of `former_voters`. If two groups of one history name each other there,
    /// the one with the lower count has the old disks.
    #[n(3)]
    pub revision: u64,
    /// The positions that another history can have used. This one may have used them too, except for
    /// the last range, which its latest force has skipped.
    #[n(4)]
    pub skipped_positions: Vec<Range<Position>>,
}

impl Ancestry {
    /// Forgets the nodes of the cluster from whose data a new one is formed.
    pub fn into_new_cluster(self) -> Self {
        Self {
            ancestor_ids: self.ancestor_ids,
            ..Self::default()
        }
    }

    /// Makes `addresses` former voters, except for `voters`, which cease to be such.
    pub fn record_voters(&mut self, addresses: &Addresses, voters: &Addresses) {
        let mut former_voters = self.former_voters.clone();
        let is_new = |address: &&NodeAddress| !self.former_voters.contains(address);
        former_voters.extend(addresses.iter().filter(is_new).cloned());
        former_voters.retain(|address| !voters.contains(address));
        former_voters.drain(..former_voters.len().saturating_sub(MAX_FORMER_VOTER_COUNT));
        self.revision += u64::from(former_voters != self.former_voters);
        self.former_voters = former_voters;
    }

    /// Adds the positions that a force skips.
    pub fn record_skipped_positions(&mut self, range: Range<Position>) {
        self.merge_ranges();
        self.skipped_positions.push(range);
    }

    /// Adds positions of another history, which this one may use too.
    pub fn record_other_positions(&mut self, ranges: &[Range<Position>]) {
        let latest_force = self.skipped_positions.pop();
        self.skipped_positions.extend_from_slice(ranges);
        self.merge_ranges();
        self.skipped_positions.extend(latest_force);
    }

    /// Leaves capacity for one more range.
    fn merge_ranges(&mut self) {
        let ranges = &mut self.skipped_positions;
        ranges.retain(|range| !range.is_empty());
        ranges.sort_by_key(|range| range.start);
        ranges.dedup_by(|next, previous| {
            let overlaps = next.start <= previous.end;
            if overlaps {
                previous.end = previous.end.max(next.end);
            }
            overlaps
        });
        while ranges.len() >= MAX_SKIPPED_RANGE_COUNT {
            ranges[0].end = ranges.remove(1).end;
        }
    }

    /// Returns `range` without the positions that this history has certainly not used.
    pub fn list_used_positions(&self, range: Range<Position>) -> Vec<Range<Position>> {
        let unused = self.skipped_positions.last().cloned().unwrap_or_default();
        let parts = [
            range.start..range.end.min(unused.start),
            range.start.max(unused.end)..range.end,
        ];
        parts.into_iter().filter(|part| !part.is_empty()).collect()
    }

    /// Adds the siblings in `forks` that are neither `own_id` nor its ancestors.
    pub fn record_siblings(&mut self, own_id: HistoryId, forks: &Forks) {
        for (id, voters) in &forks.siblings {
            if *id != own_id
                && !self.ancestor_ids.contains_id(*id)
                && !self.siblings.contains_key(id)
            {
                self.siblings.insert(*id, voters.clone());
                self.record_other_positions(&forks.positions);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_addresses(addresses: &[&str]) -> Addresses {
        addresses.iter().map(ToString::to_string).collect()
    }

    #[test]
    fn supersede_ancestors_but_no_sibling_with_a_lower_id() {
        let mut ancestors = HistorySet::default();
        ancestors.insert_id(0);
        let [lower_id, higher_id] = [1, 2].map(|bits| ancestors.create_descendant_id(bits));
        ancestors.insert_id(higher_id);
        assert!(ancestors.contains_id(0) && !ancestors.contains_id(lower_id));
        assert!(ancestors.create_descendant_id(0) > higher_id);
    }

    #[test]
    fn order_the_histories_of_earlier_releases_by_their_times() {
        assert!(!HistorySet::list_released_ancestors(0).contains_id(0));
        let ancestors = HistorySet::list_released_ancestors(5000);
        let are_ancestors = [0, 1000, 4999, 5000].map(|id| ancestors.contains_id(id));
        assert_eq!(are_ancestors, [true, true, true, false]);
    }

    #[test]
    fn keep_the_first_history_and_the_latest_ancestors() {
        let mut ancestors = HistorySet::default();
        ancestors.insert_id(0);
        for _ in 0..100 {
            ancestors.insert_id(ancestors.create_descendant_id(0));
        }
        let are_kept = [0, 36, 37, 100].map(|count| ancestors.contains_id(count * MIN_RANDOM_ID));
        assert_eq!(are_kept, [true, false, true, true]);
    }

    #[test]
    fn forget_no_skipped_position_after_any_number_of_forces() {
        let mut ancestry = Ancestry::default();
        for start in (0..100).map(|force_index| 10 * force_index) {
            ancestry.record_skipped_positions(Position(start)..Position(start + 5));
        }
        let ranges = ancestry.skipped_positions;
        let is_skipped = |position| ranges.iter().any(|r| r.contains(&Position(position)));
        assert_eq!(ranges.len(), MAX_SKIPPED_RANGE_COUNT);
        assert!(
            (0..1000)
                .filter(|position| position % 10 < 5)
                .all(is_skipped)
        );
        assert!(
            !(365..1000)
                .filter(|position| position % 10 >= 5)
                .any(is_skipped)
        );
    }

    #[test]
    fn count_the_positions_that_a_sibling_has_too_as_used() {
        let mut ancestry = Ancestry::default();
        ancestry.record_skipped_positions(Position(10)..Position(200));
        ancestry.record_other_positions(&[Position(100)..Position(300)]);
        let used = ancestry.list_used_positions(Position(10)..Position(250));
        assert_eq!(used, [Position(200)..Position(250)]);
    }

    #[test]
    fn count_only_changes_of_the_former_voters() {
        let mut ancestry = Ancestry::default();
        let (both, first) = (create_addresses(&["a", "b"]), create_addresses(&["a"]));
        for (previous, voters, expected_voters, expected_revision) in [
            (&first, &both, &[][..], 0),
            (&both, &first, &["b"], 1),
            (&both, &first, &["b"], 1),
            (&first, &both, &[], 2),
        ] {
            ancestry.record_voters(previous, voters);
            assert_eq!(ancestry.former_voters, expected_voters);
            assert_eq!(ancestry.revision, expected_revision);
        }
    }
}
