//! Admits and answers the requests of other nodes.
//!
//! Admission rule: a short request runs at once on the `holder` threads, which are at most half of
//! the cores and which a commit preempts. Any other waits for a permit. A connection that has too
//! many of those is refused, so that its node turns to another holder.

use crate::messages::{Refusal, Reply, ReplyBatch, Request, RequestBatch, get_cluster_id};
use crate::{ReaderStatus, RecentVersions, answer_request};
use hashbrown::HashMap;
use parking_lot::Mutex;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tokio::sync::Semaphore;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};
use vecgraft_model::LogIndex;
use vecgraft_state::Store;
use vecgraft_state::holders::VectorRequest;
use vecgraft_threads::roles::HOLDER;
use vecgraft_transport::{Packed, PeerConnection, TransportError};
use vecgraft_vectors::ReadPriority;

/// Reading this many bytes of vectors takes about 100 µs, for which it delays its batch.
const MAX_SHORT_BYTES: usize = 1 << 20;
/// Long requests that run at once for each `holder` thread, if they wait for the disk.
const DISK_READS_PER_THREAD: u32 = 4;
/// A request that takes longer shows a saturated disk, of which this node's own searches then get less.
const DISK_PRIORITY_DELAY: Duration = Duration::from_millis(5);
/// Above the running reads of a node with 64 cores, each of which has one request.
const MAX_UNFINISHED_COUNT: usize = 2048;
/// A healthy node trails another by less. It is half of the time after which a request is hedged.
const CATCH_UP_TIMEOUT: Duration = Duration::from_millis(20);
/// How long a request waits for a vector that this node has yet to apply: the lag of a ready node.
const MAX_CATCH_UP_DURATION: Duration = Duration::from_secs(5);
/// Overwritten vectors are kept for at least one of these, and at most one longer than needed.
const VERSION_INTERVAL: Duration = Duration::from_secs(1);
/// Sent while requests are unfinished. It is a quarter of the silence at which the other end fails them.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
/// A node that has sent no status for this long, a paused or disconnected one, holds no old vectors.
const STATUS_LIFETIME: Duration = Duration::from_secs(10);
/// Ends a connection whose peer has stopped reading.
const SEND_TIMEOUT: Duration = Duration::from_secs(3);

/// The node on which a [`HolderServer`] runs.
pub trait HolderHost: Send + Sync + 'static {
    fn get_serving_store(&self) -> Option<Arc<Store>>;

    /// Resolves once the node has applied `log_index`.
    fn wait_for_index(&self, log_index: LogIndex) -> impl Future<Output = ()> + Send;
}

pub struct HolderServer {
    /// A request that waits for the disk takes one, and one that computes takes a thread's share.
    permits: Semaphore,
    readers: Mutex<Readers>,
    connection_count: AtomicU64,
}

/// What the nodes without vectors may still ask for. It outlasts their connections, so that a node
/// that lags finds its vectors again after a reconnection.
#[derive(Default)]
struct Readers {
    /// The oldest log index of each connection's latest status, and when that arrived.
    statuses: HashMap<u64, (LogIndex, Instant)>,
    versions: RecentVersions,
}

impl Readers {
    /// Returns false once no reader is left.
    fn advance_versions(&mut self, host: &impl HolderHost) -> bool {
        (self.statuses).retain(|_, (_, time)| time.elapsed() < STATUS_LIFETIME);
        let oldest_index = self.statuses.values().map(|(index, _)| *index).min();
        let store = oldest_index.and_then(|_| host.get_serving_store());
        (self.versions).advance_positions(store.as_deref(), oldest_index);
        oldest_index.is_some()
    }
}

impl Default for HolderServer {
    fn default() -> Self {
        let permits = Semaphore::new(count_permits());
        Self {
            permits,
            readers: Mutex::default(),
            connection_count: AtomicU64::new(0),
        }
    }
}

impl HolderServer {
    /// Runs until the connection fails.
    pub async fn serve_connection(
        self: Arc<Self>,
        host: Arc<impl HolderHost>,
        mut connection: PeerConnection,
    ) -> Result<(), TransportError> {
        let connection_id = self.connection_count.fetch_add(1, Relaxed);
        let (mut status, mut long_jobs) = (ReaderStatus::default(), JoinSet::new());
        let mut heartbeat_timer = interval(HEARTBEAT_INTERVAL);
        heartbeat_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let (mut replies, mut is_heartbeat_due) = (ReplyBatch::new(), false);
            tokio::select! {
                biased;
                Some(Ok(reply)) = long_jobs.join_next() => replies.push(reply),
                _ = heartbeat_timer.tick(), if !long_jobs.is_empty() => is_heartbeat_due = true,
                batch = connection.receive::<Packed<RequestBatch>>() => {
                    let recent_versions = self.readers.lock().versions.clone();
                    for (id, request) in batch?.0 {
                        let request = match request {
                            Request::Vectors(request) => request,
                            Request::Status(new_status) => {
                                status = new_status;
                                self.record_status(&host, connection_id, status);
                                continue;
                            }
                        };
                        if !is_same_cluster(&*host, status) {
                            replies.push((id, Err(Refusal::OtherCluster)));
                        } else if let Some(reply) = try_answer_now(&*host, &recent_versions, &request) {
                            replies.push((id, reply));
                        } else if long_jobs.len() >= MAX_UNFINISHED_COUNT {
                            let max_count = MAX_UNFINISHED_COUNT;
                            replies.push((id, Err(Refusal::Busy { max_count })));
                        } else {
                            let (host, versions) = (host.clone(), recent_versions.clone());
                            let job = self.clone().answer_later(host, versions, request);
                            long_jobs.spawn(async move { (id, job.await) });
                        }
                    }
                }
            }
            replies.extend(std::iter::from_fn(|| long_jobs.try_join_next()).flatten());
            if is_heartbeat_due || !replies.is_empty() {
                connection
                    .send_unless_idle(&Packed(&replies), SEND_TIMEOUT)
                    .await?;
            }
        }
    }

    /// The first reader starts a task that keeps the versions current until the last one is gone.
    fn record_status(
        self: &Arc<Self>,
        host: &Arc<impl HolderHost>,
        connection_id: u64,
        status: ReaderStatus,
    ) {
        if !is_same_cluster(&**host, status) {
            return;
        }
        let mut readers = self.readers.lock();
        let is_first = readers.statuses.is_empty();
        (readers.statuses).insert(connection_id, (status.oldest_index, Instant::now()));
        if is_first && readers.advance_versions(&**host) {
            let (server, host) = (self.clone(), host.clone());
            tokio::spawn(async move {
                sleep(VERSION_INTERVAL).await;
                while server.readers.lock().advance_versions(&*host) {
                    sleep(VERSION_INTERVAL).await;
                }
            });
        }
    }

    async fn answer_later(
        self: Arc<Self>,
        host: Arc<impl HolderHost>,
        recent_versions: RecentVersions,
        request: Arc<VectorRequest>,
    ) -> Reply {
        let answer_within = async |max_wait| {
            // Even a node that stays behind has most vectors, so the request is tried in either case.
            let _ = timeout(max_wait, host.wait_for_index(request.log_index)).await;
            (self.answer_with_permit(&*host, recent_versions.clone(), request.clone())).await
        };
        match answer_within(CATCH_UP_TIMEOUT).await {
            Err(Refusal::Behind { .. }) => answer_within(MAX_CATCH_UP_DURATION).await,
            reply => reply,
        }
    }

    async fn answer_with_permit(
        &self,
        host: &impl HolderHost,
        recent_versions: RecentVersions,
        request: Arc<VectorRequest>,
    ) -> Reply {
        let store = host.get_serving_store().ok_or(Refusal::NotServing)?;
        let is_disk = store.options.vector_storage.is_disk();
        let permit_count = match is_disk {
            true => 1,
            false if is_short(&store, &recent_versions, &request) => {
                return answer_request(&store, &recent_versions, &request);
            }
            false => DISK_READS_PER_THREAD,
        };
        let mut answer = pin!(async {
            let _permits = self.permits.acquire_many(permit_count).await;
            let job = spawn_blocking(move || answer_request(&store, &recent_versions, &request));
            job.await.unwrap_or(Err(Refusal::NotServing))
        });
        if let Ok(reply) = timeout(DISK_PRIORITY_DELAY, &mut answer).await {
            return reply;
        }
        let _priority = is_disk.then(|| ReadPriority::acquire_priority(count_permits()));
        answer.await
    }
}

fn count_permits() -> usize {
    HOLDER.get_thread_count() * DISK_READS_PER_THREAD as usize
}

/// A node without a store refuses for that reason.
fn is_same_cluster(host: &impl HolderHost, status: ReaderStatus) -> bool {
    host.get_serving_store()
        .is_none_or(|store| get_cluster_id(&store) == status.cluster_id)
}

/// Returns `None` if the request is long, or if this node may soon have a vector that it lacks.
fn try_answer_now(
    host: &impl HolderHost,
    recent_versions: &RecentVersions,
    request: &VectorRequest,
) -> Option<Reply> {
    let Some(store) = host.get_serving_store() else {
        return Some(Err(Refusal::NotServing));
    };
    let reply = is_short(&store, recent_versions, request)
        .then(|| answer_request(&store, recent_versions, request));
    reply.filter(|reply| !matches!(reply, Err(Refusal::Behind { .. })))
}

fn is_short(store: &Store, recent_versions: &RecentVersions, request: &VectorRequest) -> bool {
    (recent_versions.find_table(store, request.table_id)).is_none_or(|table| {
        let byte_count = request.versions.len() * table.vectors.get_vector_bytes();
        table.vectors.is_resident() && byte_count <= MAX_SHORT_BYTES
    })
}
