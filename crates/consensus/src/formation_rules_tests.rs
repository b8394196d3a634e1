//! Which directories at other addresses may stand for a voter in a formation.

use crate::entry::{Header, History, StoredMembership, create_log_id};
use crate::formation_rules::{check_logs, find_moved_voters};
use crate::known_commit::KnownCommit;
use crate::membership::{Addresses, create_membership};
use crate::peer_state::PeerState;

const HISTORY: History = History {
    cluster_id: 7,
    id: 0,
};

/// Each character of `names` is one address.
fn create_addresses(names: &str) -> Addresses {
    names.chars().map(String::from).collect()
}

fn create_empty_node(address: &str) -> PeerState {
    PeerState {
        address: address.to_owned(),
        is_voter: true,
        ..PeerState::default()
    }
}

fn create_moved_node(address: &str) -> PeerState {
    PeerState {
        is_restored: true,
        history: Some(HISTORY),
        last_log_id: Some(create_log_id(1, 1, 5)),
        ..create_empty_node(address)
    }
}

/// Returns the unmoved voter "a" of a cluster with the voters `names`.
fn create_coordinator(names: &str) -> PeerState {
    let (voters, log_id) = (create_addresses(names), create_log_id(1, 1, 5));
    let nodes = (1..).zip(voters.iter().cloned()).collect();
    let header = Header {
        log_id,
        history: HISTORY,
        ancestry: Default::default(),
        membership: StoredMembership::new(Some(log_id), create_membership(nodes, [1].into())),
    };
    PeerState {
        is_restored: false,
        known_commit: Some(KnownCommit::from_header(&header)),
        address_sets: vec![voters.clone()],
        voters,
        ..create_moved_node("a")
    }
}

#[test]
fn count_swapped_directories_as_witnesses_but_not_one_copy() {
    let own = create_coordinator("abc");
    check_logs(&own, &["b", "c"].map(create_moved_node)).unwrap();
    check_logs(&own, &[create_moved_node("d"), create_empty_node("c")]).unwrap();
    let result = check_logs(&own, &[create_moved_node("b"), create_empty_node("c")]);
    assert!(result.unwrap_err().contains("have lost their logs"));
}

#[test]
fn count_a_moved_directory_once_although_it_has_joined_a_formation() {
    let prepared_nodes = ["b", "c"].map(|address| PeerState {
        witnessed_cluster_id: Some(HISTORY.cluster_id),
        ..create_moved_node(address)
    });
    let result = check_logs(&create_coordinator("abcdefg"), &prepared_nodes);
    assert!(result.unwrap_err().contains("have lost their logs"));
}

#[test]
fn replace_each_silent_voter_by_one_moved_directory_that_the_flag_names() {
    let own = create_coordinator("abc");
    let is_replaced = |flag: &str, silent_names: &str, node: PeerState| {
        let (flag, silent_voters) = (create_addresses(flag), create_addresses(silent_names));
        find_moved_voters(&own, &flag, silent_voters.iter(), &[node]).is_some()
    };
    assert!(is_replaced("abd", "c", create_moved_node("d")));
    assert!(!is_replaced("abd", "c", create_empty_node("d")));
    assert!(!is_replaced("ad", "bc", create_moved_node("d")));
    assert!(!is_replaced("abcd", "c", create_moved_node("d")));
    let foreign_node = PeerState {
        history: Some(History {
            cluster_id: 8,
            ..HISTORY
        }),
        ..create_moved_node("d")
    };
    assert!(!is_replaced("abd", "c", foreign_node));
}
