//! Decides which nodes a member fetches from, and over how many connections.
//!
//! * *Peers* are a few random members. Each fetches from the other, so the swarm is a random graph of
//!   bounded degree.
//! * Up to three random serving read replicas are its donors.
//! * One copy fills the links of all members, so they share one voter. They leave it alone while read
//!   replicas supply them, unless it is much faster. A node that syncs alone uses three voters.
//!
//! Invariant: a busy voter counts as chosen, so no number of members makes them try a second one.

use super::member_list::{Introduction, MEMBER_SAMPLE_COUNT};
use super::{SourceIndex, SourceRole};
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use std::time::{Duration, Instant};
use vecgraft_model::NodeAddress;

/// A member dials peers until it has this many. With fewer, slow ones would often be all it has.
const MIN_PEER_COUNT: usize = 4;
/// Below the receivers that a relay admits, so that a late member finds free slots.
const MAX_PEER_COUNT: usize = 8;
/// It dials one more for each this many chunks that its peers hold and it has yet to request. Its peers
/// may be sharing their links among many receivers.
const BACKLOG_CHUNKS_PER_PEER: usize = 8;
/// Read replicas, and voters, to stripe across.
const MAX_DONOR_COUNT: usize = 3;
/// The peer, and the replica, that supplied least in this time is dropped if that is under half of the mean.
const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
/// The delay equals a source's time since its first failure. This minimum avoids a busy loop.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
/// The longest for which a recovered source stays unused.
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);
/// A member that has received nothing for this long asks busy nodes before the time that they named.
const STARVATION_TIMEOUT: Duration = Duration::from_millis(500);
/// Its delay then grows up to this, a quarter of the time after which a silent fetch fails.
const MAX_STARVED_RETRY_DELAY: Duration = Duration::from_secs(5);
/// A voter is compared with the read replicas each time that those have sent this many chunks.
const TRIAL_CHUNK_COUNT: u32 = 4;
/// It is kept if it has sent this many times their chunks. It cannot if they fill this node's link.
const MIN_VOTER_SPEEDUP: u32 = 2;
/// Between two trials of a voter.
const TRIAL_INTERVAL: Duration = Duration::from_secs(5);
const ORIGIN_INDEX: SourceIndex = 0;

/// The serving nodes that can supply a swarm.
#[derive(Default)]
pub struct Donors {
    pub replicas: Vec<NodeAddress>,
    /// In order of preference, which is equal on all members.
    pub voters: Vec<NodeAddress>,
}

/// What a fetch needs at one time.
#[derive(Clone, Copy)]
pub struct Demand {
    pub connection_count: usize,
    /// The chunks that peers hold and that are still to be requested.
    pub backlog_count: usize,
    /// The time since a byte last arrived.
    pub idle_duration: Duration,
}

#[derive(Clone, Copy, Default, Eq, PartialEq)]
enum SourceKind {
    #[default]
    Member,
    Replica,
    Voter,
}

#[derive(Default)]
struct Source {
    address: NodeAddress,
    kind: SourceKind,
    is_chosen: bool,
    /// Includes the connections that are still being opened.
    connection_count: usize,
    established_count: usize,
    connection_limit: usize,
    /// When the current series of failures began. A busy node has not failed.
    failure_time: Option<Instant>,
    /// When a connection last ended with an error, and the delay before the next one.
    backoff: Option<(Instant, Duration)>,
    /// By the manifest's sizes, and including chunks that another source sent first.
    received_bytes: u64,
    /// `received_bytes` at the last review, if it has been chosen since.
    reviewed_bytes: Option<u64>,
}

impl Source {
    fn is_failing(&self) -> bool {
        self.established_count == 0 && self.failure_time.is_some()
    }

    fn can_connect(&self, now: Instant, max_delay: Duration) -> bool {
        (self.backoff).is_none_or(|(start_time, delay)| now >= start_time + delay.min(max_delay))
    }

    fn is_candidate(&self, kind: SourceKind, now: Instant, max_delay: Duration) -> bool {
        self.kind == kind
            && !self.is_chosen
            && self.connection_count == 0
            && self.can_connect(now, max_delay)
    }
}

pub struct Sources {
    own_address: NodeAddress,
    /// Never shrinks.
    sources: Vec<Source>,
    voter_indexes: Vec<SourceIndex>,
    is_alone: bool,
    review_time: Instant,
    /// From when on this member may use a voter beside read replicas.
    trial_time: Option<Instant>,
    /// The chunks from voters and from read replicas since their last comparison.
    trial_counts: (u32, u32),
    random: SmallRng,
}

impl Sources {
    pub fn new(
        own_address: &str,
        origin_address: &str,
        introduction: &Introduction,
        seed: u64,
        now: Instant,
    ) -> Self {
        let mut sources = Self {
            own_address: own_address.to_owned(),
            sources: Vec::new(),
            voter_indexes: vec![ORIGIN_INDEX],
            is_alone: true,
            review_time: now,
            trial_time: introduction.is_tracked.then_some(now),
            trial_counts: (0, 0),
            random: SmallRng::seed_from_u64(seed),
        };
        sources.insert_source(origin_address, SourceKind::Voter);
        sources.sources[ORIGIN_INDEX].backoff = Some((now, introduction.origin_delay));
        sources.add_members(&introduction.members, now);
        sources
    }

    pub fn get_address(&self, index: SourceIndex) -> &str {
        &self.sources[index].address
    }

    pub fn is_donor(&self, index: SourceIndex) -> bool {
        self.sources[index].kind != SourceKind::Member
    }

    /// Returns whether this node has peers, and their chunks can come from a read replica beside a voter.
    pub fn has_several_donors(&self) -> bool {
        !self.is_alone && self.count_working(SourceKind::Replica) > 0
    }

    pub fn list_bytes_by_source(&self) -> Vec<(&str, u64)> {
        let sources = self
            .sources
            .iter()
            .filter(|source| source.received_bytes > 0);
        Vec::from_iter(sources.map(|source| (source.address.as_str(), source.received_bytes)))
    }

    /// A voter that is no longer listed stays until it fails: the list is incomplete in an election.
    pub fn set_donors(&mut self, donors: &Donors) {
        let insert_voter = |address: &NodeAddress| self.insert_source(address, SourceKind::Voter);
        let mut indexes = Vec::from_iter(donors.voters.iter().map(insert_voter));
        for index in std::mem::take(&mut self.voter_indexes) {
            if !indexes.contains(&index) && !self.sources[index].is_failing() {
                indexes.push(index);
            }
        }
        indexes.sort_by_key(|&index| index != ORIGIN_INDEX);
        (indexes.iter()).for_each(|&index| self.sources[index].kind = SourceKind::Voter);
        self.voter_indexes = indexes;
        let count = MEMBER_SAMPLE_COUNT.saturating_sub(self.count_working(SourceKind::Replica));
        for address in donors.replicas.iter().sample(&mut self.random, count) {
            self.insert_source(address, SourceKind::Replica);
        }
    }

    pub fn add_members(&mut self, addresses: &[NodeAddress], now: Instant) {
        let needs_candidates = self.count_candidates(SourceKind::Member, now) < MEMBER_SAMPLE_COUNT;
        for address in addresses {
            if needs_candidates && *address != self.own_address {
                self.insert_source(address, SourceKind::Member);
            }
        }
    }

    /// Records that a member fetches from this node, which then fetches from it too.
    pub fn add_peer(&mut self, address: &str) {
        let has_capacity = self.count_chosen(SourceKind::Member) < MAX_PEER_COUNT;
        let index = self.insert_source(address, SourceKind::Member);
        self.sources[index].is_chosen |= has_capacity;
    }

    pub fn list_peers(&self) -> Vec<NodeAddress> {
        let peers = (self.sources.iter())
            .filter(|source| source.kind == SourceKind::Member && source.established_count > 0);
        Vec::from_iter(peers.map(|source| source.address.clone()))
    }

    /// Divides the connections of `demand` among the chosen sources, and gives each at least one.
    /// Returns a source for each connection to open, and counts those.
    pub fn plan_connections(&mut self, demand: Demand, now: Instant) -> Vec<SourceIndex> {
        let idle_duration = demand.idle_duration;
        let mut max_delay = Duration::MAX;
        if idle_duration >= STARVATION_TIMEOUT {
            max_delay = (idle_duration / 2).clamp(STARVATION_TIMEOUT, MAX_STARVED_RETRY_DELAY);
            self.trial_time = Some(now);
        }
        if now >= self.review_time + REVIEW_INTERVAL {
            self.review_time = now;
            self.drop_slowest(SourceKind::Member, now);
            self.drop_slowest(SourceKind::Replica, now);
        }
        let peer_count = MIN_PEER_COUNT + demand.backlog_count / BACKLOG_CHUNKS_PER_PEER;
        self.choose_sources(
            SourceKind::Member,
            peer_count.min(MAX_PEER_COUNT),
            now,
            max_delay,
        );
        self.choose_sources(SourceKind::Replica, MAX_DONOR_COUNT, now, max_delay);
        self.choose_voters(now);
        let is_usable = |source: &&Source| {
            let is_admitted = source.connection_count > 0 || source.can_connect(now, max_delay);
            source.is_chosen && !source.is_failing() && is_admitted
        };
        let usable_count = self.sources.iter().filter(is_usable).count();
        let mut indexes = Vec::new();
        for (index, source) in self.sources.iter_mut().enumerate() {
            source.connection_limit = match source.established_count {
                _ if !source.is_chosen => 0,
                0 => 1,
                _ => demand.connection_count.div_ceil(usable_count),
            };
            while source.connection_count < source.connection_limit
                && source.can_connect(now, max_delay)
            {
                source.connection_count += 1;
                indexes.push(index);
            }
        }
        indexes
    }

    pub fn record_connection(&mut self, index: SourceIndex, role: SourceRole) {
        let source = &mut self.sources[index];
        source.established_count += 1;
        let kind = match (source.kind, role) {
            (SourceKind::Voter, _) => return self.trial_counts = (0, 0),
            (_, SourceRole::Relay) => SourceKind::Member,
            (_, SourceRole::Donor) => SourceKind::Replica,
        };
        // A member that has finished is a donor.
        if std::mem::replace(&mut source.kind, kind) != kind && kind == SourceKind::Replica {
            self.sources[index].is_chosen &= self.count_chosen(kind) <= MAX_DONOR_COUNT;
        }
    }

    pub fn record_chunk(&mut self, index: SourceIndex, byte_count: u64) {
        let source = &mut self.sources[index];
        source.received_bytes += byte_count;
        source.failure_time = None;
        self.trial_counts.0 += u32::from(source.kind == SourceKind::Voter);
        self.trial_counts.1 += u32::from(source.kind == SourceKind::Replica);
    }

    pub fn has_excess_connection(&self, index: SourceIndex) -> bool {
        self.sources[index].established_count > self.sources[index].connection_limit
    }

    /// Returns true if the source has no established connection left.
    pub fn remove_connection(&mut self, index: SourceIndex, was_established: bool) -> bool {
        let source = &mut self.sources[index];
        source.connection_count -= 1;
        source.established_count -= usize::from(was_established);
        if source.established_count == 0 {
            (source.is_chosen, source.reviewed_bytes) = (false, None);
        }
        source.established_count == 0
    }

    /// Backs off from a source for the `retry_delay` of a busy one, or else for as long as it has been failing.
    pub fn record_error(
        &mut self,
        index: SourceIndex,
        retry_delay: Option<Duration>,
        now: Instant,
    ) {
        let source = &mut self.sources[index];
        let failure_time = source.failure_time.unwrap_or(now);
        source.failure_time = retry_delay.is_none().then_some(failure_time);
        let failure_delay = (now - failure_time).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        source.backoff = Some((now, retry_delay.unwrap_or(failure_delay)));
    }

    /// A known node keeps its kind.
    fn insert_source(&mut self, address: &str, kind: SourceKind) -> SourceIndex {
        self.is_alone &= kind != SourceKind::Member;
        let index = self
            .sources
            .iter()
            .position(|known| known.address == address);
        index.unwrap_or_else(|| {
            self.sources.push(Source {
                address: address.to_owned(),
                kind,
                ..Source::default()
            });
            self.sources.len() - 1
        })
    }

    fn count_chosen(&self, kind: SourceKind) -> usize {
        let is_chosen = |source: &&Source| source.kind == kind && source.is_chosen;
        self.sources.iter().filter(is_chosen).count()
    }

    fn count_working(&self, kind: SourceKind) -> usize {
        let is_working = |source: &&Source| source.kind == kind && !source.is_failing();
        self.sources.iter().filter(is_working).count()
    }

    fn count_candidates(&self, kind: SourceKind, now: Instant) -> usize {
        let is_candidate =
            |s: &&Source| s.is_candidate(kind, now, Duration::MAX) && !s.is_failing();
        self.sources.iter().filter(is_candidate).count()
    }

    fn drop_slowest(&mut self, kind: SourceKind, now: Instant) {
        let has_candidate = self.count_candidates(kind, now) > 0;
        let chosen = (self.sources.iter_mut()).filter(|s| s.kind == kind && s.is_chosen);
        let reviews = Vec::from_iter(chosen.filter_map(|source| {
            let start_bytes = source.reviewed_bytes.replace(source.received_bytes)?;
            Some((source.received_bytes - start_bytes, source))
        }));
        let total_bytes: u64 = reviews.iter().map(|(byte_count, _)| byte_count).sum();
        let mean_bytes = total_bytes / reviews.len().max(1) as u64;
        if let Some((byte_count, source)) = reviews.into_iter().min_by_key(|(count, _)| *count) {
            source.is_chosen = byte_count > mean_bytes / 2 || !has_candidate;
        }
    }

    /// Adds random sources until `min_count` are chosen. Failing ones come last.
    fn choose_sources(
        &mut self,
        kind: SourceKind,
        min_count: usize,
        now: Instant,
        max_delay: Duration,
    ) {
        for _ in self.count_chosen(kind)..min_count {
            let candidates =
                (self.sources.iter_mut()).filter(|s| s.is_candidate(kind, now, max_delay));
            match candidates.min_by_key(|s| (s.is_failing(), self.random.random::<u32>())) {
                Some(source) => source.is_chosen = true,
                None => break,
            }
        }
    }

    /// Also chooses the failing voters that precede those, so that their recovery is noticed.
    fn choose_voters(&mut self, now: Instant) {
        let is_connected = |&index: &SourceIndex| self.sources[index].established_count > 0;
        if self.trial_counts.1 >= TRIAL_CHUNK_COUNT && self.voter_indexes.iter().any(is_connected) {
            let (voter_count, replica_count) = std::mem::take(&mut self.trial_counts);
            if voter_count < MIN_VOTER_SPEEDUP * replica_count {
                self.trial_time = self.trial_time.map(|_| now + TRIAL_INTERVAL);
            }
        }
        let needs_voter = self.count_working(SourceKind::Replica) == 0
            || self.trial_time.is_some_and(|time| now >= time);
        let mut missing_count = match self.is_alone {
            true => MAX_DONOR_COUNT,
            false => usize::from(needs_voter),
        };
        for &index in &self.voter_indexes {
            let source = &mut self.sources[index];
            source.is_chosen = missing_count > 0;
            missing_count -= usize::from(source.is_chosen && !source.is_failing());
        }
    }
}
