//! Drives one fetch: opens connections to the chosen sources, and reports progress.
//!
//! Invariant: a loaded chunk is never requested again, whichever nodes fail.

use crate::join::JoinedSwarm;
use crate::member::Member;
use crate::planning::compute_relay_duration;
use crate::planning::connection_budget::ConnectionBudget;
use crate::planning::search_priority::SearchPriority;
use crate::planning::sources::Demand;
use crate::planning::stream_priority::StreamPriority;
use crate::protocol::{RECEIVE_TIMEOUT, describe_content};
use crate::sink::ChunkSink;
use crate::worker::run_worker;
use crate::{Transfer, TransferError};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use tokio_util::task::AbortOnDropHandle;
use vecgraft_store::{LoadedStore, Manifest};
use vecgraft_threads::roles;

/// Between adjustments of the connections: short against a sync of under a second.
const TICK_INTERVAL: Duration = Duration::from_millis(10);
/// A short sync logs no progress, and a long one a readable amount.
const PROGRESS_LOG_INTERVAL: Duration = Duration::from_secs(5);
/// Long enough for a failover. A first stage counts only the time in which another could begin.
const STALL_TIMEOUT: Duration = Duration::from_secs(20);
/// Half the shortest interval at which the list of nodes changes.
const DONOR_LIST_INTERVAL: Duration = Duration::from_millis(100);

/// A snapshot transfer that has a manifest. Dropping it cancels the transfer.
pub struct Fetch {
    transfer: Arc<Transfer>,
    member: Arc<Member>,
    _membership: Option<AbortOnDropHandle<()>>,
}

impl Fetch {
    pub(crate) fn new(transfer: Arc<Transfer>, swarm: JoinedSwarm, sink: ChunkSink) -> Self {
        let member = Member::new(&transfer.address, &swarm.origin_address, swarm.grant, sink);
        let member = Arc::new(member);
        *transfer.member.lock() = Arc::downgrade(&member);
        Self {
            transfer,
            member,
            _membership: swarm.membership,
        }
    }

    /// Returns an outline.
    pub fn get_manifest(&self) -> &Manifest {
        &self.member.manifest
    }

    /// Loads every chunk, and builds the key tables and filter indexes.
    pub async fn run(self) -> Result<LoadedStore, TransferError> {
        let (transfer, member) = (self.transfer.clone(), self.member.clone());
        let result = self.fill_sink().await;
        if result.as_ref().is_err_and(TransferError::is_donor_suspect) {
            transfer.scrub_donors().await;
        }
        let ChunkSink::Snapshot(loader) = result? else {
            unreachable!("begin_fetch creates a snapshot loader");
        };
        (transfer.first_stage_bytes).store(member.wire_bytes.load(Relaxed), Relaxed);
        drop(member);
        let finish = tokio::task::spawn_blocking(move || loader.finish());
        Ok(finish.await.map_err(std::io::Error::other)??)
    }

    pub(crate) async fn fill_sink(self) -> Result<ChunkSink, TransferError> {
        self.receive_chunks().await?;
        self.member.receive_cancellation.cancel();
        self.log_completion();
        self.relay_last_chunks().await;
        self.member.departure.cancel();
        self.member.recent_parts.clear_parts();
        let mut sink = self.member.sink.write();
        Ok(std::mem::replace(&mut *sink, ChunkSink::Finished))
    }

    async fn receive_chunks(&self) -> Result<(), TransferError> {
        let member = &self.member;
        let (mut idle_duration, mut stall_duration) = (Duration::ZERO, Duration::ZERO);
        let mut budget = ConnectionBudget::new(vecgraft_threads::get_core_count());
        let (mut last_log_time, mut next_list_time) = (Instant::now(), Instant::now());
        let is_first_stage = matches!(*member.sink.read(), ChunkSink::Snapshot(_));
        let mut stream_priority = StreamPriority::default();
        let mut search_priority = SearchPriority::new(vecgraft_threads::get_core_count());
        let mut last_sample = (0, Instant::now());
        while !member.schedule.lock().is_complete() {
            if let Some(error) = member.load_error.lock().take() {
                return Err(error);
            }
            let (host, now) = (&self.transfer.host, Instant::now());
            let wire_bytes = member.wire_bytes.load(Relaxed);
            let (last_bytes, last_time) = std::mem::replace(&mut last_sample, (wire_bytes, now));
            let (utilization, received_bytes) =
                (host.get_search_utilization(), wire_bytes - last_bytes);
            let is_yielding = member.manifest.is_vectors_only()
                && search_priority.must_yield(utilization, received_bytes, now - last_time)
                    | stream_priority.must_yield(
                        host.get_stream_lag(),
                        host.is_stream_in_transit(),
                        now,
                    );
            member.is_yielding.store(is_yielding, Relaxed);
            if member.has_progress.swap(false, Relaxed) || is_yielding {
                (idle_duration, stall_duration) = Default::default();
            } else if member.has_busy_source.swap(false, Relaxed) {
                stall_duration = Duration::ZERO;
            } else if stall_duration > STALL_TIMEOUT {
                return Err(TransferError::Stalled {
                    timeout_ms: STALL_TIMEOUT.as_millis(),
                    last_error: member.last_error.lock().clone(),
                });
            }
            if last_log_time.elapsed() > PROGRESS_LOG_INTERVAL {
                last_log_time = Instant::now();
                self.log_progress(member.loaded_bytes.load(Relaxed));
            }
            let tick_time = Instant::now();
            if tick_time >= next_list_time {
                next_list_time = tick_time + DONOR_LIST_INTERVAL;
                let donors = self.transfer.list_donors(&member.manifest);
                member.sources.lock().set_donors(&donors);
                if is_first_stage && !self.transfer.has_graph_donor() {
                    stall_duration = Duration::ZERO;
                }
            }
            let has_several_donors = member.sources.lock().has_several_donors();
            member.schedule.lock().has_several_donors = has_several_donors;
            let backlog_count = member.schedule.lock().count_backlog();
            self.open_connections(Demand {
                connection_count: budget.get_count(),
                backlog_count,
                idle_duration,
            })?;
            let _ = tokio::time::timeout(TICK_INTERVAL, member.changed.notified()).await;
            let busy_duration = std::mem::take(&mut *member.busy_duration.lock());
            budget.record_period(tick_time.elapsed(), busy_duration);
            (member.is_link_limited).store(budget.is_link_limited(), Relaxed);
            // Time for which this process was paused is not the sources' fault.
            let tick_duration = tick_time.elapsed().min(RECEIVE_TIMEOUT);
            idle_duration += tick_duration;
            stall_duration += tick_duration;
        }
        Ok(())
    }

    fn open_connections(&self, demand: Demand) -> Result<(), TransferError> {
        let source_indexes = (self.member.sources.lock()).plan_connections(demand, Instant::now());
        for source_index in source_indexes {
            let (member, transfer) = (self.member.clone(), self.transfer.clone());
            roles::TRANSFER_FETCH.spawn_task(async move {
                run_worker(
                    &member,
                    &transfer.transport,
                    &transfer.address,
                    source_index,
                )
                .await;
            })?;
        }
        Ok(())
    }

    async fn relay_last_chunks(&self) {
        let (member, end_time) = (&self.member, Instant::now());
        let deadline =
            end_time + compute_relay_duration(end_time - member.start_time, member.chunk_ids.len());
        while Instant::now() < deadline && member.admission.lock().count_receivers() > 0 {
            tokio::time::sleep(TICK_INTERVAL).await;
        }
    }

    fn log_progress(&self, loaded_bytes: u64) {
        let total_bytes = self.member.manifest.get_total_bytes();
        let bytes_per_second = loaded_bytes as f64 / self.member.start_time.elapsed().as_secs_f64();
        let remaining_bytes = total_bytes.saturating_sub(loaded_bytes);
        tracing::info!(
            loaded_bytes,
            total_bytes,
            bytes_per_second = bytes_per_second as u64,
            remaining_seconds = (remaining_bytes as f64 / bytes_per_second.max(1.0)) as u64,
            "receiving {}",
            describe_content(&self.member.manifest)
        );
    }

    fn log_completion(&self) {
        let sources = self.member.sources.lock();
        let bytes_by_source = sources.list_bytes_by_source();
        let received_bytes: u64 = bytes_by_source.iter().map(|(_, count)| count).sum();
        tracing::info!(
            total_bytes = self.member.manifest.get_total_bytes(),
            elapsed_ms = self.member.start_time.elapsed().as_millis() as u64,
            received_bytes,
            wire_bytes = self.member.wire_bytes.load(Relaxed),
            ?bytes_by_source,
            "received {}",
            describe_content(&self.member.manifest)
        );
    }
}

impl Drop for Fetch {
    fn drop(&mut self) {
        self.member.departure.cancel();
    }
}
