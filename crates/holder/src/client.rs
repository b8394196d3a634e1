//! Chooses a holder for each request, and asks the next one if it refuses, fails or is slow.

use crate::link::{Link, REPLY_TIMEOUT};
use bytes::Bytes;
use parking_lot::RwLock;
use rand::seq::SliceRandom;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use tokio::runtime::Handle;
use vecgraft_state::holders::{VectorHolders, VectorRequest};
use vecgraft_transport::Transport;

/// After this long without a reply the next holder is asked too. Two silent holders in a row cost a
/// read under 100 ms.
const HEDGE_DELAY: Duration = Duration::from_millis(40);
/// Added for each vector of the request: what a holder needs that reads them from disk.
const HEDGE_DELAY_PER_VECTOR: Duration = Duration::from_micros(20);

/// A node that reports having all vectors.
pub struct Holder {
    pub address: String,
    /// A holder is asked only if those of lower rank have failed.
    pub rank: u8,
}

#[derive(Clone)]
struct RankedLink {
    link: Arc<Link>,
    rank: u8,
}

pub struct HolderClient {
    transport: Arc<Transport>,
    runtime: Handle,
    /// In random order, so that nodes break ties between holders differently.
    links: RwLock<Vec<RankedLink>>,
}

impl HolderClient {
    pub fn new(transport: Arc<Transport>, runtime: Handle) -> Self {
        Self {
            transport,
            runtime,
            links: RwLock::default(),
        }
    }

    /// Connects to `holders`. A former holder stays, at the last rank, until its connection fails:
    /// the list of nodes can be incomplete while there is no primary.
    pub fn set_holders(&self, holders: Vec<Holder>) {
        let mut links = self.links.write();
        links.iter_mut().for_each(|link| link.rank = u8::MAX);
        for Holder { address, rank } in holders {
            match (links.iter_mut()).find(|known| known.link.status.address == address) {
                Some(known) => known.rank = rank,
                None => {
                    let link = Link::open_link(address, self.transport.clone(), &self.runtime);
                    let link = Arc::new(link);
                    links.push(RankedLink { link, rank });
                    links.shuffle(&mut rand::rng());
                }
            }
        }
        links.retain(|known| known.rank < u8::MAX || known.link.status.is_connected.load(Relaxed));
    }

    pub fn close_links(&self) {
        self.links.write().clear();
    }

    #[cfg(test)]
    pub(crate) fn count_connections(&self) -> usize {
        let is_connected = |known: &&RankedLink| known.link.status.is_connected.load(Relaxed);
        self.links.read().iter().filter(is_connected).count()
    }

    /// Returns the best connected link that is not in `tried_links`.
    fn choose_link(&self, tried_links: &[Arc<Link>]) -> Option<Arc<Link>> {
        let links = self.links.read();
        let candidates = links.iter().filter(|RankedLink { link, .. }| {
            link.status.is_connected.load(Relaxed)
                && !tried_links.iter().any(|tried| Arc::ptr_eq(tried, link))
        });
        let best = candidates.min_by_key(|RankedLink { link, rank }| {
            let unanswered_count = link.status.unanswered_count.load(Relaxed);
            (
                link.status.get_recent_failure_time(),
                *rank,
                unanswered_count,
            )
        });
        best.map(|best| best.link.clone())
    }
}

impl VectorHolders for HolderClient {
    fn send_request(&self, request: VectorRequest) -> Result<Bytes, String> {
        let hedge_delay = HEDGE_DELAY + HEDGE_DELAY_PER_VECTOR * request.versions.len() as u32;
        let (request, start_time) = (Arc::new(request), Instant::now());
        let (result_sender, results) = mpsc::channel();
        let (mut tried_links, mut failure_count) = (Vec::new(), 0);
        let mut reason = "no node that has them is reachable".to_owned();
        while start_time.elapsed() < REPLY_TIMEOUT {
            let next_link = self.choose_link(&tried_links);
            match &next_link {
                Some(link) => link.queue_request(request.clone(), result_sender.clone()),
                None if failure_count == tried_links.len() => return Err(reason),
                None => {}
            }
            tried_links.extend(next_link.clone());
            match results.recv_timeout(hedge_delay) {
                Ok(Ok(items)) => return Ok(items),
                Ok(Err(error)) => (reason, failure_count) = (error, failure_count + 1),
                Err(_) => next_link
                    .iter()
                    .for_each(|link| link.status.record_failure()),
            }
        }
        Err(format!(
            "no node answered within {} ms",
            REPLY_TIMEOUT.as_millis()
        ))
    }
}
