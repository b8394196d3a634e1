//! Drives one fetch: keeps connections open to every useful source, replaces a lost origin, and
//! reports progress.
//!
//! Invariant: a loaded chunk that any donor can send is never requested again, whichever nodes fail.

use crate::connection_budget::ConnectionBudget;
use crate::protocol::{
    JoinRequest, RECEIVE_TIMEOUT, SourceRole, describe_content, keep_membership,
};
use crate::round::{ChunkSink, Round, Source};
use crate::transfer::JoinedSwarm;
use crate::worker::run_worker;
use crate::{Transfer, TransferError};
use parking_lot::RwLock;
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
/// Long enough for a failover or for a donor's restart.
const STALL_TIMEOUT: Duration = Duration::from_secs(20);
/// A failing origin gets this long to recover before its documents are discarded.
const ORIGIN_TIMEOUT: Duration = Duration::from_millis(100);
/// An origin that still has the swarm, but refuses chunk connections, is asked again after this
/// time. Each request keeps a thread on it for the grace period of its lease.
const REJOIN_INTERVAL: Duration = Duration::from_secs(1);
/// Serving nodes to stripe across.
const MAX_DONOR_COUNT: usize = 8;

/// A snapshot transfer that has a manifest. Dropping it cancels the transfer.
pub struct Fetch {
    transfer: Arc<Transfer>,
    sink: Arc<RwLock<ChunkSink>>,
    round: Arc<Round>,
    start_time: Instant,
    earlier_rounds_received_bytes: u64,
    next_rejoin_time: Instant,
    /// The origin counts this node as a member, and pins its log, while this runs.
    membership: AbortOnDropHandle<()>,
}

impl Fetch {
    pub(crate) fn new(transfer: Arc<Transfer>, swarm: JoinedSwarm, sink: ChunkSink) -> Self {
        let sink = Arc::new(RwLock::new(sink));
        let round = Round::new(
            &transfer.address,
            &swarm.origin_address,
            swarm.grant,
            sink.clone(),
        );
        let fetch = Self {
            transfer,
            sink,
            round: Arc::new(round),
            start_time: Instant::now(),
            earlier_rounds_received_bytes: 0,
            next_rejoin_time: Instant::now(),
            membership: keep_membership(swarm.connection),
        };
        fetch.transfer.publish_round(&fetch.round, fetch.start_time);
        fetch
    }

    /// Returns an outline.
    pub fn get_manifest(&self) -> &Manifest {
        &self.round.manifest
    }

    /// Loads every chunk and renumbers the labels.
    pub async fn run(self) -> Result<LoadedStore, TransferError> {
        let transfer = self.transfer.clone();
        let result = self.fill_sink().await;
        if result.as_ref().is_err_and(TransferError::is_donor_suspect) {
            transfer.scrub_donors().await;
        }
        let ChunkSink::Snapshot(loader) = result? else {
            unreachable!("begin_fetch creates a snapshot loader");
        };
        let finish = tokio::task::spawn_blocking(move || loader.finish());
        Ok(finish.await.map_err(std::io::Error::other)??)
    }

    pub(crate) async fn fill_sink(mut self) -> Result<ChunkSink, TransferError> {
        let mut stall_duration = Duration::ZERO;
        let mut budget = ConnectionBudget::new(vecgraft_threads::get_core_count());
        let mut last_log_time = Instant::now();
        while !self.round.schedule.lock().is_complete() {
            if let Some(error) = self.round.load_error.lock().take() {
                return Err(error);
            }
            let loaded_bytes = self.round.loaded_bytes.load(Relaxed);
            if self.round.has_progress.swap(false, Relaxed) {
                stall_duration = Duration::ZERO;
            } else if stall_duration > STALL_TIMEOUT {
                let last_error = self.round.last_error.lock().clone();
                let timeout_ms = STALL_TIMEOUT.as_millis();
                return Err(TransferError::Stalled {
                    timeout_ms,
                    last_error,
                });
            }
            if last_log_time.elapsed() > PROGRESS_LOG_INTERVAL {
                last_log_time = Instant::now();
                self.log_progress(loaded_bytes);
            }
            let tick_time = Instant::now();
            self.open_connections(budget.get_count())?;
            if tick_time >= self.next_rejoin_time && self.has_lost_origin() {
                self.replace_origin().await?;
            }
            let _ = tokio::time::timeout(TICK_INTERVAL, self.round.changed.notified()).await;
            let busy_duration = std::mem::take(&mut *self.round.busy_duration.lock());
            budget.record_period(tick_time.elapsed(), busy_duration);
            // Time for which this process was paused is not the sources' fault.
            stall_duration += tick_time.elapsed().min(RECEIVE_TIMEOUT);
        }
        self.round.cancellation.cancel();
        self.log_completion();
        Ok(std::mem::replace(
            &mut *self.sink.write(),
            ChunkSink::Finished,
        ))
    }

    /// Divides `total_count` connections among the sources, and gives each at least one.
    ///
    /// While other members relay, one copy from the origin fills every member's link. More copies
    /// would only load more serving nodes, so those get no connection unless the origin fails.
    fn open_connections(&self, total_count: usize) -> Result<(), TransferError> {
        let donor_addresses = (self.transfer).list_donors(!self.round.manifest.is_vectors_only());
        for address in donor_addresses.iter().take(MAX_DONOR_COUNT) {
            self.round.add_source(address, false);
        }
        let mut sources = self.round.sources.lock();
        let origin_address = sources[0].address.clone();
        let needs_other_donors =
            sources[0].is_failing() || !sources.iter().any(|source| source.is_member);
        let is_needed = |source: &Source| {
            needs_other_donors
                || source.is_member
                || source.address == origin_address
                || !donor_addresses.contains(&source.address)
        };
        let usable_count = (sources.iter())
            .filter(|source| is_needed(source) && !source.is_failing())
            .count();
        for (source_index, source) in sources.iter_mut().enumerate() {
            source.connection_limit = match source.role {
                _ if !is_needed(source) => 0,
                Some(_) => total_count.div_ceil(usable_count),
                None => 1,
            };
            while source.connection_count < source.connection_limit
                && source.retry_time <= Instant::now()
            {
                let (round, transport) = (self.round.clone(), self.transfer.transport.clone());
                roles::TRANSFER_FETCH.spawn_task(async move {
                    run_worker(&round, &transport, source_index).await;
                })?;
                source.connection_count += 1;
            }
        }
        Ok(())
    }

    fn has_lost_origin(&self) -> bool {
        let origin = &self.round.sources.lock()[0];
        let is_lost = match origin.role {
            // A node that has restarted, or forgotten the swarm, answers as a mere donor.
            Some(role) => role != SourceRole::Origin,
            None => origin
                .failure_time
                .is_some_and(|time| time.elapsed() > ORIGIN_TIMEOUT),
        };
        is_lost && self.round.schedule.lock().needs_origin()
    }

    /// Fetches documents and labels anew from another serving node, if one is reachable now.
    async fn replace_origin(&mut self) -> Result<(), TransferError> {
        let old_address = self.round.sources.lock()[0].address.clone();
        let request = JoinRequest::Resume(self.round.manifest.clone());
        let Ok(swarm) = self.transfer.join_swarm(request, Some(&old_address)).await else {
            return Ok(());
        };
        self.membership = keep_membership(swarm.connection);
        if swarm.grant.swarm_id == self.round.swarm_id {
            self.next_rejoin_time = Instant::now() + REJOIN_INTERVAL;
            return Ok(());
        }
        tracing::warn!(
            old_origin = old_address,
            new_origin = swarm.origin_address,
            "lost the snapshot's origin: fetching documents and labels again"
        );
        self.round.cancellation.cancel();
        let (sink, manifest) = (self.sink.clone(), swarm.grant.manifest.clone());
        let restart = tokio::task::spawn_blocking(move || match &mut *sink.write() {
            ChunkSink::Snapshot(loader) => loader.restart_documents(manifest),
            _ => Ok(()),
        });
        restart.await.map_err(std::io::Error::other)??;
        self.earlier_rounds_received_bytes += self.round.sum_received_bytes();
        let (address, sink) = (&self.transfer.address, self.sink.clone());
        self.round = Arc::new(Round::new(
            address,
            &swarm.origin_address,
            swarm.grant,
            sink,
        ));
        self.transfer.publish_round(&self.round, self.start_time);
        self.round.changed.notify_one();
        Ok(())
    }

    fn log_progress(&self, loaded_bytes: u64) {
        let total_bytes = self.round.manifest.get_total_bytes();
        let bytes_per_second = loaded_bytes as f64 / self.start_time.elapsed().as_secs_f64();
        let remaining_bytes = total_bytes.saturating_sub(loaded_bytes);
        tracing::info!(
            loaded_bytes,
            total_bytes,
            bytes_per_second = bytes_per_second as u64,
            remaining_seconds = (remaining_bytes as f64 / bytes_per_second.max(1.0)) as u64,
            "receiving {}",
            describe_content(&self.round.manifest)
        );
    }

    fn log_completion(&self) {
        let received_bytes = self.earlier_rounds_received_bytes + self.round.sum_received_bytes();
        let sources = self.round.sources.lock();
        let bytes_by_source: Vec<_> = sources
            .iter()
            .map(|source| (&source.address, source.received_bytes))
            .collect();
        tracing::info!(
            total_bytes = self.round.manifest.get_total_bytes(),
            elapsed_ms = self.start_time.elapsed().as_millis() as u64,
            received_bytes,
            ?bytes_by_source,
            "received {}",
            describe_content(&self.round.manifest)
        );
    }
}

impl Drop for Fetch {
    fn drop(&mut self) {
        self.round.cancellation.cancel();
    }
}
