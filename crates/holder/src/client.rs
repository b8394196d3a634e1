//! Chooses a holder for each request, and asks the next one if it refuses, fails or is slow.

use crate::ReaderStatus;
use crate::link::{Link, SharedStatus};
use crate::recent_requests::RecentRequests;
use bytes::Bytes;
use parking_lot::RwLock;
use rand::seq::SliceRandom;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed};
use std::thread::{self, ThreadId};
use std::time::{Duration, Instant};
use tokio::runtime::Handle;
use tokio::sync::mpsc::unbounded_channel;
use tokio::task::unconstrained;
use tokio::time::timeout;
use vecgraft_model::LogIndex;
use vecgraft_state::holders::{FetchPermit, VectorHolders, VectorRequest, VectorVersion};
use vecgraft_state::table::Table;
use vecgraft_suspension::{is_in_job, suspend_until};
use vecgraft_transport::Transport;

/// After this long without a reply the next holder is asked too. Two silent holders in a row cost a
/// read under 100 ms.
const HEDGE_DELAY: Duration = Duration::from_millis(40);
/// Added for each vector of the request: what a holder needs that reads them from disk.
const HEDGE_DELAY_PER_VECTOR: Duration = Duration::from_micros(20);

/// Ends a request to holders that are alive but do not answer, as with a frozen disk.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// A holder is preferred to one of the next rank unless its latency is higher by this. It exceeds
/// scheduling delays, which must not move requests to the voters.
const LATENCY_PER_RANK: Duration = Duration::from_millis(10);
/// The rank of a holder that must get no further request. Its links close once they are idle.
pub const EXCLUDED_RANK: u8 = u8::MAX;
/// The rank of a holder that has left the list of nodes.
const UNLISTED_RANK: u8 = EXCLUDED_RANK - 1;

/// A node that reports having all vectors.
pub struct Holder {
    pub address: String,
    /// A holder is asked only if those of lower rank have failed, or are slower.
    pub rank: u8,
}

struct RankedLink {
    link: Arc<Link>,
    rank: u8,
}

/// Links whose tasks run on one runtime.
struct RuntimeLinks {
    /// The event loop whose suspended reads use the set. `None` for the set of all other reads.
    thread_id: Option<ThreadId>,
    runtime: Handle,
    /// In random order, so that nodes break ties between holders differently.
    links: Vec<RankedLink>,
}

impl RuntimeLinks {
    fn new(thread_id: Option<ThreadId>, runtime: Handle) -> Self {
        let links = Vec::new();
        Self {
            thread_id,
            runtime,
            links,
        }
    }

    fn set_holders(
        &mut self,
        holders: &[Holder],
        transport: &Arc<Transport>,
        status: &SharedStatus,
    ) {
        let links = &mut self.links;
        (links.iter_mut()).for_each(|link| link.rank = link.rank.max(UNLISTED_RANK));
        for &Holder { ref address, rank } in holders {
            match (links.iter_mut()).find(|known| known.link.status.address == *address) {
                Some(known) => known.rank = rank,
                None if rank == EXCLUDED_RANK => {}
                None => {
                    let link = Link::open_link(
                        address.clone(),
                        transport.clone(),
                        status.clone(),
                        &self.runtime,
                    );
                    let link = Arc::new(link);
                    links.push(RankedLink { link, rank });
                    links.shuffle(&mut rand::rng());
                }
            }
        }
        links.retain(|RankedLink { link, rank }| match *rank {
            EXCLUDED_RANK => link.status.latency.lock().has_unanswered_requests(),
            UNLISTED_RANK => link.status.is_connected.load(Relaxed),
            _ => true,
        });
    }

    fn list_connected_links(&self) -> impl Iterator<Item = &RankedLink> {
        (self.links.iter()).filter(|known| {
            known.rank != EXCLUDED_RANK && known.link.status.is_connected.load(Relaxed)
        })
    }
}

pub struct HolderClient {
    transport: Arc<Transport>,
    reader_status: SharedStatus,
    /// The shared set, and then one for each event loop that has needed a holder. A loop thus sends
    /// the requests of one turn in one message, and wakes no other thread.
    link_sets: RwLock<Vec<RuntimeLinks>>,
    overwriting_index: AtomicU64,
    /// Present while this node fetches popular vectors.
    recent_requests: RwLock<Option<RecentRequests>>,
}

impl HolderClient {
    /// `runtime` runs the links of blocking reads.
    pub fn new(transport: Arc<Transport>, runtime: Handle) -> Self {
        let link_sets = RwLock::new(vec![RuntimeLinks::new(None, runtime)]);
        Self {
            transport,
            reader_status: SharedStatus::default(),
            link_sets,
            overwriting_index: AtomicU64::new(0),
            recent_requests: RwLock::default(),
        }
    }

    /// Call it before the first [`Self::set_holders`], and then periodically.
    pub fn set_status(&self, status: ReaderStatus) {
        *self.reader_status.status.lock() = status;
    }

    /// Connects to `holders`; call it periodically. A former holder stays, at the last rank, until
    /// its connection fails: the list of nodes can be incomplete while there is no primary.
    pub fn set_holders(&self, holders: &[Holder]) {
        (self.link_sets.write().iter_mut())
            .for_each(|set| set.set_holders(holders, &self.transport, &self.reader_status));
    }

    /// While `is_enabled`, a popular vector is fetched and kept instead of its distance.
    pub fn set_popular_fetching(&self, is_enabled: bool) {
        if self.recent_requests.read().is_some() != is_enabled {
            let recent_requests = is_enabled.then(RecentRequests::default);
            *self.recent_requests.write() = recent_requests;
        }
    }

    pub fn is_connected(&self, address: &str) -> bool {
        (self.link_sets.read()[0].list_connected_links())
            .any(|known| known.link.status.address == address)
    }

    pub fn close_links(&self) {
        self.set_popular_fetching(false);
        (self.link_sets.write().iter_mut()).for_each(|set| set.links.clear());
    }

    #[cfg(test)]
    pub(crate) fn count_connections(&self) -> usize {
        (self
            .link_sets
            .read()
            .iter()
            .flat_map(RuntimeLinks::list_connected_links))
        .count()
    }

    /// Returns the link with the least latency to a holder that none of `tried_links` leads to. Requests
    /// in flight do not count, so those of one turn choose the same link and share a message.
    fn choose_link(
        &self,
        thread_id: Option<ThreadId>,
        tried_links: &[Arc<Link>],
    ) -> Option<Arc<Link>> {
        let link_sets = self.link_sets.read();
        let Some(own_set) = link_sets.iter().find(|set| set.thread_id == thread_id) else {
            drop(link_sets);
            (self.link_sets.write()).push(RuntimeLinks::new(thread_id, Handle::current()));
            return self.choose_link(thread_id, tried_links);
        };
        let now = Instant::now();
        [own_set, &link_sets[0]].into_iter().find_map(|set| {
            let candidates = set
                .list_connected_links()
                .filter(|RankedLink { link, .. }| {
                    (tried_links.iter()).all(|tried| tried.status.address != link.status.address)
                });
            let best = candidates.min_by_key(|RankedLink { link, rank }| {
                let latency = link.status.latency.lock().estimate_latency(now);
                (
                    link.status.get_recent_failure_time(),
                    latency + LATENCY_PER_RANK * u32::from(*rank),
                )
            });
            best.map(|best| best.link.clone())
        })
    }

    fn is_opening_link(&self) -> bool {
        let shared_links = &self.link_sets.read()[0].links;
        (shared_links.iter()).any(|known| known.link.status.is_opening.load(Acquire))
    }

    async fn ask_holders(
        &self,
        thread_id: Option<ThreadId>,
        request: VectorRequest,
    ) -> Result<Bytes, String> {
        let hedge_delay = HEDGE_DELAY + HEDGE_DELAY_PER_VECTOR * request.versions.len() as u32;
        let (request, start_time) = (Arc::new(request), Instant::now());
        let (result_sender, mut results) = unbounded_channel();
        let (mut tried_links, mut failure_count) = (Vec::new(), 0);
        let mut reason = "no node that has them is reachable".to_owned();
        while start_time.elapsed() < REQUEST_TIMEOUT {
            // The handshake with a distant holder can outlast the time for which a read is repeated.
            let is_opening = self.is_opening_link();
            let next_link = self.choose_link(thread_id, &tried_links);
            match &next_link {
                Some(link) => link.queue_request(request.clone(), result_sender.clone()),
                None if failure_count == tried_links.len() && !is_opening => return Err(reason),
                None => {}
            }
            tried_links.extend(next_link.clone());
            match timeout(hedge_delay, results.recv()).await.ok().flatten() {
                Some(Ok(items)) => return Ok(items),
                Some(Err(failure)) => {
                    if let Some(log_index) = failure.overwriting_index {
                        self.overwriting_index.store(log_index, Relaxed);
                    }
                    (reason, failure_count) = (failure.reason, failure_count + 1);
                }
                None => next_link
                    .iter()
                    .for_each(|link| link.status.record_failure()),
            }
        }
        Err(format!(
            "no node answered within {} ms",
            REQUEST_TIMEOUT.as_millis()
        ))
    }
}

/// A [`SuspendableJob`](vecgraft_suspension::SuspendableJob) is suspended, and any other caller blocks.
impl VectorHolders for HolderClient {
    fn send_request(&self, request: VectorRequest) -> Result<Bytes, String> {
        if is_in_job() {
            let result = suspend_until(self.ask_holders(Some(thread::current().id()), request));
            return result.unwrap_or_else(|| Err("the read was cancelled".into()));
        }
        let runtime = self.link_sets.read()[0].runtime.clone();
        let _guard = runtime.enter();
        futures_executor::block_on(unconstrained(self.ask_holders(None, request)))
    }

    fn select_popular_vectors(
        &self,
        table: &Table,
        versions: &[(usize, VectorVersion)],
    ) -> Option<(Vec<bool>, FetchPermit)> {
        if self.reader_status.fetch_pause.is_active(Instant::now()) {
            return None;
        }
        let requests = self.recent_requests.read();
        let slots = versions.iter().map(|(_, own)| own.node_slot);
        let (flags, permit) = (requests.as_ref()?).select_vectors(
            table.id,
            slots,
            table.vectors.get_vector_bytes(),
        )?;
        Some((flags, Box::new(permit)))
    }

    fn get_overwriting_index(&self) -> LogIndex {
        self.overwriting_index.load(Relaxed)
    }
}
