use crate::{Action, ClusterView, Event, FollowerAction, Lifecycle, PrimaryView, Progress, State};
use std::sync::Arc;
use vecgraft_model::{Cursor, Leadership, Lineage, Position, ServingState, SyncMode};

const NONCE: u64 = 1;
const CONFIRMED_INDEX: u64 = 10;

/// Each period is a nonce, the position before it, and whether it was forced.
fn create_lineage(periods: &[(u64, u64, bool)]) -> Arc<Lineage> {
    let mut lineage = Lineage::default();
    for &(nonce, parent_position, is_forced) in periods {
        let parent_position = Position(parent_position);
        lineage.push_leadership(Leadership {
            nonce,
            parent_position,
            is_forced,
        });
    }
    Arc::new(lineage)
}

fn create_primary(periods: &[(u64, u64, bool)]) -> PrimaryView {
    PrimaryView {
        address: "primary".into(),
        lineage: create_lineage(periods),
        position: Position(1000),
        confirmed_index: Some(CONFIRMED_INDEX),
        continues_backup: false,
        replaces_old_disk: false,
        history_id: 0,
    }
}

/// Each log entry takes one position.
fn create_progress(log_index: u64) -> Progress {
    Progress {
        cursor: Cursor {
            log_index,
            position: Position(log_index),
            ..Cursor::default()
        },
        lineage: create_lineage(&[(NONCE, 0, false)]),
        holds_shared_graph: true,
        local_vector_percent: 100,
        is_remote: false,
    }
}

struct Fixture {
    lifecycle: Lifecycle<()>,
    cluster: ClusterView,
}

impl Fixture {
    fn new(may_replay_log: bool) -> Self {
        let cluster = ClusterView {
            primary: Some(Arc::new(create_primary(&[(NONCE, 0, false)]))),
            recent_index: Some(CONFIRMED_INDEX),
            joined_index: None,
            has_role: true,
            is_fenced: false,
        };
        Self {
            lifecycle: Lifecycle::new(true, may_replay_log),
            cluster,
        }
    }

    fn start_serving(origin: SyncMode, log_index: u64) -> Self {
        let mut fixture = Self::new(false);
        fixture.load_store(origin, log_index);
        assert_eq!(fixture.send_event(Event::Succeeded), State::Serving);
        fixture
    }

    fn send_event(&mut self, event: Event<()>) -> State {
        self.lifecycle.handle_event(event, &self.cluster);
        self.lifecycle.state
    }

    fn load_store(&mut self, origin: SyncMode, log_index: u64) -> State {
        self.send_event(Event::Loaded(
            (),
            create_progress(log_index),
            origin,
            log_index,
        ))
    }

    fn apply_through(&mut self, log_index: u64) -> State {
        self.send_event(Event::Applied(create_progress(log_index)))
    }

    fn write_checkpoint(&mut self, version: (u64, u64), has_links: bool) {
        self.send_event(Event::CheckpointWritten { version, has_links });
    }

    fn get_follower_action(
        &self,
        primary: &PrimaryView,
        commit_index: u64,
        is_log_refused: bool,
    ) -> FollowerAction {
        (self.lifecycle).get_follower_action(primary, None, commit_index, is_log_refused)
    }
}

#[test]
fn reload_the_files_after_a_failed_read_without_leaving_the_group() {
    let mut node = Fixture::start_serving(SyncMode::Resume, 20);
    let needs_resync = false;
    let state = node.send_event(Event::ReadFailed("EIO".into()));
    assert_eq!(state, State::Dropping { needs_resync });
    assert_eq!(node.send_event(Event::Dropped), State::Restoring);
    node.send_event(Event::DataDamaged("EIO again".into()));
    let needs_resync = true;
    assert_eq!(node.lifecycle.state, State::Dropping { needs_resync });
    assert_eq!(node.send_event(Event::Dropped), State::Empty);
}

#[test]
fn abandon_a_reload_for_a_snapshot_that_is_promised_meanwhile() {
    let mut node = Fixture::start_serving(SyncMode::Resume, 20);
    node.send_event(Event::ReadFailed("EIO".into()));
    node.send_event(Event::Dropped);
    node.send_event(Event::SnapshotPromised);
    node.load_store(SyncMode::Resume, 20);
    assert_eq!(node.send_event(Event::Dropped), State::Empty);
    assert!(node.lifecycle.store.is_none());
}

#[test]
fn return_to_the_files_without_a_primary_unless_a_snapshot_was_promised() {
    for (is_promised, expected_state) in [(false, State::Restoring), (true, State::Empty)] {
        let mut node = Fixture::start_serving(SyncMode::Resume, 20);
        node.send_event(Event::DataDamaged("EIO".into()));
        node.send_event(Event::Dropped);
        if is_promised {
            node.send_event(Event::SnapshotPromised);
        }
        assert_eq!(node.send_event(Event::SnapshotUnavailable), expected_state);
    }
}

#[test]
fn redo_and_verify_a_snapshot_before_serving() {
    let mut node = Fixture::new(false);
    let redoing = State::Redoing { redo_until: 20 };
    assert_eq!(
        node.send_event(Event::Loaded((), create_progress(5), SyncMode::Graph, 20)),
        redoing
    );
    assert_eq!(node.apply_through(19), redoing);
    assert_eq!(node.apply_through(20), State::Verifying);
    assert_eq!(node.lifecycle.get_action(), Action::Verify(&()));
    assert_eq!(node.lifecycle.get_complete_store(), None);
    assert_eq!(node.send_event(Event::Succeeded), State::Serving);
}

#[test]
fn neither_verify_nor_serve_until_caught_up() {
    let changes: [fn(&mut PrimaryView, &mut ClusterView); 6] = [
        |primary, _| primary.confirmed_index = None,
        |primary, _| primary.confirmed_index = Some(CONFIRMED_INDEX + 1),
        |_, cluster| cluster.recent_index = None,
        |_, cluster| cluster.recent_index = Some(CONFIRMED_INDEX + 1),
        |primary, _| primary.lineage = create_lineage(&[(NONCE + 1, 0, false)]),
        |primary, _| primary.lineage = create_lineage(&[(NONCE, 0, false), (2, 5, true)]),
    ];
    let redoing = State::Redoing {
        redo_until: CONFIRMED_INDEX,
    };
    for change in changes {
        for (origin, expected_states) in [
            (SyncMode::Resume, [redoing, State::Verifying]),
            (SyncMode::None, [State::CatchingUp, State::Serving]),
        ] {
            let mut node = Fixture::new(false);
            let mut primary = create_primary(&[(NONCE, 0, false)]);
            change(&mut primary, &mut node.cluster);
            node.cluster.primary = Some(Arc::new(primary));
            let first_state = node.load_store(origin, CONFIRMED_INDEX);
            node.cluster = Fixture::new(false).cluster;
            assert_eq!([first_state, node.send_event(Event::Tick)], expected_states);
        }
    }
}

#[test]
fn serve_as_the_primary_from_its_own_confirmed_index_once_it_has_its_role() {
    let mut node = Fixture::new(false);
    node.cluster = ClusterView::default();
    node.load_store(SyncMode::Resume, 5);
    node.send_event(Event::LeadershipConfirmed(Some(7)));
    assert!(matches!(node.apply_through(6), State::Redoing { .. }));
    assert_eq!(node.apply_through(7), State::Verifying);
    assert_eq!(node.send_event(Event::Succeeded), State::CatchingUp);
    node.cluster.has_role = true;
    assert_eq!(node.send_event(Event::Tick), State::Serving);
}

#[test]
fn verify_but_do_not_serve_as_a_voter_whose_leader_answers_no_poll() {
    let mut node = Fixture::new(false);
    (node.cluster.primary, node.cluster.joined_index) = (None, Some(7));
    assert!(matches!(
        node.load_store(SyncMode::Resume, 6),
        State::Redoing { .. }
    ));
    assert_eq!(node.apply_through(7), State::Verifying);
    assert_eq!(node.send_event(Event::Succeeded), State::CatchingUp);
    assert!(node.lifecycle.get_host_state().may_vote);
}

#[test]
fn keep_serving_without_a_primary() {
    let mut node = Fixture::start_serving(SyncMode::Resume, 10);
    node.cluster = ClusterView::default();
    assert_eq!(node.send_event(Event::Tick), State::Serving);
}

#[test]
fn serve_a_new_store_only_from_the_last_position_of_the_dropped_one() {
    let mut node = Fixture::start_serving(SyncMode::Resume, 20);
    let dropping = State::Dropping {
        needs_resync: false,
    };
    assert_eq!(node.send_event(Event::SnapshotPromised), dropping);
    // The applier finishes its batch, which a read in progress can see.
    assert_eq!(node.apply_through(30), dropping);
    assert_eq!(node.send_event(Event::Succeeded), dropping);
    assert_eq!(node.send_event(Event::Dropped), State::Empty);
    node.load_store(SyncMode::Graph, 15);
    assert_eq!(node.send_event(Event::Succeeded), State::CatchingUp);
    assert_eq!(node.apply_through(29), State::CatchingUp);
    assert_eq!(node.apply_through(30), State::Serving);
}

#[test]
fn vote_after_a_snapshot_only_with_a_checkpoint_of_that_store() {
    let mut node = Fixture::start_serving(SyncMode::Resume, 10);
    let old_version = node.lifecycle.get_version();
    assert!(node.lifecycle.get_host_state().may_vote);
    node.send_event(Event::DataDamaged("digest".into()));
    assert_eq!(
        node.lifecycle.get_action(),
        Action::DropStore { needs_resync: true }
    );
    node.send_event(Event::Dropped);
    node.load_store(SyncMode::Graph, 10);
    assert!(!node.lifecycle.needs_checkpoint(false, || true));
    node.send_event(Event::Succeeded);
    node.write_checkpoint(old_version, true);
    assert!(!node.lifecycle.get_host_state().may_vote);
    assert!(node.lifecycle.needs_checkpoint(false, || false));
    node.write_checkpoint(node.lifecycle.get_version(), true);
    assert!(node.lifecycle.get_host_state().may_vote);
    assert!(!node.lifecycle.needs_checkpoint(false, || false));
}

#[test]
fn never_vote_without_a_data_directory() {
    let mut node = Fixture::new(false);
    node.lifecycle = Lifecycle::new(false, false);
    assert_eq!(node.load_store(SyncMode::None, 10), State::Serving);
    assert!(!node.lifecycle.get_host_state().may_vote);
}

#[test]
fn write_the_first_checkpoint_before_serving_only_on_a_voter() {
    let mut node = Fixture::new(false);
    node.cluster.has_role = false;
    node.load_store(SyncMode::Graph, 10);
    node.send_event(Event::Succeeded);
    assert!(node.lifecycle.needs_checkpoint(false, || false));
    assert!(!node.lifecycle.needs_checkpoint(true, || true));
}

#[test]
fn stop_following_only_after_catching_up_through_a_stream_of_the_current_primary() {
    let mut node = Fixture::start_serving(SyncMode::Resume, 10);
    for (nonce, expected) in [(Some(NONCE + 1), false), (Some(NONCE), true), (None, false)] {
        node.send_event(Event::StreamAccepted(nonce));
        assert_eq!(node.lifecycle.get_host_state().may_stop_following, expected);
    }
    node.cluster.recent_index = Some(11);
    node.send_event(Event::StreamAccepted(Some(NONCE)));
    assert!(!node.lifecycle.get_host_state().may_stop_following);
}

#[test]
fn rebuild_a_damaged_graph_only_after_its_fetch_has_failed() {
    let create_event = || Event::GraphDamaged("dangling link".into());
    for origin in [SyncMode::Graph, SyncMode::Resume] {
        let mut node = Fixture::new(false);
        node.load_store(origin, 10);
        assert_eq!(node.send_event(create_event()), State::FetchingGraph);
        assert_eq!(node.send_event(create_event()), State::Rebuilding);
        assert_eq!(node.lifecycle.get_serving_state(), ServingState::Rebuilding);
        assert_eq!(
            (node.lifecycle.sync_mode, node.lifecycle.rebuild_count),
            (SyncMode::Rebuild, 1)
        );
        assert_eq!(node.send_event(create_event()), State::FetchingGraph);
    }
}

#[test]
fn replace_a_checkpoint_without_links_once_the_graph_is_shared_again() {
    let mut node = Fixture::start_serving(SyncMode::Graph, 10);
    node.write_checkpoint(node.lifecycle.get_version(), true);
    assert_eq!(
        node.send_event(Event::GraphDamaged("digest".into())),
        State::FetchingGraph
    );
    node.send_event(Event::Applied(Progress {
        holds_shared_graph: false,
        ..create_progress(10)
    }));
    assert_eq!(node.send_event(Event::Succeeded), State::Serving);
    assert!(!node.lifecycle.needs_checkpoint(true, || false));
    node.apply_through(11);
    assert!(node.lifecycle.needs_checkpoint(true, || false));
}

#[test]
fn reject_a_snapshot_only_if_it_is_damaged_before_its_verification_ends() {
    let mut node = Fixture::start_serving(SyncMode::Graph, 10);
    node.send_event(Event::DataDamaged("bit flip".into()));
    assert!(!node.lifecycle.is_snapshot_rejected);
    node.send_event(Event::Dropped);
    node.load_store(SyncMode::Graph, 10);
    node.send_event(Event::DataDamaged("digest".into()));
    node.send_event(Event::Dropped);
    assert!(node.lifecycle.is_snapshot_rejected);
    node.send_event(Event::DonorsScrubbed);
    assert!(!node.lifecycle.is_snapshot_rejected);
}

#[test]
fn replay_a_complete_log_once_and_keep_the_checkpoint_until_the_result_is_verified() {
    let mut node = Fixture::new(true);
    node.send_event(Event::DataDamaged("checksum".into()));
    assert_eq!(
        node.lifecycle.get_action(),
        Action::DropStore {
            needs_resync: false
        }
    );
    assert_eq!(node.send_event(Event::Dropped), State::ReplayingLog);
    assert_eq!(node.load_store(SyncMode::Resume, 10), State::Verifying);
    assert_eq!(node.send_event(Event::Succeeded), State::RemovingCheckpoint);
    assert_eq!(node.send_event(Event::Succeeded), State::Serving);
    node.send_event(Event::DataDamaged("digest".into()));
    assert_eq!(node.send_event(Event::Dropped), State::Empty);
}

#[test]
fn stream_a_prefix_and_replace_it_only_after_the_refused_log_is_applied() {
    let node = Fixture::start_serving(SyncMode::Resume, 20);
    let primary = PrimaryView {
        confirmed_index: Some(26),
        ..create_primary(&[(NONCE, 0, false), (2, 25, false)])
    };
    assert_eq!(
        node.get_follower_action(&primary, 30, false),
        FollowerAction::Stream
    );
    assert_eq!(
        node.get_follower_action(&primary, 30, true),
        FollowerAction::WaitForApplier
    );
    let expected = FollowerAction::FetchSnapshot {
        fork_position: None,
    };
    assert_eq!(node.get_follower_action(&primary, 20, true), expected);
}

#[test]
fn keep_data_that_the_primary_lacks_unless_a_confirmed_forced_history_is_ahead() {
    let node = Fixture::start_serving(SyncMode::Resume, 20);
    let forced = create_primary(&[(NONCE, 0, false), (2, 15, true)]);
    let expected = FollowerAction::FetchSnapshot {
        fork_position: Some(Position(15)),
    };
    assert_eq!(node.get_follower_action(&forced, 20, false), expected);
    for primary in [
        create_primary(&[(NONCE, 0, false), (2, 15, false)]),
        create_primary(&[(NONCE + 1, 0, false)]),
        PrimaryView {
            confirmed_index: None,
            ..forced.clone()
        },
        PrimaryView {
            position: Position(20),
            ..forced
        },
    ] {
        let action = node.get_follower_action(&primary, 20, true);
        assert_eq!(action, FollowerAction::WaitForOtherPrimary);
    }
}

#[test]
fn stream_without_a_store_only_from_the_start_of_a_snapshot() {
    let (node, primary) = (Fixture::new(false), create_primary(&[(NONCE, 0, false)]));
    let snapshot = Some((&*primary.lineage, Position(5)));
    let action = (node.lifecycle).get_follower_action(&primary, snapshot, 9, false);
    assert_eq!(action, FollowerAction::Stream);
    let expected = FollowerAction::FetchSnapshot {
        fork_position: None,
    };
    assert_eq!(node.get_follower_action(&primary, 9, false), expected);
}

fn load_first_stage() -> Fixture {
    let mut node = Fixture::new(false);
    let progress = Progress {
        local_vector_percent: 0,
        ..create_progress(CONFIRMED_INDEX)
    };
    node.send_event(Event::Loaded((), progress, SyncMode::Graph, 0));
    assert!(!node.lifecycle.needs_vectors());
    node
}

#[test]
fn serve_but_neither_donate_nor_save_nor_lead_without_all_vectors() {
    let mut node = load_first_stage();
    assert_eq!(node.send_event(Event::Succeeded), State::Serving);
    for is_complete in [false, true] {
        let lifecycle = &node.lifecycle;
        assert_eq!(lifecycle.needs_vectors(), !is_complete);
        assert_eq!(lifecycle.get_complete_store().is_some(), is_complete);
        assert_eq!(lifecycle.needs_checkpoint(false, || true), is_complete);
        assert_eq!(lifecycle.get_host_state().has_store, is_complete);
        assert!(!lifecycle.get_host_state().may_vote);
        node.apply_through(CONFIRMED_INDEX);
    }
}

#[test]
fn wait_for_all_vectors_before_a_rebuild() {
    let mut node = load_first_stage();
    for _ in [State::FetchingGraph, State::Rebuilding] {
        node.send_event(Event::GraphDamaged("renumbering failed".into()));
        assert_eq!(node.lifecycle.get_action(), Action::AwaitVectors(&()));
        assert!(node.lifecycle.needs_vectors());
    }
    node.apply_through(CONFIRMED_INDEX);
    assert_eq!(node.lifecycle.get_action(), Action::RebuildGraph(&()));
}

#[test]
fn sync_again_instead_of_rebuilding_a_remote_store() {
    let mut node = load_first_stage();
    node.lifecycle.progress.is_remote = true;
    assert_eq!(node.send_event(Event::Succeeded), State::Serving);
    assert!(!node.lifecycle.needs_vectors());
    let state = node.send_event(Event::GraphDamaged("another graph".into()));
    assert_eq!(state, State::Dropping { needs_resync: true });
}

#[test]
fn keep_the_files_of_a_dropped_store_from_a_primary_that_lacks_their_writes() {
    let events = [Event::MemoryExceeded, Event::DataDamaged];
    for create_event in events {
        let mut node = Fixture::start_serving(SyncMode::Resume, 20);
        node.send_event(create_event("reason".into()));
        node.send_event(Event::Dropped);
        let get_action = |node: &Fixture, periods: &[_]| {
            node.get_follower_action(&create_primary(periods), 30, true)
        };
        let replace = FollowerAction::FetchSnapshot {
            fork_position: None,
        };
        let old_disk = [(NONCE, 0, false), (2, 25, false)];
        assert_eq!(get_action(&node, &old_disk), replace);
        let Progress {
            lineage, cursor, ..
        } = create_progress(30);
        node.send_event(Event::StoredHistoryChanged(Some((lineage, cursor))));
        for periods in [&old_disk[..], &[(NONCE + 1, 0, false)]] {
            let action = get_action(&node, periods);
            assert_eq!(action, FollowerAction::WaitForOtherPrimary);
        }
        assert_eq!(get_action(&node, &[(NONCE, 0, false)]), replace);
    }
}

#[test]
fn replace_a_log_whose_entries_without_positions_a_forced_primary_lacks() {
    let mut node = Fixture::new(false);
    let primary = create_primary(&[(NONCE, 0, false), (2, 5, true)]);
    node.cluster.primary = Some(Arc::new(primary.clone()));
    let mut progress = create_progress(20);
    progress.cursor.position = Position(5);
    let state = node.send_event(Event::Loaded((), progress, SyncMode::Resume, 20));
    assert_eq!(state, State::Redoing { redo_until: 20 });
    let expected = FollowerAction::FetchSnapshot {
        fork_position: None,
    };
    assert_eq!(node.get_follower_action(&primary, 20, false), expected);
}

#[test]
fn verify_and_save_a_store_without_a_primary_for_a_promotion() {
    let mut node = Fixture::new(false);
    node.cluster.primary = None;
    node.load_store(SyncMode::Graph, 5);
    let state = node.send_event(Event::PromotionRequested(7));
    assert_eq!(state, State::Redoing { redo_until: 5 });
    assert_eq!(node.apply_through(7), State::Verifying);
    assert_eq!(node.send_event(Event::Succeeded), State::CatchingUp);
    assert!(!node.lifecycle.may_accept_writes());
    assert!(node.lifecycle.needs_checkpoint(true, || false));
    node.write_checkpoint(node.lifecycle.get_version(), true);
    assert!(node.lifecycle.may_accept_writes());
}

#[test]
fn report_voting_only_with_a_serving_and_recoverable_store() {
    let mut node = Fixture::new(false);
    assert!(!node.lifecycle.is_voting());
    node.load_store(SyncMode::Graph, 10);
    assert!(!node.lifecycle.is_voting());
    assert_eq!(node.send_event(Event::Succeeded), State::Serving);
    assert!(!node.lifecycle.is_voting());
    node.write_checkpoint(node.lifecycle.get_version(), true);
    assert!(node.lifecycle.is_voting());
    node.send_event(Event::GraphDamaged("digest".into()));
    assert!(!node.lifecycle.is_voting());
}

#[test]
fn keep_data_that_is_ahead_of_a_primary_with_the_same_lineage() {
    let node = Fixture::start_serving(SyncMode::Resume, 20);
    let primary = PrimaryView {
        position: Position(19),
        ..create_primary(&[(NONCE, 0, false)])
    };
    let action = node.get_follower_action(&primary, 20, true);
    assert_eq!(action, FollowerAction::WaitForOtherPrimary);
}

#[test]
fn reload_the_damaged_store_of_the_only_voter_once_for_each_verification() {
    let mut node = Fixture::start_serving(SyncMode::Resume, 10);
    for expected_state in [State::Restoring, State::ReplayingLog, State::Empty] {
        node.send_event(Event::OnlyStoreDamaged("digest".into()));
        assert_eq!(node.lifecycle.get_serving_store(), None);
        assert_eq!(node.send_event(Event::Dropped), expected_state);
        node.load_store(SyncMode::Resume, 10);
    }
}
