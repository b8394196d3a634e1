//! Pins the encoding of each request and response.

use crate::addresses::Addresses;
use crate::ancestry::{Ancestry, HistorySet};
use crate::entry::{Header, History, LeaderId, StoredMembership, Vote, create_log_id};
use crate::known_commit::KnownCommit;
use crate::membership::create_membership;
use crate::message::*;
use crate::peer_state::{PeerState, SessionState};
use crate::{LogEnd, OperatorError};
use openraft::raft::{TransferLeaderError, TransferLeaderRequest, VoteRequest, VoteResponse};
use std::time::Duration;
use vecgraft_log::LogEntry;
use vecgraft_model::{Lineage, Position};
use vecgraft_transport::PinnedEncodings;

const HISTORY: History = History {
    cluster_id: 1 << 60,
    id: 1 << 50,
};

fn create_addresses(address: &str) -> Addresses {
    [address.to_owned()].into()
}

fn create_header() -> Header {
    let membership = create_membership([(3, "a:1".into())].into(), [3].into());
    Header {
        log_id: create_log_id(2, 3, 9),
        history: HISTORY,
        ancestry: Ancestry {
            ancestor_ids: HistorySet::list_released_ancestors(5),
            siblings: [(6, create_addresses("b:1"))].into(),
            former_voters: vec!["c:1".into()],
            revision: 7,
            skipped_positions: vec![Position(8)..Position(900)],
        },
        membership: StoredMembership::new(Some(create_log_id(1, 3, 4)), membership),
    }
}

/// Two flags differ for at least one `bit_index` from 0 to 3.
fn create_peer_state(bit_index: u8) -> Box<PeerState> {
    let get_flag = |flag_number: u8| flag_number >> bit_index & 1 == 1;
    Box::new(PeerState {
        address: "a:1".into(),
        is_voter: get_flag(1),
        has_directory: get_flag(2),
        session: Some(SessionState {
            id: 3,
            generation: 1,
            is_elected: get_flag(3),
            is_leading: get_flag(4),
            needs_snapshot: get_flag(5),
        }),
        stopped_voters: create_addresses("d:1"),
        is_following: get_flag(6),
        needs_following: get_flag(7),
        max_term: 10,
        abandoned_ids: HistorySet::list_released_ancestors(12),
        is_fenced: get_flag(8),
        announced_voters: create_addresses("e:1"),
        is_restored: get_flag(9),
        is_backup: get_flag(10),
        has_backup_name: get_flag(11),
        has_moved: get_flag(12),
        known_commit: Some(KnownCommit::from_header(&create_header())),
        witnessed_cluster_id: Some(13),
        history: Some(HISTORY),
        ancestry: create_header().ancestry,
        committed_revision: 14,
        last_index: 15,
        last_log_id: Some(create_log_id(2, 3, 16)),
        commit_log_id: Some(create_log_id(2, 3, 17)),
        voters: create_addresses("f:1"),
        voter_sets: vec![[3, 18].into()],
        address_sets: vec![create_addresses("g:1")],
        position: None,
    })
}

fn create_stopped_session() -> StoppedSession {
    StoppedSession {
        id: 4,
        generation: 1,
        vote: LeaderId {
            term: 2,
            node_id: 3,
        },
        last_log_id: create_log_id(5, 6, 7),
        max_term: None,
    }
}

#[test]
fn keep_the_requests_of_version_4() {
    let (vote, last_log_id) = (Vote::new_committed(2, 3), Some(create_log_id(1, 4, 8)));
    let create_vote_request = |leadership_transfer_from| VoteRequest {
        vote: Vote::new(5, 6),
        last_log_id,
        leadership_transfer_from,
    };
    let entry = LogEntry {
        index: 9,
        header: create_header().encode(),
        record: "record".into(),
    };
    let append = RaftRequest::Append {
        vote,
        previous_log_id: last_log_id,
        commit_log_id: Some(create_log_id(1, 4, 7)),
        entries: vec![entry],
    };
    let handover = TransferLeaderRequest::new(vote, 6, last_log_id);
    let formation = Formation {
        term: 1 << 33,
        probed_term: 2,
        history: HISTORY,
        known_commit: Some(KnownCommit::from_header(&create_header())),
        is_from_backup: true,
        restored_until: Some((3, 4)),
    };
    let end = LogEnd {
        lineage: Lineage::for_new_cluster(1, Position(2)),
        position: Position(3),
    };
    let mut encodings = PinnedEncodings::default();
    for (name, request) in [
        ("Append", append),
        ("Vote", RaftRequest::Vote(create_vote_request(Some(vote)))),
        ("PreVote", RaftRequest::PreVote(create_vote_request(None))),
        ("TransferLeader", RaftRequest::TransferLeader(handover)),
        ("Resync", RaftRequest::Resync(vote.leader_id)),
    ] {
        encodings.add_message(
            name,
            Request::Raft {
                session_id: 1,
                request,
            },
        );
    }
    for (name, request) in [
        ("Probe", Request::Probe(Some("a:1".into()))),
        ("Announce", Request::Announce(create_peer_state(0))),
        ("Claim", Request::Claim(create_peer_state(1), None)),
        ("Join", Request::Join(create_peer_state(2))),
        ("Prepare", Request::Prepare(formation.into())),
        (
            "RemoveVoters",
            Request::RemoveVoters(create_addresses("a:1")),
        ),
        (
            "Inspect",
            Request::Inspect {
                sender: None,
                coordinator: None,
                target: None,
            },
        ),
        (
            "CompareLog",
            Request::CompareLog {
                end,
                includes_uncommitted: true,
            },
        ),
        ("CreateCluster", Request::CreateCluster),
        ("Ping", Request::Ping),
        (
            "StoreSession",
            Request::StoreSession("a:1".into(), create_stopped_session()),
        ),
        ("TakeSession", Request::TakeSession(create_peer_state(3))),
    ] {
        encodings.add_message(name, request);
    }
    encodings.assert_unchanged(include_str!("../tests/wire-version-4/requests.txt"));
}

#[test]
fn keep_the_responses_of_version_4() {
    use JoinResponse::*;
    let (vote, log_id) = (Vote::new_committed(2, 3), create_log_id(1, 4, 8));
    let mut encodings = PinnedEncodings::default();
    let conflict = AppendOutcome::Conflict {
        log_id,
        hint: Some(vec![create_log_id(1, 4, 5)]),
    };
    for (index, (outcome, readiness)) in [
        (AppendOutcome::Matched(Some(log_id)), Readiness::CaughtUp),
        (conflict, Readiness::Lagging),
        (AppendOutcome::HigherVote(vote), Readiness::Unavailable),
    ]
    .into_iter()
    .enumerate()
    {
        let health = VoterHealth {
            readiness,
            holds_shared_graph: index == 0,
            first_index: 7,
            is_space_low: index == 1,
            is_disk_suspect: index == 2,
        };
        encodings.add_message("Append", Some(Response::Append { outcome, health }));
    }
    let inspection = Inspection {
        state: PeerState::default(),
        addresses: create_addresses("a:1"),
        position: Position(5),
        may_be_forced: true,
        is_force_pending: false,
        primary_candidates: None,
    };
    for (name, response) in [
        (
            "Vote",
            Response::Vote(VoteResponse::new(vote, Some(log_id), true)),
        ),
        ("State", Response::State(Box::default())),
        ("Inspection", Response::Inspection(inspection.into())),
        ("HasOtherWrites", Response::HasOtherWrites(true, None)),
        ("Refused", Response::Refused("reason".into())),
        ("Pong", Response::Pong),
        ("Session", Response::Session(Some(create_stopped_session()))),
    ] {
        encodings.add_message(name, Some(response));
    }
    for outcome in [
        Ok(()),
        Err(TransferLeaderError::VoteChanged {
            expected: vote,
            actual: Vote::new(5, 6),
        }),
        Err(TransferLeaderError::LogNotFlushed {
            expected: Some(log_id),
            actual: None,
        }),
    ] {
        encodings.add_message("TransferLeader", Some(Response::TransferLeader(outcome)));
    }
    for response in [Joined, StartSession, Follow, NotVoter, Diverged, Forked] {
        encodings.add_message("JoinResponse", Some(Response::JoinResponse(response)));
    }
    for outcome in [
        Ok(()),
        Err(OperatorError::NotLeader),
        Err(OperatorError::PrimaryIsReachable {
            address: "a:1".into(),
        }),
        Err(OperatorError::Refused("reason".into())),
        Err(OperatorError::Unprepared),
        Err(OperatorError::Interrupted("reason".into())),
        Err(OperatorError::Timeout(
            "step".into(),
            Duration::from_millis(1500),
        )),
    ] {
        encodings.add_message("Outcome", Some(Response::Outcome(outcome)));
    }
    encodings.add_message("progress", None::<Response>);
    encodings.assert_unchanged(include_str!("../tests/wire-version-4/responses.txt"));
}
