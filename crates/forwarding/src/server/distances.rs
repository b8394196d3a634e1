//! Schedules the requests of nodes without their vectors.

use super::{
    CATCH_UP_TIMEOUT, PeerHost, PeerServer, RecentVersions, answer_request, create_instant_reply,
};
use crate::messages::Reply;
use crate::{Answer, Refusal};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::{Mutex, MutexGuard, Semaphore};
use tokio::task::{spawn_blocking, yield_now};
use tokio::time::{sleep, timeout};
use vecgraft_state::Store;
use vecgraft_state::holders::VectorRequest;
use vecgraft_suspension::SuspendableJob;

/// Reading this many bytes of vectors takes about 100 µs, for which it delays the loop.
const MAX_SHORT_BYTES: usize = 1 << 20;
/// The CPU time of a short request is estimated from these two. A measured one would count waits
/// for a core and for the publish lock, and so throttle a holder that is busy with writes.
const REQUEST_TIME: Duration = Duration::from_micros(10);
const BYTES_PER_NANOSECOND: u64 = 8;
/// Time spent on distances after which the loop's other work runs.
const DISTANCE_SLICE: Duration = Duration::from_millis(1);
/// Short requests for distances that wait for the disk at once on one loop. Each keeps a stack.
const MAX_DISK_JOB_COUNT: usize = 16;
/// The CPU time of such a request.
const DISK_JOB_TIME: Duration = Duration::from_micros(200);

/// Of one event loop.
pub(super) struct DistanceQueue {
    /// Held while distances are computed, and during the pause after a slice.
    slice: Mutex<Slice>,
    disk_permits: Semaphore,
}

struct Slice {
    start_time: Instant,
    used_time: Duration,
}

impl Default for DistanceQueue {
    fn default() -> Self {
        let slice = Slice {
            start_time: Instant::now(),
            used_time: Duration::ZERO,
        };
        Self {
            slice: Mutex::new(slice),
            disk_permits: Semaphore::new(MAX_DISK_JOB_COUNT),
        }
    }
}

impl<Host: PeerHost> PeerServer<Host> {
    pub(super) async fn answer_vectors(
        &self,
        loop_index: usize,
        versions: RecentVersions,
        request: Arc<VectorRequest>,
    ) -> Reply {
        let reply = self.measure_vectors(loop_index, &versions, &request).await;
        if !matches!(reply.result, Err(Refusal::Behind { .. })) {
            return reply;
        }
        let _ = timeout(
            CATCH_UP_TIMEOUT,
            self.host.wait_for_index(request.log_index),
        )
        .await;
        self.measure_vectors(loop_index, &versions, &request).await
    }

    async fn measure_vectors(
        &self,
        loop_index: usize,
        versions: &RecentVersions,
        request: &Arc<VectorRequest>,
    ) -> Reply {
        let Some(store) = self.host.get_serving_store() else {
            return create_instant_reply(Err(Refusal::NotServing));
        };
        let (event_loop, size) = (
            &self.event_loops[loop_index],
            classify_request(&store, request),
        );
        let (versions, request) = (versions.clone(), request.clone());
        let answer = move || time_vector_request(&store, &versions, &request);
        let reply = match size {
            RequestSize::Short { byte_count } => {
                let cpu_time =
                    REQUEST_TIME + Duration::from_nanos(byte_count as u64 / BYTES_PER_NANOSECOND);
                self.wait_for_slice(loop_index).await.used_time += cpu_time;
                Some(answer())
            }
            RequestSize::ShortFromDisk => {
                let _permit = event_loop.distances.disk_permits.acquire().await;
                self.wait_for_slice(loop_index).await.used_time += DISK_JOB_TIME;
                match SuspendableJob::new(loop_index, answer) {
                    Ok(job) => Some(job.await),
                    Err(_) => None,
                }
            }
            RequestSize::Long => {
                let permit = self.pool_permits.clone().acquire_owned().await;
                spawn_blocking(move || (answer(), permit).0).await.ok()
            }
        };
        reply.unwrap_or_else(|| create_instant_reply(Err(Refusal::NotServing)))
    }

    async fn wait_for_slice(&self, loop_index: usize) -> MutexGuard<'_, Slice> {
        let mut slice = self.event_loops[loop_index].distances.slice.lock().await;
        if slice.used_time >= DISTANCE_SLICE {
            let pause = (2 * slice.used_time).saturating_sub(slice.start_time.elapsed());
            match !pause.is_zero() && self.get_profile(loop_index).is_voter() {
                true => sleep(pause).await,
                false => yield_now().await,
            }
            (slice.start_time, slice.used_time) = (Instant::now(), Duration::ZERO);
        }
        slice
    }
}

fn time_vector_request(store: &Store, versions: &RecentVersions, request: &VectorRequest) -> Reply {
    let start_time = Instant::now();
    let result = answer_request(store, versions, request).map(|bytes| Answer {
        bytes,
        ..Answer::default()
    });
    Reply {
        result,
        execution_time: start_time.elapsed(),
    }
}

enum RequestSize {
    Short { byte_count: usize },
    ShortFromDisk,
    Long,
}

fn classify_request(store: &Store, request: &VectorRequest) -> RequestSize {
    let state = store.state.read();
    let vectors = state
        .find_table(request.table_id)
        .map(|table| &table.vectors);
    let byte_count =
        request.versions.len() * vectors.map_or(0, |vectors| vectors.get_vector_bytes());
    match vectors {
        _ if byte_count > MAX_SHORT_BYTES => RequestSize::Long,
        Some(vectors) if !vectors.is_resident() => RequestSize::ShortFromDisk,
        _ => RequestSize::Short { byte_count },
    }
}
