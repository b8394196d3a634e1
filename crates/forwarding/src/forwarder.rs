//! Sends a request to the best node, and to the next one if that refuses, fails or stalls.
//!
//! Invariant: a request for the primary is sent again only if it has had no effect.

use crate::link::{Call, CallError, Estimate};
use crate::link_set::{Choice, Directory, LinkSet};
use crate::messages::Request;
use crate::profile::SPARE_CAPACITY_ALLOWANCE;
use crate::{Answer, Commands, LinkPolicy, LoopLoad, Peer, Purpose, Refusal};
use futures_util::FutureExt;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};
use tokio::runtime::Handle;
use tokio::time::timeout;
use vecgraft_transport::Transport;

/// How often a request that no node is at work on looks for another link.
const CHECK_INTERVAL: Duration = Duration::from_millis(5);
/// For a first link: a few round trips.
const DIAL_TIMEOUT: Duration = Duration::from_millis(100);
/// A read fails after waiting this long with no node at work on it.
const STALLED_READ_TIMEOUT: Duration = Duration::from_secs(1);
/// Nodes that one read is sent to. More refusals than this have a common cause.
const MAX_ATTEMPT_COUNT: usize = 4;

#[derive(Debug, thiserror::Error)]
pub enum PrimaryError {
    /// The commands have had no effect.
    #[error("{0}")]
    NotExecuted(String),
    #[error("the connection to the primary {0} failed before its reply")]
    OutcomeUnknown(String),
}

/// What a search would meet on the node that may forward it.
#[derive(Clone, Copy, Debug)]
pub struct LocalCost {
    pub load: LoopLoad,
    /// The time that it has waited behind its own connection's requests.
    pub pipeline_wait: Duration,
    /// Whether those waits alone are a reason to leave.
    pub is_queue_long: bool,
    /// The sum of what running it would add to the loop's forwarded searches. It counts only against
    /// a node with spare capacity, or two overloaded nodes would swap all their searches.
    pub imposed_delay: Duration,
    /// As [`Profile::get_role_penalty`](crate::Profile::get_role_penalty) gives it.
    pub penalty: Duration,
}

impl LocalCost {
    /// The other queue must be half as long, so that equally busy nodes do not swap their reads.
    /// A connection with a backlog also gains from a node that is a long round trip away.
    fn is_worse_than(self, other: Estimate) -> bool {
        let (allowance, imposed_delay) = match other.has_spare_capacity {
            true => (SPARE_CAPACITY_ALLOWANCE, self.imposed_delay),
            false if self.is_queue_long => (Duration::ZERO, Duration::ZERO),
            false => return false,
        };
        let queue_cost = self.load.queue_delay + self.penalty + imposed_delay;
        2 * (other.queue_delay.saturating_sub(allowance) + other.penalty) <= queue_cost
            && other.get_cost() - other.excess_delay.min(allowance)
                <= queue_cost + self.load.turn_time + self.pipeline_wait
    }
}

/// Each `loop_index` is that of the calling event loop.
pub struct Forwarder {
    directory: Arc<Directory>,
    /// One for each event loop.
    pub(crate) link_sets: Vec<(Arc<LinkSet>, Handle)>,
}

impl Forwarder {
    pub fn new(transport: Arc<Transport>, policy: LinkPolicy, event_loops: Vec<Handle>) -> Self {
        let directory = Arc::new(Directory {
            transport,
            policy,
            peers: Default::default(),
            dials: Default::default(),
        });
        let link_sets = Vec::from_iter(event_loops.into_iter().map(|runtime| {
            let set = Arc::new(LinkSet::new(directory.clone()));
            runtime.spawn(set.clone().maintain_links());
            (set, runtime)
        }));
        Self {
            directory,
            link_sets,
        }
    }

    /// Replaces the nodes that may be dialed.
    pub fn set_peers(&self, peers: Vec<Peer>) {
        if **self.directory.peers.read() != peers {
            *self.directory.peers.write() = peers.into();
            if self.directory.policy == LinkPolicy::Eager {
                (self.link_sets.iter()).for_each(|(set, _)| set.request_update());
            }
        }
    }

    pub fn count_links(&self) -> usize {
        (self.link_sets.iter().map(|(set, _)| set.count_open_links())).sum()
    }

    /// Returns whether a search should leave this node. Links are opened for later searches.
    pub fn has_better_node(&self, loop_index: usize, local_cost: LocalCost) -> bool {
        let set = &self.link_sets[loop_index].0;
        let choice = set.choose_link(Purpose::Reads, |_| false, Instant::now());
        set.record_demand(Purpose::Reads, &choice);
        matches!(choice, Choice::Link(_, estimate) if local_cost.is_worse_than(estimate))
    }

    /// Returns how much longer than on an idle holder this loop's requests for distances take.
    pub fn estimate_holder_delay(&self, loop_index: usize) -> Duration {
        let set = &self.link_sets[loop_index].0;
        (set.find_min_excess_delay(Purpose::Vectors, Instant::now())).unwrap_or_default()
    }

    /// Has any node that suits `purpose` execute `commands`, which must be reads. With a
    /// `local_cost` it gives up as soon as no node is better than this one.
    pub async fn send_reads(
        &self,
        loop_index: usize,
        purpose: Purpose,
        commands: Commands,
        local_cost: Option<LocalCost>,
    ) -> Result<Answer, String> {
        let request = Request::Commands(Arc::new(commands));
        self.send_with_hedging(loop_index, purpose, request, local_cost)
            .await
    }

    /// Sends `commands` to the primary once, after waiting up to `max_wait` for one.
    pub async fn send_to_primary(
        &self,
        loop_index: usize,
        mut commands: Commands,
        max_wait: Duration,
    ) -> Result<Answer, PrimaryError> {
        let start_time = Instant::now();
        let link = loop {
            let choice = self.choose_link(loop_index, Purpose::Primary, |_| false, Instant::now());
            match choice {
                Choice::Link(link, _) => break link,
                _ if start_time.elapsed() < max_wait => self.wait_for_report(loop_index).await,
                _ => return Err(PrimaryError::NotExecuted("no primary is reachable".into())),
            }
        };
        if let Some(origin) = &mut commands.origin {
            let profile = link.lock_state().report.profile;
            origin.leadership_nonce = profile.leadership_nonce;
            origin.fence_generation = profile.fence_generation;
        }
        let request = Request::Commands(Arc::new(commands));
        let mut call = link.start_call(request, Instant::now());
        (&mut call).await.map_err(|error| match error {
            CallError::OutcomeUnknown | CallError::Refused(Refusal::Interrupted) => {
                // The links of a dying process do not all close at once.
                (self.link_sets.iter()).for_each(|(set, _)| set.expire_reports(&call.link.address));
                PrimaryError::OutcomeUnknown(call.link.address.clone())
            }
            _ => PrimaryError::NotExecuted(describe_failure(&call, &error)),
        })
    }

    pub(crate) async fn send_with_hedging(
        &self,
        loop_index: usize,
        purpose: Purpose,
        request: Request,
        local_cost: Option<LocalCost>,
    ) -> Result<Answer, String> {
        let (mut calls, mut failed_calls) = (Vec::<Call>::new(), Vec::<Call>::new());
        let mut failure = None;
        let mut progress_time = Instant::now();
        loop {
            let now = Instant::now();
            if get_time_until_stall(&calls, now).is_zero() {
                let is_tried = |address: &str| {
                    (calls.iter().chain(&failed_calls)).any(|call| call.link.address == address)
                };
                let choice = match calls.len() + failed_calls.len() < MAX_ATTEMPT_COUNT {
                    true => self.choose_link(loop_index, purpose, is_tried, now),
                    false => Choice::None,
                };
                let max_wait = match choice {
                    Choice::Link(link, estimate)
                        if local_cost.is_none_or(|cost| cost.is_worse_than(estimate)) =>
                    {
                        calls.push(link.start_call(request.clone(), now));
                        None
                    }
                    _ if local_cost.is_some() => Some(Duration::ZERO),
                    Choice::None if calls.is_empty() && failure.is_some() => Some(Duration::ZERO),
                    Choice::None if calls.is_empty() => Some(DIAL_TIMEOUT),
                    _ => Some(STALLED_READ_TIMEOUT),
                };
                if max_wait.is_some_and(|max_wait| now - progress_time >= max_wait) {
                    return Err(match calls.last() {
                        Some(call) => describe_failure(call, &"it is silent"),
                        None => failure
                            .unwrap_or_else(|| "no node that could answer is reachable".into()),
                    });
                }
            } else {
                progress_time = now;
            }
            if calls.is_empty() {
                self.wait_for_report(loop_index).await;
                continue;
            }
            let max_wait = get_time_until_stall(&calls, now).max(CHECK_INTERVAL);
            match timeout(max_wait, wait_for_any_call(&mut calls)).await {
                Ok((_, Ok(answer))) => return Ok(answer),
                Ok((call, Err(error))) => {
                    failure = Some(describe_failure(&call, &error));
                    failed_calls.push(call);
                }
                Err(_) => {}
            }
        }
    }

    /// Falls back on the links of other loops, because a node limits the links that it accepts.
    fn choose_link(
        &self,
        loop_index: usize,
        purpose: Purpose,
        is_excluded: impl Fn(&str) -> bool,
        now: Instant,
    ) -> Choice {
        let own_set = &self.link_sets[loop_index].0;
        let choice = own_set.choose_link(purpose, &is_excluded, now);
        own_set.record_demand(purpose, &choice);
        // A stalled link to a former primary must not hide another loop's link to its successor.
        if !matches!(
            (&choice, purpose),
            (Choice::None, _) | (Choice::Stalled, Purpose::Primary)
        ) {
            return choice;
        }
        let (earlier_sets, later_sets) = self.link_sets.split_at(loop_index);
        (later_sets[1..].iter().chain(earlier_sets))
            .map(|(set, _)| set.choose_link(purpose, &is_excluded, now))
            .find(|choice| matches!(choice, Choice::Link(..) | Choice::Wait))
            .unwrap_or(choice)
    }

    async fn wait_for_report(&self, loop_index: usize) {
        let report = self.link_sets[loop_index].0.report_signal.notified();
        let _ = timeout(CHECK_INTERVAL, report).await;
    }
}

/// Returns the least time after which the links of all `calls` can be stalled.
fn get_time_until_stall(calls: &[Call], now: Instant) -> Duration {
    let times = calls
        .iter()
        .map(|call| call.link.lock_state().get_time_until_stall(now));
    times.max().unwrap_or_default()
}

/// Removes the first call that has a result, and returns both.
async fn wait_for_any_call(calls: &mut Vec<Call>) -> (Call, Result<Answer, CallError>) {
    poll_fn(|context| {
        for index in 0..calls.len() {
            if let Poll::Ready(result) = calls[index].poll_unpin(context) {
                return Poll::Ready((calls.swap_remove(index), result));
            }
        }
        Poll::Pending
    })
    .await
}

fn describe_failure(call: &Call, reason: &impl std::fmt::Display) -> String {
    format!("{} did not answer: {reason}", call.link.address)
}
