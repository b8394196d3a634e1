//! Decides which chunk to request from which source.
//!
//! A donor *offers* each chunk to one of its receivers, so that it sends a chunk a second time only
//! once it has sent all. A member asks a donor for, in order,
//!
//! 1. a chunk that was offered long ago and that no peer holds, because its receiver may have failed,
//! 2. an offered chunk that no peer holds,
//! 3. the first chunk that no peer holds,
//! 4. the first missing chunk.
//!
//! Several donors would all offer the same chunks, so their members replace the first three by a random chunk
//! that no peer holds. Urgent chunks precede all these, and always in random order: adjacent key ranges share a
//! stripe, and would wait for its lock. See `journal/swarm-injection.md`.
//!
//! It asks a relay for a random missing chunk that the relay holds, urgent ones first. Once every
//! missing chunk is requested, an idle connection repeats a request that is overdue at another source.

use super::{PROPAGATION_CHUNK_COUNT, SourceIndex, SourceRole};
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Instant;

/// The offers that a member keeps from each donor: one for each request of a new connection.
pub const OFFER_COUNT: usize = 2;
/// Members that look for lost chunks choose among this many, so that few choose the same.
const LOST_CHUNK_SAMPLE_COUNT: usize = 64;
/// A random chunk is one of this many. It far exceeds the chunks that are on their way to a member's peers.
const SPREAD_CHUNK_COUNT: usize = 2048;

#[derive(Clone, Copy, Default)]
struct ScheduledChunk {
    is_urgent: bool,
    is_loaded: bool,
    request_count: u8,
    /// The connected relays that hold it.
    relay_count: u8,
}

impl ScheduledChunk {
    fn is_unrequested(self) -> bool {
        !self.is_loaded && self.request_count == 0
    }
}

struct RelayState {
    holds_chunk: Vec<bool>,
    /// Indexed by `is_urgent`. They may have been requested since.
    candidates: [Vec<u32>; 2],
}

struct Request {
    chunk_index: u32,
    source_index: SourceIndex,
    start_time: Instant,
}

pub struct Schedule {
    pub has_several_donors: bool,
    chunks: Vec<ScheduledChunk>,
    /// No chunk from this index on is urgent.
    urgent_end: u32,
    loaded_indexes: Vec<u32>,
    unrequested_indexes: BTreeSet<u32>,
    /// Those of `unrequested_indexes` that no connected relay holds.
    unrelayed_indexes: BTreeSet<u32>,
    relays: BTreeMap<SourceIndex, RelayState>,
    offers: BTreeMap<SourceIndex, VecDeque<u32>>,
    requests: Vec<Request>,
    random: SmallRng,
}

impl Schedule {
    /// `urgency_flags` has one entry per chunk, in transfer order.
    pub fn new(urgency_flags: impl Iterator<Item = bool>, seed: u64) -> Self {
        let chunks = Vec::from_iter(urgency_flags.map(|is_urgent| ScheduledChunk {
            is_urgent,
            ..ScheduledChunk::default()
        }));
        let indexes = BTreeSet::from_iter(0..chunks.len() as u32);
        let last_urgent_index = chunks.iter().rposition(|chunk| chunk.is_urgent);
        Self {
            has_several_donors: false,
            urgent_end: last_urgent_index.map_or(0, |index| index as u32 + 1),
            chunks,
            loaded_indexes: Vec::new(),
            unrequested_indexes: indexes.clone(),
            unrelayed_indexes: indexes,
            relays: BTreeMap::new(),
            offers: BTreeMap::new(),
            requests: Vec::new(),
            random: SmallRng::seed_from_u64(seed),
        }
    }

    pub fn is_complete(&self) -> bool {
        self.loaded_indexes.len() == self.chunks.len()
    }

    /// Counts the chunks that relays hold and that are still to be requested.
    pub fn count_backlog(&self) -> usize {
        self.unrequested_indexes.len() - self.unrelayed_indexes.len()
    }

    /// Returns the loaded chunks in the order of their arrival.
    pub fn get_loaded_indexes(&self) -> &[u32] {
        &self.loaded_indexes
    }

    /// Records what a relay holds, or what a donor offers. Indexes may be outside the manifest.
    pub fn add_announcement(&mut self, source: SourceIndex, role: SourceRole, indexes: &[u32]) {
        if role == SourceRole::Donor {
            return self.offers.entry(source).or_default().extend(indexes);
        }
        let relay = self.relays.entry(source).or_insert_with(|| RelayState {
            holds_chunk: vec![false; self.chunks.len()],
            candidates: Default::default(),
        });
        for &index in indexes {
            let Some(holds_chunk @ false) = relay.holds_chunk.get_mut(index as usize) else {
                continue;
            };
            *holds_chunk = true;
            let chunk = &mut self.chunks[index as usize];
            chunk.relay_count += 1;
            if chunk.is_unrequested() {
                relay.candidates[usize::from(chunk.is_urgent)].push(index);
                self.unrelayed_indexes.remove(&index);
            }
        }
    }

    pub fn needs_offer(&self, source_index: SourceIndex) -> bool {
        (self.offers.get(&source_index)).is_some_and(|offers| offers.len() < OFFER_COUNT)
    }

    /// Forgets the announcements of a source that has no connection left.
    pub fn remove_source(&mut self, source_index: SourceIndex) {
        self.offers.remove(&source_index);
        let relay = self.relays.remove(&source_index);
        let flags = relay.map(|relay| relay.holds_chunk).unwrap_or_default();
        for (index, _) in (0..).zip(flags).filter(|(_, holds_chunk)| *holds_chunk) {
            let chunk = &mut self.chunks[index as usize];
            chunk.relay_count -= 1;
            if chunk.relay_count == 0 && chunk.is_unrequested() {
                self.unrelayed_indexes.insert(index);
            }
        }
    }

    /// Picks a chunk to request. Requests that started before `overdue_time` may be repeated. The
    /// caller must pass the result to [`Self::end_request`].
    pub fn begin_request(
        &mut self,
        source_index: SourceIndex,
        role: SourceRole,
        now: Instant,
        overdue_time: Option<Instant>,
    ) -> Option<u32> {
        let chunk_index = match role {
            SourceRole::Relay => self.pick_from_relay(source_index),
            SourceRole::Donor => {
                (self.pick_at_random()).or_else(|| self.pick_from_donor(source_index))
            }
        }
        .or_else(|| self.pick_overdue_chunk(source_index, role, overdue_time?))?;
        self.chunks[chunk_index as usize].request_count += 1;
        self.remove_unrequested(chunk_index);
        self.requests.push(Request {
            chunk_index,
            source_index,
            start_time: now,
        });
        Some(chunk_index)
    }

    pub fn end_request(&mut self, source_index: SourceIndex, chunk_index: u32, is_loaded: bool) {
        self.requests.retain(|request| {
            (request.source_index, request.chunk_index) != (source_index, chunk_index)
        });
        let chunk = &mut self.chunks[chunk_index as usize];
        chunk.request_count -= 1;
        if is_loaded {
            self.mark_loaded(chunk_index);
        } else if chunk.is_unrequested() {
            self.unrequested_indexes.insert(chunk_index);
            (self.unrelayed_indexes).extend((chunk.relay_count == 0).then_some(chunk_index));
            for relay in self.relays.values_mut() {
                if relay.holds_chunk[chunk_index as usize] {
                    relay.candidates[usize::from(chunk.is_urgent)].push(chunk_index);
                }
            }
        }
    }

    pub fn mark_loaded(&mut self, chunk_index: u32) {
        if !std::mem::replace(&mut self.chunks[chunk_index as usize].is_loaded, true) {
            self.loaded_indexes.push(chunk_index);
            self.remove_unrequested(chunk_index);
        }
    }

    fn remove_unrequested(&mut self, chunk_index: u32) {
        if self.unrequested_indexes.remove(&chunk_index) {
            self.unrelayed_indexes.remove(&chunk_index);
        }
    }

    fn pick_from_donor(&mut self, source_index: SourceIndex) -> Option<u32> {
        let (offers, unrelayed) = (
            self.offers.entry(source_index).or_default(),
            &self.unrelayed_indexes,
        );
        let lost_end = match offers.back() {
            Some(&index) if index as usize >= self.chunks.len() => index,
            index => index.map_or(0, |index| index.saturating_sub(PROPAGATION_CHUNK_COUNT)),
        };
        let lost_indexes = unrelayed.range(..lost_end).take(LOST_CHUNK_SAMPLE_COUNT);
        (lost_indexes.copied().choose(&mut self.random))
            .or_else(|| std::iter::from_fn(|| offers.pop_front()).find(|i| unrelayed.contains(i)))
            .or_else(|| {
                unrelayed
                    .first()
                    .or(self.unrequested_indexes.first())
                    .copied()
            })
    }

    fn pick_at_random(&mut self) -> Option<u32> {
        let unrelayed = &self.unrelayed_indexes;
        let other_end = if self.has_several_donors { u32::MAX } else { 0 };
        let ranges = [self.urgent_end, other_end].map(|end| unrelayed.range(..end));
        (ranges.into_iter())
            .find_map(|indexes| indexes.take(SPREAD_CHUNK_COUNT).choose(&mut self.random))
            .copied()
    }

    fn pick_from_relay(&mut self, source_index: SourceIndex) -> Option<u32> {
        for candidates in self
            .relays
            .get_mut(&source_index)?
            .candidates
            .iter_mut()
            .rev()
        {
            while !candidates.is_empty() {
                let index = candidates.swap_remove(self.random.random_range(0..candidates.len()));
                if self.chunks[index as usize].is_unrequested() {
                    return Some(index);
                }
            }
        }
        None
    }

    fn pick_overdue_chunk(
        &self,
        source_index: SourceIndex,
        role: SourceRole,
        overdue_time: Instant,
    ) -> Option<u32> {
        // An earlier repetition would only take the link from a chunk that is still to be requested.
        if !self.unrequested_indexes.is_empty() {
            return None;
        }
        let can_supply = |index: usize| {
            role == SourceRole::Donor
                || (self.relays.get(&source_index)).is_some_and(|relay| relay.holds_chunk[index])
        };
        let overdue_request = self.requests.iter().find(|request| {
            let chunk = self.chunks[request.chunk_index as usize];
            request.start_time < overdue_time
                && request.source_index != source_index
                && !chunk.is_loaded
                && chunk.request_count == 1
                && can_supply(request.chunk_index as usize)
        });
        overdue_request.map(|request| request.chunk_index)
    }
}
