//! Models of the polls, the stream and the snapshot transfer. The production lifecycle decides
//! when to stream and when to replace the data.

use super::host::{Event, Lifecycle, Process};
use super::scheduler::{draw_bool, draw_duration, draw_number, run_in};
use super::store::Store;
use super::world::{Defect, parse_address};
use crate::LogEnd;
use crate::storage::EntryLog;
use std::sync::{Arc, Weak};
use tokio::time::{Instant, sleep};
use vecgraft_lifecycle::{FollowerAction, PrimaryView, State};
use vecgraft_model::{EarlyEnd, HistoryRelation, Lineage, LogIndex, Position};

/// A manifest is this many entries old at most when a node starts to fetch it.
const MAX_MANIFEST_AGE: usize = 10;

enum StreamResult {
    Continued,
    Interrupted,
    Refused,
}

impl Process {
    /// Returns a reachable leader, if possible of the history that this node follows.
    fn find_leader(&self) -> Option<Arc<Process>> {
        let mut leaders = self.world.list_leaders();
        leaders.retain(|leader| self.world.is_reachable(self.node, leader.node));
        let offset = draw_number(0..leaders.len().max(1));
        leaders.rotate_left(offset);
        let followed_id = (self.memory.lock().primary.as_ref()).map(|(_, view)| view.history_id);
        (leaders.into_iter()).max_by_key(|leader| Some(leader.get_history()) == followed_id)
    }

    /// Checks confirmations more often than the polls need them, also on an isolated leader.
    pub async fn run_confirmations(self: Arc<Self>) {
        loop {
            if let Some(leader) = self.find_leader() {
                confirm_commit_index(leader).await;
            }
            sleep(draw_duration(50..500)).await;
        }
    }

    pub async fn run_polls(self: Arc<Self>) {
        loop {
            let primary = self.poll_primary().await;
            if primary.is_none() {
                self.poll_voters();
            }
            self.memory.lock().primary = primary.map(|(leader, view)| (leader, Arc::new(view)));
            self.handle_event(Event::Tick);
            sleep(draw_duration(20..80)).await;
        }
    }

    /// A poll makes its sender known, also to a node that does not lead.
    fn poll_voters(&self) {
        let voters = self.get_consensus().list_committed_voters();
        let nodes = voters.iter().map(|address| parse_address(address));
        let reachable_nodes = nodes.filter(|node| self.world.is_reachable(self.node, *node));
        for process in reachable_nodes.filter_map(|node| self.world.get_process(node)) {
            if let Some(consensus) = process.consensus.get() {
                consensus.record_nodes([&self.world.addresses[self.node]]);
            }
        }
    }

    async fn poll_primary(&self) -> Option<(Weak<Process>, PrimaryView)> {
        let leader = self
            .find_leader()
            .filter(|leader| leader.node != self.node && !leader.is_forced_history_pending())?;
        let (send_time, own) = (Instant::now().into_std(), self.get_lifecycle());
        let crate::Role::Leader {
            first_index,
            leadership_id,
            ..
        } = leader.get_role()
        else {
            return None;
        };
        let lifecycle =
            Some(leader.get_lifecycle()).filter(|l| l.may_report_history(first_index))?;
        let (progress, mut commit_index) =
            (lifecycle.progress, leader.disk.get_bounds().commit_index);
        let address = self.world.addresses[leader.node].clone();
        let context = leader.get_consensus().context.clone();
        let leader_id = leader.id;
        // A strong reference would keep a crashed leader's process alive.
        let leader = Arc::downgrade(&{ leader });
        let primary = run_in(leader_id, async move { context.read_peer_state().await });
        let primary = primary.await?.ok()?;
        let end = LogEnd {
            lineage: Lineage::clone(&progress.lineage),
            position: progress.cursor.position,
        };
        let own_state = self.get_consensus().read_peer_state().await;
        if own_state.is_some_and(|state| state.knows_force_after(&primary)) {
            self.send_claim(leader.clone(), leadership_id, None).await;
        }
        let replaces_old_disk = self
            .get_consensus()
            .check_primary(&primary, end)
            .await
            .ok()?;
        self.get_consensus().record_nodes(&self.world.addresses);
        // A connection confirms one index for each leadership, and sometimes breaks.
        let previous = self
            .memory
            .lock()
            .primary
            .clone()
            .filter(|(previous, view)| {
                previous.ptr_eq(&leader) && view.lineage == progress.lineage && draw_bool(0.9)
            });
        let confirmed_index = match previous.and_then(|(_, view)| view.confirmed_index) {
            _ if self.has_defect(Defect::ServeUnconfirmed) => {
                commit_index = 0;
                Some(0)
            }
            None => confirm_commit_index(leader.upgrade()?).await,
            confirmed_index => confirmed_index,
        };
        sleep(draw_duration(1..30)).await;
        let view = PrimaryView {
            address,
            lineage: progress.lineage,
            position: progress.cursor.position,
            confirmed_index,
            continues_backup: false,
            replaces_old_disk,
            history_id: primary.get_history_id(),
        };
        let relation = own
            .get_local_history()
            .map(|(lineage, position)| view.relate_history(lineage, position));
        if let Some(HistoryRelation::Diverged { .. } | HistoryRelation::OtherCluster) = relation {
            let (lineage, position) = own.get_local_history()?;
            if !view.is_forced_after(lineage) && !self.has_defect(Defect::ForgetFormerVoters) {
                let early_end = lineage.find_early_end(position, &view.lineage);
                self.send_claim(leader, leadership_id, early_end).await;
            }
            return None;
        }
        (self.get_consensus().context).record_primary_contact(send_time.into());
        if confirmed_index.is_some() && !own.has_abandoned_log(&view) {
            let applied_index = self.lifecycle.borrow().progress.cursor.log_index;
            self.lag
                .lock()
                .add_sample(send_time, commit_index, applied_index);
        }
        Some((leader, view))
    }

    /// As in the node, only a leader that a quorum confirms after the poll has lost writes.
    async fn send_claim(
        &self,
        leader: Weak<Process>,
        leadership_id: u64,
        early_end: Option<EarlyEnd>,
    ) -> Option<()> {
        let claimant = self.get_consensus().read_claimant_state().await?;
        confirm_commit_index(leader.upgrade()?).await?;
        (leader.upgrade()?.get_consensus()).report_lost_writes(leadership_id, claimant, early_end);
        Some(())
    }

    /// Waits for the next round of following, and returns the primary if it is reachable.
    async fn wait_for_primary(&self) -> (Arc<Process>, Arc<PrimaryView>) {
        loop {
            sleep(draw_duration(10..100)).await;
            let memory = self.memory.lock();
            if let Some((leader, view)) = memory
                .primary
                .as_ref()
                .filter(|_| !memory.is_follower_stopped)
                && let Some(leader) = leader.upgrade()
                && self.world.is_reachable(self.node, leader.node)
                && self.disk.get_failure().is_none()
            {
                return (leader, view.clone());
            }
        }
    }

    pub async fn run_follower(self: Arc<Self>) {
        self.wait_for_lifecycle(|l| l.store.is_some() || l.state == State::Empty)
            .await;
        if self.lifecycle.borrow().store.is_some() && self.disk.get_bounds().last_index > 0 {
            let generation = self.lifecycle.borrow().generation;
            self.follow_history(generation, None).await;
        }
        loop {
            self.sync_and_follow().await;
        }
    }

    async fn sync_and_follow(&self) -> Option<()> {
        let view = self.wait_for_primary().await.1;
        let donor_node = draw_number(self.world.list_nodes());
        let donor = (self.world.get_process(donor_node)).filter(|_| {
            donor_node != self.node && self.world.is_reachable(self.node, donor_node)
        })?;
        donor.consensus.get()?.may_donate_snapshot().then_some(())?;
        let donor_store = donor.get_lifecycle().get_complete_store()?.clone();
        drop(donor);
        self.check_vectors(&donor_store.lock(), "fetches from a donor");
        let mut store = Store {
            lacks_vectors: true,
            ..Store::default()
        };
        let entries = donor_store.lock().entries.clone();
        let age = usize::from(draw_bool(0.5)) * draw_number(0..MAX_MANIFEST_AGE);
        let entry_count = entries.len().saturating_sub(age).max(1);
        entries
            .into_iter()
            .take(entry_count)
            .for_each(|entry| store.apply_entry(entry));
        let (lineage, position) = (store.lineage.clone(), store.position);
        if store.entries.is_empty() || !view.accepts_snapshot(&lineage, position) {
            return None;
        }
        self.handle_event(Event::StreamAccepted(None));
        self.handle_event(Event::SnapshotPromised);
        self.wait_for_lifecycle(|lifecycle| lifecycle.state == State::Empty)
            .await;
        let generation = self.lifecycle.borrow().generation;
        self.disk.image.lock().checkpoint = None;
        self.disk.reset_log(store.get_applied_index());
        self.handle_event(Event::StoredHistoryChanged(None));
        let load_snapshot = async {
            sleep(draw_duration(if draw_bool(0.5) { 1..100 } else { 1..1000 })).await;
            store.exact_index = donor_store.lock().get_applied_index();
            let damages = self.world.settings.copy_damages;
            if !damages.is_empty() && draw_bool(0.2) {
                store.hidden_damage = Some(damages[draw_number(0..damages.len())]);
            }
            self.memory.lock().snapshot = Some(store);
            self.disk.changes.send_replace(());
            std::future::pending().await
        };
        let follow_stream = async {
            sleep(draw_duration(10..300)).await;
            self.follow_history(generation, Some((&lineage, position)))
                .await;
        };
        tokio::select! {
            biased;
            () = follow_stream => {}
            () = load_snapshot => {}
        }
        self.memory.lock().snapshot = None;
        Some(())
    }

    /// Completes a store once a node with all vectors has been reachable after a transfer's time.
    pub async fn run_second_stage(self: Arc<Self>) {
        loop {
            self.wait_for_lifecycle(Lifecycle::needs_vectors).await;
            let store = self.get_lifecycle().store;
            sleep(draw_duration(if draw_bool(0.8) { 1..100 } else { 1..1000 })).await;
            let is_donor = |node| {
                let process = self.world.get_process(node);
                self.world.is_reachable(self.node, node)
                    && process.is_some_and(|p| p.is_serving() && p.lifecycle.borrow().is_complete())
            };
            if let Some(store) = store.filter(|_| self.world.list_nodes().any(is_donor)) {
                store.lock().lacks_vectors = false;
            }
        }
    }

    /// Returns when the node needs a snapshot, or the store of `generation` was dropped.
    async fn follow_history(&self, generation: u64, snapshot: Option<(&Lineage, Position)>) {
        // The origin of a snapshot and an open stream both pin the upstream node's log.
        let (mut has_lease, mut is_log_refused) = (snapshot.is_some(), false);
        loop {
            let (leader, view) = self.wait_for_primary().await;
            let (lifecycle, commit_index) =
                (self.get_lifecycle(), self.disk.get_bounds().commit_index);
            match lifecycle.get_follower_action(&view, snapshot, commit_index, is_log_refused) {
                FollowerAction::FetchSnapshot { .. } => return,
                _ if lifecycle.generation != generation => return,
                FollowerAction::Stream => match self.receive_entries(&leader, &view, has_lease) {
                    StreamResult::Continued => has_lease = true,
                    StreamResult::Interrupted => has_lease = false,
                    StreamResult::Refused => is_log_refused = true,
                },
                FollowerAction::WaitForApplier => {}
                FollowerAction::WaitForOtherPrimary => is_log_refused = false,
            }
        }
    }

    fn receive_entries(
        &self,
        leader: &Process,
        view: &PrimaryView,
        has_lease: bool,
    ) -> StreamResult {
        let (lifecycle, nonce) = (leader.get_lifecycle(), view.lineage.get_latest_nonce());
        if leader.get_consensus().is_force_pending() {
            return StreamResult::Interrupted;
        }
        let bounds = self.disk.get_bounds();
        let first_index = bounds.commit_index.max(bounds.first_index);
        let has_entry = lifecycle.progress.cursor.log_index >= first_index;
        let Some(store) =
            (lifecycle.store.as_ref()).filter(|_| has_entry && lifecycle.is_on_history(nonce))
        else {
            return StreamResult::Interrupted;
        };
        if !has_lease && leader.disk.get_bounds().first_index > first_index {
            return StreamResult::Refused;
        }
        let entries = store.lock().entries[first_index as usize - 1..].to_vec();
        let max_entry_count = if draw_bool(0.3) {
            draw_number(1..10)
        } else {
            usize::MAX
        };
        for entry in entries.into_iter().take(max_entry_count) {
            let (index, is_equal) = (
                entry.index,
                self.disk.image.lock().get_entry(entry.index) == Some(&entry),
            );
            let is_damaged = self.disk.image.lock().get_damaged_index() == Some(index);
            if is_damaged || (!is_equal && index <= bounds.commit_index) {
                return StreamResult::Refused;
            }
            self.disk.image.lock().followed_history = leader.get_history();
            if !is_equal {
                self.disk.truncate_now(index - 1);
                self.disk
                    .append_now(vec![entry])
                    .expect("the log has not failed");
            }
            self.disk.set_commit_index(index);
        }
        self.handle_event(Event::StreamAccepted(nonce));
        StreamResult::Continued
    }
}

/// Asks `leader` for a confirmed commit index, and checks it.
pub async fn confirm_commit_index(leader: Arc<Process>) -> Option<LogIndex> {
    let history = leader.get_history();
    let min_index = leader.disk.checker.lock().get_commit_index(history);
    let is_unchecked = leader
        .disk
        .checker
        .lock()
        .unchecked_nodes
        .contains(&leader.node);
    let leader_id = leader.id;
    let confirmation = async move { leader.get_consensus().confirm_commit_index().await };
    let index = run_in(leader_id, confirmation).await?.ok()?;
    assert!(
        index >= min_index || is_unchecked,
        "safety: confirmed commit index {index} is below {min_index}"
    );
    Some(index)
}
