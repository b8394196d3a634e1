use super::*;
use vecgraft_model::Leadership;

/// A nonce, a parent position, and whether the leadership was forced.
type LeadershipModel = (u64, u64, bool);

fn create_view() -> ClusterView {
    ClusterView::new(&["a", "b", "c"].map(String::from))
}

fn create_report(
    address: &str,
    role: NodeRole,
    history: &[LeadershipModel],
    position: u64,
) -> NodeReport {
    let mut lineage = Lineage::default();
    for &(nonce, parent_position, is_forced) in history {
        lineage.push_leadership(Leadership {
            nonce,
            parent_position: Position(parent_position),
            is_forced,
        });
    }
    NodeReport {
        status: NodeStatus {
            address: address.into(),
            role,
            state: ServingState::Serving,
            is_ready: true,
            primary_address: Some("a".into()),
            history_point: (lineage.get_latest_nonce()).map(|nonce| HistoryPoint {
                nonce,
                position: Position(position),
            }),
            ..NodeStatus::default()
        },
        lineage: Arc::new(lineage),
        position: Position(position),
        accepts_reads: true,
        ..NodeReport::default()
    }
}

/// Records `reports`, and a failure of each other seed.
fn record_reports(view: &mut ClusterView, reports: &[NodeReport]) {
    for address in ["a", "b", "c"] {
        let report = reports
            .iter()
            .find(|report| report.status.address == address);
        view.record_result(address, report.cloned().ok_or(LinkError::UnexpectedMessage));
    }
}

/// Returns the read targets, a colon and the primary.
fn format_routes(view: &ClusterView) -> String {
    let Routes {
        read_targets,
        primary,
        ..
    } = view.select_routes();
    let addresses = String::from_iter(read_targets.into_iter().map(|target| target.address));
    format!("{addresses}:{}", primary.unwrap_or_default().address)
}

const FIRST: LeadershipModel = (1, 0, false);

#[test]
fn use_neither_of_two_clusters_at_the_start() {
    let mut view = create_view();
    let own = create_report("a", NodeRole::Primary, &[FIRST], 5);
    let foreign = create_report("b", NodeRole::Primary, &[(9, 0, false)], 7);
    view.record_result("a", Ok(own.clone()));
    assert_eq!(format_routes(&view), ":");
    record_reports(&mut view, &[own.clone(), foreign.clone()]);
    assert_eq!(format_routes(&view), ":");
    assert!(
        view.describe_problem()
            .unwrap()
            .contains("several clusters")
    );
    // The failure of one does not show which one was meant.
    record_reports(&mut view, &[foreign]);
    assert_eq!(format_routes(&view), ":");
    record_reports(
        &mut view,
        &[own, create_report("b", NodeRole::Voter, &[FIRST], 5)],
    );
    assert_eq!(format_routes(&view), "ab:a");
}

#[test]
fn ignore_another_cluster_at_a_reused_address() {
    let mut view = create_view();
    record_reports(
        &mut view,
        &[create_report("a", NodeRole::Primary, &[FIRST], 5)],
    );
    record_reports(
        &mut view,
        &[create_report("a", NodeRole::Primary, &[(9, 0, false)], 70)],
    );
    assert_eq!(format_routes(&view), ":");
    assert!(!view.claim_list("a", Instant::now()));
    assert!(
        view.describe_problem()
            .unwrap()
            .contains("a: it belongs to another cluster")
    );
}

#[test]
fn select_a_forced_primary_over_one_with_more_leaderships() {
    let old_history = [FIRST, (2, 10, false), (3, 20, false), (4, 30, false)];
    for [old_address, forced_address] in [["a", "b"], ["b", "a"]] {
        let mut view = create_view();
        let old = create_report(old_address, NodeRole::Primary, &old_history, 40);
        let forced = create_report(
            forced_address,
            NodeRole::Primary,
            &[FIRST, (5, 8, true)],
            1000,
        );
        for _ in 0..2 {
            record_reports(&mut view, &[old.clone(), forced.clone()]);
            assert_eq!(
                format_routes(&view),
                format!("{forced_address}:{forced_address}")
            );
        }
    }
}

#[test]
fn select_the_successor_after_the_lineage_has_stopped_growing() {
    let history = Vec::from_iter((1..=5000).map(|nonce| (nonce, nonce, false)));
    let mut view = create_view();
    let deposed = create_report("a", NodeRole::Primary, &history[..4999], 5000);
    record_reports(&mut view, std::slice::from_ref(&deposed));
    assert_eq!(format_routes(&view), "a:a");
    record_reports(
        &mut view,
        &[
            deposed,
            create_report("b", NodeRole::Primary, &history, 5001),
        ],
    );
    assert_eq!(format_routes(&view), "ab:b");
}

#[test]
fn refuse_a_lone_primary_that_returns_with_an_old_disk() {
    let mut view = create_view();
    let replica = create_report("b", NodeRole::ReadReplica, &[FIRST], 100);
    record_reports(&mut view, std::slice::from_ref(&replica));
    let primary = create_report("a", NodeRole::Primary, &[FIRST, (2, 40, false)], 200);
    record_reports(&mut view, &[primary, replica]);
    assert_eq!(format_routes(&view), "b:");
}

#[test]
fn refuse_an_old_disk_that_lacks_only_a_relayed_write() {
    let mut view = create_view();
    record_reports(
        &mut view,
        &[create_report("a", NodeRole::Primary, &[FIRST], 40)],
    );
    view.record_write(FIRST.0, Position(41));
    let primary = create_report("a", NodeRole::Primary, &[FIRST, (2, 40, false)], 41);
    record_reports(&mut view, &[primary]);
    assert_eq!(format_routes(&view), ":");
}

#[test]
fn use_the_most_current_nodes_without_a_primary() {
    let mut view = create_view();
    let mut reports = [("a", 90), ("b", 100), ("c", 100)].map(|(address, position)| {
        let mut report = create_report(address, NodeRole::ReadReplica, &[FIRST], position);
        report.status.is_ready = false;
        report
    });
    record_reports(&mut view, &reports);
    assert_eq!(format_routes(&view), "bc:");
    reports[1].accepts_reads = false;
    record_reports(&mut view, &reports[..2]);
    assert_eq!(format_routes(&view), "a:");
}

#[test]
fn fetch_the_list_from_a_voter_only_if_no_read_replica_is_polled() {
    let (mut view, start_time) = (create_view(), Instant::now());
    let primary = create_report("a", NodeRole::Primary, &[FIRST], 5);
    record_reports(
        &mut view,
        &[
            primary,
            create_report("b", NodeRole::ReadReplica, &[FIRST], 5),
        ],
    );
    let mut poll_nodes = |addresses: &[&'static str], poll_indexes: std::ops::Range<u32>| {
        let times = poll_indexes.map(|index| start_time + index * Duration::from_millis(100));
        let polls = times.flat_map(|now| addresses.iter().map(move |address| (*address, now)));
        String::from_iter(
            polls
                .filter(|(address, now)| view.claim_list(address, *now))
                .map(|poll| poll.0),
        )
    };
    assert_eq!(poll_nodes(&["a", "b"], 0..9), "abbbb");
    assert_eq!(poll_nodes(&["a"], 9..17), "aa");
}

#[test]
fn forget_an_unreachable_replica_only_in_a_cluster_with_a_primary() {
    let (mut view, now) = (create_view(), Instant::now());
    let [primary, replica] = [("a", NodeRole::Primary), ("d", NodeRole::ReadReplica)]
        .map(|(address, role)| create_report(address, role, &[FIRST], 5));
    record_reports(&mut view, std::slice::from_ref(&primary));
    let (primary, replica) = (primary.status, replica.status);
    let superseded = create_report("b", NodeRole::Primary, &[FIRST, (2, 1, false)], 5).status;
    view.record_list(vec![primary.clone(), replica], now);
    view.record_list(Vec::new(), now + ADDRESS_RETENTION);
    view.record_list(vec![superseded], now + ADDRESS_RETENTION);
    assert_eq!(view.list_addresses().count(), 4);
    view.record_list(vec![primary], now + ADDRESS_RETENTION);
    assert_eq!(view.list_addresses().count(), 3);
}

#[test]
fn wait_for_a_seed_that_fails_between_its_report_and_the_last_first_poll() {
    let mut view = create_view();
    let primary = create_report("a", NodeRole::Primary, &[FIRST], 5);
    view.record_result("a", Ok(primary.clone()));
    record_reports(&mut view, &[]);
    assert_eq!(format_routes(&view), ":");
    record_reports(&mut view, &[primary]);
    assert_eq!(format_routes(&view), "a:a");
}

/// Returns the routes of a new router, which must not depend on the order of the addresses.
fn select_first_routes(nodes: &[(NodeRole, &[LeadershipModel], u64, bool)]) -> Option<(u64, bool)> {
    let mut selections = Vec::new();
    for first_index in 0..nodes.len() {
        let addresses = ["a", "b", "c"].iter().cycle().skip(first_index);
        let reports = (nodes.iter().zip(addresses)).map(
            |(&(role, history, position, is_durable), address)| {
                let mut report = create_report(address, role, history, position);
                report.status.is_durable = is_durable;
                if role == NodeRole::Voter && !is_durable {
                    // A fenced voter, which has learned the current voters.
                    let status = &mut report.status;
                    (status.role, status.state, status.is_durable) =
                        (NodeRole::ReadReplica, ServingState::CatchingUp, true);
                }
                report
            },
        );
        let mut view = create_view();
        record_reports(&mut view, &Vec::from_iter(reports));
        let routes = view.select_routes();
        selections.push((routes.leadership_nonce?, routes.primary.is_some()));
    }
    selections.dedup();
    selections.pop().filter(|_| selections.is_empty())
}

#[test]
fn select_the_history_that_an_old_disk_has_lost_in_any_order_of_addresses() {
    use NodeRole::{Primary, ReadReplica, Voter};
    let old_disk = [FIRST, (2, 40, false)];
    // A disk that was copied while its node was stopped ends with a leadership.
    for (history, nonce) in [(&[FIRST][..], 1), (&[FIRST, (3, 40, false)], 3)] {
        for is_durable in [false, true] {
            let nodes = [
                (Primary, &old_disk[..], 90, is_durable),
                (ReadReplica, history, 50, is_durable),
            ];
            assert_eq!(select_first_routes(&nodes), Some((nonce, false)));
        }
        for old_disk_role in [Primary, Voter, ReadReplica] {
            let nodes = [
                (old_disk_role, &old_disk[..], 90, false),
                (Primary, history, 50, true),
                (Voter, history, 50, true),
            ];
            assert_eq!(select_first_routes(&nodes), Some((nonce, true)));
        }
    }
}

#[test]
fn leave_an_old_disk_for_good_once_a_replica_reports_the_lost_writes() {
    let mut view = create_view();
    let primary = create_report("a", NodeRole::Primary, &[FIRST, (2, 40, false)], 90);
    record_reports(&mut view, std::slice::from_ref(&primary));
    assert_eq!(format_routes(&view), "a:a");
    let replica = create_report("b", NodeRole::ReadReplica, &[FIRST, (3, 40, false)], 50);
    record_reports(&mut view, &[primary.clone(), replica]);
    assert_eq!(format_routes(&view), "b:");
    assert!(view.get_abandoned_positions()[0].contains(&Position(90)));
    let follower = create_report("c", NodeRole::ReadReplica, &[FIRST, (2, 40, false)], 90);
    record_reports(&mut view, &[primary, follower]);
    assert_eq!(format_routes(&view), ":");
}

#[test]
fn keep_a_restored_primary_beside_a_replica_of_its_rejected_old_disk() {
    let (own, old_disk) = ([FIRST, (2, 40, false)], [FIRST, (3, 40, false)]);
    let mut view = create_view();
    record_reports(
        &mut view,
        &[create_report("a", NodeRole::Primary, &own, 90)],
    );
    record_reports(
        &mut view,
        &[create_report("a", NodeRole::Primary, &old_disk, 41)],
    );
    assert_eq!(format_routes(&view), ":");
    let replica = create_report("b", NodeRole::ReadReplica, &old_disk, 41);
    let restored = create_report("a", NodeRole::Primary, &[FIRST, own[1], (4, 90, false)], 91);
    record_reports(&mut view, &[restored, replica]);
    assert_eq!(format_routes(&view), "a:a");
}

#[test]
fn use_neither_of_two_copies_of_a_cluster_at_the_start() {
    let [own, copy] = [("a", 2), ("b", 3)].map(|(address, nonce)| {
        let mut report =
            create_report(address, NodeRole::Primary, &[FIRST, (nonce, 40, false)], 90);
        report.status.is_durable = true;
        report
    });
    let mut view = create_view();
    record_reports(&mut view, &[own.clone(), copy.clone()]);
    assert_eq!(format_routes(&view), ":");
    record_reports(&mut view, std::slice::from_ref(&copy));
    assert_eq!(format_routes(&view), ":");
    assert!(view.describe_problem().unwrap().contains("diverged copies"));
    let mut replica = copy.clone();
    (replica.status.address, replica.status.role) = ("c".into(), NodeRole::ReadReplica);
    let mut restarted = copy.clone();
    restarted.status.role = NodeRole::Voter;
    for state in [ServingState::CatchingUp, ServingState::Serving] {
        restarted.status.state = state;
        record_reports(
            &mut view,
            &[own.clone(), restarted.clone(), replica.clone()],
        );
        assert_eq!(format_routes(&view), ":");
    }
    let mut fenced = copy.clone();
    (fenced.status.role, fenced.status.state) = (NodeRole::ReadReplica, ServingState::CatchingUp);
    record_reports(&mut view, &[own.clone(), fenced, replica]);
    assert_eq!(format_routes(&view), "a:a");
    // A running router keeps the copy that has the writes which it has acknowledged.
    record_reports(&mut view, &[own, copy]);
    assert_eq!(format_routes(&view), "a:a");
}

/// Returns the report of a node whose history continues position 40 with `nonce`.
fn create_copy_report(
    address: &str,
    (role, state): (NodeRole, ServingState),
    nonce: u64,
    voter_address: &str,
) -> NodeReport {
    let mut report = create_report(address, role, &[FIRST, (nonce, 40, false)], 90);
    (report.status.state, report.status.is_durable) = (state, true);
    report.voter_addresses = Some(vec![voter_address.into()]);
    report
}

const PRIMARY: (NodeRole, ServingState) = (NodeRole::Primary, ServingState::Serving);
const LOADING_VOTER: (NodeRole, ServingState) = (NodeRole::Voter, ServingState::Syncing);
const REPLICA: (NodeRole, ServingState) = (NodeRole::ReadReplica, ServingState::Serving);
const WAITING_REPLICA: (NodeRole, ServingState) = (NodeRole::ReadReplica, ServingState::CatchingUp);

#[test]
fn use_neither_of_two_copies_in_any_state_of_their_nodes() {
    let kinds = [PRIMARY, LOADING_VOTER, REPLICA, WAITING_REPLICA];
    let kind_pairs = Vec::from_iter(
        kinds
            .iter()
            .flat_map(|&own| kinds.map(|other| (own, other))),
    );
    for &first_kinds in &kind_pairs {
        let mut view = create_view();
        for &(own_kind, other_kind) in [first_kinds].iter().chain(&kind_pairs) {
            let own = create_copy_report("a", own_kind, 2, "a");
            record_reports(
                &mut view,
                &[own, create_copy_report("b", other_kind, 3, "b")],
            );
            assert_eq!(format_routes(&view), ":", "{first_kinds:?}");
            assert!(view.describe_problem().unwrap().contains("diverged copies"));
        }
    }
}

#[test]
fn use_a_cluster_beside_the_old_disk_of_one_of_its_voters() {
    for old_disk_kind in [LOADING_VOTER, WAITING_REPLICA] {
        let mut view = create_view();
        let old_disk = create_copy_report("a", old_disk_kind, 2, "a");
        record_reports(
            &mut view,
            &[old_disk, create_copy_report("b", PRIMARY, 3, "a")],
        );
        assert_eq!(format_routes(&view), "b:b");
    }
}

#[test]
fn wait_only_for_the_history_of_a_loading_voter_with_other_voters() {
    let primary = create_copy_report("b", PRIMARY, 3, "b");
    for (voter_address, expected) in [("a", ":"), ("b", "b:b")] {
        for loaded_history in [&[][..], &[FIRST]] {
            let mut view = create_view();
            let mut voter = create_copy_report("a", LOADING_VOTER, 3, voter_address);
            let loading_voter = NodeReport {
                lineage: create_report("a", NodeRole::Voter, loaded_history, 1).lineage,
                position: Position(1),
                is_loading_history: Some(true),
                ..voter.clone()
            };
            record_reports(&mut view, &[loading_voter, primary.clone()]);
            assert_eq!(format_routes(&view), expected);
            voter.is_loading_history = Some(false);
            record_reports(&mut view, &[voter, primary.clone()]);
            assert_eq!(format_routes(&view), "b:b");
        }
    }
}

#[test]
fn end_a_tie_by_a_fence_or_a_force() {
    let history = [FIRST, (3, 40, false), (4, 90, true)];
    let forced = create_report("b", NodeRole::Primary, &history, 1 << 21);
    let own = create_copy_report("a", REPLICA, 2, "a");
    let fenced = create_copy_report("a", WAITING_REPLICA, 2, "b");
    let primary = create_copy_report("b", PRIMARY, 3, "b");
    for reports in [[own.clone(), forced], [fenced, primary.clone()]] {
        let mut view = create_view();
        record_reports(&mut view, &[own.clone(), primary.clone()]);
        assert_eq!(format_routes(&view), ":");
        record_reports(&mut view, &reports);
        assert_eq!(format_routes(&view), "b:b");
    }
}

#[test]
fn use_no_cut_off_replica_beside_a_primary() {
    let mut view = create_view();
    let mut reports = [
        ("a", NodeRole::Primary),
        ("b", NodeRole::ReadReplica),
        ("c", NodeRole::ReadReplica),
    ]
    .map(|(address, role)| create_report(address, role, &[FIRST], 5));
    reports[1].status.is_ready = false;
    (reports[2].status.primary_address, reports[2].status.lag_ms) = (None, 6000);
    record_reports(&mut view, &reports);
    assert_eq!(format_routes(&view), "a:a");
    record_reports(&mut view, &reports[1..]);
    assert_eq!(format_routes(&view), "bc:");
}
