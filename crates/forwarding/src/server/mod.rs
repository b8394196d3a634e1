//! Admits and answers the requests of other nodes and of routers.
//!
//! Admission rule: every request runs on the event loop that its link belongs to, which a commit
//! preempts. Commands wait in that loop's queue like a client's. Distances bypass the queue, since
//! they spare this node a whole search, but take turns with it, and at most half of a voter's time.

mod answer;
mod distances;
mod session;

pub use answer::{RecentVersions, answer_request};

use crate::messages::{Greeting, LoopReport, Reply};
use crate::profile::SPARE_CAPACITY_ALLOWANCE;
use crate::{Answer, Commands, LoopLoad, Profile, Refusal};
use distances::DistanceQueue;
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::timeout;
use vecgraft_model::{LogIndex, Position};
use vecgraft_state::Store;
use vecgraft_transport::{PeerConnection, TransportError};

/// A dialer sends its greeting right after the handshake.
const GREETING_TIMEOUT: Duration = Duration::from_secs(3);
/// Links that a node accepts from processes that already have one to it: this many, and
/// `SPARE_LINKS_PER_LOOP` for each event loop.
const BASE_LINK_COUNT: usize = 96;
const SPARE_LINKS_PER_LOOP: usize = 12;
/// Links that a node accepts at all: half of the file descriptors that clients cannot take.
const MAX_LINK_COUNT: usize = 1024;
/// A healthy node trails another by less.
const CATCH_UP_TIMEOUT: Duration = Duration::from_millis(20);
/// The most by which a report's profile is out of date.
const PROFILE_LIFETIME: Duration = Duration::from_millis(10);

/// The node on which a [`PeerServer`] runs.
pub trait PeerHost: Send + Sync + 'static {
    fn get_profile(&self) -> Profile;

    fn get_load(&self, loop_index: usize) -> LoopLoad;

    fn get_serving_store(&self) -> Option<Arc<Store>>;

    /// Resolves once the node has applied `log_index`.
    fn wait_for_index(&self, log_index: LogIndex) -> impl Future<Output = ()> + Send;

    fn wait_for_position(&self, position: Position) -> impl Future<Output = ()> + Send;

    /// Runs on the event loop `loop_index`. Dropping the future drops the reads that remain.
    fn execute_commands(
        &self,
        loop_index: usize,
        commands: &Commands,
    ) -> impl Future<Output = Result<Answer, Refusal>> + Send;
}

struct EventLoop {
    runtime: Handle,
    profile: Mutex<Option<(Instant, Profile)>>,
    /// Cloned for each unfinished request.
    job_token: Arc<()>,
    distances: DistanceQueue,
}

pub struct PeerServer<Host> {
    host: Arc<Host>,
    event_loops: Vec<EventLoop>,
    link_count: AtomicUsize,
    /// For long requests for distances, which get half of the cores.
    pool_permits: Arc<Semaphore>,
}

impl<Host: PeerHost> PeerServer<Host> {
    pub fn new(host: Arc<Host>, runtimes: Vec<Handle>) -> Arc<Self> {
        let permit_count = runtimes.len().div_ceil(2);
        let event_loops = runtimes.into_iter().map(|runtime| EventLoop {
            runtime,
            profile: Mutex::default(),
            job_token: Arc::default(),
            distances: DistanceQueue::default(),
        });
        Arc::new(Self {
            host,
            event_loops: event_loops.collect(),
            link_count: AtomicUsize::new(0),
            pool_permits: Arc::new(Semaphore::new(permit_count)),
        })
    }

    /// Returns the number of requests whose replies have not been sent.
    pub fn count_unfinished_requests(&self) -> usize {
        (self
            .event_loops
            .iter()
            .map(|event_loop| Arc::strong_count(&event_loop.job_token) - 1))
        .sum()
    }

    /// Hands `connection` to the event loop that its dialer selects, or closes it.
    pub async fn accept_link(
        self: Arc<Self>,
        mut connection: PeerConnection,
    ) -> Result<(), TransportError> {
        let greeting: Greeting = connection.receive_unless_idle(GREETING_TIMEOUT).await?;
        let loop_count = self.event_loops.len();
        let max_count = match greeting.is_first {
            true => MAX_LINK_COUNT,
            false => (BASE_LINK_COUNT + SPARE_LINKS_PER_LOOP * loop_count).min(MAX_LINK_COUNT / 2),
        };
        let add_link = |count| (count < max_count).then_some(count + 1);
        if (self.link_count.fetch_update(Relaxed, Relaxed, add_link)).is_err() {
            return Ok(());
        }
        let loop_index = greeting.link_number as usize % loop_count;
        let runtime = self.event_loops[loop_index].runtime.clone();
        runtime.spawn(async move {
            if let Err(error) = session::serve_link(self.clone(), loop_index, connection).await {
                tracing::debug!(%error, "an incoming forwarding link ended");
            }
            self.link_count.fetch_sub(1, Relaxed);
        });
        Ok(())
    }

    fn create_report(&self, loop_index: usize) -> LoopReport {
        LoopReport {
            profile: self.get_profile(loop_index),
            load: self.host.get_load(loop_index),
            loop_count: self.event_loops.len() as u32,
        }
    }

    fn get_profile(&self, loop_index: usize) -> Profile {
        let mut cache = self.event_loops[loop_index].profile.lock();
        cache.take_if(|(time, _)| time.elapsed() > PROFILE_LIFETIME);
        (cache.get_or_insert_with(|| (Instant::now(), self.host.get_profile()))).1
    }

    async fn answer_commands(&self, loop_index: usize, commands: &Commands) -> Reply {
        let is_too_slow = |max_delay| {
            let has_spare_capacity = self.get_profile(loop_index).has_spare_capacity();
            self.host.get_load(loop_index).queue_delay
                > max_delay + SPARE_CAPACITY_ALLOWANCE * u32::from(has_spare_capacity)
        };
        if commands.max_queue_delay.is_some_and(is_too_slow) {
            return create_instant_reply(Err(Refusal::Busy));
        }
        let position = commands.min_position;
        if (timeout(CATCH_UP_TIMEOUT, self.host.wait_for_position(position)).await).is_err() {
            return create_instant_reply(Err(Refusal::PositionNotReached(position)));
        }
        let start_time = Instant::now();
        let result = self.host.execute_commands(loop_index, commands).await;
        let execution_time = start_time.elapsed();
        Reply {
            result,
            execution_time,
        }
    }
}

fn create_instant_reply(result: Result<Answer, Refusal>) -> Reply {
    Reply {
        result,
        execution_time: Duration::ZERO,
    }
}
