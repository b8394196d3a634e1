//! The stream tree: which node each read replica streams from. The primary keeps it.
//!
//! Invariants:
//! * A read replica holds one slot of its upstream node, however far it lags. A node has more
//!   children than slots only while one of them can stream from no node with a free slot.
//! * A new upstream node has a path to the primary that avoids its child, so there is no cycle.
//! * A node that gives up a stream, or has failed at a voter, gets an upstream node whose whole path
//!   streams. An assigned path can end at a voter that none of its nodes reaches.

use super::messages::{LogReport, Report, TreeSlot};
use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};
use vecgraft_model::{LogIndex, NodeAddress, ServingState};

/// Read replicas that one node feeds. A larger value lowers the depth of the tree, but takes more
/// of a link that may be carrying a snapshot.
pub(crate) const FAN_OUT: usize = 2;
/// A node whose log is older than this is *lagging*.
pub(super) const MAX_RELAY_LAG: Duration = Duration::from_secs(1);
/// The interval at which a node's upstream is reconsidered. It doubles with each move that has not
/// ended the node's lag, because the node's own link may be the cause.
const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
const MAX_REVIEW_INTERVAL: Duration = Duration::from_secs(64);
/// For a node without a stream. It exceeds the timeout of a handshake, because a move cancels the dial
/// before the node can report a failure.
const DIAL_REVIEW_INTERVAL: Duration = Duration::from_millis(3500);
/// Longer than a review interval, so that a lagging relay tries another upstream node before it
/// loses its children.
const RELAY_CATCH_UP_TIMEOUT: Duration = Duration::from_millis(1500);
/// Reviews without progress after which a node moves even if no current node has a free slot.
const MAX_STALLED_REVIEW_COUNT: u32 = 5;
/// For this long a node that fed a child too slowly is the last choice among the current nodes.
const PENALTY_DURATION: Duration = Duration::from_secs(600);
/// For this long a node is not assigned an upstream node from which it failed to stream.
const FAILURE_RETENTION: Duration = Duration::from_secs(30);
/// A node that failed to stream from this many others gets the primary, which it does reach.
const MAX_FAILED_UPSTREAM_COUNT: usize = 3;
/// A current node moves only to rise by this many levels, so that one loss moves few nodes.
const MIN_DEPTH_GAIN: usize = 2;

struct TreeNode {
    is_voter: bool,
    is_serving: bool,
    log: LogReport,
    /// To the primary.
    round_trip: Duration,
    /// The node that it streams from now. That slot stays in use until it has switched.
    reported_upstream: Option<NodeAddress>,
    /// `None` for a voter, and for a read replica that awaits an assignment.
    upstream: Option<NodeAddress>,
    /// Each with the time of the failure.
    failed_upstreams: Vec<(NodeAddress, Instant)>,
    /// Since when the node lags although its upstream node does not.
    own_lag_start: Option<Instant>,
    penalty_start: Option<Instant>,
    review: Review,
}

struct Review {
    time: Instant,
    interval: Duration,
    /// The node's lag at `time`.
    lag: Duration,
    /// Consecutive reviews at which the node lagged by no less than `base_lag`, its lag at the review
    /// before them. Lag that grows can still fall with each large batch.
    stalled_count: u32,
    base_lag: Duration,
}

/// A node that could feed a given read replica. The order of the fields is that of preference.
#[derive(Clone, Eq, Ord, PartialEq, PartialOrd)]
struct Candidate {
    is_lagging: bool,
    is_penalized: bool,
    is_syncing: bool,
    depth: usize,
    child_count: usize,
    address: NodeAddress,
    slot_count: usize,
    has_streaming_path: bool,
}

impl Candidate {
    fn has_free_slot(&self) -> bool {
        self.child_count < self.slot_count
    }
}

impl TreeNode {
    fn new(log: LogReport, now: Instant) -> Self {
        Self {
            is_voter: true,
            is_serving: true,
            round_trip: Duration::ZERO,
            reported_upstream: None,
            upstream: None,
            failed_upstreams: Vec::new(),
            own_lag_start: None,
            penalty_start: None,
            review: Review {
                time: now,
                interval: REVIEW_INTERVAL,
                lag: log.lag,
                stalled_count: 0,
                base_lag: log.lag,
            },
            log,
        }
    }

    fn is_lagging(&self) -> bool {
        self.log.lag > MAX_RELAY_LAG
    }

    fn is_slow_relay(&self, now: Instant) -> bool {
        (self.own_lag_start).is_some_and(|start| now - start >= RELAY_CATCH_UP_TIMEOUT)
    }

    fn is_penalized(&self, now: Instant) -> bool {
        (self.penalty_start).is_some_and(|time| now - time < PENALTY_DURATION)
    }

    fn has_failed_at(&self, upstream: &str) -> bool {
        (self.failed_upstreams.iter()).any(|(address, _)| address == upstream)
    }
}

/// Holds the primary, and the nodes that have a log which follows it.
pub(super) struct StreamTree {
    primary: NodeAddress,
    nodes: BTreeMap<NodeAddress, TreeNode>,
}

impl StreamTree {
    pub fn new(primary: NodeAddress, now: Instant) -> Self {
        let root = TreeNode::new(LogReport::default(), now);
        Self {
            nodes: BTreeMap::from([(primary.clone(), root)]),
            primary,
        }
    }

    pub fn set_primary_first_index(&mut self, first_index: LogIndex) {
        let primary = self.primary.clone();
        self.get_node(&primary).log.first_index = first_index;
    }

    /// The node's children get another upstream node with their next reports.
    pub fn remove_node(&mut self, address: &str) {
        if address != self.primary && self.nodes.remove(address).is_some() {
            for node in self.nodes.values_mut() {
                (node.failed_upstreams).retain(|(upstream, _)| upstream != address);
            }
        }
    }

    /// Records `report`, and returns the node that its sender is to stream from.
    pub fn assign_upstream(&mut self, report: &Report, now: Instant) -> Option<NodeAddress> {
        let address = &report.status.address;
        let Some(log) = report.log.filter(|_| *address != self.primary) else {
            self.remove_node(address);
            return None;
        };
        self.update_node(report, log, now);
        let node = &self.nodes[address];
        if node.is_voter {
            return Some(self.choose_voter_upstream(address, now));
        }
        let upstream = (node.upstream.clone())
            .filter(|upstream| self.nodes.contains_key(upstream) && !node.has_failed_at(upstream));
        let upstream = match upstream {
            None => self.choose_upstream(address, now),
            Some(upstream) => (self.shed_excess_child(address, &upstream, now))
                .or_else(|| self.review_upstream(address, &upstream, now))
                .unwrap_or(upstream),
        };
        let node = self.get_node(address);
        if node.upstream.replace(upstream.clone()).as_ref() != Some(&upstream) {
            tracing::debug!(node = address, upstream, "assigned an upstream node");
            (node.own_lag_start, node.review.time) = (None, now);
        }
        Some(upstream)
    }

    /// Returns `None` unless `address` is a read replica with an upstream node.
    pub fn describe_slot(&self, address: &str) -> Option<TreeSlot> {
        let upstream = Some(self.nodes.get(address)?.upstream.as_ref()?);
        let siblings = self.nodes.iter().filter(|(sibling, node)| {
            *sibling != address
                && [node.upstream.as_ref(), node.reported_upstream.as_ref()].contains(&upstream)
        });
        Some(TreeSlot {
            address: address.to_owned(),
            sibling_addresses: siblings.map(|(sibling, _)| sibling.clone()).collect(),
        })
    }

    /// Returns the most by which the relays above `address` lengthen the path of its stream: each by its
    /// round trip to the primary.
    pub fn sum_relay_delays(&self, address: &str) -> Duration {
        let relays = self.iterate_path(address).skip(1);
        relays.map(|relay| relay.round_trip).sum()
    }

    /// Yields the node at `address` and its assigned ancestors, up to the first voter.
    fn iterate_path(&self, address: &str) -> impl Iterator<Item = &TreeNode> {
        let path = std::iter::successors(self.nodes.get(address), |node| {
            self.nodes.get(node.upstream.as_ref()?)
        });
        path.take(self.nodes.len())
    }

    fn get_node(&mut self, address: &str) -> &mut TreeNode {
        (self.nodes.get_mut(address)).expect("address is that of a node in the tree")
    }

    fn update_node(&mut self, report: &Report, log: LogReport, now: Instant) {
        let status = &report.status;
        let failed_upstream = (report.failed_upstream.clone())
            .filter(|upstream| *upstream != self.primary && self.nodes.contains_key(upstream));
        let is_upstream_lagging = (self.nodes.get(&status.address))
            .and_then(|node| self.nodes.get(node.upstream.as_ref()?))
            .is_some_and(TreeNode::is_lagging);
        let entry = self.nodes.entry(status.address.clone());
        let node = entry.or_insert_with(|| TreeNode::new(log, now));
        (node.log, node.is_voter) = (log, status.is_voter());
        node.round_trip = report.round_trip;
        node.is_serving = status.state == ServingState::Serving;
        node.reported_upstream = status.upstream_address.clone().filter(|_| !node.is_voter);
        node.upstream = node.upstream.take().filter(|_| !node.is_voter);
        node.own_lag_start =
            (node.is_lagging() && !is_upstream_lagging).then(|| node.own_lag_start.unwrap_or(now));
        node.failed_upstreams.retain(|(upstream, time)| {
            now - *time < FAILURE_RETENTION && Some(upstream) != failed_upstream.as_ref()
        });
        (node.failed_upstreams).extend(failed_upstream.map(|upstream| (upstream, now)));
        if !node.is_lagging() {
            (node.review.interval, node.review.stalled_count) = (REVIEW_INTERVAL, 0);
        }
    }

    /// A voter that is catching up takes no slot. It needs another node only for purged entries.
    fn choose_voter_upstream(&self, address: &str, now: Instant) -> NodeAddress {
        if self.has_entries_for(&self.primary, address) {
            return self.primary.clone();
        }
        let mut candidates = self.list_candidates(address, now).into_iter();
        let candidate = candidates.find(|candidate| !candidate.is_lagging);
        candidate.map_or_else(|| self.primary.clone(), |candidate| candidate.address)
    }

    /// Without a free slot the result gets an excess child. If no node has the next entry, the
    /// result is the primary, whose refusal starts a sync.
    fn choose_upstream(&self, address: &str, now: Instant) -> NodeAddress {
        let node = &self.nodes[address];
        let is_isolated = node.failed_upstreams.len() >= MAX_FAILED_UPSTREAM_COUNT;
        // Few nodes dial voters. If all nodes waited for a streaming path, they would overload those.
        let has_failed_at_voter = (node.failed_upstreams.iter())
            .any(|(upstream, _)| self.nodes.get(upstream).is_some_and(|node| node.is_voter));
        let candidates = (self.list_candidates(address, now).into_iter())
            .filter(|candidate| candidate.has_streaming_path || !has_failed_at_voter);
        let best_candidate = candidates.min_by_key(|candidate| {
            let is_primary = candidate.address == self.primary;
            (
                is_isolated && !is_primary,
                candidate.slot_count == 0,
                (candidate.child_count + 1).saturating_sub(candidate.slot_count),
                node.reported_upstream.as_ref() != Some(&candidate.address),
            )
        });
        best_candidate.map_or_else(|| self.primary.clone(), |candidate| candidate.address)
    }

    /// Returns another upstream node for `address` if `upstream` has more children than slots.
    fn shed_excess_child(
        &self,
        address: &str,
        upstream: &str,
        now: Instant,
    ) -> Option<NodeAddress> {
        let is_child = |node: &&TreeNode| node.upstream.as_deref() == Some(upstream);
        let child_count = self.nodes.values().filter(is_child).count();
        let is_isolated = self.nodes[address].failed_upstreams.len() >= MAX_FAILED_UPSTREAM_COUNT;
        if is_isolated || child_count <= self.count_slots(upstream, now) {
            return None;
        }
        Some(self.find_free_slot(address, upstream, now)?.address)
    }

    /// Returns another upstream node if a review is due and finds that `upstream` delays `address`.
    fn review_upstream(
        &mut self,
        address: &str,
        upstream: &str,
        now: Instant,
    ) -> Option<NodeAddress> {
        let node = self.get_node(address);
        let (is_lagging, has_own_lag) = (node.is_lagging(), node.own_lag_start.is_some());
        let min_interval = DIAL_REVIEW_INTERVAL * u32::from(node.reported_upstream.is_none());
        let review = &mut node.review;
        if now - review.time < review.interval.max(min_interval) {
            return None;
        }
        let is_stalled = review.lag > MAX_RELAY_LAG && node.log.lag >= review.lag;
        let has_no_gain = review.base_lag > MAX_RELAY_LAG && node.log.lag >= review.base_lag;
        review.stalled_count = (review.stalled_count + 1) * u32::from(has_no_gain);
        (review.time, review.lag) = (now, node.log.lag);
        let is_overdue = review.stalled_count >= MAX_STALLED_REVIEW_COUNT;
        if is_overdue || !has_no_gain {
            (review.stalled_count, review.base_lag) = (0, review.lag);
        }
        let slot = self.find_free_slot(address, upstream, now);
        if !is_lagging {
            let depth = self.find_depth(upstream, address)?;
            let is_better = |slot: &Candidate| {
                !(slot.is_lagging || slot.is_penalized || slot.is_syncing)
                    && slot.depth + MIN_DEPTH_GAIN <= depth
            };
            return Some(slot.filter(is_better)?.address);
        }
        // Lag that begins higher up ends when the nodes there have moved.
        if !(has_own_lag && (is_stalled || is_overdue) || self.nodes[upstream].is_slow_relay(now)) {
            return None;
        }
        if is_overdue || slot.as_ref().is_some_and(|slot| !slot.is_lagging) {
            self.get_node(upstream).penalty_start = Some(now);
        }
        let next_upstream = match slot {
            Some(slot) if !slot.is_lagging => slot.address,
            _ if is_overdue => (self.take_slot_of(upstream, address)).or(slot.map(|s| s.address))?,
            _ => return None,
        };
        let review = &mut self.get_node(address).review;
        review.interval = (2 * review.interval).min(MAX_REVIEW_INTERVAL);
        (review.stalled_count, review.base_lag) = (0, review.lag);
        Some(next_upstream)
    }

    /// Detaches the read replica `relay`, and returns its upstream node for its child `address`.
    fn take_slot_of(&mut self, relay: &str, address: &str) -> Option<NodeAddress> {
        let upstream = self.nodes[relay].upstream.as_ref()?;
        self.find_depth(upstream, address)?;
        let is_usable =
            self.has_entries_for(upstream, address) && !self.nodes[address].has_failed_at(upstream);
        self.get_node(relay).upstream.take_if(|_| is_usable)
    }

    fn find_free_slot(&self, address: &str, upstream: &str, now: Instant) -> Option<Candidate> {
        let mut candidates = self.list_candidates(address, now).into_iter();
        candidates.find(|candidate| {
            candidate.has_free_slot()
                && candidate.has_streaming_path
                && candidate.address != upstream
        })
    }

    /// Lists the nodes that can feed `child`, with or without a free slot, the best first.
    fn list_candidates(&self, child: &str, now: Instant) -> Vec<Candidate> {
        let mut child_counts = HashMap::<&str, usize>::new();
        for (_, node) in self.nodes.iter().filter(|(address, _)| *address != child) {
            let former_upstream = (node.reported_upstream.iter())
                .filter(|upstream| node.upstream.as_ref() != Some(upstream));
            for upstream in node.upstream.iter().chain(former_upstream) {
                *child_counts.entry(upstream).or_default() += 1;
            }
        }
        let usable_nodes = self.nodes.iter().filter(|(address, _)| {
            self.has_entries_for(address, child) && !self.nodes[child].has_failed_at(address)
        });
        let mut candidates = Vec::from_iter(usable_nodes.filter_map(|(address, node)| {
            Some(Candidate {
                depth: self.find_depth(address, child)?,
                is_lagging: node.is_lagging(),
                is_penalized: node.is_penalized(now),
                is_syncing: !node.is_serving,
                child_count: child_counts.get(address.as_str()).copied().unwrap_or(0),
                address: address.clone(),
                slot_count: self.count_slots(address, now),
                has_streaming_path: (self.iterate_path(address))
                    .all(|node| node.reported_upstream == node.upstream),
            })
        }));
        candidates.sort();
        candidates
    }

    /// Returns true if `relay` has the next entry of `child`, or is going to receive it soon.
    fn has_entries_for(&self, relay: &str, child: &str) -> bool {
        let (relay, child) = (self.nodes[relay].log, self.nodes[child].log);
        let is_far_behind =
            relay.resume_index < child.resume_index && relay.lag > child.lag + MAX_RELAY_LAG;
        relay.first_index <= child.resume_index && !is_far_behind
    }

    /// The primary feeds read replicas only while no other voter can. If the voters only send slowly,
    /// it keeps to `FAN_OUT` streams in all, because an overloaded link would delay the commits.
    fn count_slots(&self, address: &str, now: Instant) -> usize {
        if address != self.primary {
            return FAN_OUT;
        }
        let followers = (self.nodes.iter())
            .filter(|(address, node)| node.is_voter && **address != self.primary)
            .map(|(_, node)| node);
        let mut relays = followers
            .clone()
            .filter(|node| !node.is_slow_relay(now))
            .peekable();
        if relays.peek().is_none() {
            FAN_OUT
        } else if relays.all(|node| node.is_penalized(now)) {
            FAN_OUT.saturating_sub(followers.count())
        } else {
            0
        }
    }

    /// Returns `None` unless `address` has a path to the primary that avoids `excluded_address`.
    fn find_depth<'a>(&'a self, mut address: &'a str, excluded_address: &str) -> Option<usize> {
        for depth in 0..self.nodes.len() {
            if address == self.primary {
                return Some(depth);
            }
            let node = (self.nodes.get(address)).filter(|_| address != excluded_address)?;
            address = match node.is_voter {
                true => &self.primary,
                false => node.upstream.as_ref()?,
            };
        }
        None
    }
}
