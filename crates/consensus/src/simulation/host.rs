//! A model of the node around consensus: it restores a checkpoint, applies, verifies, writes
//! checkpoints, purges the log, follows a primary, and proposes writes while it leads.

use super::checker::decode_header;
use super::disk::{Disk, Store};
use super::scheduler::{
    ProcessId, create_id, draw_bool, draw_duration, draw_number, get_elapsed, run_in,
};
use super::world::{Defect, World};
use crate::runtime::spawn_detached;
use crate::storage::EntryLog;
use crate::{Consensus, Host, ProposeError, Role};
use bytes::Bytes;
use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;
use tokio::time::sleep;
use vecgraft_lifecycle::HostState;
use vecgraft_model::LogIndex;

pub struct Process {
    pub id: ProcessId,
    pub node: usize,
    pub world: Arc<World>,
    pub disk: Arc<Disk>,
    pub consensus: OnceLock<Consensus>,
    pub memory: Mutex<Memory>,
}

#[derive(Default)]
pub struct Memory {
    pub store: Option<Store>,
    pub is_verified: bool,
    pub has_rebuilt_graph: bool,
    pub is_applier_stopped: bool,
    pub is_follower_stopped: bool,
    is_restoring: bool,
    /// Identifies the current period of following.
    following_id: Option<u64>,
    is_caught_up: bool,
}

fn get_history(store: &Store) -> u64 {
    store
        .last()
        .map_or(0, |entry| decode_header(entry).history.forced_at_unix_ms)
}

/// Consensus holds its host weakly here, because the process holds consensus.
impl Host for Weak<Process> {
    fn start_following(&self) {
        self.upgrade().unwrap().start_following();
    }

    fn stop_following(&self) -> BoxFuture<'_, ()> {
        Box::pin(async { self.upgrade().unwrap().stop_following().await })
    }

    fn get_state(&self) -> HostState {
        self.upgrade().unwrap().get_state()
    }
}

impl Host for Process {
    fn start_following(&self) {
        let mut memory = self.memory.lock();
        assert!(
            memory.following_id.replace(create_id()).is_none(),
            "start_following was called twice"
        );
        memory.is_caught_up = false;
    }

    fn stop_following(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {
            sleep(draw_duration(0..20)).await;
            assert!(
                self.memory.lock().following_id.take().is_some(),
                "stop_following was called twice"
            );
        })
    }

    fn get_state(&self) -> HostState {
        let memory = self.memory.lock();
        let has_checkpoint = self.disk.image.lock().checkpoint.is_some();
        let is_recoverable = has_checkpoint || self.disk.get_bounds().first_index == 1;
        if memory.store.is_some() && memory.is_verified && is_recoverable {
            self.disk
                .checker
                .lock()
                .usable_at
                .insert(self.node, get_elapsed());
        }
        let has_planted_defect = self.world.settings.defect == Some(Defect::CountUnverifiedVoter);
        let may_vote =
            memory.store.is_some() && (has_planted_defect || memory.is_verified && is_recoverable);
        HostState {
            applied_index: memory.store.as_ref().map_or(0, |store| store.len() as u64),
            has_store: memory.store.is_some(),
            may_vote,
            may_stop_following: may_vote && memory.is_caught_up,
            holds_shared_graph: !memory.has_rebuilt_graph,
        }
    }
}

impl Process {
    pub fn get_consensus(&self) -> &Consensus {
        self.consensus.get().expect("consensus has not started")
    }

    pub fn get_role(&self) -> Role {
        self.consensus.get().map_or(Role::Recovering, |consensus| {
            consensus.watch_status().borrow().role
        })
    }

    pub fn get_history(&self) -> u64 {
        self.disk.image.lock().get_history()
    }

    pub async fn run_host(self: Arc<Self>) {
        self.memory.lock().is_restoring = true;
        spawn_detached(self.clone().run_writes());
        let checkpoint = self.disk.image.lock().checkpoint.clone();
        if let Some(store) = checkpoint {
            sleep(draw_duration(if draw_bool(0.2) {
                500..3000
            } else {
                1..50
            }))
            .await;
            self.memory.lock().store = Some(store);
        } else if self.disk.get_bounds().first_index == 1 {
            let mut memory = self.memory.lock();
            (memory.store, memory.is_verified) = (Some(Store::new()), true);
        } else {
            self.get_consensus().request_resync();
        }
        self.memory.lock().is_restoring = false;
        spawn_detached(self.clone().run_applier());
        spawn_detached(self.clone().run_checkpoints());
        spawn_detached(self.clone().run_follower());
        loop {
            self.confirm_and_verify().await;
            sleep(draw_duration(if self.memory.lock().is_verified {
                50..500
            } else {
                10..60
            }))
            .await;
        }
    }

    /// Loses the state, as after a digest mismatch.
    pub fn damage_store(&self) {
        if self.consensus.get().is_some() && !self.memory.lock().is_restoring {
            self.memory.lock().store = None;
            self.disk.image.lock().checkpoint = None;
            self.get_consensus().request_resync();
        }
    }

    async fn run_applier(self: Arc<Self>) {
        let mut changes = self.disk.changes.subscribe();
        loop {
            let is_slow = self.world.settings.has_slow_io && draw_bool(0.005);
            sleep(draw_duration(if is_slow { 100..1500 } else { 0..2 })).await;
            changes.mark_unchanged();
            {
                let mut memory = self.memory.lock();
                let commit_index = if memory.is_applier_stopped {
                    0
                } else {
                    self.disk.get_bounds().commit_index
                };
                while let Some(store) = memory
                    .store
                    .as_mut()
                    .filter(|store| (store.len() as u64) < commit_index)
                {
                    let entry = self
                        .disk
                        .image
                        .lock()
                        .get_entry(store.len() as u64 + 1)
                        .cloned();
                    store.push(entry.expect("the log lacks the entry after the store's"));
                }
            }
            changes.changed().await.unwrap();
        }
    }

    async fn run_checkpoints(self: Arc<Self>) {
        loop {
            sleep(draw_duration(100..2000)).await;
            let memory = self.memory.lock();
            let synced_index = self.disk.get_bounds().synced_index;
            if let Some(store) = memory
                .store
                .as_ref()
                .filter(|store| memory.is_verified && store.len() as u64 <= synced_index)
            {
                self.disk.image.lock().checkpoint = Some(store.clone());
                // Entries that came in a snapshot are on this disk only from now on.
                let snapshot_entries = store
                    .iter()
                    .take(self.disk.get_bounds().first_index as usize);
                snapshot_entries
                    .for_each(|entry| self.disk.checker.lock().record_sync(self.node, entry));
                self.disk.purge_before(
                    (store.len() as u64).saturating_sub(self.world.settings.retained_entry_count),
                );
            }
        }
    }

    /// Returns a reachable leader of the latest history that this node may follow.
    fn find_leader(&self) -> Option<Arc<Process>> {
        let mut leaders = self.world.list_leaders();
        leaders.retain(|leader| {
            self.world.is_reachable(self.node, leader.node)
                && leader.get_history() >= self.get_history()
        });
        let offset = draw_number(0..leaders.len().max(1));
        leaders.rotate_left(offset);
        leaders
            .into_iter()
            .max_by_key(|leader| leader.get_history())
    }

    async fn confirm_and_verify(&self) -> Option<()> {
        let leader = self.find_leader()?;
        let history = leader.get_history();
        let min_index = self.disk.checker.lock().get_commit_index(history);
        let index = run_in(leader.id, async move {
            leader.get_consensus().confirm_commit_index().await
        })
        .await?
        .ok()?;
        assert!(
            index >= min_index,
            "safety: confirmed commit index {index} is below {min_index}"
        );
        sleep(draw_duration(1..30)).await;
        let mut memory = self.memory.lock();
        memory.is_verified |= memory.store.as_ref()?.len() as u64 >= index;
        Some(())
    }

    async fn run_follower(self: Arc<Self>) {
        loop {
            sleep(draw_duration(10..100)).await;
            if !self.memory.lock().is_follower_stopped {
                self.follow_leader().await;
            }
        }
    }

    async fn follow_leader(&self) -> Option<()> {
        let following_id = self.memory.lock().following_id?;
        let leader = self.find_leader().filter(|leader| {
            leader.memory.lock().is_verified && self.disk.get_failure().is_none()
        })?;
        let leader_store = leader.memory.lock().store.clone()?;
        // The checkpoint proves a commit that the log may have forgotten.
        self.disk.set_commit_index(self.get_state().applied_index);
        let commit_index = self.disk.get_bounds().commit_index;
        let own_entry = self.disk.image.lock().get_entry(commit_index).cloned();
        let is_superseded = own_entry.as_ref().is_some_and(|entry| {
            let is_older =
                decode_header(entry).history.forced_at_unix_ms < get_history(&leader_store);
            is_older && leader_store.get(entry.index as usize - 1) != Some(entry)
        });
        if !is_superseded && (leader_store.len() as u64) < commit_index {
            return None;
        }
        self.disk.image.lock().followed_history = leader.get_history();
        let is_purged = leader.disk.get_bounds().first_index > commit_index + 1;
        if is_superseded || is_purged || self.memory.lock().store.is_none() {
            return self.load_snapshot(following_id, leader_store).await;
        }
        for entry in &leader_store[commit_index as usize..] {
            if self.disk.image.lock().get_entry(entry.index) != Some(entry) {
                self.disk.truncate_now(entry.index - 1);
                self.disk.append_now(vec![entry.clone()]).ok()?;
            }
            self.disk.set_commit_index(entry.index);
        }
        self.memory.lock().is_caught_up = true;
        Some(())
    }

    async fn load_snapshot(&self, following_id: u64, store: Store) -> Option<()> {
        let last_entry = store.last()?.clone();
        *self.memory.lock() = Memory {
            following_id: Some(following_id),
            ..Memory::default()
        };
        self.disk.image.lock().checkpoint = None;
        self.disk.reset_log(last_entry.index);
        let wait_while_following = async |range_ms| {
            sleep(draw_duration(range_ms)).await;
            self.memory
                .lock()
                .following_id
                .filter(|id| *id == following_id)
        };
        wait_while_following(1..50).await?;
        self.disk.append_now(vec![last_entry]).ok()?;
        self.disk.set_commit_index(store.len() as u64);
        wait_while_following(1..1000).await?;
        let mut memory = self.memory.lock();
        (memory.store, memory.is_verified) = (Some(store), true);
        Some(())
    }

    /// Proposes one write as a client would, and checks the outcome.
    pub async fn write_record(&self, term: u64) -> Result<LogIndex, ProposeError> {
        let record = Bytes::from(create_id().to_string());
        let proposed_at = get_elapsed();
        let result = self.get_consensus().propose(term, record.clone()).await;
        let mut checker = self.disk.checker.lock();
        match result {
            Ok(index) => checker.check_acknowledgement(self.node, &record, index, proposed_at),
            Err(ProposeError::NotLeader | ProposeError::NoQuorum) => checker.check_refusal(record),
            Err(ProposeError::Unknown) => {}
        }
        self.world
            .outcomes
            .lock()
            .push((get_elapsed(), result.clone()));
        result
    }

    /// Checks that a write that changes nothing is acknowledged only on the latest state.
    async fn write_nothing(&self, term: u64, last_written_index: LogIndex) {
        let history = self.get_history();
        let latest_index = self.disk.checker.lock().find_last_record(history);
        if self.get_consensus().confirm_unchanged(term).await.is_ok() {
            assert!(
                latest_index <= last_written_index,
                "safety: a plan missed entry {latest_index}"
            );
        }
    }

    async fn run_writes(self: Arc<Self>) {
        let (mut begun_term, mut last_written_index) = (0, 0);
        loop {
            sleep(draw_duration(1..self.world.settings.max_write_interval_ms)).await;
            let (Role::Leader { term, .. }, true) =
                (self.get_role(), self.memory.lock().is_verified)
            else {
                sleep(Duration::from_millis(20)).await;
                continue;
            };
            if self.memory.lock().store.is_none() || !self.world.faults.lock().is_writing {
                continue;
            }
            if begun_term == term && draw_bool(0.1) {
                self.write_nothing(term, last_written_index).await;
            } else if begun_term == term {
                last_written_index = self.write_record(term).await.unwrap_or(last_written_index);
            } else if let Ok(index) = self
                .get_consensus()
                .propose_maintenance(term, Bytes::from(create_id().to_string()))
                .await
            {
                last_written_index = index;
                // A rebuilt leader's first record is its graph epoch.
                if std::mem::take(&mut self.memory.lock().has_rebuilt_graph) {
                    self.world.faults.lock().graph_epoch_count += 1;
                }
                begun_term = term;
            }
        }
    }
}
