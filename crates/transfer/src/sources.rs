//! Decides which nodes a member fetches from, and over how many connections. It does no I/O and
//! reads no clock.
//!
//! *Peers* are a few random members. Each fetches from the other, so the swarm is a random graph of
//! bounded degree, and a peer that supplies little is replaced.
//! See `journal/snapshot-distribution.md`.

mod seeds;

use crate::TransferError;
use crate::donors::Donor;
use crate::protocol::{Refusal, SourceRole};
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use seeds::VoterTrial;
use std::time::{Duration, Instant};
use vecgraft_model::NodeAddress;

/// A member dials peers until it has this many. With fewer, slow ones would often be all it has.
const MIN_PEER_COUNT: usize = 4;
/// Three times the minimum, so that early members keep room for late ones and paths stay short.
pub const MAX_PEER_COUNT: usize = 12;
/// Enough addresses to find the least number of peers although most are busy or gone.
pub const MEMBER_SAMPLE_COUNT: usize = 12;
/// Bounds the known nodes. A new one replaces one without connections.
const MAX_SOURCE_COUNT: usize = 96;
/// A peer that supplied under half of the mean in this time is dropped, if another is known.
const PEER_REVIEW_INTERVAL: Duration = Duration::from_secs(1);
/// The delay equals a source's time since its first failure. This minimum avoids a busy loop.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
/// The longest for which a recovered source stays unused.
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);
/// A starved member asks a busy node again after this time, whatever delay that named.
const STARVED_RETRY_DELAY: Duration = Duration::from_millis(200);

/// Stable while the source has a connection.
pub type SourceIndex = usize;
pub const ORIGIN_INDEX: SourceIndex = 0;

/// What a fetch needs at one time.
pub struct Demand<'a> {
    pub donors: &'a [Donor],
    pub connection_count: usize,
    pub lacks_documents: bool,
    /// The peers have lately supplied nothing, or none of the missing documents.
    pub is_starved: bool,
}

#[derive(Default)]
struct Source {
    address: NodeAddress,
    /// `None` while no connection is established.
    role: Option<SourceRole>,
    /// Another node has named it as a member. It may have finished since.
    is_member: bool,
    is_peer: bool,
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
    /// `received_bytes` at the last review, if it has been a peer since.
    reviewed_bytes: Option<u64>,
    /// Spreads the members over the read replicas.
    random_rank: u32,
}

impl Source {
    fn is_failing(&self) -> bool {
        self.role.is_none() && self.failure_time.is_some()
    }

    fn can_connect(&self, now: Instant, is_starved: bool) -> bool {
        self.backoff.is_none_or(|(start_time, delay)| {
            now >= start_time + delay || (is_starved && now >= start_time + STARVED_RETRY_DELAY)
        })
    }

    fn is_peer_candidate(&self, now: Instant) -> bool {
        self.is_member
            && !self.is_peer
            && self.connection_count == 0
            && self.can_connect(now, false)
    }
}

pub struct Sources {
    own_address: NodeAddress,
    sources: Vec<Source>,
    received_bytes: u64,
    review_time: Instant,
    voter_trial: VoterTrial,
    random: SmallRng,
}

impl Sources {
    pub fn new(own_address: &str, origin_address: &str, seed: u64, now: Instant) -> Self {
        let mut sources = Self {
            own_address: own_address.to_owned(),
            sources: Vec::new(),
            received_bytes: 0,
            review_time: now,
            voter_trial: VoterTrial::new(now),
            random: SmallRng::seed_from_u64(seed),
        };
        sources.insert_source(origin_address);
        sources
    }

    pub fn get_address(&self, index: SourceIndex) -> &str {
        &self.sources[index].address
    }

    pub fn get_received_bytes(&self) -> u64 {
        self.received_bytes
    }

    pub fn list_bytes_by_source(&self) -> Vec<(&str, u64)> {
        let sources = self
            .sources
            .iter()
            .filter(|source| source.received_bytes > 0);
        Vec::from_iter(sources.map(|source| (source.address.as_str(), source.received_bytes)))
    }

    /// A node that has restarted, or forgotten the swarm, answers as a mere donor.
    pub fn has_lost_origin(&self) -> bool {
        let origin = &self.sources[ORIGIN_INDEX];
        origin.is_failing() || origin.role.is_some_and(|role| role != SourceRole::Origin)
    }

    pub fn add_members(&mut self, addresses: &[NodeAddress]) {
        for address in addresses {
            self.add_member(address);
        }
    }

    /// Notes that a member fetches from this node, which then fetches from it too.
    pub fn add_peer(&mut self, address: &str, now: Instant) {
        let has_room = self.sources.iter().filter(|source| source.is_peer).count() < MAX_PEER_COUNT;
        if let Some(source) = self.add_member(address) {
            source.is_peer |= has_room && (source.is_failing() || source.can_connect(now, false));
        }
    }

    /// Lists members that are known to be running.
    pub fn sample_members(&mut self) -> Vec<NodeAddress> {
        let relays = (self.sources.iter()).filter(|source| source.role == Some(SourceRole::Relay));
        (relays.map(|source| source.address.clone())).sample(&mut self.random, MEMBER_SAMPLE_COUNT)
    }

    /// Returns a source for each connection to open, and counts those connections.
    pub fn plan_connections(&mut self, demand: &Demand, now: Instant) -> Vec<SourceIndex> {
        self.review_peers(now);
        self.choose_peers(now);
        let seed_indexes = self.choose_seeds(demand, now);
        let is_used = |index, source: &Source| source.is_peer || seed_indexes.contains(&index);
        let established_count = (self.sources.iter().enumerate())
            .filter(|&(index, source)| is_used(index, source) && source.role.is_some())
            .count();
        let mut indexes = Vec::new();
        for (index, source) in self.sources.iter_mut().enumerate() {
            source.connection_limit = match source.role {
                _ if !is_used(index, source) => 0,
                Some(_) => demand.connection_count.div_ceil(established_count),
                None => 1,
            };
            while source.connection_count < source.connection_limit
                && source.can_connect(now, demand.is_starved)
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
        source.role = Some(role);
    }

    pub fn record_chunk(&mut self, index: SourceIndex, byte_count: u64) {
        self.received_bytes += byte_count;
        self.voter_trial.record_chunk(index, byte_count);
        self.sources[index].received_bytes += byte_count;
        self.sources[index].failure_time = None;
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
            (source.role, source.is_peer, source.reviewed_bytes) = (None, false, None);
        }
        source.established_count == 0
    }

    /// Like [`Self::remove_connection`], and backs off for as long as the source has been failing.
    pub fn record_failure(
        &mut self,
        index: SourceIndex,
        was_established: bool,
        error: &TransferError,
        now: Instant,
    ) -> bool {
        let source = &mut self.sources[index];
        let delay = if let TransferError::Refused(Refusal::Busy { retry_delay }) = error {
            source.failure_time = None;
            *retry_delay
        } else {
            (now - *source.failure_time.get_or_insert(now)).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY)
        };
        source.backoff = Some((now, delay));
        self.remove_connection(index, was_established)
    }

    fn add_member(&mut self, address: &str) -> Option<&mut Source> {
        if address == self.own_address {
            return None;
        }
        let index = self
            .insert_source(address)
            .filter(|&index| index != ORIGIN_INDEX)?;
        self.sources[index].is_member = true;
        Some(&mut self.sources[index])
    }

    /// Returns `None` if the node is new and every known one is in use.
    fn insert_source(&mut self, address: &str) -> Option<SourceIndex> {
        if let Some(index) = self
            .sources
            .iter()
            .position(|source| source.address == address)
        {
            return Some(index);
        }
        let source = Source {
            address: address.to_owned(),
            random_rank: self.random.random(),
            ..Source::default()
        };
        if self.sources.len() < MAX_SOURCE_COUNT {
            self.sources.push(source);
            return Some(self.sources.len() - 1);
        }
        let is_unused = |&index: &usize| {
            let source = &self.sources[index];
            source.connection_count + source.connection_limit == 0 && !source.is_peer
        };
        let index = (ORIGIN_INDEX + 1..MAX_SOURCE_COUNT)
            .filter(is_unused)
            .choose(&mut self.random)?;
        self.sources[index] = source;
        Some(index)
    }

    fn review_peers(&mut self, now: Instant) {
        if now < self.review_time + PEER_REVIEW_INTERVAL {
            return;
        }
        self.review_time = now;
        let has_candidate =
            (self.sources.iter()).any(|s| s.is_peer_candidate(now) && !s.is_failing());
        let peers = self.sources.iter_mut().filter(|source| source.is_peer);
        let mut reviewed_peers = Vec::from_iter(peers.filter_map(|peer| {
            let start_bytes = peer.reviewed_bytes.replace(peer.received_bytes)?;
            Some((peer.received_bytes - start_bytes, peer))
        }));
        let total_bytes: u64 = reviewed_peers
            .iter()
            .map(|(byte_count, _)| byte_count)
            .sum();
        let mean_bytes = total_bytes / reviewed_peers.len().max(1) as u64;
        if let Some((byte_count, peer)) = reviewed_peers.iter_mut().min_by_key(|(count, _)| *count)
            && *byte_count <= mean_bytes / 2
            && has_candidate
        {
            peer.is_peer = false;
        }
    }

    /// A peer that has finished is a donor, and does not count toward the minimum: it no longer
    /// has documents and labels, or a use for this node's chunks.
    fn choose_peers(&mut self, now: Instant) {
        let peers = self.sources.iter().filter(|source| source.is_peer);
        let relay_count = peers
            .clone()
            .filter(|peer| peer.role != Some(SourceRole::Donor))
            .count();
        let missing_count = (MIN_PEER_COUNT.saturating_sub(relay_count))
            .min(MAX_PEER_COUNT.saturating_sub(peers.count()));
        for _ in 0..missing_count {
            let candidates = self
                .sources
                .iter_mut()
                .filter(|source| source.is_peer_candidate(now));
            let best = candidates.min_by_key(|s| (s.failure_time, self.random.random::<u32>()));
            let Some(source) = best else { break };
            source.is_peer = true;
        }
    }
}

#[cfg(test)]
mod tests;
