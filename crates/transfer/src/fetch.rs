//! Drives one fetch: keeps connections open to every useful source, replaces a lost origin, and
//! reports progress.
//!
//! Invariant: a loaded chunk that any donor can send is never requested again, whichever nodes fail.

use crate::connection_budget::ConnectionBudget;
use crate::donors::Content;
use crate::join::JoinedSwarm;
use crate::prefault::start_prefault;
use crate::protocol::{Completion, JoinRequest, RECEIVE_TIMEOUT, describe_content};
use crate::round::{ChunkSink, Round};
use crate::sources::{Demand, ORIGIN_INDEX};
use crate::worker::run_worker;
use crate::{Transfer, TransferError};
use parking_lot::RwLock;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use vecgraft_model::NodeAddress;
use vecgraft_store::{LoadedStore, Manifest};
use vecgraft_threads::roles;
use vecgraft_transport::PeerConnection;

/// Between adjustments of the connections: short against a sync of under a second.
const TICK_INTERVAL: Duration = Duration::from_millis(10);
/// A short sync logs no progress, and a long one a readable amount.
const PROGRESS_LOG_INTERVAL: Duration = Duration::from_secs(5);
/// Long enough for a failover or for a donor's restart.
const STALL_TIMEOUT: Duration = Duration::from_secs(20);
/// A member that has loaded nothing for this long asks busy nodes again. If that applies to its
/// documents and the origin has failed, the other members have none left to pass on.
const STARVATION_TIMEOUT: Duration = Duration::from_millis(200);
/// Before this time, the delay of a thread can make an origin look slow.
const MIN_SLOW_ORIGIN_TIME: Duration = Duration::from_millis(500);
/// An origin that still has the swarm, but refuses chunk connections, is asked again after this time.
const REJOIN_INTERVAL: Duration = Duration::from_secs(1);
/// Half the interval at which the list of nodes changes.
const DONOR_REFRESH_INTERVAL: Duration = Duration::from_millis(50);
/// A complete member goes on relaying for at most this fraction of its transfer's time. Its peers
/// still need its last chunks, and it can send none while it redoes and verifies.
const MAX_LINGER_FRACTION: f64 = 0.1;
/// Longer than the last chunk needs to cross a swarm, so a slow peer costs no more than this.
const MAX_LINGER_DURATION: Duration = Duration::from_secs(1);

/// The time for which a count has not changed.
#[derive(Default)]
struct StallTimer {
    count: u64,
    duration: Duration,
}

impl StallTimer {
    fn record_period(&mut self, period: Duration, count: u64) {
        self.duration = match std::mem::replace(&mut self.count, count) == count {
            true => self.duration + period,
            false => Duration::ZERO,
        };
    }
}

/// A snapshot transfer that has a manifest. Dropping it cancels the transfer.
pub struct Fetch {
    transfer: Arc<Transfer>,
    sink: Arc<RwLock<ChunkSink>>,
    round: Arc<Round>,
    content: Content,
    start_time: Instant,
    earlier_rounds_received_bytes: u64,
    next_rejoin_time: Instant,
    /// While one of a swarm's first members keeps this open, the origin pins its log.
    join_connection: PeerConnection,
}

impl Fetch {
    pub(crate) fn new(transfer: Arc<Transfer>, swarm: JoinedSwarm, sink: ChunkSink) -> Self {
        let sink = Arc::new(RwLock::new(sink));
        let round = Round::new(&transfer.address, &swarm, sink.clone());
        let fetch = Self {
            transfer,
            sink,
            round: Arc::new(round),
            content: swarm.content,
            start_time: Instant::now(),
            earlier_rounds_received_bytes: 0,
            next_rejoin_time: Instant::now(),
            join_connection: swarm.connection,
        };
        fetch.transfer.publish_round(&fetch.round, fetch.start_time);
        fetch
    }

    pub fn get_manifest(&self) -> &Manifest {
        &self.round.manifest
    }

    /// Returns the node that issued the manifest. Its log is pinned from the manifest's cursor,
    /// which can be minutes old if this node joined a transfer in progress.
    pub fn get_origin_address(&self) -> NodeAddress {
        (self.round.sources.lock().get_address(ORIGIN_INDEX)).to_owned()
    }

    /// Loads every chunk and renumbers the labels.
    pub async fn run(self) -> Result<LoadedStore, TransferError> {
        let transfer = self.transfer.clone();
        let prefault_guard = match &*self.sink.read() {
            ChunkSink::Snapshot(loader) => Some(start_prefault(loader, &self.round)),
            _ => None,
        };
        let result = self.fill_sink().await;
        drop(prefault_guard);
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
        let (mut chunk_stall, mut document_stall) = <(StallTimer, StallTimer)>::default();
        let mut budget = ConnectionBudget::new(match &*self.sink.read() {
            ChunkSink::Vectors(installer) => installer.count_useful_threads(),
            _ => vecgraft_threads::get_core_count(),
        });
        let (mut last_log_time, mut donor_refresh_time) = (Instant::now(), Instant::now());
        let mut donors = Vec::new();
        while !self.round.schedule.lock().is_complete() {
            if let Some(error) = self.round.load_error.lock().take() {
                return Err(error);
            }
            if chunk_stall.duration > STALL_TIMEOUT {
                return Err(TransferError::Stalled {
                    timeout_ms: STALL_TIMEOUT.as_millis(),
                    last_error: self.round.last_error.lock().clone(),
                });
            }
            let tick_time = Instant::now();
            if tick_time > last_log_time + PROGRESS_LOG_INTERVAL {
                last_log_time = tick_time;
                self.log_progress(chunk_stall.count);
            }
            if tick_time >= donor_refresh_time {
                donor_refresh_time = tick_time + DONOR_REFRESH_INTERVAL;
                donors = self.transfer.list_donors(self.content);
            }
            let needs_origin = document_stall.duration > STARVATION_TIMEOUT
                && self.round.schedule.lock().needs_origin();
            let missing_count = (self.round.schedule.lock()).count_missing_origin_specific_chunks();
            self.open_connections(&Demand {
                donors: &donors,
                connection_count: budget.get_count(),
                lacks_documents: missing_count > 0,
                is_starved: needs_origin || chunk_stall.duration > STARVATION_TIMEOUT,
            })?;
            let has_lost_origin = needs_origin && self.round.sources.lock().has_lost_origin();
            // After a replacement, the kept chunks would make any origin look slow.
            let has_slow_origin = self.earlier_rounds_received_bytes == 0
                && tick_time > self.start_time + MIN_SLOW_ORIGIN_TIME
                && donors.len() > 1
                && self.round.has_slow_origin();
            if (has_lost_origin || has_slow_origin) && tick_time >= self.next_rejoin_time {
                self.replace_origin().await?;
            }
            let _ = tokio::time::timeout(TICK_INTERVAL, self.round.changed.notified()).await;
            let busy_duration = std::mem::take(&mut *self.round.busy_duration.lock());
            budget.record_period(tick_time.elapsed(), busy_duration);
            // Time for which this process was paused is not the sources' fault.
            let period = tick_time.elapsed().min(RECEIVE_TIMEOUT);
            chunk_stall.record_period(period, self.round.loaded_bytes.load(Relaxed));
            document_stall.record_period(period, missing_count as u64);
        }
        self.round.completion.cancel();
        self.log_completion();
        // The origin may have closed the connection, or died.
        let _ = self.join_connection.send(&Completion).await;
        self.wait_for_peers().await;
        self.round.cancellation.cancel();
        Ok(std::mem::replace(
            &mut *self.sink.write(),
            ChunkSink::Finished,
        ))
    }

    fn open_connections(&self, demand: &Demand) -> Result<(), TransferError> {
        let source_indexes = (self.round.sources.lock()).plan_connections(demand, Instant::now());
        for source_index in source_indexes {
            let (round, transport) = (self.round.clone(), self.transfer.transport.clone());
            roles::TRANSFER_FETCH.spawn_task(async move {
                run_worker(&round, &transport, source_index).await;
            })?;
        }
        Ok(())
    }

    /// A peer closes its connections once it is complete.
    async fn wait_for_peers(&self) {
        let duration = self.start_time.elapsed().mul_f64(MAX_LINGER_FRACTION);
        let deadline = Instant::now() + duration.min(MAX_LINGER_DURATION);
        while self.transfer.relay_admission.count_receivers() > 0 && Instant::now() < deadline {
            tokio::time::sleep(TICK_INTERVAL).await;
        }
    }

    /// Fetches documents and labels anew from another serving node, if one is reachable now.
    async fn replace_origin(&mut self) -> Result<(), TransferError> {
        let old_address = self.get_origin_address();
        let request = JoinRequest::Resume(self.round.manifest.clone());
        let Ok(swarm) = self.transfer.join_swarm(request, Some(&old_address)).await else {
            return Ok(());
        };
        if swarm.id == self.round.swarm_id {
            self.next_rejoin_time = Instant::now() + REJOIN_INTERVAL;
            return Ok(());
        }
        tracing::warn!(
            old_origin = old_address,
            new_origin = swarm.origin_address,
            "the snapshot's origin is lost or slow: fetching documents and labels again"
        );
        self.round.cancellation.cancel();
        let (sink, manifest) = (self.sink.clone(), swarm.manifest.clone());
        let restart = tokio::task::spawn_blocking(move || match &mut *sink.write() {
            ChunkSink::Snapshot(loader) => loader.restart_documents(manifest),
            _ => Ok(()),
        });
        restart.await.map_err(std::io::Error::other)??;
        self.earlier_rounds_received_bytes += self.round.sources.lock().get_received_bytes();
        let (address, sink) = (&self.transfer.address, self.sink.clone());
        self.round = Arc::new(Round::new(address, &swarm, sink));
        self.join_connection = swarm.connection;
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
        let sources = self.round.sources.lock();
        let received_bytes = self.earlier_rounds_received_bytes + sources.get_received_bytes();
        let bytes_by_source = sources.list_bytes_by_source();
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
