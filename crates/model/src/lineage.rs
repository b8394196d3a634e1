//! The sequence of primaries that wrote a history. It tells two histories apart even after the
//! log entries at which they diverge were purged.

use crate::Position;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// Leaderships kept in addition to the first one.
const MAX_RECENT_LEADERSHIP_COUNT: usize = 4096;
/// The high bits of the nonce of a leadership that continues its own node's as the only voter. Every
/// release stores and sends the nonce unchanged, so this needs no cluster version.
const LONE_NONCE_TAG: u64 = 0x4c4f;
const RANDOM_BIT_COUNT: u32 = 48;

/// One period of a node as the primary.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize, Encode, Decode)]
pub struct Leadership {
    /// From `create_nonce`, so a primary that returns with an old disk never repeats one.
    #[n(0)]
    pub nonce: u64,
    /// Last position of the previous leadership.
    #[n(1)]
    pub parent_position: Position,
    /// True if `FAILOVER FORCE` started the leadership.
    #[n(2)]
    pub is_forced: bool,
}

impl Leadership {
    /// `continues_lone_primary`: the same node led the previous leadership, and ended it as the only voter.
    pub fn create_nonce(random_bits: u64, continues_lone_primary: bool) -> u64 {
        let low_bits = random_bits % (1 << RANDOM_BIT_COUNT);
        match continues_lone_primary {
            true => (LONE_NONCE_TAG << RANDOM_BIT_COUNT) | low_bits,
            false if random_bits >> RANDOM_BIT_COUNT == LONE_NONCE_TAG => low_bits,
            false => random_bits,
        }
    }

    fn continues_lone_primary(&self) -> bool {
        !self.is_forced && self.nonce >> RANDOM_BIT_COUNT == LONE_NONCE_TAG
    }
}

#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize, Deserialize, Encode, Decode)]
pub struct Lineage {
    #[n(0)]
    leaderships: Vec<Leadership>,
}

/// Identifies a state among all histories, which a position alone does not.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize, Encode, Decode)]
pub struct HistoryPoint {
    /// The nonce of the latest leadership that the state has applied.
    #[n(0)]
    pub nonce: u64,
    #[n(1)]
    pub position: Position,
}

/// How another history continues a leadership of which this one has later records.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Encode, Decode)]
#[cbor(index_only)]
pub enum EarlyEnd {
    /// Its lone primary has restarted, so on an old disk.
    #[n(0)]
    LonePrimary,
    /// By a failover, or by a restart without a tag, as those of earlier releases are. A failover proves
    /// nothing, because voters on old disks can commit the records that it has dropped.
    #[n(1)]
    Unknown,
}

/// How a node's state relates to the history of another node.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum HistoryRelation {
    /// The state is a prefix of the other history, or can be one.
    Prefix,
    /// The state has writes after `fork_position` that `FAILOVER FORCE` abandoned, or that are
    /// older than every recent leadership of the other history and so cannot be checked.
    Superseded {
        fork_position: Position,
    },
    /// The state has writes after `fork_position` that the other history lost.
    Diverged {
        fork_position: Position,
    },
    OtherCluster,
}

impl Lineage {
    /// Returns the lineage of a new cluster on a state at `position`.
    pub fn for_new_cluster(cluster_id: u64, position: Position) -> Self {
        let leaderships = vec![Leadership {
            nonce: cluster_id,
            parent_position: position,
            is_forced: false,
        }];
        Self { leaderships }
    }

    /// Returns the nonce of the first leadership, which is equal on all nodes of a cluster.
    pub fn get_cluster_id(&self) -> Option<u64> {
        self.leaderships.first().map(|leadership| leadership.nonce)
    }

    /// Returns the number of leaderships kept, which stops growing at 4,097.
    pub fn get_leadership_count(&self) -> usize {
        self.leaderships.len()
    }

    pub fn get_latest_nonce(&self) -> Option<u64> {
        self.leaderships.last().map(|leadership| leadership.nonce)
    }

    pub fn find_last_force(&self) -> Option<&Leadership> {
        self.leaderships
            .iter()
            .rfind(|leadership| leadership.is_forced)
    }

    pub fn push_leadership(&mut self, leadership: Leadership) {
        if self.leaderships.len() > MAX_RECENT_LEADERSHIP_COUNT {
            self.leaderships.remove(1);
        }
        self.leaderships.push(leadership);
    }

    /// Returns true if the state at `point` has applied the record of this history at `position`.
    /// Returns false if this lineage lacks the leadership of `point`, and so cannot prove that.
    pub fn is_applied_at(&self, position: Position, point: HistoryPoint) -> bool {
        let index = (self.leaderships.iter()).rposition(|entry| entry.nonce == point.nonce);
        index.is_some_and(|index| {
            let successor = self.leaderships.get(index + 1);
            position <= point.position
                && successor.is_none_or(|successor| position <= successor.parent_position)
        })
    }

    /// Returns its index in this lineage and in `other`.
    fn find_last_shared_leadership(&self, other: &Lineage) -> (usize, usize) {
        let mut leaderships = self.leaderships.iter().enumerate().rev();
        let indexes = leaderships.find_map(|(own_index, leadership)| {
            let other_index = other
                .leaderships
                .iter()
                .rposition(|entry| entry == leadership)?;
            Some((own_index, other_index))
        });
        indexes.unwrap_or((0, 0))
    }

    /// Returns where this history, up to `position`, ends the last leadership that it shares with `other`.
    pub fn find_end_of_shared_leadership(&self, position: Position, other: &Lineage) -> Position {
        let successor = (self.leaderships).get(self.find_last_shared_leadership(other).0 + 1);
        successor.map_or(position, |leadership| leadership.parent_position)
    }

    /// Returns `None` unless `other` ends the last leadership that it shares with this history before this
    /// one does, up to `position`.
    pub fn find_early_end(&self, position: Position, other: &Lineage) -> Option<EarlyEnd> {
        let (_, index) = self.find_last_shared_leadership(other);
        let max_count = self.leaderships.len().max(other.leaderships.len());
        let has_expired = index == 0 && max_count > MAX_RECENT_LEADERSHIP_COUNT;
        let successor = other.leaderships.get(index + 1)?;
        let ends_early = self.get_cluster_id() == other.get_cluster_id()
            && !has_expired
            && successor.parent_position < self.find_end_of_shared_leadership(position, other);
        ends_early.then(|| match successor.continues_lone_primary() {
            true => EarlyEnd::LonePrimary,
            false => EarlyEnd::Unknown,
        })
    }

    /// Returns the last position that this history up to `position` shares with `other` up to
    /// `other_position`, or `None` if they are of two clusters.
    pub fn find_fork_position(
        &self,
        position: Position,
        other: &Lineage,
        other_position: Position,
    ) -> Option<Position> {
        let (own_index, other_index) = self.find_last_shared_leadership(other);
        let successors = [
            self.leaderships.get(own_index + 1),
            other.leaderships.get(other_index + 1),
        ];
        let ends = successors
            .into_iter()
            .flatten()
            .map(|successor| successor.parent_position);
        (self.get_cluster_id() == other.get_cluster_id())
            .then(|| ends.fold(position.min(other_position), Position::min))
    }

    /// Relates the state with this lineage at `position` to the history of `primary`.
    pub fn compare_history(&self, position: Position, primary: &Lineage) -> HistoryRelation {
        if self.leaderships.is_empty() {
            return HistoryRelation::Prefix;
        }
        if self.get_cluster_id() != primary.get_cluster_id() {
            return HistoryRelation::OtherCluster;
        }
        let (own_index, primary_index) = self.find_last_shared_leadership(primary);
        let own_successor = self.leaderships.get(own_index + 1);
        let own_end = own_successor.map_or(position, |leadership| leadership.parent_position);
        let primary_successors = &primary.leaderships[primary_index + 1..];
        let primary_end = primary_successors
            .first()
            .map_or(own_end, |leadership| leadership.parent_position);
        let fork_position = own_end.min(primary_end);
        // The primary no longer keeps the leaderships that would show whether the state is a prefix.
        let has_expired = primary_index == 0
            && primary.leaderships.len() > MAX_RECENT_LEADERSHIP_COUNT
            && position <= primary_end;
        if own_successor.is_none() && position <= primary_end {
            HistoryRelation::Prefix
        } else if has_expired
            || primary_successors
                .iter()
                .any(|leadership| leadership.is_forced)
        {
            HistoryRelation::Superseded { fork_position }
        } else {
            HistoryRelation::Diverged { fork_position }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_lineage(leaderships: &[(u64, u64, bool)]) -> Lineage {
        let mut lineage = Lineage::default();
        for &(nonce, parent_position, is_forced) in leaderships {
            lineage.push_leadership(Leadership {
                nonce,
                parent_position: Position(parent_position),
                is_forced,
            });
        }
        lineage
    }

    #[test]
    fn accept_state_from_before_a_failover() {
        let replica = create_lineage(&[(1, 0, false)]);
        let primary = create_lineage(&[(1, 0, false), (2, 50, false)]);
        let relation = replica.compare_history(Position(50), &primary);
        assert_eq!(relation, HistoryRelation::Prefix);
    }

    #[test]
    fn detect_primary_with_an_old_disk() {
        let primary = create_lineage(&[(1, 0, false), (3, 40, false)]);
        let expected = HistoryRelation::Diverged {
            fork_position: Position(40),
        };
        for leaderships in [&[(1, 0, false)][..], &[(1, 0, false), (2, 40, false)]] {
            let relation = create_lineage(leaderships).compare_history(Position(41), &primary);
            assert_eq!(relation, expected);
        }
    }

    #[test]
    fn report_writes_abandoned_by_a_forced_failover() {
        let replica = create_lineage(&[(1, 0, false)]);
        let primary = create_lineage(&[(1, 0, false), (2, 40, true)]);
        let expected = HistoryRelation::Superseded {
            fork_position: Position(40),
        };
        assert_eq!(replica.compare_history(Position(45), &primary), expected);
    }

    #[test]
    fn replace_a_state_whose_leadership_has_expired() {
        let leaderships: Vec<_> = (0..5000).map(|index| (index + 1, index, false)).collect();
        let (replica, primary) = (
            create_lineage(&leaderships[..3]),
            create_lineage(&leaderships),
        );
        let relation = replica.compare_history(Position(3), &primary);
        assert!(matches!(relation, HistoryRelation::Superseded { .. }));
        let relation = replica.compare_history(Position(4000), &primary);
        assert!(matches!(relation, HistoryRelation::Diverged { .. }));
    }

    #[test]
    fn find_a_record_only_in_states_of_its_history() {
        let lineage = create_lineage(&[(1, 0, false), (2, 40, false), (3, 60, true)]);
        for (position, nonce, state_position, expected) in [
            (50, 2, 50, true),
            (50, 2, 49, false),
            (50, 3, 1000, true),
            // The state continues leadership 1 beyond its end in this history.
            (40, 1, 70, true),
            (41, 1, 70, false),
            (50, 9, 1000, false),
        ] {
            let point = HistoryPoint {
                nonce,
                position: Position(state_position),
            };
            let is_applied = lineage.is_applied_at(Position(position), point);
            assert_eq!(is_applied, expected, "position {position} at {point:?}");
        }
    }

    #[test]
    fn find_the_last_position_that_two_histories_share() {
        let own = create_lineage(&[(1, 0, false), (2, 40, false)]);
        for (leaderships, other_position, expected) in [
            (&[(1, 0, false), (2, 40, false)][..], 45, Some(45)),
            (
                &[(1, 0, false), (2, 40, false), (3, 70, true)],
                900,
                Some(50),
            ),
            (&[(1, 0, false)], 60, Some(40)),
            (&[(1, 0, false), (3, 30, false)], 60, Some(30)),
            (&[(9, 0, false)], 60, None),
        ] {
            let other = create_lineage(leaderships);
            let position = own.find_fork_position(Position(50), &other, Position(other_position));
            assert_eq!(position, expected.map(Position), "{leaderships:?}");
        }
    }

    #[test]
    fn find_the_early_end_of_a_leadership_and_its_kind() {
        let own = create_lineage(&[(1, 0, false), (2, 40, false)]);
        let lone = Leadership::create_nonce(3, true);
        let elected = Leadership::create_nonce(lone, false);
        for (successors, expected) in [
            (
                &[(2, 40, false), (lone, 49, false)][..],
                Some(EarlyEnd::LonePrimary),
            ),
            (
                &[(lone, 39, false), (4, 60, false)],
                Some(EarlyEnd::LonePrimary),
            ),
            (&[(2, 40, false), (lone, 50, false)], None),
            (&[(lone, 40, false)], None),
            (&[(lone, 39, true)], Some(EarlyEnd::Unknown)),
            (
                &[(elected, 39, false), (lone, 39, false)],
                Some(EarlyEnd::Unknown),
            ),
            (&[], None),
        ] {
            let other = create_lineage(&[&[(1, 0, false)], successors].concat());
            let early_end = own.find_early_end(Position(50), &other);
            assert_eq!(early_end, expected, "{successors:?}");
        }
        let other_cluster = create_lineage(&[(9, 0, false), (lone, 39, false)]);
        assert_eq!(own.find_early_end(Position(50), &other_cluster), None);
    }

    #[test]
    fn find_no_early_end_of_a_leadership_whose_successor_has_expired() {
        let create_leadership = |index| (Leadership::create_nonce(index, true), index, false);
        let leaderships: Vec<_> = (0..5000).map(create_leadership).collect();
        let other = create_lineage(&leaderships[..3]);
        assert_eq!(
            create_lineage(&leaderships).find_early_end(Position(5000), &other),
            None
        );
    }

    #[test]
    fn detect_another_cluster() {
        let replica = create_lineage(&[(1, 0, false)]);
        let primary = create_lineage(&[(9, 0, false)]);
        let relation = replica.compare_history(Position(1), &primary);
        assert_eq!(relation, HistoryRelation::OtherCluster);
    }
}
