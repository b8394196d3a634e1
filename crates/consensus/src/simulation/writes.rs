//! A model of the write pipeline and its clients.

use super::follower::confirm_commit_index;
use super::host::{Event, Process};
use super::scheduler::{create_id, draw_bool, draw_duration, draw_number, get_elapsed};
use super::store::create_leadership_record;
use super::world::Defect;
use crate::Origin;
use crate::storage::EntryLog;
use crate::{ProposeError, Role};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use std::iter::repeat_with;
use std::sync::Arc;
use tokio::time::sleep;
use vecgraft_model::LogIndex;

fn create_record() -> Bytes {
    create_id().to_string().into()
}

impl Process {
    /// Proposes one write as a client would, and checks the outcome.
    pub async fn write_record(&self, leadership_id: u64) -> Result<LogIndex, ProposeError> {
        self.propose_record(leadership_id, create_record()).await
    }

    async fn propose_record(
        &self,
        leadership_id: u64,
        record: Bytes,
    ) -> Result<LogIndex, ProposeError> {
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

    /// Proposes up to `max_in_flight_count` records without waiting for their commits, and checks their
    /// order. Returns the index of the last acknowledged one.
    async fn write_records(&self, leadership_id: u64) -> Option<LogIndex> {
        let record_count = draw_number(1..self.world.settings.max_in_flight_count + 1);
        let records: Vec<_> = repeat_with(create_record).take(record_count).collect();
        let plan_record = |record| async {
            if draw_bool(0.5) {
                sleep(draw_duration(0..3)).await;
            }
            record
        };
        let proposals = stream::iter(records.clone())
            .then(plan_record)
            .map(|record| self.propose_record(leadership_id, record));
        let results: Vec<_> = proposals.buffered(record_count).collect().await;
        if self.has_defect(Defect::RefuseRecordsInFlight) {
            let success_count = results.iter().take_while(|result| result.is_ok()).count();
            for record in records.into_iter().skip(success_count + 1) {
                self.disk.checker.lock().check_refusal(record);
            }
        }
        assert!(
            results.iter().flatten().is_sorted(),
            "safety: a record has overtaken an earlier one: {results:?}"
        );
        results.into_iter().flatten().last()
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
        let nonce = self
            .get_consensus()
            .create_leadership_nonce(create_id())
            .await;
        let forced_position = is_forced.then(|| self.get_consensus().get_forced_position());
        let record = create_leadership_record(nonce, forced_position);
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
                    .write_records(leadership_id)
                    .await
                    .unwrap_or(last_written_index);
            }
        }
    }
}
