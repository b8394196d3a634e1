//! A model of the write pipeline and its clients.

use super::follower::confirm_commit_index;
use super::host::{Event, Process};
use super::scheduler::{create_id, draw_bool, draw_duration, get_elapsed};
use super::store::create_leadership_record;
use crate::Origin;
use crate::storage::EntryLog;
use crate::{ProposeError, Role};
use bytes::Bytes;
use std::sync::Arc;
use tokio::time::sleep;
use vecgraft_model::LogIndex;

impl Process {
    /// Proposes one write as a client would, and checks the outcome.
    pub async fn write_record(&self, leadership_id: u64) -> Result<LogIndex, ProposeError> {
        let record = Bytes::from(create_id().to_string());
        let proposed_at = get_elapsed();
        let is_recoverable =
            self.disk.image.lock().checkpoint.is_some() || self.disk.get_bounds().first_index == 1;
        let result = self
            .get_consensus()
            .propose(leadership_id, record.clone(), Origin::Client)
            .await;
        let mut checker = self.disk.checker.lock();
        match result {
            Ok(index) => {
                let node = self.node;
                assert!(
                    is_recoverable,
                    "safety: node {node} acknowledges entry {index}, but is not recoverable"
                );
                checker.check_acknowledgement(node, &record, index, proposed_at);
            }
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
    async fn write_nothing(&self, leadership_id: u64, last_written_index: LogIndex) {
        let history = self.get_history();
        let latest_index = self.disk.checker.lock().find_last_record(history);
        if self
            .get_consensus()
            .confirm_unchanged(leadership_id)
            .await
            .is_ok()
        {
            assert!(
                latest_index <= last_written_index,
                "safety: a plan missed entry {latest_index}"
            );
        }
    }

    pub async fn run_writes(self: Arc<Self>) {
        loop {
            sleep(draw_duration(1..20)).await;
            self.run_leadership().await;
            self.memory.lock().is_accepting_writes = false;
            self.handle_event(Event::LeadershipConfirmed(None));
        }
    }

    async fn run_leadership(self: &Arc<Self>) -> Option<()> {
        let role = self.get_role();
        let Role::Leader {
            leadership_id,
            is_forced,
            first_index,
            ..
        } = role
        else {
            return None;
        };
        let wait_until_applied = async |index| {
            while !self.lifecycle.borrow().may_accept_writes()
                || self.get_state().applied_index < index
            {
                sleep(draw_duration(1..10)).await;
                (self.get_role() == role).then_some(())?;
            }
            Some(())
        };
        let confirmed_index = confirm_commit_index(self.clone()).await?.max(first_index);
        self.handle_event(Event::LeadershipConfirmed(Some(confirmed_index)));
        wait_until_applied(confirmed_index).await?;
        let forced_position = is_forced.then(|| self.get_consensus().get_forced_position());
        let record = create_leadership_record(forced_position);
        let mut last_written_index = self
            .get_consensus()
            .propose(leadership_id, record, Origin::Maintenance)
            .await
            .ok()?;
        // A rebuilt leader's first record is its graph epoch.
        if std::mem::take(&mut self.memory.lock().has_rebuilt_graph) {
            self.world.faults.lock().graph_epoch_count += 1;
        }
        wait_until_applied(last_written_index).await?;
        self.memory.lock().is_accepting_writes = true;
        loop {
            sleep(draw_duration(1..self.world.settings.max_write_interval_ms)).await;
            (self.get_role() == role && self.lifecycle.borrow().is_complete()).then_some(())?;
            if !self.world.faults.lock().is_writing {
                continue;
            }
            if draw_bool(0.1) {
                self.write_nothing(leadership_id, last_written_index).await;
            } else {
                last_written_index = self
                    .write_record(leadership_id)
                    .await
                    .unwrap_or(last_written_index);
            }
        }
    }
}
