//! Computes memberships and quorums. No I/O.
//!
//! A membership has one Raft id for each configured voter. An id whose session has ended stays a
//! Raft voter, so that a quorum remains a majority of the configured voters. The exception is a
//! formation in which fewer than a majority can continue the log: the others are Raft learners
//! until enough have caught up, and no write is acknowledged meanwhile.

use crate::addresses::Addresses;
use crate::entry::{Membership, SessionId};
use std::collections::{BTreeMap, BTreeSet};
use vecgraft_model::NodeAddress;

type AddressesById = BTreeMap<SessionId, NodeAddress>;

pub fn list_addresses(membership: &Membership) -> Addresses {
    membership
        .nodes()
        .map(|(_, address)| address.clone())
        .collect()
}

/// Returns the addresses of each set of Raft voters.
pub fn list_address_sets(membership: &Membership) -> Vec<Addresses> {
    let list_set = |ids: &BTreeSet<SessionId>| {
        let addresses = ids.iter().filter_map(|id| membership.get_node(id));
        addresses.cloned().collect()
    };
    membership.get_joint_config().iter().map(list_set).collect()
}

pub fn is_joint(membership: &Membership) -> bool {
    membership.get_joint_config().len() > 1
}

/// True if `is_counted` holds for a majority of each set.
pub fn is_raft_quorum(
    voter_sets: &[BTreeSet<SessionId>],
    is_counted: impl Fn(SessionId) -> bool,
) -> bool {
    let has_majority = |set: &BTreeSet<SessionId>| {
        set.iter().filter(|id| is_counted(**id)).count() > set.len() / 2
    };
    !voter_sets.is_empty() && voter_sets.iter().all(has_majority)
}

/// True if `is_counted` holds for a Raft quorum that is also a majority of the configured voters.
pub fn is_write_quorum(membership: &Membership, is_counted: impl Fn(SessionId) -> bool) -> bool {
    let learner_count = membership.non_write_voter_ids().count();
    membership.get_joint_config().iter().all(|set| {
        set.iter().filter(|id| is_counted(**id)).count() > (set.len() + learner_count) / 2
    })
}

/// Returns a membership of `nodes` in which at least `voter_ids` vote.
pub fn create_membership(nodes: AddressesById, mut voter_ids: BTreeSet<SessionId>) -> Membership {
    if voter_ids.len() > nodes.len() / 2 {
        voter_ids = nodes.keys().copied().collect();
    }
    Membership::new(vec![voter_ids], nodes).expect("voter_ids is a subset of nodes")
}

/// Returns the joint membership that drops the ids of `removed_addresses`, and then adds
/// `added_voter`. `current` must not be joint.
pub fn begin_change(
    current: &Membership,
    removed_addresses: &Addresses,
    added_voter: Option<(SessionId, &str)>,
) -> Membership {
    let old_voter_ids: BTreeSet<_> = current.voter_ids().collect();
    let mut nodes = copy_nodes(current, |_, address| !removed_addresses.contains(address));
    nodes.extend(added_voter.map(|(id, address)| (id, address.to_owned())));
    let kept_ids = old_voter_ids
        .iter()
        .copied()
        .filter(|id| nodes.contains_key(id));
    let voter_ids = kept_ids.chain(added_voter.map(|(id, _)| id)).collect();
    let new_voter_ids = create_membership(nodes.clone(), voter_ids)
        .voter_ids()
        .collect();
    nodes.extend(copy_nodes(current, |id, _| old_voter_ids.contains(&id)));
    Membership::new(vec![old_voter_ids, new_voter_ids], nodes).expect("nodes holds both voter sets")
}

/// Returns the membership in which the change that `current` is part of ends.
pub fn finish_change(current: &Membership) -> Membership {
    let voter_ids = current
        .get_joint_config()
        .last()
        .cloned()
        .unwrap_or_default();
    let learner_ids: BTreeSet<_> = current.non_write_voter_ids().collect();
    let nodes = copy_nodes(current, |id, _| {
        voter_ids.contains(&id) || learner_ids.contains(&id)
    });
    Membership::new(vec![voter_ids], nodes).expect("nodes holds the last voter set")
}

fn copy_nodes(membership: &Membership, is_kept: impl Fn(SessionId, &str) -> bool) -> AddressesById {
    let nodes = membership
        .nodes()
        .filter(|(id, address)| is_kept(**id, address));
    nodes.map(|(id, address)| (*id, address.clone())).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_group(addresses: &[&str], voter_ids: &[SessionId]) -> Membership {
        let nodes = (1..).zip(addresses.iter().map(|address| address.to_string()));
        create_membership(nodes.collect(), voter_ids.iter().copied().collect())
    }

    #[test]
    fn need_a_majority_of_the_old_ids_to_replace_one() {
        let joint = begin_change(
            &create_group(&["a", "b", "c"], &[1, 2]),
            &["c".into()].into(),
            Some((9, "c")),
        );
        assert!(!is_raft_quorum(joint.get_joint_config(), |id| [1, 9].contains(&id)));
        assert!(is_raft_quorum(joint.get_joint_config(), |id| [1, 2].contains(&id)));
        assert!(finish_change(&joint).voter_ids().eq([1, 2, 9]));
        assert_eq!(finish_change(&joint).nodes().count(), 3);
    }

    #[test]
    fn refuse_writes_until_a_majority_has_joined() {
        let mut group = create_group(&["a", "b", "c", "d", "e"], &[1]);
        assert!(is_raft_quorum(group.get_joint_config(), |id| id == 1));
        for (address, id) in [("b", 12), ("c", 13)] {
            assert!(!is_write_quorum(&group, |_| true));
            group = finish_change(&begin_change(
                &group,
                &[address.into()].into(),
                Some((id, address)),
            ));
        }
        assert!(group.voter_ids().eq([1, 4, 5, 12, 13]));
        assert!(is_write_quorum(&group, |id| [1, 12, 13].contains(&id)));
        assert!(!is_write_quorum(&group, |id| [1, 12].contains(&id)));
    }

    #[test]
    fn drop_the_address_of_a_removed_voter() {
        let joint = begin_change(
            &create_group(&["a", "b", "c"], &[1, 2, 3]),
            &["b".into()].into(),
            None,
        );
        assert_eq!(list_addresses(&joint).len(), 3);
        assert!(list_addresses(&finish_change(&joint)).iter().eq(["a", "c"]));
    }
}
