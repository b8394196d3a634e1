//! Decides which chunk to request from which source. It does no I/O and reads no clock.
//!
//! A member asks a serving node for, in order,
//!
//! 1. the chunks that it offers, so that an origin sends each chunk once before it repeats one,
//! 2. chunks that no relay holds, which takes over from a slow or dead member,
//! 3. any missing chunk.
//!
//! It asks a relay for a rare chunk, with documents and labels first. Once every missing chunk is
//! requested, an idle connection repeats a request that is overdue at another source.
//! See `journal/snapshot-distribution.md`.

use crate::protocol::SourceRole;
use crate::sources::SourceIndex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use std::collections::{HashMap, VecDeque};
use std::time::Instant;

/// A relay is asked for the rarest of this many random chunks, which bounds the time of a pick.
const RARITY_SAMPLE_COUNT: usize = 4;
/// A second repetition covers two slow or paused sources of one chunk.
const MAX_REQUEST_COUNT: u8 = 3;
/// Indexes of the arrays that have one element for each class of chunks.
const ORIGIN_SPECIFIC: usize = 0;
const SHARED: usize = 1;

#[derive(Clone, Copy, Default)]
struct ChunkState {
    class: u8,
    is_loaded: bool,
    request_count: u8,
    /// The number of relays that hold it.
    holder_count: u8,
}

struct RelayState {
    holds_chunk: Vec<bool>,
    candidates: [Vec<u32>; 2],
}

struct Request {
    chunk_index: u32,
    source_index: SourceIndex,
    start_time: Instant,
}

pub struct Schedule {
    chunks: Vec<ChunkState>,
    loaded_indexes: Vec<u32>,
    missing_origin_specific_count: usize,
    /// Chunks for serving nodes, at first in transfer order.
    donor_candidates: [VecDeque<u32>; 2],
    /// Former `donor_candidates` that a relay held at their turn.
    relayed_candidates: [Vec<u32>; 2],
    relays: HashMap<SourceIndex, RelayState>,
    requests: Vec<Request>,
    random: SmallRng,
}

impl Schedule {
    /// `origin_specific_flags` has one entry per chunk, in transfer order.
    pub fn new(origin_specific_flags: impl Iterator<Item = bool>, seed: u64) -> Self {
        let (mut chunks, mut donor_candidates) = (Vec::new(), <[VecDeque<u32>; 2]>::default());
        for (is_origin_specific, index) in origin_specific_flags.zip(0..) {
            let class = if is_origin_specific {
                ORIGIN_SPECIFIC
            } else {
                SHARED
            };
            donor_candidates[class].push_back(index);
            chunks.push(ChunkState {
                class: class as u8,
                ..Default::default()
            });
        }
        Self {
            chunks,
            loaded_indexes: Vec::new(),
            missing_origin_specific_count: donor_candidates[ORIGIN_SPECIFIC].len(),
            donor_candidates,
            relayed_candidates: Default::default(),
            relays: HashMap::new(),
            requests: Vec::new(),
            random: SmallRng::seed_from_u64(seed),
        }
    }

    pub fn is_complete(&self) -> bool {
        self.loaded_indexes.len() == self.chunks.len()
    }

    /// Returns the loaded chunks in the order of their arrival.
    pub fn get_loaded_indexes(&self) -> &[u32] {
        &self.loaded_indexes
    }

    pub fn count_missing_origin_specific_chunks(&self) -> usize {
        self.missing_origin_specific_count
    }

    pub fn has_unrequested_shared_chunk(&self) -> bool {
        let mut indexes = self.donor_candidates[SHARED]
            .iter()
            .chain(&self.relayed_candidates[SHARED]);
        indexes.any(|&index| self.is_unrequested(index))
    }

    /// Returns true if documents or labels are missing, and no relay holds any of those.
    pub fn needs_origin(&self) -> bool {
        let is_relayed = |chunk: &ChunkState| {
            usize::from(chunk.class) == ORIGIN_SPECIFIC
                && !chunk.is_loaded
                && chunk.holder_count > 0
        };
        self.missing_origin_specific_count > 0 && !self.chunks.iter().any(is_relayed)
    }

    /// Notes what a relay holds. Indexes outside the manifest are ignored.
    pub fn add_relay_chunks(&mut self, source_index: SourceIndex, chunk_indexes: &[u32]) {
        let relay = (self.relays.entry(source_index)).or_insert_with(|| RelayState {
            holds_chunk: vec![false; self.chunks.len()],
            candidates: Default::default(),
        });
        for &index in chunk_indexes {
            if let Some(holds_chunk @ false) = relay.holds_chunk.get_mut(index as usize) {
                *holds_chunk = true;
                let chunk = &mut self.chunks[index as usize];
                chunk.holder_count += 1;
                if !chunk.is_loaded {
                    relay.candidates[usize::from(chunk.class)].push(index);
                }
            }
        }
    }

    pub fn remove_relay(&mut self, source_index: SourceIndex) {
        if let Some(relay) = self.relays.remove(&source_index) {
            for (chunk, holds_chunk) in self.chunks.iter_mut().zip(relay.holds_chunk) {
                chunk.holder_count -= u8::from(holds_chunk);
            }
        }
    }

    /// Picks a chunk to request, and removes from `offers` those that it has considered. Requests
    /// that started before `overdue_time` may be repeated. The caller must pass the result to
    /// [`Self::end_request`].
    pub fn begin_request(
        &mut self,
        source_index: SourceIndex,
        role: SourceRole,
        offers: &mut VecDeque<u32>,
        now: Instant,
        overdue_time: Option<Instant>,
    ) -> Option<u32> {
        let chunk_index = match role {
            SourceRole::Relay => self.pick_from_relay(source_index),
            SourceRole::Origin => (self.pick_offered_chunk(offers))
                .or_else(|| self.pick_from_serving_node(&[ORIGIN_SPECIFIC, SHARED])),
            SourceRole::Donor => self.pick_from_serving_node(&[SHARED]),
        }
        .or_else(|| self.pick_overdue_chunk(source_index, role, overdue_time?))?;
        self.chunks[chunk_index as usize].request_count += 1;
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
        self.chunks[chunk_index as usize].request_count -= 1;
        if is_loaded {
            self.mark_loaded(chunk_index);
        } else if self.is_unrequested(chunk_index) {
            let class = usize::from(self.chunks[chunk_index as usize].class);
            self.donor_candidates[class].push_front(chunk_index);
            for relay in self.relays.values_mut() {
                if relay.holds_chunk[chunk_index as usize] {
                    relay.candidates[class].push(chunk_index);
                }
            }
        }
    }

    pub fn mark_loaded(&mut self, chunk_index: u32) {
        let chunk = &mut self.chunks[chunk_index as usize];
        if !std::mem::replace(&mut chunk.is_loaded, true) {
            self.loaded_indexes.push(chunk_index);
            self.missing_origin_specific_count -=
                usize::from(usize::from(chunk.class) == ORIGIN_SPECIFIC);
        }
    }

    fn pick_offered_chunk(&self, offers: &mut VecDeque<u32>) -> Option<u32> {
        std::iter::from_fn(|| offers.pop_front()).find(|&index| {
            (self.chunks.get(index as usize)).is_some_and(|chunk| chunk.holder_count == 0)
                && self.is_unrequested(index)
        })
    }

    fn pick_from_serving_node(&mut self, classes: &[usize]) -> Option<u32> {
        for &class in classes {
            while let Some(index) = self.take_donor_candidate(class) {
                match self.chunks[index as usize].holder_count {
                    _ if !self.is_unrequested(index) => {}
                    0 => return Some(index),
                    _ => self.relayed_candidates[class].push(index),
                }
            }
        }
        for &class in classes {
            while let Some(index) = self.relayed_candidates[class].pop() {
                if self.is_unrequested(index) {
                    return Some(index);
                }
            }
        }
        None
    }

    /// Members that pick at the same time must not pick the same chunks, so they pick at random.
    fn take_donor_candidate(&mut self, class: usize) -> Option<u32> {
        let candidates = &mut self.donor_candidates[class];
        match self.relays.is_empty() || candidates.is_empty() {
            true => candidates.pop_front(),
            false => candidates.swap_remove_front(self.random.random_range(0..candidates.len())),
        }
    }

    fn pick_from_relay(&mut self, source_index: SourceIndex) -> Option<u32> {
        let (relay, chunks) = (self.relays.get_mut(&source_index)?, &self.chunks);
        for candidates in &mut relay.candidates {
            while !candidates.is_empty() {
                // A chunk that is no longer needed sorts first, and so leaves the list.
                let get_rank = |&offset: &usize| {
                    let chunk = chunks[candidates[offset] as usize];
                    (chunk.is_unrequested(), chunk.holder_count)
                };
                let offsets =
                    (0..RARITY_SAMPLE_COUNT).map(|_| self.random.random_range(0..candidates.len()));
                let index = candidates.swap_remove(offsets.min_by_key(get_rank)?);
                if chunks[index as usize].is_unrequested() {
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
        if self.loaded_indexes.len() + self.requests.len() < self.chunks.len() {
            return None;
        }
        let can_supply = |index: usize| match role {
            SourceRole::Origin => true,
            SourceRole::Donor => usize::from(self.chunks[index].class) == SHARED,
            SourceRole::Relay => {
                (self.relays.get(&source_index)).is_some_and(|relay| relay.holds_chunk[index])
            }
        };
        let is_overdue_elsewhere = |index: u32| {
            let mut requests =
                (self.requests.iter()).filter(|request| request.chunk_index == index);
            requests.all(|request| {
                request.start_time < overdue_time && request.source_index != source_index
            })
        };
        let mut indexes = self.requests.iter().map(|request| request.chunk_index);
        indexes.find(|&index| {
            let chunk = self.chunks[index as usize];
            !chunk.is_loaded
                && chunk.request_count < MAX_REQUEST_COUNT
                && can_supply(index as usize)
                && is_overdue_elsewhere(index)
        })
    }

    fn is_unrequested(&self, index: u32) -> bool {
        self.chunks[index as usize].is_unrequested()
    }
}

impl ChunkState {
    fn is_unrequested(self) -> bool {
        !self.is_loaded && self.request_count == 0
    }
}

#[cfg(test)]
mod tests;
