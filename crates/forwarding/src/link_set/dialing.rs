//! Which nodes an event loop dials, and which of its links it closes.
//!
//! Invariant: the number of links depends on the policy and the voters, not on the read replicas.

use super::LinkSet;
use crate::link::{Estimate, Link, Phase};
use crate::{Peer, Purpose};
use hashbrown::HashMap;
use parking_lot::{Mutex, RwLock};
use rand::RngExt;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use tokio::time::{sleep, timeout};
use vecgraft_model::NodeAddress;
use vecgraft_transport::{Transport, TransportError};

/// Between two updates of a set that is in use. Each at most doubles its links.
const UPDATE_INTERVAL: Duration = Duration::from_millis(100);
/// The same while links open, or while requests find none.
const MIN_UPDATE_INTERVAL: Duration = Duration::from_millis(5);
/// Before a node is dialed again after a failure.
const REDIAL_DELAY: Duration = Duration::from_millis(100);
/// The same after the node has closed the link at once, as it does when it has too many.
const REFUSED_REDIAL_DELAY: Duration = Duration::from_secs(2);
/// Handshakes of one node with another at a time. Every busy node dials a new replica at once.
const MAX_DIALING_COUNT: usize = 4;
/// `OnDemand` closes a link that has had no call for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// One link to use, and one to hedge on.
const MIN_LINK_COUNT: usize = 2;
/// Among the nodes to dial, a busy one comes after an idle voter.
const BUSY_PENALTY: Duration = Duration::from_millis(4);

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum LinkPolicy {
    /// For a node: no links until it has something to send.
    OnDemand,
    /// For a router: always as many links as allowed, and one to each voter.
    Eager,
}

impl LinkPolicy {
    /// A link is worth one core. A node's loop forwards a few cores' work, and a router's loop has
    /// the time for that of a few dozen.
    fn get_max_link_count(self) -> usize {
        match self {
            Self::OnDemand => 8,
            Self::Eager => 64,
        }
    }
}

/// What the link sets of one process share.
pub(crate) struct Directory {
    pub transport: Arc<Transport>,
    pub policy: LinkPolicy,
    pub peers: RwLock<Arc<[Peer]>>,
    pub dials: Mutex<HashMap<NodeAddress, DialState>>,
}

#[derive(Default)]
pub(crate) struct DialState {
    link_count: usize,
    /// The links among those that are not open yet.
    dialing_count: usize,
    redial_time: Option<Instant>,
}

impl LinkSet {
    /// Must run on the set's event loop, which then also runs its links.
    pub async fn maintain_links(self: Arc<Self>) {
        loop {
            self.update_links();
            let has_links = !self.links.read().is_empty();
            sleep(MIN_UPDATE_INTERVAL).await;
            match has_links || self.directory.policy == LinkPolicy::Eager {
                true => drop(timeout(UPDATE_INTERVAL, self.update_signal.notified()).await),
                false => self.update_signal.notified().await,
            }
        }
    }

    fn update_links(self: &Arc<Self>) {
        let (policy, now) = (self.directory.policy, Instant::now());
        let peers = self.directory.peers.read().clone();
        let links = &mut *self.links.write();
        links.retain(|link| {
            let state = link.lock_state();
            let is_idle = now.saturating_duration_since(state.last_call_time) > IDLE_TIMEOUT;
            // An open link outlives its node's entry, because the list can be incomplete while
            // there is no primary.
            let is_needed = !is_idle
                || policy == LinkPolicy::Eager
                    && peers.iter().any(|peer| peer.address == link.address);
            let is_closed = state.phase == Phase::Closed;
            drop(state);
            if !is_needed {
                link.retire_link();
            }
            is_needed && !is_closed
        });
        let is_eager = policy == LinkPolicy::Eager;
        for voter in (peers.iter()).filter(|peer| is_eager && peer.profile.is_voter()) {
            if links.iter().all(|link| link.address != voter.address) && self.may_dial(voter, now) {
                links.push(self.dial_peer(voter, links));
            }
        }
        for (purpose, demand) in [Purpose::Reads, Purpose::Vectors].iter().zip(&self.demands) {
            let was_requested = demand.was_requested.swap(false, Relaxed);
            let has_shortage = demand.has_shortage.swap(false, Relaxed);
            if was_requested || is_eager && *purpose == Purpose::Reads {
                self.add_links(links, &peers, *purpose, has_shortage, now);
            }
        }
    }

    /// Dials up to the number of links that the demand calls for. Beyond that it dials one more, if
    /// there is a shortage or a lower penalty and the node is not busy, and retires the worst link if need be.
    fn add_links(
        self: &Arc<Self>,
        links: &mut Vec<Arc<Link>>,
        peers: &[Peer],
        purpose: Purpose,
        has_shortage: bool,
        now: Instant,
    ) {
        let max_count = self.directory.policy.get_max_link_count();
        let penalties = Vec::from_iter(links.iter().filter_map(|link| {
            let state = link.lock_state();
            (state.report.profile.get_penalty(purpose)).filter(|_| !state.is_stalled(now))
        }));
        let target_count = match self.directory.policy {
            LinkPolicy::Eager => max_count,
            LinkPolicy::OnDemand if has_shortage => (2 * penalties.len()).min(max_count),
            LinkPolicy::OnDemand => MIN_LINK_COUNT,
        };
        let missing_count = target_count.saturating_sub(penalties.len());
        for _ in 0..missing_count.max(1) {
            let Some((peer, penalty)) = self.find_candidate(links, peers, purpose, now) else {
                return;
            };
            let is_better = penalties.iter().all(|&other| penalty < other);
            if missing_count == 0 && (is_too_busy(peer, purpose) || !has_shortage && !is_better) {
                return;
            }
            if links.len() >= max_count && !self.retire_worst_link(links, purpose, now) {
                return;
            }
            links.push(self.dial_peer(peer, links));
        }
    }

    /// Returns a node with a loop that this set has no link to, and its penalty. Nodes without any
    /// link come first, because a request is hedged on another node.
    fn find_candidate<'a>(
        &self,
        links: &[Arc<Link>],
        peers: &'a [Peer],
        purpose: Purpose,
        now: Instant,
    ) -> Option<(&'a Peer, Duration)> {
        // By address: the number of links, and how many more the node has loops for.
        let mut counts = HashMap::<&str, (u32, u32)>::new();
        for link in links {
            let (link_count, loop_count) = counts.entry(&link.address).or_default();
            let state = link.lock_state();
            *link_count += 1;
            if !state.is_stalled(now) {
                *loop_count = state.report.loop_count.max(*loop_count);
            }
        }
        let needs_second_node = counts.len() < MIN_LINK_COUNT;
        let mut random = rand::rng();
        let candidates = peers.iter().filter_map(|peer| {
            let penalty = peer.profile.get_penalty(purpose)?;
            let (link_count, loop_count) = counts.get(&*peer.address).copied().unwrap_or((0, 1));
            let order = (
                needs_second_node && link_count > 0,
                penalty + BUSY_PENALTY * u32::from(is_too_busy(peer, purpose)),
                link_count,
            );
            (link_count < loop_count && self.may_dial(peer, now))
                .then(|| ((order, random.random::<u32>()), (peer, penalty)))
        });
        Some(candidates.min_by_key(|(order, _)| *order)?.1)
    }

    /// Returns false if every link is still dialing, or is a router's only one to a voter.
    fn retire_worst_link(
        &self,
        links: &mut Vec<Arc<Link>>,
        purpose: Purpose,
        now: Instant,
    ) -> bool {
        let costs = links.iter().enumerate().filter_map(|(index, link)| {
            let state = link.lock_state();
            let is_required = self.directory.policy == LinkPolicy::Eager
                && state.report.profile.is_voter()
                && (links.iter().filter(|other| other.address == link.address)).count() == 1;
            let estimate = state.estimate_request(purpose, now);
            (state.phase == Phase::Open && !is_required)
                .then(|| (estimate.map_or(Duration::MAX, Estimate::get_cost), index))
        });
        let worst = costs.max().map(|(_, index)| links.swap_remove(index));
        worst.inspect(|link| link.retire_link()).is_some()
    }

    fn may_dial(&self, peer: &Peer, now: Instant) -> bool {
        let dials = self.directory.dials.lock();
        dials.get(&peer.address).is_none_or(|dial| {
            dial.redial_time.is_none_or(|time| time <= now)
                && (dial.dialing_count < MAX_DIALING_COUNT
                    || self.directory.policy == LinkPolicy::Eager)
        })
    }

    fn dial_peer(self: &Arc<Self>, peer: &Peer, links: &[Arc<Link>]) -> Arc<Link> {
        let is_used = |number: &u32| {
            (links.iter()).any(|link| link.link_number == *number && link.address == peer.address)
        };
        let link_number = (self.first_link_number..).find(|number| !is_used(number));
        let link_number = link_number.expect("a set has fewer links than there are numbers");
        let link = Link::new(peer.address.clone(), peer.profile, link_number);
        let mut dials = self.directory.dials.lock();
        let dial = dials.entry_ref(&peer.address).or_default();
        tokio::spawn(self.clone().run_link(link.clone(), dial.link_count == 0));
        (dial.link_count, dial.dialing_count) = (dial.link_count + 1, dial.dialing_count + 1);
        link
    }

    async fn run_link(self: Arc<Self>, link: Arc<Link>, is_first: bool) {
        let Directory {
            transport, dials, ..
        } = &*self.directory;
        let has_opened = AtomicBool::new(false);
        let on_report = || {
            if !has_opened.swap(true, Relaxed) {
                dials
                    .lock()
                    .entry_ref(&link.address)
                    .or_default()
                    .dialing_count -= 1;
                self.request_update();
            }
            self.report_signal.notify_waiters();
        };
        let result = link.run_link(transport, is_first, on_report).await;
        let (mut dials, now) = (dials.lock(), Instant::now());
        let dial = dials.entry_ref(&link.address).or_default();
        let has_opened = has_opened.into_inner();
        dial.link_count -= 1;
        dial.dialing_count -= usize::from(!has_opened);
        if let Err(error) = result {
            tracing::debug!(%error, peer = link.address, "a forwarding link failed");
            let is_refused = !is_first && !has_opened && matches!(error, TransportError::Closed);
            dial.redial_time = Some(match is_refused && dial.link_count > 0 {
                true => now + REFUSED_REDIAL_DELAY,
                false => now + REDIAL_DELAY,
            });
        }
        dials.retain(|_, dial| dial.link_count > 0 || dial.redial_time > Some(now));
    }
}

/// Distances do not wait behind a busy node's searches.
fn is_too_busy(peer: &Peer, purpose: Purpose) -> bool {
    peer.profile.is_busy && purpose == Purpose::Reads
}
