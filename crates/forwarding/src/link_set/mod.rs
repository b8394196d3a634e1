//! The links of one event loop, and which of them a request takes.

mod dialing;

pub(crate) use dialing::Directory;
pub use dialing::LinkPolicy;

use crate::Purpose;
use crate::link::{Estimate, Link, Phase};
use parking_lot::RwLock;
use rand::RngExt;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use tokio::sync::Notify;

/// A set whose best link has this much excess delay looks for more links, or for better ones.
const SHORTAGE_DELAY: Duration = Duration::from_millis(1);
/// A link to a holder has at most this, divided by its excess delay, requests in flight: all 32 of a
/// loop at 10 ms, and one at 320 ms. So a holder's queue grows with the square root of the number of
/// nodes that ask. A fixed threshold would starve them whenever the holder stalls for other reasons.
const HOLDER_WINDOW_TIME: Duration = Duration::from_millis(320);
/// Each cost is multiplied by a random factor from 1 to this, so that loops which hold equal
/// reports do not all choose one link.
const MAX_COST_FACTOR: f32 = 1.5;
/// Added to each delay before that, so that idle links share a light load evenly.
const BASE_COST: Duration = Duration::from_micros(250);

/// What requests have met since the last update.
#[derive(Default)]
struct Demand {
    was_requested: AtomicBool,
    has_shortage: AtomicBool,
}

pub(crate) enum Choice {
    Link(Arc<Link>, Estimate),
    /// A link will be free after its next reply.
    Wait,
    /// The only links that suit the request are stalled.
    Stalled,
    None,
}

pub(crate) struct LinkSet {
    directory: Arc<Directory>,
    links: RwLock<Vec<Arc<Link>>>,
    /// Random, so that sets with few links to a node reach different loops of it.
    first_link_number: u32,
    /// For `Reads` and for `Vectors`.
    demands: [Demand; 2],
    update_signal: Notify,
    /// Notifies all waiters when a link opens or becomes idle.
    pub report_signal: Notify,
}

impl LinkSet {
    pub fn new(directory: Arc<Directory>) -> Self {
        Self {
            directory,
            links: RwLock::default(),
            first_link_number: rand::rng().random::<u16>().into(),
            demands: Default::default(),
            update_signal: Notify::new(),
            report_signal: Notify::new(),
        }
    }

    pub fn count_open_links(&self) -> usize {
        let links = self.links.read();
        (links
            .iter()
            .filter(|link| link.lock_state().phase == Phase::Open))
        .count()
    }

    /// Keeps writes off each link to `address` until the node has answered on it again.
    pub fn expire_reports(&self, address: &str) {
        let links = self.links.read();
        (links.iter().filter(|link| link.address == address))
            .for_each(|link| link.lock_state().expire_report());
    }

    /// Returns the best link for `purpose` to a node that `is_excluded` does not name.
    pub fn choose_link(
        &self,
        purpose: Purpose,
        is_excluded: impl Fn(&str) -> bool,
        now: Instant,
    ) -> Choice {
        let (links, mut random) = (self.links.read(), rand::rng());
        let (mut best, mut best_cost) = (None, f32::INFINITY);
        let get_leadership_count =
            |link: &Arc<Link>| link.lock_state().report.profile.leadership_count;
        let last_leadership =
            (purpose == Purpose::Primary).then(|| links.iter().map(get_leadership_count).max());
        let (mut has_pinged, mut must_wait, mut has_stalled_link) = (false, false, false);
        for link in links.iter().filter(|link| !is_excluded(&link.address)) {
            let state = &mut *link.lock_state();
            let is_batch_open = state.has_unsent_requests();
            let estimate = state.estimate_request(purpose, now);
            let is_available = estimate.is_some_and(|estimate| match purpose {
                Purpose::Reads => true,
                Purpose::Vectors => {
                    estimate.excess_delay * state.count_pending_calls() < HOLDER_WINDOW_TIME
                }
                // A write cannot be sent again, so the primary must have shown that it runs.
                Purpose::Primary => {
                    state.has_recent_report(now)
                        && last_leadership.flatten() == Some(state.report.profile.leadership_count)
                }
            });
            if purpose == Purpose::Primary {
                if state.report.profile.is_voter() {
                    link.renew_report(state, now);
                }
            } else if !has_pinged {
                has_pinged = link.renew_report(state, now);
            }
            must_wait |= estimate.is_some();
            has_stalled_link |= estimate.is_none()
                && state.phase == Phase::Open
                && state.report.profile.get_penalty(purpose).is_some();
            let Some(estimate) = estimate.filter(|_| is_available) else {
                continue;
            };
            let factor = match is_batch_open {
                true if purpose == Purpose::Vectors => 0.0,
                true => 1.0,
                false => random.random_range(1.0..MAX_COST_FACTOR),
            };
            let cost = (estimate.delay + BASE_COST).as_secs_f32() * factor
                + estimate.penalty.as_secs_f32();
            if cost < best_cost {
                (best, best_cost) = (Some((link, estimate)), cost);
            }
        }
        match best {
            Some((link, estimate)) => Choice::Link(link.clone(), estimate),
            None if must_wait => Choice::Wait,
            None if has_stalled_link => Choice::Stalled,
            None => Choice::None,
        }
    }

    /// Returns the least excess delay of a link for `purpose`.
    pub fn find_min_excess_delay(&self, purpose: Purpose, now: Instant) -> Option<Duration> {
        let links = self.links.read();
        let estimates = links.iter().filter_map(|link| {
            let state = &mut *link.lock_state();
            link.renew_report(state, now);
            state.estimate_request(purpose, now)
        });
        estimates.map(|estimate| estimate.excess_delay).min()
    }

    /// Records that a request for `purpose` had `choice`, so that the next update dials for it.
    pub fn record_demand(&self, purpose: Purpose, choice: &Choice) {
        let demand = &self.demands[usize::from(purpose == Purpose::Vectors)];
        demand.was_requested.store(true, Relaxed);
        match choice {
            Choice::Link(_, estimate) if estimate.excess_delay < SHORTAGE_DELAY => {}
            Choice::Link(..) | Choice::Wait => demand.has_shortage.store(true, Relaxed),
            Choice::Stalled | Choice::None => self.request_update(),
        }
    }

    pub fn request_update(&self) {
        self.update_signal.notify_one();
    }
}
