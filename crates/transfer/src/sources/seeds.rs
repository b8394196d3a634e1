//! Chooses the serving nodes that a member fetches from: read replicas if any serves, and voters
//! only otherwise, or if they prove much faster. One copy fills the links of all members, so a member
//! with peers uses one voter.

use super::{Demand, MEMBER_SAMPLE_COUNT, ORIGIN_INDEX, Source, SourceIndex, Sources};
use crate::donors::Donor;
use rand::seq::IteratorRandom;
use std::time::{Duration, Instant};

/// Serving nodes to stripe across. Documents come from the origin alone, which needs its share.
pub const MAX_SEED_COUNT: usize = 3;
/// A shorter transfer from a read replica leaves the voters alone.
pub const FIRST_TRIAL_DELAY: Duration = Duration::from_millis(500);
/// A trial that fails costs the voter about four chunks.
const TRIAL_INTERVAL: Duration = Duration::from_secs(5);
/// A voter is kept while it sends this many times the bytes of all other sources. It cannot if those
/// fill this node's link.
const MIN_VOTER_ADVANTAGE: u64 = 2;

/// Finds out whether the only read replicas are much slower than this node, by fetching from a voter
/// beside them.
pub struct VoterTrial {
    start_time: Instant,
    voter_index: Option<SourceIndex>,
    /// The bytes of the voter and of the other sources, after the voter's first chunk.
    byte_counts: Option<(u64, u64)>,
}

impl VoterTrial {
    pub fn new(now: Instant) -> Self {
        Self {
            start_time: now + FIRST_TRIAL_DELAY,
            voter_index: None,
            byte_counts: None,
        }
    }

    pub fn record_chunk(&mut self, index: SourceIndex, byte_count: u64) {
        match (&mut self.byte_counts, self.voter_index == Some(index)) {
            (None, is_voter) => self.byte_counts = is_voter.then_some((0, 0)),
            (Some((_, other_bytes)), false) => *other_bytes += byte_count,
            (Some((voter_bytes, other_bytes)), true) => {
                *voter_bytes += byte_count;
                if *voter_bytes < MIN_VOTER_ADVANTAGE * *other_bytes {
                    (self.voter_index, self.byte_counts) = (None, None);
                }
            }
        }
    }
}

impl Sources {
    /// Includes the failing nodes that would be chosen, so that their recovery is noticed.
    pub(super) fn choose_seeds(&mut self, demand: &Demand, now: Instant) -> Vec<SourceIndex> {
        let (replicas, voters): (Vec<_>, Vec<_>) =
            demand.donors.iter().partition(|d| d.is_preferred);
        let origin_address = &self.sources[ORIGIN_INDEX].address;
        let is_origin_preferred = replicas
            .iter()
            .any(|donor| donor.address == *origin_address);
        let mut seeds = Vec::new();
        if demand.lacks_documents || is_origin_preferred {
            seeds.push(ORIGIN_INDEX);
        }
        let mut replica_indexes = self.select_replicas(&replicas);
        replica_indexes.sort_by_key(|&index| {
            let source = &self.sources[index];
            (
                source.connection_count == 0,
                !source.can_connect(now, false),
                source.random_rank,
            )
        });
        let has_replica = replica_indexes
            .iter()
            .any(|&index| !self.sources[index].is_failing());
        self.extend_seeds(&mut seeds, replica_indexes, MAX_SEED_COUNT);
        if !has_replica {
            let has_peers = self
                .sources
                .iter()
                .any(|source| source.is_peer && !source.is_failing());
            let voter_indexes = voters
                .iter()
                .filter_map(|donor| self.insert_source(&donor.address));
            let indexes = Vec::from_iter([ORIGIN_INDEX].into_iter().chain(voter_indexes));
            self.extend_seeds(
                &mut seeds,
                indexes,
                if has_peers { 1 } else { MAX_SEED_COUNT },
            );
        } else if replicas.len() < MAX_SEED_COUNT {
            self.update_voter_trial(&seeds, &voters, now);
            seeds.extend(self.voter_trial.voter_index);
        }
        seeds
    }

    /// Returns those of `replicas` that are known, after it has added a few that are not.
    fn select_replicas(&mut self, replicas: &[&Donor]) -> Vec<SourceIndex> {
        let is_listed = |source: &Source| replicas.iter().any(|d| d.address == source.address);
        let mut indexes = Vec::from_iter(
            (0..self.sources.len()).filter(|&index| is_listed(&self.sources[index])),
        );
        let usable_count = indexes
            .iter()
            .filter(|&&i| !self.sources[i].is_failing())
            .count();
        let count = MEMBER_SAMPLE_COUNT.saturating_sub(usable_count);
        for donor in replicas.iter().sample(&mut self.random, count) {
            indexes.extend(self.insert_source(&donor.address));
        }
        indexes
    }

    /// Adds from `indexes` until `seeds` has `max_count` nodes that are not failing.
    fn extend_seeds(
        &self,
        seeds: &mut Vec<SourceIndex>,
        indexes: Vec<SourceIndex>,
        max_count: usize,
    ) {
        for index in indexes {
            let usable_seeds = seeds
                .iter()
                .filter(|&&seed| !self.sources[seed].is_failing());
            if usable_seeds.count() < max_count && !seeds.contains(&index) {
                seeds.push(index);
            }
        }
    }

    /// Only a member that a replica has admitted tries a voter, so the trials are bounded too.
    fn update_voter_trial(&mut self, seeds: &[SourceIndex], voters: &[&Donor], now: Instant) {
        if let Some(index) = self.voter_trial.voter_index {
            let voter = &self.sources[index];
            if voter.connection_count == 0 && !voter.can_connect(now, false) {
                (self.voter_trial.voter_index, self.voter_trial.byte_counts) = (None, None);
            }
            self.voter_trial.start_time = now + TRIAL_INTERVAL;
        } else if now >= self.voter_trial.start_time
            && seeds
                .iter()
                .any(|&index| self.sources[index].role.is_some())
        {
            self.voter_trial.voter_index = voters
                .first()
                .and_then(|voter| self.insert_source(&voter.address));
        }
    }
}
